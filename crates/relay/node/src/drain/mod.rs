//! Moves every account off a relay under its standby policy. See `docs/drain.md`.
//!
//! Only the request to drain is stored. The moves are ordinary ones, so a restart or a new leader
//! resumes by scanning the accounts that remain.

mod driver;
mod host;
mod pacing;
mod scheduler;
mod survey;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use crate::api::Problem;
use crate::api::extract::JsonBody;
use axum::extract::State as Extract;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep};
use vireo_core::{AdminQuery, AdminResponse, Statistics};
use vireo_protocol::{ApiError, ErrorCode, RelayId};
use vireo_state::{Key, prefixes};
use vireo_storage::{Urgency, Writer};

use crate::drain::driver::Driver;
pub(crate) use crate::drain::host::{LeaderDrainHost, run_drain};
pub use crate::drain::scheduler::Tier;

/// Empties a relay of 200,000 accounts in 100 s.
pub const DEFAULT_ACCOUNTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(2000).unwrap();

/// What a drain needs from its relay during one leadership term.
pub trait DrainHost: Sync {
    /// Returns the number of partitions.
    fn partition_count(&self) -> usize;

    /// Sends `query` to one partition.
    fn query_partition(
        &self,
        partition_index: usize,
        query: AdminQuery,
    ) -> impl Future<Output = Result<AdminResponse, ApiError>> + Send;

    /// Returns the totals of all partitions.
    fn collect_statistics(&self) -> impl Future<Output = Result<Statistics, ApiError>> + Send;

    /// Registers the relay as closing at the directory, and learns which relays are open.
    fn close_relay(&self) -> impl Future<Output = Result<(), ApiError>> + Send;

    /// Returns the relays that can take accounts over, or none unless this relay is closing.
    fn list_destinations(&self) -> Option<Vec<RelayId>>;

    /// Returns `drain.successors` of the relay that is drained.
    fn list_successors(&self) -> Vec<RelayId>;

    /// Asks `destination` how willing it is to take the accounts.
    fn query_tier(&self, destination: RelayId) -> BoxFuture<'static, Tier>;

    /// Sets whether the relay refuses new accounts.
    fn set_draining(&self, is_draining: bool);
}

/// The body of `POST /drain`, which starts a drain or changes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DrainRequest {
    /// The maximum rate of offers. If absent, the rate of the running drain, or the default.
    pub accounts_per_second: Option<NonZeroU32>,
    /// The relays that replace `drain.successors`. If empty, those of the running drain.
    #[serde(default)]
    pub successors: Vec<RelayId>,
}

/// The answer of every `/drain` route; `null` if the relay is not draining.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrainProgress {
    /// Whether the drain advances.
    pub state: DrainState,
    /// By how many accounts the relay has shrunk since the drain started.
    pub moved_count: u64,
    /// The accounts that the relay still hosts.
    pub remaining_count: u64,
    /// Whether both counts omit accounts, because stored data is damaged.
    pub is_count_incomplete: bool,
    /// The recent rate of departures.
    pub accounts_per_second: f64,
    /// The time to completion at that rate.
    pub estimated_seconds: Option<u64>,
}

/// Whether a drain advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    /// Accounts are leaving.
    Running,
    /// The remaining accounts are damaged or allow no relay that accepts them. Offers continue.
    Stalled,
    /// The relay hosts no account, and none is arriving.
    Complete,
}

/// The drain of one process. Clones share it.
#[derive(Clone, Default)]
pub struct Drain {
    /// The commands of the current or last term.
    commands: Arc<Mutex<Option<CommandSender>>>,
}

type CommandSender =
    mpsc::Sender<(Command, oneshot::Sender<Result<Option<DrainProgress>, ApiError>>)>;

enum Command {
    GetProgress,
    Start(DrainRequest),
    Cancel,
}

/// The row that exists while the relay drains.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Settings {
    accounts_per_second: NonZeroU32,
    initial_count: u64,
}

impl Drain {
    /// Returns the admin routes `GET /drain`, `POST /drain` and `POST /drain/cancel`.
    pub fn build_routes(&self) -> Router {
        let start = |drain, JsonBody(request)| send_command(drain, Command::Start(request));
        Router::new()
            .route("/drain", get(|drain| send_command(drain, Command::GetProgress)).post(start))
            .route("/drain/cancel", post(|drain| send_command(drain, Command::Cancel)))
            .with_state(self.clone())
    }

    /// Resumes a stored drain and serves the routes. Drop the future when the term ends.
    pub async fn run_term(&self, host: &impl DrainHost, mut writer: Writer) -> ! {
        let settings = SETTINGS.read(&mut writer).unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the drain's settings, so no drain is resumed");
            None
        });
        let mut driver = settings.map(|settings| Driver::new(settings, host.partition_count()));
        if let Some(driver) = &mut driver {
            driver.successors = SUCCESSORS.read(&mut writer).ok().flatten().unwrap_or_default();
        }
        host.set_draining(driver.is_some());
        let (sender, mut commands) = mpsc::channel(1);
        *self.commands.lock() = Some(sender);
        let mut ticks = interval(STEP_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // A separate future, so that commands are answered while the directory is unreachable.
        let mut registration = None;
        loop {
            if driver.is_none() {
                registration = None;
            }
            tokio::select! {
                () = registration.get_or_insert_with(|| Box::pin(register_closing(host))), if driver.is_some() => {}
                Some((command, reply)) = commands.recv() => {
                    // The operator may have disconnected.
                    let _ = reply.send(handle_command(command, host, &mut writer, &mut driver).await);
                }
                _ = ticks.tick(), if driver.is_some() => if let Some(driver) = &mut driver {
                    driver.run_step(host).await;
                }
            }
        }
    }
}

/// Drains the partitions of `host` until they are empty, and reports the progress.
pub(crate) async fn drain_all_accounts(
    host: &impl DrainHost,
    report_progress: impl Fn(DrainProgress),
) -> Result<(), ApiError> {
    let settings = Settings { accounts_per_second: pacing::MIN_EXPORT_RATE, initial_count: 0 };
    let mut driver = Driver::new(settings, host.partition_count());
    let mut ticks = interval(STEP_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        for _ in 0..STEPS_PER_REPORT {
            let due_at = ticks.tick().await;
            driver.run_step(host).await;
            let rate = &mut driver.settings.accounts_per_second;
            *rate = pacing::adjust_export_rate(*rate, due_at.elapsed());
        }
        let progress = driver.get_progress(&host.collect_statistics().await?);
        if progress.state == DrainState::Complete {
            return Ok(());
        }
        report_progress(progress);
    }
}

/// Keeps the relay registered as closing. Never returns.
async fn register_closing(host: &impl DrainHost) {
    let mut is_registered = false;
    loop {
        if !is_registered || host.list_destinations().is_none() {
            let result = host.close_relay().await;
            is_registered = result
                .inspect_err(|error| tracing::warn!(%error, "the drain waits for the directory"))
                .is_ok();
        }
        sleep(REGISTRATION_INTERVAL).await;
    }
}

async fn send_command(
    drain: Extract<Drain>,
    command: Command,
) -> Result<Json<Option<DrainProgress>>, Problem> {
    let (commands, (reply, result)) = (drain.commands.lock().clone(), oneshot::channel());
    let call = async {
        commands?.send((command, reply)).await.ok()?;
        result.await.ok()
    };
    let detail = "this node is not the relay's leader; run the command on the leader";
    Ok(Json(call.await.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, detail))??))
}

async fn handle_command(
    command: Command,
    host: &impl DrainHost,
    writer: &mut Writer,
    driver: &mut Option<Driver>,
) -> Result<Option<DrainProgress>, ApiError> {
    match command {
        Command::GetProgress => {}
        Command::Start(request) => {
            let mut settings = match driver {
                Some(driver) => driver.settings,
                None => Settings {
                    accounts_per_second: DEFAULT_ACCOUNTS_PER_SECOND,
                    initial_count: host.collect_statistics().await?.account_count,
                },
            };
            settings.accounts_per_second =
                request.accounts_per_second.unwrap_or(settings.accounts_per_second);
            SETTINGS.write(writer, &settings);
            let successors = match driver {
                Some(driver) if request.successors.is_empty() => driver.successors.clone(),
                _ => request.successors,
            };
            SUCCESSORS.write(writer, &successors);
            commit_writes(writer).await?;
            let driver =
                driver.get_or_insert_with(|| Driver::new(settings, host.partition_count()));
            (driver.settings, driver.successors) = (settings, successors);
        }
        Command::Cancel => {
            SETTINGS.delete(writer);
            commit_writes(writer).await?;
            *driver = None;
        }
    }
    host.set_draining(driver.is_some());
    let Some(driver) = driver else { return Ok(None) };
    Ok(Some(driver.get_progress(&host.collect_statistics().await?)))
}

async fn commit_writes(writer: &mut Writer) -> Result<(), ApiError> {
    writer
        .commit(Urgency::Immediate)
        .await
        .map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))
}

const SETTINGS: Key<Settings> = Key::new(prefixes::relay::DRAIN_SETTINGS);
const SUCCESSORS: Key<Vec<RelayId>> = Key::new(prefixes::relay::DRAIN_SUCCESSORS);
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(1);
const STEPS_PER_REPORT: usize = 25;
/// About the duration of one small move in a data center.
const STEP_INTERVAL: Duration = Duration::from_millis(40);
