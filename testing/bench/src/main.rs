//! `vireo-bench`: an open-loop load driver, fault scheduler and history checker.
//!
//! The [`coordinator`] starts the federation and applies the faults. Each [`shard`] process derives
//! the same [`schedule`] from the [`workload`], drives its accounts through the client library,
//! keeps [`records`], and runs the [`check`] on them. The [`report`] merges their findings.

mod breakdown;
mod capacity;
mod check;
mod cli;
mod comparison;
mod coordinator;
mod distribution;
mod exchange;
mod latency_phases;
mod payload;
mod phases;
mod preload;
mod random;
mod records;
mod report;
mod schedule;
mod shard;
mod spread;
mod time;
mod workload;

use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::Parser;
use cli::Command;
use report::{ReportFile, Verdict};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the command passed.
fn run_command(command: Command) -> Result<bool> {
    vireo_transport::raise_open_file_limit()?;
    match command {
        Command::Run { arguments, history } => run_until_signal(async {
            let file = ReportFile::create(arguments.report.as_deref())?;
            let report = coordinator::run_workload(&arguments, history.as_deref()).await?;
            file.publish_report(&report)?;
            Ok(report.verdict == Verdict::Pass)
        }),
        Command::Capacity { arguments, run_count } => run_until_signal(async {
            let file = ReportFile::create(arguments.report.as_deref())?;
            let report = capacity::find_capacity(arguments, run_count.get()).await?;
            file.publish_report(&report)?;
            Ok(report.capacity.is_some())
        }),
        Command::Compare(arguments) => run_until_signal(async {
            let file = ReportFile::create(arguments.candidate.report.as_deref())?;
            let report = comparison::compare_builds(&arguments).await?;
            file.publish_report(&report)?;
            Ok(!report.has_defect())
        }),
        Command::Serve(arguments) => Runtime::new()?
            .block_on(coordinator::serve_nodes(&arguments, wait_for_signal()))
            .and(Ok(true)),
        Command::Shard(arguments) => Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(shard::run_shard(&arguments))
            .and(Ok(true)),
        Command::Proxy => vireo_faults::run_proxy_process().and(Ok(true)),
    }
}

/// Drops `future` on a signal, which stops its processes and removes its data.
fn run_until_signal(future: impl Future<Output = Result<bool>>) -> Result<bool> {
    Runtime::new()?.block_on(async {
        tokio::select! {
            biased;
            result = wait_for_signal() => result.and_then(|()| bail!("interrupted by a signal")),
            result = future => result,
        }
    })
}

async fn wait_for_signal() -> Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}
