//! Many seeds in parallel.

use std::ops::Range;

use rayon::prelude::*;
use vireo_core::Rule;

use crate::node::RuleCounts;
use crate::{Options, Property, Violation, run_seed};

/// The combined outcome of a range of seeds.
#[derive(Clone, Debug)]
pub struct Report {
    /// The failed seeds, in order.
    pub failures: Vec<(u64, Violation)>,
    /// The total number of events.
    pub event_count: u64,
    rule_counts: RuleCounts,
}

impl Report {
    /// Returns how often each rule fired.
    pub fn iter_rule_counts(&self) -> impl Iterator<Item = (Rule, u64)> {
        Rule::ALL.iter().copied().zip(self.rule_counts)
    }

    /// Returns the rules that never fired.
    pub fn list_unfired_rules(&self) -> Vec<Rule> {
        self.iter_rule_counts().filter(|(_, count)| *count == 0).map(|(rule, _)| rule).collect()
    }

    fn merge_reports(mut self, other: Self) -> Self {
        self.failures.extend(other.failures);
        self.event_count += other.event_count;
        self.rule_counts
            .iter_mut()
            .zip(other.rule_counts)
            .for_each(|(count, other_count)| *count += other_count);
        self
    }
}

/// Runs every seed of `seeds`.
pub fn run_campaign(seeds: Range<u64>, options: Options) -> Report {
    let create_report = |seed| {
        let outcome = run_seed(seed, options);
        let failures = outcome.violation.into_iter().map(|violation| (seed, violation)).collect();
        Report { failures, event_count: outcome.event_count, rule_counts: outcome.rule_counts }
    };
    let create_empty_report =
        || Report { failures: Vec::new(), event_count: 0, rule_counts: [0; Rule::ALL.len()] };
    seeds.into_par_iter().map(create_report).reduce(create_empty_report, Report::merge_reports)
}

/// Returns the lowest seed of `seeds` whose first violation concerns one of `properties`.
pub fn find_violation(
    seeds: Range<u64>,
    options: Options,
    properties: &[Property],
) -> Option<(u64, Violation)> {
    let check_seed = |seed| {
        run_seed(seed, options)
            .violation
            .filter(|violation| properties.contains(&violation.property))
            .map(|violation| (seed, violation))
    };
    let search_block = |start: u64| {
        (start..seeds.end.min(start + BLOCK_SEED_COUNT)).into_par_iter().find_map_first(check_seed)
    };
    seeds.clone().step_by(BLOCK_SEED_COUNT as usize).find_map(search_block)
}

const BLOCK_SEED_COUNT: u64 = 128;
