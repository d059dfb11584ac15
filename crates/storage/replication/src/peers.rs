//! What a starting node knows about the other nodes, independently of its data directory.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::path::Path;

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vireo_storage::{StoreError, read_checked_file, write_checked_file};

use crate::membership::MAX_MEMBER_COUNT;
use crate::node::Node;
use crate::{ReplicationConfig, ReplicationError, Role};

/// The content of [`ReplicationConfig::members_file`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MembersFile {
    /// The address of each voter when this node was last ready.
    pub voters: BTreeSet<String>,
    /// The entries of `replication.peers` that were voters earlier.
    former_voters: BTreeSet<String>,
}

impl MembersFile {
    pub fn read_from(path: &Path) -> Result<Self, ReplicationError> {
        Ok(read_checked_file(path).map_err(create_file_error)?.unwrap_or_default())
    }

    pub async fn write_to(&self, path: &Path) -> Result<(), ReplicationError> {
        let (content, path) = (self.clone(), path.to_owned());
        let result = tokio::task::spawn_blocking(move || write_checked_file(&path, &content)).await;
        result.map_err(ReplicationError::from_failure)?.map_err(create_file_error)
    }
}

impl ReplicationConfig {
    /// Returns `peers` and `address`, with the membership changes that `members_file` records.
    pub fn read_peers(&self) -> Result<BTreeSet<String>, ReplicationError> {
        let MembersFile { voters, former_voters } = MembersFile::read_from(&self.members_file)?;
        let configured = self.peers.iter().filter(|&address| !former_voters.contains(address));
        Ok(configured.chain([&self.address]).cloned().chain(voters).collect())
    }
}

/// Keeps the members file current. A node that is not ready may have an outdated membership.
pub(crate) async fn record_voters(node: &Node) -> Result<Infallible, ReplicationError> {
    let ReplicationConfig { members_file, peers, .. } = &node.config;
    let mut recorded = MembersFile::read_from(members_file)?;
    let mut statuses = node.signals.status.subscribe();
    loop {
        let status = statuses.borrow_and_update().clone();
        let voters = status.members.into_iter().filter(|member| member.role == Role::Voter);
        let voters = BTreeSet::from_iter(voters.map(|member| member.address));
        if status.is_ready && voters != recorded.voters {
            let mut former_voters = &(&recorded.voters | &recorded.former_voters) - &voters;
            former_voters.retain(|address| peers.contains(address));
            recorded = MembersFile { voters, former_voters };
            recorded.write_to(members_file).await?;
        }
        statuses.changed().await.map_err(ReplicationError::from_failure)?;
    }
}

/// Makes a read replica that leads, as it does after a forced bootstrap, a caller of its `peers`.
/// They record only voters, so an erased one could not find it otherwise.
pub(crate) async fn announce_read_replica(node: &Node) -> Infallible {
    if node.config.role != Role::ReadReplica {
        return std::future::pending().await;
    }
    loop {
        join_all(node.config.peers.iter().map(|address| node.connector.fetch_report(address)))
            .await;
        tokio::time::sleep(node.connector.timeout).await;
    }
}

/// The `replication.address` of the nodes that last connected to this process.
#[derive(Default)]
pub(crate) struct Callers(Mutex<VecDeque<String>>);

impl Callers {
    pub fn record_address(&self, address: String) {
        let mut addresses = self.0.lock();
        addresses.retain(|other| *other != address);
        addresses.push_front(address);
        addresses.truncate(MAX_MEMBER_COUNT);
    }

    pub fn list_addresses(&self) -> BTreeSet<String> {
        self.0.lock().iter().cloned().collect()
    }
}

fn create_file_error(error: StoreError) -> ReplicationError {
    ReplicationError::Config(format!("replication.members_file: {error}"))
}
