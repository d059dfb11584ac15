//! Exactly-once delivery (P1), idempotent retries (P2) and order (P3) without moves.

use std::time::Duration;

use vireo_faults::{Fault, Target};
use vireo_protocol::{ErrorCode, MessageKey, MessageStatus, Timestamp};

use crate::support::{RawSocket, TIMEOUT, TestFederation, generate_texts, wait_until};

#[tokio::test]
async fn each_flow_keeps_its_order_and_all_devices_see_one_timeline() {
    let federation = TestFederation::start(2).await;
    let (alice, bob, carol) = (
        federation.create_account(0).await,
        federation.create_account(1).await,
        federation.create_account(1).await,
    );
    let (second_alice, second_bob) = (alice.add_device().await, bob.add_device().await);
    let flows = [("first", &alice), ("second", &second_alice), ("local", &carol)];
    futures_util::future::join_all(flows.map(async |(prefix, sender)| {
        let keys = sender.send_texts(bob.id, &generate_texts(prefix, 1000)).await;
        assert_eq!(sender.wait_for_resolution(keys[999]).await, MessageStatus::Delivered);
    }))
    .await;

    let texts = bob.read_texts().await;
    assert_eq!(texts.len(), 3000);
    for (prefix, _) in flows {
        assert!(
            texts.iter().filter(|text| text.starts_with(prefix)).eq(&generate_texts(prefix, 1000)),
            "order of flow {prefix}"
        );
    }
    assert_eq!(second_bob.read_timeline().await, bob.read_timeline().await);
}

#[tokio::test]
async fn acknowledged_messages_and_key_records_survive_power_loss() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    // With slow syncs, the power loss would precede the sync of anything that was acknowledged early.
    let slow_disk = Fault::SlowDisk { sync_delay: Duration::from_millis(100) };
    let _slow_disks =
        federation.inject_fault(slow_disk, &[Target::Relay(0), Target::Relay(1)]).await.unwrap();

    let saved_key = alice.send_text(bob.id, "saved").await;
    federation.restart_relay(Fault::PowerLoss, 0).await;
    let delivered_key = alice.deliver_text(bob.id, "delivered").await;
    tokio::join!(
        federation.restart_relay(Fault::PowerLoss, 1),
        federation.restart_relay(Fault::PowerLoss, 0)
    );

    for (key, text) in [(saved_key, "saved"), (delivered_key, "delivered")] {
        assert_eq!(
            alice.submit_text(bob.id, Some(key), text).await.unwrap().status,
            MessageStatus::Delivered
        );
        alice.assert_key_conflict(bob.id, key, "other").await;
        alice.assert_key_conflict(alice.id, key, text).await;
    }
    assert_eq!(bob.read_texts().await, ["saved", "delivered"]);
}

#[tokio::test]
async fn outbox_resumes_after_a_restart_without_the_sending_device() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let texts = generate_texts("queued", 2000);
    alice.send_texts(bob.id, &texts).await;
    drop(alice);
    federation.restart_relay(Fault::ProcessKill, 0).await;
    federation.remove_fault(outage).await.unwrap();

    wait_until(async || bob.read_texts().await.last() == texts.last()).await;
    assert_eq!(bob.read_texts().await, texts);
}

#[tokio::test]
async fn concurrent_submissions_of_one_message_deliver_it_once() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let mut first = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let mut second = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let texts = generate_texts("concurrent", 50);
    let mut key = MessageKey::MIN;
    for text in &texts {
        key = MessageKey::generate_after(key, Timestamp::now());
        let envelope = alice.sign_envelope(bob.id, key, text);
        tokio::try_join!(first.submit_envelope(&envelope), second.submit_envelope(&envelope))
            .unwrap();
        first.submit_envelope(&envelope).await.unwrap();
    }
    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
    assert_eq!(bob.read_texts().await, texts);
}

#[tokio::test]
async fn send_on_a_closed_connection_commits_fully_or_not_at_all() {
    let federation = TestFederation::start_with(2, |spec| spec.network = None).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let mut attempts = Vec::new();
    let mut key = MessageKey::MIN;
    for (index, text) in generate_texts("cancelled", 1000).into_iter().enumerate() {
        key = MessageKey::generate_after(key, Timestamp::now() - Duration::from_secs(1));
        let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
        let envelope = alice.sign_envelope(bob.id, key, &text);
        // The connection closes within the frame, or 0 to 490 microseconds after it.
        if index % 2 == 0 {
            socket.write_truncated_submit(&envelope, index / 2).await;
        } else {
            socket.write_submit(&envelope).await;
            std::thread::sleep(Duration::from_micros(index as u64 / 2 % 50 * 10));
        }
        attempts.push((key, text));
    }
    alice.deliver_text(bob.id, "normal").await;

    let mut expected = Vec::new();
    for (key, text) in attempts {
        match alice.session.get_status(key).await {
            Ok(MessageStatus::Delivered) => expected.push(text),
            result => {
                assert!(result.unwrap_err().is_refusal(ErrorCode::NotFound), "status of {text:?}")
            }
        }
    }
    assert!(
        (1..=500).contains(&expected.len()),
        "{} of 500 complete frames were saved",
        expected.len()
    );
    expected.push("normal".into());
    assert_eq!(bob.read_texts().await, expected);
}

#[tokio::test]
async fn send_interrupted_before_its_sync_is_stored_by_the_retry() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let slow_disk = federation.inject_relay_fault(Fault::SlowDisk { sync_delay: TIMEOUT }, 0).await;
    let submission = tokio::spawn(alice.submit_text(bob.id, None, "interrupted"));
    federation.wait_for_rule(0, "submit_saved").await;
    let power_loss = federation.inject_relay_fault(Fault::PowerLoss, 0).await;
    assert!(bob.read_texts().await.is_empty(), "the relay transmitted before its sync");
    assert!(!submission.is_finished(), "the relay answered before its sync");
    federation.remove_fault(slow_disk).await.unwrap();
    federation.remove_fault(power_loss).await.unwrap();

    submission.await.unwrap().unwrap();
    alice.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["interrupted", "next"]);
}

#[tokio::test]
async fn directory_outage_does_not_stop_delivery_on_cached_routes() {
    let federation = TestFederation::start(2).await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    let leader_outage =
        federation.inject_fault(Fault::PowerLoss, &[Target::DirectoryLeader]).await.unwrap();
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "two nodes").await;
    let outage = federation.inject_fault(Fault::PowerLoss, &[Target::Directory]).await.unwrap();
    alice.deliver_text(bob.id, "no node").await;
    federation.remove_fault(outage).await.unwrap();
    federation.remove_fault(leader_outage).await.unwrap();

    bob.move_to(federation.get_relay(0).id).await.unwrap();
    assert_eq!(bob.read_texts().await, ["two nodes", "no node"]);
}

#[tokio::test]
async fn delivery_resumes_after_an_outage_of_six_days() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let key = alice.send_text(bob.id, "delayed").await;
    let six_days = Fault::ClockOffset { offset_ms: 6 * 24 * 3_600_000 };
    let _clock_step = federation
        .inject_fault(six_days, &[Target::Directory, Target::Relay(0), Target::Relay(1)])
        .await
        .unwrap();
    federation.remove_fault(outage).await.unwrap();

    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
    assert_eq!(bob.read_texts().await, ["delayed"]);
}
