//! What a relay does as a cell of a fleet. See `docs/fleets.md`.

mod hops;
mod invites;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use vireo_protocol::directory::JoinFleet;
use vireo_protocol::{FederationId, FleetRecord, RelayId, Signed};

pub(crate) use self::hops::build_routes;
pub use self::hops::{HopRequest, MAX_HOP_BATCH_SIZE, is_account_movable};
use crate::{Relay, RelayConfig};

/// The relay's fleet, if it has one.
pub(crate) struct Membership {
    record: watch::Sender<Option<Signed<FleetRecord>>>,
    /// One for each invite that waits for the first cell.
    redemption_permits: Semaphore,
}

impl Membership {
    pub fn load(config: &RelayConfig, federation: FederationId, relay: RelayId) -> Result<Self> {
        let record = config.fleet_file.as_ref().map(|path| read_record(path, federation, relay));
        Ok(Self {
            record: watch::Sender::new(record.transpose()?),
            redemption_permits: Semaphore::new(invites::MAX_CONCURRENT_REDEMPTIONS),
        })
    }

    pub fn get_record(&self) -> Option<Signed<FleetRecord>> {
        self.record.borrow().clone()
    }

    pub fn contains_cell(&self, relay: RelayId) -> bool {
        self.record.borrow().as_ref().is_some_and(|record| record.cells.contains(&relay))
    }
}

impl Relay {
    /// Applies each new content of `fleet_file`. Never returns.
    pub(crate) async fn follow_fleet_file(self: Arc<Self>) -> Result<()> {
        let Some(path) = &self.config.fleet_file else { return std::future::pending().await };
        let mut last_modification_time = None;
        loop {
            let modification_time = path.metadata().and_then(|metadata| metadata.modified()).ok();
            if std::mem::replace(&mut last_modification_time, modification_time)
                != modification_time
            {
                match read_record(path, self.federation, self.id) {
                    Ok(record) => drop(self.fleet.record.send_replace(Some(record))),
                    Err(error) => tracing::warn!("keeping the previous fleet record: {error:#}"),
                }
            }
            sleep(FILE_POLL_INTERVAL).await;
        }
    }

    /// Keeps the record in the directory, also after a restore of the directory.
    pub(crate) async fn maintain_fleet_membership(self: Arc<Self>) {
        // A second copy of the relay gets no lease, and so cannot change the fleet of the first.
        self.lease.wait_until_valid().await;
        let mut records = self.fleet.record.subscribe();
        loop {
            let Some(record) = records.borrow_and_update().clone() else { return };
            let mut delay = JOIN_INTERVAL;
            if let Err(error) = self.directory.execute_request(JoinFleet(record)).await {
                tracing::warn!(%error, "cannot store the fleet record in the directory");
                delay = JOIN_RETRY_DELAY;
            }
            let _ = timeout(delay, records.changed()).await;
        }
    }
}

fn read_record(
    path: &Path,
    federation: FederationId,
    relay: RelayId,
) -> Result<Signed<FleetRecord>> {
    let record: Signed<FleetRecord> = vireo_config::load_toml(path)?;
    let result = record.verify_for_cell(federation, relay);
    result.with_context(|| format!("invalid fleet_file {}", path.display()))
}

const FILE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const JOIN_INTERVAL: Duration = Duration::from_secs(60);
const JOIN_RETRY_DELAY: Duration = Duration::from_secs(10);
