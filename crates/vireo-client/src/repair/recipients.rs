//! Detects the recovery of a recipient, which loses its unread entries.
//!
//! The recipient does not know who sent them, so each sender checks the recipient's device list.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rusqlite::Connection;
use tokio::time::{sleep, timeout};
use vireo_protocol::{AccountId, Cursor, MessageKey, Timestamp};
use vireo_reliability::Backoff;

use super::read_ranges::repeat_receipts;
use super::{MAX_RESEND_AGE, Repairs};
use crate::Result;
use crate::client::Context;
use crate::devices::compute_incarnation;
use crate::key_fetch::{FetchedKeys, fetch_device_list};
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::outbox::repeat_notices;
use crate::profile::properties::{Location, Property};
use crate::profile::scan_cursor::load_scan_start;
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
    fn take_due_recipients(self) -> Result<Vec<(Encoded<AccountId>,)>> {
        let [min_ms, max_ms] =
            [MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL].map(|interval| interval.as_millis() as u64);
        self.database.query_rows(
            "UPDATE recipients SET next_check_at = ?1 + min(max(?1 - sent_at, ?2), ?3) WHERE account IN
             (SELECT account FROM recipients WHERE next_check_at <= ?1 ORDER BY next_check_at LIMIT ?4)
             RETURNING account",
            (self.now.0, min_ms, max_ms, MAX_CHECKED_RECIPIENTS),
        )
    }

    fn store_checks(self, results: Vec<(AccountId, Result<FetchedKeys>)>) -> Result<()> {
        for (account, result) in results {
            let Ok(fetched) = result else { continue };
            fetched.devices.iter().try_for_each(|list| store_device_list(self.database, list))?;
            self.review_changed_recipients()?;
            let sql = "UPDATE recipients SET checked_at = ? WHERE account = ? AND NOT has_changed";
            self.database.execute_cached(sql, (self.now.0, account.0))?;
        }
        self.database.execute_cached(
            "DELETE FROM recipients WHERE sent_at < max(checked_at - ?, ?)
             AND account NOT IN (SELECT recipient FROM offers)",
            (MAX_RESEND_AGE.as_millis() as u64, (self.now - MAX_FAILING_CHECK_AGE).0),
        )?;
        Ok(())
    }
}

impl Context {
    /// The background work for sent messages, whether or not the application reads the timeline.
    pub async fn run_sent_reviews(self: Arc<Self>) {
        let mut is_idle = self.is_outbox_idle.subscribe();
        let mut idle_review_count = 0;
        loop {
            sleep(REVIEW_BACKOFF.compute_delay(idle_review_count)).await;
            // On a slow link, a download would delay the answers to submits.
            drop(timeout(MAX_REVIEW_INTERVAL, is_idle.wait_for(|is_idle| *is_idle)).await);
            idle_review_count = idle_review_count.saturating_add(1);
            match self.review_sent_messages(true).await {
                Ok(true) => idle_review_count = 0,
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "the review of sent messages failed"),
            }
        }
    }

    /// Answers requests, ends stale offers and checks the recipients that are due. Returns whether it
    /// found a request. Unless `is_polling`, it ignores requests that have arrived since the login.
    pub async fn review_sent_messages(&self, is_polling: bool) -> Result<bool> {
        let _guard = self.review.sent_review.lock().await;
        let info = self.session.wait_for_login().await?;
        let end = Cursor { incarnation: info.route.incarnation, position: info.last_position };
        let has_requests = (is_polling || self.profile.read(load_scan_start).await? < end)
            && self.scan_timeline().await?;
        self.send_due_resends().await?;
        let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
        let stale_before = now - MIN_OFFER_TIMEOUT.max(self.federation.info().delivery_window());
        let due = self.profile.write(move |database| {
            let repairs = Repairs { database, own, now };
            // An unread entry may be the answer.
            if load_scan_start(database)? >= end {
                repairs.review_missing_offers()?;
                repairs.fail_stale_offers(stale_before)?;
            }
            repairs.queue_overdue_receipts()?;
            repairs.take_due_recipients()
        });
        self.check_recipients(due.await?, BACKGROUND_CHECK_TIMEOUT).await?;
        Ok(has_requests)
    }

    /// Checks the most recent recipients, whether or not they are due.
    pub async fn check_recent_recipients(&self) -> Result<()> {
        let sql = "SELECT account FROM recipients ORDER BY sent_at DESC LIMIT ?";
        let rows = self.profile.read(|database| database.query_rows(sql, [MAX_CHECKED_RECIPIENTS]));
        self.check_recipients(rows.await?, FOREGROUND_CHECK_TIMEOUT).await
    }

    async fn check_recipients(
        &self,
        rows: Vec<(Encoded<AccountId>,)>,
        check_timeout: Duration,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
        let round_trip_count = rows.len().div_ceil(MAX_CONCURRENT_CHECKS) as u32;
        let results =
            stream::iter(rows)
                .map(|(Encoded(account),)| async move {
                    (account, fetch_device_list(self, account).await)
                })
                .buffer_unordered(MAX_CONCURRENT_CHECKS)
                .take_until(sleep(self.federation.add_round_trips(check_timeout, round_trip_count)))
                .collect()
                .await;
        self.profile
            .write(move |database| Repairs { database, own, now }.store_checks(results))
            .await
    }
}

fn load_incarnation(database: &Connection, account: AccountId) -> Result<u64> {
    Ok(load_device_list(database, account)?.map_or(1, |list| compute_incarnation(list.version)))
}

const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(60);
const REVIEW_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_REVIEW_INTERVAL);
/// The interval doubles from the last envelope on, so a recipient costs 38 key queries in 30 days.
const MIN_CHECK_INTERVAL: Duration = Duration::from_mins(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_hours(24);
/// How long after the last envelope a recipient whose home does not answer is checked.
const MAX_FAILING_CHECK_AGE: Duration = Duration::from_hours(365 * 24);
/// For one review; below a home's default limit of 500 key queries a second.
const MAX_CHECKED_RECIPIENTS: usize = 256;
/// With the outbox's queries, below the number at which a home stops reading the connection.
const MAX_CONCURRENT_CHECKS: usize = 16;
const BACKGROUND_CHECK_TIMEOUT: Duration = Duration::from_secs(30);
const FOREGROUND_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_OFFER_TIMEOUT: Duration = Duration::from_mins(4);
