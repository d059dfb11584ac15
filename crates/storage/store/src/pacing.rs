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
/// The part of its cores above which a process has requests that wait for one.
const SATURATED_SHARE: f64 = 0.85;
const USAGE_INTERVAL: Duration = Duration::from_millis(25);
/// Work that yields to a saturated process still runs in one of this many intervals.
const MAX_YIELDED_INTERVAL_COUNT: u32 = 20;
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
    /// The start of the interval in which the process's usage is measured, and its CPU time then.
    usage_start: (Instant, Duration),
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

    /// Returns whether writers commit in a process that has used `core_usage` cores until `now`.
    fn is_saturated(&self, now: Instant, core_usage: f64) -> bool {
        core_usage >= SATURATED_SHARE * self.core_count && !self.times.lock().is_idle(now)
    }

    /// Returns for how long to pause after `cpu_time` of work that has ended at `now`.
    fn charge_work(&self, now: Instant, cpu_time: Duration, lag: f64) -> Duration {
        let mut times = self.times.lock();
        if times.is_idle(now) {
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

impl Times {
    fn is_idle(&self, now: Instant) -> bool {
        self.last_commit_at.is_none_or(|time| now - time >= IDLE_TIMEOUT)
    }
}

impl Pacer {
    pub(crate) fn new(budget: Arc<CpuBudget>) -> Self {
        let usage_start = (Instant::now(), read_cpu_time(ClockId::ProcessCPUTime));
        Self { budget, cpu_time: read_thread_cpu_time(), row_count: 0, usage_start }
    }

    /// Pauses while the process has no idle core, for work that no commit will wait for soon.
    pub fn yield_if_saturated(&mut self) {
        for _ in 0..MAX_YIELDED_INTERVAL_COUNT {
            let (now, (start_time, start_cpu_time)) = (Instant::now(), self.usage_start);
            if now - start_time < USAGE_INTERVAL {
                return;
            }
            self.usage_start = (now, read_cpu_time(ClockId::ProcessCPUTime));
            let cpu_time = self.usage_start.1.saturating_sub(start_cpu_time);
            if !self.budget.is_saturated(now, cpu_time.div_duration_f64(now - start_time)) {
                return;
            }
            std::thread::sleep(USAGE_INTERVAL);
        }
        self.usage_start = (Instant::now(), read_cpu_time(ClockId::ProcessCPUTime));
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
    read_cpu_time(ClockId::ThreadCPUTime)
}

fn read_cpu_time(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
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
    fn only_a_process_that_commits_without_an_idle_core_is_saturated() {
        let budget = CpuBudget { core_count: 2.0, ..CpuBudget::new() };
        let now = Instant::now();
        assert!(!budget.is_saturated(now, 2.0));
        budget.times.lock().last_commit_at = Some(now);
        assert_eq!([1.6, 1.8].map(|usage| budget.is_saturated(now, usage)), [false, true]);
    }

    #[test]
    fn threads_share_the_budget_unless_they_are_behind_or_the_store_is_idle() {
        assert_eq!(simulate_threads([0.0, 0.0], true), [15, 15]);
        assert_eq!(simulate_threads([0.0, 1.0], true), [30, 100]);
        assert_eq!(simulate_threads([0.0, 0.0], false), [100, 100]);
    }
}
