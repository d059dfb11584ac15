//! The order in which a partition handles its inputs.
//!
//! Only two orders are promised: that of one account's requests, and that of an [`Input::Barrier`]
//! after the earlier claims and departures. `C` is what the runtime holds for an input.

mod parked;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use vireo_protocol::{AccountRequest, encode};

pub use self::parked::ParkedInputs;
use crate::Input;

/// The inputs that wait for a partition.
///
/// Requests are refused when they would wait too long. Other inputs complete work that has been
/// accepted; link permits and the partition's own windows bound them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct InputQueue<C> {
    /// Claims, departures and barriers. Their sender waits for a barrier after each page of them.
    control_inputs: VecDeque<(Input, C)>,
    other_inputs: VecDeque<(Input, C)>,
    backlog_inputs: VecDeque<(Input, C)>,
    requests: VecDeque<QueuedRequest<C>>,
    request_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct QueuedRequest<C> {
    input: Input,
    completion: C,
    queued_at: Duration,
    byte_count: usize,
}

impl<C> Default for InputQueue<C> {
    fn default() -> Self {
        Self {
            control_inputs: VecDeque::new(),
            other_inputs: VecDeque::new(),
            backlog_inputs: VecDeque::new(),
            requests: VecDeque::new(),
            request_bytes: 0,
        }
    }
}

impl<C> InputQueue<C> {
    /// Queues `input` at the monotonic time `now`. Returns `completion` if the input is a request
    /// that must be refused because of overload.
    pub fn push_input(&mut self, input: Input, completion: C, now: Duration) -> Result<(), C> {
        let queue = match &input {
            Input::Request { .. }
            | Input::Place { .. }
            | Input::MoveOrRecover { .. }
            | Input::GetKeys { .. } => {
                if self.is_overloaded(&input, now) {
                    return Err(completion);
                }
                let byte_count = get_request_bytes(&input);
                self.request_bytes += byte_count;
                self.requests.push_back(QueuedRequest {
                    input,
                    completion,
                    queued_at: now,
                    byte_count,
                });
                return Ok(());
            }
            Input::Peer { message, .. } if message.is_backlog() => &mut self.backlog_inputs,
            input if is_control_input(input) => &mut self.control_inputs,
            _ => &mut self.other_inputs,
        };
        queue.push_back((input, completion));
        Ok(())
    }

    /// Takes every control input, and a bounded number from each other class, so that none starves.
    pub fn take_batch(&mut self) -> (Vec<Input>, Vec<C>) {
        let other_count = self.other_inputs.len().min(MAX_BATCH_OTHER_INPUTS);
        let backlog_count = self.backlog_inputs.len().min(MAX_BATCH_BACKLOG_INPUTS);
        let request_count = self.requests.len().min(MAX_BATCH_REQUESTS);
        let requests = self.requests.drain(..request_count).map(|request| {
            self.request_bytes -= request.byte_count;
            (request.input, request.completion)
        });
        let batch = (std::mem::take(&mut self.control_inputs).into_iter())
            .chain(self.other_inputs.drain(..other_count))
            .chain(self.backlog_inputs.drain(..backlog_count))
            .chain(requests)
            .unzip();
        shrink_drained_queue(&mut self.requests);
        shrink_drained_queue(&mut self.other_inputs);
        shrink_drained_queue(&mut self.backlog_inputs);
        batch
    }

    /// Returns the number of queued inputs.
    pub fn count_inputs(&self) -> usize {
        self.control_inputs.len()
            + self.other_inputs.len()
            + self.backlog_inputs.len()
            + self.requests.len()
    }

    /// Returns the value of [`crate::RuntimeStatus::has_waiting_inputs`].
    pub fn has_waiting_inputs(&self) -> bool {
        !self.other_inputs.is_empty()
    }

    /// Submits are refused first, so that devices can still log in, read and acknowledge.
    fn is_overloaded(&self, input: &Input, now: Duration) -> bool {
        let is_submit = matches!(input, Input::Request { request: AccountRequest::Submit(_), .. });
        let is_delayed = || {
            self.requests.len() > MAX_BATCH_REQUESTS
                && now > self.requests[0].queued_at + MAX_SUBMIT_DELAY
        };
        self.request_bytes >= MAX_REQUEST_BYTES || (is_submit && is_delayed())
    }
}

fn is_control_input(input: &Input) -> bool {
    matches!(input, Input::Claim(_) | Input::Departure(_) | Input::Barrier { .. })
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
        Input::MoveOrRecover { request, .. } => encode(request).len(),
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
