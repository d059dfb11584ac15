//! The rate of an export, which shares its threads with the exporter's own users. No I/O.

use std::num::NonZeroU32;
use std::time::Duration;

use crate::drain::DEFAULT_ACCOUNTS_PER_SECOND;

/// Moves a median relay's accounts in 20 minutes, however busy the exporter is.
pub(super) const MIN_EXPORT_RATE: NonZeroU32 = NonZeroU32::new(20).unwrap();

/// Returns the accounts per second after a step that has ended `step_latency` after it was due. A step
/// waits for the same threads as a device's request.
pub(super) fn adjust_export_rate(rate: NonZeroU32, step_latency: Duration) -> NonZeroU32 {
    let next_rate = match step_latency > MAX_STEP_LATENCY {
        true => rate.get() * 3 / 4,
        false => rate.get() + rate.get() / 32 + 1,
    };
    let next_rate = NonZeroU32::new(next_rate).unwrap_or(MIN_EXPORT_RATE);
    next_rate.clamp(MIN_EXPORT_RATE, DEFAULT_ACCOUNTS_PER_SECOND)
}

const MAX_STEP_LATENCY: Duration = Duration::from_millis(50);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_the_capacity_within_its_bounds() {
        let mut rate = MIN_EXPORT_RATE;
        for (capacity, expected) in [(9000, 2000..=2000), (0, 20..=20), (400, 300..=413)] {
            for _ in 0..200 {
                let latency =
                    if rate.get() > capacity { 2 * MAX_STEP_LATENCY } else { Duration::ZERO };
                rate = adjust_export_rate(rate, latency);
            }
            assert!(expected.contains(&rate.get()), "{rate} at a capacity of {capacity}");
        }
    }
}
