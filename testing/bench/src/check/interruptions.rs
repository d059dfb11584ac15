//! Finds the periods in which deliveries stalled, without knowing when a fault was applied.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::time::{MILLISECOND, NEVER, Time, to_seconds};

const INTERVAL: Time = 100 * MILLISECOND;
/// An interval is stalled if a tenth of its samples end later than this after its start.
const MIN_STALL_DURATION: Time = 600 * MILLISECOND;
/// Durations are rounded up to a multiple of this, or of a 64th of their magnitude if it is larger.
const MIN_RESOLUTION_MS: u64 = 16;

/// The delivery samples by the interval in which they were scheduled.
#[derive(Default, Serialize, Deserialize)]
pub struct DeliveryIntervals(BTreeMap<Time, EndCounts>);

/// The number of samples for each time from the start of their interval to their end.
type EndCounts = BTreeMap<Time, u64>;

/// Consecutive stalled intervals.
#[derive(Debug, PartialEq, Serialize)]
pub struct Interruption {
    /// The start of the first stalled interval.
    pub start_s: f64,
    /// From `start_s` until half of the messages of the second interval were received.
    pub resumption_p50_s: f64,
    /// The same for 99% of them.
    pub resumption_p99_s: f64,
}

impl DeliveryIntervals {
    /// Adds a message that was scheduled at `start` and received at `end`, which may be `NEVER`.
    pub(super) fn add_sample(&mut self, start: Time, end: Time) {
        let interval_start = start / INTERVAL * INTERVAL;
        let duration = if end == NEVER { NEVER } else { round_duration_up(end - interval_start) };
        *self.0.entry(interval_start).or_default().entry(duration).or_default() += 1;
    }

    pub(super) fn merge_from(&mut self, other: Self) {
        for (start, counts) in other.0 {
            let totals = self.0.entry(start).or_default();
            for (duration, count) in counts {
                *totals.entry(duration).or_default() += count;
            }
        }
    }

    /// Returns each sequence of two or more stalled intervals.
    pub fn list_interruptions(&self) -> Vec<Interruption> {
        let intervals = Vec::from_iter(&self.0);
        intervals
            .split(|(_, counts)| {
                compute_percentile_s(counts, 90, 0) <= to_seconds(MIN_STALL_DURATION)
            })
            .filter_map(<[_]>::first_chunk)
            .map(|[(start, _), (next_start, counts)]| Interruption {
                start_s: to_seconds(**start),
                resumption_p50_s: compute_percentile_s(counts, 50, *next_start - *start),
                resumption_p99_s: compute_percentile_s(counts, 99, *next_start - *start),
            })
            .collect()
    }
}

fn round_duration_up(duration: Time) -> Time {
    let duration_ms = duration.max(1).cast_unsigned().div_ceil(MILLISECOND.cast_unsigned());
    let resolution_ms = ((1 << duration_ms.ilog2()) / 64).max(MIN_RESOLUTION_MS);
    duration_ms.next_multiple_of(resolution_ms).cast_signed() * MILLISECOND
}

fn compute_percentile_s(counts: &EndCounts, percent: u64, offset: Time) -> f64 {
    let rank = (counts.values().sum::<u64>() * percent).div_ceil(100);
    let mut total_count = 0;
    let found = counts.range(..NEVER).find(|(_, count)| {
        total_count += **count;
        total_count >= rank
    });
    found.map_or(f64::INFINITY, |(&duration, _)| to_seconds(offset + duration))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resumption_is_measured_from_the_interval_that_contains_the_fault() {
        let mut shards = [DeliveryIntervals::default(), DeliveryIntervals::default()];
        for start_ms in 0..9000 {
            let end = match start_ms {
                1050..2380 if start_ms % 20 == 0 => 3100 * MILLISECOND,
                1050..2380 => 2380 * MILLISECOND,
                // Too few stalled samples for an interruption.
                4000..5000 if start_ms % 20 == 0 => NEVER,
                8000.. => NEVER,
                _ => (start_ms + 20) * MILLISECOND,
            };
            shards[start_ms as usize % 2].add_sample(start_ms * MILLISECOND, end);
        }
        let [mut merged, other] = shards;
        merged.merge_from(other);
        let expected = [(1.0, 1.38, 2.1), (8.0, f64::INFINITY, f64::INFINITY)].map(
            |(start_s, resumption_p50_s, resumption_p99_s)| Interruption {
                start_s,
                resumption_p50_s,
                resumption_p99_s,
            },
        );
        assert_eq!(merged.list_interruptions(), expected);
    }
}
