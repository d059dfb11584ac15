//! Scripted runs of flows that wait for credit or are refused.

use std::time::Duration;

use vireo_core::Input;
use vireo_protocol::*;

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, RelayPair};

const SENDER: AccountId = ACCOUNTS[0];
const RECIPIENT: AccountId = ACCOUNTS[1];

/// Saves `message_count` messages for a recipient at relay 1, whose link has no credit.
fn queue_messages(message_count: u64) -> (RelayPair, Vec<MessageKey>) {
    let mut pair = RelayPair::new();
    assert!(pair.move_account(RECIPIENT, |_| {}));
    pair.nodes[0].shared.paused_peer = Some(create_relay_id(1));
    let create_key = |index| MessageKey::new(START_TIME + Duration::from_millis(index), [0; 10]);
    let keys: Vec<_> = (0..message_count).map(create_key).collect();
    keys.iter().for_each(|key| pair.submit_key(SENDER, RECIPIENT, *key));
    (pair, keys)
}

fn resume_peer(pair: &mut RelayPair, modify: impl FnMut(&mut Input)) {
    let peer = pair.nodes[0].shared.paused_peer.take().unwrap();
    pair.deliver_input(0, Some(Input::CreditAvailable(peer)), modify);
}

#[test]
fn flow_without_credit_follows_a_move() {
    for is_route_cached in [true, false] {
        let (mut pair, keys) = queue_messages(1);
        pair.send_placement(create_move(pair.get_route(RECIPIENT).move_to(create_relay_id(0))));
        if !is_route_cached {
            pair.nodes[0].shared.clear_route_cache();
        }
        pair.run_for(Duration::from_secs(4));
        assert_eq!(pair.get_status(SENDER, keys[0]), MessageStatus::Delivered);
    }
}

#[test]
fn flow_without_credit_follows_a_recovery() {
    let (mut pair, keys) = queue_messages(300);
    resume_peer(&mut pair, |input| {
        if let Input::Peer { message: PeerMessage::FlowReply(reply), .. } = input {
            reply.incarnation = 0;
        }
    });
    pair.nodes[0].shared.paused_peer = Some(create_relay_id(1));
    pair.run_for(Duration::from_secs(1));
    let untransmitted_key = pair.send_message(SENDER, RECIPIENT);
    pair.recover_account(RECIPIENT, 0);
    pair.run_for(Duration::from_secs(4));
    assert!(keys.iter().all(|key| pair.get_status(SENDER, *key) == MessageStatus::Unknown));
    assert_eq!(pair.get_status(SENDER, untransmitted_key), MessageStatus::Delivered);
}

#[test]
fn queue_of_a_blocked_sender_is_transmitted_once() {
    let (mut pair, keys) = queue_messages(100);
    pair.send_request(RECIPIENT, 0, AccountRequest::SetBlocked { sender: SENDER, blocked: true });
    let mut request_count = 0;
    resume_peer(&mut pair, |input| {
        request_count +=
            usize::from(matches!(input, Input::Peer { message: PeerMessage::FlowRequest(_), .. }));
    });
    assert_eq!(request_count, keys.len());
    let expected = MessageStatus::Expired(ExpiryReason::SenderBlocked);
    assert!(keys.iter().all(|key| pair.get_status(SENDER, *key) == expected));
}
