//! Ephemeral messages reach connected devices, and leave no trace.

use vireo_client::{Client, EphemeralStream, ErrorCode, MAX_EPHEMERAL_BYTES};
use vireo_protocol::{Ephemeral, FlowId, Timestamp};

use super::devices::link_device;
use super::processes::UserProcess;
use super::repair::start_conversation;
use super::{read_entries, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout};

async fn assert_next_message(stream: &mut EphemeralStream, sender: &Client, expected: &str) {
    let message = apply_timeout(stream.next_message()).await.unwrap();
    assert_eq!((message.sender, message.device), (sender.account(), sender.device()));
    assert_eq!(message.content, expected);
}

#[tokio::test]
async fn connected_devices_get_an_ephemeral_message_unless_its_sender_is_blocked_or_closed() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let (carol, laptop) = tokio::join!(
        federation.create_client("carol", 1),
        link_device(&federation, &bob, "laptop", false)
    );
    // A reply would add its copies to the timeline at any later time.
    send_text(&alice, bob.account(), "linked").await;
    assert_eq!(read_texts(&laptop).await.last().unwrap(), "linked");
    let (entries, recipient) = (read_entries(&bob).await, bob.account());
    let mut streams = [bob.stream_ephemerals(), laptop.stream_ephemerals()];
    let largest = "x".repeat(MAX_EPHEMERAL_BYTES);
    for (sender, text) in [(&alice, "typing"), (&carol, "same home"), (&alice, &largest)] {
        sender.send_ephemeral(recipient, text.to_owned()).await.unwrap();
        for stream in &mut streams {
            assert_next_message(stream, sender, text).await;
        }
    }
    assert!(
        alice
            .send_ephemeral(recipient, largest + "x")
            .await
            .unwrap_err()
            .is_refusal(ErrorCode::TooLarge)
    );
    assert_eq!(read_entries(&bob).await, entries);

    // Both senders have one home, so that the first message would arrive first.
    let dave = federation.create_client("dave", 0).await;
    bob.set_blocked(alice.account(), true).await.unwrap();
    alice.send_ephemeral(recipient, "blocked").await.unwrap();
    dave.send_ephemeral(recipient, "not blocked").await.unwrap();
    assert_next_message(&mut streams[0], &dave, "not blocked").await;
    apply_timeout(dave.close_account()).await.unwrap();
    assert!(
        dave.send_ephemeral(recipient, "closed")
            .await
            .unwrap_err()
            .is_refusal(ErrorCode::AccountClosed)
    );
    let error = carol.send_ephemeral(dave.account(), "to a closed account").await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::AccountNotFound), "{error}");
}

#[tokio::test]
async fn home_refuses_an_oversized_message_and_one_in_another_name() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    let (session, (.., device_key)) =
        (federation.start_device_session("alice"), federation.load_keys("alice"));
    apply_timeout(session.wait_for_login()).await.unwrap();
    for (sender, length, expected) in [
        (bob.account(), 1, ErrorCode::Unauthorized),
        (alice.account(), Ephemeral::MAX_CIPHERTEXT_BYTES + 1, ErrorCode::TooLarge),
    ] {
        let flow = FlowId { sender, device: alice.device(), recipient: bob.account() };
        let message =
            Ephemeral { flow, sent_at: Timestamp::now(), ciphertext: vec![0; length].into() };
        let error = session
            .send_ephemeral(device_key.sign(federation.client.id(), message))
            .await
            .unwrap_err();
        assert!(error.is_refusal(expected), "{error}");
    }
}

#[tokio::test]
async fn following_timeline_prints_an_ephemeral_message() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let recipient = bob.account().to_string();
    drop(bob);
    let mut process = UserProcess::start(
        &federation,
        "bob",
        &["timeline", "--follow", "--ephemeral", "--after", "1"],
    );
    federation.run_user_command("alice", &["send", &recipient, "connected"]).await.expect_success();
    assert_eq!(process.read_line().await["text"], "connected");
    federation
        .run_user_command("alice", &["send", &recipient, "typing", "--ephemeral"])
        .await
        .expect_success();
    let expected = serde_json::json!({ "kind": "ephemeral", "sender": alice.account(), "device": alice.device(), "text": "typing" });
    assert_eq!(process.read_line().await, expected);
}
