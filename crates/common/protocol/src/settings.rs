//! The settings that a home applies for an account, and that a recovery carries to the next home.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::MAX_PAGE_BLOCKED_SENDERS;
use crate::{AccountId, DeviceId, Digest, PushSubscription, Signable, Timestamp, encode};

/// An account's settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct AccountSettings {
    /// The blocked accounts, in ascending order of their bytes. A page has at most 4,096.
    pub blocked_senders: BTreeSet<AccountId>,
    /// The wake-up endpoint of each device that has one, in ascending order of the ids' bytes.
    pub push_subscriptions: BTreeMap<DeviceId, PushSubscription>,
    /// Whether the account has been closed.
    pub closed: bool,
}

impl AccountSettings {
    /// Returns the page whose blocked senders follow `after`.
    pub fn get_page(&self, after: Option<AccountId>) -> Self {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let senders = self.blocked_senders.range((start, Bound::Unbounded));
        Self {
            blocked_senders: senders.take(MAX_PAGE_BLOCKED_SENDERS).copied().collect(),
            push_subscriptions: self.push_subscriptions.clone(),
            closed: self.closed,
        }
    }

    /// Returns the SHA-256 digest of the binary encoding.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(&[&encode(self)])
    }
}

/// A `SetBlocked` request, also one that has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockChange {
    /// The sending account.
    pub sender: AccountId,
    /// Whether the request has blocked it.
    pub blocked: bool,
    /// The time on the home's clock. It increases from one change to the next.
    pub changed_at: Timestamp,
}

impl BlockChange {
    /// The number of senders whose last change a home keeps.
    pub const MAX_STORED_COUNT: usize = 64;
}

/// A request for one page of the account's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SettingsQuery {
    /// The last blocked sender of the previous page.
    pub after: Option<AccountId>,
    /// The digest of the device's copy of the page.
    pub known_digest: Option<Digest>,
}

/// The answer to a [`SettingsQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct SettingsPage {
    /// The account's incarnation.
    pub incarnation: u64,
    /// The page, unless it has the digest that the query names.
    pub settings: Option<AccountSettings>,
}

/// States that an account is closed. The directory keeps it for recoveries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccountClosure {
    /// The account, which signs the record.
    pub account: AccountId,
}

impl Signable for AccountClosure {
    const DOMAIN: &'static str = "vireo/account-closure/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }
}

/// The settings with which a recovered account starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct InitialSettings {
    /// The account, which signs the record.
    pub account: AccountId,
    /// The incarnation that the recovery starts.
    pub incarnation: u64,
    /// One page. Subscriptions of devices that are not active are ignored.
    pub settings: AccountSettings,
}

impl Signable for InitialSettings {
    const DOMAIN: &'static str = "vireo/initial-settings/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }
}
