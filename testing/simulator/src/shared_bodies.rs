//! Scripted runs with submits whose copies share a large body.

use std::time::Duration;

use vireo_core::{Input, LinkState};
use vireo_protocol::limits::{MAX_FRAME_BYTES, MAX_SHARED_BODY_BYTES};
use vireo_protocol::{
    AccountRequest, FlowId, MessageKey, MessageStatus, PeerMessage, SubmitMany, encode,
};
use vireo_state::Keyspace;

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, RelayPair};

#[test]
fn body_is_stored_once_until_its_last_copy_is_resolved() {
    let (mut pair, request) = queue_copies();
    let count_queued_bytes = |pair: &RelayPair| -> usize {
        pair.nodes[0].disk.rows(Keyspace::Queues).values().map(|value| value.len()).sum()
    };
    assert!(count_queued_bytes(&pair) < MAX_SHARED_BODY_BYTES + 400 * COPY_COUNT);
    pair.nodes[0].disk.sync();
    pair.nodes[0].restart_process(1);
    pair.run_for(Duration::from_secs(3));
    assert_delivered(&mut pair, &request);
    assert!(count_queued_bytes(&pair) < 100);
}

#[test]
fn move_transfers_whole_envelopes_in_chunks_that_fit_a_frame() {
    let (mut pair, request) = queue_copies();
    pair.nodes[0].shared.paused_peer = Some(create_relay_id(1));
    let mut chunk_lengths = Vec::new();
    assert!(pair.move_account(ACCOUNTS[0], |input| {
        if let Input::Peer { message: message @ PeerMessage::PullReply(_), .. } = input {
            chunk_lengths.push(encode(message).len());
        }
    }));
    assert!(chunk_lengths.iter().sum::<usize>() > COPY_COUNT * MAX_SHARED_BODY_BYTES);
    assert!(chunk_lengths.iter().all(|length| *length < MAX_FRAME_BYTES), "{chunk_lengths:?}");
    pair.run_for(Duration::from_secs(3));
    assert_delivered(&mut pair, &request);
}

/// Saves copies for an account of relay 1 while the link is not up.
fn queue_copies() -> (RelayPair, SubmitMany) {
    let (mut pair, [sender, recipient, _]) = (RelayPair::new(), ACCOUNTS);
    assert!(pair.move_account(recipient, |_| {}));
    pair.nodes[0].shared.link_states.insert(create_relay_id(1), LinkState::Connecting);
    let flows = [FlowId { sender, device: create_device_id(0), recipient }; COPY_COUNT];
    let mut request = create_copies(&flows, MessageKey::new(pair.nodes[0].runtime.now, [0; 10]), 1);
    request.body.head = vec![7; MAX_SHARED_BODY_BYTES - request.body.tail.len()].into();
    pair.send_request(sender, 0, AccountRequest::SubmitMany(Box::new(request.clone())));
    pair.nodes[0].shared.link_states.clear();
    (pair, request)
}

fn assert_delivered(pair: &mut RelayPair, request: &SubmitMany) {
    for index in 0..COPY_COUNT {
        assert_eq!(
            pair.get_status(request.sender, request.get_key(index)),
            MessageStatus::Delivered
        );
    }
    let first_event = pair.read_timeline(ACCOUNTS[1]).entries.remove(0).event;
    assert_eq!(
        first_event,
        vireo_protocol::Event::Message(request.to_submits().remove(0).envelope)
    );
}

const COPY_COUNT: usize = 100;
