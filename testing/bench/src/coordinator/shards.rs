//! The shard processes that a run starts on its own machine.

use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::process::{Child, Command};

use crate::cli::WorkloadArguments;
use crate::workload::Workload;

/// Leaves room for churn under an open-file limit of 20,000.
const MAX_CONNECTIONS_PER_SHARD: usize = 12_000;
/// Keeps a shard under half of its core, so that it adds little latency.
const MESSAGE_RATE_PER_SHARD: f64 = 4_000.0;
/// Keeps setup and audit short.
const ACCOUNTS_PER_SHARD: usize = 20_000;

/// Returns a shard count that suits `workload` on this machine.
pub fn choose_shard_count(workload: &Workload) -> Result<usize> {
    let by_rate = (workload.get_peak_rate() / MESSAGE_RATE_PER_SHARD).ceil() as usize;
    let by_size = workload.accounts.count as usize / ACCOUNTS_PER_SHARD;
    let by_descriptors =
        workload.estimate_device_connection_count() / MAX_CONNECTIONS_PER_SHARD + 1;
    Ok(by_rate
        .max(by_size)
        .min(std::thread::available_parallelism()?.get() / 2)
        .max(by_descriptors))
}

/// Child processes that are killed when this is dropped.
#[derive(Default)]
pub struct LocalShards {
    children: Vec<Child>,
    history_paths: Vec<PathBuf>,
}

impl LocalShards {
    /// Starts `count` shards. They write their histories into `history_directory`, if it is given.
    pub fn start(
        workload: &WorkloadArguments,
        coordinator: &str,
        count: usize,
        history_directory: Option<&Path>,
    ) -> Result<Self> {
        let mut shards = Self::default();
        for index in 0..count {
            let mut command = Command::new(std::env::current_exe()?);
            command.kill_on_drop(true).arg("shard").args([
                format!("--rate-multiplier={}", workload.rate_multiplier),
                format!("--coordinator={coordinator}"),
                format!("--shard-index={index}"),
                format!("--shard-count={count}"),
            ]);
            if let Some(directory) = history_directory {
                let path = directory.join(format!("history-{index}.jsonl"));
                command.arg("--history").arg(&path);
                shards.history_paths.push(path);
            }
            shards.children.push(
                command.arg("--").arg(&workload.path).spawn().context("cannot start a shard")?,
            );
        }
        Ok(shards)
    }

    pub fn list_process_ids(&self) -> impl Iterator<Item = u32> {
        self.children.iter().filter_map(Child::id)
    }

    /// Fails when a shard exits, which none does before the end of the run.
    pub async fn wait_for_failure(&mut self) -> Result<Infallible> {
        let children = self.children.iter_mut().enumerate();
        let mut exits: FuturesUnordered<_> =
            children.map(|(index, child)| async move { (index, child.wait().await) }).collect();
        let Some((index, status)) = exits.next().await else { return std::future::pending().await };
        bail!("shard {index} exited with {}", status?)
    }

    /// Moves the histories of the finished shards to `output`.
    pub fn collect_history(&self, mut output: File) -> Result<()> {
        for path in &self.history_paths {
            std::io::copy(&mut File::open(path)?, &mut output)
                .context("cannot write the history")?;
            std::fs::remove_file(path)?;
        }
        Ok(())
    }
}
