//! The batches of one partition: verify, handle, poll, commit.

use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use vireo_core::{Context, Host, Input, Output, ParkedInputs, Partition, RuntimeStatus};
use vireo_protocol::{
    Digest, Envelope, FederationId, InvalidSignature, PeerMessage, Route, Tag, Verified,
    verify_tagged_batch,
};
use vireo_reliability::PendingRequests;
use vireo_storage::{NonBlockingWriter, Ticket, Urgency, Writer};

use super::input_queue::{AdminReply, Completion, SharedQueue, TakenInputs, TracedCompletion};
use super::loads::Loads;
use super::pacing::{TARGET_INPUT_COUNT, compute_tick_interval};
use crate::api::Reply;
use crate::event_loop::{Next, Stage, Task, TaskContext};
use crate::latency::Trace;
use crate::link::Permit;

/// What differs between the partitions of a relay and those of an export.
pub(crate) trait Role: Host {
    fn federation(&self) -> FederationId;

    /// Returns whether the signatures of `route` have been verified before.
    fn is_known_route(&self, route: &Route) -> bool;

    /// Returns whether `tag` replaces the check of the envelope's signature.
    fn is_tag_valid(&self, _envelope: &Envelope, _digest: Digest, _tag: Tag) -> bool {
        false
    }

    fn read_status(&mut self, uptime: Duration) -> RuntimeStatus;

    /// Commits the writes of `writer`, and arranges for the release of `batch`.
    fn commit_batch(&mut self, writer: &mut Writer, batch: Batch);

    /// Returns whether the partition must wait for its commits before it takes more input.
    fn is_congested(&self) -> bool;
}

/// The outputs of one commit, and what waits for them.
#[derive(Default)]
pub(crate) struct Batch {
    pub outputs: Vec<Output>,
    /// One for each `Output::Reply`, in order.
    pub replies: Vec<Option<Reply>>,
    /// One for each `Output::AdminReply`, in order.
    pub admin_replies: Vec<Option<AdminReply>>,
    /// Of the deliveries, whose credit returns once they are durable.
    pub permits: Vec<Permit>,
    /// The highest urgency among `replies`.
    pub urgency: Urgency,
    /// Whether the batch has received a verdict that its peer has not deferred.
    pub has_online_verdict: bool,
    /// Of the sampled inputs.
    pub traces: Vec<Trace>,
    /// When the inputs left their queue.
    pub started_at: Option<Instant>,
}

/// Runs a partition until a commit fails. It does not wait for a commit before the next batch.
pub(crate) struct Runner<R> {
    partition: Partition,
    role: R,
    queue: Arc<SharedQueue>,
    state: NonBlockingWriter,
    loads: Loads,
    /// Whether rows have been loaded since the last batch.
    has_loaded: bool,
    /// The commit that a congested partition waits for.
    barrier: Option<Ticket>,
    started_at: Instant,
    last_tick_at: Instant,
    parked_inputs: ParkedInputs<Option<Permit>>,
    /// The rest of a batch that has exceeded [`MAX_HANDLING_TIME`]. It precedes the queue.
    unhandled_inputs: Vec<(CheckedInput, Option<Permit>)>,
    /// The unanswered requests, each with the urgency of its answer.
    replies: PendingRequests<(Reply, Urgency)>,
    admin_replies: PendingRequests<AdminReply>,
}

type CheckedInput = Result<Verified<Input>, (Input, InvalidSignature)>;

impl<R: Role + Send + 'static> Task for Runner<R> {
    const STAGE: Stage = Stage::Batch;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        let mut future_context = context.to_future_context();
        if let Some(barrier) = &mut self.barrier {
            match barrier.poll_unpin(&mut future_context) {
                Poll::Pending => return Next::Wait(None),
                Poll::Ready(Ok(())) => self.barrier = None,
                Poll::Ready(Err(_)) => {
                    self.queue.close();
                    return Next::Finish;
                }
            }
        }
        self.has_loaded |= self.loads.finish_loads(&mut self.state, &mut future_context);
        let taken = match self.parked_inputs.is_full() || !self.unhandled_inputs.is_empty() {
            true => TakenInputs::default(),
            false => self.queue.take_batch(),
        };
        let (input_count, is_batch_full) = (taken.inputs.len(), taken.has_more_inputs);
        context.next_tick.join_group(&self.state.writer);
        let delay = self.process_batch(taken);
        if self.loads.start_loads(&mut self.state) {
            self.has_loaded = self.loads.finish_loads(&mut self.state, &mut future_context);
        }
        if self.state.writer.is_congested() || self.role.is_congested() {
            self.barrier = Some(self.state.writer.commit(Urgency::Immediate));
        }
        self.queue.runner.register(context.waker);
        let queued_count = if self.parked_inputs.is_full() { 0 } else { self.queue.count_inputs() };
        let is_behind = is_batch_full || delay.is_zero() || !self.unhandled_inputs.is_empty();
        if is_behind || queued_count > 0 || self.has_loaded || self.barrier.is_some() {
            context.waker.wake_by_ref();
        }
        let period = context.tick_started_at - self.last_tick_at;
        self.last_tick_at = context.tick_started_at;
        let interval =
            if is_behind { Duration::ZERO } else { compute_tick_interval(input_count, period) };
        let is_busy = is_behind || input_count >= TARGET_INPUT_COUNT as usize;
        context.next_tick.delay_until(context.tick_started_at + interval, is_busy);
        Next::Wait(Instant::now().checked_add(delay))
    }
}

impl<R: Role> Runner<R> {
    pub fn new(partition: Partition, role: R, queue: Arc<SharedQueue>, writer: Writer) -> Self {
        Self {
            partition,
            role,
            queue,
            state: NonBlockingWriter::new(writer),
            loads: Loads::default(),
            has_loaded: false,
            barrier: None,
            started_at: Instant::now(),
            last_tick_at: Instant::now(),
            parked_inputs: ParkedInputs::default(),
            unhandled_inputs: Vec::new(),
            replies: PendingRequests::default(),
            admin_replies: PendingRequests::default(),
        }
    }

    /// Returns the delay after which the partition has work even without input.
    fn process_batch(&mut self, taken: TakenInputs) -> Duration {
        let TakenInputs { inputs, completions, has_waiting_inputs, .. } = taken;
        let traces = completions.iter().filter_map(|(_, trace)| *trace).collect();
        let mut batch = Batch { traces, started_at: Some(Instant::now()), ..Batch::default() };
        // An input has at most two outputs, typically.
        batch.outputs.reserve(2 * inputs.len());
        self.partition.prefetch_inputs(&inputs);
        let permits = self.store_replies(&inputs, completions);
        let inputs = verify_tagged_batch(
            self.role.federation(),
            inputs,
            &|route| self.role.is_known_route(route),
            &|envelope, digest, tag| self.role.is_tag_valid(envelope, digest, tag),
        );
        let runtime = RuntimeStatus {
            has_waiting_inputs,
            ..self.role.read_status(self.started_at.elapsed())
        };
        let mut context = Context {
            state: &mut self.state,
            host: &mut self.role,
            runtime,
            outputs: &mut batch.outputs,
        };
        let mut resumed_inputs = Vec::new();
        if std::mem::take(&mut self.has_loaded) {
            self.partition.resume_parked_work();
            resumed_inputs = self.parked_inputs.take_inputs();
        }
        let resumed_inputs = resumed_inputs.into_iter().map(|(input, permit)| (Ok(input), permit));
        let mut inputs = resumed_inputs
            .chain(std::mem::take(&mut self.unhandled_inputs))
            .chain(inputs.zip(permits));
        // Only credit waits for the commit. A verdict that did would stop the link's reader.
        let mut handled_permits = Vec::new();
        let deadline = Instant::now() + MAX_HANDLING_TIME;
        for (index, (input, permit)) in inputs.by_ref().enumerate() {
            let permit = match input {
                Ok(input) => {
                    let handle = |input: &Verified<Input>| {
                        batch.has_online_verdict |= is_online_verdict(input);
                        self.partition.handle(&mut context, input)
                    };
                    self.parked_inputs.handle_input(input, permit, handle).flatten()
                }
                Err((input, error)) => {
                    context.outputs.extend(input.create_refusal(error.into()));
                    permit
                }
            };
            match permit {
                Some(permit) if permit.has_credit() => permit.merge_into(&mut batch.permits),
                Some(permit) => permit.merge_into(&mut handled_permits),
                None => {}
            }
            if (index + 1) % INPUTS_PER_TIME_CHECK == 0 && Instant::now() > deadline {
                break;
            }
        }
        self.unhandled_inputs.extend(inputs);
        drop(handled_permits);
        let delay = self.partition.poll(&mut context);
        self.attach_replies(&mut batch);
        self.role.commit_batch(&mut self.state.writer, batch);
        delay
    }

    /// Keeps each reply channel until its request is answered. Returns each input's link permit.
    fn store_replies(
        &mut self,
        inputs: &[Input],
        completions: Vec<TracedCompletion>,
    ) -> Vec<Option<Permit>> {
        for (completion, _) in &completions {
            if let Completion::Reply(_, reply) = completion {
                reply.prefetch_destination();
            }
        }
        let store_reply = |(input, (completion, _)): (&Input, (Completion, _))| {
            match completion {
                Completion::None => {}
                Completion::Reply(request_id, reply) => {
                    let urgency = match input {
                        Input::Request { request, .. } => reply.get_urgency(request),
                        _ => Urgency::Immediate,
                    };
                    self.replies.insert_with_id(request_id, (reply, urgency));
                }
                Completion::AdminReply(request_id, reply) => {
                    self.admin_replies.insert_with_id(request_id, reply)
                }
                Completion::Permit(permit) => return Some(permit),
            }
            None
        };
        inputs.iter().zip(completions).map(store_reply).collect()
    }

    fn attach_replies(&mut self, batch: &mut Batch) {
        for output in &batch.outputs {
            match output {
                Output::Reply { request_id, .. } => {
                    let (reply, urgency) = self.replies.remove(*request_id).unzip();
                    batch.replies.push(reply);
                    batch.urgency = batch.urgency.min(urgency.unwrap_or_default());
                }
                Output::AdminReply { request_id, .. } => {
                    batch.admin_replies.push(self.admin_replies.remove(*request_id))
                }
                _ => {}
            }
        }
    }
}

fn is_online_verdict(input: &Input) -> bool {
    matches!(input, Input::Peer { message: PeerMessage::FlowReply(reply), .. } if !reply.is_recipient_offline())
}

/// Reads block until the store has noticed that they wait for the disk. The loop's sockets and
/// durable outputs then wait this long, instead of for all reads of a batch.
const MAX_HANDLING_TIME: Duration = Duration::from_millis(20);
const INPUTS_PER_TIME_CHECK: usize = 4;
