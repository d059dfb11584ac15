//! Whether each loop's tasks run on its own thread, or all on the first.
//!
//! One thread saves a quiet relay the wake-ups between partitions, and the allocator's pages of the
//! other threads. A task changes threads when it is next polled, so idle connections cost nothing.
//! Only spread loops use huge pages.
//!
//! *Saturated* loops must not leave a core idle: each stays on its own, and waits less for a tick.
//! See `journal/data-plane.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use vireo_transport::huge_pages::allow_huge_pages;

#[derive(Default)]
pub(super) struct Spreading {
    is_spread: AtomicBool,
    is_saturated: AtomicBool,
    /// Of all threads in the current sample. Time in a blocking read counts.
    busy_nanoseconds: AtomicU64,
}

impl Spreading {
    pub fn get_thread_index(&self, loop_index: usize) -> usize {
        if self.is_spread.load(Relaxed) { loop_index } else { 0 }
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated.load(Relaxed)
    }

    pub fn record_busy_time(&self, duration: Duration) {
        self.busy_nanoseconds.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Decides anew once the sample that began at `sample_started_at` is long enough, and starts the next.
    pub fn check_load(&self, sample_started_at: &mut Instant, now: Instant, loop_count: usize) {
        let (sample_duration, min_load) = match self.is_spread.load(Relaxed) {
            true => (SPREAD_SAMPLE_DURATION, MIN_SPREAD_LOAD),
            false => (MERGED_SAMPLE_DURATION, MAX_MERGED_LOAD),
        };
        let elapsed = now - *sample_started_at;
        if elapsed >= sample_duration {
            let busy_time = Duration::from_nanos(self.busy_nanoseconds.swap(0, Relaxed));
            let load = busy_time.div_duration_f64(elapsed);
            let is_spread = load >= min_load;
            if self.is_spread.swap(is_spread, Relaxed) != is_spread && loop_count > 1 {
                allow_huge_pages(is_spread);
            }
            let threshold =
                if self.is_saturated() { MIN_SATURATED_LOAD } else { MAX_UNSATURATED_LOAD };
            self.is_saturated
                .store(loop_count > 1 && load >= threshold * loop_count as f64, Relaxed);
            *sample_started_at = now;
        }
    }
}

const MERGED_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// In threads.
const MAX_MERGED_LOAD: f64 = 0.6;
const SPREAD_SAMPLE_DURATION: Duration = Duration::from_secs(2);
const MIN_SPREAD_LOAD: f64 = 0.3;
/// For each loop.
const MAX_UNSATURATED_LOAD: f64 = 0.7;
const MIN_SATURATED_LOAD: f64 = 0.6;
