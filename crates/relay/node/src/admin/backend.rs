//! What the admin API needs from its relay.

use std::time::Duration;

use futures_util::future::{BoxFuture, try_join_all};
use serde::{Deserialize, Serialize};
use vireo_core::{AdminQuery, AdminResponse, get_partition_index};
use vireo_mirror_host::HostStatus;
use vireo_mirror_source::SourceStatus;
use vireo_protocol::{AccountId, ApiError, ErrorCode, RelayId};
use vireo_storage::{Database, Ticket};

/// A relay node.
pub trait Backend: crate::api::Backend {
    /// Describes the node.
    fn get_status(&self) -> NodeStatus;

    /// Returns the node's storage.
    fn database(&self) -> &Database;

    /// Returns whether the storage has caught up with the relay's mirrors or its group.
    fn is_store_current(&self) -> bool;

    /// Returns the number of partitions.
    fn partition_count(&self) -> usize;

    /// Sends `query` to one partition. Fails if the node is not the leader.
    fn query_partition(
        &self,
        partition_index: usize,
        query: AdminQuery,
    ) -> BoxFuture<'_, Result<AdminResponse, ApiError>>;

    /// Lists the peers that this node has tried to dial, accepted or paused.
    fn list_links(&self) -> Vec<(RelayId, LinkStatus)>;

    /// Returns the client URL of `peer`, if its descriptor is cached.
    fn get_peer_url(&self, peer: RelayId) -> Option<String>;

    /// Resets the backoff of `peer` and retransmits its queue.
    fn retry_peer(&self, peer: RelayId) -> Result<(), ApiError>;

    /// Commits a write that changes nothing. Returns `None` if the node is not the leader.
    fn write_probe(&self) -> Option<Ticket>;

    /// Stops or resumes the deliveries to `peer`. The ticket resolves when that is durable.
    fn set_peer_paused(&self, peer: RelayId, is_paused: bool) -> Result<Ticket, ApiError>;
}

/// The state of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The relay.
    pub relay: RelayId,
    /// The node's client URL.
    pub url: String,
    /// The version of the running binary.
    pub version: String,
    /// The time since the process started.
    pub uptime_seconds: u64,
    /// Whether the node leads its relay, which a single node always does.
    pub is_leader: bool,
    /// Why the node does not serve devices.
    pub unavailable_reason: Option<String>,
    /// The number of hosted accounts; `None` on a node that is starting or does not lead.
    pub account_count: Option<u64>,
    /// The number of unresolved outgoing messages, likewise.
    pub pending_message_count: Option<u64>,
    /// The number of open connections to the client API.
    pub connection_count: u64,
    /// The number of connections at which the node stops accepting.
    pub connection_limit: u64,
    /// Whether the machine's network link has recently lost packets to most addresses.
    #[serde(default)]
    pub is_link_congested: bool,
    /// The size of the tables.
    pub storage_bytes: u64,
    /// The size of the commits since the last checkpoint, which the tables lack.
    #[serde(default)]
    pub unflushed_bytes: u64,
    /// The free space on its file system.
    pub available_bytes: u64,
    /// Whether the free space suffices to accept messages.
    pub has_disk_space: bool,
    /// Whether stored data has failed a checksum.
    pub is_damaged: bool,
    /// How long the relay can serve without reaching the directory.
    pub lease_remaining_seconds: u64,
    /// Why the last renewal of the lease failed, if it did.
    pub lease_error: Option<String>,
    /// This relay's mirrors, unless it is replicated or has disabled them.
    pub mirror: Option<SourceStatus>,
    /// What this node stores for other relays.
    pub mirror_host: HostStatus,
}

/// The state of the link to a peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStatus {
    /// Whether the link is open.
    pub is_connected: bool,
    /// Whether the operator has paused the peer.
    pub is_paused: bool,
    /// Whether `admin block` or `peers.blocklist` names the peer.
    pub is_blocked: bool,
    /// The peer's deliveries in the last hour, refused ones included.
    #[serde(default)]
    pub received_count: u64,
    /// Why the link last failed, unless it has been opened since.
    pub last_error: Option<String>,
    /// The time until the next attempt to open the link.
    pub next_retry_ms: Option<u64>,
}

impl LinkStatus {
    pub(crate) fn get_state_name(&self) -> &'static str {
        match self {
            Self { is_blocked: true, .. } => "blocked",
            Self { is_paused: true, .. } => "paused",
            Self { is_connected: true, .. } => "connected",
            Self { last_error: Some(_), .. } => "unreachable",
            _ => "idle",
        }
    }
}

impl dyn Backend {
    /// Queries one partition. Fails if the answer waits for a write that a full disk blocks.
    pub(crate) async fn run_query(
        &self,
        partition_index: usize,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        self.wait_for_commit(self.query_partition(partition_index, query)).await?
    }

    /// Awaits `response`, unless a full disk or a missing mirror blocks it.
    pub(crate) async fn wait_for_commit<T>(
        &self,
        response: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        self.wait_unless_blocked(response, "a requested change may still take effect later").await
    }

    /// Call it before a change, which cannot be withdrawn once it waits in the commit queue.
    pub(crate) async fn check_writable(&self) -> Result<(), ApiError> {
        let Some(probe) = self.write_probe() else { return Ok(()) };
        let result = self.wait_unless_blocked(probe, "nothing was changed").await?;
        result.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))
    }

    async fn wait_unless_blocked<T>(
        &self,
        response: impl Future<Output = T>,
        consequence: &str,
    ) -> Result<T, ApiError> {
        let create_error = |reason: &str| {
            ApiError::new(ErrorCode::Unavailable, format!("{reason}; {consequence}"))
        };
        let mut response = std::pin::pin!(response);
        loop {
            if let Ok(result) = tokio::time::timeout(DISK_CHECK_INTERVAL, &mut response).await {
                return Ok(result);
            }
            let status = self.get_status();
            if let Some(Err(reason)) = status.mirror.map(|mirror| mirror.check_committing()) {
                return Err(create_error(&reason));
            } else if status.available_bytes == 0 {
                return Err(create_error("the relay's disk is full"));
            }
        }
    }

    pub(crate) async fn query_account(
        &self,
        account: AccountId,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        self.run_query(get_partition_index(account, self.partition_count()), query).await
    }

    pub(crate) async fn query_all_partitions(
        &self,
        query: AdminQuery,
    ) -> Result<Vec<AdminResponse>, ApiError> {
        try_join_all((0..self.partition_count()).map(|index| self.run_query(index, query.clone())))
            .await
    }
}

const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(2);
