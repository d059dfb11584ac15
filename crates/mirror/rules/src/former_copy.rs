//! What the earlier segments on one mirror are still worth.

use std::collections::BTreeSet;

use vireo_protocol::mirror::{MirrorAddress, MirrorRegister, Segment, SegmentSummary};

use crate::{Coverage, SegmentCopy, Trim};

/// What a mirror that the relay has left holds without a gap. It counts again once the mirror has
/// the records after `last_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormerCopy {
    /// The last record that is not void.
    pub last_index: u64,
    /// Whether it gives the whole state at `last_index`.
    pub is_complete: bool,
    /// The size of its parts.
    pub part_bytes: u64,
}

impl FormerCopy {
    /// Returns `None` if the mirror's `copies` would save no part of a backfill.
    pub fn find(register: &MirrorRegister, copies: &[SegmentCopy]) -> Option<Self> {
        let copies: Vec<_> = copies.iter().filter(|copy| !copy.is_damaged).cloned().collect();
        let mut segments = register.segments.iter();
        let segment = segments.rfind(|item| copies.iter().any(|copy| copy.segment == item.id))?;
        let Coverage { is_complete, parts, target_index, .. } =
            Coverage::compute_for_mirror(&copies, segment);
        let part_bytes = parts.iter().map(|(_, part)| part.byte_count).fold(0, u64::saturating_add);
        (is_complete || part_bytes > 0).then_some(Self {
            last_index: target_index,
            is_complete,
            part_bytes,
        })
    }
}

/// Returns whether the undamaged `copies` of all mirrors of `register` together give the relay's state.
pub fn has_intact_copy(register: &MirrorRegister, mut copies: Vec<SegmentCopy>) -> bool {
    copies.retain(|copy| !copy.is_damaged);
    let segment = register.segments.last();
    segment.is_some_and(|segment| Coverage::compute_for_mirror(&copies, segment).is_complete)
}

/// Like [`has_intact_copy`], if `copies` may omit mirrors, and must also have every confirmed commit of the
/// last segment. Their `mirror_index` refers to `mirrors`.
pub fn has_all_commits(
    register: &MirrorRegister,
    mirrors: &[MirrorAddress],
    copies: &[SegmentCopy],
) -> bool {
    let Some(last) = register.segments.last() else { return false };
    let has_last_log = |copy: &&SegmentCopy| {
        let is_listed = last.mirrors.iter().any(|item| item.address == mirrors[copy.mirror_index]);
        is_listed && copy.segment == last.id && !copy.is_damaged
    };
    (last.mirrors.is_empty()
        || copies.iter().filter(has_last_log).count() + last.quorum > last.mirrors.len())
        && has_intact_copy(register, copies.to_vec())
}

/// Like [`has_intact_copy`], if `copies` omits the mirrors for which `is_silent` holds.
///
/// Those are assumed to have the log of each segment in which they form a quorum, unless an answering mirror
/// has lost that, and the older data if it is the first segment. A later mirror may never have been complete.
pub fn may_have_intact_copy(
    register: &MirrorRegister,
    copies: Vec<SegmentCopy>,
    is_silent: impl Fn(&MirrorAddress) -> bool,
) -> bool {
    let Some(first) = register.segments.iter().find(|segment| !segment.mirrors.is_empty()) else {
        return has_intact_copy(register, copies);
    };
    let count_copies = |segment: &Segment| {
        copies.iter().filter(|copy| copy.segment == segment.id && !copy.is_damaged).count()
    };
    let is_assumed = |segment: &Segment| {
        // The mirrors of a segment are released only once the remaining ones are complete.
        let segment = if segment.mirrors.is_empty() { first } else { segment };
        let silent_count =
            segment.mirrors.iter().filter(|mirror| is_silent(&mirror.address)).count();
        silent_count >= segment.quorum
            && silent_count + count_copies(segment) >= segment.mirrors.len()
    };
    let mut assumed_copies = Vec::new();
    for (index, segment) in register.segments.iter().enumerate() {
        let next = register.segments.get(index + 1).unwrap_or(segment);
        // A start may have sent the last records before its base only to its own mirrors.
        let has_last_records =
            next.writer_id == segment.writer_id || is_assumed(next) || count_copies(next) > 0;
        if is_assumed(segment) && has_last_records {
            assumed_copies.push(SegmentCopy {
                mirror_index: 0,
                segment: segment.id,
                epoch: segment.epoch,
                first_index: if segment.id == first.id { 1 } else { segment.base.index + 1 },
                last_index: next.base.index,
                log_bytes: 0,
                parts: Vec::new(),
                is_damaged: false,
            });
        }
    }
    has_intact_copy(register, [copies, assumed_copies].concat())
}

/// Returns `copies` without the parts of all mirrors but one, if that one's image gives the state at
/// `target_index`, and the other mirrors give it too. Of several such images it selects the newest.
///
/// A relay may serve before it has read that image, because it is not the only copy of any row. To keep
/// that true, one of `commit_mirrors`, which get the next commits, must be another mirror.
pub fn select_redundant_image(
    copies: &[SegmentCopy],
    target_index: u64,
    commit_mirrors: &[usize],
) -> Option<Vec<SegmentCopy>> {
    let select_mirror = |mirror_index: usize| {
        commit_mirrors.iter().find(|&&index| index != mirror_index)?;
        let mut selected = copies.to_vec();
        let others = selected.iter_mut().filter(|copy| copy.mirror_index != mirror_index);
        let other_copies = Vec::from_iter(others.map(|copy| {
            let parts = std::mem::take(&mut copy.parts);
            SegmentCopy { parts, ..copy.clone() }
        }));
        let coverage = Coverage::compute(&selected, target_index);
        let image_index = coverage.find_image().map(|_| coverage.checkpoint_index)?;
        let is_redundant = Coverage::compute(&other_copies, target_index).is_complete;
        is_redundant.then_some((image_index, selected))
    };
    let mirror_indexes = BTreeSet::from_iter(copies.iter().map(|copy| copy.mirror_index));
    let selections = mirror_indexes.into_iter().filter_map(select_mirror);
    selections.max_by_key(|(image_index, _)| *image_index).map(|(_, selected)| selected)
}

/// Returns whether the `summaries` of `node` show data of a segment that names `mirror` and not `node`.
///
/// An empty segment or its base proves nothing, because more candidates get those than are registered.
/// The node must also have the mirror's last segment, because a released one keeps the earlier ones.
pub fn holds_copy(
    summaries: &[SegmentSummary],
    node: &MirrorAddress,
    register: &MirrorRegister,
    mirror: &MirrorAddress,
) -> bool {
    let find_summary = |segment: &Segment| summaries.iter().find(|item| item.id == segment.id);
    let has_data = |segment: &Segment| {
        find_summary(segment).is_some_and(|summary| {
            summary.tail.is_some_and(|tail| tail.index > segment.base.index)
                || !summary.parts.is_empty()
        })
    };
    let lists_mirror =
        |segment: &Segment, address| segment.mirrors.iter().any(|item| &item.address == address);
    let mut segments = register.segments.iter().filter(|segment| lists_mirror(segment, mirror));
    segments
        .clone()
        .next_back()
        .is_some_and(|last| find_summary(last).is_some() && !lists_mirror(last, node))
        && segments.any(|segment| !lists_mirror(segment, node) && has_data(segment))
}

/// Returns the parts among one mirror's `copies` that interrupted backfills have left.
///
/// A gap in the log separates them from the last segment. Parts that once completed a copy stay,
/// because a restore may need them together with the logs of later mirrors. So does the newest image.
pub fn list_abandoned_parts(register: &MirrorRegister, copies: &[SegmentCopy]) -> Vec<Trim> {
    let mut copies = copies.to_vec();
    copies.sort_by_key(|copy| copy.epoch);
    let last_epoch = register.segments.last().map_or(0, |segment| segment.epoch);
    let image_parts = Coverage::compute_for_newest_image(&copies).map(|image| image.parts);
    let mut needed_ids = BTreeSet::from_iter(image_parts.iter().flatten().map(|(_, part)| part.id));
    for segment in &register.segments {
        let Ok(index) = copies.binary_search_by_key(&segment.epoch, |copy| copy.epoch) else {
            continue;
        };
        let coverage = Coverage::compute_for_mirror(&copies[..=index], segment);
        if coverage.is_complete || segment.epoch == last_epoch {
            needed_ids.extend(coverage.parts.iter().map(|(_, part)| part.id));
        }
    }
    let create_trim = |copy: &SegmentCopy| {
        let ids = copy.parts.iter().map(|part| part.id);
        let part_ids: Vec<_> = ids.filter(|id| !needed_ids.contains(id)).collect();
        (copy.epoch < last_epoch && !part_ids.is_empty()).then_some(Trim {
            segment: copy.segment,
            through_index: 0,
            part_ids,
        })
    };
    copies.iter().filter_map(create_trim).collect()
}

/// Returns what newer parts replace in the damaged segments among one mirror's `copies`, so that the mirror
/// needs no room for two whole copies. The rest stays, because a restore may not need the damaged bytes.
pub fn list_replaced_damage(register: &MirrorRegister, copies: &[SegmentCopy]) -> Vec<Trim> {
    let Some(segment) = register.segments.last() else { return Vec::new() };
    let damaged_copies = Vec::from_iter(copies.iter().filter(|copy| copy.is_damaged).cloned());
    Coverage::compute_for_mirror(copies, segment).list_trims(&damaged_copies)
}

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;
    use vireo_protocol::mirror::{LogPosition, MirrorKind, SegmentId, SegmentMirror};

    use super::*;

    #[test]
    fn silent_mirror_covers_the_lag_of_another_but_not_its_erasure() {
        let create_mirror = |key| {
            let (kind, key) = (MirrorKind::Relay, RelayId([key; 32]));
            SegmentMirror {
                address: MirrorAddress { kind, key, address: String::new() },
                boot_id: 0,
            }
        };
        let create_segment = |epoch: u64, index, keys: &[u8]| Segment {
            id: SegmentId(epoch.into()),
            epoch,
            writer_id: 1,
            base: LogPosition { index, hash: 0 },
            mirrors: keys.iter().copied().map(create_mirror).collect(),
            quorum: 1,
            image_mirror: None,
        };
        let segments = vec![create_segment(1, 0, &[0, 1]), create_segment(2, 10, &[2])];
        let register = MirrorRegister { epoch: 2, segments };
        let lagging_copy = SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(1),
            epoch: 1,
            first_index: 1,
            last_index: 8,
            log_bytes: 0,
            parts: Vec::new(),
            is_damaged: false,
        };
        let is_silent = |mirror: &MirrorAddress| mirror.key == RelayId([1; 32]);
        assert!(may_have_intact_copy(&register, vec![lagging_copy], is_silent));
        assert!(!may_have_intact_copy(&register, Vec::new(), is_silent));
    }
}
