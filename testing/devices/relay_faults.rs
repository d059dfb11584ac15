//! Faults of the relays that all seeds share. None loses data, so the checker allows nothing for them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use vireo_cluster::{Cluster, Relay, Signal};

use crate::checker::Summary;

pub const RELAY_COUNT: usize = 3;

/// Keeps messages and key queries waiting at the other relays, so that recoveries overtake them.
pub async fn pause_relay_periodically(cluster: Arc<Cluster>) {
    for (delay_s, signal) in [(7, Signal::STOP), (3, Signal::CONT)].into_iter().cycle() {
        sleep(Duration::from_secs(delay_s)).await;
        cluster.relays()[RELAY_COUNT - 1].nodes[0].send_signal(signal).unwrap();
    }
}

/// Kills and restarts one of the first two relays, and has the other taken over. Repeats that with
/// the roles exchanged until `stop` is cancelled, and returns the number of each fault.
pub async fn kill_relays_periodically(
    cluster: Arc<Cluster>,
    stop: CancellationToken,
) -> Result<Summary> {
    let mut summary = Summary::default();
    let [mut restarted, mut vanished] = [0, 1].map(|index| &cluster.relays()[index]);
    sleep(FIRST_KILL_DELAY).await;
    loop {
        restarted.nodes[0].kill().await?;
        restart_relay(&cluster, restarted).await?;
        summary.add_count("relay faults: kill", 1);

        vanished.nodes[0].kill().await?;
        let is_complete = take_over_relay(&cluster, vanished).await?;
        restart_relay(&cluster, vanished).await?;
        summary.add_count("relay faults: takeover", 1);
        summary.add_count("relay faults: takeover that moved all accounts", is_complete.into());

        if timeout(FAULT_FREE_PERIOD, stop.cancelled()).await.is_ok() {
            return Ok(summary);
        }
        (restarted, vanished) = (vanished, restarted);
    }
}

async fn restart_relay(cluster: &Cluster, relay: &Relay) -> Result<()> {
    relay.nodes[0].start_async().await?;
    relay.nodes[0].wait_until_ready(TIMEOUT).await?;
    cluster.wait_until_mirrored().await
}

/// Returns whether all accounts have left `relay`.
async fn take_over_relay(cluster: &Cluster, relay: &Relay) -> Result<bool> {
    let relay_id = relay.id.to_string();
    let wait_for_phase = async |phases: &[&str]| {
        let is_reached = |takeover: &Value| {
            takeover["relay"] == relay_id && phases.iter().any(|phase| takeover["phase"] == *phase)
        };
        while !run_command(cluster, &["takeovers"]).await.iter().flatten().any(is_reached) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let start_export = async {
        // The directory refuses until it considers the relay silent.
        while run_command(cluster, &["take-over", &relay_id]).await.is_none() {
            sleep(POLL_INTERVAL).await;
        }
        wait_for_phase(&["exporting", "complete"]).await;
    };
    let result = timeout(TIMEOUT, start_export).await;
    let takeovers = run_command(cluster, &["takeovers"]).await;
    result.with_context(|| format!("no export of {relay_id} has started: {takeovers:?}"))?;
    // An account without a standby policy stays until the relay returns.
    Ok(timeout(MAX_EXPORT_DURATION, wait_for_phase(&["complete"])).await.is_ok())
}

/// Runs `vireo directory` with `arguments`, and returns its output lines if it succeeds.
async fn run_command(cluster: &Cluster, arguments: &[&str]) -> Option<Vec<Value>> {
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_vireo"));
    command.args(["--json", "directory"]).args(arguments);
    command.arg("--config").arg(&cluster.directory_nodes()[0].config_path);
    let output = command.kill_on_drop(true).output().await.unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    output.status.success().then(|| lines.map(Result::unwrap).collect())
}

/// Both faults then start during the actions of the first seeds.
const FIRST_KILL_DELAY: Duration = Duration::from_secs(2);
const FAULT_FREE_PERIOD: Duration = Duration::from_secs(20);
const MAX_EXPORT_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(90);
