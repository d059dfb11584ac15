//! The life cycle of a replicated node: open, collect the floor, start Raft, join, serve.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vireo_state::Migration;
use vireo_storage::Database;
use vireo_transport::{Listener, PublicKey};

use crate::bootstrap::{
    confirm_initial_request, generate_node_id, is_initial_disk, load_node_state,
    run_requested_bootstrap,
};
use crate::election::run_early_elections;
use crate::leadership::run_terms;
use crate::log::{NodeState, RaftLog};
use crate::membership::{join_group, resign_leadership};
use crate::migration::wait_for_migrations;
use crate::network::{Connector, RaftClientFactory, Report, serve_connections};
use crate::peers::{Callers, record_voters};
use crate::retention::{SnapshotActivity, run_purges};
use crate::running::RunningNode;
use crate::signals::Signals;
use crate::startup::{Floor, Progress, collect_floor, enable_elections, retry_until_success};
use crate::state_machine::StateMachine;
use crate::status::{get_member, list_members};
use crate::types::{NodeKey, Raft, Vote};
use crate::{ReplicationConfig, ReplicationError};

pub(crate) struct Node {
    pub config: ReplicationConfig,
    pub data_directory: PathBuf,
    pub service_addresses: Vec<String>,
    pub database: Database,
    pub migrations: &'static [Migration],
    pub connector: Connector,
    pub callers: Callers,
    pub signals: Arc<Signals>,
    /// Set once the node belongs to a group.
    pub storage: OnceLock<Storage>,
    /// Set once the node has its floor.
    pub running: OnceLock<RunningNode>,
}

#[derive(Clone)]
pub(crate) struct Storage {
    key: NodeKey,
    log: RaftLog,
    state_machine: StateMachine,
}

impl Node {
    /// Runs the node until `shutdown` is cancelled or Raft fails.
    pub async fn run_until_shutdown(
        self: &Arc<Self>,
        listener: Listener,
        group_key: PublicKey,
        floor: Option<Floor>,
        shutdown: CancellationToken,
    ) -> Result<(), ReplicationError> {
        let resign = async {
            shutdown.cancelled().await;
            if let Some(running) = self.running.get()
                && let Ok(Err(error)) =
                    tokio::time::timeout(running.request_timeout, resign_leadership(running)).await
            {
                tracing::warn!(%error, "cannot transfer leadership before shutdown");
            }
        };
        tokio::select! {
            never = serve_connections(self, listener, group_key) => match never {},
            Err(error) = self.run_raft(floor) => Err(error),
            () = resign => Ok(()),
        }
    }

    /// Calls [`Self::open_group`], unless the node must first ask its peers whether a group exists.
    pub async fn open_data_directory(&self) -> Result<Option<Floor>, ReplicationError> {
        if is_initial_disk(self)? { Ok(None) } else { self.open_group().await }
    }

    /// Carries out a requested bootstrap, and opens the log if the node belongs to a group.
    /// Returns the floor of a new group, whose only voter has nothing to catch up with.
    async fn open_group(&self) -> Result<Option<Floor>, ReplicationError> {
        let new_group_id = run_requested_bootstrap(self).await?;
        if let Some(state) = load_node_state(self)? {
            self.open_storage(state)?;
        }
        let progress = self.create_report().map(|report| report.progress);
        let create_floor =
            |(group_id, progress)| Floor { group_id, progress, leader_address: None };
        Ok(new_group_id.zip(progress).map(create_floor))
    }

    pub fn get_running(&self) -> Result<&RunningNode, ReplicationError> {
        let running = self.running.get();
        running.ok_or_else(|| ReplicationError::from_refusal("the node is still starting"))
    }

    pub fn create_report(&self) -> Option<Report> {
        let Storage { key, log, state_machine } = self.storage.get()?;
        let applied = state_machine.get_applied();
        let membership = log.find_membership(applied.last_log_id.next_index());
        let membership = membership.unwrap_or_else(|| applied.last_membership.membership().clone());
        // No candidate could reach a floor at an uncommitted entry that only a learner still holds.
        let is_voter = membership.voter_ids().any(|node_id| node_id == key.node_id);
        let last_log_id = log.get_last_log_id().filter(|_| is_voter).max(applied.last_log_id);
        // A checkpoint from a bootstrap or a backup has entries without a stored vote.
        let vote = last_log_id.map(|id| Vote::new(id.leader_id.term, id.leader_id.node_id));
        let stored = Progress { vote: log.get_vote(), last_log_id };
        Some(Report {
            key: *key,
            progress: stored.merge_with(Progress { vote, last_log_id }),
            membership,
            is_leader: self.running.get().is_some_and(|running| running.raft.is_leader()),
        })
    }

    fn open_storage(&self, state: NodeState) -> Result<&Storage, ReplicationError> {
        let key = state.key;
        let log = RaftLog::open(&self.data_directory, state)?;
        let state_machine = StateMachine::new(self.database.clone(), key.group_id)
            .map_err(ReplicationError::from_failure)?;
        Ok(self.storage.get_or_init(|| Storage { key, log, state_machine }))
    }

    async fn run_raft(&self, floor: Option<Floor>) -> Result<Infallible, ReplicationError> {
        let floor = match floor {
            Some(floor) => floor,
            None => self.obtain_floor().await?,
        };
        let snapshot_activity = Arc::<SnapshotActivity>::default();
        let running = self.start_raft(floor, snapshot_activity.clone()).await?;
        let become_ready = async {
            tokio::try_join!(enable_elections(self, running), join_group(self, running))?;
            wait_for_migrations(&self.database, self.migrations).await?;
            tracing::info!(node_id = running.key.node_id, "this node has caught up");
            self.signals.update_status(|status| status.is_ready = true);
            Ok(())
        };
        let (never, ..) = tokio::try_join!(
            self.publish_status(running),
            record_voters(self),
            run_terms(self, running),
            run_early_elections(running),
            run_purges(running, &self.database, &snapshot_activity),
            become_ready,
        )?;
        match never {}
    }

    async fn obtain_floor(&self) -> Result<Floor, ReplicationError> {
        let voter_count = self.create_report().map(|report| report.membership.voter_ids().count());
        if voter_count <= Some(1) && self.config.read_peers()?.len() == 1 {
            // Every file may be from before the group grew. Its nodes connect within this time.
            tokio::time::sleep(self.connector.timeout).await;
        }
        if is_initial_disk(self)? {
            confirm_initial_request(self).await?;
            if let Some(floor) = self.open_group().await? {
                return Ok(floor);
            }
        }
        Ok(retry_until_success(async || collect_floor(self).await).await)
    }

    async fn start_raft(
        &self,
        floor: Floor,
        snapshot_activity: Arc<SnapshotActivity>,
    ) -> Result<&RunningNode, ReplicationError> {
        let group_id = floor.group_id;
        let storage = match self.storage.get() {
            Some(storage) => storage,
            None => {
                let key = NodeKey { group_id, node_id: generate_node_id() };
                self.open_storage(NodeState::create_in(
                    &self.data_directory,
                    key,
                    &self.config.address,
                )?)?
            }
        };
        let Storage { key, mut log, state_machine } = storage.clone();
        if let Some(vote) = floor.progress.vote.filter(|&vote| Some(vote) > log.get_vote()) {
            log.save_vote(&vote).await.map_err(ReplicationError::from_failure)?;
        }
        let (connector, database) = (self.connector.clone(), self.database.clone());
        let network = RaftClientFactory {
            connector,
            group_id,
            database,
            log: log.clone(),
            snapshot_activity,
        };
        let config = Arc::new(self.config.build_raft_config());
        let raft = Raft::new(key.node_id, config, network, log.clone(), state_machine).await;
        let running = RunningNode {
            key,
            raft: raft.map_err(ReplicationError::from_failure)?,
            log,
            floor: Mutex::new(floor.progress),
            leader_first_index: 0.into(),
            last_append_time: Mutex::new(tokio::time::Instant::now()),
            membership_lock: Default::default(),
            request_timeout: self.connector.timeout,
        };
        Ok(self.running.get_or_init(|| running))
    }

    async fn publish_status(&self, running: &RunningNode) -> Result<Infallible, ReplicationError> {
        let mut receiver = running.raft.server_metrics();
        loop {
            let metrics = receiver.borrow_and_update().clone();
            let membership = metrics.membership_config.membership();
            self.signals.update_status(|status| {
                status.is_ready &= membership.get_node(&running.key.node_id).is_some();
                status.term = metrics.vote.leader_id.term;
                status.leader = metrics.current_leader.and_then(|id| get_member(membership, id));
                status.members = list_members(membership);
            });
            if receiver.changed().await.is_err() {
                return Err(running.get_stop_error());
            }
        }
    }
}
