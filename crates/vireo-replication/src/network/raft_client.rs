//! openraft's network traits over a [`Client`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use tokio::task::spawn_blocking;
use vireo_storage::Database;

use super::client::{Client, Connector};
use super::message::{RaftRequest, Request, Response};
use crate::log::RaftLog;
use crate::retention::SnapshotActivity;
use crate::state_machine::{Snapshot, SnapshotData, decode_snapshot_meta};
use crate::types::{Addresses, GroupId, NodeId, NodeKey, Types, Vote};

#[derive(Clone)]
pub(crate) struct RaftClientFactory {
    pub connector: Connector,
    pub group_id: GroupId,
    pub database: Database,
    pub log: RaftLog,
    pub snapshot_activity: Arc<SnapshotActivity>,
}

impl RaftNetworkFactory<Types> for RaftClientFactory {
    type Network = RaftClient;

    async fn new_client(&mut self, node_id: NodeId, addresses: &Addresses) -> RaftClient {
        let client = self.connector.create_client(&addresses.replication);
        RaftClient { client, node_id, factory: self.clone() }
    }
}

pub(crate) struct RaftClient {
    client: Client,
    node_id: NodeId,
    factory: RaftClientFactory,
}

impl RaftClient {
    /// Sends `request`, with a timeout that allows the target to process `byte_count` bytes.
    async fn send_request(&mut self, request: RaftRequest, byte_count: usize) -> Response {
        let target = NodeKey { group_id: self.factory.group_id, node_id: self.node_id };
        let timeout = self.client.connector.timeout
            + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let result = self.client.send_request(Request::Raft(target, request), timeout).await;
        result.unwrap_or_else(|error| Response::Refused(error.to_string()))
    }

    async fn request_vote(&mut self, request: RaftRequest) -> RpcResult<VoteResponse<Types>> {
        match self.send_request(request, 0).await {
            Response::Vote(response) => Ok(response),
            response => Err(response.into()),
        }
    }

    /// Streams the last checkpoint, which may be newer than the one that openraft selected.
    async fn send_snapshot(&mut self, vote: Vote) -> io::Result<SnapshotResponse<Types>> {
        self.send_snapshot_part(RaftRequest::StartSnapshot, 0).await?;
        let _activity = self.factory.snapshot_activity.start_transfer();
        let database = self.factory.database.clone();
        let mut chunks = spawn_blocking(move || database.open_snapshot()).await?;
        let meta = decode_snapshot_meta(&chunks.position())?;
        if meta.last_log_id.is_some_and(|log_id| log_id.leader_id > vote.leader_id) {
            return Err(io::Error::other("the checkpoint has entries of a later leader"));
        }
        tracing::info!(address = self.client.address, "sending a snapshot");
        let mut byte_count = 0;
        while let (Some(chunk), rest) = spawn_blocking(move || (chunks.next(), chunks)).await? {
            chunks = rest;
            let chunk = chunk.map_err(io::Error::other)?;
            let length = chunk.len();
            self.send_snapshot_part(RaftRequest::SnapshotChunk(chunk), length).await?;
            byte_count += length;
        }
        match self.send_request(RaftRequest::InstallSnapshot(vote, meta), byte_count).await {
            Response::Snapshot(response) => Ok(response),
            response => Err(response.into_error()),
        }
    }

    async fn send_snapshot_part(&mut self, request: RaftRequest, length: usize) -> io::Result<()> {
        match self.send_request(request, length).await {
            Response::ReadyForChunk => Ok(()),
            response => Err(response.into_error()),
        }
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        let lengths = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(payload) => payload.0.len(),
            _ => 0,
        });
        let byte_count = lengths.sum();
        let request = RaftRequest::Append(request, self.factory.log.get_first_index());
        match self.send_request(request, byte_count).await {
            Response::Append(result) => Ok(result.map_err(Into::into)),
            response => Err(response.into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(RaftRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        match self.send_request(RaftRequest::TransferLeader(request), 0).await {
            Response::TransferLeader(response) => Ok(response),
            response => Err(response.into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancellation => Err(closed.into()),
            result = self.send_snapshot(vote) => Ok(result.map_err(|e| Unreachable::new(&e))?),
        }
    }
}

type RpcResult<T> = Result<T, RPCError<Types>>;

/// Every failure is `Unreachable`, so that openraft backs off before it retries.
impl From<Response> for RPCError<Types> {
    fn from(response: Response) -> Self {
        Unreachable::new(&response.into_error()).into()
    }
}

/// The slowest link or disk with which replication makes progress.
const MIN_BYTES_PER_SECOND: f64 = 500_000.0;
