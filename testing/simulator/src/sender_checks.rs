//! A recipient's home accepts flow requests only from the sender's current home.

use std::time::Duration;

use vireo_core::{Input, LookupResult, Mutant, Output};
use vireo_protocol::Verdict::{Delivered, Expired, Refused, RetryLater};
use vireo_protocol::{
    AccountId, ExpiryReason, FlowId, FlowOperation, FlowRequest, MessageKey, PeerMessage, Route,
    Verdict,
};

use crate::fixtures::*;
use crate::node::{Batch, Node};
use crate::relay_pair::{ACCOUNTS, RelayPair};

#[test]
fn former_home_cannot_suppress_a_message_after_a_restart_or_an_eviction() {
    let mutant = Mutant::ARE_AVAILABLE.then_some(Mutant::TrustUnconfirmedSender);
    for (mutant, is_restart) in [(None, false), (None, true), (mutant, false), (mutant, true)] {
        let (mut home, [former, current]) = (RecipientHome::new(), create_sender_routes());
        home.node.shared.mutant = mutant;
        home.deliver_message(former, 0, 1, None);
        home.answer_lookups(Some(former));
        if is_restart {
            home.node.restart_process(1);
        } else {
            home.node.shared.clear_route_cache();
        }
        home.deliver_message(former, 0, 3, None);
        home.deliver_message(current, 0, 2, None);
        home.deliver_message(current, 0, 3, Some(2));
        home.answer_lookups(Some(current));
        let (verdicts, appended_count) = match mutant {
            Some(_) => ([Delivered, Delivered, Expired(ExpiryReason::Deadline), Delivered], 2),
            None => ([Delivered, Refused, Delivered, Delivered], 3),
        };
        assert_eq!(home.verdicts, verdicts);
        assert_eq!(home.appended_count, appended_count);
    }
}

#[test]
fn former_home_cannot_suppress_a_message_during_a_directory_outage() {
    let (mut home, [former, current]) = (RecipientHome::new(), create_sender_routes());
    home.deliver_message(former, 0, 1, None);
    home.answer_lookups(Some(former));
    home.deliver_message(former, 0, 3, None);
    home.deliver_message(current, 0, 2, None);
    home.answer_lookups(None);
    let delivered_count = home.verdicts.iter().filter(|verdict| **verdict == Delivered).count();
    assert_eq!(delivered_count, home.appended_count, "a delivered message was not appended");
}

#[test]
fn one_lookup_confirms_all_flows_of_a_sender_until_the_change_feed_reports_a_move() {
    let (mut home, [former, current]) = (RecipientHome::new(), create_sender_routes());
    home.deliver_message(former, 0, 1, None);
    home.deliver_message(former, 0, 2, Some(1));
    home.deliver_message(former, 1, 3, None);
    assert_eq!((home.lookup_ids.len(), home.verdicts.len()), (1, 0));
    home.answer_lookups(Some(former));
    home.deliver_message(former, 2, 4, None);
    home.node.shared.confirm_rank(current);
    home.deliver_message(former, 0, 6, None);
    home.deliver_message(current, 0, 5, None);
    assert_eq!(home.verdicts, [Delivered, Delivered, Delivered, Delivered, Refused, Delivered]);
    assert!(home.lookup_ids.is_empty());
}

#[test]
fn recorded_flow_continues_without_the_directory_and_a_new_flow_waits() {
    let (mut home, [route, _]) = (RecipientHome::new(), create_sender_routes());
    home.deliver_message(route, 0, 1, None);
    home.answer_lookups(Some(route));
    home.node.shared.clear_route_cache();
    home.deliver_message(route, 0, 2, None);
    home.deliver_message(route, 1, 3, None);
    home.node.runtime.uptime += Duration::from_secs(8);
    home.run_node(None);
    assert_eq!(home.verdicts, [Delivered, Delivered, RetryLater]);

    // Once a lookup has failed, the recorded flow waits for no other, nor for the new flow.
    home.deliver_message(route, 1, 3, None);
    home.deliver_message(route, 0, 4, None);
    home.answer_lookups(None);
    home.deliver_message(route, 1, 3, None);
    home.answer_lookups(Some(route));
    assert_eq!(home.verdicts[3..], [Delivered, RetryLater, Delivered]);
    assert_eq!(home.appended_count, 4);
}

#[test]
fn waiting_requests_are_bounded_and_their_memory_is_returned() {
    let (mut home, [route, _]) = (RecipientHome::new(), create_sender_routes());
    home.ciphertext_bytes = 255 << 10;
    for _ in 0..2 {
        home.node.shared.clear_route_cache();
        (0..65).for_each(|_| home.deliver_message(route, 0, 1, None));
        assert_eq!(std::mem::take(&mut home.verdicts), [RetryLater]);
        home.answer_lookups(Some(route));
        assert_eq!(std::mem::take(&mut home.verdicts), vec![Delivered; 64]);
    }
}

/// The home of `ACCOUNTS`, whose peers and directory the test plays.
struct RecipientHome {
    node: Node,
    ciphertext_bytes: usize,
    lookup_ids: Vec<u64>,
    verdicts: Vec<Verdict>,
    appended_count: usize,
}

impl RecipientHome {
    fn new() -> Self {
        let [node, _] = RelayPair::new().nodes;
        Self {
            node,
            ciphertext_bytes: 1,
            lookup_ids: Vec::new(),
            verdicts: Vec::new(),
            appended_count: 0,
        }
    }

    fn deliver_message(
        &mut self,
        route: Route,
        recipient_index: usize,
        key_index: u8,
        previous_index: Option<u8>,
    ) {
        let create_key = |index| MessageKey::new(START_TIME, [index; 10]);
        let flow = FlowId {
            sender: SENDER,
            device: create_device_id(0),
            recipient: ACCOUNTS[recipient_index],
        };
        let mut envelope = create_envelope(flow, create_key(key_index), 0);
        envelope.message.ciphertext = vec![0; self.ciphertext_bytes].into();
        let message = PeerMessage::FlowRequest(FlowRequest {
            sender_route: commit_route(sign_record(route)),
            incarnation: 1,
            attempt: 0,
            backlog: false,
            operation: FlowOperation::new_deliver(envelope, previous_index.map(create_key)),
        });
        self.run_node(Some(Input::Peer { peer: route.home, message }));
    }

    /// Answers each lookup with `route`, or fails it.
    fn answer_lookups(&mut self, route: Option<Route>) {
        let result = route
            .map(sign_record)
            .map(commit_route)
            .map_or(LookupResult::Failed, LookupResult::Found);
        for lookup_id in std::mem::take(&mut self.lookup_ids) {
            self.run_node(Some(Input::LookedUp { lookup_id, account: SENDER, result }));
        }
    }

    fn run_node(&mut self, input: Option<Input>) {
        let mut batch = Batch::default();
        input.inspect(|input| self.node.handle_input(input, &mut batch));
        while self.node.poll_partitions(&mut batch).is_zero() {}
        self.node.disk.sync();
        for effect in batch.effects {
            match effect.output {
                Output::LookUp { lookup_id, .. } => self.lookup_ids.push(lookup_id),
                Output::Appended { .. } => self.appended_count += 1,
                Output::Send { message: PeerMessage::FlowReply(reply), .. } => {
                    self.verdicts.push(reply.verdict)
                }
                output => panic!("expected a lookup, an entry or a verdict, got {output:?}"),
            }
        }
    }
}

/// Returns the sender's routes before and after a move.
fn create_sender_routes() -> [Route; 2] {
    let route = Route::new(SENDER, create_relay_id(1));
    [route, route.move_to(create_relay_id(2))]
}

const SENDER: AccountId = AccountId([9; 32]);
