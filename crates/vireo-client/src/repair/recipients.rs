//! Detects the recovery of a recipient, which loses its unread entries.
//!
//! The recipient does not know who sent them, so each sender checks the recipient's device list.

use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, DeviceList, MessageKey, Signed, Timestamp};

use super::Repairs;
use super::read_ranges::repeat_receipts;
use crate::Result;
use crate::device_list::compute_incarnation;
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::outbox::repeat_notices;
use crate::profile::properties::{Location, Property};
use crate::profile::scan_cursor::load_scan_start;
use crate::profile::sent::MAX_RESEND_AGE;
use crate::profile::sql::{Encoded, Statements};

/// Schedules the checks of `account`, for which this transaction has sealed an envelope.
pub(crate) fn record_recipient(
    database: &Connection,
    account: AccountId,
    now: Timestamp,
) -> Result<()> {
    database.execute_cached(
        "INSERT INTO recipients VALUES (?1, ?2, 0, ?3, ?3, ?4, 0) ON CONFLICT DO UPDATE
         SET sent_at = ?3, checked_at = iif(has_changed, checked_at, ?3), next_check_at = ?4",
        (account.0, load_incarnation(database, account)?, now.0, (now + MIN_CHECK_INTERVAL).0),
    )?;
    Ok(())
}

impl Repairs<'_> {
    /// Schedules a daily check of `account`, to which another device has sent a message. Returns when
    /// this device last learned of its recovery.
    pub(super) fn record_copy_recipient(self, account: AccountId) -> Result<Timestamp> {
        // The incarnation that got the message is unknown, so any recovery causes an offer.
        let mut rows = self.database.query_rows(
            "INSERT INTO recipients VALUES (?1, 1, 1, ?2, ?2, ?3, 0)
             ON CONFLICT DO UPDATE SET sent_at = ?2 RETURNING recovered_at",
            (account.0, self.now.0, (self.now + MAX_CHECK_INTERVAL).0),
        )?;
        Ok(Timestamp(rows.pop().map_or(0, |(time,)| time)))
    }

    /// Acts on the recipients whose device list has changed.
    pub fn review_changed_recipients(self) -> Result<()> {
        let sql = "SELECT account, incarnation, checked_at FROM recipients
                   INDEXED BY recipients_changed WHERE has_changed";
        for (Encoded(account), last_incarnation, checked_at) in
            self.database.query_rows::<(_, u64, _)>(sql, [])?
        {
            let incarnation = load_incarnation(self.database, account)?;
            if incarnation > last_incarnation {
                // An account can claim any number of recoveries, so the review waits for its quota.
                if !self.has_quota(account)? || self.has_unread_expiry(account)? {
                    continue;
                }
                self.offer_messages_since(account, Timestamp(checked_at) - MAX_RESEND_AGE)?;
                let sql = "UPDATE recipients SET recovered_at = ? WHERE account = ?";
                self.database.execute_cached(sql, (self.now.0, account.0))?;
                for _ in 0..repeat_notices(self.database, Some(account))? {
                    self.charge_quota(account, 0)?;
                }
                repeat_receipts(self.database, Some(account), self.now)?;
            }
            self.fail_missing_offers(account)?;
            // An addressee that is listed again is not among the devices of the open offers.
            if incarnation == last_incarnation && self.has_quota(account)? {
                self.repeat_offers_to(account)?;
            }
            let sql = "UPDATE recipients SET incarnation = ?, has_changed = 0 WHERE account = ?";
            self.database.execute_cached(sql, (incarnation, account.0))?;
        }
        Ok(())
    }

    /// Returns whether a message to `account` is past its deadline, and this device has yet to learn
    /// whether it has expired. An expired message must not be offered.
    fn has_unread_expiry(self, account: AccountId) -> Result<bool> {
        let Some(location) = Location::load(self.database)? else { return Ok(false) };
        let oldest_key = MessageKey::new(self.now - location.federation.delivery_window(), [0; 10]);
        let Cursor { incarnation, position } = load_scan_start(self.database)?;
        let mut statement = self.database.prepare_cached(
            "SELECT 1 FROM sent INDEXED BY sent_pending
             WHERE status = x'00' AND recipient = ?1 AND key < ?2 AND device IS NULL
             AND NOT EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id)
             UNION ALL SELECT 1 FROM dropped_outcomes CROSS JOIN sent USING (key)
             WHERE (dropped_outcomes.incarnation, dropped_outcomes.position) > (?3, ?4) AND recipient = ?1",
        )?;
        Ok(statement.exists((account.0, oldest_key.0, incarnation, position))?)
    }

    /// Returns the recipients whose check is due, and schedules their next one.
    pub fn take_due_recipients(self) -> Result<Vec<(Encoded<AccountId>,)>> {
        let [min_ms, max_ms] =
            [MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL].map(|interval| interval.as_millis() as u64);
        self.database.query_rows(
            "UPDATE recipients SET next_check_at = ?1 + min(max(?1 - sent_at, ?2), ?3) WHERE account IN
             (SELECT account FROM recipients WHERE next_check_at <= ?1 ORDER BY next_check_at LIMIT ?4)
             RETURNING account",
            (self.now.0, min_ms, max_ms, MAX_CHECKED_RECIPIENTS),
        )
    }

    /// Stores the device list of each checked recipient; `None` if the account is absent.
    pub fn store_checks(self, results: Vec<(AccountId, Option<Signed<DeviceList>>)>) -> Result<()> {
        for (account, devices) in results {
            devices.iter().try_for_each(|list| store_device_list(self.database, list))?;
            self.review_changed_recipients()?;
            let sql = "UPDATE recipients SET checked_at = ? WHERE account = ? AND NOT has_changed";
            self.database.execute_cached(sql, (self.now.0, account.0))?;
        }
        self.database.execute_cached(
            "DELETE FROM recipients WHERE sent_at < ?3 - ?1 AND sent_at < max(checked_at - ?1, ?2)
             AND account NOT IN (SELECT recipient FROM offers)",
            (MAX_RESEND_AGE.as_millis() as u64, (self.now - MAX_FAILING_CHECK_AGE).0, self.now.0),
        )?;
        Ok(())
    }
}

fn load_incarnation(database: &Connection, account: AccountId) -> Result<u64> {
    Ok(load_device_list(database, account)?.map_or(1, |list| compute_incarnation(list.version)))
}

/// The interval doubles from the last envelope on, so a recipient costs 38 key queries in 30 days.
const MIN_CHECK_INTERVAL: Duration = Duration::from_mins(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_hours(24);
/// How long after the last envelope a recipient whose home does not answer is checked.
const MAX_FAILING_CHECK_AGE: Duration = Duration::from_hours(365 * 24);
/// For one review; below a home's default limit of 500 key queries a second.
pub(crate) const MAX_CHECKED_RECIPIENTS: usize = 256;

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;
    use crate::test_device::TestDevice;

    /// Returns the number of SQLite instructions in the review that each `close` runs.
    fn count_review_steps(contact_count: u64) -> u64 {
        let (mut device, now) = (TestDevice::generate(), Timestamp::now());
        let (own, database) = (device.to_recipient(), &mut device.database);
        let (past, future) = (now.0 - 3_600_000, now.0 + 3_600_000);
        database.execute_batch(&format!(
            "WITH RECURSIVE numbers (number) AS
             (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < {contact_count})
             INSERT INTO recipients SELECT randomblob(32), 1, 0, {past}, {past}, {future}, 0 FROM numbers;
             INSERT INTO read_ranges SELECT account, 0, zeroblob(8), zeroblob(16), zeroblob(16), 1, {past}
             FROM recipients"
        )).unwrap();
        let step_count = Arc::new(AtomicU64::new(0));
        let counter = step_count.clone();
        database
            .progress_handler(1, Some(move || counter.fetch_add(1, Relaxed) == u64::MAX))
            .unwrap();
        let repairs = Repairs { database, own, now };
        repairs.queue_overdue_receipts().unwrap();
        assert!(repairs.take_due_recipients().unwrap().is_empty());
        repairs.store_checks(Vec::new()).unwrap();
        step_count.load(Relaxed)
    }

    #[test]
    fn cost_of_a_review_does_not_grow_with_the_contacts() {
        let [few, many] = [2000, 20_000].map(count_review_steps);
        assert!(many < few + few / 10, "{few} steps for 2,000 contacts, and {many} for 20,000");
    }
}
