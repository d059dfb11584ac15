//! Starts from an erased, old or current disk.

use std::fs;

use toml::toml;
use vireo_cluster::Node;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, Target, copy_directory};
use vireo_mirror_source::{SourceState, SourceStatus};
use vireo_protocol::MessageStatus;
use vireo_protocol::mirror::{
    MAX_SEGMENT_COUNT, MirrorKind, MirrorOperation, MirrorRegister, Segment, SegmentId,
};

use super::{
    MessageLog, fetch_status, find_mirror, is_protected_by, list_block_files, wait_for_status,
};
use crate::rollback::configure_copy;
use crate::support::{TIMEOUT, TestFederation, generate_texts, run_cli, stop_node, wait_until};

#[tokio::test]
async fn erased_relay_restores_timelines_outboxes_and_message_keys() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let unread_key = bob.deliver_text(alice.id, "unread").await;
    let texts = generate_texts("message", 20);
    let delivered_key = alice.deliver_text(bob.id, &texts[0]).await;
    let partition = federation.inject_relay_fault(Fault::Partition, 1).await;
    let queued_keys = alice.send_texts(bob.id, &texts[1..]).await;

    federation.restart_relay(Fault::DiskErase, 0).await;
    assert!(federation.get_node(0).read_log_tail().contains("restoring from the mirror"));
    federation.remove_fault(partition).await.unwrap();
    for key in queued_keys.into_iter().chain([delivered_key]) {
        assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
    }
    alice.assert_key_conflict(bob.id, delivered_key, "other content").await;
    bob.submit_text(alice.id, Some(unread_key), "unread").await.unwrap();
    assert_eq!(bob.read_texts().await, texts);
    assert_eq!(alice.read_texts().await, ["unread"]);
}

#[tokio::test]
async fn old_disk_catches_up_after_a_crash_and_after_a_graceful_stop() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let old_disk = federation.root_directory().join("old");
    node.kill().await.unwrap();
    copy_directory(&node.data_directory, &old_disk).unwrap();
    node.start().unwrap();
    for (is_graceful, commit_count) in [(false, 1), (true, 80)] {
        for _ in 0..commit_count {
            messages.save_messages(1, 20).await;
        }
        if is_graceful {
            stop_node(node).await
        } else {
            node.kill().await.unwrap()
        }
        copy_directory(&old_disk, &node.data_directory).unwrap();
        node.start().unwrap();
        messages.assert_complete().await;
    }
}

#[tokio::test]
async fn relays_that_mirror_each_other_return_from_a_common_power_loss() {
    let federation = TestFederation::start(2).await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    let mut messages = MessageLog::create(&federation).await;
    let power_loss = federation.inject_fault(Fault::PowerLoss, &[0, 1].map(Target::Relay)).await;
    federation.remove_fault(power_loss.unwrap()).await.unwrap();
    messages.assert_complete().await;
    federation.get_node(1).wait_until_ready(TIMEOUT).await.unwrap();
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn current_disk_is_copied_again_if_the_mirror_lost_its_disk_meanwhile() {
    let federation = TestFederation::start(2).await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    // A backup writes a checkpoint, after which the log no longer has the mirror's lost records.
    let backup = federation.root_directory().join("backup");
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    node.kill().await.unwrap();
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 1).await;
    federation.remove_fault(erasure).await.unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn start_waits_for_a_silent_mirror_until_it_is_declared_lost() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let command = ["mirror", "declare-lost", "--yes"];
    node.run_admin_command(&command).await.unwrap_err();
    node.kill().await.unwrap();
    let _loss = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    node.start().unwrap();
    wait_for_status(node, |status| {
        status.check_committing().is_err_and(|reason| reason.contains("declare-lost"))
    })
    .await;
    assert!(!node.is_ready().await);

    node.run_admin_command(&command).await.unwrap();
    messages.assert_complete().await;
    wait_for_status(node, |status| is_protected_by(status, MirrorKind::Directory)).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn relay_that_is_erased_together_with_its_mirror_serves_nothing() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let (node, _messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    let mirror_erasure = federation.inject_relay_fault(Fault::DiskErase, 1).await;
    federation.remove_fault(mirror_erasure).await.unwrap();
    federation.remove_fault(erasure).await.unwrap();
    wait_for_status(node, |status| {
        status.check_committing().is_err_and(|reason| reason.contains("has lost its copy"))
    })
    .await;
    assert!(!node.is_ready().await);
}

#[tokio::test]
async fn copy_with_mirrors_disabled_is_refused_and_changes_nothing() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    stop_node(node).await;
    let copy = node.root_directory.join("copy");
    copy_directory(&node.data_directory, &copy).unwrap();
    node.update_config(toml! { mirror.enabled = false }).unwrap();
    let (config_path, _ports) = configure_copy(node, &copy);
    node.update_config(toml! { mirror.enabled = true }).unwrap();
    // The first refusal must not commit anything that lets the second start pass.
    for _ in 0..2 {
        let arguments = ["relay", "run", "--config", config_path.to_str().unwrap()];
        let detail = run_cli(&arguments, "").await.expect_error("failed");
        assert!(detail.contains("mirror.discard_copies"), "{detail}");
    }
    node.start().unwrap();
    messages.assert_complete().await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn empty_disk_gets_no_advice_to_declare_its_only_mirror_lost_and_survives_that_command() {
    let federation = TestFederation::start(2).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    find_mirror(&federation).await;
    let directory = create_directory_client(&federation);
    wait_until(async || {
        let result = directory.apply_mirror_operation(MirrorOperation::Read).await;
        result.unwrap().register.segments.len() == 1
    })
    .await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    federation.remove_fault(erasure).await.unwrap();
    let is_waiting = |status: &SourceStatus| {
        status.check_committing().is_err_and(|reason| reason.contains("have the only copy"))
    };
    let reason = wait_for_status(node, is_waiting).await.wait_reason.unwrap();
    assert!(!reason.contains("declare-lost") && !reason.contains("recovery"), "{reason}");

    node.run_admin_command(&["mirror", "declare-lost", "--yes"]).await.unwrap();
    wait_until(async || node.read_log_tail().contains("keeps waiting")).await;
    federation.remove_fault(outage).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn declared_loss_of_the_last_segment_leaves_the_mirrors_earlier_segments_usable() {
    let federation = TestFederation::start(2).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    find_mirror(&federation).await;
    // No former mirror has this message.
    messages.assert_complete().await;
    let directory = create_directory_client(&federation);
    let mut segments = stop_gracefully(node, &directory).await.segments;
    let stop_segment = segments.pop().unwrap();
    let (id, epoch) = (SegmentId(rand::random()), stop_segment.epoch + 1);
    let segment = Segment { id, epoch, base: stop_segment.base, ..segments.pop().unwrap() };
    let operation = MirrorOperation::Append { segment, is_self_contained: false, key: None };
    directory.apply_mirror_operation(operation).await.unwrap();
    fs::remove_dir_all(&node.data_directory).unwrap();
    node.start().unwrap();
    wait_for_status(node, |status| {
        status.check_committing().is_err_and(|reason| reason.contains("declare-lost"))
    })
    .await;
    node.run_admin_command(&["mirror", "declare-lost", "--yes"]).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_without_mirrors_releases_its_copy_and_gets_a_new_one_when_they_are_enabled() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    for enabled in [false, true] {
        let discard_copies = !enabled;
        let config = toml! { mirror = { enabled = enabled, discard_copies = discard_copies } };
        node.update_config(config).unwrap();
        federation.restart_relay(Fault::ProcessKill, 0).await;
        messages.assert_complete().await;
        wait_until(async || list_block_files(federation.get_node(1)).is_empty() != enabled).await;
    }
    find_mirror(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn empty_or_damaged_store_is_restored_before_its_copies_are_discarded() {
    for is_empty in [true, false] {
        let federation = TestFederation::start(1).await;
        let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
        stop_node(node).await;
        node.update_config(toml! { mirror.enabled = false }).unwrap();
        if is_empty {
            fs::remove_dir_all(&node.data_directory).unwrap();
            let arguments = ["relay", "run", "--config", node.config_path.to_str().unwrap()];
            let detail = run_cli(&arguments, "").await.expect_error("failed");
            assert!(detail.contains("mirror.discard_copies"), "{detail}");
        } else {
            fs::write(node.data_directory.join("manifest"), "damaged").unwrap();
        }
        node.update_config(toml! { mirror = { enabled = false, discard_copies = true } }).unwrap();
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
        messages.assert_complete().await;
    }
}

#[tokio::test]
async fn backup_is_refused_until_the_store_is_restored() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    federation.remove_fault(erasure).await.unwrap();
    wait_for_status(node, |_| true).await;
    let backup = federation.root_directory().join("backup");
    let command = ["backup", backup.to_str().unwrap()];
    node.run_admin_command(&command).await.unwrap_err();
    assert!(!backup.exists());
    federation.remove_fault(outage).await.unwrap();
    messages.assert_complete().await;
    node.run_admin_command(&command).await.unwrap();
}

#[tokio::test]
async fn store_that_was_written_without_a_mirror_serves_only_once_it_has_a_copy() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    node.update_config(toml! { mirror.enabled = true }).unwrap();
    let partition = federation.inject_relay_fault(Fault::MirrorPartition, 0).await;
    for _ in 0..2 {
        node.kill().await.unwrap();
        node.start().unwrap();
        let status = wait_for_status(node, |status| status.state == SourceState::Unmirrored).await;
        status.check_committing().unwrap_err();
        node.run_admin_command(&["invite", "create"]).await.unwrap_err();
    }
    let backup = federation.root_directory().join("backup");
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    federation.remove_fault(partition).await.unwrap();
    messages.save_messages(1, 20).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn checkpoints_replace_the_log_on_the_mirror_and_restore_any_older_disk() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { storage.memory_mib = 8 };
        // With over twice the room that the copy needs, its log could grow longer.
        spec.cluster.relays[1].config_overrides = toml! { mirror_host.max_disk_mib = 110 };
    })
    .await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let backup = federation.root_directory().join("backup");
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    // The log has each local message twice, in the outbox and in the timeline, and also the remote
    // ones, which the store does not keep.
    let (message_count, length) = (400, 60_000);
    let (recipient, remote_texts) =
        (federation.create_account(1).await, vec!["x".repeat(length); 15]);
    for _ in 0..message_count / 20 {
        messages.save_messages(20, length).await;
        messages.account.send_texts(recipient.id, &remote_texts).await;
    }
    messages.assert_complete().await;
    // A backup writes a checkpoint, which would otherwise follow after 30 s.
    let second_backup = federation.root_directory().join("second-backup");
    node.run_admin_command(&["backup", second_backup.to_str().unwrap()]).await.unwrap();
    wait_until(async || {
        let files = list_block_files(federation.get_node(1));
        let mirror_bytes: u64 = files.iter().flat_map(fs::metadata).map(|file| file.len()).sum();
        mirror_bytes < (message_count * length) as u64 * 9 / 4
    })
    .await;
    assert!(fetch_status(node).await.unwrap().mirror.unwrap().checkpoint_bytes > 4 << 20);
    assert_eq!(find_mirror(&federation).await, 1);

    node.kill().await.unwrap();
    copy_directory(&backup, &node.data_directory).unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    wait_until(async || fetch_status(node).await.unwrap().pending_message_count == Some(0)).await;
}

#[tokio::test]
async fn rolled_back_directory_does_not_roll_back_the_relay() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.directory_voter_count = 1).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let (directory, old_disk) =
        (&federation.cluster().directory_nodes()[0], federation.root_directory().join("old"));
    stop_node(node).await;
    directory.kill().await.unwrap();
    copy_directory(&directory.data_directory, &old_disk).unwrap();
    directory.start().unwrap();
    node.start().unwrap();
    messages.assert_complete().await;

    node.kill().await.unwrap();
    directory.kill().await.unwrap();
    copy_directory(&old_disk, &directory.data_directory).unwrap();
    directory.start().unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    find_mirror(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

/// The report of each relay follows the replacement of its rolled-back register.
async fn wait_for_repair_end(directory: &Node) {
    let read_log = || fs::read_to_string(directory.log_path()).unwrap();
    wait_until(async || read_log().contains("the directory is repaired")).await;
}

#[tokio::test]
async fn resumed_relay_replaces_a_register_that_the_repair_has_not_restored() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.directory_voter_count = 1).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let (directory, old_disk) =
        (&federation.cluster().directory_nodes()[0], federation.root_directory().join("old"));
    stop_node(node).await;
    directory.kill().await.unwrap();
    copy_directory(&directory.data_directory, &old_disk).unwrap();
    directory.start().unwrap();
    let client = create_directory_client(&federation);
    wait_until(async || client.apply_mirror_operation(MirrorOperation::Read).await.is_ok()).await;
    drop(client);
    // The mirror gets no snapshot with the next segment.
    let outage = federation.inject_relay_fault(Fault::LookupOutage, 1).await;
    let snapshots = node.data_directory.join("directory-snapshots");
    let old_snapshots = fs::read(&snapshots).ok();
    node.start().unwrap();
    messages.assert_complete().await;
    wait_until(async || fs::read(&snapshots).ok() != old_snapshots).await;

    // The crash precedes the write of the relay's own snapshot.
    node.kill().await.unwrap();
    fs::remove_file(snapshots).unwrap();
    directory.kill().await.unwrap();
    copy_directory(&old_disk, &directory.data_directory).unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    federation.remove_fault(outage).await.unwrap();
    directory.start().unwrap();
    wait_for_repair_end(directory).await;
    let client = create_directory_client(&federation);
    let register = client.apply_mirror_operation(MirrorOperation::Read).await.unwrap().register;
    drop(client);
    assert!(!register.segments.last().unwrap().mirrors.is_empty(), "{register:?}");
    messages.assert_complete().await;
    find_mirror(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn start_replaces_a_full_register_with_a_checkpoint() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let directory = create_directory_client(&federation);
    let apply =
        async |operation| directory.apply_mirror_operation(operation).await.unwrap().register;
    let mut register = stop_gracefully(node, &directory).await;
    while register.segments.len() < MAX_SEGMENT_COUNT {
        let (id, epoch) = (SegmentId(rand::random()), register.epoch + 1);
        let segment = Segment { id, epoch, ..register.segments.pop().unwrap() };
        register =
            apply(MirrorOperation::Append { segment, is_self_contained: false, key: None }).await;
    }
    node.start().unwrap();
    messages.assert_complete().await;
    assert!(apply(MirrorOperation::Read).await.segments[0].epoch > register.epoch);
    messages.assert_survives_erasure(&federation).await;
}

/// Returns a client with the key of relay 0.
pub(super) fn create_directory_client(federation: &TestFederation) -> DirectoryClient {
    let key = federation.get_relay(0).key.clone();
    let options = ClientOptions { key, timeout: TIMEOUT, ..ClientOptions::default() };
    // After a restart of the directory, only a checked request counts for the stopped relay.
    DirectoryClient::new(federation.cluster().federation().clone(), options)
        .with_witness(Default::default())
}

/// Returns the register, whose last segment has no mirrors. On a busy machine, a stop may end
/// before it has appended that, and is repeated.
async fn stop_gracefully(node: &Node, directory: &DirectoryClient) -> MirrorRegister {
    loop {
        stop_node(node).await;
        let result = directory.apply_mirror_operation(MirrorOperation::Read).await.unwrap();
        if result.register.segments.last().unwrap().mirrors.is_empty() {
            return result.register;
        }
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn start_removes_an_interrupted_export_without_becoming_the_leader() {
    let federation =
        TestFederation::start_with(1, |spec| spec.cluster.relays[0].replica_count = 3).await;
    let _outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let node = federation.get_node(0);
    let export_directory = node.data_directory.join("exports/1");
    std::fs::create_dir_all(&export_directory).unwrap();
    node.start().unwrap();
    wait_until(async || super::fetch_status(node).await.is_some()).await;
    assert!(!export_directory.exists());
}
