//! The end of the lease and the directory's time, on a clock that includes suspend and never steps.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vireo_protocol::Timestamp;
use vireo_protocol::limits::MAX_CLOCK_SKEW;

pub(crate) struct LeaseClock {
    /// The uptime at which the lease ends; 0 before the first lease.
    lease_end_ms: AtomicU64,
    /// The directory's wall clock minus the uptime, modulo 2^64.
    directory_offset_ms: AtomicU64,
    /// The last `directory_offset_ms` that the wall clock agreed with; 0 if there is none.
    agreed_offset_ms: AtomicU64,
}

impl LeaseClock {
    pub fn new() -> Self {
        let offset_ms = Timestamp::now().0.wrapping_sub(read_uptime_ms());
        Self {
            lease_end_ms: AtomicU64::new(0),
            directory_offset_ms: offset_ms.into(),
            agreed_offset_ms: AtomicU64::new(0),
        }
    }

    pub fn get_remaining_lease(&self) -> Duration {
        let lease_end_ms = self.lease_end_ms.load(Ordering::Acquire);
        Duration::from_millis(lease_end_ms.saturating_sub(read_uptime_ms()))
    }

    pub fn has_held_lease(&self) -> bool {
        self.lease_end_ms.load(Ordering::Acquire) > 0
    }

    /// Counts the lease from the request, because the answer may have been delayed arbitrarily.
    pub fn extend_lease(&self, request_uptime_ms: u64, lease_ms: u64) {
        self.lease_end_ms.store(request_uptime_ms.saturating_add(lease_ms), Ordering::Release);
    }

    pub fn end_lease(&self) {
        self.lease_end_ms.store(0, Ordering::Release);
    }

    /// Ignores an answer that was delayed, for example by a pause of this process.
    pub fn set_directory_time(&self, request_uptime_ms: u64, time: Timestamp) {
        if read_uptime_ms() - request_uptime_ms <= MAX_ROUND_TRIP_MS {
            let offset_ms = time.0.wrapping_sub(request_uptime_ms);
            self.directory_offset_ms.store(offset_ms, Ordering::Relaxed);
            if self.is_synchronized() {
                self.agreed_offset_ms.store(offset_ms, Ordering::Relaxed);
            }
        }
    }

    /// Either of two clocks that disagree may have stepped, so neither is used then.
    pub fn estimate_time(&self) -> Option<Timestamp> {
        let now = Timestamp::now();
        if self.is_near_directory_time(now) {
            return Some(now);
        }
        let offset_ms = self.agreed_offset_ms.load(Ordering::Relaxed);
        (offset_ms != 0).then(|| Timestamp(offset_ms.wrapping_add(read_uptime_ms())))
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_near_directory_time(Timestamp::now())
    }

    fn is_near_directory_time(&self, time: Timestamp) -> bool {
        let directory_ms =
            self.directory_offset_ms.load(Ordering::Relaxed).wrapping_add(read_uptime_ms());
        Duration::from_millis(time.0.abs_diff(directory_ms)) <= MAX_CLOCK_SKEW
    }
}

/// Returns the time since the machine booted.
pub(crate) fn read_uptime_ms() -> u64 {
    let time = clock_gettime(UPTIME_CLOCK);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}

#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
/// On macOS the monotonic clock includes suspend.
#[cfg(target_os = "macos")]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;
const MAX_ROUND_TRIP_MS: u64 = 15_000;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_counts_from_the_request() {
        let clock = LeaseClock::new();
        clock.extend_lease(read_uptime_ms() - 1000, 1000);
        assert!(clock.get_remaining_lease().is_zero());
        clock.extend_lease(read_uptime_ms(), 3_600_000);
        assert!(!clock.get_remaining_lease().is_zero());
    }

    #[test]
    fn step_of_the_directory_clock_does_not_change_the_estimated_time() {
        let (clock, now) = (LeaseClock::new(), Timestamp::now());
        clock.set_directory_time(read_uptime_ms(), now + Duration::from_hours(24));
        assert_eq!(clock.estimate_time(), None);
        clock.set_directory_time(read_uptime_ms(), now);
        clock.extend_lease(read_uptime_ms(), 1000);
        clock.set_directory_time(read_uptime_ms(), now + Duration::from_hours(24));
        assert!(clock.estimate_time().unwrap() < now + MAX_CLOCK_SKEW);
    }

    #[test]
    fn clock_is_unsynchronized_beyond_five_minutes_in_either_direction() {
        let (clock, now) = (LeaseClock::new(), Timestamp::now());
        let (near, far) = (Duration::from_mins(4), Duration::from_mins(6));
        for (time, expected) in
            [(now + far, false), (now + near, true), (now - far, false), (now - near, true)]
        {
            clock.set_directory_time(read_uptime_ms(), time);
            assert_eq!(clock.is_synchronized(), expected, "directory time {time:?}, local {now:?}");
        }
    }
}
