//! The calls that block senders, set push subscriptions and close the account.

use rusqlite::Connection;
use vireo_protocol::{AccountId, AccountRequest, PushSubscription};

use crate::blocks::history::record_block_change;
use crate::maintenance::recorded_devices::RECORD_TIMEOUT;
use crate::payload::notice::BlockObservation;
use crate::profile::settings::StoredSettings;
use crate::{Client, Result};

impl Client {
    /// Blocks or unblocks `sender`. Its messages expire with the reason `sender_blocked`.
    pub async fn set_blocked(&self, sender: AccountId, blocked: bool) -> Result<()> {
        let request = AccountRequest::SetBlocked { sender, blocked };
        let account = self.account();
        let change = move |database: &Connection, stored: &mut StoredSettings, time| {
            for senders in [&mut stored.settings.blocked_senders, &mut stored.own_blocks] {
                if blocked {
                    senders.insert(sender)
                } else {
                    senders.remove(&sender)
                };
            }
            let observation = BlockObservation { time, is_blocked: blocked };
            record_block_change(database, account, sender, observation)
        };
        self.context.change_settings(request, change).await?;
        self.context.outbox_wakeup.notify_one();
        Ok(())
    }

    /// Sets or removes the Web Push endpoint that wakes this device while it is offline.
    pub async fn set_push_subscription(
        &self,
        subscription: Option<PushSubscription>,
    ) -> Result<()> {
        let (device, request) =
            (self.device(), AccountRequest::SetPushSubscription(subscription.clone()));
        let change = move |_: &Connection, stored: &mut StoredSettings, _| {
            stored.set_subscription(device, subscription);
            Ok(())
        };
        self.context.change_settings(request, change).await
    }

    /// Closes the account permanently, which needs the account key. Messages to it expire with the
    /// reason `account_closed`.
    ///
    /// It first reads the timeline, because a closed account gets no resend of a message
    /// that this device cannot decrypt. If the directory does not record the closure within 20 s, the
    /// call fails although the home has closed the account.
    pub async fn close_account(&self) -> Result<()> {
        let (federation, account_key) = (&self.context.federation, self.context.get_account_key()?);
        if let Err(error) = self.finish_repairs().await {
            tracing::warn!(%error, "cannot read the timeline before the closure");
        }
        let change = |_: &Connection, stored: &mut StoredSettings, _| {
            stored.settings.closed = true;
            Ok(())
        };
        self.context.change_settings(AccountRequest::CloseAccount, change).await?;
        self.context.record_at_directory(federation.sign_closure(account_key), RECORD_TIMEOUT).await
    }
}
