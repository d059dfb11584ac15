//! The order in which a partition handles its inputs.
//!
//! Only two orders are promised: that of one account's requests, and that of an [`Input::Barrier`]
//! after the earlier claims and departures. `C` is what the runtime holds for an input.

mod parked;
mod requests;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::parked::ParkedInputs;
use self::requests::{MAX_BATCH_REQUESTS, RequestQueue};
use crate::Input;

/// The inputs that wait for a partition.
///
/// Requests are refused when they would wait too long. Other inputs complete work that has been
/// accepted; link permits and the partition's own windows bound them.
pub struct InputQueue<C> {
    /// Claims, departures and barriers. Their sender waits for a barrier after each page of them.
    control_inputs: VecDeque<(Input, C)>,
    other_inputs: VecDeque<(Input, C)>,
    backlog_inputs: VecDeque<(Input, C)>,
    requests: RequestQueue<C>,
}

impl<C> Default for InputQueue<C> {
    fn default() -> Self {
        Self {
            control_inputs: VecDeque::new(),
            other_inputs: VecDeque::new(),
            backlog_inputs: VecDeque::new(),
            requests: RequestQueue::default(),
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
                return self.requests.push_request(Box::new(input), completion, now);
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
        let (mut inputs, mut completions): (Vec<_>, Vec<_>) =
            (std::mem::take(&mut self.control_inputs).into_iter())
                .chain(self.other_inputs.drain(..other_count))
                .chain(self.backlog_inputs.drain(..backlog_count))
                .unzip();
        self.requests.take_requests(|input, completion| {
            inputs.push(*input);
            completions.push(completion);
        });
        shrink_drained_queue(&mut self.other_inputs);
        shrink_drained_queue(&mut self.backlog_inputs);
        (inputs, completions)
    }

    /// Returns the number of queued inputs.
    pub fn count_inputs(&self) -> usize {
        self.control_inputs.len()
            + self.other_inputs.len()
            + self.backlog_inputs.len()
            + self.requests.count_requests()
    }

    /// Returns the value of [`crate::RuntimeStatus::has_waiting_inputs`].
    pub fn has_waiting_inputs(&self) -> bool {
        !self.other_inputs.is_empty()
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

/// A submit leads to a verdict, and typically a delivery arrives for it too.
const MAX_BATCH_OTHER_INPUTS: usize = 2 * MAX_BATCH_REQUESTS;
/// Twice what a poll sends, because received backlog waits in memory and unsent backlog on disk.
const MAX_BATCH_BACKLOG_INPUTS: usize = 512;
const MAX_IDLE_CAPACITY: usize = 1024;
