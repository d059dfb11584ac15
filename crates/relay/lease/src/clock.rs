//! The end of the lease and the directory's time, on a clock that includes suspend and never steps.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use vireo_protocol::Timestamp;
use vireo_protocol::limits::MAX_CLOCK_SKEW;

use crate::{Host, LeaseGrant};

/// The fields are atomic because every partition reads them for every batch.
pub struct LeaseClock {
    /// The uptime at which the lease ends; 0 before the first lease.
    lease_end_ms: AtomicU64,
    /// The directory's wall clock minus the uptime, modulo 2^64.
    directory_offset_ms: AtomicU64,
    /// The last `directory_offset_ms` that the wall clock agreed with; 0 if there is none.
    agreed_offset_ms: AtomicU64,
}

impl LeaseClock {
    /// Creates a clock without a lease.
    pub fn new(host: &impl Host) -> Self {
        let offset_ms = host.read_wall_clock().0.wrapping_sub(host.read_uptime_ms());
        Self {
            lease_end_ms: AtomicU64::new(0),
            directory_offset_ms: offset_ms.into(),
            agreed_offset_ms: AtomicU64::new(0),
        }
    }

    /// Returns whether the relay may serve its accounts.
    pub fn has_lease(&self, host: &impl Host) -> bool {
        !self.get_remaining_lease(host).is_zero()
    }

    /// Returns for how long the relay can serve without reaching the directory.
    pub fn get_remaining_lease(&self, host: &impl Host) -> Duration {
        let lease_end_ms = self.lease_end_ms.load(Ordering::Acquire);
        Duration::from_millis(lease_end_ms.saturating_sub(host.read_uptime_ms()))
    }

    /// Returns whether this process has had a lease, which may have expired.
    pub fn has_held_lease(&self) -> bool {
        self.lease_end_ms.load(Ordering::Acquire) > 0
    }

    /// Replaces the lease. The claims of the renewal that returned `grant` must be durable.
    pub fn extend_lease(&self, grant: LeaseGrant) {
        self.lease_end_ms.store(grant.end_uptime_ms, Ordering::Release);
    }

    /// Gives up the lease at once.
    pub fn end_lease(&self) {
        self.lease_end_ms.store(0, Ordering::Release);
    }

    /// Ignores an answer that was delayed, for example by a pause of this process.
    pub(crate) fn set_directory_time(
        &self,
        request_uptime_ms: u64,
        time: Timestamp,
        host: &impl Host,
    ) {
        if host.read_uptime_ms() - request_uptime_ms <= MAX_ROUND_TRIP_MS {
            let offset_ms = time.0.wrapping_sub(request_uptime_ms);
            self.directory_offset_ms.store(offset_ms, Ordering::Relaxed);
            if self.is_synchronized(host) {
                self.agreed_offset_ms.store(offset_ms, Ordering::Relaxed);
            }
        }
    }

    /// Returns the wall clock while it is synchronized, else extrapolates from when it last was.
    /// Either of two clocks that disagree may have stepped, so neither is used then.
    pub fn estimate_time(&self, host: &impl Host) -> Option<Timestamp> {
        let now = host.read_wall_clock();
        if self.is_near_directory_time(now, host) {
            return Some(now);
        }
        let offset_ms = self.agreed_offset_ms.load(Ordering::Relaxed);
        (offset_ms != 0).then(|| Timestamp(offset_ms.wrapping_add(host.read_uptime_ms())))
    }

    /// Returns whether the wall clock is within [`MAX_CLOCK_SKEW`] of the directory's.
    pub fn is_synchronized(&self, host: &impl Host) -> bool {
        self.is_near_directory_time(host.read_wall_clock(), host)
    }

    fn is_near_directory_time(&self, time: Timestamp, host: &impl Host) -> bool {
        let directory_ms =
            self.directory_offset_ms.load(Ordering::Relaxed).wrapping_add(host.read_uptime_ms());
        Duration::from_millis(time.0.abs_diff(directory_ms)) <= MAX_CLOCK_SKEW
    }
}

const MAX_ROUND_TRIP_MS: u64 = 15_000;
