//! The loop of one partition: verify, handle, poll, commit.

use std::time::{Duration, Instant};

use vireo_core::{Context, Host, Input, Output, ParkedInputs, Partition, RuntimeStatus};
use vireo_protocol::{AccountRequest, FederationId, PeerMessage, Route, Verified, verify_batch};
use vireo_reliability::PendingRequests;
use vireo_storage::{NonBlockingWriter, Urgency, Writer};

use super::input_queue::{AdminReply, Completion, SharedQueue, TracedCompletion};
use super::loads::Loads;
use crate::api::Reply;
use crate::latency::Trace;
use crate::link::Permit;

/// What differs between the partitions of a relay and those of an export.
pub(crate) trait Role: Host {
    fn federation(&self) -> FederationId;

    /// Returns whether the signatures of `route` have been verified before.
    fn is_known_route(&self, route: &Route) -> bool;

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
    pub permits: Vec<Permit>,
    /// The highest urgency among `replies` and the verdicts that the batch has received.
    pub urgency: Urgency,
    /// Of the sampled inputs.
    pub traces: Vec<Trace>,
    /// When the inputs left their queue.
    pub started_at: Option<Instant>,
}

/// Runs `partition` until a commit fails. It does not wait for a commit before the next batch.
pub(crate) async fn run_partition(
    partition: Partition,
    role: impl Role,
    queue: &SharedQueue,
    writer: Writer,
) {
    let mut runner = Runner {
        partition,
        role,
        state: NonBlockingWriter::new(writer),
        loads: Loads::default(),
        started_at: Instant::now(),
        parked_inputs: ParkedInputs::default(),
        replies: PendingRequests::default(),
        admin_replies: PendingRequests::default(),
    };
    loop {
        let delay = runner.process_batch(queue);
        let is_congested = runner.state.writer.is_congested() || runner.role.is_congested();
        if is_congested && runner.state.writer.commit(Urgency::Immediate).await.is_err() {
            return queue.close();
        }
        // Lets the tasks that read sockets run, which also makes the next batch larger.
        tokio::task::yield_now().await;
        if !delay.is_zero() {
            tokio::select! {
                biased;
                () = queue.input_queued.notified(), if !runner.parked_inputs.is_full() => {}
                () = runner.loads.wait_for_load() => {}
                () = tokio::time::sleep(delay) => {}
            }
        }
    }
}

struct Runner<R> {
    partition: Partition,
    role: R,
    state: NonBlockingWriter,
    loads: Loads,
    started_at: Instant,
    parked_inputs: ParkedInputs<Option<Permit>>,
    /// The unanswered requests, each with the urgency of its answer.
    replies: PendingRequests<(Reply, Urgency)>,
    admin_replies: PendingRequests<AdminReply>,
}

impl<R: Role> Runner<R> {
    /// Returns the delay after which the partition has work even without input.
    fn process_batch(&mut self, queue: &SharedQueue) -> Duration {
        let is_full = self.parked_inputs.is_full();
        let (inputs, completions, has_waiting_inputs) =
            if is_full { Default::default() } else { queue.take_batch() };
        let has_loaded = self.loads.finish_loads(&mut self.state);
        let traces = completions.iter().filter_map(|(_, trace)| *trace).collect();
        let mut batch = Batch { traces, started_at: Some(Instant::now()), ..Batch::default() };
        let permits = self.store_replies(&inputs, completions);
        let inputs =
            verify_batch(self.role.federation(), inputs, &|route| self.role.is_known_route(route));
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
        if has_loaded {
            self.partition.resume_parked_work();
            resumed_inputs = self.parked_inputs.take_inputs();
        }
        let mut handle = |context: &mut Context<'_>, input: &Verified<Input>| {
            if is_awaited_verdict(input) {
                batch.urgency = Urgency::Prompt;
            }
            self.partition.handle(context, input)
        };
        for (input, permit) in resumed_inputs {
            batch.permits.extend(
                self.parked_inputs
                    .handle_input(input, permit, |input| handle(&mut context, input))
                    .flatten(),
            );
        }
        for (input, permit) in inputs.into_iter().zip(permits) {
            batch.permits.extend(match input {
                Ok(input) => self
                    .parked_inputs
                    .handle_input(input, permit, |input| handle(&mut context, input))
                    .flatten(),
                Err((input, error)) => {
                    context.outputs.extend(input.create_refusal(error.into()));
                    permit
                }
            });
        }
        let delay = self.partition.poll(&mut context);
        self.attach_replies(&mut batch);
        self.loads.start_loads(&mut self.state);
        self.role.commit_batch(&mut self.state.writer, batch);
        delay
    }

    /// Keeps each reply channel until its request is answered. Returns each input's link permit.
    fn store_replies(
        &mut self,
        inputs: &[Input],
        completions: Vec<TracedCompletion>,
    ) -> Vec<Option<Permit>> {
        let store_reply = |(input, (completion, _)): (&Input, (Completion, _))| {
            match completion {
                Completion::None => {}
                Completion::Reply(request_id, reply) => {
                    let urgency = match input {
                        Input::Request { request: AccountRequest::Acknowledge(_), .. } => {
                            Urgency::Lazy
                        }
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

fn is_awaited_verdict(input: &Input) -> bool {
    matches!(input, Input::Peer { message: PeerMessage::FlowReply(reply), .. } if !reply.is_recipient_offline())
}
