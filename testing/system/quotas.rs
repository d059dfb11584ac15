//! Full mailboxes and outboxes delay messages and never drop them, and archives are bounded.

use vireo_client::session::Push;
use vireo_faults::Fault;
use vireo_protocol::{AccountRequest, Cursor, ErrorCode, MessageKey, MessageStatus, Timestamp};

use crate::support::{RawSocket, TestAccount, TestFederation, apply_timeout, wait_until};

/// Returns a text that fills a mailbox or an outbox by itself.
fn generate_large_text() -> String {
    "x".repeat(200_000)
}

async fn start_federation() -> (TestFederation, TestAccount, TestAccount) {
    let federation = TestFederation::start_with(2, |spec| {
        for relay in &mut spec.cluster.relays {
            relay.config_overrides = toml::toml! {
                [limits]
                max_timeline_bytes = 200_000
                max_outbox_bytes = 200_000
                timeline_retention = "1s"
            };
        }
    })
    .await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    (federation, alice, bob)
}

async fn acknowledge_position(account: &TestAccount, position: u64) {
    account
        .session
        .update_account(AccountRequest::Acknowledge(Cursor { incarnation: 1, position }))
        .await
        .unwrap();
}

#[tokio::test]
async fn mailbox_usage_returns_to_zero_after_the_retention_period() {
    let (_federation, alice, bob) = start_federation().await;
    alice.deliver_text(bob.id, &generate_large_text()).await;
    assert!(bob.session.get_account().await.unwrap().timeline_bytes >= 200_000);
    acknowledge_position(&bob, 1).await;
    wait_until(async || bob.session.get_account().await.unwrap().timeline_bytes == 0).await;

    alice.deliver_text(bob.id, "next").await;
    let page = bob.read_page(0).await.unwrap();
    assert_eq!((page.first_retained_position, page.last_position), (2, 2));
}

#[tokio::test]
async fn full_mailbox_keeps_the_messages_that_no_device_has_read() {
    let (federation, alice, bob) = start_federation().await;
    let idle_bob = bob.add_device().await;
    alice.deliver_text(bob.id, &generate_large_text()).await;
    let key = alice.send_text(bob.id, "deferred").await;
    wait_until(async || federation.get_rule_count(1, "deliver_deferred").await >= 3).await;
    assert_eq!(alice.get_status(key).await, MessageStatus::Pending);
    assert!(idle_bob.read_texts().await == [generate_large_text()]);

    acknowledge_position(&bob, 1).await;
    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
}

#[tokio::test]
async fn idle_device_loses_only_the_read_entries_that_exceed_the_quota() {
    let (_federation, alice, bob) = start_federation().await;
    let idle_bob = bob.add_device().await;
    for position in 1..=12 {
        alice.deliver_text(bob.id, &"x".repeat(45_000)).await;
        acknowledge_position(&bob, position).await;
        let page = idle_bob.read_page(0).await.unwrap();
        assert_eq!(page.first_retained_position, position.saturating_sub(4).max(1));
    }
}

#[tokio::test]
async fn slow_subscriber_is_told_of_each_entry_that_is_dropped_ahead_of_it() {
    let (_federation, alice, bob) = start_federation().await;
    let slow_bob = bob.add_device().await;
    let mut pushes = slow_bob.session.subscribe(Cursor { incarnation: 1, position: 0 }, 1);
    // More than the buffers between the relay and the subscriber hold.
    let last_position = 120;
    for position in 1..=last_position {
        alice.deliver_text(bob.id, &generate_large_text()).await;
        acknowledge_position(&bob, position).await;
    }
    let mut expected = 1;
    while expected <= last_position {
        expected = match apply_timeout(pushes.recv()).await.unwrap() {
            Push::Started { first_retained_position, .. } => expected.max(first_retained_position),
            Push::Entry(entry) => {
                assert_eq!(entry.position, expected);
                expected + 1
            }
        };
    }
}

#[tokio::test]
async fn send_refused_by_the_outbox_quota_is_stored_by_its_retry() {
    let (federation, alice, bob) = start_federation().await;
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    let large_key = alice.send_text(bob.id, &generate_large_text()).await;
    let envelope = alice.sign_envelope(
        alice.id,
        MessageKey::generate_after(large_key, Timestamp::now()),
        "retried",
    );
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    assert_eq!(socket.submit_envelope(&envelope).await.unwrap_err().code, ErrorCode::QuotaExceeded);
    federation.remove_fault(pause).await.unwrap();
    alice.wait_for_resolution(large_key).await;

    socket.submit_envelope(&envelope).await.unwrap();
    assert_eq!(alice.wait_for_resolution(envelope.message.key).await, MessageStatus::Delivered);
    assert_eq!(alice.read_texts().await, ["retried"]);
}

#[tokio::test]
async fn account_with_the_maximum_of_archives_can_renew_its_route_but_must_recover_elsewhere() {
    let (federation, alice, _bob) = start_federation().await;
    let devices = alice.session.get_account().await.unwrap().devices.record;
    let (client, key, home) = (&federation.client, &alice.account_key, alice.route().home);
    let place_account = |placement| apply_timeout(client.place_account(placement, None, |_| {}));
    let sign_recovery = |route| client.sign_initial_placement(key, route, devices.clone());
    // An empty archive does not count toward the size limit.
    let mut route = place_account(sign_recovery(alice.route().recover_at(home))).await.unwrap();
    for _ in 0..8 {
        let sender = federation.create_account(0).await;
        sender.deliver_text(alice.id, &generate_large_text()).await;
        route = place_account(sign_recovery(route.recover_at(home))).await.unwrap();
    }
    let error = place_account(sign_recovery(route.recover_at(home))).await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::NotAdmitted), "{error}");

    route = place_account(client.sign_move(key, *route, home)).await.unwrap();
    let recovery = sign_recovery(route.recover_at(federation.get_relay(1).id));
    assert_eq!(place_account(recovery).await.unwrap().incarnation, 11);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn messages_for_one_recipient_leave_outbox_quota_for_others() {
    let (federation, alice, bob) = start_federation().await;
    let friend = federation.create_account(0).await;
    let _pause = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    let large_key = alice.send_text(bob.id, &generate_large_text()).await;
    let key = MessageKey::generate_after(large_key, Timestamp::now());
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let result = socket.submit_envelope(&alice.sign_envelope(friend.id, key, "text")).await;
    let code = result.err().map(|error| error.code);
    assert_ne!(code, Some(ErrorCode::QuotaExceeded), "known issue: one flow fills the outbox");
}
