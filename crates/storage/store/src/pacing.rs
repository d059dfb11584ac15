//! Spreads the CPU time of background work, while writers commit. See `journal/storage-pacing.md`.
//!
//! A checkpoint or a compaction otherwise takes a whole core for a while, and on a busy relay the
//! messages queue meanwhile. Work that falls behind pauses less and less, so pacing stalls no commit.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// The part of the machine's CPU time that all background work which is not behind takes together.
const CPU_SHARE: f64 = 0.15;
/// One thread takes a third of a core at most, which it may share with a partition.
const MIN_PAUSE_FACTOR: u32 = 2;
/// The CPU time between two pauses.
const SLICE_DURATION: Duration = Duration::from_millis(1);
/// A store without a commit for this long has no request that a pause would help.
const IDLE_TIMEOUT: Duration = Duration::from_millis(50);
/// Rows between two readings of the clock. A row takes 0.1 to 3 µs.
const ROWS_PER_CHECK: u32 = 256;

/// The CPU time that the background threads of one store share.
pub(crate) struct CpuBudget {
    core_count: f64,
    times: Mutex<Times>,
}

struct Times {
    /// Until when the work so far has used up the budget.
    spent_until: Instant,
    last_commit_at: Option<Instant>,
}

/// Pauses one thread's background work. It must stay on the thread that has created it.
pub struct Pacer {
    budget: Arc<CpuBudget>,
    /// The thread's CPU time at the end of the last pause.
    cpu_time: Duration,
    row_count: u32,
}

impl CpuBudget {
    pub fn new() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let times = Times { spent_until: Instant::now(), last_commit_at: None };
        Self { core_count: core_count as f64, times: times.into() }
    }

    pub fn record_commit(&self) {
        self.times.lock().last_commit_at = Some(Instant::now());
    }

    /// Returns for how long to pause after `cpu_time` of work that has ended at `now`.
    fn charge_work(&self, now: Instant, cpu_time: Duration, lag: f64) -> Duration {
        let mut times = self.times.lock();
        if times.last_commit_at.is_none_or(|time| now - time >= IDLE_TIMEOUT) {
            return Duration::ZERO;
        }
        let weight = 1.0 - lag.clamp(0.0, 1.0);
        let cost = cpu_time.mul_f64(weight / (CPU_SHARE * self.core_count));
        times.spent_until = times.spent_until.max(now.checked_sub(cpu_time).unwrap_or(now)) + cost;
        times
            .spent_until
            .saturating_duration_since(now)
            .max(cpu_time * MIN_PAUSE_FACTOR)
            .mul_f64(weight)
    }
}

impl Pacer {
    pub(crate) fn new(budget: Arc<CpuBudget>) -> Self {
        Self { budget, cpu_time: read_thread_cpu_time(), row_count: 0 }
    }

    /// Pauses for the work since the last pause. `get_lag` returns how far the work is behind: from 0,
    /// for not at all, to 1, which ends all pauses.
    pub fn pause_if_due(&mut self, get_lag: impl FnOnce() -> f64) {
        let cpu_time = read_thread_cpu_time();
        if cpu_time >= self.cpu_time + SLICE_DURATION {
            let work = cpu_time - std::mem::replace(&mut self.cpu_time, cpu_time);
            std::thread::sleep(self.budget.charge_work(Instant::now(), work, get_lag()));
        }
    }

    /// Like [`Self::pause_if_due`], but cheap enough to be called for each row.
    #[inline]
    pub(crate) fn record_row(&mut self, get_lag: impl FnOnce() -> f64) {
        self.row_count = (self.row_count + 1) % ROWS_PER_CHECK;
        if self.row_count == 0 {
            self.pause_if_due(get_lag);
        }
    }
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage of one core that each of two threads with `lags` gets on two cores.
    fn simulate_threads(lags: [f64; 2], has_commits: bool) -> [u32; 2] {
        let budget = CpuBudget { core_count: 2.0, ..CpuBudget::new() };
        let start = Instant::now();
        let (mut slice_ends, mut slice_counts) = ([start + SLICE_DURATION; 2], [0_u32; 2]);
        loop {
            let index = usize::from(slice_ends[1] < slice_ends[0]);
            let now = slice_ends[index];
            if now > start + SLICE_DURATION * 10_000 {
                return slice_counts.map(|count| (count + 50) / 100);
            }
            budget.times.lock().last_commit_at = has_commits.then_some(now);
            slice_ends[index] +=
                budget.charge_work(now, SLICE_DURATION, lags[index]) + SLICE_DURATION;
            slice_counts[index] += 1;
        }
    }

    #[test]
    fn threads_share_the_budget_unless_they_are_behind_or_the_store_is_idle() {
        assert_eq!(simulate_threads([0.0, 0.0], true), [15, 15]);
        assert_eq!(simulate_threads([0.0, 1.0], true), [30, 100]);
        assert_eq!(simulate_threads([0.0, 0.0], false), [100, 100]);
    }
}
