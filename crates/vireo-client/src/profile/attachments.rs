//! Unsent uploads, and which messages refer to which attachments.

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::attachment::AttachmentId;
use vireo_protocol::{AccountId, Cursor, Digest, Timestamp};

use super::sql::{Encoded, Statements};
use crate::message_id::HeaderId;
use crate::{Attachment, Result};

/// Returns the salt of the unsent upload with `tag`, which is new unless there is one.
pub(crate) fn reserve_salt(database: &Connection, tag: Digest, now: Timestamp) -> Result<[u8; 32]> {
    let sql = "DELETE FROM unsent_uploads WHERE started_at < ?";
    database.execute_cached(sql, [(now - UPLOAD_RETENTION).0])?;
    let sql = "INSERT INTO unsent_uploads VALUES (?1, ?2, ?3)
               ON CONFLICT DO UPDATE SET started_at = ?3 RETURNING salt";
    let parameters = (tag.0, rand::random::<[u8; 32]>(), now.0);
    Ok(database.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
}

/// Records that the message `id` of this account has `attachments`. `sender` is this account if this device sends it.
pub(crate) fn store_sent_attachments(
    database: &Connection,
    id: HeaderId,
    attachments: &[Attachment],
    sender: Option<AccountId>,
) -> Result<()> {
    for attachment in attachments {
        let sql = "DELETE FROM unsent_uploads WHERE tag = ?";
        database.execute_cached(sql, [attachment.to_upload_tag().0])?;
        let expires_at = attachment.expires_at.0.min(i64::MAX as u64);
        database.execute_cached(
            "INSERT OR IGNORE INTO sent_attachments VALUES (?, ?, ?, ?, 0)",
            (attachment.id().0, id.0, expires_at, sender == Some(attachment.owner)),
        )?;
    }
    Ok(())
}

/// Lists the messages of this account that have the attachment `id`, unless they are deleted for everyone.
pub(crate) fn list_sent_messages(database: &Connection, id: AttachmentId) -> Result<Vec<HeaderId>> {
    let sql = "SELECT message_id FROM sent_attachments WHERE attachment_id = ? AND NOT is_deleted";
    Ok(database.query_rows(sql, [id.0])?.into_iter().map(|(id,)| HeaderId(id)).collect())
}

/// Records that the message `id` of this account has been deleted for everyone.
pub(crate) fn release_attachments(database: &Connection, id: HeaderId) -> Result<()> {
    let sql = "UPDATE sent_attachments SET is_deleted = 1 WHERE message_id = ?";
    database.execute_cached(sql, [id.0]).map(drop)
}

/// Lists the attachments that the home may delete. Only the sending device decides that, because another
/// may learn of a message's deletion before it learns of a further message with the same attachment.
pub(crate) fn list_released_attachments(database: &Connection) -> Result<Vec<AttachmentId>> {
    let sql = "SELECT DISTINCT attachment_id FROM sent_attachments AS released
               WHERE is_deleted AND is_releasable AND NOT EXISTS (SELECT 1 FROM sent_attachments
               WHERE attachment_id = released.attachment_id AND NOT is_deleted) LIMIT 64";
    Ok(database.query_rows(sql, [])?.into_iter().map(|(id,)| AttachmentId(id)).collect())
}

/// Records that the home has deleted the attachment `id`.
pub(crate) fn finish_release(database: &Connection, id: AttachmentId) -> Result<()> {
    let sql = "DELETE FROM sent_attachments WHERE attachment_id = ? AND is_deleted";
    database.execute_cached(sql, [id.0]).map(drop)
}

pub(crate) fn index_attachment(
    database: &Connection,
    id: AttachmentId,
    entry: Cursor,
) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO received_attachments VALUES (?, ?, ?, 0)";
    database.execute_cached(sql, (id.0, entry.incarnation, entry.position)).map(drop)
}

/// Lists the sender and the id of each indexed message that has the attachment `id`, oldest first.
pub(crate) fn list_received_messages(
    database: &Connection,
    id: AttachmentId,
) -> Result<Vec<(AccountId, HeaderId)>> {
    let sql = "SELECT sender, message_id FROM received_attachments CROSS JOIN history_senders
               USING (incarnation, position) WHERE attachment_id = ? ORDER BY incarnation, position";
    let rows = database.query_rows(sql, [id.0])?.into_iter();
    Ok(rows.map(|(Encoded(sender), Encoded(message_id))| (sender, message_id)).collect())
}

/// Records a report that the attachment `id` is unavailable. Returns `false` if there is a recent one.
pub(crate) fn record_report(
    database: &Connection,
    id: AttachmentId,
    now: Timestamp,
) -> Result<bool> {
    let sql = "UPDATE received_attachments SET reported_at = ? WHERE attachment_id = ? AND reported_at < ?";
    Ok(database.execute_cached(sql, (now.0, id.0, (now - REPORT_INTERVAL).0))? > 0)
}

/// `read_through` is the time of the last entry read.
pub(crate) fn delete_obsolete_attachment_rows(
    database: &Connection,
    read_through: Timestamp,
) -> Result<()> {
    let sql = "DELETE FROM received_attachments AS outer_row WHERE NOT EXISTS (SELECT 1 FROM history_senders
               WHERE (incarnation, position) = (outer_row.incarnation, outer_row.position))";
    database.execute_cached(sql, [])?;
    let sql = "DELETE FROM sent_attachments AS outer_row WHERE expires_at < ?
               AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outer_row.message_id)
               AND NOT EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = outer_row.message_id)";
    database.execute_cached(sql, [read_through.0]).map(drop)
}

/// Longer than a home keeps an unfinished upload.
const UPLOAD_RETENTION: Duration = Duration::from_hours(7 * 24);
const REPORT_INTERVAL: Duration = Duration::from_hours(24);
