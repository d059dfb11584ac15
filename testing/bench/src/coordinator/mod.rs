//! The coordinator: starts the federation, leads the shards through the phases and applies faults.

mod counters;
mod faults;
mod fleet;
mod mirrors;
mod monitor;
mod shards;
mod steal;
mod testbed;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use faults::FaultReport;
pub use monitor::{APPENDED_METRIC, CPU_METRIC, NodeReport, WRITTEN_BYTES_METRIC};
use serde::de::DeserializeOwned;
use shards::LocalShards;
pub use steal::CpuSteal;
use tokio_util::sync::CancellationToken;
use vireo_faults::Testbed;

use crate::breakdown::Row;
use crate::cli::{RunArguments, ServeArguments};
use crate::exchange::{Exchange, start_router};
use crate::phases::Layout;
use crate::preload::PreloadedHistory;
use crate::report::{Report, RunResults, create_file};
use crate::time::{Clock, MILLISECOND, SECOND, Time, from_seconds, to_seconds};
use crate::workload::Workload;

/// From the announcement of the start time to that time.
const START_DELAY: Time = SECOND;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time for the relays to become ready, and to deliver the preload messages.
const OUTBOX_TIMEOUT: Duration = Duration::from_secs(900);

/// Runs the workload once.
pub async fn run_workload(arguments: &RunArguments, history_path: Option<&Path>) -> Result<Report> {
    let mut workload = arguments.workload.load_workload()?;
    if arguments.disable_mirrors {
        workload.relays.config.extend(toml::toml! { mirror = { enabled = false } });
    }
    let history_file = history_path.map(create_file).transpose()?;
    let directory = tempfile::Builder::new()
        .prefix("vireo-bench-")
        .disable_cleanup(arguments.keep_data)
        .tempdir_in(&arguments.work_directory)
        .context("cannot create a directory in --work-directory")?;
    anyhow::ensure!(
        workload.accounts.push_fraction == 0.0
            || (arguments.nodes.hosts.is_empty() && arguments.listen.is_none()),
        "push_fraction needs the relays and the shards on this machine"
    );
    let shard_count = arguments
        .shard_count
        .map_or_else(|| shards::choose_shard_count(&workload), |count| Ok(count.get()))?;
    eprintln!(
        "{}: {}",
        workload.name.escape_debug(),
        workload.description.replace(char::is_control, " ")
    );
    eprintln!(
        "starting {} relays and {shard_count} shards in {}",
        workload.relays.count,
        directory.path().display()
    );

    let started_at = Instant::now();
    let (address, router) =
        start_router(arguments.listen.as_deref().unwrap_or("127.0.0.1:0"), shard_count).await?;
    let exchange = Exchange::connect(&address.to_string(), shard_count, shard_count).await?;
    let local_shard_count = if arguments.listen.is_some() { 0 } else { shard_count };
    let history_directory = history_path.and(Some(directory.path()));
    let mut shards = LocalShards::start(
        &arguments.workload,
        &address.to_string(),
        local_shard_count,
        history_directory,
    )?;
    let shard_process_ids = Vec::from_iter(shards.list_process_ids());
    let run_phases = async {
        let testbed =
            testbed::start_testbed(&workload, &arguments.nodes, directory.path(), None).await?;
        testbed.confine_processes(shard_process_ids)?;
        let is_network_emulated = arguments.nodes.hosts.is_empty();
        let coordinator = Coordinator {
            workload: &workload,
            testbed: &testbed,
            exchange,
            started_at,
            steps: Vec::new(),
        };
        // A failed node is a finding of the run, but a failed proxy makes all findings meaningless.
        run_while_healthy(
            async || testbed.check_proxy(),
            coordinator.run_phases(is_network_emulated),
        )
        .await
    };
    let results = tokio::select! {
        biased;
        Err(error) = shards.wait_for_failure() => Err(error),
        Ok(Err(error)) = router => Err(error),
        results = run_phases => results,
    }?;
    history_file.map(|file| shards.collect_history(file)).transpose()?;
    Ok(Report::new(&workload, arguments, results))
}

/// Runs the nodes of one machine until `shutdown` completes or a node fails.
pub async fn serve_nodes(
    arguments: &ServeArguments,
    shutdown: impl Future<Output = Result<()>>,
) -> Result<()> {
    let workload = Workload::load(&arguments.workload, 1.0)?;
    let testbed = testbed::start_testbed(
        &workload,
        &arguments.nodes,
        &arguments.data_dir,
        Some(&arguments.host),
    )
    .await?;
    for node in testbed.cluster().nodes().filter(|node| node.is_local) {
        println!("{} is ready: {}", node.name, node.config_path.display());
    }
    run_while_healthy(async || testbed.check_health().await, shutdown).await?;
    testbed.cluster().stop().await
}

async fn run_while_healthy<T>(
    check_health: impl AsyncFn() -> Result<()>,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    // Both are polled together, because `future` may hold a lock that `check_health` waits for.
    let wait_for_failure = async {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            check_health().await?;
        }
    };
    tokio::select! {
        result = future => result,
        result = wait_for_failure => result,
    }
}

struct Coordinator<'a> {
    workload: &'a Workload,
    testbed: &'a Testbed,
    exchange: Exchange,
    started_at: Instant,
    steps: Vec<Row>,
}

impl Coordinator<'_> {
    /// The coordinator's side of [`crate::phases`].
    async fn run_phases(mut self, is_network_emulated: bool) -> Result<RunResults> {
        let Self { workload, testbed, .. } = self;
        let schedule_hash =
            run_while_healthy(async || testbed.check_health().await, self.run_setup()).await?;
        if is_network_emulated {
            testbed::apply_round_trips(testbed, &workload.network)?;
        }
        let start_time = self.exchange.clock.now() + START_DELAY;
        let start_unix_time_ms =
            vireo_protocol::Timestamp::now().0 + (START_DELAY / MILLISECOND).cast_unsigned();
        self.exchange.broadcast_value(&start_time).await?;
        self.log_phase(&format!("load for {} s", workload.duration_s));

        let (clock, drain_ended) =
            (self.exchange.clock.with_origin(start_time), CancellationToken::new());
        let (faults, nodes, cpu_steal, drain) = tokio::join!(
            faults::run_faults(workload, testbed, clock, &drain_ended),
            monitor::monitor_nodes(workload, testbed.cluster(), clock, &drain_ended),
            steal::measure_steal(clock, [from_seconds(workload.warmup_s), workload.get_duration()]),
            async {
                let _guard = drain_ended.drop_guard_ref();
                self.run_drain(clock).await
            }
        );
        let (drain_end, is_drained) = drain?;
        self.log_phase("audit");
        let shards = self.finish_step("audit").await?;
        self.log_phase("finished");
        Ok(RunResults {
            schedule_hash,
            start_unix_time_ms,
            drain_time_s: to_seconds(drain_end - workload.get_duration()),
            is_drained,
            node_error: testbed.check_health().await.err().map(|error| format!("{error:#}")),
            cpu_steal: cpu_steal?,
            faults,
            nodes,
            shards,
            steps: self.steps,
        })
    }

    /// Returns the schedule's hash.
    async fn run_setup(&mut self) -> Result<String> {
        let mut hashes: Vec<String> = self.finish_step("schedule").await?;
        hashes.dedup();
        ensure!(
            hashes.len() == 1,
            "the shards generated different schedules; give each the same workload and --rate-multiplier"
        );
        self.wait_for_empty_outboxes().await?;
        let cluster = self.testbed.cluster();
        cluster.wait_until_mirrored().await?;
        let relays = cluster.list_homes().map(|(id, _)| id).collect();
        self.log_phase(&format!("registering {} accounts", self.workload.accounts.count));
        let setup_time = vireo_protocol::Timestamp::now();
        self.run_step(
            "registration",
            &Layout {
                federation: cluster.federation().clone(),
                relays,
                identity_seed: rand::random(),
                setup_time,
            },
        )
        .await?;
        if let Some(history) = PreloadedHistory::new(self.workload, setup_time) {
            self.log_phase("loading preloaded records");
            history.load_into(self.testbed).await?;
        }
        self.log_phase("sending preload messages");
        self.run_step("preload", &()).await?;
        self.wait_for_empty_outboxes().await?;
        cluster.wait_until_mirrored().await?;
        if self.workload.relays.standalone_image_mirror {
            self.log_phase("waiting for the first images");
            mirrors::wait_for_images(cluster).await?;
        }
        self.log_phase("connecting devices");
        self.run_step("connection", &()).await?;
        self.log_phase("synchronizing clocks");
        self.run_step("clock synchronization", &()).await?;
        Ok(hashes.remove(0))
    }

    async fn run_step(&mut self, name: &str, input: &impl serde::Serialize) -> Result<()> {
        self.exchange.broadcast_value(input).await?;
        self.finish_step::<()>(name).await.map(drop)
    }

    /// Returns each shard's result of the step `name`, and records when they finished.
    async fn finish_step<T: DeserializeOwned>(&mut self, name: &str) -> Result<Vec<T>> {
        let (values, durations) = self.exchange.gather_timed_values().await?;
        let seconds = durations.iter().map(Duration::as_secs_f64).enumerate();
        let seconds = seconds.map(|(index, value)| (format!("shard-{index}"), value));
        self.steps.extend(Row::summarize_values(name, seconds));
        Ok(values)
    }

    async fn wait_for_empty_outboxes(&self) -> Result<()> {
        let deadline = Instant::now() + OUTBOX_TIMEOUT;
        while !monitor::are_outboxes_empty(self.testbed.cluster(), |_| true).await {
            ensure!(
                Instant::now() < deadline,
                "after {OUTBOX_TIMEOUT:?}, a relay is not ready or has undelivered messages"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the end of the drain phase, and whether nothing was pending then.
    async fn run_drain(&mut self, clock: Clock) -> Result<(Time, bool)> {
        let faults = self.workload.schedule_faults();
        let exists = |relay| {
            !faults
                .iter()
                .any(|fault| fault.entry.kind.destroys_relay() && fault.affects_relay(relay))
        };
        let deadline = self.workload.get_duration() + from_seconds(self.workload.drain_timeout_s);
        let last_fault_end = faults.iter().map(|fault| fault.end).max().unwrap_or_default();
        clock.sleep_until(self.workload.get_duration()).await;
        self.log_phase("drain");
        // A message appended between the shards' answers and the relays' is found in the next poll.
        let mut idle_poll_count = 0;
        loop {
            let is_idle =
                self.exchange.gather_values::<bool>().await?.into_iter().all(|is_idle| is_idle);
            let is_idle =
                is_idle && monitor::are_outboxes_empty(self.testbed.cluster(), exists).await;
            idle_poll_count = if is_idle { idle_poll_count + 1 } else { 0 };
            let is_drained = idle_poll_count >= 2;
            let now = clock.now();
            if (is_drained && now > last_fault_end) || now >= deadline {
                let drain_end = now.min(deadline);
                self.exchange.broadcast_value(&Some(drain_end)).await?;
                return Ok((drain_end, is_drained));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            self.exchange.broadcast_value(&None::<Time>).await?;
        }
    }

    fn log_phase(&self, phase: &str) {
        eprintln!("[{:7.1} s] {phase}", self.started_at.elapsed().as_secs_f64());
    }
}
