//! Waiting for final statuses: pushed by the home, with polling for the pushes that are lost.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use vireo_protocol::{MessageKey, MessageStatus};

use crate::{Client, Result};

impl Client {
    /// Asks the home for the status of a saved message.
    pub async fn get_status(&self, key: MessageKey) -> Result<MessageStatus> {
        self.context.session.get_status(key).await
    }

    /// Waits until a saved message is delivered, expired or unknown.
    pub async fn wait_for_outcome(&self, key: MessageKey) -> Result<MessageStatus> {
        let poll = async {
            let now = self.context.session.wait_for_relay_time().await?;
            let mut interval = INITIAL_POLL_INTERVAL;
            if let Some(delay) = interval.checked_sub(now.duration_since(key.timestamp())) {
                sleep(delay).await;
            }
            loop {
                let status = self.get_status(key).await?;
                if status.is_resolved() {
                    return Ok(status);
                }
                sleep(interval).await;
                interval = MAX_POLL_INTERVAL.min(interval * 2);
            }
        };
        tokio::select! {
            biased;
            Some(status) = self.outcomes.wait_for_push(key) => Ok(status),
            result = poll => result,
        }
    }
}

pub(crate) struct Outcomes {
    recent: Cache<MessageKey, MessageStatus>,
    /// One entry for each key that a caller waits for.
    waiters: Mutex<HashMap<MessageKey, watch::Sender<MessageStatus>>>,
}

impl Outcomes {
    pub fn new() -> Self {
        Self { recent: Cache::new(MAX_RECENT_OUTCOMES), waiters: Mutex::default() }
    }

    pub async fn record_resolutions(
        self: Arc<Self>,
        mut resolutions: mpsc::Receiver<(MessageKey, MessageStatus)>,
    ) {
        while let Some((key, status)) = resolutions.recv().await {
            let mut waiters = self.waiters.lock();
            match waiters.remove(&key) {
                Some(waiter) => drop(waiter.send(status)),
                None => self.recent.insert(key, status),
            }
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
const INITIAL_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(4);
