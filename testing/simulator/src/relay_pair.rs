//! Two relays and the registers on a network that delivers everything at once, for scripted runs.

use std::collections::VecDeque;
use std::time::Duration;

use vireo_core::{Config, Input, Output};
use vireo_protocol::{AccountId, AccountRequest, ApiError, FlowId, MessageKey, Route, Submit};

use crate::directory::Registers;
use crate::fixtures::*;
use crate::node::{Batch, Node};

/// Accounts of slot 0, in key order, which relay 0 hosts at first.
pub const ACCOUNTS: [AccountId; 3] = [AccountId([1; 32]), AccountId([2; 32]), AccountId([3; 32])];
pub const DELIVERY_WINDOW: Duration = Duration::from_secs(40);

pub struct RelayPair {
    pub nodes: [Node; 2],
    /// The number of `Damage` outputs.
    pub report_count: usize,
    /// The error of the latest refused request.
    pub last_error: Option<ApiError>,
    pub registers: Registers,
}

impl RelayPair {
    pub fn new() -> Self {
        let nodes = [0, 1].map(|index| {
            let defaults = Config::new(create_relay_id(index), DELIVERY_WINDOW);
            Node::new(Config { timeline_retention: DELIVERY_WINDOW / 4, ..defaults }, 1, None)
        });
        let mut pair =
            Self { nodes, registers: Registers::default(), report_count: 0, last_error: None };
        for account in ACCOUNTS {
            let placement = create_initial_placement(Route::new(account, create_relay_id(0)));
            pair.deliver_input(
                0,
                Some(Input::Place { request_id: 0, placement, settings: None }),
                |_| {},
            );
        }
        pair
    }

    /// Submits a message at the sender's home, with a key of the current time.
    pub fn send_message(&mut self, sender: AccountId, recipient: AccountId) -> MessageKey {
        let key = MessageKey::new(self.nodes[0].runtime.now, [recipient.0[0]; 10]);
        self.submit_key(sender, recipient, key);
        key
    }

    pub fn submit_key(&mut self, sender: AccountId, recipient: AccountId, key: MessageKey) {
        let incarnation = self.get_route(sender).incarnation;
        let envelope =
            create_envelope(FlowId { sender, device: create_device_id(0), recipient }, key, 0);
        self.send_request(
            sender,
            0,
            AccountRequest::Submit(Submit::new(envelope, None, incarnation)),
        );
    }

    pub fn get_route(&self, account: AccountId) -> Route {
        self.registers.get_route(account).expect("the account is registered")
    }

    #[cfg(test)]
    pub fn get_status(
        &mut self,
        sender: AccountId,
        key: MessageKey,
    ) -> vireo_protocol::MessageStatus {
        let index = get_relay_index(self.get_route(sender).home);
        match self.nodes[index].read_account(sender, AccountRequest::GetStatus(key)) {
            Ok(vireo_protocol::AccountResponse::Status(status)) => status,
            result => panic!("expected the status of {key}, got {result:?}"),
        }
    }

    /// Reads the first page of the timeline at the account's home.
    #[cfg(test)]
    pub fn read_timeline(&mut self, account: AccountId) -> vireo_protocol::TimelinePage {
        let after = vireo_protocol::Cursor { incarnation: 1, position: 0 };
        let read = vireo_protocol::ReadTimeline { after, limit: u32::MAX, archived: false };
        let index = get_relay_index(self.get_route(account).home);
        match self.nodes[index].read_account(account, AccountRequest::ReadTimeline(read)) {
            Ok(vireo_protocol::AccountResponse::Timeline(page)) => page,
            result => panic!("expected the timeline of {account}, got {result:?}"),
        }
    }

    #[cfg(test)]
    pub fn send_placement(&mut self, placement: vireo_protocol::Placement) {
        let index = get_relay_index(placement.route.home);
        let input = Input::Place { request_id: 0, placement, settings: None };
        self.deliver_input(index, Some(input), |_| {});
    }

    #[cfg(test)]
    pub fn recover_account(&mut self, account: AccountId, index: usize) {
        let current = self.get_route(account);
        let route = current.recover_at(create_relay_id(index));
        self.send_placement(create_initial_placement(route));
        let claim = Input::Claim(sign_record(route));
        self.deliver_input(get_relay_index(current.home), Some(claim), |_| {});
        self.run_for(Duration::from_secs(2));
        assert_eq!(self.nodes[index].get_served_route(account), Some(route));
    }

    pub fn send_request(
        &mut self,
        account: AccountId,
        device_index: usize,
        request: AccountRequest,
    ) {
        let home = self.get_route(account).home;
        let input = Input::Request {
            request_id: 0,
            account,
            device: create_device_id(device_index),
            request,
        };
        self.deliver_input(get_relay_index(home), Some(input), |_| {});
    }

    /// Returns whether `account` has moved to relay 1. `modify` sees each input in transit.
    pub fn move_account(&mut self, account: AccountId, modify: impl FnMut(&mut Input)) -> bool {
        let route = Route::new(account, create_relay_id(0)).move_to(create_relay_id(1));
        self.deliver_input(
            1,
            Some(Input::Place { request_id: 0, placement: create_move(route), settings: None }),
            modify,
        );
        self.nodes[1].get_served_route(account) == Some(route)
    }

    pub fn run_for(&mut self, duration: Duration) {
        for index in (0..duration.as_secs()).flat_map(|_| [0, 1]) {
            let runtime = &mut self.nodes[index].runtime;
            runtime.uptime += Duration::from_secs(1);
            runtime.now = runtime.now + Duration::from_secs(1);
            self.deliver_input(index, None, |_| {});
        }
    }

    /// Handles `input`, polls, and delivers everything that results. Panics on a busy loop.
    pub fn deliver_input(
        &mut self,
        index: usize,
        input: Option<Input>,
        mut modify: impl FnMut(&mut Input),
    ) {
        let mut queue = VecDeque::from([(create_relay_id(index), input)]);
        for _ in 0..MAX_STEPS_PER_INSTANT {
            let Some((relay, input)) = queue.pop_front() else { return };
            let Some(node) = self.nodes.iter_mut().find(|node| node.config.relay == relay) else {
                continue;
            };
            let mut batch = Batch::default();
            if let Some(mut input) = input {
                modify(&mut input);
                node.handle_input(&input, &mut batch);
            }
            if node.poll_partitions(&mut batch).is_zero() {
                queue.push_back((relay, None));
            }
            for effect in batch.effects {
                self.report_count += usize::from(matches!(effect.output, Output::Damage(_)));
                let (target, input) = match effect.output {
                    Output::Send { peer, message } => (peer, Input::Peer { peer: relay, message }),
                    Output::Directory(operation) => {
                        (relay, self.registers.execute_operation(relay, &operation))
                    }
                    Output::LookUp { lookup_id, account } => {
                        let result = self.registers.look_up_route(account);
                        (relay, Input::LookedUp { lookup_id, account, result })
                    }
                    Output::Reply { result: Err(error), .. } => {
                        self.last_error = Some(error);
                        continue;
                    }
                    _ => continue,
                };
                queue.push_back((target, Some(input)));
            }
        }
        panic!("the relays are still busy after {MAX_STEPS_PER_INSTANT} steps");
    }
}

const MAX_STEPS_PER_INSTANT: usize = 1000;

#[cfg(test)]
mod tests {
    use vireo_protocol::{ErrorCode, PeerMessage, Pull, PullReply, PullResult};

    use super::*;
    use crate::node::Effect;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn restart_past_the_deadline_retains_a_key_record_for_the_grace_period() {
        let mut pair = RelayPair::new();
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        let node = &mut pair.nodes[0];
        node.disk.sync();
        node.restart_process(1);
        (node.runtime.now, node.runtime.uptime) =
            (START_TIME + 3 * DELIVERY_WINDOW, Duration::ZERO);
        assert_collection_is_postponed(&mut pair, key);
    }

    #[test]
    fn time_without_a_lease_does_not_count_towards_the_grace_period() {
        let mut pair = RelayPair::new();
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        pair.nodes[0].runtime.has_lease = false;
        pair.run_for(3 * DELIVERY_WINDOW);
        pair.nodes[0].runtime.has_lease = true;
        assert_collection_is_postponed(&mut pair, key);
    }

    #[test]
    fn fast_clock_retains_a_key_record_for_the_whole_window() {
        let mut pair = RelayPair::new();
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        pair.nodes[0].shared.clock_lead = 2 * DELIVERY_WINDOW;
        pair.run_for(3 * DELIVERY_WINDOW - SECOND);
        for expected in [None, Some(ErrorCode::KeyTooOld)] {
            pair.submit_key(ACCOUNTS[0], ACCOUNTS[1], key);
            assert_eq!(pair.last_error.take().map(|error| error.code), expected);
            pair.run_for(2 * SECOND);
        }
    }

    /// An expected failure: a flow's keys must rise, and none may be ahead of the clock.
    #[test]
    #[should_panic(expected = "the device is blocked")]
    fn device_sends_after_the_correction_of_an_accepted_clock_step() {
        let mut pair = RelayPair::new();
        pair.nodes[0].runtime.now = START_TIME + Duration::from_hours(48);
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        pair.nodes[0].runtime.now = START_TIME;
        pair.submit_key(ACCOUNTS[0], ACCOUNTS[1], MessageKey::generate_after(key, START_TIME));
        assert_eq!(pair.last_error, None, "the device is blocked");
    }

    /// Relay 0 hosts the account, and exports a store of relay 1 that claims it too.
    #[test]
    fn exporter_releases_no_account_whose_home_is_another_relay() {
        let (mut pair, account) = (RelayPair::new(), ACCOUNTS[0]);
        let register = pair.registers.get(account).unwrap();
        let node = &mut pair.nodes[0];
        (node.config.relay, node.config.exporter) = (create_relay_id(1), Some(create_relay_id(0)));
        node.disk.sync();
        node.restart_process(1);
        let peer = create_relay_id(2);
        let pull_chunks = |node: &mut Node| {
            let (route, mut batch) = (sign_record(register.route.move_to(peer)), Batch::default());
            for chunk_index in 0..3 {
                let message = PeerMessage::Pull(Pull { route, transfer_id: 1, chunk_index });
                node.handle_input(&Input::Peer { peer, message }, &mut batch);
                node.handle_input(
                    &Input::Register { account, register: Some(register) },
                    &mut batch,
                );
            }
            let get_chunk = |effect: Effect| match effect.output {
                Output::Send {
                    message:
                        PeerMessage::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }),
                    ..
                } => Some(chunk),
                _ => None,
            };
            batch.effects.into_iter().filter_map(get_chunk).collect::<Vec<_>>()
        };
        let releases: Vec<_> = pull_chunks(node).iter().map(|chunk| chunk.release).collect();
        assert_eq!(releases, [None]);
        node.handle_input(&Input::Departure(register.route), &mut Batch::default());
        assert_eq!(pull_chunks(node), []);
    }

    #[test]
    fn move_before_the_deadline_retains_a_key_record_for_the_grace_period() {
        let mut pair = RelayPair::new();
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        pair.run_for(DELIVERY_WINDOW - SECOND);
        assert!(pair.move_account(ACCOUNTS[0], |_| {}));
        // Another key that is almost overdue must not shorten the period.
        pair.submit_key(ACCOUNTS[0], ACCOUNTS[2], MessageKey::new(START_TIME, [9; 10]));
        assert_collection_is_postponed(&mut pair, key);
    }

    #[test]
    fn frequent_moves_neither_restart_nor_shorten_the_grace_period() {
        let mut pair = RelayPair::new();
        let key = pair.send_message(ACCOUNTS[0], ACCOUNTS[1]);
        let collected_at = (1..=40).find(|move_count| {
            let route = pair.get_route(ACCOUNTS[0]).move_to(create_relay_id(move_count % 2));
            pair.send_placement(create_move(route));
            assert_eq!(pair.get_route(ACCOUNTS[0]), route);
            pair.run_for(DELIVERY_WINDOW / 8);
            pair.submit_key(ACCOUNTS[0], ACCOUNTS[1], key);
            pair.last_error.take().is_some_and(|error| error.code == ErrorCode::KeyTooOld)
        });
        // The deadline is after 8 moves, and a grace period lasts as long.
        assert!(matches!(collected_at, Some(16..=25)), "collected after {collected_at:?} moves");
    }

    /// Asserts that `key` can be retried for one `DELIVERY_WINDOW` from now, and no longer.
    fn assert_collection_is_postponed(pair: &mut RelayPair, key: MessageKey) {
        for (delay, expected) in
            [(DELIVERY_WINDOW - SECOND, None), (2 * SECOND, Some(ErrorCode::KeyTooOld))]
        {
            pair.run_for(delay);
            pair.submit_key(ACCOUNTS[0], ACCOUNTS[1], key);
            assert_eq!(pair.last_error.take().map(|error| error.code), expected);
        }
    }

    #[test]
    #[should_panic(expected = "recovery 65 is refused")]
    fn account_recovers_at_one_relay_any_number_of_times() {
        let (mut pair, mut route) = (RelayPair::new(), Route::new(ACCOUNTS[0], create_relay_id(0)));
        for recovery_count in 1..=65 {
            assert!(recover_at_home(&mut pair, &mut route), "recovery {recovery_count} is refused");
        }
    }

    #[test]
    fn relay_admits_an_account_until_it_has_64_archives() {
        let (mut pair, home) = (RelayPair::new(), create_relay_id(0));
        let mut route = Route::new(ACCOUNTS[0], home);
        for archive_count in 0..=64 {
            let is_served = recover_at_home(&mut pair, &mut route);
            assert_eq!(is_served, archive_count < 64, "archive_count is {archive_count}");
        }
    }

    /// Advances `route` by a recovery at relay 0, and returns whether that serves it.
    fn recover_at_home(pair: &mut RelayPair, route: &mut Route) -> bool {
        *route = route.recover_at(route.home);
        let placement = create_initial_placement(*route);
        pair.deliver_input(
            0,
            Some(Input::Place { request_id: 0, placement, settings: None }),
            |_| {},
        );
        pair.run_for(Duration::from_secs(5));
        pair.nodes[0].get_served_route(route.account) == Some(*route)
    }
}
