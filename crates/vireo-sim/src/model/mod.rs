//! An exhaustive search of the production handlers: one flow whose sender and recipient both move.
//!
//! Packets are delivered in every order, and any may stay undelivered, which covers loss. Each
//! relay's clock advances by itself. A batch is durable at once: losing an unsynced batch with its
//! outputs equals losing its input.

mod shared;

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};
use vireo_core::{Config, Input, Mutant, Output};
use vireo_protocol::{
    AccountRequest, FlowId, MessageKey, MessageStatus, RegisterOperation, Route, Submit,
};

use self::shared::Shared;
use crate::Violation;
use crate::checker::{CheckResult, Checkers, check_single_home, ensure};
use crate::directory::Registers;
use crate::fixtures::*;
use crate::node::{Batch, Node};

/// How many of each event a behavior may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::Args)]
pub struct Bounds {
    /// Messages in the flow. Message `n`, from 1, is overdue after `n` clock ticks.
    #[arg(long, default_value_t = 1)]
    pub message_count: u8,
    /// Moves of the sender, each to the other of two relays.
    #[arg(long, default_value_t = 1)]
    pub sender_move_count: u8,
    /// Moves of the recipient.
    #[arg(long, default_value_t = 1)]
    pub recipient_move_count: u8,
    /// Recoveries of either account, acknowledged by its home.
    #[arg(long, default_value_t = 0)]
    pub recovery_count: u8,
    /// Clock ticks. One advances a relay by 25 s, past every timeout and one delivery window.
    #[arg(long, default_value_t = 1)]
    pub tick_count: u8,
    /// Crashes, repeated packets and delayed directory responses, in total.
    #[arg(long, default_value_t = 0)]
    pub fault_count: u8,
}

/// The result of a search.
#[derive(Clone, Debug)]
pub struct ModelResult {
    /// The number of distinct states.
    pub state_count: usize,
    /// A violation, with the actions that lead to it.
    pub counterexample: Option<(Violation, Vec<String>)>,
    /// Whether some behavior completes every move and delivers every message.
    pub can_complete: bool,
}

/// Searches every behavior within `bounds`, and stops at the first violation.
pub fn check_model(bounds: Bounds, mutant: Option<Mutant>) -> ModelResult {
    let builder = Federation { bounds, mutant }.checker().threads(rayon::current_num_threads());
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let counterexample = checker.discovery(SAFETY).and_then(|path| {
        let violation = path.last_state().violation.clone()?;
        Some((violation, path.into_actions().iter().map(|action| format!("{action:?}")).collect()))
    });
    ModelResult {
        state_count: checker.unique_state_count(),
        counterexample,
        can_complete: checker.discovery(COMPLETION).is_some(),
    }
}

struct Federation {
    bounds: Bounds,
    mutant: Option<Mutant>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    nodes: [Shared<Node>; RELAY_COUNT],
    registers: Registers,
    /// A set, sorted by hash.
    packets: Vec<Shared<Packet>>,
    checkers: Checkers,
    remaining: Bounds,
    submitted_count: u8,
    violation: Option<Violation>,
    depth: Depth,
}

/// The length of the behavior that first reached a state. It does not distinguish states.
#[derive(Clone, Debug, PartialEq)]
struct Depth(usize);

impl Hash for Depth {
    fn hash<H: Hasher>(&self, _hasher: &mut H) {}
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Packet {
    ToRelay(usize, Input),
    ToDirectory(usize, RegisterOperation),
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Receive(Shared<Packet>),
    /// A relay's packet also stays in the network; the directory's response becomes a packet.
    ReceiveWithFault(Shared<Packet>),
    Submit,
    Move {
        account_index: usize,
    },
    Recover {
        account_index: usize,
    },
    Tick {
        relay: usize,
    },
    Crash {
        relay: usize,
    },
}

impl Model for Federation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_node = |index| {
            Shared::new(Node::new(
                Config::new(create_relay_id(index), DELIVERY_WINDOW),
                1,
                self.mutant,
            ))
        };
        let mut state = State {
            nodes: std::array::from_fn(create_node),
            registers: Registers::default(),
            packets: Vec::new(),
            checkers: Checkers::default(),
            remaining: self.bounds,
            submitted_count: 0,
            violation: None,
            depth: Depth(0),
        };
        for index in 0..RELAY_COUNT {
            let placement = create_initial_placement(Route::new(
                create_account_id(index),
                create_relay_id(index),
            ));
            let registration =
                state.run_node(index, Some(Input::Place { request_id: 0, placement }));
            let result = registration
                .and_then(|()| state.apply_action(Action::Receive(state.packets[0].clone())));
            result.expect("a registration violates nothing");
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        let remaining = state.remaining;
        let mut add_action = |count: u8, action| actions.extend((count > 0).then_some(action));
        add_action(remaining.message_count, Action::Submit);
        for (index, move_count) in
            [remaining.sender_move_count, remaining.recipient_move_count].into_iter().enumerate()
        {
            add_action(move_count, Action::Move { account_index: index });
            add_action(remaining.recovery_count, Action::Recover { account_index: index });
            add_action(remaining.tick_count, Action::Tick { relay: index });
            add_action(remaining.fault_count, Action::Crash { relay: index });
        }
        for packet in &state.packets {
            add_action(1, Action::Receive(packet.clone()));
            add_action(remaining.fault_count, Action::ReceiveWithFault(packet.clone()));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        next_state.violation = next_state.apply_action(action).err();
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.violation.is_none()),
            Property::sometimes(COMPLETION, |model: &Self, state: &State| {
                state.is_complete(model.bounds)
            }),
        ]
    }
}

impl State {
    fn apply_action(&mut self, action: Action) -> CheckResult {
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
            Action::Submit => self.submit_message(),
            Action::Move { account_index } | Action::Recover { account_index } => {
                let route = self.get_route(account_index);
                let destination = RELAY_COUNT - 1 - get_relay_index(route.home);
                let Bounds { sender_move_count, recipient_move_count, recovery_count, .. } =
                    &mut self.remaining;
                let placement = if let Action::Move { .. } = action {
                    *[sender_move_count, recipient_move_count][account_index] -= 1;
                    create_move(route.move_to(create_relay_id(destination)))
                } else {
                    *recovery_count -= 1;
                    create_initial_placement(route.recover_at(create_relay_id(destination)))
                };
                self.run_node(destination, Some(Input::Place { request_id: 0, placement }))
            }
            Action::Tick { relay } => {
                self.remaining.tick_count -= 1;
                self.change_node(relay, |node| {
                    node.conditions.now = node.conditions.now + TICK;
                    node.conditions.uptime += TICK;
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
                let response =
                    self.registers.execute_operation(create_relay_id(relay), &operation, false);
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
                if has_fault {
                    self.add_packet(Packet::ToRelay(relay, response));
                    return Ok(());
                }
                self.run_node(relay, Some(response))
            }
        }
    }

    /// Submits the next message at the sender's home. It counts against the bound once it is saved.
    fn submit_message(&mut self) -> CheckResult {
        let (flow, route) = (create_flow(), self.get_route(0));
        let envelope = create_envelope(flow, create_key(self.submitted_count), 0);
        let request = AccountRequest::Submit(Submit {
            envelope,
            after: None,
            incarnation: route.incarnation,
        });
        let input =
            Input::Request { request_id: 0, account: flow.sender, device: flow.device, request };
        self.run_node(get_relay_index(route.home), Some(input))?;
        if self
            .checkers
            .submits
            .list_saved_messages(route)
            .contains(&(flow, create_key(self.submitted_count)))
        {
            self.submitted_count += 1;
            self.remaining.message_count -= 1;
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
        for index in 0..RELAY_COUNT {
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

    fn is_complete(&self, bounds: Bounds) -> bool {
        let get_status =
            |index| self.checkers.outcomes.get_final_status(create_flow(), create_key(index));
        let change_count =
            bounds.sender_move_count + bounds.recipient_move_count + bounds.recovery_count;
        self.get_route(0).version + self.get_route(1).version == 2 + u64::from(change_count)
            && (0..bounds.message_count)
                .all(|index| get_status(index) == Some(MessageStatus::Delivered))
    }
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
const RELAY_COUNT: usize = 2;
const TICK: Duration = Duration::from_secs(25);
const DELIVERY_WINDOW: Duration = Duration::from_secs(20);
const SAFETY: &str = "the promises hold";
const COMPLETION: &str = "every move completes and every message is delivered";
