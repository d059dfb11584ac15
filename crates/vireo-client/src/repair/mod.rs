//! Repair of unreadable messages: the recipient asks, and the sender encrypts again in a new session.
//!
//! Requests and answers are messages, so they share the relays' durability and order. Each is
//! handled in the transaction that stores its history entry. `docs/encryption.md` has the rules.

mod copied_messages;
pub(crate) mod discarded_copies;
pub(crate) mod failures;
pub(crate) mod forgotten_messages;
pub(crate) mod inherited;
mod offered_messages;
mod offers;
mod omitted_devices;
mod quota;
pub(crate) mod read_ranges;
mod receipts;
pub(crate) mod recipients;
pub(crate) mod requester;
pub(crate) mod resends;
pub(crate) mod responder;
pub(crate) mod strangers;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::{AccountId, Digest, MessageKey, Timestamp};

use crate::Result;
use crate::message_id::HeaderId;
use crate::peer::Recipient;
use crate::profile::sent::MAX_RESEND_AGE;
use crate::profile::sql::Statements;

/// One transaction's view of the repairs that this device takes part in.
#[derive(Clone, Copy)]
pub(crate) struct Repairs<'a> {
    pub database: &'a Connection,
    pub own: Recipient,
    /// The time on the home's clock.
    pub now: Timestamp,
}

/// `read_through` is the time of the last entry read.
pub(crate) fn delete_obsolete_rows(database: &Connection, read_through: Timestamp) -> Result<()> {
    let sql = "DELETE FROM received WHERE received_at < ? RETURNING sender, message_id";
    for (sender, id) in database.query_rows(sql, [(read_through - RECEIVED_ID_RETENTION).0])? {
        let digest = compute_id_digest(AccountId(sender), HeaderId(id));
        database.execute_cached("INSERT OR IGNORE INTO received_digests VALUES (?)", [digest])?;
    }
    let sql = "DELETE FROM resend_quotas WHERE started_at < ?";
    database.execute_cached(sql, [(read_through - quota::TOTAL_PERIOD).0])?;
    let sql = "DELETE FROM offered_messages WHERE offered_at < ?";
    database.execute_cached(sql, [(read_through - MAX_RESEND_AGE).0])?;
    let sql = "DELETE FROM undeliverable_messages WHERE reported_at < ?";
    database.execute_cached(sql, [(read_through - RECEIPT_RETENTION).0])?;
    let oldest_key = MessageKey::new(read_through - RECEIPT_RETENTION, [0; 10]);
    for sql in [
        "DELETE FROM read_ranges WHERE last_key < ?",
        "DELETE FROM receipts WHERE last_key < ?",
        "DELETE FROM resends WHERE NOT is_due AND NOT EXISTS
         (SELECT 1 FROM sent WHERE sent.message_id = resends.message_id AND sent.key >= ?)",
    ] {
        database.execute_cached(sql, [oldest_key.0])?;
    }
    Ok(())
}

/// A backup of any age can repeat a message, so these 8 bytes are kept for ever.
fn compute_id_digest(sender: AccountId, id: HeaderId) -> i64 {
    let digest = Digest::compute(&[b"vireo/received-id/1", &sender.0, &id.0]);
    i64::from_be_bytes(std::array::from_fn(|index| digest.0[index]))
}

/// Exceeds `MAX_RESEND_AGE`, because a late offer can name older messages.
const RECEIPT_RETENTION: Duration = Duration::from_hours(60 * 24);
/// Requests for one message, and repetitions of one envelope of copies.
const MAX_ATTEMPTS: u32 = 8;
/// After this time, only a digest of the sender and the id remains, which a linked device does not inherit.
const RECEIVED_ID_RETENTION: Duration = Duration::from_hours(365 * 24);
