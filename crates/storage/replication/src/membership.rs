//! Joins, removals and leadership transfers: the leader's side, and the requesting node's.

use std::collections::{BTreeMap, BTreeSet};

use openraft::ChangeMembers;

use crate::network::LeaderRequest;
use crate::node::Node;
use crate::running::RunningNode;
use crate::startup::{Progress, collect_recovery_bound, retry_until_success};
use crate::status::{get_member, list_members};
use crate::types::{Addresses, LogId, Metrics, NodeId, Vote};
use crate::{Member, ReplicationError, Role};

/// Returns once this node is a member in its configured role, and has applied an entry that was
/// committed after this call.
pub(crate) async fn join_group(node: &Node, running: &RunningNode) -> Result<(), ReplicationError> {
    let member = Member {
        node_id: running.key.node_id,
        address: node.config.address.clone(),
        role: node.config.role,
        service_addresses: node.service_addresses.clone(),
    };
    let send_request = async || {
        // A term proves as much as a join, whose barrier would void a stopping voter's restart record.
        if node.signals.status.borrow().is_leader
            && list_members(&running.get_membership()).contains(&member)
        {
            return Ok(None);
        }
        let result = send_to_leader(node, LeaderRequest::Join(member.clone())).await;
        result.map(|joined| joined.last_log_id).map_err(|error| error.to_string())
    };
    let last_log_id = retry_until_success(send_request).await;
    running.wait_until(|metrics| metrics.last_applied >= last_log_id).await
}

/// Finds the leader and has it handle `request`.
pub(crate) async fn send_to_leader(
    node: &Node,
    request: LeaderRequest,
) -> Result<Progress, ReplicationError> {
    let running = node.get_running()?;
    if running.raft.is_leader() {
        return handle_leader_request(running, request).await;
    }
    let address = collect_recovery_bound(node).await.ok().and_then(|bound| bound.leader_address);
    let address = address.ok_or_else(|| {
        ReplicationError::from_refusal("the replication group has no reachable leader")
    })?;
    let result = node.connector.send_leader_request(&address, running.key.group_id, request).await;
    result.map_err(ReplicationError::from_refusal)
}

pub(crate) async fn handle_leader_request(
    running: &RunningNode,
    request: LeaderRequest,
) -> Result<Progress, ReplicationError> {
    let handle_request = async {
        let barrier = commit_barrier(running).await?;
        match request {
            LeaderRequest::Barrier => Ok(barrier),
            LeaderRequest::Join(member) => {
                add_member(running, member, barrier.last_log_id).await?;
                commit_barrier(running).await
            }
            LeaderRequest::Remove { address } => {
                remove_member(running, &address, barrier.last_log_id).await?;
                Ok(barrier)
            }
            LeaderRequest::TransferLeadership { address } => {
                let members = find_members(running, &address)?;
                let voter = members.iter().find(|member| member.role == Role::Voter);
                let voter = voter.ok_or_else(|| {
                    ReplicationError::Refused(format!("member {address:?} is not a voter"))
                })?;
                transfer_leadership(running, voter.node_id).await?;
                Ok(barrier)
            }
        }
    };
    let timeout = running.request_timeout * 3 / 2;
    tokio::time::timeout(timeout, handle_request).await.map_err(|_| {
        ReplicationError::Refused(format!("the request was not confirmed within {timeout:?}"))
    })?
}

/// Commits and applies an empty entry.
pub(crate) async fn commit_barrier(running: &RunningNode) -> Result<Progress, ReplicationError> {
    let log_id = running.raft.write_blank().await.map_err(ReplicationError::from_refusal)?.log_id;
    let vote = Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id);
    Ok(Progress { vote: Some(vote), last_log_id: Some(log_id) })
}

/// Completes a change that a timeout or the loss of a leader has left in joint consensus.
pub(crate) async fn leave_joint_consensus(running: &RunningNode) -> Result<(), ReplicationError> {
    let _guard = running.membership_lock.lock().await;
    if running.get_membership().get_joint_config().len() > 1 {
        change_membership(running, ChangeMembers::AddVoterIds(BTreeSet::new()), false).await?;
    }
    Ok(())
}

/// If this node leads, transfers leadership to the voter with the longest log.
pub(crate) async fn resign_leadership(running: &RunningNode) -> Result<(), ReplicationError> {
    let metrics = running.get_metrics();
    let successor = running
        .raft
        .voter_ids()
        .filter(|&node_id| {
            node_id != running.key.node_id && running.is_responsive(&metrics, node_id)
        })
        .max_by_key(|&node_id| get_matched_log_id(&metrics, node_id));
    match successor {
        Some(node_id) => transfer_leadership(running, node_id).await,
        None => Ok(()),
    }
}

pub(crate) async fn transfer_leadership(
    running: &RunningNode,
    node_id: NodeId,
) -> Result<(), ReplicationError> {
    if node_id != running.key.node_id {
        wait_for_replication(running, node_id, running.log.get_last_log_id()).await?;
        let result = running.raft.trigger().transfer_leader(node_id).await;
        result.map_err(ReplicationError::from_failure)?;
    }
    running.wait_until(|metrics| metrics.current_leader == Some(node_id)).await
}

/// Adds `member` as a learner. Once it holds `log_id`, gives it its role and removes the members
/// that had its address before.
async fn add_member(
    running: &RunningNode,
    member: Member,
    log_id: Option<LogId>,
) -> Result<(), ReplicationError> {
    let node_id = member.node_id;
    let list_predecessors = |role| {
        let members = find_members(running, &member.address).unwrap_or_default().into_iter();
        let members = members.filter(|other| other.role == role && other.node_id != node_id);
        BTreeSet::from_iter(members.map(|other| other.node_id))
    };

    let guard = running.membership_lock.lock().await;
    let membership = running.get_membership();
    let addresses = Addresses {
        replication: member.address.clone(),
        services: member.service_addresses.clone(),
    };
    if membership.get_node(&node_id) != Some(&addresses) {
        let others = membership.nodes().filter(|(_, other)| other.replication != member.address);
        if others.count() >= MAX_MEMBER_COUNT {
            let reason = format!("the group already has the maximum of {MAX_MEMBER_COUNT} members");
            return Err(ReplicationError::Refused(reason));
        }
        let changes = vec![
            ChangeMembers::RemoveNodes(list_predecessors(Role::ReadReplica)),
            ChangeMembers::SetNodes(BTreeMap::from([(node_id, addresses)])),
        ];
        change_membership(running, ChangeMembers::Batch(changes), true).await?;
    }
    drop(guard);

    wait_for_replication(running, node_id, log_id).await?;

    let _guard = running.membership_lock.lock().await;
    let predecessors = list_predecessors(Role::Voter);
    let membership = running.get_membership();
    if predecessors.is_empty() && get_member(&membership, node_id).as_ref() == Some(&member) {
        return Ok(());
    }
    let mut voter_ids = &BTreeSet::from_iter(membership.voter_ids()) - &predecessors;
    match member.role {
        Role::Voter => voter_ids.insert(node_id),
        Role::ReadReplica => voter_ids.remove(&node_id),
    };
    replace_voters(running, voter_ids, predecessors.is_empty(), log_id).await
}

async fn remove_member(
    running: &RunningNode,
    address: &str,
    barrier: Option<LogId>,
) -> Result<(), ReplicationError> {
    let _guard = running.membership_lock.lock().await;
    for Member { node_id, role, .. } in find_members(running, address)? {
        if role == Role::Voter {
            let voter_ids =
                running.get_membership().voter_ids().filter(|&id| id != node_id).collect();
            replace_voters(running, voter_ids, false, barrier).await?;
        } else {
            change_membership(running, ChangeMembers::RemoveNodes([node_id].into()), false).await?;
        }
    }
    Ok(())
}

/// Refuses a set of voters that could not commit, because such a change cannot be undone.
/// Only a voter that holds the request's `barrier` is known to have run since the request.
async fn replace_voters(
    running: &RunningNode,
    voter_ids: BTreeSet<NodeId>,
    retain_as_learners: bool,
    barrier: Option<LogId>,
) -> Result<(), ReplicationError> {
    let count_responsive = |metrics: &Metrics| {
        voter_ids.iter().filter(|&&node_id| get_matched_log_id(metrics, node_id) >= barrier).count()
    };
    let majority = running.wait_until(|metrics| count_responsive(metrics) > voter_ids.len() / 2);
    // The count below decides, also after a timeout.
    let _ = tokio::time::timeout(running.request_timeout / 2, majority).await;
    let responsive_count = count_responsive(&running.get_metrics());
    if responsive_count <= voter_ids.len() / 2 {
        return Err(ReplicationError::NoQuorum(responsive_count, voter_ids.len()));
    }
    change_membership(running, ChangeMembers::ReplaceAllVoters(voter_ids), retain_as_learners).await
}

async fn change_membership(
    running: &RunningNode,
    change: ChangeMembers<NodeId, Addresses>,
    retain_as_learners: bool,
) -> Result<(), ReplicationError> {
    tracing::info!(?change, "changing the replication group's membership");
    let result = running.raft.change_membership(change, retain_as_learners).await;
    let log_id = result.map_err(ReplicationError::from_refusal)?.log_id;
    running.wait_until(|metrics| *metrics.membership_config.log_id() >= Some(log_id)).await
}

async fn wait_for_replication(
    running: &RunningNode,
    node_id: NodeId,
    log_id: Option<LogId>,
) -> Result<(), ReplicationError> {
    let replicated = running.wait_until(|metrics| get_matched_log_id(metrics, node_id) >= log_id);
    let result = tokio::time::timeout(running.request_timeout / 2, replicated).await;
    result.map_err(|_| {
        ReplicationError::Refused(format!("node {node_id} has not caught up with the leader"))
    })?
}

/// Returns the members at `address`. There are two while an erased node replaces its predecessor.
fn find_members(running: &RunningNode, address: &str) -> Result<Vec<Member>, ReplicationError> {
    let (matching, others): (Vec<_>, Vec<_>) = list_members(&running.get_membership())
        .into_iter()
        .partition(|member| member.address == address);
    if matching.is_empty() {
        let addresses = Vec::from_iter(others.iter().map(|member| &member.address));
        let reason = format!("no member has address {address:?}; the members are {addresses:?}");
        return Err(ReplicationError::Refused(reason));
    }
    Ok(matching)
}

fn get_matched_log_id(metrics: &Metrics, node_id: NodeId) -> Option<LogId> {
    *metrics.replication.as_ref()?.get(&node_id)?
}

/// The leader sends every entry to every member.
pub(crate) const MAX_MEMBER_COUNT: usize = 64;
