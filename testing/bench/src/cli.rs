//! The command line.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Parser};

use crate::workload::Workload;

/// Runs a workload against real Vireo processes and checks every result.
///
/// The exit status is 0 only on a pass. See docs/benchmarking.md and docs/workload-format.md.
#[derive(Parser)]
#[command(name = "vireo-bench", version)]
pub enum Command {
    /// Run a workload once
    Run {
        #[command(flatten)]
        arguments: RunArguments,
        /// Write every client operation and result to FILE as JSON Lines
        #[arg(long, value_name = "FILE", conflicts_with = "listen")]
        history: Option<PathBuf>,
    },
    /// Find the highest rate multiplier at which a workload passes, starting at --rate-multiplier
    Capacity {
        #[command(flatten)]
        arguments: RunArguments,
        /// Number of runs that must pass at the result
        #[arg(long, default_value = "3")]
        run_count: NonZeroUsize,
    },
    /// Run a workload on a baseline and on --vireo-binary in turn, and print the costs per message
    Compare(CompareArguments),
    /// Across machines: run this machine's relays and directory nodes until SIGINT or SIGTERM
    Serve(ServeArguments),
    /// Across machines: drive one shard of the accounts for a `run --listen`
    Shard(ShardArguments),
    /// Run one process of the emulated network
    #[command(hide = true)]
    Proxy,
}

/// Selects the workload and its rate.
#[derive(Args, Clone)]
pub struct WorkloadArguments {
    /// Workload file
    #[arg(value_name = "WORKLOAD")]
    pub path: PathBuf,
    /// Factor on the rates of the scalable streams
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_multiplier)]
    pub rate_multiplier: f64,
}

impl WorkloadArguments {
    /// Reads the workload.
    pub fn load_workload(&self) -> Result<Workload> {
        Workload::load(&self.path, self.rate_multiplier)
    }
}

/// The options of `compare`.
#[derive(Args)]
pub struct CompareArguments {
    #[command(flatten)]
    pub candidate: RunArguments,
    /// The baseline's binary [default: --vireo-binary]
    #[arg(long, value_name = "FILE", required_unless_present = "disable_baseline_mirrors")]
    pub baseline_binary: Option<PathBuf>,
    /// Run only the baseline without mirrors
    #[arg(long)]
    pub disable_baseline_mirrors: bool,
    /// Number of runs of each side
    #[arg(long, default_value = "3")]
    pub run_count: NonZeroUsize,
}

/// The options of each run.
#[derive(Args, Clone)]
pub struct RunArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// Write the full report to FILE as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Number of driver processes [default: by the size of the workload and the core count]
    #[arg(long)]
    pub shard_count: Option<NonZeroUsize>,
    /// A run whose p99 scheduling lag exceeds this is invalid. Raise it only for functional runs
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 10)]
    pub max_scheduling_lag_ms: u32,
    /// Parent of the run's temporary directory. Use a real disk: fsync does nothing on tmpfs
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/tmp")]
    pub work_directory: PathBuf,
    /// Set mirror.enabled = false on every relay
    #[arg(long, conflicts_with = "hosts")]
    pub disable_mirrors: bool,
    /// Keep the nodes' configs, logs and data after the run
    #[arg(long)]
    pub keep_data: bool,
    /// Wait at ADDRESS for shards started elsewhere. Unauthenticated: use a private network
    #[arg(
        long,
        value_name = "ADDRESS",
        requires = "shard_count",
        help_heading = "Across machines"
    )]
    pub listen: Option<String>,
    #[command(flatten)]
    pub nodes: NodeArguments,
}

/// Where and how the nodes run. `run` and every `serve` need the same hosts, port and seed.
#[derive(Args, Clone)]
pub struct NodeArguments {
    /// The binary under test [default: `vireo` next to this program]
    #[arg(long, value_name = "FILE")]
    pub vireo_binary: Option<PathBuf>,
    /// Another release, for the relays that are not cells of the fleet
    #[arg(long, value_name = "FILE")]
    pub peer_binary: Option<PathBuf>,
    /// Machines on which `serve` runs the relays. Host i is in site i mod 4
    #[arg(long, value_delimiter = ',', requires = "key_seed", help_heading = "Across machines")]
    pub hosts: Vec<String>,
    /// The fleet.toml of a running fleet in that federation, which is the workload's `[fleet]`
    #[arg(long, value_name = "FILE", requires_all = ["hosts", "fleet_agents"], help_heading = "Across machines")]
    pub fleet_config: Option<PathBuf>,
    /// HOST:PORT of the agent on each of its machines, the spare ones included
    #[arg(long, value_delimiter = ',', value_parser = parse_agent, requires = "fleet_config", help_heading = "Across machines")]
    pub fleet_agents: Vec<(String, u16)>,
    /// Machines on which `serve` runs the directory [default: --hosts]
    #[arg(long, value_delimiter = ',', requires = "hosts", help_heading = "Across machines")]
    pub directory_hosts: Vec<String>,
    /// First of the consecutive ports that the nodes of each host use
    #[arg(long, default_value_t = 10_000, help_heading = "Across machines")]
    pub first_port: u16,
    /// Text from which the keys of all nodes are derived
    #[arg(long, requires = "hosts", help_heading = "Across machines")]
    pub key_seed: Option<String>,
}

/// The options of `serve`.
#[derive(Args)]
pub struct ServeArguments {
    /// Workload file
    pub workload: PathBuf,
    /// This machine's name in --hosts or --directory-hosts
    #[arg(long, requires = "hosts")]
    pub host: String,
    /// Directory of the nodes' configs, logs and data. Existing data is kept
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: PathBuf,
    #[command(flatten)]
    pub nodes: NodeArguments,
}

/// The options of `shard`.
#[derive(Args)]
pub struct ShardArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// The --listen address of the run, as HOST:PORT
    #[arg(long, value_name = "ADDRESS")]
    pub coordinator: String,
    /// Index of this shard, from 0
    #[arg(long)]
    pub shard_index: usize,
    /// The --shard-count of the run
    #[arg(long)]
    pub shard_count: NonZeroUsize,
    /// The accounts that one step of the audit has not read in this time count as unreadable
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    pub audit_step_timeout_s: u64,
    /// Write this shard's client operations and results to FILE as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

fn parse_multiplier(text: &str) -> Result<f64> {
    let value: f64 = text.parse()?;
    ensure!(value > 0.0 && value.is_finite(), "expected a positive finite number");
    Ok(value)
}

fn parse_agent(text: &str) -> Result<(String, u16), String> {
    let agent =
        text.rsplit_once(':').and_then(|(host, port)| Some((host.to_owned(), port.parse().ok()?)));
    agent.ok_or_else(|| format!("expected HOST:PORT, got {text:?}"))
}
