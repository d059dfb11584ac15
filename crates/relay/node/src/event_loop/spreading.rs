//! Whether each loop's tasks run on its own thread, or all on the first.
//!
//! One thread saves a quiet relay the wake-ups between partitions, and the allocator's pages of the
//! other threads. A task changes threads when it is next polled, so idle connections cost nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct Spreading {
    is_spread: AtomicBool,
    /// Of all threads in the current sample. Time in a blocking read counts.
    busy_nanoseconds: AtomicU64,
}

impl Spreading {
    pub fn get_thread_index(&self, loop_index: usize) -> usize {
        if self.is_spread.load(Relaxed) { loop_index } else { 0 }
    }

    pub fn record_busy_time(&self, duration: Duration) {
        self.busy_nanoseconds.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Decides anew once the sample that began at `sample_started_at` is long enough, and starts the next.
    pub fn check_load(&self, sample_started_at: &mut Instant, now: Instant) {
        let (sample_duration, min_load) = match self.is_spread.load(Relaxed) {
            true => (SPREAD_SAMPLE_DURATION, MIN_SPREAD_LOAD),
            false => (MERGED_SAMPLE_DURATION, MAX_MERGED_LOAD),
        };
        let elapsed = now - *sample_started_at;
        if elapsed >= sample_duration {
            let busy_time = Duration::from_nanos(self.busy_nanoseconds.swap(0, Relaxed));
            self.is_spread.store(busy_time >= elapsed.mul_f64(min_load), Relaxed);
            *sample_started_at = now;
        }
    }
}

const MERGED_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// In threads.
const MAX_MERGED_LOAD: f64 = 0.6;
const SPREAD_SAMPLE_DURATION: Duration = Duration::from_secs(2);
const MIN_SPREAD_LOAD: f64 = 0.3;
