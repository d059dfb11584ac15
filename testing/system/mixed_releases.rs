//! Relays, mirrors, directories and clients of this release work with those of ae6e30d.
//!
//! These tests run `VIREO_OLD_BIN_DIR/ae6e30d/vireo`.

mod repair;
mod settings;

use vireo_cluster::Node;
use vireo_faults::Fault;
use vireo_protocol::MessageStatus;
use vireo_protocol::attachment::{AttachmentId, create_attachment, delete_attachment};

use crate::support::{
    BINARY, TIMEOUT, TestFederation, generate_texts, run_binary, run_cli, stop_node, wait_until,
};

/// Indexes of the relay of each release. Each is the other's mirror.
const OLD: usize = 0;
const NEW: usize = 1;

#[tokio::test]
#[ignore = "needs the previous release"]
async fn messages_moves_and_restores_cross_releases_with_the_old_directory() {
    check_messages_moves_and_restores(&start_federation().await).await;
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn messages_moves_and_restores_cross_releases_with_the_new_directory() {
    check_messages_moves_and_restores(&start_with_new_directory().await).await;
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn copies_reach_the_old_release_and_leave_from_it() {
    let federation = start_federation().await;
    let sender = federation.create_account(NEW).await;
    let members = [federation.create_account(OLD).await, federation.create_account(NEW).await];
    let recipients = members.each_ref().map(|member| member.id);
    for text in ["new home", "old home"] {
        let keys = sender.send_copies(&recipients, text).await;
        if text == "new home" {
            sender.move_to(federation.get_relay(OLD).id).await.unwrap();
        }
        for key in keys {
            assert_eq!(sender.wait_for_resolution(key).await, MessageStatus::Delivered);
        }
    }
    for (index, member) in members.iter().enumerate() {
        assert_eq!(
            member.read_texts().await,
            [format!("new home {index}."), format!("old home {index}.")]
        );
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn client_of_each_release_works_with_the_home_and_the_client_of_the_other() {
    let (federation, old_binary) = (start_with_new_directory().await, get_old_binary());
    let binaries = [old_binary.as_str(), BINARY];
    let run_command = async |index: usize, arguments: &[&str]| {
        let profile = federation.root_directory().join(format!("profile-{index}"));
        let arguments = [&["--profile", profile.to_str().unwrap()], arguments].concat();
        run_binary(binaries[index], &arguments, "").await.expect_success()
    };
    let get_url = |index| federation.get_relay(index).url.as_str();
    let mut accounts = Vec::new();
    for (index, other) in [(OLD, NEW), (NEW, OLD)] {
        let lines = run_command(index, &["account", "create", "--relay", get_url(other)]).await;
        accounts.push(lines.last().unwrap()["account"].as_str().unwrap().to_owned());
    }
    let mut expected = Vec::new();
    for moving_index in [OLD, NEW, OLD] {
        for text in ["first", "second"].map(|text| format!("{text} {}", expected.len())) {
            for (index, other) in [(OLD, NEW), (NEW, OLD)] {
                let lines = run_command(index, &["send", &accounts[other], &text, "--wait"]).await;
                assert_eq!(lines.last().unwrap()["status"], "delivered");
            }
            expected.push(text);
        }
        for index in [OLD, NEW] {
            let entries = run_command(index, &["timeline"]).await;
            let texts = entries.iter().filter_map(|entry| entry["text"].as_str());
            assert_eq!(Vec::from_iter(texts), expected);
        }
        run_command(moving_index, &["account", "move", "--to", get_url(moving_index)]).await;
    }
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn old_client_shows_edits_as_messages_and_its_upgrade_keeps_them_deletable() {
    let (federation, old_binary) = (start_federation().await, get_old_binary());
    let run_command = async |binary: &str, name: &str, arguments: &[&str]| {
        let profile = federation.root_directory().join(name);
        let arguments = [&["--profile", profile.to_str().unwrap()], arguments].concat();
        run_binary(binary, &arguments, "").await.expect_success()
    };
    let create = ["account", "create", "--relay", &federation.get_relay(OLD).url];
    run_command(BINARY, "alice", &create).await;
    let bob = run_command(&old_binary, "bob", &create).await.pop().unwrap();
    let bob = bob["account"].as_str().unwrap();
    let profile = federation.root_directory().join("alice");
    let arguments = ["--profile", profile.to_str().unwrap(), "send", bob, "typing", "--ephemeral"];
    let detail = run_cli(&arguments, "").await.expect_error("invalid_request");
    assert!(detail.contains("too old"), "{detail}");
    let mut ids = Vec::new();
    for options in [&["silent", "--silent"][..], &["expiring", "--lifetime", "1h"]] {
        let lines = run_command(BINARY, "alice", &[&["send", bob], options].concat()).await;
        ids.push(lines[0]["message_id"].as_str().unwrap().to_owned());
    }
    let delete_message = async |id, text| {
        run_command(BINARY, "alice", &["message", "delete", id, "--scope", "everyone"]).await;
        run_command(BINARY, "alice", &["send", bob, text, "--wait"]).await;
    };
    let read_timeline = async |binary| {
        let entries = run_command(binary, "bob", &["timeline"]).await;
        let labels = entries.iter().map(|entry| entry["text"].as_str().or(entry["kind"].as_str()));
        Vec::from_iter(labels.flatten()).join(" ")
    };
    run_command(BINARY, "alice", &["message", "edit", &ids[0], "edit"]).await;
    delete_message(&ids[0], "old").await;
    assert_eq!(read_timeline(&old_binary).await, "silent expiring edit control old");
    delete_message(&ids[1], "new").await;
    assert_eq!(read_timeline(BINARY).await, "silent erased edit control old deleted new");
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn attachments_reach_an_old_home_only_directly_and_never_move_there() {
    let (federation, old_binary) = (start_federation().await, get_old_binary());
    let run_command = async |binary: &str, name: &str, arguments: &[&str]| {
        let profile = federation.root_directory().join(name);
        run_binary(binary, &[&["--profile", profile.to_str().unwrap()], arguments].concat(), "")
            .await
    };
    let get_url = |index| federation.get_relay(index).url.as_str();
    let mut accounts = Vec::new();
    for (binary, name, index) in
        [(BINARY, "alice", NEW), (BINARY, "bob", OLD), (&old_binary, "old", OLD)]
    {
        let output =
            run_command(binary, name, &["account", "create", "--relay", get_url(index)]).await;
        accounts
            .push(output.expect_success().pop().unwrap()["account"].as_str().unwrap().to_owned());
    }
    let [input, output] = ["input", "output"].map(|name| federation.root_directory().join(name));
    let (input, output) = (input.to_str().unwrap(), output.to_str().unwrap());
    std::fs::write(input, "content".repeat(50_000)).unwrap();
    let send =
        ["send", &accounts[1], "text", "--also-to", &accounts[2], "--attach", input, "--wait"];
    let sent = run_command(BINARY, "alice", &send).await.expect_success();
    run_command(BINARY, "bob", &send).await.expect_error("unsupported");
    let entries = run_command(&old_binary, "old", &["timeline"]).await.expect_success();
    assert!(
        entries[0]["text"].as_str().unwrap().starts_with("text\n[upgrade Vireo"),
        "{entries:?}"
    );

    let id = sent[0]["attachments"][0]["id"].as_str().unwrap();
    let download = ["attachment", "download", id, "--output", output, "--allow-direct"];
    run_command(BINARY, "bob", &download[..5]).await.expect_error("unsupported");
    run_command(BINARY, "bob", &download).await.expect_success();
    assert!(std::fs::read(output).unwrap() == std::fs::read(input).unwrap());

    let move_account = ["account", "move", "--to", get_url(OLD), "--drop-attachments"];
    let detail = run_command(BINARY, "alice", &move_account[..4]).await.expect_error("unsupported");
    assert!(detail.contains("--drop-attachments"), "{detail}");
    run_command(BINARY, "alice", &move_account).await.expect_success();

    // The home refuses by itself, for a client that does not check.
    let (account, id) = (federation.create_account(NEW).await, AttachmentId([1; 16]));
    account.session.attempt_call(create_attachment(id, 1).into()).await.unwrap();
    let delete_when_refused = async {
        let arguments = ["accounts", &account.id.to_string()];
        wait_until(async || {
            let summaries = federation.get_node(NEW).run_admin_command(&arguments).await.unwrap();
            summaries[0]["damage"].as_str().is_some_and(|cause| cause.contains("has attachments"))
        })
        .await;
        account.session.attempt_call(delete_attachment(id).into()).await.unwrap();
    };
    tokio::join!(account.move_to(federation.get_relay(OLD).id), delete_when_refused).0.unwrap();
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn new_mirror_takes_over_an_old_relay() {
    let federation = start_with_new_directory().await;
    let (old, new) = (federation.create_account(OLD).await, federation.create_account(NEW).await);
    new.deliver_text(old.id, "unread").await;
    let _fault = federation.inject_relay_fault(Fault::ProcessKill, OLD).await;
    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    let relay = federation.get_relay(OLD).id.to_string();
    let arguments = ["directory", "take-over", &relay, "--config", config];
    wait_until(async || run_cli(&arguments, "").await.is_success).await;
    old.move_to(federation.get_relay(NEW).id).await.unwrap();
    new.deliver_text(old.id, "new").await;
    assert_eq!(old.read_texts().await, ["unread", "new"]);
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn old_client_and_relay_get_the_outcomes_of_a_suspension_and_a_closed_account() {
    let (federation, old_binary) = (start_with_new_directory().await, get_old_binary());
    let profile = federation.root_directory().join("alice");
    let run_command = async |arguments: &[&str]| {
        let arguments = [&["--profile", profile.to_str().unwrap()], arguments].concat();
        run_binary(&old_binary, &arguments, "").await
    };
    let run_admin = async |arguments: &[&str]| {
        federation.get_node(NEW).run_admin_command(arguments).await.unwrap()
    };
    let create = ["account", "create", "--relay", &federation.get_relay(NEW).url];
    let alice = run_command(&create).await.expect_success().pop().unwrap();
    let create = ["account", "create", "--relay", &federation.get_relay(OLD).url];
    let bob = federation.run_user_command("bob", &create).await.expect_success().pop().unwrap();
    let [alice, bob] = [&alice, &bob].map(|line| line["account"].as_str().unwrap());
    run_admin(&["block", bob]).await;
    let sent = run_command(&["send", bob, "blocked", "--wait"]).await.lines.pop().unwrap();
    run_admin(&["unblock", bob]).await;
    run_admin(&["suspend", alice]).await;
    let output = run_command(&["send", bob, "refused"]).await;
    assert!(!output.is_success && format!("{output:?}").contains("has suspended"), "{output:?}");
    let assert_blocked = async || {
        let entries = run_command(&["timeline"]).await.expect_success();
        assert!(
            entries.iter().any(|entry| entry["reason"] == "sender_blocked"),
            "{sent} {entries:?}"
        );
    };
    assert_blocked().await;
    run_command(&["account", "close", "--yes"]).await.expect_success();
    run_admin(&["drain", "--wait"]).await;
    assert_blocked().await;
}

/// Moves each account to the other relay and back, each time with unresolved messages.
#[tokio::test]
#[ignore = "needs the previous release"]
async fn drain_moves_a_deleted_account_only_to_a_relay_that_keeps_it_deleted() {
    let federation = start_with_new_directory().await;
    let create = ["account", "create", "--relay", &federation.get_relay(NEW).url];
    let user = federation.run_user_command("user", &create).await.expect_success().pop().unwrap();
    let account = user["account"].as_str().unwrap();
    let run_admin = async |index, arguments: &[&str]| {
        let result = federation.get_node(index).run_admin_command(arguments).await;
        format!("{result:?}")
    };
    run_admin(NEW, &["delete", account, "--yes"]).await;
    run_admin(NEW, &["drain"]).await;
    wait_until(async || run_admin(NEW, &["drain", "--list"]).await.contains("is deleted")).await;
    upgrade_node(federation.get_node(OLD)).await;
    wait_until(async || {
        run_admin(OLD, &["delete", account, "--status"]).await.contains("\"erased\"")
    })
    .await;
}

async fn check_messages_moves_and_restores(federation: &TestFederation) {
    let accounts = [federation.create_account(OLD).await, federation.create_account(NEW).await];
    let mut expected = Vec::new();
    for (index, home_index) in [(OLD, NEW), (NEW, OLD), (OLD, OLD), (NEW, NEW)] {
        let texts = generate_texts(&format!("after {}", expected.len()), 20);
        let directions = [(&accounts[OLD], &accounts[NEW]), (&accounts[NEW], &accounts[OLD])];
        for (sender, recipient) in directions {
            sender.deliver_text(recipient.id, "delivered").await;
        }
        set_link_states(federation, "pause").await;
        let mut last_keys = Vec::new();
        for (sender, recipient) in directions {
            last_keys.extend(sender.send_texts(recipient.id, &texts).await.pop());
        }
        accounts[index].move_to(federation.get_relay(home_index).id).await.unwrap();
        set_link_states(federation, "resume").await;
        for (account, key) in accounts.iter().zip(last_keys) {
            assert_eq!(account.wait_for_resolution(key).await, MessageStatus::Delivered);
        }
        expected.push("delivered".to_owned());
        expected.extend(texts);
    }
    for index in [OLD, NEW] {
        federation.wait_for_descriptors().await;
        federation.restart_relay(Fault::DiskErase, index).await;
        assert_eq!(accounts[index].read_texts().await, expected);
    }
}

async fn set_link_states(federation: &TestFederation, command: &str) {
    for (index, other) in [(OLD, NEW), (NEW, OLD)] {
        let peer = federation.get_relay(other).id.to_string();
        federation.get_node(index).run_admin_command(&[command, &peer]).await.unwrap();
    }
}

async fn start_federation() -> TestFederation {
    let federation = TestFederation::start_with(2, |spec| {
        (spec.cluster.binary, spec.cluster.directory_voter_count) = (get_old_binary().into(), 1);
    });
    let federation = federation.await;
    upgrade_node(federation.get_node(NEW)).await;
    federation.wait_for_descriptors().await;
    federation
}

async fn start_with_new_directory() -> TestFederation {
    let federation = start_federation().await;
    upgrade_node(&federation.cluster().directory_nodes()[0]).await;
    federation
}

async fn upgrade_node(node: &Node) {
    stop_node(node).await;
    node.set_binary(BINARY);
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
}

fn get_old_binary() -> String {
    let directory = std::env::var("VIREO_OLD_BIN_DIR").expect("VIREO_OLD_BIN_DIR is not set");
    format!("{directory}/ae6e30d/vireo")
}
