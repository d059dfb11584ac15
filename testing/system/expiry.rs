//! Each saved message is delivered or reported as expired, never both (P1).

use std::time::Duration;

use vireo_faults::Fault;
use vireo_protocol::{
    ErrorCode, Event, ExpiryReason, MessageKey, MessageStatus, SecretKey, Timestamp,
};

use crate::support::{TestAccount, TestFederation, wait_until};

const DELIVERY_WINDOW: Duration = Duration::from_secs(10);
const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::Deadline);

/// Returns a sender on relay 0 and a recipient on relay 1.
async fn start_federation() -> (TestFederation, TestAccount, TestAccount) {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.delivery_window = DELIVERY_WINDOW).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    (federation, alice, bob)
}

async fn read_expired_keys(account: &TestAccount) -> Vec<MessageKey> {
    let events = account.read_timeline().await.into_iter().map(|entry| entry.event);
    events
        .filter_map(|event| if let Event::Expired { key, .. } = event { Some(key) } else { None })
        .collect()
}

#[tokio::test]
async fn untransmitted_message_expires_while_the_recipient_is_unreachable() {
    let (federation, alice, bob) = start_federation().await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let key = alice.send_text(bob.id, "expired").await;
    assert_eq!(alice.wait_for_resolution(key).await, EXPIRED);
    assert!(Timestamp::now() >= key.deadline(DELIVERY_WINDOW));
    federation.remove_fault(outage).await.unwrap();

    bob.deliver_text(alice.id, "online").await;
    alice.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["next"]);
    assert_eq!(read_expired_keys(&alice).await, [key]);
}

#[tokio::test]
async fn transmitted_message_is_overdue_until_the_recipient_home_expires_it() {
    let (federation, alice, bob) = start_federation().await;
    alice.deliver_text(bob.id, "first").await;
    let outage = federation.inject_relay_fault(Fault::PowerLoss, 1).await;
    let key = alice.send_text(bob.id, "expired").await;
    wait_until(async || Timestamp::now() > key.deadline(DELIVERY_WINDOW) + Duration::from_secs(2))
        .await;
    assert_eq!(alice.get_status(key).await, MessageStatus::Overdue);
    federation.remove_fault(outage).await.unwrap();

    assert_eq!(alice.wait_for_resolution(key).await, EXPIRED);
    alice.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["first", "next"]);
    assert_eq!(read_expired_keys(&alice).await, [key]);
}

#[tokio::test]
async fn message_whose_acknowledgement_is_lost_past_the_deadline_is_reported_delivered() {
    let (federation, alice, bob) = start_federation().await;
    alice.deliver_text(bob.id, "first").await;
    let partition = federation.inject_relay_fault(Fault::OutboundPartition, 1).await;
    let key = alice.send_text(bob.id, "unacknowledged").await;
    wait_until(async || alice.get_status(key).await == MessageStatus::Overdue).await;
    // The restart discards the connection on which the acknowledgement is held.
    federation.restart_relay(Fault::ProcessKill, 0).await;
    federation.remove_fault(partition).await.unwrap();

    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
    assert_eq!(bob.read_texts().await, ["first", "unacknowledged"]);
    assert_eq!(read_expired_keys(&alice).await, []);
}

#[tokio::test]
async fn retry_after_collection_is_refused_and_not_delivered_again() {
    let (federation, alice, bob) = start_federation().await;
    let key = alice.deliver_text(bob.id, "once").await;
    federation.wait_for_rule(0, "key_collected").await;
    federation.wait_for_rule(1, "flow_retired").await;
    alice.move_to(federation.get_relay(1).id).await.unwrap();

    assert!(
        alice
            .submit_text(bob.id, Some(key), "once")
            .await
            .unwrap_err()
            .is_refusal(ErrorCode::KeyTooOld)
    );
    alice.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["once", "next"]);
}

#[tokio::test]
async fn message_to_a_missing_account_expires_with_that_reason() {
    let (_federation, alice, _) = start_federation().await;
    let key = alice.send_text(SecretKey::generate().to_id(), "undeliverable").await;
    assert_eq!(
        alice.wait_for_resolution(key).await,
        MessageStatus::Expired(ExpiryReason::AccountNotFound)
    );
    assert_eq!(read_expired_keys(&alice).await, [key]);
}

#[tokio::test]
async fn clock_step_past_the_deadline_expires_nothing() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let key = alice.send_text(bob.id, "pending").await;
    let clock_step = federation
        .inject_relay_fault(Fault::ClockOffset { offset_ms: 30 * 24 * 3_600_000 }, 0)
        .await;
    let suspended = alice.submit_text(bob.id, None, "suspended");
    federation.wait_for_rule(0, "submit_suspended").await;
    // The partition runs its due timers after each of these requests, on the wrong clock.
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(alice.get_status(key).await, MessageStatus::Pending);
    }
    federation.remove_fault(clock_step).await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    suspended.await.unwrap();
    alice.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["pending", "suspended", "next"]);
}

#[tokio::test]
async fn device_that_logs_in_during_a_clock_step_creates_valid_keys() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    for offset_days in [8, -8] {
        let fault = Fault::ClockOffset { offset_ms: offset_days * 24 * 3_600_000 };
        let clock_step = federation.inject_relay_fault(fault, 0).await;
        let device = alice.add_device().await;
        federation.remove_fault(clock_step).await.unwrap();
        device.deliver_text(alice.id, "text").await;
    }
}
