//! The list of conversations, and which of their messages are unread.

use std::collections::BTreeSet;

use rusqlite::Connection;
use vireo_protocol::{AccountId, Address, Cursor};

use super::reading::Page;
use crate::addresses::{find_address, is_contact_accepted};
use crate::peer::Recipient;
use crate::profile::history::load_cursor;
use crate::profile::sql::Statements;
use crate::{ConversationId, ConversationMessage, Result};

/// The messages exchanged with one account or group. Silent messages count for neither field.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Conversation {
    /// The other account, or the group.
    pub contact: ConversationId,
    /// The newest message, with up to 256 bytes of its content. A text ends with a whole character.
    pub last_message: ConversationMessage,
    /// The received messages after the cursor of the last `mark_read`.
    pub unread_count: u64,
    /// The pinned address of the other account.
    pub address: Option<Address>,
    /// Whether only the other account has written, and the user has neither accepted nor named it.
    pub is_request: bool,
}

pub(crate) fn list_conversations(
    database: &Connection,
    own: Recipient,
) -> Result<Vec<Conversation>> {
    let mut contacts = BTreeSet::new();
    // One index seek for each contact, however many messages it has.
    for sql in [
        "SELECT conversation FROM history_senders WHERE conversation > ? AND revision = 0 ORDER BY 1 LIMIT 1",
        "SELECT recipient FROM sent WHERE recipient > ? ORDER BY 1 LIMIT 1",
        "SELECT recipient FROM outbox_queued WHERE recipient > ? ORDER BY 1 LIMIT 1",
    ] {
        let mut previous = Vec::new();
        while let Some(contact) = database.query_value::<AccountId>(sql, [&previous])? {
            contacts.insert(contact);
            previous = contact.0.to_vec();
        }
    }
    let mut conversations = Vec::new();
    for contact in contacts {
        let page = Page::new(database, own, contact, 1).omit_silent_messages();
        if let Some(mut last_message) = page.load_messages(None)?.pop() {
            let length = match str::from_utf8(&last_message.content) {
                Ok(text) => text.floor_char_boundary(EXCERPT_BYTES),
                Err(_) => last_message.content.len().min(EXCERPT_BYTES),
            };
            last_message.content = last_message.content[..length].to_vec().into();
            let unread_count =
                if contact == own.account { 0 } else { count_unread(database, contact)? };
            conversations.push(Conversation {
                contact: contact.into(),
                last_message,
                unread_count,
                address: find_address(database, contact)?,
                is_request: contact != own.account
                    && crate::GroupId::from_address(contact).is_none()
                    && !is_contact_accepted(database, contact)?,
            });
        }
    }
    conversations.sort_by_key(|conversation| std::cmp::Reverse(conversation.last_message.key));
    Ok(conversations)
}

/// A marker never moves back, and never passes the last stored entry.
pub(crate) fn store_read_marker(
    database: &Connection,
    contact: AccountId,
    through: Option<Cursor>,
) -> Result<()> {
    let end = load_cursor(database)?;
    let Cursor { incarnation, position } = through.map_or(end, |cursor| cursor.min(end));
    database.execute_cached(
        "INSERT INTO read_markers VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE
         SET incarnation = ?2, position = ?3 WHERE (incarnation, position) < (?2, ?3)",
        (contact.0, incarnation, position.min(i64::MAX as u64)),
    )?;
    Ok(())
}

fn count_unread(database: &Connection, contact: AccountId) -> Result<u64> {
    let sql = "SELECT incarnation, position FROM read_markers WHERE contact = ?";
    let (incarnation, position): (u64, u64) =
        database.query_rows(sql, [contact.0])?.pop().unwrap_or_default();
    let sql = "SELECT count(*) FROM history_senders INDEXED BY history_senders_unsilent
               WHERE conversation = ? AND revision = 0 AND NOT is_silent AND (incarnation, position) > (?, ?)";
    Ok(database
        .prepare_cached(sql)?
        .query_row((contact.0, incarnation, position), |row| row.get(0))?)
}

/// Bounds the list's memory by the number of contacts.
const EXCERPT_BYTES: usize = 256;
