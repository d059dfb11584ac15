//! Timeline entries for changes of the account's device list.
//!
//! The device that makes a change sends its account a notice. Any device that has read its whole
//! timeline also reports what no notice has, so that a change cannot stay hidden.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_LISTED_DEVICES;
use vireo_protocol::{AccountId, Cursor, DeviceId, DeviceList, Signed};

use crate::device_list::list_active_ids;
use crate::payload::notice::Notice;
use crate::profile::device_lists::{load_device_list, load_own_device_list, store_device_list};
use crate::profile::history::load_cursor;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::{EntryKind, Result};

/// Queues a notice for the changes that the history omits, if it has reached `end`. Returns whether it has.
pub(crate) fn queue_missed_changes(
    database: &Connection,
    account: AccountId,
    is_closed: bool,
    end: Cursor,
) -> Result<bool> {
    let (reported, list) =
        (Reported::load_or_create(database, account)?, load_own_device_list(database, account)?);
    let is_due = !is_closed
        && reported.queued_version != Some(list.version)
        && load_cursor(database)? >= end;
    let known = KnownRemovals::load(database)?.unwrap_or_default().0;
    let is_missed =
        |device: &DeviceId| !reported.devices.contains(device) && !known.contains(device);
    let missed = Vec::from_iter(iter_revoked_ids(&list).filter(is_missed));
    Ok(is_due && queue_changes(database, &reported.devices, &list, &missed)?)
}

/// Makes the stored list the one against which changes are reported, unless there is one.
pub(crate) fn initialize_reports(database: &Connection, account: AccountId) -> Result<()> {
    if KnownRemovals::load(database)?.is_none() {
        let list = load_device_list(database, account)?;
        KnownRemovals(list.iter().flat_map(|list| iter_revoked_ids(list)).collect())
            .store(database)?;
    }
    Reported::load_or_create(database, account).map(drop)
}

/// Stores `list`, which this device has signed, and queues the notice for its changes from `previous`.
pub(crate) fn report_own_change(
    database: &Connection,
    previous: &BTreeSet<DeviceId>,
    list: &Signed<DeviceList>,
) -> Result<()> {
    if Reported::load(database)?.is_none() {
        Reported { devices: previous.clone(), queued_version: None }.store(database)?;
    }
    store_device_list(database, list)?;
    queue_changes(database, previous, list, &[]).map(drop)
}

/// Returns the entry for those of the changes in a notice that the history does not have yet.
pub(crate) fn apply_changes(
    database: &Connection,
    account: AccountId,
    mut added: Vec<DeviceId>,
    mut removed: Vec<DeviceId>,
) -> Result<EntryKind> {
    let mut devices = Reported::load_or_create(database, account)?.devices;
    let mut known = KnownRemovals::load(database)?.unwrap_or_default();
    // Each device that has missed both changes of another reports them.
    added.retain(|device| !(removed.contains(device) && known.0.contains(device)));
    known.add_devices(database, &removed)?;
    added.retain(|device| devices.insert(*device));
    removed.retain(|device| devices.remove(device));
    Reported { devices, queued_version: None }.store(database)?;
    if added.is_empty() && removed.is_empty() {
        return Ok(EntryKind::Control);
    }
    Ok(EntryKind::DevicesChanged { added, removed })
}

/// Returns whether the history has the removal of `device`, which makes an older addition obsolete.
pub(crate) fn is_removal_known(database: &Connection, device: DeviceId) -> Result<bool> {
    Ok(KnownRemovals::load(database)?.is_some_and(|known| known.0.contains(&device)))
}

fn iter_revoked_ids(list: &DeviceList) -> impl Iterator<Item = DeviceId> {
    list.devices.iter().filter(|device| device.revoked).map(|device| device.id)
}

/// Returns whether `list` differs from `previous`, or there are `missed` devices, which were added and revoked.
fn queue_changes(
    database: &Connection,
    previous: &BTreeSet<DeviceId>,
    list: &DeviceList,
    missed: &[DeviceId],
) -> Result<bool> {
    let active = list_active_ids(list);
    if active == *previous && missed.is_empty() {
        return Ok(false);
    }
    let [added, removed] = [&active - previous, previous - &active]
        .map(|devices| devices.into_iter().chain(missed.iter().copied()).collect());
    queue_notice(database, list.account, Notice::DevicesChanged { added, removed })?;
    let reported = Reported::load_or_create(database, list.account)?;
    Reported { queued_version: Some(list.version), ..reported }.store(database)?;
    Ok(true)
}

/// The active devices according to this device's history.
#[derive(Serialize, Deserialize)]
struct Reported {
    devices: BTreeSet<DeviceId>,
    /// The list for which this device has queued a notice since it last read one.
    queued_version: Option<u64>,
}

impl Property for Reported {
    const NAME: &'static str = "reported_devices";
}

impl Reported {
    fn load_or_create(database: &Connection, account: AccountId) -> Result<Self> {
        if let Some(reported) = Self::load(database)? {
            return Ok(reported);
        }
        let devices = load_device_list(database, account)?
            .map(|list| list_active_ids(&list))
            .unwrap_or_default();
        let reported = Self { devices, queued_version: None };
        reported.store(database).map(|()| reported)
    }
}

/// The devices whose removal is in the history or precedes it, oldest first.
#[derive(Default, Serialize, Deserialize)]
struct KnownRemovals(Vec<DeviceId>);

impl Property for KnownRemovals {
    const NAME: &'static str = "known_removals";
}

impl KnownRemovals {
    fn add_devices(&mut self, database: &Connection, devices: &[DeviceId]) -> Result<()> {
        self.0.retain(|device| !devices.contains(device));
        self.0.extend(devices);
        self.0.drain(..self.0.len().saturating_sub(2 * MAX_LISTED_DEVICES));
        self.store(database)
    }
}
