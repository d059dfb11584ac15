//! The calls that block senders, set push subscriptions and close the account.

use rusqlite::Connection;
use vireo_protocol::{AccountId, AccountRequest, PushSubscription};

use crate::maintenance::recorded_devices::RECORD_TIMEOUT;
use crate::maintenance::recorded_settings::MAX_CALL_RETRY_DELAY;
use crate::profile::settings::StoredSettings;
use crate::settings_record::SettingsRecord;
use crate::{Client, Result};

impl Client {
    /// Blocks or unblocks `sender`. Its messages expire with the reason `sender_blocked`.
    ///
    /// The call also makes one attempt to record the change at the directory, where a recovery finds it. After a
    /// failure, the client repeats that in the background.
    pub async fn set_blocked(&self, sender: AccountId, blocked: bool) -> Result<()> {
        let request = AccountRequest::SetBlocked { sender, blocked };
        let change = move |database: &Connection, stored: &mut StoredSettings, time| {
            let senders = &mut stored.settings.blocked_senders;
            let _ = if blocked { senders.insert(sender) } else { senders.remove(&sender) };
            SettingsRecord::update_stored(database, |record| {
                record.set_block(sender, blocked, time)
            })
            .map(drop)
        };
        let time = self.context.change_settings(request, change).await?;
        // An earlier change in the directory's copy can have a later time, from the clock of a former home.
        let confirm = |record: &mut SettingsRecord| record.confirm_block(sender, blocked, time);
        self.context.exchange_record(MAX_CALL_RETRY_DELAY, confirm).await.map(drop)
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
        self.context.change_settings(request, change).await.map(drop)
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
