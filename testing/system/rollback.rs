//! A relay whose store has gone back in time, with its mirror if it has one, refuses to serve.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_cluster::{Node, PortReservation, Signal, find_leader};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, Target};
use vireo_protocol::{ErrorCode, Receipt, Request, SecretKey};

use crate::mirrors::find_mirror;
use crate::recovery::{assert_conversation_resumes, start_conversation};
use crate::support::{
    BINARY, CliOutput, RawSocket, TIMEOUT, TestAccount, TestFederation, run_cli, stop_node,
    wait_until,
};

#[tokio::test]
async fn older_copy_is_refused_and_the_newest_data_directory_still_serves() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, alice) = (federation.get_node(0), federation.create_account(0).await);
    let snapshot = take_snapshot(node);
    alice.deliver_text(alice.id, "after the snapshot").await;
    // Of three renewals, at least one was prepared after the message and is committed.
    let renewal_count = count_renewals(&federation).await;
    wait_until(async || count_renewals(&federation).await >= renewal_count + 3.0).await;
    node.kill().await.unwrap();
    simulate_reboot(&federation, 0);

    let newest = node.root_directory.join("newest");
    fs::rename(&node.data_directory, &newest).unwrap();
    fs::rename(snapshot, &node.data_directory).unwrap();
    assert_start_is_refused(node).await;

    fs::remove_dir_all(&node.data_directory).unwrap();
    fs::rename(newest, &node.data_directory).unwrap();
    node.start().unwrap();
    assert_eq!(alice.read_texts().await, ["after the snapshot"]);
}

#[tokio::test]
async fn newest_data_starts_after_a_stale_copy_that_the_directory_accepted_is_refused() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (relay, node) = (federation.get_relay(0), federation.get_node(0));
    let alice = federation.create_account(0).await;
    let directory_nodes = federation.cluster().directory_nodes();
    for directory_node in directory_nodes {
        directory_node.kill().await.unwrap();
    }
    let other_copy = take_snapshot(node);
    // The device's first receipt may be older than the snapshot, and the next was possibly in it.
    let (mut texts, mut receipts) = (Vec::new(), Vec::new());
    wait_until(async || {
        texts.push(texts.len().to_string());
        alice.deliver_text(alice.id, texts.last().unwrap()).await;
        receipts.extend(alice.session.state().borrow().receipt);
        receipts.dedup();
        receipts.len() == 4
    })
    .await;
    let (account_key, device_key, route) =
        (alice.account_key.clone(), alice.device_key.clone(), alice.route());
    drop(alice);
    node.kill().await.unwrap();
    simulate_reboot(&federation, 0);
    directory_nodes.iter().for_each(|node| node.start().unwrap());
    let swap_copies = || swap_data_directory(node, &other_copy);
    let start_node = async || {
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
    };
    let present_receipt = async |receipt| {
        RawSocket::connect(relay).await.send_request(Request::PresentReceipt(receipt)).await
    };

    swap_copies();
    start_node().await;
    let stale_receipt =
        create_directory_client(&federation, 0).renew_lease(None).await.unwrap().receipt.unwrap();
    node.kill().await.unwrap();
    // Nothing has exposed the stale copy yet, so the newest data records a rollback.
    swap_copies();
    assert_start_is_refused(node).await;
    swap_copies();
    start_node().await;
    present_receipt(receipts[3]).await.unwrap_err();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert_start_is_refused(node).await;

    swap_copies();
    start_node().await;
    present_receipt(stale_receipt).await.unwrap();
    let alice = TestAccount::log_in(&federation.client, account_key, device_key, route).await;
    assert_eq!(alice.read_texts().await, texts);
    federation.restart_relay(Fault::ProcessKill, 0).await;
    alice.deliver_text(alice.id, "after a restart").await;
    node.kill().await.unwrap();
    swap_copies();
    assert_start_is_refused(node).await;
}

#[tokio::test]
async fn device_exposes_the_loss_of_the_last_commit_on_a_relay_and_its_mirror() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_account(0).await;
    let nodes = [federation.get_node(0), federation.get_node(find_mirror(&federation).await)];
    assert_lost_commit_is_exposed(&federation, &nodes, alice.send_text(alice.id, "lost")).await;
}

#[tokio::test]
async fn old_copy_is_refused_without_a_witness_on_the_machine_of_the_newest_data() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, alice) = (federation.get_node(0), federation.create_account(0).await);
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let other_copy = take_snapshot(node);
    alice.send_text(alice.id, "after the snapshot").await;
    drop(alice);
    node.kill().await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    swap_data_directory(node, &other_copy);
    assert_start_is_refused(node).await;
    swap_data_directory(node, &other_copy);
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn idle_peer_exposes_the_loss_of_the_last_commit() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await.id);
    alice.deliver_text(bob, "caches the routes").await;
    let nodes = [federation.get_node(1)];
    assert_lost_commit_is_exposed(&federation, &nodes, alice.deliver_text(bob, "lost")).await;
}

#[tokio::test]
async fn peer_gives_the_directory_the_last_receipt_so_that_an_old_copy_never_serves() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await.id);
    alice.deliver_text(bob, "caches the routes").await;
    let node = federation.get_node(1);
    let observer = federation.create_account(1).await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let snapshot = take_snapshot(node);
    observer.send_text(observer.id, "lost").await;
    let lost_index = observer.session.state().borrow().receipt.unwrap().durable_index;
    drop(observer);
    alice.deliver_text(bob, "lost").await;
    node.kill().await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    let directory = create_directory_client(&federation, 1);
    wait_until(async || {
        directory.renew_lease(None).await.unwrap().receipt.unwrap().durable_index > lost_index
    })
    .await;
    federation.get_node(0).kill().await.unwrap();
    simulate_reboot(&federation, 1);
    swap_data_directory(node, &snapshot);
    assert_start_is_refused(node).await;
}

/// Reverts `nodes` to their state before `commit`, of which the directory learns nothing, and
/// asserts that the first node stops.
async fn assert_lost_commit_is_exposed(
    federation: &TestFederation,
    nodes: &[&Node],
    commit: impl Future,
) {
    let directory_nodes = federation.cluster().directory_nodes();
    for node in directory_nodes {
        node.kill().await.unwrap();
    }
    let snapshots: Vec<_> = nodes.iter().map(|node| take_snapshot(node)).collect();
    commit.await;
    for (node, snapshot) in nodes.iter().zip(snapshots) {
        node.kill().await.unwrap();
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::rename(snapshot, &node.data_directory).unwrap();
    }
    (0..2).for_each(|relay_index| simulate_reboot(federation, relay_index));
    directory_nodes.iter().for_each(|node| node.start().unwrap());
    nodes.iter().for_each(|node| node.start().unwrap());
    assert!(!nodes[0].wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(nodes[0].read_log_tail().contains("rollback detected"));
}

#[tokio::test]
async fn mistyped_data_directory_is_named_and_leaves_the_data_usable() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, alice) = (federation.get_node(0), federation.create_account(0).await);
    stop_node(node).await;
    let mut config: toml::Table = fs::read_to_string(&node.config_path).unwrap().parse().unwrap();
    config["data_directory"] = "mistyped".into();
    let config_path = node.root_directory.join("edited.toml");
    fs::write(&config_path, config.to_string()).unwrap();

    let output = run_cli(&["relay", "run", "--config", config_path.to_str().unwrap()], "").await;
    let detail = output.expect_error("failed");
    assert!(
        detail.contains("mistyped: rollback detected") && !detail.contains("reset"),
        "{detail}"
    );
    let detail = run_reset(&config_path, &[]).await.expect_error("accounts_remaining");
    assert!(detail.contains(" 1 account") && detail.contains("mistyped"), "{detail}");
    node.start().unwrap();
    alice.deliver_text(alice.id, "still served").await;
}

#[tokio::test]
async fn graceful_stop_covers_the_last_commit() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, alice) = (federation.get_node(0), federation.create_account(0).await);
    let snapshot = take_snapshot(node);
    alice.send_text(alice.id, "after the snapshot").await;
    stop_node(node).await;
    simulate_reboot(&federation, 0);

    fs::remove_dir_all(&node.data_directory).unwrap();
    fs::rename(snapshot, &node.data_directory).unwrap();
    assert_start_is_refused(node).await;
}

#[tokio::test]
async fn erased_relay_is_refused_and_returns_to_service_through_reset_and_recovery() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = Duration::from_hours(24);
        spec.cluster.disable_mirrors();
    })
    .await;
    let (alice, bob) = start_conversation(&federation).await;
    let node = federation.get_node(1);
    run_reset(&node.config_path, &[]).await.expect_error("relay_running");

    let _erasure = federation.inject_relay_fault(Fault::DiskErase, 1).await;
    assert_start_is_refused(node).await;
    let result = reset_with_accounts(node).await;
    assert_eq!(result["decommissioned"], federation.get_relay(1).id.to_string());
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();

    let account =
        bob.run_command(&["account", "recover", "--to", &federation.get_relay(1).url]).await;
    assert_eq!(account["home"], result["relay"]);
    assert_conversation_resumes(&alice, &bob).await;
}

#[tokio::test]
async fn restored_group_serves_nothing_and_returns_to_service_through_reset_and_recovery() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.relays[1].replica_count = 3).await;
    let relay = federation.get_relay(1);
    let account = federation.create_account(1).await;
    let snapshots: Vec<_> = relay.nodes.iter().map(|node| take_snapshot(node)).collect();
    let (alice, bob) = start_conversation(&federation).await;
    // Its graceful stop gives the directory a receipt that no snapshot contains.
    let leader = find_leader(&relay.nodes).await.unwrap();
    stop_node(leader).await;
    for (node, snapshot) in relay.nodes.iter().zip(snapshots) {
        node.kill().await.unwrap();
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::rename(snapshot, &node.data_directory).unwrap();
    }

    relay.nodes.iter().for_each(|node| node.start().unwrap());
    // The last node may never learn of the rollback, but it has no quorum.
    let list_exited_nodes = || relay.nodes.iter().filter(|node| node.exit_status().is_some());
    wait_until(async || {
        assert_eq!(
            federation.client.probe_relay(relay.id, account.id, &account.device_key).await.ok(),
            None
        );
        list_exited_nodes().count() >= 2
    })
    .await;
    for log in list_exited_nodes().map(|node| node.read_log_tail()) {
        assert!(log.contains("rollback detected"), "{log}");
    }

    let (first, others) = relay.nodes.split_first().unwrap();
    for node in &relay.nodes {
        node.kill().await.unwrap();
    }
    let result = reset_with_accounts(first).await;
    first.start().unwrap();
    for node in others {
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::copy(first.root_directory.join("node.key"), node.root_directory.join("node.key"))
            .unwrap();
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
    let recovered = bob.run_command(&["account", "recover", "--to", &relay.url]).await;
    assert_eq!(recovered["home"], result["relay"]);
    first.kill().await.unwrap();
    assert_conversation_resumes(&alice, &bob).await;
}

#[tokio::test]
async fn second_copy_stops_and_the_first_keeps_serving() {
    assert_second_copy_stops(TestFederation::start_without_mirrors(2).await).await;
}

#[tokio::test]
async fn second_copy_of_a_mirrored_relay_stops_and_the_first_keeps_serving() {
    assert_second_copy_stops(TestFederation::start(2).await).await;
}

#[tokio::test]
async fn forced_bootstrap_of_a_copy_stops_and_the_group_keeps_serving() {
    let federation = start_group().await;
    let alice = federation.create_account(0).await;
    let leader = find_leader(&federation.get_relay(0).nodes).await.unwrap();
    let backup = leader.root_directory.join("backup");
    leader.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    let (config_path, _ports) = configure_copy(leader, &leader.root_directory.join("copy"));
    let port = PortReservation::bind(0).unwrap();
    let address = port.address().to_string();
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config["replication"] = toml::toml! {
        listen = (address.clone())
        address = (address.clone())
        peers = [address]
    }
    .into();
    fs::write(&config_path, config.to_string()).unwrap();
    let (config_path, backup) = (config_path.to_str().unwrap(), backup.to_str().unwrap());
    run_cli(&["relay", "restore", "--config", config_path, backup], "").await.expect_success();
    let bootstrap = ["admin", "--config", config_path, "replication", "force-bootstrap", "--yes"];
    run_cli(&bootstrap, "").await.expect_success();

    let detail =
        run_cli(&["relay", "run", "--config", config_path], "").await.expect_error("failed");
    // After an election in the group, the backup lacks the directory's receipt.
    assert!(detail.contains("second copy") || detail.contains("rollback detected"), "{detail}");
    alice.deliver_text(alice.id, "to the group").await;
    federation.check_health().await.unwrap();
}

#[tokio::test]
async fn newest_disks_of_a_group_start_after_its_old_disks_have_committed() {
    let federation = start_group().await;
    let (nodes, alice) = (&federation.get_relay(0).nodes, federation.create_account(0).await);
    let directory_nodes = federation.cluster().directory_nodes();
    for node in directory_nodes {
        node.kill().await.unwrap();
    }
    let snapshots: Vec<_> = nodes.iter().map(|node| take_snapshot(node)).collect();
    let key = alice.send_text(alice.id, "after the snapshots").await;
    let evidence = alice.session.state().borrow().receipt;
    let (account_key, device_key, route) =
        (alice.account_key.clone(), alice.device_key.clone(), alice.route());
    drop(alice);
    let start_other_disks = async || {
        for (node, snapshot) in nodes.iter().zip(&snapshots) {
            node.kill().await.unwrap();
            swap_data_directory(node, snapshot);
        }
        simulate_reboot(&federation, 0);
        for node in nodes.iter().chain(directory_nodes).filter(|node| node.pid().is_none()) {
            node.start().unwrap();
        }
    };

    start_other_disks().await;
    let bob = federation.create_account(0).await;
    let directory = create_directory_client(&federation, 0);
    wait_until(async || {
        bob.send_text(bob.id, "on the old disks").await;
        let stored = directory.renew_lease(None).await.unwrap().receipt.unwrap();
        stored.durable_index > evidence.unwrap().durable_index
    })
    .await;
    let config = DeviceConfig::new(route.account, device_key.clone(), route.home, route.rank());
    let witness =
        DeviceSession::start(&federation.client, DeviceConfig { receipt: evidence, ..config });
    wait_until(async || nodes.iter().any(|node| node.exit_status().is_some())).await;
    drop(witness);

    start_other_disks().await;
    let alice = TestAccount::log_in(&federation.client, account_key, device_key, route).await;
    alice.wait_for_resolution(key).await;
    assert_eq!(alice.read_texts().await, ["after the snapshots"]);
}

/// Starts one relay of three nodes, each with a lease that outlasts the test.
pub(crate) async fn start_group() -> TestFederation {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].replica_count = 3;
        spec.cluster.lease_period = Duration::from_hours(24);
    })
    .await;
    for node in &federation.get_relay(0).nodes {
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
    federation
}

/// Removes the receipt that the machine keeps, so that only other witnesses can expose an old copy.
pub(crate) fn simulate_reboot(federation: &TestFederation, relay_index: usize) {
    vireo_storage::remove_restart_records(&federation.get_relay(relay_index).id.to_string())
        .unwrap();
}

fn swap_data_directory(node: &Node, other_copy: &Path) {
    let temporary = node.root_directory.join("temporary");
    fs::rename(&node.data_directory, &temporary).unwrap();
    fs::rename(other_copy, &node.data_directory).unwrap();
    fs::rename(&temporary, other_copy).unwrap();
}

async fn assert_second_copy_stops(federation: TestFederation) {
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let (config_path, _ports) = create_exact_copy(&federation, federation.get_node(1)).await;

    let output = run_cli(&["relay", "run", "--config", config_path.to_str().unwrap()], "").await;
    let detail = output.expect_error("failed");
    assert!(detail.contains("second copy"), "{detail}");
    alice.deliver_text(bob.id, "to the first copy").await;
    federation.check_health().await.unwrap();
}

#[tokio::test]
async fn original_stops_if_its_copy_renews_first_at_a_new_directory_leader() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (node, directory_nodes) = (federation.get_node(1), federation.cluster().directory_nodes());
    let (config_path, _ports) = create_exact_copy(&federation, node).await;
    let directory = create_directory_client(&federation, 1);
    let read_boot_id = async || directory.renew_lease(None).await.unwrap().receipt.unwrap().boot_id;
    let original_boot_id = read_boot_id().await;
    node.send_signal(Signal::STOP).unwrap();
    find_leader(directory_nodes).await.unwrap().kill().await.unwrap();

    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(["relay", "run", "--allow-same-machine-mirror", "--config"])
        .arg(config_path)
        .env("VIREO_LOG", "off");
    let _copy = command.kill_on_drop(true).spawn().unwrap();
    wait_until(async || read_boot_id().await != original_boot_id).await;
    node.send_signal(Signal::CONT).unwrap();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(node.read_log_tail().contains("rollback detected"));
}

#[tokio::test]
async fn receipt_from_a_device_stops_the_relay_permanently_only_if_the_relay_signed_it() {
    assert_own_receipt_stops_relay(TestFederation::start_without_mirrors(1).await).await;
}

#[tokio::test]
async fn receipt_that_no_mirror_contains_stops_a_mirrored_relay_permanently() {
    assert_own_receipt_stops_relay(TestFederation::start(1).await).await;
}

async fn assert_own_receipt_stops_relay(federation: TestFederation) {
    let (relay, node) = (federation.get_relay(0), federation.get_node(0));
    let alice = federation.create_account(0).await;
    let present_receipt = async |key: &SecretKey| {
        let receipt = Receipt { relay: relay.id, boot_id: 1, durable_index: 1 };
        let mut socket = RawSocket::log_in(relay, &alice).await.unwrap();
        socket
            .send_request(Request::PresentReceipt(key.sign(federation.client.id(), receipt)))
            .await
    };

    // The relay may ignore or refuse it.
    let _ = present_receipt(&alice.device_key).await;
    alice.deliver_text(alice.id, "still served").await;
    federation.check_health().await.unwrap();

    present_receipt(&relay.key).await.unwrap_err();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert_start_is_refused(node).await;
}

#[tokio::test]
async fn exposed_relay_accepts_no_login_while_it_commits_the_evidence() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (relay, alice) = (federation.get_relay(0), federation.create_account(0).await);
    let (mut witness, mut other) =
        (RawSocket::connect(relay).await, RawSocket::connect(relay).await);
    let _fault =
        federation.inject_relay_fault(Fault::SlowDisk { sync_delay: 2 * TIMEOUT }, 0).await;

    let receipt = Receipt { relay: relay.id, boot_id: 1, durable_index: 1 };
    let receipt = relay.key.sign(federation.client.id(), receipt);
    witness.write_request(Request::PresentReceipt(receipt)).await;
    witness.write_request(witness.sign_login(&alice)).await;
    // The response to the receipt, and the reason for closing the connection.
    for _ in 0..2 {
        assert!(witness.read_response().await.unwrap_err().detail.contains("rolled back"));
    }
    let error = other.send_request(other.sign_login(&alice)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(!federation.get_node(0).is_ready().await);
}

fn create_directory_client(federation: &TestFederation, relay_index: usize) -> DirectoryClient {
    let key = federation.get_relay(relay_index).key.clone();
    let options = ClientOptions { key, source_address: None, timeout: TIMEOUT };
    DirectoryClient::new(federation.cluster().federation().clone(), options)
}

async fn assert_start_is_refused(node: &Node) {
    let log_length = fs::read(node.log_path()).unwrap().len();
    node.start().unwrap();
    wait_until(async || {
        assert!(!node.is_ready().await);
        node.exit_status().is_some()
    })
    .await;
    assert!(!node.exit_status().unwrap().success());
    let log = fs::read_to_string(node.log_path()).unwrap().split_off(log_length);
    let expected = format!("data_directory {}: rollback detected", node.data_directory.display());
    assert!(log.contains(&expected) && !log.contains("relay reset"), "{log}");
}

/// Returns the config of a copy of the idle `node`, and its API, peer and metrics ports.
async fn create_exact_copy(
    federation: &TestFederation,
    node: &Node,
) -> (PathBuf, [PortReservation; 3]) {
    // The copy of an idle relay contains every receipt, so only the running process exposes it.
    let renewal_count = count_renewals(federation).await;
    wait_until(async || count_renewals(federation).await >= renewal_count + 6.0).await;
    configure_copy(node, &take_snapshot(node))
}

/// Returns the config of a second process of `node` on `data_directory`, and its ports.
pub fn configure_copy(node: &Node, data_directory: &Path) -> (PathBuf, [PortReservation; 3]) {
    let mut config: toml::Table = fs::read_to_string(&node.config_path).unwrap().parse().unwrap();
    config["data_directory"] = data_directory.to_str().unwrap().into();
    let ports = ["api", "peers", "metrics"].map(|section| {
        let port = PortReservation::bind(0).unwrap();
        config[section]["listen"] = port.address().to_string().into();
        port
    });
    let config_path = node.root_directory.join("copy.toml");
    fs::write(&config_path, config.to_string()).unwrap();
    (config_path, ports)
}

/// Copies the data directory of a running node at one instant, like a virtual machine's snapshot.
pub fn take_snapshot(node: &Node) -> PathBuf {
    let snapshot = node.root_directory.join("snapshot");
    node.send_signal(Signal::STOP).unwrap();
    let status = Command::new("cp").arg("-a").args([&node.data_directory, &snapshot]).status();
    node.send_signal(Signal::CONT).unwrap();
    assert!(status.unwrap().success());
    snapshot
}

async fn count_renewals(federation: &TestFederation) -> f64 {
    let mut count = 0.0;
    for node in federation.cluster().directory_nodes() {
        count += node.fetch_metrics().await.unwrap().sum("vireo_directory_lease_renewals_total");
    }
    count
}

async fn run_reset(config_path: &Path, options: &[&str]) -> CliOutput {
    let arguments = ["relay", "reset", "--yes", "--config", config_path.to_str().unwrap()];
    run_cli(&[&arguments, options].concat(), "").await
}

/// Checks that the reset needs `--discard-accounts`, and returns its result.
async fn reset_with_accounts(node: &Node) -> serde_json::Value {
    run_reset(&node.config_path, &[]).await.expect_error("accounts_remaining");
    run_reset(&node.config_path, &["--discard-accounts"]).await.expect_success().remove(0)
}
