//! openraft's network traits over a [`Client`].

use std::error::Error;
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use vireo_storage::{DamageHandling, Database, OpenImage, Position};

use super::client::{Client, Connector, TimedRequest};
use super::commit_notices::merge_commit_notices;
use super::message::{Append, RaftRequest, Request, Response};
use crate::log::RaftLog;
use crate::retention::SnapshotActivity;
use crate::signals::Signals;
use crate::state_machine::{Snapshot, SnapshotData, decode_snapshot_meta};
use crate::types::{Addresses, GroupId, NodeId, NodeKey, Types, Vote};

#[derive(Clone)]
pub(crate) struct RaftClientFactory {
    pub connector: Connector,
    pub group_id: GroupId,
    pub database: Database,
    pub log: RaftLog,
    pub snapshot_activity: Arc<SnapshotActivity>,
    pub signals: Arc<Signals>,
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

impl RaftClientFactory {
    /// Addresses `request`, with a timeout that allows the target to process `byte_count` bytes.
    fn build_request(
        &self,
        node_id: NodeId,
        request: RaftRequest,
        byte_count: usize,
    ) -> TimedRequest {
        let target = NodeKey { group_id: self.group_id, node_id };
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        (Request::Raft(target, request), self.connector.timeout + transfer_time)
    }

    fn build_append_request(
        &self,
        node_id: NodeId,
        request: AppendEntriesRequest<Types>,
    ) -> TimedRequest {
        let lengths = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(payload) => payload.0.len(),
            _ => 0,
        });
        let byte_count = lengths.sum();
        self.build_request(
            node_id,
            RaftRequest::Append(Append {
                request,
                first_index: self.log.get_first_index(),
                has_quorum: self.signals.status.borrow().leader.is_some(),
            }),
            byte_count,
        )
    }
}

impl RaftClient {
    async fn send_request(&mut self, request: RaftRequest, byte_count: usize) -> Response {
        let request = self.factory.build_request(self.node_id, request, byte_count);
        self.client.send_request(request).await.into()
    }

    async fn request_vote(&mut self, request: RaftRequest) -> RpcResult<VoteResponse<Types>> {
        match self.send_request(request, 0).await {
            Response::Vote(response) => Ok(response),
            response => Err(response.into()),
        }
    }

    /// Streams the last checkpoint, which may be newer than the one that openraft selected.
    async fn send_snapshot(&mut self, vote: Vote) -> io::Result<SnapshotResponse<Types>> {
        let is_damaged = self.factory.signals.has_no_intact_voter.load(Relaxed);
        let probe = RaftRequest::ProbeSnapshot { is_damaged };
        expect_ready_for_chunk(self.send_request(probe, 0).await)?;
        let _activity = self.factory.snapshot_activity.start_transfer();
        let database = self.factory.database.clone();
        let damage = if is_damaged { DamageHandling::Copy } else { DamageHandling::Fail };
        let source = spawn_blocking(move || database.open_image_with(damage))
            .await?
            .map_err(io::Error::other)?;
        let (image, metadata) = (Box::new(source.image.clone()), source.metadata.clone());
        let meta =
            decode_snapshot_meta(&Position { index: image.index, metadata: metadata.clone() })?;
        if meta.last_log_id.is_some_and(|log_id| log_id.leader_id > vote.leader_id) {
            return Err(io::Error::other("the checkpoint has entries of a later leader"));
        }
        tracing::info!(address = self.client.address, "sending a snapshot");
        let cost_bytes = (image.files.len() + TABLE_LIST_FILE_COUNT) * FILE_COST_BYTES;
        let max_written_index = source.max_written_index;
        let request = RaftRequest::StartSnapshot { image, metadata, max_written_index };
        expect_ready_for_chunk(self.send_request(request, cost_bytes).await)?;
        let byte_count = self.send_chunks(source).await?;
        tracing::info!(address = self.client.address, byte_count, "sent a snapshot");
        match self
            .send_request(RaftRequest::InstallSnapshot(vote, meta), cost_bytes + byte_count)
            .await
        {
            Response::Snapshot(response) => Ok(response),
            response => Err(response.into_error()),
        }
    }

    /// Reads `source` on another thread while earlier chunks are sent. Returns their total length.
    async fn send_chunks(&mut self, source: OpenImage) -> io::Result<usize> {
        let (sender, mut receiver) = mpsc::channel(MAX_READ_AHEAD_CHUNKS);
        let reader = spawn_blocking(move || {
            let mut byte_count = 0;
            let result = source.read_chunks::<Box<dyn Error + Send + Sync>>(|chunk| {
                byte_count += chunk.len();
                Ok(sender.blocking_send(Bytes::from(chunk))?)
            });
            result.map(|()| byte_count).map_err(io::Error::other)
        });
        let requests = stream::poll_fn(|context| receiver.poll_recv(context)).map(|chunk| {
            let length = chunk.len();
            self.factory.build_request(self.node_id, RaftRequest::SnapshotChunk(chunk), length)
        });
        let responses = self.client.send_requests(requests);
        responses.try_for_each(|response| ready(expect_ready_for_chunk(response))).await?;
        reader.await?
    }
}

fn expect_ready_for_chunk(response: Response) -> io::Result<()> {
    match response {
        Response::ReadyForChunk => Ok(()),
        response => Err(response.into_error()),
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        let request = self.factory.build_append_request(self.node_id, request);
        convert_append_response(self.client.send_request(request).await)
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let requests = Box::pin(merge_commit_notices(input))
            .map(|request| self.factory.build_append_request(self.node_id, request));
        let responses = self.client.send_requests(requests).map(convert_append_response);
        Box::pin(ready(Ok(responses.boxed())))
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

fn convert_append_response(result: io::Result<Response>) -> RpcResult<AppendResult<Types>> {
    match result.into() {
        Response::Append(result) => Ok(result.map_err(Into::into)),
        response => Err(response.into()),
    }
}

impl From<io::Result<Response>> for Response {
    fn from(result: io::Result<Response>) -> Self {
        result.unwrap_or_else(|error| Self::Refused(error.to_string()))
    }
}

/// Every failure is `Unreachable`, so that openraft backs off before it retries.
impl From<Response> for RPCError<Types> {
    fn from(response: Response) -> Self {
        Unreachable::new(&response.into_error()).into()
    }
}

/// The slowest link or disk with which replication makes progress.
const MIN_BYTES_PER_SECOND: f64 = 500_000.0;
/// Creating or syncing a file may take as long as writing this.
const FILE_COST_BYTES: usize = 64 << 10;
/// The files and directories of a store beside its tables.
const TABLE_LIST_FILE_COUNT: usize = 24;
const MAX_READ_AHEAD_CHUNKS: usize = 4;
