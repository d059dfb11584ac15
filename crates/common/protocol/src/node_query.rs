//! What one node asks another for instead of the directory.
//!
//! A connection to the peer port carries one [`NodeQuery`], and then its answers. A relay of release
//! ae6e30d refuses the handshake.

use serde::{Deserialize, Serialize};

use crate::{FederationId, Route};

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
}

/// A frame from the server, which closes the connection after the last one or instead of a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeAnswer {
    /// Precedes the routes.
    RouteCache(RouteCacheHeader),
    /// A part of the cache.
    Routes(Vec<SavedRoute>),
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
