//! Limits the rate of the parts that replace older ones.
//!
//! They only have to keep ahead of the log. At full speed they would compete with commits for the
//! processors, the link and the mirror's disk. See `journal/mirror-pacing.md`.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A token bucket that the log fills.
pub(crate) struct Pacer {
    get_log_bytes: Box<dyn Fn() -> u64 + Send>,
    start_time: Instant,
    /// The part of the allowance that is used or has lapsed.
    spent_bytes: f64,
}

impl Pacer {
    /// `get_log_bytes` returns the size of all commits so far.
    pub fn new(get_log_bytes: impl Fn() -> u64 + Send + 'static) -> Self {
        Self {
            get_log_bytes: Box::new(get_log_bytes),
            start_time: Instant::now(),
            spent_bytes: 0.0,
        }
    }

    /// Waits until `byte_count` more bytes may be sent.
    pub async fn acquire_bytes(&mut self, byte_count: usize) {
        self.spent_bytes = self.spent_bytes.max(self.compute_allowance() - MAX_BURST_BYTES);
        while self.spent_bytes > self.compute_allowance() {
            sleep(POLL_INTERVAL).await;
        }
        self.spent_bytes += byte_count as f64;
    }

    fn compute_allowance(&self) -> f64 {
        (self.get_log_bytes)() as f64 * LOG_RATE_FACTOR
            + self.start_time.elapsed().as_secs_f64() * IDLE_BYTES_PER_SECOND
    }
}

const LOG_RATE_FACTOR: f64 = 1.5;
/// Lets a relay without commits finish too.
const IDLE_BYTES_PER_SECOND: f64 = 4e6;
const MAX_BURST_BYTES: f64 = 2e6;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rate_follows_the_log_and_a_pause_earns_no_credit() {
        for (log_bytes_per_ms, expected_s) in [(0, 25.0), (64_000, 1.0)] {
            let start_time = Instant::now();
            let mut pacer =
                Pacer::new(move || start_time.elapsed().as_millis() as u64 * log_bytes_per_ms);
            sleep(Duration::from_secs(100)).await;
            for _ in 0..200 {
                pacer.acquire_bytes(500_000).await;
            }
            let ratio = (start_time.elapsed().as_secs_f64() - 100.0) / expected_s;
            assert!((0.95..1.05).contains(&ratio), "{ratio} at {log_bytes_per_ms} bytes/ms");
        }
    }
}
