//! The durable outbox. A row is queued (plaintext), then sealed (an envelope), then finished.

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::{AccountId, ApiError, Digest, Envelope, ErrorCode, MessageKey, Timestamp};

use super::sql::{Encoded, Statements};
use crate::{Draft, Result, Saved};

pub(crate) type RowId = i64;

/// The home's final answer to a submit.
pub(crate) type SubmitResult = Result<Saved, ApiError>;

/// Queues `draft`, or finds the row that has its idempotency key.
pub(crate) fn insert_draft(
    database: &Connection,
    draft: &Draft,
) -> Result<Result<RowId, ApiError>> {
    let mut digest = None;
    if let Some(key) = &draft.idempotency_key {
        let expected = *digest.insert(Digest::compute(&[&draft.recipient.0, &draft.content]).0);
        let sql = "SELECT id, digest FROM outbox WHERE idempotency_key = ?";
        match database.query_rows::<(RowId, [u8; 32])>(sql, [key])?.pop() {
            Some((id, stored)) if stored == expected => return Ok(Ok(id)),
            Some(_) => {
                let detail = format!("key {key:?} was used with another recipient or content");
                return Ok(Err(ApiError::new(ErrorCode::KeyConflict, detail)));
            }
            None => {}
        }
    }
    let sql = "INSERT INTO outbox (idempotency_key, digest) VALUES (?, ?)";
    database.execute_cached(sql, (&draft.idempotency_key, digest))?;
    let id = database.last_insert_rowid();
    let sql = "INSERT INTO outbox_queued (id, recipient, content) VALUES (?, ?, ?)";
    database.execute_cached(sql, (id, Encoded(draft.recipient), &draft.content[..]))?;
    Ok(Ok(id))
}

pub(crate) fn list_queued_recipients(database: &Connection) -> Result<Vec<AccountId>> {
    // One index seek for each recipient, however many rows it has.
    let sql = "SELECT recipient FROM outbox_queued WHERE recipient > ? ORDER BY recipient LIMIT 1";
    let mut recipients: Vec<AccountId> = Vec::new();
    while let Some(next) =
        database.query_value(sql, [recipients.last().map_or(&[][..], |last| &last.0)])?
    {
        recipients.push(next);
    }
    Ok(recipients)
}

/// Loads the first queued row for `recipient` above `after`.
pub(crate) fn load_queued_row(
    database: &Connection,
    recipient: AccountId,
    after: RowId,
) -> Result<Option<(RowId, Vec<u8>)>> {
    let sql =
        "SELECT id, content FROM outbox_queued WHERE recipient = ? AND id > ? ORDER BY id LIMIT 1";
    Ok(database.query_rows(sql, (Encoded(recipient), after))?.pop())
}

pub(crate) fn store_envelope(
    database: &Connection,
    id: RowId,
    envelope: &Envelope,
    incarnation: u64,
) -> Result<()> {
    database.execute_cached("DELETE FROM outbox_queued WHERE id = ?", [id])?;
    let sql = "INSERT INTO outbox_sealed VALUES (?, ?, ?, ?)";
    database.execute_cached(sql, (id, envelope.message.key.0, incarnation, Encoded(envelope)))?;
    Ok(())
}

/// Loads the sealed row with the lowest key above `after`, and its incarnation.
pub(crate) fn load_sealed_row(
    database: &Connection,
    after: MessageKey,
) -> Result<Option<(RowId, Encoded<Envelope>, u64)>> {
    let sql =
        "SELECT id, envelope, incarnation FROM outbox_sealed WHERE key > ? ORDER BY key LIMIT 1";
    Ok(database.query_rows(sql, [after.0])?.pop())
}

/// Finishes a row, unless another process already has.
pub(crate) fn store_result(database: &Connection, id: RowId, result: &SubmitResult) -> Result<()> {
    database.execute_cached("DELETE FROM outbox_sealed WHERE id = ?", [id])?;
    database.execute_cached(
        "UPDATE outbox SET result = ?, finished_at = ? WHERE id = ? AND result IS NULL",
        (Encoded(result), Timestamp::now().0, id),
    )?;
    Ok(())
}

pub(crate) fn load_result(database: &Connection, id: RowId) -> Result<Option<SubmitResult>> {
    database.query_value("SELECT result FROM outbox WHERE id = ? AND result IS NOT NULL", [id])
}

/// Rows with an idempotency key stay, so that a late retry is never sent again.
pub(crate) fn delete_finished_rows(database: &Connection) -> Result<()> {
    let sql = "DELETE FROM outbox WHERE finished_at < ? AND idempotency_key IS NULL";
    database.execute_cached(sql, [(Timestamp::now() - RESULT_RETENTION).0])?;
    Ok(())
}

/// How long a result stays for another process that waits for it.
const RESULT_RETENTION: Duration = Duration::from_secs(24 * 3600);
