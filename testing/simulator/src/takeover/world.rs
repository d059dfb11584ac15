//! The directory, the relays, the export and the network between them.

use std::time::Duration;

use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::{Config, Input, LookupResult, Output};
use vireo_directory_core::{Caller, ConnectionId, Host, Leader, RequestError, Transaction};
use vireo_protocol::directory::{ApplyOperations, DirectoryReceipt};
use vireo_protocol::takeover::{REPAIR_EPOCH_STEP, Takeover, TakeoverId};
use vireo_protocol::{
    AccountId, AccountRequest, CommittedRoute, FederationId, Message, PeerMessage, Register,
    RegisterOperation, Route, Signed, Timestamp, Verified,
};
use vireo_state::MemoryState;

use super::TakeoverCondition;
use super::repair::{RepairCondition, RepairState};
use crate::fixtures::*;
use crate::node::{Batch, Node};

pub(super) const FEDERATION: FederationId = FederationId([0; 32]);
const DIRECTORY_CONFIG: vireo_directory_core::Config = vireo_directory_core::Config {
    federation: FEDERATION,
    delivery_window: Duration::from_hours(24),
    lease_duration: Duration::from_secs(30),
    open_admission: true,
};
pub(super) const RELAY_COUNT: usize = 3;
/// The index of the export among the nodes.
pub(super) const EXPORT: usize = RELAY_COUNT;
pub(super) const EXPORTER: usize = 1;
pub(super) const SUBMIT_REQUEST_ID: u64 = 1;
/// Only the last account is recovered, so the others must keep every message.
pub(super) const ACCOUNT_COUNT: usize = 3;

pub(super) struct World {
    pub random: Xoshiro256PlusPlus,
    pub time: Duration,
    /// The relays, and then the export if one is running.
    pub nodes: Vec<Node>,
    /// Raised by each start of a node, which then ignores the answers to earlier requests.
    pub terms: [u32; RELAY_COUNT + 1],
    pub lease_ends: [Duration; RELAY_COUNT],
    pub packets: Vec<Packet>,
    /// Relay 0 does not renew its lease.
    pub is_silent: bool,
    /// Another relay, whose process does not run.
    pub stopped_relay: Option<usize>,
    /// The mirror of relay 0 delays every commit, and so its renewals. It runs unless it is silent too.
    pub is_stalled: bool,
    /// A takeover has started although the relay was running and reached the directory.
    pub has_needless_takeover: bool,
    pub is_sealed: bool,
    pub is_suspended: bool,
    /// The epoch of the mirror register as relay 0 last wrote it.
    pub mirror_epoch: u64,
    /// The takeover that the export belongs to, and the store that its mirror holds.
    pub sealed_copy: Option<(TakeoverId, MemoryState)>,
    pub departures: Vec<CommittedRoute>,
    pub saved_messages: Vec<Message>,
    pub key_count: u16,
    pub repair: RepairState,
    pub directory_state: MemoryState,
    without: Option<TakeoverCondition>,
    leader: Leader,
    pub term_start_time: Duration,
}

#[derive(Clone, Debug)]
pub(super) enum Packet {
    Message { source: usize, target: usize, message: PeerMessage },
    Operation { node: usize, term: u32, export: Option<TakeoverId>, operation: RegisterOperation },
    Answer { node: usize, term: u32, input: Input, receipt: Option<Signed<DirectoryReceipt>> },
}

impl World {
    /// Returns a federation whose accounts are all on relay 0.
    pub fn new(random: Xoshiro256PlusPlus, without: Option<TakeoverCondition>) -> Self {
        let config = DIRECTORY_CONFIG;
        let create_node =
            |index| Node::new(Config::new(create_relay_id(index), config.delivery_window), 1, None);
        let mut directory_state = MemoryState::default();
        let mut world = Self {
            random,
            time: Duration::ZERO,
            nodes: (0..RELAY_COUNT).map(create_node).collect(),
            terms: Default::default(),
            lease_ends: Default::default(),
            packets: Vec::new(),
            is_silent: false,
            stopped_relay: None,
            is_stalled: false,
            has_needless_takeover: false,
            is_sealed: false,
            is_suspended: false,
            mirror_epoch: 0,
            sealed_copy: None,
            departures: Vec::new(),
            saved_messages: Vec::new(),
            key_count: 0,
            repair: RepairState::default(),
            without,
            term_start_time: Duration::ZERO,
            leader: Leader::new(config, 0, &mut directory_state).expect("the state is readable"),
            directory_state,
        };
        world.append_segment(0);
        world.advance_time();
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let placement = create_initial_placement(Route::new(account, create_relay_id(0)));
            world.run_node(0, Some(Input::Place { request_id: 0, placement, settings: None }));
        }
        world.deliver_all_packets();
        world
    }

    pub fn lacks(&self, condition: TakeoverCondition) -> bool {
        self.without == Some(condition)
    }

    pub fn can_serve(&self, index: usize) -> bool {
        index < RELAY_COUNT
            && self.stopped_relay != Some(index)
            && self.time < self.lease_ends[index]
            && !(index == 0 && (self.is_sealed || self.is_stalled || self.is_suspended))
    }

    /// Handles `input`, polls, commits, and sends the outputs. A sealed or stalled relay does not.
    pub fn run_node(&mut self, index: usize, input: Option<Input>) {
        if index >= self.nodes.len()
            || self.stopped_relay == Some(index)
            || (index == 0 && (self.is_sealed || self.is_stalled))
        {
            return;
        }
        self.nodes[index].runtime.has_lease = self.can_serve(index);
        let (node, term, mut batch) = (&mut self.nodes[index], self.terms[index], Batch::default());
        (node.runtime.uptime, node.runtime.now) = (self.time, START_TIME + self.time);
        input.inspect(|input| node.handle_input(input, &mut batch));
        node.poll_partitions(&mut batch);
        node.disk.sync();
        for effect in batch.effects {
            match (effect.output, effect.request) {
                (Output::Send { peer, message }, _) => {
                    let source = if index == EXPORT { EXPORTER } else { index };
                    self.packets.push(Packet::Message {
                        source,
                        target: get_relay_index(peer),
                        message,
                    });
                }
                (Output::Directory(operation), _) => {
                    let export =
                        self.sealed_copy.as_ref().filter(|_| index == EXPORT).map(|copy| copy.0);
                    self.packets.push(Packet::Operation { node: index, term, export, operation });
                }
                (Output::LookUp { lookup_id, account }, _) => {
                    let result = self
                        .find_route(account)
                        .map_or(LookupResult::NotFound, LookupResult::Found);
                    self.packets.push(Packet::Answer {
                        node: index,
                        term,
                        input: Input::LookedUp { lookup_id, account, result },
                        receipt: None,
                    });
                }
                (
                    Output::Reply { request_id: SUBMIT_REQUEST_ID, result: Ok(_) },
                    Some((_, _, AccountRequest::Submit(submit))),
                ) => self.saved_messages.push(submit.envelope.message),
                _ => {}
            }
        }
    }

    pub fn deliver_all_packets(&mut self) {
        while !self.packets.is_empty() {
            std::mem::take(&mut self.packets)
                .into_iter()
                .for_each(|packet| self.deliver_packet(packet));
        }
    }

    pub fn deliver_packet(&mut self, packet: Packet) {
        match packet {
            Packet::Message { source, target, message } => {
                let is_for_export =
                    matches!(message, PeerMessage::Pull(_) | PeerMessage::RouteUpdate(_));
                let input = Input::Peer { peer: create_relay_id(source), message };
                if target == EXPORTER && is_for_export {
                    self.run_node(EXPORT, Some(input.clone()));
                }
                let input = match input {
                    // The relay's link layer passes an exporter's offer on as that of the home.
                    Input::Peer { message: PeerMessage::OfferMove { route, current }, .. } => {
                        Input::Peer {
                            peer: current.home,
                            message: PeerMessage::OfferMove { route, current },
                        }
                    }
                    input => input,
                };
                self.run_node(target, Some(input));
            }
            Packet::Operation { node, term, export, operation } => {
                let register = match self.admit_request(node, ApplyOperations(Vec::new())) {
                    Some(()) => self.apply_operation(node, export, operation),
                    None => self.apply_unconfirmed_operation(node, operation),
                };
                let is_unregistered = !self.is_repairing()
                    && !self.repair.is_unconfirmed
                    && self.find_route(operation.account()).is_none();
                if register.is_some() || is_unregistered {
                    let input = Input::Register { account: operation.account(), register };
                    let receipt = Some(self.issue_receipt());
                    self.packets.push(Packet::Answer { node, term, input, receipt });
                }
            }
            Packet::Answer { node, term, mut input, receipt } if term == self.terms[node] => {
                receipt.inspect(|&receipt| self.receive_receipt(node, receipt));
                if receipt.is_some_and(|receipt| receipt.get_generation() > 0) {
                    self.refresh_unreported_relays(node);
                }
                if let Input::Register { register: Some(register), .. } = &mut input
                    && register.route.home == create_relay_id(0)
                    && (1..RELAY_COUNT).contains(&node)
                {
                    if self.lacks(TakeoverCondition::DiscardVoidImport) {
                        register.fence_epoch &= u64::from(u32::MAX);
                    } else if self.lacks(TakeoverCondition::RegisterSnapshot) {
                        register.fence_epoch =
                            register.fence_epoch.max(u64::from(self.read_takeover().epoch) << 32);
                    }
                }
                self.run_node(node, Some(input));
            }
            Packet::Answer { .. } => {}
        }
    }

    pub fn read_register(&mut self, account: AccountId) -> Register {
        self.apply_operation(EXPORTER, None, RegisterOperation::Read(account))
            .expect("the account is registered")
    }

    pub fn find_route(&mut self, account: AccountId) -> Option<CommittedRoute> {
        let routes =
            vireo_directory_core::queries::read_routes(&mut self.directory_state, &[account]);
        routes.expect("the state is readable")[0]
    }

    pub fn read_takeover(&mut self) -> Takeover {
        self.run_transaction(|transaction| Ok(transaction.read_takeover(create_relay_id(0))?))
            .expect("the state is readable")
    }

    /// Starts a new leadership term on `state`.
    pub fn restart_directory(&mut self, mut state: MemoryState) {
        self.leader = Leader::new(DIRECTORY_CONFIG, self.random.random(), &mut state)
            .expect("the state is readable");
        (self.directory_state, self.term_start_time) = (state, self.time);
    }

    /// Returns `None` if the directory refuses the request.
    pub fn run_transaction<T>(
        &mut self,
        run: impl FnOnce(&mut Transaction) -> Result<T, RequestError>,
    ) -> Option<T> {
        let (state, host) =
            (&mut self.directory_state, DirectoryHost(self.time - self.term_start_time));
        let result = self.leader.run_transaction(state, &host, run);
        if result.is_ok() {
            state.sync()
        } else {
            state.drop_unsynced_writes()
        }
        result.ok()
    }

    fn apply_operation(
        &mut self,
        node: usize,
        export: Option<TakeoverId>,
        mut operation: RegisterOperation,
    ) -> Option<Register> {
        if self.lacks(TakeoverCondition::ReleaseEpoch)
            && let RegisterOperation::CommitMove { release, .. } = &mut operation
            && let register = self.read_register(release.account)
            && release.source != register.route.home
        {
            (release.record.source, release.record.fence_epoch) =
                (register.get_source(), register.fence_epoch);
        }
        if self.repair.without == Some(RepairCondition::VoidReleases)
            && let RegisterOperation::CommitMove { release, .. } = &mut operation
            && self.find_route(release.account).is_some()
            && let register = self.read_register(release.account)
            && register.fence_epoch.is_multiple_of(u64::from(REPAIR_EPOCH_STEP) << 32)
        {
            release.record.fence_epoch = register.fence_epoch;
        }
        let is_unrestricted = self.lacks(TakeoverCondition::ExporterCommitsNoRoute)
            && matches!(operation, RegisterOperation::Renew(_));
        let caller = create_relay_id(node % RELAY_COUNT);
        let mut results =
            self.run_transaction(|transaction| match export.filter(|_| !is_unrestricted) {
                Some(id) => transaction.apply_export_operations(
                    create_relay_id(EXPORTER),
                    id,
                    vec![operation],
                ),
                None => transaction
                    .apply_operations(caller, vec![Ok(Verified::assume(operation).into())]),
            })?;
        results.remove(0).ok()?
    }
}

pub(super) fn create_caller(index: usize) -> Caller {
    Caller { relay: create_relay_id(index), connection: ConnectionId(index as u64) }
}

struct DirectoryHost(Duration);

impl Host for DirectoryHost {
    fn read_term_clock(&self) -> Duration {
        self.0
    }

    fn read_wall_clock(&self) -> Timestamp {
        START_TIME + self.0
    }

    fn is_connection_open(&self, _: ConnectionId) -> bool {
        true
    }

    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute {
        commit_route(route)
    }
}
