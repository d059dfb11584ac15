//! The command line of the simulator and the model checker.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use rayon::prelude::*;
use vireo_core::Mutant;
use vireo_sim::{
    Bounds, Condition, MirrorBounds, Options, RepairCondition, TakeoverCondition,
    check_mirror_model, check_model, run_campaign, run_mirror_seed, run_repair_seed,
    run_takeover_seed,
};

/// Simulates a federation under faults, once for each seed, and checks the five promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds. From 1,000 on, a protocol rule that never fires is a failure.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// Prints every event; use it with --seed-count 1.
    #[arg(long)]
    trace: bool,
    /// Applies a deliberate defect, such as no-cancelled-check. Needs a debug build.
    #[arg(long, global = true)]
    mutant: Option<Mutant>,
    #[command(subcommand)]
    command: Option<Command>,
}

impl Arguments {
    fn get_seeds(&self) -> std::ops::Range<u64> {
        self.first_seed..self.first_seed.saturating_add(self.seed_count)
    }
}

#[derive(Subcommand)]
enum Command {
    /// Searches every behavior within small bounds instead.
    Exhaustive(Bounds),
    /// Simulates one relay and its mirrors instead, once for each seed.
    Mirrors {
        /// Removes one condition from the rules.
        #[arg(long)]
        without: Option<Condition>,
    },
    /// Searches every behavior of one relay and its mirrors within small bounds.
    ExhaustiveMirrors(MirrorBounds),
    /// Simulates the exports and returns of a relay instead, once for each seed.
    Takeovers {
        /// Removes one condition from the rules.
        #[arg(long)]
        without: Option<TakeoverCondition>,
    },
    /// Like `takeovers`, with restores and repairs of the directory.
    DirectoryRepairs {
        /// Removes one condition from the rules.
        #[arg(long)]
        without: Option<RepairCondition>,
    },
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.mutant.is_some() && !Mutant::ARE_AVAILABLE {
        eprintln!("error: --mutant needs a debug build; a release build contains no mutants");
        return ExitCode::FAILURE;
    }
    let started_at = Instant::now();
    let has_passed = match arguments.command {
        Some(Command::Exhaustive(bounds)) => report_model(bounds, arguments.mutant),
        Some(Command::Mirrors { without }) => {
            report_walks(&arguments, |seed| run_mirror_seed(seed, without))
        }
        Some(Command::Takeovers { without }) => {
            report_walks(&arguments, |seed| run_takeover_seed(seed, without))
        }
        Some(Command::DirectoryRepairs { without }) => {
            report_walks(&arguments, |seed| run_repair_seed(seed, without))
        }
        Some(Command::ExhaustiveMirrors(bounds)) => check_mirror_model(bounds)
            .inspect(|state_count| println!("{state_count} states"))
            .inspect_err(|trace| println!("{trace}"))
            .is_ok(),
        None => report_campaign(&arguments),
    };
    println!("{} after {:.1?}", if has_passed { "pass" } else { "FAIL" }, started_at.elapsed());
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn report_walks(
    arguments: &Arguments,
    run_seed: impl Fn(u64) -> Result<(), String> + Sync,
) -> bool {
    let run_seed = |seed| run_seed(seed).map_err(|trace| format!("seed {seed}: {trace}"));
    arguments
        .get_seeds()
        .into_par_iter()
        .try_for_each(run_seed)
        .inspect_err(|trace| println!("{trace}"))
        .is_ok()
}

fn report_campaign(arguments: &Arguments) -> bool {
    let seeds = arguments.get_seeds();
    let seed_count = seeds.end - seeds.start;
    let report =
        run_campaign(seeds, Options { mutant: arguments.mutant, is_traced: arguments.trace });
    for (rule, count) in report.iter_rule_counts() {
        println!("{count:>12} {}", rule.name());
    }
    for (seed, violation) in report.failures.iter().take(MAX_PRINTED_FAILURES) {
        println!("seed {seed}: {violation}");
    }
    let unfired_rules = report.list_unfired_rules();
    println!(
        "{seed_count} seeds, {} events, {} failed seeds, {} rules never fired",
        report.event_count,
        report.failures.len(),
        unfired_rules.len()
    );
    report.failures.is_empty() && (unfired_rules.is_empty() || seed_count < MIN_COVERAGE_SEED_COUNT)
}

fn report_model(bounds: Bounds, mutant: Option<Mutant>) -> bool {
    let result = check_model(bounds, mutant);
    if let Some((violation, actions)) = &result.counterexample {
        println!("{}\n{violation}", actions.join("\n"));
    }
    println!(
        "{} states; a behavior that completes exists: {}",
        result.state_count, result.can_complete
    );
    result.counterexample.is_none() && result.can_complete
}

const MIN_COVERAGE_SEED_COUNT: u64 = 1000;
const MAX_PRINTED_FAILURES: usize = 20;
