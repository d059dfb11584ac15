//! The outcomes that are not stored yet, and the calls that wait for them.

use std::collections::HashMap;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use vireo_protocol::{Cursor, MessageKey, MessageStatus};

use crate::priority_semaphore::PrioritySemaphore;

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
    pub polls: PrioritySemaphore,
    /// Keeps the reads of many waiting calls from delaying other reads of the profile.
    pub profile_read: tokio::sync::Mutex<()>,
    /// Lets one read of the timeline derive the dropped outcomes of all waiting calls.
    pub derivation: tokio::sync::Mutex<()>,
    /// The statuses that the home has pushed, unless a caller has ever waited for one.
    pub unawaited_count: Mutex<Option<u32>>,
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
    pub fn queue_for_storage(&self, key: MessageKey, outcome: Outcome) {
        let mut unstored = self.unstored.lock();
        if unstored.len() < MAX_RECENT_OUTCOMES {
            unstored.push((key, outcome));
        }
    }

    pub fn notify_waiters(&self, key: MessageKey, status: MessageStatus) {
        let mut waiters = self.waiters.lock();
        match waiters.remove(&key) {
            Some(waiter) => drop(waiter.send(status)),
            None => self.recent.insert(key, status),
        }
    }

    pub async fn wait_for_push(&self, key: MessageKey) -> Option<MessageStatus> {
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
const MAX_CONCURRENT_POLLS: usize = 64;
