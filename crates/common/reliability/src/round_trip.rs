//! The estimate of a path's round-trip time.

use std::time::Duration;

/// A smoothed round-trip time and its variation, with the gains of RFC 6298. Zero without a sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RoundTripEstimator {
    smoothed: Duration,
    variation: Duration,
}

impl RoundTripEstimator {
    /// Adds the duration of an exchange of small frames that the peer answers at once.
    pub fn add_sample(&mut self, sample: Duration) {
        let sample = sample.min(MAX_SAMPLE);
        if self.smoothed.is_zero() {
            self.smoothed = sample;
        }
        self.variation = (self.variation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }

    /// Returns the typical round-trip time.
    pub fn get_smoothed(self) -> Duration {
        self.smoothed
    }

    /// Returns a duration that few round trips exceed.
    pub fn get_upper_bound(self) -> Duration {
        self.smoothed + (self.variation * 4).max(self.smoothed / 4)
    }
}

/// Bounds how far a peer that delays its answers can extend a timeout.
const MAX_SAMPLE: Duration = Duration::from_secs(10);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upper_bound_covers_a_change_at_once_and_then_converges() {
        let mut estimator = RoundTripEstimator::default();
        estimator.add_sample(Duration::from_millis(100));
        assert_eq!(estimator.get_upper_bound(), Duration::from_millis(125));
        for sample in [2000, 40].map(Duration::from_millis) {
            for _ in 0..100 {
                estimator.add_sample(sample);
                assert!(estimator.get_upper_bound() > sample);
            }
            assert!(estimator.get_upper_bound() < sample * 13 / 10);
        }
    }
}
