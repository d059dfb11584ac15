//! Reading the messages exchanged with one contact.

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, DeviceId, MessageKey, Timestamp};

use crate::peer::Recipient;
use crate::profile::history::{load_entries, raise_cursors};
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
    /// It is provisional while [`Self::get_outbox_id`] returns an id.
    pub key: MessageKey,
    /// The plaintext.
    pub content: Bytes,
    /// The outcome of a sent message; `None` for a received one.
    pub status: Option<SentStatus>,
}

impl ConversationMessage {
    /// Returns the id for [`Client::cancel_message`] if the message is queued and has no key yet.
    pub fn get_outbox_id(&self) -> Option<u64> {
        self.status.and(parse_provisional_key(self.key))
    }
}

impl Client {
    /// Reads up to `limit` stored messages to and from `contact`, newest first, without the network.
    ///
    /// Pass the last key as `before` for the next page, which is empty at the end. A page also ends
    /// at 4 MiB. Messages are ordered by key, so every device shows the same order, and an answer
    /// follows its question. Messages that wait in this device's outbox without a key are the newest.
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
        let load_page = move |database: &Connection| {
            let mut page = Page { messages: Vec::new(), limit, byte_count: 0 };
            if let Some(before_id) = before.map_or(Some(MAX_OUTBOX_ID), parse_provisional_key) {
                load_queued_messages(database, own, contact, before_id, &mut page)?;
            }
            let before = before.unwrap_or(MessageKey::MAX);
            load_keyed_messages(database, own, contact, before, &mut page)?;
            Ok(page.messages)
        };
        profile.read(load_page).await
    }
}

/// Adds one page of the history to the index by sender. Returns `false` if none was missing.
fn index_history_page(database: &Connection) -> Result<bool> {
    raise_cursors(database)?;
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

struct Page {
    messages: Vec<ConversationMessage>,
    limit: usize,
    byte_count: usize,
}

impl Page {
    fn has_capacity(&self) -> bool {
        self.messages.len() < self.limit && self.byte_count < MAX_PAGE_BYTES
    }

    fn add_message(&mut self, message: ConversationMessage) {
        self.byte_count += size_of_val(&message) + message.content.len();
        self.messages.push(message);
    }
}

fn load_queued_messages(
    database: &Connection,
    own: Recipient,
    contact: AccountId,
    before_id: u64,
    page: &mut Page,
) -> Result<()> {
    let sql = "SELECT key FROM sent WHERE recipient = ?1
               UNION ALL SELECT key FROM history_senders WHERE sender = ?1 ORDER BY 1 DESC LIMIT 1";
    let newest_key: MessageKey = database.query_value(sql, [contact.0])?.unwrap_or_default();
    // A message that is queued for a second attempt is listed under its first key.
    let mut statement = database.prepare_cached(
        "SELECT id, queued_at, content FROM outbox_queued CROSS JOIN outbox USING (id)
         WHERE recipient = ?1 AND id < ?2 AND job IS NULL AND ?1 != ?3
         AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outbox_queued.message_id)
         ORDER BY id DESC",
    )?;
    let mut rows = statement.query((contact.0, before_id, own.account.0))?;
    while page.has_capacity()
        && let Some(row) = rows.next()?
    {
        let time = Timestamp(row.get::<_, u64>(1)?.max(newest_key.timestamp().0 + 1));
        page.add_message(ConversationMessage {
            sender: own.account,
            device: own.device,
            key: create_provisional_key(time, row.get(0)?),
            content: row.get::<_, Vec<u8>>(2)?.into(),
            status: Some(SentStatus::Pending),
        });
    }
    Ok(())
}

/// The random part is a marker of 34 one bits, followed by `outbox_id`.
fn create_provisional_key(time: Timestamp, outbox_id: u64) -> MessageKey {
    let mut bytes = [u8::MAX; 10];
    bytes[2..].copy_from_slice(&(outbox_id | !MAX_OUTBOX_ID).to_be_bytes());
    MessageKey::new(time, bytes)
}

fn parse_provisional_key(key: MessageKey) -> Option<u64> {
    let outbox_id = u128::from_be_bytes(key.0) as u64 & MAX_OUTBOX_ID;
    (key == create_provisional_key(key.timestamp(), outbox_id)).then_some(outbox_id)
}

fn load_keyed_messages(
    database: &Connection,
    own: Recipient,
    contact: AccountId,
    before: MessageKey,
    page: &mut Page,
) -> Result<()> {
    // A queued message gets its key when it is sealed, on either side of a provisional `before`.
    let before_id = parse_provisional_key(before).filter(|_| before != MessageKey::MAX);
    let sql = "SELECT key FROM sent WHERE ?3 IS NOT NULL AND recipient = ?1 AND key >= ?2
               AND outbox_id < ?3 ORDER BY key DESC LIMIT 1";
    let before = match database.query_value(sql, (contact.0, before.0, before_id))? {
        Some(MessageKey(key)) => {
            MessageKey(u128::from_be_bytes(key).saturating_add(1).to_be_bytes())
        }
        None => before,
    };
    // A message to the own account is listed once, as a received one.
    let mut statement = database.prepare_cached(
        "SELECT key, NULL, device, status, content FROM sent CROSS JOIN sent_contents USING (id)
         WHERE recipient = ?1 AND key < ?2 AND NOT is_deleted AND ?1 != ?3
         AND coalesce(outbox_id < ?4, 1)
         UNION ALL
         SELECT key, entry, NULL, NULL, NULL FROM history_senders CROSS JOIN history
         USING (incarnation, position) WHERE sender = ?1 AND key < ?2
         ORDER BY 1 DESC",
    )?;
    let mut rows = statement.query((contact.0, before.0, own.account.0, before_id))?;
    while page.has_capacity()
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
        page.add_message(message);
    }
    Ok(())
}

const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;
const MAX_OUTBOX_ID: u64 = (1 << 40) - 1;
