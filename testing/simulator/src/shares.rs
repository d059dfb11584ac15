//! A heavy sender is deferred before the timeline or the disk is full for the others.

use std::time::Duration;

use vireo_core::{AdminQuery, Input};
use vireo_protocol::MessageStatus::{Delivered, Pending};
use vireo_protocol::*;

use crate::accounts::create_pair;
use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, RelayPair};

const RECIPIENT: AccountId = ACCOUNTS[0];
const QUOTA_BYTES: u64 = 1 << 20;

#[test]
fn full_timeline_defers_its_heavy_sender_until_it_is_read_also_after_a_move() {
    let mut pair = create_pair(|config| config.max_timeline_bytes = QUOTA_BYTES);
    let [_, heavy, light] = ACCOUNTS;
    let keys = send_messages(&mut pair, heavy, 8, 250_000);
    assert!(pair.move_account(RECIPIENT, |_| {}));
    pair.run_for(Duration::from_secs(15));
    assert_eq!(pair.get_status(heavy, keys[5]), Pending);
    let light_keys = send_messages(&mut pair, light, 2, 10_000);
    assert_eq!(pair.get_status(light, light_keys[1]), Delivered);

    let cursor = Cursor { incarnation: 1, position: 7 };
    pair.send_request(RECIPIENT, 0, AccountRequest::Acknowledge(cursor));
    pair.run_for(Duration::from_secs(15));
    assert!(keys.iter().all(|key| pair.get_status(heavy, *key) == Delivered));
}

#[test]
fn many_strangers_leave_half_of_the_reserve_to_contacts() {
    let mut pair = create_pair(|config| config.max_timeline_bytes = QUOTA_BYTES);
    let [_, contact, stranger] = ACCOUNTS;
    pair.send_message(RECIPIENT, contact);
    for index in 10..30 {
        let sender = register_remote_account(&mut pair, index);
        send_messages(&mut pair, sender, 1, 100_000);
    }
    for (sender, expected) in [(stranger, Pending), (contact, Delivered)] {
        let keys = send_messages(&mut pair, sender, 1, 1000);
        assert_eq!(pair.get_status(sender, keys[0]), expected);
    }
}

/// An expected failure: accounts cost nothing, so nothing distinguishes the last stranger.
#[test]
#[should_panic(expected = "strangers have exhausted the reserve")]
fn many_strangers_leave_a_share_to_another_stranger() {
    let mut pair = create_pair(|config| config.max_timeline_bytes = QUOTA_BYTES);
    for index in 10..30 {
        let sender = register_remote_account(&mut pair, index);
        send_messages(&mut pair, sender, 1, 100_000);
    }
    let keys = send_messages(&mut pair, ACCOUNTS[1], 1, 1000);
    let status = pair.get_status(ACCOUNTS[1], keys[0]);
    assert_eq!(status, Delivered, "strangers have exhausted the reserve");
}

#[test]
fn devices_of_one_sender_have_one_share_of_the_disk() {
    let mut pair = create_pair(|config| config.timeline_retention = Duration::from_hours(24));
    let sender = register_remote_account(&mut pair, 10);
    pair.send_message(ACCOUNTS[1], RECIPIENT);
    let cursor = Cursor { incarnation: 1, position: 1 };
    pair.send_request(RECIPIENT, 0, AccountRequest::Acknowledge(cursor));
    pair.nodes[0].runtime.free_bytes = 68 << 20;
    let keys = send_messages(&mut pair, sender, 12, 250_000);
    assert_eq!(pair.get_status(sender, keys[9]), Pending);

    let flow = FlowId { sender, device: create_device_id(1), recipient: RECIPIENT };
    let key = MessageKey::new(START_TIME, [99; 10]);
    let submit = Submit::new(create_envelope(flow, key, 0), None, 1);
    pair.send_request(sender, 1, AccountRequest::Submit(submit));
    assert_eq!(pair.get_status(sender, key), Pending);
}

#[test]
fn heavy_sender_of_another_relay_is_deferred_before_the_disk_is_full() {
    let mut pair = RelayPair::new();
    let [heavy, light] = [10, 11].map(|index| register_remote_account(&mut pair, index));
    pair.nodes[0].runtime.free_bytes = 68 << 20;
    let keys = send_messages(&mut pair, heavy, 12, 250_000);
    assert_eq!([8, 9].map(|index| pair.get_status(heavy, keys[index])), [Delivered, Pending]);
    let light_keys = send_messages(&mut pair, light, 2, 250_000);
    assert_eq!(pair.get_status(light, light_keys[1]), Delivered);

    pair.nodes[0].runtime.free_bytes = 1 << 30;
    pair.run_for(Duration::from_secs(15));
    assert_eq!(pair.get_status(heavy, keys[11]), Delivered);
}

#[test]
fn read_entries_hold_no_share_of_the_disk_and_stay_for_an_idle_device() {
    for (reader_count, expected_first_position) in [(1, 1), (DEVICES_PER_ACCOUNT, 10)] {
        let mut pair = create_pair(|config| config.timeline_retention = Duration::from_hours(24));
        let sender = register_remote_account(&mut pair, 10);
        pair.nodes[0].runtime.free_bytes = 68 << 20;
        let keys = send_messages(&mut pair, sender, 12, 250_000);
        assert_eq!(pair.get_status(sender, keys[9]), Pending);
        for device_index in 0..reader_count {
            let cursor = Cursor { incarnation: 1, position: 9 };
            pair.send_request(RECIPIENT, device_index, AccountRequest::Acknowledge(cursor));
        }
        pair.run_for(Duration::from_secs(15));
        assert_eq!(pair.get_status(sender, keys[11]), Delivered);
        assert_eq!(pair.read_timeline(RECIPIENT).first_retained_position, expected_first_position);

        let flow = FlowId { sender, device: create_device_id(1), recipient: RECIPIENT };
        let key = MessageKey::new(START_TIME, [99; 10]);
        let submit = Submit::new(create_envelope(flow, key, 0), None, 1);
        pair.send_request(sender, 1, AccountRequest::Submit(submit));
        assert_eq!(pair.get_status(sender, key), Delivered);
    }
}

#[test]
fn move_that_exceeds_the_free_space_copies_nothing_and_fails_at_the_next_request() {
    for has_device in [true, false] {
        let mut pair = RelayPair::new();
        send_messages(&mut pair, ACCOUNTS[1], 8, 250_000);
        pair.nodes[1].runtime.free_bytes = 1_000_000;
        assert!(!pair.move_account(RECIPIENT, |_| {}));
        pair.run_for(Duration::from_secs(10));
        assert!(pair.nodes[1].disk.rows(vireo_state::Keyspace::Timelines).is_empty());
        if has_device {
            assert!(!pair.move_account(RECIPIENT, |_| {}));
            assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::NotAdmitted);
        }
        pair.nodes[1].runtime.free_bytes = 3_000_000;
        pair.run_for(Duration::from_secs(30));
        assert_eq!(pair.nodes[1].get_served_route(RECIPIENT).is_none(), has_device);
    }
}

#[test]
fn discarded_copy_fails_no_move_before_its_space_is_reclaimed() {
    for restarted_index in [0, 1] {
        for (final_free_bytes, expected) in
            [(3_000_000, None), (1_000_000, Some(ErrorCode::NotAdmitted))]
        {
            let mut pair = start_large_move();
            assert!(withhold_chunk(&mut pair, 3).is_some());
            pair.nodes[restarted_index].disk.sync();
            pair.nodes[restarted_index].restart_process(1);
            pair.nodes[1].runtime.free_bytes = 1_000_000;
            for _ in 0..40 {
                pair.run_for(Duration::from_secs(1));
                assert!(!pair.move_account(RECIPIENT, |_| {}));
                assert_eq!(pair.last_error, None);
            }
            pair.nodes[1].runtime.free_bytes = final_free_bytes;
            pair.run_for(Duration::from_secs(if expected.is_none() { 3 } else { 120 }));
            assert_eq!(pair.move_account(RECIPIENT, |_| {}), expected.is_none());
            assert_eq!(pair.last_error.map(|error| error.code), expected);
        }
    }
}

#[test]
fn running_copy_does_not_count_against_its_own_move() {
    let mut pair = start_large_move();
    let chunk = withhold_chunk(&mut pair, 1);
    pair.nodes[1].runtime.has_disk_space = false;
    pair.deliver_input(1, chunk, |_| {});
    pair.nodes[1].runtime.has_disk_space = true;
    let chunk = withhold_chunk(&mut pair, 3);
    pair.nodes[1].runtime.free_bytes = 1_000_000;
    pair.move_account(RECIPIENT, |_| {});
    assert_eq!(pair.last_error, None);
    pair.deliver_input(1, chunk, |_| {});
    assert!(pair.nodes[1].get_served_route(RECIPIENT).is_some());
}

#[test]
fn offered_accounts_are_copied_together_only_if_all_fit() {
    for (free_bytes, expected_second_copy) in [(5_000_000, false), (9_000_000, true)] {
        let (mut pair, destination) = (RelayPair::new(), create_relay_id(1));
        pair.nodes[1].runtime.free_bytes = free_bytes;
        let chunks = [RECIPIENT, ACCOUNTS[2]].map(|account| {
            let flow = FlowId { sender: account, device: create_device_id(0), recipient: account };
            for index in 0..8 {
                let mut envelope =
                    create_envelope(flow, MessageKey::new(START_TIME, [index; 10]), 0);
                envelope.message.ciphertext = vec![0; 250_000].into();
                let submit = Submit::new(envelope, None, 1);
                pair.send_request(account, 0, AccountRequest::Submit(submit));
            }
            pair.send_request(account, 0, create_policy_request(pair.get_route(account)));
            let (query, mut chunk) = (AdminQuery::OfferMove { account, destination }, None);
            pair.deliver_input(0, Some(Input::Admin { request_id: 0, query }), |input| {
                take_chunk(input, account, 1, &mut chunk)
            });
            chunk
        });
        assert_eq!(chunks.map(|chunk| chunk.is_some()), [true, expected_second_copy]);
    }
}

/// An expected failure: the reservation for the log exceeds what a small write buffer needs.
#[test]
#[should_panic(expected = "an offered account that fits is refused")]
fn offered_account_moves_if_it_fits_only_once() {
    let (mut pair, destination) = (RelayPair::new(), create_relay_id(1));
    send_messages(&mut pair, ACCOUNTS[1], 8, 250_000);
    pair.nodes[1].runtime.free_bytes = 3_800_000;
    pair.send_request(RECIPIENT, 0, create_policy_request(pair.get_route(RECIPIENT)));
    let query = AdminQuery::OfferMove { account: RECIPIENT, destination };
    pair.deliver_input(0, Some(Input::Admin { request_id: 0, query }), |_| {});
    assert_eq!(
        pair.get_route(RECIPIENT).home,
        destination,
        "an offered account that fits is refused"
    );
}

/// Returns a pair whose relay 1 has accepted the move of an account of 2 MB, and has 3 MB free.
fn start_large_move() -> RelayPair {
    let mut pair = RelayPair::new();
    send_messages(&mut pair, ACCOUNTS[1], 8, 250_000);
    (pair.nodes[0].runtime.has_lease, pair.nodes[1].runtime.free_bytes) = (false, 3_000_000);
    pair.move_account(RECIPIENT, |_| {});
    pair.nodes[0].runtime.has_lease = true;
    pair
}

/// Runs relay 1 until the chunk with `chunk_index` is in transit, and returns that.
fn withhold_chunk(pair: &mut RelayPair, chunk_index: u64) -> Option<Input> {
    (0..10).find_map(|_| {
        let (runtime, mut chunk) = (&mut pair.nodes[1].runtime, None);
        runtime.uptime += Duration::from_secs(1);
        runtime.now = START_TIME + runtime.uptime;
        pair.deliver_input(1, None, |input| take_chunk(input, RECIPIENT, chunk_index, &mut chunk));
        chunk
    })
}

fn take_chunk(input: &mut Input, account: AccountId, chunk_index: u64, chunk: &mut Option<Input>) {
    if let Input::Peer { message: PeerMessage::PullReply(reply), .. } = input
        && (reply.account, reply.chunk_index) == (account, chunk_index)
    {
        *chunk = Some(std::mem::replace(input, Input::Barrier { request_id: 0 }));
    }
}

fn register_remote_account(pair: &mut RelayPair, index: u8) -> AccountId {
    let account = AccountId([index; 32]);
    pair.send_placement(create_initial_placement(Route::new(account, create_relay_id(1))));
    account
}

fn send_messages(
    pair: &mut RelayPair,
    sender: AccountId,
    message_count: u8,
    byte_count: usize,
) -> Vec<MessageKey> {
    let flow = FlowId { sender, device: create_device_id(0), recipient: RECIPIENT };
    let send_message = |index| {
        let key = MessageKey::new(START_TIME, [index; 10]);
        let mut envelope = create_envelope(flow, key, 0);
        envelope.message.ciphertext = vec![0; byte_count].into();
        let submit = Submit::new(envelope, None, 1);
        pair.send_request(sender, 0, AccountRequest::Submit(submit));
        key
    };
    (0..message_count).map(send_message).collect()
}
