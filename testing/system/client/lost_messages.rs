//! A delivered message that is lost with the recipient's home or device is sent again or reported.

use vireo_client::{
    Client, Cursor, Draft, EntryKind, MessageKey, MessageStatus, RepairFailure, SentStatus,
};

use super::account_state::{destroy_home, destroy_relay};
use super::archives::start_federation;
use super::devices::link_device;
use super::receipts::list_statuses;
use super::repair::{
    list_unreadable_keys, send_unreadable_text, start_conversation, wait_for_repair_failure,
    wait_for_texts,
};
use super::{read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

async fn deliver_text(sender: &Client, recipient: &Client, text: &'static str) -> MessageKey {
    let key = apply_timeout(sender.send(Draft::new(recipient.account(), text))).await.unwrap().key;
    assert_eq!(apply_timeout(sender.wait_for_outcome(key)).await, Ok(MessageStatus::Delivered));
    key
}

/// Runs the check that `sender` otherwise makes after 10 minutes, until `recipient` has its offer.
async fn wait_for_offer(sender: &Client, recipient: &Client, own_notice_count: usize) {
    let count_offers = async || {
        let entries = read_entries(recipient).await.into_iter().rev();
        let current = entries.take_while(|kind| *kind != EntryKind::Reset);
        current.filter(|kind| *kind == EntryKind::Control).count()
    };
    wait_until(async || {
        sender.refresh_outcomes().await.unwrap();
        count_offers().await > own_notice_count
    })
    .await;
}

async fn assert_no_failure(client: &Client) {
    let entries = read_entries(client).await;
    assert!(
        !entries.iter().any(|kind| matches!(kind, EntryKind::RepairFailed { .. })),
        "{entries:?}"
    );
}

#[tokio::test]
async fn sender_that_never_reads_repeats_what_each_recovery_has_lost() {
    let federation = start_federation(3).await;
    let (alice, mut bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    // Bob has never heard of Alice at the first recovery, and has read one message at the second.
    let texts = ["first", "second"];
    for (index, text) in texts.into_iter().enumerate() {
        deliver_text(&alice, &bob, text).await;
        destroy_relay(&federation, index + 1).await;
        let url = &federation.get_relay((index + 2) % 3).url;
        apply_timeout(bob.recover_at(url, None, &drop)).await.unwrap();
        // Bob's own notice lists the archives that he could not read.
        wait_for_offer(&alice, &bob, 1).await;
        wait_for_texts(&bob, &texts[..=index]).await;
        bob.close().await.unwrap();
        bob = federation.open_client("bob").await;
    }
    assert_no_failure(&alice).await;
}

#[tokio::test]
async fn lost_message_that_the_sender_has_deleted_is_reported_to_both() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    let key = deliver_text(&alice, &bob, "lost").await;
    alice.refresh_outcomes().await.unwrap();
    let end = alice.synchronize().await.unwrap();
    alice.delete_history(Cursor { position: end.position + 1, ..end }).await.unwrap();
    destroy_home(&federation).await;
    apply_timeout(bob.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    // The message carries the new device list.
    send_text(&bob, alice.account(), "recovered").await;
    for client in [&bob, &alice] {
        assert_eq!(wait_for_repair_failure(client).await, (key, RepairFailure::NotStored));
    }
}

#[tokio::test]
async fn recovery_that_replaces_all_devices_is_reported_and_gets_no_history() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    let key = deliver_text(&alice, &bob, "lost").await;
    let (path, export) =
        (federation.get_profile_path("laptop"), bob.export_key("secret").await.unwrap());
    let url = &federation.get_relay(0).url;
    let laptop = apply_timeout(Client::recover_from_key(path, &export, "secret", url, None, &drop))
        .await
        .unwrap();
    let _timeline = laptop.stream_timeline(None);
    let database =
        rusqlite::Connection::open(federation.get_profile_path("alice").join("profile.sqlite"));
    database
        .unwrap()
        .execute("UPDATE recipients SET next_check_at = next_check_at - 600000", [])
        .unwrap();

    assert_eq!(wait_for_repair_failure(&alice).await, (key, RepairFailure::Unconfirmed));
    assert_eq!(read_texts(&laptop).await, [""; 0]);
}

#[tokio::test]
async fn message_whose_only_requester_is_lost_is_reported() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let export = bob.export_key("secret").await.unwrap();
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    alice.close().await.unwrap();
    let (key, device) = (list_unreadable_keys(&bob).await[0], bob.device());
    drop(bob);

    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "secret");
    let laptop = apply_timeout(import).await.unwrap();
    let alice = federation.open_client("alice").await;
    assert_no_failure(&alice).await;
    // This message follows the resend for the lost device.
    deliver_text(&alice, &laptop, "after").await;
    wait_for_texts(&laptop, &["after"]).await;
    laptop.revoke_device(device).await.unwrap();
    send_text(&laptop, alice.account(), "revoked").await;
    assert_eq!(wait_for_repair_failure(&alice).await, (key, RepairFailure::Unconfirmed));
}

#[tokio::test]
async fn send_command_answers_a_request_once_and_leaves_the_timeline_unread() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let carol = federation.create_client("carol", 0).await.account().to_string();
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    let cursor = alice.synchronize().await.unwrap();
    alice.close().await.unwrap();
    assert_eq!(list_unreadable_keys(&bob).await.len(), 1);

    wait_until(async || {
        federation.run_user_command("alice", &["send", &carol, "text"]).await.expect_success();
        matches!(read_entries(&bob).await.last(), Some(EntryKind::Message { .. }))
    })
    .await;
    let alice = federation.open_client("alice").await;
    assert_eq!(alice.get_history_cursor().await, Ok(cursor));
    assert_eq!(alice.get_account().await.unwrap().acknowledged_position, cursor.position);
    assert_no_failure(&alice).await;
    deliver_text(&alice, &bob, "after").await;
    wait_for_texts(&bob, &["before", "between", "lost", "after"]).await;
    // One is Bob's record of the unreadable entry. A second resend would be another.
    let entries = read_entries(&bob).await;
    assert_eq!(entries.iter().filter(|kind| **kind == EntryKind::Control).count(), 1);
}

#[tokio::test]
async fn unreadable_message_stays_unread_until_its_request_is_saved() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let export = bob.export_key("secret").await.unwrap();
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    let path = federation.get_profile_path("bob backup").join("profile.sqlite");
    let sql = "CREATE TRIGGER discard AFTER INSERT ON outbox_sealed
               BEGIN DELETE FROM outbox_sealed; END";
    rusqlite::Connection::open(path).unwrap().execute_batch(sql).unwrap();
    let mut timeline = bob.stream_timeline(None);
    let is_unreadable = |kind| matches!(kind, EntryKind::Unreadable { .. });
    while !is_unreadable(apply_timeout(timeline.next_entry()).await.unwrap().kind) {}
    // An acknowledgement would reach the home before this request.
    bob.get_account().await.unwrap();
    drop((timeline, bob));

    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "secret");
    wait_for_texts(&apply_timeout(import).await.unwrap(), &["lost"]).await;
}

#[tokio::test]
async fn device_with_the_sent_copy_reports_the_loss_if_the_sender_is_restored_or_revoked() {
    for is_restored in [true, false] {
        let federation = TestFederation::start(2).await;
        let (alice, bob) =
            tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
        let laptop = link_device(&federation, &alice, "laptop", true).await;
        let _timeline = laptop.stream_timeline(None);
        federation.back_up_profile("alice", "alice backup");
        let key = deliver_text(&alice, &bob, "lost").await;
        wait_until(async || list_statuses(&laptop, &bob).await == [SentStatus::Delivered]).await;
        let device = alice.device();
        drop(alice);
        let _timeline = federation.open_client("alice backup").await.stream_timeline(None);
        if !is_restored {
            laptop.revoke_device(device).await.unwrap();
        }

        destroy_home(&federation).await;
        apply_timeout(bob.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
        let _timeline = bob.stream_timeline(None);
        send_text(&bob, laptop.account(), "recovered").await;
        assert_eq!(wait_for_repair_failure(&laptop).await, (key, RepairFailure::Unconfirmed));
    }
}

#[tokio::test]
async fn linked_device_confirms_what_its_revoked_approver_has_shown() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    deliver_text(&alice, &bob, "read").await;
    assert_eq!(read_texts(&bob).await, ["read"]);
    let phone = link_device(&federation, &bob, "phone", true).await;
    phone.revoke_device(bob.device()).await.unwrap();
    apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    wait_for_offer(&alice, &phone, 0).await;

    // The first message follows the answer, and the second one any report that the answer causes.
    deliver_text(&phone, &alice, "answered").await;
    wait_for_texts(&alice, &["answered"]).await;
    deliver_text(&alice, &alice, "note").await;
    assert_no_failure(&alice).await;
}

#[tokio::test]
async fn linked_device_continues_the_repair_of_its_revoked_approver() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    alice.close().await.unwrap();
    assert_eq!(list_unreadable_keys(&bob).await.len(), 1);
    let phone = link_device(&federation, &bob, "phone", true).await;
    phone.revoke_device(bob.device()).await.unwrap();

    let _timeline = federation.open_client("alice").await.stream_timeline(None);
    wait_for_texts(&phone, &["lost"]).await;
}
