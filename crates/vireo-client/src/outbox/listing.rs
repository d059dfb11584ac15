//! Listing and cancelling the messages that the home has not saved yet.

use rusqlite::Connection;
use vireo_protocol::{AccountId, Envelope, MessageKey};

use crate::attachment::TRAILER_START;
use crate::message_id::HeaderId;
use crate::profile::attributes::load_attributes;
use crate::profile::sql::{Encoded, Statements};
use crate::{Error, Result};

/// A message in the outbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutboxMessage {
    /// Identifies the message in this profile.
    pub id: u64,
    /// The receiving account, or the address of a group.
    pub recipient: AccountId,
    /// Set once the message is encrypted. From then on it may have reached the home, and cannot be
    /// cancelled. It gets another key if it is sent again after a recovery.
    pub key: Option<MessageKey>,
    /// The draft's idempotency key.
    pub idempotency_key: Option<String>,
    /// The length of the plaintext in bytes.
    pub length: usize,
    /// The first 256 bytes of the plaintext.
    pub excerpt: Vec<u8>,
}

pub(crate) fn list_messages(database: &Connection) -> Result<Vec<OutboxMessage>> {
    let mut statement = database.prepare_cached(
        "SELECT id, recipient, NULL, idempotency_key, length(content), substr(content, 1, ?1),
         (SELECT key FROM sent WHERE message_id = outbox_queued.message_id), message_id
         FROM outbox_queued CROSS JOIN outbox USING (id) WHERE job IS NULL AND parent_id IS NULL
         UNION ALL
         SELECT outbox.id, NULL, envelope, idempotency_key, length(content), substr(content, 1, ?1),
         NULL, sent.message_id FROM outbox_sealed CROSS JOIN outbox USING (id) LEFT JOIN sent ON sent.key = outbox_sealed.key
         LEFT JOIN sent_contents ON sent_contents.id = sent.id
         WHERE job IS NULL AND outbox.parent_id IS NULL
         UNION ALL
         SELECT outbox.id, recipient, NULL, idempotency_key, length(content), substr(content, 1, ?1), sent.key, message_id
         FROM group_messages CROSS JOIN sent USING (message_id) CROSS JOIN outbox ON outbox.id = outbox_id
         LEFT JOIN sent_contents ON sent_contents.id = sent.id
         WHERE EXISTS (SELECT 1 FROM outbox AS child WHERE child.parent_id = outbox.id AND child.finished_at IS NULL)
         ORDER BY 1",
    )?;
    let rows = statement.query_map([EXCERPT_BYTES], |row| {
        let (recipient, key) = match row.get::<_, Option<Encoded<Envelope>>>(2)? {
            Some(Encoded(Envelope { message, .. })) => (message.flow.recipient, Some(message.key)),
            None => (AccountId(row.get(1)?), row.get::<_, Option<_>>(6)?.map(MessageKey)),
        };
        let message = OutboxMessage {
            id: row.get(0)?,
            recipient,
            key,
            idempotency_key: row.get(3)?,
            length: row.get::<_, Option<_>>(4)?.unwrap_or_default(),
            excerpt: row.get::<_, Option<_>>(5)?.unwrap_or_default(),
        };
        Ok((message, row.get::<_, Option<_>>(7)?.map(HeaderId)))
    })?;
    let remove_descriptors = |row: rusqlite::Result<(OutboxMessage, Option<HeaderId>)>| {
        let (mut message, id) = row?;
        let mut windows = message.excerpt.windows(TRAILER_START.len());
        if let Some((id, length)) =
            id.zip(windows.rposition(|text| text == TRAILER_START.as_bytes()))
            && load_attributes(database, id)?.has_attachments
        {
            message.excerpt.truncate(length);
            message.length = length;
        }
        Ok(message)
    };
    rows.map(remove_descriptors).collect()
}

pub(crate) fn cancel_message(database: &Connection, id: u64) -> Result<()> {
    let row_id = i64::try_from(id).unwrap_or(-1);
    let sql = "DELETE FROM outbox_queued
               WHERE id = (SELECT id FROM outbox WHERE id = ? AND job IS NULL AND parent_id IS NULL) AND addressee_key IS NULL
               AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outbox_queued.message_id)";
    if database.execute_cached(sql, [row_id])? > 0 {
        let sql =
            "UPDATE outbox SET finished_at = 0, idempotency_key = NULL, digest = NULL WHERE id = ?";
        return database.execute_cached(sql, [row_id]).map(drop);
    }
    let sql = "SELECT 1 FROM outbox WHERE id = ? AND job IS NULL AND finished_at IS NULL";
    Err(Error::InvalidArgument(if database.prepare_cached(sql)?.exists([row_id])? {
        format!("message {id} cannot be cancelled, because it may have reached the home")
    } else {
        format!("the outbox has no message with id {id}")
    }))
}

const EXCERPT_BYTES: usize = 256;
