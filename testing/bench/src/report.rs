//! The verdict and the figures of one run, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::breakdown::{Breakdown, Row};
use crate::check::{CriterionResult, Findings, Interruption, Invariant, Violations};
use crate::cli::RunArguments;
use crate::coordinator::{CpuSteal, FaultReport, NodeReport};
use crate::distribution::Summary;
use crate::phases::ShardResult;
use crate::workload::{FaultKind, Metric, Workload};

const MIB: f64 = 1024.0 * 1024.0;
const MAX_PRINTED_INTERRUPTIONS: usize = 10;

/// What the coordinator has collected at the end of a run. [`Report`] describes the fields.
#[derive(Default)]
pub struct RunResults {
    pub schedule_hash: String,
    pub start_unix_time_ms: u64,
    pub drain_time_s: f64,
    pub is_drained: bool,
    pub node_error: Option<String>,
    pub cpu_steal: CpuSteal,
    pub faults: Vec<FaultReport>,
    pub nodes: Vec<NodeReport>,
    pub shards: Vec<ShardResult>,
    pub steps: Vec<Row>,
}

/// The outcome of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// All invariants and criteria hold.
    Pass,
    /// An invariant or a criterion does not hold, or a node failed.
    Fail,
    /// The driver fell behind its schedule, so the criteria say nothing.
    Invalid,
    /// A fault or an operation could not be applied.
    Incomplete,
}

/// The report of one run. Rates and metrics cover the load phase after the warmup.
#[derive(Serialize)]
pub struct Report {
    pub workload: String,
    pub rate_multiplier: f64,
    pub schedule_hash: String,
    /// The start of the load phase.
    pub start_unix_time_ms: u64,
    pub verdict: Verdict,
    pub violations: Violations,
    /// The faults and operations that could not be applied.
    pub unapplied: Vec<String>,
    /// A node that exceeded its memory limit or exited without a fault.
    pub node_error: Option<String>,
    pub criteria: Vec<CriterionResult>,
    /// Unique messages that were scheduled in a second and reached their recipient's timeline.
    pub messages_per_second: f64,
    /// The same messages per CPU-second of all relay, mirror and directory processes.
    pub messages_per_cpu_second: f64,
    pub relay_core_usage: f64,
    pub directory_core_usage: f64,
    pub standalone_mirror_core_usage: f64,
    pub shard_core_usages: Vec<f64>,
    /// On the coordinator's machine.
    pub cpu_steal: CpuSteal,
    pub scheduling_lag_ms: Summary,
    pub max_scheduling_lag_ms: u32,
    /// The length of the drain phase.
    pub drain_time_s: f64,
    /// Whether the drain phase ended with nothing pending.
    pub is_drained: bool,
    /// The operations that the checker has seen, in all phases.
    pub counts: BTreeMap<String, u64>,
    pub metrics: BTreeMap<Metric, Summary>,
    pub faults: Vec<FaultReport>,
    pub interruptions: Vec<Interruption>,
    pub breakdown: Breakdown,
    pub seconds: Vec<SecondReport>,
    pub nodes: Vec<NodeReport>,
}

/// What clients observed in one second.
#[derive(Serialize)]
pub struct SecondReport {
    time_s: i64,
    scheduled_count: u64,
    saved_count: u64,
    receipt_count: u64,
    delivery_delay_ms: Summary,
}

impl Report {
    /// Merges the results of a run.
    pub fn new(workload: &Workload, arguments: &RunArguments, results: RunResults) -> Self {
        let shard_core_usages = results.shards.iter().map(|shard| shard.core_usage).collect();
        let mut findings = Findings::default();
        results.shards.into_iter().for_each(|shard| findings.merge_from(shard.findings));
        let Findings { violations, counts, failures, mut measurements } = findings;
        for count in results.nodes.iter().filter_map(|node| node.max_redirects_per_move) {
            measurements.add_node_sample(workload, Metric::RedirectsPerMove, count as f64);
        }
        let failed_operations =
            failures.iter().map(|(description, count)| format!("{description} ({count} times)"));
        let failed_faults = results
            .faults
            .iter()
            .filter_map(|fault| Some(format!("fault {:?}: {}", fault.name, fault.error.as_ref()?)));
        let window_s = workload.duration_s - workload.warmup_s;
        let sum_cpu_time_s = |is_selected: fn(&&NodeReport) -> bool| {
            results.nodes.iter().filter(is_selected).fold(0.0, |sum, node| sum + node.cpu_time_s)
        };
        let seconds = measurements.seconds.iter().map(|(&time_s, second)| SecondReport {
            time_s,
            scheduled_count: second.scheduled_count,
            saved_count: second.saved_count,
            receipt_count: second.receipt_count,
            delivery_delay_ms: second.delivery_delay_ms.to_summary(),
        });
        let report = Self {
            workload: workload.name.clone(),
            rate_multiplier: arguments.workload.rate_multiplier,
            max_scheduling_lag_ms: arguments.max_scheduling_lag_ms,
            schedule_hash: results.schedule_hash,
            start_unix_time_ms: results.start_unix_time_ms,
            verdict: Verdict::Fail,
            violations,
            unapplied: failed_operations.chain(failed_faults).collect(),
            node_error: results.node_error,
            criteria: measurements.evaluate_criteria(workload),
            messages_per_second: measurements.appended_count as f64 / window_s,
            messages_per_cpu_second: measurements.appended_count as f64 / sum_cpu_time_s(|_| true),
            relay_core_usage: sum_cpu_time_s(|node| node.relay.is_some()) / window_s,
            directory_core_usage: sum_cpu_time_s(|node| {
                node.relay.is_none() && !node.is_standalone_mirror
            }) / window_s,
            standalone_mirror_core_usage: sum_cpu_time_s(|node| node.is_standalone_mirror)
                / window_s,
            shard_core_usages,
            cpu_steal: results.cpu_steal,
            scheduling_lag_ms: measurements.scheduling_lag_ms.to_summary(),
            drain_time_s: results.drain_time_s,
            is_drained: results.is_drained,
            counts,
            metrics: measurements
                .metrics
                .iter()
                .map(|(&metric, samples)| (metric, samples.to_summary()))
                .collect(),
            interruptions: measurements.delivery_intervals.list_interruptions(),
            breakdown: Breakdown::new(results.steps, &results.nodes, &measurements.path_latencies),
            seconds: seconds.collect(),
            faults: results.faults,
            nodes: results.nodes,
        };
        Self { verdict: report.compute_verdict(), ..report }
    }

    /// Returns the summary of `metric`, which is all zeros without samples.
    pub fn get_metric(&self, metric: Metric) -> Summary {
        self.metrics.get(&metric).copied().unwrap_or_default()
    }

    /// Returns the highest peak resident memory of a relay node, in MiB.
    pub fn get_peak_resident_mib(&self) -> f64 {
        self.get_relay_peaks_mib().last().copied().unwrap_or_default()
    }

    /// Returns whether the run failed in a way that overload does not explain. Overload can leave
    /// operations unfinished and messages unresolved, but only if the drain times out.
    pub fn has_defect(&self) -> bool {
        let is_unfinished = |invariant| {
            !self.is_drained && matches!(invariant, Invariant::Completion | Invariant::Resolution)
        };
        self.violations.0.keys().any(|&invariant| !is_unfinished(invariant))
            || self.node_error.is_some()
            || self.faults.iter().any(|fault| fault.error.is_some())
    }

    fn get_relay_peaks_mib(&self) -> Vec<f64> {
        let relay_nodes = self.nodes.iter().filter(|node| node.relay.is_some());
        let mut peaks: Vec<_> =
            relay_nodes.map(|node| node.peak_resident_bytes as f64 / MIB).collect();
        peaks.sort_by(f64::total_cmp);
        peaks
    }

    fn compute_verdict(&self) -> Verdict {
        if !self.violations.0.is_empty() || self.node_error.is_some() {
            Verdict::Fail
        } else if !self.unapplied.is_empty() {
            Verdict::Incomplete
        } else if self.scheduling_lag_ms.p99 > f64::from(self.max_scheduling_lag_ms) {
            Verdict::Invalid
        } else if self.criteria.iter().all(|criterion| criterion.holds) {
            Verdict::Pass
        } else {
            Verdict::Fail
        }
    }

    /// Writes when each decommissioned relay reached its final number of accounts.
    fn format_decommissions(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for fault in self.faults.iter().filter(|fault| fault.kind == FaultKind::Decommission) {
            let Some(start_s) = fault.applied_at_s else { continue };
            let is_affected =
                |node: &&NodeReport| node.relay.is_some_and(|relay| fault.relays.contains(&relay));
            for node in self.nodes.iter().filter(is_affected) {
                let counts = node.samples.iter().filter(|sample| sample.time_s >= start_s);
                let mut counts: Vec<_> = counts
                    .filter_map(|sample| Some((sample.account_count?, sample.time_s - start_s)))
                    .collect();
                counts.dedup_by_key(|(account_count, _)| *account_count);
                if let Some((account_count, time_s)) = counts.last() {
                    writeln!(
                        formatter,
                        "decommission of {}: {account_count} accounts remain after {time_s:.0} s",
                        node.name
                    )?;
                }
            }
        }
        Ok(())
    }

    fn format_findings(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let counts: Vec<_> = self
            .counts
            .iter()
            .map(|(name, count)| format!("{count} {}", name.replace('_', " ")))
            .collect();
        writeln!(formatter, "checked: {}, {} faults", counts.join(", "), self.faults.len())?;
        for (&invariant, violation) in &self.violations.0 {
            writeln!(formatter, "invariant {invariant} VIOLATED {} times:", violation.count)?;
            violation.examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        if self.violations.0.is_empty() {
            writeln!(formatter, "invariants: no violation")?;
        }
        self.node_error
            .iter()
            .try_for_each(|error| writeln!(formatter, "node failure: {error}"))?;
        self.unapplied
            .iter()
            .try_for_each(|description| writeln!(formatter, "not applied: {description}"))?;
        for CriterionResult { name, metric, statistic, value, maximum, sample_count, holds } in
            &self.criteria
        {
            let outcome = if *holds { "holds" } else { "FAILS" };
            writeln!(
                formatter,
                "criterion {name:?} {outcome}: {statistic} of {metric} is {value:.1}, maximum {maximum} ({sample_count} samples)"
            )?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "workload {:?}, rate multiplier {:.3}, schedule {:.16}",
            self.workload, self.rate_multiplier, self.schedule_hash
        )?;
        write!(formatter, "{}", self.breakdown)?;
        self.format_findings(formatter)?;
        self.format_decommissions(formatter)?;
        for Interruption { start_s, resumption_p50_s, resumption_p99_s } in
            self.interruptions.iter().take(MAX_PRINTED_INTERRUPTIONS)
        {
            writeln!(
                formatter,
                "interruption at {start_s:.1} s: resumption p50 {resumption_p50_s:.2} s, p99 {resumption_p99_s:.2} s"
            )?;
        }
        let drain_outcome = if self.is_drained { "" } else { " (timed out)" };
        writeln!(
            formatter,
            "drain: {:.1} s{drain_outcome}; scheduling lag p99: {:.2} ms",
            self.drain_time_s, self.scheduling_lag_ms.p99
        )?;
        let driver_core_usage: f64 = self.shard_core_usages.iter().sum();
        writeln!(
            formatter,
            "cores: relays {:.2}, standalone mirrors {:.2}, directory {:.2}, driver {driver_core_usage:.2}",
            self.relay_core_usage, self.standalone_mirror_core_usage, self.directory_core_usage
        )?;
        let switch_counts =
            self.nodes.iter().filter_map(|node| node.counters.get("vireo_mirror_switches_total"));
        if let Some(switch_count) = switch_counts.copied().reduce(|sum, count| sum + count) {
            writeln!(formatter, "mirror switches: {switch_count}")?;
        }
        let CpuSteal { mean, worst_second } = self.cpu_steal;
        writeln!(
            formatter,
            "CPU steal: {:.1}%, worst second {:.1}%",
            mean * 100.0,
            worst_second * 100.0
        )?;
        let peaks = self.get_relay_peaks_mib();
        writeln!(
            formatter,
            "peak resident memory: largest relay {:.0} MiB, median relay {:.0} MiB",
            self.get_peak_resident_mib(),
            peaks[peaks.len() / 2]
        )?;
        let sampled = self.nodes.iter().filter(|node| node.latency_phases.count_samples() > 0);
        if let Some(node) = sampled.max_by_key(|node| node.latency_phases.count_samples()) {
            write!(formatter, "latency within {}:\n{}", node.name, node.latency_phases)?;
        }
        let Summary { p50, p99, max, .. } = self.get_metric(Metric::DeliveryDelayMs);
        writeln!(formatter, "delivery delay: p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.0} ms")?;
        writeln!(
            formatter,
            "{}: {:.0} messages/s, {:.0} messages/CPU-second",
            self.verdict, self.messages_per_second, self.messages_per_cpu_second
        )
    }
}

/// The `--report` file, which is created before the run so that a wrong path fails at once.
pub struct ReportFile(Option<File>);

impl ReportFile {
    /// Creates the file at `path`, if one is given.
    pub fn create(path: Option<&Path>) -> Result<Self> {
        path.map(create_file).transpose().map(Self)
    }

    /// Writes `report` to the file as JSON and to stdout as text.
    pub fn publish_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        if let Some(mut file) = self.0 {
            writeln!(file, "{}", serde_json::to_string_pretty(report)?)
                .context("cannot write the report")?;
        }
        Ok(write!(std::io::stdout(), "{report}")?)
    }
}

/// Creates an output file.
pub fn create_file(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}
