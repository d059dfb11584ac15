//! Outbox rows that stand for many others: a message to a group, a change of its members, or a deletion.

use std::collections::HashSet;

use rusqlite::Connection;
use vireo_protocol::{AccountId, MessageKey, MessageStatus, Timestamp};

use super::outbox::{RowId, SubmitResult, is_repeated_after, store_result};
use super::sent::load_status;
use super::sql::{Encoded, Statements};
use crate::draft::Saved;
use crate::{Result, SentStatus};

/// Runs `queue_rows`, and returns a row that is finished when the rows that it has queued are.
pub(crate) fn queue_child_rows<T>(
    database: &Connection,
    queue_rows: impl FnOnce() -> Result<T>,
) -> Result<(RowId, T)> {
    database.execute_cached("INSERT INTO outbox DEFAULT VALUES", [])?;
    let id = database.last_insert_rowid();
    let value = queue_rows()?;
    database.execute_cached("UPDATE outbox SET parent_id = ?1 WHERE id > ?1", [id])?;
    insert_parent_row(database, id, MessageKey::MIN).map(|()| (id, value))
}

/// Makes the result of row `id` follow from its children, and have `key`.
pub(crate) fn insert_parent_row(database: &Connection, id: RowId, key: MessageKey) -> Result<()> {
    database.execute_cached("INSERT INTO outbox_parents VALUES (?, ?)", (id, key.0)).map(drop)
}

pub(crate) fn has_unfinished_parent_rows(database: &Connection) -> Result<bool> {
    Ok(database.prepare_cached("SELECT 1 FROM outbox_parents")?.exists([])?)
}

/// Lists the parents whose children are finished, or are queued for one of the `unreachable` accounts.
pub(crate) fn list_answered_parent_rows(
    database: &Connection,
    unreachable: &HashSet<AccountId>,
) -> Result<Vec<(RowId, MessageKey)>> {
    let mut answered = Vec::new();
    for (id, Encoded(key)) in database.query_rows("SELECT id, key FROM outbox_parents", [])? {
        answered.extend((!has_expected_child(database, id, unreachable)?).then_some((id, key)));
    }
    Ok(answered)
}

/// Stores and returns the result of the parent `id`. It is a refusal only if the home has saved no child.
pub(crate) fn finish_parent_row(
    database: &Connection,
    id: RowId,
    key: MessageKey,
    now: Timestamp,
) -> Result<SubmitResult> {
    let status = match load_status(database, key)? {
        Some(SentStatus::Delivered) => MessageStatus::Delivered,
        Some(SentStatus::Expired(reason)) => MessageStatus::Expired(reason),
        _ => MessageStatus::Pending,
    };
    let sql = "SELECT result FROM outbox WHERE parent_id = ? AND result IS NOT NULL";
    let mut refusal = None;
    for child in database
        .prepare_cached(sql)?
        .query_map([id], |row| row.get::<_, Encoded<SubmitResult>>(0))?
    {
        refusal = child?.0.err().filter(|error| !is_repeated_after(error.code));
        if refusal.is_none() {
            break;
        }
    }
    let result = refusal.map_or(Ok(Saved { key, status }), Err);
    store_result(database, id, &result, now)?;
    database.execute_cached("DELETE FROM outbox_parents WHERE id = ?", [id]).map(|_| result)
}

fn has_expected_child(
    database: &Connection,
    id: RowId,
    unreachable: &HashSet<AccountId>,
) -> Result<bool> {
    let mut statement = database.prepare_cached(
        "SELECT recipient FROM outbox LEFT JOIN outbox_queued USING (id)
         WHERE parent_id = ? AND finished_at IS NULL",
    )?;
    for recipient in statement.query_map([id], |row| row.get::<_, Option<_>>(0))? {
        if recipient?.is_none_or(|account| !unreachable.contains(&AccountId(account))) {
            return Ok(true);
        }
    }
    Ok(false)
}
