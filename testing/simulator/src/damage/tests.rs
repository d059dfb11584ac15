//! Permanent damage to one row is reported and does not stop the other accounts of its slot.

use std::time::Duration;

use vireo_core::{AccountState, AdminQuery, AdminResponse, Input, LinkState};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Cursor, Event, MessageKey, ReadTimeline, Route,
};

use super::*;
use crate::fixtures::{DEVICES_PER_ACCOUNT, create_relay_id, sign_record};
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

const COUNTERS_PREFIX: &[u8] = &[0, 0];
const ENTRY_PREFIX: &[u8] = &[0, 1];
const QUEUE_PREFIX: &[u8] = &[0, 2];
const EXPIRY_TIMER_PREFIX: &[u8] = &[0, 3, 0];
const FIRST_STORAGE_ID: &[u8] = &[0, 0x80, 0, 0, 0, 0, 0, 0];

#[test]
fn timer_that_cannot_be_read_or_run_is_repeated_and_delays_no_other() {
    for (keyspace, prefix) in
        [(Keyspace::Queues, EXPIRY_TIMER_PREFIX), (Keyspace::Records, ENTRY_PREFIX)]
    {
        let mut pair = RelayPair::new();
        let keys = pair.queue_messages();
        pair.damage_row(keyspace, prefix, 1);
        pair.run_for(DELIVERY_WINDOW * 2);
        assert_eq!(pair.list_resolved(keys), [true, false, true]);
        assert!((1..100).contains(&pair.report_count), "{} reports", pair.report_count);

        pair.nodes[0].unreadable_ranges.clear();
        pair.run_for(Duration::from_secs(6));
        assert_eq!(pair.list_resolved(keys), [true; 3]);
    }
}

#[test]
fn unreadable_queue_row_delays_no_other_flow_after_a_restart() {
    let mut pair = RelayPair::new();
    let keys = pair.queue_messages();
    pair.damage_row(Keyspace::Queues, QUEUE_PREFIX, 0);
    pair.nodes[0].disk.sync();
    pair.nodes[0].restart_process(1);
    pair.nodes[0].shared.link_states.clear();
    pair.run_for(Duration::from_secs(2));
    assert_eq!(pair.list_resolved(keys), [false, true, true]);

    pair.nodes[0].unreadable_ranges.clear();
    pair.run_for(Duration::from_secs(20));
    assert_eq!(pair.list_resolved(keys), [true; 3]);
}

#[test]
fn timer_between_two_unreadable_timers_fires() {
    let mut pair = RelayPair::new();
    let keys = pair.queue_messages();
    pair.damage_row(Keyspace::Queues, EXPIRY_TIMER_PREFIX, 0);
    pair.damage_row(Keyspace::Queues, EXPIRY_TIMER_PREFIX, 2);
    pair.run_for(DELIVERY_WINDOW * 2);
    assert_eq!(pair.list_resolved(keys), [false, true, false]);
}

#[test]
fn messages_queued_in_the_key_range_of_a_damaged_block_expire_and_move() {
    let mut pair = RelayPair::new();
    for keyspace in [Keyspace::Queues, Keyspace::Timelines] {
        let all_keys = KeyRange::new(keyspace, Bytes::new(), vec![0xff].into());
        pair.nodes[0].unreadable_ranges.push(all_keys);
    }
    let keys = pair.queue_messages();
    pair.run_for(DELIVERY_WINDOW * 2);
    assert_eq!(pair.list_resolved(keys), [true; 3]);
    assert!(pair.report_count > 0);

    pair.queue_messages();
    assert!(pair.move_account(ACCOUNTS[0], |_| {}));
    pair.run_for(Duration::from_secs(1));
    assert!(matches!(pair.read_moved_events()[..], [Event::Expired { .. }, Event::Message(_)]));
}

#[test]
fn unreadable_outbox_row_is_not_skipped_by_its_flow_or_by_a_move() {
    let mut pair = RelayPair::new();
    pair.queue_messages();
    pair.run_for(Duration::from_secs(1));
    let later_keys = pair.queue_messages();
    pair.damage_row(Keyspace::Queues, FIRST_STORAGE_ID, 0);
    // Otherwise the message is transmitted from memory.
    pair.nodes[0].disk.sync();
    pair.nodes[0].restart_process(1);
    pair.nodes[0].shared.link_states.clear();
    pair.run_for(Duration::from_secs(10));
    assert_eq!(pair.list_resolved(later_keys), [false, true, true]);
    assert!(!pair.move_account(ACCOUNTS[0], |_| {}));
}

#[test]
fn account_moves_once_exactly_its_unreadable_entries_are_discarded() {
    let (mut pair, account) = (RelayPair::new(), ACCOUNTS[0]);
    for _ in 0..4 {
        pair.send_message(account, account);
        pair.run_for(Duration::from_secs(1));
    }
    pair.damage_row(Keyspace::Timelines, FIRST_STORAGE_ID, 1);
    pair.damage_row(Keyspace::Timelines, FIRST_STORAGE_ID, 2);
    for position in [0, 1, 4, 5, u64::MAX, 2] {
        assert!(!pair.move_account(account, |_| {}));
        let query = AdminQuery::DiscardEntries { account, position };
        pair.nodes[0].run_query(&Input::Admin { request_id: 0, query });
    }
    assert!(pair.move_account(account, |_| {}));
    let events = pair.read_moved_events();
    assert!(matches!(
        events[..],
        [Event::Message(_), Event::Reset, Event::Reset, Event::Message(_)]
    ));
}

#[test]
fn trim_reads_no_indexed_entry_and_frees_exactly_its_size() {
    // More than one page of the index, whose order is not that of the timeline.
    const MESSAGE_COUNT: usize = 1200;
    const UNREAD_COUNT: u64 = 100;
    let (mut pair, account) = (RelayPair::new(), ACCOUNTS[0]);
    let get_timeline_bytes = |pair: &mut RelayPair| match pair.nodes[0]
        .read_account(account, AccountRequest::GetAccount)
    {
        Ok(AccountResponse::Account(info)) => info.timeline_bytes,
        response => panic!("expected the account, got {response:?}"),
    };
    let mut message_bytes = 0;
    for index in 0..MESSAGE_COUNT {
        pair.nodes[0].runtime.now.0 += 1;
        pair.send_message(ACCOUNTS[1 + index % 2], account);
        if index == 0 {
            message_bytes = get_timeline_bytes(&mut pair);
        } else if index == 500 {
            // Its report has no index row.
            pair.send_message(account, AccountId([9; 32]));
        }
    }
    (0..500).for_each(|index| pair.damage_row(Keyspace::Timelines, FIRST_STORAGE_ID, index));
    let position = MESSAGE_COUNT as u64 + 1 - UNREAD_COUNT;
    for device_index in 0..DEVICES_PER_ACCOUNT {
        let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position });
        pair.send_request(account, device_index, request);
    }
    pair.run_for(DELIVERY_WINDOW / 2);
    assert_eq!(pair.report_count, 0);
    assert_eq!(get_timeline_bytes(&mut pair), UNREAD_COUNT * message_bytes);
    assert_eq!(pair.nodes[0].disk.rows(Keyspace::Timelines).len() as u64, 2 * UNREAD_COUNT);
}

#[test]
fn unreadable_counters_stop_no_message_move_or_query() {
    let mut pair = RelayPair::new();
    pair.damage_row(Keyspace::Records, COUNTERS_PREFIX, 0);
    let keys = ACCOUNTS.map(|account| pair.send_message(account, account));
    assert_eq!(pair.list_resolved(keys), [true; 3]);
    assert!(pair.move_account(ACCOUNTS[0], |_| {}));

    for expected_counts in [(0, 1), (2, 0)] {
        let AdminResponse::Statistics(totals) = pair.run_query(AdminQuery::GetStatistics) else {
            panic!("expected statistics")
        };
        assert_eq!((totals.account_count, totals.unreadable_slot_count), expected_counts);
        pair.nodes[0].unreadable_ranges.clear();
    }
}

#[test]
fn account_list_continues_after_an_unreadable_entry_or_header() {
    use AccountState::{Active, Damaged};
    let second_storage_id = &[0, 0x80, 0, 0, 0, 0, 0, 1][..];
    for (prefix, row_index, expected) in [
        (ENTRY_PREFIX, 1, vec![(ACCOUNTS[0], Active), (ACCOUNTS[2], Active)]),
        (second_storage_id, 0, ACCOUNTS.into_iter().zip([Active, Damaged, Active]).collect()),
    ] {
        let mut pair = RelayPair::new();
        pair.damage_row(Keyspace::Records, prefix, row_index);
        let query = AdminQuery::ListAccounts { after: None, limit: 10 };
        let AdminResponse::Accounts(page) = pair.run_query(query) else {
            panic!("expected accounts")
        };
        assert_eq!(page.iter().map(|row| (row.account, row.state)).collect::<Vec<_>>(), expected);
        assert_eq!(pair.report_count, 1);
    }
}

#[test]
fn claim_holds_although_the_entry_was_unreadable_when_it_arrived() {
    let mut pair = RelayPair::new();
    pair.damage_row(Keyspace::Records, ENTRY_PREFIX, 0);
    pair.announce_claim(ACCOUNTS[0]);
    pair.nodes[0].unreadable_ranges.clear();
    assert_eq!(pair.nodes[0].get_served_route(ACCOUNTS[0]), None);
}

#[test]
fn archive_of_a_claimed_account_is_not_reported_as_absent() {
    let mut pair = RelayPair::new();
    pair.announce_claim(ACCOUNTS[0]);
    let after = Cursor { incarnation: 1, position: 0 };
    let request = AccountRequest::ReadTimeline(ReadTimeline { after, limit: 1, archived: true });
    let error = pair.nodes[0].read_account(ACCOUNTS[0], request).unwrap_err();
    assert_eq!(error.code, ErrorCode::Moving);
}

impl RelayPair {
    fn damage_row(&mut self, keyspace: Keyspace, prefix: &[u8], row_index: usize) {
        let keys = self.nodes[0].disk.rows(keyspace).keys();
        let key = keys.filter(|key| key.starts_with(prefix)).nth(row_index).unwrap().clone();
        self.nodes[0].unreadable_ranges.push(KeyRange::new(keyspace, key.clone(), key));
    }

    /// Leaves one untransmitted message in each account's outbox.
    fn queue_messages(&mut self) -> [MessageKey; 3] {
        self.nodes[0].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
        ACCOUNTS.map(|account| self.send_message(account, account))
    }

    fn list_resolved(&self, keys: [MessageKey; 3]) -> [bool; 3] {
        let mut node = self.nodes[0].clone();
        node.unreadable_ranges.clear();
        [0, 1, 2].map(|index| {
            let response =
                node.read_account(ACCOUNTS[index], AccountRequest::GetStatus(keys[index]));
            match response {
                Ok(AccountResponse::Status(status)) => status.is_resolved(),
                response => response.unwrap_err().code == ErrorCode::KeyTooOld,
            }
        })
    }

    /// Reads the timeline of the first account at relay 1.
    fn read_moved_events(&mut self) -> Vec<Event> {
        let after = Cursor { incarnation: 1, position: 0 };
        let request =
            AccountRequest::ReadTimeline(ReadTimeline { after, limit: 10, archived: false });
        let Ok(AccountResponse::Timeline(page)) = self.nodes[1].read_account(ACCOUNTS[0], request)
        else {
            panic!("expected a timeline page")
        };
        page.entries.into_iter().map(|entry| entry.event).collect()
    }

    /// Passes a claim to relay 0, whose request to the directory is lost.
    fn announce_claim(&mut self, account: AccountId) {
        let route = Route::new(account, create_relay_id(0)).recover_at(create_relay_id(1));
        self.nodes[0].run_query(&Input::Claim(sign_record(route)));
    }

    fn run_query(&mut self, query: AdminQuery) -> AdminResponse {
        let mut outputs = self.nodes[0].run_query(&Input::Admin { request_id: 0, query });
        let Some(Output::AdminReply { result, .. }) = outputs.pop() else {
            panic!("expected a reply")
        };
        self.report_count += outputs.iter().filter(|output| is_damage_report(output)).count();
        result.unwrap()
    }
}
