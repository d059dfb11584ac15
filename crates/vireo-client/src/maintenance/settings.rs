//! Changes the home's settings, and gives it those that a recovery has lost.

use rusqlite::Connection;
use vireo_protocol::{AccountRequest, AccountSettings, DeviceId, Route, RouteRank};

use super::recorded_settings::MAX_RETRY_DELAY;
use crate::context::Context;
use crate::context::settings_fetch::read_home_time;
use crate::discovery::start_account_key_session;
use crate::payload::notice::HomeTime;
use crate::profile::properties::Property;
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::settings_record::SettingsRecord;
use crate::{Error, Result};

impl Context {
    pub(super) async fn maintain_settings(&self, route: Route) -> Result<()> {
        // After a recovery, this fetches the record, whose preferences the first policy must have.
        let settings = self.synchronize_settings().await;
        let policy = self.maintain_standby_policy(route).await;
        settings.and(policy).and(self.record_settings().await)
    }

    /// Does what a recovery into `incarnation` would otherwise leave to the next maintenance pass.
    pub async fn reconcile_recovered_settings(&self, incarnation: u64) -> Result<()> {
        if incarnation > 1
            && self.profile.read(StoredSettings::load_or_default).await?.incarnation < incarnation
        {
            let _guard = self.is_maintained.lock().await;
            self.synchronize_settings().await?;
            self.record_settings().await?;
        }
        Ok(())
    }

    /// Copies the home's settings to the profile, and its changed blocks to the profile's record. After a
    /// recovery, it first repeats the changes that the home lacks.
    async fn synchronize_settings(&self) -> Result<()> {
        let mut stored = self.profile.read(StoredSettings::load_or_default).await?;
        let mut fetched = stored.fetch_current(&self.session).await?;
        let mut record = None;
        if self.is_record_needed(&stored, &fetched).await? {
            record = self.exchange_record(MAX_RETRY_DELAY, |_| ()).await?;
        }
        let timestamp = read_home_time(&self.session).await?.timestamp;
        if record.is_some() {
            // The exchange has changed `own_blocks`, and the home must be read after the record.
            stored = self.profile.read(StoredSettings::load_or_default).await?;
            fetched = fetched.fetch_current(&self.session).await?;
        }
        let (device, time) =
            (self.device_key.to_id(), HomeTime { incarnation: fetched.incarnation, timestamp });
        let used = self.profile.read(UsedIncarnation::load).await?;
        let mut merged = stored.merge_into(fetched.clone(), device, used);
        if let Some(record) = &mut record {
            record.add_undated_blocks(&stored.own_blocks, stored.incarnation);
            record.observe_blocks(&fetched.settings.blocked_senders, time);
            merged.set_blocked_senders(record.list_blocked_senders());
            // The home has these once the requests below have succeeded.
            record.observe_blocks(&merged.settings.blocked_senders, time);
        }
        for request in list_changes(&fetched.settings, &merged.settings, device) {
            match self.send_change(request).await {
                Err(Error::Refused(error)) => {
                    tracing::warn!(%error, "the new home refused a setting")
                }
                Err(Error::MissingAccountKey) => {}
                result => result?,
            }
        }
        let is_closed = merged.settings.closed;
        if merged != stored || record.is_some() {
            let store = self.profile.write(move |database| {
                SettingsRecord::update_stored(database, |local| match record {
                    Some(record) => local.merge(record),
                    // Without the directory, only a difference between two reads of one home is surely a change.
                    None if stored.incarnation == time.incarnation => {
                        let blocked = &fetched.settings.blocked_senders;
                        for &sender in stored.settings.blocked_senders.symmetric_difference(blocked)
                        {
                            local.confirm_block(sender, blocked.contains(&sender), time);
                        }
                    }
                    None => {}
                })?;
                merged.replace_if_unchanged(database, &stored)
            });
            store.await?;
        }
        if is_closed {
            self.record_closure().await;
        }
        Ok(())
    }

    /// Returns whether the directory's record may differ from the home's `fetched` settings.
    async fn is_record_needed(
        &self,
        stored: &StoredSettings,
        fetched: &StoredSettings,
    ) -> Result<bool> {
        let record = self.profile.read(SettingsRecord::load).await?.unwrap_or_default();
        Ok(fetched.incarnation > stored.incarnation.max(1)
            || !stored.own_blocks.is_empty()
            || record.list_blocked_senders() != fetched.settings.blocked_senders
            || self.has_unrecorded_settings().await?)
    }

    /// Makes one attempt, in case the directory has lost the closure. Each login repeats it.
    async fn record_closure(&self) {
        if let Some(account_key) = &self.account_key
            && let Err(error) = self.federation.record_closure(account_key).await
        {
            tracing::warn!(%error, "the directory has not recorded the closure yet");
        }
    }

    /// Sends `request`, and stores `change`. Returns the time of the change.
    pub async fn change_settings(
        &self,
        request: AccountRequest,
        change: impl FnOnce(&Connection, &mut StoredSettings, HomeTime) -> Result<()> + Send + 'static,
    ) -> Result<HomeTime> {
        // A maintenance pass that repeats an earlier setting must not overtake this one.
        let _guard = self.is_maintained.lock().await;
        let mut time = read_home_time(&self.session).await?;
        self.send_change(request).await?;
        // The request may have waited for an outage to end.
        time.timestamp =
            self.session.state().borrow().get_min_relay_time().unwrap_or(time.timestamp);
        let store = self.profile.write(move |database| {
            let mut stored = StoredSettings::load_or_default(database)?;
            change(database, &mut stored, time)?;
            stored.store(database)
        });
        store.await.map(|()| time)
    }

    async fn send_change(&self, request: AccountRequest) -> Result<()> {
        if request != AccountRequest::CloseAccount {
            return self.session.update_account(request).await;
        }
        let home = self.session.state().borrow().home;
        start_account_key_session(
            &self.federation,
            self.get_account_key()?,
            home,
            RouteRank::default(),
        )
        .update_account(request)
        .await
    }
}

/// Returns the requests with which `device` changes the home's settings from `actual` to `expected`.
fn list_changes(
    actual: &AccountSettings,
    expected: &AccountSettings,
    device: DeviceId,
) -> Vec<AccountRequest> {
    let mut requests = Vec::new();
    for &sender in expected.blocked_senders.symmetric_difference(&actual.blocked_senders) {
        let blocked = expected.blocked_senders.contains(&sender);
        requests.push(AccountRequest::SetBlocked { sender, blocked });
    }
    let subscription = expected.push_subscriptions.get(&device);
    if subscription != actual.push_subscriptions.get(&device) {
        requests.push(AccountRequest::SetPushSubscription(subscription.cloned()));
    }
    if expected.closed && !actual.closed {
        requests.push(AccountRequest::CloseAccount);
    }
    requests
}
