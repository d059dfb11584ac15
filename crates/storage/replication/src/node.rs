//! The life cycle of a replicated node: open, collect the recovery bound, start Raft, join, serve.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use openraft::LogIdOptionExt;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use vireo_state::Migration;
use vireo_storage::{Database, RecordTime};
use vireo_transport::Listener;

use crate::bootstrap::generate_node_id;
use crate::damaged_snapshot::StoreVerifier;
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
use crate::startup::{
    Confirmations, Progress, RecoveryBound, enable_elections, refresh_record,
    select_reported_log_id, wait_for_recovery_bound,
};
use crate::state_machine::StateMachine;
use crate::status::{publish_applied, publish_status};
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
    pub confirmations: Confirmations,
    pub signals: Arc<Signals>,
    pub store_verifier: StoreVerifier,
    /// Set once the node belongs to a group.
    pub storage: OnceLock<Storage>,
    /// Set once the node has its recovery bound.
    pub running: OnceLock<RunningNode>,
}

#[derive(Clone)]
pub(crate) struct Storage {
    pub key: NodeKey,
    log: RaftLog,
    state_machine: StateMachine,
}

impl Node {
    /// Runs the node until `shutdown` is cancelled or Raft fails.
    pub async fn run_until_shutdown(
        self: &Arc<Self>,
        listener: Listener,
        bound: Option<RecoveryBound>,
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
            never = serve_connections(self, listener) => match never {},
            Err(error) = self.run_raft(bound) => Err(error),
            () = resign => Ok(()),
        }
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
        let is_voter = membership.voter_ids().any(|node_id| node_id == key.node_id);
        let last_log_id =
            select_reported_log_id(is_voter, log.get_last_log_id(), applied.last_log_id);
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

    /// Returns the recovery bound that the previous process on this machine left, until Raft runs.
    pub fn get_restart_record(&self) -> Option<(RecordTime, Progress)> {
        self.storage.get()?.log.progress_record.previous.filter(|_| self.running.get().is_none())
    }

    pub fn open_storage(&self, state: NodeState) -> Result<&Storage, ReplicationError> {
        let key = state.key;
        let state_machine = StateMachine::new(self.database.clone(), key.group_id)
            .map_err(ReplicationError::from_failure)?;
        let log =
            RaftLog::open(&self.data_directory, state, state_machine.get_applied().last_log_id)?;
        Ok(self.storage.get_or_init(|| Storage { key, log, state_machine }))
    }

    async fn run_raft(&self, bound: Option<RecoveryBound>) -> Result<Infallible, ReplicationError> {
        let bound = match bound {
            Some(bound) => bound,
            None => wait_for_recovery_bound(self).await?,
        };
        let snapshot_activity = Arc::<SnapshotActivity>::default();
        let running = self.start_raft(bound, snapshot_activity.clone()).await?;
        let become_ready = async {
            tokio::try_join!(enable_elections(self, running), join_group(self, running))?;
            wait_for_migrations(&self.database, self.migrations).await?;
            tracing::info!(node_id = running.key.node_id, "this node has caught up");
            self.signals.update_status(|status| status.is_ready = true);
            Ok(())
        };
        let (never, ..) = tokio::try_join!(
            publish_status(self, running),
            publish_applied(self, running),
            refresh_record(self, running),
            record_voters(self),
            run_terms(self, running),
            run_early_elections(running),
            run_purges(running, &self.database, &snapshot_activity),
            become_ready,
        )?;
        match never {}
    }

    async fn start_raft(
        &self,
        bound: RecoveryBound,
        snapshot_activity: Arc<SnapshotActivity>,
    ) -> Result<&RunningNode, ReplicationError> {
        let group_id = bound.group_id;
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
        if let Some(vote) = bound.progress.vote.filter(|&vote| Some(vote) > log.get_vote()) {
            log.save_vote(&vote).await.map_err(ReplicationError::from_failure)?;
        }
        let stored = self.create_report().expect("the storage is open").progress;
        log.progress_record.start_recording(bound.progress.merge_with(stored));
        let (connector, database) = (self.connector.clone(), self.database.clone());
        let network = RaftClientFactory {
            connector,
            group_id,
            database,
            log: log.clone(),
            snapshot_activity,
            signals: self.signals.clone(),
        };
        let config = Arc::new(self.config.build_raft_config());
        let raft = Raft::new(key.node_id, config, network, log.clone(), state_machine).await;
        let running = RunningNode {
            key,
            raft: raft.map_err(ReplicationError::from_failure)?,
            log,
            recovery_bound: Mutex::new(bound.progress),
            leader_first_index: 0.into(),
            last_append_time: Mutex::new(tokio::time::Instant::now()),
            quorum_confirmed_at: Mutex::default(),
            membership_lock: Default::default(),
            request_timeout: self.connector.timeout,
        };
        Ok(self.running.get_or_init(|| running))
    }
}
