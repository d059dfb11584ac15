//! Erases disappearing messages at their deadline.

use std::sync::Arc;
use std::time::Duration;

use vireo_protocol::Timestamp;

use crate::Result;
use crate::context::Context;
use crate::conversations::expiry::{erase_expired_messages, load_next_expiry};
use crate::platform::time::{sleep, timeout};

impl Context {
    /// Polls, because other processes store messages too.
    pub async fn run_expiries(self: Arc<Self>) {
        loop {
            let remaining = self.erase_expired_messages().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot erase the expired messages");
                None
            });
            let delay = remaining.map_or(POLL_INTERVAL, |time| time.min(POLL_INTERVAL));
            // The next round repeats a deletion that fails or is cut short.
            let release = timeout(delay, self.delete_released_attachments());
            drop(tokio::join!(release, sleep(delay)));
        }
    }

    /// Returns the time until the next deadline.
    pub async fn erase_expired_messages(&self) -> Result<Option<Duration>> {
        let own = self.to_recipient();
        while let Some(deadline) = self.profile.read(load_next_expiry).await? {
            let now = self.read_expiry_clock(deadline).await;
            if now < deadline {
                return Ok(Some(deadline.duration_since(now)));
            }
            let erase = move |database: &_| erase_expired_messages(database, own, now);
            self.profile.write_with_deferred_erasure(erase, |has_erased| *has_erased).await?;
            self.review.resend_wakeup.notify_one();
        }
        Ok(None)
    }

    /// Returns the home's time. A client that has never reached its home uses the device's clock, but
    /// first waits for a login if that clock would end the lifetime at `deadline`.
    async fn read_expiry_clock(&self, deadline: Timestamp) -> Timestamp {
        let get_relay_time = || self.session.state().borrow().get_relay_time();
        #[expect(clippy::disallowed_methods, reason = "a message also disappears offline")]
        let device_time = Timestamp::now();
        if get_relay_time().is_none() && deadline <= device_time {
            drop(timeout(LOGIN_TIMEOUT, self.session.wait_for_login()).await);
        }
        get_relay_time().unwrap_or(device_time)
    }
}

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const LOGIN_TIMEOUT: Duration = Duration::from_secs(2);
