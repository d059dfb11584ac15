//! The output and the errors of the user commands.

use serde_json::{Value, json};
use vireo_client::MAX_CONTENT_BYTES;

use super::processes::UserProcess;
use crate::support::{BINARY, TestFederation, run_cli};

impl TestFederation {
    /// Runs a command that must succeed with exactly one result.
    pub(super) async fn query(&self, profile_name: &str, arguments: &[&str]) -> Value {
        let [line] = self
            .run_user_command(profile_name, arguments)
            .await
            .expect_success()
            .try_into()
            .unwrap();
        line
    }
}

/// Creates `alice` on relay 0 and `bob` on relay 1 as each other's contacts, and returns their ids.
async fn start_with_accounts() -> (TestFederation, [String; 2]) {
    let federation = TestFederation::start(2).await;
    let mut ids = [String::new(), String::new()];
    for (index, name) in ["alice", "bob"].into_iter().enumerate() {
        let relay = federation.get_relay(index);
        let line = federation.query(name, &["account", "create", "--relay", &relay.url]).await;
        assert_eq!((&line["home"], &line["route_version"]), (&json!(relay.id), &json!(1)));
        ids[index] = line["account"].as_str().unwrap().to_owned();
    }
    federation.query("alice", &["contact", "add", "bob", &ids[1]]).await;
    federation.query("bob", &["contact", "add", "alice", &ids[0]]).await;
    (federation, ids)
}

#[tokio::test]
async fn send_status_move_and_timeline_print_the_documented_fields() {
    let (federation, [alice, _]) = start_with_accounts().await;
    let text = "é\x1b[2J\nsecond line";
    let sent = federation.query("alice", &["send", "bob", text, "--wait"]).await;
    let key = sent["message_key"].as_str().unwrap();
    assert_eq!(
        federation.query("alice", &["status", key]).await,
        json!({ "message_key": key, "status": "delivered" })
    );
    let moved =
        federation.query("bob", &["account", "move", "--to", &federation.get_relay(0).url]).await;
    assert_eq!(moved["route_version"], 2);
    assert_eq!(federation.query("bob", &["account", "show"]).await, moved);
    let path = federation.root_directory().join("binary");
    std::fs::write(&path, [0xff, 0]).unwrap();
    federation.query("alice", &["send", "bob", "--file", path.to_str().unwrap(), "--wait"]).await;

    let entries = federation.run_user_command("bob", &["timeline"]).await.expect_success();
    let fields = ["incarnation", "position", "kind", "sender", "message_key", "text"];
    assert_eq!(
        json!(fields.map(|field| &entries[0][field])),
        json!([1, 1, "message", alice, key, text])
    );
    assert_eq!(federation.query("bob", &["timeline", "--after", "1"]).await["base64"], "/wA=");
    let mut command = std::process::Command::new(BINARY);
    command.args(["timeline", "--offline", "--profile"]).arg(federation.get_profile_path("bob"));
    let printed = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(printed.contains("alice: é\\u{1b}[2J\n    | second line"), "{printed}");
}

#[tokio::test]
async fn errors_have_a_code_and_name_their_cause() {
    let (federation, [_, bob]) = start_with_accounts().await;
    federation.query("alice", &["send", "bob", "first", "--key", "k"]).await;
    let path = federation.root_directory().join("large");
    std::fs::write(&path, vec![0; 256 * 1024]).unwrap();
    let url = &federation.get_relay(0).url;
    let home = federation.get_relay(1).id.to_string();
    federation.get_node(1).kill().await.unwrap();
    for (name, arguments, code, expected) in [
        ("alice", &["send", &bob[..bob.len() - 1], "text"][..], "invalid_account", "typo"),
        ("alice", &["send", "bob", "second", "--key", "k"], "key_conflict", "new --key"),
        ("alice", &["send", "bob", "--file", path.to_str().unwrap()], "too_large", "249856"),
        ("alice", &["status", "01900000-0000-7000-8000-000000000000"], "not_found", "01900000"),
        ("alice", &["account", "create", "--relay", url], "account_exists", "--profile"),
        ("new", &["timeline"], "no_account", "account create"),
        ("new", &["account", "create", "--relay", "relay"], "invalid_argument", "https://"),
        ("bob", &["send", "alice", "text", "--timeout", "2s"], "timeout", "stays in the outbox"),
        ("bob", &["account", "move", "--to", url, "--timeout", "10s"], "timeout", &home),
    ] {
        let detail = federation.run_user_command(name, arguments).await.expect_error(code);
        assert!(detail.contains(expected), "{arguments:?}: {detail}");
    }
}

#[tokio::test]
async fn lines_exclude_the_byte_order_mark_and_crlf_and_end_at_the_first_long_line() {
    let (federation, _) = start_with_accounts().await;
    let longest = "x".repeat(MAX_CONTENT_BYTES);
    let input = format!("\u{feff}{longest}\r\n\u{feff}second\r\n{longest}x\nunsent\n");
    let profile = federation.get_profile_path("alice");
    let arguments = ["--profile", profile.to_str().unwrap(), "send", "bob", "--lines", "--wait"];
    let detail = run_cli(&arguments, &input).await.expect_error("too_large");
    let entries = federation.run_user_command("bob", &["timeline"]).await.expect_success();
    assert!(entries.iter().map(|entry| &entry["text"]).eq([&*longest, "\u{feff}second"]));
    assert!(detail.contains("line 3"), "{detail}");
}

#[tokio::test]
async fn chat_shows_messages_and_delivery_marks_in_both_directions() {
    let (federation, _) = start_with_accounts().await;
    let mut sender = UserProcess::start(&federation, "alice", &["chat", "bob"]);
    let mut recipient = UserProcess::start(&federation, "bob", &["chat", "alice"]);
    for text in ["hello", "hello again"] {
        sender.write_input(&format!("{text}\r\n")).await;
        assert_eq!(recipient.read_line().await["text"], text);
        while sender.read_line().await["status"] != "delivered" {}
        std::mem::swap(&mut sender, &mut recipient);
    }
}

#[tokio::test]
async fn devices_are_linked_imported_listed_and_revoked() {
    let (federation, [alice, _]) = start_with_accounts().await;
    let arguments = ["device", "link", &alice, "--relay", &federation.get_relay(0).url];
    let mut laptop = UserProcess::start(&federation, "laptop", &arguments);
    let code = laptop.read_line().await["link_code"].take();
    let linked = federation.query("alice", &["device", "approve", code.as_str().unwrap()]).await;
    assert_eq!(laptop.read_line().await["account"], alice);

    let [key_path, passphrase_path] = ["key", "passphrase"]
        .map(|name| federation.root_directory().join(name).display().to_string());
    for (name, command, passphrase) in
        [("alice", "export", "\u{feff}secret\r\n"), ("tablet", "import", "secret")]
    {
        std::fs::write(&passphrase_path, passphrase).unwrap();
        federation
            .query(name, &["account", command, &key_path, "--passphrase-file", &passphrase_path])
            .await;
    }
    federation.query("tablet", &["device", "revoke", linked["device"].as_str().unwrap()]).await;
    let devices = federation.run_user_command("alice", &["device", "list"]).await.expect_success();
    assert!(
        devices.iter().map(|device| &device["revoked"]).eq([false, false, true]),
        "{devices:?}"
    );
    federation.run_user_command("laptop", &["timeline"]).await.expect_error("unauthorized");
}

#[tokio::test]
async fn message_commands_and_the_conversation_list_print_the_documented_fields() {
    let (federation, [alice, _]) = start_with_accounts().await;
    let arguments = ["send", "bob", "text", "--lifetime", "1h", "--wait"];
    let id = federation.query("alice", &arguments).await["message_id"].as_str().unwrap().to_owned();
    federation.query("alice", &["message", "edit", &id, "edited"]).await;
    federation.query("alice", &["send", "bob", "receipt", "--silent", "--wait"]).await;
    let listed = federation.query("bob", &["conversation", "list"]).await;
    let message = &listed["last_message"];
    assert_eq!(
        json!([
            listed["contact"],
            listed["unread_count"],
            message["message_id"],
            message["text"],
            message["revision"]
        ]),
        json!([alice, 1, id, "edited", 1])
    );
    let lifetime_ms =
        message["expires_at_ms"].as_i64().unwrap() - message["sent_at_ms"].as_i64().unwrap();
    assert!((3_590_000..=3_600_000).contains(&lifetime_ms), "{lifetime_ms}");
    federation.query("bob", &["conversation", "alice", "--mark-read", "--limit", "1"]).await;
    assert_eq!(federation.query("bob", &["conversation"]).await["unread_count"], 0);

    let delete = ["message", "delete", &id, "--scope", "everyone"];
    let detail = federation.run_user_command("bob", &delete).await.expect_error("invalid_argument");
    assert!(detail.contains("only its author"), "{detail}");
    let expected = json!({ "message_id": id, "scope": "everyone", "deleted": true });
    assert_eq!(federation.query("alice", &delete).await, expected);
    federation.query("alice", &["send", "bob", "last", "--wait"]).await;
    let entries = federation.run_user_command("bob", &["timeline"]).await.expect_success();
    let summaries = entries
        .iter()
        .map(|entry| json!([entry["kind"], entry["message_id"] == id, entry["is_silent"]]));
    assert_eq!(
        Value::from_iter(summaries),
        json!([
            ["erased", true, null],
            ["erased", true, null],
            ["message", false, true],
            ["deleted", true, null],
            ["message", false, null]
        ])
    );
    let arguments = ["send", "bob", "text", "--lifetime", "0s"];
    federation.run_user_command("alice", &arguments).await.expect_error("invalid_argument");
}
