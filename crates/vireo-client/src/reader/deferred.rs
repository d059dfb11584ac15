//! Gives entries from an archive a position that no reader has passed.
//!
//! Only the home assigns positions, so each entry takes that of a notice to the own account.

use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, Timestamp};

use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::payload::notice::{Notice, PlaceholderId};
use crate::profile::history::replace_entry;
use crate::profile::outbox::{Job, RowId, queue_notice};
use crate::profile::sql::{Encoded, Statements};
use crate::profile::stored_entry::Stored;
use crate::repair::Repairs;
use crate::{Entry, EntryKind, Result};

pub(super) fn defer_entry(
    database: &Connection,
    account: AccountId,
    message_id: Option<HeaderId>,
    kind: &EntryKind,
    origin: (Cursor, Timestamp),
) -> Result<()> {
    let id = PlaceholderId::from(origin.0);
    let sql = "INSERT INTO deferred_entries VALUES (NULL, ?, ?, ?, ?)";
    database
        .execute_cached(sql, (id.0, message_id.map(|id| id.0), Encoded(kind), Encoded(origin)))?;
    queue_notice(database, account, Notice::Placeholder { id })
}

/// Returns `None` if an earlier placeholder has taken the entry, or if the profile was restored.
pub(super) fn take_deferred_entry(
    database: &Connection,
    notice_id: PlaceholderId,
) -> Result<Option<(Option<HeaderId>, EntryKind)>> {
    let sql = "DELETE FROM deferred_entries WHERE notice_id = ? RETURNING message_id, kind";
    let row = database.query_rows::<(Option<_>, Stored<EntryKind>)>(sql, [notice_id.0])?.pop();
    Ok(row.map(|(message_id, Stored(kind))| (message_id.map(HeaderId), kind)))
}

/// Stores an entry at its cursor in the archive, because the home has refused its placeholder for good.
pub(crate) fn restore_deferred_entry(repairs: Repairs<'_>, notice_id: PlaceholderId) -> Result<()> {
    let database = repairs.database;
    let sql = "SELECT origin FROM deferred_entries WHERE notice_id = ? AND origin IS NOT NULL";
    let Some((cursor, appended_at)) = database.query_value(sql, [notice_id.0])? else {
        return Ok(());
    };
    let Some((id, mut kind)) = take_deferred_entry(database, notice_id)? else { return Ok(()) };
    if let (Some(id), Some((sender, key))) = (id, kind.get_content_key()) {
        match repairs.accept_content(sender, Original { id, key: *key })? {
            Some(shown_key) => *key = shown_key,
            None => return Ok(()),
        }
    }
    replace_entry(database, &Entry { cursor, appended_at, kind })
}

/// Queues again the placeholders that a gap in the timeline may have lost.
pub(crate) fn repeat_placeholders(database: &Connection, account: AccountId) -> Result<()> {
    let rows = database.query_rows("SELECT notice_id FROM deferred_entries ORDER BY id", [])?;
    rows.into_iter().try_for_each(|(id,)| {
        queue_notice(database, account, Notice::Placeholder { id: PlaceholderId(id) })
    })
}

/// Returns the outbox row that gives the last deferred entry its position.
pub(crate) fn find_last_placeholder(database: &Connection) -> Result<Option<RowId>> {
    let sql = "SELECT notice_id FROM deferred_entries ORDER BY id DESC LIMIT 1";
    let Some(id) = database.query_value(sql, [])? else { return Ok(None) };
    let sql = "SELECT id FROM outbox WHERE job = ? ORDER BY id DESC LIMIT 1";
    let job = Encoded(Job::Notice(Notice::Placeholder { id }));
    Ok(database.query_rows(sql, [job])?.pop().map(|(id,)| id))
}
