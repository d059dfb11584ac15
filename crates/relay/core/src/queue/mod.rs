//! The order in which a partition handles its inputs.
//!
//! Only two orders are promised: that of one account's requests, and that of an [`Input::Barrier`]
//! after the earlier claims and departures. `C` is what the runtime holds for an input.

mod admission;
#[cfg(test)]
mod burst_tests;
mod fair;
mod parked;
mod requests;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use self::fair::FairQueue;
pub use self::parked::ParkedInputs;
use self::requests::{MAX_BATCH_REQUESTS, RequestQueue};
use crate::Input;
use crate::lookup::is_backlog_lookup;

/// The inputs that wait for a partition.
///
/// Requests are refused when they would wait too long. Other inputs complete work that has been
/// accepted; link permits and the partition's own windows bound them.
pub struct InputQueue<C> {
    /// Claims, departures and barriers. Their sender waits for a barrier after each page of them.
    control_inputs: VecDeque<(Input, C)>,
    other_inputs: FairQueue<C>,
    backlog_inputs: FairQueue<C>,
    requests: RequestQueue<C>,
}

/// A request that is refused because of overload.
#[derive(Debug, PartialEq, Eq)]
pub struct Refusal<C> {
    /// The request's completion.
    pub completion: C,
    /// How long the requests that have waited longer will take. An earlier retry is refused again.
    pub retry_delay: Duration,
}

/// Inputs, and the completion of each.
type Batch<C> = (Vec<Input>, Vec<C>);

impl<C> Default for InputQueue<C> {
    fn default() -> Self {
        Self {
            control_inputs: VecDeque::new(),
            other_inputs: FairQueue::default(),
            backlog_inputs: FairQueue::default(),
            requests: RequestQueue::default(),
        }
    }
}

impl<C> InputQueue<C> {
    /// Queues `input` at the monotonic time `now`. Only a request can be refused.
    pub fn push_input(
        &mut self,
        input: Input,
        completion: C,
        now: Duration,
    ) -> Result<(), Refusal<C>> {
        let queue = match &input {
            Input::Request { .. }
            | Input::Place { .. }
            | Input::MoveOrRecover { .. }
            | Input::CheckEphemeral { .. }
            | Input::GetChunk { .. }
            | Input::GetKeys { .. } => {
                return self.requests.push_request(input, completion, now);
            }
            Input::Peer { message, .. } if message.is_backlog() => &mut self.backlog_inputs,
            &Input::LookedUp { lookup_id, .. } if is_backlog_lookup(lookup_id) => {
                &mut self.backlog_inputs
            }
            _ if is_control_input(&input) => {
                self.control_inputs.push_back((input, completion));
                return Ok(());
            }
            _ => &mut self.other_inputs,
        };
        queue.push_input(input, completion);
        Ok(())
    }

    /// Takes every control input, and a bounded number from each other class, so that none starves.
    pub fn take_batch(&mut self) -> Batch<C> {
        let capacity = self.count_inputs().min(MAX_IDLE_CAPACITY);
        let mut batch = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        batch.extend(std::mem::take(&mut self.control_inputs));
        self.other_inputs.take_inputs(MAX_BATCH_OTHER_INPUTS, &mut batch);
        self.requests.take_requests(&mut batch);
        let has_live_inputs = !batch.0.is_empty();
        let max_count = MAX_BATCH_BACKLOG_INPUTS / if has_live_inputs { 4 } else { 1 };
        self.backlog_inputs.take_inputs(max_count, &mut batch);
        batch
    }

    /// Returns the number of queued inputs.
    pub fn count_inputs(&self) -> usize {
        self.control_inputs.len()
            + self.other_inputs.count_inputs()
            + self.backlog_inputs.count_inputs()
            + self.requests.count_requests()
    }

    /// Returns the value of [`crate::RuntimeStatus::has_waiting_inputs`].
    pub fn has_waiting_inputs(&self) -> bool {
        self.other_inputs.count_inputs() > 0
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
/// A batch with other inputs takes a quarter of it, since their outputs wait for the whole batch.
const MAX_BATCH_BACKLOG_INPUTS: usize = 512;
const MAX_IDLE_CAPACITY: usize = 1024;
