//! The limits on reading a peer's frames. They belong to the peer, so reconnecting resets neither.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::{Instant, sleep_until};

pub(crate) struct ReadLimits {
    period: Mutex<Period>,
    unprocessed_bytes: AtomicU64,
    input_processed: Notify,
}

/// The exclusive right to read the peer's frames.
pub(super) struct ReadGuard<'a> {
    limits: &'a ReadLimits,
    period: MutexGuard<'a, Period>,
}

struct Period {
    started_at: Instant,
    frame_count: u32,
}

impl ReadLimits {
    pub(super) fn new() -> Self {
        Self {
            period: Mutex::new(Period { started_at: Instant::now(), frame_count: 0 }),
            unprocessed_bytes: AtomicU64::new(0),
            input_processed: Notify::new(),
        }
    }

    /// Waits for the reader of the previous connection to end.
    pub(super) async fn lock(&self) -> ReadGuard<'_> {
        ReadGuard { limits: self, period: self.period.lock().await }
    }

    pub(super) fn get_unprocessed_bytes(&self) -> u64 {
        self.unprocessed_bytes.load(Relaxed)
    }

    pub(super) fn reserve_memory(&self, byte_count: u64) {
        self.unprocessed_bytes.fetch_add(byte_count, Relaxed);
    }

    pub(super) fn release_memory(&self, byte_count: u64) {
        self.unprocessed_bytes.fetch_sub(byte_count, Relaxed);
        self.input_processed.notify_one();
    }
}

impl ReadGuard<'_> {
    /// Waits until one more frame may be read.
    pub async fn admit_frame(&mut self, frames_per_second: NonZeroU32, max_bytes: u64) {
        if self.period.frame_count >= frames_per_second.get() {
            sleep_until(self.period.started_at + Duration::from_secs(1)).await;
            *self.period = Period { started_at: Instant::now(), frame_count: 0 };
        }
        // This, not the peer's respect for its credit, bounds the memory that it can use.
        while self.limits.unprocessed_bytes.load(Relaxed) > max_bytes {
            self.limits.input_processed.notified().await;
        }
        self.period.frame_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    async fn admit_frame_on_new_connection(limits: &ReadLimits) {
        limits.lock().await.admit_frame(NonZeroU32::new(3).unwrap(), 100).await;
    }

    #[tokio::test(start_paused = true)]
    async fn each_full_period_delays_reading_by_a_second_across_connections() {
        let (limits, started_at) = (ReadLimits::new(), Instant::now());
        for expected_seconds in [0, 0, 0, 1, 1, 1, 2] {
            admit_frame_on_new_connection(&limits).await;
            assert_eq!(started_at.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test]
    async fn unprocessed_frames_of_a_closed_connection_delay_the_next_connection() {
        let limits = ReadLimits::new();
        limits.reserve_memory(101);
        assert_eq!(admit_frame_on_new_connection(&limits).now_or_never(), None);
        limits.release_memory(1);
        assert_eq!(admit_frame_on_new_connection(&limits).now_or_never(), Some(()));
    }
}
