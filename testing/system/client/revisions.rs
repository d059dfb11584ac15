//! Message ids, edits, deletions, and disappearing and silent messages, on every device of both accounts.

use std::time::Duration;

use axum::http::StatusCode;
use vireo_client::{Client, Draft, EntryKind, Error, MessageId, Scope};

use super::account_state::destroy_relay;
use super::archives::start_federation;
use super::conversation::list_texts;
use super::devices::link_device;
use super::erasure::scan_profile;
use super::outbox::leave_sealed_text;
use super::repair::{send_unreadable_text, start_conversation};
use super::{assert_conversation, read_entries, read_texts};
use crate::support::{TestFederation, apply_timeout, wait_until};
use crate::web_push::PushService;

const NAMES: [&str; 4] = ["alice", "alice laptop", "bob", "bob laptop"];

/// Returns the clients of [`NAMES`].
async fn start_devices(federation: &TestFederation) -> [Client; 4] {
    let (alice, bob) = start_conversation(federation).await;
    let alice_laptop = link_device(federation, &alice, NAMES[1], false).await;
    let bob_laptop = link_device(federation, &bob, NAMES[3], false).await;
    assert_conversation(&alice, &bob, "linked").await;
    [alice, alice_laptop, bob, bob_laptop]
}

async fn deliver_draft(sender: &Client, draft: Draft) -> MessageId {
    let saved = apply_timeout(sender.send(draft)).await.unwrap();
    apply_timeout(sender.wait_for_outcome(saved.key)).await.unwrap();
    saved.id
}

async fn wait_for_content(client: &Client, id: MessageId, expected: Option<&str>) {
    wait_until(async || {
        client.synchronize().await.unwrap();
        let message = client.read_messages(vec![id]).await.unwrap().remove(0);
        message.map(|message| message.content).as_deref() == expected.map(str::as_bytes)
    })
    .await;
}

async fn wait_for_plaintexts(federation: &TestFederation, name: &str, expected: &[usize]) {
    wait_until(async || scan_profile(&federation.get_profile_path(name)).1.iter().eq(expected))
        .await;
}

#[tokio::test]
async fn another_device_of_the_author_edits_and_deletes_for_everyone() {
    let federation = TestFederation::start(2).await;
    let devices = start_devices(&federation).await;
    let [alice, alice_laptop, bob, _] = &devices;
    let large_text = "secret#0001;".repeat(10_000);
    let id = deliver_draft(alice, Draft::new(bob.account(), large_text.clone())).await;
    deliver_draft(alice, Draft::new(bob.account(), "secret#0009;")).await;
    for client in &devices {
        wait_for_content(client, id, Some(&large_text)).await;
    }
    let has_sent_entry = |kind: &EntryKind| matches!(kind, EntryKind::Sent { device, messages } if *device == alice.device() && messages.iter().any(|sent| (sent.id, sent.recipient) == (id, bob.account().into())));
    assert_eq!(
        read_entries(alice_laptop).await.iter().filter(|kind| has_sent_entry(kind)).count(),
        1
    );
    let error = bob.edit_message(id, "forged").await.unwrap_err();
    assert!(error.to_string().contains("only its author"), "{error}");

    for (editor, text) in [(alice, "secret#0003;"), (alice_laptop, "secret#0002;")] {
        apply_timeout(editor.edit_message(id, text)).await.unwrap();
        for client in &devices {
            wait_for_content(client, id, Some(text)).await;
        }
    }
    assert!(
        list_texts(alice, bob.account())
            .await
            .ends_with(&["secret#0002;".into(), "secret#0009;".into()])
    );
    for _ in 0..2 {
        apply_timeout(alice_laptop.delete_message(id, Scope::Everyone)).await.unwrap();
    }
    assert!(scan_profile(&federation.get_profile_path(NAMES[1])).1.iter().all(|index| *index == 9));
    for (name, client) in NAMES.iter().zip(&devices) {
        wait_for_content(client, id, None).await;
        wait_for_plaintexts(&federation, name, &[9]).await;
        let is_deletion = |kind: &&_| matches!(kind, EntryKind::Deleted { id: deleted, is_for_everyone: true, .. } if *deleted == id);
        wait_until(async || read_entries(client).await.iter().filter(is_deletion).count() == 1)
            .await;
    }
    let error = alice.edit_message(id, "late").await.unwrap_err();
    assert!(error.to_string().contains("has been deleted"), "{error}");
}

#[tokio::test]
async fn narrower_scopes_leave_the_other_devices_unchanged() {
    let federation = TestFederation::start(2).await;
    let devices = start_devices(&federation).await;
    let [alice, _, bob, _] = &devices;
    let steps = [
        (alice, Scope::Device),
        (alice, Scope::Account),
        (bob, Scope::Device),
        (bob, Scope::Account),
    ];
    for (index, (deleter, scope)) in steps.into_iter().enumerate() {
        let text = format!("secret#{index:04};");
        let id = deliver_draft(alice, Draft::new(bob.account(), text.clone())).await;
        for client in &devices {
            wait_for_content(client, id, Some(&text)).await;
        }
        apply_timeout(deleter.delete_message(id, scope)).await.unwrap();
    }
    assert_conversation(alice, bob, "after").await;
    let expected: [&[usize]; 4] = [&[2, 3], &[0, 2, 3], &[0, 1], &[0, 1, 2]];
    for ((name, client), indexes) in NAMES.iter().zip(&devices).zip(expected) {
        client.synchronize().await.unwrap();
        wait_for_plaintexts(&federation, name, indexes).await;
    }
}

#[tokio::test]
async fn disappearing_message_leaves_open_closed_and_restored_profiles() {
    let federation = TestFederation::start(2).await;
    let [alice, alice_laptop, bob, bob_laptop] = start_devices(&federation).await;
    drop(bob_laptop);
    let kept = Draft::new(bob.account(), "secret#0009;").with_lifetime(Duration::from_hours(1));
    let kept_id = deliver_draft(&alice, kept).await;
    let draft = Draft::new(bob.account(), "secret#0001;").with_lifetime(Duration::from_secs(3));
    let id = deliver_draft(&alice, draft).await;
    bob.synchronize().await.unwrap();
    federation.back_up_profile("bob", "bob backup");
    wait_for_content(&alice_laptop, kept_id, Some("secret#0009;")).await;
    // No call is needed.
    for name in &NAMES[..3] {
        wait_for_plaintexts(&federation, name, &[9]).await;
    }
    let bob_laptop = federation.open_client(NAMES[3]).await;
    let entries = read_entries(&bob_laptop).await;
    assert!(
        entries
            .iter()
            .any(|kind| matches!(kind, EntryKind::Erased { id: erased, .. } if *erased == id)),
        "{entries:?}"
    );
    wait_for_plaintexts(&federation, NAMES[3], &[9]).await;
    drop(bob);
    destroy_relay(&federation, 1).await;
    let offline = federation.open_client("bob backup").await;
    assert_eq!(list_texts(&offline, alice.account()).await.last().unwrap(), "secret#0009;");
    wait_for_plaintexts(&federation, "bob backup", &[9]).await;
}

#[tokio::test]
async fn deletion_ends_a_pending_repair_and_no_resend_follows() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let account = bob.account();
    drop(send_unreadable_text(&federation, &alice, bob).await);
    let lost = alice.read_conversation(account, None, 1).await.unwrap().remove(0);
    apply_timeout(alice.delete_message(lost.id, Scope::Everyone)).await.unwrap();
    let bob = federation.open_client("bob backup").await;
    let is_deletion =
        |kind: &_| matches!(kind, EntryKind::Deleted { key, .. } if *key == Some(lost.key));
    wait_until(async || read_entries(&bob).await.iter().any(is_deletion)).await;
    let id = deliver_draft(&alice, Draft::new(account, "after")).await;
    wait_for_content(&bob, id, Some("after")).await;
    assert!(!list_texts(&bob, alice.account()).await.contains(&"lost".to_owned()));
    let entries = read_entries(&bob).await;
    assert!(
        !entries
            .iter()
            .any(|kind| matches!(kind, EntryKind::RepairFailed { key, .. } if *key == lost.key))
    );
}

#[tokio::test]
async fn deletion_is_repeated_after_a_recovery_of_the_recipient() {
    let federation = start_federation(3).await;
    let (alice, bob) = start_conversation(&federation).await;
    let id = deliver_draft(&alice, Draft::new(bob.account(), "secret#0001;")).await;
    wait_for_content(&bob, id, Some("secret#0001;")).await;
    drop(bob);
    apply_timeout(alice.delete_message(id, Scope::Everyone)).await.unwrap();
    wait_until(async || alice.get_account().await.unwrap().pending_message_count == 0).await;
    destroy_relay(&federation, 1).await;
    let bob = federation.open_client("bob").await;
    apply_timeout(bob.recover_at(&federation.get_relay(2).url, None, &drop)).await.unwrap();
    wait_until(async || {
        alice.refresh_outcomes().await.unwrap();
        read_texts(&bob).await == ["before"]
    })
    .await;
    wait_for_plaintexts(&federation, "bob", &[]).await;
}

#[tokio::test]
async fn offline_edit_applies_at_once_and_an_offline_deletion_cancels_a_queued_message() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let outage = leave_sealed_text(&federation, &alice, bob.account(), "secret#0001;").await;
    drop(alice);
    let alice = federation.open_client("alice").await;
    let drafts = ["secret#0002;", "original"]
        .map(|text| Draft::new(bob.account(), text).with_key(text.len().to_string()));
    let outgoing = alice.enqueue(drafts.to_vec()).await.unwrap();
    let page = alice.read_conversation(bob.account(), None, 3).await.unwrap();
    assert_eq!(outgoing[1].get_message_id(), Some(page[0].id));
    let ids = [page[0].id, page[1].id, page[2].id];
    let offline = alice.clone();
    let changes = tokio::spawn(async move {
        tokio::try_join!(
            offline.edit_message(ids[0], "edited"),
            offline.delete_message(ids[1], Scope::Everyone),
            offline.delete_message(ids[2], Scope::Everyone)
        )
    });
    wait_until(async || list_texts(&alice, bob.account()).await == ["before", "before", "edited"])
        .await;
    wait_for_plaintexts(&federation, "alice", &[]).await;
    federation.remove_fault(outage).await.unwrap();
    apply_timeout(changes).await.unwrap().unwrap();
    assert_eq!(apply_timeout(alice.send(drafts[0].clone())).await, Err(Error::Cancelled));
    assert_eq!(apply_timeout(alice.send(drafts[1].clone())).await.unwrap().id, ids[0]);
    assert_conversation(&alice, &bob, "after").await;
    assert_eq!(read_texts(&bob).await, ["before", "original", "after"]);
    wait_for_content(&bob, ids[0], Some("edited")).await;
}

#[tokio::test]
async fn silent_message_wakes_no_device_and_is_not_unread() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let carol = federation.create_client("carol", 1).await;
    let mut services = [
        PushService::listen(StatusCode::CREATED).await,
        PushService::listen(StatusCode::CREATED).await,
    ];
    let accounts = [bob.account(), carol.account()];
    for (client, service) in [bob, carol].into_iter().zip(&services) {
        client.set_push_subscription(Some(service.to_subscription())).await.unwrap();
        client.close().await.unwrap();
    }
    deliver_draft(&alice, Draft::new(accounts[0], "receipt").silent()).await;
    // Carol's second wake-up follows her first by 5 s, within which Bob's would arrive.
    for text in ["first", "second"] {
        deliver_draft(&alice, Draft::new(accounts[1], text)).await;
        services[1].receive_wake_up().await;
    }
    assert!(!services[0].has_wake_ups());

    let list_summaries = async |client: &Client| {
        client.synchronize().await.unwrap();
        let conversations = client.list_conversations().await.unwrap().into_iter();
        Vec::from_iter(
            conversations
                .map(|listed| (listed.contact, listed.last_message.content, listed.unread_count)),
        )
    };
    let expected =
        [(accounts[1].into(), "second".into(), 0), (accounts[0].into(), "before".into(), 1)];
    assert_eq!(list_summaries(&alice).await, expected);
    let bob = federation.open_client("bob").await;
    assert_eq!(list_summaries(&bob).await, [(alice.account().into(), "before".into(), 1)]);
    assert_eq!(read_texts(&bob).await, ["before", "receipt"]);
    bob.mark_read(alice.account(), None).await.unwrap();
    deliver_draft(&alice, Draft::new(accounts[0], "€".repeat(100))).await;
    assert_eq!(list_summaries(&bob).await, [(alice.account().into(), "€".repeat(85).into(), 1)]);
}
