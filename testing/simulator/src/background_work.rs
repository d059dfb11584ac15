//! Background work costs in proportion to what is due. The tests count reads and messages.

use std::collections::VecDeque;
use std::time::Duration;

use vireo_core::{Config, Input, LinkState, LookupResult, Output, Rule};
use vireo_protocol::{
    AccountId, AccountRequest, CommittedRoute, FlowId, FlowOperation, FlowReply, FlowRequest,
    MessageKey, PeerMessage, Register, RegisterOperation, RelayId, Route, Submit, Verdict,
};

use crate::fixtures::*;
use crate::node::{Batch, Node};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

#[test]
fn expiry_reads_a_constant_number_of_rows_for_each_message() {
    const FLOW_COUNT: u32 = 2000;
    // A key of the second age is submitted shortly before its deadline.
    for (window, key_age) in
        [(18 * SECOND, Duration::ZERO), (WEEK, Duration::ZERO), (WEEK, WEEK - 100 * SECOND)]
    {
        let mut relay = ScriptedRelay::new(window, 1, 1);
        relay.set_link_states(LinkState::Connecting);
        for index in 0..FLOW_COUNT {
            relay.submit_message(0, index, Duration::ZERO);
            relay.submit_message(0, FLOW_COUNT + index, key_age);
            relay.run_steps(1, window / FLOW_COUNT);
        }
        relay.run_steps(FLOW_COUNT * 8 / 7, window / FLOW_COUNT);
        let (work, message_count) = (relay.take_work(), 2 * FLOW_COUNT as usize);
        assert_eq!(work.count_rule(Rule::ResolvedExpired), message_count);
        let reads_per_message = work.batch.read_count / message_count;
        println!("window {window:?}, key age {key_age:?}: {reads_per_message} reads per message");
        assert!(reads_per_message <= 80, "{reads_per_message} reads per message");
    }
}

#[test]
fn collection_reads_a_constant_number_of_rows_for_each_key() {
    for messages_per_window in [20, 200, 2000] {
        let mut relay = ScriptedRelay::new(WEEK, 1, 1);
        relay.are_peers_answering = true;
        let (message_count, mut read_count) = (4 * messages_per_window, 0);
        for index in 0..message_count {
            relay.submit_message(0, index, Duration::ZERO);
            let previous_read_count = relay.work.batch.read_count;
            relay.run_steps(1, WEEK / messages_per_window);
            read_count += relay.work.batch.read_count - previous_read_count;
        }
        let collected_count = relay.work.count_rule(Rule::KeyCollected);
        let overdue_count = 3 * messages_per_window as usize + 1 - collected_count;
        assert!(overdue_count <= 32 + messages_per_window as usize / 8, "{overdue_count} keys");
        let reads_per_key = read_count / collected_count;
        println!("{messages_per_window} messages per window: {reads_per_key} reads per key");
        assert!(reads_per_key <= if messages_per_window < 32 { 6 } else { 16 }, "{reads_per_key}");
    }
}

#[test]
fn each_untransmitted_message_expires_at_its_deadline() {
    let mut relay = ScriptedRelay::new(100 * SECOND, 1, 1);
    relay.set_link_states(LinkState::Connecting);
    let mut deadlines = Vec::new();
    for second in 0..500 {
        if second < 400 {
            // Each of the 70 flows has its own key age, and some have two unresolved messages.
            let flow_index = second % 70;
            relay.submit_message(0, flow_index, flow_index * SECOND);
            deadlines.push(second + 100 - flow_index);
        }
        relay.run_steps(1, SECOND);
        let expected = deadlines.iter().filter(|deadline| **deadline <= second + 1).count();
        assert_eq!(relay.work.count_rule(Rule::ResolvedExpired), expected, "second {second}");
    }
}

#[test]
fn poll_reads_a_bounded_number_of_rows_however_much_is_due() {
    let mut relay = ScriptedRelay::new(WEEK, 128, 1);
    relay.set_link_states(LinkState::Connecting);
    for index in 0..128 * 100 {
        relay.submit_message(index as usize % 128, index, Duration::ZERO);
    }
    relay.run_steps(1, 8 * DAY);
    let work = relay.take_work();
    assert_eq!(work.count_rule(Rule::ResolvedExpired), 128 * 100);
    println!("{} reads in one poll", work.max_poll_read_count);
    assert!(work.max_poll_read_count <= 5000, "{} reads in one poll", work.max_poll_read_count);
}

#[test]
fn timers_of_many_accounts_share_their_scans_and_fire_in_short_polls() {
    const ACCOUNT_COUNT: usize = 250;
    let mut relay = ScriptedRelay::new(20 * SECOND, ACCOUNT_COUNT, 1);
    relay.are_peers_answering = true;
    for index in 0..ACCOUNT_COUNT {
        relay.submit_message(index, 0, Duration::ZERO);
        relay.run_steps(1, SECOND / 100);
    }
    relay.take_work();
    relay.run_steps(2500, SECOND / 100);
    let work = relay.take_work();
    assert_eq!(work.count_rule(Rule::KeyCollected), ACCOUNT_COUNT);
    let reads_per_account = work.batch.read_count / ACCOUNT_COUNT;
    println!("{reads_per_account} reads per account, {} in one poll", work.max_poll_read_count);
    assert!(reads_per_account <= 18, "{reads_per_account} reads per account");
    assert!(work.max_poll_read_count <= 600, "{} reads in one poll", work.max_poll_read_count);
}

#[test]
fn retire_backs_off_while_a_peer_is_gone_and_completes_when_it_returns() {
    const FLOW_COUNT: u32 = 20_000;
    for link_state in [LinkState::Unreachable, LinkState::Up] {
        let mut relay = ScriptedRelay::new(WEEK, 1, 1);
        (0..FLOW_COUNT).for_each(|index| relay.receive_message(index));
        assert_eq!(relay.take_work().lookup_count, FLOW_COUNT as usize);
        relay.set_link_states(link_state);
        relay.run_steps(1, WEEK);
        relay.run_steps(30, SECOND);
        relay.run_steps(8 * 24 * 60, 60 * SECOND);
        let Work { retire_count, lookup_count, .. } = relay.take_work();
        println!("{retire_count} requests and {lookup_count} lookups in 8 days");
        assert!((1..FLOW_COUNT as usize).contains(&retire_count), "{retire_count} requests");
        assert!(lookup_count < FLOW_COUNT as usize, "{lookup_count} lookups");

        relay.set_link_states(LinkState::Up);
        relay.are_peers_answering = true;
        relay.run_steps(2 * 24 * 60, 60 * SECOND);
        let work = relay.take_work();
        assert_eq!(work.count_rule(Rule::FlowRetired), FLOW_COUNT as usize);
        assert_eq!(work.retire_count, FLOW_COUNT as usize);
    }
}

#[test]
fn queues_of_unreachable_peers_are_polled_at_a_bounded_rate_until_they_return() {
    const FLOW_COUNT: u32 = 40 * 500;
    let mut relay = ScriptedRelay::new(WEEK, 1, 40);
    (0..FLOW_COUNT).for_each(|index| relay.submit_message(0, index, Duration::ZERO));
    relay.set_link_states(LinkState::Unreachable);
    relay.run_steps(8, DAY);
    relay.run_steps(100, SECOND / 10);
    assert_eq!(relay.take_work().count_rule(Rule::ResolvedExpired), 0);
    relay.run_steps(2000, SECOND / 10);
    let lookups_per_second = relay.take_work().lookup_count / 200;
    println!("{lookups_per_second} lookups per second");
    assert!((1..=1024).contains(&lookups_per_second), "{lookups_per_second} lookups per second");

    relay.are_peers_answering = true;
    relay.set_link_states(LinkState::Up);
    relay.run_steps(10, SECOND / 10);
    assert_eq!(relay.take_work().count_rule(Rule::ResolvedExpired), FLOW_COUNT as usize);
    relay.run_steps(14, DAY);
    assert_eq!(relay.take_work().count_rule(Rule::KeyCollected), FLOW_COUNT as usize);
    relay.run_steps(100, DAY);
    assert_eq!(relay.take_work().batch.read_count, 0);
}

#[test]
fn moves_back_off_while_their_source_is_gone_and_resume_after_a_restart() {
    const MOVE_COUNT: usize = 100;
    let [source, destination] = [0, 1].map(create_relay_id);
    let mut node = Node::new(Config::new(destination, WEEK), 1, None);
    let place_account = |node: &mut Node, index: usize| {
        let route = Route::new(AccountId([index as u8; 32]), source).move_to(destination);
        let input = Input::Place { request_id: 0, placement: create_move(route), settings: None };
        let mut batch = Batch::default();
        node.handle_input(&input, &mut batch);
        assert!(!batch.effects.iter().any(|effect| matches!(effect.output, Output::Reply { .. })));
    };
    // Returns the numbers of directory operations, pulls and replies.
    let run_for = |node: &mut Node, second_count: usize| {
        let mut counts = [0; 3];
        for _ in 0..second_count {
            node.runtime.uptime += SECOND;
            node.runtime.now = START_TIME + node.runtime.uptime;
            let mut batch = Batch::default();
            while node.poll_partitions(&mut batch).is_zero() {}
            while let Some(effect) = batch.effects.pop() {
                match effect.output {
                    Output::Directory(operation) => {
                        counts[0] += 1;
                        let account = operation.account();
                        let route = commit_route(sign_record(Route::new(account, source)));
                        let register = Some(Register::new(route));
                        node.handle_input(&Input::Register { account, register }, &mut batch);
                    }
                    Output::Send { .. } => counts[1] += 1,
                    Output::Reply { .. } => counts[2] += 1,
                    _ => {}
                }
            }
        }
        counts
    };
    (0..MOVE_COUNT).for_each(|index| place_account(&mut node, index));
    run_for(&mut node, 120);
    let [operation_count, pull_count, _] = run_for(&mut node, 600);
    assert_eq!((operation_count, pull_count), (20 * MOVE_COUNT, 20 * 32));

    place_account(&mut node, 0);
    assert_eq!(run_for(&mut node, 1)[2], 1, "a device gets its progress after a second");
    run_for(&mut node, 5);
    node.disk.sync();
    node.restart_process(1);
    let [operation_count, pull_count, _] = run_for(&mut node, 31);
    assert!(operation_count >= MOVE_COUNT && pull_count >= 32);
}

#[test]
fn lookup_that_always_outlasts_its_timeout_still_routes_the_message() {
    let mut relay = ScriptedRelay::new(WEEK, 1, 1);
    let (sender, recipient) = (create_account_id(0), create_remote_account(0));
    let flow = FlowId { sender, device: create_device_id(0), recipient };
    let envelope = create_envelope(flow, MessageKey::new(START_TIME, [0; 10]), 0);
    let request = AccountRequest::Submit(Submit::new(envelope, None, 1));
    let submit = Input::Request { request_id: 0, account: sender, device: flow.device, request };
    let result = LookupResult::Found(relay.get_remote_route(recipient));
    let (node, mut batch) = (&mut relay.node, Batch::default());
    let mut inputs = VecDeque::from([(0, submit)]);
    for second in 0..45 {
        node.runtime.uptime += SECOND;
        while inputs.front().is_some_and(|(due_second, _)| *due_second == second) {
            node.handle_input(&inputs.pop_front().unwrap().1, &mut batch);
        }
        while node.poll_partitions(&mut batch).is_zero() {}
        for effect in batch.effects.drain(..) {
            if let Output::LookUp { lookup_id, account } = effect.output {
                inputs.push_back((second + 25, Input::LookedUp { lookup_id, account, result }));
            }
        }
    }
    assert_ne!(batch.rule_counts[Rule::Transmitted as usize], 0);
}

#[test]
fn flow_continues_when_its_link_returns_although_its_lookup_is_unanswered() {
    let mut relay = ScriptedRelay::new(WEEK, 1, 1);
    let route = relay.get_remote_route(create_remote_account(0));
    let (lookup_id, account, result) = (0, route.account, LookupResult::Found(route));
    relay.run_until_idle([Input::LookedUp { lookup_id, account, result }]);
    relay.is_directory_answering = false;
    relay.set_link_states(LinkState::Unreachable);
    relay.submit_message(0, 0, Duration::ZERO);
    relay.run_steps(1, SECOND);
    assert_eq!((relay.work.lookup_count, relay.work.count_rule(Rule::Transmitted)), (1, 0));
    relay.set_link_states(LinkState::Up);
    relay.run_steps(1, SECOND);
    assert_eq!(relay.work.count_rule(Rule::Transmitted), 1);
}

#[test]
fn untrusted_clock_does_not_delay_a_retirement() {
    let mut relay = ScriptedRelay::new(DAY, 1, 1);
    (relay.node.runtime.now, relay.node.runtime.is_clock_trusted) = (START_TIME + WEEK, false);
    let sender = create_remote_account(0);
    let flow = FlowId { sender, device: create_device_id(0), recipient: create_account_id(0) };
    let envelope = create_envelope(flow, MessageKey::new(START_TIME, [0; 10]), 0);
    let operation = FlowOperation::new_deliver(envelope, None);
    relay.run_until_idle([relay.create_flow_request(sender, operation)]);
    relay.node.runtime.is_clock_trusted = true;
    relay.are_peers_answering = true;
    relay.run_steps(1, DAY);
    assert_eq!(relay.work.count_rule(Rule::FlowRetired), 1);
}

#[test]
fn forward_step_of_a_trusted_clock_does_not_shorten_the_delivery_window() {
    let mut relay = ScriptedRelay::new(WEEK, 1, 1);
    relay.set_link_states(LinkState::Connecting);
    relay.submit_message(0, 0, Duration::ZERO);
    let runtime = &mut relay.node.runtime;
    (runtime.now, runtime.expiry_delay) = (runtime.now + 400 * DAY, 400 * DAY);
    relay.run_steps(6, DAY);
    assert_eq!(relay.work.count_rule(Rule::ResolvedExpired), 0);
    relay.node.runtime.expiry_delay = Duration::ZERO;
    relay.run_steps(1, DAY);
    assert_eq!(relay.work.count_rule(Rule::ResolvedExpired), 1);
}

/// One relay whose directory and peers answer at once.
struct ScriptedRelay {
    node: Node,
    peer_count: usize,
    are_peers_answering: bool,
    is_directory_answering: bool,
    work: Work,
}

#[derive(Default)]
struct Work {
    batch: Batch,
    max_poll_read_count: usize,
    retire_count: usize,
    lookup_count: usize,
}

impl Work {
    fn count_rule(&self, rule: Rule) -> usize {
        self.batch.rule_counts[rule as usize] as usize
    }
}

impl ScriptedRelay {
    fn new(delivery_window: Duration, account_count: usize, peer_count: usize) -> Self {
        let node = Node::new(Config::new(create_relay_id(0), delivery_window), 1, None);
        let mut relay = Self {
            node,
            peer_count,
            are_peers_answering: false,
            is_directory_answering: true,
            work: Work::default(),
        };
        for account in (0..account_count).map(create_account_id) {
            let placement = create_initial_placement(Route::new(account, create_relay_id(0)));
            relay.run_until_idle([Input::Place {
                request_id: 0,
                placement,
                settings: Default::default(),
            }]);
        }
        relay
    }

    fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }

    fn set_link_states(&mut self, state: LinkState) {
        for peer in (1..=self.peer_count).map(create_relay_id) {
            self.node.shared.link_states.insert(peer, state);
            self.run_until_idle([Input::LinkChanged(peer)]);
        }
    }

    fn submit_message(&mut self, sender_index: usize, recipient_index: u32, key_age: Duration) {
        let (sender, recipient) =
            (create_account_id(sender_index), create_remote_account(recipient_index));
        let flow = FlowId { sender, device: create_device_id(0), recipient };
        let mut key_suffix = [0; 10];
        key_suffix[6..].copy_from_slice(&recipient_index.to_be_bytes());
        let key = MessageKey::new(self.node.runtime.now - key_age, key_suffix);
        let submit = Submit::new(create_envelope(flow, key, 0), None, 1);
        let request = AccountRequest::Submit(submit);
        self.run_until_idle([Input::Request {
            request_id: 0,
            account: sender,
            device: flow.device,
            request,
        }]);
    }

    fn receive_message(&mut self, sender_index: u32) {
        let sender = create_remote_account(sender_index);
        let flow = FlowId { sender, device: create_device_id(0), recipient: create_account_id(0) };
        let envelope = create_envelope(flow, MessageKey::new(self.node.runtime.now, [0; 10]), 0);
        let operation = FlowOperation::new_deliver(envelope, None);
        self.run_until_idle([self.create_flow_request(sender, operation)]);
    }

    fn run_steps(&mut self, step_count: u32, step_duration: Duration) {
        for _ in 0..step_count {
            self.node.runtime.uptime += step_duration;
            self.node.runtime.now = START_TIME + self.node.runtime.uptime;
            self.run_until_idle([]);
        }
    }

    fn run_until_idle<const N: usize>(&mut self, inputs: [Input; N]) {
        let mut inputs = VecDeque::from(inputs);
        for _ in 0..100_000 {
            let Work { batch, max_poll_read_count, .. } = &mut self.work;
            inputs.drain(..).for_each(|input| self.node.handle_input(&input, batch));
            let read_count = batch.read_count;
            let delay = self.node.poll_partitions(batch);
            *max_poll_read_count = (batch.read_count - read_count).max(*max_poll_read_count);
            self.node.disk.sync();
            for effect in std::mem::take(&mut batch.effects) {
                inputs.extend(self.answer_output(effect.output));
            }
            if inputs.is_empty() && !delay.is_zero() {
                return;
            }
        }
        panic!("the relay is still busy after 100,000 polls");
    }

    fn answer_output(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Directory(RegisterOperation::Create(route)) => {
                let register = Register::new(commit_route(route));
                Some(Input::Register { account: route.account, register: Some(register) })
            }
            Output::LookUp { lookup_id, account } => {
                self.work.lookup_count += 1;
                let result = LookupResult::Found(self.get_remote_route(account));
                self.is_directory_answering.then_some(Input::LookedUp {
                    lookup_id,
                    account,
                    result,
                })
            }
            Output::Send { peer, message } => {
                self.work.retire_count +=
                    usize::from(matches!(message, PeerMessage::Retire { .. }));
                self.are_peers_answering.then(|| self.answer_message(peer, message))
            }
            Output::Reply { result: Err(error), .. } => panic!("a request failed: {error:?}"),
            _ => None,
        }
    }

    fn answer_message(&self, peer: RelayId, message: PeerMessage) -> Input {
        match message {
            PeerMessage::Retire { flow, highest_key: key, .. } => {
                self.create_flow_request(flow.sender, FlowOperation::ConfirmRetire { flow, key })
            }
            PeerMessage::FlowRequest(request @ FlowRequest { incarnation, attempt, .. }) => {
                let (flow, key) = (request.flow(), request.key());
                let verdict = match request.operation {
                    FlowOperation::Deliver { .. } => Verdict::Delivered,
                    _ => Verdict::Cancelled { delivered_through: MessageKey::MIN },
                };
                let reply = FlowReply { flow, key, incarnation, attempt, verdict };
                Input::Peer { peer, message: PeerMessage::FlowReply(reply) }
            }
            message => panic!("expected Retire or a flow request, got {message:?}"),
        }
    }

    fn create_flow_request(&self, sender: AccountId, operation: FlowOperation) -> Input {
        let sender_route = self.get_remote_route(sender);
        let request =
            FlowRequest { sender_route, incarnation: 1, attempt: 0, backlog: false, operation };
        Input::Peer { peer: sender_route.home, message: PeerMessage::FlowRequest(request) }
    }

    fn get_remote_route(&self, account: AccountId) -> CommittedRoute {
        let index = u32::from_le_bytes(*account.0.first_chunk().unwrap());
        let home = create_relay_id(1 + index as usize % self.peer_count);
        commit_route(sign_record(Route::new(account, home)))
    }
}

fn create_remote_account(index: u32) -> AccountId {
    let mut bytes = [0xff; 32];
    bytes[..4].copy_from_slice(&index.to_le_bytes());
    AccountId(bytes)
}
