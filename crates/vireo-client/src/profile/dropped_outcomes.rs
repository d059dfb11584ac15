//! Derives the outcomes that the home has dropped from the timeline.
//!
//! The home appends an entry for each saved message that it does not deliver. So a message is
//! delivered if the timeline has neither that entry nor a gap, from the send until the drop.

use rusqlite::Connection;
use vireo_protocol::{Cursor, MessageKey, MessageStatus, Timestamp};

use super::history::load_cursor;
use super::sent::raise_status;
use super::sql::{Encoded, Statements};
use crate::{Entry, EntryKind, Result, SentStatus};

/// Records that the home had dropped the outcome of `key` when its timeline ended at `end`. The
/// status is unknown until the history reaches `end`.
pub(crate) fn record_dropped_outcome(
    database: &Connection,
    key: MessageKey,
    end: Cursor,
) -> Result<()> {
    database.execute_cached(
        "INSERT OR IGNORE INTO dropped_outcomes
         SELECT ?, ?, key FROM sent WHERE key = ? AND status = x'00'",
        (end.incarnation, end.position, key.0),
    )?;
    raise_status(database, key, SentStatus::Unknown).map(drop)
}

/// Returns the outcomes that the history now decides. Their messages are pending again, and the
/// caller stores each outcome as if the home had reported it.
pub(crate) fn take_derived_outcomes(
    database: &Connection,
) -> Result<Vec<(MessageKey, MessageStatus)>> {
    let cursor = load_cursor(database)?;
    let outcomes = derive_outcomes(database, cursor, None)?;
    let sql = "DELETE FROM dropped_outcomes WHERE (incarnation, position) <= (?, ?)";
    database.execute_cached(sql, (cursor.incarnation, cursor.position))?;
    for (key, _) in &outcomes {
        database.execute_cached("UPDATE sent SET status = x'00' WHERE key = ?", [key.0])?;
    }
    Ok(outcomes)
}

/// Returns the dropped outcomes that the timeline up to `through` decides, provided that it has no
/// failure for them after the history. `unread_gap` is the cursor and the time of its last gap there.
pub(crate) fn derive_outcomes(
    database: &Connection,
    through: Cursor,
    unread_gap: Option<(Cursor, Timestamp)>,
) -> Result<Vec<(MessageKey, MessageStatus)>> {
    let (gap, gap_time) = unread_gap.unzip();
    // A message that was sealed again after a recovery follows that recovery's `Reset`.
    let rows = database.query_rows::<(Encoded<MessageKey>, bool, bool, u64, bool)>(
        "WITH gap (incarnation, position, stored_at) AS (SELECT coalesce(?, incarnation),
         coalesce(?, position), coalesce(?, stored_at) FROM last_gap)
         SELECT key, device IS NULL,
         (gap.incarnation, gap.position) <= (sent.incarnation, sent.position)
         OR key_incarnation > sent.incarnation
         AND (gap.incarnation, gap.position) <= (key_incarnation, 1), stored_at, is_unconfirmed
         FROM dropped_outcomes CROSS JOIN sent USING (key) CROSS JOIN gap
         WHERE (dropped_outcomes.incarnation, dropped_outcomes.position) <= (?, ?)
         AND status = ? AND NOT is_reported",
        (
            gap.map(|gap| gap.incarnation),
            gap.map(|gap| gap.position),
            gap_time.map(|time| time.0),
            through.incarnation,
            through.position,
            Encoded(SentStatus::Unknown),
        ),
    )?;
    let mut outcomes = Vec::new();
    for (Encoded(key), is_own, follows_gap, gap_time, is_unconfirmed) in rows {
        // The entry for a failure can precede the copy of its message. A message that was never
        // saved has no such entry.
        let is_delivered =
            follows_gap && (is_own || gap_time < key.timestamp().0 && !is_unconfirmed);
        let status = if is_delivered { MessageStatus::Delivered } else { MessageStatus::Unknown };
        outcomes.push((key, status));
    }
    Ok(outcomes)
}

/// Keeps what `entry` implies for outcomes, because the application may delete it.
pub(super) fn record_entry(database: &Connection, entry: &Entry) -> Result<()> {
    let (key, status) = match entry.kind {
        EntryKind::Expired { key, reason, .. } => (key, SentStatus::Expired(reason)),
        EntryKind::Unknown { key, .. } => (key, SentStatus::Unknown),
        EntryKind::Reset | EntryKind::Dropped { .. } => {
            let Entry { cursor: Cursor { incarnation, position }, appended_at, .. } = *entry;
            let sql = "UPDATE last_gap SET incarnation = ?1, position = ?2, stored_at = ?3
                       WHERE (incarnation, position) < (?1, ?2)";
            return database.execute_cached(sql, (incarnation, position, appended_at.0)).map(drop);
        }
        _ => return Ok(()),
    };
    let sql = "REPLACE INTO early_failures SELECT ?1, ?2
               WHERE NOT EXISTS (SELECT 1 FROM sent WHERE key = ?1)";
    database.execute_cached(sql, (key.0, Encoded(status))).map(drop)
}

/// Removes and returns the failure that the timeline has reported before the copy of `key`.
pub(super) fn take_early_failure(
    database: &Connection,
    key: MessageKey,
) -> Result<Option<SentStatus>> {
    database.query_value("DELETE FROM early_failures WHERE key = ? RETURNING status", [key.0])
}
