//! Divides the latency within a relay into phases, from the increase of its histograms.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;

/// The prefix of the histograms' series.
pub const PHASE_METRIC: &str = "vireo_phase_duration_seconds";

/// The phases that have samples, in the order in which a message passes them.
#[derive(Debug, Default, Serialize)]
pub struct LatencyPhases(Vec<PhaseSummary>);

/// The quantiles are interpolated within buckets whose bounds differ by a factor of 2.
#[derive(Debug, PartialEq, Serialize)]
struct PhaseSummary {
    path: &'static str,
    phase: &'static str,
    sample_count: u64,
    mean_ms: f64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
}

impl LatencyPhases {
    /// Removes the series of the histograms from `counters`, and summarizes them.
    pub fn take_from(counters: &mut BTreeMap<String, f64>) -> Self {
        let series = counters.extract_if(.., |name, _| name.starts_with(PHASE_METRIC)).collect();
        let phases = ["submit", "delivery"].into_iter().flat_map(|path| {
            ["queue", "handle", "commit", "release", "write"].map(|phase| (path, phase))
        });
        Self(phases.filter_map(|(path, phase)| summarize_phase(&series, path, phase)).collect())
    }

    /// Returns the number of samples of all phases.
    pub fn count_samples(&self) -> u64 {
        self.0.iter().map(|phase| phase.sample_count).sum()
    }
}

fn summarize_phase(
    series: &BTreeMap<String, f64>,
    path: &'static str,
    phase: &'static str,
) -> Option<PhaseSummary> {
    let labels = format!("path=\"{path}\",phase=\"{phase}\"");
    let get_value = |suffix| series.get(&format!("{PHASE_METRIC}_{suffix}{{{labels}}}")).copied();
    let sample_count = get_value("count").filter(|&count| count > 0.0)?;
    let parse_bucket = |(name, &count): (&String, &f64)| {
        let bound_s: f64 = name.split_once("le=\"")?.1.split_once('"')?.0.parse().ok()?;
        (name.contains(&labels) && bound_s.is_finite()).then_some((bound_s * 1000.0, count))
    };
    let mut buckets = Vec::from_iter(series.iter().filter_map(parse_bucket));
    buckets.sort_by(|first, second| first.0.total_cmp(&second.0));
    let [p50_ms, p90_ms, p99_ms] =
        [0.5, 0.9, 0.99].map(|quantile| interpolate_rank(&buckets, quantile * sample_count));
    let mean_ms = get_value("sum")? * 1000.0 / sample_count;
    let sample_count = sample_count as u64;
    Some(PhaseSummary { path, phase, sample_count, mean_ms, p50_ms, p90_ms, p99_ms })
}

/// `buckets` has ascending upper bounds with cumulative counts. Beyond them, returns the last bound.
fn interpolate_rank(buckets: &[(f64, f64)], rank: f64) -> f64 {
    let (mut lower_bound, mut lower_count) = (0.0, 0.0);
    for &(bound, count) in buckets {
        if count >= rank {
            let fraction = (rank - lower_count) / (count - lower_count);
            return lower_bound + (bound - lower_bound) * fraction;
        }
        (lower_bound, lower_count) = (bound, count);
    }
    lower_bound
}

impl Display for LatencyPhases {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "  phase              mean ms      p50      p90      p99  samples")?;
        for PhaseSummary { path, phase, sample_count, mean_ms, p50_ms, p90_ms, p99_ms } in &self.0 {
            writeln!(
                formatter,
                "  {path:8} {phase:8} {mean_ms:8.2} {p50_ms:8.2} {p90_ms:8.2} {p99_ms:8.2} {sample_count:8}"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_interpolated_within_the_buckets_of_their_own_phase() {
        let labels = r#"path="submit",phase="commit""#;
        let mut counters = BTreeMap::from([
            ("vireo_commit_groups_total".to_owned(), 7.0),
            (format!("{PHASE_METRIC}_count{{{labels}}}"), 100.0),
            (format!("{PHASE_METRIC}_sum{{{labels}}}"), 0.5),
            (format!(r#"{PHASE_METRIC}_bucket{{le="0.002",{labels}}}"#), 25.0),
            (format!(r#"{PHASE_METRIC}_bucket{{le="0.004",{labels}}}"#), 75.0),
            (format!(r#"{PHASE_METRIC}_bucket{{le="0.008",{labels}}}"#), 95.0),
            (format!(r#"{PHASE_METRIC}_bucket{{le="+Inf",{labels}}}"#), 100.0),
            (format!(r#"{PHASE_METRIC}_count{{path="submit",phase="queue"}}"#), 0.0),
            (format!(r#"{PHASE_METRIC}_bucket{{le="0.003",path="submit",phase="queue"}}"#), 0.0),
        ]);
        let expected = PhaseSummary {
            path: "submit",
            phase: "commit",
            sample_count: 100,
            mean_ms: 5.0,
            p50_ms: 3.0,
            p90_ms: 7.0,
            p99_ms: 8.0,
        };
        assert_eq!(LatencyPhases::take_from(&mut counters).0, [expected]);
        assert_eq!(Vec::from_iter(counters.keys()), ["vireo_commit_groups_total"]);
    }
}
