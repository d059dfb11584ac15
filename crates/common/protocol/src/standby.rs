//! The standby policy: where a closing home may move an account whose devices are offline.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::MAX_PREFERRED_HOMES;
use crate::{
    AccountId, ApiError, FederationId, Hop, RelayId, Route, SecretKey, Signable, Signature,
    SignatureChecks, Signed, Verify,
};

/// A user's choice of the relays that may take the account over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandbyPreferences {
    /// The relays that are tried first, in no particular order.
    pub preferred_homes: Vec<RelayId>,
    /// Whether any other admitted relay is allowed.
    pub any_relay: bool,
}

impl Default for StandbyPreferences {
    fn default() -> Self {
        Self { preferred_homes: Vec::new(), any_relay: true }
    }
}

impl StandbyPreferences {
    /// Returns whether `home` is preferred, or is allowed while no relay is preferred.
    pub fn is_first_choice(&self, home: RelayId) -> bool {
        self.preferred_homes.contains(&home) || (self.any_relay && self.preferred_homes.is_empty())
    }
}

/// Authorizes the hops of one route version. The account's next route revokes it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct StandbyPolicy {
    /// The account, which signs the policy.
    pub account: AccountId,
    /// The route version.
    pub version: u64,
    /// The incarnation of that version.
    pub incarnation: u64,
    /// The relays that are tried first.
    #[schema(max_items = 8)]
    pub preferred_homes: Vec<PreferredHome>,
    /// The account's signature of the hops to any relay, if it allows those.
    pub any_relay: Option<Signature>,
}

/// A relay that a [`StandbyPolicy`] names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct PreferredHome {
    /// The relay.
    pub home: RelayId,
    /// The account's signature of the hops to that relay.
    pub signature: Signature,
}

impl StandbyPolicy {
    /// Signs `preferences` for the version of `route`.
    pub fn sign(
        account_key: &SecretKey,
        federation: FederationId,
        route: Route,
        preferences: &StandbyPreferences,
    ) -> Signed<Self> {
        let sign_hops = |home, any_relay| {
            let hop = Some(Hop { count: 1, any_relay });
            account_key.sign(federation, Route { home, standby: true, hop, ..route }).signature
        };
        let homes = preferences.preferred_homes.iter();
        let policy = Self {
            account: route.account,
            version: route.version,
            incarnation: route.incarnation,
            preferred_homes: homes
                .map(|&home| PreferredHome { home, signature: sign_hops(home, false) })
                .collect(),
            any_relay: preferences.any_relay.then(|| sign_hops(route.home, true)),
        };
        account_key.sign(federation, policy)
    }

    /// Bounds the number of signatures.
    pub fn check_home_count(&self) -> Result<(), ApiError> {
        ApiError::check_limit(
            "preferred home count",
            self.preferred_homes.len(),
            MAX_PREFERRED_HOMES,
        )
    }

    /// Returns whether the policy names the account, version and incarnation of `route`.
    pub fn applies_to(&self, route: &Route) -> bool {
        (self.account, self.version, self.incarnation)
            == (route.account, route.version, route.incarnation)
    }

    /// Returns the hop from `current` to `home`, if the policy allows it.
    pub fn derive_route(&self, current: &Route, home: RelayId) -> Option<Signed<Route>> {
        let preferred = self.preferred_homes.iter().find(|preferred| preferred.home == home);
        let signature = preferred.map(|preferred| preferred.signature).or(self.any_relay)?;
        let record = current.hop_to(home, preferred.is_none())?;
        self.applies_to(current).then_some(Signed { record, signature })
    }

    /// Returns the policy without its version and signatures.
    pub fn to_preferences(&self) -> StandbyPreferences {
        StandbyPreferences {
            preferred_homes: self.preferred_homes.iter().map(|preferred| preferred.home).collect(),
            any_relay: self.any_relay.is_some(),
        }
    }
}

impl Signable for StandbyPolicy {
    const DOMAIN: &'static str = "vireo/standby-policy/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }
}

/// Checks the signatures of the hops. `Signed<StandbyPolicy>` checks that of the whole policy.
impl Verify for StandbyPolicy {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        let Self { account, version, incarnation, .. } = *self;
        let preferred =
            self.preferred_homes.iter().map(|entry| (entry.home, false, entry.signature));
        // Every key of large order can stand for any relay.
        let other = self.any_relay.map(|signature| (RelayId(account.0), true, signature));
        for (home, any_relay, signature) in preferred.chain(other) {
            let hop = Some(Hop { count: 1, any_relay });
            let record = Route { account, version, incarnation, home, standby: true, hop };
            Signed { record, signature }.add_checks(checks);
        }
    }
}
