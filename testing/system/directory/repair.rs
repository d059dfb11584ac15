//! A directory that is restored from copies is repaired by the relays' processes.

use std::time::Duration;

use serde_json::{Value, json};
use vireo_cluster::Node;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, copy_directory};
use vireo_protocol::directory::{
    CheckedRequest, DirectoryReceipt, RenewLease, RepairStage, Request, RestoreRoutes,
    RestoreSnapshots,
};
use vireo_protocol::{CommittedRoute, ErrorCode, RelayId, SecretKey, encode};

use super::{MockRelay, get_refusal_code};
use crate::support::{
    CliOutput, TIMEOUT, TestFederation, apply_timeout, run_cli, stop_node, wait_until,
};

#[tokio::test]
async fn copies_of_all_nodes_lose_no_registration_move_or_revocation() {
    let federation = TestFederation::start(2).await;
    let nodes = federation.cluster().directory_nodes();
    let [first, second] = [0, 1].map(|index| federation.get_relay(index).id);
    let revoked = SecretKey::generate().to_id::<RelayId>().to_string();
    run_command(&nodes[0], &["admit", &revoked]).await.expect_success();
    let moved = federation.create_account(0).await;
    let get_copy = |node: &Node| node.root_directory.join("copy");
    let restart_nodes = async |change_disk: &dyn Fn(&Node)| {
        for node in nodes {
            node.kill().await.unwrap();
        }
        for node in nodes {
            change_disk(node);
            node.start().unwrap();
        }
    };
    restart_nodes(&|node| copy_directory(&node.data_directory, &get_copy(node)).unwrap()).await;
    federation.look_up_route(moved.id).await;

    let registered = federation.create_account(0).await;
    moved.move_to(second).await.unwrap();
    registered.deliver_text(moved.id, "before").await;
    run_command(&nodes[0], &["revoke", &revoked]).await.expect_success();
    restart_nodes(&|node| copy_directory(&get_copy(node), &node.data_directory).unwrap()).await;

    // The first answers after the restore are already right.
    assert_eq!(federation.look_up_route(registered.id).await, Some(registered.route()));
    assert_eq!(federation.look_up_route(moved.id).await.unwrap().home, second);
    let relays = run_command(&nodes[0], &["relays"]).await.expect_success();
    let record = relays.iter().find(|record| record["relay"] == revoked).unwrap();
    assert_eq!(record["admission"], "revoked");

    registered.move_to(second).await.unwrap();
    moved.move_to(first).await.unwrap();
    registered.deliver_text(moved.id, "after").await;
    assert_eq!(moved.read_texts().await, ["before", "after"]);
    assert_eq!(federation.list_serving_relays(&moved).await, [first]);
}

#[tokio::test]
async fn start_of_all_nodes_waits_for_a_majority_of_the_relays_or_the_operator() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.disable_mirrors();
    })
    .await;
    let (node, stopped) = (&federation.cluster().directory_nodes()[0], federation.get_relay(1));
    let account = federation.create_account(1).await;
    for process in [node, &stopped.nodes[0]] {
        process.kill().await.unwrap();
    }
    node.start().unwrap();
    wait_for_repair(node, json!({ "stage": "receipts", "missing_relays": [stopped.id] })).await;
    for arguments in [&["status"][..], &["repair", "--confirm-relays", "--yes"]] {
        run_command(node, arguments).await.expect_error("awaiting_relays");
    }
    let options = ClientOptions { timeout: Duration::from_secs(1), ..ClientOptions::default() };
    let reader = DirectoryClient::new(federation.cluster().federation().clone(), options);
    assert!(reader.list_relays().await.is_err());
    let request = encode(&Request::from(RenewLease(None))).into();
    let request = CheckedRequest { receipt: None, snapshot_sequence: 0, request };
    let erased =
        MockRelay::with_key(federation.cluster().federation(), federation.get_relay(0).key.clone());
    assert_eq!(erased.client.execute_request(request).await.unwrap().receipt, None);
    run_command(node, &["repair", "--confirm-current", "--yes"]).await.expect_success();
    assert_eq!(federation.look_up_route(account.id).await, Some(account.route()));
}

#[tokio::test]
async fn rolling_restart_needs_no_relay() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let nodes = federation.cluster().directory_nodes();
    federation.get_node(0).kill().await.unwrap();
    for node in nodes.iter().cycle().take(6) {
        stop_node(node).await;
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
    wait_for_repair(&nodes[0], json!({ "stage": null, "missing_relays": [] })).await;
}

#[tokio::test]
async fn backup_waits_for_a_stopped_relay_which_restores_its_disk_and_reports() {
    let federation =
        TestFederation::start_with(3, |spec| spec.cluster.directory_voter_count = 1).await;
    let (node, stopped) = (&federation.cluster().directory_nodes()[0], federation.get_relay(2));
    let backup = federation.root_directory().join("backup");
    let write_backup = async || run_command(node, &["backup", backup.to_str().unwrap()]).await;
    let sender = federation.create_account(0).await;
    write_backup().await.expect_success();
    assert!(!write_backup().await.is_success, "an existing backup was replaced");

    // The restart leaves the backup with an outdated mirror register.
    stop_node(&stopped.nodes[0]).await;
    stopped.nodes[0].start().unwrap();
    federation.wait_for_descriptors().await;
    let recipient = federation.create_account(2).await;
    sender.deliver_text(recipient.id, "before").await;
    // Returns once the other relays hold all snapshots.
    let unused = SecretKey::generate().to_id::<RelayId>().to_string();
    for command in ["admit", "revoke"] {
        run_command(node, &[command, &unused]).await.expect_success();
    }
    node.kill().await.unwrap();
    stopped.nodes[0].kill().await.unwrap();
    std::fs::remove_dir_all(&stopped.nodes[0].data_directory).unwrap();

    copy_directory(&backup, &node.data_directory).unwrap();
    run_command(node, &["force-bootstrap", "--yes"]).await.expect_success();
    node.start().unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [stopped.id] })).await;
    assert!(!node.is_ready().await);
    run_command(node, &["status"]).await.expect_error("repairing");
    // That waives no report.
    run_command(node, &["repair", "--confirm-relays", "--yes"]).await.expect_success();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [stopped.id] })).await;

    stopped.nodes[0].start().unwrap();
    stopped.nodes[0].wait_until_ready(TIMEOUT).await.unwrap();
    wait_until(async || federation.look_up_route(recipient.id).await.is_some()).await;
    recipient.move_to(federation.get_relay(1).id).await.unwrap();
    sender.deliver_text(recipient.id, "after").await;
    assert_eq!(recipient.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn message_during_a_repair_reaches_an_account_that_was_recovered_after_the_backup() {
    let federation =
        TestFederation::start_with(3, |spec| spec.cluster.directory_voter_count = 1).await;
    let node = &federation.cluster().directory_nodes()[0];
    // This relay never reports, so the repair stays in its first stage.
    let silent = SecretKey::generate().to_id::<RelayId>();
    run_command(node, &["admit", &silent.to_string()]).await.expect_success();
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    sender.deliver_text(recipient.id, "before").await;
    let backup = federation.root_directory().join("backup");
    run_command(node, &["backup", backup.to_str().unwrap()]).await.expect_success();
    let claim = recipient.sign_claim(federation.get_relay(2).id).await;
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    sender.session.get_account().await.unwrap();
    federation.wait_for_descriptors().await;
    federation.cluster().wait_until_mirrored().await.unwrap();

    node.kill().await.unwrap();
    copy_directory(&backup, &node.data_directory).unwrap();
    run_command(node, &["force-bootstrap", "--yes"]).await.expect_success();
    node.start().unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [silent] })).await;
    sender.deliver_text(recipient.id, "during").await;
}

#[tokio::test]
async fn only_evidence_that_the_directory_has_signed_stops_or_changes_it() {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.directory_voter_count = 1).await;
    let node = &federation.cluster().directory_nodes()[0];
    let (relay, copy) =
        (MockRelay::new(federation.cluster().federation()), node.root_directory.join("copy"));
    let present_receipt = async |receipt| {
        let request = encode(&Request::from(RenewLease(None))).into();
        relay
            .client
            .execute_request(CheckedRequest { receipt, snapshot_sequence: 0, request })
            .await
    };
    node.kill().await.unwrap();
    copy_directory(&node.data_directory, &copy).unwrap();
    node.start().unwrap();
    let (account_key, route) = relay.register_account().await;
    let evidence = present_receipt(None).await.unwrap();
    let receipt = evidence.receipt.unwrap();

    let forged = DirectoryReceipt { sequence: receipt.sequence + 1, ..*receipt };
    let result = present_receipt(Some(relay.sign_record(&relay.key, forged))).await;
    assert_eq!(get_refusal_code(result), ErrorCode::InvalidSignature);
    assert_eq!(present_receipt(Some(receipt)).await.unwrap().requested_report, None);

    node.kill().await.unwrap();
    copy_directory(&copy, &node.data_directory).unwrap();
    node.start().unwrap();
    let report = present_receipt(Some(receipt)).await.unwrap().requested_report;
    assert_eq!(report.map(|report| report.stage), Some(RepairStage::Snapshots));
    let snapshot = relay.sign_record(&relay.key, evidence.snapshots[0].record.clone());
    let result = relay.client.execute_request(RestoreSnapshots(vec![snapshot])).await;
    assert_eq!(get_refusal_code(result), ErrorCode::InvalidSignature);
    let route = CommittedRoute::sign(relay.sign_record(&account_key, route), &relay.key);
    let result = relay.client.execute_request(RestoreRoutes(vec![route])).await;
    assert_eq!(get_refusal_code(result), ErrorCode::InvalidSignature);
}

pub(crate) async fn wait_for_repair(node: &Node, expected: Value) {
    wait_until(async || run_command(node, &["repair"]).await.lines.first() == Some(&expected))
        .await;
}

pub(crate) async fn run_command(node: &Node, arguments: &[&str]) -> CliOutput {
    let config = ["--config", node.config_path.to_str().unwrap()];
    run_cli(&[&["directory"], arguments, &config].concat(), "").await
}
