//! The background work for sent messages: requests, offers, receipts and checks of recipients.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use vireo_protocol::{AccountId, Cursor};
use vireo_reliability::Backoff;

use crate::Result;
use crate::context::Context;
use crate::copies::confirm_early_copies;
use crate::key_fetch::fetch_device_list;
use crate::platform::time::{sleep, timeout};
use crate::profile::scan_cursor::load_scan_start;
use crate::profile::sql::{Encoded, Statements};
use crate::repair::Repairs;
use crate::repair::recipients::MAX_CHECKED_RECIPIENTS;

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
            confirm_early_copies(database, own)?;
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
        let results = stream::iter(rows)
            .map(|(Encoded(account),)| async move {
                Some((account, fetch_device_list(self, account).await.ok()?.devices))
            })
            .buffer_unordered(MAX_CONCURRENT_CHECKS)
            .take_until(sleep(self.federation.add_round_trips(check_timeout, round_trip_count)))
            .filter_map(std::future::ready)
            .collect()
            .await;
        self.profile
            .write(move |database| Repairs { database, own, now }.store_checks(results))
            .await
    }
}

const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(60);
const REVIEW_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_REVIEW_INTERVAL);
/// With the outbox's queries, below the number at which a home stops reading the connection.
const MAX_CONCURRENT_CHECKS: usize = 16;
const BACKGROUND_CHECK_TIMEOUT: Duration = Duration::from_secs(30);
const FOREGROUND_CHECK_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_OFFER_TIMEOUT: Duration = Duration::from_mins(4);
