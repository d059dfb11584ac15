//! Collects final statuses: pushed by the home, with polling for the pushes that are lost.

mod unread;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::mpsc;
use vireo_protocol::{AccountId, Cursor, ErrorCode, MessageKey, MessageStatus, Timestamp};

use crate::context::Context;
use crate::context::outcomes::Outcome;
use crate::outages::compute_outage_delay;
use crate::platform::time::timeout;
use crate::profile::sent::list_pending_messages;
use crate::{Error, Result};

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
    pub fn update_unawaited_count(&self, update: impl FnOnce(u32) -> Option<u32>) {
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
        let (mut last_login, mut polled_at) = (None, Timestamp(0));
        loop {
            let new_login = state.wait_for(|state| {
                state.login.as_ref().is_some_and(|login| {
                    last_login.as_ref().is_none_or(|last| !Arc::ptr_eq(login, last))
                })
            });
            let has_logged_in = timeout(BACKGROUND_POLL_INTERVAL, new_login).await.is_ok();
            last_login = state.borrow().login.clone();
            let now = state.borrow().get_relay_time().unwrap_or(Timestamp(0));
            let previous = std::mem::replace(&mut polled_at, now);
            let is_due = |key| has_logged_in || is_poll_due(key, previous, now);
            match self.poll_selected_outcomes(is_due).await {
                Err(Error::Closed) => return,
                Err(error) => tracing::debug!(%error, "polling for outcomes failed"),
                Ok(()) => {}
            }
        }
    }

    /// Passes the outcomes of the account's pending messages to the outbox, which stores them.
    pub async fn poll_outcomes(&self) -> Result<()> {
        self.poll_selected_outcomes(|_| true).await
    }

    async fn poll_selected_outcomes(&self, is_due: impl Fn(MessageKey) -> bool) -> Result<()> {
        let mut after = (AccountId([0; 32]), MessageKey::MIN);
        loop {
            let page = self.profile.read(move |database| list_pending_messages(database, after));
            let page = page.await?;
            if page.is_empty() {
                return Ok(());
            }
            // The deliveries of a message to a group have consecutive keys.
            let keys = Vec::from_iter(page.iter().map(|(_, key)| *key));
            let ranges = keys.chunk_by(|key, next| key.add_offset(1) == *next);
            let results = join_all(ranges.map(async |keys| match is_due(keys[0]) {
                true => self.session.get_statuses(keys).await,
                false => vec![Ok(MessageStatus::Pending); keys.len()],
            }));
            let results = results.await.concat();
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

/// Returns whether the pending message `key` has a poll after `previous` and up to `now`. Its polls are at
/// the multiples of a power of two, so that those of all messages share one use of the network.
fn is_poll_due(key: MessageKey, previous: Timestamp, now: Timestamp) -> bool {
    let delay_ms = compute_outage_delay(now.duration_since(key.timestamp())).as_millis() as u64;
    let shift = delay_ms.max(1).ilog2();
    previous.0 >> shift != now.0 >> shift
}

const MIN_UNAWAITED_COUNT: Option<u32> = Some(4);
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_secs(60);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_message_is_polled_each_minute_at_first_and_then_a_few_times_an_hour() {
        let key = MessageKey::new(Timestamp(1 << 40), [0; 10]);
        let get_time = |minute| key.timestamp() + Duration::from_mins(minute);
        let is_due = |minute: &u64| is_poll_due(key, get_time(*minute), get_time(minute + 1));
        assert_eq!((0..8).filter(is_due).count(), 8);
        assert!((3..=4).contains(&(600..660).filter(is_due).count()));
    }
}
