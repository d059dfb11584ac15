//! Changes the home's settings, and reconciles them with the profile's copy after a recovery.

use std::collections::BTreeSet;

use rusqlite::Connection;
use vireo_protocol::{AccountId, AccountRequest, AccountSettings, DeviceId, RouteRank};

use crate::blocks::history::BlockHistory;
use crate::blocks::reports::BlockReports;
use crate::context::Context;
use crate::context::settings_fetch::read_home_time;
use crate::discovery::start_account_key_session;
use crate::payload::notice::HomeTime;
use crate::peer::Peer;
use crate::profile::properties::Property;
use crate::profile::settings::{StoredSettings, UsedIncarnation};
use crate::{Error, Result};

impl Context {
    /// Copies the home's settings to the profile. After a recovery, it first repeats this device's
    /// own, which the recovering device may not have known, and withdraws the blocks that were lifted.
    pub async fn synchronize_settings(&self) -> Result<()> {
        let device = self.device_key.to_id();
        let stored = self.profile.read(StoredSettings::load_or_default).await?;
        let own = Peer { account: self.account, device };
        let fetched = stored.fetch_and_record(&self.session, &self.profile, own).await?;
        if fetched.incarnation > 1 {
            self.outbox_wakeup.notify_one();
        }
        let used = self.profile.read(UsedIncarnation::load).await?;
        let mut merged = stored.merge_into(fetched.clone(), device, used);
        let obsolete = self.find_obsolete_blocks(&fetched, &merged).await?;
        for senders in [&mut merged.settings.blocked_senders, &mut merged.own_blocks] {
            senders.retain(|sender| !obsolete.contains(sender));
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
        if merged != stored || !obsolete.is_empty() {
            let store = self.profile.write(move |database| {
                BlockHistory::update_stored(database, |history| {
                    history.remove_restored_blocks(&obsolete)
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

    /// Does what a recovery into `incarnation` would otherwise leave to the next maintenance pass.
    pub async fn reconcile_recovered_settings(&self, incarnation: u64) -> Result<()> {
        let is_due = move |database: &_| {
            Ok(StoredSettings::load_or_default(database)?.incarnation < incarnation
                || !(BlockHistory::load_obsolete_blocks(database, incarnation)?.is_empty()
                    || BlockReports::load_for_incarnation(database, incarnation)?
                        .is_report_awaited()))
        };
        if incarnation > 1 && self.profile.read(is_due).await? {
            let _guard = self.is_maintained.lock().await;
            self.synchronize_settings().await?;
        }
        Ok(())
    }

    /// Returns the lifted blocks that this device may withdraw, or would restore with `merged`.
    async fn find_obsolete_blocks(
        &self,
        fetched: &StoredSettings,
        merged: &StoredSettings,
    ) -> Result<BTreeSet<AccountId>> {
        let incarnation = fetched.incarnation;
        let repeated = &merged.settings.blocked_senders - &fetched.settings.blocked_senders;
        let load = move |database: &_| BlockHistory::load_obsolete_blocks(database, incarnation);
        if repeated.is_empty() && self.profile.read(load).await?.is_empty() {
            return Ok(BTreeSet::new());
        }
        // An unread entry may lift a block, or renew a lifted one.
        self.fetch_block_observations().await?;
        let store = self.profile.write(move |database| {
            BlockHistory::update_stored(database, |history| {
                history.add_restored_blocks(incarnation, repeated)
            })?;
            load(database)
        });
        let (obsolete, current) = (store.await?, &fetched.settings.blocked_senders);
        if obsolete.is_disjoint(current) || self.has_all_block_reports(incarnation).await? {
            return Ok(obsolete);
        }
        Ok(&obsolete - current)
    }

    /// Makes one attempt, in case the directory has lost the closure. Each login repeats it.
    async fn record_closure(&self) {
        if let Some(account_key) = &self.account_key
            && let Err(error) = self.federation.record_closure(account_key).await
        {
            tracing::warn!(%error, "the directory has not recorded the closure yet");
        }
    }

    pub async fn change_settings(
        &self,
        request: AccountRequest,
        change: impl FnOnce(&Connection, &mut StoredSettings, HomeTime) -> Result<()> + Send + 'static,
    ) -> Result<()> {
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
        store.await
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
