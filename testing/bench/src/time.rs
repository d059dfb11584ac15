//! Run time: microseconds since the start of the load phase.

use std::time::{Duration, Instant};

/// Microseconds since the start of the load phase; negative during setup.
pub type Time = i64;

/// One millisecond as a [`Time`] difference.
pub const MILLISECOND: Time = 1_000;
/// One second as a [`Time`] difference.
pub const SECOND: Time = 1_000_000;
/// The time of an event that did not occur. Adding a duration to it cannot overflow.
pub const NEVER: Time = Time::MAX / 4;
/// The scheduled time of preload messages.
pub const PRELOAD_TIME: Time = -1;

/// Converts seconds to a [`Time`].
pub fn from_seconds(seconds: f64) -> Time {
    ((seconds * SECOND as f64).round() as Time).clamp(-NEVER, NEVER)
}

/// Converts a [`Time`] to seconds.
pub fn to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// A monotonic clock that reads in [`Time`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    reference: Instant,
    reference_time: Time,
}

impl Clock {
    /// Creates a clock that reads `reference_time` at `reference`.
    pub fn new(reference: Instant, reference_time: Time) -> Self {
        Self { reference, reference_time }
    }

    /// Returns the current time.
    pub fn now(self) -> Time {
        self.reference_time + self.reference.elapsed().as_micros() as Time
    }

    /// Returns a clock that reads 0 when this one reads `origin`.
    pub fn with_origin(self, origin: Time) -> Self {
        Self::new(self.reference, self.reference_time - origin)
    }

    /// Returns the instant at which the clock reads `time`, or a past instant if it already has.
    pub fn to_instant(self, time: Time) -> Instant {
        self.reference + Duration::from_micros((time - self.reference_time).max(0) as u64)
    }

    /// Sleeps until the clock reads `time`, with millisecond resolution.
    pub async fn sleep_until(self, time: Time) {
        tokio::time::sleep_until(self.to_instant(time).into()).await;
    }
}
