//! The increase of a node's Prometheus counters across failed scrapes and restarts.

use std::collections::BTreeMap;

use crate::latency_phases::PHASE_METRIC;

/// The counters of one node.
#[derive(Default)]
pub struct Counters {
    /// By series, the increase since the node's first answer.
    pub increases: BTreeMap<String, f64>,
    last_values: BTreeMap<String, f64>,
    /// Whether the node has answered, after which a new series is known to have started at 0.
    has_baseline: bool,
    /// The time and the increases of the first call to `compute_rates`.
    rate_origin: Option<(f64, BTreeMap<String, f64>)>,
}

impl Counters {
    /// Adds the counters among `values`, which lack the node's own series unless it `has_answered`.
    pub fn add_sample(&mut self, values: &BTreeMap<String, f64>, has_answered: bool) {
        let is_counter = |name: &str| name.contains("_total") || name.starts_with(PHASE_METRIC);
        for (name, &value) in values.iter().filter(|(name, _)| is_counter(name)) {
            let initial = if self.has_baseline { 0.0 } else { value };
            let last_value = self.last_values.insert(name.clone(), value).unwrap_or(initial);
            // A counter that fell was reset by a restart.
            *self.increases.entry(name.clone()).or_default() +=
                if value >= last_value { value - last_value } else { value };
        }
        self.has_baseline |= has_answered;
    }

    /// Returns the increase per second of each counter since the first call.
    pub fn compute_rates(&mut self, time_s: f64) -> BTreeMap<String, f64> {
        let (start_s, initial) =
            self.rate_origin.get_or_insert_with(|| (time_s, self.increases.clone()));
        let compute_rate = |(name, increase): (&String, &f64)| {
            (name.clone(), (increase - initial.get(name).unwrap_or(&0.0)) / (time_s - *start_s))
        };
        let counters = self.increases.iter().filter(|(name, _)| name.ends_with("_total"));
        counters.filter(|_| time_s > *start_s).map(compute_rate).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increase_excludes_the_setup_and_includes_new_series_and_restarts() {
        for (samples, expected) in [
            ([(None, false), (Some(1000.0), true), (Some(1005.0), true)], 5.0),
            ([(None, true), (Some(2.0), true), (Some(5.0), true)], 5.0),
            ([(Some(1000.0), true), (Some(1005.0), true), (Some(2.0), true)], 7.0),
        ] {
            let mut counters = Counters::default();
            for (value, has_answered) in samples {
                let values = BTreeMap::from_iter(value.map(|value| ("a_total".to_owned(), value)));
                counters.add_sample(&values, has_answered);
            }
            assert_eq!(counters.increases["a_total"], expected, "{samples:?}");
        }
    }
}
