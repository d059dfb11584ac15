//! Which log contains every confirmed commit, once enough mirrors of a segment are sealed.

use std::collections::BTreeMap;

use vireo_protocol::mirror::{LogPosition, Segment};

/// The end of the log on the relay's own disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LocalLog {
    /// The last record.
    pub tail: LogPosition,
    /// The start that wrote that record, or the [`Adoption::writer_id`] of its restore.
    pub writer_id: u64,
}

impl LocalLog {
    /// Returns an epoch that the register had reached before this log's last record was written.
    /// A register below it has been rolled back.
    pub fn get_writer_epoch(&self) -> u64 {
        self.writer_id >> 32
    }

    /// Returns whether this log has reached `segment`.
    pub(crate) fn is_in_segment(&self, segment: &Segment) -> bool {
        self.writer_id == segment.writer_id || self.tail == segment.base
    }
}

/// Returns the nonzero id of a writer that writes nothing before the register has reached `epoch`.
pub fn create_writer_id(epoch: u64, random: u32) -> u64 {
    epoch << 32 | u64::from(random.max(1))
}

/// The log with which a start continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Adoption {
    /// The end of the log. It includes every confirmed commit.
    pub base: LogPosition,
    /// The records between this position and `base` are on the local disk only.
    pub mirrored: LogPosition,
    /// The writer to store with restored records, so that they count if the mirror loses them.
    pub writer_id: u64,
}

/// The tail of each sealed mirror, by its index in the segment.
pub(crate) type SealedTails = BTreeMap<usize, Option<LogPosition>>;

/// Returns the longest log, once every quorum of `segment` contains a sealed mirror.
pub(crate) fn choose_log(
    segment: &Segment,
    tails: &SealedTails,
    local: Option<LocalLog>,
) -> Option<Adoption> {
    let Segment { ref mirrors, quorum, writer_id, .. } = *segment;
    let select_longer = |first: LogPosition, second: LogPosition| {
        if second.index > first.index { second } else { first }
    };
    let mirrored = tails.values().flatten().copied().fold(segment.base, select_longer);
    // Another writer's tail may be longer than the confirmed log without containing it. One writer's
    // log never forks, so a mirror that reports another hash for the local index is wrong.
    let local = local.filter(|local| local.writer_id == writer_id);
    let base = local.map_or(mirrored, |local| select_longer(local.tail, mirrored));
    let is_sealed = mirrors.is_empty() || tails.len() + quorum > mirrors.len();
    is_sealed.then_some(Adoption { base, mirrored, writer_id })
}
