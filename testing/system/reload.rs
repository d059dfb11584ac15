//! `vireo admin reload`.

use serde_json::json;
use toml::toml;
use vireo_protocol::MessageStatus;

use crate::support::{TestFederation, run_cli, wait_until};

#[tokio::test]
async fn reload_applies_limits_and_lists_and_names_the_keys_that_need_a_restart() {
    let federation = TestFederation::start(3).await;
    let (node, url) = (federation.get_node(0), &federation.get_relay(0).url);
    let reload = async |overrides| {
        node.update_config(overrides).unwrap();
        node.run_admin_command(&["reload"]).await.unwrap().remove(0)
    };
    let register = async |name| {
        let arguments = ["account", "create", "--relay", url, "--timeout", "20s"];
        federation.run_user_command(name, &arguments).await
    };
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    sender.deliver_text(recipient.id, "before").await;

    let report = reload(toml! { admission.registrations = "closed" storage.memory_mib = 99 }).await;
    let expected = json!({ "applied_keys": ["admission.registrations"], "restart_keys": ["storage.memory_mib"] });
    assert_eq!(report, expected);
    register("closed").await.expect_error("not_admitted");

    let peer = federation.get_relay(1).id.to_string();
    reload(toml! { peers.blocklist = [peer] }).await;
    let key = sender.send_text(recipient.id, "held").await;
    let is_blocked = |row: &serde_json::Value| {
        row["state"] == "blocked" && row["is_connected"] == false && row["message_count"] == 1
    };
    wait_until(async || node.run_admin_command(&["peers"]).await.unwrap().iter().any(is_blocked))
        .await;
    reload(toml! { peers.blocklist = [] admission.registrations = "open" }).await;
    assert_eq!(sender.wait_for_resolution(key).await, MessageStatus::Delivered);
    register("open").await.expect_success();
}

#[tokio::test]
async fn reload_refuses_a_bad_file_whole() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    let valid_path = node.config_path.with_file_name("valid.toml");
    std::fs::copy(&node.config_path, &valid_path).unwrap();
    let overrides = toml! { admission.registrations = "closed" limits.max_outbox_bytes = "many" };
    node.update_config(overrides).unwrap();
    // With the valid copy, the command reaches the node, which reads its own file.
    for path in [&node.config_path, &valid_path] {
        let output = run_cli(&["admin", "--config", path.to_str().unwrap(), "reload"], "").await;
        let text = format!("{output:?}");
        assert!(!output.is_success && text.contains(", key `limits.max_outbox_bytes`"), "{text}");
    }
    federation.create_account(0).await;
}
