//! Delays small commits while the disk is congested, so that more of them share an fsync.
//!
//! See `journal/storage-commit-cost.md`.

use std::time::Duration;

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |v| v.parse().unwrap())
}
/// The weight of a new sample in a moving average.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;

pub(crate) struct CommitDelay {
    min_sync_seconds: f64,
    mean_queueing_seconds: f64,
    gain: f64,
    max: f64,
}

impl CommitDelay {
    pub fn new() -> Self {
        Self {
            min_sync_seconds: f64::MAX,
            mean_queueing_seconds: 0.0,
            gain: knob("VGAIN", 0.0),
            max: knob("VMAX", 0.025),
        }
    }
    pub fn record_sync(&mut self, duration: Duration) -> Duration {
        let seconds = duration.as_secs_f64();
        self.min_sync_seconds = self.min_sync_seconds.min(seconds);
        let queueing = (seconds - 2.0 * self.min_sync_seconds - 0.0005).min(self.max / 2.0);
        self.mean_queueing_seconds += SAMPLE_WEIGHT * (queueing - self.mean_queueing_seconds);
        Duration::from_secs_f64((self.mean_queueing_seconds * self.gain).clamp(0.0, self.max))
    }
}
