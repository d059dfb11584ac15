//! Scripted runs with a sender whose recovery has lost the last keys of its flows.

use std::time::Duration;

use vireo_core::{Input, LinkState};
use vireo_protocol::MessageStatus::{Delivered, Expired, Pending, Unknown};
use vireo_protocol::{
    AccountRequest, ErrorCode, ExpiryReason, FlowId, FlowReply, MessageKey, PeerMessage, Submit,
    Verdict,
};

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

#[test]
fn key_below_a_delivered_one_is_reported_and_later_ones_are_refused() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.submit_key(sender, recipient, create_key(1));
    assert_eq!(pair.get_status(sender, create_key(1)), Unknown);
    assert_eq!(pair.read_timeline(sender).last_position, 2);
    pair.submit_key(sender, recipient, create_key(2));
    assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyTooOld);
    pair.submit_key(sender, recipient, create_key(1001));
    assert_eq!(pair.get_status(sender, create_key(1001)), Delivered);
    assert_eq!(pair.read_timeline(recipient).last_position, 2);
}

#[test]
fn retry_of_a_key_from_before_the_recovery_is_too_old_after_later_messages() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    let assert_refusal = |pair: &mut RelayPair, offset_ms, expected| {
        pair.submit_key(sender, recipient, create_key(offset_ms));
        assert_eq!(pair.last_error.take().unwrap().code, expected, "{offset_ms}");
    };
    pair.nodes[1].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
    pair.submit_key(sender, recipient, create_key(1002));
    assert_refusal(&mut pair, 1000, ErrorCode::KeyTooOld);
    pair.nodes[1].shared.link_states.clear();
    pair.run_for(Duration::from_secs(1));
    assert_eq!(pair.get_status(sender, create_key(1002)), Delivered);
    assert_refusal(&mut pair, 1000, ErrorCode::KeyTooOld);
    pair.run_for(Duration::from_secs(1000));
    pair.submit_key(sender, recipient, create_key(1_000_001));
    assert_refusal(&mut pair, 1_000_000, ErrorCode::KeyOutOfOrder);
}

#[test]
fn retry_of_a_delivered_key_does_not_expire_while_the_recipient_is_unreachable() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.nodes[1].shared.link_states.insert(create_relay_id(0), LinkState::Unreachable);
    let keys = [1000, 1001].map(create_key);
    keys.into_iter().for_each(|key| pair.submit_key(sender, recipient, key));
    pair.run_for(2 * DELIVERY_WINDOW);
    pair.nodes[1].shared.link_states.clear();
    pair.run_for(DELIVERY_WINDOW / 2);
    assert_eq!(
        keys.map(|key| pair.get_status(sender, key)),
        [Unknown, Expired(ExpiryReason::Deadline)]
    );
}

#[test]
fn retry_of_a_delivered_key_does_not_expire_if_the_recipient_is_recovered_too() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.nodes[1].shared.link_states.insert(create_relay_id(0), LinkState::Unreachable);
    pair.submit_key(sender, recipient, create_key(1000));
    pair.run_for(2 * DELIVERY_WINDOW);
    pair.recover_account(recipient, 1);
    pair.run_for(DELIVERY_WINDOW / 2);
    assert_eq!(pair.get_status(sender, create_key(1000)), Unknown);
}

#[test]
fn overdue_retry_of_a_delivered_key_is_too_old() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.run_for(2 * DELIVERY_WINDOW);
    pair.submit_key(sender, recipient, create_key(1000));
    assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyTooOld);
    pair.send_request(sender, 0, AccountRequest::GetStatus(create_key(1000)));
    assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyTooOld);
}

#[test]
fn recovery_bound_ignores_a_clock_that_is_untrusted_or_unchecked() {
    let offset = Duration::from_hours(100);
    for wrong_time in [START_TIME - offset, START_TIME + offset] {
        for has_lease in [false, true] {
            let (mut pair, [sender, recipient, _]) = (RelayPair::new(), ACCOUNTS);
            pair.submit_key(sender, recipient, create_key(1000));
            let route = pair.get_route(sender).recover_at(create_relay_id(1));
            pair.send_placement(create_initial_placement(route));
            let runtime = &mut pair.nodes[1].runtime;
            (runtime.now, runtime.has_lease, runtime.is_clock_trusted) =
                (wrong_time, has_lease, !has_lease);
            pair.deliver_input(0, Some(Input::Claim(sign_record(route))), |_| {});
            pair.run_for(Duration::from_secs(2));
            pair.nodes[1].runtime = pair.nodes[0].runtime;
            assert_eq!(pair.nodes[1].get_served_route(sender), Some(route));

            pair.run_for(Duration::from_secs(1000));
            pair.submit_key(sender, recipient, create_key(1000));
            assert_eq!(pair.last_error.take().map(|error| error.code), Some(ErrorCode::KeyTooOld));
            pair.submit_key(sender, recipient, create_key(1_000_001));
            pair.submit_key(sender, recipient, create_key(1_000_000));
            assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyOutOfOrder);
        }
    }
}

#[test]
fn retry_of_a_retired_key_does_not_expire_at_a_home_with_a_slow_clock() {
    assert_retired_key_does_not_expire(Duration::from_mins(20));
}

#[test]
fn retry_of_a_retired_key_does_not_expire_if_the_clocks_differ_from_the_directorys() {
    let (skew, [sender, recipient, _]) = (Duration::from_mins(4), ACCOUNTS);
    for (clock_lead, clock_lag) in [(skew, Duration::ZERO), (Duration::ZERO, skew)] {
        let mut pair = RelayPair::new();
        pair.nodes[0].shared.clock_lead = clock_lead;
        pair.submit_key(sender, recipient, create_key(0));
        pair.run_for(skew);
        pair.nodes[1].runtime.now = pair.nodes[0].runtime.now - skew;
        pair.nodes[1].shared.clock_lag = clock_lag;
        pair.recover_account(sender, 1);
        pair.submit_key(sender, recipient, create_key(0));
        match pair.last_error.take() {
            Some(error) => assert_eq!((error.code, clock_lag), (ErrorCode::KeyTooOld, skew)),
            None => assert_eq!(pair.get_status(sender, create_key(0)), Unknown),
        }
        let key = MessageKey::new(pair.nodes[1].runtime.now + clock_lag, [1; 10]);
        pair.submit_key(sender, recipient, key);
        assert_eq!(pair.get_status(sender, key), Delivered);
    }
}

/// An expected failure: by the directory's clock, the key is as overdue as a retired one.
#[test]
#[should_panic(expected = "a new key is refused")]
fn recovered_sender_saves_a_new_key_at_a_home_that_lags_by_over_the_window() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.nodes[1].shared.clock_lag = 2 * DELIVERY_WINDOW;
    pair.submit_key(sender, recipient, MessageKey::new(pair.nodes[1].runtime.now, [1; 10]));
    assert_eq!(pair.last_error, None, "a new key is refused");
}

/// An expected failure: neither relay has measured the skew, so the key looks like a new one.
#[test]
#[should_panic(expected = "a delivered message has expired")]
fn retry_of_a_retired_key_does_not_expire_with_a_window_below_the_clock_skew() {
    assert_retired_key_does_not_expire(DELIVERY_WINDOW);
}

fn assert_retired_key_does_not_expire(delivery_window: Duration) {
    let [sender, recipient, _] = ACCOUNTS;
    let mut pair = crate::accounts::create_pair(|config| config.delivery_window = delivery_window);
    pair.submit_key(sender, recipient, create_key(0));
    pair.run_for(delivery_window + Duration::from_mins(4));
    pair.nodes[1].runtime.now = pair.nodes[0].runtime.now - Duration::from_mins(9);
    pair.recover_account(sender, 1);
    pair.submit_key(sender, recipient, create_key(0));
    assert_eq!(pair.read_timeline(sender).last_position, 1, "a delivered message has expired");
    assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyTooOld);
    let key = MessageKey::new(pair.nodes[1].runtime.now, [0; 10]);
    pair.submit_key(sender, recipient, key);
    assert_eq!(pair.get_status(sender, key), Delivered);
}

/// The library detects a restored profile with this query.
#[test]
fn submit_after_an_impossible_key_reveals_the_last_key_within_the_recovery_bound() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.submit_key(sender, recipient, create_key(1002));
    let flow = FlowId { sender, device: create_device_id(0), recipient };
    for key in [create_key(1001), MessageKey::new(START_TIME - DELIVERY_WINDOW, [0; 10])] {
        let envelope = create_envelope(flow, key, 0);
        let submit = Submit::new(envelope, Some(MessageKey::MAX), 2);
        pair.send_request(sender, 0, AccountRequest::Submit(submit));
        assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::KeyOutOfOrder);
    }
}

#[test]
fn queue_longer_than_one_step_is_divided_at_the_delivered_key() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.nodes[1].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
    (400..1010).for_each(|offset_ms| pair.submit_key(sender, recipient, create_key(offset_ms)));
    pair.nodes[1].shared.link_states.clear();
    pair.run_for(Duration::from_secs(1));
    for offset_ms in 400..1010 {
        let expected = if offset_ms <= 1000 { Unknown } else { Delivered };
        assert_eq!(pair.get_status(sender, create_key(offset_ms)), expected, "{offset_ms}");
    }
    assert_eq!(pair.read_timeline(recipient).last_position, 10);
}

#[test]
fn watermark_in_the_future_resolves_nothing() {
    let (mut pair, [sender, recipient, _]) = (recover_after_delivery(), ACCOUNTS);
    pair.nodes[1].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
    pair.submit_key(sender, recipient, create_key(1001));
    pair.nodes[1].shared.link_states.clear();
    pair.deliver_input(1, Some(Input::CreditAvailable(create_relay_id(0))), |input| {
        if let Input::Peer { message: PeerMessage::FlowReply(FlowReply { verdict, .. }), .. } =
            input
        {
            *verdict = Verdict::Cancelled { delivered_through: MessageKey::MAX };
        }
    });
    assert_eq!(pair.get_status(sender, create_key(1001)), Pending);
    pair.run_for(Duration::from_secs(3));
    assert_eq!(pair.get_status(sender, create_key(1001)), Delivered);
}

/// Delivers `create_key(1000)`, and recovers its sender at relay 1.
fn recover_after_delivery() -> RelayPair {
    let mut pair = RelayPair::new();
    pair.submit_key(ACCOUNTS[0], ACCOUNTS[1], create_key(1000));
    pair.recover_account(ACCOUNTS[0], 1);
    pair
}

fn create_key(offset_ms: u64) -> MessageKey {
    MessageKey::new(START_TIME + Duration::from_millis(offset_ms), [0; 10])
}
