//! The handle through which an application uses its store, replicated or not.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;
use vireo_state::Migration;
use vireo_storage::{Database, Store, StoreError};

use crate::bootstrap::{create_directory_error, is_conversion_requested, write_request};
use crate::log::NodeState;
use crate::membership::send_to_leader;
use crate::migration::run_migrations;
use crate::network::LeaderRequest;
use crate::node_thread::{NodeThread, StartMode};
use crate::signals::Signals;
use crate::startup::check_conversion;
use crate::state_machine::CheckpointMetadata;
use crate::{
    Bootstrap, ExternalLog, ReplicaOptions, ReplicationConfig, ReplicationError, Status, Term,
};

/// One node's store. Clones share it, and dropping the last one releases the data directory.
#[derive(Clone)]
pub struct Replica(Arc<Shared>);

struct Shared {
    /// `None` after shutdown.
    backend: Mutex<Option<Backend>>,
    database: Database,
    options: ReplicaOptions,
    migrations: &'static [Migration],
    signals: Arc<Signals>,
}

enum Backend {
    SingleNode(Store),
    ExternalLog { stop: CancellationToken, stopped: CancellationToken },
    Replicated(NodeThread),
}

impl Replica {
    /// Opens the data directory. A replicated node then catches up in the background.
    pub async fn open(options: ReplicaOptions) -> Result<Self, ReplicationError> {
        Self::open_with_migrations(options, &[]).await
    }

    /// Like [`Self::open`]. No term starts, and the node is not ready, before `migrations` are complete.
    pub async fn open_with_migrations(
        options: ReplicaOptions,
        migrations: &'static [Migration],
    ) -> Result<Self, ReplicationError> {
        let signals = Arc::<Signals>::default();
        let (directory, store_config) = (options.data_directory.clone(), options.store.clone());
        let (database, backend) = match options.replication.clone() {
            None => {
                check_single_node(&directory)?;
                let store = run_blocking(move || Store::open(&directory, &store_config)).await?;
                let result = run_migrations(store.commit_queue(), migrations).await?;
                result.map_err(ReplicationError::from_failure)?;
                signals.start_term(Term::new(store.commit_queue().clone()));
                (store.database().clone(), Backend::SingleNode(store))
            }
            Some(config) => {
                signals.update_status(|status| status.is_replicated = true);
                let is_conversion = is_conversion_requested(&directory)?;
                let database = run_blocking(move || match is_conversion {
                    true => Store::open(&directory, &store_config)?.into_database(),
                    false => Database::open(&directory, &store_config),
                })
                .await?;
                let mut thread = NodeThread::bind(
                    &options,
                    config,
                    database.clone(),
                    migrations,
                    signals.clone(),
                )
                .await?;
                thread.start_node(StartMode::Open).await?;
                (database, Backend::Replicated(thread))
            }
        };
        Ok(Self(Arc::new(Shared {
            backend: Mutex::new(Some(backend)),
            database,
            options,
            migrations,
            signals,
        })))
    }

    /// Opens the database of a single node, but not its log. The holder of the [`ExternalLog`]
    /// replays and writes that, and starts the terms.
    pub async fn open_with_external_log(
        options: ReplicaOptions,
        migrations: &'static [Migration],
    ) -> Result<(Self, ExternalLog), ReplicationError> {
        let (directory, store_config) = (options.data_directory.clone(), options.store.clone());
        check_single_node(&directory)?;
        let database =
            run_blocking(move || Database::open_restorable(&directory, &store_config)).await?;
        let (signals, stop, stopped) =
            <(Arc<Signals>, CancellationToken, CancellationToken)>::default();
        let log = ExternalLog {
            signals: signals.clone(),
            migrations,
            stop: stop.clone(),
            _stopped: stopped.clone().drop_guard(),
        };
        let backend = Mutex::new(Some(Backend::ExternalLog { stop, stopped }));
        Ok((Self(Arc::new(Shared { backend, database, options, migrations, signals })), log))
    }

    /// Returns the applied state. It may be arbitrarily old until [`Status::is_ready`].
    pub fn database(&self) -> &Database {
        &self.0.database
    }

    /// Returns the id of the node's group, which each bootstrap draws at random.
    pub fn read_group_id(&self) -> Result<Option<u64>, ReplicationError> {
        let metadata = CheckpointMetadata::from_position(&self.0.database.last_checkpoint());
        Ok(metadata.map_err(ReplicationError::from_failure)?.map(|metadata| metadata.group_id))
    }

    /// Returns the current term, or waits until this node holds one.
    pub async fn wait_for_term(&self) -> Result<Term, ReplicationError> {
        let mut terms = self.0.signals.term.subscribe();
        let mut statuses = self.subscribe_status();
        let term = async {
            loop {
                // A conversion sets `is_replicated` before the group's first term starts.
                let term = terms.wait_for(Option::is_some).await.ok()?.clone();
                if !statuses.borrow_and_update().lacks_second_voter() {
                    return term;
                }
                statuses.changed().await.ok()?;
            }
        };
        tokio::select! {
            biased;
            error = self.wait_for_failure() => Err(error),
            Some(term) = term => Ok(term),
        }
    }

    /// While `is_required`, [`Self::wait_for_term`] returns no term of a group with one voter, whose
    /// commits would be on one disk only.
    pub fn require_second_voter(&self, is_required: bool) {
        self.0.signals.update_status(|status| status.requires_second_voter = is_required);
    }

    /// Returns a receiver that is notified after this node has applied entries of the group's log.
    pub fn subscribe_applied(&self) -> watch::Receiver<()> {
        self.0.signals.applied.subscribe()
    }

    /// Returns a receiver of the current status and its changes.
    pub fn subscribe_status(&self) -> watch::Receiver<Status> {
        self.0.signals.status.subscribe()
    }

    /// Removes the member at `address`, through the leader. The removed node joins again if it is
    /// restarted.
    pub async fn remove_member(&self, address: &str) -> Result<(), ReplicationError> {
        self.send_to_leader(LeaderRequest::Remove { address: address.to_owned() }).await
    }

    /// Returns whether the last membership in this node's log has it as a voter, even while it starts.
    pub async fn is_voter(&self) -> bool {
        let Some(Backend::Replicated(thread)) = &*self.0.backend.lock().await else { return false };
        let report = thread.node.upgrade().and_then(|node| node.create_report());
        report
            .is_some_and(|report| report.membership.voter_ids().any(|id| id == report.key.node_id))
    }

    /// Makes the voter at `address` the leader.
    pub async fn transfer_leadership(&self, address: &str) -> Result<(), ReplicationError> {
        self.send_to_leader(LeaderRequest::TransferLeadership { address: address.to_owned() }).await
    }

    /// States how badly this node would serve as the leader, from 0 for a healthy node. An impaired
    /// leader transfers leadership to a voter with a lower `level` within a few seconds.
    pub fn set_impairment(&self, level: u8) {
        self.0.signals.impairment.store(level, Relaxed);
    }

    /// Makes a running single node the only voter of a new group, which other nodes can then join.
    ///
    /// The current term ends, and the next starts after one checkpoint. Every later
    /// [`Self::open`] needs `config`.
    pub async fn enable_replication(
        &self,
        config: ReplicationConfig,
    ) -> Result<(), ReplicationError> {
        // A task, so that cancelling this call cannot leave the replica without a backend.
        let conversion = tokio::spawn(self.clone().convert_backend(config));
        conversion.await.map_err(ReplicationError::from_failure)?
    }

    /// Resolves once the replica has stopped; with [`ReplicationError::Closed`] after a shutdown.
    pub async fn wait_for_failure(&self) -> ReplicationError {
        tokio::select! {
            biased;
            error = self.0.database.wait_for_failure() => error.into(),
            error = self.0.signals.stop_reason.wait() => error.clone(),
        }
    }

    /// Transfers leadership if this node leads a group, ends the term, and closes the log.
    pub async fn shut_down(&self) {
        let backend = self.0.backend.lock().await.take();
        if let Some(Backend::ExternalLog { stop, stopped }) = &backend {
            self.0.database.request_stop();
            stop.cancel();
            stopped.cancelled().await;
        }
        let result = tokio::task::spawn_blocking(move || drop(backend)).await;
        let reason =
            result.map_or_else(ReplicationError::from_failure, |()| ReplicationError::Closed);
        self.0.signals.record_stop(reason);
    }

    async fn send_to_leader(&self, request: LeaderRequest) -> Result<(), ReplicationError> {
        let node = match &*self.0.backend.lock().await {
            Some(Backend::Replicated(thread)) => thread.node.upgrade(),
            Some(_) => {
                return Err(ReplicationError::from_refusal("this node is not replicated"));
            }
            None => None,
        };
        let node = node.ok_or(ReplicationError::Closed)?;
        send_to_leader(&node, request).await.map(drop)
    }

    async fn convert_backend(self, config: ReplicationConfig) -> Result<(), ReplicationError> {
        let Shared { backend, database, options, migrations, signals } = &*self.0;
        let mut backend = backend.lock().await;
        if matches!(*backend, None | Some(Backend::Replicated(_))) {
            return Err(ReplicationError::from_refusal("replication is already enabled"));
        }
        if signals.term.borrow().is_none() {
            return Err(ReplicationError::from_refusal("the node is still starting"));
        }
        let mut thread =
            NodeThread::bind(options, config, database.clone(), migrations, signals.clone())
                .await?;
        check_conversion(&*thread.node.upgrade().ok_or(ReplicationError::Closed)?).await?;
        // This checkpoint runs while the node still serves, which shortens the one that does not.
        let database = database.clone();
        run_blocking(move || database.write_checkpoint()).await?;
        write_request(&options.data_directory, Bootstrap::NewGroup)?;

        signals.update_status(|status| status.is_replicated = true);
        signals.end_term();
        let start = async {
            match backend.take() {
                Some(Backend::SingleNode(store)) => {
                    drop(run_blocking(move || store.into_database()).await?)
                }
                Some(Backend::ExternalLog { stop, stopped }) => {
                    stop.cancel();
                    stopped.cancelled().await;
                    self.0.database.check_failure()?;
                }
                _ => {}
            }
            thread.start_node(StartMode::CreateGroup).await
        };
        start.await.inspect_err(|error| signals.record_stop(error.clone()))?;
        *backend = Some(Backend::Replicated(thread));
        Ok(())
    }
}

fn check_single_node(directory: &Path) -> Result<(), ReplicationError> {
    let problem =
        "belongs to a replication group, but the configuration has no [replication] section";
    NodeState::read_from(directory)?
        .map_or(Ok(()), |_| Err(create_directory_error(directory, problem)))
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
) -> Result<T, ReplicationError> {
    Ok(tokio::task::spawn_blocking(operation).await.map_err(ReplicationError::from_failure)??)
}
