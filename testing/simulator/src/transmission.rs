//! Scripted runs of flows that wait for credit or are refused.

use std::collections::BTreeSet;
use std::time::Duration;

use vireo_core::{Input, InputQueue, LookupResult, Output};
use vireo_protocol::*;

use crate::fixtures::*;
use crate::node::Batch;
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
fn message_after_a_recovery_is_delivered_if_its_lookup_fails_or_is_outdated() {
    for is_lookup_answered in [false, true] {
        let (mut pair, _) = queue_messages(1);
        resume_peer(&mut pair, |_| {});
        let outdated_route = pair.get_route(RECIPIENT);
        pair.recover_account(RECIPIENT, 0);
        pair.nodes[0].shared.clear_route_cache();
        if is_lookup_answered {
            pair.nodes[0].shared.cache_outdated_route(outdated_route);
        }
        pair.nodes[0].shared.paused_peer = Some(outdated_route.home);
        let key = pair.send_message(SENDER, RECIPIENT);
        resume_peer(&mut pair, |input| {
            if let Input::LookedUp { result, .. } = input {
                *result = LookupResult::Failed;
            }
        });
        assert_eq!(pair.get_status(SENDER, key), MessageStatus::Delivered);
    }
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

/// The test plays relay 1, which answers `Moving` to more flows than fit the memory window.
#[test]
fn flows_to_moving_accounts_do_not_block_the_scan_of_their_peer() {
    const FLOW_COUNT: u16 = 3000;
    let (mut pair, peer) = (RelayPair::new(), create_relay_id(1));
    pair.nodes[0].shared.paused_peer = Some(peer);
    let look_up_route =
        |account| LookupResult::Found(commit_route(sign_record(Route::new(account, peer))));
    for index in 0..FLOW_COUNT {
        pair.deliver_input(0, Some(create_remote_submit(SENDER, index)), |input| {
            if let Input::LookedUp { account, result, .. } = input {
                *result = look_up_route(*account);
            }
        });
    }
    let node = &mut pair.nodes[0];
    node.disk.sync();
    node.restart_process(1);
    node.shared.paused_peer = None;
    let (mut recipients, mut inputs) = (BTreeSet::new(), Vec::new());
    while node.runtime.uptime < Duration::from_secs(5) {
        let mut batch = Batch::default();
        inputs.drain(..).for_each(|input| node.handle_input(&input, &mut batch));
        while node.poll_partitions(&mut batch).is_zero() {}
        node.runtime.uptime += Duration::from_millis(50);
        for effect in batch.effects {
            match effect.output {
                Output::LookUp { lookup_id, account } => inputs.push(Input::LookedUp {
                    lookup_id,
                    account,
                    result: look_up_route(account),
                }),
                Output::Send { message: PeerMessage::FlowRequest(request), .. } => {
                    let (flow, key, attempt) = (request.flow(), request.key(), request.attempt);
                    recipients.insert(flow.recipient);
                    let reply =
                        FlowReply { flow, key, incarnation: 1, attempt, verdict: Verdict::Moving };
                    inputs.push(Input::Peer { peer, message: PeerMessage::FlowReply(reply) });
                }
                _ => {}
            }
        }
    }
    assert_eq!(recipients.len(), usize::from(FLOW_COUNT));
}

#[test]
fn broadcast_delays_no_other_sender_whose_route_is_cached_or_not() {
    const FLOW_COUNT: u16 = 10_000;
    const BYSTANDER: AccountId = ACCOUNTS[2];
    let (mut pair, peer) = (RelayPair::new(), create_relay_id(1));
    let node = &mut pair.nodes[0];
    node.shared.paused_peer = Some(peer);
    let senders = std::iter::repeat_n(SENDER, FLOW_COUNT.into()).chain([BYSTANDER]);
    let mut batch = Batch::default();
    for (index, sender) in (0..).zip(senders) {
        node.handle_input(&create_remote_submit(sender, index), &mut batch);
        node.poll_partitions(&mut batch);
    }
    let lookups = batch.effects.into_iter().filter_map(|effect| match effect.output {
        Output::LookUp { lookup_id, account } => {
            let result = LookupResult::Found(commit_route(sign_record(Route::new(account, peer))));
            Some(Input::LookedUp { lookup_id, account, result })
        }
        _ => None,
    });
    let (mut queue, lookups) = (InputQueue::default(), Vec::from_iter(lookups));
    for input in &lookups {
        queue.push_input(input.clone(), (), Duration::ZERO).unwrap();
    }
    let recipient = create_remote_account(FLOW_COUNT);
    assert!(queue.take_batch().0.iter().any(|input| input.account() == Some(recipient)));

    let mut batch = Batch::default();
    node.handle_inputs(&lookups, &mut batch);
    node.shared.paused_peer = None;
    node.handle_input(&Input::CreditAvailable(peer), &mut batch);
    while node.poll_partitions(&mut batch).is_zero() {}
    let requests = Vec::from_iter(batch.effects.iter().filter_map(|effect| match &effect.output {
        Output::Send { message: PeerMessage::FlowRequest(request), .. } => Some(request),
        _ => None,
    }));
    assert!(requests.len() > 5000, "{} requests", requests.len());
    assert!(requests[..200].iter().any(|request| request.flow().sender == BYSTANDER));
    assert!(requests[200..].iter().all(|request| request.backlog));
}

#[test]
fn refused_flow_repeats_one_message_in_each_attempt() {
    let (mut pair, keys) = queue_messages(100);
    pair.nodes[1].runtime.has_disk_space = false;
    resume_peer(&mut pair, |_| {});
    let mut out_of_order_count = 0;
    for _ in 0..15 {
        pair.nodes[0].runtime.uptime += Duration::from_secs(1);
        pair.deliver_input(0, None, |input| {
            if let Input::Peer { message: PeerMessage::FlowReply(reply), .. } = input {
                out_of_order_count += usize::from(reply.verdict == Verdict::OutOfOrder);
            }
        });
    }
    assert_eq!(out_of_order_count, 0);
    pair.nodes[1].runtime.has_disk_space = true;
    pair.run_for(Duration::from_secs(5));
    assert!(keys.iter().all(|key| pair.get_status(SENDER, *key) == MessageStatus::Delivered));
}

pub fn create_remote_account(index: u16) -> AccountId {
    AccountId([index.to_be_bytes(), [0xff; 2]].concat().repeat(8).try_into().unwrap())
}

/// Returns a submit to the remote account `index`.
pub fn create_remote_submit(sender: AccountId, index: u16) -> Input {
    let flow =
        FlowId { sender, device: create_device_id(0), recipient: create_remote_account(index) };
    let key = MessageKey::new(START_TIME + Duration::from_millis(index.into()), [0; 10]);
    let submit = Submit::new(create_envelope(flow, key, 0), None, 1);
    let request = AccountRequest::Submit(submit);
    Input::Request { request_id: 0, account: sender, device: flow.device, request }
}
