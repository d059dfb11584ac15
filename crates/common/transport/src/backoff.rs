//! Exponential backoff with jitter.

use std::time::Duration;

/// Retry delays that double up to a maximum. Each is drawn from the upper half of its range, so
/// that peers that failed together do not retry together.
#[derive(Clone, Debug)]
pub struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    delay: Duration,
}

impl Backoff {
    /// Creates a backoff whose first delay is at most `initial_delay`.
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { initial_delay, max_delay, delay: initial_delay }
    }

    /// Records a failure and returns the delay before the next attempt.
    pub fn next_delay(&mut self) -> Duration {
        let delay = self.delay.min(self.max_delay);
        self.delay = delay.saturating_mul(2);
        rand::random_range(delay / 2..=delay)
    }

    /// Returns to the initial delay.
    pub fn reset(&mut self) {
        self.delay = self.initial_delay;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_and_resets() {
        let mut backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(10));
        for _ in 0..2 {
            for upper_bound in [2, 4, 8, 10, 10].map(Duration::from_secs) {
                assert!((upper_bound / 2..=upper_bound).contains(&backoff.next_delay()));
            }
            backoff.reset();
        }
    }
}
