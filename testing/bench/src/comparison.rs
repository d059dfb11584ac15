//! Alternating runs of one workload on two builds or settings, and their costs per message.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::cli::{CompareArguments, RunArguments};
use crate::coordinator::{
    APPENDED_METRIC, CPU_METRIC, NodeReport, WRITTEN_BYTES_METRIC, run_workload,
};
use crate::report::Report;
use crate::spread::Spread;
use crate::workload::Metric;

/// The runs of both sides.
#[derive(Default, Serialize)]
pub struct ComparisonReport {
    baseline: Vec<Report>,
    candidate: Vec<Report>,
}

/// Runs the baseline and the candidate in turn.
pub async fn compare_builds(arguments: &CompareArguments) -> Result<ComparisonReport> {
    let candidate = &arguments.candidate;
    ensure!(
        candidate.listen.is_none() && candidate.nodes.hosts.is_empty(),
        "--listen and --hosts are not available for a comparison, which starts its own processes"
    );
    let mut baseline = RunArguments {
        disable_mirrors: candidate.disable_mirrors || arguments.disable_baseline_mirrors,
        ..candidate.clone()
    };
    if let Some(path) = &arguments.baseline_binary {
        baseline.nodes.vireo_binary = Some(path.clone());
    }
    let mut report = ComparisonReport::default();
    for _ in 0..arguments.run_count.get() {
        for (side, runs) in [(&baseline, &mut report.baseline), (candidate, &mut report.candidate)]
        {
            let run = run_workload(side, None).await?;
            eprintln!("{run}");
            runs.push(run);
        }
    }
    Ok(report)
}

impl ComparisonReport {
    /// Returns whether any run failed in a way that overload does not explain.
    pub fn has_defect(&self) -> bool {
        self.baseline.iter().chain(&self.candidate).any(Report::has_defect)
    }
}

impl Display for ComparisonReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let sides = [&self.baseline, &self.candidate];
        let mut write_row = |name: &str, [baseline, candidate]: [String; 2], ratio: &str| {
            writeln!(formatter, "{name:<34}{baseline:>28}{candidate:>28}{ratio:>7}")
        };
        write_row("median (range)", ["baseline", "candidate"].map(String::from), "ratio")?;
        for (name, precision, get_value) in FIGURES {
            let spreads = sides.map(|runs| Spread::from_values(runs.iter().map(get_value)));
            let ratio =
                Some(spreads[1].median / spreads[0].median).filter(|ratio| ratio.is_finite());
            let ratio = ratio.map(|ratio| format!("{ratio:.2}")).unwrap_or_default();
            write_row(name, spreads.map(|spread| format!("{spread:.precision$}")), &ratio)?;
        }
        let verdicts = sides
            .map(|runs| Vec::from_iter(runs.iter().map(|run| run.verdict.to_string())).join(" "));
        write_row("verdicts", verdicts, "")
    }
}

/// Returns the counter `name` of the nodes that `is_selected`, for each message that the nodes with
/// `is_recipient` appended.
fn compute_cost(
    run: &Report,
    name: &str,
    is_selected: NodeFilter,
    is_recipient: NodeFilter,
) -> f64 {
    let sum_counter = |name: &str, filter: NodeFilter| {
        let nodes = run.nodes.iter().filter(|node| filter(node));
        nodes.filter_map(|node| node.counters.get(name)).fold(0.0, |sum, value| sum + value)
    };
    sum_counter(name, is_selected) / sum_counter(APPENDED_METRIC, is_recipient)
}

type NodeFilter = fn(&NodeReport) -> bool;
const ALL_NODES: NodeFilter = |_| true;
const FIRST_RELAY: NodeFilter = |node| node.relay == Some(0);
const STANDALONE_MIRRORS: NodeFilter = |node| node.is_standalone_mirror;

/// A name, the number of decimals, and the value in one run.
type Figure = (&'static str, usize, fn(&Report) -> f64);
const FIGURES: [Figure; 15] = [
    ("messages/s", 0, |run| run.messages_per_second),
    ("delivery delay p50, ms", 1, |run| run.get_metric(Metric::DeliveryDelayMs).p50),
    ("delivery delay p99, ms", 1, |run| run.get_metric(Metric::DeliveryDelayMs).p99),
    ("all nodes: CPU-µs", 1, |run| 1e6 / run.messages_per_cpu_second),
    ("all nodes: disk bytes", 0, |run| {
        compute_cost(run, WRITTEN_BYTES_METRIC, ALL_NODES, ALL_NODES)
    }),
    ("relays: log syncs", 3, |run| {
        compute_cost(run, "vireo_commit_groups_total", ALL_NODES, ALL_NODES)
    }),
    ("mirrors: log syncs", 3, |run| {
        compute_cost(run, "vireo_mirror_host_syncs_total", ALL_NODES, ALL_NODES)
    }),
    ("relay 0: CPU-µs", 1, |run| 1e6 * compute_cost(run, CPU_METRIC, FIRST_RELAY, FIRST_RELAY)),
    ("relay 0: disk bytes", 0, |run| {
        compute_cost(run, WRITTEN_BYTES_METRIC, FIRST_RELAY, FIRST_RELAY)
    }),
    ("relay 0: log bytes", 0, |run| {
        compute_cost(run, "vireo_commit_bytes_total", FIRST_RELAY, FIRST_RELAY)
    }),
    ("relay 0: bytes of parts", 0, |run| {
        compute_cost(run, "vireo_mirror_checkpoint_bytes_total", FIRST_RELAY, FIRST_RELAY)
    }),
    ("standalone mirrors: CPU-µs", 1, |run| {
        1e6 * compute_cost(run, CPU_METRIC, STANDALONE_MIRRORS, FIRST_RELAY)
    }),
    ("standalone mirrors: disk bytes", 0, |run| {
        compute_cost(run, WRITTEN_BYTES_METRIC, STANDALONE_MIRRORS, FIRST_RELAY)
    }),
    ("standalone mirrors: peak MiB", 0, |run| {
        let mirrors = run.nodes.iter().filter(|node| node.is_standalone_mirror);
        mirrors.map(|node| node.peak_resident_bytes >> 20).max().unwrap_or(0) as f64
    }),
    ("largest relay: peak MiB", 0, Report::get_peak_resident_mib),
];
