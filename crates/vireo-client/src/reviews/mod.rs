//! The background work of a device that could not read a message: it replaces its published
//! prekeys, and repeats or ends the repairs that get no answer.

mod highest_key;
mod resend_log;
mod resends;
mod scan;
mod sent;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use rusqlite::Connection;
use vireo_protocol::limits::MAX_PREKEYS_PER_DEVICE;
use vireo_protocol::{AccountId, AccountRequest, Cursor, KeyQuery};

use crate::Result;
use crate::context::Context;
use crate::crypto::prekeys::{SuspectPrekeys, create_prekey_upload, raise_upload_sequence};
use crate::key_fetch::{KeyFetch, fetch_device_list, fetch_keys};
use crate::platform::time::{sleep, timeout};
use crate::profile::device_lists::{
    has_recent_refresh_failure, record_refresh_failure, store_device_list,
};
use crate::profile::history::load_cursor;
use crate::profile::properties::Property;
use crate::repair::Repairs;
use crate::repair::discarded_copies::has_discarded_copies;
use crate::repair::requester::list_senders;

impl Context {
    pub async fn run_repair_reviews(self: Arc<Self>) {
        let mut interval = MIN_REVIEW_INTERVAL;
        loop {
            if let Err(error) = self.review_repairs(interval < MAX_RETRYING_INTERVAL).await {
                tracing::debug!(%error, "the review of pending repairs failed");
            }
            sleep(MIN_REVIEW_INTERVAL).await;
            interval = match timeout(interval, self.review.wakeup.notified()).await {
                Ok(()) => MIN_REVIEW_INTERVAL,
                Err(_) => MAX_REVIEW_INTERVAL.min(interval * 3 / 2),
            };
        }
    }

    /// Unless `may_retry`, it asks each sender's home only once.
    pub async fn review_repairs(&self, may_retry: bool) -> Result<()> {
        self.replace_suspect_prekeys().await?;
        let senders = self.profile.read(list_senders).await?;
        let has_discarded = self.profile.read(has_discarded_copies).await?;
        if senders.is_empty() && !has_discarded {
            return Ok(());
        }
        // An unread entry may be the answer.
        let info = self.session.wait_for_login().await?;
        let end = Cursor { incarnation: info.route.incarnation, position: info.last_position };
        if self.profile.read(load_cursor).await? >= end {
            if has_discarded {
                let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
                let request =
                    move |database: &_| Repairs { database, own, now }.request_discarded_copies();
                self.profile.write(request).await?;
            }
            try_join_all(senders.into_iter().map(|sender| self.review_sender(sender, may_retry)))
                .await?;
            self.outbox_wakeup.notify_one();
        }
        Ok(())
    }

    /// Uploads as many prekeys as the home stores, which evicts all earlier ones.
    pub async fn replace_suspect_prekeys(&self) -> Result<()> {
        let mut has_replaced = self.review.has_replaced_prekeys.lock().await;
        if !self.profile.read(SuspectPrekeys::load).await?.is_some_and(|suspect| suspect.0) {
            return Ok(());
        }
        if !*has_replaced {
            let (federation, device_key) = (self.federation.id(), self.device_key.clone());
            let now = self.session.wait_for_relay_time().await?;
            let upload = self.profile.write(move |database| {
                raise_upload_sequence(database, now)?;
                create_prekey_upload(database, federation, &device_key, MAX_PREKEYS_PER_DEVICE)
            });
            self.session.update_account(AccountRequest::AddPrekeys(upload.await?)).await?;
            *has_replaced = true;
        }
        self.profile.write(|database| SuspectPrekeys(false).store(database)).await
    }

    async fn review_sender(&self, account: AccountId, may_retry: bool) -> Result<()> {
        let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
        let has_failed =
            self.profile.read(move |database| has_recent_refresh_failure(database, account, now));
        let mut fetched = None;
        if !has_failed.await? {
            let query = KeyQuery { account, claim_devices: Vec::new() };
            let fetch = KeyFetch { query, is_optional: true, last_row_id: 0, waiting_since: None };
            let request = async {
                match may_retry {
                    true => Some(fetch_keys(self, &fetch, || ()).await),
                    false => fetch_device_list(self, account).await.ok(),
                }
            };
            fetched = Some(timeout(FETCH_TIMEOUT, request).await.ok().flatten());
        }
        let interval = MIN_REQUEST_INTERVAL.max(self.federation.info().delivery_window() / 4);
        let review = move |database: &Connection| {
            if matches!(fetched, Some(None)) {
                record_refresh_failure(database, account, now)?;
            }
            let fetched = fetched.flatten().unwrap_or_default();
            fetched.devices.iter().try_for_each(|list| store_device_list(database, list))?;
            Repairs { database, own, now }.review_sender(account, fetched.is_absent, now - interval)
        };
        self.profile.write(review).await
    }
}

const MIN_REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(600);
const MAX_RETRYING_INTERVAL: Duration = Duration::from_secs(30);
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(60);
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
