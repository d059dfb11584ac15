//! Scripted runs in which the sender's former home has delivered only the last of three messages.

use std::time::Duration;

use vireo_core::{Input, LinkState};
use vireo_protocol::*;
use vireo_state::Keyspace;

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

const SENDER: AccountId = ACCOUNTS[0];
const RECIPIENT: AccountId = ACCOUNTS[1];

#[test]
fn skipped_messages_are_reported_as_expired_after_both_accounts_have_moved() {
    let (mut pair, keys) = skip_two_messages();
    assert!(pair.move_account(RECIPIENT, |_| {}));
    assert!(pair.move_account(SENDER, |_| {}));
    pair.run_for(Duration::from_secs(2));
    let expired = MessageStatus::Expired(ExpiryReason::Deadline);
    assert_eq!(
        keys.map(|key| pair.get_status(SENDER, key)),
        [expired, expired, MessageStatus::Delivered]
    );
    assert_eq!(pair.read_timeline(RECIPIENT).last_position, 1);
}

/// An expected failure: see "Former homes" in `docs/promises.md`.
#[test]
#[should_panic(expected = "a skipped message is reported as delivered")]
fn skipped_message_is_not_delivered_without_the_index_row() {
    let (mut pair, keys) = skip_two_messages();
    acknowledge_and_trim_entry(&mut pair);
    assert!(pair.move_account(SENDER, |_| {}));
    pair.run_for(Duration::from_secs(2));
    let status = pair.get_status(SENDER, keys[0]);
    assert_ne!(status, MessageStatus::Delivered, "a skipped message is reported as delivered");
}

#[test]
fn index_row_moves_and_is_deleted_with_its_entry() {
    let (mut pair, _) = skip_two_messages();
    assert!(pair.move_account(RECIPIENT, |_| {}));
    assert_eq!(pair.nodes[1].disk.rows(Keyspace::Timelines).len(), 2);
    acknowledge_and_trim_entry(&mut pair);
    assert!(pair.nodes[1].disk.rows(Keyspace::Timelines).is_empty());
}

fn acknowledge_and_trim_entry(pair: &mut RelayPair) {
    for device_index in 0..DEVICES_PER_ACCOUNT {
        let cursor = Cursor { incarnation: 1, position: 1 };
        pair.send_request(RECIPIENT, device_index, AccountRequest::Acknowledge(cursor));
    }
    pair.run_for(DELIVERY_WINDOW / 2);
}

fn skip_two_messages() -> (RelayPair, [MessageKey; 3]) {
    let (mut pair, home) = (RelayPair::new(), create_relay_id(0));
    for index in 0..2 {
        pair.nodes[0].shared.link_states.insert(create_relay_id(index), LinkState::Connecting);
    }
    let keys = [1, 2, 3].map(|index| MessageKey::new(START_TIME, [index; 10]));
    keys.into_iter().for_each(|key| pair.submit_key(SENDER, RECIPIENT, key));
    let flow = FlowId { sender: SENDER, device: create_device_id(0), recipient: RECIPIENT };
    let envelope = create_envelope(flow, keys[2], 0);
    let message = PeerMessage::FlowRequest(FlowRequest {
        sender_route: commit_route(sign_record(pair.get_route(SENDER))),
        incarnation: 1,
        attempt: 0,
        backlog: false,
        operation: FlowOperation::new_deliver(envelope, None),
    });
    pair.deliver_input(0, Some(Input::Peer { peer: home, message }), |_| {});
    (pair, keys)
}
