//! Blocked senders, push subscriptions and closure, and the profile's copy of them, from which a
//! recovery restores them.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::{MAX_BLOCKED_SENDERS, MAX_PAGE_BLOCKED_SENDERS};
use vireo_protocol::{
    AccountId, AccountInfo, AccountRequest, AccountSettings, CommittedRoute, DeviceId,
    PushSubscription, RouteRank, SettingsQuery,
};

use crate::account::start_account_key_session;
use crate::block_history::{
    BlockHistory, BlockObservation, HomeTime, record_block_change, record_fetched_blocks,
};
use crate::block_reports::BlockReports;
use crate::client::Context;
use crate::crypto::ratchets::Peer;
use crate::profile::Profile;
use crate::profile::properties::Property;
use crate::session::DeviceSession;
use crate::{Client, Error, Result};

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
        self.context.record_at_directory(federation.sign_closure(account_key)).await
    }
}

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

    async fn change_settings(
        &self,
        request: AccountRequest,
        change: impl FnOnce(&Connection, &mut StoredSettings, HomeTime) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // A maintenance pass that repeats an earlier setting must not overtake this one.
        let _guard = self.is_maintained.lock().await;
        let mut time = HomeTime::read_clock(&self.session).await?;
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

/// An incarnation in which this device had connected before its profile was restored to an earlier one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UsedIncarnation(u64);

impl Property for UsedIncarnation {
    const NAME: &'static str = "used_incarnation";
}

impl UsedIncarnation {
    /// Must precede the storing of the route of `login`. A profile stores that before it publishes prekeys,
    /// and a recovery discards them.
    pub fn record_login(database: &Connection, login: &AccountInfo) -> Result<()> {
        let incarnation = login.route.incarnation;
        if login.has_fallback_prekey
            && CommittedRoute::load(database)?.is_some_and(|route| route.incarnation < incarnation)
        {
            Self(incarnation).store(database)?;
        }
        Ok(())
    }
}

/// The settings as this device last saw or changed them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredSettings {
    /// The incarnation in which they were fetched, or 0.
    pub incarnation: u64,
    pub settings: AccountSettings,
    /// The blocks that this device repeats after a recovery.
    pub own_blocks: BTreeSet<AccountId>,
}

impl Property for StoredSettings {
    const NAME: &'static str = "settings";
}

impl From<AccountSettings> for StoredSettings {
    fn from(settings: AccountSettings) -> Self {
        Self { settings, ..Self::default() }
    }
}

impl StoredSettings {
    pub fn load_or_default(database: &Connection) -> Result<Self> {
        Ok(Self::load(database)?.unwrap_or_default())
    }

    pub fn store_closure(database: &Connection) -> Result<()> {
        let mut stored = Self::load_or_default(database)?;
        if std::mem::replace(&mut stored.settings.closed, true) {
            Ok(())
        } else {
            stored.store(database)
        }
    }

    /// Like [`Self::fetch_current`], and updates the [`BlockHistory`] of `profile`.
    pub async fn fetch_and_record(
        &self,
        session: &DeviceSession,
        profile: &Profile,
        own: Peer,
    ) -> Result<Self> {
        let timestamp = HomeTime::read_clock(session).await?.timestamp;
        let (stored, fetched) = (self.clone(), self.fetch_current(session).await?);
        let record = profile.write(move |database| {
            record_fetched_blocks(database, own, &stored, &fetched, timestamp).map(|()| fetched)
        });
        record.await
    }

    /// Gets the home's settings, of which it sends only the pages that differ from this copy.
    pub async fn fetch_current(&self, session: &DeviceSession) -> Result<Self> {
        let mut current = Self::default();
        for _ in 0..=MAX_BLOCKED_SENDERS as usize / MAX_PAGE_BLOCKED_SENDERS {
            let after = current.settings.blocked_senders.last().copied();
            let known = self.settings.get_page(after);
            let query = SettingsQuery { after, known_digest: Some(known.compute_digest()) };
            let page = session.get_settings(query).await?;
            if after.is_some() && page.incarnation != current.incarnation {
                let detail = "the account was recovered between two pages of its settings";
                return Err(Error::Unreachable(detail.to_owned()));
            }
            let mut settings = page.settings.unwrap_or(known);
            let is_last_page = settings.blocked_senders.len() < MAX_PAGE_BLOCKED_SENDERS;
            settings.blocked_senders.append(&mut current.settings.blocked_senders);
            current = Self { incarnation: page.incarnation, ..settings.into() };
            if is_last_page {
                return Ok(current);
            }
        }
        Err(Error::RelayMisbehaved(format!("got more than {MAX_BLOCKED_SENDERS} blocked senders")))
    }

    /// Returns `current`, with the settings of `device` from this copy if a recovery lies in between.
    /// The device has already repeated its push subscription in the incarnation `used`.
    pub fn merge_into(
        &self,
        mut current: Self,
        device: DeviceId,
        used: Option<UsedIncarnation>,
    ) -> Self {
        if current.incarnation > self.incarnation {
            current.settings.blocked_senders.extend(&self.own_blocks);
        }
        if current.incarnation > self.incarnation.max(used.map_or(0, |used| used.0)) {
            let subscription = self.settings.push_subscriptions.get(&device).cloned();
            // A copy that was never fetched does not show that the device has no subscription.
            if subscription.is_some() || self.incarnation > 0 {
                current.set_subscription(device, subscription);
            }
        }
        current.settings.closed |= self.settings.closed;
        current.own_blocks = &self.own_blocks & &current.settings.blocked_senders;
        current
    }

    /// Returns the page that a recovery carries, and leaves further blocks for this device to repeat.
    pub fn prepare_recovery(&mut self) -> AccountSettings {
        self.own_blocks.extend(self.settings.blocked_senders.iter().skip(MAX_PAGE_BLOCKED_SENDERS));
        self.settings.get_page(None)
    }

    /// Stores this copy, unless a change has replaced `previous` since it was loaded.
    pub fn replace_if_unchanged(&self, database: &Connection, previous: &Self) -> Result<()> {
        if Self::load_or_default(database)? == *previous { self.store(database) } else { Ok(()) }
    }

    fn set_subscription(&mut self, device: DeviceId, subscription: Option<PushSubscription>) {
        self.settings.push_subscriptions.remove(&device);
        self.settings
            .push_subscriptions
            .extend(subscription.map(|subscription| (device, subscription)));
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
