//! No ordinary command discards what a mirror holds.

use std::fs;

use serde_json::{Value, json};
use vireo_faults::Fault;

use super::takeover::{kill_relay, run_relay_command, start_takeover, wait_for_takeover};
use super::{MessageLog, find_mirror};
use crate::support::{CliOutput, TIMEOUT, TestFederation, run_cli, stop_node, wait_until};

#[tokio::test]
async fn recovery_before_or_after_a_takeover_keeps_unread_messages_and_statuses() {
    let federation = TestFederation::start(3).await;
    let run_command = async |name, arguments: &[&str]| {
        federation.run_user_command(name, arguments).await.expect_success()
    };
    let get_text = |lines: Vec<Value>, key| lines[0][key].as_str().unwrap().to_owned();
    let create_user = async |name, relay_index| {
        let arguments = ["account", "create", "--relay", &federation.get_relay(relay_index).url];
        get_text(run_command(name, &arguments).await, "account")
    };
    let (sender, mut users) = (create_user("sender", 1).await, Vec::new());
    for name in ["before", "after"] {
        let account = create_user(name, 0).await;
        let key =
            get_text(run_command(name, &["send", &sender, "sent", "--wait"]).await, "message_key");
        run_command("sender", &["send", &account, "unread", "--wait"]).await;
        users.push((name, account, key));
    }
    find_mirror(&federation).await;
    let _fault = federation.inject_relay_fault(Fault::DiskErase, 0).await;

    let destination = federation.get_relay(2);
    let recovery = ["account", "recover", "--to", &destination.url, "--timeout", "3s"];
    // On a busy machine, the timeout can precede the request.
    wait_until(async || {
        let detail = federation.run_user_command("before", &recovery).await.expect_error("timeout");
        detail.contains(&federation.get_relay(0).id.to_string())
    })
    .await;
    federation.restart_relay(Fault::PowerLoss, 2).await;
    start_takeover(&federation).await;
    // The destination may be the mirror, which has then restarted.
    run_relay_command(&federation, &["declare-lost", "--disk", "--yes"]).await.expect_success();
    wait_for_takeover(&federation, |takeover| takeover["phase"] == "complete").await;
    let account = users[0].1.parse().unwrap();
    wait_until(async || federation.look_up_route(account).await.unwrap().version == 2).await;

    for (name, _, key) in users {
        let account = run_command(name, &recovery[..4]).await.remove(0);
        let entries = run_command(name, &["timeline"]).await;
        let texts = Vec::from_iter(entries.iter().filter_map(|entry| entry["text"].as_str()));
        assert_eq!(texts, ["unread"], "{name}");
        assert_eq!(
            (&account["home"], &account["incarnation"]),
            (&json!(destination.id), &json!(1))
        );
        assert_eq!(get_text(run_command(name, &["status", &key]).await, "status"), "delivered");
    }
}

#[tokio::test]
async fn relay_is_not_declared_lost_while_a_running_mirror_holds_its_accounts() {
    let federation = TestFederation::start(2).await;
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    stop_node(federation.get_node(0)).await;
    let declare_loss =
        async || run_relay_command(&federation, &["declare-lost", "--with-mirrors", "--yes"]).await;
    let detail = declare_loss().await.expect_error("accounts_remaining");
    for expected in [" 1 account", "take-over", &federation.get_relay(1).id.to_string()] {
        assert!(detail.contains(expected), "{detail}");
    }
    start_takeover(&federation).await;
    declare_loss().await.expect_error("accounts_remaining");
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    declare_loss().await.expect_success();
    messages.assert_complete().await;
}

#[tokio::test]
async fn commands_of_the_last_mirror_name_its_relay_and_keep_the_copy() {
    let federation = TestFederation::start(2).await;
    let (mut messages, node) = (MessageLog::create(&federation).await, federation.get_node(1));
    let (config, mirrored) =
        (node.config_path.to_str().unwrap(), federation.get_relay(0).id.to_string());
    let run_command = async |arguments: &[&str]| -> CliOutput {
        run_cli(&[arguments, &["--config", config]].concat(), "").await
    };
    let backup = federation.root_directory().join("backup");
    run_command(&["admin", "backup", backup.to_str().unwrap()]).await.expect_success();
    find_mirror(&federation).await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;

    run_command(&["admin", "drain"]).await.expect_success();
    let get_progress = async || run_command(&["admin", "drain", "--status"]).await.expect_success();
    wait_until(async || get_progress().await[0]["state"] == "complete").await;
    assert_eq!(get_progress().await[0]["mirrored_relays"], json!([mirrored]));
    stop_node(node).await;
    let output = run_command(&["relay", "reset", "--yes", "--discard-accounts"]).await;
    assert!(output.expect_error("mirrored_relays_remaining").contains(&mirrored));
    let output = run_command(&["relay", "restore", backup.to_str().unwrap()]).await;
    fs::remove_dir_all(output.expect_success()[0]["replaced_directory"].as_str().unwrap()).unwrap();
    node.start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn each_loss_of_a_decommission_needs_its_own_option() {
    let federation = TestFederation::start(2).await;
    federation.create_account(1).await;
    find_mirror(&federation).await;
    let _faults = [kill_relay(&federation, 0).await, kill_relay(&federation, 1).await];
    let (config, mirrored) = (
        federation.get_node(1).config_path.to_str().unwrap(),
        federation.get_relay(0).id.to_string(),
    );
    let command =
        ["relay", "decommission", "--yes", "--config", config, "--discard-copy-of", &mirrored];
    run_cli(&command, "").await.expect_error("accounts_remaining");
    run_cli(&[&command[..], &["--discard-accounts"]].concat(), "").await.expect_success();
}
