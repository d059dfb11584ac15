//! Requests between the nodes of a group. Each connection answers its requests in order.

mod client;
mod commit_notices;
mod message;
mod raft_client;
mod server;
mod snapshot;
#[cfg(test)]
mod tests;

pub(crate) use client::Connector;
pub(crate) use message::{LeaderRequest, Report};
pub(crate) use raft_client::RaftClientFactory;
pub(crate) use server::serve_connections;
pub(crate) use snapshot::ReceivedSnapshot;

/// The ALPN protocol, which carries the version of [`message`] and of the rows in the log. A group
/// has one version, because a node would store rows of a newer format without knowing their meaning.
pub(crate) const PROTOCOL: &[u8] = b"vireo-raft/5";
/// Bounds one group commit, which is normally under 4 MiB. Only holders of the group's key connect.
const MAX_FRAME_BYTES: usize = 1 << 30;
/// The requests in flight on a connection. A full window makes later ones larger.
const MAX_UNANSWERED_COUNT: usize = 8;
