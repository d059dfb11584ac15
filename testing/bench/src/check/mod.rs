//! The checker: a pure function from one shard's schedule and records to its findings.

mod criteria;
mod environment;
mod interruptions;
pub mod join;
mod moves;
mod samples;
mod sends;
#[cfg(test)]
mod tests;
mod timelines;

use std::collections::BTreeMap;

pub use criteria::{CriterionResult, Measurements};
pub use environment::Environment;
pub use interruptions::Interruption;
pub use moves::list_drain_moves;
use serde::{Deserialize, Serialize};

use crate::records::Records;
use crate::schedule::Schedule;
use crate::time::NEVER;

/// The findings of one shard, or of all after merging.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    /// Violated invariants.
    pub violations: Violations,
    /// How many operations of each kind were checked.
    pub counts: BTreeMap<String, u64>,
    /// Operations that could not be applied.
    pub failures: BTreeMap<String, u64>,
    /// The samples of all metrics.
    pub measurements: Measurements,
}

impl Findings {
    /// Checks `records`, which hold the results of the audit and of the [`join`] with other shards.
    pub fn compute(schedule: &Schedule, records: &Records) -> Self {
        let run =
            Run { schedule, records, environment: Environment::new(schedule, &records.moves) };
        let mut violations = Violations::default();
        sends::check_sends(&run, &mut violations);
        for account in schedule.get_own_accounts() {
            timelines::check_timeline(&run, account, &mut violations);
            moves::check_moves(&run, account, &mut violations);
        }
        moves::check_probes(&run, &mut violations);
        let measurements = samples::collect_samples(&run);
        Self {
            violations,
            counts: count_operations(&run),
            failures: records.failures.clone(),
            measurements,
        }
    }

    /// Adds the findings of another shard.
    pub fn merge_from(&mut self, other: Self) {
        for (invariant, violation) in other.violations.0 {
            let total = self.violations.0.entry(invariant).or_default();
            total.count += violation.count;
            total.examples.extend(violation.examples);
            total.examples.truncate(MAX_EXAMPLE_COUNT);
        }
        for (totals, counts) in
            [(&mut self.counts, other.counts), (&mut self.failures, other.failures)]
        {
            counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        }
        self.measurements.merge_from(other.measurements);
    }
}

/// The invariants of the workload format, displayed with their numbers.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
pub enum Invariant {
    #[strum(to_string = "1 (exactly once)")]
    ExactlyOnce,
    /// The part of invariant 1 that a slow system violates: a message is still pending at the audit.
    #[strum(to_string = "1 (resolved by the audit)")]
    Resolution,
    /// Invariant 1 is unverified: the audit could not read the account that has a message's outcome.
    #[strum(to_string = "1 (readable by the audit)")]
    Readability,
    #[strum(to_string = "2 (only submitted messages)")]
    Integrity,
    #[strum(to_string = "3 (resubmissions)")]
    Idempotency,
    #[strum(to_string = "4 (send order)")]
    SendOrder,
    #[strum(to_string = "5 (positions)")]
    Positions,
    #[strum(to_string = "6 (one home)")]
    SingleHome,
    #[strum(to_string = "7 (no early expiry)")]
    NoEarlyExpiry,
    #[strum(to_string = "8 (complete by the end of the drain)")]
    Completion,
}

/// The violations of each violated invariant.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Violations(pub BTreeMap<Invariant, Violation>);

/// The violations of one invariant.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Violation {
    /// Their number.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

const MAX_EXAMPLE_COUNT: usize = 5;

impl Violations {
    fn add_violation(&mut self, invariant: Invariant, description: std::fmt::Arguments<'_>) {
        let violation = self.0.entry(invariant).or_default();
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLE_COUNT {
            violation.examples.push(description.to_string());
        }
    }
}

/// The checker's input.
struct Run<'a> {
    schedule: &'a Schedule,
    records: &'a Records,
    environment: Environment<'a>,
}

fn count_operations(Run { schedule, records, .. }: &Run<'_>) -> BTreeMap<String, u64> {
    let sends = || records.sends.iter();
    let own_moves =
        records.moves.iter().filter(|record| schedule.shard.owns_account(record.account));
    let counts = [
        ("scheduled_messages", records.sends.len()),
        ("saved_messages", sends().filter(|send| send.summary.saved_at != NEVER).count()),
        ("received_messages", sends().filter(|send| send.is_received).count()),
        ("expired_messages", sends().filter(|send| send.summary.is_expired).count()),
        ("status_queries", sends().filter(|send| send.status.is_some()).count()),
        ("resubmissions", records.resubmissions.len()),
        (
            "observed_entries",
            records.devices.values().map(|device| device.observations.len()).sum(),
        ),
        (
            "audited_devices",
            records.devices.values().filter(|device| device.audit.is_some()).count(),
        ),
        ("completed_moves", own_moves.filter_map(|record| record.get_route_version()).count()),
        ("probes", records.probes.len()),
    ];
    counts.into_iter().map(|(name, count)| (name.to_owned(), count as u64)).collect()
}
