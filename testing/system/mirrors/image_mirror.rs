//! A second mirror holds a recent image of a large store, and takes the commits when the first fails.

use std::fs;

use toml::toml;
use vireo_faults::Fault;
use vireo_mirror_source::{MirrorHealth, SourceState, SourceStatus};

use super::damage::forge_block;
use super::{MessageLog, list_block_files, wait_for_status};
use crate::support::TestFederation;

#[tokio::test]
async fn saves_wait_only_for_the_newest_files_after_a_lost_mirror_disk_and_survive_the_next_loss() {
    let (federation, mut messages) = create_store_with_current_image().await;
    let (mirror_index, image_index, previous) = find_mirrors(&federation).await;
    federation.restart_relay(Fault::DiskErase, mirror_index).await;
    messages.save_messages(3, 500).await;

    let (next_mirror_index, next_image_index, status) = find_mirrors(&federation).await;
    assert_eq!((next_mirror_index, next_image_index), (image_index, mirror_index));
    let sent_bytes = sum_first_mirror_bytes(&status) - sum_first_mirror_bytes(&previous);
    assert!(sent_bytes < STORE_BYTES / 2, "{sent_bytes}");
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn mirror_that_returns_with_its_disk_takes_the_commits_again_without_a_copy() {
    let (federation, mut messages) = create_store_with_current_image().await;
    let (mirror_index, image_index, previous) = find_mirrors(&federation).await;
    let fault = federation.inject_relay_fault(Fault::ProcessKill, mirror_index).await;
    messages.save_messages(3, 500).await;
    let node = federation.get_node(0);
    wait_for_status(node, |status| {
        status.switch_count > previous.switch_count && status.mirrors[0].is_complete
    })
    .await;
    messages.save_messages(3, 500).await;

    federation.remove_fault(fault).await.unwrap();
    wait_for_status(node, |status| status.mirrors[0].address == previous.mirrors[0].address).await;
    let (_, next_image_index, status) = find_mirrors(&federation).await;
    assert_eq!(next_image_index, image_index);
    let sent_bytes = status.checkpoint_bytes - previous.checkpoint_bytes;
    assert!(sent_bytes < STORE_BYTES / 2, "{sent_bytes}");
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn start_and_restore_need_no_image_mirror() {
    let (federation, mut messages) = create_large_store(3).await;
    let (_, image_index, _) = find_mirrors(&federation).await;
    let _fault = federation.inject_relay_fault(Fault::ProcessKill, image_index).await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    messages.assert_complete().await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn image_with_a_forged_directory_page_is_reported_and_sent_again() {
    let (federation, mut messages) = create_large_store(4).await;
    let (_, image_index, _) = find_mirrors(&federation).await;
    // The next process reads the directories again.
    let fault = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    for path in list_block_files(federation.get_node(image_index)) {
        let mut content = fs::read(&path).unwrap();
        if content.len() > 1 << 20 {
            forge_block(&mut content);
            fs::write(path, content).unwrap();
        }
    }
    federation.remove_fault(fault).await.unwrap();
    wait_for_status(federation.get_node(0), |status| {
        status.damage_count > 0 && status.image_mirror_bytes > STORE_BYTES / 2
    })
    .await;
    find_mirrors(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

/// Starts `relay_count` relays, of which the first holds `STORE_BYTES` of messages and counts as large.
pub(super) async fn create_large_store(relay_count: usize) -> (TestFederation, MessageLog) {
    let federation = start_with_small_limits(relay_count).await;
    let messages = fill_store(&federation).await;
    (federation, messages)
}

/// Like `create_large_store`, but the store counts as large only once it is full. An image that is
/// taken earlier may lack any share of it, because an image mirror may lag by more than `STORE_BYTES`.
async fn create_store_with_current_image() -> (TestFederation, MessageLog) {
    let federation = start_with_threshold(3, 1024).await;
    let messages = fill_store(&federation).await;
    let overrides = toml! { mirror.large_store_mib = LARGE_STORE_MIB };
    federation.get_node(0).update_config(overrides).unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    (federation, messages)
}

async fn fill_store(federation: &TestFederation) -> MessageLog {
    let mut messages = MessageLog::create(federation).await;
    for _ in 0..10 {
        messages.save_messages(20, STORE_BYTES as usize / 200).await;
    }
    messages
}

/// Starts `relay_count` relays, of which the first counts as large from `LARGE_STORE_MIB`.
pub(crate) async fn start_with_small_limits(relay_count: usize) -> TestFederation {
    start_with_threshold(relay_count, LARGE_STORE_MIB).await
}

async fn start_with_threshold(relay_count: usize, large_store_mib: i64) -> TestFederation {
    TestFederation::start_with(relay_count, |spec| {
        spec.cluster.relays[0].config_overrides = toml! {
            storage.memory_mib = 8
            mirror.large_store_mib = large_store_mib
        };
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
    })
    .await
}

/// Waits until both mirrors of relay 0 are complete. Returns the index of the one that takes the commits,
/// that of the image mirror, and the status.
pub(crate) async fn find_mirrors(federation: &TestFederation) -> (usize, usize, SourceStatus) {
    let status = wait_for_status(federation.get_node(0), |status| {
        let is_ready = |mirror: &MirrorHealth| mirror.is_complete && mirror.error.is_none();
        status.state == SourceState::Protected && status.image_mirror.as_ref().is_some_and(is_ready)
    })
    .await;
    let find_relay = |mirror: &MirrorHealth| {
        let mut relays = federation.cluster().relays().iter();
        relays.position(|relay| relay.id == mirror.address.key).unwrap()
    };
    (find_relay(&status.mirrors[0]), find_relay(status.image_mirror.as_ref().unwrap()), status)
}

/// Returns the size of the checkpoints that have not gone to an image mirror.
fn sum_first_mirror_bytes(status: &SourceStatus) -> u64 {
    status.checkpoint_bytes - status.image_mirror_bytes
}

pub(super) const STORE_BYTES: u64 = 40_000_000;
const LARGE_STORE_MIB: i64 = 34;
