//! The task that queues the requested resends.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::Result;
use crate::context::Context;
use crate::former_homes::Trigger;
use crate::profile::properties::Property;
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::repair::Repairs;

impl Context {
    /// Answers the requests that the inbox stores. The review of sent messages retries the rest.
    pub async fn run_resends(self: Arc<Self>) {
        loop {
            if let Err(error) = self.send_due_resends().await {
                tracing::debug!(%error, "cannot queue the requested resends");
            }
            self.review.resend_wakeup.notified().await;
        }
    }

    pub(super) async fn send_due_resends(&self) -> Result<()> {
        let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
        let due =
            self.profile.read(move |database| Repairs { database, own, now }.list_due_resends());
        if due.await?.is_empty() {
            return Ok(());
        }
        // An inbox has tried the archives before it stored the request.
        if !self.review.is_inbox_started.load(Ordering::Relaxed) {
            self.read_former_homes(Trigger::Resend).await?;
        }
        // Another device may have blocked the requester.
        let stored = self.profile.read(StoredSettings::load_or_default).await?;
        let used = self.profile.read(UsedIncarnation::load).await?;
        let current =
            stored.merge_into(stored.fetch_current(&self.session).await?, own.device, used);
        let queue = self.profile.write(move |database| {
            Repairs { database, own, now }.queue_due_resends(&current.settings.blocked_senders)
        });
        queue.await.map(|()| self.outbox_wakeup.notify_one())
    }
}
