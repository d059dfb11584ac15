//! The rule of a takeover: when the mirrors alone prove where the confirmed log ends.

use std::collections::BTreeSet;

use vireo_protocol::mirror::{LogPosition, Segment};

use crate::sealed_tails::{SealedTails, choose_log};

/// Collects the answers to an exporter's seals of the register's last segment.
///
/// A start can use a mirror whose disk was rolled back, because its own disk then holds the log. An
/// exporter has no such disk, so it must rule the rollback out or outvote it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ExportSeal {
    segment: Segment,
    tails: SealedTails,
    /// The mirrors that were sealed before their first restart.
    witness_indexes: BTreeSet<usize>,
}

impl ExportSeal {
    /// Starts from `segment` and the tails that its mirrors have recorded at the directory.
    pub fn new(segment: Segment, recorded_tails: &[(usize, Option<LogPosition>)]) -> Self {
        let (tails, witness_indexes) = Default::default();
        let mut seal = Self { segment, tails, witness_indexes };
        for &(index, tail) in recorded_tails {
            seal.handle_sealed(index, Some(seal.segment.mirrors[index].boot_id), tail);
        }
        seal
    }

    /// Records that a mirror is sealed. One that is declared lost has no `boot_id` and no `tail`.
    pub fn handle_sealed(&mut self, index: usize, boot_id: Option<u64>, tail: Option<LogPosition>) {
        if self.witness_indexes.contains(&index) {
            return;
        }
        self.tails.insert(index, tail);
        if boot_id == Some(self.segment.mirrors[index].boot_id) {
            self.witness_indexes.insert(index);
        }
    }

    /// Returns the end of a log that includes every confirmed commit, once that is certain.
    pub fn choose_base(&self, is_disk_lost: bool) -> Option<LogPosition> {
        let Segment { mirrors, quorum, .. } = &self.segment;
        let required_count = mirrors.len() - quorum + 1;
        let is_certain = mirrors.is_empty()
            || is_disk_lost
            || self.witness_indexes.len() >= required_count
            || self.tails.len() > required_count;
        let adoption = choose_log(&self.segment, &self.tails, None)?;
        is_certain.then_some(adoption.mirrored)
    }
}
