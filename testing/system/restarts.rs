//! A restart needs no directory if its machine, or another that knows its lease, has kept running.

use std::fs;
use std::time::Duration;

use vireo_faults::{Fault, Target};
use vireo_protocol::MessageStatus;

use crate::rollback::{configure_copy, take_snapshot};
use crate::support::{BINARY, TIMEOUT, TestFederation, run_cases, wait_until};

/// More than twice the time after which a start continues without the directory.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(5);
const RESUMPTION_MESSAGE: &str = "the directory does not answer; continuing";

#[tokio::test]
async fn relays_that_mirror_each_other_restart_during_a_directory_outage() {
    let federation = start_protected_relays().await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let carol = federation.create_account(0).await;
    alice.deliver_text(bob.id, "before").await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();

    wait_until_idle(federation.get_node(1)).await;
    let crash = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    federation.remove_fault(crash).await.unwrap();
    alice.deliver_text(bob.id, "crash").await;
    federation.get_node(0).send_signal(vireo_cluster::Signal::TERM).unwrap();
    federation.get_node(0).wait_for_exit(TIMEOUT).await.unwrap();
    federation.get_node(0).start().unwrap();
    let key = alice.deliver_text(bob.id, "stop").await;
    assert_eq!(alice.get_status(key).await, MessageStatus::Delivered);
    assert!(
        fs::read_to_string(federation.get_node(0).log_path()).unwrap().contains(RESUMPTION_MESSAGE)
    );
    let saved_key = carol.send_text(bob.id, "first contact").await;

    // The mirrors hold what the resumed writers have confirmed.
    federation.remove_fault(outage).await.unwrap();
    assert_eq!(carol.wait_for_resolution(saved_key).await, MessageStatus::Delivered);
    federation.restart_relay(Fault::DiskErase, 1).await;
    assert_eq!(bob.read_texts().await, ["before", "crash", "stop", "first contact"]);
}

#[tokio::test]
async fn relays_that_mirror_each_other_lose_power_in_turn_during_a_directory_outage() {
    let federation = start_protected_relays().await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "before").await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    for (index, text) in [(1, "first"), (0, "second"), (1, "third")] {
        // The relay leaves a note with a mirror that has just rebooted within this time.
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        let power_loss = federation.inject_relay_fault(Fault::PowerLoss, index).await;
        federation.remove_fault(power_loss).await.unwrap();
        alice.deliver_text(bob.id, text).await;
    }

    // The mirrors hold what the resumed writers have confirmed.
    federation.remove_fault(outage).await.unwrap();
    federation.restart_relay(Fault::DiskErase, 1).await;
    assert_eq!(bob.read_texts().await, ["before", "first", "second", "third"]);
}

#[test]
fn old_disk_and_relay_that_reboots_with_its_mirror_wait_for_the_directory() {
    let run_case = async |fault| {
        let federation = start_protected_relays().await;
        let account = federation.create_account(0).await;
        let _outage =
            federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
        let snapshot =
            federation.inject_relay_fault(Fault::DiskSnapshot { snapshot_id: 0 }, 0).await;
        federation.remove_fault(snapshot).await.unwrap();
        account.send_text(account.id, "saved").await;
        drop(account);

        let has_rebooted = fault == Fault::PowerLoss;
        let fault = federation.inject_relay_fault(fault, 0).await;
        if has_rebooted {
            let power_loss = federation.inject_relay_fault(Fault::PowerLoss, 1).await;
            federation.remove_fault(power_loss).await.unwrap();
        }
        federation.remove_fault(fault).await.unwrap();
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        let node = federation.get_node(0);
        wait_until(async || node.fetch_metrics().await.is_ok()).await;
        assert_eq!(node.fetch_metrics().await.unwrap().sum("vireo_lease_remaining_seconds"), 0.0);
    };
    run_cases([Fault::DiskRollback { snapshot_id: 0 }, Fault::PowerLoss], run_case);
}

#[tokio::test]
async fn exact_copy_does_not_continue_for_a_paused_process() {
    let federation = start_protected_relays().await;
    let (node, account) = (federation.get_node(0), federation.create_account(0).await);
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let (config_path, _ports) = configure_copy(node, &take_snapshot(node));
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;

    let log_path = node.root_directory.join("copy.log");
    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(["relay", "run", "--allow-same-machine-mirror", "--config"])
        .arg(config_path)
        .kill_on_drop(true);
    let _copy = command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap();
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until(async || read_log().contains("started")).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(!read_log().contains(RESUMPTION_MESSAGE));
    federation.remove_fault(pause).await.unwrap();
    account.deliver_text(account.id, "to the original").await;
}

/// A process that is killed between sending a commit and logging it cannot be continued.
async fn wait_until_idle(node: &vireo_cluster::Node) {
    let count_commits =
        async || node.fetch_metrics().await.unwrap().sum("vireo_commit_groups_total");
    wait_until(async || {
        let commit_count = count_commits().await;
        tokio::time::sleep(Duration::from_millis(1500)).await;
        count_commits().await == commit_count
    })
    .await;
}

/// Starts two relays that mirror each other, so that neither needs the directory to commit.
pub(crate) async fn start_protected_relays() -> TestFederation {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.lease_period = Duration::from_hours(24))
            .await;
    federation.wait_for_descriptors().await;
    for index in 0..2 {
        wait_until(async || {
            let metrics = federation.get_node(index).fetch_metrics().await.unwrap();
            metrics.sum("vireo_mirror_protected") == 1.0
                && metrics.sum("vireo_mirror_last_resort") == 0.0
        })
        .await;
    }
    federation
}
