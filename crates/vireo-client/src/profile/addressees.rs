//! The devices of a recipient for which this device has sent each message.

use rusqlite::Connection;
use vireo_protocol::{AccountId, Device, DeviceId, MessageKey};

use super::device_lists::load_active_devices;
use super::properties::Property;
use super::sql::Statements;
use crate::Result;

/// Each active device of an account, and the key above which messages were sent for it.
pub(crate) struct Addressees(Vec<(DeviceId, MessageKey)>);

impl Addressees {
    pub fn load(database: &Connection, account: AccountId) -> Result<Self> {
        let sql = "SELECT after_key FROM addressees WHERE account = ? AND device = ?";
        let mut devices = Vec::new();
        for Device { id, .. } in load_active_devices(database, account)?.unwrap_or_default() {
            devices.push((
                id,
                database.query_value(sql, (account.0, id.0))?.unwrap_or(MessageKey::MAX),
            ));
        }
        Ok(Self(devices))
    }

    pub fn is_active(&self, device: DeviceId) -> bool {
        self.0.iter().any(|(id, _)| *id == device)
    }

    /// Lists the active devices for which the message with `key` was sent or resent.
    pub fn list_devices(&self, key: MessageKey, resent_to: &[DeviceId]) -> Vec<DeviceId> {
        let devices =
            self.0.iter().filter(|(id, after_key)| key > *after_key || resent_to.contains(id));
        devices.map(|(id, _)| *id).collect()
    }
}

/// Records that the messages to `account` are for `devices` from this transaction on.
pub(crate) fn record_addressees(
    database: &Connection,
    account: AccountId,
    devices: &[Device],
) -> Result<()> {
    let last_key = MessageKey::load(database)?.unwrap_or_default();
    for device in devices {
        // The last key decreases when a future key is corrected.
        database.execute_cached(
            "INSERT INTO addressees VALUES (?1, ?2, ?3)
             ON CONFLICT DO UPDATE SET after_key = ?3 WHERE after_key > ?3",
            (account.0, device.id.0, last_key.0),
        )?;
    }
    Ok(())
}
