//! Reading the messages exchanged with one contact.

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, DeviceId, MessageKey};

use crate::crypto::opener::Recipient;
use crate::profile::history::load_entries;
use crate::profile::sql::{Encoded, Statements};
use crate::{Client, Entry, EntryKind, Result, SentStatus};

/// A message that this account has sent or received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConversationMessage {
    /// The sending account.
    pub sender: AccountId,
    /// The sending device.
    pub device: DeviceId,
    /// The message's key. Its timestamp is the time of sending, on the clock of the sender's home.
    pub key: MessageKey,
    /// The plaintext.
    pub content: Bytes,
    /// The outcome of a sent message; `None` for a received one.
    pub status: Option<SentStatus>,
}

impl Client {
    /// Reads up to `limit` stored messages to and from `contact`, newest first, without the network.
    ///
    /// Pass the last key as `before` for the next page, which is empty at the end. A page also ends
    /// at 4 MiB. Messages are ordered by key, so every device shows the same order.
    pub async fn read_conversation(
        &self,
        contact: AccountId,
        before: Option<MessageKey>,
        limit: usize,
    ) -> Result<Vec<ConversationMessage>> {
        let (profile, own) = (&self.context.profile, self.context.to_recipient());
        // An empty request stores the outcomes that the outbox holds.
        self.enqueue(Vec::new()).await?;
        while profile.write(index_history_page).await? {}
        let before = before.unwrap_or(MessageKey::MAX);
        profile.read(move |database| load_page(database, own, contact, before, limit)).await
    }
}

/// Adds one page of the history to the index by sender. Returns `false` if none was missing.
fn index_history_page(database: &Connection) -> Result<bool> {
    let sql = "SELECT incarnation, indexed_position, position FROM cursors
               WHERE indexed_position < position LIMIT 1";
    let Some((incarnation, position, last_position)) = database.query_rows(sql, [])?.pop() else {
        return Ok(false);
    };
    let mut entries = load_entries(database, Cursor { incarnation, position })?;
    entries.retain(|entry| entry.cursor.incarnation == incarnation);
    for Entry { cursor, kind, .. } in &entries {
        if let EntryKind::Message { sender, key, .. } = kind {
            let sql = "REPLACE INTO history_senders VALUES (?, ?, ?, ?)";
            database.execute_cached(sql, (incarnation, cursor.position, sender.0, key.0))?;
        }
    }
    let position = entries.last().map_or(last_position, |entry| entry.cursor.position);
    let sql = "UPDATE cursors SET indexed_position = ? WHERE incarnation = ?";
    database.execute_cached(sql, (position, incarnation))?;
    Ok(true)
}

fn load_page(
    database: &Connection,
    own: Recipient,
    contact: AccountId,
    before: MessageKey,
    limit: usize,
) -> Result<Vec<ConversationMessage>> {
    // A message to the own account is listed once, as a received one.
    let mut statement = database.prepare_cached(
        "SELECT key, NULL, device, status, content FROM sent CROSS JOIN sent_contents USING (id)
         WHERE recipient = ?1 AND key < ?2 AND NOT is_deleted AND ?1 != ?3
         UNION ALL
         SELECT key, entry, NULL, NULL, NULL FROM history_senders CROSS JOIN history
         USING (incarnation, position) WHERE sender = ?1 AND key < ?2
         ORDER BY 1 DESC",
    )?;
    let mut rows = statement.query((contact.0, before.0, own.account.0))?;
    let (mut messages, mut byte_count) = (Vec::new(), 0);
    while messages.len() < limit
        && byte_count < MAX_PAGE_BYTES
        && let Some(row) = rows.next()?
    {
        let message = match row.get::<_, Option<Encoded<Entry>>>(1)?.map(|entry| entry.0.kind) {
            Some(EntryKind::Message { sender, device, key, content }) => {
                ConversationMessage { sender, device, key, content, status: None }
            }
            Some(_) => continue,
            None => ConversationMessage {
                sender: own.account,
                device: row.get::<_, Option<_>>(2)?.map_or(own.device, DeviceId),
                key: MessageKey(row.get(0)?),
                content: row.get::<_, Vec<u8>>(4)?.into(),
                status: Some(row.get::<_, Encoded<_>>(3)?.0),
            },
        };
        byte_count += size_of_val(&message) + message.content.len();
        messages.push(message);
    }
    Ok(messages)
}

const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;
