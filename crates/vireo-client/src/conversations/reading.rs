//! Reads the messages exchanged with one contact, each with its last edit.

use bytes::Bytes;
use rusqlite::{Connection, Row};
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp};

use super::deletion::is_deleted;
use crate::attachment::split_content;
use crate::message_id::HeaderId;
use crate::peer::Recipient;
use crate::profile::attributes::{list_edits, load_attributes};
use crate::profile::outbox::derive_format_3_id;
use crate::profile::sql::{Encoded, Statements};
use crate::profile::stored_entry::Stored;
use crate::{Attachment, Entry, EntryKind, MessageId, Result, SentStatus};

/// A message that this account has sent or received.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ConversationMessage {
    /// The argument of `edit_message` and `delete_message`.
    pub id: MessageId,
    /// The sending account.
    pub sender: AccountId,
    /// The sending device.
    pub device: DeviceId,
    /// The message's key. Its timestamp is the time of sending, on the clock of the sender's home.
    /// It is provisional while [`Self::get_outbox_id`] returns an id.
    pub key: MessageKey,
    /// The plaintext, after the last edit.
    pub content: Bytes,
    /// No edit changes them.
    pub attachments: Vec<Attachment>,
    /// The revision of that edit; 0 if the message has not been edited.
    pub revision: u32,
    /// When a disappearing message is deleted. `None` while it is queued.
    pub expires_at: Option<Timestamp>,
    /// Whether the message was sent without a wake-up.
    pub is_silent: bool,
    /// The outcome of a sent message; `None` for a received one.
    pub status: Option<SentStatus>,
}

impl ConversationMessage {
    /// Returns the id for `cancel_message` if the message is queued and has no key yet.
    pub fn get_outbox_id(&self) -> Option<u64> {
        self.status.and(parse_provisional_key(self.key))
    }
}

/// Loads the message `id` from the indexed history, the sent messages or the outbox.
pub(crate) fn load_message(
    database: &Connection,
    own: Recipient,
    id: MessageId,
) -> Result<Option<ConversationMessage>> {
    let sql = "SELECT entry FROM history_senders CROSS JOIN history USING (incarnation, position)
               WHERE message_id = ? AND revision = 0";
    for (Stored::<Entry>(entry),) in database.query_rows(sql, [id.header_id.0])? {
        if entry.kind.get_message_id() == Some(id) {
            return convert_entry(database, entry);
        }
    }
    if !id.has_author(own.account) {
        return Ok(None);
    }
    let mut statement = database.prepare_cached(
        "SELECT key, NULL, device, status, content, message_id
         FROM sent CROSS JOIN sent_contents USING (id) WHERE message_id = ? AND NOT is_deleted",
    )?;
    if let Some(row) = statement.query([id.header_id.0])?.next()? {
        return convert_sent_row(database, own, row);
    }
    let mut statement = database.prepare_cached(
        "SELECT id, queued_at, content, message_id FROM outbox_queued WHERE message_id = ?1
         AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = ?1)",
    )?;
    let mut rows = statement.query([id.header_id.0])?;
    rows.next()?.map_or(Ok(None), |row| convert_queued_row(database, own, row, Timestamp(0)))
}

/// One page of the conversation with `contact`, newest first.
pub(crate) struct Page<'a> {
    database: &'a Connection,
    own: Recipient,
    contact: AccountId,
    limit: usize,
    includes_silent: bool,
    messages: Vec<ConversationMessage>,
    byte_count: usize,
}

impl<'a> Page<'a> {
    pub fn new(database: &'a Connection, own: Recipient, contact: AccountId, limit: usize) -> Self {
        Self {
            database,
            own,
            contact,
            limit,
            includes_silent: true,
            messages: Vec::new(),
            byte_count: 0,
        }
    }

    pub fn omit_silent_messages(self) -> Self {
        Self { includes_silent: false, ..self }
    }

    pub fn load_messages(mut self, before: Option<MessageKey>) -> Result<Vec<ConversationMessage>> {
        if let Some(before_id) = before.map_or(Some(MAX_OUTBOX_ID), parse_provisional_key) {
            self.load_queued_messages(before_id)?;
        }
        self.load_keyed_messages(before.unwrap_or(MessageKey::MAX))?;
        Ok(self.messages)
    }

    fn has_capacity(&self) -> bool {
        self.messages.len() < self.limit && self.byte_count < MAX_PAGE_BYTES
    }

    fn add_message(&mut self, message: Option<ConversationMessage>) {
        if let Some(message) = message.filter(|message| self.includes_silent || !message.is_silent)
        {
            self.byte_count += size_of_val(&message) + message.content.len();
            self.messages.push(message);
        }
    }

    fn load_queued_messages(&mut self, before_id: u64) -> Result<()> {
        let Self { database, own, contact, .. } = *self;
        let sql = "SELECT key FROM sent WHERE recipient = ?1 UNION ALL
                   SELECT key FROM history_senders WHERE conversation = ?1 AND revision = 0 ORDER BY 1 DESC LIMIT 1";
        let newest_key: MessageKey = database.query_value(sql, [contact.0])?.unwrap_or_default();
        // A message that is queued for a second attempt is listed under its first key.
        let mut statement = database.prepare_cached(
            "SELECT id, queued_at, content, message_id FROM outbox_queued CROSS JOIN outbox USING (id)
             WHERE recipient = ?1 AND id < ?2 AND job IS NULL AND parent_id IS NULL AND ?1 != ?3
             AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outbox_queued.message_id)
             ORDER BY id DESC",
        )?;
        let mut rows = statement.query((contact.0, before_id, own.account.0))?;
        while self.has_capacity()
            && let Some(row) = rows.next()?
        {
            self.add_message(convert_queued_row(database, own, row, newest_key.timestamp())?);
        }
        Ok(())
    }

    fn load_keyed_messages(&mut self, before: MessageKey) -> Result<()> {
        let Self { database, own, contact, .. } = *self;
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
            "SELECT key, NULL, device, status, content, message_id FROM sent CROSS JOIN sent_contents USING (id)
             WHERE recipient = ?1 AND key < ?2 AND NOT is_deleted AND ?1 != ?3
             AND coalesce(outbox_id < ?4, 1)
             UNION ALL
             SELECT key, entry, NULL, NULL, NULL, NULL FROM history_senders CROSS JOIN history
             USING (incarnation, position) WHERE conversation = ?1 AND key < ?2 AND revision = 0
             ORDER BY 1 DESC",
        )?;
        let mut rows = statement.query((contact.0, before.0, own.account.0, before_id))?;
        while self.has_capacity()
            && let Some(row) = rows.next()?
        {
            self.add_message(match row.get(1)? {
                Some(Stored(entry)) => convert_entry(database, entry)?,
                None => convert_sent_row(database, own, row)?,
            });
        }
        Ok(())
    }
}

fn convert_entry(database: &Connection, entry: Entry) -> Result<Option<ConversationMessage>> {
    let EntryKind::Message {
        sender,
        device,
        key,
        mut content,
        id,
        expires_at,
        is_silent,
        attachments,
        ..
    } = entry.kind
    else {
        return Ok(None);
    };
    let sql = "SELECT entry FROM history_senders CROSS JOIN history USING (incarnation, position)
               WHERE message_id = ?1 AND sender = ?2 AND revision > 0 AND revision =
               (SELECT max(revision) FROM history_senders WHERE message_id = ?1 AND sender = ?2)";
    let mut revision = 0;
    for (Stored::<Entry>(edit),) in database.query_rows(sql, (id.header_id.0, sender.0))? {
        if let EntryKind::Edited { revision: edit_revision, content: edit_content, .. } = edit.kind
            && (edit_revision, &edit_content) > (revision, &content)
        {
            (revision, content) = (edit_revision, edit_content);
        }
    }
    let status = None;
    Ok(Some(ConversationMessage {
        id,
        sender,
        device,
        key,
        content,
        attachments,
        revision,
        expires_at,
        is_silent,
        status,
    }))
}

/// `row` has the key, an unused column, the device, the status, the content and the header id.
fn convert_sent_row(
    database: &Connection,
    own: Recipient,
    row: &Row<'_>,
) -> Result<Option<ConversationMessage>> {
    let own = Recipient { device: row.get::<_, Option<_>>(2)?.map_or(own.device, DeviceId), ..own };
    let (key, Encoded(status)) = (MessageKey(row.get(0)?), row.get(3)?);
    build_sent_message(database, own, HeaderId(row.get(5)?), key, status, row.get(4)?)
}

/// `row` has the outbox id, the time, the content and the header id. Its key follows `after`.
fn convert_queued_row(
    database: &Connection,
    own: Recipient,
    row: &Row<'_>,
    after: Timestamp,
) -> Result<Option<ConversationMessage>> {
    let id = match row.get(3)? {
        Some(bytes) => HeaderId(bytes),
        None => derive_format_3_id(database, row.get(0)?)?,
    };
    if is_deleted(database, own.account, id)? {
        return Ok(None);
    }
    let key =
        create_provisional_key(Timestamp(row.get::<_, u64>(1)?.max(after.0 + 1)), row.get(0)?);
    build_sent_message(database, own, id, key, SentStatus::Pending, row.get(2)?)
}

/// Returns `None` for an edit.
fn build_sent_message(
    database: &Connection,
    Recipient { account: sender, device, .. }: Recipient,
    id: HeaderId,
    key: MessageKey,
    status: SentStatus,
    content: Vec<u8>,
) -> Result<Option<ConversationMessage>> {
    let attributes = load_attributes(database, id)?;
    if attributes.edit.is_some() {
        return Ok(None);
    }
    let (content, attachments) = split_content(content.into(), attributes.has_attachments);
    let mut last = (0, Vec::from(content));
    for (edit_id, revision) in list_edits(database, id)? {
        if revision < last.0 {
            break;
        }
        // A cancelled edit has no content.
        let sql =
            "SELECT content FROM sent CROSS JOIN sent_contents USING (id) WHERE message_id = ?1
                   UNION ALL SELECT content FROM outbox_queued WHERE message_id = ?1 LIMIT 1";
        if let Some((content,)) = database.query_rows(sql, [edit_id.0])?.pop() {
            last = last.max((revision, content));
        }
    }
    Ok(Some(ConversationMessage {
        id: MessageId::new(sender, id),
        sender,
        device,
        key,
        content: last.1.into(),
        attachments,
        revision: last.0,
        expires_at: attributes.get_expiry_time(),
        is_silent: attributes.is_silent,
        status: Some(status),
    }))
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

const MAX_PAGE_BYTES: usize = 4 * 1024 * 1024;
const MAX_OUTBOX_ID: u64 = (1 << 40) - 1;
