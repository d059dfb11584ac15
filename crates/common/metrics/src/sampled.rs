//! Metrics whose value is computed at each scrape.

use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

/// Registers a gauge whose value `get_value` returns at each scrape. It must not block.
pub fn register_gauge_fn(
    registry: &mut Registry,
    name: &str,
    help: &str,
    get_value: impl Fn() -> f64 + Send + Sync + 'static,
) {
    registry.register(name, help, SampledMetric { metric_type: MetricType::Gauge, get_value });
}

/// Like [`register_gauge_fn`], for a value that never falls. `name` gets the suffix `_total`.
pub fn register_counter_fn(
    registry: &mut Registry,
    name: &str,
    help: &str,
    get_value: impl Fn() -> f64 + Send + Sync + 'static,
) {
    registry.register(name, help, SampledMetric { metric_type: MetricType::Counter, get_value });
}

struct SampledMetric<F> {
    metric_type: MetricType,
    get_value: F,
}

impl<F: Fn() -> f64> EncodeMetric for SampledMetric<F> {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        let value = (self.get_value)();
        match self.metric_type {
            MetricType::Counter => ConstCounter::new(value).encode(encoder),
            _ => ConstGauge::new(value).encode(encoder),
        }
    }

    fn metric_type(&self) -> MetricType {
        self.metric_type
    }
}

impl<F> fmt::Debug for SampledMetric<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SampledMetric({:?})", self.metric_type)
    }
}
