//! Compares Vireo with NATS JetStream and Redis Streams. `docs/performance/comparison.md` describes
//! the method.

mod nats;
mod redis;
mod traffic;
mod vireo;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use tokio::process::Command;

use crate::nats::{Nats, NatsOptions};
use crate::redis::{ForwarderOptions, Redis, RedisOptions, run_forwarder};
use crate::traffic::{Measurement, Traffic};
use crate::vireo::Vireo;

/// Finds the fastest configurations of NATS JetStream and Redis Streams, then times them and Vireo
/// alternately. Without either, it times only Vireo.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The NATS server, version 2.12 or later.
    #[arg(long, value_name = "FILE")]
    nats_binary: Option<PathBuf>,
    /// The Redis server, version 8.6 or later, built with TLS.
    #[arg(long, value_name = "FILE")]
    redis_binary: Option<PathBuf>,
    /// The Vireo binary; by default the one beside this program.
    #[arg(long, value_name = "FILE")]
    vireo_binary: Option<PathBuf>,
    /// Holds the servers' data during a run. Use a real disk.
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/tmp")]
    work_directory: PathBuf,
    /// The cores of each of the two servers.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    core_count: u16,
    /// The messages that each of the 1,024 senders may have sent but not yet seen arrive.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    /// Sends each message to a fixed group of this many recipients, and counts its copies. All senders
    /// then share their windows. Vireo gets one submit, and Redis one pipeline of appends.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=1024), conflicts_with = "nats_binary")]
    group_size: Option<u16>,
    /// The measured seconds of each run, after 5 s of warmup.
    #[arg(long, default_value_t = 15)]
    duration_s: u64,
    /// The runs of each system.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    run_count: u16,
    #[command(subcommand)]
    child_process: Option<ChildProcess>,
}

#[derive(Subcommand)]
enum ChildProcess {
    #[command(hide = true)]
    ForwardRedis(ForwarderOptions),
}

#[derive(Clone, Copy, Debug)]
enum Configuration {
    Vireo { has_mirrors: bool },
    Nats(NatsOptions),
    Redis(RedisOptions),
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(ChildProcess::ForwardRedis(options)) = &arguments.child_process {
        return run_forwarder(options);
    }
    for binary in arguments.nats_binary.iter().chain(&arguments.redis_binary) {
        let status = std::process::Command::new(binary).arg("--version").status();
        ensure!(
            status.with_context(|| format!("cannot run {binary:?}"))?.success(),
            "{binary:?} does not report its version"
        );
    }
    vireo_transport::raise_open_file_limit()?;
    tokio::runtime::Runtime::new()?.block_on(compare_systems(&arguments))
}

async fn compare_systems(arguments: &Arguments) -> Result<()> {
    let mut configurations = VIREO_CONFIGURATIONS.to_vec();
    for candidates in list_candidates(arguments) {
        configurations.push(find_fastest(arguments, candidates).await?);
    }
    let mut results = vec![Vec::new(); configurations.len()];
    for _ in 0..arguments.run_count {
        for (&configuration, measurements) in configurations.iter().zip(&mut results) {
            measurements.push(run_system(arguments, configuration, arguments.duration_s).await?);
        }
    }
    println!("medians:");
    let mut medians = Vec::new();
    for (configuration, mut measurements) in configurations.into_iter().zip(results) {
        measurements.sort_by(|first, second| {
            first.messages_per_second.total_cmp(&second.messages_per_second)
        });
        let median = measurements[measurements.len() / 2];
        print_measurement(configuration, median);
        medians.push((configuration, median));
    }
    let (own_medians, peer_medians) = medians.split_at(VIREO_CONFIGURATIONS.len());
    for (configuration, own) in own_medians {
        for (peer_configuration, peer) in peer_medians {
            println!(
                "{:.2}x messages/s, {:.2}x /CPU-second: {configuration:?} against {peer_configuration:?}",
                own.messages_per_second / peer.messages_per_second,
                own.messages_per_cpu_second / peer.messages_per_cpu_second
            );
        }
    }
    Ok(())
}

/// Returns the configurations to try for each row of the comparison.
fn list_candidates(arguments: &Arguments) -> Vec<Vec<Configuration>> {
    let mut rows = Vec::new();
    if arguments.nats_binary.is_some() {
        let durable = &[(16, 1), (64, 1), (256, 1), (16, 64), (64, 64)][..];
        for (is_durable, pairs) in [(true, durable), (false, &[(4, 1), (16, 1), (16, 64)])] {
            let create = |&(stream_count, batch_length)| {
                Configuration::Nats(NatsOptions { is_durable, stream_count, batch_length })
            };
            rows.push(pairs.iter().map(create).collect());
        }
    }
    if arguments.redis_binary.is_some() {
        // A Redis process does nothing during its fsync, so more processes than cores can be faster.
        let core_count = usize::from(arguments.core_count);
        let pairs = [(1, 2), (1, 8), (2, 1), (2, 4), (4, 1)];
        for has_tls in [true, false] {
            let create = |(processes_per_core, outbox_count)| {
                let process_count = processes_per_core * core_count;
                Configuration::Redis(RedisOptions { has_tls, process_count, outbox_count })
            };
            rows.push(pairs.map(create).into());
        }
    }
    rows
}

/// Tries each candidate briefly.
async fn find_fastest(
    arguments: &Arguments,
    candidates: Vec<Configuration>,
) -> Result<Configuration> {
    let mut results = Vec::new();
    for candidate in candidates {
        let measurement = run_system(arguments, candidate, TRIAL_DURATION_S).await?;
        results.push((measurement.messages_per_second, candidate));
    }
    let fastest = results.into_iter().max_by(|first, second| first.0.total_cmp(&second.0));
    Ok(fastest.context("no candidate")?.1)
}

/// Runs `configuration` on empty stores.
async fn run_system(
    arguments: &Arguments,
    configuration: Configuration,
    duration_s: u64,
) -> Result<Measurement> {
    let directory = tempfile::tempdir_in(&arguments.work_directory)?;
    let core_lists = [0, 1].map(|index| {
        format!("{}-{}", index * arguments.core_count, (index + 1) * arguments.core_count - 1)
    });
    let (traffic, duration) =
        (Traffic::new(arguments.window, arguments.group_size), Duration::from_secs(duration_s));
    let path = directory.path();
    let measurement = match configuration {
        Configuration::Vireo { has_mirrors } => {
            let default_binary = std::env::current_exe()?.with_file_name("vireo");
            let binary = arguments.vireo_binary.as_ref().unwrap_or(&default_binary);
            let vireo = Vireo::start(binary, path, &core_lists, has_mirrors, &traffic).await?;
            traffic.measure_system(Arc::new(vireo), duration).await?
        }
        Configuration::Nats(options) => {
            let binary = arguments.nats_binary.as_ref().context("--nats-binary is missing")?;
            let nats = Nats::start(binary, path, &core_lists, options, &traffic).await?;
            traffic.measure_system(Arc::new(nats), duration).await?
        }
        Configuration::Redis(options) => {
            let binary = arguments.redis_binary.as_ref().context("--redis-binary is missing")?;
            let redis = Redis::start(binary, path, &core_lists, options, &traffic).await?;
            traffic.measure_system(Arc::new(redis), duration).await?
        }
    };
    print_measurement(configuration, measurement);
    Ok(measurement)
}

/// Returns a command that runs `program` on `core_list`, until its handle is dropped.
fn build_pinned_command(core_list: &str, program: &Path) -> Command {
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", core_list]).arg(program).kill_on_drop(true);
    command
}

fn print_measurement(configuration: Configuration, measurement: Measurement) {
    let Measurement { messages_per_second, messages_per_cpu_second, p50_ms, p99_ms } = measurement;
    println!(
        "{messages_per_second:7.0} messages/s {messages_per_cpu_second:6.0} /CPU-second, p50 {p50_ms:6.1} ms, p99 {p99_ms:6.1} ms: {configuration:?}"
    );
}

const VIREO_CONFIGURATIONS: [Configuration; 2] =
    [Configuration::Vireo { has_mirrors: true }, Configuration::Vireo { has_mirrors: false }];
const TRIAL_DURATION_S: u64 = 5;
