//! Performs the I/O that [`decide_startup`] requests.

mod confirmation;
mod decision;
#[cfg(test)]
mod growth_model;
#[cfg(test)]
mod rollback_model;

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use vireo_transport::DialError;

pub(crate) use self::confirmation::{Confirmations, measure_time_without_start, refresh_record};
use self::confirmation::{request_confirmation, request_early_confirmations};
pub(crate) use self::decision::select_reported_log_id;
use self::decision::{Disk, MemberReport, Phase, RetryReason, decide_startup};
use crate::bootstrap::{
    create_directory_error, create_group, has_data, load_node_state, read_request, remove_request,
};
use crate::network::{LeaderRequest, Report};
use crate::node::Node;
use crate::peers::MembersFile;
use crate::running::RunningNode;
use crate::status::list_members;
use crate::types::{LogId, Vote};
use crate::{Bootstrap, ReplicationError, Role};

pub(crate) type Progress = decision::Progress<Vote, LogId>;
pub(crate) type RecoveryBound = decision::RecoveryBound<String, Progress>;
type Answer = decision::Answer<String, Progress>;
type Decision = decision::Decision<String, Progress>;
type Inputs = decision::Inputs<String, Progress>;

/// Performs the steps that precede listening. Returns a bound if they complete the start-up.
pub(crate) async fn open_data_directory(
    node: &Node,
) -> Result<Option<RecoveryBound>, ReplicationError> {
    Ok(run_round(node, &mut Phase::Opening).await?.ok())
}

/// Performs the remaining steps, while the node answers the others.
pub(crate) async fn wait_for_recovery_bound(
    node: &Node,
) -> Result<RecoveryBound, ReplicationError> {
    request_early_confirmations(node).await?;
    let mut phase = Phase::Listening;
    retry_until_success(async || match run_round(node, &mut phase).await {
        Ok(result) => result.map(Ok),
        Err(error) => Ok(Err(error)),
    })
    .await
}

/// Runs one more round on a started node. The error says what is missing.
pub(crate) async fn collect_recovery_bound(node: &Node) -> Result<RecoveryBound, String> {
    run_round(node, &mut Phase::CallersKnown).await.map_err(|error| error.to_string())?
}

/// Checks that a running single node may create a group.
pub(crate) async fn check_conversion(node: &Node) -> Result<(), ReplicationError> {
    let inputs = read_inputs(node, Some(Bootstrap::NewGroup), Disk::Unreplicated, Phase::Opening)?;
    if let (Decision::WithdrawRequest { member }, _) = run_queries(node, inputs).await {
        let reason = format!("peer {member:?} already belongs to a replication group");
        return Err(ReplicationError::Refused(reason));
    }
    Ok(())
}

/// Performs decisions until the node can start or has to wait. The inner error says for what.
async fn run_round(
    node: &Node,
    phase: &mut Phase,
) -> Result<Result<RecoveryBound, String>, ReplicationError> {
    let directory = &node.data_directory;
    loop {
        let request = read_request(directory)?;
        let inputs = read_inputs(node, request, open_disk(node, request)?, *phase)?;
        let (decision, errors) = run_queries(node, inputs).await;
        match decision {
            Decision::Listen => return Ok(Err("the node does not listen yet".to_owned())),
            Decision::AwaitCallers => {
                tokio::time::sleep(node.connector.timeout).await;
                *phase = Phase::CallersKnown;
            }
            Decision::WithdrawRequest { .. } => remove_request(directory)?,
            Decision::Retry(reason) => return Ok(Err(describe_retry(node, reason, errors))),
            Decision::RefuseUnreplicatedData => {
                let problem = "holds the data of an unreplicated node, which joining a group would \
                               overwrite. To keep the data, start the node without [replication], add \
                               that section, and run `vireo admin replication enable`. Only if it is \
                               an old copy of a running group, erase the directory except mirror/";
                return Err(create_directory_error(directory, problem));
            }
            Decision::CreateGroup => return create_group(node).await.map(Ok),
            Decision::Start(bound) => return Ok(Ok(bound)),
            Decision::Query(_) | Decision::AwaitAnswer => {
                unreachable!("run_queries performs these")
            }
        }
    }
}

/// Returns the first decision that is not about a query, and the errors of the queries.
async fn run_queries(node: &Node, mut inputs: Inputs) -> (Decision, BTreeMap<String, io::Error>) {
    let (mut queries, mut errors) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        match decide_startup(&inputs) {
            Decision::Query(addresses) => {
                for address in addresses {
                    inputs.answers.insert(address.clone(), Answer::Pending);
                    queries.push(async move { (query_node(node, &address).await, address) });
                }
            }
            Decision::AwaitAnswer => {
                let (result, address) = queries.next().await.expect("a pending answer has a query");
                let answer = result.unwrap_or_else(|error| {
                    errors.insert(address.clone(), error);
                    Answer::Failed
                });
                inputs.answers.insert(address, answer);
            }
            decision => return (decision, errors),
        }
    }
}

async fn query_node(node: &Node, address: &str) -> io::Result<Answer> {
    request_confirmation(node, address).await?;
    let Some(report) = node.connector.fetch_report(address).await? else {
        return Ok(Answer::NoGroup);
    };
    let group_id = report.key.group_id;
    let request_barrier =
        || node.connector.send_leader_request(address, group_id, LeaderRequest::Barrier);
    // A barrier from another group would be ignored. Only the second barrier of a term is certain
    // to be recognized as one in the voters' logs.
    if report.is_leader
        && node.storage.get().is_none_or(|storage| storage.key.group_id == group_id)
        && let Ok(first) = request_barrier().await
        && let Ok(progress) = request_barrier().await
        && first.vote == progress.vote
    {
        return Ok(Answer::Barrier { group_id, progress });
    }
    Ok(Answer::Report(summarize_report(report)))
}

/// Opens the log of a member, unless a forced bootstrap is going to replace it.
fn open_disk(
    node: &Node,
    request: Option<Bootstrap>,
) -> Result<Disk<String, Progress>, ReplicationError> {
    if request != Some(Bootstrap::Forced)
        && node.storage.get().is_none()
        && let Some(state) = load_node_state(node, request)?
    {
        node.open_storage(state)?;
    }
    Ok(match node.create_report() {
        Some(report) => Disk::Member(summarize_report(report)),
        None if has_data(node) => Disk::Unreplicated,
        None => Disk::Empty,
    })
}

fn read_inputs(
    node: &Node,
    request: Option<Bootstrap>,
    disk: Disk<String, Progress>,
    phase: Phase,
) -> Result<Inputs, ReplicationError> {
    Ok(Inputs {
        own_address: node.config.address.clone(),
        request,
        disk,
        phase,
        peers: node.config.read_peers()?,
        recorded_voters: MembersFile::read_from(&node.config.members_file)?.voters,
        callers: node.callers.list_addresses(),
        restart_record: node.get_restart_record().map(|(_, progress)| progress),
        confirmations: node.confirmations.addresses.lock().clone(),
        answers: BTreeMap::new(),
    })
}

fn summarize_report(report: Report) -> MemberReport<String, Progress> {
    let members = list_members(&report.membership).into_iter();
    let voters = members.filter(|member| member.role == Role::Voter).map(|member| member.address);
    MemberReport {
        group_id: report.key.group_id,
        progress: report.progress,
        voters: voters.collect(),
    }
}

fn describe_retry(
    node: &Node,
    reason: RetryReason<String>,
    errors: BTreeMap<String, io::Error>,
) -> String {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    // A failed dial has another kind, so these follow a complete handshake.
    let is_key_refused = node.connector.has_member_key_file
        && errors
            .values()
            .any(|error| matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof));
    let mut causes = errors.values().filter_map(|error| error.get_ref()?.downcast_ref());
    let has_other_key = causes.any(|cause| matches!(cause, DialError::UnexpectedKey { .. }));
    let errors = BTreeMap::from_iter(
        errors.into_iter().map(|(address, error)| (address, error.to_string())),
    );
    match reason {
        _ if has_other_key => format!(
            "a running node has another key than this one; give all nodes of the group the same \
             `key_file`, or correct that node's address in replication.peers; errors: {errors:?}"
        ),
        _ if is_key_refused => format!(
            "a running node closes the connection, so it probably refuses this node's member key; \
             copy the current `.members.key` file from that node, and restart this one; errors: {errors:?}"
        ),
        RetryReason::NoMajority => format!(
            "a new group starts once a majority of the voters in replication.members_file, or else \
             in replication.peers, is running; errors: {errors:?}"
        ),
        RetryReason::NoLeader => format!(
            "the data directory is empty, and no node of replication.peers has a leader; start \
             the nodes that have the data. A single relay becomes a group with `vireo admin \
             replication enable` on its first node; errors: {errors:?}"
        ),
        RetryReason::MissingVoters(addresses) => {
            let get_error =
                |address| (address, errors.get(address).map_or(OTHER_GROUP, String::as_str));
            let errors = BTreeMap::from_iter(addresses.iter().map(get_error));
            format!(
                "the group has no leader, so every voter must answer; start the missing nodes, \
                 delete removed ones from replication.peers, or force a bootstrap if they are \
                 permanently lost; errors: {errors:?}"
            )
        }
    }
}

/// Enables elections once the log has reached the recovery bound.
pub(crate) async fn enable_elections(
    node: &Node,
    running: &RunningNode,
) -> Result<(), ReplicationError> {
    // The bound may be an uncommitted entry that its only holder has since lost in a crash.
    let refresh_bound = async {
        while !running.has_reached_bound() {
            tokio::time::sleep(node.connector.timeout).await;
            if let Ok(bound) = collect_recovery_bound(node).await {
                *running.recovery_bound.lock() = bound.progress;
            }
        }
    };
    tokio::select! {
        result = running.wait_until(|_| running.has_reached_bound()) => result?,
        () = refresh_bound => {}
    }
    running.raft.runtime_config().elect(true);
    let report = node.create_report();
    if report.is_some_and(|report| report.membership.voter_ids().eq([running.key.node_id])) {
        running.raft.trigger().elect(false).await.map_err(ReplicationError::from_failure)?;
    }
    Ok(())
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

const OTHER_GROUP: &str = "the node belongs to another group; erase all but mirror/ in the \
                           data directory of each \
                           node that predates the last bootstrap";
const RETRY_DELAY: Duration = Duration::from_millis(100);
const FIRST_LOG_DELAY: Duration = Duration::from_secs(3);
const LOG_INTERVAL: Duration = Duration::from_secs(30);
