//! Disappearing messages. Each has one deadline, on every device of both accounts.

use rusqlite::Connection;
use vireo_protocol::{AccountId, Timestamp};

use super::deletion::{Reach, erase_message};
use crate::Result;
use crate::message_id::HeaderId;
use crate::payload::attributes::{Attributes, Expiry, Target};
use crate::peer::Recipient;
use crate::profile::attributes::{load_attributes, store_attributes};
use crate::profile::sql::{Encoded, Statements};

/// Returns the attributes for an envelope of the own message `id`. The first one starts its lifetime.
pub(crate) fn start_lifetime(
    database: &Connection,
    account: AccountId,
    id: HeaderId,
    now: Timestamp,
) -> Result<Attributes> {
    let mut attributes = load_attributes(database, id)?;
    if let Some(Expiry::After(lifetime)) = attributes.expiry {
        attributes.expiry = Some(Expiry::At(now + lifetime));
        store_attributes(database, id, attributes)?;
        schedule_expiry(database, account, id, attributes)?;
    }
    Ok(attributes)
}

/// Schedules the deletion of the message `id`, or of the target of that edit. Returns whether it has a deadline.
pub(crate) fn schedule_expiry(
    database: &Connection,
    author: AccountId,
    id: HeaderId,
    attributes: Attributes,
) -> Result<bool> {
    let Some(time) = attributes.get_expiry_time() else { return Ok(false) };
    let id = attributes.get_target_id(id);
    let sql = "INSERT OR IGNORE INTO expiring_messages VALUES (?, ?, ?)";
    database.execute_cached(sql, (time.0.min(i64::MAX as u64), author.0, id.0)).map(|_| true)
}

pub(crate) fn load_next_expiry(database: &Connection) -> Result<Option<Timestamp>> {
    let sql = "SELECT expires_at FROM expiring_messages ORDER BY expires_at LIMIT 1";
    Ok(database.query_rows(sql, [])?.pop().map(|(time,)| Timestamp(time)))
}

/// Erases a batch of the messages whose deadline has passed, and returns whether there were any.
pub(crate) fn erase_expired_messages(
    database: &Connection,
    own: Recipient,
    now: Timestamp,
) -> Result<bool> {
    let rows = database.query_rows(
        "DELETE FROM expiring_messages WHERE (expires_at, author, message_id) IN
         (SELECT * FROM expiring_messages WHERE expires_at <= ? ORDER BY expires_at LIMIT ?)
         RETURNING author, message_id",
        (now.0, MAX_BATCH_MESSAGES),
    )?;
    for &(Encoded(author), Encoded(id)) in &rows {
        erase_message(database, own, author, Target { id, key: None }, Reach::BothAccounts)?;
    }
    Ok(!rows.is_empty())
}

/// Exceeds the entries of one transaction of the inbox.
const MAX_BATCH_MESSAGES: usize = 4096;
