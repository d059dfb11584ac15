//! Creates a group from one node's data, and decides which group a data directory belongs to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use futures_util::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use vireo_storage::{DirectoryLock, StoreError, read_checked_file, write_checked_file};

use crate::log::{NodeState, RaftLog};
use crate::network::Connector;
use crate::node::Node;
use crate::state_machine::{CheckpointMetadata, StateMachine};
use crate::types::{Addresses, Entry, GroupId, LogId, Membership, NodeId, NodeKey, Vote};
use crate::{ReplicaOptions, ReplicationConfig, ReplicationError};

/// How a node becomes the only voter of a new group, which other nodes then join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bootstrap {
    /// From an empty or single-node data directory. It is skipped if a peer already has a group.
    NewGroup,
    /// From a survivor or a backup of a group whose quorum is permanently lost. Commits that this
    /// node never received are lost, and every other node must be erased before it can join.
    Forced,
}

/// Requests that the next start of the node in `data_directory` performs `bootstrap`.
///
/// The request is a file in the data directory, so an erased node never bootstraps again.
pub fn request_bootstrap(
    data_directory: &Path,
    bootstrap: Bootstrap,
) -> Result<(), ReplicationError> {
    let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(data_directory);
    result.map_err(StoreError::from_io("create", data_directory))?;
    let _lock = DirectoryLock::acquire(data_directory)?;
    if bootstrap == Bootstrap::NewGroup && NodeState::read_from(data_directory)?.is_some() {
        return Err(create_directory_error(
            data_directory,
            "already belongs to a replication group",
        ));
    }
    Ok(write_request(data_directory, bootstrap)?)
}

pub(crate) fn write_request(data_directory: &Path, bootstrap: Bootstrap) -> Result<(), StoreError> {
    write_checked_file(&data_directory.join(REQUEST_FILE_NAME), &bootstrap)
}

/// Returns whether this start converts a directory that has no Raft log. Withdraws a
/// [`Bootstrap::NewGroup`] request if the group exists, as after a restore of the initial disk.
pub(crate) async fn confirm_conversion(
    options: &ReplicaOptions,
    config: &ReplicationConfig,
) -> Result<bool, ReplicationError> {
    let request_path = options.data_directory.join(REQUEST_FILE_NAME);
    let Some(request) = read_checked_file::<Bootstrap>(&request_path)? else { return Ok(false) };
    let is_member = NodeState::read_from(&options.data_directory)?.is_some();
    if request == Bootstrap::NewGroup
        && (is_member || find_peer_with_group(options, config).await.is_some())
    {
        remove_durably(&request_path)?;
        return Ok(false);
    }
    Ok(!is_member)
}

pub(crate) async fn find_peer_with_group(
    options: &ReplicaOptions,
    config: &ReplicationConfig,
) -> Option<String> {
    let connector = Connector::new(options, config);
    let peers = config.peers.iter().filter(|&address| *address != config.address);
    let reports = join_all(peers.clone().map(|address| connector.fetch_report(address))).await;
    let (address, _) = peers.zip(reports).find(|(_, report)| matches!(report, Ok(Some(_))))?;
    Some(address.clone())
}

/// Returns the id of the new group, or `None` if no bootstrap was requested.
pub(crate) async fn run_requested_bootstrap(
    node: &Node,
) -> Result<Option<GroupId>, ReplicationError> {
    let directory = &node.data_directory;
    let request_path = directory.join(REQUEST_FILE_NAME);
    if read_checked_file::<Bootstrap>(&request_path)?.is_none() {
        return Ok(None);
    }
    // `Replica` has replayed the single-node log into a checkpoint.
    remove_durably(&directory.join(SINGLE_NODE_LOG_NAME))?;
    let previous_state = NodeState::read_from(directory)?;
    let key = create_group(node, previous_state).await.map_err(ReplicationError::from_failure)?;
    NodeState::create_in(directory, key, &node.config.address)?;
    remove_durably(&request_path)?;
    Ok(Some(key.group_id))
}

/// Returns the node's state, or `None` if the data directory is empty.
pub(crate) fn load_node_state(node: &Node) -> Result<Option<NodeState>, ReplicationError> {
    let (directory, address) = (&node.data_directory, &node.config.address);
    if let Some(state) = NodeState::read_from(directory)? {
        if state.address != *address {
            let problem = format!(
                "belongs to the node at {:?}, but replication.address is {address:?}; restore the \
                 address, or erase the directory to join as a new node",
                state.address
            );
            return Err(create_directory_error(directory, &problem));
        }
        return Ok(Some(state));
    }
    let checkpoint = node.database.last_checkpoint();
    let has_single_node_log = directory.join(SINGLE_NODE_LOG_NAME).exists();
    match CheckpointMetadata::from_position(&checkpoint).map_err(ReplicationError::from_failure)? {
        // A backup holds committed state, but is not the node that it was taken from.
        Some(CheckpointMetadata { group_id, .. }) if !has_single_node_log => {
            let key = NodeKey { group_id, node_id: generate_node_id() };
            Ok(Some(NodeState::create_in(directory, key, address)?))
        }
        None if !has_single_node_log && checkpoint.index == 0 => Ok(None),
        _ => Err(create_directory_error(
            directory,
            "holds the data of an unreplicated node, which joining a group would overwrite; \
             bootstrap the group from this node, or erase the directory",
        )),
    }
}

/// Writes a checkpoint whose membership has this node as the only voter of a new group.
async fn create_group(node: &Node, previous_state: Option<NodeState>) -> io::Result<NodeKey> {
    let key = NodeKey { group_id: rand::random(), node_id: generate_node_id() };
    let state_machine = StateMachine::new(node.database.clone(), key.group_id)?;
    if let Some(state) = previous_state {
        // Any entry of the log may have been committed, so all are kept.
        let mut log = RaftLog::open(&node.data_directory, state).map_err(io::Error::other)?;
        let first_index = state_machine.get_applied().last_log_id.next_index();
        for index in first_index..log.get_last_log_id().next_index() {
            state_machine.apply_entries(log.try_get_log_entries(index..=index).await?).await?;
        }
    }
    let addresses = Addresses {
        replication: node.config.address.clone(),
        services: node.service_addresses.clone(),
    };
    let voters = vec![BTreeSet::from([key.node_id])];
    let membership = Membership::new(voters, BTreeMap::from([(key.node_id, addresses)]));
    let payload = EntryPayload::Membership(membership.map_err(io::Error::other)?);
    let last_log_id = state_machine.get_applied().last_log_id;
    let term = last_log_id.map_or(0, |log_id| log_id.leader_id.term) + 1;
    let index = last_log_id.next_index().max(node.database.last_checkpoint().index + 1);
    let log_id = LogId::new(Vote::new(term, key.node_id).leader_id, index);
    state_machine.apply_entries(vec![Entry { log_id, payload }]).await?;
    node.database.write_checkpoint().map_err(io::Error::other)?;
    tracing::info!(key.group_id, "created a replication group");
    Ok(key)
}

/// Returns a random id of 53 bits, which every JSON reader represents exactly.
pub(crate) fn generate_node_id() -> NodeId {
    rand::random_range(1..1 << 53)
}

/// Removes the file or directory at `path`, if it exists.
pub(crate) fn remove_durably(path: &Path) -> Result<(), StoreError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result
            .and_then(|()| fs::File::open(path.with_file_name("."))?.sync_all())
            .map_err(StoreError::from_io("remove", path)),
    }
}

pub(crate) fn create_directory_error(data_directory: &Path, problem: &str) -> ReplicationError {
    ReplicationError::Config(format!("data directory {} {problem}", data_directory.display()))
}

const REQUEST_FILE_NAME: &str = "bootstrap";
/// The log directory of [`vireo_storage::Store`].
const SINGLE_NODE_LOG_NAME: &str = "log";
