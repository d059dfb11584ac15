//! Selects the devices and sessions for a row, or the fetch of keys that must precede it.

use vireo_protocol::{AccountId, Device, KeyQuery};

use super::sealing::Batch;
use crate::Result;
use crate::key_fetch::{FetchedKeys, KeyFetch};
use crate::peer::Peer;
use crate::platform::time::Instant;
use crate::profile::addressees::{Addressees, record_addressees};
use crate::profile::device_lists::{
    has_recent_refresh_failure, load_active_devices, record_refresh_failure, store_device_list,
};
use crate::profile::outbox::{self as table, GroupJob, Job, QueuedRow};

/// A recipient's active devices.
#[derive(Clone)]
pub(super) struct ActiveDevices {
    pub devices: Vec<Device>,
    /// Whether the fetch has found the account unregistered or closed.
    pub is_absent: bool,
    /// Those without a session or a prekey. They read with inherited keys, or ask for a resend.
    pub unreachable: Vec<Device>,
    /// Those that had no session before this transaction.
    claimed: Vec<Device>,
}

impl Batch<'_> {
    /// Selects a session with each device that `row` is encrypted for, and returns those devices. The inner error
    /// is the fetch that must precede the row.
    pub fn select_sessions(
        &mut self,
        account: AccountId,
        row: &QueuedRow,
    ) -> Result<Result<Vec<Device>, KeyFetch>> {
        let active = match self.resolve_devices(account, row)? {
            Ok(active) => active,
            Err(fetch) => return Ok(Err(fetch)),
        };
        let mut devices = select_devices(&active.devices, row);
        devices.retain(|device| !active.unreachable.contains(device));
        if let Some(key) = row.addressee_key {
            let addressees = Addressees::load(self.database, account)?.list_devices(key, &[]);
            devices.retain(|device| addressees.contains(&device.id));
        }
        let mut missing = self.sealer.select_sessions(account, &devices)?;
        if missing.is_empty() {
            return Ok(Ok(devices));
        }
        let is_optional = self.filter_by_fallback_key(account, &missing)? == missing;
        // An unused session is not stored, so two partial claims would alternate forever.
        missing.retain(|device| !active.claimed.contains(device));
        missing.extend(select_devices(&active.claimed, row));
        self.create_fetch(account, &missing, is_optional).map(Err)
    }

    /// Returns whether `devices` are all the active ones of the resolved `account`.
    pub fn has_all_devices(&self, account: AccountId, devices: &[Device]) -> bool {
        self.resolved
            .get(&account)
            .is_some_and(|active| !active.is_absent && active.devices == devices)
    }

    /// Returns the devices that a notice about a group is encrypted for. It needs no session, and only an
    /// invitation waits for the refresh of a stored list, because members announce each change.
    pub fn select_notice_devices(
        &mut self,
        account: AccountId,
        job: &GroupJob,
    ) -> Result<Result<Vec<Device>, KeyFetch>> {
        let is_invitation = matches!(job, GroupJob::Records { is_invitation: true, .. });
        if !is_invitation && let Some(devices) = load_active_devices(self.database, account)? {
            return Ok(Ok(devices));
        }
        Ok(match self.refresh_devices(account)? {
            Ok(active) => Ok(active.devices),
            Err(stored) => Err(self.create_fetch(account, &[], stored.is_some())?),
        })
    }

    /// The inner error is the refresh of the list of `account`, which `row` must wait for.
    pub fn resolve_devices(
        &mut self,
        account: AccountId,
        row: &QueuedRow,
    ) -> Result<Result<ActiveDevices, KeyFetch>> {
        Ok(match self.refresh_devices(account)? {
            Ok(active) => Ok(active),
            Err(stored) => Err(self.create_refresh(account, stored, row)?),
        })
    }

    /// Applies the fetched keys of `account`. If its list needs a refresh, the inner error holds the
    /// stored devices.
    pub fn refresh_devices(
        &mut self,
        account: AccountId,
    ) -> Result<Result<ActiveDevices, Option<Vec<Device>>>> {
        let (database, now) = (self.database, self.sender.now);
        if let Some(active) = self.resolved.get(&account) {
            return Ok(Ok(active.clone()));
        }
        let fetched = self.keys.fetched.remove(&account);
        self.keys.uncommitted.extend(fetched.clone().map(|fetched| (account, fetched)));
        match &fetched {
            Some(FetchedKeys { devices: Some(list), .. }) => {
                store_device_list(database, list)?;
                self.keys.refreshed_at.insert(account, Instant::now());
            }
            Some(FetchedKeys { is_absent: false, .. }) => {
                record_refresh_failure(database, account, now)?;
                self.keys.refreshed_at.remove(&account);
            }
            _ => {}
        }
        let fetched = fetched.unwrap_or_default();

        let has_failed = has_recent_refresh_failure(database, account, now)?;
        let devices = match load_active_devices(database, account)? {
            // The home reports the message as expired. If the account registers first, its device
            // asks for a resend.
            _ if fetched.is_absent => Vec::new(),
            Some(devices) if has_failed || self.keys.refreshed_at.contains_key(&account) => devices,
            stored => return Ok(Err(stored)),
        };
        record_addressees(database, account, &devices)?;
        // While the home does not answer, a session starts from the stored fallback key at once.
        let is_home_silent = has_failed && !self.keys.refreshed_at.contains_key(&account);
        let claimed = self.sealer.select_sessions(account, &devices)?;
        for &device in &claimed {
            if is_home_silent || fetched.claimed_devices.contains(&device.id) {
                self.sealer.start_session(account, device, &fetched.prekeys)?;
            }
        }
        let mut unreachable = self.sealer.select_sessions(account, &devices)?;
        unreachable.retain(|device| fetched.claimed_devices.contains(&device.id));
        let active = ActiveDevices { devices, is_absent: fetched.is_absent, unreachable, claimed };
        self.resolved.insert(account, active.clone());
        Ok(Ok(active))
    }

    /// The refresh of a stored list also claims the prekeys that `row` is expected to need.
    fn create_refresh(
        &mut self,
        account: AccountId,
        stored: Option<Vec<Device>>,
        row: &QueuedRow,
    ) -> Result<KeyFetch> {
        let devices = select_devices(stored.as_deref().unwrap_or_default(), row);
        let missing = self.sealer.select_sessions(account, &devices)?;
        self.create_fetch(
            account,
            &self.filter_by_fallback_key(account, &missing)?,
            stored.is_some(),
        )
    }

    pub fn create_fetch(
        &self,
        account: AccountId,
        claimed: &[Device],
        is_optional: bool,
    ) -> Result<KeyFetch> {
        let claim_devices = claimed.iter().map(|device| device.id).collect();
        let last_row_id = table::find_last_queued_row(self.database, account)?;
        let waiting_since = match is_optional {
            true => None,
            false => table::record_key_wait(self.database, account, self.sender.now)?,
        };
        let query = KeyQuery { account, claim_devices };
        Ok(KeyFetch { query, is_optional, last_row_id, waiting_since })
    }

    /// Returns those of `devices` with which a session can start without their home.
    fn filter_by_fallback_key(
        &self,
        account: AccountId,
        devices: &[Device],
    ) -> Result<Vec<Device>> {
        let mut selected = Vec::new();
        for device in devices {
            let key = self.sealer.load_fallback_key(Peer { account, device: device.id })?;
            selected.extend(key.map(|_| *device));
        }
        Ok(selected)
    }
}

/// Returns those of the recipient's active `devices` that `row` is for.
pub(super) fn select_devices(devices: &[Device], row: &QueuedRow) -> Vec<Device> {
    let is_selected = |listed: &&Device| match &row.job {
        None => true,
        Some(Job::Notice(_) | Job::Group(..)) => false,
        Some(Job::Resend { device, .. }) => listed.id == *device,
        Some(Job::Copies(copies)) => copies.devices.contains(&listed.id),
    };
    devices.iter().filter(is_selected).copied().collect()
}
