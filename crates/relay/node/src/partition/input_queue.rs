//! The lock and the wake-up around a partition's [`InputQueue`].

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures_util::future::join_all;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use vireo_core::{AdminResponse, Input, InputQueue, Refusal, RequestId};
use vireo_protocol::{ApiError, ErrorCode};

use crate::api::Reply;
use crate::latency::Trace;
use crate::link::Permit;

pub(crate) type AdminReply = oneshot::Sender<Result<AdminResponse, ApiError>>;

/// What the runtime holds for an input until its batch is durable.
pub(crate) enum Completion {
    None,
    Reply(RequestId, Reply),
    AdminReply(RequestId, AdminReply),
    Permit(Permit),
}

pub(super) type TracedCompletion = (Completion, Option<Trace>);

/// The inputs of one batch, and what remains in their queue.
#[derive(Default)]
pub(super) struct TakenInputs {
    pub inputs: Vec<Input>,
    pub completions: Vec<TracedCompletion>,
    pub has_more_inputs: bool,
    /// See [`InputQueue::has_waiting_inputs`].
    pub has_waiting_inputs: bool,
}

pub(crate) struct SharedQueue {
    /// None once the queue is closed.
    queue: Mutex<Option<InputQueue<TracedCompletion>>>,
    created_at: Instant,
    next_query_id: AtomicU64,
    /// Woken when the queue stops being empty.
    pub(super) runner: AtomicWaker,
}

impl Default for SharedQueue {
    fn default() -> Self {
        Self {
            queue: Mutex::new(Some(InputQueue::default())),
            created_at: Instant::now(),
            next_query_id: 0.into(),
            runner: AtomicWaker::new(),
        }
    }
}

impl SharedQueue {
    /// Returns false if the input was refused because of overload.
    pub fn push_input(&self, input: Input, completion: Completion) -> bool {
        let (now, trace) = (self.created_at.elapsed(), Trace::sample_input(&input));
        let mut guard = self.queue.lock();
        let Some(queue) = &mut *guard else { return true };
        let result = queue.push_input(input, (completion, trace), now);
        // After a batch that leaves inputs, the partition wakes itself.
        let was_empty = queue.count_inputs() == 1;
        drop(guard);
        if let Err(Refusal { completion: (Completion::Reply(_, reply), _), retry_delay }) = result {
            let detail = "the relay has more requests than it can complete";
            let error = ApiError::new(ErrorCode::Overloaded, detail);
            let error = error.with_retry_after_ms(
                retry_delay.as_millis() as u32 + rand::random_range(250..1000),
            );
            reply.send(Err(crate::congestion::spread_retries(error)));
            return false;
        }
        if was_empty {
            self.runner.wake();
        }
        true
    }

    /// Queues the query or the barrier that `create_input` builds from a request id. Its answer
    /// is none if the partition has stopped.
    pub async fn execute_query(
        &self,
        create_input: impl FnOnce(RequestId) -> Input,
    ) -> Option<Result<AdminResponse, ApiError>> {
        let request_id = self.next_query_id.fetch_add(1, Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.push_input(create_input(request_id), Completion::AdminReply(request_id, sender));
        receiver.await.ok()
    }

    pub fn count_inputs(&self) -> usize {
        self.queue.lock().as_ref().map_or(0, InputQueue::count_inputs)
    }

    pub(super) fn take_batch(&self) -> TakenInputs {
        let Some(queue) = &mut *self.queue.lock() else { return TakenInputs::default() };
        let (inputs, completions) = queue.take_batch();
        let (has_more_inputs, has_waiting_inputs) =
            (queue.count_inputs() > 0, queue.has_waiting_inputs());
        TakenInputs { inputs, completions, has_more_inputs, has_waiting_inputs }
    }

    /// Drops the waiting and all later inputs, which answers their requests with `unavailable`.
    pub fn close(&self) {
        let queue = self.queue.lock().take();
        drop(queue);
    }
}

/// Returns true once the claims and departures that `queues` hold have been handled and committed.
pub(crate) async fn wait_for_barriers(queues: &[Arc<SharedQueue>]) -> bool {
    let mut answers = Vec::new();
    for queue in queues {
        answers.push(queue.execute_query(|request_id| Input::Barrier { request_id }));
    }
    join_all(answers).await.iter().all(|answer| *answer == Some(Ok(AdminResponse::Barrier)))
}
