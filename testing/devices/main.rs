//! Drives the client library, one process for each device, through restores, imports, links,
//! revocations, moves, recoveries, clock steps, kills and slow links, and checks the plaintexts,
//! with their edits and deletions, and those of groups.
//! Meanwhile relays are paused, killed and taken over.
//!
//! `VIREO_SEEDS=FIRST..END` selects the seeds, and `VIREO_CONCURRENT_SEEDS` how many run at once.

mod checker;
mod device;
mod envelopes;
mod groups;
mod history;
mod proxy;
mod relay_faults;
mod revisions;
mod scenario;
mod worker;

use std::path::Path;
use std::sync::Arc;

use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use vireo_cluster::{Cluster, ClusterSpec};

use crate::checker::tests::assert_corruptions_are_detected;
use crate::checker::{ACCEPTED, SHOWN, Summary};
use crate::relay_faults::{RELAY_COUNT, kill_relays_periodically, pause_relay_periodically};
use crate::scenario::{Outcome, run_scenario};

#[tokio::test(flavor = "multi_thread")]
async fn every_accepted_message_is_shown_once_or_reported_as_failed() {
    let read_variable = |name, default: &str| std::env::var(name).unwrap_or(default.to_owned());
    let seeds = read_variable("VIREO_SEEDS", "0..12");
    let (first_seed, end_seed) = seeds.split_once("..").expect("VIREO_SEEDS must be FIRST..END");
    let (first_seed, end_seed): (u64, u64) =
        (first_seed.parse().unwrap(), end_seed.parse().unwrap());
    let concurrency: usize = read_variable("VIREO_CONCURRENT_SEEDS", "12").parse().unwrap();

    let directory = TempDir::with_prefix("vireo-devices-").unwrap();
    let spec = ClusterSpec::new(env!("CARGO_BIN_EXE_vireo"), directory.path(), RELAY_COUNT);
    let cluster = Arc::new(Cluster::create(&spec).unwrap());
    cluster.start().await.unwrap();
    cluster.wait_until_mirrored().await.unwrap();

    let _pauses = AbortOnDropHandle::new(tokio::spawn(pause_relay_periodically(cluster.clone())));
    let stop = CancellationToken::new();
    let mut kills = AbortOnDropHandle::new(tokio::spawn(kill_relays_periodically(
        cluster.clone(),
        stop.clone(),
    )));
    let (mut seeds, mut scenarios) = (first_seed..end_seed, JoinSet::new());
    let (mut summary, mut failed_seeds) = (Summary::default(), Vec::new());
    loop {
        for seed in seeds.by_ref().take(concurrency - scenarios.len()) {
            let cluster = cluster.clone();
            scenarios.spawn(async move { (seed, run_scenario(&cluster, seed).await) });
        }
        let result = tokio::select! {
            result = scenarios.join_next() => result,
            result = &mut kills => panic!("a relay fault did not end: {:?}", result.unwrap().err()),
        };
        let Some(result) = result else { break };
        let (seed, outcome) = result.unwrap();
        if !outcome.violations.is_empty() {
            print_failure(seed, &outcome);
            failed_seeds.push(seed);
        } else if seed == first_seed {
            assert_corruptions_are_detected(&outcome.history);
        }
        summary.add_summary(outcome.summary);
    }
    stop.cancel();
    summary.add_summary(kills.await.unwrap().unwrap());
    for (name, count) in &summary.0 {
        println!("{count:8} {name}");
    }
    assert!(failed_seeds.is_empty(), "{} seeds failed: {failed_seeds:?}", failed_seeds.len());
    let (shown_count, accepted_count) = (summary.0[SHOWN], summary.0[ACCEPTED]);
    assert!(
        shown_count * 100 >= accepted_count * MIN_SHOWN_PERCENT,
        "only {shown_count} of {accepted_count} messages were shown"
    );
}

/// Prints the violations, and writes the log with indexes in place of ids.
fn print_failure(seed: u64, Outcome { history, violations, log, .. }: &Outcome) {
    let replace_ids = |mut text: String| {
        for (index, account) in history.accounts.iter().enumerate() {
            text = text.replace(&account.id.to_string(), &format!("account {index}"));
        }
        for (index, device) in history.devices.iter().enumerate() {
            if let Some(id) = device.id {
                text = text.replace(&id.to_string(), &format!("device {index}"));
            }
        }
        text
    };
    let lines = violations
        .iter()
        .map(|violation| format!("seed {seed}: {}: {}\n", violation.rule, violation.detail));
    let text = replace_ids(lines.collect());
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("devices-{seed}.log"));
    std::fs::write(&path, replace_ids(log.clone()) + &text).unwrap();
    println!("{text}log: {}", path.display());
}

/// Each failure needs a cause in its history. This bounds their sum as well.
const MIN_SHOWN_PERCENT: usize = 80;
