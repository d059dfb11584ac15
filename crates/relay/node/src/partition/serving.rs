//! The partitions that serve the relay's own accounts: their status, and the urgency of their commits.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::mpsc::UnboundedSender;
use vireo_core::{AdminResponse, Output, Rule, RuntimeStatus};
use vireo_link::get_min_window_bytes;
use vireo_protocol::{
    Digest, Envelope, FederationId, PeerMessage, PullResult, Route, Tag, Timestamp, Verdict,
};
use vireo_storage::{Urgency, Writer};

use super::held_outputs::HeldOutputs;
use super::release::{CommittedBatch, release_batch};
use super::{Batch, Role};
use crate::Leader;
use crate::latency::Phase;
use crate::link::LastPeer;

pub(crate) struct ServingRole {
    pub(super) leader: Arc<Leader>,
    pub(super) partition_index: usize,
    pub(super) last_peer: LastPeer,
    /// Of the current batch, by [`Rule`]. All partitions share the metric's counters.
    pub(super) rule_counts: [u32; Rule::ALL.len()],
    /// Likewise.
    accepted_tag_count: Cell<u64>,
    /// The uptime until which an open relay does not read its directory record again.
    next_closing_check_at: Duration,
    /// As of the current batch.
    has_lease: bool,
    export_damage: DamagePeriod,
    held_outputs: HeldOutputs,
    durable_batches: UnboundedSender<(CommittedBatch, Instant)>,
}

impl ServingRole {
    pub fn new(
        leader: Arc<Leader>,
        partition_index: usize,
        durable_batches: UnboundedSender<(CommittedBatch, Instant)>,
    ) -> Self {
        Self {
            leader,
            partition_index,
            last_peer: LastPeer::default(),
            rule_counts: [0; _],
            accepted_tag_count: Cell::new(0),
            next_closing_check_at: Duration::ZERO,
            has_lease: false,
            export_damage: DamagePeriod::default(),
            held_outputs: HeldOutputs::default(),
            durable_batches,
        }
    }

    /// Returns whether another copy may still replace the damaged rows. A repair ends the term.
    fn expects_repair(&mut self) -> bool {
        let relay = &self.leader.relay;
        let source = relay.mirroring.source.as_ref();
        let has_mirror = source.is_some_and(|source| !source.get_status().mirrors.is_empty());
        let damage_age = self.export_damage.record_damage(Instant::now());
        let member_count = relay.replica.subscribe_status().borrow().members.len();
        is_repair_expected(member_count, has_mirror, damage_age)
    }

    /// Returns how soon anyone needs the outputs, and marks the verdicts of offline recipients.
    fn compute_urgency(&self, batch: &mut Batch) -> Urgency {
        let relay = &self.leader.relay;
        // The credit of a delivery returns with its commit, and a peer must not run out meanwhile.
        let max_held_bytes = get_min_window_bytes(relay.core_count) / 2;
        let mut urgency = batch.urgency;
        if batch.permits.iter().any(|permit| permit.get_peer_bytes() > max_held_bytes) {
            urgency = Urgency::Immediate;
        }
        let now = tokio::time::Instant::now();
        // The verdict of a new entry follows it. That of a repeated delivery is not deferred.
        let mut last_entry = None;
        for output in &mut batch.outputs {
            urgency = urgency.min(match output {
                Output::Resolved { flow, .. }
                    if urgency > Urgency::Prompt
                        && batch.has_online_verdict
                        && relay.sessions.is_outcome_awaited(*flow) =>
                {
                    Urgency::Prompt
                }
                Output::Reply { .. } | Output::Resolved { .. } => continue,
                Output::Appended { account, .. } => {
                    let urgency = relay.sessions.get_entry_urgency(*account, now);
                    last_entry = Some((*account, urgency.is_some()));
                    urgency.unwrap_or_default()
                }
                Output::Send { message: PeerMessage::FlowReply(reply), .. }
                    if reply.verdict == Verdict::Delivered =>
                {
                    if last_entry == Some((reply.flow.recipient, false)) {
                        reply.mark_recipient_offline();
                        continue;
                    }
                    Urgency::Batched
                }
                Output::Send { message, .. } if message.get_credit_bytes() > 0 => Urgency::Batched,
                Output::Wake { .. } => Urgency::Batched,
                _ => Urgency::Immediate,
            });
        }
        urgency
    }
}

impl Role for ServingRole {
    fn federation(&self) -> FederationId {
        self.leader.relay.federation
    }

    fn is_known_route(&self, route: &Route) -> bool {
        self.leader.relay.routes.get_route(route.account) == Some(*route)
    }

    fn is_tag_valid(&self, envelope: &Envelope, digest: Digest, tag: Tag) -> bool {
        let is_valid = self.leader.relay.tag_issuer.is_tag_valid(envelope, digest, tag);
        self.accepted_tag_count.update(|count| count + u64::from(is_valid));
        is_valid
    }

    fn read_status(&mut self, uptime: Duration) -> RuntimeStatus {
        let relay = &self.leader.relay;
        let mut is_draining = relay.is_draining.load(Relaxed);
        if is_draining || uptime >= self.next_closing_check_at {
            is_draining = relay.is_closing();
            self.next_closing_check_at =
                if is_draining { uptime } else { uptime + CLOSING_CHECK_INTERVAL };
        }
        self.has_lease = relay.lease.is_valid();
        let mirror_bytes =
            relay.mirroring.source.as_ref().map_or(u64::MAX, |source| source.estimate_free_bytes());
        RuntimeStatus {
            // Without an estimate the API admits no request that stores a time.
            now: relay.lease.estimate_time().unwrap_or_else(Timestamp::now),
            uptime,
            is_clock_trusted: relay.lease.is_clock_synchronized(),
            expiry_delay: relay.lease.get_expiry_delay(),
            has_lease: self.has_lease,
            has_disk_space: relay.has_disk_space.load(Relaxed)
                && relay.mirroring.source.as_ref().is_none_or(|source| source.has_room()),
            free_bytes: relay.free_disk_bytes.load(Relaxed).min(mirror_bytes),
            is_draining,
            has_waiting_inputs: false,
        }
    }

    /// A batch that nobody waits for shares the sync of a later one.
    fn commit_batch(&mut self, writer: &mut Writer, mut batch: Batch) {
        self.last_peer = LastPeer::default();
        let counts = self.rule_counts.iter_mut().zip(&self.leader.relay.metrics.rules);
        for (count, counter) in counts.filter(|(count, _)| **count > 0) {
            counter.inc_by(std::mem::take(count).into());
        }
        self.leader.relay.metrics.accepted_tags.inc_by(self.accepted_tag_count.take());
        answer_queue_listings(&mut batch);
        // `Damaged` cancels the move or starts a recovery. Without it, the destination pulls again.
        batch.outputs.retain(|output| !(is_damage_report(output) && self.expects_repair()));
        // These reveal no state, so they need not wait for the commit.
        let is_early =
            |output: &mut Output| matches!(output, Output::Connect(_) | Output::LookUp { .. });
        let outputs: Vec<Output> = batch.outputs.extract_if(.., is_early).collect();
        if !outputs.is_empty() {
            release_batch(&self.leader, Batch { outputs, ..Batch::default() });
        }
        if writer.uncommitted_bytes() == 0 && batch.outputs.is_empty() {
            return;
        }
        let urgency = self.compute_urgency(&mut batch);
        let (phases, now) = (self.leader.relay.get_phase_durations(), Instant::now());
        // No device waits for the messages of any other batch.
        if urgency > Urgency::Batched {
            batch.traces.clear();
        }
        phases.end_phase(&mut batch.traces, Phase::Queue, batch.started_at.unwrap_or(now));
        phases.end_phase(&mut batch.traces, Phase::Handle, now);
        let batch = CommittedBatch {
            _reservation: self.held_outputs.reserve_memory(&batch.outputs),
            committed_at: (urgency <= Urgency::Batched).then_some(now),
            had_lease: self.has_lease,
            batch,
        };
        let durable_batches = self.durable_batches.clone();
        writer.commit_with(urgency, move |result| {
            // Either failure means that the term is ending. Dropping the batch answers `unavailable`.
            let _ = result.map(|()| durable_batches.send((batch, Instant::now())).is_ok());
        });
    }

    fn is_congested(&self) -> bool {
        self.held_outputs.is_full()
    }
}

/// The first and the last of a series of exports that have read damaged data.
#[derive(Default)]
struct DamagePeriod(Option<(Instant, Instant)>);

impl DamagePeriod {
    /// Returns the age of the series. A gap of `REPAIR_TIMEOUT` starts a new one, because later
    /// damage may be repairable although the earlier was not.
    fn record_damage(&mut self, now: Instant) -> Duration {
        let period = self.0.filter(|&(_, last)| now - last < REPAIR_TIMEOUT);
        let first = period.map_or(now, |(first, _)| first);
        self.0 = Some((first, now));
        now - first
    }
}

fn is_repair_expected(member_count: usize, has_mirror: bool, damage_age: Duration) -> bool {
    (member_count > 1 || has_mirror) && damage_age < REPAIR_TIMEOUT
}

fn is_damage_report(output: &Output) -> bool {
    let Output::Send { message: PeerMessage::PullReply(reply), .. } = output else { return false };
    matches!(reply.result, PullResult::Damaged)
}

/// A listing of the queue confirms nothing, and must work while a full disk blocks commits.
fn answer_queue_listings(batch: &mut Batch) {
    if batch.admin_replies.is_empty() {
        return;
    }
    let mut index = 0;
    batch.outputs.retain(|output| match output {
        Output::AdminReply { result: result @ Ok(AdminResponse::Queue { .. }), .. } => {
            if let Some(reply) = batch.admin_replies.remove(index) {
                let _ = reply.send(result.clone());
            }
            false
        }
        Output::AdminReply { .. } => {
            index += 1;
            true
        }
        _ => true,
    });
}

/// The record is behind a lock that all partitions share, and the change feed lags by more.
const CLOSING_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A repair from the mirror starts sooner, unless several have failed. So does the transfer of
/// leadership to an intact voter.
const REPAIR_TIMEOUT: Duration = Duration::from_mins(5);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_reported_once_no_other_copy_has_repaired_it_in_time() {
        assert!(!is_repair_expected(1, false, Duration::ZERO));
        for (member_count, has_mirror) in [(1, true), (3, false)] {
            assert!(is_repair_expected(member_count, has_mirror, REPAIR_TIMEOUT / 2));
            assert!(!is_repair_expected(member_count, has_mirror, REPAIR_TIMEOUT));
        }
    }

    #[test]
    fn damage_after_a_gap_waits_for_its_own_repair() {
        let (mut period, start) = (DamagePeriod::default(), Instant::now());
        let ages = [0, 3, 6, 60, 61]
            .map(|minutes| period.record_damage(start + Duration::from_mins(minutes)));
        assert_eq!(ages, [0, 3, 6, 0, 1].map(Duration::from_mins));
    }
}
