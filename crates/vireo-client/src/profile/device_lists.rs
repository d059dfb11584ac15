//! Verified device lists.

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceList, Signed, Timestamp};

use super::sql::{Encoded, Statements};
use crate::{Error, Result};

pub(crate) fn load_device_list(
    database: &Connection,
    account: AccountId,
) -> Result<Option<Signed<DeviceList>>> {
    database.query_value("SELECT devices FROM device_lists WHERE account = ?", [Encoded(account)])
}

/// Loads the list of the profile's own `account`, which every complete profile has.
pub(crate) fn load_own_device_list(
    database: &Connection,
    account: AccountId,
) -> Result<Signed<DeviceList>> {
    load_device_list(database, account)?
        .ok_or_else(|| Error::Profile(format!("the profile has no device list of {account}")))
}

/// Stores `devices` unless the same or a higher version is stored.
pub(crate) fn store_device_list(database: &Connection, devices: &Signed<DeviceList>) -> Result<()> {
    let stored = load_device_list(database, devices.account)?;
    if stored.is_none_or(|stored| stored.version < devices.version) {
        database.execute_cached(
            "REPLACE INTO device_lists (account, devices) VALUES (?, ?)",
            (Encoded(devices.account), Encoded(devices)),
        )?;
    }
    Ok(())
}

pub(crate) fn record_refresh_failure(database: &Connection, account: AccountId) -> Result<()> {
    let sql = "UPDATE device_lists SET refresh_failed_at = ? WHERE account = ?";
    database.execute_cached(sql, (Timestamp::now().0, Encoded(account)))?;
    Ok(())
}

/// Returns whether any process has recently timed out on the home of `account`.
pub(crate) fn has_recent_refresh_failure(
    database: &Connection,
    account: AccountId,
) -> Result<bool> {
    let sql = "SELECT 1 FROM device_lists WHERE account = ? AND abs(? - refresh_failed_at) < ?";
    let parameters = (Encoded(account), Timestamp::now().0, REFRESH_RETRY_DELAY_MS);
    Ok(database.prepare_cached(sql)?.exists(parameters)?)
}

const REFRESH_RETRY_DELAY_MS: u64 = 15_000;
