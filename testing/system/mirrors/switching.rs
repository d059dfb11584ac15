//! A relay keeps saving when a mirror fails.

use std::pin::pin;
use std::time::Duration;

use tokio::time::timeout;
use toml::toml;
use vireo_cluster::PortReservation;
use vireo_faults::{Fault, Target};
use vireo_mirror_source::SourceState;
use vireo_protocol::mirror::MirrorKind;

use super::{
    MessageLog, fetch_status_in, find_mirror, is_protected_by, list_block_files, wait_for_status,
};
use crate::rollback::configure_copy;
use crate::support::{BINARY, RawSocket, TIMEOUT, TestFederation, wait_until};

#[tokio::test]
async fn failed_mirror_is_replaced() {
    let federation = TestFederation::start(3).await;
    let mut messages = MessageLog::create(&federation).await;
    for fault in [Fault::ProcessKill, Fault::ProcessPause, Fault::MirrorPartition, Fault::DiskFull]
    {
        let active = federation.inject_relay_fault(fault, find_mirror(&federation).await).await;
        messages.save_messages(3, 20).await;
        federation.remove_fault(active).await.unwrap();
    }
    // The last backfill may be incomplete, so this restore may read from two mirrors.
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn restarted_mirror_gets_only_the_missed_commits_and_then_suffices_for_a_restore() {
    let federation = TestFederation::start_with(2, |spec| {
        // The backfill to the replacement takes about a minute.
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_bandwidth_mbit_s = 1 };
    })
    .await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    for _ in 0..6 {
        messages.save_messages(20, 60_000).await;
    }
    for restart_count in 1..=2 {
        messages.assert_complete().await;
        let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
        messages.save_messages(3, 20).await;
        federation.remove_fault(outage).await.unwrap();
        // Commits continue during the catch-up.
        wait_until(async || {
            messages.save_messages(1, 20).await;
            is_protected_by(&wait_for_status(node, |_| true).await, MirrorKind::Relay)
        })
        .await;
        let log = std::fs::read_to_string(node.log_path()).unwrap();
        assert!(log.matches("has caught up").count() >= restart_count);
    }
    let _partition =
        federation.inject_fault(Fault::MirrorPartition, &[Target::Directory]).await.unwrap();
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn former_mirror_deletes_its_copy_after_an_abandoned_switch() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
        for relay in &mut spec.cluster.relays[1..] {
            // The backfill to the replacement takes about 9 s.
            relay.config_overrides = toml! {
                mirror.enabled = false
                mirror_host.max_bandwidth_mbit_s = 8
            };
        }
    })
    .await;
    let (index, node) = (find_mirror(&federation).await, federation.get_node(0));
    let mut messages = MessageLog::create(&federation).await;
    for _ in 0..3 {
        messages.save_messages(20, 60_000).await;
    }
    let pause = federation.inject_relay_fault(Fault::ProcessPause, index).await;
    messages.save_messages(1, 20).await;
    messages.save_messages(90, 60_000).await;
    let sum_stored_bytes = || -> u64 {
        let paths = list_block_files(federation.get_node(index));
        paths.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
    };
    let previous_bytes = sum_stored_bytes();
    // The mirror returns during the backfill, and fails during its catch-up.
    federation.remove_fault(pause).await.unwrap();
    wait_until(async || sum_stored_bytes() > previous_bytes + 2_500_000).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, index).await;
    assert_ne!(find_mirror(&federation).await, index);
    federation.remove_fault(outage).await.unwrap();
    wait_until(async || list_block_files(federation.get_node(index)).is_empty()).await;
    let log = std::fs::read_to_string(node.log_path()).unwrap();
    assert!(log.contains("after an abandoned switch"), "{log}");
}

#[tokio::test]
async fn replacement_deletes_its_segment_after_the_former_mirror_has_caught_up() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        // The backfill to the replacement takes about a minute.
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_bandwidth_mbit_s = 1 };
        spec.cluster.relays[1].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    for _ in 0..6 {
        messages.save_messages(20, 60_000).await;
    }
    let replacement = &federation.cluster().directory_nodes()[0];
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    wait_until(async || {
        messages.save_messages(1, 20_000).await;
        let status = wait_for_status(node, |_| true).await;
        status.mirrors.iter().any(|mirror| mirror.address.kind == MirrorKind::Directory)
            && !list_block_files(replacement).is_empty()
    })
    .await;
    federation.remove_fault(outage).await.unwrap();
    find_mirror(&federation).await;
    wait_until(async || list_block_files(replacement).is_empty()).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn message_that_is_saved_after_the_erasure_of_the_only_mirror_can_be_restored() {
    let federation =
        TestFederation::start_with(1, |spec| spec.cluster.directory_voter_count = 1).await;
    let (host, mut messages) =
        (&federation.cluster().directory_nodes()[0], MessageLog::create(&federation).await);
    messages.save_messages(20, 200_000).await;
    host.kill().await.unwrap();
    std::fs::remove_dir_all(host.data_directory.join("mirror")).unwrap();
    // The new copy takes about 4 s.
    host.update_config(toml! { mirror_host.max_bandwidth_mbit_s = 8 }).unwrap();
    host.start().unwrap();
    messages.save_messages(1, 20).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn silent_mirror_without_a_copy_does_not_hide_the_erasure_of_the_complete_one() {
    let (federation, mut messages) = start_replacement_of_erased_mirror().await;
    let partition =
        federation.inject_fault(Fault::MirrorPartition, &[Target::Directory]).await.unwrap();
    // The new copy takes about 6 s.
    federation.get_node(1).update_config(toml! { mirror_host.max_bandwidth_mbit_s = 16 }).unwrap();
    federation.get_node(1).start().unwrap();
    messages.save_messages(1, 20).await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    for fault in [partition, erasure] {
        federation.remove_fault(fault).await.unwrap();
    }
    assert_restore_succeeds(&federation).await;
    messages.assert_complete().await;
}

#[tokio::test]
#[should_panic(expected = "the mirrors hold no complete copy")]
async fn relay_is_restored_during_the_replacement_of_a_silent_mirror() {
    let (federation, mut messages) = start_replacement_of_erased_mirror().await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    federation.get_node(1).start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    assert_restore_succeeds(&federation).await;
    messages.assert_complete().await;
}

/// Stops and erases the mirror on relay 1. Relay 0 then needs about 100 s for its copy to the directory.
async fn start_replacement_of_erased_mirror() -> (TestFederation, MessageLog) {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_bandwidth_mbit_s = 1 };
        spec.cluster.relays[1].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    find_mirror(&federation).await;
    let partition =
        federation.inject_fault(Fault::MirrorPartition, &[Target::Directory]).await.unwrap();
    let mut messages = MessageLog::create(&federation).await;
    for _ in 0..5 {
        messages.save_messages(10, 240_000).await;
    }
    federation.remove_fault(partition).await.unwrap();
    federation.get_node(1).kill().await.unwrap();
    std::fs::remove_dir_all(federation.get_node(1).data_directory.join("mirror")).unwrap();
    messages.save_messages(1, 20).await;
    (federation, messages)
}

async fn assert_restore_succeeds(federation: &TestFederation) {
    let node = federation.get_node(0);
    wait_until(async || {
        let reason = wait_for_status(node, |_| true).await.wait_reason.unwrap_or_default();
        assert!(!reason.contains("no complete copy"), "{reason}");
        node.is_ready().await
    })
    .await;
}

#[tokio::test]
async fn mirror_with_slow_syncs_is_replaced() {
    let federation = TestFederation::start(3).await;
    let mut messages = MessageLog::create(&federation).await;
    let index = find_mirror(&federation).await;
    // Below the silence after which a mirror counts as failed.
    let fault = Fault::SlowDisk { sync_delay: Duration::from_millis(300) };
    let (_fault, slow_mirror) =
        (federation.inject_relay_fault(fault, index).await, federation.get_relay(index).id);
    wait_until(async || {
        messages.save_messages(1, 20).await;
        wait_for_status(federation.get_node(0), |_| true).await.mirrors[0].address.key
            != slow_mirror
    })
    .await;
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_without_any_mirror_confirms_nothing_and_resumes_without_the_directory() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    messages.assert_complete().await;
    let _outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    let partition = federation.inject_relay_fault(Fault::MirrorPartition, 0).await;
    {
        let mut save = pin!(messages.save_messages(1, 20));
        assert!(timeout(Duration::from_secs(1), &mut save).await.is_err());
        wait_for_status(node, |status| status.state == SourceState::Stalled).await;
        assert!(!node.is_ready().await);
        federation.remove_fault(partition).await.unwrap();
        save.await;
    }
    messages.assert_complete().await;
}

#[tokio::test]
async fn login_is_refused_while_the_relay_reaches_no_mirror() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let account = federation.create_account(0).await;
    let _outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    let _partition = federation.inject_relay_fault(Fault::MirrorPartition, 0).await;
    let _save = account.submit_text(account.id, None, "stalled");
    wait_for_status(federation.get_node(0), |status| status.state == SourceState::Stalled).await;
    let error = RawSocket::log_in(federation.get_relay(0), &account).await.err().unwrap();
    assert_eq!(error.code, vireo_protocol::ErrorCode::Unavailable);
}

#[tokio::test]
async fn first_of_two_mirrors_confirms_during_a_directory_outage() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.count = 2 };
    })
    .await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    messages.assert_complete().await;
    wait_for_status(node, |status| {
        status.mirrors.len() == 2 && is_protected_by(status, MirrorKind::Relay)
    })
    .await;
    let outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    let pause = federation.inject_relay_fault(Fault::MirrorPartition, 1).await;
    messages.assert_complete().await;

    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    for fault in [outage, pause, erasure] {
        federation.remove_fault(fault).await.unwrap();
    }
    messages.assert_complete().await;
}

#[tokio::test]
async fn paused_process_confirms_nothing_after_a_new_machine_has_restored_the_relay() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let data_directory = node.root_directory.join("new-machine");
    let (config_path, ports) = configure_copy(node, &data_directory);
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(["relay", "run", "--allow-same-machine-mirror", "--config"])
        .arg(config_path)
        .env("VIREO_LOG", "off");
    let mut copy = command.kill_on_drop(true).spawn().unwrap();
    wait_until(async || {
        let status = fetch_status_in(&data_directory).await;
        status.is_some_and(|status| {
            status.unavailable_reason.is_none() && status.account_count == Some(1)
        })
    })
    .await;

    federation.remove_fault(pause).await.unwrap();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    // The old machine's log may have forked, so its next start takes the new machine's.
    copy.kill().await.unwrap();
    drop(ports);
    node.start().unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn mutual_mirrors_start_after_a_crash_although_both_have_a_new_address() {
    let federation = TestFederation::start(2).await;
    federation.wait_for_descriptors().await;
    let mut messages = MessageLog::create(&federation).await;
    let nodes = [0, 1].map(|index| (federation.get_node(index), PortReservation::bind(0).unwrap()));
    // Otherwise the second relay could replace its mirror before it is killed.
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    for (node, port) in &nodes {
        node.kill().await.unwrap();
        let address = port.address().to_string();
        node.update_config(toml! { peers = { listen = (address.clone()), address = address } })
            .unwrap();
    }
    federation.remove_fault(outage).await.unwrap();
    nodes.iter().for_each(|(node, _)| node.start().unwrap());
    messages.assert_complete().await;
    nodes[1].0.wait_until_ready(TIMEOUT).await.unwrap();
}
