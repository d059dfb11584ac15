//! `vireo admin`, as an operator uses it on a stalled queue.

use std::os::unix::fs::PermissionsExt;

use futures_util::future::join_all;
use serde_json::{Value, json};
use vireo_cluster::Node;
use vireo_faults::Fault;
use vireo_protocol::MessageStatus;
use vireo_relay::admin::AdminClient;

use crate::support::{TestFederation, apply_timeout, generate_texts, run_cli, wait_until};

async fn run_admin(node: &Node, arguments: &[&str]) -> Value {
    node.run_admin_command(arguments).await.unwrap().into()
}

#[tokio::test]
async fn stalled_queue_names_its_peer_and_its_cause() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let (node, peer) = (federation.get_node(0), federation.get_relay(1));
    let fault = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let keys = sender.send_texts(recipient.id, &generate_texts("queued", 3)).await;
    wait_until(async || run_admin(node, &["peers"]).await[0]["state"] == "unreachable").await;

    let row = &run_admin(node, &["queue"]).await[0];
    assert_eq!(
        [&row["peer"], &row["url"], &row["message_count"]],
        [&json!(peer.id), &json!(peer.url), &json!(3)]
    );
    assert_eq!(
        run_admin(node, &["flows", "--peer", &peer.id.to_string()]).await[0]["oldest_key"],
        json!(keys[0])
    );
    wait_until(async || run_admin(node, &["status"]).await[0]["pending_message_count"] == 3).await;
    let locate = ["message", &sender.id.to_string(), &keys[2].to_string()];
    let report = &run_admin(node, &locate).await[0];
    assert!(
        report["explanation"].as_str().unwrap().contains(&format!("{} is unreachable", peer.id)),
        "{report}"
    );

    federation.remove_fault(fault).await.unwrap();
    run_admin(node, &["retry"]).await;
    sender.wait_for_resolution(keys[2]).await;
    assert_eq!(run_admin(node, &locate).await[0]["status"], "delivered");
    assert_eq!(run_admin(node, &["queue"]).await, json!([]));
}

#[tokio::test]
async fn paused_peer_holds_messages_across_a_power_loss_until_it_is_resumed() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let (node, peer) = (federation.get_node(0), federation.get_relay(1).id.to_string());
    sender.deliver_text(recipient.id, "before").await;
    run_admin(node, &["pause", &peer]).await;
    let key = sender.send_text(recipient.id, "held").await;
    federation.restart_relay(Fault::PowerLoss, 0).await;
    // A round trip on the same link, which the held message would have preceded.
    recipient.deliver_text(sender.id, "incoming").await;
    let row = &run_admin(node, &["peers"]).await[0];
    assert_eq!((&row["state"], &row["message_count"]), (&json!("paused"), &json!(1)));
    assert_eq!(recipient.read_texts().await, ["before"]);
    run_admin(node, &["resume", &peer]).await;
    assert_eq!(sender.wait_for_resolution(key).await, MessageStatus::Delivered);
}

#[tokio::test]
async fn admin_api_needs_the_token_of_a_private_file() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    let arguments = ["admin", "--config", node.config_path.to_str().unwrap(), "status"];
    let path = node.data_directory.join("admin.json");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let mut endpoint: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for token in ["", "00000000000000000000000000000000"] {
        endpoint["token"] = token.into();
        std::fs::write(&path, endpoint.to_string()).unwrap();
        run_cli(&arguments, "").await.expect_error("unauthorized");
    }
    std::fs::remove_file(path).unwrap();
    run_cli(&arguments, "").await.expect_error("not_running");
}

#[tokio::test]
async fn blocked_peer_exchanges_nothing_in_either_direction() {
    let federation = TestFederation::start(2).await;
    let (local, remote) = (federation.create_account(0).await, federation.create_account(1).await);
    let peer = federation.get_relay(1).id.to_string();
    federation.get_node(0).update_config(toml::toml! { peers = { blocklist = [peer] } }).unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    local.send_text(remote.id, "outgoing").await;
    remote.send_text(local.id, "incoming").await;
    for (relay_index, expected) in [(0, "blocked"), (1, "unreachable")] {
        let node = federation.get_node(relay_index);
        wait_until(async || run_admin(node, &["queue"]).await[0]["state"] == expected).await;
    }
    assert_eq!([local.read_texts().await, remote.read_texts().await].concat(), [""; 0]);
}

#[tokio::test]
async fn queue_is_listed_on_a_full_disk_and_other_queries_name_the_cause() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let (node, peer) = (federation.get_node(0), federation.get_relay(1).id.to_string());
    sender.deliver_text(recipient.id, "before").await;
    run_admin(node, &["pause", &peer]).await;
    sender.send_text(recipient.id, "held").await;
    let _fault = federation.inject_relay_fault(Fault::DiskFull, 0).await;
    recipient.send_text(sender.id, "blocked write").await;
    wait_until(async || node.read_log_tail().contains("No space left")).await;

    assert_eq!(run_admin(node, &["queue"]).await[0]["message_count"], 1);
    let commands: [&[&str]; 6] = [
        &["accounts"],
        &["drain"],
        &["drain", "--cancel"],
        &["invite", "create"],
        &["invite", "list"],
        &["invite", "revoke", "0123456789abcdef01234567"],
    ];
    let results = join_all(commands.map(|arguments| node.run_admin_command(arguments)));
    for result in apply_timeout(results).await {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("disk is full"), "{error}");
    }
}

#[tokio::test]
async fn commands_that_fail_on_a_full_disk_have_no_later_effect() {
    let federation = TestFederation::start(2).await;
    federation.wait_for_descriptors().await;
    let (node, peer) = (federation.get_node(0), federation.get_relay(1).id.to_string());
    let invite_id = run_admin(node, &["invite", "create"]).await[0]["id"].clone();
    let fault = federation.inject_relay_fault(Fault::DiskFull, 0).await;
    let commands: [&[&str]; 4] = [
        &["drain"],
        &["pause", &peer],
        &["invite", "create"],
        &["invite", "revoke", invite_id.as_str().unwrap()],
    ];
    let results = join_all(commands.map(|arguments| node.run_admin_command(arguments)));
    for result in apply_timeout(results).await {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("nothing was changed"), "{error}");
    }

    federation.remove_fault(fault).await.unwrap();
    let invites = run_admin(node, &["invite", "list"]).await;
    assert_eq!(
        Vec::from_iter(invites.as_array().unwrap().iter().map(|invite| &invite["id"])),
        [&invite_id]
    );
    // A draining relay refuses the account, and a pause holds the message.
    let sender = federation.create_account(0).await;
    sender.deliver_text(federation.create_account(1).await.id, "not paused").await;
}

#[tokio::test]
async fn restart_overwrites_the_endpoint_file_in_place_and_so_needs_no_free_space() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    run_admin(node, &["status"]).await;
    let path = node.data_directory.join("admin.json");
    std::fs::write(&path, "x".repeat(200)).unwrap();
    let file = std::fs::File::open(&path).unwrap();
    file.set_permissions(std::fs::Permissions::from_mode(0o644)).unwrap();

    federation.restart_relay(Fault::ProcessKill, 0).await;
    wait_until(async || node.run_admin_command(&["status"]).await.is_ok()).await;
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(std::io::read_to_string(file).unwrap(), std::fs::read_to_string(path).unwrap());
}

#[tokio::test]
async fn one_page_of_accounts_spans_all_partitions() {
    let federation = TestFederation::start(1).await;
    let mut expected = Vec::new();
    for _ in 0..8 {
        expected.push(federation.create_account(0).await.id);
    }
    expected.sort();
    let client = AdminClient::new(&federation.get_node(0).data_directory).unwrap();
    let page: Vec<vireo_core::AccountSummary> = client.get("/accounts", &()).await.unwrap();
    assert_eq!(page.iter().map(|summary| summary.account).collect::<Vec<_>>(), expected);
}

#[tokio::test]
async fn revoked_relay_names_that_as_the_cause_of_its_outage() {
    let federation = TestFederation::start(2).await;
    federation.create_account(0).await;
    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    let relay = federation.get_relay(0).id.to_string();
    run_cli(&["directory", "revoke", &relay, "--config", config], "").await.expect_success();
    wait_until(async || {
        let status = run_admin(federation.get_node(0), &["status"]).await;
        status[0]["unavailable_reason"]
            .as_str()
            .is_some_and(|reason| reason.contains("revoked this"))
    })
    .await;
}
