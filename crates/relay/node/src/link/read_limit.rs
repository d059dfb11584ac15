//! The limits on reading a peer's frames. They belong to the peer, so reconnecting resets neither.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::Waker;
use std::time::{Duration, Instant};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

pub(crate) struct ReadLimits {
    period: Mutex<Period>,
    unprocessed_bytes: AtomicU64,
    reader: AtomicWaker,
}

struct Period {
    started_at: Instant,
    frame_count: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Granted,
    /// Until the deadline, or without one until the reader is woken.
    Delayed(Option<Instant>),
}

impl ReadLimits {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            period: Mutex::new(Period { started_at: now, frame_count: 0 }),
            unprocessed_bytes: AtomicU64::new(0),
            reader: AtomicWaker::new(),
        }
    }

    /// Returns whether one more frame may be read. Call [`Self::count_frame`] if one is.
    pub(super) fn admit_frame(
        &self,
        now: Instant,
        frames_per_second: NonZeroU32,
        max_bytes: u64,
        reader: &Waker,
    ) -> Admission {
        let period = &mut *self.period.lock();
        if period.frame_count >= frames_per_second.get() {
            let ends_at = period.started_at + Duration::from_secs(1);
            if now < ends_at {
                return Admission::Delayed(Some(ends_at));
            }
            *period = Period { started_at: now, frame_count: 0 };
        }
        // This, not the peer's respect for its credit, bounds the memory that it can use.
        let is_full = || self.unprocessed_bytes.load(SeqCst) > max_bytes;
        if is_full() {
            self.reader.register(reader);
            if is_full() {
                return Admission::Delayed(None);
            }
        }
        Admission::Granted
    }

    pub(super) fn count_frame(&self) {
        self.period.lock().frame_count += 1;
    }

    pub(super) fn get_unprocessed_bytes(&self) -> u64 {
        self.unprocessed_bytes.load(Relaxed)
    }

    pub(super) fn reserve_memory(&self, byte_count: u64) {
        self.unprocessed_bytes.fetch_add(byte_count, Relaxed);
    }

    pub(super) fn release_memory(&self, byte_count: u64) {
        self.unprocessed_bytes.fetch_sub(byte_count, SeqCst);
        self.reader.wake();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    const FRAMES_PER_SECOND: NonZeroU32 = NonZeroU32::new(3).unwrap();

    #[derive(Default)]
    struct WakeCount(AtomicU64);

    impl Wake for WakeCount {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn each_full_period_delays_reading_by_a_second() {
        let started_at = Instant::now();
        let (limits, mut now) = (ReadLimits::new(started_at), started_at);
        for expected_seconds in [0, 0, 0, 1, 1, 1, 2] {
            while let Admission::Delayed(deadline) =
                limits.admit_frame(now, FRAMES_PER_SECOND, 100, Waker::noop())
            {
                now = deadline.unwrap();
            }
            limits.count_frame();
            assert_eq!((now - started_at).as_secs(), expected_seconds);
        }
    }

    #[test]
    fn unprocessed_frames_delay_reading_until_their_release_wakes_the_reader() {
        let (now, wake_count) = (Instant::now(), Arc::new(WakeCount::default()));
        let (limits, waker) = (ReadLimits::new(now), Waker::from(wake_count.clone()));
        limits.reserve_memory(101);
        assert_eq!(
            limits.admit_frame(now, FRAMES_PER_SECOND, 100, &waker),
            Admission::Delayed(None)
        );
        limits.release_memory(1);
        assert_eq!(wake_count.0.load(Relaxed), 1);
        assert_eq!(limits.admit_frame(now, FRAMES_PER_SECOND, 100, &waker), Admission::Granted);
    }
}
