//! A state of the search and its transitions.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use vireo_core::{AdminQuery, Config, Input, Mutant, Output, Restriction};
use vireo_protocol::{
    AccountRequest, FleetId, FleetRecord, FlowId, FlowOperation, MessageKey, MessageStatus,
    PeerMessage, RegisterOperation, Route, Submit,
};

use super::Bounds;
use super::shared::Shared;
use crate::Violation;
use crate::checker::{CheckResult, Checkers, StandbyChecker, check_single_home, ensure};
use crate::directory::Registers;
use crate::fixtures::*;
use crate::node::{Batch, Node};

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct State {
    nodes: Vec<Shared<Node>>,
    registers: Registers,
    /// A set, sorted by hash.
    packets: Vec<Shared<Packet>>,
    checkers: Checkers,
    remaining: Bounds,
    submitted_count: u8,
    hop_count: u8,
    /// That of the recipient when the flow's first message was saved.
    first_incarnation: Option<u64>,
    pub violation: Option<Violation>,
    depth: Depth,
}

/// The length of the behavior that first reached a state. It does not distinguish states.
#[derive(Clone, Debug, PartialEq)]
struct Depth(usize);

impl Hash for Depth {
    fn hash<H: Hasher>(&self, _hasher: &mut H) {}
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) enum Packet {
    ToRelay(usize, Input),
    ToDirectory(usize, RegisterOperation),
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Action {
    Receive(Shared<Packet>),
    /// A relay's packet also stays in the network; the directory's response becomes a packet.
    ReceiveWithFault(Shared<Packet>),
    /// The packet is a `Deliver`, and arrives without its `previous_key`.
    ReceiveWithSkip(Shared<Packet>),
    /// The packet is a `Deliver`. A copy arrives from the relay that an invented route names.
    ReceiveWithInventedRoute(Shared<Packet>),
    Submit,
    /// The device of a recovered sender submits a key below all of its earlier ones.
    SubmitLowerKey,
    /// The device tags an invalid signature for its home and for `relay`.
    SubmitInvalid {
        relay: usize,
    },
    ToggleBlock,
    /// The recipient's home believes the sender's first route again.
    BelieveFirstRoute,
    Erase {
        account_index: usize,
    },
    /// Adds or lifts a restriction at `relay`.
    Restrict {
        relay: usize,
        restriction: Restriction,
    },
    Move {
        account_index: usize,
        relay: usize,
    },
    Recover {
        account_index: usize,
        relay: usize,
    },
    Offer {
        account_index: usize,
        relay: usize,
    },
    Close {
        relay: usize,
    },
    JoinFleet {
        relay: usize,
        record: Option<FleetRecord>,
    },
    Tick {
        relay: usize,
    },
    Crash {
        relay: usize,
    },
}

impl State {
    /// Returns the state after each of the first two relays has registered one account.
    pub fn new(bounds: Bounds, mutant: Option<Mutant>) -> Self {
        assert!(Mutant::ARE_AVAILABLE || !bounds.old_relay, "old_relay needs debug assertions");
        let old_relay = bounds.old_relay.then_some(create_relay_id(ACCOUNT_COUNT));
        let create_node = |index| {
            let config = Config::new(create_relay_id(index), DELIVERY_WINDOW);
            let is_old = old_relay == Some(config.relay);
            let mutant = if is_old { Some(Mutant::ExpireRefusedEnvelope) } else { mutant };
            let mut node = Node::new(config, 1, mutant);
            node.shared.old_relay = old_relay;
            Shared::new(node)
        };
        let has_offers = bounds.sender_offer_count + bounds.recipient_offer_count > 0;
        let mut state = Self {
            nodes: (0..ACCOUNT_COUNT + usize::from(has_offers || bounds.old_relay))
                .map(create_node)
                .collect(),
            registers: Registers::default(),
            packets: Vec::new(),
            checkers: Checkers::default(),
            remaining: bounds,
            submitted_count: 0,
            hop_count: 0,
            first_incarnation: None,
            violation: None,
            depth: Depth(0),
        };
        for index in 0..ACCOUNT_COUNT {
            let placement = create_initial_placement(Route::new(
                create_account_id(index),
                create_relay_id(index),
            ));
            let registration = state
                .run_node(index, Some(Input::Place { request_id: 0, placement, settings: None }));
            let result = registration
                .and_then(|()| state.apply_action(Action::Receive(state.packets[0].clone())));
            result.expect("a registration violates nothing");
            if has_offers {
                let (route, device) = (state.get_route(index), create_device_id(0));
                let input = Input::Request {
                    request_id: 0,
                    account: route.account,
                    device,
                    request: create_policy_request(route),
                };
                state.run_node(index, Some(input)).expect("a policy violates nothing");
            }
        }
        if bounds.outdated_routes {
            let route = state.get_route(1);
            for relay in 0..state.nodes.len() {
                let result =
                    state.change_node(relay, |node| node.shared.cache_outdated_route(route));
                result.expect("a cached route violates nothing");
            }
        }
        for relay in (0..ACCOUNT_COUNT).filter(|_| bounds.fleet) {
            state
                .registers
                .fleets
                .insert(create_relay_id(relay), create_fleet_record(0, 0..ACCOUNT_COUNT));
        }
        state.registers.mutant = bounds.directory_mutant;
        state
    }

    /// Adds the enabled actions to `actions`.
    pub fn collect_actions(&self, actions: &mut Vec<Action>) {
        if self.violation.is_some() {
            return;
        }
        let (remaining, old_relay) = (self.remaining, self.nodes[0].shared.old_relay);
        let mut add_action = |count: u8, action| actions.extend((count > 0).then_some(action));
        add_action(remaining.message_count, Action::Submit);
        if self.get_route(0).incarnation > 1 {
            add_action(remaining.message_count, Action::SubmitLowerKey);
        }
        if self.get_route(0).version > 1 {
            add_action(remaining.stale_route_count, Action::BelieveFirstRoute);
        }
        add_action(remaining.block_change_count, Action::ToggleBlock);
        for account_index in 0..ACCOUNT_COUNT {
            let relay = get_relay_index(self.get_route(account_index).home);
            let restriction = Restriction::RelayBlocked(self.get_route(1 - account_index).home);
            add_action(remaining.operator_action_count, Action::Erase { account_index });
            add_action(remaining.operator_action_count, Action::Restrict { relay, restriction });
        }
        let Route { account, home, .. } = self.get_route(0);
        let (relay, restriction) = (get_relay_index(home), Restriction::QueueCancelled(account));
        add_action(remaining.operator_action_count, Action::Restrict { relay, restriction });
        let counts = [
            (remaining.sender_move_count, remaining.sender_offer_count),
            (remaining.recipient_move_count, remaining.recipient_offer_count),
        ];
        for relay in 0..self.nodes.len() {
            for (account_index, (move_count, offer_count)) in counts.into_iter().enumerate() {
                let is_home = self.get_route(account_index).home == create_relay_id(relay);
                if !is_home {
                    add_action(offer_count, Action::Offer { account_index, relay });
                }
                if !is_home || (self.nodes.len() > ACCOUNT_COUNT && !remaining.old_relay) {
                    add_action(move_count, Action::Move { account_index, relay });
                    add_action(remaining.recovery_count, Action::Recover { account_index, relay });
                }
            }
            // The old relay verifies each submitted signature, and issues no tag key.
            if ![create_relay_id(relay), self.get_route(0).home].map(Some).contains(&old_relay) {
                let count = remaining.invalid_message_count.min(remaining.message_count);
                add_action(count, Action::SubmitInvalid { relay });
            }
            if !self.registers.closing_relays.contains(&create_relay_id(relay)) {
                add_action(remaining.closing_count, Action::Close { relay });
            }
            if remaining.fleet_change_count > 0 {
                let all_relays = 0..self.nodes.len();
                let records = [(0, all_relays.clone()), (0, relay..relay + 1), (1, all_relays)];
                let records = records.map(|(fleet, cells)| Some(create_fleet_record(fleet, cells)));
                for record in records.into_iter().chain([None]) {
                    add_action(1, Action::JoinFleet { relay, record });
                }
            }
            add_action(remaining.tick_count, Action::Tick { relay });
            add_action(remaining.fault_count, Action::Crash { relay });
        }
        for packet in &self.packets {
            add_action(1, Action::Receive(packet.clone()));
            add_action(remaining.fault_count, Action::ReceiveWithFault(packet.clone()));
            if remaining.invented_route_count > 0 && invent_route(packet).is_some() {
                add_action(1, Action::ReceiveWithInventedRoute(packet.clone()));
            }
            if remaining.skip_count > 0 && remove_previous_key(packet).is_some() {
                add_action(1, Action::ReceiveWithSkip(packet.clone()));
            }
        }
    }

    pub fn apply_action(&mut self, action: Action) -> CheckResult {
        self.depth.0 += 1;
        ensure!(
            self.depth.0 <= MAX_DEPTH,
            Liveness,
            "packets keep causing packets while no time passes"
        );
        match action {
            Action::Receive(packet) => self.receive_packet(&packet, false),
            Action::ReceiveWithFault(packet) => {
                self.remaining.fault_count -= 1;
                self.receive_packet(&packet, true)
            }
            Action::ReceiveWithSkip(packet) => {
                self.remaining.skip_count -= 1;
                self.checkers.has_skips = true;
                self.packets.retain(|other| *other != packet);
                let forged = remove_previous_key(&packet).expect("the action is enabled");
                self.receive_packet(&Shared::new(forged), false)
            }
            Action::ReceiveWithInventedRoute(packet) => {
                self.remaining.invented_route_count -= 1;
                let (relay, input) = invent_route(&packet).expect("the action is enabled");
                self.run_node(relay, Some(input))?;
                let (cached, route) = (
                    self.nodes[relay].shared.get_cached_route(create_account_id(0)),
                    self.get_route(0),
                );
                ensure!(
                    cached.is_none_or(|cached| cached.rank() <= route.rank()),
                    SingleHome,
                    "relay {relay} has cached {cached:?}, which is not committed"
                );
                Ok(())
            }
            Action::Submit if self.remaining.shared_body => self.submit_copies(),
            Action::Submit => self.submit_message(create_key(self.submitted_count), None),
            Action::SubmitInvalid { relay } => {
                self.submit_message(create_key(self.submitted_count), Some(relay))
            }
            Action::SubmitLowerKey => {
                let lag = Duration::from_millis(1 + u64::from(self.submitted_count));
                self.submit_message(MessageKey::new(START_TIME - lag, [0; 10]), None)
            }
            Action::BelieveFirstRoute => {
                self.remaining.stale_route_count -= 1;
                let route = Route::new(create_account_id(0), create_relay_id(0));
                let relay = get_relay_index(self.get_route(1).home);
                self.change_node(relay, |node| node.shared.believe_route(route))
            }
            Action::ToggleBlock => {
                let (flow, home) = (create_flow(), self.get_route(1).home);
                let blocked = self.remaining.block_change_count.is_multiple_of(2);
                self.remaining.block_change_count -= 1;
                let input = Input::Request {
                    request_id: 0,
                    account: flow.recipient,
                    device: flow.device,
                    request: AccountRequest::SetBlocked { sender: flow.sender, blocked },
                };
                self.run_node(get_relay_index(home), Some(input))
            }
            Action::Erase { account_index } => {
                self.remaining.operator_action_count -= 1;
                let Route { account, home, .. } = self.get_route(account_index);
                let query = AdminQuery::EraseAccount(account);
                self.run_node(get_relay_index(home), Some(Input::Admin { request_id: 0, query }))
            }
            Action::Restrict { relay, restriction } => {
                self.remaining.operator_action_count -= 1;
                let node = Arc::make_mut(&mut self.nodes[relay].value);
                let is_new = !node.config.restrictions.contains(restriction);
                let inputs =
                    node.set_restrictions(is_new.then_some(restriction).into_iter().collect());
                inputs.into_iter().try_for_each(|input| self.run_node(relay, Some(input)))
            }
            Action::Move { account_index, relay: destination }
            | Action::Recover { account_index, relay: destination } => {
                let route = self.get_route(account_index);
                let Bounds { sender_move_count, recipient_move_count, recovery_count, .. } =
                    &mut self.remaining;
                let placement = if let Action::Move { .. } = action {
                    *[sender_move_count, recipient_move_count][account_index] -= 1;
                    create_move(route.move_to(create_relay_id(destination)))
                } else {
                    *recovery_count -= 1;
                    create_initial_placement(route.recover_at(create_relay_id(destination)))
                };
                let request_id = placement.route.version;
                self.run_node(
                    destination,
                    Some(Input::Place { request_id, placement, settings: None }),
                )
            }
            Action::Offer { account_index, relay } => {
                let Bounds { sender_offer_count, recipient_offer_count, .. } = &mut self.remaining;
                *[sender_offer_count, recipient_offer_count][account_index] -= 1;
                let Route { account, home, .. } = self.get_route(account_index);
                let query = AdminQuery::OfferMove { account, destination: create_relay_id(relay) };
                self.run_node(get_relay_index(home), Some(Input::Admin { request_id: 0, query }))
            }
            Action::Close { relay } => {
                self.remaining.closing_count -= 1;
                self.registers.closing_relays.insert(create_relay_id(relay));
                Ok(())
            }
            Action::JoinFleet { relay, record } => {
                self.remaining.fleet_change_count -= 1;
                self.registers.fleets.remove(&create_relay_id(relay));
                self.registers.fleets.extend(record.map(|record| (create_relay_id(relay), record)));
                Ok(())
            }
            Action::Tick { relay } => {
                self.remaining.tick_count -= 1;
                self.change_node(relay, |node| {
                    node.runtime.now = node.runtime.now + TICK;
                    node.runtime.uptime += TICK;
                })
            }
            Action::Crash { relay } => {
                self.remaining.fault_count -= 1;
                self.change_node(relay, |node| node.restart_process(1))
            }
        }
    }

    fn receive_packet(&mut self, packet: &Shared<Packet>, has_fault: bool) -> CheckResult {
        self.packets.retain(|other| {
            other != packet || (has_fault && matches!(**packet, Packet::ToRelay(..)))
        });
        match (**packet).clone() {
            Packet::ToRelay(relay, input) => self.run_node(relay, Some(input)),
            Packet::ToDirectory(relay, operation) => {
                let previous = self.registers.get(operation.account());
                let response = self.registers.execute_operation(create_relay_id(relay), &operation);
                let next = self.registers.get(operation.account());
                self.checkers.standby.check_transition(previous, next, &self.registers)?;
                if let (RegisterOperation::CommitMove { release, .. }, Some(next)) =
                    (operation, next)
                {
                    ensure!(
                        (next.route.rank(), next.fence_epoch) > (release.rank, release.fence_epoch),
                        Liveness,
                        "only the source can decide {operation:?}"
                    );
                }
                let transition =
                    previous.zip(next).filter(|(previous, next)| previous.route != next.route);
                self.hop_count +=
                    u8::from(transition.is_some_and(|(_, next)| next.route.hop.is_some()));
                for node in &self.nodes {
                    let route = Node::clone(node).get_served_route(operation.account());
                    route.map_or(Ok(()), |route| check_single_home(route, &self.registers))?;
                }
                if let RegisterOperation::Claim(claim) = operation
                    && let Some(register) = self.registers.get(claim.account)
                    && register.claim == Some(claim)
                {
                    self.add_packet(Packet::ToRelay(
                        get_relay_index(register.route.home),
                        Input::Claim(claim),
                    ));
                }
                // The claimant repeats its read after a second, which is much less than a tick.
                if let (RegisterOperation::AcknowledgeClaim { account, .. }, Some((_, next))) =
                    (operation, transition)
                {
                    let claimant = get_relay_index(next.route.home);
                    self.add_packet(Packet::ToDirectory(
                        claimant,
                        RegisterOperation::Read(account),
                    ));
                }
                if has_fault {
                    self.add_packet(Packet::ToRelay(relay, response));
                    return Ok(());
                }
                self.run_node(relay, Some(response))
            }
        }
    }

    /// Submits the next message at the sender's home. It counts against the bound once it is saved.
    /// With `tagged_relay`, its signature is invalid.
    fn submit_message(&mut self, key: MessageKey, tagged_relay: Option<usize>) -> CheckResult {
        let (flow, route) = (create_flow(), self.get_route(0));
        let submit = match tagged_relay.map(create_relay_id) {
            Some(relay) => create_invalid_submit(flow, key, route.incarnation, relay),
            None => Submit::new(create_envelope(flow, key, 0), None, route.incarnation),
        };
        self.checkers.outcomes.observe_submit(&submit);
        let request = AccountRequest::Submit(submit);
        let input =
            Input::Request { request_id: 0, account: flow.sender, device: flow.device, request };
        self.run_node(get_relay_index(route.home), Some(input))?;
        if self.checkers.submits.list_saved_messages(route).contains(&(flow, key)) {
            if self.remaining.outdated_routes && self.submitted_count == 0 {
                self.first_incarnation = Some(self.get_route(1).incarnation);
            }
            self.submitted_count += 1;
            self.remaining.message_count -= 1;
            self.remaining.invalid_message_count -= u8::from(tagged_relay.is_some());
        }
        Ok(())
    }

    /// Submits every message at once. The model has no quota, so it saves all of them or none.
    fn submit_copies(&mut self) -> CheckResult {
        let (flow, route) = (create_flow(), self.get_route(0));
        let flows = vec![flow; self.remaining.message_count.into()];
        let copies = create_copies(&flows, create_key(0), route.incarnation);
        copies.to_submits().iter().for_each(|submit| self.checkers.outcomes.observe_submit(submit));
        let request = AccountRequest::SubmitMany(Box::new(copies));
        let input =
            Input::Request { request_id: 0, account: flow.sender, device: flow.device, request };
        self.run_node(get_relay_index(route.home), Some(input))?;
        if !self.checkers.submits.list_saved_messages(route).is_empty() {
            self.submitted_count = std::mem::take(&mut self.remaining.message_count);
        }
        Ok(())
    }

    fn change_node(&mut self, relay: usize, change: impl FnOnce(&mut Node)) -> CheckResult {
        change(Arc::make_mut(&mut self.nodes[relay].value));
        self.run_node(relay, None)
    }

    /// Runs a relay until it is idle. Lookups are answered at once.
    fn run_node(&mut self, relay: usize, input: Option<Input>) -> CheckResult {
        let mut node = Node::clone(&self.nodes[relay]);
        let mut inputs = Vec::from_iter(input);
        let mut has_work = true;
        while has_work || !inputs.is_empty() {
            let mut batch = Batch::default();
            inputs.drain(..).for_each(|input| node.handle_input(&input, &mut batch));
            has_work = node.poll_partitions(&mut batch).is_zero();
            for effect in batch.effects {
                self.checkers.observe_effect(&effect, &node, &self.registers)?;
                match effect.output {
                    Output::Send { peer, message } => {
                        self.add_packet(Packet::ToRelay(
                            get_relay_index(peer),
                            Input::Peer { peer: node.config.relay, message },
                        ));
                    }
                    Output::Directory(operation) => {
                        self.add_packet(Packet::ToDirectory(relay, operation))
                    }
                    Output::Resolved { key, status: MessageStatus::Unknown, .. } => ensure!(
                        self.first_incarnation != Some(self.get_route(1).incarnation)
                            || self.get_route(0).incarnation > 1,
                        ExactlyOnce,
                        "{key} is unknown although its flow started after the recovery"
                    ),
                    // The id of a placement's request is its route version.
                    Output::Reply { request_id, result: Err(error) } => {
                        StandbyChecker::check_refusal(request_id, &error)?
                    }
                    Output::LookUp { lookup_id, account } => {
                        inputs.push(Input::LookedUp {
                            lookup_id,
                            account,
                            result: self.registers.look_up_route(account),
                        });
                    }
                    _ => {}
                }
            }
        }
        for index in 0..ACCOUNT_COUNT {
            if let Some(route) = node.get_served_route(create_account_id(index)) {
                check_single_home(route, &self.registers)?;
                self.checkers.audit_home(&mut node, route, &self.registers)?;
            }
        }
        node.disk.sync();
        self.nodes[relay] = Shared::new(node);
        Ok(())
    }

    fn add_packet(&mut self, packet: Packet) {
        let packet = Shared::new(packet);
        if let Err(index) = self.packets.binary_search_by_key(&packet.hash, |other| other.hash) {
            self.packets.insert(index, packet);
        }
    }

    fn get_route(&self, account_index: usize) -> Route {
        self.registers
            .get_route(create_account_id(account_index))
            .expect("both accounts are registered")
    }

    pub fn is_complete(&self, bounds: Bounds) -> bool {
        let get_key = |index: u8| match bounds.shared_body {
            true => create_key(0).add_offset(index.into()),
            false => create_key(index),
        };
        let get_status =
            |index| self.checkers.outcomes.get_final_status(create_flow(), get_key(index));
        let change_count =
            bounds.sender_move_count + bounds.recipient_move_count + bounds.recovery_count;
        self.get_route(0).version + self.get_route(1).version == 2 + u64::from(change_count)
            && self.hop_count == bounds.sender_offer_count + bounds.recipient_offer_count
            && (0..bounds.message_count)
                .all(|index| get_status(index) == Some(MessageStatus::Delivered))
    }
}

fn create_fleet_record(fleet: u8, cells: std::ops::Range<usize>) -> FleetRecord {
    let cells = cells.map(create_relay_id).collect();
    FleetRecord { fleet: FleetId([fleet; 32]), version: 1, url: String::new(), cells }
}

/// Returns none unless `packet` is a `Deliver` with a `previous_key`.
fn remove_previous_key(packet: &Packet) -> Option<Packet> {
    let mut packet = packet.clone();
    if let Packet::ToRelay(_, Input::Peer { message, .. }) = &mut packet
        && let PeerMessage::FlowRequest(request) = message
        && let FlowOperation::Deliver { previous_key, .. } = &mut request.operation
    {
        return previous_key.take().and(Some(packet));
    }
    None
}

/// Returns the receiver and the forged input, if `packet` is a `Deliver` with an unsigned route.
fn invent_route(packet: &Packet) -> Option<(usize, Input)> {
    let Packet::ToRelay(relay, Input::Peer { message: PeerMessage::FlowRequest(request), .. }) =
        packet
    else {
        return None;
    };
    let (mut request, peer) = (request.clone(), create_relay_id(1 - relay % 2));
    request.sender_route.route = request.sender_route.move_to(peer);
    let is_unsigned = request.is_route_unsigned();
    is_unsigned
        .then_some((*relay, Input::Peer { peer, message: PeerMessage::FlowRequest(request) }))
}

fn create_flow() -> FlowId {
    FlowId {
        sender: create_account_id(0),
        device: create_device_id(0),
        recipient: create_account_id(1),
    }
}

fn create_key(index: u8) -> MessageKey {
    MessageKey::new(START_TIME + TICK * index.into(), [0; 10])
}

const MAX_DEPTH: usize = 250;
const ACCOUNT_COUNT: usize = 2;
const TICK: Duration = Duration::from_secs(25);
const DELIVERY_WINDOW: Duration = Duration::from_secs(20);
