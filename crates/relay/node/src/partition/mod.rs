//! The loop of one partition: verify, handle, poll, commit.

mod held_outputs;
mod host;
mod input_queue;
mod release;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::api::Reply;
use tokio::sync::mpsc::UnboundedSender;
use vireo_core::{AdminResponse, Context, Input, Output, Partition, RuntimeStatus};
use vireo_protocol::{AccountRequest, Timestamp, verify_batch};
use vireo_reliability::PendingRequests;
use vireo_storage::{Urgency, Writer};

use self::held_outputs::HeldOutputs;
use self::host::LeaderHost;
use self::input_queue::AdminReply;
pub(crate) use self::input_queue::{Completion, InputQueue};
pub(crate) use self::release::release_batches;
use self::release::{Batch, release_batch};
use crate::Leader;
use crate::link::Permit;

/// Runs partition `index`. It does not wait for a commit before it starts the next batch.
pub(crate) async fn run_partition(
    leader: Arc<Leader>,
    index: usize,
    writer: Writer,
    durable_batches: UnboundedSender<Batch>,
) {
    let input_queue = &leader.input_queues[index];
    let mut runner = Runner {
        partition: Partition::new(
            leader.relay.core_config.clone(),
            index,
            leader.input_queues.len(),
        ),
        host: LeaderHost(leader.clone()),
        writer,
        started_at: Instant::now(),
        next_closing_check_at: Duration::ZERO,
        replies: PendingRequests::default(),
        admin_replies: PendingRequests::default(),
        held_outputs: HeldOutputs::default(),
        durable_batches,
    };
    loop {
        let (inputs, completions) = input_queue.take_batch();
        let delay = runner.process_batch(inputs, completions, input_queue.has_waiting_inputs());
        let is_congested = runner.writer.is_congested() || runner.held_outputs.is_full();
        if is_congested && runner.writer.commit(Urgency::Immediate).await.is_err() {
            return;
        }
        // Lets the tasks that read sockets run, which also makes the next batch larger.
        tokio::task::yield_now().await;
        if !delay.is_zero() {
            let _ = tokio::time::timeout(delay, input_queue.input_queued.notified()).await;
        }
    }
}

struct Runner {
    partition: Partition,
    host: LeaderHost,
    writer: Writer,
    started_at: Instant,
    /// The uptime until which an open relay does not read its directory record again.
    next_closing_check_at: Duration,
    /// The unanswered requests, each with whether its device waits for the answer.
    replies: PendingRequests<(Reply, bool)>,
    admin_replies: PendingRequests<AdminReply>,
    held_outputs: HeldOutputs,
    durable_batches: UnboundedSender<Batch>,
}

impl Runner {
    /// Returns the delay after which the partition has work even without input.
    fn process_batch(
        &mut self,
        inputs: Vec<Input>,
        completions: Vec<Completion>,
        has_waiting_inputs: bool,
    ) -> Duration {
        let mut batch =
            Batch { permits: self.store_completions(&inputs, completions), ..Batch::default() };
        let relay = &self.host.0.relay;
        let inputs = verify_batch(relay.federation, inputs, &|route| {
            relay.routes.get_route(route.account) == Some(*route)
        });
        let uptime = self.started_at.elapsed();
        let mut is_draining = relay.is_draining.load(Relaxed);
        if is_draining || uptime >= self.next_closing_check_at {
            is_draining = relay.is_closing();
            self.next_closing_check_at =
                if is_draining { uptime } else { uptime + CLOSING_CHECK_INTERVAL };
        }
        let runtime = RuntimeStatus {
            now: Timestamp::now(),
            uptime,
            is_clock_trusted: relay.lease.is_clock_synchronized(),
            has_lease: relay.lease.is_valid(),
            has_disk_space: relay.has_disk_space.load(Relaxed),
            is_draining,
            has_waiting_inputs,
        };
        batch.had_lease = runtime.has_lease;
        let mut context = Context {
            state: &mut self.writer,
            host: &mut self.host,
            runtime,
            outputs: &mut batch.outputs,
        };
        for input in inputs {
            match input {
                Ok(input) => {
                    self.partition.handle(&mut context, &input).expect("the writer's reads block")
                }
                Err((input, error)) => context.outputs.extend(input.create_refusal(error.into())),
            }
        }
        let delay = self.partition.poll(&mut context);
        self.answer_queue_listings(&mut batch.outputs);
        // These reveal no state, so they need not wait for the commit.
        let is_early =
            |output: &mut Output| matches!(output, Output::Connect(_) | Output::LookUp { .. });
        let outputs: Vec<Output> = batch.outputs.extract_if(.., is_early).collect();
        if !outputs.is_empty() {
            release_batch(&self.host.0, Batch { outputs, ..Batch::default() });
        }
        if self.writer.uncommitted_bytes() > 0 || !batch.outputs.is_empty() {
            self.commit_batch(batch);
        }
        delay
    }

    /// Keeps each reply channel until its request is answered. Returns the link permits.
    fn store_completions(&mut self, inputs: &[Input], completions: Vec<Completion>) -> Vec<Permit> {
        let mut permits = Vec::new();
        for (input, completion) in inputs.iter().zip(completions) {
            match completion {
                Completion::None => {}
                Completion::Reply(request_id, reply) => {
                    let is_urgent = !matches!(
                        input,
                        Input::Request { request: AccountRequest::Acknowledge(_), .. }
                    );
                    self.replies.insert_with_id(request_id, (reply, is_urgent));
                }
                Completion::AdminReply(request_id, reply) => {
                    self.admin_replies.insert_with_id(request_id, reply)
                }
                Completion::Permit(permit) => permits.push(permit),
            }
        }
        permits
    }

    /// A listing of the queue confirms nothing, and must work while a full disk blocks commits.
    fn answer_queue_listings(&mut self, outputs: &mut Vec<Output>) {
        let is_listing = |output: &mut Output| {
            matches!(output, Output::AdminReply { result: Ok(AdminResponse::Queue { .. }), .. })
        };
        for output in outputs.extract_if(.., is_listing) {
            if let Output::AdminReply { request_id, result } = output
                && let Some(reply) = self.admin_replies.remove(request_id)
            {
                let _ = reply.send(result);
            }
        }
    }

    /// A batch that nobody waits for shares the sync of a later one.
    fn commit_batch(&mut self, mut batch: Batch) {
        let mut is_urgent = false;
        for output in &batch.outputs {
            match output {
                Output::Reply { request_id, .. } => {
                    let (reply, is_reply_urgent) = self.replies.remove(*request_id).unzip();
                    batch.replies.push(reply);
                    is_urgent |= is_reply_urgent == Some(true);
                }
                Output::AdminReply { request_id, .. } => {
                    batch.admin_replies.push(self.admin_replies.remove(*request_id));
                    is_urgent = true;
                }
                Output::Resolved { .. } => {}
                _ => is_urgent = true,
            }
        }
        if !is_urgent {
            // These inputs caused no reply, so nothing of them stays in memory.
            batch.permits.clear();
        }
        batch.reservation = Some(self.held_outputs.reserve_memory(&batch.outputs));
        batch.committed_at = is_urgent.then(Instant::now);
        let durable_batches = self.durable_batches.clone();
        self.writer.commit_with(
            if is_urgent { Urgency::Immediate } else { Urgency::Lazy },
            move |result| {
                // Either failure means that the term is ending. Dropping the batch answers `unavailable`.
                let _ = result.map(|()| durable_batches.send(batch).is_ok());
            },
        );
    }
}

/// The record is behind a lock that all partitions share, and the change feed lags by more.
const CLOSING_CHECK_INTERVAL: Duration = Duration::from_millis(100);
