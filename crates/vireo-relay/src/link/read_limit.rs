//! The limit on the rate at which a peer's frames are read.

use std::num::NonZeroU32;
use std::time::Duration;

use tokio::time::Instant;

pub(super) struct FrameRateLimit {
    period_started_at: Instant,
    frame_count: u32,
}

impl FrameRateLimit {
    pub fn new() -> Self {
        Self { period_started_at: Instant::now(), frame_count: 0 }
    }

    /// Counts a frame. After each `frames_per_second` frames, returns when reading may continue.
    pub fn count_frame(&mut self, frames_per_second: NonZeroU32) -> Option<Instant> {
        self.frame_count += 1;
        if self.frame_count < frames_per_second.get() {
            return None;
        }
        self.frame_count = 0;
        self.period_started_at =
            Instant::now().max(self.period_started_at + Duration::from_secs(1));
        Some(self.period_started_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_full_period_delays_reading_by_a_second() {
        let started_at = Instant::now();
        let (mut limit, rate) = (FrameRateLimit::new(), NonZeroU32::new(3).unwrap());
        for seconds in 1..=2 {
            assert_eq!([limit.count_frame(rate), limit.count_frame(rate)], [None, None]);
            assert!(limit.count_frame(rate).unwrap() >= started_at + Duration::from_secs(seconds));
        }
    }
}
