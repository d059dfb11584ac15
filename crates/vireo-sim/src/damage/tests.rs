//! Permanent damage to one row is reported and does not stop the other accounts of its slot.

use std::time::Duration;

use vireo_core::{AccountState, AdminQuery, AdminResponse, Config, Input, LinkState};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Cursor, FlowId, MessageKey, ReadTimeline, Route,
    Submit,
};

use super::*;
use crate::directory::Registers;
use crate::fixtures::*;
use crate::node::{Batch, Node};

/// Accounts of slot 0, in key order.
const ACCOUNTS: [AccountId; 3] = [AccountId([1; 32]), AccountId([2; 32]), AccountId([3; 32])];
const DELIVERY_WINDOW: Duration = Duration::from_secs(100);
const COUNTERS_PREFIX: &[u8] = &[0, 0];
const ENTRY_PREFIX: &[u8] = &[0, 1];
const QUEUE_PREFIX: &[u8] = &[0, 2];
const EXPIRY_TIMER_PREFIX: &[u8] = &[0, 3, 0];

#[test]
fn timer_that_cannot_be_read_or_run_is_repeated_and_delays_no_other() {
    for (keyspace, prefix) in
        [(Keyspace::Queues, EXPIRY_TIMER_PREFIX), (Keyspace::Records, ENTRY_PREFIX)]
    {
        let mut fixture = Fixture::new();
        let keys = fixture.queue_messages();
        fixture.damage_row(keyspace, prefix, 1);
        fixture.run_for(DELIVERY_WINDOW * 2);
        assert_eq!(fixture.list_resolved(keys), [true, false, true]);
        assert!((1..100).contains(&fixture.report_count), "{} reports", fixture.report_count);

        fixture.nodes[0].unreadable_range = None;
        fixture.run_for(Duration::from_secs(6));
        assert_eq!(fixture.list_resolved(keys), [true; 3]);
    }
}

#[test]
fn unreadable_queue_row_delays_no_other_flow_after_a_restart() {
    let mut fixture = Fixture::new();
    let keys = fixture.queue_messages();
    fixture.damage_row(Keyspace::Queues, QUEUE_PREFIX, 0);
    fixture.nodes[0].disk.sync();
    fixture.nodes[0].restart_process(1);
    fixture.nodes[0].shared.link_states.clear();
    fixture.run_for(Duration::from_secs(2));
    assert_eq!(fixture.list_resolved(keys), [false, true, true]);

    fixture.nodes[0].unreadable_range = None;
    fixture.run_for(Duration::from_secs(20));
    assert_eq!(fixture.list_resolved(keys), [true; 3]);
}

#[test]
fn unreadable_counters_stop_no_message_move_or_query() {
    let mut fixture = Fixture::new();
    fixture.damage_row(Keyspace::Records, COUNTERS_PREFIX, 0);
    let keys = ACCOUNTS.map(|account| fixture.send_message(account));
    assert_eq!(fixture.list_resolved(keys), [true; 3]);
    assert!(fixture.move_account(ACCOUNTS[0]));

    for expected_counts in [(0, 1), (2, 0)] {
        let AdminResponse::Statistics(totals) = fixture.run_query(AdminQuery::GetStatistics) else {
            panic!("expected statistics")
        };
        assert_eq!((totals.account_count, totals.unreadable_slot_count), expected_counts);
        fixture.nodes[0].unreadable_range = None;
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
        let mut fixture = Fixture::new();
        fixture.damage_row(Keyspace::Records, prefix, row_index);
        let query = AdminQuery::ListAccounts { after: None, limit: 10 };
        let AdminResponse::Accounts(page) = fixture.run_query(query) else {
            panic!("expected accounts")
        };
        assert_eq!(page.iter().map(|row| (row.account, row.state)).collect::<Vec<_>>(), expected);
        assert_eq!(fixture.report_count, 1);
    }
}

#[test]
fn claim_holds_although_the_entry_was_unreadable_when_it_arrived() {
    let mut fixture = Fixture::new();
    fixture.damage_row(Keyspace::Records, ENTRY_PREFIX, 0);
    fixture.announce_claim(ACCOUNTS[0]);
    fixture.nodes[0].unreadable_range = None;
    assert_eq!(fixture.nodes[0].get_served_route(ACCOUNTS[0]), None);
}

#[test]
fn archive_of_a_claimed_account_is_not_reported_as_absent() {
    let mut fixture = Fixture::new();
    fixture.announce_claim(ACCOUNTS[0]);
    let after = Cursor { incarnation: 1, position: 0 };
    let request = AccountRequest::ReadTimeline(ReadTimeline { after, limit: 1, archived: true });
    let error = fixture.nodes[0].read_account(ACCOUNTS[0], request).unwrap_err();
    assert_eq!(error.code, ErrorCode::Moving);
}

/// Two relays on a network without faults. Relay 0 hosts [`ACCOUNTS`].
struct Fixture {
    nodes: [Node; 2],
    registers: Registers,
    report_count: usize,
}

impl Fixture {
    fn new() -> Self {
        let nodes = [0, 1]
            .map(|index| Node::new(Config::new(create_relay_id(index), DELIVERY_WINDOW), 1, None));
        let mut fixture = Self { nodes, registers: Registers::default(), report_count: 0 };
        for account in ACCOUNTS {
            let placement = create_initial_placement(Route::new(account, create_relay_id(0)));
            fixture.deliver_input(0, Some(Input::Place { request_id: 0, placement }));
        }
        fixture
    }

    fn damage_row(&mut self, keyspace: Keyspace, prefix: &[u8], row_index: usize) {
        let keys = self.nodes[0].disk.rows(keyspace).keys();
        let key = keys.filter(|key| key.starts_with(prefix)).nth(row_index).unwrap().clone();
        self.nodes[0].unreadable_range = Some(KeyRange { keyspace, first: key.clone(), last: key });
    }

    /// Sends a message from `account` to itself.
    fn send_message(&mut self, account: AccountId) -> MessageKey {
        let (device, key) = (create_device_id(0), MessageKey::new(START_TIME, [0; 10]));
        let envelope =
            create_envelope(FlowId { sender: account, device, recipient: account }, key, 0);
        let request = AccountRequest::Submit(Submit { envelope, after: None, incarnation: 1 });
        self.deliver_input(0, Some(Input::Request { request_id: 0, account, device, request }));
        key
    }

    /// Leaves one untransmitted message in each account's outbox.
    fn queue_messages(&mut self) -> [MessageKey; 3] {
        self.nodes[0].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
        ACCOUNTS.map(|account| self.send_message(account))
    }

    fn list_resolved(&self, keys: [MessageKey; 3]) -> [bool; 3] {
        let mut node = self.nodes[0].clone();
        node.unreadable_range = None;
        [0, 1, 2].map(|index| {
            let response =
                node.read_account(ACCOUNTS[index], AccountRequest::GetStatus(keys[index]));
            match response {
                Ok(AccountResponse::Status(status)) => status.is_resolved(),
                response => response.unwrap_err().code == ErrorCode::KeyTooOld,
            }
        })
    }

    /// Returns whether `account` has moved to relay 1.
    fn move_account(&mut self, account: AccountId) -> bool {
        let route = Route::new(account, create_relay_id(0)).move_to(create_relay_id(1));
        self.deliver_input(1, Some(Input::Place { request_id: 0, placement: create_move(route) }));
        self.nodes[1].get_served_route(account) == Some(route)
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

    fn run_for(&mut self, duration: Duration) {
        for index in (0..duration.as_secs()).flat_map(|_| [0, 1]) {
            let conditions = &mut self.nodes[index].conditions;
            conditions.uptime += Duration::from_secs(1);
            conditions.now = START_TIME + conditions.uptime;
            self.deliver_input(index, None);
        }
    }

    /// Handles `input`, polls, and delivers everything that results.
    fn deliver_input(&mut self, index: usize, input: Option<Input>) {
        let (mut batch, relay) = (Batch::default(), create_relay_id(index));
        input.inspect(|input| self.nodes[index].handle_input(input, &mut batch));
        self.nodes[index].poll_partitions(&mut batch);
        for effect in batch.effects {
            self.report_count += usize::from(is_damage_report(&effect.output));
            let (target, input) = match effect.output {
                Output::Send { peer, message } => (peer, Input::Peer { peer: relay, message }),
                Output::Directory(operation) => {
                    (relay, self.registers.execute_operation(relay, &operation, false))
                }
                _ => continue,
            };
            self.deliver_input(get_relay_index(target), Some(input));
        }
    }
}
