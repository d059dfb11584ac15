//! No other envelope of a flow hides from the outbox that its profile has been restored.

use std::time::Duration;

use vireo_client::{Client, Draft, EntryKind, RepairFailure};
use vireo_faults::Fault;

use super::repair::wait_for_texts;
use super::{read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Creates the profile `backup`, whose outbox holds `texts` for its own account. Returns a device
/// that was imported after they were read.
async fn back_up_queued_texts(federation: &TestFederation, texts: &[&'static str]) -> Client {
    let phone = federation.create_client("phone", 0).await;
    let export = phone.export_key("secret").await.unwrap();
    phone.close().await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let phone = federation.open_client("phone").await;
    let drafts = texts.iter().map(|text| Draft::new(phone.account(), *text)).collect();
    phone.enqueue(drafts).await.unwrap();
    federation.back_up_profile("phone", "backup");
    federation.remove_fault(outage).await.unwrap();
    wait_for_texts(&phone, texts).await;
    phone.synchronize().await.unwrap();
    drop(phone);
    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "secret");
    apply_timeout(import).await.unwrap()
}

#[tokio::test]
async fn link_approval_does_not_precede_the_check() {
    let federation = TestFederation::start(1).await;
    let laptop = back_up_queued_texts(&federation, &["read"]).await;
    let (path, url) = (federation.get_profile_path("tablet"), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, laptop.account(), &drop).await.unwrap();
    let code = request.code().to_string().parse().unwrap();
    // The trigger keeps the message queued, so that the approval can overtake it.
    let sql = "CREATE TRIGGER delay BEFORE INSERT ON sent BEGIN SELECT raise(ABORT, 'delay'); END";
    federation.edit_profile("backup", sql);

    let phone = federation.open_client("backup").await;
    let release_message = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        federation.edit_profile("backup", "DROP TRIGGER delay");
    };
    tokio::join!(apply_timeout(phone.approve_link(&code, false)), release_message).0.unwrap();
    send_text(&phone, laptop.account(), "after").await;
    wait_for_texts(&laptop, &["after"]).await;
}

#[tokio::test]
async fn queued_job_does_not_precede_the_check() {
    let federation = TestFederation::start(1).await;
    let laptop = back_up_queued_texts(&federation, &["resent", "read"]).await;
    // Converts the first row to a resend whose message id, key and device are zero.
    let sql = "UPDATE outbox SET job = unhex('01' || hex(zeroblob(64)))
               WHERE id = (SELECT min(id) FROM outbox_queued)";
    federation.edit_profile("backup", sql);

    send_text(&federation.open_client("backup").await, laptop.account(), "after").await;
    wait_for_texts(&laptop, &["after"]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn restored_outbox_exposes_no_read_message_after_a_recovery() {
    let federation = TestFederation::start(2).await;
    let laptop = back_up_queued_texts(&federation, &["read"]).await;
    apply_timeout(laptop.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    assert_eq!(read_texts(&laptop).await, [""; 0]);

    let phone = federation.open_client("backup").await;
    let _timeline = phone.stream_timeline(None);
    send_text(&phone, laptop.account(), "after").await;
    wait_until(async || read_texts(&laptop).await.iter().any(|text| text == "after")).await;
    assert_eq!(read_texts(&laptop).await, ["after"], "known issue: the newer device gets history");
}

#[tokio::test]
#[should_panic(expected = "an unconfirmed message is shown")]
async fn unconfirmed_message_is_not_delivered_by_a_second_restore() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    alice.close().await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let alice = federation.open_client("alice").await;
    alice.enqueue(vec![Draft::new(bob.account(), "first")]).await.unwrap();
    federation.back_up_profile("alice", "first copy");
    federation.back_up_profile("alice", "second copy");
    federation.remove_fault(outage).await.unwrap();
    wait_for_texts(&bob, &["first"]).await;
    bob.synchronize().await.unwrap();
    let export = bob.export_key("secret").await.unwrap();
    drop((alice, bob));
    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "secret");
    let laptop = apply_timeout(import).await.unwrap();

    let alice = federation.open_client("first copy").await;
    let is_unconfirmed = |kind: &EntryKind| {
        matches!(kind, EntryKind::RepairFailed { reason: RepairFailure::Unconfirmed, .. })
    };
    wait_until(async || {
        read_entries(&laptop).await;
        read_entries(&alice).await.iter().any(is_unconfirmed)
    })
    .await;
    apply_timeout(alice.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    drop(alice);

    let alice = federation.open_client("second copy").await;
    send_text(&alice, laptop.account(), "after").await;
    wait_until(async || read_texts(&laptop).await.iter().any(|text| text == "after")).await;
    assert_eq!(read_texts(&laptop).await, ["after"], "an unconfirmed message is shown");
}
