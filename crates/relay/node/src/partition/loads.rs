//! Runs a partition's cold reads on the runtime's blocking threads.

use std::collections::VecDeque;
use std::task::{Context, Poll};

use tokio::task::JoinSet;
use vireo_storage::{FinishedLoad, Load, NonBlockingWriter};

#[derive(Default)]
pub(super) struct Loads {
    waiting: VecDeque<Load>,
    running: JoinSet<Vec<FinishedLoad>>,
}

impl Loads {
    /// Returns whether it has started any, after which [`Self::finish_loads`] must be called again.
    pub fn start_loads(&mut self, state: &mut NonBlockingWriter) -> bool {
        self.waiting.extend(state.take_loads());
        // Tasks start only between batches, so they share all of the loads.
        let free_count = MAX_RUNNING_TASKS - self.running.len();
        let task_count = self.waiting.len().div_ceil(LOADS_PER_TASK).min(free_count);
        for remaining_count in (1..=task_count).rev() {
            let loads = Vec::from_iter(self.waiting.drain(..self.waiting.len() / remaining_count));
            self.running.spawn_blocking(|| loads.into_iter().map(Load::run).collect());
        }
        task_count > 0
    }

    /// Returns whether any load has finished since the last call. The next one wakes `context`.
    pub fn finish_loads(
        &mut self,
        state: &mut NonBlockingWriter,
        context: &mut Context<'_>,
    ) -> bool {
        let mut has_finished = false;
        while let Poll::Ready(Some(loads)) = self.running.poll_join_next(context) {
            loads.expect(LOAD_INVARIANT).into_iter().for_each(|load| state.finish_load(load));
            has_finished = true;
        }
        has_finished
    }
}

/// 160,000 reads per second for each partition, at 100 µs each.
const MAX_RUNNING_TASKS: usize = 16;
/// Waking a thread costs more CPU time than a read.
const LOADS_PER_TASK: usize = 8;
const LOAD_INVARIANT: &str = "a read of the store does not panic";
