//! The local copy of the timeline.

use rusqlite::Connection;
use vireo_protocol::{Cursor, Timestamp};

use super::dropped_outcomes::record_entry;
use super::sent::delete_records;
use super::space::ROW_BYTES;
use super::sql::{Encoded, Statements};
use super::stored_entry::Stored;
use super::unsaved_erasure::DeletedRows;
use crate::entry::START_CURSOR;
use crate::{Entry, EntryKind, Result};

/// Returns the cursor of the last stored entry.
pub(crate) fn load_cursor(database: &Connection) -> Result<Cursor> {
    let sql = "SELECT incarnation, position FROM cursors ORDER BY incarnation DESC LIMIT 1";
    let row = database.query_rows(sql, [])?.pop();
    Ok(row.map_or(START_CURSOR, |(incarnation, position)| Cursor { incarnation, position }))
}

/// Returns the last position of `incarnation` that has been stored, or 0.
pub(crate) fn load_last_position(database: &Connection, incarnation: u64) -> Result<u64> {
    let sql = "SELECT position FROM cursors WHERE incarnation = ?";
    Ok(database.query_rows(sql, [incarnation])?.pop().map_or(0, |(position,)| position))
}

pub(crate) fn store_cursor(database: &Connection, cursor: Cursor) -> Result<()> {
    database.execute_cached(
        "INSERT INTO cursors VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET position = ?2",
        (cursor.incarnation, cursor.position),
    )?;
    Ok(())
}

/// Raises the cursor of each incarnation to its last entry. Releases up to 016f423 left it behind if one
/// transaction also stored entries of the next incarnation.
pub(crate) fn raise_cursors(database: &Connection) -> Result<()> {
    let sql = "WITH RECURSIVE incarnations(number) AS (
                   SELECT min(incarnation) FROM history UNION ALL
                   SELECT (SELECT min(incarnation) FROM history WHERE incarnation > number)
                   FROM incarnations WHERE number IS NOT NULL
               )
               INSERT INTO cursors
               SELECT number, (SELECT max(position) FROM history WHERE incarnation = number), 0
               FROM incarnations WHERE number IS NOT NULL
               ON CONFLICT DO UPDATE SET position = excluded.position WHERE position < excluded.position";
    database.execute_cached(sql, []).map(drop)
}

pub(crate) fn insert_entry(database: &Connection, entry: &Entry) -> Result<()> {
    let parameters = (entry.cursor.incarnation, entry.cursor.position, Encoded(entry));
    database.execute_cached("INSERT INTO history VALUES (?, ?, ?)", parameters)?;
    record_entry(database, entry)
}

/// Replaces the `Control` entry at the cursor of `entry`.
pub(crate) fn replace_entry(database: &Connection, entry: &Entry) -> Result<()> {
    for sql in [
        "DELETE FROM history WHERE incarnation = ?1 AND position = ?2",
        "UPDATE cursors SET indexed_position = min(indexed_position, ?2 - 1) WHERE incarnation = ?1",
    ] {
        database.execute_cached(sql, convert_to_parameters(entry.cursor))?;
    }
    insert_entry(database, entry)
}

/// Loads one page of the entries after `after`.
pub(crate) fn load_entries(database: &Connection, after: Cursor) -> Result<Vec<Entry>> {
    let mut statement = database.prepare_cached(
        "SELECT entry FROM history WHERE (incarnation, position) > (?, ?)
         ORDER BY incarnation, position",
    )?;
    let mut rows = statement.query(convert_to_parameters(after))?;
    let mut entries = Vec::new();
    let mut byte_count = 0;
    while entries.len() < MAX_PAGE_ENTRIES
        && byte_count < MAX_PAGE_BYTES
        && let Some(row) = rows.next()?
    {
        let Stored::<Entry>(entry) = row.get(0)?;
        if let EntryKind::Message { content, .. } | EntryKind::Edited { content, .. } = &entry.kind
        {
            byte_count += content.len();
        }
        entries.push(entry);
    }
    Ok(entries)
}

pub(crate) fn delete_entries(database: &Connection, through: Cursor) -> Result<usize> {
    raise_cursors(database)?;
    if through > load_cursor(database)? {
        DeletedRows::add_queued_rows(database, true)?;
    }
    delete_records(database, through, find_append_time(database, through)?, &mut { u64::MAX })?;
    delete_rows(database, through)
}

/// Deletes about `budget_bytes` of what [`delete_entries`] deletes, and at least one message. Returns the
/// number of deleted entries, and whether the budget has left anything.
pub(crate) fn delete_first_entries(
    database: &Connection,
    through: Cursor,
    budget_bytes: u64,
) -> Result<(usize, bool)> {
    raise_cursors(database)?;
    let (mut budget_bytes, mut entry_count) = (budget_bytes.max(1), 0);
    // The entry at `through` selects the sent messages, so they go first.
    delete_records(database, through, find_append_time(database, through)?, &mut budget_bytes)?;
    let sql = "SELECT incarnation, position, length(entry) FROM history
               WHERE (incarnation, position) <= (?, ?) ORDER BY incarnation, position LIMIT 1";
    while budget_bytes > 0
        && let Some((incarnation, position, length)) =
            database.query_rows::<(_, _, u64)>(sql, convert_to_parameters(through))?.pop()
    {
        entry_count += delete_rows(database, Cursor { incarnation, position })?;
        budget_bytes = budget_bytes.saturating_sub(length + ROW_BYTES);
    }
    Ok((entry_count, budget_bytes == 0))
}

fn delete_rows(database: &Connection, through: Cursor) -> Result<usize> {
    let sql = "DELETE FROM history_senders WHERE (incarnation, position) <= (?, ?)";
    database.execute_cached(sql, convert_to_parameters(through))?;
    let sql = "DELETE FROM history WHERE (incarnation, position) <= (?, ?)";
    database.execute_cached(sql, convert_to_parameters(through))
}

/// Returns the time of the last stored entry up to `through`. A later cursor follows every time.
fn find_append_time(database: &Connection, through: Cursor) -> Result<Timestamp> {
    if through > load_cursor(database)? {
        return Ok(Timestamp(u64::MAX));
    }
    let sql = "SELECT entry FROM history WHERE (incarnation, position) <= (?, ?)
               ORDER BY incarnation DESC, position DESC LIMIT 1";
    let row = database.query_rows::<(Stored<Entry>,)>(sql, convert_to_parameters(through))?.pop();
    Ok(row.map_or(Timestamp(0), |(Stored(entry),)| entry.appended_at))
}

fn convert_to_parameters(cursor: Cursor) -> [i64; 2] {
    [cursor.incarnation, cursor.position].map(|value| value.try_into().unwrap_or(i64::MAX))
}

const MAX_PAGE_ENTRIES: usize = 1024;
const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;
