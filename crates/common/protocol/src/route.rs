//! Routes: which relay is an account's home.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_HOP_COUNT, MAX_ROUTE_VERSION, MAX_STANDBY_ROUTES};
use crate::{
    AccountId, ApiError, RelayId, SecretKey, Signable, Signature, SignatureChecks, Signed, Verify,
};

/// An account's choice of home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ToSchema)]
pub struct Route {
    /// The account, which signs the route.
    pub account: AccountId,
    /// 1 at registration; each move or recovery adds 1, but a hop does not.
    pub version: u64,
    /// 1 at registration; each recovery adds 1.
    pub incarnation: u64,
    /// The relay that holds the account at this version.
    pub home: RelayId,
    /// If true, the account signed the route in advance, for when its previous home closes.
    pub standby: bool,
    /// Present if the route derives from the standby policy of `version`.
    pub hop: Option<Hop>,
}

/// A move under a standby policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Hop {
    /// 1 for the first hop of a route version; each further one adds 1.
    #[schema(minimum = 1, maximum = 2047)]
    pub count: u16,
    /// Whether the account's signature is the one for any relay, and not for a preferred home.
    pub any_relay: bool,
}

/// Orders the routes of an account: by version, and then by hop count.
///
/// As an integer it is `version + hop count * 2^53`, which does not have that order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "u64", into = "u64")]
pub struct RouteRank {
    /// The route's version.
    pub version: u64,
    /// The route's hop count, or 0.
    pub hop_count: u16,
}

impl From<u64> for RouteRank {
    fn from(integer: u64) -> Self {
        Self { version: integer % HOP_UNIT, hop_count: (integer / HOP_UNIT) as u16 }
    }
}

impl From<RouteRank> for u64 {
    fn from(rank: RouteRank) -> Self {
        rank.version + Self::from(rank.hop_count) * HOP_UNIT
    }
}

impl fmt::Display for RouteRank {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.hop_count {
            0 => write!(formatter, "{}", self.version),
            hop_count => write!(formatter, "{} (hop {hop_count})", self.version),
        }
    }
}

impl Route {
    /// Returns the route that registers `account` at `home`.
    pub fn new(account: AccountId, home: RelayId) -> Self {
        Self { account, version: 1, incarnation: 1, home, standby: false, hop: None }
    }

    /// Returns the route that moves the account to `home`.
    pub fn move_to(self, home: RelayId) -> Self {
        Self { version: self.version + 1, home, standby: false, hop: None, ..self }
    }

    /// Returns the route that recovers the account at `home`.
    pub fn recover_at(self, home: RelayId) -> Self {
        Self { incarnation: self.incarnation + 1, ..self.move_to(home) }
    }

    /// Returns the next hop to `home`, unless that is the home or the hop count is at its maximum.
    pub fn hop_to(self, home: RelayId, any_relay: bool) -> Option<Self> {
        let count = self.rank().hop_count + 1;
        (home != self.home && count <= MAX_HOP_COUNT).then_some(Self {
            home,
            standby: true,
            hop: Some(Hop { count, any_relay }),
            ..self
        })
    }

    /// Returns the route's position among those of its account.
    pub fn rank(&self) -> RouteRank {
        RouteRank { version: self.version, hop_count: self.hop.map_or(0, |hop| hop.count) }
    }

    /// Returns whether this route, as a register's value, replaces `stored`. Only a restored
    /// directory can commit two routes of one rank.
    pub fn supersedes(&self, stored: &Self) -> bool {
        self.rank() >= stored.rank() && self != stored
    }

    /// Returns whether this route is a move, standby or not, from `current`. The next version
    /// follows every hop of the current one.
    pub fn is_move_from(&self, current: &Self) -> bool {
        match self.hop {
            Some(hop) => Some(*self) == current.hop_to(self.home, hop.any_relay),
            None => Self { standby: false, ..*self } == current.move_to(self.home),
        }
    }
}

impl Signable for Route {
    const DOMAIN: &'static str = "vireo/route/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }

    /// One signature covers all hops of a version to one home, or to any relay.
    fn to_signed_content(&self) -> impl Serialize {
        let Some(hop) = self.hop else { return *self };
        let home = if hop.any_relay { RelayId([0; 32]) } else { self.home };
        Self { home, hop: Some(Hop { count: 1, ..hop }), ..*self }
    }

    fn list_authorized_keys(&self) -> impl IntoIterator<Item = [u8; 32]> {
        [self.home.0]
    }
}

/// Checks the length of a list of standby routes.
pub fn check_standby_route_count(routes: &[Signed<Route>]) -> Result<(), ApiError> {
    ApiError::check_limit("standby route count", routes.len(), MAX_STANDBY_ROUTES)
}

/// A route that the directory has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct CommittedRoute {
    /// The route.
    pub route: Route,
    /// The account's signature of `route`.
    pub account_signature: Signature,
    /// The directory's signature of `route`.
    pub directory_signature: Signature,
}

impl CommittedRoute {
    const DOMAIN: &'static str = "vireo/committed-route/1";

    /// Adds the directory's signature to `route`.
    pub fn sign(route: Signed<Route>, directory_key: &SecretKey) -> Self {
        let directory_signature =
            directory_key.sign_detached(Self::DOMAIN, directory_key.to_id(), &route.record);
        Self { route: route.record, account_signature: route.signature, directory_signature }
    }
}

impl Deref for CommittedRoute {
    type Target = Route;

    fn deref(&self) -> &Route {
        &self.route
    }
}

impl Verify for CommittedRoute {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        Signed { record: self.route, signature: self.account_signature }.add_checks(checks);
        checks.add_signature(
            Self::DOMAIN,
            checks.federation().0,
            &self.route,
            self.directory_signature,
        );
    }
}

const HOP_UNIT: u64 = MAX_ROUTE_VERSION + 1;
