//! Each device shows the sent and the received messages of a conversation.

use axum::http::StatusCode;
use serde_json::json;
use vireo_client::{AccountId, Client, DeviceId, Draft, EntryKind, ExpiryReason, SentStatus};
use vireo_faults::Fault;

use super::devices::{import_device, link_device};
use super::repair::start_conversation;
use super::{read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};
use crate::web_push::PushService;

const DELIVERED: Option<SentStatus> = Some(SentStatus::Delivered);

/// Returns the stored conversation with `contact`, oldest first, reading one page for each message.
pub(super) async fn list_texts(client: &Client, contact: AccountId) -> Vec<String> {
    let (mut texts, mut before) = (Vec::new(), None);
    while let Some(message) = client.read_conversation(contact, before, 1).await.unwrap().pop() {
        before = Some(message.key);
        texts.insert(0, String::from_utf8(message.content.into()).unwrap());
    }
    texts
}

/// Counts the entries that report missing messages of `sender`.
pub(super) async fn count_gaps(client: &Client, sender: DeviceId) -> usize {
    let is_gap = |kind: &EntryKind| matches!(kind, EntryKind::SentMessagesMissing { device, .. } if *device == sender);
    read_entries(client).await.into_iter().filter(is_gap).count()
}

/// Waits until the newest messages with `contact` are `expected`, reading them one page each.
async fn wait_for_newest(
    client: &Client,
    contact: AccountId,
    expected: &[(&str, Option<SentStatus>)],
) {
    wait_until(async || {
        client.synchronize().await.unwrap();
        client.refresh_outcomes().await.unwrap();
        let mut before = None;
        for (text, status) in expected {
            match &client.read_conversation(contact, before, 1).await.unwrap()[..] {
                [message] if message.content == text && message.status == *status => {
                    before = Some(message.key)
                }
                _ => return false,
            }
        }
        true
    })
    .await;
}

#[tokio::test]
async fn every_device_shows_sent_messages_with_outcomes_and_its_timeline_does_not() {
    let federation = TestFederation::start(2).await;
    let (phone, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    send_text(&phone, bob.account(), "from the phone").await;
    send_text(&bob, phone.account(), "reply").await;
    send_text(&phone, AccountId([9; 32]), "to another contact").await;
    bob.set_blocked(phone.account(), true).await.unwrap();
    send_text(&laptop, bob.account(), "from the laptop").await;

    let blocked = Some(SentStatus::Expired(ExpiryReason::SenderBlocked));
    let expected = [("from the laptop", blocked), ("reply", None), ("from the phone", DELIVERED)];
    for device in [&phone, &laptop] {
        wait_for_newest(device, bob.account(), &expected).await;
    }
    assert_eq!(read_texts(&phone).await, ["before", "reply"]);
    assert_eq!(read_texts(&laptop).await, ["reply"]);
    let entries = phone.read_history(None).await.unwrap();
    assert!(entries.iter().zip(1..).all(|(entry, position)| entry.cursor.position == position));

    let arguments = ["conversation", &bob.account().to_string(), "--limit", "2"];
    let lines = federation.run_user_command("alice", &arguments).await.expect_success();
    let fields = lines.iter().map(|line| json!([line["direction"], line["text"], line["reason"]]));
    assert_eq!(
        Vec::from_iter(fields),
        [json!(["sent", "from the laptop", "sender_blocked"]), json!(["received", "reply", null])]
    );
    phone.delete_history(phone.get_history_cursor().await.unwrap()).await.unwrap();
    assert_eq!(phone.read_conversation(bob.account(), None, 10).await.unwrap(), []);
}

#[tokio::test]
async fn restored_device_gets_the_copies_that_it_cannot_decrypt() {
    let federation = TestFederation::start(2).await;
    let (phone, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    federation.back_up_profile("laptop", "laptop backup");
    for (sender, reader, text) in [(&laptop, &phone, "first"), (&phone, &laptop, "second")] {
        send_text(sender, bob.account(), text).await;
        wait_for_newest(reader, bob.account(), &[(text, DELIVERED)]).await;
    }
    drop(laptop);
    let laptop = federation.open_client("laptop backup").await;
    wait_for_newest(&laptop, bob.account(), &[("second", DELIVERED)]).await;
}

#[tokio::test]
async fn answer_follows_its_question_although_the_clock_of_one_home_is_fast() {
    let federation = TestFederation::start(2).await;
    let _offset = federation.inject_relay_fault(Fault::ClockOffset { offset_ms: 240_000 }, 0).await;
    let (alice, bob) = start_conversation(&federation).await;
    let texts = ["question 1", "answer 1", "question 2", "answer 2"];
    let directions = [(&alice, &bob), (&bob, &alice)].into_iter().cycle();
    for (text, (sender, recipient)) in texts.into_iter().zip(directions) {
        send_text(sender, recipient.account(), text).await;
        recipient.synchronize().await.unwrap();
    }
    assert_eq!(list_texts(&alice, bob.account()).await[2..], texts);
    assert_eq!(list_texts(&bob, alice.account()).await[2..], texts);
}

#[tokio::test]
async fn messages_that_were_enqueued_offline_are_listed_as_pending() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    drop(alice);
    let alice = federation.open_client("alice").await;
    let drafts = ["first", "second"].map(|text| Draft::new(bob.account(), text));
    alice.enqueue(drafts.into()).await.unwrap();
    let expected = ["before", "before", "first", "second"];
    assert_eq!(list_texts(&alice, bob.account()).await, expected);
    let page = alice.read_conversation(bob.account(), None, 2).await.unwrap();
    assert!(page.iter().all(|message| message.status == Some(SentStatus::Pending)));
    federation.remove_fault(outage).await.unwrap();
    wait_for_newest(&alice, bob.account(), &[("second", DELIVERED)]).await;
    assert_eq!(list_texts(&alice, bob.account()).await, expected);
}

#[tokio::test]
async fn each_device_learns_the_outcome_alone_also_after_the_home_has_dropped_it() {
    let window = std::time::Duration::from_secs(8);
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.delivery_window = window;
        spec.cluster.disable_mirrors();
    })
    .await;
    let (phone, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    drop(link_device(&federation, &phone, "tablet", false).await);
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    let key = phone.send(Draft::new(bob.account(), "text")).await.unwrap().key;
    wait_for_newest(&laptop, bob.account(), &[("text", Some(SentStatus::Pending))]).await;
    drop(phone);
    federation.remove_fault(pause).await.unwrap();
    wait_for_newest(&laptop, bob.account(), &[("text", DELIVERED)]).await;

    let session = federation.start_device_session("laptop");
    wait_until(async || session.get_status(key).await.is_err()).await;
    for name in ["tablet", "alice"] {
        let device = federation.open_client(name).await;
        wait_for_newest(&device, bob.account(), &[("text", DELIVERED)]).await;
    }
}

#[tokio::test]
async fn successful_repeat_by_a_restored_device_replaces_the_failure_on_the_others() {
    let federation = TestFederation::start(2).await;
    let (phone, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    federation.back_up_profile("alice", "backup");
    let draft = Draft::new(bob.account(), "text").with_key("key");
    bob.set_blocked(phone.account(), true).await.unwrap();
    phone.send(draft.clone()).await.unwrap();
    let blocked = Some(SentStatus::Expired(ExpiryReason::SenderBlocked));
    wait_for_newest(&laptop, bob.account(), &[("text", blocked)]).await;
    bob.set_blocked(phone.account(), false).await.unwrap();
    drop(phone);

    let phone = federation.open_client("backup").await;
    phone.send(draft).await.unwrap();
    for device in [&phone, &laptop] {
        wait_for_newest(device, bob.account(), &[("text", DELIVERED)]).await;
    }
    assert!(count_gaps(&phone, phone.device()).await > 0);
    assert_eq!(count_gaps(&laptop, phone.device()).await, 0);
}

#[tokio::test]
async fn copy_of_a_sent_message_wakes_no_device_and_a_note_to_self_does() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 0).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    let subscribe = async |client: &Client| {
        let service = PushService::listen(StatusCode::CREATED).await;
        client.set_push_subscription(Some(service.to_subscription())).await.unwrap();
        service
    };
    let mut service = subscribe(&phone).await;
    send_text(&phone, bob.account(), "from the phone").await;
    wait_for_newest(&laptop, bob.account(), &[("from the phone", DELIVERED)]).await;
    // A wake-up for the copies would precede this one.
    let mut control_service = subscribe(&bob).await;
    send_text(&bob, bob.account(), "note").await;
    control_service.receive_wake_up().await;
    assert!(!service.has_wake_ups());
    send_text(&bob, phone.account(), "reply").await;
    service.receive_wake_up().await;
}

#[tokio::test]
async fn unread_copies_block_neither_sending_nor_receiving() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides = toml::toml! {
            [limits]
            max_timeline_bytes = 3_000_000
            max_outbox_bytes = 500_000
        };
    })
    .await;
    let notifier = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 0).await;
    drop(link_device(&federation, &notifier, "laptop", false).await);
    drop(notifier);
    let notifier = federation.open_client("alice").await;
    for _ in 0..20 {
        send_text(&notifier, bob.account(), &"x".repeat(240_000)).await;
        bob.synchronize().await.unwrap();
    }
    notifier.clone().close().await.unwrap();
    send_text(&bob, notifier.account(), "reply").await;

    let laptop = federation.open_client("laptop").await;
    // The reply may separate the last copy from the others.
    assert!((1..=2).contains(&count_gaps(&laptop, notifier.device()).await));
    send_text(&notifier, bob.account(), "copied").await;
    wait_for_newest(&laptop, bob.account(), &[("copied", DELIVERED)]).await;
}

#[tokio::test]
async fn imported_device_has_a_gap_only_for_messages_that_were_sent_after_its_import() {
    let federation = TestFederation::start(2).await;
    let (phone, bob) = start_conversation(&federation).await;
    // The phone does not learn of new devices, like one that does not read its timeline.
    let sql = "CREATE TRIGGER stale BEFORE UPDATE ON device_lists BEGIN SELECT raise(IGNORE); END";
    federation.edit_profile("alice", sql);
    let laptop = import_device(&federation, &phone, "laptop").await;
    // The key of the next message exceeds that of this one, whatever the phone's estimate of the time.
    send_text(&laptop, phone.account(), "note").await;
    read_entries(&phone).await;
    send_text(&phone, bob.account(), "not copied").await;
    phone.list_outbox().await.unwrap();
    federation.edit_profile("alice", "DROP TRIGGER stale");
    read_entries(&phone).await;
    wait_until(async || count_gaps(&laptop, phone.device()).await == 1).await;

    let tablet = import_device(&federation, &phone, "tablet").await;
    read_entries(&phone).await;
    send_text(&phone, bob.account(), "copied").await;
    wait_for_newest(&tablet, bob.account(), &[("copied", DELIVERED)]).await;
    assert_eq!(count_gaps(&tablet, phone.device()).await, 0);
}

#[tokio::test]
async fn device_without_a_prekey_reports_the_copy_that_only_a_lost_device_can_repeat() {
    let federation = TestFederation::start(1).await;
    let (phone, bob) =
        tokio::join!(federation.create_client("phone", 0), federation.create_client("bob", 0));
    let tablet = link_device(&federation, &phone, "tablet", false).await;
    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, phone.account(), &drop).await.unwrap();
    apply_timeout(phone.approve_link(request.code(), false)).await.unwrap();
    // Only the approving process continues the session of the link.
    drop(phone);
    let phone = federation.open_client("phone").await;
    send_text(&phone, bob.account(), "after the approval").await;
    let expected = [("after the approval", DELIVERED)];
    wait_for_newest(&tablet, bob.account(), &expected).await;
    let sender = phone.device();
    drop(phone);

    let laptop = apply_timeout(request.wait_for_approval()).await.unwrap();
    assert_eq!(count_gaps(&laptop, sender).await, 1);

    // The repetition has no key for the tablet, which lacks nothing.
    let _timeline = federation.open_client("phone").await.stream_timeline(None);
    wait_for_newest(&laptop, bob.account(), &expected).await;
    assert_eq!(count_gaps(&tablet, sender).await, 0);
}
