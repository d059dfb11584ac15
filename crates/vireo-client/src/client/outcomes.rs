//! The calls that get and wait for the status of a sent message.

use std::time::Duration;

use vireo_protocol::{ErrorCode, MessageKey, MessageStatus};
use vireo_reliability::Backoff;

use crate::context::outcomes::Outcome;
use crate::outages::compute_outage_delay;
use crate::platform::time::{Instant, sleep};
use crate::profile::sent::{load_status, qualify_failure};
use crate::{Client, Result, SentStatus};

impl Client {
    /// Asks the home for the status of a saved message.
    pub async fn get_status(&self, key: MessageKey) -> Result<MessageStatus> {
        if self.is_group_message(key).await? {
            self.context.poll_outcomes().await?;
            return self.load_group_status(key).await;
        }
        let status = self.context.session.get_status(key).await?;
        if status.is_resolved() {
            self.context.outcomes.queue_for_storage(key, Outcome::Known(status));
        }
        self.qualify_expiry(key, status).await
    }

    /// Asks the home for the outcomes that the profile lacks, and stores them. Also checks whether
    /// one of the last 256 recipients has lost messages in a recovery. An open client does both in
    /// the background.
    pub async fn refresh_outcomes(&self) -> Result<()> {
        tokio::try_join!(self.context.poll_outcomes(), self.context.check_recent_recipients())?;
        self.enqueue(Vec::new()).await.map(drop)
    }

    /// Waits until a saved message is delivered, expired or unknown.
    ///
    /// A message to a group is pending until it has an outcome for each member, and then delivered unless it has
    /// failed for all. [`Self::list_member_outcomes`] has the details.
    pub async fn wait_for_outcome(&self, key: MessageKey) -> Result<MessageStatus> {
        self.context.update_unawaited_count(|_| None);
        if self.is_group_message(key).await? {
            return self.wait_for_group_outcome(key).await;
        }
        let poll = async {
            let now = self.context.session.wait_for_relay_time().await?;
            let (mut poll_count, started_at) = (0, Instant::now());
            if let Some(delay) =
                POLL_BACKOFF.compute_delay(0).checked_sub(now.duration_since(key.timestamp()))
            {
                sleep(delay).await;
            }
            // A stored outcome must not wait behind the polls of pending messages.
            if let Some(status) = self.read_stored_outcome(key).await? {
                return Ok(status);
            }
            loop {
                let priority = (poll_count, -(key.timestamp().0 as i64));
                let permit = self.context.outcomes.polls.acquire(priority).await;
                let status = match self.get_status(key).await {
                    Err(error) if error.is_refusal(ErrorCode::KeyTooOld) => {
                        self.derive_dropped_outcome(key).await?.ok_or(error)?
                    }
                    // The home of a recovered account lacks the outcomes that the profile has stored.
                    Ok(status @ MessageStatus::Unknown) => {
                        self.load_outcome(key).await?.unwrap_or(status)
                    }
                    Err(error) if error.is_refusal(ErrorCode::NotFound) => {
                        self.load_outcome(key).await?.ok_or(error)?
                    }
                    result => result?,
                };
                if status.is_resolved() {
                    return Ok(status);
                }
                let outage_delay = compute_outage_delay(started_at.elapsed());
                let delay = sleep(POLL_BACKOFF.compute_delay(poll_count).max(outage_delay));
                sleep(MIN_PENDING_POLL_TIME).await;
                drop(permit);
                delay.await;
                poll_count += 1;
            }
        };
        tokio::select! {
            biased;
            Some(status) = self.context.outcomes.wait_for_push(key) => {
                self.qualify_expiry(key, status).await
            }
            result = poll => result,
        }
    }

    /// Returns the outcome of `key`, which the home has dropped; `None` if the profile does not list
    /// the message as saved.
    async fn derive_dropped_outcome(&self, key: MessageKey) -> Result<Option<MessageStatus>> {
        let context = &self.context;
        let _guard = context.outcomes.derivation.lock().await;
        if let Some(status) = self.read_stored_outcome(key).await? {
            return Ok(Some(status));
        }
        context.poll_outcomes().await?;
        self.enqueue(Vec::new()).await?;
        let stored = context.profile.read(move |database| load_status(database, key)).await?;
        if stored != Some(SentStatus::Unknown) {
            return self.read_stored_outcome(key).await;
        }
        for (key, status) in context.derive_unread_outcomes().await? {
            context.outcomes.queue_for_storage(key, Outcome::Known(status));
        }
        Ok(self.load_outcome(key).await?.or(Some(MessageStatus::Unknown)))
    }

    /// Returns `Unknown` for an expiry if an earlier attempt may have delivered the message.
    async fn qualify_expiry(
        &self,
        key: MessageKey,
        status: MessageStatus,
    ) -> Result<MessageStatus> {
        let qualify = move |database: &_| qualify_failure(database, key, status.into());
        let is_indefinite = matches!(status, MessageStatus::Expired(_))
            && self.context.profile.read(qualify).await? == SentStatus::Unknown;
        Ok(if is_indefinite { MessageStatus::Unknown } else { status })
    }

    /// Returns the definite outcome that the profile has for `key`.
    async fn load_outcome(&self, key: MessageKey) -> Result<Option<MessageStatus>> {
        // An empty request stores the outcomes that the outbox holds.
        self.enqueue(Vec::new()).await?;
        self.read_stored_outcome(key).await
    }

    async fn read_stored_outcome(&self, key: MessageKey) -> Result<Option<MessageStatus>> {
        let _guard = self.context.outcomes.profile_read.lock().await;
        Ok(match self.context.profile.read(move |database| load_status(database, key)).await? {
            Some(SentStatus::Delivered | SentStatus::Unreadable(_)) => {
                Some(MessageStatus::Delivered)
            }
            Some(SentStatus::Expired(reason)) => Some(MessageStatus::Expired(reason)),
            _ => None,
        })
    }
}

/// Keeps the polls for pending messages to 128 a second, far below a device's rate limit.
const MIN_PENDING_POLL_TIME: Duration = Duration::from_millis(500);
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
