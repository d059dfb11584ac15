//! Brings a store up to an adopted base from its mirrors' copies.

use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::Instant;
use vireo_mirror_rules::{Adoption, Coverage, IntegrityError, LocalLog, Record, SegmentCopy};
use vireo_protocol::mirror::{
    LogPosition, MirrorAddress, MirrorRegister, MirrorRequest, ReadRange, SegmentId,
};
use vireo_storage::{FORMAT_VERSION, StoreError};

use crate::client::{Connection, MirrorError};
use crate::local::{LocalStore, add_head};
use crate::start::{Start, StartError};
use crate::transfer::{PlannedRead, plan_full_reads, plan_log_reads};
use crate::{MirrorSource, SourceError, SourceState};

/// The copies that a start has found to be damaged, each with the error.
pub(crate) type RefusedCopies = Vec<(MirrorAddress, SegmentId, MirrorError)>;

struct Plan {
    reads: Vec<PlannedRead>,
    /// The local tail after which the reads continue, or `None` if they replace the store.
    prefix: Option<LogPosition>,
}

impl<N> Start<'_, N> {
    /// Makes the store end at the base of `adoption`. If the log up to `prefix` is a prefix of that,
    /// and the mirrors still have the rest, only the rest is read. Otherwise the store is replaced,
    /// and only once all data is authenticated.
    pub async fn restore_store(
        &mut self,
        register: &MirrorRegister,
        prefix: Option<LogPosition>,
        adoption: Adoption,
    ) -> Result<(), StartError> {
        let segment_mirrors = register.segments.iter().flat_map(|segment| &segment.mirrors);
        let mut mirrors: Vec<_> = segment_mirrors.map(|mirror| mirror.address.clone()).collect();
        mirrors.sort();
        mirrors.dedup();
        let mut prefix = prefix.filter(|prefix| prefix.index < adoption.base.index);
        loop {
            let (plan, mut connections) =
                self.create_plan(register, &mirrors, prefix, adoption.base).await?;
            let (source, continued_log) = (self.source, plan.prefix);
            let (sender, records) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
            let (download_result, install_result) = tokio::join!(
                source.download_records(&plan, &mut connections, adoption.base, sender),
                self.run_on_store(move |store| install_records(
                    store,
                    continued_log,
                    adoption,
                    records
                )),
            );
            source.update_status(|status| status.state = SourceState::Starting);
            let Err((read, error)) = download_result else { return Ok(install_result?) };
            if !matches!(install_result, Err(StoreError::InvalidSnapshot(_))) {
                install_result?;
            }
            let mirror = &mirrors[read.mirror_index];
            match error {
                // The local log has forked from the confirmed one.
                None => prefix = None,
                Some(error) => {
                    let reason = format!("cannot restore from {mirror}: {error}");
                    self.refused_copies
                        .extend(error.is_damage().then(|| (mirror.clone(), read.segment, error)));
                    return Err(StartError::Wait(reason));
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
    ) -> Result<(Plan, Vec<Option<Connection>>), StartError> {
        let mut answers = FuturesUnordered::new();
        for (index, mirror) in mirrors.iter().enumerate() {
            answers.push(async move {
                (index, self.fetch_segments(mirror, MirrorRequest::ListSegments).await)
            });
        }
        let mut connections: Vec<_> = std::iter::repeat_with(|| None).take(mirrors.len()).collect();
        let (mut copies, mut damaged_copies, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        let mut plan = select_reads(&copies, prefix, target)?;
        while plan.is_none()
            && let Some((index, answer)) = answers.next().await
        {
            match answer {
                Ok(None) => {}
                Ok(Some((connection, summaries))) => {
                    connections[index] = Some(connection);
                    copies.extend(self.source.convert_summaries(register, index, &summaries));
                    copies
                        .retain(|copy| !self.is_refused(&mirrors[copy.mirror_index], copy.segment));
                    damaged_copies.extend(copies.extract_if(.., |copy| copy.is_damaged));
                    plan = select_reads(&copies, prefix, target)?;
                }
                Err(error) => failures.push((mirrors[index].clone(), error)),
            }
        }
        if plan.is_none() {
            // The damage may lie outside the needed data.
            copies.extend(damaged_copies);
            plan = select_reads(&copies, prefix, target)?;
        }
        match plan {
            Some(plan) => Ok((plan, connections)),
            None if !failures.is_empty() => Err(self.wait_for_mirrors(failures)),
            None => Err(SourceError::Unrestorable(match self.refused_copies.last() {
                Some((mirror, _, error)) => format!("{mirror} is refused because {error}"),
                None => format!("the mirrors hold no complete copy up to commit {}", target.index),
            })
            .into()),
        }
    }

    fn is_refused(&self, mirror: &MirrorAddress, segment: SegmentId) -> bool {
        self.refused_copies.iter().any(|refused| (&refused.0, refused.1) == (mirror, segment))
    }
}

fn select_reads(
    copies: &[SegmentCopy],
    prefix: Option<LogPosition>,
    target: LogPosition,
) -> Result<Option<Plan>, SourceError> {
    let coverage = Coverage::compute(copies, target.index);
    let mut versions = coverage.parts.iter().map(|(_, part)| part.label.format_version);
    if let Some(version) = versions.find(|&version| version > FORMAT_VERSION) {
        return Err(SourceError::Other(anyhow::anyhow!(
            "the mirror's copy has format version {version}, but this release supports at most \
             {FORMAT_VERSION}: run a newer release"
        )));
    }
    if let Some(reads) = prefix.and_then(|prefix| plan_log_reads(&coverage, prefix.index)) {
        return Ok(Some(Plan { reads, prefix }));
    }
    Ok(plan_full_reads(&coverage).map(|reads| Plan { reads, prefix: None }))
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
        let total_bytes =
            plan.reads.iter().map(|read| read.byte_count).fold(0, u64::saturating_add);
        let mut progress = RestoreProgress::start(self, total_bytes, plan.prefix, target);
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
                progress.add_records(&records);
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
        progress.add_records(&[]);
        progress
    }

    fn add_records(&mut self, records: &[Record]) {
        self.restored_bytes +=
            records.iter().map(|record| record.payload().len() as u64).sum::<u64>();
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
    let create_batch = |record: &Record| {
        add_head(record.payload(), LocalLog { tail: record.position(), writer_id })
    };
    match prefix {
        Some(prefix)
            if base.index - prefix.index <= MAX_LOGGED_RECORD_COUNT && store.log.is_ok() =>
        {
            records.try_for_each(|record| store.commit_payload(&create_batch(&record?)))
        }
        Some(_) => store.update_without_log(|database| {
            records.try_for_each(|record| {
                let record = record?;
                database.apply(record.position().index, &create_batch(&record), Bytes::new())
            })
        }),
        None => store.update_without_log(|database| {
            let batches = records.map(|record| Ok(record?.payload().clone()));
            let head = add_head(&[], LocalLog { tail: base, writer_id });
            database.install_batches(base.index, batches.chain([Ok(head)]))
        }),
    }
}

/// Up to this many records, a sync for each is quicker than a checkpoint of a full write buffer.
const MAX_LOGGED_RECORD_COUNT: u64 = 64;
const MAX_QUEUED_FRAME_COUNT: usize = 16;
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(2);
