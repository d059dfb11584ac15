//! Exponential backoff.

use std::time::Duration;

/// Retry delays that double up to a maximum. The caller counts the consecutive failures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
}

/// The range from which a delay is drawn, so that peers that failed together do not retry together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Jitter {
    /// From half of the delay to all of it.
    Half,
    /// From zero to the delay.
    Full,
}

impl Backoff {
    /// Creates a backoff whose first delay is `initial_delay`.
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { initial_delay, max_delay }
    }

    /// Returns the delay after a failure that `failure_count` consecutive failures preceded.
    pub fn compute_delay(self, failure_count: u32) -> Duration {
        self.initial_delay.saturating_mul(2u32.saturating_pow(failure_count)).min(self.max_delay)
    }

    /// Returns [`Self::compute_delay`] with `jitter`. `random` is uniformly distributed.
    pub fn compute_jittered_delay(
        self,
        failure_count: u32,
        jitter: Jitter,
        random: u64,
    ) -> Duration {
        let delay = self.compute_delay(failure_count);
        let range = match jitter {
            Jitter::Half => delay / 2,
            Jitter::Full => delay,
        };
        delay - range / JITTER_STEP_COUNT * (random % u64::from(JITTER_STEP_COUNT)) as u32
    }
}

const JITTER_STEP_COUNT: u32 = 1 << 12;

#[cfg(test)]
mod tests {
    use super::*;

    const BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(10));

    #[test]
    fn delay_doubles_up_to_the_maximum() {
        for (failure_count, expected_seconds) in [(0, 2), (1, 4), (2, 8), (3, 10), (u32::MAX, 10)] {
            assert_eq!(BACKOFF.compute_delay(failure_count), Duration::from_secs(expected_seconds));
        }
    }

    #[test]
    fn jitter_covers_its_range() {
        for (jitter, expected_min_ms) in [(Jitter::Half, 1000), (Jitter::Full, 0)] {
            let delays_ms = (0..10_000)
                .map(|random| BACKOFF.compute_jittered_delay(0, jitter, random).as_millis());
            assert_eq!(delays_ms.clone().min(), Some(expected_min_ms));
            assert_eq!(delays_ms.max(), Some(2000));
        }
    }
}
