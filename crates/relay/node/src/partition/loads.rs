//! Runs a partition's cold reads on the runtime's blocking threads.

use std::collections::VecDeque;

use tokio::task::JoinSet;
use vireo_storage::{FinishedLoad, Load, NonBlockingWriter};

#[derive(Default)]
pub(super) struct Loads {
    waiting: VecDeque<Load>,
    running: JoinSet<Vec<FinishedLoad>>,
    /// The result that has ended [`Self::wait_for_load`].
    finished: Option<Vec<FinishedLoad>>,
}

impl Loads {
    pub fn start_loads(&mut self, state: &mut NonBlockingWriter) {
        self.waiting.extend(state.take_loads());
        // Tasks start only between batches, so they share all of the loads.
        let free_count = MAX_RUNNING_TASKS - self.running.len();
        let task_count = self.waiting.len().div_ceil(LOADS_PER_TASK).min(free_count);
        for remaining_count in (1..=task_count).rev() {
            let loads = Vec::from_iter(self.waiting.drain(..self.waiting.len() / remaining_count));
            self.running.spawn_blocking(|| loads.into_iter().map(Load::run).collect());
        }
    }

    /// Returns whether any load has finished since the last call.
    pub fn finish_loads(&mut self, state: &mut NonBlockingWriter) -> bool {
        let mut has_finished = false;
        while let Some(loads) =
            self.finished.take().map(Ok).or_else(|| self.running.try_join_next())
        {
            loads.expect(LOAD_INVARIANT).into_iter().for_each(|load| state.finish_load(load));
            has_finished = true;
        }
        has_finished
    }

    /// Never returns if no load is running. Cancel safe.
    pub async fn wait_for_load(&mut self) {
        match self.running.join_next().await {
            Some(loads) => self.finished = Some(loads.expect(LOAD_INVARIANT)),
            None => std::future::pending().await,
        }
    }
}

/// 160,000 reads per second for each partition, at 100 µs each.
const MAX_RUNNING_TASKS: usize = 16;
/// Waking a thread costs more CPU time than a read.
const LOADS_PER_TASK: usize = 8;
const LOAD_INVARIANT: &str = "a read of the store does not panic";
