//! Collects the floor of [`crate::startup_rule`] from the other nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::network::{LeaderRequest, Report};
use crate::node::Node;
use crate::running::RunningNode;
use crate::status::list_members;
use crate::types::{GroupId, LogId, Vote};
use crate::{ReplicationError, Role};

pub(crate) type Progress = crate::startup_rule::Progress<Vote, LogId>;

/// The result of one round of requests to the other nodes.
pub(crate) struct Floor {
    pub group_id: GroupId,
    pub progress: Progress,
    /// The node that committed `progress`; `None` if it is merged from reports.
    pub leader_address: Option<String>,
}

/// Repeats `attempt` until it succeeds, and periodically logs why it does not.
pub(crate) async fn retry_until_success<T>(
    mut attempt: impl AsyncFnMut() -> Result<T, String>,
) -> T {
    let mut log_time = Instant::now() + FIRST_LOG_DELAY;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(reason) if Instant::now() >= log_time => {
                tracing::warn!(reason, "this node is not ready");
                log_time = Instant::now() + LOG_INTERVAL;
            }
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Queries the peers, the callers and every voter that a report names. The error says what is
/// missing.
pub(crate) async fn collect_floor(node: &Node) -> Result<Floor, String> {
    let own_report = node.create_report();
    let group_id = own_report.as_ref().map(|report| report.key.group_id);
    let peers = node.config.read_peers().map_err(|error| error.to_string())?;
    let mut addresses = Vec::from_iter(&peers | &node.callers.list_addresses());
    addresses.extend(own_report.iter().flat_map(list_voter_addresses));
    let mut queried = BTreeSet::from([node.config.address.clone()]);
    let mut reports = Vec::from_iter(own_report);
    let mut errors = BTreeMap::new();
    let mut queries = FuturesUnordered::new();
    loop {
        for address in addresses.drain(..).filter(|address| queried.insert(address.clone())) {
            queries.push(async move { (query_node(node, &address, group_id).await, address) });
        }
        match queries.next().await {
            Some((Ok(Answer::Floor(floor)), _)) => return Ok(floor),
            Some((Ok(Answer::Report(report)), _)) => {
                addresses.extend(report.iter().flat_map(list_voter_addresses));
                reports.extend(report);
            }
            Some((Err(error), address)) => _ = errors.insert(address, error),
            None => break,
        }
    }

    let newest = reports.iter().max_by_key(|report| report.progress.last_log_id);
    let mut required = newest.map(list_voter_addresses).unwrap_or_default();
    let (Some(group_id), Some(newest), false) = (group_id, newest, required.is_empty()) else {
        return Err(format!(
            "the data directory is empty, and no node of replication.peers has a leader; a new \
             group needs an explicit bootstrap on one node; errors: {errors:?}"
        ));
    };
    if required.len() == 1 {
        // A disk from before the group grew names no other voter.
        required.extend(peers);
    }
    errors.retain(|address, _| required.contains(address));
    if !errors.is_empty() {
        return Err(format!(
            "the group has no leader, so every voter must answer; start the missing nodes, delete \
             removed ones from replication.peers, or force a bootstrap if they are permanently \
             lost; errors: {errors:?}"
        ));
    }
    let progress =
        reports.iter().fold(newest.progress, |floor, report| floor.merge_with(report.progress));
    Ok(Floor { group_id, progress, leader_address: None })
}

/// Enables elections once the log has reached the floor.
pub(crate) async fn enable_elections(
    node: &Node,
    running: &RunningNode,
) -> Result<(), ReplicationError> {
    let is_caught_up = || running.floor.lock().allows_candidate(running.log.get_last_log_id());
    // The floor may be an uncommitted entry that its only holder has since lost in a crash.
    let refresh_floor = async {
        while !is_caught_up() {
            tokio::time::sleep(node.connector.timeout).await;
            if let Ok(floor) = collect_floor(node).await {
                *running.floor.lock() = floor.progress;
            }
        }
    };
    tokio::select! {
        result = running.wait_until(|_| is_caught_up()) => result?,
        () = refresh_floor => {}
    }
    running.raft.runtime_config().elect(true);
    let report = node.create_report();
    if report.is_some_and(|report| report.membership.voter_ids().eq([running.key.node_id])) {
        running.raft.trigger().elect(false).await.map_err(ReplicationError::from_failure)?;
    }
    Ok(())
}

enum Answer {
    Floor(Floor),
    Report(Option<Report>),
}

async fn query_node(
    node: &Node,
    address: &str,
    group_id: Option<GroupId>,
) -> Result<Answer, String> {
    let report = node.connector.fetch_report(address).await.map_err(|error| error.to_string())?;
    if let Some(Report { key, is_leader, .. }) = report {
        if group_id.is_some_and(|group_id| group_id != key.group_id) {
            return Err(
                "the node belongs to another group; erase the data directory of each node \
                 that predates the last bootstrap"
                    .to_owned(),
            );
        }
        let barrier =
            node.connector.send_leader_request(address, key.group_id, LeaderRequest::Barrier);
        if is_leader && let Ok(progress) = barrier.await {
            let leader_address = Some(address.to_owned());
            return Ok(Answer::Floor(Floor { group_id: key.group_id, progress, leader_address }));
        }
    }
    Ok(Answer::Report(report))
}

fn list_voter_addresses(report: &Report) -> Vec<String> {
    let members = list_members(&report.membership).into_iter();
    members.filter(|member| member.role == Role::Voter).map(|member| member.address).collect()
}

const RETRY_DELAY: Duration = Duration::from_millis(100);
const FIRST_LOG_DELAY: Duration = Duration::from_secs(3);
const LOG_INTERVAL: Duration = Duration::from_secs(30);
