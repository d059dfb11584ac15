//! Finds messages by id. The history is indexed on demand, so an application that only streams its
//! timeline pays nothing for it.

use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, MessageKey};

use crate::message_id::HeaderId;
use crate::payload::attributes::Target;
use crate::profile::attachments::index_attachment;
use crate::profile::attributes::load_attributes;
use crate::profile::history::{load_entries, raise_cursors};
use crate::profile::sql::{Encoded, Statements};
use crate::{Entry, EntryKind, Error, GroupId, MessageId, Result};

/// A message that the profile has, or has deleted.
#[derive(Clone, Copy)]
pub(crate) struct KnownMessage {
    pub author: AccountId,
    pub target: Target,
    /// Set for a message of this account.
    pub recipient: Option<AccountId>,
}

pub(crate) fn find_message(
    database: &Connection,
    own: AccountId,
    id: MessageId,
) -> Result<KnownMessage> {
    index_history(database)?;
    let rows = database.query_rows::<(Encoded<AccountId>, Option<_>, Option<_>)>(
        "SELECT ?2, key, recipient FROM sent WHERE message_id = ?1
         UNION ALL SELECT ?2, NULL, recipient FROM outbox_queued WHERE message_id = ?1
         UNION ALL SELECT sender, key, iif(sender = ?2, ?2, NULL) FROM history_senders WHERE message_id = ?1
         UNION ALL SELECT author, key, recipient FROM deleted_messages WHERE message_id = ?1",
        (id.header_id.0, own.0),
    )?;
    let mut rows = rows.into_iter().filter(|(Encoded(author), ..)| id.has_author(*author));
    match rows.next() {
        Some((Encoded(author), key, recipient))
            if author != own || load_attributes(database, id.header_id)?.edit.is_none() =>
        {
            let target = Target { id: id.header_id, key: key.map(MessageKey) };
            Ok(KnownMessage { author, target, recipient: recipient.map(AccountId) })
        }
        _ => Err(Error::InvalidArgument(format!("this profile has no message {id}"))),
    }
}

/// Returns the id under which the history has `target`, which may be its key.
pub(crate) fn resolve_target(
    database: &Connection,
    author: AccountId,
    target: Target,
) -> Result<HeaderId> {
    index_history(database)?;
    let sql = "SELECT message_id FROM history_senders WHERE conversation = ?1 AND key = ?2 AND revision = 0
               AND (message_id = ?2 OR ?3 = ?2)
               UNION ALL SELECT message_id FROM deleted_messages WHERE message_id = ?2 AND author = ?1";
    let parameters = (author.0, target.key.map(|key| key.0), target.id.0);
    Ok(database.query_value(sql, parameters)?.unwrap_or(target.id))
}

pub(crate) fn index_history(database: &Connection) -> Result<()> {
    while index_history_page(database)? {}
    Ok(())
}

pub(crate) fn is_history_indexed(database: &Connection) -> Result<bool> {
    let sql = "SELECT 1 FROM cursors WHERE indexed_position < position";
    Ok(!database.prepare_cached(sql)?.exists([])?)
}

/// Adds one page of the history to the index. Returns `false` if none was missing.
pub(crate) fn index_history_page(database: &Connection) -> Result<bool> {
    raise_cursors(database)?;
    let sql = "SELECT incarnation, indexed_position, position FROM cursors
               WHERE indexed_position < position LIMIT 1";
    let Some((incarnation, position, last_position)) = database.query_rows(sql, [])?.pop() else {
        return Ok(false);
    };
    let mut entries = load_entries(database, Cursor { incarnation, position })?;
    entries.retain(|entry| entry.cursor.incarnation == incarnation);
    for Entry { cursor, kind, .. } in &entries {
        let (sender, key, id, revision, is_silent, group) = match *kind {
            EntryKind::Message { sender, key, id, is_silent, group, ref attachments, .. } => {
                for attachment in attachments {
                    index_attachment(database, attachment.id(), *cursor)?;
                }
                (sender, key, id, 0, is_silent, group)
            }
            EntryKind::Edited { sender, key, id, revision, group, .. } => {
                (sender, key, id, revision, true, group)
            }
            _ => continue,
        };
        let conversation = group.map_or(sender, GroupId::to_address);
        database.execute_cached(
            "REPLACE INTO history_senders VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            (
                incarnation,
                cursor.position,
                sender.0,
                key.0,
                id.header_id.0,
                revision,
                is_silent,
                conversation.0,
            ),
        )?;
    }
    let position = entries.last().map_or(last_position, |entry| entry.cursor.position);
    let sql = "UPDATE cursors SET indexed_position = ? WHERE incarnation = ?";
    database.execute_cached(sql, (position, incarnation))?;
    Ok(true)
}
