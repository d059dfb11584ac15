//! Scripted runs of one account's blocks, quotas, retention and archives.

use std::time::Duration;

use vireo_core::{Config, Input};
use vireo_protocol::*;

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, RelayPair};

const ACCOUNT: AccountId = ACCOUNTS[0];
const SECOND: Duration = Duration::from_secs(1);

pub fn create_pair(configure: impl Fn(&mut Config)) -> RelayPair {
    let mut pair = RelayPair::new();
    for node in &mut pair.nodes {
        configure(&mut node.config);
        node.disk.sync();
        node.restart_process(1);
    }
    pair
}

fn acknowledge_timeline(pair: &mut RelayPair, device_index: usize) {
    let cursor = Cursor { incarnation: 1, position: pair.read_timeline(ACCOUNT).last_position };
    pair.send_request(ACCOUNT, device_index, AccountRequest::Acknowledge(cursor));
}

#[test]
fn block_of_the_own_id_discards_no_message() {
    let mut pair = RelayPair::new();
    pair.send_request(ACCOUNT, 0, AccountRequest::SetBlocked { sender: ACCOUNT, blocked: true });
    let key = pair.send_message(ACCOUNT, ACCOUNT);
    assert_eq!(pair.get_status(ACCOUNT, key), MessageStatus::Delivered);
}

#[test]
fn repetition_of_a_block_yields_to_a_listed_change_also_after_a_move() {
    let (mut pair, [_, listed, other]) = (RelayPair::new(), ACCOUNTS);
    pair.send_request(ACCOUNT, 0, AccountRequest::SetBlocked { sender: listed, blocked: false });
    assert!(pair.move_account(ACCOUNT, |_| {}));
    for sender in [listed, other] {
        pair.send_request(ACCOUNT, 0, AccountRequest::RepeatBlocked { sender, blocked: true });
    }
    let request = AccountRequest::GetSettings(SettingsQuery::default());
    let Ok(AccountResponse::Settings(page)) = pair.nodes[1].read_account(ACCOUNT, request) else {
        panic!("expected the settings");
    };
    assert_eq!(page.settings.unwrap().blocked_senders, [other].into());
    let changes = vec![BlockChange { sender: listed, blocked: false, changed_at: START_TIME }];
    let response = pair.nodes[1].read_account(ACCOUNT, AccountRequest::GetBlockChanges);
    assert_eq!(response, Ok(AccountResponse::BlockChanges(changes)));
}

#[test]
fn submit_needs_the_acknowledgement_of_only_one_device() {
    let mut pair =
        create_pair(|config| (config.max_timeline_bytes, config.max_outbox_bytes) = (256, 256));
    let unregistered = AccountId([9; 32]);
    for _ in 0..5 {
        pair.send_message(ACCOUNT, unregistered);
        pair.run_for(SECOND);
    }
    assert_eq!(pair.last_error.take().unwrap().code, ErrorCode::QuotaExceeded);
    acknowledge_timeline(&mut pair, 0);
    pair.send_message(ACCOUNT, unregistered);
    assert_eq!(pair.last_error, None);
}

#[test]
fn device_that_is_revoked_after_a_recovery_cannot_read_the_archive() {
    let mut pair = RelayPair::new();
    pair.recover_account(ACCOUNT, 0);
    let read_archive = |pair: &mut RelayPair, device_index| {
        let after = Cursor { incarnation: 1, position: 0 };
        let read = ReadTimeline { after, limit: 1, archived: true };
        let (device, request) =
            (create_device_id(device_index), AccountRequest::ReadTimeline(read));
        let input = Input::Request { request_id: 0, account: ACCOUNT, device, request };
        pair.deliver_input(0, Some(input), |_| {});
        pair.last_error.take().map(|error| error.code)
    };
    assert_eq!(read_archive(&mut pair, 1), None);
    let mut list = create_initial_placement(pair.get_route(ACCOUNT)).initial_state.unwrap().devices;
    (list.record.version, list.record.devices[1].revoked) = (2, true);
    pair.send_request(ACCOUNT, 0, AccountRequest::SetDevices(list));
    assert_eq!(read_archive(&mut pair, 0), None);
    assert_eq!(read_archive(&mut pair, 1), Some(ErrorCode::Unauthorized));
    pair.send_placement(create_move(pair.get_route(ACCOUNT).move_to(create_relay_id(1))));
    assert_eq!(pair.nodes[0].get_served_route(ACCOUNT), None);
    assert_eq!(read_archive(&mut pair, 0), None);
    assert_eq!(read_archive(&mut pair, 1), Some(ErrorCode::Unauthorized));
}

#[test]
fn discarded_sent_copy_is_not_reported_as_delivered() {
    let mut pair = create_pair(|config| config.max_timeline_bytes = 800);
    let flow = FlowId { sender: ACCOUNT, device: create_device_id(0), recipient: ACCOUNT };
    let statuses = [1, 2, 3, 4, 5].map(|index| {
        let key = MessageKey::new(START_TIME, [index; 10]);
        let mut envelope = create_envelope(flow, key, 0);
        envelope.message.ciphertext = [&[3], &ACCOUNT.0[..]].concat().into();
        let submit = Submit::new(envelope, None, 1);
        pair.send_request(ACCOUNT, 0, AccountRequest::Submit(submit));
        pair.get_status(ACCOUNT, key)
    });
    assert_eq!(statuses[..2], [MessageStatus::Delivered; 2]);
    assert_eq!(statuses[2..], [MessageStatus::Expired(ExpiryReason::TimelineFull); 3]);
    let entries = pair.read_timeline(ACCOUNT).entries;
    assert!(matches!(entries[2..], [TimelineEntry { event: Event::Expired { .. }, .. }]));
}

#[test]
fn sent_copy_without_space_is_delivered_or_expired() {
    let mut pair = create_pair(|config| config.max_timeline_bytes = 800);
    let flow = FlowId { sender: ACCOUNT, device: create_device_id(0), recipient: ACCOUNT };
    for key in [1, 2, 3].map(|index| MessageKey::new(START_TIME, [index; 10])) {
        let mut envelope = create_envelope(flow, key, 0);
        envelope.message.ciphertext = [&[3], &ACCOUNT.0[..]].concat().into();
        let submit = Submit::new(envelope, None, 1);
        pair.send_request(ACCOUNT, 0, AccountRequest::Submit(submit));
        let status = pair.get_status(ACCOUNT, key);
        assert_ne!(status, MessageStatus::Unknown, "the copy has no definite outcome");
    }
}

#[test]
fn moves_neither_restart_nor_shorten_the_retention() {
    let mut pair = create_pair(|config| config.timeline_retention = 10 * SECOND);
    pair.send_message(ACCOUNTS[1], ACCOUNT);
    (0..DEVICES_PER_ACCOUNT).for_each(|index| acknowledge_timeline(&mut pair, index));
    for (home_index, expected_count) in [(1, 1), (0, 1), (1, 1), (0, 0)] {
        let route = pair.get_route(ACCOUNT).move_to(create_relay_id(home_index));
        pair.send_placement(create_move(route));
        assert_eq!(pair.get_route(ACCOUNT), route);
        pair.run_for(3 * SECOND);
        assert_eq!(pair.read_timeline(ACCOUNT).entries.len(), expected_count);
    }
}
