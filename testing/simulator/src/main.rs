//! The command line of the simulator and the model checker.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use vireo_core::Mutant;
use vireo_sim::{Bounds, Options, check_model, run_campaign};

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

#[derive(Subcommand)]
enum Command {
    /// Searches every behavior within small bounds instead.
    Exhaustive(Bounds),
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
        None => report_campaign(&arguments),
    };
    println!("{} after {:.1?}", if has_passed { "pass" } else { "FAIL" }, started_at.elapsed());
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn report_campaign(arguments: &Arguments) -> bool {
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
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
