//! Creates a group from one node's data, and reads which group a data directory belongs to.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use vireo_storage::{
    DirectoryLock, StoreError, create_directory, read_checked_file, remove_durably,
    write_checked_file,
};

use crate::ReplicationError;
use crate::log::{NodeState, RaftLog};
use crate::node::Node;
use crate::startup::RecoveryBound;
use crate::state_machine::{CheckpointMetadata, StateMachine};
use crate::types::{Addresses, Entry, LogId, Membership, NodeId, NodeKey, Vote};

/// How a node becomes the only voter of a new group, which other nodes then join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bootstrap {
    /// From an empty or single-node data directory. It is skipped if a peer already has a group.
    /// An empty node waits until a majority of `replication.peers`, itself included, is running.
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
    create_directory(data_directory)?;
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

/// Returns whether the data of a single node has a bootstrap request, so that its log is needed.
pub(crate) fn is_conversion_requested(directory: &Path) -> Result<bool, StoreError> {
    Ok(has_single_node_log(directory)
        && read_request(directory)?.is_some()
        && NodeState::read_from(directory)?.is_none())
}

pub(crate) fn has_data(node: &Node) -> bool {
    has_single_node_log(&node.data_directory) || node.database.last_checkpoint().index > 0
}

/// Makes the node the only voter of a new group, which has nothing to catch up with.
pub(crate) async fn create_group(node: &Node) -> Result<RecoveryBound, ReplicationError> {
    let directory = &node.data_directory;
    // `Replica` has replayed the single-node log into a checkpoint.
    remove_durably(&directory.join(SINGLE_NODE_LOG_NAME))?;
    let result = write_first_checkpoint(node, NodeState::read_from(directory)?).await;
    let key = result.map_err(ReplicationError::from_failure)?;
    let state = NodeState::create_in(directory, key, &node.config.address)?;
    remove_durably(&node.config.members_file)?;
    remove_request(directory)?;
    node.open_storage(state)?;
    let progress = node.create_report().expect("the storage is open").progress;
    Ok(RecoveryBound { group_id: key.group_id, progress, leader_address: None })
}

/// Returns the node's state, or `None` if it is no member of a group.
pub(crate) fn load_node_state(
    node: &Node,
    request: Option<Bootstrap>,
) -> Result<Option<NodeState>, ReplicationError> {
    let (directory, address) = (&node.data_directory, &node.config.address);
    if let Some(state) = NodeState::read_from(directory)? {
        if state.address != *address {
            let problem = format!(
                "belongs to the node at {:?}, but replication.address is {address:?}; restore the \
                 address. Only if the other voters have a quorum, erase the directory except mirror/ \
                 to join as a new node. A group's only voter keeps its data with a forced bootstrap",
                state.address
            );
            return Err(create_directory_error(directory, &problem));
        }
        return Ok(Some(state));
    }
    let checkpoint = node.database.last_checkpoint();
    match CheckpointMetadata::from_position(&checkpoint).map_err(ReplicationError::from_failure)? {
        // A backup holds committed state, but is not the node that it was taken from.
        Some(CheckpointMetadata { group_id, .. })
            if request.is_none() && !has_single_node_log(directory) =>
        {
            let key = NodeKey { group_id, node_id: generate_node_id() };
            Ok(Some(NodeState::create_in(directory, key, address)?))
        }
        _ => Ok(None),
    }
}

/// Writes a checkpoint whose membership has this node as the only voter of a new group.
async fn write_first_checkpoint(
    node: &Node,
    previous_state: Option<NodeState>,
) -> io::Result<NodeKey> {
    let key = NodeKey { group_id: rand::random(), node_id: generate_node_id() };
    let state_machine = StateMachine::new(node.database.clone(), key.group_id)?;
    if let Some(state) = previous_state {
        // Any entry of the log may have been committed, so all are kept.
        let applied = state_machine.get_applied().last_log_id;
        let mut log =
            RaftLog::open(&node.data_directory, state, applied).map_err(io::Error::other)?;
        for index in applied.next_index()..log.get_last_log_id().next_index() {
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

/// Returns the bootstrap that the next start of the node in `data_directory` performs.
pub fn read_request(data_directory: &Path) -> Result<Option<Bootstrap>, StoreError> {
    read_checked_file(&data_directory.join(REQUEST_FILE_NAME))
}

pub(crate) fn remove_request(data_directory: &Path) -> Result<(), StoreError> {
    remove_durably(&data_directory.join(REQUEST_FILE_NAME))
}

fn has_single_node_log(data_directory: &Path) -> bool {
    data_directory.join(SINGLE_NODE_LOG_NAME).exists()
}

pub(crate) fn create_directory_error(data_directory: &Path, problem: &str) -> ReplicationError {
    ReplicationError::Config(format!("data directory {} {problem}", data_directory.display()))
}

const REQUEST_FILE_NAME: &str = "bootstrap";
/// The log directory of [`vireo_storage::Store`].
const SINGLE_NODE_LOG_NAME: &str = "log";
