//! Decides whether a device that sends no block observations may rely on a restored block.
//!
//! A device of an earlier release or an HTTP client renews a block without a notice, and the home's
//! settings do not change. So no block is withdrawn while such a device may have used the new home.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, ErrorCode, KeyQuery};

use crate::Result;
use crate::client::Context;
use crate::crypto::fallback::has_stored_key;
use crate::crypto::ratchets::Peer;
use crate::device_changes::list_active_ids;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::properties::Property;

/// Which devices of the account have sent their observations in one incarnation.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlockReports {
    incarnation: u64,
    reported_devices: BTreeSet<DeviceId>,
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

impl Context {
    /// Returns whether each other device has reported in `incarnation`, or has not connected in it.
    ///
    /// A library of any release publishes prekeys when it first connects to a new home, and repeats its
    /// own blocks. A device that is not known to be linked or to have published prekeys gives no such evidence.
    pub async fn has_all_block_reports(&self, incarnation: u64) -> Result<bool> {
        let (account, own_device) = (self.account, self.device_key.to_id());
        let load = move |database: &_| BlockReports::load_for_incarnation(database, incarnation);
        let reports = self.profile.read(load).await?;
        if reports.is_report_awaited() {
            return Ok(false);
        }
        let list = self.profile.read(move |database| load_own_device_list(database, account));
        let mut unreported = &list_active_ids(&list.await?.record) - &reports.reported_devices;
        unreported.remove(&own_device);
        if unreported.is_empty() {
            return Ok(true);
        }
        let connected = self.list_devices_with_prekeys(account, &unreported).await?;
        let store = self.profile.write(move |database| {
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
        });
        store.await
    }

    /// Claims a one-time prekey of each of `devices` that has one.
    async fn list_devices_with_prekeys(
        &self,
        account: AccountId,
        devices: &BTreeSet<DeviceId>,
    ) -> Result<BTreeSet<DeviceId>> {
        let query = KeyQuery { account, claim_devices: devices.iter().copied().collect() };
        match self.session.get_keys(query).await {
            Err(error) if error.is_refusal(ErrorCode::AccountClosed) => Ok(devices.clone()),
            result => Ok(result?.prekeys.iter().map(|prekey| prekey.device).collect()),
        }
    }
}
