//! The interval between a partition's ticks. No I/O. See `journal/event-loop.md`.

use std::time::Duration;

/// Returns the minimum time between the start of a tick and the next, if the tick has taken
/// `input_count` inputs that have arrived within `period`.
///
/// Waiting spreads the fixed cost of a tick over more inputs. Below `1 / INTERVAL_PER_INPUT` inputs a
/// second the interval shrinks to zero, so it delays neither a quiet relay nor a lone client. Above
/// that rate it grows until a batch is large enough.
pub(super) fn compute_tick_interval(input_count: usize, period: Duration) -> Duration {
    let input_count = input_count.max(1) as u32;
    let fill_time = period.min(MAX_TICK_INTERVAL) * TARGET_INPUT_COUNT / input_count;
    (INTERVAL_PER_INPUT * (input_count - 1)).min(fill_time).min(MAX_TICK_INTERVAL)
}

const INTERVAL_PER_INPUT: Duration = Duration::from_micros(250);
/// The fixed cost of a tick is that of about 8 inputs.
pub(super) const TARGET_INPUT_COUNT: u32 = 64;
/// The store's interval between groups under load.
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(4);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_converges_to_zero_the_maximum_or_the_target_batch() {
        for (inputs_per_second, expected_us) in
            [(500.0, 0), (3000.0, 0), (8000.0, 4000), (32_000.0, 2000), (320_000.0, 200)]
        {
            let mut interval = Duration::from_millis(2);
            for _ in 0..100 {
                let period = interval.max(Duration::from_secs_f64(1.0 / inputs_per_second));
                let input_count = (period.as_secs_f64() * inputs_per_second).round() as usize;
                interval = compute_tick_interval(input_count, period);
            }
            assert_eq!(interval.as_micros(), expected_us, "{inputs_per_second} inputs/s");
        }
    }
}
