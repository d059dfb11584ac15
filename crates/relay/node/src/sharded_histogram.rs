//! A histogram that every message updates. All loops release their outputs at the same moment, so
//! they would contend for the one lock of an ordinary histogram.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use vireo_core::SLOT_COUNT;

use crate::event_loop::get_current_index;

#[derive(Clone, Debug)]
pub(crate) struct ShardedHistogram {
    upper_bounds: Arc<[f64]>,
    /// One for each possible loop.
    shards: Arc<[Shard; SLOT_COUNT]>,
}

/// The sum of the values, and the count of each bucket.
#[derive(Debug, Default)]
#[repr(align(128))]
struct Shard(Mutex<(f64, [u64; MAX_BUCKET_COUNT])>);

impl ShardedHistogram {
    pub fn new(upper_bounds: impl Iterator<Item = f64>) -> Self {
        // The encoder writes this bound as `+Inf`.
        let upper_bounds: Arc<[f64]> = upper_bounds.chain([f64::MAX]).collect();
        assert!(upper_bounds.len() <= MAX_BUCKET_COUNT, "{upper_bounds:?} has too many buckets");
        Self { upper_bounds, shards: Arc::default() }
    }

    /// `value` must be finite.
    pub fn observe(&self, value: f64) {
        let index = self.upper_bounds.partition_point(|&bound| bound < value);
        let (sum, counts) = &mut *self.shards[get_current_index().unwrap_or_default()].0.lock();
        *sum += value;
        counts[index] += 1;
    }
}

impl EncodeMetric for ShardedHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let mut buckets = Vec::from_iter(self.upper_bounds.iter().map(|&bound| (bound, 0)));
        let mut total = 0.0;
        for shard in &*self.shards {
            let (sum, counts) = *shard.0.lock();
            total += sum;
            buckets.iter_mut().zip(counts).for_each(|(bucket, count)| bucket.1 += count);
        }
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(total, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

const MAX_BUCKET_COUNT: usize = 24;

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::histogram::Histogram;
    use prometheus_client::registry::Metric;
    use vireo_metrics::{Registry, encode_metrics};

    use super::*;

    fn encode_metric(metric: impl Metric) -> String {
        let mut registry = Registry::default();
        registry.register("duration_seconds", "", metric);
        encode_metrics(&registry)
    }

    #[test]
    fn text_equals_that_of_an_ordinary_histogram() {
        let bounds = [1.0, 2.0, 4.0];
        let (sharded, ordinary) =
            (ShardedHistogram::new(bounds.into_iter()), Histogram::new(bounds));
        for (index, value) in [0.0, 1.0, 1.5, 4.0, 9.0].into_iter().enumerate() {
            ordinary.observe(value);
            sharded.observe(value);
            std::mem::swap(
                &mut *sharded.shards[0].0.lock(),
                &mut *sharded.shards[index + 1].0.lock(),
            );
        }
        assert_eq!(encode_metric(sharded), encode_metric(ordinary));
    }
}
