use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use vireo_state::{Keyspace, State};
use vireo_storage::{Database, StoreConfig, Urgency};

use super::*;
use crate::log::{NodeState, RaftLog};
use crate::membership::commit_barrier;
use crate::state_machine::{Snapshot, SnapshotData, StateMachine};
use crate::types::{Addresses, NodeId, NodeKey, Raft, Types};

/// Grants every vote and acknowledges every entry.
struct MockFollower;

impl RaftNetworkFactory<Types> for MockFollower {
    type Network = Self;

    async fn new_client(&mut self, _: NodeId, _: &Addresses) -> Self {
        Self
    }
}

impl RaftNetworkV2<Types> for MockFollower {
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

/// Starts the leader of two voters. It sends no heartbeats, so its lease lapses while it is idle.
async fn start_leader(directory: &std::path::Path, database: &Database) -> RunningNode {
    let key = NodeKey { group_id: 1, node_id: 1 };
    let log = RaftLog::open(directory, NodeState::create_in(directory, key, "").unwrap()).unwrap();
    let state_machine = StateMachine::new(database.clone(), key.group_id).unwrap();
    let config = Arc::new(openraft::Config { enable_heartbeat: false, ..Default::default() });
    let raft = Raft::new(key.node_id, config, MockFollower, log.clone(), state_machine);
    let running = RunningNode {
        key,
        raft: raft.await.unwrap(),
        log,
        floor: crate::startup::Progress { vote: None, last_log_id: None }.into(),
        leader_first_index: 0.into(),
        last_append_time: tokio::time::Instant::now().into(),
        membership_lock: Default::default(),
        request_timeout: Duration::MAX,
    };
    let voters = BTreeMap::from([1, 2].map(|node_id| (node_id, Addresses::default())));
    running.raft.initialize(voters).await.unwrap();
    running.wait_until(|metrics| metrics.last_applied.index() >= Some(1)).await.unwrap();
    running
}

#[tokio::test]
async fn groups_refused_during_a_lapsed_lease_commit_once_and_in_order_after_its_renewal() {
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(directory.path(), &StoreConfig { memory_mib: Some(64) }).unwrap();
    let running = start_leader(directory.path(), &database).await;
    let lease_duration = Duration::from_millis(running.raft.config().election_timeout_max);
    while commit_barrier(&running).await.is_ok() {
        tokio::time::sleep(lease_duration).await;
    }
    let first_index = running.log.get_last_log_id().next_index();

    let queue = CommitQueue::new(&database);
    let _guard = crate::leadership::QueueGuard(queue.clone());
    let mut writer = queue.create_writer();
    // Each commit is a group that may overlap, and overwrites the empty row of its predecessor.
    let tickets = [0, 1, 2].map(|key| {
        writer.put(Keyspace::Queues, &[key], vec![key; 2 << 20].into());
        writer.put(Keyspace::Queues, &[key + 1], "".into());
        writer.commit(Urgency::Immediate)
    });
    let renew_lease = async {
        tokio::time::sleep(RETRY_DELAY * 20).await;
        assert_eq!(running.log.get_last_log_id().next_index(), first_index);
        running.raft.runtime_config().heartbeat(true);
        tokio::time::timeout(Duration::from_secs(60), join_all(tickets)).await.unwrap()
    };
    tokio::select! {
        results = renew_lease => assert_eq!(results, vec![Ok(()); 3]),
        result = commit_groups(&running, running.get_metrics().vote, &queue) => {
            panic!("the term ended with {result:?}");
        }
    }
    assert_eq!(running.log.get_last_log_id().next_index(), first_index + 3);
    for key in 0..3 {
        let value = database.reader().get(Keyspace::Queues, &[key]).unwrap().unwrap();
        assert_eq!(value.first(), Some(&key));
    }
}
