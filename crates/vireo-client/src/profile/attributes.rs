//! The attributes of this account's messages, from their entry into the outbox.

use rusqlite::Connection;
use vireo_protocol::AccountId;

use super::sql::{Encoded, Statements};
use crate::Result;
use crate::message_id::HeaderId;
use crate::payload::attributes::Attributes;

pub(crate) fn load_attributes(database: &Connection, id: HeaderId) -> Result<Attributes> {
    let sql = "SELECT attributes FROM sent_attributes WHERE message_id = ?";
    Ok(database.query_value(sql, [id.0])?.unwrap_or_default())
}

pub(crate) fn store_attributes(
    database: &Connection,
    id: HeaderId,
    attributes: Attributes,
) -> Result<()> {
    if attributes != Attributes::default() {
        let (target_id, revision) =
            attributes.edit.map(|edit| (edit.target.id.0, edit.revision)).unzip();
        let sql = "REPLACE INTO sent_attributes VALUES (?, ?, ?, ?)";
        database.execute_cached(sql, (id.0, Encoded(attributes), target_id, revision))?;
    }
    Ok(())
}

/// Lists the edits of the own message `id` with their revisions, highest first.
pub(crate) fn list_edits(database: &Connection, id: HeaderId) -> Result<Vec<(HeaderId, u32)>> {
    let sql = "SELECT message_id, revision FROM sent_attributes WHERE target_id = ?
               ORDER BY revision DESC";
    let rows = database.query_rows(sql, [id.0])?;
    Ok(rows.into_iter().map(|(id, revision)| (HeaderId(id), revision)).collect())
}

pub(crate) fn delete_obsolete_attributes(database: &Connection) -> Result<()> {
    let sql = "DELETE FROM sent_attributes AS outer_row
               WHERE NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outer_row.message_id)
               AND NOT EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = outer_row.message_id)";
    database.execute_cached(sql, []).map(drop)
}

/// Returns whether this device has read the deletion of the message `id`, which therefore applies to its whole account.
pub(crate) fn is_deletion_reported(
    database: &Connection,
    author: AccountId,
    id: HeaderId,
) -> Result<bool> {
    let sql = "SELECT 1 FROM deleted_messages WHERE message_id = ? AND author = ? AND is_reported";
    Ok(database.prepare_cached(sql)?.exists((id.0, author.0))?)
}
