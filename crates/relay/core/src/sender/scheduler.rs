//! The bounded in-memory window over the queues on disk.
//!
//! Every flow with unresolved messages has a queue row under its peer. A flow is either loaded
//! here, or its peer's [`Backlog`] is marked to find it again.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::account_shares::AccountShares;
use super::backlog::Backlog;
use super::invalid_envelopes::FaultySenders;
use super::outbox::OutboxEntry;
use super::route_check::RouteCheck;
use super::timeouts::ReplyHistory;
use super::unsent::UnsentMessages;
use crate::TrafficClass;
use crate::store::OutboxId;
use crate::unordered_map::UnorderedMap;
use vireo_protocol::{MessageKey, RelayId};
use vireo_state::prefetch_value;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scheduler {
    pub(super) faulty_senders: FaultySenders,
    pub(super) flows: UnorderedMap<OutboxId, LoadedFlow>,
    /// Each key is the home of a committed route, a known relay that an import named,
    /// `UNROUTED_PEER` or `UNKNOWN_PEER`. The directory's `MAX_RELAY_COUNT` therefore bounds them.
    pub(super) peers: UnorderedMap<RelayId, PeerQueue>,
    /// For each traffic class, the peers that may have work, in round-robin order.
    runnable_peers: [VecDeque<RelayId>; 2],
    /// As of the last tick.
    pub(super) unreachable_peer_count: usize,
    /// The slots whose queue rows may name peers that `peers` lacks.
    pub(super) undiscovered_slots: Vec<u8>,
    /// The peers' queue scans, the undiscovered slots and the flows that wait after a cache miss.
    pub(super) parked_peers: BTreeSet<RelayId>,
    pub(super) parked_slots: Vec<u8>,
    pub(super) parked_flows: BTreeSet<OutboxId>,
    /// The size of the `unsent` messages of all flows.
    pub(super) unsent_bytes: usize,
    /// The flows whose `unsent` messages have exceeded `MAX_UNSENT_BYTES` since the last poll.
    overflowed_flows: Vec<OutboxId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LoadedFlow {
    pub peer: RelayId,
    /// Whether a submit or a scan has loaded the flow, each of which has its own limit.
    pub origin: TrafficClass,
    /// `origin`, or `Backlog` if one of the flow's accounts has exceeded its share.
    pub class: TrafficClass,
    pub phase: Phase,
    /// The messages sent in this attempt: always a prefix of the flow's unresolved messages.
    pub in_flight: VecDeque<OutboxEntry>,
    pub unsent: UnsentMessages,
    /// The maximum length of `in_flight`.
    pub window: usize,
    pub attempt: u32,
    /// The number of failed attempts since the last verdict.
    pub failure_count: u32,
    /// The deadline of the reply, the lookup or the delay that the flow waits for.
    pub timeout_at: Option<Duration>,
    /// The key and the send time of one unanswered request of this attempt.
    pub timed_request: Option<(MessageKey, Duration)>,
    pub has_refreshed_route: bool,
    /// Whether the destination has answered a probe since the flow was loaded.
    pub is_destination_probed: bool,
    /// The overdue messages up to this key are cancelled, so a `Deliver` only fetches their verdict.
    pub cancelled_through: MessageKey,
    is_ready: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Delivering,
    Cancelling,
    LookingUp,
    Delayed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PeerQueue {
    classes: [ClassQueue; 2],
    shares: AccountShares,
    pub backlog: Backlog,
    pub route_check: RouteCheck,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct ClassQueue {
    /// The flows that may have something to send, in round-robin order. Entries of flows that were
    /// unloaded in the meantime are skipped.
    ready_flows: VecDeque<OutboxId>,
    /// The number of flows with this `origin`.
    loaded_count: usize,
    is_runnable: bool,
    replies: ReplyHistory,
}

impl Scheduler {
    pub fn new(slots: Range<u8>) -> Self {
        Self { undiscovered_slots: slots.collect(), ..Self::default() }
    }

    /// Makes the next poll find the peers with queue rows in `slots` again.
    pub fn request_discovery(&mut self, slots: Range<u8>) {
        self.undiscovered_slots = slots.collect();
        self.parked_slots.clear();
    }

    pub fn resume_parked_work(&mut self) {
        self.undiscovered_slots.append(&mut self.parked_slots);
        std::mem::take(&mut self.parked_flows).into_iter().for_each(|id| self.mark_ready(id));
        std::mem::take(&mut self.parked_peers)
            .into_iter()
            .for_each(|peer| self.schedule_peer(peer));
    }

    pub fn is_idle(&self) -> bool {
        self.flows.is_empty() && self.peers.values().all(|queue| queue.backlog.is_idle())
    }

    pub fn prefetch_flow(&self, id: OutboxId) {
        if let Some(flow) = self.flows.get(&id) {
            prefetch_value(flow);
            flow.in_flight.front().inspect(|entry| prefetch_value(*entry));
        }
    }

    pub fn count_loaded_flows(&self) -> usize {
        self.flows.len()
    }

    /// Marks a flow as having something to send, or leaves it to the backlog if the window is full.
    ///
    /// `is_new` says that the flow has no earlier unresolved message, and so is probably not blocked.
    pub fn load_flow(&mut self, id: OutboxId, peer: RelayId, origin: TrafficClass, is_new: bool) {
        // A flow that expiry has emptied stays loaded, and its next submit may adopt another route.
        if self.flows.get(&id).is_none_or(|flow| flow.peer != peer) {
            self.unload_flow(id);
            let Some(class) = self.reserve_entry(id, peer, origin) else {
                if origin == TrafficClass::Live && is_new {
                    self.get_backlog(peer).record_overflow();
                }
                return self.request_scan(peer);
            };
            let flow = LoadedFlow {
                peer,
                origin,
                class,
                phase: Phase::Delivering,
                in_flight: VecDeque::new(),
                unsent: UnsentMessages::default(),
                window: if is_new { NEW_FLOW_WINDOW } else { RETRY_WINDOW },
                attempt: 0,
                failure_count: 0,
                timeout_at: None,
                timed_request: None,
                has_refreshed_route: false,
                is_destination_probed: false,
                cancelled_through: MessageKey::MIN,
                is_ready: false,
            };
            self.flows.insert(id, flow);
        }
        self.mark_ready(id);
    }

    /// Counts a flow that is being loaded, and returns its class; none if it does not fit.
    fn reserve_entry(
        &mut self,
        id: OutboxId,
        peer: RelayId,
        origin: TrafficClass,
    ) -> Option<TrafficClass> {
        let free_count = self.count_free_entries(peer, origin);
        // Flows beyond their account's share leave a quarter of each limit to the others.
        let has_spare_entries =
            free_count > MAX_LIVE_FLOWS_PER_PEER / 4 && self.flows.len() < MAX_LOADED_FLOWS / 4 * 3;
        let queue = self.peers.entry(peer).or_default();
        let class = match origin {
            _ if free_count == 0 => return None,
            TrafficClass::Backlog => origin,
            TrafficClass::Live if queue.shares.try_add_flow(id.flow) => origin,
            TrafficClass::Live if has_spare_entries => TrafficClass::Backlog,
            TrafficClass::Live => return None,
        };
        queue.classes[origin as usize].loaded_count += 1;
        Some(class)
    }

    /// Calls `change` with the unsent messages of a loaded flow, and the number of those in flight.
    pub(super) fn change_unsent(
        &mut self,
        id: OutboxId,
        change: impl FnOnce(&mut UnsentMessages, usize),
    ) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let previous_bytes = flow.unsent.count_bytes();
        change(&mut flow.unsent, flow.in_flight.len());
        self.unsent_bytes = self.unsent_bytes + flow.unsent.count_bytes() - previous_bytes;
        if self.unsent_bytes > MAX_UNSENT_BYTES && flow.unsent.count_bytes() > previous_bytes {
            self.overflowed_flows.push(id);
        }
    }

    /// Frees the messages that a poll has not transmitted and that do not fit. So flows that wait
    /// for long never keep others from transmitting out of memory.
    pub(super) fn drop_overflowed_messages(&mut self) {
        while let Some(id) = self.overflowed_flows.pop() {
            if self.unsent_bytes > MAX_UNSENT_BYTES {
                self.change_unsent(id, |unsent, _| unsent.clear());
            }
        }
    }

    /// Makes the messages in flight the first unsent ones again, which are then read from the outbox.
    pub(super) fn clear_in_flight(&mut self, id: OutboxId) {
        if let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.in_flight.is_empty()) {
            flow.in_flight.clear();
            self.change_unsent(id, |unsent, _| unsent.clear());
        }
    }

    /// Returns how many more flows of `class` may be loaded for `peer`.
    pub(super) fn count_free_entries(&mut self, peer: RelayId, class: TrafficClass) -> usize {
        let loaded_count = self.get_class_queue(peer, class).loaded_count;
        let limit = match class {
            TrafficClass::Live if self.flows.len() < MAX_LOADED_FLOWS => MAX_LIVE_FLOWS_PER_PEER,
            TrafficClass::Live => MIN_FLOWS_PER_PEER,
            TrafficClass::Backlog => (MAX_LOADED_FLOWS / 2 / self.peers.len())
                .clamp(MIN_FLOWS_PER_PEER, MAX_BACKLOG_FLOWS_PER_PEER),
        };
        limit.saturating_sub(loaded_count)
    }

    pub(super) fn mark_ready(&mut self, id: OutboxId) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        if flow.phase == Phase::Delivering && !flow.is_ready {
            flow.is_ready = true;
            let (peer, class) = (flow.peer, flow.class);
            self.get_class_queue(peer, class).ready_flows.push_back(id);
            self.mark_runnable(peer, class);
        }
    }

    /// Removes a flow that needs no further attempt from this partition's memory.
    pub(super) fn unload_flow(&mut self, id: OutboxId) -> Option<LoadedFlow> {
        let flow = self.flows.remove(&id)?;
        self.unsent_bytes -= flow.unsent.count_bytes();
        let queue = self.peers.entry(flow.peer).or_default();
        queue.classes[flow.origin as usize].loaded_count -= 1;
        match flow.class {
            TrafficClass::Live => queue.shares.remove_flow(id.flow),
            TrafficClass::Backlog => self.mark_runnable(flow.peer, flow.class),
        }
        Some(flow)
    }

    /// Leaves a flow to a later scan of its peer's queue.
    pub(super) fn evict_flow(&mut self, id: OutboxId) {
        if let Some(flow) = self.unload_flow(id) {
            self.request_scan(flow.peer);
        }
    }

    /// Starts a new attempt from the flow's first unresolved message, at once or at `retry_at`.
    pub(super) fn restart_flow(&mut self, id: OutboxId, retry_at: Option<Duration>) {
        self.clear_in_flight(id);
        let Some(flow) = self.flows.get_mut(&id) else { return };
        flow.attempt = flow.attempt.wrapping_add(1);
        (flow.timeout_at, flow.timed_request) = (retry_at, None);
        if retry_at.is_some() {
            (flow.phase, flow.window) = (Phase::Delayed, RETRY_WINDOW);
        } else {
            flow.phase = Phase::Delivering;
            self.mark_ready(id);
        }
    }

    /// Repeats every request to `peer`, and ends the delays of its flows.
    pub fn restart_peer(&mut self, peer: RelayId) {
        if !self.peers.contains_key(&peer) {
            return;
        }
        let is_waiting = |flow: &LoadedFlow| {
            flow.peer == peer && flow.phase != Phase::LookingUp && flow.timeout_at.is_some()
        };
        let ids: BTreeSet<OutboxId> =
            self.flows.iter().filter(|(_, flow)| is_waiting(flow)).map(|(id, _)| *id).collect();
        ids.into_iter().for_each(|id| self.restart_flow(id, None));
        self.schedule_peer(peer);
    }

    pub fn schedule_peer(&mut self, peer: RelayId) {
        let Some(queue) = self.peers.get(&peer) else { return };
        let [has_live_flows, has_backlog_flows] =
            queue.classes.each_ref().map(|queue| !queue.ready_flows.is_empty());
        if has_backlog_flows || !queue.backlog.is_idle() {
            self.mark_runnable(peer, TrafficClass::Backlog);
        }
        if has_live_flows {
            self.mark_runnable(peer, TrafficClass::Live);
        }
    }

    /// Removes the peers without work, and schedules the others.
    pub(super) fn schedule_all_peers(&mut self, uptime: Duration) {
        self.peers.retain(|_, queue| {
            let has_backlog = queue.backlog.reset_if_idle(uptime);
            has_backlog || queue.classes.iter().any(|queue| queue.loaded_count > 0)
        });
        self.flows.shrink_if_sparse();
        self.unreachable_peer_count =
            self.peers.values().filter(|queue| queue.backlog.was_unreachable).count();
        let peers: BTreeSet<RelayId> = self.peers.keys().copied().collect();
        peers.into_iter().for_each(|peer| self.schedule_peer(peer));
    }

    pub(super) fn request_scan(&mut self, peer: RelayId) {
        self.peers.entry(peer).or_default().backlog.is_scan_needed = true;
        self.mark_runnable(peer, TrafficClass::Backlog);
    }

    pub(super) fn mark_runnable(&mut self, peer: RelayId, class: TrafficClass) {
        if !std::mem::replace(&mut self.get_class_queue(peer, class).is_runnable, true) {
            self.runnable_peers[class as usize].push_back(peer);
        }
    }

    pub fn has_runnable_peers(&self) -> bool {
        self.runnable_peers.iter().any(|peers| !peers.is_empty())
    }

    pub(super) fn pop_runnable_peer(&mut self, class: TrafficClass) -> Option<RelayId> {
        let peer = self.runnable_peers[class as usize].pop_front()?;
        self.get_class_queue(peer, class).is_runnable = false;
        Some(peer)
    }

    pub(super) fn has_ready_flows(&mut self, peer: RelayId, class: TrafficClass) -> bool {
        !self.get_class_queue(peer, class).ready_flows.is_empty()
    }

    pub(super) fn is_only_ready_flow(
        &mut self,
        id: OutboxId,
        peer: RelayId,
        class: TrafficClass,
    ) -> bool {
        self.get_class_queue(peer, class).ready_flows == [id]
    }

    pub(super) fn pop_ready_flow(
        &mut self,
        peer: RelayId,
        class: TrafficClass,
    ) -> Option<OutboxId> {
        loop {
            let id = self.get_class_queue(peer, class).ready_flows.pop_front()?;
            if let Some(flow) = self.flows.get_mut(&id)
                && (flow.peer, flow.class) == (peer, class)
                && std::mem::take(&mut flow.is_ready)
                && flow.phase == Phase::Delivering
            {
                return Some(id);
            }
        }
    }

    pub(super) fn get_reply_history(
        &mut self,
        peer: RelayId,
        class: TrafficClass,
    ) -> &mut ReplyHistory {
        &mut self.get_class_queue(peer, class).replies
    }

    fn get_class_queue(&mut self, peer: RelayId, class: TrafficClass) -> &mut ClassQueue {
        &mut self.peers.entry(peer).or_default().classes[class as usize]
    }
}

/// Past this many loaded flows (about 500 bytes each), a peer keeps only its minimum.
const MAX_LOADED_FLOWS: usize = 32_768;
/// What a peer may load in each class, however many flows other peers hold.
const MIN_FLOWS_PER_PEER: usize = 64;
const MAX_LIVE_FLOWS_PER_PEER: usize = 8192;
const MAX_BACKLOG_FLOWS_PER_PEER: usize = 2048;
/// For each partition: over a second of its messages. A tick may exceed it by those that it handles.
const MAX_UNSENT_BYTES: usize = 8 << 20;
const NEW_FLOW_WINDOW: usize = 2048;
/// For a flow whose earlier messages may have been refused. Each verdict widens it.
pub(super) const RETRY_WINDOW: usize = 8;
/// After a refusal. The peer would answer each further message with `OutOfOrder`.
pub(super) const PROBE_WINDOW: usize = 1;
