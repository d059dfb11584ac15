//! The messages that this account has sent, with their outcomes.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Blob, Cursor, DeviceId, MessageKey, Timestamp};

use super::dropped_outcomes::take_early_failure;
use super::space::ROW_BYTES;
use super::sql::{Encoded, Statements};
use super::unsaved_erasure::DeletedRows;
use crate::group_id::ADDRESS_PREFIX;
use crate::message_id::HeaderId;
use crate::payload::repetition_keys::is_repetition_key;
use crate::{Result, SentStatus};

/// A sent message. Its encoding is part of the format of copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct SentRecord {
    pub id: HeaderId,
    pub key: MessageKey,
    pub recipient: AccountId,
    pub status: SentStatus,
    /// `None` if it is deleted or omitted.
    pub content: Option<Blob>,
}

/// What is known to precede a sent message in the account's timeline.
#[derive(Clone, Copy)]
pub(crate) struct Anchor {
    /// The entries up to this one were appended earlier.
    pub cursor: Cursor,
    /// So were those with an earlier time on the home's clock.
    pub time: Timestamp,
}

impl From<Cursor> for Anchor {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, time: Timestamp(0) }
    }
}

/// Stores a message that this device has sealed, or sealed again.
pub(crate) fn store_own_record(
    database: &Connection,
    record: &SentRecord,
    anchor: impl Into<Anchor>,
) -> Result<()> {
    if !insert_record(database, record, None, anchor.into())? {
        // The outcome of the earlier key does not decide that of the new one.
        let sql = "UPDATE sent SET key = ?, status = iif(status = x'01', status, x'00'),
                   is_reported = 0 WHERE message_id = ?";
        database.execute_cached(sql, (record.key.0, record.id.0))?;
    }
    Ok(())
}

/// Stores the copy of a message that `device` of this account has sent, or its new status. The copy
/// is the entry at `cursor`.
pub(crate) fn store_copied_record(
    database: &Connection,
    record: &SentRecord,
    device: DeviceId,
    cursor: Cursor,
) -> Result<()> {
    let previous = Cursor { position: cursor.position.saturating_sub(1), ..cursor };
    let mut has_new_key = insert_record(database, record, Some(device), previous.into())?;
    let Some(mut key) = find_key(database, record.recipient, record.id)? else { return Ok(()) };
    // A restored or recovered profile may have sent the message again under another key.
    if key != record.key {
        let stored = load_status(database, key)?.unwrap_or(SentStatus::Pending);
        // The outbox finds this device's row by its last key.
        let sql = "SELECT 1 FROM sent WHERE key = ? AND device IS NULL";
        let may_lower_key =
            is_delivered(record.status) && !database.prepare_cached(sql)?.exists([key.0])?;
        if !is_delivered(stored) && (record.key > key || may_lower_key) {
            let undecided_key = (!is_definite_failure(stored)).then_some(key.0);
            database.execute_cached(
                "UPDATE sent SET key = ?, status = x'00', is_reported = 0,
                 addressee_key = coalesce(addressee_key, ?) WHERE message_id = ?",
                (record.key.0, undecided_key, record.id.0),
            )?;
            (key, has_new_key) = (record.key, true);
        } else if !is_delivered(record.status) {
            return Ok(());
        }
    }
    // A pending message's content is copied before it is saved, and its status alone afterwards.
    let is_early = record.status == SentStatus::Pending && record.content.is_some();
    if has_new_key || !is_early {
        let sql = "UPDATE sent SET is_unconfirmed = ?1
                   WHERE key = ?2 AND is_unconfirmed != ?1 AND device IS NOT NULL";
        database.execute_cached(sql, (is_early, key.0))?;
    }
    raise_status(database, key, record.status)?;
    if let Some(status) = take_early_failure(database, key)? {
        raise_status(database, key, status)?;
        mark_reported(database, key)?;
    }
    Ok(())
}

/// Returns `false` if `record` has no content or its message is already stored.
fn insert_record(
    database: &Connection,
    record: &SentRecord,
    device: Option<DeviceId>,
    Anchor { cursor: Cursor { incarnation, position }, time }: Anchor,
) -> Result<bool> {
    let SentRecord { id, key, recipient, status, content: Some(content) } = record else {
        return Ok(false);
    };
    let device = device.map(|device| device.0);
    let row_count = database.execute_cached(
        "INSERT OR IGNORE INTO sent
         (message_id, key, recipient, device, status, incarnation, position, sent_after)
         VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        (id.0, key.0, recipient.0, device, Encoded(status), incarnation, position, time.0),
    )?;
    let sql = "INSERT INTO sent_contents VALUES (?, ?)";
    Ok(row_count > 0
        && database.execute_cached(sql, (database.last_insert_rowid(), &content[..]))? > 0)
}

pub(crate) fn find_key(
    database: &Connection,
    recipient: AccountId,
    id: HeaderId,
) -> Result<Option<MessageKey>> {
    let sql = "SELECT key FROM sent WHERE message_id = ? AND recipient = ?";
    database.query_value(sql, (id.0, recipient.0))
}

pub(crate) fn load_record(
    database: &Connection,
    key: MessageKey,
    has_content: bool,
) -> Result<Option<SentRecord>> {
    let sql = "SELECT message_id, recipient, status, iif(?, content, NULL) FROM sent
               LEFT JOIN sent_contents ON sent_contents.id = coalesce(parent_id, sent.id) WHERE key = ?";
    let row = database.query_rows::<(_, _, _, Option<Vec<u8>>)>(sql, (has_content, key.0))?.pop();
    Ok(row.map(|(Encoded(id), Encoded(recipient), Encoded(status), content)| SentRecord {
        id,
        key,
        recipient,
        status,
        content: content.map(Blob::from),
    }))
}

pub(crate) fn load_status(database: &Connection, key: MessageKey) -> Result<Option<SentStatus>> {
    database.query_value("SELECT status FROM sent WHERE key = ?", [key.0])
}

/// Returns whether the message that has or last had `key` is in the outbox.
pub(crate) fn is_unsaved(database: &Connection, key: MessageKey) -> Result<bool> {
    Ok(database.prepare_cached("SELECT 1 FROM unsaved WHERE key = ?")?.exists([key.0])?)
}

/// Returns `Unknown` for a failure of `key` if an earlier attempt may have delivered the message.
pub(crate) fn qualify_failure(
    database: &Connection,
    key: MessageKey,
    status: SentStatus,
) -> Result<SentStatus> {
    let sql = "SELECT 1 FROM sent WHERE key = ? AND addressee_key IS NOT NULL";
    let is_indefinite = is_definite_failure(status)
        && (is_repetition_key(key) || database.prepare_cached(sql)?.exists([key.0])?);
    Ok(if is_indefinite { SentStatus::Unknown } else { status })
}

/// Stores `status` unless the stored one takes precedence, and returns whether that has changed a
/// message of this device.
pub(crate) fn raise_status(
    database: &Connection,
    key: MessageKey,
    status: SentStatus,
) -> Result<bool> {
    let status = qualify_failure(database, key, status)?;
    let sql = "SELECT id, status, device IS NULL FROM sent WHERE key = ?";
    match database.query_rows::<(i64, Encoded<SentStatus>, bool)>(sql, [key.0])?.pop() {
        Some((id, Encoded(stored), is_own)) if get_precedence(stored) < get_precedence(status) => {
            let sql = "UPDATE sent SET status = ? WHERE id = ?";
            Ok(database.execute_cached(sql, (Encoded(status), id))? > 0 && is_own)
        }
        _ => Ok(false),
    }
}

/// Records that the history gets an entry for the failure of `key`. Returns `false` if it has one.
pub(crate) fn mark_reported(database: &Connection, key: MessageKey) -> Result<bool> {
    let sql = "SELECT 1 FROM sent WHERE key = ?1 AND is_reported
               UNION ALL SELECT 1 FROM early_failures WHERE key = ?1";
    let is_reported = database.prepare_cached(sql)?.exists([key.0])?;
    database.execute_cached("UPDATE sent SET is_reported = 1 WHERE key = ?", [key.0])?;
    Ok(!is_reported)
}

/// Lists one page of the account's saved messages without an outcome, by recipient and key.
pub(crate) fn list_pending_messages(
    database: &Connection,
    (recipient, key): (AccountId, MessageKey),
) -> Result<Vec<(AccountId, MessageKey)>> {
    let rows = database.query_rows(
        "SELECT recipient, key FROM sent INDEXED BY sent_pending
         WHERE status = x'00' AND (recipient, key) > (?, ?) AND substr(recipient, 1, 8) != ?
         AND NOT EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id) ORDER BY recipient, key LIMIT ?",
        (recipient.0, key.0, ADDRESS_PREFIX, MAX_PAGE_ROWS),
    )?;
    Ok(rows.into_iter().map(|(Encoded(recipient), Encoded(key))| (recipient, key)).collect())
}

/// Lists this device's failed messages for which the history has no entry.
pub(crate) fn list_unreported_failures(
    database: &Connection,
) -> Result<Vec<(AccountId, MessageKey, SentStatus)>> {
    // A dropped outcome is unknown only until the history decides it.
    let rows = database.query_rows(
        "SELECT recipient, key, status FROM sent WHERE device IS NULL AND NOT is_reported
         AND status NOT IN (x'00', x'01')
         AND (substr(recipient, 1, 8) != ? OR NOT EXISTS (SELECT 1 FROM sent AS delivery WHERE delivery.parent_id = sent.id))
         AND NOT (status = x'03' AND key IN (SELECT key FROM dropped_outcomes))", [ADDRESS_PREFIX],
    )?;
    let decode_row = |(Encoded(recipient), Encoded(key), Encoded(status))| (recipient, key, status);
    Ok(rows.into_iter().map(decode_row).collect())
}

/// Deletes the messages that were sent before the entry at `through` was appended, at `appended_at`.
/// Stops once their content has used up `budget_bytes`.
pub(crate) fn delete_records(
    database: &Connection,
    through: Cursor,
    appended_at: Timestamp,
    budget_bytes: &mut u64,
) -> Result<()> {
    // Anchors increase with `id` among this device's messages, and among the copies.
    for is_own in [true, false] {
        let sql = "SELECT id, incarnation, position, sent_after, coalesce(length(content), 0)
                   FROM sent INDEXED BY sent_retained LEFT JOIN sent_contents USING (id)
                   WHERE NOT is_deleted AND (device IS NULL) = ? ORDER BY id LIMIT 1";
        while *budget_bytes > 0
            && let Some((id, incarnation, position, sent_after, length)) =
                database.query_rows::<(i64, _, _, _, u64)>(sql, [is_own])?.pop()
            && (Cursor { incarnation, position }) < through
            && Timestamp(sent_after) <= appended_at
        {
            database.execute_cached("UPDATE sent SET is_deleted = 1 WHERE id = ?", [id])?;
            *budget_bytes = budget_bytes.saturating_sub(length + ROW_BYTES);
        }
    }
    erase_deleted_records(database).map(drop)
}

/// Removes the content of the deleted messages that are saved. A failure can still be reported.
/// Returns whether there were any.
pub(crate) fn erase_deleted_records(database: &Connection) -> Result<bool> {
    let sql = "SELECT id, device IS NULL FROM sent INDEXED BY sent_erasable
               WHERE is_deleted AND NOT is_erased
               AND NOT EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id)";
    let rows = database.query_rows::<(i64, bool)>(sql, [])?;
    if rows.is_empty() {
        return Ok(false);
    }
    for (id, is_own) in rows {
        database.execute_cached("DELETE FROM sent_contents WHERE id = ?", [id])?;
        let sql = if is_own {
            "UPDATE sent SET is_erased = 1 WHERE id = ?"
        } else {
            "DELETE FROM sent WHERE id = ?"
        };
        database.execute_cached(sql, [id])?;
    }
    DeletedRows::add_queued_rows(database, false).map(|()| true)
}

/// Removes the deleted messages that are too old to be offered again.
pub(crate) fn delete_obsolete_records(database: &Connection, now: Timestamp) -> Result<()> {
    let oldest_key = MessageKey::new(now - MAX_RESEND_AGE, [0; 10]);
    let sql = "DELETE FROM sent WHERE key < ? AND is_erased AND status != x'00'
               AND (parent_id IS NOT NULL OR id < coalesce((SELECT min(id) FROM sent WHERE NOT is_deleted), 1 << 62))
               AND (recipient, message_id) NOT IN (SELECT recipient, message_id FROM offers)";
    database.execute_cached(sql, [oldest_key.0])?;
    // The copy of such a message may still arrive, so its forgotten failure counts as a gap.
    let sql = "DELETE FROM early_failures WHERE key < ? RETURNING key";
    for (Encoded(key),) in database.query_rows::<(Encoded<MessageKey>,)>(sql, [oldest_key.0])? {
        let sql = "UPDATE last_gap SET stored_at = max(stored_at, ?)";
        database.execute_cached(sql, [key.timestamp().0])?;
    }
    Ok(())
}

fn is_delivered(status: SentStatus) -> bool {
    matches!(status, SentStatus::Delivered | SentStatus::Unreadable(_))
}

fn is_definite_failure(status: SentStatus) -> bool {
    matches!(status, SentStatus::Expired(_) | SentStatus::Refused(_))
}

/// One delivered attempt outranks any number of failed ones.
fn get_precedence(status: SentStatus) -> u8 {
    match status {
        SentStatus::Pending => 0,
        SentStatus::Unknown => 1,
        SentStatus::Expired(_) | SentStatus::Refused(_) => 2,
        SentStatus::Delivered => 3,
        SentStatus::Unreadable(_) => 4,
    }
}

const MAX_PAGE_ROWS: usize = 64;
/// No message is sent again later than this after its key's time.
pub(crate) const MAX_RESEND_AGE: Duration = Duration::from_hours(30 * 24);
