//! Sending and receiving through the library.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use vireo_client::{
    AccountId, Client, Draft, EntryKind, ErrorCode, ExpiryReason, MAX_CONTENT_BYTES, MessageStatus,
};
use vireo_faults::Fault;

use super::{assert_conversation, read_entries, read_texts, send_text};
use crate::support::{TIMEOUT, TestFederation, apply_timeout, generate_texts, wait_until};

#[tokio::test]
async fn simultaneous_streams_stay_ordered_and_readable_while_both_sides_move() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 1).await);
    let texts = generate_texts("message", 5000);
    let stream_texts = async |sender: &Client, recipient: &Client, relay_index| {
        let _timeline = sender.stream_timeline(None);
        let drafts = texts.iter().map(|text| Draft::new(recipient.account(), text.clone()));
        let last = sender.enqueue(drafts.collect()).await.unwrap().pop().unwrap();
        federation.move_client(sender, relay_index).await;
        let key = last.wait_until_saved().await.unwrap().key;
        assert_eq!(sender.wait_for_outcome(key).await, Ok(MessageStatus::Delivered));
        assert_eq!(read_texts(recipient).await, texts);
    };
    apply_timeout(async {
        tokio::join!(stream_texts(&alice, &bob, 2), stream_texts(&bob, &alice, 0))
    })
    .await;
    assert_conversation(&alice, &bob, "after the moves").await;
}

#[tokio::test]
async fn conversation_continues_after_thousands_of_expired_messages() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.delivery_window = Duration::from_secs(10)
    })
    .await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 1).await);
    assert_conversation(&alice, &bob, "before").await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let mut outgoing = alice.enqueue(vec![Draft::new(bob.account(), "lost"); 4500]).await.unwrap();
    let key = apply_timeout(outgoing.pop().unwrap().wait_until_saved()).await.unwrap().key;
    wait_until(async || alice.get_status(key).await.unwrap() != MessageStatus::Pending).await;
    federation.remove_fault(outage).await.unwrap();

    assert_conversation(&alice, &bob, "after").await;
    assert_eq!(read_texts(&bob).await, ["before", "after"]);
    let entries = read_entries(&alice).await;
    assert_eq!(
        entries.iter().filter(|kind| matches!(kind, EntryKind::Expired { .. })).count(),
        4500
    );
}

#[tokio::test]
async fn each_of_many_recipients_has_its_own_outcome() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await;
    let (bob, blocker, closed) = tokio::join!(
        federation.create_client("bob", 1),
        federation.create_client("blocker", 1),
        federation.create_client("closed", 0)
    );
    blocker.set_blocked(alice.account(), true).await.unwrap();
    closed.close_account().await.unwrap();
    let recipients =
        [bob.account(), alice.account(), blocker.account(), closed.account(), AccountId([9; 32])];
    let text = "x".repeat(MAX_CONTENT_BYTES);
    for _ in 0..2 {
        let mut outcomes = Vec::new();
        for saved in
            apply_timeout(alice.send_to_many(&recipients, text.clone(), Some("key"))).await.unwrap()
        {
            outcomes.push(apply_timeout(alice.wait_for_outcome(saved.unwrap().key)).await.unwrap());
        }
        let reasons = [
            ExpiryReason::SenderBlocked,
            ExpiryReason::AccountClosed,
            ExpiryReason::AccountNotFound,
        ];
        assert_eq!(
            outcomes,
            [&[MessageStatus::Delivered; 2][..], &reasons.map(MessageStatus::Expired)].concat()
        );
    }
    assert!(read_texts(&bob).await == [&*text] && read_texts(&alice).await == [&*text]);
    blocker.set_blocked(alice.account(), false).await.unwrap();
    assert_conversation(&alice, &blocker, "unblocked").await;
    let refusal = apply_timeout(closed.send(Draft::new(bob.account(), "text"))).await.unwrap_err();
    assert!(refusal.is_refusal(ErrorCode::AccountClosed), "{refusal}");
}

#[tokio::test]
async fn message_without_keys_waits_in_the_outbox_and_delays_no_other_recipient() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 1).await);
    let carol = federation.create_client("carol", 0).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    alice.enqueue(vec![Draft::new(bob.account(), "first")]).await.unwrap();
    assert_conversation(&alice, &carol, "not delayed").await;
    drop(alice);
    federation.remove_fault(outage).await.unwrap();

    let alice = Client::open(federation.get_profile_path("alice")).await.unwrap();
    send_text(&alice, bob.account(), "second").await;
    assert_eq!(read_texts(&bob).await, ["first", "second"]);
}

#[tokio::test]
async fn exhausted_prekeys_fall_back_and_are_refilled() {
    let federation = TestFederation::start(1).await;
    let bob = federation.create_client("bob", 0).await;
    let (account, prekey_count) = (bob.account(), bob.get_account().await.unwrap().prekey_count);
    let query = vireo_protocol::KeyQuery { account, claim_devices: vec![bob.device()] };
    drop(bob);
    let claimant = federation.create_account(0).await;
    while claimant
        .session
        .get_keys(query.clone())
        .await
        .unwrap()
        .prekeys
        .iter()
        .any(|prekey| !prekey.fallback)
    {}
    for name in ["alice", "carol"] {
        send_text(&federation.create_client(name, 0).await, account, name).await;
    }

    let bob = Client::open(federation.get_profile_path("bob")).await.unwrap();
    assert_eq!(read_texts(&bob).await, ["alice", "carol"]);
    wait_until(async || bob.get_account().await.unwrap().prekey_count == prekey_count).await;
}

#[tokio::test]
async fn conversations_resume_after_recovery_from_an_unreachable_home() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.lease_period = Duration::from_secs(5))
            .await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 1).await);
    let carol = federation.create_client("carol", 1).await;
    assert_conversation(&alice, &bob, "before").await;
    assert_conversation(&alice, &carol, "before").await;
    let export = carol.export_key("passphrase").await.unwrap();
    drop(bob);
    let bob = Client::open(federation.get_profile_path("bob")).await.unwrap();
    // This sender stays offline, so only the archive has its message.
    send_text(&federation.create_client("dave", 0).await, bob.account(), "unread").await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;

    let url = &federation.get_relay(0).url;
    let path = federation.get_profile_path("new carol");
    let (route, carol) = tokio::join!(
        apply_timeout(bob.recover_at(url, None, &drop)),
        apply_timeout(Client::recover_from_key(path, &export, "passphrase", url, None, &drop))
    );
    assert_eq!(route.unwrap().incarnation, 2);
    assert_conversation(&alice, &bob, "after").await;
    assert_conversation(&carol.unwrap(), &alice, "from a new device").await;
    let mut entries = read_entries(&bob).await;
    entries.retain(|entry| *entry != EntryKind::Control);
    assert!(
        matches!(
            entries[..],
            [EntryKind::Message { .. }, EntryKind::Reset, EntryKind::Message { .. }]
        ),
        "{entries:?}"
    );

    federation.remove_fault(outage).await.unwrap();
    federation.get_node(1).wait_until_ready(TIMEOUT).await.unwrap();
    for expected_count in [1, 0] {
        assert_eq!(bob.fetch_archive(&federation.get_relay(1).url).await, Ok(expected_count));
    }
    // A reader whose cursor has passed "after" still gets the message.
    assert_eq!(read_texts(&bob).await, ["before", "after", "unread"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_sends_keep_the_order_of_their_calls() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    let texts = generate_texts("message", 5000);
    let sends = stream::iter(&texts).map(|text| send_text(&alice, alice.account(), text));
    assert!(
        sends.buffer_unordered(4096).all(async |status| status == MessageStatus::Delivered).await
    );
    assert!(read_texts(&alice).await == texts);
}
