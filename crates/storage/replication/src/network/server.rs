//! The answering end of replication connections.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::stream::FuturesOrdered;
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::codec::Framed;
use vireo_reliability::ProgressReporter;
use vireo_transport::{Arrival, FrameCodec, Listener, ServerStream};

use super::message::{Append, RaftRequest, Request, Response};
use super::{MAX_FRAME_BYTES, MAX_UNANSWERED_COUNT, ReceivedSnapshot};
use crate::election::Impairment;
use crate::membership::handle_leader_request;
use crate::node::Node;
use crate::running::RunningNode;
use crate::startup::{Progress, measure_time_without_start};
use crate::state_machine::{Snapshot, SnapshotData};
use crate::types::Metrics;

pub(crate) async fn serve_connections(node: &Arc<Node>, mut listener: Listener) -> Infallible {
    let (mut connections, mut next_warning_time) = (JoinSet::new(), Instant::now());
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let address = accepted.peer_address;
        let (mut keys, key) = (node.connector.member_keys.clone(), accepted.peer_key);
        if !keys.borrow().accepted_keys.contains(&key) {
            if Instant::now() >= next_warning_time {
                tracing::warn!(%address, "refused a replication connection with another key");
                next_warning_time = Instant::now() + WARNING_INTERVAL;
            }
        } else if connections.len() >= MAX_CONNECTION_COUNT {
            tracing::warn!(%address, MAX_CONNECTION_COUNT, "too many replication connections");
        } else {
            let connection = serve_connection(node.clone(), accepted.stream);
            connections.spawn(async move {
                tokio::select! {
                    _ = connection => {}
                    Ok(_) = keys.wait_for(|keys| !keys.accepted_keys.contains(&key)) => {}
                }
            });
        }
    }
}

async fn serve_connection(node: Arc<Node>, stream: ServerStream) -> io::Result<()> {
    let mut connection = Framed::new(stream, FrameCodec::new(MAX_FRAME_BYTES));
    let report_delay = node.connector.timeout / 8;
    let mut handler = Handler { node: node.clone(), address: String::new(), snapshot: None };
    // They share or overlap their syncs. If openraft gets two out of order, it reports a conflict.
    let mut appends = FuturesOrdered::new();
    loop {
        let request = tokio::select! {
            biased;
            Some(result) = appends.next() => {
                connection.send(create_response(result)).await?;
                continue;
            }
            request = read_request(&mut connection, report_delay),
                if appends.len() < MAX_UNANSWERED_COUNT => request?,
        };
        match (request, node.running.get()) {
            (None, _) => return Ok(()),
            (Some(Request::Raft(target, RaftRequest::Append(append))), Some(running))
                if target == running.key
                    && has_apply_capacity(running, &running.raft.metrics().borrow_watched()) =>
            {
                appends.push_back(append_entries(running, append));
            }
            (Some(request), _) => {
                while let Some(result) = appends.next().await {
                    connection.send(create_response(result)).await?;
                }
                if let Some(result) = handler.handle_request(request).await.transpose() {
                    connection.send(create_response(result)).await?;
                }
            }
        }
    }
}

fn create_response(result: Result<Response, Refusal>) -> Response {
    result.unwrap_or_else(|error| Response::Refused(error.to_string()))
}

/// Reports the progress of a request that takes longer than `report_delay` to arrive.
pub(super) async fn read_request(
    connection: &mut Framed<ServerStream, FrameCodec<Request, Response>>,
    report_delay: Duration,
) -> io::Result<Option<Request>> {
    let monitor = connection.get_ref().get_ref().0.monitor().clone();
    let (mut reporter, mut started_at) = (ProgressReporter::default(), None);
    loop {
        if let Arrival::Complete(request) = monitor.wait_for_arrival(connection.try_next()).await {
            return Ok(request?);
        }
        let now = Instant::now();
        if now >= *started_at.get_or_insert(now) + report_delay && reporter.record_arrival(now) {
            connection.send(Response::Receiving).await?;
        }
    }
}

type Refusal = Box<dyn std::error::Error + Send + Sync>;

struct Handler {
    node: Arc<Node>,
    /// The caller's `replication.address`.
    address: String,
    snapshot: Option<ReceivedSnapshot>,
}

impl Handler {
    async fn handle_request(&mut self, request: Request) -> Result<Option<Response>, Refusal> {
        let node = self.node.clone();
        match request {
            Request::Hello(address) => {
                node.callers.record_address(address.clone());
                self.address = address;
                Ok(None)
            }
            Request::GetReport => {
                node.confirmations.record_report_request(&self.address);
                Ok(Some(Response::Report(node.create_report())))
            }
            Request::GetTimeWithoutStart(log_id) => {
                let duration = measure_time_without_start(&node, &self.address, log_id);
                Ok(Some(Response::TimeWithoutStart(duration)))
            }
            Request::GetImpairment if !node.signals.status.borrow().is_ready => {
                Err("the node has not caught up".into())
            }
            Request::GetImpairment => Ok(Some(Response::Impairment(Impairment::from_node(&node)))),
            Request::Leader(group_id, request) => {
                let running = node.get_running()?;
                if group_id != running.key.group_id {
                    return Err("the node belongs to another replication group".into());
                }
                Ok(Some(Response::Committed(handle_leader_request(running, request).await?)))
            }
            Request::Raft(target, request) => {
                let running = node.get_running()?;
                if target != running.key {
                    return Err(format!("expected {target:?}, found {:?}", running.key).into());
                }
                self.handle_raft_request(running, request).await.map(Some)
            }
        }
    }

    async fn handle_raft_request(
        &mut self,
        running: &RunningNode,
        request: RaftRequest,
    ) -> Result<Response, Refusal> {
        let raft = &running.raft;
        Ok(match request {
            RaftRequest::Append(append) => {
                if !append.request.entries.is_empty() {
                    running.wait_until(|metrics| has_apply_capacity(running, metrics)).await?;
                }
                append_entries(running, append).await?
            }
            RaftRequest::PreVote(request) | RaftRequest::Vote(request)
                if !running.recovery_bound.lock().allows_candidate(request.last_log_id) =>
            {
                return Err("the candidate's log is behind this node's recovery bound".into());
            }
            RaftRequest::PreVote(_) if !running.log.vote_delay.allows_pre_vote() => {
                return Err("an election is in progress".into());
            }
            RaftRequest::PreVote(request) => Response::Vote(raft.pre_vote(request).await?),
            RaftRequest::Vote(request) => Response::Vote(raft.vote(request).await?),
            RaftRequest::TransferLeader(_) if !raft.runtime_config().is_elect_enabled() => {
                return Err("the node has not caught up".into());
            }
            RaftRequest::TransferLeader(request) => {
                Response::TransferLeader(raft.handle_transfer_leader(request).await?)
            }
            RaftRequest::ProbeSnapshot { is_damaged } => {
                if is_damaged {
                    self.node
                        .store_verifier
                        .admit_damaged_snapshot(&self.node.database, running)?;
                }
                Response::ReadyForChunk
            }
            RaftRequest::StartSnapshot { image, metadata, max_written_index } => {
                let database = self.node.database.clone();
                let snapshot =
                    ReceivedSnapshot::create(database, *image, metadata, max_written_index);
                self.snapshot = Some(snapshot.await?);
                Response::ReadyForChunk
            }
            RaftRequest::SnapshotChunk(chunk) => {
                self.snapshot.as_mut().ok_or(NO_SNAPSHOT)?.append_chunk(chunk).await?;
                Response::ReadyForChunk
            }
            RaftRequest::InstallSnapshot(vote, meta) => {
                let snapshot = SnapshotData::Received(self.snapshot.take().ok_or(NO_SNAPSHOT)?);
                let progress = Progress { vote: None, last_log_id: meta.last_log_id };
                let response =
                    raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?;
                running.log.progress_record.add_progress(progress);
                Response::Snapshot(response)
            }
        })
    }
}

async fn append_entries(running: &RunningNode, append: Append) -> Result<Response, Refusal> {
    let Append { request, first_index, has_quorum } = append;
    running.leader_first_index.store(first_index, Relaxed);
    let result = running.raft.append_entries(request).await?;
    if result.is_ok() {
        *running.quorum_confirmed_at.lock() = has_quorum.then(Instant::now);
        *running.last_append_time.lock() = Instant::now();
        if has_quorum {
            running.log.vote_delay.cancel();
        }
    }
    Ok(Response::Append(result.map_err(Into::into)))
}

/// Bounds the committed entries that are not applied, which openraft reads into memory at once.
fn has_apply_capacity(running: &RunningNode, metrics: &Metrics) -> bool {
    let indexes = metrics.last_applied.next_index()..metrics.local_committed.next_index();
    running.log.count_bytes(indexes) <= MAX_UNAPPLIED_BYTES
}

/// A leader uses at most three connections to a node, and each other member one or two.
const MAX_CONNECTION_COUNT: usize = 512;
/// Also bounds what a new leader must apply before it serves.
const MAX_UNAPPLIED_BYTES: u64 = 16 << 20;
/// A removed node retries ten times a second.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const NO_SNAPSHOT: &str = "no snapshot transfer was started on this connection";
