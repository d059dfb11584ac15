//! The profile's copy of the home's blocked senders, push subscriptions and closure.

use std::collections::BTreeSet;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, AccountInfo, AccountSettings, CommittedRoute, DeviceId, PushSubscription,
};

use super::properties::Property;
use crate::Result;

/// The settings as this device last saw or changed them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredSettings {
    /// The incarnation in which they were fetched, or 0.
    pub incarnation: u64,
    pub settings: AccountSettings,
    /// Only profile format 6 has used this.
    _own_blocks: BTreeSet<AccountId>,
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

    /// Returns `current`, with the subscription of `device` from this copy if a recovery lies in between.
    /// The device has already repeated its push subscription in the incarnation `used`.
    pub fn merge_into(
        &self,
        mut current: Self,
        device: DeviceId,
        used: Option<UsedIncarnation>,
    ) -> Self {
        if current.incarnation > self.incarnation.max(used.map_or(0, |used| used.0)) {
            let subscription = self.settings.push_subscriptions.get(&device).cloned();
            // A copy that was never fetched does not show that the device has no subscription.
            if subscription.is_some() || self.incarnation > 0 {
                current.set_subscription(device, subscription);
            }
        }
        current.settings.closed |= self.settings.closed;
        current
    }

    /// Stores this copy, unless a change has replaced `previous` since it was loaded.
    pub fn replace_if_unchanged(&self, database: &Connection, previous: &Self) -> Result<()> {
        if Self::load_or_default(database)? == *previous { self.store(database) } else { Ok(()) }
    }

    pub fn set_subscription(&mut self, device: DeviceId, subscription: Option<PushSubscription>) {
        self.settings.push_subscriptions.remove(&device);
        self.settings
            .push_subscriptions
            .extend(subscription.map(|subscription| (device, subscription)));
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
