//! The inputs that wait for a partition.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::api::Reply;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use vireo_core::{AdminResponse, Input, RequestId};
use vireo_protocol::{AccountRequest, ApiError, ErrorCode, encode};

use crate::link::Permit;

pub(crate) type AdminReply = oneshot::Sender<Result<AdminResponse, ApiError>>;

/// What the runtime holds for an input until its batch is durable.
pub(crate) enum Completion {
    None,
    Reply(RequestId, Reply),
    AdminReply(RequestId, AdminReply),
    Permit(Permit),
}

/// Requests are refused when they would wait too long. Other inputs complete work that has been
/// accepted; link permits and the partition's own windows bound them.
#[derive(Default)]
pub(crate) struct InputQueue {
    queues: Mutex<Queues>,
    pub(super) input_queued: Notify,
}

#[derive(Default)]
struct Queues {
    requests: VecDeque<QueuedRequest>,
    request_bytes: usize,
    other_inputs: VecDeque<(Input, Completion)>,
    backlog_inputs: VecDeque<(Input, Completion)>,
    is_closed: bool,
}

struct QueuedRequest {
    input: Input,
    completion: Completion,
    queued_at: Instant,
    byte_count: usize,
}

impl InputQueue {
    /// Returns false if the input was refused because of overload.
    pub fn push_input(&self, input: Input, completion: Completion) -> bool {
        let byte_count = get_request_bytes(&input);
        let mut queues = self.queues.lock();
        match completion {
            _ if queues.is_closed => {}
            Completion::Reply(_, reply) if queues.is_overloaded(&input) => {
                drop(queues);
                let error = ApiError::new(
                    ErrorCode::Overloaded,
                    "the relay has more requests than it can complete",
                );
                reply.send(Err(error.with_retry_after_ms(rand::random_range(250..1000))));
                return false;
            }
            Completion::Reply(..) => {
                queues.request_bytes += byte_count;
                let queued_at = Instant::now();
                queues.requests.push_back(QueuedRequest {
                    input,
                    completion,
                    queued_at,
                    byte_count,
                });
            }
            _ if matches!(&input, Input::Peer { message, .. } if message.is_backlog()) => {
                queues.backlog_inputs.push_back((input, completion))
            }
            _ => queues.other_inputs.push_back((input, completion)),
        }
        drop(queues);
        self.input_queued.notify_one();
        true
    }

    /// Takes a bounded number of inputs from each queue, so that none starves another.
    pub(super) fn take_batch(&self) -> (Vec<Input>, Vec<Completion>) {
        let queues = &mut *self.queues.lock();
        let other_count = queues.other_inputs.len().min(MAX_BATCH_OTHER_INPUTS);
        let backlog_count = queues.backlog_inputs.len().min(MAX_BATCH_BACKLOG_INPUTS);
        let request_count = queues.requests.len().min(MAX_BATCH_REQUESTS);
        let requests = queues.requests.drain(..request_count).map(|request| {
            queues.request_bytes -= request.byte_count;
            (request.input, request.completion)
        });
        let backlog_inputs = queues.backlog_inputs.drain(..backlog_count);
        let batch =
            queues.other_inputs.drain(..other_count).chain(backlog_inputs).chain(requests).unzip();
        if queues.requests.len() + queues.other_inputs.len() + queues.backlog_inputs.len() > 0 {
            self.input_queued.notify_one();
        }
        shrink_drained_queue(&mut queues.requests);
        shrink_drained_queue(&mut queues.other_inputs);
        shrink_drained_queue(&mut queues.backlog_inputs);
        batch
    }

    /// Returns whether inputs other than requests and backlog deliveries are queued.
    pub(super) fn has_waiting_inputs(&self) -> bool {
        !self.queues.lock().other_inputs.is_empty()
    }

    /// Drops the waiting and all later inputs, which answers their requests with `unavailable`.
    pub fn close(&self) {
        let queues = std::mem::replace(
            &mut *self.queues.lock(),
            Queues { is_closed: true, ..Queues::default() },
        );
        drop(queues);
    }
}

impl Queues {
    /// Submits are refused first, so that devices can still log in, read and acknowledge.
    fn is_overloaded(&self, input: &Input) -> bool {
        let is_submit = matches!(input, Input::Request { request: AccountRequest::Submit(_), .. });
        let is_delayed = || {
            self.requests.len() > MAX_BATCH_REQUESTS
                && self.requests[0].queued_at.elapsed() > MAX_SUBMIT_DELAY
        };
        self.request_bytes >= MAX_REQUEST_BYTES || (is_submit && is_delayed())
    }
}

/// A ring buffer cycles through its whole capacity, so that of a burst would stay resident and make
/// each push a cache miss.
fn shrink_drained_queue<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() && queue.capacity() > MAX_IDLE_CAPACITY {
        *queue = VecDeque::new();
    }
}

fn get_request_bytes(input: &Input) -> usize {
    let payload_bytes = match input {
        Input::Request { request: AccountRequest::Submit(submit), .. } => {
            submit.envelope.byte_count()
        }
        Input::Request { request, .. } => encode(request).len(),
        Input::Place { placement, settings, .. } => encode(&(placement, settings)).len(),
        Input::GetKeys { query, .. } => encode(query).len(),
        _ => 0,
    };
    size_of::<Input>() + payload_bytes
}

const MAX_BATCH_REQUESTS: usize = 128;
/// A submit leads to a verdict, and typically a delivery arrives for it too.
const MAX_BATCH_OTHER_INPUTS: usize = 3 * MAX_BATCH_REQUESTS;
/// Twice what a poll sends, because received backlog waits in memory and unsent backlog on disk.
const MAX_BATCH_BACKLOG_INPUTS: usize = 512;
const MAX_IDLE_CAPACITY: usize = 1024;
const MAX_REQUEST_BYTES: usize = 32 << 20;
const MAX_SUBMIT_DELAY: Duration = Duration::from_millis(200);
