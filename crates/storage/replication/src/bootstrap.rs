//! Creates a group from one node's data, and decides which group a data directory belongs to.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use futures_util::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use serde::{Deserialize, Serialize};
use vireo_storage::{
    DirectoryLock, StoreError, create_directory, read_checked_file, remove_durably,
    write_checked_file,
};

use crate::log::{NodeState, RaftLog};
use crate::network::{Connector, Report};
use crate::node::Node;
use crate::peers::MembersFile;
use crate::startup::retry_until_success;
use crate::state_machine::{CheckpointMetadata, StateMachine};
use crate::types::{Addresses, Entry, GroupId, LogId, Membership, NodeId, NodeKey, Vote};
use crate::{ReplicaOptions, ReplicationConfig, ReplicationError};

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

/// Returns whether this start converts the data of a single node. Withdraws a
/// [`Bootstrap::NewGroup`] request if the group exists.
pub(crate) async fn confirm_conversion(
    options: &ReplicaOptions,
    config: &ReplicationConfig,
) -> Result<bool, ReplicationError> {
    let directory = &options.data_directory;
    let Some(request) = read_request(directory)? else { return Ok(false) };
    let is_member = NodeState::read_from(directory)?.is_some();
    let is_conversion = !is_member && has_single_node_log(directory);
    if request == Bootstrap::NewGroup
        && (is_member || is_conversion && find_peer_with_group(options, config).await.is_some())
    {
        remove_request(directory)?;
        return Ok(false);
    }
    Ok(is_conversion)
}

pub(crate) async fn find_peer_with_group(
    options: &ReplicaOptions,
    config: &ReplicationConfig,
) -> Option<String> {
    let peers = config.peers.iter().cloned().collect();
    let reports = fetch_reports(&Connector::new(options, config), config, peers).await;
    reports.into_iter().find_map(|(address, report)| report.ok()?.map(|_| address))
}

/// Returns whether the data directory holds only a [`Bootstrap::NewGroup`] request. It may be a
/// restored copy from before the group's first start.
pub(crate) fn is_initial_disk(node: &Node) -> Result<bool, StoreError> {
    Ok(read_request(&node.data_directory)? == Some(Bootstrap::NewGroup)
        && !has_single_node_log(&node.data_directory)
        && node.database.last_checkpoint().index == 0)
}

/// Waits until a majority of the voters has no group, or withdraws the request if one has. Any
/// majority includes a node with a current disk.
pub(crate) async fn confirm_initial_request(node: &Node) -> Result<(), ReplicationError> {
    let peers = node.config.read_peers()?;
    // A configured peer that never joined knows nothing about the group.
    let recorded_voters = MembersFile::read_from(&node.config.members_file)?.voters;
    let voters = if recorded_voters.len() > 1 { &recorded_voters } else { &peers };
    let detect_group = async || {
        let addresses = &peers | &node.callers.list_addresses();
        let reports = fetch_reports(&node.connector, &node.config, addresses).await;
        if reports.values().any(|report| matches!(report, Ok(Some(_)))) {
            return Ok(true);
        }
        let get_error =
            |address| Some((address, reports.get(address)?.as_ref().err()?.to_string()));
        let errors: BTreeMap<_, _> = voters.iter().filter_map(get_error).collect();
        if 2 * errors.len() >= voters.len() {
            return Err(format!(
                "a new group starts once a majority of the voters in replication.members_file, or \
                 else in replication.peers, is running; errors: {errors:?}"
            ));
        }
        Ok(false)
    };
    if retry_until_success(detect_group).await {
        remove_request(&node.data_directory)?;
    }
    Ok(())
}

/// Returns the id of the new group, or `None` if no bootstrap was requested.
pub(crate) async fn run_requested_bootstrap(
    node: &Node,
) -> Result<Option<GroupId>, ReplicationError> {
    let directory = &node.data_directory;
    if read_request(directory)?.is_none() {
        return Ok(None);
    }
    // `Replica` has replayed the single-node log into a checkpoint.
    remove_durably(&directory.join(SINGLE_NODE_LOG_NAME))?;
    let previous_state = NodeState::read_from(directory)?;
    let key = create_group(node, previous_state).await.map_err(ReplicationError::from_failure)?;
    NodeState::create_in(directory, key, &node.config.address)?;
    remove_durably(&node.config.members_file)?;
    remove_request(directory)?;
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
    let has_single_node_log = has_single_node_log(directory);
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

/// Returns the answer of each of `addresses` other than this node's.
async fn fetch_reports(
    connector: &Connector,
    config: &ReplicationConfig,
    mut addresses: BTreeSet<String>,
) -> BTreeMap<String, io::Result<Option<Report>>> {
    addresses.remove(&config.address);
    let reports = join_all(addresses.iter().map(|address| connector.fetch_report(address))).await;
    addresses.into_iter().zip(reports).collect()
}

fn read_request(data_directory: &Path) -> Result<Option<Bootstrap>, StoreError> {
    read_checked_file(&data_directory.join(REQUEST_FILE_NAME))
}

fn remove_request(data_directory: &Path) -> Result<(), StoreError> {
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
