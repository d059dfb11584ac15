//! A repair of the directory loses nothing of relays that are stopped, revoked or decommissioned.

use std::fs;

use serde_json::json;
use vireo_client::Client;
use vireo_cluster::{Node, PortReservation};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, copy_directory};
use vireo_protocol::directory::{Consistency, ReadDeviceList};
use vireo_protocol::{RelayId, SecretKey};

use super::repair::{run_command, wait_for_repair};
use crate::mirrors::{find_mirror, start_standalone_mirror};
use crate::support::{TIMEOUT, TestFederation, apply_timeout, stop_node, wait_until};

#[tokio::test]
async fn repair_waits_for_the_destination_of_a_lost_takeover() {
    repeat_export(false).await;
}

#[tokio::test]
async fn repeated_export_does_not_replace_the_account_of_a_lost_destination() {
    repeat_export(true).await;
}

async fn repeat_export(is_destination_lost: bool) {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.relays[2].config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
    })
    .await;
    let node = get_directory_node(&federation);
    let (vanished, destination) = (federation.get_relay(0), federation.get_relay(2));
    let (recipient, sender) =
        (federation.create_account(0).await, federation.create_account(1).await);
    recipient.set_standby_homes(&[destination.id]).await;
    sender.deliver_text(recipient.id, "before").await;
    find_mirror(&federation).await;
    write_backup(node).await;
    vanished.nodes[0].kill().await.unwrap();
    let id = vanished.id.to_string();
    let read_takeover = async || {
        let mut takeovers = run_command(node, &["takeovers"]).await.expect_success().into_iter();
        takeovers.find(|takeover| takeover["relay"] == id).unwrap_or_default()
    };
    wait_until(async || run_command(node, &["take-over", &id]).await.is_success).await;
    wait_until(async || read_takeover().await["phase"] == "complete").await;
    sender.deliver_text(recipient.id, "after").await;

    share_snapshots(node).await;

    stop_node(&destination.nodes[0]).await;
    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [destination.id] }))
        .await;
    let command = ["declare-lost", &destination.id.to_string(), "--with-mirrors", "--yes"];
    run_command(node, &command).await.expect_error("accounts_remaining");
    if is_destination_lost {
        declare_lost(node, destination.id).await;
        wait_until(async || read_takeover().await["phase"] == "complete").await;
        assert_eq!(federation.look_up_route(recipient.id).await.unwrap().home, destination.id);
        return;
    }
    destination.nodes[0].start().unwrap();
    wait_until(async || read_takeover().await["phase"] == "complete").await;
    assert_eq!(recipient.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn revoked_relay_reports_its_routes_without_its_mirror() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.directory_voter_count = 1).await;
    let (node, revoked) = (get_directory_node(&federation), federation.get_relay(0));
    find_mirror(&federation).await;
    write_backup(node).await;
    let account = federation.create_account(0).await;
    revoked.nodes[0].kill().await.unwrap();
    run_command(node, &["revoke", &revoked.id.to_string()]).await.expect_success();
    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [revoked.id] })).await;
    revoked.nodes[0].start().unwrap();
    assert_eq!(federation.look_up_route(account.id).await, Some(account.route()));
}

#[tokio::test]
async fn empty_store_is_refused_and_does_not_replace_the_report_of_the_newest() {
    let federation = start_without_mirrors().await;
    let (node, relay) = (get_directory_node(&federation), federation.get_relay(0));
    let (home, witness) = (&relay.nodes[0], federation.get_node(1));
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "unread").await;
    stop_node(home).await;
    // Each registration makes the witness save its evidence.
    wait_until(async || {
        federation.create_account(1).await;
        let page = fs::read(witness.data_directory.join("relay-receipts")).unwrap_or_default();
        page.windows(32).any(|bytes| bytes == relay.id.0)
    })
    .await;
    fs::create_dir(node.root_directory.join("backup")).unwrap();
    restore_backup(node).await;

    let newest = home.root_directory.join("newest");
    fs::rename(&home.data_directory, &newest).unwrap();
    home.start().unwrap();
    wait_until(async || {
        assert!(!home.is_ready().await);
        home.exit_status().is_some()
    })
    .await;
    assert!(home.read_log_tail().contains("rollback detected"));
    fs::remove_dir_all(&home.data_directory).unwrap();
    fs::rename(newest, &home.data_directory).unwrap();
    home.start().unwrap();
    assert_eq!(federation.look_up_route(account.id).await, Some(account.route()));
    assert_eq!(account.read_texts().await, ["unread"]);
}

#[tokio::test]
async fn account_of_a_decommissioned_relay_recovers_from_its_profile_or_key() {
    let federation = start_without_mirrors().await;
    let (node, lost) = (get_directory_node(&federation), federation.get_relay(0));
    write_backup(node).await;
    let alice = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 0).await;
    let export = bob.export_key("passphrase").await.unwrap();
    lost.nodes[0].kill().await.unwrap();
    let declaration = ["declare-lost", &lost.id.to_string(), "--with-mirrors", "--yes"];
    wait_until(async || run_command(node, &declaration).await.is_success).await;
    restore_backup(node).await;
    assert_eq!(federation.look_up_route(alice.account()).await, None);

    let (new_home, path) = (federation.get_relay(1), federation.root_directory().join("imported"));
    apply_timeout(alice.recover_at(&new_home.url, None, &drop)).await.unwrap();
    let recovery =
        Client::recover_from_key(path, &export, "passphrase", &new_home.url, None, &drop);
    apply_timeout(recovery).await.unwrap();
    for account in [alice.account(), bob.account()] {
        let route = federation.look_up_route(account).await.unwrap();
        assert_eq!((route.home, route.incarnation), (new_home.id, 2));
    }
}

#[tokio::test]
#[should_panic(expected = "no mirror restores the relay")]
async fn relay_is_restored_during_the_replacement_of_a_rolled_back_register() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.directory_config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
        spec.cluster.relays[1].config_overrides = toml::toml! { mirror.enabled = false };
    })
    .await;
    let (node, account) = (get_directory_node(&federation), federation.create_account(0).await);
    let ([home, mirror], id) =
        ([0, 1].map(|index| federation.get_node(index)), federation.get_relay(0).id);
    stop_node(home).await;
    write_backup(node).await;
    home.start().unwrap();
    account.deliver_text(account.id, "unread").await;

    // No relay has stored a snapshot with the last segment.
    for relay in [home, mirror] {
        relay.kill().await.unwrap();
        let _ = fs::remove_file(relay.data_directory.join("directory-snapshots"));
    }
    crate::rollback::simulate_reboot(&federation, 0);
    restore_backup(node).await;
    mirror.start().unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [id] })).await;
    mirror.kill().await.unwrap();
    home.start().unwrap();
    let client =
        DirectoryClient::new(federation.cluster().federation().clone(), Default::default());
    wait_until(async || {
        let result = client.read_mirror_register(id, Consistency::Linearizable).await;
        matches!(result, Ok(Some((_, register))) if register.segments.is_empty())
    })
    .await;

    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    mirror.start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    wait_until(async || home.exit_status().is_some() || home.is_ready().await).await;
    assert!(home.exit_status().is_none(), "no mirror restores the relay");
    assert_eq!(account.read_texts().await, ["unread"]);
}

#[tokio::test]
async fn closure_outlasts_a_restore_of_the_directory_and_its_home() {
    let federation = start_without_mirrors().await;
    let (node, lost) = (get_directory_node(&federation), federation.get_relay(0));
    let phone = federation.create_client("phone", 0).await;
    let export = phone.export_key("passphrase").await.unwrap();
    write_backup(node).await;
    apply_timeout(phone.close_account()).await.unwrap();
    phone.close().await.unwrap();
    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": null, "missing_relays": [] })).await;
    lost.nodes[0].kill().await.unwrap();
    let declaration = ["declare-lost", &lost.id.to_string(), "--with-mirrors", "--yes"];
    wait_until(async || run_command(node, &declaration).await.is_success).await;

    let (url, path) = (&federation.get_relay(1).url, federation.root_directory().join("imported"));
    let recovery = Client::recover_from_key(path, &export, "passphrase", url, None, &drop);
    let laptop = apply_timeout(recovery).await.unwrap();
    let account = apply_timeout(laptop.get_account()).await.unwrap();
    assert!(account.closed, "the recovery has reopened the account");
}

#[tokio::test]
async fn repair_restores_a_device_list_with_a_revocation() {
    let federation = start_without_mirrors().await;
    let node = get_directory_node(&federation);
    write_backup(node).await;
    let (account, unchanged) =
        (federation.create_account(0).await, federation.create_account(0).await);
    account.add_device().await;
    account.update_devices(|devices| devices[1].revoked = true).await;
    let expected = apply_timeout(account.session.get_account()).await.unwrap().devices;

    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": null, "missing_relays": [] })).await;
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = DirectoryClient::new(federation.cluster().federation().clone(), options);
    for (account, expected) in [(account.id, Some(expected)), (unchanged.id, None)] {
        assert_eq!(client.execute_request(ReadDeviceList(account)).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn relay_that_is_restored_with_the_directory_finds_its_unlisted_segments() {
    let federation =
        TestFederation::start_with(1, |spec| spec.cluster.directory_voter_count = 1).await;
    let (node, port) = (get_directory_node(&federation), PortReservation::bind(0).unwrap());
    let account = federation.create_account(0).await;
    write_backup(node).await;
    let _mirror = start_standalone_mirror(&federation, &port, port.address()).await;
    account.deliver_text(account.id, "first").await;
    stop_node(federation.get_node(0)).await;
    federation.get_node(0).start().unwrap();
    account.deliver_text(account.id, "second").await;

    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    restore_backup(node).await;
    federation.remove_fault(erasure).await.unwrap();
    // No relay has kept its disk, so only the operator knows that the backup lists all.
    confirm_relays(node).await;
    account.deliver_text(account.id, "third").await;
    assert_eq!(account.read_texts().await, ["first", "second", "third"]);
}

async fn start_without_mirrors() -> TestFederation {
    TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.disable_mirrors();
    })
    .await
}

pub(crate) fn get_directory_node(federation: &TestFederation) -> &Node {
    &federation.cluster().directory_nodes()[0]
}

pub(crate) async fn write_backup(node: &Node) {
    let path = node.root_directory.join("backup");
    run_command(node, &["backup", path.to_str().unwrap()]).await.expect_success();
}

pub(crate) async fn restore_backup(node: &Node) {
    node.kill().await.unwrap();
    copy_directory(&node.root_directory.join("backup"), &node.data_directory).unwrap();
    run_command(node, &["force-bootstrap", "--yes"]).await.expect_success();
    node.start().unwrap();
}

pub(crate) async fn confirm_relays(node: &Node) {
    let command = ["repair", "--confirm-relays", "--yes"];
    wait_until(async || run_command(node, &command).await.is_success).await;
}

/// Repeats the declaration until the directory finds `relay` silent.
pub(crate) async fn declare_lost(node: &Node, relay: RelayId) {
    let command =
        ["declare-lost", &relay.to_string(), "--with-mirrors", "--discard-accounts", "--yes"];
    wait_until(async || run_command(node, &command).await.is_success).await;
}

/// Returns once the running relays hold all snapshots.
pub(crate) async fn share_snapshots(node: &Node) {
    let unused = SecretKey::generate().to_id::<RelayId>().to_string();
    for command in ["admit", "revoke"] {
        run_command(node, &[command, &unused]).await.expect_success();
    }
}
