//! How far this device has read each sender, and how far each sender reports to have read it.

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey};

use super::sql::{Encoded, Statements};
use crate::Result;
use crate::crypto::ratchets::Peer;

pub(crate) fn load_last_key(database: &Connection, peer: Peer) -> Result<MessageKey> {
    let sql = "SELECT last_key FROM incoming_flows WHERE peer = ?";
    Ok(database.query_value(sql, [Encoded(peer)])?.unwrap_or_default())
}

/// Raises both keys of the flow from `peer`.
pub(crate) fn store_flow(
    database: &Connection,
    peer: Peer,
    last_key: MessageKey,
    read_through: MessageKey,
) -> Result<()> {
    database.execute_cached(
        "INSERT INTO incoming_flows VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE
         SET last_key = max(last_key, ?2), read_through = max(coalesce(read_through, ?3), ?3)",
        (Encoded(peer), last_key.0, read_through.0),
    )?;
    Ok(())
}

/// Returns the highest key that this device has read from `account`, unless it waits for a resend.
pub(crate) fn load_own_read_through(
    database: &Connection,
    account: AccountId,
) -> Result<MessageKey> {
    let sql = "SELECT last_key FROM incoming_flows WHERE peer BETWEEN ?1 AND ?2
               AND NOT EXISTS (SELECT 1 FROM repairs WHERE sender = substr(?1, 1, 32))
               ORDER BY last_key DESC LIMIT 1";
    Ok(database.query_value(sql, get_peer_range(account))?.unwrap_or_default())
}

/// Returns the highest key of this account that any device of `account` reports to have read.
pub(crate) fn load_reported_read_through(
    database: &Connection,
    account: AccountId,
) -> Result<MessageKey> {
    let sql = "SELECT read_through FROM incoming_flows WHERE peer BETWEEN ? AND ?
               AND read_through IS NOT NULL ORDER BY read_through DESC LIMIT 1";
    Ok(database.query_value(sql, get_peer_range(account))?.unwrap_or_default())
}

fn get_peer_range(account: AccountId) -> [Encoded<Peer>; 2] {
    [0, 0xff].map(|byte| Encoded(Peer { account, device: DeviceId([byte; 32]) }))
}
