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
    lost_indexes: BTreeSet<usize>,
}

impl ExportSeal {
    /// Starts from `segment` and the tails that its mirrors have recorded at the directory.
    pub fn new(segment: Segment, recorded_tails: &[(usize, Option<LogPosition>)]) -> Self {
        let (tails, witness_indexes, lost_indexes) = Default::default();
        let mut seal = Self { segment, tails, witness_indexes, lost_indexes };
        for &(index, tail) in recorded_tails {
            seal.handle_sealed(index, Some(seal.segment.mirrors[index].boot_id), tail);
        }
        seal
    }

    /// Ignores a mirror from now on. Its recorded tail may name a commit that no other one has.
    pub fn declare_lost(&mut self, index: usize) {
        self.tails.remove(&index);
        self.witness_indexes.remove(&index);
        self.lost_indexes.insert(index);
    }

    /// Records that a mirror which is not declared lost is sealed.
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
        let mut tails = self.tails.clone();
        // A lost mirror counts as sealed and empty, but never in place of one that can still answer.
        if tails.len() + self.lost_indexes.len() == mirrors.len() {
            tails.extend(self.lost_indexes.iter().map(|&index| (index, None)));
        }
        let adoption = choose_log(&self.segment, &tails, None)?;
        is_certain.then_some(adoption.mirrored)
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;
    use vireo_protocol::mirror::{MirrorAddress, MirrorKind, SegmentId, SegmentMirror};

    use super::*;

    #[test]
    fn base_is_the_tail_of_the_mirror_that_is_not_lost() {
        let create_position = |index| LogPosition { index, ..LogPosition::default() };
        let address = MirrorAddress {
            kind: MirrorKind::Relay,
            key: RelayId([1; 32]),
            address: String::new(),
        };
        let (mirrors, base) = (vec![SegmentMirror { address, boot_id: 7 }; 2], create_position(1));
        let segment = Segment {
            id: SegmentId(1),
            epoch: 1,
            writer_id: 1,
            base,
            mirrors,
            quorum: 2,
            image_mirror: None,
        };
        let mut seal = ExportSeal::new(segment, &[(0, Some(create_position(6)))]);
        seal.declare_lost(0);
        assert_eq!(seal.choose_base(true), None);
        let tail = Some(create_position(5));
        seal.handle_sealed(1, Some(8), tail);
        assert_eq!([seal.choose_base(false), seal.choose_base(true)], [None, tail]);
        seal.handle_sealed(1, Some(7), tail);
        assert_eq!(seal.choose_base(false), tail);
    }
}
