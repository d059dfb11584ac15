//! The end of a start: puts the adopted log on two disks, and registers the writer's first segment.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use vireo_mirror_rules::{Cipher, Record, RegisterOutcome, Source};
use vireo_protocol::mirror::{
    MAX_SEGMENT_COUNT, MirrorAddress, MirrorKind, MirrorOperation, MirrorRegister, Segment,
    SegmentId,
};
use vireo_reliability::Backoff;

use crate::client::MirrorError;
use crate::start::{REGISTER_CHANGED, StartError, Writer};
use crate::survey::OpenMirror;
use crate::transfer::encrypt_frames;
use crate::{MirrorSource, run_blocking};

/// The attempts of one start to register a segment.
pub(crate) struct FirstSegment<'a> {
    source: &'a MirrorSource,
    /// The candidates that opened a segment but did not take the base, the latest last.
    failed_mirrors: Vec<MirrorAddress>,
    copy_failure_count: u32,
    /// The epoch and id of a segment that too few mirrors have opened. Repeated attempts reuse it,
    /// so that they leave one empty segment on a mirror.
    empty_segment: Option<(u64, SegmentId)>,
}

impl<'a> FirstSegment<'a> {
    pub fn new(source: &'a MirrorSource) -> Self {
        Self { source, failed_mirrors: Vec::new(), copy_failure_count: 0, empty_segment: None }
    }

    /// Appends the first segment of `rules`. Its mirrors first get `records`, which are on the local
    /// disk only, or a checkpoint if the log no longer has those or `register` is full.
    pub async fn register_segment(
        &mut self,
        mut rules: Source,
        register: &MirrorRegister,
        records: Option<Vec<Record>>,
    ) -> Result<Writer, StartError> {
        let (source, epoch) = (self.source, rules.next_epoch());
        self.empty_segment.take_if(|segment| segment.0 != epoch);
        let (_, id) = *self.empty_segment.get_or_insert((epoch, SegmentId(rand::random())));
        let records = records.filter(|_| register.segments.len() < MAX_SEGMENT_COUNT);
        let opening = source.open_mirrors(id, epoch, self.list_candidates(register), OPEN_DELAY);
        let mirrors = opening.await.map_err(StartError::Wait)?;
        self.empty_segment = None;
        let copies = self.copy_base_to_quorum(mirrors, records.as_deref()).await;
        let mirrors = copies.map_err(|(mirror, error)| self.record_copy_failure(mirror, error))?;
        rules.handle_base_copied();
        let segment_mirrors = mirrors.iter().map(OpenMirror::to_segment_mirror).collect();
        let image_mirror = source.carry_image_mirror(register, &mirrors);
        let segment =
            rules.propose_segment(id, segment_mirrors, source.options.config.quorum, image_mirror);
        let segment = segment.expect("the base is copied, and nothing else is proposed");
        let masked = register.segments.iter().filter(|segment| segment.has_masked_key());
        let keys = Vec::from_iter(masked.map(|item| (item.id, source.derive_deposited_key(item))));
        if !keys.is_empty() {
            source.call_directory(MirrorOperation::DepositKeys(keys)).await?;
        }
        let operation = source.create_append(segment, records.is_none());
        let register = source.call_directory(operation).await?.register;
        match rules.handle_register(&register) {
            RegisterOutcome::Activated => Ok(Writer { rules, register, mirrors }),
            _ => Err(StartError::Wait(REGISTER_CHANGED.into())),
        }
    }

    /// Returns those of `mirrors` that have taken the base, or the failure that prevents a quorum.
    /// Once a quorum has it, the others get as long again. A later switch adds those that miss that.
    async fn copy_base_to_quorum(
        &self,
        mirrors: Vec<OpenMirror>,
        records: Option<&[Record]>,
    ) -> Result<Vec<OpenMirror>, (MirrorAddress, MirrorError)> {
        let (quorum, start_time) = (self.source.options.config.quorum, Instant::now());
        let copy_base =
            |mut mirror| async move { (self.copy_base(&mut mirror, records).await, mirror) };
        let mut copies = FuturesUnordered::from_iter(mirrors.into_iter().map(copy_base));
        let mut ready_mirrors = Vec::new();
        while ready_mirrors.len() < quorum {
            match copies.next().await.expect("enough copies remain for a quorum") {
                (Ok(()), mirror) => ready_mirrors.push(mirror),
                (Err(error), mirror) if ready_mirrors.len() + copies.len() < quorum => {
                    return Err((mirror.address, error));
                }
                (Err(error), mirror) => {
                    tracing::warn!("starting without {}: {error}", mirror.address)
                }
            }
        }
        let wait_for_others = async {
            while let Some((result, mirror)) = copies.next().await {
                ready_mirrors.extend(result.is_ok().then_some(mirror));
            }
        };
        let _ = timeout(start_time.elapsed().max(OPEN_DELAY), wait_for_others).await;
        Ok(ready_mirrors)
    }

    fn record_copy_failure(&mut self, mirror: MirrorAddress, error: MirrorError) -> StartError {
        if let MirrorError::Store(error) = error {
            return error.into();
        }
        let reason = format!("cannot copy the last commits to {mirror}: {error}");
        self.failed_mirrors.retain(|failed| *failed != mirror);
        self.failed_mirrors.push(mirror);
        self.copy_failure_count += 1;
        StartError::Wait(reason)
    }

    /// The previous mirrors come first, because they need no backfill, unless they have just failed.
    fn list_candidates(&self, register: &MirrorRegister) -> Vec<MirrorAddress> {
        let options = &self.source.options;
        let segment = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty());
        let previous = segment.into_iter().flat_map(Segment::iterate_addresses);
        let mut candidates = Vec::new();
        for address in previous {
            candidates.extend(self.source.list_successors(address));
            candidates.push(address.clone());
        }
        candidates.retain(|mirror| match mirror.kind {
            MirrorKind::Standalone => {
                options.config.standalone.iter().any(|item| item.address == mirror.address)
            }
            _ => !options.blocklist.contains(&mirror.key),
        });
        self.source.update_candidates();
        let mut others = self.source.placement.lock().list_replacements(&candidates);
        others.retain(|other| !candidates.contains(other));
        candidates.extend(others);
        candidates.sort_by_key(|mirror| self.failed_mirrors.iter().position(|item| item == mirror));
        candidates
    }

    async fn copy_base(
        &self,
        mirror: &mut OpenMirror,
        records: Option<&[Record]>,
    ) -> Result<(), MirrorError> {
        let OpenMirror { connection, handle, .. } = mirror;
        connection.responses.set_timeout(COPY_BACKOFF.compute_delay(self.copy_failure_count));
        match records {
            Some([]) => {}
            Some(records) => {
                for blocks in
                    encrypt_frames(&Cipher::derive(&self.source.options.key, handle.id), records)
                {
                    connection.append_blocks(*handle, blocks).await?;
                }
            }
            None => {
                self.source.set_wait_reason(format!(
                    "the relay is copying its store to {}",
                    mirror.address
                ));
                let database = self.source.options.database.clone();
                run_blocking(move || database.write_checkpoint()).await?;
                let mut next_key = Some(Vec::new());
                while let Some(start_key) = next_key {
                    next_key =
                        self.source.upload_part(connection, *handle, start_key, None).await?;
                }
            }
        }
        Ok(())
    }
}

/// Longer than in a switch, because any mirror but the previous one needs a backfill.
const OPEN_DELAY: Duration = Duration::from_secs(1);
/// The timeout for one frame of the base. It doubles, because the slow link may be this relay's.
const COPY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_mins(10));
