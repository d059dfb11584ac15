//! Changes the home's settings, and gives it those that a recovery has lost.

use rusqlite::Connection;
use vireo_protocol::{
    AccountRequest, AccountSettings, DeviceId, ErrorCode, Route, RouteRank, Verify,
};

use super::recorded_settings::MAX_RETRY_DELAY;
use crate::context::Context;
use crate::context::settings_fetch::read_home_time;
use crate::discovery::start_account_key_session;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::notice::{HomeTime, Notice};
use crate::profile::history::load_cursor;
use crate::profile::properties::Property;
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::settings_record::SettingsRecord;
use crate::settings_record::previous_release::store_block_report;
use crate::{Error, Result};

impl Context {
    pub(super) async fn maintain_settings(&self, route: Route) -> Result<()> {
        // After a recovery, this fetches the record, whose preferences the first policy must have.
        let settings = self.synchronize_settings().await;
        let policy = self.maintain_standby_policy(route).await;
        settings.and(policy).and(self.record_settings().await)
    }

    /// Does what a recovery into `incarnation`, or a report of blocks, would otherwise leave to the next
    /// maintenance pass.
    pub async fn reconcile_recovered_settings(&self, incarnation: u64) -> Result<()> {
        let is_due = move |database: &_| {
            let stored = StoredSettings::load_or_default(database)?;
            let record = SettingsRecord::load(database)?.unwrap_or_default();
            Ok(stored.incarnation < incarnation
                || record.list_blocked_senders() != stored.settings.blocked_senders)
        };
        if incarnation > 1 && self.profile.read(is_due).await? {
            let _guard = self.is_maintained.lock().await;
            self.synchronize_settings().await?;
            self.record_settings().await?;
        }
        Ok(())
    }

    /// Copies the home's settings to the profile, and its changed blocks to the profile's record. After a
    /// recovery, it first repeats the changes that the home lacks.
    async fn synchronize_settings(&self) -> Result<()> {
        let (session, device) = (&self.session, self.device_key.to_id());
        let stored = self.profile.read(StoredSettings::load_or_default).await?;
        let (mut changes, mut fetched) =
            tokio::try_join!(session.get_block_changes(), stored.fetch_current(session))?;
        let local = self.profile.read(SettingsRecord::load).await?.unwrap_or_default();
        let mut listed = local.clone();
        listed.add_listed_changes(&changes, fetched.incarnation);
        let is_recovered = fetched.incarnation > stored.incarnation.max(1);
        let is_different = local.list_blocked_senders() != fetched.settings.blocked_senders;
        if is_recovered && is_different {
            self.fetch_block_reports().await?;
        }
        let mut record = None;
        if is_recovered || is_different || listed != local || self.has_unrecorded_settings().await?
        {
            record = self.exchange_record(MAX_RETRY_DELAY, |_| ()).await?.map(|(record, _)| record);
        }
        let timestamp = read_home_time(session).await?.timestamp;
        if record.is_some() {
            // The home must be read after the record.
            (changes, fetched) =
                tokio::try_join!(session.get_block_changes(), fetched.fetch_current(session))?;
        }
        let time = HomeTime { incarnation: fetched.incarnation, timestamp };
        let used = self.profile.read(UsedIncarnation::load).await?;
        let mut merged = stored.merge_into(fetched.clone(), device, used);
        if let Some(record) = &mut record {
            record.add_listed_changes(&changes, time.incarnation);
            record.observe_blocks(&fetched.settings.blocked_senders, time);
            merged.settings.blocked_senders = record.list_blocked_senders();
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
        if merged != stored || listed != local || record.is_some() {
            let store = self.profile.write(move |database| {
                SettingsRecord::update_stored(database, |local| match record {
                    Some(record) => local.merge(record),
                    // Without the directory, only these and a difference between two reads of one home are surely changes.
                    None => {
                        local.add_listed_changes(&changes, time.incarnation);
                        let blocked = &fetched.settings.blocked_senders;
                        let senders = stored.settings.blocked_senders.symmetric_difference(blocked);
                        for &sender in senders.filter(|_| stored.incarnation == time.incarnation) {
                            local.confirm_block(sender, blocked.contains(&sender), time);
                        }
                    }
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

    /// Merges the unread reports of the other devices, which may lift a block that this one would repeat.
    async fn fetch_block_reports(&self) -> Result<()> {
        let (own, now) = (self.to_recipient(), read_home_time(&self.session).await?);
        let (mut pages, mut cursor) =
            (PageReader::new(self), self.profile.read(load_cursor).await?);
        while let Some(items) = pages.read_page(&mut cursor).await? {
            for (_, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
                if let Notice::Blocks { observations } = notice
                    && envelope.message.flow.sender == own.account
                    && envelope.message.flow.device != own.device
                    && envelope.verify(own.federation).is_ok()
                {
                    let store =
                        move |database: &_| store_block_report(database, &observations, now);
                    self.profile.write(store).await?;
                }
            }
        }
        Ok(())
    }

    /// Makes one attempt, in case the directory or the home lacks the signed closure. Each login repeats it.
    async fn record_closure(&self) {
        let Some(account_key) = &self.account_key else { return };
        let request = AccountRequest::StoreClosure(self.federation.sign_closure(account_key).0);
        // A home of protocol version 3 refuses it.
        drop(self.session.update_account(request).await);
        if let Err(error) = self.federation.record_closure(account_key).await {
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
        self.send_change(request.clone()).await?;
        // The request may have waited for an outage to end.
        time.timestamp =
            self.session.state().borrow().get_min_relay_time().unwrap_or(time.timestamp);
        if let AccountRequest::SetBlocked { sender, blocked } = request {
            let mut changes = self.session.get_block_changes().await?.into_iter();
            let listed =
                changes.find(|change| (change.sender, change.blocked) == (sender, blocked));
            time.timestamp = listed.map_or(time.timestamp, |change| change.changed_at);
        }
        let store = self.profile.write(move |database| {
            let mut stored = StoredSettings::load_or_default(database)?;
            change(database, &mut stored, time)?;
            stored.store(database)
        });
        store.await.map(|()| time)
    }

    /// Sends `request`, which a home of protocol version 3 gets in the form that it knows.
    async fn send_change(&self, request: AccountRequest) -> Result<()> {
        let current_form = match request {
            AccountRequest::CloseAccount => AccountRequest::StoreClosure(
                self.federation.sign_closure(self.get_account_key()?).0,
            ),
            _ => request.clone(),
        };
        let result = self.session.update_account(current_form).await;
        match request {
            _ if !result
                .as_ref()
                .is_err_and(|error| error.is_refusal(ErrorCode::InvalidRequest)) =>
            {
                result
            }
            AccountRequest::RepeatBlocked { sender, blocked } => {
                self.session.update_account(AccountRequest::SetBlocked { sender, blocked }).await
            }
            AccountRequest::CloseAccount => {
                let (key, home) = (self.get_account_key()?, self.session.state().borrow().home);
                start_account_key_session(&self.federation, key, home, RouteRank::default())
                    .update_account(request)
                    .await
            }
            _ => result,
        }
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
        requests.push(AccountRequest::RepeatBlocked { sender, blocked });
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
