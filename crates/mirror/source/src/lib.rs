//! The relay's side of mirroring: the I/O around the rules of `vireo-mirror-rules`.
//!
//! [`MirrorSource::run`] takes the place of a single node's `Store`. It starts (`start`, `restore`),
//! then commits to the local log and the mirrors in parallel (`pipeline`, `link`), keeps their
//! copies complete and small (`backfill`, `image_mirror`), and replaces a mirror that fails (`serve`, `placement`).

mod backfill;
mod bulk_rate;
mod catch_up;
mod client;
mod commit_times;
mod config;
mod download;
mod export;
mod fallback_exporters;
mod first_segment;
mod image_download;
mod image_mirror;
mod image_mirror_choice;
mod image_upload;
mod interrupted_restore;
mod link;
mod local;
mod lost_copy;
mod lost_segments;
mod moved_mirror;
mod notes;
mod pacing;
mod pages;
mod pipeline;
mod placement;
mod quota;
mod reboots;
mod restore;
mod resumption;
mod seal;
mod serve;
mod speed_test;
mod start;
mod status;
mod survey;
mod switch;
mod transfer;
mod witnesses;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use vireo_directory_client::{DescriptorCache, DirectoryClient, DirectoryError};
use vireo_mirror_rules::{ChainKey, Cipher, MaskKey};
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::{MirrorOperation, MirrorOperationResult, Segment};
use vireo_protocol::{Blob, ErrorCode, Receipt, RelayDescriptor, SecretKey, Signed};
use vireo_reliability::Backoff;
use vireo_storage::{CommitQueue, Database, StoreError};
use vireo_transport::{DialPolicy, Identity};

use crate::backfill::SuspectSegments;
use crate::bulk_rate::BulkRate;
use crate::commit_times::{PeakLatency, SurgeDetector};
pub use crate::config::{MirrorConfig, StandaloneMirror};
use crate::export::ExportAccess;
pub use crate::export::restore_export;
use crate::placement::Placement;
use crate::resumption::WriterRecords;
use crate::seal::AwaitedMirrors;
use crate::status::Progress;
pub use crate::status::{MirrorHealth, SourceState, SourceStatus};

/// One relay's use of its mirrors.
pub struct MirrorSource {
    options: SourceOptions,
    identity: Identity,
    chain_key: ChainKey,
    writer_records: Arc<WriterRecords>,
    placement: Mutex<Placement>,
    progress: Mutex<Progress>,
    peak_latency: Mutex<PeakLatency>,
    surge_detector: Mutex<SurgeDetector>,
    bulk_rate: Mutex<BulkRate>,
    /// Notifies its receivers when the operator declares a loss.
    awaited_mirrors: watch::Sender<AwaitedMirrors>,
    /// Notified when a link fails or recovers.
    link_changed: Notify,
    /// When the mirrors' copies were last read back, or a random earlier time.
    checked_at: Mutex<Instant>,
    suspect_segments: Mutex<SuspectSegments>,
    /// The nodes that the process knew at its start. A restored directory lists only those that have joined.
    initial_directory_addresses: Vec<String>,
    /// The epoch to which the last known takeover has raised the register.
    takeover_epoch: watch::Sender<u64>,
    register_check: Notify,
    /// Present if the data is another relay's.
    export: Option<ExportAccess>,
}

/// What a [`MirrorSource`] needs from its relay.
pub struct SourceOptions {
    /// The `[mirror]` section.
    pub config: MirrorConfig,
    /// The relay's key.
    pub key: SecretKey,
    /// The store, whose log nothing else has opened.
    pub database: Database,
    /// The store's directory.
    pub data_directory: PathBuf,
    /// The client with which the relay renews its lease, so that it is not its own second copy.
    pub directory: DirectoryClient,
    /// The relays among which mirrors are chosen.
    pub descriptors: DescriptorCache,
    /// The policy for dialing them.
    pub dial_policy: DialPolicy,
    /// The relay's own `peers.address`.
    pub own_address: String,
    /// Whether a mirror may run on the relay's machine.
    pub allow_same_machine: bool,
    /// Relays that are never chosen.
    pub blocklist: vireo_directory_client::Blocklist,
}

/// The relay, as its [`MirrorSource`] calls it.
pub trait SourceNode: Sync {
    /// Fails if the store must not be replaced, because it belongs to another relay. It is called
    /// before the first request to the directory.
    fn prepare_start(&self) -> anyhow::Result<()>;
    /// Returns whether the store contains every commit that `receipt` covers.
    fn contains_receipt(&self, receipt: Signed<Receipt>) -> anyhow::Result<bool>;
    /// Returns whether the directory's last answer shows a restore since which the relay has not reported.
    fn is_directory_restored(&self) -> bool;
    /// Keeps the relay from serving until it has committed the departures of a takeover.
    fn suspend_service(&self);
    /// Called before the first commit to a segment. A takeover that a restored directory has lost may
    /// have sealed the previous one, so a lease from before the restore must not continue.
    fn prepare_segment(&self);
    /// Continues the lease of the previous process, whose last commit ends the store. Returns whether it can.
    fn resume_service(&self) -> bool;
    /// Returns the lease, on a clock that is at most `offset_ms` ahead of this machine's uptime.
    fn export_lease(&self, offset_ms: i64) -> Option<Blob>;

    /// Like [`Self::resume_service`], with an exported `lease`. This machine's uptime is at most
    /// `offset_ms` ahead of its clock.
    fn resume_exported_lease(&self, lease: &[u8], offset_ms: i64) -> bool;

    /// Returns the descriptors that the previous process has stored.
    fn list_stored_descriptors(&self) -> Vec<Signed<RelayDescriptor>>;

    /// Lets the relay commit through `queue`, which the future may already do.
    fn start_term(&self, queue: &CommitQueue) -> impl Future<Output = anyhow::Result<()>> + Send;
    /// Announces that the queue is about to close.
    fn end_term(&self);
}

/// Why a mirrored relay cannot continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum SourceError {
    #[error("neither the data directory nor a mirror contains the directory's receipt")]
    Rollback(Receipt),
    #[error("another process with this relay's key renews its lease or has replaced its mirrors")]
    RunningCopy,
    #[error("the relay is taken over")]
    TakenOver,
    #[error("the relay is decommissioned")]
    Decommissioned,
    #[error(
        "mirror.enabled is false, but mirrors hold a copy of this relay. This start would delete \
         that, and make every other data directory of the relay unusable; nothing was changed. A \
         test copy must not run with the relay's key. To serve from this disk alone, also set \
         mirror.discard_copies = true"
    )]
    StillMirrored,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Other(#[from] anyhow::Error),
}

impl MirrorSource {
    /// Creates a source that does nothing until [`Self::run`].
    pub fn new(options: SourceOptions) -> Arc<Self> {
        // A relay that restarts more often than `check_interval` is still checked sometimes.
        let elapsed = options.config.check_interval.mul_f64(rand::random());
        Arc::new(Self {
            identity: Identity::from_seed(&options.key.to_seed()),
            chain_key: ChainKey::derive(&options.key),
            writer_records: Arc::new(WriterRecords::new(
                options.key.to_id(),
                &options.data_directory,
            )),
            placement: Mutex::new(Placement::new(&options.own_address, &options.config)),
            progress: Mutex::default(),
            peak_latency: Mutex::default(),
            surge_detector: Mutex::default(),
            bulk_rate: BulkRate::new(Instant::now()).into(),
            awaited_mirrors: watch::Sender::default(),
            link_changed: Notify::new(),
            takeover_epoch: watch::Sender::new(0),
            register_check: Notify::new(),
            export: None,
            initial_directory_addresses: options.directory.get_federation().directory_addresses,
            suspect_segments: Mutex::default(),
            checked_at: Mutex::new(
                Instant::now().checked_sub(elapsed).unwrap_or_else(Instant::now),
            ),
            options,
        })
    }

    /// Starts, restoring the store if necessary, and commits until `stop` is cancelled.
    pub async fn run(
        self: &Arc<Self>,
        node: &impl SourceNode,
        stop: &CancellationToken,
    ) -> Result<(), SourceError> {
        let run_writers = async {
            let mut restart_count = 0;
            while let Some(result) = stop.run_until_cancelled(self.start_writer(node)).await {
                let (writer, log) = result?;
                let repair_at = Instant::now() + REPAIR_BACKOFF.compute_delay(restart_count);
                match self.serve(writer, log, node, stop, repair_at).await {
                    Ok(()) => restart_count += 1,
                    Err(SourceError::TakenOver) => tracing::warn!(
                        "the relay is taken over; it starts again to keep the remaining accounts"
                    ),
                    Err(error) => return Err(error),
                }
            }
            self.update_status(|status| status.state = SourceState::Stopped);
            Ok(())
        };
        tokio::select! {
            result = run_writers => result,
            never = self.survey_candidates() => match never {},
        }
    }

    /// Makes the writer read its register now, because a repair may not have restored its last segment.
    /// Returns false until the writer has left a segment that is newer than the register.
    pub async fn check_repaired_register(&self) -> Result<bool, DirectoryError> {
        self.register_check.notify_one();
        let Some(link) = self.list_links().pop() else { return Ok(true) };
        let (directory, relay) = (&self.options.directory, self.options.key.to_id());
        let stored = directory.read_mirror_register(relay, Consistency::Linearizable).await?;
        Ok(stored.is_none_or(|(_, register)| register.epoch >= link.handle.epoch))
    }

    /// Ends the writer, if it started before a takeover raised the register to `register_epoch`.
    pub fn handle_takeover(&self, register_epoch: u64) {
        self.takeover_epoch.send_modify(|epoch| *epoch = register_epoch.max(*epoch));
    }

    /// A directory node must not hold both a segment and its key.
    fn derive_deposited_key(&self, segment: &Segment) -> Blob {
        let key = Cipher::derive(&self.options.key, segment.id).to_deposited_key();
        MaskKey::derive(&self.options.key).apply_mask(segment, &key)
    }

    fn create_append(&self, segment: Segment, is_self_contained: bool) -> MirrorOperation {
        let key = Some(self.derive_deposited_key(&segment));
        MirrorOperation::Append { segment, is_self_contained, key }
    }

    /// Repeats `operation` until the directory answers.
    async fn call_directory(
        &self,
        operation: MirrorOperation,
    ) -> Result<MirrorOperationResult, SourceError> {
        call_directory(&self.options.directory, operation, |error| self.set_wait_reason(error))
            .await
    }
}

/// Returns whether the register of the relay that `directory` authenticates lists a segment.
pub async fn has_mirror(directory: &DirectoryClient) -> Result<bool, SourceError> {
    let report_error = |error| tracing::warn!(error, "cannot read the mirror register; retrying");
    let result = call_directory(directory, MirrorOperation::Read, report_error).await?;
    Ok(!result.register.segments.is_empty())
}

/// Empties the register of a relay that serves without mirrors, so that they delete its data.
pub async fn clear_register(directory: &DirectoryClient) -> Result<(), SourceError> {
    let mut operation = MirrorOperation::Read;
    loop {
        let register = call_directory(directory, operation, drop).await?.register;
        if register.segments.is_empty() {
            return Ok(());
        }
        operation = MirrorOperation::Clear { epoch: register.epoch };
    }
}

async fn call_directory(
    directory: &DirectoryClient,
    operation: MirrorOperation,
    report_error: impl Fn(String),
) -> Result<MirrorOperationResult, SourceError> {
    loop {
        match directory.apply_mirror_operation(operation.clone()).await {
            Ok(result) => return Ok(result),
            Err(DirectoryError::Refused(error)) if error.code == ErrorCode::Unauthorized => {
                return Err(SourceError::Decommissioned);
            }
            Err(error) => report_error(error.to_string()),
        }
        tokio::time::sleep(DIRECTORY_RETRY_DELAY).await;
    }
}

async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task next.
        Err(_) => std::future::pending().await,
    }
}

/// The delay before an attempt that follows a failure to reach or to find a mirror.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(500));
/// A repair interrupts the service, so a disk that keeps failing is repaired ever more rarely.
const REPAIR_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
const DIRECTORY_RETRY_DELAY: Duration = Duration::from_millis(500);
