//! An unreadable message is sent again, or both sides are told that it cannot be.

use std::time::Duration;

use vireo_client::{Client, Draft, EntryKind, MessageKey, MessageStatus, RepairFailure, Timestamp};
use vireo_faults::Fault;

use super::conversation::count_gaps;
use super::devices::link_device;
use super::interruptions::query_profile;
use super::receipts::list_failures;
use super::restored_sender::flush_own_notices;
use super::{assert_conversation, read_entries, send_text};
use crate::support::{TIMEOUT, TestFederation, apply_timeout, wait_until};

impl TestFederation {
    pub(super) async fn open_client(&self, name: &str) -> Client {
        Client::open(self.get_profile_path(name)).await.unwrap()
    }

    /// Copies the profile `name` to the profile `backup_name`.
    pub(super) fn back_up_profile(&self, name: &str, backup_name: &str) {
        std::fs::create_dir(self.get_profile_path(backup_name)).unwrap();
        let [source, backup] =
            [name, backup_name].map(|name| self.get_profile_path(name).join("profile.sqlite"));
        let database = rusqlite::Connection::open(source).unwrap();
        database.execute("VACUUM INTO ?", [backup.to_str()]).unwrap();
    }
}

/// Creates `alice` on relay 0 and `bob` on relay 1, who have exchanged the text `before`.
pub(super) async fn start_conversation(federation: &TestFederation) -> (Client, Client) {
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    assert_conversation(&alice, &bob, "before").await;
    (alice, bob)
}

/// Waits until the history has at least as many messages as `expected`, and compares them.
pub(super) async fn wait_for_texts(client: &Client, expected: &[&str]) {
    let mut texts = Vec::new();
    wait_until(async || {
        let get_text = |kind| match kind {
            EntryKind::Message { content, .. } => String::from_utf8(content.into()).ok(),
            _ => None,
        };
        texts = read_entries(client).await.into_iter().filter_map(get_text).collect();
        texts.len() >= expected.len()
    })
    .await;
    assert_eq!(texts, expected);
}

pub(super) async fn list_unreadable_keys(client: &Client) -> Vec<MessageKey> {
    let get_key = |kind| match kind {
        EntryKind::Unreadable { key, .. } => Some(key),
        _ => None,
    };
    read_entries(client).await.into_iter().filter_map(get_key).collect()
}

pub(super) async fn wait_for_repair_failure(client: &Client) -> (MessageKey, RepairFailure) {
    let mut failure = None;
    wait_until(async || {
        failure = read_entries(client).await.into_iter().find_map(|kind| match kind {
            EntryKind::RepairFailed { key, reason, .. } => Some((key, reason)),
            _ => None,
        });
        failure.is_some()
    })
    .await;
    failure.unwrap()
}

/// Sends `lost` to Bob and returns his restored backup, which has not fetched it and cannot read it.
pub(super) async fn send_unreadable_text(
    federation: &TestFederation,
    alice: &Client,
    bob: Client,
) -> Client {
    federation.back_up_profile("bob", "bob backup");
    assert_conversation(alice, &bob, "between").await;
    let account = bob.account();
    drop(bob);
    assert_eq!(send_text(alice, account, "lost").await, MessageStatus::Delivered);
    federation.open_client("bob backup").await
}

async fn wait_until_nothing_is_pending(client: &Client) {
    wait_until(async || client.get_account().await.unwrap().pending_message_count == 0).await;
}

#[tokio::test]
async fn restored_recipient_gets_the_content_under_the_key_of_the_unreadable_entry() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
    let mut entries = read_entries(&bob).await;
    entries
        .retain(|kind| !matches!(kind, EntryKind::Control | EntryKind::SentMessagesMissing { .. }));
    assert!(
        matches!(entries[2..], [EntryKind::Unreadable { key, .. }, EntryKind::Message { key: repaired, .. }] if key == repaired),
        "{entries:?}"
    );

    send_text(&bob, alice.account(), "after").await;
    wait_for_texts(&alice, &["before", "between", "after"]).await;
    send_text(&alice, bob.account(), "after").await;
    wait_for_texts(&bob, &["before", "between", "lost", "after"]).await;
    assert_eq!(list_unreadable_keys(&alice).await, []);
    assert_eq!(list_unreadable_keys(&bob).await.len(), 1);
    // The backup lacks Bob's own `between`.
    flush_own_notices(&bob).await;
    assert_eq!(count_gaps(&bob, bob.device()).await, 1);
}

#[tokio::test]
async fn two_restored_profiles_report_the_forgotten_message_and_continue() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("alice", "alice backup");
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    drop(alice);
    let alice = federation.open_client("alice backup").await;

    // Alice's backup does not have the message that Bob's cannot read.
    let mut keys = [list_unreadable_keys(&alice).await, list_unreadable_keys(&bob).await].concat();
    keys.sort();
    for client in [&alice, &bob] {
        wait_until(async || {
            let get_key = |kind| match kind {
                EntryKind::RepairFailed { key, reason: RepairFailure::NotStored, .. } => Some(key),
                _ => None,
            };
            let mut failed: Vec<_> =
                read_entries(client).await.into_iter().filter_map(get_key).collect();
            failed.sort();
            failed == keys
        })
        .await;
    }
    send_text(&bob, alice.account(), "after").await;
    send_text(&alice, bob.account(), "after").await;
    wait_for_texts(&alice, &["before", "after"]).await;
    wait_for_texts(&bob, &["before", "between", "after"]).await;
    assert_eq!(
        list_unreadable_keys(&alice).await.len() + list_unreadable_keys(&bob).await.len(),
        1
    );
}

#[tokio::test]
async fn restored_profile_replaces_the_prekeys_that_it_has_lost() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("bob", "older backup");
    // This repair publishes prekeys that the older backup does not have.
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
    wait_until(async || bob.get_account().await.unwrap().prekey_count == 200).await;
    let account = bob.account();
    drop(bob);
    send_text(&federation.create_client("carol", 0).await, account, "carol").await;

    let bob = federation.open_client("older backup").await;
    assert_eq!(list_unreadable_keys(&bob).await.len(), 2);
    wait_until(async || bob.get_account().await.unwrap().prekey_count == 200).await;
    send_text(&federation.create_client("dave", 0).await, bob.account(), "dave").await;
    assert_eq!(list_unreadable_keys(&bob).await.len(), 2);
}

#[tokio::test]
async fn restored_outbox_sends_nothing_twice() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    alice.close().await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let alice = federation.open_client("alice").await;
    alice.enqueue(vec![Draft::new(bob.account(), "queued")]).await.unwrap();
    federation.back_up_profile("alice", "alice backup");
    federation.remove_fault(outage).await.unwrap();
    let keyed = Draft::new(bob.account(), "keyed").with_key("key");
    apply_timeout(alice.send(keyed.clone())).await.unwrap();
    drop(alice);

    let alice = federation.open_client("alice backup").await;
    apply_timeout(alice.send(keyed)).await.unwrap();
    let _timeline = alice.stream_timeline(None);
    send_text(&alice, bob.account(), "last").await;
    wait_for_texts(&bob, &["before", "queued", "keyed", "last"]).await;
}

#[tokio::test]
async fn device_without_prekeys_at_the_new_home_reads_a_new_contact() {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 1).await;
    link_device(&federation, &phone, "laptop", false).await.close().await.unwrap();
    apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    let carol = federation.create_client("carol", 0).await;
    assert_conversation(&carol, &phone, "first").await;

    wait_for_texts(&federation.open_client("laptop").await, &["first"]).await;
}

#[tokio::test]
async fn imported_device_gets_the_unread_messages_and_no_history() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let (path, export) = (federation.get_profile_path("laptop"), bob.export_key("secret").await);
    let account = bob.account();
    drop(bob);
    let texts = ["one", "two", "three"];
    for text in texts {
        send_text(&alice, account, text).await;
    }
    let laptop =
        apply_timeout(Client::import_key(&path, &export.unwrap(), "secret")).await.unwrap();
    federation.back_up_profile("laptop", "rewound");
    wait_for_texts(&laptop, &texts).await;
    assert_eq!(list_unreadable_keys(&laptop).await.len(), texts.len());

    // The same device reads from the start, at another home.
    federation.move_client(&laptop, 0).await;
    drop(laptop);
    let path = federation.get_profile_path("rewound").join("profile.sqlite");
    rusqlite::Connection::open(path).unwrap().execute("DELETE FROM cursors", []).unwrap();
    let laptop = federation.open_client("rewound").await;
    wait_for_texts(&laptop, &texts).await;
    assert_eq!(read_entries(&laptop).await[0], EntryKind::Dropped { first_position: 1 });
}

#[tokio::test]
async fn message_that_was_encrypted_before_the_recipient_registered_is_repaired() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let (path, url) = (federation.get_profile_path("bob"), &federation.get_relay(1).url);
    let failure = tokio::sync::Notify::new();
    let report_progress = |_| failure.notify_one();
    tokio::select! {
        _ = Client::create(path, url, None, &report_progress) => panic!("the relay is down"),
        () = failure.notified() => {}
    }
    let account = federation.load_account_key("bob").to_id();
    // The trigger moves the envelope aside, so that it is not submitted yet.
    let path = federation.get_profile_path("alice").join("profile.sqlite");
    let database = rusqlite::Connection::open(path).unwrap();
    let sql = "CREATE TABLE delayed AS SELECT * FROM outbox_sealed WHERE 0;
               CREATE TRIGGER delay AFTER INSERT ON outbox_sealed BEGIN
               INSERT INTO delayed SELECT * FROM outbox_sealed; DELETE FROM outbox_sealed; END";
    database.execute_batch(sql).unwrap();
    alice.enqueue(vec![Draft::new(account, "early")]).await.unwrap();
    wait_until(async || {
        alice.read_conversation(account, None, 1).await.unwrap()[0].get_outbox_id().is_none()
    })
    .await;

    federation.remove_fault(outage).await.unwrap();
    let bob = federation.create_client("bob", 1).await;
    database
        .execute_batch("DROP TRIGGER delay; INSERT INTO outbox_sealed SELECT * FROM delayed")
        .unwrap();
    let _timeline = alice.stream_timeline(None);
    wait_for_texts(&bob, &["early"]).await;
    assert_eq!(list_unreadable_keys(&bob).await.len(), 1);
}

#[tokio::test]
async fn both_accounts_are_told_if_the_sending_device_is_revoked() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &alice, "laptop", true).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    laptop.revoke_device(alice.device()).await.unwrap();

    let expected = (list_unreadable_keys(&bob).await[0], RepairFailure::SenderGone);
    assert_eq!(wait_for_repair_failure(&bob).await, expected);
    assert_eq!(wait_for_repair_failure(&laptop).await, expected);
}

#[tokio::test]
async fn block_in_either_direction_ends_the_repair() {
    for is_requester_blocked in [true, false] {
        let federation = TestFederation::start(2).await;
        let (alice, bob) = start_conversation(&federation).await;
        let bob = send_unreadable_text(&federation, &alice, bob).await;
        let (blocker, blocked) = if is_requester_blocked { (&alice, &bob) } else { (&bob, &alice) };
        blocker.set_blocked(blocked.account(), true).await.unwrap();

        let expected = (list_unreadable_keys(&bob).await[0], RepairFailure::Undeliverable);
        for client in [blocked, &bob] {
            assert_eq!(wait_for_repair_failure(client).await, expected);
        }
    }
}

#[tokio::test]
async fn request_that_a_recovery_of_the_sender_loses_is_repeated() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    alice.close().await.unwrap();
    assert_eq!(list_unreadable_keys(&bob).await.len(), 1);
    bob.close().await.unwrap();
    let bob = federation.open_client("bob backup").await;
    wait_until_nothing_is_pending(&bob).await;

    let alice = federation.open_client("alice").await;
    apply_timeout(alice.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    let _timeline = alice.stream_timeline(None);
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
}

#[tokio::test]
async fn expired_request_and_expired_resend_are_repeated() {
    const WINDOW: Duration = Duration::from_secs(5);
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.delivery_window = WINDOW).await;
    let (alice, bob) = start_conversation(&federation).await;
    let bob = send_unreadable_text(&federation, &alice, bob).await;
    alice.close().await.unwrap();
    let alice = federation.open_client("alice").await;

    let request_position = alice.get_account().await.unwrap().last_position + 1;
    for (client, other_relay_index) in [(&bob, 0), (&alice, 1)] {
        let outage = federation.inject_relay_fault(Fault::ProcessKill, other_relay_index).await;
        read_entries(client).await;
        tokio::time::sleep(WINDOW + Duration::from_secs(1)).await;
        federation.remove_fault(outage).await.unwrap();
        federation.get_node(other_relay_index).wait_until_ready(TIMEOUT).await.unwrap();
        wait_until(async || alice.get_account().await.unwrap().last_position >= request_position)
            .await;
    }
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
}

/// The row `fresh` is queued after the restore, which the profile cannot know.
#[tokio::test]
async fn restored_outbox_gives_a_newer_device_only_the_unread_message() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    alice.close().await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let alice = federation.open_client("alice").await;
    alice.enqueue(vec![Draft::new(bob.account(), "read")]).await.unwrap();
    federation.back_up_profile("alice", "alice backup");
    let backup = federation.open_client("alice backup").await;
    backup.enqueue(vec![Draft::new(bob.account(), "fresh")]).await.unwrap();
    drop(backup);
    federation.remove_fault(outage).await.unwrap();
    wait_for_texts(&bob, &["before", "read"]).await;
    drop(alice);
    let (path, export) = (federation.get_profile_path("laptop"), bob.export_key("secret").await);
    bob.synchronize().await.unwrap();
    let laptop = apply_timeout(Client::import_key(path, &export.unwrap(), "secret")).await.unwrap();

    let _timeline = federation.open_client("alice backup").await.stream_timeline(None);
    wait_for_texts(&bob, &["before", "read", "fresh"]).await;
    wait_for_texts(&laptop, &["fresh"]).await;
}

#[tokio::test]
async fn restored_sender_passes_a_future_last_key_in_a_few_attempts() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("alice", "alice backup");
    let key = MessageKey::new(Timestamp::now() + Duration::from_secs(240), [0; 10]);
    let sql = format!("UPDATE properties SET value = unhex('{key}', '-') WHERE name = 'last_key'");
    federation.edit_profile("alice", &sql);
    send_text(&alice, bob.account(), "ahead").await;
    drop(alice);

    let alice = federation.open_client("alice backup").await;
    send_text(&alice, bob.account(), "restored").await;
    wait_for_texts(&bob, &["before", "ahead", "restored"]).await;
    let refusal_count = federation.get_rule_count(0, "submit_out_of_order").await;
    assert!((1..=6).contains(&refusal_count), "the home refused {refusal_count} keys");
}

/// Creates `alice backup`, whose outbox holds a first message to Bob, who has two devices. Alice has
/// since sent that message if `is_sent`, and otherwise only a later one.
async fn back_up_first_message(federation: &TestFederation, is_sent: bool) -> (Client, Client) {
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 1));
    link_device(federation, &bob, "tablet", false).await;
    let laptop = link_device(federation, &alice, "laptop", true).await;
    alice.close().await.unwrap();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let alice = federation.open_client("alice").await;
    let outgoing = alice.enqueue(vec![Draft::new(bob.account(), "first")]).await.unwrap().remove(0);
    federation.back_up_profile("alice", "alice backup");
    if !is_sent {
        alice.cancel_message(outgoing.outbox_id().unwrap()).await.unwrap();
    }
    federation.remove_fault(outage).await.unwrap();
    send_text(&alice, bob.account(), "second").await;
    (laptop, bob)
}

#[tokio::test]
async fn withheld_message_is_reported_without_its_device_unless_it_was_shown() {
    for (is_sent, expected) in [(false, &[RepairFailure::Unconfirmed][..]), (true, &[])] {
        let federation = TestFederation::start(2).await;
        let (laptop, bob) = back_up_first_message(&federation, is_sent).await;
        // The device is lost before any of its notices or copies is saved.
        let sql = format!(
            "CREATE TRIGGER discard BEFORE INSERT ON outbox_sealed WHEN NOT {is_sent}
             AND (SELECT job FROM outbox WHERE id = new.id) IS NOT NULL
             BEGIN SELECT raise(IGNORE); END"
        );
        federation.edit_profile("alice backup", &sql);
        send_text(&federation.open_client("alice backup").await, bob.account(), "third").await;

        read_entries(&bob).await;
        send_text(&bob, laptop.account(), "follows the report").await;
        assert_eq!(list_failures(&laptop).await, expected);
    }
}

/// Returns the key of `lost` and Bob, who has requested and acknowledged that message. Alice is closed, and
/// `old backup` precedes both.
async fn request_lost_text(federation: &TestFederation) -> (MessageKey, Client) {
    let (alice, bob) = start_conversation(federation).await;
    federation.back_up_profile("bob", "old backup");
    let bob = send_unreadable_text(federation, &alice, bob).await;
    alice.close().await.unwrap();
    (list_unreadable_keys(&bob).await[0], bob)
}

/// Like [`request_lost_text`], and replaces Bob with his old backup.
async fn restore_after_request(federation: &TestFederation) -> (MessageKey, Client) {
    let (key, _) = request_lost_text(federation).await;
    let bob = federation.open_client("old backup").await;
    assert_eq!((list_unreadable_keys(&bob).await, list_failures(&bob).await), (vec![key], vec![]));
    (key, bob)
}

/// Counts the repair requests that the profile `old backup` has queued or sent.
fn count_restored_requests(federation: &TestFederation) -> u32 {
    // `Job::Notice(Notice::RepairRequest { .. })`
    let sql = "SELECT count(*) FROM outbox WHERE substr(job, 1, 2) = x'0000'";
    query_profile(federation, "old backup", sql)
}

#[tokio::test]
async fn restored_requester_resumes_a_pending_repair() {
    let federation = TestFederation::start(2).await;
    let (_, bob) = restore_after_request(&federation).await;
    wait_until(async || count_restored_requests(&federation) == 1).await;
    let alice = federation.open_client("alice").await;
    let _timeline = alice.stream_timeline(None);
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
    assert_eq!(list_failures(&alice).await, []);
}

#[tokio::test]
async fn restored_requester_resumes_no_repair_that_has_ended() {
    let federation = TestFederation::start(2).await;
    let (_, bob) = request_lost_text(&federation).await;
    let alice = federation.open_client("alice").await;
    let _timeline = alice.stream_timeline(None);
    wait_for_texts(&bob, &["before", "between", "lost"]).await;
    drop(bob);

    let bob = federation.open_client("old backup").await;
    read_entries(&bob).await;
    bob.clone().close().await.unwrap();
    send_text(&bob, alice.account(), "follows any request").await;
    assert_eq!(count_restored_requests(&federation), 0);
    read_entries(&alice).await;
    alice.clone().close().await.unwrap();
    let is_resend = |kind: &EntryKind| matches!(kind, EntryKind::Resent { .. });
    assert_eq!(read_entries(&alice).await.into_iter().filter(is_resend).count(), 1);
    assert_eq!(list_failures(&alice).await, []);
}

#[tokio::test]
async fn restored_requester_tells_a_sender_that_has_lost_its_device_and_its_timeline() {
    let federation = TestFederation::start(2).await;
    let (key, bob) = restore_after_request(&federation).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let export = federation.open_client("alice").await.export_key("secret").await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(1).url);
    let recovery = Client::recover_from_key(path, &export, "secret", url, None, &drop);
    let laptop = apply_timeout(recovery).await.unwrap();
    for client in [&bob, &laptop] {
        assert_eq!(wait_for_repair_failure(client).await, (key, RepairFailure::SenderGone));
    }
}
