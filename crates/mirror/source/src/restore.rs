//! Brings a store up to an adopted base from its mirrors' copies.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::Instant;
use vireo_mirror_rules::{Adoption, Coverage, IntegrityError, LocalLog, Record, SegmentCopy};
use vireo_protocol::mirror::{
    FRAME_BLOCK_BYTES, LogPosition, MirrorAddress, MirrorRegister, MirrorRequest, ReadRange,
    SegmentId,
};
use vireo_storage::{FORMAT_VERSION, StoreError};

use crate::client::{Connection, MirrorError};
use crate::local::{LocalStore, StoreHandle, add_head};
use crate::transfer::{PlannedRead, plan_full_reads, plan_log_reads};
use crate::{MirrorSource, SourceError, SourceState};

/// Restores one store, in as many attempts as it takes.
pub(crate) struct Restorer<'a> {
    source: &'a MirrorSource,
    /// The copies whose read has failed, each once and the latest last. They are the last resort.
    failed_copies: Vec<(MirrorAddress, SegmentId)>,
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

struct Plan {
    reads: Vec<PlannedRead>,
    /// The local tail after which the reads continue, or `None` if they replace the store.
    prefix: Option<LogPosition>,
}

impl<'a> Restorer<'a> {
    pub fn new(source: &'a MirrorSource) -> Self {
        Self { source, failed_copies: Vec::new() }
    }

    /// Makes `store` end at the base of `adoption`. If its log up to `prefix` is a prefix of that,
    /// the rest can be committed to it. Otherwise it is replaced, once all data is authenticated.
    pub async fn restore_store(
        &mut self,
        store: &mut StoreHandle,
        register: &MirrorRegister,
        mut prefix: Option<LogPosition>,
        adoption: Adoption,
    ) -> Result<(), RestoreError> {
        let segment_mirrors = register.segments.iter().flat_map(|segment| &segment.mirrors);
        let mut mirrors: Vec<_> = segment_mirrors.map(|mirror| mirror.address.clone()).collect();
        mirrors.sort();
        mirrors.dedup();
        let source = self.source;
        let mut declaration = pin!(source.wait_for_declaration());
        loop {
            let (plan, mut connections) = tokio::select! {
                plan = self.create_plan(register, &mirrors, prefix, adoption.base) => plan?,
                () = &mut declaration => return Err(RestoreError::Interrupted),
            };
            let (sender, records) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
            let download = source.download_records(&plan, &mut connections, adoption.base, sender);
            let download = async {
                tokio::select! {
                    result = download => Ok(result),
                    () = &mut declaration => Err(RestoreError::Interrupted),
                }
            };
            let continued_log = plan.prefix;
            let (download_result, install_result) = tokio::join!(
                download,
                store.run_blocking(move |store| install_records(
                    store,
                    continued_log,
                    adoption,
                    records
                )),
            );
            source.update_status(|status| status.state = SourceState::Starting);
            let is_complete = matches!(download_result, Ok(Ok(())));
            if is_complete || !matches!(install_result, Err(StoreError::InvalidSnapshot(_))) {
                install_result.map_err(SourceError::from)?;
            }
            match download_result? {
                Ok(()) => return Ok(()),
                // The local log has forked from the confirmed one.
                Err((_, None)) => prefix = None,
                Err((read, Some(error))) => {
                    let copy = (mirrors[read.mirror_index].clone(), read.segment);
                    self.failed_copies.retain(|failed| *failed != copy);
                    self.failed_copies.push(copy.clone());
                    return Err(RestoreError::Read(copy.0, error));
                }
            }
        }
    }

    /// Asks `mirrors` what they hold, until that suffices. Returns a connection to each that has
    /// answered.
    async fn create_plan(
        &self,
        register: &MirrorRegister,
        mirrors: &[MirrorAddress],
        prefix: Option<LogPosition>,
        target: LogPosition,
    ) -> Result<(Plan, Vec<Option<Connection>>), RestoreError> {
        let mut answers = FuturesUnordered::new();
        for (index, mirror) in mirrors.iter().enumerate() {
            let list_segments = async move {
                let mut connection = self.source.connect(mirror).await?;
                let summaries = connection.fetch_segments(MirrorRequest::ListSegments).await?;
                Ok((connection, summaries))
            };
            answers.push(async move { (index, list_segments.await) });
        }
        let available_bytes = self.source.options.database.collect_statistics().available_bytes;
        let select_reads = |copies: &[_]| select_reads(copies, prefix, target, available_bytes);
        let find_failure = |copy: &SegmentCopy| {
            let mut failed_copies = self.failed_copies.iter();
            failed_copies.position(|(mirror, id)| {
                (mirror, *id) == (&mirrors[copy.mirror_index], copy.segment)
            })
        };
        let mut connections: Vec<_> = std::iter::repeat_with(|| None).take(mirrors.len()).collect();
        let (mut copies, mut suspect_copies, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        let mut plan = select_reads(&copies)?;
        while plan.is_none()
            && let Some((index, answer)) = answers.next().await
        {
            match answer {
                Ok((connection, summaries)) => {
                    connections[index] = Some(connection);
                    copies.extend(self.source.convert_summaries(register, index, &summaries));
                    suspect_copies
                        .extend(copies.extract_if(.., |copy| {
                            copy.is_damaged || find_failure(copy).is_some()
                        }));
                    plan = select_reads(&copies)?;
                }
                Err(error) => failures.push((mirrors[index].clone(), error)),
            }
        }
        // The damage may lie outside the needed data, or have been repaired.
        suspect_copies.sort_by_key(find_failure);
        let mut suspect_copies = suspect_copies.into_iter();
        while plan.is_none()
            && let Some(copy) = suspect_copies.next()
        {
            copies.push(copy);
            plan = select_reads(&copies)?;
        }
        failures.sort_by(|first, second| first.0.cmp(&second.0));
        match plan {
            Some(plan) => Ok((plan, connections)),
            None if failures.is_empty() => Err(RestoreError::Incomplete(target.index)),
            None => Err(RestoreError::Unreachable(failures)),
        }
    }
}

fn describe_failures(failures: &[(MirrorAddress, MirrorError)]) -> String {
    let failures = failures.iter().map(|(mirror, error)| format!("{mirror} ({error})"));
    failures.collect::<Vec<_>>().join(" and ")
}

/// Prefers the log after `prefix`, unless its records are so many that a sync for each takes longer
/// than a replacement of the store, and `available_bytes` suffice for that.
fn select_reads(
    copies: &[SegmentCopy],
    prefix: Option<LogPosition>,
    target: LogPosition,
    available_bytes: u64,
) -> Result<Option<Plan>, SourceError> {
    let coverage = Coverage::compute(copies, target.index);
    let mut versions = coverage.parts.iter().map(|(_, part)| part.label.format_version);
    if let Some(version) = versions.find(|&version| version > FORMAT_VERSION) {
        return Err(SourceError::Other(anyhow::anyhow!(
            "the mirror's copy has format version {version}, but this release supports at most \
             {FORMAT_VERSION}: run a newer release"
        )));
    }
    let replacement = plan_full_reads(&coverage).map(|reads| Plan { reads, prefix: None });
    if let Some(tail) = prefix
        && let Some(reads) = plan_log_reads(&coverage, tail.index)
        && replacement.as_ref().map(Plan::sum_bytes).is_none_or(|byte_count| {
            target.index - tail.index <= MIN_REPLACEMENT_SYNC_COUNT + byte_count / BYTES_PER_SYNC
                || byte_count > available_bytes / 2
        })
    {
        return Ok(Some(Plan { reads, prefix }));
    }
    Ok(replacement)
}

impl Plan {
    /// Returns an upper bound on the size of the reads, as far as the mirrors report it truthfully.
    fn sum_bytes(&self) -> u64 {
        self.reads.iter().map(|read| read.byte_count).fold(0, u64::saturating_add)
    }
}

impl MirrorSource {
    /// Sends the records of `plan` to `output`, and `None` after the last. An error names the failed
    /// read, and has no cause if the first record does not follow the plan's prefix.
    async fn download_records(
        &self,
        plan: &Plan,
        connections: &mut [Option<Connection>],
        target: LogPosition,
        output: mpsc::Sender<Option<Vec<Record>>>,
    ) -> Result<(), (PlannedRead, Option<MirrorError>)> {
        let mut progress = RestoreProgress::start(self, plan.sum_bytes(), plan.prefix, target);
        let mut log_tail = plan.prefix;
        for &read in &plan.reads {
            let connection =
                connections[read.mirror_index].as_mut().expect("the mirror has answered");
            let mut reader =
                self.start_read(connection, read).await.map_err(|error| (read, Some(error)))?;
            while let Some(records) =
                reader.receive_records().await.map_err(|error| (read, Some(error)))?
            {
                // The decoder checks the chain within one read.
                if let (ReadRange::Log { .. }, Some(first), Some(last)) =
                    (read.range, records.first(), records.last())
                {
                    let (index, tail) = (first.position().index, last.position());
                    let error = MirrorError::from(IntegrityError::Missing(index));
                    if log_tail.is_some_and(|previous| previous != first.previous_position()) {
                        return Err((read, (log_tail != plan.prefix).then_some(error)));
                    } else if tail.index == target.index && tail != target {
                        return Err((read, Some(error)));
                    }
                    log_tail = Some(tail);
                }
                let byte_count = records.iter().map(|record| record.payload().len()).sum();
                progress.add_bytes(byte_count);
                // A record can be much larger than a frame, and then waits for as many free slots.
                let slot_count = (byte_count / FRAME_BLOCK_BYTES).min(MAX_QUEUED_FRAME_COUNT);
                drop(output.reserve_many(slot_count).await);
                if output.send(Some(records)).await.is_err() {
                    // The installation reports its own error.
                    return Ok(());
                }
            }
        }
        let _ = output.send(None).await;
        tracing::info!(
            bytes = progress.restored_bytes,
            "the relay has read its data from its mirror"
        );
        Ok(())
    }
}

struct RestoreProgress<'a> {
    source: &'a MirrorSource,
    restored_bytes: u64,
    total_bytes: u64,
    logged_at: Instant,
}

impl<'a> RestoreProgress<'a> {
    fn start(
        source: &'a MirrorSource,
        total_bytes: u64,
        prefix: Option<LogPosition>,
        target: LogPosition,
    ) -> Self {
        let local_index = prefix.map_or(0, |prefix| prefix.index);
        tracing::info!(local_index, mirror_index = target.index, "restoring from the mirror");
        source.update_status(|status| {
            (status.state, status.restore_total_bytes) = (SourceState::Restoring, total_bytes)
        });
        let mut progress =
            Self { source, restored_bytes: 0, total_bytes, logged_at: Instant::now() };
        progress.add_bytes(0);
        progress
    }

    fn add_bytes(&mut self, byte_count: usize) {
        self.restored_bytes += byte_count as u64;
        let (restored_mib, total_mib) =
            (self.restored_bytes >> 20, self.total_bytes.div_ceil(1 << 20));
        let text = format!("restoring from the mirror: {restored_mib} of at most {total_mib} MiB");
        if self.logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
            self.logged_at = Instant::now();
            tracing::info!("{text}");
        }
        self.source.update_status(|status| {
            (status.restored_bytes, status.wait_reason) = (self.restored_bytes, Some(text))
        });
    }
}

/// Writes the downloaded records to the store. Blocks. An incomplete download leaves a longer prefix
/// of the adopted log, or the store as it was.
fn install_records(
    store: &mut LocalStore,
    prefix: Option<LogPosition>,
    Adoption { base, writer_id, .. }: Adoption,
    mut frames: mpsc::Receiver<Option<Vec<Record>>>,
) -> Result<(), StoreError> {
    let mut frame = Vec::new().into_iter();
    let mut records = std::iter::from_fn(move || {
        while frame.len() == 0 {
            match frames.blocking_recv() {
                Some(records) => frame = records?.into_iter(),
                None => {
                    return Some(Err(StoreError::InvalidSnapshot(
                        "the download has failed".into(),
                    )));
                }
            }
        }
        frame.next().map(Ok)
    });
    if prefix.is_none() {
        let batches = records.map(|record| Ok(record?.payload().clone()));
        return store.replace_state(LocalLog { tail: base, writer_id }, batches);
    }
    records.try_for_each(|record| {
        let record = record?;
        let head = LocalLog { tail: record.position(), writer_id };
        store.replace_damaged_log()?;
        store.commit_payload(&add_head(record.payload(), head))
    })
}

/// A replacement of even a small store takes about as long as this many syncs.
const MIN_REPLACEMENT_SYNC_COUNT: u64 = 64;
/// A replacement reads and writes about this much in the time of one sync.
const BYTES_PER_SYNC: u64 = 64 << 10;
const MAX_QUEUED_FRAME_COUNT: usize = 16;
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(2);
