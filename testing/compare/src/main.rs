//! Compares Vireo with NATS JetStream. `docs/performance/nats.md` describes the method.

mod nats;
mod traffic;
mod vireo;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::nats::{Nats, NatsOptions};
use crate::traffic::{Measurement, Traffic};
use crate::vireo::Vireo;

/// Finds the fastest configurations of NATS JetStream, then times them and Vireo alternately.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The NATS server, version 2.12 or later.
    #[arg(long, value_name = "FILE", default_value = "nats-server")]
    nats_binary: PathBuf,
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
    /// The measured seconds of each run, after 5 s of warmup.
    #[arg(long, default_value_t = 15)]
    duration_s: u64,
    /// The runs of each system.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    run_count: u16,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let version = std::process::Command::new(&arguments.nats_binary).arg("--version").status();
    ensure!(
        version.context("cannot run --nats-binary")?.success(),
        "--nats-binary does not report its version"
    );
    vireo_transport::raise_open_file_limit()?;
    let durable =
        find_fastest_options(&arguments, true, &[(16, 1), (64, 1), (256, 1), (16, 64), (64, 64)])
            .await?;
    let volatile = find_fastest_options(&arguments, false, &[(4, 1), (16, 1), (16, 64)]).await?;
    let mut results = [None, Some(durable), Some(volatile)].map(|options| (options, Vec::new()));
    for _ in 0..arguments.run_count {
        for (options, measurements) in &mut results {
            measurements.push(run_system(&arguments, *options, arguments.duration_s).await?);
        }
    }
    println!("medians:");
    let [vireo, durable, _] = results.map(|(options, mut measurements)| {
        measurements.sort_by(|first, second| {
            first.messages_per_second.total_cmp(&second.messages_per_second)
        });
        let median = measurements[measurements.len() / 2];
        print_measurement(options, median);
        median
    });
    println!(
        "Vireo against durable NATS: {:.2}x messages/s, {:.2}x messages/CPU-second",
        vireo.messages_per_second / durable.messages_per_second,
        vireo.messages_per_cpu_second / durable.messages_per_cpu_second
    );
    Ok(())
}

/// Tries each (stream count, batch length) briefly.
async fn find_fastest_options(
    arguments: &Arguments,
    is_durable: bool,
    candidates: &[(usize, usize)],
) -> Result<NatsOptions> {
    let mut results = Vec::new();
    for &(stream_count, batch_length) in candidates {
        let options = NatsOptions { is_durable, stream_count, batch_length };
        results.push((
            run_system(arguments, Some(options), TRIAL_DURATION_S).await?.messages_per_second,
            options,
        ));
    }
    Ok(results
        .into_iter()
        .max_by(|first, second| first.0.total_cmp(&second.0))
        .context("no candidate")?
        .1)
}

/// Runs NATS with `options`, or Vireo without, on empty stores.
async fn run_system(
    arguments: &Arguments,
    options: Option<NatsOptions>,
    duration_s: u64,
) -> Result<Measurement> {
    let directory = tempfile::tempdir_in(&arguments.work_directory)?;
    let core_lists = [0, 1].map(|index| {
        format!("{}-{}", index * arguments.core_count, (index + 1) * arguments.core_count - 1)
    });
    let (traffic, duration) = (Traffic::new(arguments.window), Duration::from_secs(duration_s));
    let measurement = if let Some(options) = options {
        let nats =
            Nats::start(&arguments.nats_binary, directory.path(), &core_lists, options, &traffic)
                .await?;
        traffic.measure_system(Arc::new(nats), duration).await?
    } else {
        let binary = arguments
            .vireo_binary
            .clone()
            .unwrap_or(std::env::current_exe()?.with_file_name("vireo"));
        let vireo = Vireo::start(&binary, directory.path(), &core_lists, &traffic).await?;
        traffic.measure_system(Arc::new(vireo), duration).await?
    };
    print_measurement(options, measurement);
    Ok(measurement)
}

fn print_measurement(options: Option<NatsOptions>, measurement: Measurement) {
    let Measurement { messages_per_second, messages_per_cpu_second, p50_ms, p99_ms } = measurement;
    let name = options.map_or("Vireo".into(), |options| format!("{options:?}"));
    println!(
        "{messages_per_second:7.0} messages/s {messages_per_cpu_second:6.0} /CPU-second, p50 {p50_ms:6.1} ms, p99 {p99_ms:6.1} ms: {name}"
    );
}

const TRIAL_DURATION_S: u64 = 5;
