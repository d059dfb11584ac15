//! Which checkpoint parts and log ranges add up to a relay's state.
//!
//! A part holds the rows of one key range at one index. Commits only put and delete whole rows, so
//! parts of different indexes that cover every key, followed by the log since the oldest of them,
//! give exactly the state at the end of that log. A checkpoint can therefore be replaced part by
//! part, and a mirror never holds two whole ones.
//!
//! A part may also omit the rows that were last written after an earlier index. It then needs the
//! log since that index, which has those rows.
//!
//! An [image](crate::PackLabel) counts as one part with every key, while all of its packs are present.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize};
use vireo_protocol::mirror::{
    LogPosition, MirrorRegister, Segment, SegmentId, SegmentSummary, StoredPart,
};

use crate::PackLabel;

/// The description of a part, which only its source can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartLabel {
    /// The format version of the store.
    pub format_version: u32,
    /// The index of the last commit that the rows reflect.
    pub index: u64,
    /// The first key of the range.
    pub start_key: Vec<u8>,
    /// The key after the range, or `None` if it is unbounded.
    pub end_key: Option<Vec<u8>>,
    /// The last record of the part's own hash chain.
    pub tail: LogPosition,
    /// The size of the source's store at that time.
    pub store_bytes: u64,
    /// The part may omit each row that was last written after this index. The field is absent if it
    /// omits none, as in the labels of store format 2.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_if_present")]
    pub log_index: Option<u64>,
    /// Present if the part has pages of files instead of rows. `log_index` must then be present too.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_if_present")]
    pub pack: Option<PackLabel>,
}

impl PartLabel {
    /// Returns the index after which the part needs the log.
    pub fn get_log_index(&self) -> u64 {
        self.log_index.unwrap_or(self.index)
    }
}

/// A label is authenticated before it is decoded, so the only error is its end.
fn deserialize_if_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or(None))
}

/// A part whose label is authentic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// The part's id on its mirror.
    pub id: u64,
    /// The part's size.
    pub byte_count: u64,
    /// Its description.
    pub label: PartLabel,
}

/// What one mirror holds of a registered segment, without its void records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentCopy {
    /// The caller's index of the mirror.
    pub mirror_index: usize,
    /// The segment.
    pub segment: SegmentId,
    /// The segment's epoch.
    pub epoch: u64,
    /// The first index of the log.
    pub first_index: u64,
    /// The last index of the log; 0 if it is empty.
    pub last_index: u64,
    /// The size of the log.
    pub log_bytes: u64,
    /// The checkpoint parts.
    pub parts: Vec<Part>,
    /// Whether the mirror reports damage, or a label is not authentic.
    pub is_damaged: bool,
}

impl SegmentCopy {
    /// Converts a mirror's `summaries` of the segments that `register` lists.
    pub fn from_summaries(
        register: &MirrorRegister,
        mirror_index: usize,
        summaries: &[SegmentSummary],
        decrypt_label: impl Fn(SegmentId, &StoredPart) -> Option<PartLabel>,
    ) -> Vec<Self> {
        let convert_summary = |summary: &SegmentSummary| {
            let index = register.segments.iter().position(|segment| segment.id == summary.id)?;
            let end_index =
                register.segments.get(index + 1).map_or(u64::MAX, |next| next.base.index);
            let convert_part = |part: &StoredPart| {
                let label = decrypt_label(summary.id, part)?;
                Some(Part { id: part.id, byte_count: part.byte_count, label })
            };
            let mut parts: Vec<_> = summary.parts.iter().filter_map(convert_part).collect();
            let is_damaged = summary.is_damaged || parts.len() < summary.parts.len();
            parts.retain(|part| part.label.index <= end_index);
            Some(Self {
                mirror_index,
                segment: summary.id,
                epoch: register.segments[index].epoch,
                first_index: summary.first_index.max(1),
                last_index: summary.tail.map_or(0, |tail| tail.index.min(end_index)),
                log_bytes: summary.log_bytes,
                parts,
                is_damaged,
            })
        };
        summaries.iter().filter_map(convert_summary).collect()
    }
}

/// Consecutive records of one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRange<'a> {
    /// The copy.
    pub copy: &'a SegmentCopy,
    /// The first index.
    pub first_index: u64,
    /// The last index.
    pub last_index: u64,
}

/// Data of one segment that newer parts replace.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Trim {
    /// The segment.
    pub segment: SegmentId,
    /// The log is not needed up to this index.
    pub through_index: u64,
    /// The replaced parts.
    pub part_ids: Vec<u64>,
}

/// The newest data in a set of copies from which the state at one index follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage<'a> {
    /// Whether `parts` and the log after `checkpoint_index` give the whole state.
    pub is_complete: bool,
    /// The parts that newer ones do not replace, in key order. They include the packs of the selected
    /// image, or those that an interrupted upload has left if the coverage is incomplete.
    pub parts: Vec<(&'a SegmentCopy, &'a Part)>,
    /// The log is needed after this index. A new part must have at least this index.
    pub checkpoint_index: u64,
    /// Where the next part starts: the first key that no part, or only the oldest, covers.
    pub next_key: Vec<u8>,
    /// The index of the state.
    pub target_index: u64,
    /// The longest log without a gap that ends at the target, in ascending order.
    log: Vec<LogRange<'a>>,
    log_start_index: u64,
}

impl<'a> Coverage<'a> {
    /// Selects from `copies` the data for the state at `target_index`.
    pub fn compute(copies: &'a [SegmentCopy], target_index: u64) -> Self {
        let (mut log, mut log_start_index) = (Vec::new(), target_index);
        while let Some(copy) = copies
            .iter()
            .filter(|copy| (copy.first_index..=copy.last_index).contains(&log_start_index))
            .max_by_key(|copy| (copy.epoch, Reverse(copy.first_index)))
        {
            log.push(LogRange { copy, first_index: copy.first_index, last_index: log_start_index });
            log_start_index = copy.first_index - 1;
        }
        log.reverse();

        let mut candidates: Vec<_> = copies
            .iter()
            .flat_map(|copy| copy.parts.iter().map(move |part| (copy, part)))
            .filter(|(_, part)| {
                log_start_index <= part.label.get_log_index() && part.label.index <= target_index
            })
            .collect();
        candidates.sort_by_key(|(copy, part)| {
            Reverse((part.label.get_log_index(), part.label.index, copy.epoch, part.id))
        });
        let all_parts =
            copies.iter().flat_map(|copy| copy.parts.iter().map(move |part| (copy, part)));
        let mut packs = Vec::from_iter(
            all_parts.filter_map(|(copy, part)| Some((part.label.pack.as_ref()?.id, (copy, part)))),
        );
        packs.sort_by_key(|(_, (copy, part))| (copy.epoch, Reverse(copy.mirror_index), part.id));
        let packs = BTreeMap::from_iter(packs);
        let mut gaps = vec![(Bound::Key(&[]), Bound::End)];
        let (mut parts, mut next_key) = (Vec::new(), Vec::new());
        let mut checkpoint_index = log_start_index;
        let mut unused_packs = Vec::new();
        for (copy, part) in candidates {
            let image_packs = match &part.label.pack {
                None => Some(Vec::new()),
                Some(label) => (label.image.as_ref())
                    .and_then(|ids| ids.iter().map(|id| packs.get(id).copied()).collect()),
            };
            let Some(image_packs) = image_packs else {
                unused_packs.push((copy, part));
                continue;
            };
            let remaining_gaps = subtract_range(&gaps, &part.label);
            if remaining_gaps != gaps {
                gaps = remaining_gaps;
                parts.push((copy, part));
                parts.extend(image_packs);
                match gaps.first() {
                    Some((Bound::Key(key), _)) => next_key = key.to_vec(),
                    _ => checkpoint_index = part.label.get_log_index(),
                }
            }
        }
        // The state at index 0 has no rows, so it needs no part.
        let is_complete = gaps.is_empty() || log_start_index == 0;
        parts.extend(unused_packs.into_iter().filter(|_| !is_complete));
        parts.sort_by_key(|(_, part)| &part.label.start_key);
        Self { is_complete, parts, checkpoint_index, next_key, target_index, log, log_start_index }
    }

    /// Like [`Self::compute`], for the `copies` of one mirror of `last_segment`, up to its tail.
    pub fn compute_for_mirror(copies: &'a [SegmentCopy], last_segment: &Segment) -> Self {
        let last_indexes = copies.iter().map(|copy| copy.last_index);
        Self::compute(copies, last_indexes.fold(last_segment.base.index, u64::max))
    }

    /// Selects the newest image of which `copies` have all packs, whether or not they have its log.
    pub fn compute_for_newest_image(copies: &'a [SegmentCopy]) -> Option<Self> {
        let labels = copies.iter().flat_map(|copy| &copy.parts).map(|part| &part.label);
        let images = labels.filter(|label| label.pack.iter().any(|pack| pack.image.is_some()));
        let indexes = BTreeSet::from_iter(images.map(|label| label.index));
        let mut coverages = indexes.into_iter().rev().map(|index| Self::compute(copies, index));
        coverages.find(|coverage| {
            coverage.checkpoint_index == coverage.target_index && coverage.find_image().is_some()
        })
    }

    /// Returns what one mirror can delete from its `copies`: nothing, unless it is complete.
    pub fn list_trims(&self, copies: &[SegmentCopy]) -> Vec<Trim> {
        let create_trim = |copy: &SegmentCopy| {
            let is_replaced = |id: &u64| self.parts.iter().all(|(_, part)| part.id != *id);
            // A part that is ahead of a lagging mirror's log is not replaced.
            let parts = copy.parts.iter().filter(|part| part.label.index <= self.target_index);
            let part_ids = parts.map(|part| part.id).filter(is_replaced).collect();
            Trim { segment: copy.segment, through_index: self.checkpoint_index, part_ids }
        };
        copies.iter().filter(|_| self.is_complete).map(create_trim).collect()
    }

    /// Iterates over those of `parts` that are packs.
    pub fn iterate_packs(
        &self,
    ) -> impl Iterator<Item = (&'a SegmentCopy, &'a Part, &'a PackLabel)> + Clone {
        self.parts.iter().filter_map(|&(copy, part)| Some((copy, part, part.label.pack.as_ref()?)))
    }

    /// Returns the label of the last pack of the image that the state needs, if it needs one. That image
    /// and the log after `checkpoint_index` then give the state without any other part.
    pub fn find_image(&self) -> Option<&'a PackLabel> {
        self.iterate_packs()
            .map(|pack| pack.2)
            .find(|label| self.is_complete && label.image.is_some())
    }

    /// Returns the records between `index` and the target, or `None` if some are absent.
    pub fn get_log_after(&self, index: u64) -> Option<Vec<LogRange<'a>>> {
        let ranges = self.log.iter().filter(|range| range.last_index > index);
        let ranges = ranges
            .map(|&range| LogRange { first_index: range.first_index.max(index + 1), ..range });
        (index >= self.log_start_index).then(|| ranges.collect())
    }

    /// Returns the sizes of the parts and of the log that a restore from `copies` needs.
    pub fn sum_needed_bytes(&self, copies: &[SegmentCopy]) -> (u64, u64) {
        let needed_copies = copies.iter().filter(|copy| copy.last_index > self.checkpoint_index);
        (
            self.parts.iter().map(|(_, part)| part.byte_count).fold(0, u64::saturating_add),
            needed_copies.map(|copy| copy.log_bytes).fold(0, u64::saturating_add),
        )
    }

    /// Returns the size of the packs among `copies` that an unfinished image has added to a complete copy.
    pub fn sum_later_pack_bytes(&self, copies: &[SegmentCopy]) -> u64 {
        let parts = copies.iter().flat_map(|copy| &copy.parts).filter(|_| self.is_complete);
        let packs = parts
            .filter(|part| part.label.pack.is_some() && part.label.index > self.checkpoint_index);
        packs.map(|part| part.byte_count).fold(0, u64::saturating_add)
    }

    /// Returns the lowest epoch of a segment that the register must keep: 0 unless the coverage is
    /// complete, and `u64::MAX` if the state is empty.
    pub fn get_first_needed_epoch(&self) -> u64 {
        let log = self.log.iter().filter(|range| range.last_index > self.checkpoint_index);
        let copies = log.map(|range| range.copy).chain(self.parts.iter().map(|(copy, _)| *copy));
        let epoch = copies.map(|copy| copy.epoch).min().unwrap_or(u64::MAX);
        if self.is_complete { epoch } else { 0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bound<'a> {
    Key(&'a [u8]),
    End,
}

/// Returns the sorted, half-open `ranges` without the keys of `label`.
fn subtract_range<'a>(
    ranges: &[(Bound<'a>, Bound<'a>)],
    label: &'a PartLabel,
) -> Vec<(Bound<'a>, Bound<'a>)> {
    let part_start = Bound::Key(&label.start_key);
    let part_end = label.end_key.as_deref().map_or(Bound::End, Bound::Key);
    let split_range = |&(start, end): &(Bound<'a>, Bound<'a>)| {
        [(start, end.min(part_start)), (start.max(part_end), end)]
    };
    ranges.iter().flat_map(split_range).filter(|(start, end)| start < end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_copy(
        epoch: u64,
        log: (u64, u64),
        parts: &[(u64, &str, Option<&str>)],
    ) -> SegmentCopy {
        let parts = (0..).zip(parts).map(|(id, &(index, start_key, end_key))| {
            let (start_key, end_key) = (start_key.into(), end_key.map(Vec::from));
            let label = PartLabel { index, start_key, end_key, ..PartLabel::default() };
            Part { id, byte_count: 0, label }
        });
        SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(epoch.into()),
            epoch,
            first_index: log.0,
            last_index: log.1,
            log_bytes: 0,
            parts: parts.collect(),
            is_damaged: false,
        }
    }

    #[test]
    fn newer_parts_replace_only_the_older_ones_that_they_cover() {
        let old_parts = [(10, "", Some("f")), (12, "f", Some("p")), (14, "p", None)];
        let copies =
            [create_copy(1, (5, 20), &old_parts), create_copy(2, (21, 30), &[(25, "", Some("h"))])];
        let coverage = Coverage::compute(&copies, 30);
        let indexes: Vec<_> = coverage.parts.iter().map(|(_, part)| part.label.index).collect();
        assert_eq!((coverage.is_complete, indexes), (true, vec![25, 12, 14]));
        assert_eq!((coverage.checkpoint_index, &coverage.next_key[..]), (12, &b"h"[..]));
        assert_eq!(coverage.get_first_needed_epoch(), 1);
    }

    #[test]
    fn label_has_a_log_index_only_if_it_omits_rows() {
        for (log_index, suffix) in [(None, &[][..]), (Some(5), &[1, 5])] {
            let label = PartLabel { format_version: 2, index: 7, log_index, ..Default::default() };
            let expected_bytes = [&[2, 7, 0, 0, 0, 0, 0], suffix].concat();
            assert_eq!(vireo_protocol::encode(&label), expected_bytes);
            assert_eq!(vireo_protocol::decode(&expected_bytes), Ok(label));
        }
    }

    #[test]
    fn part_before_a_gap_in_the_log_is_not_used() {
        let copies = [
            create_copy(1, (5, 19), &[(10, "", None)]),
            create_copy(2, (21, 30), &[(25, "", Some("h"))]),
        ];
        let coverage = Coverage::compute(&copies, 30);
        assert_eq!((coverage.is_complete, &coverage.next_key[..]), (false, &b"h"[..]));
        assert_eq!(coverage.get_first_needed_epoch(), 0);
        assert_eq!(coverage.get_log_after(19), None);
        assert_eq!(coverage.get_log_after(22).unwrap()[0].first_index, 23);
    }
}
