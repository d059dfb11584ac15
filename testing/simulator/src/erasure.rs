//! Scripted runs of the erasure of accounts.

use std::time::Duration;

use vireo_core::{AdminQuery, Input, Output};
use vireo_protocol::{
    AccountId, AccountRequest, DeviceId, ErrorCode, ExpiryReason, MessageStatus, PeerMessage,
    PullReply, PullResult,
};
use vireo_state::Keyspace;

use crate::fixtures::{create_policy_request, create_relay_id};
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

const DAY: Duration = Duration::from_hours(24);
const SENDER: AccountId = ACCOUNTS[0];
const RECIPIENT: AccountId = ACCOUNTS[1];

fn send_query(pair: &mut RelayPair, index: usize, query: AdminQuery) {
    pair.deliver_input(index, Some(Input::Admin { request_id: 0, query }), |_| {});
}

/// Returns whether relay `index` has erased the recipient after `delay` and a pass over its accounts.
fn is_erased_after(pair: &mut RelayPair, index: usize, delay: Duration) -> bool {
    pair.nodes.iter_mut().for_each(|node| node.runtime.now = node.runtime.now + delay);
    send_query(pair, index, AdminQuery::ApplyRetention { after: None });
    let summary = pair.nodes[index].summarize_account(RECIPIENT).unwrap();
    assert_eq!(summary.erased_at.is_some(), summary.timeline_bytes == 0);
    summary.erased_at.is_some()
}

#[test]
fn closed_account_is_erased_after_30_days_which_a_home_of_version_3_does_not_count() {
    for (is_old_destination, expected_days) in [(false, 30), (true, 51)] {
        let mut pair = RelayPair::new();
        pair.send_message(SENDER, RECIPIENT);
        let (device, request) = (DeviceId(RECIPIENT.0), AccountRequest::CloseAccount);
        let input = Input::Request { request_id: 0, account: RECIPIENT, device, request };
        pair.deliver_input(0, Some(input), |_| {});
        assert!(!is_erased_after(&mut pair, 0, 20 * DAY));
        // The copy then has the header that such a home has before its upgrade.
        pair.nodes[0].shared.old_relay = is_old_destination.then(|| create_relay_id(1));
        assert!(pair.move_account(RECIPIENT, |_| {}));
        let days = (21..100).find(|_| is_erased_after(&mut pair, 1, DAY));
        assert_eq!(days, Some(expected_days));
    }
}

#[test]
fn erasure_leaves_no_entry_and_keeps_each_outcome() {
    let mut pair = RelayPair::new();
    let delivered_key = pair.send_message(SENDER, RECIPIENT);
    send_query(&mut pair, 0, AdminQuery::EraseAccount(RECIPIENT));
    assert!(pair.nodes[0].disk.rows(Keyspace::Timelines).is_empty());
    assert_eq!(pair.nodes[0].summarize_account(RECIPIENT).unwrap().flow_record_count, 1);
    pair.run_for(Duration::from_secs(1));
    let refused_key = pair.send_message(SENDER, RECIPIENT);
    let expected = [MessageStatus::Delivered, MessageStatus::Expired(ExpiryReason::AccountClosed)];
    assert_eq!([delivered_key, refused_key].map(|key| pair.get_status(SENDER, key)), expected);
    pair.run_for(3 * DELIVERY_WINDOW);
    assert_eq!(pair.nodes[0].summarize_account(RECIPIENT).unwrap().flow_record_count, 0);

    assert!(pair.move_account(RECIPIENT, |_| {}));
    let key = pair.send_message(SENDER, RECIPIENT);
    assert_eq!(pair.get_status(SENDER, key), MessageStatus::Delivered);
    assert_eq!(pair.read_timeline(RECIPIENT).first_retained_position, 2);
}

#[test]
fn erasure_is_refused_during_a_fence() {
    let mut pair = RelayPair::new();
    pair.send_message(SENDER, RECIPIENT);
    let drop_release = |input: &mut Input| {
        if let Input::Peer { message: PeerMessage::PullReply(PullReply { result, .. }), .. } = input
            && matches!(result, PullResult::Chunk(chunk) if chunk.release.is_some())
        {
            *input = Input::CreditAvailable(create_relay_id(0));
        }
    };
    assert!(!pair.move_account(RECIPIENT, drop_release));
    let query = AdminQuery::EraseAccount(RECIPIENT);
    let outputs = pair.nodes[0].run_query(&Input::Admin { request_id: 0, query });
    let [Output::AdminReply { result: Err(error), .. }] = &outputs[..] else {
        panic!("{outputs:?}")
    };
    assert_eq!(error.code, ErrorCode::Moving);
}

#[test]
fn erased_account_hops_only_to_a_relay_that_keeps_it_erased() {
    for is_old_destination in [false, true] {
        let (mut pair, destination) = (RelayPair::new(), create_relay_id(1));
        pair.registers.closing_relays.insert(create_relay_id(0));
        pair.send_request(RECIPIENT, 0, create_policy_request(pair.get_route(RECIPIENT)));
        send_query(&mut pair, 0, AdminQuery::EraseAccount(RECIPIENT));
        pair.nodes[0].shared.old_relay = is_old_destination.then_some(destination);
        send_query(&mut pair, 0, AdminQuery::OfferMove { account: RECIPIENT, destination });
        assert_eq!(pair.get_route(RECIPIENT).home == destination, !is_old_destination);
        let key = pair.send_message(SENDER, RECIPIENT);
        assert_eq!(
            pair.get_status(SENDER, key),
            MessageStatus::Expired(ExpiryReason::AccountClosed)
        );
    }
}
