//! A relay with an empty disk serves before it has read its image.

use toml::toml;
use vireo_cluster::Node;
use vireo_faults::Fault;
use vireo_mirror_source::{SourceState, SourceStatus};

use super::image_mirror::{create_large_store, find_mirrors};
use super::{MessageLog, find_mirror, wait_for_status};
use crate::support::{TestFederation, stop_node, wait_until};

#[tokio::test]
async fn relay_serves_during_its_restore_and_loses_nothing_to_further_faults() {
    let (federation, mut large) = create_large_store(3).await;
    let mut small = MessageLog::create(&federation).await;
    small.save_messages(20, 500).await;
    let (mirror_index, image_index, _) = find_mirrors(&federation).await;
    let (node, mirror) = (federation.get_node(0), federation.get_node(image_index));
    // The background copy would take over a minute.
    set_bandwidth(mirror, 4).await;
    find_mirrors(&federation).await;

    for fault in [Fault::DiskErase, Fault::ProcessKill, Fault::DiskErase] {
        federation.restart_relay(fault, 0).await;
        small.assert_complete().await;
        small.account.assert_key_conflict(small.account.id, small.keys[0], "other content").await;
        large.save_messages(1, 500).await;
        let status = wait_for_status(node, is_partly_restored).await;
        assert!(status.restore_total_bytes >= 30_000_000 && status.missing_bytes > 0, "{status:?}");
    }
    assert!(node.fetch_metrics().await.unwrap().sum("vireo_mirror_missing_bytes") > 0.0);
    let readiness = node.fetch_readiness().await.unwrap();
    assert!(readiness.contains("the restore is incomplete"), "{readiness}");
    let backup = federation.root_directory().join("backup");
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap_err();

    // Reads wait while the mirror is down, and no row is taken for absent or damaged.
    mirror.kill().await.unwrap();
    let restart_mirror = async {
        wait_for_status(node, |status| status.restore_error.is_some()).await;
        mirror.update_config(toml! { mirror_host.max_bandwidth_mbit_s = 1000 }).unwrap();
        mirror.start().unwrap();
    };
    tokio::join!(large.assert_complete(), restart_mirror);
    find_mirror(&federation).await;

    // The store is durable now, so it outlasts a crash together with the loss of the mirror's disk.
    node.kill().await.unwrap();
    let erasure = federation.inject_relay_fault(Fault::DiskErase, mirror_index).await;
    node.start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    small.assert_complete().await;
    large.assert_complete().await;
}

#[tokio::test]
async fn partly_restored_relay_keeps_its_commits_through_a_crash_and_the_loss_of_their_mirror() {
    let (federation, mut messages, mirror_index, image_index) = start_slow_restore().await;
    let (node, image_mirror) = (federation.get_node(0), federation.get_node(image_index));
    node.kill().await.unwrap();
    federation.restart_relay(Fault::DiskErase, mirror_index).await;
    set_bandwidth(image_mirror, 1000).await;
    node.start().unwrap();
    messages.assert_complete().await;
    find_mirrors(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn restore_changes_to_the_other_copy_once_the_image_mirror_has_lost_its_disk() {
    let (federation, mut messages, _, image_index) = start_slow_restore().await;
    let node = federation.get_node(0);
    federation.restart_relay(Fault::DiskErase, image_index).await;
    wait_until(async || node.pid().is_none()).await;
    assert!(node.read_log_tail().contains("the next start restores from another mirror"));
    node.start().unwrap();
    messages.assert_complete().await;
}

/// Returns once relay 0 has saved messages during a restore that takes over a minute. Also returns the
/// indexes of its mirror and of its image mirror.
async fn start_slow_restore() -> (TestFederation, MessageLog, usize, usize) {
    let (federation, mut messages) = create_large_store(3).await;
    let (mirror_index, image_index, _) = find_mirrors(&federation).await;
    set_bandwidth(federation.get_node(image_index), 4).await;
    find_mirrors(&federation).await;
    federation.restart_relay(Fault::DiskErase, 0).await;
    messages.save_messages(3, 500).await;
    wait_for_status(federation.get_node(0), is_partly_restored).await;
    (federation, messages, mirror_index, image_index)
}

#[tokio::test]
async fn relay_with_one_copy_reads_all_of_it_before_it_saves() {
    let (federation, mut messages) = create_large_store(2).await;
    replace_log_with_image(&federation).await;
    set_bandwidth(federation.get_node(1), 80).await;
    find_mirror(&federation).await;
    federation.restart_relay(Fault::DiskErase, 0).await;
    messages.save_messages(1, 500).await;
    federation.restart_relay(Fault::DiskErase, 1).await;
    messages.assert_complete().await;
}

/// Erases the mirror of relay 0, and waits until another has an image and a short log.
pub(super) async fn replace_log_with_image(federation: &TestFederation) {
    let mirror_index = find_mirror(federation).await;
    let node = federation.get_node(0);
    let previous = wait_for_status(node, |_| true).await;
    federation.restart_relay(Fault::DiskErase, mirror_index).await;
    wait_for_status(node, |status| {
        status.state == SourceState::Protected
            && status.switch_count > previous.switch_count
            && status.checkpoint_bytes > previous.checkpoint_bytes
    })
    .await;
}

pub(crate) async fn set_bandwidth(mirror: &Node, megabits_per_second: i64) {
    stop_node(mirror).await;
    mirror.update_config(toml! { mirror_host.max_bandwidth_mbit_s = megabits_per_second }).unwrap();
    mirror.start().unwrap();
}

fn is_partly_restored(status: &SourceStatus) -> bool {
    status.state == SourceState::PartlyRestored
}
