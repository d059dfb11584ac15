//! Each device shows the sent and the received messages of a conversation.

use serde_json::json;
use vireo_client::{AccountId, Client, ExpiryReason, SentStatus};

use super::devices::link_device;
use super::repair::start_conversation;
use super::{read_texts, send_text};
use crate::support::{TestFederation, wait_until};

const DELIVERED: Option<SentStatus> = Some(SentStatus::Delivered);

/// Waits until the newest messages with `contact` are `expected`, reading them one page each.
async fn wait_for_newest(
    client: &Client,
    contact: AccountId,
    expected: &[(&str, Option<SentStatus>)],
) {
    wait_until(async || {
        client.synchronize().await.unwrap();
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
