//! The minimum interval between a busy partition's batches.
//!
//! Each batch has fixed costs: a commit, thread wake-ups, socket writes, and signature checks that
//! are twice as expensive singly. See `journal/batch-interval.md`.

use std::time::Duration;

use tokio::time::Instant;

pub(super) struct Pacer {
    period_started_at: Instant,
    period_input_count: usize,
    is_busy: bool,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { period_started_at: now, period_input_count: 0, is_busy: false }
    }

    /// Counts a batch that starts `now`. Returns when the next may start, if it should wait.
    pub fn record_batch(&mut self, now: Instant, input_count: usize) -> Option<Instant> {
        self.period_input_count += input_count;
        let elapsed = now - self.period_started_at;
        if elapsed >= RATE_PERIOD {
            self.is_busy =
                self.period_input_count as f64 >= BUSY_INPUTS_PER_SECOND * elapsed.as_secs_f64();
            (self.period_started_at, self.period_input_count) = (now, 0);
        }
        (self.is_busy && (1..LARGE_BATCH_INPUTS).contains(&input_count)).then(|| now + MIN_INTERVAL)
    }
}

const RATE_PERIOD: Duration = Duration::from_millis(100);
/// Below this rate, waiting would add latency and gather only a few inputs.
const BUSY_INPUTS_PER_SECOND: f64 = 4000.0;
/// The timer's resolution makes this 1 to 2 ms.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// A batch of this size has amortized its fixed costs.
const LARGE_BATCH_INPUTS: usize = 64;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_batches_of_a_busy_partition_wait() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        assert_eq!(pacer.record_batch(start + RATE_PERIOD, 10), None);
        let now = start + 2 * RATE_PERIOD;
        assert_eq!(pacer.record_batch(now, 1000), None);
        assert_eq!(pacer.record_batch(now, 10), Some(now + MIN_INTERVAL));
        assert_eq!(pacer.record_batch(now + RATE_PERIOD, 10), None);
    }
}
