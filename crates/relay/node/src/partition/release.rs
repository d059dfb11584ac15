//! The release of a batch's outputs once it is durable. No reply, push or transmission takes
//! another path.

use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use tokio::sync::mpsc::UnboundedReceiver;
use vireo_core::Output;
use vireo_protocol::{Event, Timestamp};

use super::Batch;
use super::held_outputs::Reservation;
use crate::Leader;
use crate::api::Reply;
use crate::event_loop::{Next, Stage, Task, TaskContext};
use crate::latency::Phase;
use crate::link::LastPeer;
use crate::relay::create_no_lease_error;

/// A batch that waits for its commit.
pub(crate) struct CommittedBatch {
    pub(super) batch: Batch,
    pub(super) _reservation: Reservation,
    /// When the batch was committed, if it was urgent.
    pub(super) committed_at: Option<Instant>,
    pub(super) had_lease: bool,
}

/// Releases one partition's batches.
pub(crate) struct Releaser {
    pub leader: Arc<Leader>,
    /// Each with the time at which it became durable.
    pub durable_batches: UnboundedReceiver<(CommittedBatch, Instant)>,
}

impl Task for Releaser {
    const STAGE: Stage = Stage::Release;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        let (leader, mut context) = (&self.leader, context.to_future_context());
        while let Poll::Ready(next) = self.durable_batches.poll_recv(&mut context) {
            let Some((mut committed, durable_at)) = next else { return Next::Finish };
            let (phases, traces) =
                (leader.relay.get_phase_durations(), &mut committed.batch.traces);
            phases.end_phase(traces, Phase::Commit, durable_at);
            phases.end_phase(traces, Phase::Release, Instant::now());
            if let Some(committed_at) = committed.committed_at {
                leader.relay.metrics.commit_duration.observe(committed_at.elapsed().as_secs_f64());
            }
            // The process may have been paused past the end of its lease.
            if !committed.had_lease || leader.relay.lease.is_valid() {
                release_batch(leader, committed.batch);
            } else {
                discard_batch(leader, committed.batch);
            }
        }
        Next::Wait(None)
    }
}

/// Returns the credit that the batch's deliveries reserved, and closes the sessions that would miss
/// a push or their closure. Dropping the batch answers its requests with `unavailable`.
fn discard_batch(leader: &Arc<Leader>, batch: Batch) {
    let sessions = &leader.relay.sessions;
    for output in batch.outputs {
        match output {
            Output::Send { peer, message } => leader.discard_peer_message(peer, &message),
            Output::Appended { account, .. } => {
                sessions.close_sessions(account, None, &create_no_lease_error())
            }
            Output::Resolved { flow, .. } => {
                sessions.close_sessions(flow.sender, Some(flow.device), &create_no_lease_error())
            }
            // A wake-up reveals no entry.
            Output::Wake { account, subscriptions } => {
                sessions.wake_devices(account, subscriptions)
            }
            Output::CloseSessions { account, device, error } => {
                sessions.close_sessions(account, device, &error)
            }
            _ => {}
        }
    }
}

pub(super) fn release_batch(leader: &Arc<Leader>, batch: Batch) {
    batch.replies.iter().flatten().for_each(Reply::prefetch_destination);
    let (mut replies, mut admin_replies) =
        (batch.replies.into_iter(), batch.admin_replies.into_iter());
    let (sessions, metrics) = (&leader.relay.sessions, &leader.relay.metrics);
    let (now, mut last_peer) = (Timestamp::now(), LastPeer::default());
    for output in batch.outputs {
        match output {
            Output::Reply { result, .. } => {
                if let Some(reply) = replies.next().flatten() {
                    reply.send(result);
                }
            }
            Output::AdminReply { result, .. } => {
                // The operator may have disconnected.
                if let Some(reply) = admin_replies.next().flatten() {
                    let _ = reply.send(result);
                }
            }
            Output::Send { peer, message } => {
                leader.send_peer_message(&mut last_peer, peer, message)
            }
            Output::Connect(peer) => leader.open_link(peer),
            Output::LookUp { lookup_id, account } => leader.look_up_route(lookup_id, account),
            Output::Directory(operation) => leader.send_operation(operation),
            Output::Appended { account, entry } => {
                if let Event::Message(envelope) = &entry.event {
                    metrics.delivery_duration.observe(
                        now.duration_since(envelope.message.key.timestamp()).as_secs_f64(),
                    );
                }
                sessions.push_entry(account, entry);
            }
            Output::Wake { account, subscriptions } => {
                sessions.wake_devices(account, subscriptions)
            }
            Output::Resolved { flow, key, status } => sessions.push_resolved(flow, key, status),
            Output::CloseSessions { account, device, error } => {
                sessions.close_sessions(account, device, &error)
            }
            Output::Damage(error) => {
                // A damaged row can be read at the rate of requests, so logging is sampled.
                if (metrics.damaged_reads.inc() + 1).is_power_of_two() {
                    tracing::error!(%error, "an operation failed");
                }
            }
        }
    }
}
