//! What a device has read is not sent again, and what is sent again is reported to its sender.

use vireo_client::{Client, EntryKind, RepairFailure, SentStatus};

use super::account_state::destroy_home;
use super::conversation::count_gaps;
use super::devices::link_device;
use super::repair::{
    list_unreadable_keys, send_unreadable_text, start_conversation, wait_for_repair_failure,
    wait_for_texts,
};
use super::{assert_conversation, read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

impl TestFederation {
    pub(super) fn edit_profile(&self, name: &str, sql: &str) {
        let path = self.get_profile_path(name).join("profile.sqlite");
        rusqlite::Connection::open(path).unwrap().execute_batch(sql).unwrap();
    }
}

pub(super) async fn list_failures(client: &Client) -> Vec<RepairFailure> {
    let get_reason = |kind| match kind {
        EntryKind::RepairFailed { reason, .. } => Some(reason),
        _ => None,
    };
    read_entries(client).await.into_iter().filter_map(get_reason).collect()
}

/// Returns the statuses of the messages to `recipient`, oldest first.
pub(super) async fn list_statuses(sender: &Client, recipient: &Client) -> Vec<SentStatus> {
    sender.refresh_outcomes().await.unwrap();
    let messages = sender.read_conversation(recipient.account(), None, 100).await.unwrap();
    messages.iter().rev().filter_map(|message| message.status).collect()
}

#[tokio::test]
async fn restored_profile_shows_no_processed_message_after_the_stored_cursor() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("bob", "bob backup");
    // No envelope of Bob follows the last order, so Alice has no receipt for it.
    for text in ["readable by the backup", "first order", "second order"] {
        assert_conversation(&bob, &alice, text).await;
    }
    let cursor = bob.synchronize().await.unwrap();
    drop(bob);

    let bob = federation.open_client("bob backup").await;
    assert_eq!(list_failures(&bob).await, [RepairFailure::AlreadyRead; 2]);
    assert_conversation(&bob, &alice, "new order").await;
    // The backup also lacks the orders that Bob has sent.
    wait_until(async || count_gaps(&bob, bob.device()).await == 1).await;
    let entries = bob.read_history(Some(cursor)).await.unwrap();
    assert_eq!(entries.len(), 2, "{entries:?}");
    assert_eq!(list_statuses(&alice, &bob).await, [SentStatus::Delivered; 5]);
}

/// The recovery hides from the copy what its device has acknowledged, so it requests everything.
#[tokio::test]
async fn old_copy_gets_only_the_message_without_a_receipt_and_the_sender_is_told() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    federation.back_up_profile("bob", "copy");
    for text in ["first secret", "second secret"] {
        assert_conversation(&alice, &bob, text).await;
    }
    let account = bob.account();
    drop(bob);
    send_text(&alice, account, "unread").await;
    let keys = vec![alice.read_conversation(account, None, 1).await.unwrap()[0].key];

    destroy_home(&federation).await;
    let copy = federation.open_client("copy").await;
    apply_timeout(copy.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    send_text(&copy, alice.account(), "recovered").await;
    wait_for_texts(&copy, &["before", "unread"]).await;
    assert_eq!(list_failures(&copy).await, [RepairFailure::AlreadyRead; 2]);
    let expected = EntryKind::Resent { recipient: account, device: copy.device(), keys };
    for client in [&alice, &laptop] {
        wait_until(async || read_entries(client).await.contains(&expected)).await;
        assert_eq!(list_failures(client).await, []);
    }
}

#[tokio::test]
async fn receipt_without_a_reply_confirms_a_message_after_a_recovery_from_the_key() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    send_text(&alice, bob.account(), "read").await;
    assert_eq!(read_texts(&bob).await, ["read"]);
    federation.edit_profile("bob", "UPDATE read_ranges SET unsent_since = unsent_since - 300000");
    wait_until(async || read_entries(&alice).await == [EntryKind::Control]).await;
    let (account, export) = (bob.account(), bob.export_key("secret").await.unwrap());
    drop(bob);
    send_text(&alice, account, "unread").await;

    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(0).url);
    let recovery = Client::recover_from_key(path, &export, "secret", url, None, &drop);
    let laptop = apply_timeout(recovery).await.unwrap();
    let _timeline = laptop.stream_timeline(None);
    send_text(&laptop, alice.account(), "recovered").await;
    wait_for_repair_failure(&alice).await;
    let expected = [SentStatus::Delivered, SentStatus::Unreadable(RepairFailure::Unconfirmed)];
    assert_eq!(list_statuses(&alice, &laptop).await, expected);
}

#[tokio::test]
async fn request_that_arrived_before_a_block_on_another_device_is_refused() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    alice.close().await.unwrap();
    let expected = (list_unreadable_keys(&bob).await[0], RepairFailure::Undeliverable);
    send_text(&bob, laptop.account(), "follows the request").await;
    laptop.set_blocked(bob.account(), true).await.unwrap();

    let alice = federation.open_client("alice").await;
    for client in [&alice, &bob] {
        assert_eq!(wait_for_repair_failure(client).await, expected);
    }
    wait_for_texts(&bob, &["before", "between"]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn old_copy_gets_no_read_message_before_its_receipt() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("bob", "copy");
    send_text(&alice, bob.account(), "secret").await;
    wait_for_texts(&bob, &["before", "secret"]).await;
    drop(bob);
    super::account_state::destroy_home(&federation).await;

    let copy = federation.open_client("copy").await;
    apply_timeout(copy.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    send_text(&copy, alice.account(), "recovered").await;
    wait_until(async || read_texts(&copy).await.len() + list_failures(&copy).await.len() > 1).await;
    assert_eq!(read_texts(&copy).await, ["before"], "known issue: the copy gets the read message");
}
