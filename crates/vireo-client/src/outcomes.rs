//! Waiting for final statuses: pushed by the home, with polling for the pushes that are lost.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use vireo_protocol::{AccountId, Cursor, ErrorCode, MessageKey, MessageStatus};
use vireo_reliability::Backoff;

use crate::client::Context;
use crate::outbox::priority_semaphore::PrioritySemaphore;
use crate::profile::sent::{list_pending_messages, load_status, qualify_failure};
use crate::{Client, Error, Result, SentStatus};

impl Client {
    /// Asks the home for the status of a saved message.
    pub async fn get_status(&self, key: MessageKey) -> Result<MessageStatus> {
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
    pub async fn wait_for_outcome(&self, key: MessageKey) -> Result<MessageStatus> {
        self.context.update_unawaited_count(|_| None);
        let poll = async {
            let now = self.context.session.wait_for_relay_time().await?;
            let mut poll_count = 0;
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
                let delay = sleep(POLL_BACKOFF.compute_delay(poll_count));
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

impl Context {
    pub async fn record_resolutions(
        self: Arc<Self>,
        mut resolutions: mpsc::Receiver<(MessageKey, MessageStatus)>,
    ) {
        while let Some((key, status)) = resolutions.recv().await {
            self.update_unawaited_count(|count| Some(count.saturating_add(1)));
            self.outcomes.queue_for_storage(key, Outcome::Known(status));
            self.outcomes.notify_waiters(key, status);
        }
    }

    /// Lets the home delay statuses only for an application that does not wait for them.
    fn update_unawaited_count(&self, update: impl FnOnce(u32) -> Option<u32>) {
        let mut count = self.outcomes.unawaited_count.lock();
        let was_delayed = *count >= MIN_UNAWAITED_COUNT;
        *count = count.and_then(update);
        if was_delayed != (*count >= MIN_UNAWAITED_COUNT) {
            self.session.delay_resolutions(!was_delayed);
        }
    }

    /// Polls after each login, because pushes are not repeated, and periodically.
    pub async fn run_outcome_polls(self: Arc<Self>) {
        let mut state = self.session.state().clone();
        let mut last_login = None;
        loop {
            let new_login = state.wait_for(|state| {
                state.login.as_ref().is_some_and(|login| {
                    last_login.as_ref().is_none_or(|last| !Arc::ptr_eq(login, last))
                })
            });
            drop(timeout(BACKGROUND_POLL_INTERVAL, new_login).await);
            last_login = state.borrow().login.clone();
            match self.poll_outcomes().await {
                Err(Error::Closed) => return,
                Err(error) => tracing::debug!(%error, "polling for outcomes failed"),
                Ok(()) => {}
            }
        }
    }

    /// Passes the outcomes of the account's pending messages to the outbox, which stores them.
    pub async fn poll_outcomes(&self) -> Result<()> {
        let mut after = (AccountId([0; 32]), MessageKey::MIN);
        loop {
            let page = self.profile.read(move |database| list_pending_messages(database, after));
            let page = page.await?;
            if page.is_empty() {
                return Ok(());
            }
            let results = join_all(page.iter().map(|(_, key)| self.session.get_status(*key))).await;
            let mut dropped_keys = Vec::new();
            for ((recipient, key), result) in page.into_iter().zip(results) {
                after = (recipient, key);
                match result {
                    Ok(status) if status.is_resolved() => {
                        self.outcomes.queue_for_storage(key, Outcome::Known(status));
                        // The caller's own poll may wait behind those for other messages.
                        self.outcomes.notify_waiters(key, status)
                    }
                    // The messages of a flow are resolved in order.
                    Ok(_) => after = (recipient, MessageKey::MAX),
                    Err(error) if error.is_refusal(ErrorCode::KeyTooOld) => dropped_keys.push(key),
                    // A former home saved it.
                    Err(error) if error.is_refusal(ErrorCode::NotFound) => {
                        self.outcomes.queue_for_storage(key, Outcome::Known(MessageStatus::Unknown))
                    }
                    Err(error) => return Err(error),
                }
            }
            if !dropped_keys.is_empty() {
                let info = self.session.get_account().await?;
                let timeline_end =
                    Cursor { incarnation: info.route.incarnation, position: info.last_position };
                for key in dropped_keys {
                    self.outcomes.queue_for_storage(key, Outcome::Dropped { timeline_end });
                }
            }
        }
    }
}

/// What the home says about a message that is no longer pending.
pub(crate) enum Outcome {
    Known(MessageStatus),
    /// The home has dropped the status. An entry for a failure is not after `timeline_end`.
    Dropped {
        timeline_end: Cursor,
    },
}

pub(crate) struct Outcomes {
    /// Emptied by each transaction of the outbox.
    unstored: Mutex<Vec<(MessageKey, Outcome)>>,
    recent: Cache<MessageKey, MessageStatus>,
    /// Limits the callers' polls. Those with fewer attempts go first, and among them the newest keys.
    polls: PrioritySemaphore,
    /// Keeps the reads of many waiting calls from delaying other reads of the profile.
    profile_read: tokio::sync::Mutex<()>,
    /// Lets one read of the timeline derive the dropped outcomes of all waiting calls.
    derivation: tokio::sync::Mutex<()>,
    /// The statuses that the home has pushed, unless a caller has ever waited for one.
    unawaited_count: Mutex<Option<u32>>,
    /// One entry for each key that a caller waits for.
    waiters: Mutex<HashMap<MessageKey, watch::Sender<MessageStatus>>>,
}

impl Outcomes {
    pub fn new() -> Self {
        Self {
            unstored: Mutex::default(),
            recent: Cache::new(MAX_RECENT_OUTCOMES),
            profile_read: Default::default(),
            derivation: Default::default(),
            polls: PrioritySemaphore::new(MAX_CONCURRENT_POLLS),
            unawaited_count: Mutex::new(Some(0)),
            waiters: Mutex::default(),
        }
    }

    pub fn take_unstored(&self) -> Vec<(MessageKey, Outcome)> {
        std::mem::take(&mut self.unstored.lock())
    }

    /// An outcome over the limit is fetched again by a later poll.
    fn queue_for_storage(&self, key: MessageKey, outcome: Outcome) {
        let mut unstored = self.unstored.lock();
        if unstored.len() < MAX_RECENT_OUTCOMES {
            unstored.push((key, outcome));
        }
    }

    fn notify_waiters(&self, key: MessageKey, status: MessageStatus) {
        let mut waiters = self.waiters.lock();
        match waiters.remove(&key) {
            Some(waiter) => drop(waiter.send(status)),
            None => self.recent.insert(key, status),
        }
    }

    async fn wait_for_push(&self, key: MessageKey) -> Option<MessageStatus> {
        let mut receiver = {
            let mut waiters = self.waiters.lock();
            if let Some((_, status)) = self.recent.remove(&key) {
                return Some(status);
            }
            if waiters.len() == waiters.capacity() {
                waiters.retain(|_, waiter| !waiter.is_closed());
            }
            waiters
                .entry(key)
                .or_insert_with(|| watch::Sender::new(MessageStatus::Pending))
                .subscribe()
        };
        Some(*receiver.wait_for(|status| status.is_resolved()).await.ok()?)
    }
}

const MAX_RECENT_OUTCOMES: usize = 64 * 1024;
const MIN_UNAWAITED_COUNT: Option<u32> = Some(4);
const MAX_CONCURRENT_POLLS: usize = 64;
/// Keeps the polls for pending messages to 128 a second, far below a device's rate limit.
const MIN_PENDING_POLL_TIME: Duration = Duration::from_millis(500);
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_secs(60);
