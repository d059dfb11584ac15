//! A real Raft node whose only peer is a mock.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tempfile::TempDir;
use vireo_storage::{Database, StoreConfig};

use crate::log::{NodeState, RaftLog};
use crate::running::RunningNode;
use crate::startup::Progress;
use crate::state_machine::{Snapshot, SnapshotData, StateMachine};
use crate::types::{Addresses, NodeId, NodeKey, Raft, Types, Vote};

/// Starts node 1 with an empty log.
pub(crate) async fn start_node(config: openraft::Config) -> (TempDir, Database, RunningNode) {
    let directory = TempDir::new().unwrap();
    let (path, key) = (directory.path(), NodeKey { group_id: 1, node_id: 1 });
    let database = Database::open(path, &StoreConfig { memory_mib: Some(64) }).unwrap();
    let log = RaftLog::open(path, NodeState::create_in(path, key, "").unwrap(), None).unwrap();
    let state_machine = StateMachine::new(database.clone(), key.group_id).unwrap();
    let raft = Raft::new(key.node_id, config.into(), MockPeer, log.clone(), state_machine);
    let running = RunningNode {
        key,
        raft: raft.await.unwrap(),
        log,
        recovery_bound: Progress { vote: None, last_log_id: None }.into(),
        leader_first_index: 0.into(),
        last_append_time: tokio::time::Instant::now().into(),
        quorum_confirmed_at: Default::default(),
        membership_lock: Default::default(),
        request_timeout: Duration::MAX,
    };
    (directory, database, running)
}

/// Returns node 1 and its peer, node 2.
pub(crate) fn list_voters() -> BTreeMap<NodeId, Addresses> {
    [1, 2].map(|node_id| (node_id, Addresses::default())).into()
}

/// Only a hung test reaches this.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

/// Grants every vote and acknowledges every entry.
struct MockPeer;

impl RaftNetworkFactory<Types> for MockPeer {
    type Network = Self;

    async fn new_client(&mut self, _: NodeId, _: &Addresses) -> Self {
        Self
    }
}

impl RaftNetworkV2<Types> for MockPeer {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(Ok(request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id)))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(VoteResponse::new(request.vote, None, true))
    }

    async fn full_snapshot(
        &mut self,
        _: Vote,
        _: Snapshot,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        unreachable!("the log is never purged")
    }
}
