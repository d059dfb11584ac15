//! Acknowledges an entry only once the home has saved the reply to it.
//!
//! A new device starts after the acknowledged entries. If this device were lost between the
//! acknowledgement of an unreadable message and its request, nobody would know of the message.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use vireo_protocol::Cursor;

use crate::Result;
use crate::context::Context;
use crate::platform::time::{Instant, sleep};
use crate::profile::outbox::has_unsaved_replies;
use crate::profile::sql::Statements;

impl Context {
    pub async fn run_acknowledgements(self: Arc<Self>, mut stored: watch::Receiver<Cursor>) {
        while stored.changed().await.is_ok() {
            let cursor = *stored.borrow_and_update();
            match self.wait_for_saved_replies().await {
                Ok(()) => self.session.acknowledge(cursor),
                Err(error) => tracing::debug!(%error, ?cursor, "cannot acknowledge the timeline"),
            }
        }
    }

    /// Stops waiting after `REPLY_TIMEOUT` on one connection without a slow transfer, because a home
    /// with a full timeline saves nothing until it gets an acknowledgement.
    #[allow(clippy::useless_conversion, reason = "a browser has one type of instant")]
    pub async fn wait_for_saved_replies(&self) -> Result<()> {
        let (mut last_login, mut started_at) = (None, Instant::now());
        while self.profile.read(has_unsaved_replies).await? {
            let login = self.session.wait_for_login().await?;
            let progressed_at = self.session.state().borrow().transfer_progressed_at;
            started_at = progressed_at.map_or(started_at, |time| started_at.max(time.into()));
            if last_login.replace(login.clone()).is_none_or(|last| !Arc::ptr_eq(&last, &login)) {
                started_at = Instant::now();
            } else if started_at.elapsed() > REPLY_TIMEOUT {
                let sql = "DELETE FROM outbox_replies";
                self.profile.write(|database| database.execute_cached(sql, [])).await?;
            }
            self.outbox_wakeup.notify_one();
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

const REPLY_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
