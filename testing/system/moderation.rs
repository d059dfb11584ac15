//! An operator stops abuse and deletes accounts.

use serde_json::{Value, json};
use toml::toml;
use vireo_faults::Fault;
use vireo_protocol::{ErrorCode, Event, ExpiryReason, MessageKey, MessageStatus};

use crate::support::{TestAccount, TestFederation, generate_texts, wait_until};

async fn run_admin(federation: &TestFederation, index: usize, arguments: &[&str]) -> Value {
    federation.get_node(index).run_admin_command(arguments).await.unwrap().into()
}

async fn assert_expired(sender: &TestAccount, keys: &[MessageKey], reason: ExpiryReason) {
    for &key in keys {
        assert_eq!(sender.wait_for_resolution(key).await, MessageStatus::Expired(reason));
    }
}

async fn create_user(federation: &TestFederation, name: &str, index: usize) -> String {
    let arguments = ["account", "create", "--relay", &federation.get_relay(index).url];
    let lines = federation.run_user_command(name, &arguments).await.expect_success();
    lines.last().unwrap()["account"].as_str().unwrap().to_owned()
}

/// Returns the text or else the kind of each entry.
async fn read_timeline(federation: &TestFederation, name: &str) -> Vec<String> {
    let entries = federation.run_user_command(name, &["timeline"]).await.expect_success();
    let labels =
        entries.iter().filter_map(|entry| entry["text"].as_str().or(entry["kind"].as_str()));
    labels.filter(|label| *label != "control").map(str::to_owned).collect()
}

#[tokio::test]
async fn busiest_sender_is_found_and_stays_suspended_across_a_power_loss_until_it_leaves() {
    let federation = TestFederation::start(2).await;
    let (spammer, neighbor) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let victim = federation.create_account(1).await;
    let (id, peer) = (spammer.id.to_string(), federation.get_relay(1).id.to_string());
    neighbor.deliver_text(spammer.id, "readable").await;
    spammer.deliver_text(victim.id, "first").await;
    run_admin(&federation, 0, &["pause", &peer]).await;
    let queued_keys = spammer.send_texts(victim.id, &generate_texts("queued", 300)).await;
    let busiest = &run_admin(&federation, 0, &["senders"]).await[0];
    assert_eq!(
        [&busiest["account"], &busiest["sent_count"], &busiest["new_recipient_count"]],
        [&json!(id), &json!(301), &json!(1)]
    );

    run_admin(&federation, 0, &["suspend", &id, "--reason", "spam", "--cancel-queued"]).await;
    assert_expired(&spammer, &queued_keys, ExpiryReason::AccountSuspended).await;
    federation.restart_relay(Fault::PowerLoss, 0).await;
    let error = spammer.submit_text(victim.id, None, "refused").await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::AccountSuspended), "{error}");
    assert_eq!(run_admin(&federation, 0, &["restrictions"]).await[0]["reason"], "spam");
    assert_eq!(spammer.read_texts().await, ["readable"]);

    run_admin(&federation, 0, &["resume", &peer]).await;
    run_admin(&federation, 0, &["unsuspend", &id]).await;
    spammer.deliver_text(victim.id, "second").await;
    run_admin(&federation, 0, &["suspend", &id]).await;
    spammer.move_to(federation.get_relay(1).id).await.unwrap();
    spammer.deliver_text(victim.id, "third").await;
    assert_eq!(victim.read_texts().await, ["first", "second", "third"]);
}

#[tokio::test]
async fn messages_from_and_to_a_blocked_account_or_relay_expire() {
    let federation = TestFederation::start(3).await;
    let (spammer, victim) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let (account, relay) = (spammer.id.to_string(), federation.get_relay(0).id.to_string());
    for id in [&account, &relay] {
        run_admin(&federation, 1, &["block", id]).await;
        let keys = spammer.send_texts(victim.id, &generate_texts("spam", 50)).await;
        assert_expired(&spammer, &keys, ExpiryReason::SenderBlocked).await;
        let reply = victim.send_text(spammer.id, "reply").await;
        assert_expired(&victim, &[reply], ExpiryReason::RecipientBlocked).await;
        if id == &account {
            let error = spammer.move_to(federation.get_relay(1).id).await.unwrap_err();
            assert!(error.is_refusal(ErrorCode::NotAdmitted), "{error}");
            run_admin(&federation, 1, &["unblock", id]).await;
        }
    }
    let sender = &run_admin(&federation, 1, &["senders", "--sort", "received"]).await[0];
    assert_eq!([&sender["account"], &sender["home"]], [&json!(account), &json!(relay)]);

    spammer.move_to(federation.get_relay(2).id).await.unwrap();
    spammer.deliver_text(victim.id, "from another relay").await;
    assert_eq!(victim.read_texts().await, ["from another relay"]);
}

#[tokio::test]
async fn limited_account_waits_until_its_limit_is_lifted() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let id = sender.id.to_string();
    run_admin(&federation, 0, &["limit", &id, "--messages-per-hour", "2"]).await;
    sender.send_texts(recipient.id, &generate_texts("allowed", 2)).await;
    let third = sender.submit_text(recipient.id, None, "waits");
    let log_path = federation.get_node(0).log_path();
    wait_until(async || {
        std::fs::read_to_string(&log_path).unwrap().contains("2 messages per hour")
    })
    .await;
    assert_eq!(run_admin(&federation, 0, &["senders"]).await[0]["sent_count"], 2);
    run_admin(&federation, 0, &["limit", &id, "--reset"]).await;
    assert_eq!(
        sender.wait_for_resolution(third.await.unwrap().key).await,
        MessageStatus::Delivered
    );
}

#[tokio::test]
async fn deleted_account_loses_its_mail_and_continues_at_another_relay() {
    let federation = TestFederation::start(2).await;
    let bob = create_user(&federation, "bob", 0).await;
    create_user(&federation, "alice", 1).await;
    let send = async |text| {
        let output = federation.run_user_command("alice", &["send", &bob, text, "--wait"]).await;
        output.lines.iter().rev().find(|line| line["status"].is_string()).cloned().unwrap()
    };
    assert_eq!(send("unread").await["status"], "delivered");

    let node = federation.get_node(0);
    assert!(node.run_admin_command(&["delete", &bob]).await.is_err());
    run_admin(&federation, 0, &["delete", &bob, "--yes"]).await;
    federation.restart_relay(Fault::PowerLoss, 0).await;
    let get_status = async || run_admin(&federation, 0, &["delete", &bob, "--status"]).await;
    wait_until(async || get_status().await[0]["state"] == "erased").await;
    assert_eq!(run_admin(&federation, 0, &["accounts", &bob]).await[0]["timeline_bytes"], 0);
    assert_eq!(send("refused").await["reason"], "account_closed");
    let output = federation.run_user_command("bob", &["timeline"]).await;
    assert!(!output.is_success && format!("{output:?}").contains("has deleted"), "{output:?}");

    let recover = ["account", "recover", "--to", &federation.get_relay(1).url];
    federation.run_user_command("bob", &recover).await.expect_success();
    assert_eq!(read_timeline(&federation, "bob").await, ["dropped"]);
    assert_eq!(send("new").await["status"], "delivered");
    wait_until(async || {
        read_timeline(&federation, "alice").await;
        read_timeline(&federation, "bob").await.contains(&"new".to_owned())
    })
    .await;
}

#[tokio::test]
async fn closed_account_is_erased_and_an_inactive_one_is_trimmed_after_their_retention() {
    let federation = TestFederation::start(2).await;
    let (inactive, sender) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let bob = create_user(&federation, "bob", 0).await;
    for recipient in [inactive.id, bob.parse().unwrap()] {
        sender.deliver_text(recipient, "unread").await;
    }
    federation.run_user_command("bob", &["account", "close", "--yes"]).await.expect_success();
    let set_limits = async |limits: toml::Table| {
        federation.get_node(0).update_config(toml! { limits = limits }).unwrap();
        run_admin(&federation, 0, &["reload"]).await;
    };
    let get_bytes = async |id: &str| {
        run_admin(&federation, 0, &["accounts", id]).await[0]["timeline_bytes"].clone()
    };
    assert_ne!(get_bytes(&bob).await, 0);

    set_limits(toml! { closed_account_retention = "1s" }).await;
    wait_until(async || get_bytes(&bob).await == 0).await;
    assert!(matches!(inactive.read_timeline().await[0].event, Event::Message(_)));

    set_limits(toml! { inactive_account_retention = "1s" }).await;
    wait_until(async || get_bytes(&inactive.id.to_string()).await == 0).await;
    assert_eq!(inactive.read_page(0).await.unwrap().first_retained_position, 2);
    sender.deliver_text(inactive.id, "still open").await;
}

#[tokio::test]
async fn report_of_a_received_message_reaches_both_operators_once() {
    let federation = TestFederation::start(2).await;
    let spammer = create_user(&federation, "spammer", 0).await;
    let victim = create_user(&federation, "victim", 1).await;
    let long_reason = "x".repeat(501);
    let report = async |reason| {
        federation.run_user_command("victim", &["report", &spammer, "--reason", reason]).await
    };
    report("no message yet").await.expect_error("not_found");
    federation
        .run_user_command("spammer", &["send", &victim, "spam", "--wait"])
        .await
        .expect_success();
    report(&long_reason).await.expect_error("too_large");
    let reason = "<b>spam</b>\n\u{1b}[2J";
    // A report is forwarded once, and only while the sender's home answers quickly.
    wait_until(async || {
        report(reason).await.expect_success();
        run_admin(&federation, 0, &["reports"]).await != json!([])
    })
    .await;
    report(reason).await.expect_success();
    federation.restart_relay(Fault::PowerLoss, 0).await;
    for index in [0, 1] {
        let reports = run_admin(&federation, index, &["reports", &spammer]).await;
        assert_eq!(reports.as_array().unwrap().len(), 1);
        assert_eq!(
            [&reports[0]["reporter"], &reports[0]["reason"]],
            [&json!(victim), &json!(reason)]
        );
        let sender = &run_admin(&federation, index, &["senders", "--sort", "reports"]).await[0];
        assert_eq!([&sender["account"], &sender["report_count"]], [&json!(spammer), &json!(1)]);
    }
}
