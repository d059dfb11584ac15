//! What one node asks another for instead of the directory.
//!
//! A connection to the peer port carries one [`NodeQuery`], and then its answers. A relay of release
//! ae6e30d refuses the handshake.

use serde::{Deserialize, Serialize};

use crate::directory::RelaySnapshot;
use crate::{AccountId, ApiError, Blob, FederationId, RelayId, Report, Route, Signed};

/// The ALPN identifier.
pub const NODE_QUERY_PROTOCOL: &[u8] = b"vireo-node/1";
/// Maximum number of routes in one [`NodeAnswer::Routes`], which then fits a frame.
pub const MAX_ANSWER_ROUTE_COUNT: usize = 8192;

/// The only frame from the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeQuery {
    /// From a node of the same relay. Answered with `RouteCache` and any number of `Routes`.
    ReadRouteCache {
        /// The routes are omitted if this is the cache's [`RouteCacheHeader::version`].
        known_version: Option<u64>,
    },
    /// From any relay. Answered with `Snapshot`.
    ReadSnapshot,
    /// From a node of the same relay. Answered with `Lease`, by a leader of this Raft term that has one.
    ReadLease {
        /// The term in which the client follows.
        raft_term: u64,
    },
    /// From the home of `reporter`, to that of the reported account. Answered with `ReportStored`.
    StoreReport {
        /// The reporting account.
        reporter: AccountId,
        /// Its report.
        report: Report,
    },
    /// From any relay. Answered with `DrainAdmission`.
    ReadDrainAdmission {
        /// The relay that drains or is taken over.
        home: RelayId,
    },
    /// From a cell of the same fleet. Answered with `Redemption`, by the leader.
    RedeemInvite {
        /// The invite code.
        code: String,
        /// The account that presents it.
        account: AccountId,
    },
}

/// A frame from the server, which closes the connection after the last one or instead of a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeAnswer {
    /// Precedes the routes.
    RouteCache(RouteCacheHeader),
    /// A part of the cache.
    Routes(Vec<SavedRoute>),
    /// What the node knows of the directory's decisions about the client.
    Snapshot(Box<SnapshotReport>),
    /// The leader's lease.
    Lease {
        /// Its times are on the leader's uptime clock.
        lease: Blob,
        /// The time on that clock.
        uptime_ms: u64,
    },
    /// The report is durable.
    ReportStored,
    /// How willing the relay is to take the accounts.
    DrainAdmission(DrainAdmission),
    /// Whether the invite code admits the account.
    Redemption(Result<(), ApiError>),
}

/// The answer to [`NodeQuery::ReadDrainAdmission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DrainAdmission {
    /// The accounts could also move to it without an invite.
    Open,
    /// It is invite-only, and admits them so that they have a home.
    LastResort,
    /// It admits none.
    Refused,
}

/// The answer to [`NodeQuery::ReadSnapshot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotReport {
    /// The node's newest snapshot of the client.
    pub snapshot: Option<Signed<RelaySnapshot>>,
    /// Whether the directory has just renewed the node's lease.
    pub reaches_directory: bool,
}

/// Describes a copy of a route cache. A node stores this format too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteCacheHeader {
    /// The federation of the routes.
    pub federation: FederationId,
    /// The cache had applied the change feed up to this sequence number.
    pub sequence: u64,
    /// Changes when the cache gains routes.
    pub version: u64,
}

/// One entry of a route cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRoute {
    /// A committed route.
    pub route: Route,
    /// Whether a lookup has returned it or an earlier one.
    pub is_confirmed: bool,
    /// Whether the directory was deciding when it was read, or its home has answered for it.
    pub is_fresh: bool,
}
