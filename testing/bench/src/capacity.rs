//! The search for the highest rate multiplier at which a workload passes.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::cli::RunArguments;
use crate::coordinator::run_workload;
use crate::report::{Report, Verdict};
use crate::spread::Spread;
use crate::workload::Metric;

/// The search ends when a failing multiplier is within this factor of a passing one.
const RESOLUTION: f64 = 1.05;
/// The step while only one side of the capacity is known.
const EXPANSION_FACTOR: f64 = 1.45;
/// The search stops this far below its first multiplier.
const MIN_RELATIVE_MULTIPLIER: f64 = 0.02;

/// The result of a search and all its runs.
#[derive(Serialize)]
pub struct CapacityReport {
    /// `None` if no multiplier passed, or a run failed for another reason than its rate.
    pub capacity: Option<Capacity>,
    runs: Vec<Report>,
}

/// The figures of the runs at the highest passing multiplier.
#[derive(Serialize)]
pub struct Capacity {
    rate_multiplier: f64,
    /// Whether the run that bounds the result from above was invalid, and so says nothing of the relays.
    is_limited_by_driver: bool,
    messages_per_second: Spread,
    messages_per_cpu_second: Spread,
    delivery_delay_p50_ms: Spread,
    delivery_delay_p99_ms: Spread,
    peak_resident_mib: Spread,
}

/// Runs the workload at different multipliers until `run_count` runs pass within 5% of a failure.
pub async fn find_capacity(
    mut arguments: RunArguments,
    run_count: usize,
) -> Result<CapacityReport> {
    ensure!(
        arguments.listen.is_none(),
        "--listen is not available for a capacity search, which starts its own shards"
    );
    let streams = arguments.workload.load_workload()?.streams;
    ensure!(
        streams
            .iter()
            .any(|stream| stream.scalable && stream.rate_profile.iter().any(|step| step.1 > 0.0)),
        "the workload has no scalable stream with a positive rate"
    );
    let (mut runs, mut outcomes) = (Vec::new(), Vec::new());
    let capacity = loop {
        let report = run_workload(&arguments, None).await?;
        println!("{report}");
        outcomes.push((report.rate_multiplier, report.verdict == Verdict::Pass));
        let step =
            if report.has_defect() { Step::Abandon } else { choose_step(&outcomes, run_count) };
        runs.push(report);
        match step {
            Step::Run(multiplier) => arguments.workload.rate_multiplier = multiplier,
            Step::Accept(multiplier) => break Some(summarize_runs(&runs, multiplier)),
            Step::Abandon => break None,
        }
    };
    Ok(CapacityReport { capacity, runs })
}

#[derive(Debug, PartialEq)]
enum Step {
    Run(f64),
    Accept(f64),
    Abandon,
}

/// Chooses the next step from the (multiplier, passed) pairs so far. One failure disqualifies its
/// multiplier and all higher ones, even if they have also passed.
fn choose_step(outcomes: &[(f64, bool)], run_count: usize) -> Step {
    let filter_multipliers = |passed| {
        outcomes.iter().filter(move |outcome| outcome.1 == passed).map(|outcome| outcome.0)
    };
    let lowest_failure = filter_multipliers(false).reduce(f64::min);
    let passes = filter_multipliers(true)
        .filter(|&pass| lowest_failure.is_none_or(|failure| pass < failure));
    match (passes.clone().reduce(f64::max), lowest_failure) {
        (Some(pass), None) => Step::Run(pass * EXPANSION_FACTOR),
        (Some(pass), Some(failure)) if failure / pass > RESOLUTION => {
            Step::Run((pass * failure).sqrt())
        }
        (Some(pass), Some(_)) if passes.filter(|&other| other == pass).count() < run_count => {
            Step::Run(pass)
        }
        (Some(pass), Some(_)) => Step::Accept(pass),
        (None, Some(failure)) if failure > outcomes[0].0 * MIN_RELATIVE_MULTIPLIER => {
            Step::Run(failure / EXPANSION_FACTOR)
        }
        (None, _) => Step::Abandon,
    }
}

fn summarize_runs(runs: &[Report], rate_multiplier: f64) -> Capacity {
    let compute_spread = |get_value: fn(&Report) -> f64| {
        let runs = runs.iter().filter(|run| run.rate_multiplier == rate_multiplier);
        Spread::from_values(runs.map(get_value))
    };
    let failures = runs.iter().filter(|run| run.verdict != Verdict::Pass);
    let lowest_failure =
        failures.min_by(|first, second| first.rate_multiplier.total_cmp(&second.rate_multiplier));
    Capacity {
        rate_multiplier,
        is_limited_by_driver: lowest_failure.is_some_and(|run| run.verdict == Verdict::Invalid),
        messages_per_second: compute_spread(|run| run.messages_per_second),
        messages_per_cpu_second: compute_spread(|run| run.messages_per_cpu_second),
        delivery_delay_p50_ms: compute_spread(|run| run.get_metric(Metric::DeliveryDelayMs).p50),
        delivery_delay_p99_ms: compute_spread(|run| run.get_metric(Metric::DeliveryDelayMs).p99),
        peak_resident_mib: compute_spread(Report::get_peak_resident_mib),
    }
}

impl Display for CapacityReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for run in &self.runs {
            let p99 = run.get_metric(Metric::DeliveryDelayMs).p99;
            writeln!(
                formatter,
                "rate multiplier {:.3}: {}, p99 {p99:.1} ms",
                run.rate_multiplier, run.verdict
            )?;
        }
        let Some(capacity) = &self.capacity else {
            return writeln!(formatter, "no capacity found: see the last run");
        };
        if capacity.is_limited_by_driver {
            writeln!(
                formatter,
                "lower bound only: at the next multiplier the driver's scheduling lag made the run invalid"
            )?;
        }
        writeln!(
            formatter,
            "peak resident memory: largest relay {:.0} MiB",
            capacity.peak_resident_mib
        )?;
        writeln!(
            formatter,
            "delivery delay: p50 {:.2} ms, p99 {:.2} ms",
            capacity.delivery_delay_p50_ms, capacity.delivery_delay_p99_ms
        )?;
        writeln!(
            formatter,
            "capacity: rate multiplier {:.3}, {:.0} messages/s, {:.0} messages/CPU-second",
            capacity.rate_multiplier,
            capacity.messages_per_second,
            capacity.messages_per_cpu_second
        )
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::cli::Command;
    use crate::report::RunResults;
    use crate::workload::Workload;
    use crate::workload::tests::SMOKE_WORKLOAD;

    fn create_report(rate_multiplier: f64, verdict: Verdict) -> Report {
        let Command::Run { arguments, .. } = Command::parse_from(["vireo-bench", "run", "smoke"])
        else {
            panic!("expected the run command")
        };
        let workload = Workload::parse(SMOKE_WORKLOAD, 1.0).unwrap();
        Report {
            rate_multiplier,
            verdict,
            ..Report::new(&workload, &arguments, RunResults::default())
        }
    }

    #[test]
    fn node_failure_ends_the_search_and_a_failed_criterion_does_not() {
        let report = create_report(1.0, Verdict::Fail);
        assert!(!report.has_defect());
        assert!(Report::has_defect(&Report {
            node_error: Some("relay-0-0 exited".into()),
            ..report
        }));
    }

    #[test]
    fn result_below_an_invalid_run_is_limited_by_the_driver() {
        for (verdict, expected) in [(Verdict::Invalid, true), (Verdict::Fail, false)] {
            let runs = [(1.0, Verdict::Pass), (1.45, Verdict::Invalid), (1.04, verdict)]
                .map(|(rate_multiplier, verdict)| create_report(rate_multiplier, verdict));
            assert_eq!(summarize_runs(&runs, 1.0).is_limited_by_driver, expected);
        }
    }

    fn run_search(capacity: f64) -> (Step, Vec<(f64, bool)>) {
        let (mut step, mut outcomes) = (Step::Run(1.0), Vec::new());
        while let Step::Run(multiplier) = step {
            outcomes.push((multiplier, multiplier <= capacity));
            step = choose_step(&outcomes, 3);
        }
        (step, outcomes)
    }

    #[test]
    fn finds_capacity_within_five_percent_and_repeats_it() {
        for capacity in [0.11, 1.0, 1.3, 7.7] {
            let (Step::Accept(result), outcomes) = run_search(capacity) else {
                panic!("no result for {capacity}")
            };
            assert!(
                result <= capacity && capacity <= result * RESOLUTION,
                "{result} for {capacity}"
            );
            assert_eq!(outcomes.iter().filter(|outcome| outcome.0 == result).count(), 3);
        }
        assert_eq!(run_search(0.0).0, Step::Abandon);
    }

    #[test]
    fn failed_repetition_lowers_the_result() {
        let step = choose_step(&[(1.0, true), (1.04, false), (1.0, false)], 3);
        assert_eq!(step, Step::Run(1.0 / EXPANSION_FACTOR));
    }
}
