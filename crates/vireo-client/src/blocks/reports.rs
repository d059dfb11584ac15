//! Decides whether a device that sends no block observations may rely on a restored block.
//!
//! An HTTP client renews a block without a notice, and the home's settings do not change.
//! So no block is withdrawn while such a device may have used the new home.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId};

use crate::Result;
use crate::crypto::fallback::has_stored_key;
use crate::peer::Peer;
use crate::profile::properties::Property;

/// Which devices of the account have sent their observations in one incarnation.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlockReports {
    incarnation: u64,
    pub reported_devices: BTreeSet<DeviceId>,
    /// The devices that may have used the home. Each prevents withdrawals until it reports.
    awaited_devices: BTreeSet<DeviceId>,
}

impl Property for BlockReports {
    const NAME: &'static str = "block_reports";
}

impl BlockReports {
    pub fn load_for_incarnation(database: &Connection, incarnation: u64) -> Result<Self> {
        let stored = Self::load(database)?.filter(|stored| stored.incarnation >= incarnation);
        Ok(stored.unwrap_or(Self { incarnation, ..Self::default() }))
    }

    /// Records that `device` has reported in `incarnation`, and returns whether that is new.
    pub fn add_report(database: &Connection, incarnation: u64, device: DeviceId) -> Result<bool> {
        let mut reports = Self::load_for_incarnation(database, incarnation)?;
        let is_new = reports.incarnation == incarnation && reports.reported_devices.insert(device);
        if is_new {
            reports.store(database)?;
        }
        Ok(is_new)
    }

    pub fn is_report_awaited(&self) -> bool {
        !self.awaited_devices.is_subset(&self.reported_devices)
    }
}

/// The devices that this one has seen in a link, which therefore run the library.
#[derive(Default, Serialize, Deserialize)]
struct LinkedDevices(BTreeSet<DeviceId>);

impl Property for LinkedDevices {
    const NAME: &'static str = "linked_devices";
}

pub(crate) fn record_linked_device(database: &Connection, device: DeviceId) -> Result<()> {
    let mut linked = LinkedDevices::load(database)?.unwrap_or_default();
    if linked.0.insert(device) { linked.store(database) } else { Ok(()) }
}

/// Awaits the report of each of the `unreported` devices that may have used the home. Returns whether no
/// report is awaited.
pub(crate) fn await_reports(
    database: &Connection,
    account: AccountId,
    incarnation: u64,
    unreported: BTreeSet<DeviceId>,
    connected: &BTreeSet<DeviceId>,
) -> Result<bool> {
    let mut reports = BlockReports::load_for_incarnation(database, incarnation)?;
    let linked = LinkedDevices::load(database)?.unwrap_or_default().0;
    for device in unreported {
        let is_library =
            linked.contains(&device) || has_stored_key(database, Peer { account, device })?;
        if connected.contains(&device) || !is_library {
            reports.awaited_devices.insert(device);
        }
    }
    reports.store(database).map(|()| !reports.is_report_awaited())
}
