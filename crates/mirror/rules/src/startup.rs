//! The rule of a start: which log a relay continues, whatever happened to its disk.

use std::collections::BTreeMap;

use vireo_protocol::mirror::{LogPosition, Segment};

/// Collects the answers to the seals of the register's last segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Startup {
    segment: Segment,
    /// The tail of each sealed mirror, by its index in the segment.
    tails: BTreeMap<usize, Option<LogPosition>>,
}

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

impl Startup {
    /// Starts from `segment`, the last one in the register.
    pub fn new(segment: Segment) -> Self {
        Self { segment, tails: BTreeMap::new() }
    }

    /// Records that a mirror is sealed. One that is declared lost counts as sealed and empty.
    pub fn handle_sealed(&mut self, mirror_index: usize, tail: Option<LogPosition>) {
        self.tails.insert(mirror_index, tail);
    }

    /// Returns whether every quorum of the segment contains a sealed mirror.
    pub fn is_sealed(&self) -> bool {
        let Segment { mirrors, quorum, .. } = &self.segment;
        mirrors.is_empty() || self.tails.len() + quorum > mirrors.len()
    }

    /// Returns whether `local` has reached the segment. An earlier start may then have proposed it
    /// as a base, and that proposal may still be in flight. So before a restore changes such a log,
    /// the caller raises the register's epoch, and checks that the segment is still the last.
    pub fn is_in_segment(&self, local: LocalLog) -> bool {
        local.writer_id == self.segment.writer_id || local.tail == self.segment.base
    }

    /// Returns the longest log, once the segment [is sealed](Self::is_sealed).
    pub fn choose_log(&self, local: LocalLog) -> Option<Adoption> {
        let select_longer = |first: LogPosition, second: LogPosition| {
            if second.index > first.index { second } else { first }
        };
        let mirrored =
            self.tails.values().flatten().copied().fold(self.segment.base, select_longer);
        // Another writer's tail may be longer than the confirmed log without containing it.
        let base = match local.writer_id == self.segment.writer_id {
            true => select_longer(mirrored, local.tail),
            false => mirrored,
        };
        self.is_sealed().then_some(Adoption { base, mirrored, writer_id: self.segment.writer_id })
    }
}

impl Adoption {
    /// Returns whether the relay must read from its mirrors before it continues.
    pub fn needs_restore(&self, local: LocalLog) -> bool {
        local.tail != self.base
    }
}
