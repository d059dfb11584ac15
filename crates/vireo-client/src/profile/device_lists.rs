//! Verified device lists, and the revocations that any version of them has contained.

use rusqlite::Connection;
use vireo_protocol::limits::MAX_LISTED_DEVICES;
use vireo_protocol::{AccountId, Device, DeviceId, DeviceList, Signed, Timestamp};

use super::groups::{end_chains_of_member, forget_chain_holder};
use super::olm_sessions::retire_replaced_sessions;
use super::sql::{Encoded, Statements};
use crate::{Error, Result};

pub(crate) fn load_device_list(
    database: &Connection,
    account: AccountId,
) -> Result<Option<Signed<DeviceList>>> {
    let sql = "SELECT devices FROM device_lists WHERE account = ?";
    let list: Option<Signed<DeviceList>> = database.query_value(sql, [Encoded(account)])?;
    // Formats up to 5 have stored any list with a valid signature.
    Ok(list.filter(|list| list.validate().is_ok()))
}

/// Returns the devices of `account` that messages are encrypted for; `None` without a list.
pub(crate) fn load_active_devices(
    database: &Connection,
    account: AccountId,
) -> Result<Option<Vec<Device>>> {
    let Some(mut list) = load_device_list(database, account)? else { return Ok(None) };
    remove_reinstated_devices(database, &mut list.record)?;
    Ok(Some(list.iter_active().copied().collect()))
}

/// Loads the list of the profile's own `account`, which every complete profile has.
pub(crate) fn load_own_device_list(
    database: &Connection,
    account: AccountId,
) -> Result<Signed<DeviceList>> {
    load_device_list(database, account)?
        .ok_or_else(|| Error::Profile(format!("the profile has no device list of {account}")))
}

/// Stores `devices` unless the same or a higher version is stored, and its revocations in
/// either case. Ignores a list that no home would accept.
pub(crate) fn store_device_list(database: &Connection, devices: &Signed<DeviceList>) -> Result<()> {
    if devices.validate().is_err() {
        return Ok(());
    }
    let stored = load_device_list(database, devices.account)?;
    let mut revocations = load_revocations(database, devices.account)?;
    let known_count = revocations.len();
    // A list stored by profile format 2 has unrecorded revocations.
    for device in stored.iter().chain([devices]).flat_map(|list| &list.devices) {
        if device.revoked && !revocations.contains(&device.id) {
            revocations.push(device.id);
        }
    }
    if stored.as_ref().is_none_or(|stored| stored.version < devices.version) {
        stored.iter().try_for_each(|stored| retire_replaced_sessions(database, stored, devices))?;
        forget_chain_holder(database, devices.account)?;
        // A recovery drops devices without revoking them.
        if stored
            .iter()
            .flat_map(|stored| stored.iter_active())
            .any(|device| !devices.is_active(device.id))
        {
            end_chains_of_member(database, devices.account)?;
        }
        database.execute_cached(
            "INSERT INTO device_lists (account, devices) VALUES (?1, ?2) \
             ON CONFLICT DO UPDATE SET devices = ?2, refresh_failed_at = 0",
            (Encoded(devices.account), Encoded(devices)),
        )?;
        let sql = "UPDATE recipients SET has_changed = 1 WHERE account = ?";
        database.execute_cached(sql, [devices.account.0])?;
    }
    if revocations.len() > known_count {
        end_chains_of_member(database, devices.account)?;
        let newest = &revocations[revocations.len().saturating_sub(MAX_STORED_REVOCATIONS)..];
        let sql = "UPDATE device_lists SET revocations = ? WHERE account = ?";
        database.execute_cached(sql, (Encoded(newest), Encoded(devices.account)))?;
    }
    Ok(())
}

/// Removes and returns the devices that are active in `list` although another version revoked them.
/// A recovery from an outdated profile signs such a list.
pub(crate) fn remove_reinstated_devices(
    database: &Connection,
    list: &mut DeviceList,
) -> Result<Vec<Device>> {
    let revocations = load_revocations(database, list.account)?;
    let is_reinstated = |device: &mut Device| !device.revoked && revocations.contains(&device.id);
    Ok(list.devices.extract_if(.., is_reinstated).collect())
}

pub(crate) fn load_revocations(database: &Connection, account: AccountId) -> Result<Vec<DeviceId>> {
    let sql = "SELECT revocations FROM device_lists WHERE account = ? AND revocations IS NOT NULL";
    Ok(database.query_value(sql, [Encoded(account)])?.unwrap_or_default())
}

/// Also checks the stored list, whose revocations profile format 2 did not record.
pub(crate) fn is_device_revoked(
    database: &Connection,
    account: AccountId,
    id: DeviceId,
) -> Result<bool> {
    let list = load_device_list(database, account)?;
    let mut listed = list.iter().flat_map(|list| &list.devices);
    Ok(listed.any(|device| device.id == id && device.revoked)
        || load_revocations(database, account)?.contains(&id))
}

pub(crate) fn record_refresh_failure(
    database: &Connection,
    account: AccountId,
    now: Timestamp,
) -> Result<()> {
    let sql = "UPDATE device_lists SET refresh_failed_at = ? WHERE account = ?";
    database.execute_cached(sql, (now.0, Encoded(account)))?;
    Ok(())
}

/// Returns whether any process has recently timed out on the home of `account`.
pub(crate) fn has_recent_refresh_failure(
    database: &Connection,
    account: AccountId,
    now: Timestamp,
) -> Result<bool> {
    let sql = "SELECT 1 FROM device_lists WHERE account = ? AND abs(? - refresh_failed_at) < ?";
    let parameters = (Encoded(account), now.0, REFRESH_RETRY_DELAY_MS);
    Ok(database.prepare_cached(sql)?.exists(parameters)?)
}

/// For each account.
const MAX_STORED_REVOCATIONS: usize = MAX_LISTED_DEVICES;
const REFRESH_RETRY_DELAY_MS: u64 = 15_000;
