//! A shard: one single-threaded process that drives and checks a subset of the accounts.

mod audit;
mod connection;
mod driver;
mod history;
mod identities;
mod moves;
mod pacer;
mod push_service;
mod reader;
mod replacement;
mod sender;
mod setup;
mod signatures;
mod tag_keys;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use driver::Driver;
use identities::Identities;
use rustix::time::{ClockId, clock_gettime};

use crate::check::Findings;
use crate::cli::ShardArguments;
use crate::exchange::Exchange;
use crate::phases::ShardResult;
use crate::schedule::{Schedule, ShardId};
use crate::time::Time;

/// Runs all phases of one shard; see [`crate::phases`].
pub async fn run_shard(arguments: &ShardArguments) -> Result<()> {
    let shard = ShardId { index: arguments.shard_index, count: arguments.shard_count.get() };
    let workload = arguments.workload.load_workload()?;
    let mut exchange = Exchange::connect(&arguments.coordinator, shard.index, shard.count).await?;
    let schedule = Schedule::generate(workload, shard)?;
    let layout = exchange.call_coordinator(&schedule.hash).await?;
    let identities = Identities::exchange_ids(&layout, &schedule, &mut exchange).await?;
    let driver = Arc::new(Driver::new(schedule, layout, identities, exchange.clock));

    setup::register_accounts(&driver).await?;
    exchange.call_coordinator::<()>(&()).await?;
    tag_keys::fetch_tag_keys(&driver).await?;
    setup::send_preload(&driver).await?;
    exchange.call_coordinator::<()>(&()).await?;
    *driver.prepared_signatures.lock() = signatures::prepare_signatures(&driver);
    setup::connect_devices(&driver).await?;
    exchange.call_coordinator::<()>(&()).await?;
    exchange.synchronize_clock().await?;
    let start_time = exchange.call_coordinator(&()).await?;
    driver.set_start_time(exchange.clock, start_time);

    let initial_cpu_time_s = read_cpu_time_s();
    moves::start_moves(&driver);
    moves::start_drain_probes(&driver);
    pacer::run_load(&driver).await?;
    let core_usage = (read_cpu_time_s() - initial_cpu_time_s) / driver.schedule.workload.duration_s;
    let drain_end: Time = loop {
        if let Some(time) = exchange.call_coordinator(&driver.is_idle().await).await? {
            break time;
        }
    };
    driver.end_drain(drain_end);

    let step_timeout = Duration::from_secs(arguments.audit_step_timeout_s);
    let records = audit::run_audit(&driver, &mut exchange, step_timeout).await?;
    if let Some(path) = &arguments.history {
        history::write_history(path, &driver.schedule, &records)?;
    }
    exchange
        .finish_run(&ShardResult {
            findings: Findings::compute(&driver.schedule, &records),
            core_usage,
        })
        .await
}

fn read_cpu_time_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
