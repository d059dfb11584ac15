//! What the sender's devices report after a restore, an early exit or a long absence.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use vireo_client::{Client, Draft, EntryKind, ExpiryReason, MessageStatus};
use vireo_faults::Fault;

use super::account_state::destroy_home;
use super::devices::link_device;
use super::repair::{start_conversation, wait_for_texts};
use super::restored_sender::flush_own_notices;
use super::{read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

pub(super) const BLOCKED: MessageStatus = MessageStatus::Expired(ExpiryReason::SenderBlocked);

pub(super) async fn send_draft(sender: &Client, draft: Draft) -> MessageStatus {
    let saved = apply_timeout(sender.send(draft)).await.unwrap();
    apply_timeout(sender.wait_for_outcome(saved.key)).await.unwrap()
}

#[tokio::test]
async fn failure_of_an_inherited_message_is_unknown_only_after_a_restore() {
    for (has_other_device, is_restored) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let federation = TestFederation::start(2).await;
        let (alice, bob) = start_conversation(&federation).await;
        if has_other_device {
            link_device(&federation, &alice, "laptop", false).await;
        }
        alice.close().await.unwrap();
        let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
        let alice = federation.open_client("alice").await;
        alice.enqueue(vec![Draft::new(bob.account(), "text")]).await.unwrap();
        federation.back_up_profile("alice", "backup");
        let original = is_restored.then_some(alice);
        federation.remove_fault(outage).await.unwrap();
        if let Some(original) = original {
            wait_for_texts(&bob, &["before", "text"]).await;
            original.close().await.unwrap();
        }
        let account = federation.load_keys("alice").0;
        bob.set_blocked(account, true).await.unwrap();

        let alice = federation.open_client("backup").await;
        assert_eq!(send_text(&alice, bob.account(), "new").await, BLOCKED);
        let key = alice.read_conversation(bob.account(), None, 2).await.unwrap()[1].key;
        let expected = if is_restored { MessageStatus::Unknown } else { BLOCKED };
        let status = apply_timeout(alice.wait_for_outcome(key)).await;
        assert_eq!(status, Ok(expected), "has_other_device is {has_other_device}");
        let unknown_entry = EntryKind::Unknown { recipient: bob.account(), key };
        assert_eq!(read_entries(&alice).await.contains(&unknown_entry), is_restored);
    }
}

#[tokio::test]
async fn repetition_of_a_forgotten_idempotency_key_is_not_expired() {
    for (has_other_device, is_restored) in [(false, true), (true, true), (true, false)] {
        let federation = TestFederation::start(2).await;
        let (alice, bob) = start_conversation(&federation).await;
        let laptop = match has_other_device {
            true => Some(link_device(&federation, &alice, "laptop", false).await),
            false => None,
        };
        federation.back_up_profile("alice", "backup");
        let draft = Draft::new(bob.account(), "text").with_key("key");
        // Another device raises the home's highest key too.
        let sender = laptop.as_ref().filter(|_| !is_restored).unwrap_or(&alice);
        assert_eq!(send_draft(sender, draft.clone()).await, MessageStatus::Delivered);
        bob.set_blocked(alice.account(), true).await.unwrap();
        drop(alice);

        let alice = federation.open_client(if is_restored { "backup" } else { "alice" }).await;
        flush_own_notices(&alice).await;
        let expected = if is_restored { MessageStatus::Unknown } else { BLOCKED };
        assert_eq!(
            send_draft(&alice, draft).await,
            expected,
            "has_other_device is {has_other_device}"
        );
        assert_eq!(send_text(&alice, bob.account(), "no key").await, BLOCKED);
    }
}

#[tokio::test]
async fn repetition_of_a_forgotten_idempotency_key_is_not_expired_after_a_recovery() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("bob", "backup");
    let draft = Draft::new(alice.account(), "text").with_key("key");
    assert_eq!(send_draft(&bob, draft.clone()).await, MessageStatus::Delivered);
    alice.set_blocked(bob.account(), true).await.unwrap();
    drop(bob);
    destroy_home(&federation).await;

    let bob = federation.open_client("backup").await;
    apply_timeout(bob.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    assert_eq!(send_draft(&bob, draft).await, MessageStatus::Unknown);
    assert_eq!(send_text(&bob, alice.account(), "no key").await, BLOCKED);

    let laptop = link_device(&federation, &bob, "laptop", false).await;
    let draft = Draft::new(alice.account(), "text").with_key("key of a later device");
    assert_eq!(send_draft(&laptop, draft).await, BLOCKED);
}

/// The copies are older than the delivery window, or the device has made none because it was the only one.
#[tokio::test]
async fn forgotten_idempotency_key_is_detected_in_the_unread_timeline() {
    let window = Duration::from_secs(8);
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.delivery_window = window;
        spec.cluster.disable_mirrors();
    })
    .await;
    let bob = federation.create_client("bob", 1).await;
    let cases = [(false, true), (false, false), (true, true), (true, false)];
    join_all(cases.map(async |(is_imported, is_restored)| {
        let [name, backup, laptop] =
            ["phone", "backup", "laptop"].map(|name| format!("{name} {is_imported} {is_restored}"));
        let phone = federation.create_client(&name, 0).await;
        let export = match is_imported {
            true => Some(phone.export_key("secret").await.unwrap()),
            false => link_device(&federation, &phone, &laptop, false).map(|_| None).await,
        };
        apply_timeout(phone.synchronize()).await.unwrap();
        phone.close().await.unwrap();
        federation.back_up_profile(&name, &backup);
        let (phone, draft) =
            (federation.open_client(&name).await, Draft::new(bob.account(), "text"));
        let status = send_draft(&phone, draft.clone().with_key("key")).await;
        assert_eq!(status, MessageStatus::Delivered);
        bob.set_blocked(phone.account(), true).await.unwrap();
        phone.close().await.unwrap();
        if let Some(export) = export {
            let import =
                Client::import_key(federation.get_profile_path(&laptop), &export, "secret");
            flush_own_notices(&apply_timeout(import).await.unwrap()).await;
        }
        tokio::time::sleep(window).await;

        let (name, key, expected) = match is_restored {
            true => (backup, "key", MessageStatus::Unknown),
            false => (name, "new key", BLOCKED),
        };
        let status = send_draft(&federation.open_client(&name).await, draft.with_key(key)).await;
        assert_eq!(status, expected, "{name}");
    }))
    .await;
}

#[tokio::test]
async fn alias_of_a_forgotten_idempotency_key_is_shown_once_from_an_upgraded_device() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    drop(alice);
    federation.edit_profile("alice", "DELETE FROM properties WHERE name = 'shared_alias_ids'");
    let account = bob.account();
    let keys = [
        format!("key/{account}"),
        "key".to_owned(),
        format!("key/{account}/0"),
        "other".to_owned(),
    ];
    for (index, key) in keys.into_iter().enumerate() {
        let name = format!("backup {index}");
        federation.back_up_profile("alice", &name);
        let draft = Draft::new(account, "text").with_key(key);
        let alice = federation.open_client(&name).await;
        assert_eq!(send_draft(&alice, draft).await, MessageStatus::Delivered);
        let expected_count = if index < 3 { 1 } else { 2 };
        assert_eq!(read_texts(&bob).await, vec!["text"; expected_count], "key {index}");
    }
}

/// A message expires while its device lacks the home's answer, and another device recovers the account.
async fn assert_expired_message_is_not_resent(is_home_lost: bool) {
    let federation = TestFederation::start(2).await;
    let (bob, phone) =
        tokio::join!(federation.create_client("bob", 0), federation.create_client("phone", 1));
    let laptop = link_device(&federation, &phone, "laptop", true).await;
    let account = phone.account();
    bob.set_blocked(account, true).await.unwrap();
    let sql = "CREATE TRIGGER fail BEFORE DELETE ON outbox_sealed
               WHEN old.key IN (SELECT key FROM sent) BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("phone", sql);
    let key = apply_timeout(phone.send(Draft::new(bob.account(), "expired"))).await.unwrap().key;
    drop(phone);
    let count_expiries = async |client: &Client| {
        let is_expiry = |kind: &EntryKind| matches!(kind, EntryKind::Expired { key: failed, .. } if *failed == key);
        read_entries(client).await.into_iter().filter(is_expiry).count()
    };
    wait_until(async || count_expiries(&laptop).await == 1).await;
    bob.set_blocked(account, false).await.unwrap();
    if is_home_lost {
        destroy_home(&federation).await;
    }
    apply_timeout(laptop.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    federation.edit_profile("phone", "DROP TRIGGER fail");

    let phone = federation.open_client("phone").await;
    send_text(&phone, bob.account(), "after").await;
    let texts = read_texts(&bob).await;
    assert!(texts.ends_with(&["after".to_owned()]), "{texts:?}");
    assert!(!texts.contains(&"expired".to_owned()), "an expired message is shown");
    flush_own_notices(&phone).await;
    assert_eq!([count_expiries(&phone).await, count_expiries(&laptop).await], [1, 1]);
}

#[tokio::test]
async fn message_that_has_expired_at_the_former_home_is_not_resent() {
    assert_expired_message_is_not_resent(false).await;
}

#[tokio::test]
#[should_panic(expected = "an expired message is shown")]
async fn message_that_has_expired_at_a_lost_home_is_not_resent() {
    assert_expired_message_is_not_resent(true).await;
}

#[tokio::test]
async fn dropped_outcomes_are_derived_from_an_unread_timeline() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.delivery_window = Duration::from_secs(8);
        spec.cluster.disable_mirrors();
    })
    .await;
    let (alice, bob) = start_conversation(&federation).await;
    let (account, cursor) = (alice.account(), alice.synchronize().await.unwrap());
    drop(alice);
    // The profile stores no outcome, like that of a process that exits after `send`.
    let sql = "CREATE TRIGGER pending BEFORE UPDATE OF status ON sent
               BEGIN SELECT raise(IGNORE); END";
    federation.edit_profile("alice", sql);
    let (alice, mut outcomes) = (federation.open_client("alice").await, Vec::new());
    for expected in [MessageStatus::Delivered, BLOCKED] {
        bob.set_blocked(account, expected == BLOCKED).await.unwrap();
        let key = alice.send(Draft::new(bob.account(), "text")).await.unwrap().key;
        assert_eq!(apply_timeout(alice.wait_for_outcome(key)).await, Ok(expected));
        outcomes.push((key, expected));
    }
    drop(alice);
    let session = federation.start_device_session("alice");
    for (key, _) in &outcomes {
        wait_until(async || session.get_status(*key).await.is_err()).await;
    }
    federation.edit_profile("alice", "DROP TRIGGER pending");

    let alice = federation.open_client("alice").await;
    for (key, expected) in outcomes {
        assert_eq!(apply_timeout(alice.wait_for_outcome(key)).await, Ok(expected));
    }
    assert_eq!(alice.get_history_cursor().await, Ok(cursor));
}
