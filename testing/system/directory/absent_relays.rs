//! A repair ends only once each relay has reported, is taken over or is declared lost.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use vireo_cluster::Node;
use vireo_faults::Fault;
use vireo_mirror_source::{SourceState, SourceStatus};
use vireo_protocol::{MessageStatus, RelayId};

use super::repair::{run_command, wait_for_repair};
use super::restored_state::{
    confirm_relays, declare_lost, get_directory_node, restore_backup, share_snapshots, write_backup,
};
use crate::mirrors::{find_mirror, wait_for_status};
use crate::support::{RawSocket, TIMEOUT, TestAccount, TestFederation, stop_node, wait_until};

#[tokio::test]
async fn stopped_home_waits_for_the_only_witness_of_its_takeover() {
    lose_unwitnessed_takeover(false).await;
}

#[tokio::test]
async fn paused_home_with_a_lease_waits_for_the_only_witness_of_its_takeover() {
    lose_unwitnessed_takeover(true).await;
}

async fn lose_unwitnessed_takeover(is_paused: bool) {
    let federation = start_federation(2, 1).await;
    let (node, home, absent) =
        (get_directory_node(&federation), federation.get_node(0), federation.get_relay(1));
    let account = back_up_with_account(&federation, absent.id).await;
    match is_paused {
        true => home.send_signal(Signal::STOP).unwrap(),
        false => stop_node(home).await,
    }
    complete_takeover(&federation, &account).await;

    stop_node(&absent.nodes[0]).await;
    restore_backup(node).await;
    match is_paused {
        true => home.send_signal(Signal::CONT).unwrap(),
        false => home.start().unwrap(),
    }
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [absent.id] })).await;
    assert!(!home.is_ready().await, "the former home serves");
    absent.nodes[0].start().unwrap();
    for node in [home, &absent.nodes[0]] {
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
    assert_eq!(federation.list_serving_relays(&account).await, [absent.id]);
    assert_eq!(account.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn takeover_during_a_repair_restores_the_accounts_that_only_the_absent_relay_knows() {
    let federation = start_federation(2, 1).await;
    let (node, absent) = (get_directory_node(&federation), federation.get_relay(0));
    write_backup(node).await;
    let (recipient, sender) =
        (federation.create_account(0).await, federation.create_account(1).await);
    recipient.set_standby_homes(&[federation.get_relay(1).id]).await;
    sender.deliver_text(recipient.id, "before").await;
    find_mirror(&federation).await;
    share_snapshots(node).await;
    absent.nodes[0].kill().await.unwrap();
    restore_backup(node).await;
    // The exporter has no lease either.
    stop_node(federation.get_node(1)).await;
    vireo_storage::remove_restart_records(&federation.get_relay(1).id.to_string()).unwrap();
    federation.get_node(1).start().unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [absent.id] })).await;
    let key = sender.send_text(recipient.id, "during");
    let id = absent.id.to_string();
    let take_over = async {
        // The mirror may have restarted before it recorded its tail.
        for command in [&["take-over", &id][..], &["declare-lost", &id, "--disk", "--yes"]] {
            wait_until(async || run_command(node, command).await.is_success).await;
        }
    };
    let (key, ()) = tokio::join!(key, take_over);
    assert_eq!(sender.wait_for_resolution(key).await, MessageStatus::Delivered);
    assert_eq!(recipient.read_texts().await, ["before", "during"]);
    assert_eq!(
        federation.look_up_route(recipient.id).await.unwrap().home,
        federation.get_relay(1).id
    );
}

#[tokio::test]
async fn return_does_not_replace_the_account_of_a_lost_destination_of_a_late_exporter() {
    let federation = start_federation(3, 1).await;
    let (node, lost) = (get_directory_node(&federation), federation.get_relay(2).id);
    let [home, exporter, destination] = [0, 1, 2].map(|index| federation.get_node(index));
    let account = back_up_with_account(&federation, lost).await;
    stop_node(home).await;
    complete_takeover(&federation, &account).await;
    share_snapshots(node).await;

    destination.kill().await.unwrap();
    stop_node(exporter).await;
    restore_backup(node).await;
    home.start().unwrap();
    declare_lost(node, lost).await;
    let missing_relays = [federation.get_relay(1).id];
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": missing_relays })).await;
    exporter.start().unwrap();
    home.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(federation.look_up_route(account.id).await.unwrap().home, lost);
    assert!(RawSocket::log_in(federation.get_relay(0), &account).await.is_err());
}

#[tokio::test]
async fn erased_relay_restores_from_a_late_mirror_that_the_backup_does_not_list() {
    let federation = start_federation(3, 2).await;
    let (node, account) = (get_directory_node(&federation), federation.create_account(0).await);
    account.deliver_text(account.id, "before").await;
    let former_index = find_mirror(&federation).await;
    let (former, absent) =
        (federation.get_node(former_index), federation.get_relay(3 - former_index));
    write_backup(node).await;
    stop_node(former).await;
    wait_until(async || find_mirror(&federation).await != former_index).await;
    account.deliver_text(account.id, "after").await;

    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    stop_node(&absent.nodes[0]).await;
    restore_backup(node).await;
    former.start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [absent.id] })).await;
    absent.nodes[0].start().unwrap();
    assert_eq!(account.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn declared_loss_of_an_absent_mirror_omits_the_running_mirror() {
    let (federation, account) = take_over_relay_beside_erased_relay().await;
    let command = ["mirror", "declare-lost", "--yes"];
    let [running, absent] = [1, 2].map(|index| federation.get_relay(index).id.to_string());
    // On an overloaded machine, the start may be waiting for the running mirror instead.
    wait_until(async || {
        let lines = federation.get_node(0).run_admin_command(&command).await.unwrap_or_default();
        let output = json!(lines).to_string();
        assert!(!(output.contains(&absent) && output.contains(&running)), "{output}");
        output.contains(&absent)
    })
    .await;
    wait_for_repair(
        get_directory_node(&federation),
        json!({ "stage": null, "missing_relays": [] }),
    )
    .await;
    federation.get_node(2).start().unwrap();
    federation.get_node(0).wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(account.read_texts().await, ["unread"]);
}

#[tokio::test]
async fn declared_loss_of_an_absent_relay_ends_the_repair_that_waits_for_an_erased_relay() {
    let (federation, account) = take_over_relay_beside_erased_relay().await;
    declare_lost(get_directory_node(&federation), federation.get_relay(2).id).await;
    federation.get_node(0).wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(account.read_texts().await, ["unread"]);
}

#[tokio::test]
#[should_panic(expected = "the repair waits for the erased relay")]
async fn takeover_of_an_absent_relay_ends_the_repair_that_waits_for_an_erased_relay() {
    let (federation, _) = take_over_relay_beside_erased_relay().await;
    let result = federation.get_node(0).wait_until_ready(Duration::from_secs(10)).await;
    assert!(result.is_ok(), "the repair waits for the erased relay");
}

/// Returns once the erased relay 0, whose mirror is relay 1, waits for relay 2, which the repair takes over.
async fn take_over_relay_beside_erased_relay() -> (TestFederation, TestAccount) {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.directory_voter_count = 1;
        let relays = &mut spec.cluster.relays;
        relays[0].config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
        relays[1].config_overrides = toml::toml! { mirror.enabled = false };
        relays[2].config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
    })
    .await;
    let (node, account) = (get_directory_node(&federation), federation.create_account(0).await);
    federation.cluster().wait_until_mirrored().await.unwrap();
    find_mirror(&federation).await;
    share_snapshots(node).await;
    write_backup(node).await;
    account.deliver_text(account.id, "unread").await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    stop_node(federation.get_node(2)).await;
    restore_backup(node).await;
    federation.remove_fault(erasure).await.unwrap();
    let missing_relays = [federation.get_relay(2).id];
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": missing_relays })).await;
    let command = ["take-over", &missing_relays[0].to_string()];
    wait_until(async || run_command(node, &command).await.is_success).await;
    wait_for_unlisted_mirror(&federation).await;
    (federation, account)
}

#[tokio::test]
async fn erased_relay_that_is_newer_than_the_backup_restores_from_a_late_directory_node() {
    let federation = TestFederation::start(1).await;
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "unread").await;
    let is_protected = |status: &SourceStatus| status.state == SourceState::Protected;
    let status = wait_for_status(federation.get_node(0), is_protected).await;
    let addresses = &federation.cluster().federation().directory_addresses;
    let index = addresses.iter().position(|item| *item == status.mirrors[0].address.address);
    let nodes = federation.cluster().directory_nodes();
    let [mirror, restored, other] = [0, 1, 2].map(|offset| &nodes[(index.unwrap() + offset) % 3]);

    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    for node in [mirror, other] {
        node.kill().await.unwrap();
        let previous = node.root_directory.join("previous");
        fs::rename(&node.data_directory, &previous).unwrap();
        fs::create_dir(&node.data_directory).unwrap();
        fs::rename(previous.join("mirror"), node.data_directory.join("mirror")).unwrap();
    }
    restore_empty_backup(restored).await;
    confirm_relays(restored).await;
    other.start().unwrap();
    other.wait_until_ready(TIMEOUT).await.unwrap();
    federation.remove_fault(erasure).await.unwrap();
    wait_for_unlisted_mirror(&federation).await;
    mirror.start().unwrap();
    wait_until(async || federation.look_up_route(account.id).await.is_some()).await;
    assert_eq!(account.read_texts().await, ["unread"]);
}

#[tokio::test]
async fn erased_relay_waits_for_a_mirror_that_is_newer_than_the_backup() {
    let federation = start_federation(2, 1).await;
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "unread").await;
    find_mirror(&federation).await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    stop_node(federation.get_node(1)).await;
    restore_empty_backup(get_directory_node(&federation)).await;
    federation.remove_fault(erasure).await.unwrap();
    let is_refused = || federation.get_node(0).read_log_tail().contains("directory repair");
    wait_until(async || is_refused()).await;
    wait_for_repair(
        get_directory_node(&federation),
        json!({ "stage": "snapshots", "missing_relays": [] }),
    )
    .await;
    federation.get_node(1).start().unwrap();
    assert_eq!(account.read_texts().await, ["unread"]);
}

async fn restore_empty_backup(node: &Node) {
    fs::create_dir(node.root_directory.join("backup")).unwrap();
    restore_backup(node).await;
}

/// Only relay 0 is mirrored, and only the next `mirror_count` relays accept its copy.
async fn start_federation(relay_count: usize, mirror_count: usize) -> TestFederation {
    TestFederation::start_with(relay_count, |spec| {
        spec.cluster.directory_voter_count = 1;
        for (index, relay) in spec.cluster.relays.iter_mut().enumerate().skip(1) {
            relay.config_overrides = toml::toml! { mirror.enabled = false };
            if index > mirror_count {
                relay.config_overrides.extend(toml::toml! { mirror_host.max_relay_count = 0 });
            }
        }
    })
    .await
}

async fn back_up_with_account(federation: &TestFederation, standby_home: RelayId) -> TestAccount {
    let account = federation.create_account(0).await;
    account.set_standby_homes(&[standby_home]).await;
    account.deliver_text(account.id, "before").await;
    find_mirror(federation).await;
    write_backup(get_directory_node(federation)).await;
    account
}

async fn complete_takeover(federation: &TestFederation, account: &TestAccount) {
    let (node, id) = (get_directory_node(federation), federation.get_relay(0).id.to_string());
    wait_until(async || run_command(node, &["take-over", &id]).await.is_success).await;
    wait_until(async || read_takeover(federation).await["phase"] == "complete").await;
    account.deliver_text(account.id, "after").await;
}

/// Returns the takeover of relay 0, or null if it has none.
async fn read_takeover(federation: &TestFederation) -> Value {
    let (node, id) = (get_directory_node(federation), federation.get_relay(0).id.to_string());
    let mut takeovers = run_command(node, &["takeovers"]).await.expect_success().into_iter();
    takeovers.find(|takeover| takeover["relay"] == id).unwrap_or_default()
}

/// Asserts that the start of relay 0 waits for a mirror that its register does not list.
async fn wait_for_unlisted_mirror(federation: &TestFederation) {
    wait_for_status(federation.get_node(0), |status| {
        assert!(status.mirrors.is_empty(), "the relay has started without its newest messages");
        status.wait_reason.as_ref().is_some_and(|reason| reason.contains("may hold saved messages"))
    })
    .await;
}
