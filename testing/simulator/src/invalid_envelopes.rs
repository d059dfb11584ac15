//! Scripted runs with envelopes that the sender's home has saved without a signature check.

use std::time::Duration;

use vireo_core::{Input, LinkState, LookupResult};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Event, ExpiryReason, FlowId, FlowOperation,
    FlowReply, KeyQuery, MessageKey, MessageStatus, PeerMessage, Signature, Submit, TimelineEntry,
    Verdict,
};

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

#[test]
fn only_invalid_envelopes_expire_and_none_is_transmitted_after_the_first_refusal() {
    let validities = Vec::from_iter((0..200).map(|index| index % 50 < 3 || index % 50 == 4));
    let (mut pair, keys) = queue_messages(&validities);
    let mut attempts = Vec::new();
    pair.deliver_input(0, Some(Input::CreditAvailable(create_relay_id(1))), |input| {
        if let Input::Peer { message: PeerMessage::FlowRequest(request), .. } = input
            && let FlowOperation::Deliver { envelope, .. } = &request.operation
        {
            attempts.extend((!has_valid_signature(envelope)).then_some(request.attempt));
        }
    });
    attempts.dedup();
    assert_eq!(attempts.len(), 1);
    pair.run_for(Duration::from_secs(30));
    for (key, is_valid) in keys.into_iter().zip(validities) {
        let expected = match is_valid {
            true => MessageStatus::Delivered,
            false => MessageStatus::Expired(ExpiryReason::InvalidSignature),
        };
        assert_status(&mut pair, key, expected);
    }
}

#[test]
fn valid_envelope_outlasts_a_refusal() {
    let (mut pair, keys) = queue_messages(&[true]);
    pair.deliver_input(0, Some(Input::CreditAvailable(create_relay_id(1))), |input| {
        if let Input::Peer { message: PeerMessage::FlowReply(FlowReply { verdict, .. }), .. } =
            input
        {
            *verdict = Verdict::Refused;
        }
    });
    assert_status(&mut pair, keys[0], MessageStatus::Pending);
    pair.run_for(Duration::from_secs(3));
    assert_status(&mut pair, keys[0], MessageStatus::Delivered);
}

#[test]
fn last_envelope_of_a_flow_expires_without_the_directory_or_a_cached_route() {
    let (mut pair, keys) = queue_messages(&[false]);
    pair.nodes[0].shared.link_states.insert(create_relay_id(1), LinkState::Connecting);
    // The refusal of a local delivery marks the sender as faulty.
    let flow = FlowId { sender: ACCOUNTS[0], device: create_device_id(0), recipient: ACCOUNTS[2] };
    let key = MessageKey::new(pair.nodes[0].runtime.now, [1; 10]);
    let mut envelope = create_envelope(flow, key, 0);
    envelope.signature = Signature([1; 64]);
    let submit = Submit::new(envelope, None, 1);
    pair.send_request(flow.sender, 0, AccountRequest::Submit(submit));
    assert_status(&mut pair, key, MessageStatus::Expired(ExpiryReason::InvalidSignature));
    let query = KeyQuery { account: AccountId([9; 32]), claim_devices: Vec::new() };
    pair.deliver_input(0, Some(Input::GetKeys { request_id: 0, query }), |input| {
        if let Input::LookedUp { result, .. } = input {
            *result = LookupResult::Failed;
        }
    });
    pair.nodes[0].shared.clear_route_cache();
    pair.nodes[0].shared.link_states.clear();
    pair.run_for(Duration::from_secs(1));
    assert_status(&mut pair, keys[0], MessageStatus::Expired(ExpiryReason::InvalidSignature));
}

#[test]
fn tag_survives_a_restart_and_gets_an_invalid_envelope_delivered() {
    let (mut pair, key) = queue_tagged_message(1);
    pair.nodes[0].disk.sync();
    pair.nodes[0].restart_process(1);
    pair.run_for(Duration::from_secs(3));
    assert_status(&mut pair, key, MessageStatus::Delivered);
}

#[test]
fn refused_envelope_with_a_tag_expires_at_its_deadline() {
    let (mut pair, key) = queue_tagged_message(0);
    pair.run_for(Duration::from_secs(10));
    assert_status(&mut pair, key, MessageStatus::Pending);
    pair.run_for(DELIVERY_WINDOW + Duration::from_secs(30));
    assert_status(&mut pair, key, MessageStatus::Expired(ExpiryReason::Deadline));
}

#[test]
fn refused_envelope_with_a_tag_moves_only_to_version_4_and_then_expires_before_the_next_message() {
    for old_relay in [Some(create_relay_id(1)), None] {
        let (mut pair, key) = queue_tagged_message(0);
        pair.run_for(Duration::from_secs(3));
        pair.nodes[0].shared.old_relay = old_relay;
        assert_eq!(pair.move_account(ACCOUNTS[0], |_| {}), old_relay.is_none());
        pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        pair.run_for(Duration::from_secs(3));
        let expected = match old_relay {
            Some(_) => MessageStatus::Pending,
            None => MessageStatus::Expired(ExpiryReason::InvalidSignature),
        };
        assert_eq!(pair.get_status(ACCOUNTS[0], key), expected);
    }
}

#[test]
fn former_home_cannot_append_an_expired_envelope_after_the_flow_record_is_retired() {
    for (has_next_message, is_recovered) in [(false, false), (true, false), (false, true)] {
        let ((mut pair, key), [sender, recipient, _]) = (queue_tagged_message(1), ACCOUNTS);
        let former_route = pair.get_route(sender);
        // The `Deliver` is delayed until the end.
        let mut delayed = None;
        pair.deliver_input(0, Some(Input::CreditAvailable(create_relay_id(1))), |input| {
            if matches!(input, Input::Peer { message: PeerMessage::FlowRequest(_), .. }) {
                delayed =
                    Some(std::mem::replace(input, Input::CreditAvailable(create_relay_id(0))));
            }
        });
        assert!(delayed.is_some() && pair.move_account(sender, |_| {}));
        pair.run_for(Duration::from_secs(3));
        if has_next_message {
            pair.send_message(sender, recipient);
        }
        let mut status = MessageStatus::Pending;
        while !status.is_resolved() {
            pair.run_for(Duration::from_secs(1));
            status = pair.get_status(sender, key);
        }
        assert_eq!(status, MessageStatus::Expired(ExpiryReason::InvalidSignature));
        if is_recovered {
            pair.recover_account(sender, 0);
        }
        pair.run_for(4 * DELIVERY_WINDOW);
        assert_eq!(pair.nodes[1].summarize_account(recipient).unwrap().flow_record_count, 0);

        // A lookup at a lagging directory node makes the recipient's home believe the former home.
        pair.nodes[1].shared.believe_route(former_route);
        pair.deliver_input(1, delayed, |_| {});
        let is_replayed = |entry: &TimelineEntry| matches!(&entry.event, Event::Message(envelope) if envelope.message.key == key);
        assert!(!pair.read_timeline(recipient).entries.iter().any(is_replayed));
    }
}

/// Saves an invalid envelope for an account of relay 1, with a tag for the relay `tagged_index`.
fn queue_tagged_message(tagged_index: usize) -> (RelayPair, MessageKey) {
    let (mut pair, [sender, recipient, _]) = (RelayPair::new(), ACCOUNTS);
    assert!(pair.move_account(recipient, |_| {}));
    pair.nodes[0].shared.link_states.insert(create_relay_id(1), LinkState::Connecting);
    let flow = FlowId { sender, device: create_device_id(0), recipient };
    let key = MessageKey::new(pair.nodes[0].runtime.now, [0; 10]);
    let submit = create_invalid_submit(flow, key, 1, create_relay_id(tagged_index));
    pair.send_request(sender, 0, AccountRequest::Submit(submit));
    pair.nodes[0].shared.link_states.clear();
    pair.deliver_input(0, None, |_| {});
    (pair, key)
}

/// Saves one message for each element of `validities` while the link is not up, and then raises it.
fn queue_messages(validities: &[bool]) -> (RelayPair, Vec<MessageKey>) {
    let (mut pair, [sender, recipient, _]) = (RelayPair::new(), ACCOUNTS);
    assert!(pair.move_account(recipient, |_| {}));
    pair.nodes[0].shared.link_states.insert(create_relay_id(1), LinkState::Connecting);
    let (flow, mut keys) = (FlowId { sender, device: create_device_id(0), recipient }, Vec::new());
    for (index, &is_valid) in validities.iter().enumerate() {
        let key = MessageKey::new(
            pair.nodes[0].runtime.now + Duration::from_millis(index as u64),
            [0; 10],
        );
        let mut envelope = create_envelope(flow, key, 0);
        if !is_valid {
            envelope.signature = Signature([1; 64]);
        }
        let submit = Submit::new(envelope, None, 1);
        pair.send_request(sender, 0, AccountRequest::Submit(submit));
        keys.push(key);
    }
    pair.nodes[0].shared.link_states.clear();
    (pair, keys)
}

#[track_caller]
fn assert_status(pair: &mut RelayPair, key: MessageKey, expected: MessageStatus) {
    let response = pair.nodes[0].read_account(ACCOUNTS[0], AccountRequest::GetStatus(key));
    assert_eq!(response, Ok(AccountResponse::Status(expected)), "{key}");
}
