//! Rebuilds the segments that a restored directory has lost from what the mirrors store.

use std::cmp::Reverse;

use vireo_protocol::mirror::{
    LogPosition, MAX_MIRROR_COUNT, MirrorAddress, MirrorRegister, Segment, SegmentMirror,
    SegmentSummary,
};

use crate::{LocalLog, create_writer_id};

/// What one mirror stores of one segment, whether or not the register lists it.
#[derive(Clone, Debug)]
pub struct StoredCopy {
    /// The mirror.
    pub mirror: MirrorAddress,
    /// The epoch with which the segment was opened.
    pub epoch: u64,
    /// The content.
    pub summary: SegmentSummary,
}

/// Returns the next segment to append to `register`, if `copies` continue it beyond the `local` log.
///
/// Segments keep their epochs and are appended in that order, because a mirror deletes an unlisted
/// one once the register has reached its epoch.
pub fn find_lost_segment(
    register: &MirrorRegister,
    local: LocalLog,
    copies: &[StoredCopy],
) -> Option<Segment> {
    let get_last_index = |copy: &StoredCopy| copy.summary.tail.map_or(0, |tail| tail.index);
    let later_copies = copies.iter().filter(|copy| {
        copy.epoch > register.epoch
            && (copy.summary.tail.is_some() || !copy.summary.parts.is_empty())
    });
    // A later segment with a shorter log may be an abandoned catch-up, which was never registered.
    let longest = copies.iter().max_by_key(|copy| (get_last_index(copy), copy.epoch))?;
    if longest.epoch <= register.epoch
        || longest.epoch < local.get_writer_epoch()
        || get_last_index(longest) <= local.tail.index
    {
        return None;
    }
    // Of the attempts to start one epoch, only the registered one has continued.
    let first =
        later_copies.clone().min_by_key(|copy| (copy.epoch, Reverse(get_last_index(copy))))?;
    let (id, epoch) = (first.summary.id, first.epoch);
    let mut holders = Vec::from_iter(later_copies.filter(|copy| copy.summary.id == id));
    holders.sort_by_key(|copy| Reverse(get_last_index(copy)));
    holders.truncate(MAX_MIRROR_COUNT);
    // Without a boot id, a mirror counts as restarted.
    let mirrors =
        holders.iter().map(|copy| SegmentMirror { address: copy.mirror.clone(), boot_id: 0 });
    // A start adopts the tail of the last segment, so it needs no hash of a base.
    let base = LogPosition { index: first.summary.first_index.saturating_sub(1), hash: 0 };
    let writer_id = create_writer_id(epoch, 0);
    Some(Segment {
        id,
        epoch,
        writer_id,
        base,
        mirrors: mirrors.collect(),
        quorum: 1,
        image_mirror: None,
    })
}

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;
    use vireo_protocol::mirror::{MirrorKind, SegmentId};

    use super::*;

    /// Returns the id, epoch and base index of each segment that a register at epoch 2 gets.
    fn list_appends(writer_epoch: u64, local_index: u64) -> Vec<(u128, u64, u64)> {
        let (kind, key) = (MirrorKind::Standalone, RelayId([0; 32]));
        let mirror = MirrorAddress { kind, key, address: String::new() };
        // 1 was dropped, 2 is a failed attempt, and 5 is an abandoned catch-up.
        let logs = [(1, 1, 1, 5), (2, 4, 11, 12), (3, 4, 11, 21), (4, 6, 21, 30), (5, 7, 22, 25)];
        let copies = logs.map(|(id, epoch, first_index, index)| {
            let (id, tail) = (SegmentId(id), Some(LogPosition { index, hash: 1 }));
            let summary = SegmentSummary {
                id,
                first_index,
                tail,
                log_bytes: 1,
                parts: Vec::new(),
                is_damaged: false,
            };
            StoredCopy { mirror: mirror.clone(), epoch, summary }
        });
        let tail = LogPosition { index: local_index, hash: 1 };
        let local = LocalLog { tail, writer_id: create_writer_id(writer_epoch, 7) };
        let mut register = MirrorRegister { epoch: 2, segments: Vec::new() };
        while let Some(segment) = find_lost_segment(&register, local, &copies) {
            register.epoch = segment.epoch;
            register.segments.push(segment);
        }
        register.segments.iter().map(|item| (item.id.0, item.epoch, item.base.index)).collect()
    }

    #[test]
    fn segments_are_appended_up_to_the_longest_log_unless_the_store_is_newer() {
        for (writer_epoch, local_index) in [(0, 0), (2, 8), (6, 29)] {
            assert_eq!(list_appends(writer_epoch, local_index), [(3, 4, 10), (4, 6, 20)]);
        }
        for (writer_epoch, local_index) in [(6, 30), (8, 29)] {
            assert_eq!(list_appends(writer_epoch, local_index), []);
        }
    }
}
