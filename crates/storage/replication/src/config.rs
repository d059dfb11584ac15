//! The `[replication]` configuration section and the other inputs of a replica.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use vireo_storage::StoreConfig;
use vireo_transport::{Identity, PublicKey};

use crate::ReplicationError;

/// The parameters of [`Replica::open`](crate::Replica::open).
#[derive(Clone)]
pub struct ReplicaOptions {
    /// Holds the database and the log.
    pub data_directory: PathBuf,
    /// The `[storage]` section.
    pub store: StoreConfig,
    /// The `[replication]` section; `None` on a single node.
    pub replication: Option<ReplicationConfig>,
    /// The Ed25519 seed that all nodes of the group share, and present as servers.
    pub seed: [u8; 32],
    /// Their keys as clients. By default that is the key of `seed`, and no other.
    pub member_keys: Option<watch::Receiver<MemberKeys>>,
    /// The local address of outgoing connections.
    pub source_address: Option<IpAddr>,
    /// Published to the other nodes as [`Member::service_addresses`](crate::Member).
    pub service_addresses: Vec<String>,
}

/// The keys with which the nodes of a group connect to each other.
#[derive(Clone)]
pub struct MemberKeys {
    /// This node's.
    pub identity: Identity,
    /// A connection is closed once its key is not one of these.
    pub accepted_keys: Vec<PublicKey>,
}

/// The `[replication]` section. It is the same for a node's first start and all later ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicationConfig {
    /// The socket address on which this node accepts the other nodes.
    pub listen: SocketAddr,
    /// The `host:port` at which the other nodes reach `listen`.
    pub address: String,
    /// The `address` of each voter at this node's first start. This node's own is ignored.
    pub peers: Vec<String>,
    /// Where the node records later changes of the voters. It must outlast the data directory.
    #[serde(default)]
    pub members_file: PathBuf,
    /// The role that this node requests when it starts.
    #[serde(default)]
    pub role: Role,
    /// The minimum election timeout; 300 ms by default. An election starts after about twice as long.
    /// It should be at least five round trips between the voters.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub election_timeout: Option<Duration>,
}

/// Whether a node counts toward the quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Votes, and can become the leader.
    #[default]
    Voter,
    /// Only receives the log. A joining voter has this role until it has caught up.
    ReadReplica,
}

impl ReplicationConfig {
    /// Makes `members_file` absolute. Its default is `config_path` with `.members` appended.
    pub fn resolve_paths(&mut self, config_path: &Path) -> Result<(), String> {
        let config_path = std::path::absolute(config_path).map_err(|error| error.to_string())?;
        self.members_file = match self.members_file.as_os_str().is_empty() {
            true => config_path.with_added_extension("members"),
            false => config_path.with_file_name(&self.members_file),
        };
        Ok(())
    }

    pub(crate) fn election_timeout(&self) -> Duration {
        self.election_timeout.unwrap_or(DEFAULT_ELECTION_TIMEOUT)
    }

    /// The other voters elect a leader within this time, so clients should then look for it.
    pub(crate) fn quorum_timeout(&self) -> Duration {
        self.election_timeout() * 3
    }

    pub(crate) fn validate_values(&self) -> Result<(), ReplicationError> {
        let timeout = self.election_timeout();
        if !ELECTION_TIMEOUT_RANGE.contains(&timeout) {
            return Err(ReplicationError::Config(format!(
                "replication.election_timeout is {timeout:?}, expected {ELECTION_TIMEOUT_RANGE:?}"
            )));
        }
        let peers = self.peers.iter().map(|address| ("peers", address));
        for (key, address) in peers.chain([("address", &self.address)]) {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            if matches!(host, "" | "0.0.0.0" | "[::]")
                || host.contains('/')
                || port.parse::<u16>().is_err()
            {
                return Err(ReplicationError::Config(format!(
                    "replication.{key} has {address:?}, expected a reachable \"host:port\""
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn build_raft_config(&self) -> openraft::Config {
        let timeout_ms = self.election_timeout().as_millis() as u64;
        openraft::Config {
            election_timeout_min: timeout_ms,
            election_timeout_max: timeout_ms * 3 / 2,
            heartbeat_interval: timeout_ms / 4,
            enable_pre_vote: Some(true),
            // A leader that can send but not receive must let its followers' leases expire.
            quorum_loss_probe_interval: Some(timeout_ms * 4),
            backoff: Some("25ms 50ms 100ms ...250ms".to_owned()),
            // `startup` enables elections once this node has caught up, which makes reversion safe.
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            // `retention` triggers snapshots and purges.
            snapshot_policy: openraft::SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            ..Default::default()
        }
    }
}

const DEFAULT_ELECTION_TIMEOUT: Duration = Duration::from_millis(300);
const ELECTION_TIMEOUT_RANGE: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(20)..=Duration::from_secs(60);
