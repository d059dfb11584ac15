//! The detection of requests that a peer has dropped without closing its link.
//!
//! A request and its reply wait for two commits and in two partitions' queues, for as long as either
//! relay is overloaded. So elapsed time alone repeats nothing: a request counts as lost once the peer
//! has answered a later one. See `journal/flow-timeouts.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{FlowReply, RelayId};

use super::scheduler::{LoadedFlow, PROBE_WINDOW, Phase, Scheduler};
use crate::store::OutboxId;
use crate::transaction::Transaction;
use crate::{Rule, TrafficClass};

/// What the replies of one peer have shown about the requests of one traffic class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReplyHistory {
    /// When the newest of the answered requests was sent.
    answered_request_sent_at: Duration,
    /// The longest recent wait for a reply, which counts until `peak_expires_at`.
    peak_delay: Duration,
    peak_expires_at: Duration,
    /// [`REPLY_TIMEOUT`] after the last reply or the last probing repetition.
    next_probe_at: Duration,
}

impl ReplyHistory {
    fn record_delay(&mut self, sent_at: Duration, uptime: Duration) {
        self.answered_request_sent_at = self.answered_request_sent_at.max(sent_at);
        let delay = uptime.saturating_sub(sent_at);
        if delay >= self.peak_delay || uptime >= self.peak_expires_at {
            self.peak_delay = delay;
            self.peak_expires_at = uptime + REPLY_TIMEOUT + (2 * delay).min(MAX_REORDERING_TIME);
        }
    }

    /// Returns by how much a reply may follow that of a later request, because the peer's partitions
    /// and accounts have separate queues.
    fn get_reordering_time(&self, uptime: Duration) -> Duration {
        let peak_delay =
            if uptime < self.peak_expires_at { self.peak_delay } else { Duration::ZERO };
        (2 * peak_delay).min(MAX_REORDERING_TIME)
    }
}

/// What one reply adds to a [`ReplyHistory`].
pub(super) struct ReplySample {
    peer: RelayId,
    class: TrafficClass,
    /// Present if the reply answers the flow's timed request.
    sent_at: Option<Duration>,
}

impl LoadedFlow {
    pub(super) fn sample_reply(&self, reply: &FlowReply) -> ReplySample {
        let is_current = reply.is_for_attempt(self.attempt);
        let request = self.timed_request.filter(|(key, _)| is_current && *key <= reply.key);
        ReplySample { peer: self.peer, class: self.class, sent_at: request.map(|(_, time)| time) }
    }
}

impl Scheduler {
    /// Records a handled reply for flow `id`, whether or not the flow still waited for it.
    pub(super) fn record_reply(&mut self, id: OutboxId, sample: ReplySample, uptime: Duration) {
        let history = self.get_reply_history(sample.peer, sample.class);
        history.next_probe_at = uptime + REPLY_TIMEOUT;
        if let Some(sent_at) = sample.sent_at {
            history.record_delay(sent_at, uptime);
            if let Some(flow) = self.flows.get_mut(&id) {
                flow.timed_request = None;
            }
        }
    }

    /// Ends the delays that are over, and retries the flows whose lookup or request is lost.
    pub fn time_out_flows(&mut self, transaction: &mut Transaction<'_>) {
        let uptime = transaction.runtime.uptime;
        let (mut local_waits, mut reply_waits) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (&id, flow) in self.flows.iter() {
            let Some(timeout_at) = flow.timeout_at.filter(|time| *time <= uptime) else { continue };
            if matches!(flow.phase, Phase::Delayed | Phase::LookingUp) {
                local_waits.insert(id, flow.phase);
            } else {
                reply_waits.entry((flow.peer, flow.class)).or_default().push((timeout_at, id));
            }
        }
        for (id, phase) in local_waits {
            match phase {
                Phase::Delayed => self.restart_flow(id, None),
                _ => self.abandon_attempt(transaction, id),
            }
        }
        for ((peer, class), flows) in reply_waits {
            self.time_out_requests(transaction, peer, class, flows);
        }
        self.check_routes(transaction);
        self.schedule_all_peers(uptime);
    }

    /// `flows` are those of `peer` and `class` that have waited for [`REPLY_TIMEOUT`], each with the
    /// time at which it had.
    fn time_out_requests(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        class: TrafficClass,
        mut flows: Vec<(Duration, OutboxId)>,
    ) {
        let (uptime, history) = (transaction.runtime.uptime, *self.get_reply_history(peer, class));
        let extension =
            transaction.host.get_transit_time(peer) + history.get_reordering_time(uptime);
        let is_lost = |timeout_at: Duration| {
            timeout_at < history.answered_request_sent_at + REPLY_TIMEOUT
                || timeout_at + extension + MAX_SILENCE <= uptime
        };
        // Silence proves nothing while replies may wait in this partition's queue.
        let mut is_probe_due =
            history.next_probe_at <= uptime && !transaction.runtime.has_waiting_inputs;
        let is_route_check_due = is_probe_due;
        flows.retain(|&(timeout_at, _)| {
            timeout_at + extension <= uptime && (is_probe_due || is_lost(timeout_at))
        });
        flows.sort_unstable();
        for (timeout_at, id) in flows {
            if is_lost(timeout_at) || (is_route_check_due && has_left(transaction, id, peer)) {
                self.abandon_attempt(transaction, id);
            } else if std::mem::take(&mut is_probe_due) {
                // Its reply shows that the requests of the other flows are lost.
                transaction.record_rule(Rule::FlowTimedOut);
                transaction.refresh_route(id.flow.recipient);
                self.get_reply_history(peer, class).next_probe_at = uptime + REPLY_TIMEOUT;
                self.get_loaded_flow(id).window = PROBE_WINDOW;
                self.restart_flow(id, None);
            }
        }
    }

    fn abandon_attempt(&mut self, transaction: &mut Transaction<'_>, id: OutboxId) {
        transaction.record_rule(Rule::FlowTimedOut);
        transaction.refresh_route(id.flow.recipient);
        self.evict_flow(id);
    }
}

/// Returns whether the cached route of the flow's recipient names another home than `peer`. Looks
/// an uncached route up, for the next call.
fn has_left(transaction: &mut Transaction<'_>, id: OutboxId, peer: RelayId) -> bool {
    let route = transaction.host.get_route(id.flow.recipient);
    if route.is_none() {
        transaction.refresh_route(id.flow.recipient);
    }
    route.is_some_and(|route| route.home != peer)
}

/// The shortest wait for a reply, and the wait for a lookup.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The further wait after which a request is repeated without evidence of its loss. It frees the
/// entries of flows that a peer never answers.
const MAX_SILENCE: Duration = Duration::from_mins(2);
/// Bounds what a peer gains by delaying its replies.
const MAX_REORDERING_TIME: Duration = Duration::from_mins(5);
