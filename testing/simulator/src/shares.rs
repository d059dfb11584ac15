//! A heavy sender is deferred before the timeline or the disk is full for the others.

use std::time::Duration;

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
    let submit = Submit { envelope: create_envelope(flow, key, 0), after: None, incarnation: 1 };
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
        let submit =
            Submit { envelope: create_envelope(flow, key, 0), after: None, incarnation: 1 };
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
        let submit = Submit { envelope, after: None, incarnation: 1 };
        pair.send_request(sender, 0, AccountRequest::Submit(submit));
        key
    };
    (0..message_count).map(send_message).collect()
}
