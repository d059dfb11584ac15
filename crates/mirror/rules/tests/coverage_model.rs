//! Checks, for every small history and every set of parts, that a complete [`Coverage`] restores the
//! exact rows, also after its trims. Without either condition on a part's indexes, it does not.

use vireo_mirror_rules::{Coverage, Part, PartLabel, SegmentCopy};
use vireo_protocol::mirror::SegmentId;

const KEY_COUNT: usize = 2;
const COMMIT_COUNT: u64 = 3;

/// The index of the commit that wrote each key.
type Rows = [Option<u64>; KEY_COUNT];

/// Two bits for each commit: its key, and whether it deletes that key.
#[derive(Clone, Copy, Debug)]
struct History(u64);

impl History {
    fn apply_commits(self, mut rows: Rows, indexes: impl Iterator<Item = u64>) -> Rows {
        for index in indexes {
            let bits = self.0 >> (2 * (index - 1));
            rows[bits as usize & 1] = (bits & 2 == 0).then_some(index);
        }
        rows
    }

    fn get_rows(self, index: u64) -> Rows {
        self.apply_commits(Rows::default(), 1..=index)
    }

    /// `labels` describes the true content of each part, by id.
    fn restore_rows(self, coverage: &Coverage, labels: &[&PartLabel]) -> Rows {
        let mut rows = Rows::default();
        for label in coverage.parts.iter().map(|(_, part)| labels[part.id as usize]) {
            let start = label.start_key.first().map_or(0, |&key| key.into());
            let end = label.end_key.as_ref().map_or(KEY_COUNT, |key| key[0].into());
            for (row, stored) in
                rows[start..end].iter_mut().zip(&self.get_rows(label.index)[start..])
            {
                *row = stored.filter(|&index| index <= label.get_log_index()).or(*row);
            }
        }
        let ranges = coverage.get_log_after(coverage.checkpoint_index).unwrap();
        self.apply_commits(
            rows,
            ranges.iter().flat_map(|range| range.first_index..=range.last_index),
        )
    }
}

fn list_labels() -> Vec<PartLabel> {
    let mut labels = Vec::new();
    for (start_key, end_key) in [(vec![], None), (vec![], Some(vec![1])), (vec![1], None)] {
        for index in 1..=COMMIT_COUNT {
            for log_index in (0..index).map(Some).chain([None]) {
                let (start_key, end_key) = (start_key.clone(), end_key.clone());
                labels.push(PartLabel {
                    index,
                    log_index,
                    start_key,
                    end_key,
                    ..Default::default()
                });
            }
        }
    }
    labels
}

/// Returns whether the copy is complete, or a description of the violation.
fn check_copy(mut copies: [SegmentCopy; 1], labels: &[&PartLabel]) -> Result<bool, String> {
    let target_index = copies[0].last_index;
    for is_trimmed in [false, true] {
        let coverage = Coverage::compute(&copies, target_index);
        if !coverage.is_complete {
            return if is_trimmed { Err(format!("the trim broke {labels:?}")) } else { Ok(false) };
        }
        for history in (0..1 << (2 * COMMIT_COUNT)).map(History) {
            if history.restore_rows(&coverage, labels) != history.get_rows(target_index) {
                return Err(format!("{history:?} is not restored from {coverage:?}"));
            }
        }
        let trim = coverage.list_trims(&copies).remove(0);
        copies[0].first_index = copies[0].first_index.max(trim.through_index + 1);
        copies[0].parts.retain(|part| !trim.part_ids.contains(&part.id));
    }
    Ok(true)
}

/// Returns the number of complete copies. `mutate_label` changes what the rules see of each part.
fn check_all_copies(mutate_label: fn(PartLabel) -> PartLabel) -> Result<usize, String> {
    let (all_labels, mut complete_count) = (list_labels(), 0);
    let count = all_labels.len();
    for number in 0..count.pow(3) {
        let indexes = [number % count, number / count % count, number / count / count];
        let labels = indexes.map(|index| &all_labels[index]);
        let parts = (0..).zip(labels).map(|(id, label)| Part {
            id,
            byte_count: 0,
            label: mutate_label(label.clone()),
        });
        let parts = Vec::from_iter(parts);
        for last_index in (1..=COMMIT_COUNT).filter(|_| indexes.is_sorted()) {
            for first_index in 1..=last_index + 1 {
                let copy = SegmentCopy {
                    mirror_index: 0,
                    segment: SegmentId(1),
                    epoch: 1,
                    first_index,
                    last_index,
                    log_bytes: 0,
                    parts: parts.clone(),
                    is_damaged: false,
                };
                complete_count += usize::from(check_copy([copy], &labels)?);
            }
        }
    }
    Ok(complete_count)
}

#[test]
fn every_complete_coverage_restores_the_exact_rows() {
    assert!(check_all_copies(|label| label).unwrap() > 10_000);
}

#[test]
fn part_needs_the_log_after_its_log_index() {
    check_all_copies(|label| PartLabel { log_index: None, ..label }).unwrap_err();
}

#[test]
fn part_needs_a_target_at_or_after_its_index() {
    check_all_copies(|label| PartLabel { index: label.get_log_index(), ..label }).unwrap_err();
}
