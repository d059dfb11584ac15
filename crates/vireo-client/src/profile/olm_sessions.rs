//! Ends the sending on stored Olm sessions.

use rusqlite::Connection;
use vireo_protocol::{DeviceId, DeviceList, EncryptionKey};

use super::properties::{Identity, Property};
use super::sql::{Encoded, Statements};
use crate::Result;
use crate::peer::Peer;

/// Makes the next message to `peer` start a new session.
pub(crate) fn retire_sessions(database: &Connection, owner: DeviceId, peer: Peer) -> Result<()> {
    let sql = "UPDATE olm_sessions SET can_send = 0 WHERE owner = ? AND peer = ? AND can_send";
    database.execute_cached(sql, (owner.0, Encoded(peer)))?;
    Ok(())
}

/// Stops sending on the sessions of each device whose identity key in `previous` is replaced in `list`.
/// A revoked device may have a copy of them.
pub(crate) fn retire_replaced_sessions(
    database: &Connection,
    previous: &DeviceList,
    list: &DeviceList,
) -> Result<()> {
    let account = list.account;
    let devices = previous.iter_active();
    for device in devices.filter(|device| is_replaced_key(list, device.id, device.encryption_key)) {
        let Some(identity) = Identity::load(database)? else { break };
        let owner = identity.to_device().id;
        if (identity.account, owner) == (account, device.id) {
            database.execute_cached("UPDATE olm_sessions SET can_send = 0 WHERE can_send", [])?;
        } else {
            retire_sessions(database, owner, Peer { account, device: device.id })?;
        }
    }
    Ok(())
}

pub(crate) fn is_replaced_key(list: &DeviceList, device: DeviceId, key: EncryptionKey) -> bool {
    list.iter_active().any(|listed| listed.id == device && listed.encryption_key != key)
}
