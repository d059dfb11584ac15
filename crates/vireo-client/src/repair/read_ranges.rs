//! The read receipts that this device sends.
//!
//! A receipt is attached to the next envelope for the sender's account. Without one, it gets an
//! envelope of its own, within a budget.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, MessageKey, Timestamp};

use super::Repairs;
use crate::Result;
use crate::payload::notice::Notice;
use crate::payload::{MAX_ENVELOPE_RECEIPTS, ReadReceipt, get_device_prefix};
use crate::peer::Peer;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::settings::StoredSettings;
use crate::profile::sql::{Encoded, Statements};

impl Repairs<'_> {
    /// Adds the shown message with `key` to the open range of its flow, or opens a range.
    pub fn extend_read_range(self, sender: Peer, incarnation: u64, key: MessageKey) -> Result<()> {
        let (account, prefix) = (sender.account.0, get_device_prefix(sender.device));
        let parameters = (account, prefix, key.0, incarnation as u32, self.now.0);
        let sql = "UPDATE read_ranges SET last_key = ?3, unsent_since = coalesce(unsent_since, ?5)
                   WHERE sender = ?1 AND is_open = 1 AND device_prefix = ?2 AND incarnation = ?4";
        if self.database.execute_cached(sql, parameters)? == 0 {
            self.close_read_range(sender)?;
            let sql = "INSERT INTO read_ranges VALUES (?1, 1, ?2, ?3, ?3, ?4, ?5)";
            self.database.execute_cached(sql, parameters)?;
        }
        Ok(())
    }

    /// Ends the open range, because an envelope of the flow is missing or unreadable.
    pub fn close_read_range(self, sender: Peer) -> Result<()> {
        let sql = "UPDATE OR REPLACE read_ranges SET is_open = 0
                   WHERE sender = ? AND is_open = 1 AND device_prefix = ?";
        let parameters = (sender.account.0, get_device_prefix(sender.device));
        self.database.execute_cached(sql, parameters).map(drop)
    }

    /// Queues an envelope for each sender whose receipts are overdue, oldest first, within the budget.
    pub fn queue_overdue_receipts(self) -> Result<()> {
        let senders = self.database.query_rows(
            "SELECT sender FROM (
             SELECT sender, unsent_since FROM read_ranges INDEXED BY read_ranges_overdue
             WHERE unsent_since <= ? AND NOT EXISTS (SELECT 1 FROM outbox_queued WHERE recipient = sender)
             ORDER BY unsent_since LIMIT ?) GROUP BY sender ORDER BY min(unsent_since) LIMIT ?",
            ((self.now - RECEIPT_DELAY).0, MAX_REVIEWED_RANGES, MAX_CREDIT / RECEIPT_COST),
        )?;
        if senders.is_empty() {
            return Ok(());
        }
        let list = load_own_device_list(self.database, self.own.account)?;
        let cost = RECEIPT_COST * list.iter_active().count().max(1) as u64;
        let mut budget = ReceiptBudget::load_refilled(self.database, self.now)?;
        let blocked = StoredSettings::load_or_default(self.database)?.settings.blocked_senders;
        for (Encoded(sender),) in senders {
            if blocked.contains(&sender) {
                take_receipts(self.database, sender)?;
            } else if budget.credit >= cost {
                queue_notice(self.database, sender, Notice::EMPTY)?;
                budget.credit -= cost;
                budget.store(self.database)?;
            }
        }
        Ok(())
    }

    /// Adds the credit for `message_count` shown messages to the budget.
    pub fn add_receipt_credit(self, message_count: u64) -> Result<()> {
        let mut budget = ReceiptBudget::load_refilled(self.database, self.now)?;
        if budget.credit < MAX_CREDIT {
            budget.credit = MAX_CREDIT.min(budget.credit + message_count);
            budget.store(self.database)?;
        }
        Ok(())
    }
}

/// Returns the unsent receipts that fit one envelope for `sender`, and marks them as sent.
pub(crate) fn take_receipts(database: &Connection, sender: AccountId) -> Result<Vec<ReadReceipt>> {
    let rows = database.query_rows::<(bool, _, _, _, _)>(
        "SELECT is_open, device_prefix, incarnation, first_key, last_key
         FROM read_ranges INDEXED BY read_ranges_unsent
         WHERE sender = ? AND unsent_since IS NOT NULL ORDER BY unsent_since LIMIT ?",
        (sender.0, MAX_ENVELOPE_RECEIPTS),
    )?;
    let mut receipts = Vec::new();
    for (is_open, device, incarnation, Encoded(first_key), Encoded(last_key)) in rows {
        receipts.push(ReadReceipt { device, incarnation, first_key, last_key });
        database.execute_cached(
            "UPDATE read_ranges SET unsent_since = NULL
             WHERE sender = ? AND is_open = ? AND device_prefix = ? AND first_key = ?",
            (sender.0, is_open, device, first_key.0),
        )?;
    }
    Ok(receipts)
}

/// Marks as unsent the receipts whose envelope may be lost: those for `sender`, or all.
pub(crate) fn repeat_receipts(
    database: &Connection,
    sender: Option<AccountId>,
    now: Timestamp,
) -> Result<()> {
    let (first, last) = sender.map_or(([0; 32], [u8::MAX; 32]), |sender| (sender.0, sender.0));
    let sql = "UPDATE read_ranges SET unsent_since = ?
               WHERE sender BETWEEN ? AND ? AND unsent_since IS NULL";
    database.execute_cached(sql, (now.0, first, last)).map(drop)
}

/// A token bucket for envelopes that carry only receipts. Its unit is one shown message.
#[derive(Serialize, Deserialize)]
struct ReceiptBudget {
    credit: u64,
    refilled_at: Timestamp,
}

impl Property for ReceiptBudget {
    const NAME: &'static str = "receipt_budget";
}

impl ReceiptBudget {
    fn load_refilled(database: &Connection, now: Timestamp) -> Result<Self> {
        let Self { credit, refilled_at } =
            Self::load(database)?.unwrap_or(Self { credit: RECEIPT_COST, refilled_at: now });
        let interval_count = now.0.saturating_sub(refilled_at.0) / REFILL_INTERVAL_MS;
        Ok(Self {
            credit: MAX_CREDIT.min(credit + interval_count),
            refilled_at: Timestamp(refilled_at.0 + interval_count * REFILL_INTERVAL_MS),
        })
    }
}

/// How long a receipt waits for a reply to carry it.
const RECEIPT_DELAY: Duration = Duration::from_mins(5);
/// Multiplied by the number of devices, so that all of them together add 4% to the relays' messages.
const RECEIPT_COST: u64 = 25;
/// Four further envelopes a day, which is 1% of an account's messages at the design load.
const REFILL_INTERVAL_MS: u64 = 24 * 3_600_000 / (4 * RECEIPT_COST);
const MAX_CREDIT: u64 = 256 * RECEIPT_COST;
/// Four for each envelope that the budget can allow.
const MAX_REVIEWED_RANGES: usize = 1024;
