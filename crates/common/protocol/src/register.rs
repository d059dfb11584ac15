//! The directory's register for an account, and the operations on it.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, CommittedRoute, RelayId, Release, Route, RouteRank, SignatureChecks, Signed, Verify,
};

/// The linearizable value that decides an account's home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register {
    /// The current route.
    pub route: CommittedRoute,
    /// Never falls while the route stays. An aborted move raises it, and so does each change of
    /// `exporter`.
    pub fence_epoch: u64,
    /// A recovery that waits for the home's acknowledgement or the end of its lease.
    pub claim: Option<Signed<Route>>,
    /// The relay that acts in place of the home, while that is taken over.
    pub exporter: Option<RelayId>,
}

impl Register {
    /// Returns the register of a new `route` whose home has never been taken over.
    pub fn new(route: CommittedRoute) -> Self {
        Self { route, fence_epoch: 0, claim: None, exporter: None }
    }

    /// Returns the only relay that can release the account.
    pub fn get_source(&self) -> RelayId {
        self.exporter.unwrap_or(self.route.home)
    }
}

impl Verify for Register {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        self.route.add_checks(checks);
        self.claim.add_checks(checks);
    }
}

/// A relay's operation on a register. Each is idempotent and returns the register's value
/// afterwards, whether or not its condition held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RegisterOperation {
    /// Changes nothing.
    Read(AccountId),
    /// Creates the register with a route of version 1 that names the caller.
    Create(Signed<Route>),
    /// Commits a move to the caller, if the register has the rank and epoch of the release.
    CommitMove {
        /// The next route.
        route: Signed<Route>,
        /// The current home's release.
        release: Signed<Release>,
    },
    /// The home raises the fence epoch, which voids its release.
    AbortMove {
        /// The account.
        account: AccountId,
        /// The expected rank of the route.
        rank: RouteRank,
        /// The expected fence epoch.
        fence_epoch: u64,
    },
    /// The home commits the next version with itself as home, which revokes other routes for it.
    Renew(Signed<Route>),
    /// Claims the next version and incarnation for the caller.
    Claim(Signed<Route>),
    /// A home confirms that it has durably stopped serving versions below the claimed one.
    AcknowledgeClaim {
        /// The account.
        account: AccountId,
        /// The version of the claimed route.
        version: u64,
    },
}

impl RegisterOperation {
    /// Returns the account of the register.
    pub fn account(&self) -> AccountId {
        match self {
            Self::Read(account)
            | Self::AbortMove { account, .. }
            | Self::AcknowledgeClaim { account, .. } => *account,
            Self::Create(route)
            | Self::CommitMove { route, .. }
            | Self::Renew(route)
            | Self::Claim(route) => route.account,
        }
    }
}

impl Verify for RegisterOperation {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        match self {
            Self::Create(route) | Self::Renew(route) | Self::Claim(route) => {
                route.add_checks(checks)
            }
            Self::CommitMove { route, release } => {
                route.add_checks(checks);
                release.add_checks(checks);
            }
            Self::Read(_) | Self::AbortMove { .. } | Self::AcknowledgeClaim { .. } => {}
        }
    }
}
