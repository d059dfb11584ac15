//! The messages that this account has sent, with their outcomes.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Blob, Cursor, DeviceId, MessageKey, Timestamp};

use super::history::convert_to_parameters;
use super::sql::{Encoded, Statements};
use crate::crypto::payload::MessageId;
use crate::repair::MAX_RESEND_AGE;
use crate::{Result, SentStatus};

/// A sent message. Its encoding is part of the format of copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct SentRecord {
    pub id: MessageId,
    pub key: MessageKey,
    pub recipient: AccountId,
    pub status: SentStatus,
    /// `None` if it is deleted or omitted.
    pub content: Option<Blob>,
}

/// Stores a message that this device has sealed, or sealed again.
pub(crate) fn store_own_record(
    database: &Connection,
    record: &SentRecord,
    cursor: Cursor,
) -> Result<()> {
    if !insert_record(database, record, None, cursor)? {
        let sql = "UPDATE sent SET key = ? WHERE message_id = ?";
        database.execute_cached(sql, (record.key.0, record.id.0))?;
    }
    Ok(())
}

/// Stores the copy of a message that `device` of this account has sent, or its new status.
pub(crate) fn store_copied_record(
    database: &Connection,
    record: &SentRecord,
    device: DeviceId,
    cursor: Cursor,
) -> Result<()> {
    insert_record(database, record, Some(device), cursor)?;
    // A restored profile may have sent the message again under another key.
    if let Some(key) = find_key(database, record.recipient, record.id)? {
        raise_status(database, key, record.status)?;
    }
    Ok(())
}

/// Returns `false` if `record` has no content or its message is already stored.
fn insert_record(
    database: &Connection,
    record: &SentRecord,
    device: Option<DeviceId>,
    cursor: Cursor,
) -> Result<bool> {
    let SentRecord { id, key, recipient, status, content: Some(content) } = record else {
        return Ok(false);
    };
    let device = device.map(|device| device.0);
    let row_count = database.execute_cached(
        "INSERT OR IGNORE INTO sent (message_id, key, recipient, device, status, incarnation, position)
         VALUES (?, ?, ?, ?, ?, ?, ?)",
        (id.0, key.0, recipient.0, device, Encoded(status), cursor.incarnation, cursor.position),
    )?;
    let sql = "INSERT INTO sent_contents VALUES (?, ?)";
    Ok(row_count > 0
        && database.execute_cached(sql, (database.last_insert_rowid(), &content[..]))? > 0)
}

pub(crate) fn find_key(
    database: &Connection,
    recipient: AccountId,
    id: MessageId,
) -> Result<Option<MessageKey>> {
    let sql = "SELECT key FROM sent WHERE message_id = ? AND recipient = ?";
    database.query_value(sql, (id.0, recipient.0))
}

pub(crate) fn load_record(
    database: &Connection,
    key: MessageKey,
    has_content: bool,
) -> Result<Option<SentRecord>> {
    let sql = "SELECT message_id, recipient, status, iif(?, content, NULL)
               FROM sent LEFT JOIN sent_contents USING (id) WHERE key = ?";
    let row = database.query_rows::<(_, _, _, Option<Vec<u8>>)>(sql, (has_content, key.0))?.pop();
    Ok(row.map(|(Encoded(id), Encoded(recipient), Encoded(status), content)| SentRecord {
        id,
        key,
        recipient,
        status,
        content: content.map(Blob::from),
    }))
}

/// Stores `status` unless the stored one is at least as definite, and returns whether it changed.
pub(crate) fn raise_status(
    database: &Connection,
    key: MessageKey,
    status: SentStatus,
) -> Result<bool> {
    let sql = "SELECT id, status FROM sent WHERE key = ?";
    match database.query_rows::<(i64, Encoded<SentStatus>)>(sql, [key.0])?.pop() {
        Some((id, Encoded(stored))) if get_precedence(stored) < get_precedence(status) => {
            let sql = "UPDATE sent SET status = ? WHERE id = ?";
            Ok(database.execute_cached(sql, (Encoded(status), id))? > 0)
        }
        _ => Ok(false),
    }
}

/// Records that the history gets an entry for the failure of `key`. Returns `false` if it has one.
pub(crate) fn mark_reported(database: &Connection, key: MessageKey) -> Result<bool> {
    let sql = "SELECT 1 FROM sent WHERE key = ? AND is_reported";
    let is_reported = database.prepare_cached(sql)?.exists([key.0])?;
    database.execute_cached("UPDATE sent SET is_reported = 1 WHERE key = ?", [key.0])?;
    Ok(!is_reported)
}

/// Lists one page of this device's saved messages without an outcome, by recipient and key.
pub(crate) fn list_pending_messages(
    database: &Connection,
    (recipient, key): (AccountId, MessageKey),
) -> Result<Vec<(AccountId, MessageKey)>> {
    let rows = database.query_rows(
        "SELECT recipient, key FROM sent INDEXED BY sent_pending
         WHERE status = x'00' AND device IS NULL AND (recipient, key) > (?, ?)
         AND key NOT IN (SELECT key FROM outbox_sealed) ORDER BY recipient, key LIMIT ?",
        (recipient.0, key.0, MAX_PAGE_ROWS),
    )?;
    Ok(rows.into_iter().map(|(Encoded(recipient), Encoded(key))| (recipient, key)).collect())
}

/// Lists this device's failed messages for which the history has no entry.
pub(crate) fn list_unreported_failures(
    database: &Connection,
) -> Result<Vec<(AccountId, MessageKey, SentStatus)>> {
    let rows = database.query_rows(
        "SELECT recipient, key, status FROM sent WHERE device IS NULL AND NOT is_reported
         AND status NOT IN (x'00', x'01')",
        [],
    )?;
    let decode_row = |(Encoded(recipient), Encoded(key), Encoded(status))| (recipient, key, status);
    Ok(rows.into_iter().map(decode_row).collect())
}

/// Deletes the messages that were stored before the history had an entry after `through`.
pub(crate) fn delete_records(database: &Connection, through: Cursor) -> Result<()> {
    database.execute_cached(
        "UPDATE sent SET is_deleted = 1 WHERE NOT is_deleted AND id < coalesce(
            (SELECT id FROM sent WHERE (incarnation, position) > (?, ?) ORDER BY id LIMIT 1), 1 << 62)",
        convert_to_parameters(through),
    )?;
    erase_deleted_records(database)
}

/// Removes the content of the deleted messages that are saved. A failure can still be reported.
pub(crate) fn erase_deleted_records(database: &Connection) -> Result<()> {
    let sql = "SELECT id, device IS NULL FROM sent INDEXED BY sent_erasable
               WHERE is_deleted AND NOT is_erased AND key NOT IN (SELECT key FROM outbox_sealed)";
    for (id, is_own) in database.query_rows::<(i64, bool)>(sql, [])? {
        database.execute_cached("DELETE FROM sent_contents WHERE id = ?", [id])?;
        let sql = if is_own {
            "UPDATE sent SET is_erased = 1 WHERE id = ?"
        } else {
            "DELETE FROM sent WHERE id = ?"
        };
        database.execute_cached(sql, [id])?;
    }
    Ok(())
}

/// Removes the deleted messages that are too old to be offered again.
pub(crate) fn delete_obsolete_records(database: &Connection, now: Timestamp) -> Result<()> {
    let oldest_key = MessageKey::new(now - MAX_RESEND_AGE, [0; 10]);
    let sql = "DELETE FROM sent WHERE key < ? AND is_erased AND status != x'00'
               AND id < coalesce((SELECT min(id) FROM sent WHERE NOT is_deleted), 1 << 62)
               AND (recipient, message_id) NOT IN (SELECT recipient, message_id FROM offers)";
    database.execute_cached(sql, [oldest_key.0])?;
    Ok(())
}

fn get_precedence(status: SentStatus) -> u8 {
    match status {
        SentStatus::Pending => 0,
        SentStatus::Unknown => 1,
        SentStatus::Delivered => 2,
        SentStatus::Expired(_) | SentStatus::Refused(_) | SentStatus::Unreadable(_) => 3,
    }
}

const MAX_PAGE_ROWS: usize = 64;
