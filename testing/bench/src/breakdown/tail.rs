//! The latency of deliveries by relay, and the relays on which the slowest 1% concentrate.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::{Row, format_value, name_relay};

/// The ratio between the upper bounds of consecutive buckets.
const BUCKET_RATIO: f64 = 1.05;
const MIN_BOUND_MS: f64 = 0.1;
/// A relay is behind the tail if its samples are slow this many times as often as all samples.
const MIN_CONCENTRATION: u64 = 3;
/// And if it has one in this many of all slow samples.
const MIN_SHARE_DIVISOR: u64 = 50;

/// Counts of delivery samples above the network delay, by the homes of sender and recipient and by
/// bucket. The last bucket has the infinite samples.
#[derive(Default, Serialize, Deserialize)]
pub struct PathLatencies(BTreeMap<([usize; 2], u16), u64>);

/// The relays behind the slowest 1%, and the p50, p90 and p99 with and without their messages.
#[derive(Debug, Serialize)]
pub(super) struct Tail {
    relays: Vec<usize>,
    all_ms: [f64; 3],
    others_ms: [f64; 3],
}

/// Sample counts by bucket.
#[derive(Default)]
struct Histogram(BTreeMap<u16, u64>);

impl PathLatencies {
    /// Adds a sample of a message from the first of `homes` to the second.
    pub fn add_sample(&mut self, homes: [usize; 2], excess_ms: f64) {
        let bucket = (excess_ms / MIN_BOUND_MS).max(1.0).log(BUCKET_RATIO).ceil() as u16;
        *self.0.entry((homes, bucket)).or_default() += 1;
    }

    /// Adds all samples of `other`.
    pub fn merge_from(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, count)| *self.0.entry(key).or_default() += count);
    }

    /// Returns the p50 and the p99 of the messages that each relay sent or received.
    pub(super) fn summarize_relays(&self) -> impl Iterator<Item = Row> {
        let (overall, by_relay) = self.group_samples(&[]);
        [50, 99].into_iter().filter_map(move |percent| {
            let values = by_relay
                .iter()
                .map(|(&relay, histogram)| (name_relay(relay), histogram.find_bound_ms(percent)));
            let row = Row::summarize_values(&format!("excess latency p{percent}, ms"), values)?;
            Some(Row { overall: Some(overall.find_bound_ms(percent)), ..row })
        })
    }

    /// Removes one relay at a time, so that the peers of a slow relay are not named with it.
    pub(super) fn find_tail(&self) -> Tail {
        let mut relays = Vec::new();
        let (all, _) = self.group_samples(&relays);
        let first_slow_bucket = all.find_bucket(99);
        let min_slow_count = all.count_from(first_slow_bucket).div_ceil(MIN_SHARE_DIVISOR);
        loop {
            let (others, by_relay) = self.group_samples(&relays);
            let candidates = by_relay.iter().filter_map(|(&relay, histogram)| {
                let slow_count = histogram.count_from(first_slow_bucket);
                let is_concentrated = slow_count * all.count_from(0)
                    >= MIN_CONCENTRATION
                        * all.count_from(first_slow_bucket)
                        * histogram.count_from(0);
                (is_concentrated && slow_count >= min_slow_count).then_some((slow_count, relay))
            });
            let Some((_, relay)) = candidates.max() else {
                let [all_ms, others_ms] = [all, others]
                    .map(|histogram| [50, 90, 99].map(|percent| histogram.find_bound_ms(percent)));
                return Tail { relays, all_ms, others_ms };
            };
            relays.push(relay);
        }
    }

    /// Returns the samples that involve none of `excluded_relays`, together and by relay.
    fn group_samples(&self, excluded_relays: &[usize]) -> (Histogram, BTreeMap<usize, Histogram>) {
        let (mut overall, mut by_relay) = (Histogram::default(), BTreeMap::<_, Histogram>::new());
        for (&(homes, bucket), count) in &self.0 {
            if homes.iter().any(|home| excluded_relays.contains(home)) {
                continue;
            }
            *overall.0.entry(bucket).or_default() += count;
            for &home in &homes[usize::from(homes[0] == homes[1])..] {
                *by_relay.entry(home).or_default().0.entry(bucket).or_default() += count;
            }
        }
        (overall, by_relay)
    }
}

impl Histogram {
    fn count_from(&self, first_bucket: u16) -> u64 {
        self.0.range(first_bucket..).map(|(_, count)| count).sum()
    }

    /// Returns the bucket with the nearest rank of `percent`, or 0 without samples.
    fn find_bucket(&self, percent: u64) -> u16 {
        let mut remaining = (self.count_from(0) * percent).div_ceil(100);
        let bucket = self.0.iter().find(|&(_, &count)| {
            remaining = remaining.saturating_sub(count);
            remaining == 0
        });
        bucket.map_or(0, |(&bucket, _)| bucket)
    }

    fn find_bound_ms(&self, percent: u64) -> f64 {
        MIN_BOUND_MS * BUCKET_RATIO.powi(self.find_bucket(percent).into())
    }
}

impl Display for Tail {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [all, others] =
            [self.all_ms, self.others_ms].map(|values| values.map(format_value).join(" / "));
        write!(formatter, "excess latency p50 / p90 / p99: {all} ms; ")?;
        if self.relays.is_empty() {
            return writeln!(formatter, "the slowest 1% concentrate on no relay");
        }
        writeln!(formatter, "without relays {:?}, which cause the tail: {others} ms", self.relays)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_latencies(get_latency_ms: impl Fn([usize; 2], usize) -> f64) -> PathLatencies {
        let mut latencies = PathLatencies::default();
        for index in 0..20 * 20 * 50 {
            let homes = [index % 20, index / 20 % 20];
            latencies.add_sample(homes, get_latency_ms(homes, index / 400));
        }
        latencies
    }

    #[test]
    fn tail_names_the_failed_relays_and_not_their_peers() {
        let latencies = create_latencies(|homes, round| {
            let has_failed = homes.contains(&3) || (homes[1] == 7 && round < 40);
            if has_failed { f64::INFINITY } else { 10.0 }
        });
        let tail = latencies.find_tail();
        assert_eq!(tail.relays, [3, 7]);
        assert_eq!(tail.all_ms[2], f64::INFINITY);
        assert!((10.0..10.5).contains(&tail.others_ms[2]), "{tail:?}");
    }

    #[test]
    fn tail_that_all_relays_share_names_none() {
        let latencies = create_latencies(|_, round| if round < 5 { 900.0 } else { 10.0 });
        assert_eq!(latencies.find_tail().relays, [0; 0]);
    }
}
