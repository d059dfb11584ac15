//! The relay as the source of its own mirrors, and as a mirror of other relays.

use std::convert::Infallible;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use vireo_directory_client::{DescriptorCache, DirectoryClient};
use vireo_lease::LeaseError;
use vireo_mirror_host::{HostOptions, MirrorHost};
use vireo_mirror_source::{
    MirrorSource, SourceError, SourceNode, SourceOptions, SourceState, SourceStatus,
    clear_register, has_mirror,
};
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorOperation};
use vireo_protocol::takeover::ReportLiveness;
use vireo_protocol::{ApiError, Blob, ErrorCode, Receipt, RelayDescriptor, SecretKey, Signed};
use vireo_replication::{ExternalLog, Replica, ReplicaOptions, ReplicationError, dissolve_group};
use vireo_state::Migration;
use vireo_storage::{CommitQueue, Database, Store, StoreError};

use crate::api::Problem;
use crate::{Relay, RelayConfig};

/// Both roles of a node.
pub(crate) struct Mirroring {
    /// `None` if the node has started replicated.
    pub source: Option<Arc<MirrorSource>>,
    pub host: MirrorHost,
}

/// Opens the store, with an external log on a single node. A mirrored store that is too damaged to
/// open is replaced by an empty one, which the start then restores.
pub(crate) async fn open_replica(
    config: &RelayConfig,
    options: ReplicaOptions,
    migrations: &'static [Migration],
    directory: &DirectoryClient,
) -> anyhow::Result<(Replica, Option<ExternalLog>)> {
    if config.replication.is_some() {
        return Ok((Replica::open_with_migrations(options, migrations).await?, None));
    }
    let open = || Replica::open_with_external_log(options.clone(), migrations);
    let mut result = open().await;
    let belongs_to_group = match &result {
        Ok((replica, _)) => replica.read_group_id()?.is_some(),
        Err(error) => matches!(error, ReplicationError::Config(_)),
    };
    if belongs_to_group {
        drop(result);
        let (path, store_config) = (options.data_directory.clone(), options.store.clone());
        spawn_blocking(move || dissolve_group(&path, &store_config)).await??;
        result = open().await;
    }
    let (replica, log) = match result {
        Err(ReplicationError::Store(error @ StoreError::Damaged { .. }))
            if (config.mirror.enabled || config.mirror.discard_copies)
                && has_mirror(directory).await? =>
        {
            tracing::error!(%error, "the store is kept in the subdirectory `damaged` until it is restored from its mirror");
            Database::move_damaged_files(&config.data_directory)?;
            open().await?
        }
        result => result?,
    };
    Ok((replica, Some(log)))
}

impl Mirroring {
    /// Rows can be read once it has returned.
    pub async fn start(
        config: &RelayConfig,
        key: &SecretKey,
        replica: &Replica,
        directory: &DirectoryClient,
        descriptors: &DescriptorCache,
        blocklist: vireo_directory_client::Blocklist,
    ) -> anyhow::Result<Self> {
        // Until `release_mirrors`, the mirrors' copy must contain every confirmed commit.
        replica.require_second_voter(needs_second_copy(config));
        let source = config.replication.is_none().then(|| {
            MirrorSource::new(SourceOptions {
                config: config.mirror.clone(),
                key: key.clone(),
                database: replica.database().clone(),
                data_directory: config.data_directory.clone(),
                directory: directory.clone(),
                descriptors: descriptors.clone(),
                dial_policy: config.peers.to_dial_policy(),
                own_address: config.peers.address.clone(),
                allow_same_machine: config.peers.allow_same_machine_mirror,
                blocklist: blocklist.clone(),
            })
        });
        if let Some(source) = &source {
            source.continue_restore().await?;
        }
        let host = MirrorHost::start(HostOptions {
            data_directory: config.data_directory.clone(),
            key: key.clone(),
            kind: MirrorKind::Relay,
            config: config.mirror_host.clone(),
            failure_domain: config.mirror.failure_domain.clone(),
            directory: directory.clone(),
            is_allowed: Box::new(move |relay| !blocklist.contains(&relay)),
        })?;
        Ok(Self { source, host })
    }
}

impl Relay {
    /// Commits through the mirrors until the replica stops `log`. A relay that serves without them,
    /// from the start or once it has two voters, releases the mirrors that it had.
    pub(crate) async fn run_mirrors(
        self: Arc<Self>,
        log: Option<ExternalLog>,
    ) -> anyhow::Result<()> {
        if let Some((source, log)) = self.mirroring.source.as_ref().zip(log) {
            let node = MirroredRelay { relay: &self, log: &log };
            if self.config.mirror.enabled {
                let result = tokio::select! {
                    result = source.run(&node, log.stop_token()) => result,
                    never = self.report_liveness() => match never {},
                };
                result.map_err(|error| self.convert_source_error(error))?;
                // No seal can stop a group, so it needs a lease that was granted outside a takeover.
                self.lease.end_lease();
            } else {
                tokio::select! {
                    result = node.run_unmirrored(source) => result?,
                    Err(error) = self.release_mirrors() => return Err(error),
                }
            }
        }
        self.release_mirrors().await
    }

    /// Tells the directory that this relay is running whenever a renewal is overdue. A renewal waits
    /// for a commit, so a mirror could otherwise cause the relay's takeover by delaying that.
    /// A relay whose own disk hangs reports nothing, so that it is taken over.
    async fn report_liveness(&self) -> Infallible {
        let mut renewals = self.lease.subscribe_takeovers();
        loop {
            if timeout(LIVENESS_INTERVAL, renewals.changed()).await.is_err() {
                let directory = self.config.data_directory.clone();
                // A disk that returns an error, such as a full one, does not hang.
                let _ = spawn_blocking(move || probe_disk(&directory)).await;
                // The next interval repeats a report that has failed.
                let _ = self.directory.execute_request(ReportLiveness).await;
            }
        }
    }

    async fn release_mirrors(&self) -> anyhow::Result<()> {
        let check_register = async {
            while needs_second_copy(&self.config) && has_mirror(&self.directory).await? {
                // The voter renews no lease while it waits, and must not be taken over.
                if self.replica.is_voter().await {
                    let _ = self.directory.execute_request(ReportLiveness).await;
                }
                tokio::time::sleep(REGISTER_POLL_INTERVAL).await;
            }
            self.replica.require_second_voter(false);
            Ok(())
        };
        let term = tokio::select! {
            term = self.replica.wait_for_term() => term,
            Err(error) = check_register => return Err(self.convert_source_error(error)),
        };
        if term.is_ok() {
            // The lease proves that this store is not older than the mirrors' copy.
            tokio::select! {
                () = self.lease.wait_until_valid() => {}
                result = self.wait_for_group_takeover() => result?,
            }
            clear_register(&self.directory)
                .await
                .map_err(|error| self.convert_source_error(error))?;
            self.replica.require_second_voter(false);
        }
        Ok(())
    }

    /// Returns once this relay is a group that is taken over, and has the data that a lease would
    /// require. Only a change of its mirror register ends the takeover.
    async fn wait_for_group_takeover(&self) -> anyhow::Result<()> {
        let mut notices = self.lease.subscribe_takeovers();
        loop {
            notices.changed().await?;
            let phase = notices.borrow_and_update().own.as_ref().map(|takeover| takeover.phase);
            let is_replicated = self.replica.subscribe_status().borrow().is_replicated;
            if is_replicated
                && phase.is_some_and(|phase| phase.is_taken_over())
                && let Ok(result) =
                    self.directory.apply_mirror_operation(MirrorOperation::Read).await
                && let Some(receipt) = result.receipt.filter(|_| !result.has_running_copy)
                && self.lease.contains_last_receipts(&receipt)?
            {
                return Ok(());
            }
        }
    }

    /// Returns `None` unless commits wait for a mirror, or for the voter that replaces it.
    pub(crate) fn get_mirror_status(&self) -> Option<SourceStatus> {
        let (is_replicated, lacks_second_voter) = {
            let statuses = self.replica.subscribe_status();
            let status = statuses.borrow();
            (status.is_replicated, status.is_leader && status.lacks_second_voter())
        };
        if lacks_second_voter {
            let (state, wait_reason) = (SourceState::Stalled, Some(SECOND_VOTER_MISSING.into()));
            return Some(SourceStatus { state, wait_reason, ..SourceStatus::default() });
        }
        let status = self.mirroring.source.as_ref().filter(|_| !is_replicated)?.get_status();
        (self.config.mirror.enabled || status.state != SourceState::Stopped).then_some(status)
    }

    fn convert_source_error(&self, error: SourceError) -> anyhow::Error {
        let error: anyhow::Error = match error {
            SourceError::Rollback(receipt) => LeaseError::Rollback(receipt).into(),
            SourceError::RunningCopy => LeaseError::RunningCopy.into(),
            SourceError::Decommissioned => LeaseError::Decommissioned.into(),
            error => error.into(),
        };
        error.context(format!(
            "cannot serve from data_directory {}",
            self.config.data_directory.display()
        ))
    }
}

/// Returns whether a group must have a second voter before it releases the mirrors that it had.
fn needs_second_copy(config: &RelayConfig) -> bool {
    config.mirror.enabled || (config.replication.is_some() && !config.mirror.discard_copies)
}

/// Blocks until the file system of `directory` has synced a write.
fn probe_disk(directory: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[0])?;
    file.sync_all()
}

struct MirroredRelay<'a> {
    relay: &'a Relay,
    log: &'a ExternalLog,
}

impl MirroredRelay<'_> {
    /// Commits to the local log alone, until the replica stops that.
    async fn run_unmirrored(&self, source: &Arc<MirrorSource>) -> anyhow::Result<()> {
        let stop = self.log.stop_token();
        let Some(log) = stop.run_until_cancelled(source.open_unmirrored_log(self)).await else {
            return Ok(());
        };
        let log = log.map_err(|error| self.relay.convert_source_error(error))?;
        let store = Store::from_log(self.relay.replica.database().clone(), log)?;
        stop.run_until_cancelled(self.start_term(store.commit_queue())).await.transpose()?;
        stop.cancelled().await;
        Ok(spawn_blocking(|| store.into_database().map(drop)).await??)
    }
}

impl SourceNode for MirroredRelay<'_> {
    fn prepare_start(&self) -> anyhow::Result<()> {
        vireo_lease::check_owner(&mut self.relay.replica.database().reader(), self.relay.id)?;
        match self.relay.lease.load_stored_state() {
            // A restore may replace the store. Otherwise the lease refuses it later.
            Err(LeaseError::Rollback(_)) => Ok(()),
            result => Ok(result?),
        }
    }

    fn contains_receipt(&self, receipt: Signed<Receipt>) -> anyhow::Result<bool> {
        Ok(self.relay.lease.contains_last_receipts(&receipt)?)
    }

    fn is_directory_restored(&self) -> bool {
        self.relay.evidence.witness.subscribe_requested_report().borrow().is_some()
    }

    fn suspend_service(&self) {
        self.relay.lease.start_suspension();
    }

    fn prepare_segment(&self) {
        if self.is_directory_restored() && self.relay.lease.is_valid() {
            self.suspend_service();
        }
    }

    fn resume_service(&self) -> bool {
        self.relay.lease.resume_lease().then(|| self.relay.load_stored_peers()).is_some()
    }

    fn export_lease(&self, offset_ms: i64) -> Option<Blob> {
        self.relay.lease.export_lease(offset_ms)
    }

    fn resume_exported_lease(&self, lease: &[u8], offset_ms: i64) -> bool {
        let is_resumed = self.relay.lease.resume_exported_lease(lease, offset_ms);
        is_resumed.then(|| self.relay.load_stored_peers()).is_some()
    }

    fn list_stored_descriptors(&self) -> Vec<Signed<RelayDescriptor>> {
        self.relay.read_stored_descriptors()
    }

    async fn start_term(&self, queue: &CommitQueue) -> anyhow::Result<()> {
        Ok(self.log.start_term(queue).await?)
    }

    fn end_term(&self) {
        self.log.end_term();
    }
}

pub(crate) fn build_routes(relay: Arc<Relay>) -> Router {
    Router::new().route("/mirror/declare-lost", post(declare_mirrors_lost)).with_state(relay)
}

async fn declare_mirrors_lost(
    relay: State<Arc<Relay>>,
) -> Result<Json<Vec<MirrorAddress>>, Problem> {
    let mirrors =
        relay.mirroring.source.as_ref().map(|source| source.declare_awaited_mirrors_lost());
    let error =
        ApiError::new(ErrorCode::InvalidRequest, "the relay's start is not waiting for a mirror");
    Ok(Json(mirrors.filter(|mirrors| !mirrors.is_empty()).ok_or(error)?))
}

/// Above the interval of renewals, and below the time after which the directory counts silence.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(1500);
const REGISTER_POLL_INTERVAL: Duration = Duration::from_secs(1);
const SECOND_VOTER_MISSING: &str = "the relay has left its mirror, and serves once a second voter has \
                                    caught up; start the other nodes with empty data directories";
