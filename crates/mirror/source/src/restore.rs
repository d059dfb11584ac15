//! Brings a store up to an adopted base from its mirrors' copies.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use vireo_mirror_rules::{Adoption, Coverage, LocalLog, Record};
use vireo_protocol::mirror::{LogPosition, MirrorAddress, MirrorRegister};
use vireo_storage::{FORMAT_VERSION, Image, ImageOrigin, PartialFiles, StoreError, SweepThreshold};

use crate::client::MirrorError;
use crate::download::{
    CopyId, Download, DownloadError, Frame, MAX_QUEUED_FRAME_COUNT, Plan, Purpose,
};
use crate::image_download::{ImageDownload, ImagePacks};
use crate::local::{LocalStore, StoreHandle, add_head};
use crate::transfer::{plan_full_reads, plan_log_reads};
use crate::{MirrorSource, SourceError, SourceState};

/// Restores one store, in as many attempts as it takes.
pub(crate) struct Restorer<'a> {
    source: &'a Arc<MirrorSource>,
    /// The copies whose read has failed, each once and the latest last. They are the last resort.
    failed_copies: Vec<CopyId>,
}

/// Why an attempt has ended. The store is then as it was, or a longer prefix of the adopted log.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RestoreError {
    #[error("it needs {}", describe_failures(.0))]
    Unreachable(Vec<(MirrorAddress, MirrorError)>),
    #[error("the mirrors hold no complete copy up to commit {0}")]
    Incomplete(u64),
    #[error("cannot read from {0}: {1}")]
    Read(MirrorAddress, MirrorError),
    #[error("a mirror was declared lost")]
    Interrupted,
    /// Nothing that a mirror can cause.
    #[error(transparent)]
    Fatal(#[from] SourceError),
}

impl<'a> Restorer<'a> {
    pub fn new(source: &'a Arc<MirrorSource>) -> Self {
        Self { source, failed_copies: Vec::new() }
    }

    /// Makes `store` end at the base of `adoption`. If its log up to `prefix` is a prefix of that,
    /// the rest can be committed to it. Otherwise it is replaced, once all data is authenticated.
    /// A replacement ends with `local_records`, which no mirror has. An empty store instead gets only the
    /// required pages of a large image that is not the only copy, and the others while it serves.
    ///
    /// If the store `is_outdated`, so that it can never serve, and its replacement does not fit beside
    /// it, the data is authenticated first, and read again into an empty store.
    pub async fn restore_store(
        &mut self,
        store: &mut StoreHandle,
        register: &MirrorRegister,
        mut prefix: Option<LogPosition>,
        adoption: Adoption,
        local_records: &[Record],
        is_outdated: bool,
    ) -> Result<(), RestoreError> {
        let (source, start_time) = (self.source, Instant::now());
        let target = local_records.first().map_or(adoption.base, Record::previous_position);
        let available_bytes = store.database.collect_statistics().available_bytes;
        let mut declaration = pin!(source.wait_for_declaration());
        let mut should_clear_store = false;
        loop {
            let select_reads =
                move |coverage: &Coverage| select_reads(coverage, prefix, available_bytes);
            let open_download = async {
                let mut download = source
                    .plan_download(
                        register,
                        target,
                        Purpose::Restore { failed_copies: &self.failed_copies },
                        select_reads,
                    )
                    .await?;
                let total_bytes = download.plan.sum_bytes();
                match should_clear_store {
                    true => Ok((None, download, total_bytes)),
                    false => Ok::<_, RestoreError>((
                        open_image(source, register, &mut download).await.transpose(),
                        download,
                        total_bytes,
                    )),
                }
            };
            let (image, download, total_bytes) = tokio::select! {
                result = open_download => result?,
                () = &mut declaration => return Err(RestoreError::Interrupted),
            };
            let image = image.transpose().map_err(|error| self.record_failure(error))?;
            let (continued_log, is_redundant) = (download.plan.prefix, download.is_redundant);
            let progress =
                Arc::new(RestoreProgress::start(source, total_bytes, continued_log, target));
            let (sender, records) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
            let (stop, has_image) = (CancellationToken::new(), image.is_some());
            let download = async {
                let _guard = stop.clone().drop_guard();
                let read = async {
                    download.read_frames(sender, |count| progress.add_bytes(count as u64)).await?;
                    if has_image {
                        stop.cancelled().await;
                    }
                    Ok(())
                };
                tokio::select! {
                    result = read => Ok(result),
                    () = &mut declaration => Err(RestoreError::Interrupted),
                }
            };
            let (local_records, stop, image_progress) =
                (local_records.to_vec(), stop.clone(), progress.clone());
            let install = store.run_blocking(move |store| {
                let records = iterate_records(records).chain(local_records.into_iter().map(Ok));
                let head = LocalLog { tail: adoption.base, writer_id: adoption.writer_id };
                match image {
                    Some(image) => install_image(
                        store,
                        head,
                        image,
                        records,
                        is_redundant,
                        stop,
                        &image_progress,
                    ),
                    None if should_clear_store => Ok(clear_store(store, records)?),
                    None => Ok(install_records(store, continued_log, head, records)?),
                }
            });
            let (download_result, install_result) = tokio::join!(download, install);
            source.update_status(|status| status.state = SourceState::Starting);
            let install_result = match install_result {
                Ok(()) => Ok(()),
                Err(DownloadError::Store(error)) => Err(error),
                Err(error) => return Err(self.record_failure(error)),
            };
            if install_result.as_ref().is_err_and(StoreError::is_disk_full)
                && is_outdated
                && continued_log.is_none()
                && store.database.applied_index() > 0
                && !should_clear_store
            {
                tracing::warn!("{CLEARING_STORE}");
                (should_clear_store, prefix) = (true, None);
                continue;
            }
            let is_complete = matches!(download_result, Ok(Ok(())));
            if is_complete || !matches!(install_result, Err(StoreError::InvalidSnapshot(_))) {
                install_result.map_err(|error| match error.is_disk_full() {
                    true => SourceError::Other(anyhow::Error::from(error).context(NO_SPACE)),
                    false => error.into(),
                })?;
            }
            match download_result? {
                Ok(()) if should_clear_store => should_clear_store = false,
                Ok(()) => {
                    let (bytes, duration) = (progress.state.lock().0, start_time.elapsed());
                    tracing::info!(bytes, ?duration, "the relay has read its data from its mirror");
                    return Ok(());
                }
                Err(DownloadError::Forked) => prefix = None,
                Err(error) => return Err(self.record_failure(error)),
            }
        }
    }

    fn record_failure(&mut self, error: DownloadError) -> RestoreError {
        let DownloadError::Read { mirror, segment, error } = error else {
            return SourceError::Other(error.into()).into();
        };
        let copy = ((*mirror).clone(), segment);
        self.failed_copies.retain(|failed| *failed != copy);
        self.failed_copies.push(copy);
        RestoreError::Read(*mirror, error)
    }
}

fn describe_failures(failures: &[(MirrorAddress, MirrorError)]) -> String {
    let failures = failures.iter().map(|(mirror, error)| format!("{mirror} ({error})"));
    failures.collect::<Vec<_>>().join(" and ")
}

/// Prefers the log after `prefix`, unless its records are so many that a sync for each takes longer
/// than a replacement of the store, and `available_bytes` suffice for that. An empty store prefers an image.
fn select_reads(
    coverage: &Coverage,
    prefix: Option<LogPosition>,
    available_bytes: u64,
) -> Result<Option<Plan>, SourceError> {
    let mut versions = coverage.parts.iter().map(|(_, part)| part.label.format_version);
    if let Some(version) = versions.find(|&version| version > FORMAT_VERSION) {
        return Err(SourceError::Other(anyhow::anyhow!(
            "the mirror's copy has format version {version}, but this release supports at most \
             {FORMAT_VERSION}: run a newer release"
        )));
    }
    let replacement = plan_full_reads(coverage).map(|reads| Plan {
        reads,
        prefix: None,
        image: ImagePacks::from_coverage(coverage),
    });
    let has_image = replacement.as_ref().is_some_and(|plan| plan.image.is_some());
    if let Some(tail) = prefix.filter(|tail| tail.index > 0 || !has_image)
        && let Some(reads) = plan_log_reads(coverage, tail.index)
        && replacement.as_ref().map(Plan::sum_bytes).is_none_or(|byte_count| {
            coverage.target_index - tail.index
                <= MIN_REPLACEMENT_SYNC_COUNT + byte_count / BYTES_PER_SYNC
                || byte_count > available_bytes / 2
        })
    {
        return Ok(Some(Plan { reads, prefix, image: None }));
    }
    Ok(replacement)
}

struct RestoreProgress {
    source: Arc<MirrorSource>,
    total_bytes: u64,
    /// The bytes so far, and when they were last logged.
    state: Mutex<(u64, Instant)>,
}

impl RestoreProgress {
    fn start(
        source: &Arc<MirrorSource>,
        total_bytes: u64,
        prefix: Option<LogPosition>,
        target: LogPosition,
    ) -> Self {
        let local_index = prefix.map_or(0, |prefix| prefix.index);
        tracing::info!(local_index, mirror_index = target.index, "restoring from the mirror");
        source.update_status(|status| {
            (status.state, status.restore_total_bytes) = (SourceState::Restoring, total_bytes)
        });
        let progress =
            Self { source: source.clone(), total_bytes, state: Mutex::new((0, Instant::now())) };
        progress.add_bytes(0);
        progress
    }

    fn add_bytes(&self, byte_count: u64) {
        let (restored_bytes, logged_at) = &mut *self.state.lock();
        *restored_bytes += byte_count;
        let (restored_mib, total_mib) = (*restored_bytes >> 20, self.total_bytes.div_ceil(1 << 20));
        let text = format!("restoring from the mirror: {restored_mib} of at most {total_mib} MiB");
        if logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
            *logged_at = Instant::now();
            tracing::info!("{text}");
        }
        self.source.update_status(|status| {
            (status.restored_bytes, status.wait_reason) = (*restored_bytes, Some(text))
        });
    }
}

/// Writes the downloaded records to the store. Blocks. An incomplete download leaves a longer prefix
/// of the adopted log, or the store as it was.
fn install_records(
    store: &mut LocalStore,
    prefix: Option<LogPosition>,
    head: LocalLog,
    mut records: impl Iterator<Item = Result<Record, StoreError>>,
) -> Result<(), StoreError> {
    if prefix.is_none() {
        return store.replace_state(head, records.map(|record| Ok(record?.payload().clone())));
    }
    let mut threshold = SweepThreshold::default();
    records.try_for_each(|record| {
        let record = record?;
        let head = LocalLog { tail: record.position(), ..head };
        store.replace_damaged_log()?;
        store.database.reclaim_space(&mut threshold)?;
        store.commit_payload(&add_head(record.payload(), head))
    })
}

/// Reads the description of the image of `download`, if it has one, and removes its packs from the plan.
async fn open_image(
    source: &Arc<MirrorSource>,
    register: &MirrorRegister,
    download: &mut Download<'_>,
) -> Result<Option<(Image, ImageDownload)>, DownloadError> {
    let Some(packs) = &download.plan.image else { return Ok(None) };
    download.plan.reads.retain(|read| read.pack.is_none());
    Ok(Some(ImageDownload::open(source, register, &mut download.connections, packs).await?))
}

/// Replaces the store with `download` and the later `records`, and then cancels `stop`. Blocks.
fn install_image(
    store: &mut LocalStore,
    head: LocalLog,
    (image, download): (Image, ImageDownload),
    records: impl Iterator<Item = Result<Record, StoreError>>,
    is_redundant: bool,
    stop: CancellationToken,
    progress: &RestoreProgress,
) -> Result<(), DownloadError> {
    let (source, _guard, mut read_error) = (&progress.source, stop.clone().drop_guard(), None);
    // Any other store may be worth more than an incomplete one, and a relay without mirrors releases them.
    let origin = if source.export.is_some() {
        ImageOrigin::Untrusted
    } else if is_redundant && source.options.config.enabled && store.database.applied_index() == 0 {
        ImageOrigin::OwnOnDemand
    } else {
        ImageOrigin::Own
    };
    let write_pages = |files: &PartialFiles, ranges| {
        match download.fetch_pages(files, ranges, &stop, |count| progress.add_bytes(count)) {
            Ok(true) => return Ok(()),
            Err(DownloadError::Store(error)) => return Err(error),
            result => read_error = result.err(),
        }
        Err(create_download_error())
    };
    let batches = records.map(|record| Ok(record?.payload().clone()));
    let result = store.install_image(head, &image, origin, write_pages, batches);
    read_error.map_or(Ok(()), Err)?;
    result?;
    Ok(store
        .database
        .get_partial_files()
        .map_or(Ok(()), |files| Arc::new(download).start_threads(files))?)
}

fn create_download_error() -> StoreError {
    StoreError::InvalidSnapshot("the download has failed".into())
}

/// Replaces the store with an empty one once `records` has yielded a complete download. Blocks.
fn clear_store(
    store: &mut LocalStore,
    mut records: impl Iterator<Item = Result<Record, StoreError>>,
) -> Result<(), StoreError> {
    records.try_for_each(|record| record.map(drop))?;
    store.clear_state()
}

/// An incomplete download ends with an error.
fn iterate_records(
    mut frames: mpsc::Receiver<Frame>,
) -> impl Iterator<Item = Result<Record, StoreError>> {
    let mut frame = Vec::new().into_iter();
    std::iter::from_fn(move || {
        while frame.len() == 0 {
            match frames.blocking_recv() {
                Some(records) => frame = records?.into_iter(),
                None => return Some(Err(create_download_error())),
            }
        }
        frame.next().map(Ok)
    })
}

const CLEARING_STORE: &str = "the volume has no room for the mirror's copy beside the outdated store; the \
                              relay checks that copy, deletes the store, and reads the copy again";
const NO_SPACE: &str = "the volume has no room for the mirror's copy beside the present store. Enlarge \
                        it, or move the data directory's files except mirror/ to another volume, so \
                        that the relay restores into an empty store";
/// A replacement of even a small store takes about as long as this many syncs.
const MIN_REPLACEMENT_SYNC_COUNT: u64 = 64;
/// A replacement reads and writes about this much in the time of one sync.
const BYTES_PER_SYNC: u64 = 64 << 10;
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(2);
