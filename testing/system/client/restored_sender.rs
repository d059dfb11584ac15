//! A sender that is restored to before a message reports what it has lost, and nothing else.

use vireo_client::{Client, Draft, RepairFailure};

use super::conversation::{count_gaps, list_texts};
use super::devices::{import_device, link_device};
use super::receipts::list_failures;
use super::repair::{start_conversation, wait_for_repair_failure, wait_for_texts};
use super::{assert_conversation, read_entries, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Returns once the timeline has every notice that `client` has queued for its own account.
pub(super) async fn flush_own_notices(client: &Client) {
    send_text(client, client.account(), "follows the notices").await;
}

#[tokio::test]
async fn replayed_request_is_reported_only_if_its_resend_was_not_saved() {
    for is_saved in [true, false] {
        let federation = TestFederation::start(1).await;
        let (alice, phone) = tokio::join!(
            federation.create_client("alice", 0),
            federation.create_client("phone", 0)
        );
        let tablet = link_device(&federation, &alice, "tablet", false).await;
        federation.back_up_profile("alice", "alice backup");
        send_text(&alice, phone.account(), "text").await;
        let sql = format!(
            "CREATE TRIGGER discard BEFORE INSERT ON outbox_queued WHEN NOT {is_saved}
             AND new.content = CAST('text' AS BLOB) BEGIN SELECT raise(IGNORE); END"
        );
        federation.edit_profile("alice", &sql);
        let laptop = import_device(&federation, &phone, "laptop").await;
        read_entries(&laptop).await;
        let is_resend = |kind: &_| matches!(kind, vireo_client::EntryKind::Resent { .. });
        wait_until(async || read_entries(&alice).await.iter().any(is_resend)).await;
        if is_saved {
            wait_for_texts(&laptop, &["text"]).await;
        }
        drop(alice);

        let alice = federation.open_client("alice backup").await;
        read_entries(&alice).await;
        if is_saved {
            send_text(&alice, laptop.account(), "follows the offer").await;
            read_entries(&laptop).await;
            send_text(&laptop, alice.account(), "follows the answer").await;
            assert_eq!(list_failures(&alice).await, []);
            flush_own_notices(&alice).await;
            assert_eq!(list_failures(&tablet).await, []);
        } else {
            for client in [&alice, &tablet, &laptop] {
                assert_eq!(wait_for_repair_failure(client).await.1, RepairFailure::NotStored);
            }
        }
    }
}

#[tokio::test]
async fn only_device_reports_its_forgotten_messages_once() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("alice", "alice backup");
    send_text(&alice, bob.account(), "forgotten").await;
    drop(alice);
    for (name, expected) in [("alice", 0), ("alice backup", 1), ("alice backup", 1)] {
        let alice = federation.open_client(name).await;
        // This key exceeds the forgotten one.
        send_text(&alice, bob.account(), "later").await;
        flush_own_notices(&alice).await;
        assert_eq!(count_gaps(&alice, alice.device()).await, expected, "{name}");
    }
}

#[tokio::test]
async fn former_only_device_reports_what_it_had_sent_before_a_link() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    federation.back_up_profile("alice", "alice backup");
    send_text(&alice, bob.account(), "forgotten").await;
    // An outcome that is stored after the link would be copied.
    alice.refresh_outcomes().await.unwrap();
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    flush_own_notices(&alice).await;
    for client in [&alice, &laptop] {
        assert_eq!(count_gaps(client, alice.device()).await, 0);
    }
    drop(alice);
    let alice = federation.open_client("alice backup").await;
    assert_eq!(count_gaps(&alice, alice.device()).await, 1);
}

#[tokio::test]
async fn restored_only_device_reports_a_request_of_a_recipient_that_it_has_forgotten() {
    for has_sent_since in [false, true] {
        let federation = TestFederation::start(1).await;
        let (alice, phone) = (
            federation.create_client("alice", 0).await,
            federation.create_client("phone", 0).await,
        );
        federation.back_up_profile("alice", "alice backup");
        send_text(&alice, phone.account(), "forgotten").await;
        drop(alice);
        if has_sent_since {
            flush_own_notices(&federation.open_client("alice backup").await).await;
        }
        let laptop = import_device(&federation, &phone, "laptop").await;
        read_entries(&laptop).await;
        flush_own_notices(&laptop).await;

        let alice = federation.open_client("alice backup").await;
        assert_eq!(wait_for_repair_failure(&alice).await.1, RepairFailure::NotStored);
    }
}

#[tokio::test]
async fn former_only_device_reports_what_it_had_sent_before_an_import() {
    let federation = TestFederation::start(2).await;
    let bob = federation.create_client("bob", 1).await;
    for (is_restored, sends_first) in [(true, false), (true, true), (false, false), (false, true)] {
        let [name, backup, laptop] =
            ["phone", "backup", "laptop"].map(|name| format!("{name} {is_restored} {sends_first}"));
        let phone = federation.create_client(&name, 0).await;
        let export = phone.export_key("p").await.unwrap();
        federation.back_up_profile(&name, &backup);
        send_text(&phone, bob.account(), "after the backup").await;
        drop(phone);
        let import = Client::import_key(federation.get_profile_path(&laptop), &export, "p");
        let laptop = apply_timeout(import).await.unwrap();
        flush_own_notices(&laptop).await;

        let phone = federation.open_client(if is_restored { &backup } else { &name }).await;
        if sends_first {
            // This key exceeds the forgotten one.
            send_text(&phone, bob.account(), "later").await;
        }
        assert_eq!(count_gaps(&phone, phone.device()).await, usize::from(is_restored), "{name}");
        assert_eq!(count_gaps(&laptop, phone.device()).await, 0, "{name}");
    }
}

#[tokio::test]
async fn message_that_is_saved_just_before_a_kill_and_a_restore_is_copied_or_reported() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    let tablet = link_device(&federation, &alice, "tablet", false).await;
    federation.back_up_profile("alice", "alice backup");
    let sql = "CREATE TRIGGER fail BEFORE DELETE ON outbox_sealed BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("alice", sql);
    apply_timeout(alice.send(Draft::new(bob.account(), "text"))).await.unwrap();
    drop(alice);
    wait_for_texts(&bob, &["text"]).await;

    let alice = federation.open_client("alice backup").await;
    flush_own_notices(&alice).await;
    for client in [&alice, &tablet] {
        let is_reported = count_gaps(client, alice.device()).await > 0;
        assert!(
            is_reported || list_texts(client, bob.account()).await == ["text"],
            "no copy and no entry"
        );
    }
}

#[tokio::test]
async fn restored_reader_does_not_show_the_repetition_of_a_message_that_its_device_has_shown() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    federation.back_up_profile("alice", "alice backup");
    federation.back_up_profile("bob", "bob backup");
    // The ratchet step of the answer makes the next message unreadable for Bob's backup.
    assert_conversation(&alice, &bob, "question").await;
    let draft = Draft::new(bob.account(), "text").with_key("key");
    apply_timeout(alice.send(draft.clone())).await.unwrap();
    wait_for_texts(&bob, &["question", "text"]).await;
    apply_timeout(bob.synchronize()).await.unwrap();
    drop((alice, bob));

    let bob = federation.open_client("bob backup").await;
    apply_timeout(bob.synchronize()).await.unwrap();
    let alice = federation.open_client("alice backup").await;
    apply_timeout(alice.send(draft)).await.unwrap();
    let _timeline = alice.stream_timeline(None);
    send_text(&alice, bob.account(), "last").await;
    wait_for_texts(&bob, &["question", "last"]).await;
}
