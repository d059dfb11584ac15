//! A mergeable distribution of non-negative samples, some of which may be infinite.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::workload::Statistic;

/// Values are stored in thousandths of their unit, to three significant digits.
const SCALE: f64 = 1000.0;
const SIGNIFICANT_DIGITS: u8 = 3;

/// Samples of one metric.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Distribution {
    finite: FiniteSamples,
    finite_sum: f64,
    infinite_count: u64,
}

impl Distribution {
    /// Adds a sample. A negative value counts as 0.
    pub fn add_sample(&mut self, value: f64) {
        if value.is_finite() {
            self.finite.add_samples((value * SCALE).round() as u64, 1);
            self.finite_sum += value.max(0.0);
        } else {
            self.infinite_count += 1;
        }
    }

    /// Adds all samples of `other`.
    pub fn merge_from(&mut self, other: &Self) {
        self.finite.0 += &other.finite.0;
        self.finite_sum += other.finite_sum;
        self.infinite_count += other.infinite_count;
    }

    /// Returns the number of samples.
    pub fn count_samples(&self) -> u64 {
        self.finite.0.len() + self.infinite_count
    }

    /// Returns the nearest rank (from 1) of an order statistic, or `None` for the sum.
    pub fn get_rank(&self, statistic: Statistic) -> Option<u64> {
        let percent = match statistic {
            Statistic::P50 => 50,
            Statistic::P90 => 90,
            Statistic::P99 => 99,
            Statistic::Max => 100,
            Statistic::Sum => return None,
        };
        Some((self.count_samples() * percent).div_ceil(100))
    }

    /// Returns `statistic`, which is 0 without samples.
    pub fn compute_statistic(&self, statistic: Statistic) -> f64 {
        match self.get_rank(statistic) {
            None if self.infinite_count == 0 => self.finite_sum,
            Some(0) => 0.0,
            Some(rank) if rank <= self.finite.0.len() => {
                let quantile = (rank as f64 - 0.5) / self.finite.0.len() as f64;
                self.finite.0.value_at_quantile(quantile) as f64 / SCALE
            }
            _ => f64::INFINITY,
        }
    }

    /// Returns the figures for a report.
    pub fn to_summary(&self) -> Summary {
        let [p50, p90, p99, max] = [Statistic::P50, Statistic::P90, Statistic::P99, Statistic::Max]
            .map(|statistic| self.compute_statistic(statistic));
        Summary { sample_count: self.count_samples(), p50, p90, p99, max }
    }
}

/// Order statistics of a [`Distribution`]. An infinite value is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub sample_count: u64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

/// Serialized as (value, count) pairs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
struct FiniteSamples(Histogram<u64>);

impl FiniteSamples {
    fn add_samples(&mut self, value: u64, count: u64) {
        self.0.record_n(value, count).expect("an auto-resizing histogram accepts every value");
    }
}

impl Default for FiniteSamples {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("SIGNIFICANT_DIGITS is at most 5"))
    }
}

impl From<Vec<(u64, u64)>> for FiniteSamples {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut samples = Self::default();
        pairs.into_iter().rev().for_each(|(value, count)| samples.add_samples(value, count));
        samples
    }
}

impl From<FiniteSamples> for Vec<(u64, u64)> {
    fn from(samples: FiniteSamples) -> Self {
        samples
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_distribution_uses_nearest_rank() {
        let (mut first, mut second) = (Distribution::default(), Distribution::default());
        (1..=60).for_each(|value| first.add_sample(f64::from(value) / 100.0));
        (61..=99).for_each(|value| second.add_sample(f64::from(value) / 100.0));
        second.add_sample(f64::INFINITY);
        first.merge_from(&postcard::from_bytes(&postcard::to_stdvec(&second).unwrap()).unwrap());
        let expected =
            Summary { sample_count: 100, p50: 0.5, p90: 0.9, p99: 0.99, max: f64::INFINITY };
        assert_eq!(first.to_summary(), expected);
        assert_eq!(first.compute_statistic(Statistic::Sum), f64::INFINITY);
    }
}
