//! Sealed envelopes that share their body. Their rows in `outbox_sealed` have no ciphertext.

use rusqlite::Connection;
use vireo_protocol::{Blob, Envelope, FlowId, Message, MessageKey, Signature, SubmitMany};

use super::outbox::{RowId, store_envelope};
use super::sql::{Encoded, Statements};
use crate::{Error, Result};

/// Stores `upload`, whose copies are the outbox rows `row_ids`.
pub(crate) fn store_upload(
    database: &Connection,
    row_ids: &[RowId],
    upload: &SubmitMany,
) -> Result<()> {
    for (index, (&id, copy)) in row_ids.iter().zip(&upload.copies).enumerate() {
        let flow =
            FlowId { sender: upload.sender, device: upload.device, recipient: copy.recipient };
        let message = Message { flow, key: upload.get_key(index), ciphertext: Blob::default() };
        let envelope = Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
        store_envelope(database, id, &envelope, upload.incarnation)?;
    }
    let keys = (upload.first_key.0, upload.get_key(row_ids.len() - 1).0);
    let sql = "REPLACE INTO outbox_uploads VALUES (?, ?, ?)";
    database.execute_cached(sql, (keys.0, keys.1, Encoded(upload))).map(drop)
}

/// Loads the upload with the sealed row `key`, and its unanswered rows from that one on.
pub(crate) fn load_upload(
    database: &Connection,
    key: MessageKey,
) -> Result<(SubmitMany, Vec<(RowId, MessageKey)>)> {
    let sql =
        "SELECT upload FROM outbox_uploads WHERE first_key <= ? ORDER BY first_key DESC LIMIT 1";
    let upload: SubmitMany = database
        .query_value(sql, [key.0])?
        .ok_or_else(|| Error::Profile(format!("the outbox has no ciphertext for key {key}")))?;
    let sql = "SELECT id, key FROM outbox_sealed WHERE key BETWEEN ? AND ? ORDER BY key";
    let rows = database.query_rows(sql, (key.0, upload.get_key(upload.copies.len() - 1).0))?;
    Ok((upload, rows.into_iter().map(|(id, key)| (id, MessageKey(key))).collect()))
}

pub(crate) fn delete_answered_uploads(database: &Connection) -> Result<()> {
    let sql = "DELETE FROM outbox_uploads
               WHERE NOT EXISTS (SELECT 1 FROM outbox_sealed WHERE key BETWEEN first_key AND last_key)";
    database.execute_cached(sql, []).map(drop)
}
