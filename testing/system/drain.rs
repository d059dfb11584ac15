//! A drain moves offline accounts with their timelines and flow records, and reports those it cannot move.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::Value;
use vireo_cluster::{Node, find_leader};
use vireo_faults::{Fault, copy_directory};
use vireo_protocol::{AccountRequest, Cursor, ErrorCode, MessageKey, MessageStatus, Request};

use crate::support::{
    CliOutput, RawSocket, TIMEOUT, TestAccount, TestFederation, apply_timeout, run_cli, stop_node,
    wait_until,
};

#[tokio::test]
async fn accounts_spread_over_admitting_destinations_and_outlive_the_source() {
    let federation = TestFederation::start_with(4, |spec| {
        spec.cluster.relays[3].config_overrides = toml::toml! { admission.moves = "closed" };
    })
    .await;
    let (contact, accounts) = create_accounts(&federation, 60, &[1, 2, 3]).await;

    let progress = run_drain(&federation, &["--wait"]).await.expect_success().remove(0);
    assert_eq!((&progress["state"], &progress["moved_count"]), (&"complete".into(), &60.into()));
    for relay_index in [1, 2] {
        assert!(count_accounts(&federation, relay_index).await >= 20);
    }
    assert_eq!(count_accounts(&federation, 3).await, 0);
    let registration = ["account", "create", "--relay", &federation.get_relay(0).url];
    federation.run_user_command("late", &registration).await.expect_error("not_admitted");

    federation.get_node(0).kill().await.unwrap();
    let config = federation.get_node(0).config_path.to_str().unwrap();
    run_cli(&["relay", "decommission", "--yes", "--config", config], "").await.expect_success();
    assert_state_has_moved(&contact, &accounts).await;
}

#[tokio::test]
async fn decommission_refuses_to_discard_an_unread_archive() {
    let federation = TestFederation::start_without_mirrors(2).await;
    for position in [0, 1] {
        let account = federation.create_account(0).await;
        account.deliver_text(account.id, "text").await;
        let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position });
        account.session.update_account(request).await.unwrap();
        let claim = account.sign_claim(federation.get_relay(1).id).await;
        apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    }
    wait_until(async || federation.get_rule_count(0, "archived").await == 2).await;
    run_drain(&federation, &["--wait"]).await.expect_success();
    stop_node(federation.get_node(0)).await;

    let config = federation.get_node(0).config_path.to_str().unwrap();
    let arguments = ["relay", "decommission", "--yes", "--config", config, "--discard-archives"];
    let output = run_cli(&arguments[..5], "").await;
    assert!(format!("{output:?}").contains("keeps 1 archive"), "{output:?}");
    output.expect_error("archives_remaining");
    run_cli(&arguments, "").await.expect_success();
}

#[tokio::test]
async fn decommission_refuses_a_missing_store_and_one_that_has_missed_a_recovery() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
    })
    .await;
    let (account, node) = (federation.create_account(0).await, federation.get_node(0));
    account.deliver_text(account.id, "text").await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    let claim = account.sign_claim(federation.get_relay(1).id).await;
    stop_node(node).await;
    // The copy is the store of a relay that stays stopped, without a wait for the end of its lease.
    let copy = node.root_directory.join("copy");
    copy_directory(&node.data_directory, &copy).unwrap();
    node.start().unwrap();
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    stop_node(node).await;
    copy_directory(&copy, &node.data_directory).unwrap();

    let config = node.config_path.to_str().unwrap();
    let arguments = ["relay", "decommission", "--yes", "--config", config, "--discard-archives"];
    run_cli(&arguments[..5], "").await.expect_error("archives_remaining");
    std::fs::remove_dir_all(&node.data_directory).unwrap();
    for _repetition in 0..2 {
        run_cli(&arguments[..5], "").await.expect_error("archives_remaining");
    }
    run_cli(&arguments, "").await.expect_success();
}

#[tokio::test]
async fn decommission_reads_the_log_of_a_killed_relay_and_refuses_an_old_or_missing_store() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let node = federation.get_node(0);
    let [old_copy, new_copy] = ["old", "new"].map(|name| node.root_directory.join(name));
    stop_node(node).await;
    copy_directory(&node.data_directory, &old_copy).unwrap();
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    create_unread_archive(&federation).await;
    node.kill().await.unwrap();
    copy_directory(&node.data_directory, &new_copy).unwrap();

    assert_decommission_refuses(node, "keeps 1 archive").await;
    let [manifest, expected] =
        [&node.data_directory, &new_copy].map(|path| std::fs::read(path.join("manifest")).unwrap());
    assert_eq!(manifest, expected);
    copy_directory(&old_copy, &node.data_directory).unwrap();
    assert_decommission_refuses(node, "lacks commits").await;
    std::fs::remove_dir_all(&node.data_directory).unwrap();
    assert_decommission_refuses(node, "has no store").await;
    assert!(!node.data_directory.exists());
}

#[tokio::test]
async fn decommission_reads_the_raft_log_of_a_group() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.disable_mirrors();
        spec.cluster.relays[0].replica_count = 3;
    })
    .await;
    let nodes = &federation.get_relay(0).nodes;
    create_unread_archive(&federation).await;
    for node in nodes {
        node.kill().await.unwrap();
    }
    // A follower may lack the last commits.
    let mut details = Vec::new();
    for node in nodes {
        details.push(assert_decommission_refuses(node, "--discard-archives").await);
    }
    assert!(details.iter().any(|detail| detail.contains("keeps 1 archive")), "{details:?}");
}

#[tokio::test]
async fn decommission_refuses_the_unread_timeline_of_an_account_that_was_recovered_after_a_kill() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.disable_mirrors();
        spec.cluster.lease_period = Duration::from_secs(6);
    })
    .await;
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "text").await;
    let claim = account.sign_claim(federation.get_relay(1).id).await;
    federation.get_node(0).kill().await.unwrap();
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    assert_decommission_refuses(federation.get_node(0), "keeps 1 archive").await;
}

#[tokio::test]
async fn decommission_and_reset_refuse_the_key_of_another_relay() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let [node, other_node] = [0, 1].map(|index| federation.get_node(index));
    tokio::join!(stop_node(node), stop_node(other_node));
    copy_directory(&other_node.data_directory, &node.data_directory).unwrap();
    let config = node.config_path.to_str().unwrap();
    for command in ["decommission", "reset"] {
        let arguments = ["relay", command, "--yes", "--discard-accounts", "--config", config];
        let output = run_cli(&arguments, "").await;
        assert!(!output.is_success && format!("{output:?}").contains("belongs to"), "{output:?}");
    }
}

/// Recovers an account with an unread message from relay 0 at relay 1.
async fn create_unread_archive(federation: &TestFederation) {
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "text").await;
    let claim = account.sign_claim(federation.get_relay(1).id).await;
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
}

/// Returns the detail of the refusal, which must contain `expected`.
async fn assert_decommission_refuses(node: &Node, expected: &str) -> String {
    let config = node.config_path.to_str().unwrap();
    let output = run_cli(&["relay", "decommission", "--yes", "--config", config], "").await;
    let detail = output.expect_error("archives_remaining");
    assert!(detail.contains(expected), "{detail}");
    detail
}

#[tokio::test]
async fn destination_starts_its_own_drain_while_accounts_arrive() {
    let federation = TestFederation::start(4).await;
    let (contact, accounts) = create_accounts(&federation, 60, &[2, 3]).await;
    run_drain(&federation, &["--rate", "30"]).await.expect_success();
    federation.wait_for_rule(2, "moved_in").await;
    for node in [2, 0].map(|relay_index| federation.get_node(relay_index)) {
        node.run_admin_command(&["drain", "--wait"]).await.unwrap();
    }
    assert_eq!(count_accounts(&federation, 3).await, 60);
    assert_state_has_moved(&contact, &accounts).await;
}

#[tokio::test]
async fn decommission_and_reset_refuse_while_accounts_remain() {
    let federation = TestFederation::start(2).await;
    let (contact, accounts) = create_accounts(&federation, 3, &[]).await;
    accounts[0].0.move_to(federation.get_relay(1).id).await.unwrap();
    let config = federation.get_node(0).config_path.to_str().unwrap();
    let run_command = async |arguments: &[&str]| {
        run_cli(&[&["relay"], arguments, &["--yes", "--config", config]].concat(), "").await
    };
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    for command in ["decommission", "reset"] {
        let detail = run_command(&[command]).await.expect_error("accounts_remaining");
        assert!(detail.contains(" 2 account"), "{detail}");
    }
    federation.remove_fault(outage).await.unwrap();
    contact.deliver_text(accounts[1].0.id, "still served").await;

    federation.get_node(0).kill().await.unwrap();
    run_command(&["decommission", "--discard-accounts"]).await.expect_success();
    run_command(&["decommission"]).await.expect_success();
}

#[tokio::test]
async fn drain_resumes_after_power_loss_of_the_source_and_of_a_destination() {
    let federation = TestFederation::start(3).await;
    let (contact, accounts) = create_accounts(&federation, 60, &[1, 2]).await;
    run_drain(&federation, &["--rate", "5"]).await.expect_success();
    for (relay_index, remaining_count) in [(0, 55), (2, 45)] {
        wait_until(async || count_accounts(&federation, 0).await <= remaining_count).await;
        federation.restart_relay(Fault::PowerLoss, relay_index).await;
    }
    wait_until(async || get_state(&federation).await == "complete").await;
    federation.get_node(0).kill().await.unwrap();
    assert_state_has_moved(&contact, &accounts).await;
}

#[tokio::test]
async fn accounts_that_register_in_the_first_second_of_their_relay_are_drained() {
    let federation = TestFederation::start(2).await;
    let outage = remove_destination(&federation).await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    federation.remove_fault(outage).await.unwrap();
    federation.get_node(1).wait_until_ready(crate::support::TIMEOUT).await.unwrap();
    join_all((0..20).map(async |index| {
        let arguments = ["account", "create", "--relay", &federation.get_relay(0).url];
        federation.run_user_command(&format!("user{index}"), &arguments).await.expect_success();
    }))
    .await;

    let progress = run_drain(&federation, &["--wait"]).await.expect_success().remove(0);
    assert_eq!((&progress["state"], &progress["moved_count"]), (&"complete".into(), &20.into()));
}

#[tokio::test]
async fn account_is_drained_to_a_relay_that_started_after_its_last_connection() {
    let federation = TestFederation::start(2).await;
    let outage = remove_destination(&federation).await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    let client = federation.create_client("user", 0).await;
    client.close().await.unwrap();

    federation.remove_fault(outage).await.unwrap();
    run_drain(&federation, &[]).await.expect_success();
    wait_until(async || get_state(&federation).await == "complete").await;
}

#[tokio::test]
async fn next_leader_completes_the_drain_of_a_replicated_relay() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.relays[0].replica_count = 3).await;
    let (contact, accounts) = create_accounts(&federation, 20, &[1]).await;
    let nodes = &federation.get_relay(0).nodes;
    // A stall of the machine can end a term at any time.
    wait_until(async || {
        let leader = find_leader(nodes).await.unwrap();
        let result = leader.run_admin_command(&["drain", "--rate", "5"]).await;
        result.inspect_err(|error| assert!(error.to_string().contains("leader"), "{error}")).is_ok()
    })
    .await;
    wait_until(async || count_accounts(&federation, 1).await > 2).await;
    find_leader(nodes).await.unwrap().kill().await.unwrap();

    for (account, _) in &accounts {
        let get_home = async || federation.look_up_route(account.id).await.unwrap().home;
        wait_until(async || get_home().await == federation.get_relay(1).id).await;
    }
    for node in nodes {
        node.kill().await.unwrap();
    }
    assert_state_has_moved(&contact, &accounts).await;
}

#[tokio::test]
async fn account_without_a_standby_route_is_listed_and_served_and_the_drain_can_be_cancelled() {
    let federation = TestFederation::start(2).await;
    let (contact, _accounts) = create_accounts(&federation, 3, &[1]).await;
    let remaining = federation.create_account(0).await;
    assert_eq!(get_state(&federation).await, "idle");

    let output = run_drain(&federation, &["--wait"]).await;
    let expected = serde_json::json!({ "account": remaining.id, "reason": "no_standby_route", "destinations": [] });
    assert_eq!(output.lines[..output.lines.len() - 1], [expected]);
    assert!(output.expect_error("drain_stalled").contains("3 moved, 1 remaining"));
    contact.deliver_text(remaining.id, "still served").await;

    run_drain(&federation, &["--cancel"]).await.expect_success();
    federation.restart_relay(Fault::PowerLoss, 0).await;
    assert_eq!(get_state(&federation).await, "idle");
    contact.deliver_text(remaining.id, "served after the cancellation").await;
    let registration = ["account", "create", "--relay", &federation.get_relay(0).url];
    federation.run_user_command("late", &registration).await.expect_error("not_admitted");

    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    let relay = federation.get_relay(0).id.to_string();
    run_cli(&["directory", "admit", &relay, "--config", config], "").await.expect_success();
    wait_until(async || {
        federation.run_user_command("late", &registration).await.lines[0]["home"] == relay
    })
    .await;
}

#[tokio::test]
async fn draining_relay_reports_the_progress_of_a_move_that_it_has_admitted() {
    let federation = TestFederation::start(2).await;
    let (admitted, late) = (federation.create_account(1).await, federation.create_account(1).await);
    let destination = federation.get_relay(0);
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let mut socket = RawSocket::connect(destination).await;
    let mut request_move = async |account: &TestAccount| {
        let placement = account.sign_move(destination.id);
        socket.send_request(Request::Place { placement, invite: None }).await
    };
    request_move(&admitted).await.unwrap();

    run_drain(&federation, &[]).await.expect_success();
    assert_eq!(request_move(&late).await.unwrap_err().code, ErrorCode::NotAdmitted);
    request_move(&admitted).await.unwrap();
    federation.remove_fault(outage).await.unwrap();
    federation.wait_for_rule(0, "moved_in").await;
    assert_eq!(admitted.move_to(destination.id).await.unwrap().home, destination.id);
}

/// Returns a contact on relay 1, and accounts on relay 0 with the key of the message that each has
/// sent to the contact. Each has also received one.
async fn create_accounts(
    federation: &TestFederation,
    account_count: usize,
    standby_indices: &[usize],
) -> (TestAccount, Vec<(TestAccount, MessageKey)>) {
    let contact = federation.create_account(1).await;
    let standby_homes: Vec<_> =
        standby_indices.iter().map(|&index| federation.get_relay(index).id).collect();
    let accounts = join_all((0..account_count).map(async |_| {
        let account = federation.create_account(0).await;
        account.set_standby_homes(&standby_homes).await;
        contact.deliver_text(account.id, "before").await;
        let key = account.deliver_text(contact.id, "sent").await;
        (account, key)
    }))
    .await;
    (contact, accounts)
}

/// Stops relay 1 and deletes its descriptor, as if it had never started.
async fn remove_destination(federation: &TestFederation) -> vireo_faults::ActiveFault {
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    let relay = federation.get_relay(1).id.to_string();
    for command in ["revoke", "admit"] {
        run_cli(&["directory", command, &relay, "--config", config], "").await.expect_success();
    }
    outage
}

async fn assert_state_has_moved(contact: &TestAccount, accounts: &[(TestAccount, MessageKey)]) {
    join_all(accounts.iter().map(async |(account, key)| {
        contact.deliver_text(account.id, "after").await;
        assert_eq!(account.read_texts().await, ["before", "after"]);
        let retry = account.submit_text(contact.id, Some(*key), "sent").await.unwrap();
        assert_eq!(retry.status, MessageStatus::Delivered);
    }))
    .await;
    assert_eq!(contact.read_texts().await.len(), accounts.len());
}

pub(crate) async fn run_drain(federation: &TestFederation, arguments: &[&str]) -> CliOutput {
    let config = federation.get_node(0).config_path.to_str().unwrap();
    run_cli(&[&["admin", "--config", config, "drain"], arguments].concat(), "").await
}

async fn get_state(federation: &TestFederation) -> Value {
    run_drain(federation, &["--status"]).await.expect_success()[0]["state"].take()
}

/// Lists the accounts, because the count in `admin status` is only sampled.
async fn count_accounts(federation: &TestFederation, relay_index: usize) -> usize {
    federation.get_node(relay_index).run_admin_command(&["accounts"]).await.unwrap().len()
}
