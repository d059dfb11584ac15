//! Finds data on the mirrors that a register lists, and reads it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::timeout;
use vireo_mirror_rules::{Coverage, IntegrityError, Record, SegmentCopy, select_redundant_image};
use vireo_protocol::mirror::{
    FRAME_BLOCK_BYTES, LogPosition, MirrorAddress, MirrorRegister, MirrorRequest, ReadRange,
    Segment, SegmentId,
};
use vireo_storage::StoreError;

use crate::client::{Connection, MirrorError};
use crate::image_download::ImagePacks;
use crate::restore::RestoreError;
use crate::transfer::PlannedRead;
use crate::{MirrorSource, SourceError};

/// Names what one mirror holds of one segment.
pub(crate) type CopyId = (MirrorAddress, SegmentId);
/// The authentic records of one frame, or `None` after the last of a complete download.
pub(crate) type Frame = Option<Vec<Record>>;

pub(crate) struct Plan {
    pub reads: Vec<PlannedRead>,
    /// The local tail, if the first record must follow it.
    pub prefix: Option<LogPosition>,
    /// Present if the packs among `reads` are an image.
    pub image: Option<ImagePacks>,
}

impl Plan {
    /// Returns an upper bound on the size of the reads, as far as the mirrors report it truthfully.
    pub fn sum_bytes(&self) -> u64 {
        self.reads.iter().map(|read| read.byte_count).fold(0, u64::saturating_add)
    }
}

/// Who reads the mirrors.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    /// A start or an exporter. It uses `failed_copies` last, in their order.
    Restore { failed_copies: &'a [CopyId] },
    /// The running writer.
    CatchUp,
}

/// A plan, and a connection to each mirror that it reads.
pub(crate) struct Download<'a> {
    source: &'a MirrorSource,
    pub plan: Plan,
    /// Whether the plan has an image, and other mirrors than the image's hold a complete copy.
    pub is_redundant: bool,
    target: LogPosition,
    pub connections: Vec<(MirrorAddress, Connection)>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum DownloadError {
    #[error("the local log has forked from the confirmed one")]
    Forked,
    #[error("cannot read from {mirror}: {error}")]
    Read { mirror: Box<MirrorAddress>, segment: SegmentId, error: MirrorError },
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl DownloadError {
    /// Returns a function that converts the error of a read of `segment` from `mirror`.
    pub fn from_read(
        mirror: &MirrorAddress,
        segment: SegmentId,
    ) -> impl Fn(MirrorError) -> Self + Copy {
        move |error| match error {
            MirrorError::Store(error) => Self::Store(error),
            error => Self::Read { mirror: Box::new(mirror.clone()), segment, error },
        }
    }
}

impl MirrorSource {
    /// Asks the mirrors of `register` what they hold, until `select_reads` finds a plan in the data
    /// for `target`. Damaged copies are the last resort. For a large plan it prefers a redundant image.
    pub(crate) async fn plan_download(
        &self,
        register: &MirrorRegister,
        target: LogPosition,
        purpose: Purpose<'_>,
        select_reads: impl Fn(&Coverage) -> Result<Option<Plan>, SourceError>,
    ) -> Result<Download<'_>, RestoreError> {
        let (failed_copies, is_restore) = match purpose {
            Purpose::Restore { failed_copies } => (failed_copies, true),
            Purpose::CatchUp => (&[][..], false),
        };
        let last_segment = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty());
        let mut awaited_mirrors =
            Vec::from_iter(last_segment.into_iter().flat_map(Segment::iterate_addresses));
        let mut answers = FuturesUnordered::new();
        for mirror in list_mirrors(register) {
            // The previous writer must trim no pack that this restore reads.
            let request = match last_segment {
                Some(segment) if is_restore && segment.image_mirror.as_ref() == Some(&mirror) => {
                    MirrorRequest::Seal { epoch: segment.epoch }
                }
                _ => MirrorRequest::ListSegments,
            };
            answers.push(async move {
                let list_segments = async {
                    let mut connection = self.connect_to_copy(register, &mirror).await?;
                    Ok((connection.fetch_segments(request).await?, connection))
                };
                (list_segments.await, mirror)
            });
        }
        let select_reads = |copies: &[_]| select_reads(&Coverage::compute(copies, target.index));
        let is_large = |plan: &Plan| {
            is_restore
                && plan.prefix.is_none_or(|prefix| prefix.index == 0)
                && plan.sum_bytes() > MAX_SMALL_PLAN_BYTES
        };
        let (mut connections, mut failures) = (Vec::new(), Vec::new());
        let (mut copies, mut suspect_copies) = (Vec::<SegmentCopy>::new(), Vec::new());
        let mut plan = select_reads(&copies)?;
        while let Some((answer, mirror)) = match &plan {
            None => answers.next().await,
            Some(plan) if is_large(plan) && !awaited_mirrors.is_empty() => {
                timeout(OTHER_MIRROR_TIMEOUT, answers.next()).await.ok().flatten()
            }
            Some(_) => None,
        } {
            awaited_mirrors.retain(|awaited| **awaited != mirror);
            let (summaries, connection) = match answer {
                Ok(answer) => answer,
                Err(error) => {
                    failures.push((mirror, error));
                    continue;
                }
            };
            for copy in self.convert_summaries(register, connections.len(), &summaries) {
                let is_copy = |id: &CopyId| (&id.0, id.1) == (&mirror, copy.segment);
                match failed_copies.iter().position(is_copy) {
                    None if !copy.is_damaged => copies.push(copy),
                    rank => suspect_copies.push((rank, copy)),
                }
            }
            connections.push((mirror, connection));
            plan = select_reads(&copies)?;
        }
        let commit_mirrors = Vec::from_iter(
            (0..connections.len()).filter(|&index| takes_commits(register, &connections[index].0)),
        );
        let redundant_copies = plan.as_ref().filter(|plan| is_large(plan));
        let redundant_copies = redundant_copies
            .and_then(|_| select_redundant_image(&copies, target.index, &commit_mirrors));
        if let Some(copies) = &redundant_copies {
            plan = select_reads(copies)?;
        }
        let is_redundant = redundant_copies.is_some();
        // The damage may lie outside the needed data, or have been repaired.
        suspect_copies.sort_by_key(|&(rank, _)| rank);
        let mut suspect_copies = suspect_copies.into_iter();
        while plan.is_none()
            && let Some((_, copy)) = suspect_copies.next()
        {
            copies.push(copy);
            plan = select_reads(&copies)?;
        }
        failures.sort_by(|first, second| first.0.cmp(&second.0));
        match plan {
            Some(plan) => Ok(Download { source: self, plan, is_redundant, target, connections }),
            None if failures.is_empty() => Err(RestoreError::Incomplete(target.index)),
            None => Err(RestoreError::Unreachable(failures)),
        }
    }
}

impl Download<'_> {
    /// Sends the frames to `output`, which holds `MAX_QUEUED_FRAME_COUNT`, and their sizes to
    /// `report_bytes`.
    pub async fn read_frames(
        mut self,
        output: mpsc::Sender<Frame>,
        mut report_bytes: impl FnMut(usize),
    ) -> Result<(), DownloadError> {
        let (mut log_tail, target) = (self.plan.prefix, self.target);
        for read in self.plan.reads {
            let (mirror, connection) = &mut self.connections[read.mirror_index];
            let convert_error = DownloadError::from_read(mirror, read.segment);
            let mut reader =
                self.source.start_read(connection, read).await.map_err(convert_error)?;
            while let Some(records) = reader.receive_records().await.map_err(convert_error)? {
                // The decoder checks the chain within one read.
                if let (ReadRange::Log { .. }, Some(first), Some(last)) =
                    (read.range, records.first(), records.last())
                {
                    let (index, tail) = (first.position().index, last.position());
                    let has_gap = log_tail.is_some_and(|tail| tail != first.previous_position());
                    if has_gap && log_tail == self.plan.prefix {
                        return Err(DownloadError::Forked);
                    } else if has_gap || (tail.index == target.index && tail != target) {
                        return Err(convert_error(IntegrityError::Missing(index).into()));
                    }
                    log_tail = Some(tail);
                }
                let byte_count = records.iter().map(|record| record.payload().len()).sum();
                report_bytes(byte_count);
                // A record can be much larger than a frame, and then waits for as many free slots.
                let slot_count = (byte_count / FRAME_BLOCK_BYTES).min(MAX_QUEUED_FRAME_COUNT);
                drop(output.reserve_many(slot_count).await);
                if output.send(Some(records)).await.is_err() {
                    // The receiver reports its own error.
                    return Ok(());
                }
            }
        }
        let _ = output.send(None).await;
        Ok(())
    }
}

/// Returns whether the last commits of `register` went to `mirror`.
pub(crate) fn takes_commits(register: &MirrorRegister, mirror: &MirrorAddress) -> bool {
    let segment = register.segments.iter().rfind(|segment| !segment.mirrors.is_empty());
    segment.is_some_and(|segment| segment.mirrors.iter().any(|item| item.address == *mirror))
}

/// Returns each mirror of `register` once.
pub(crate) fn list_mirrors(register: &MirrorRegister) -> BTreeSet<MirrorAddress> {
    register.segments.iter().flat_map(Segment::iterate_addresses).cloned().collect()
}

pub(crate) const MAX_QUEUED_FRAME_COUNT: usize = 16;
/// A plan of this size is read in about the time of the rest of a start.
const MAX_SMALL_PLAN_BYTES: u64 = 32 << 20;
/// Without the other mirror's answer, a relay reads a whole copy before it serves.
const OTHER_MIRROR_TIMEOUT: Duration = Duration::from_secs(3);
