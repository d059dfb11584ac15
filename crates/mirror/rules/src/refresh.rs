//! When a complete copy gets a new part, and how much of the log that part replaces.
//!
//! Most messages are deleted after a day or two. A part that replaces only the oldest log therefore
//! has few rows, and most bodies cross the network once. See `journal/mirror-partial-parts.md`.

use crate::{Coverage, SegmentCopy};

/// The decision to replace the oldest part of a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Refresh {
    /// The copy needs the log after this index.
    log_index: u64,
    min_log_index: u64,
    /// The size of the present parts, as a fraction of the store.
    part_fraction: f64,
    /// By how much they may grow before the log shrinks, likewise.
    growth_fraction: f64,
    /// How overdue the refresh is: 0 if it may proceed slowly, and 1 or more if it must not pause.
    pub lag: f64,
}

/// What limits the parts that only make a copy smaller.
#[derive(Clone, Copy, Debug, Default)]
pub struct RefreshBudget {
    /// The size of the commits since the relay started.
    pub commit_bytes: u64,
    /// The size of the parts that it has sent since then.
    pub sent_part_bytes: u64,
    /// By how much the mirror lets the copy grow.
    pub available_bytes: u64,
}

impl Refresh {
    /// Returns a refresh if the copy is too large for a store of `store_bytes`, or needs any log up
    /// to `min_log_index`. While the mirror has room, the log grows until the commits have paid for a part.
    pub fn plan(
        coverage: &Coverage,
        copies: &[SegmentCopy],
        store_bytes: u64,
        min_log_index: u64,
        budget: RefreshBudget,
    ) -> Option<Self> {
        let (log_index, store_bytes) = (coverage.checkpoint_index, store_bytes.max(1) as f64);
        let (part_bytes, log_bytes) = coverage.sum_needed_bytes(copies);
        let (part_bytes, log_bytes) = (part_bytes as f64, log_bytes as f64);
        let former_bytes =
            coverage.parts.iter().map(|(_, part)| part.label.store_bytes).max().unwrap_or(0) as f64;
        // Parts lack the tables' prefix compression, so they can be larger than the store.
        let mut max_log_bytes = (store_bytes * REFRESH_RATIO - part_bytes).max(store_bytes / 4.0);
        let available_bytes = budget.available_bytes as f64;
        let credit_bytes =
            budget.commit_bytes as f64 * MAX_PART_SHARE - budget.sent_part_bytes as f64;
        let mut max_paced_bytes = max_log_bytes;
        if available_bytes > part_bytes + log_bytes {
            max_paced_bytes = store_bytes * MAX_LOG_RATIO;
            let has_credit = credit_bytes >= store_bytes;
            max_log_bytes = store_bytes * if has_credit { LOG_RATIO } else { MAX_LOG_RATIO };
        }
        let growth_bytes = (available_bytes / 2.0 - store_bytes).max(MIN_EXCESS_BYTES);
        let is_due = log_index < min_log_index
            || log_bytes > max_log_bytes.max(MIN_EXCESS_BYTES)
            || former_bytes > store_bytes + (store_bytes / 5.0).max(MIN_EXCESS_BYTES);
        let excess_fraction = log_bytes / max_paced_bytes.max(MIN_EXCESS_BYTES) - 1.0;
        (coverage.is_complete && is_due).then_some(Self {
            log_index,
            min_log_index,
            lag: if log_index < min_log_index { 1.0 } else { excess_fraction / MAX_PACED_EXCESS },
            part_fraction: part_bytes / store_bytes,
            growth_fraction: (MAX_COPY_RATIO - REFRESH_RATIO).max(growth_bytes / store_bytes),
        })
    }

    /// Returns the [`PartLabel::log_index`](crate::PartLabel) that replaces the most log for each
    /// byte of a part at `index`, or `None` if that is a part with all rows.
    ///
    /// `sample` describes the first rows of the range: an index after which each was last written,
    /// and its size.
    pub fn choose_log_index(&self, index: u64, sample: &[(u64, u64)]) -> Option<u64> {
        let sum_bytes = |log_index| {
            sample.iter().filter(|row| row.0 < log_index).map(|row| row.1).sum::<u64>() as f64
        };
        let compute_fraction = |log_index| sum_bytes(log_index) / sum_bytes(u64::MAX).max(1.0);
        let max_fraction =
            compute_fraction(self.log_index).max(self.part_fraction) + self.growth_fraction;
        let record_count = index.checked_sub(self.log_index)?;
        let candidates = (1..=STEP_COUNT).filter_map(|step| {
            let log_index = (self.log_index + (record_count * step).div_ceil(STEP_COUNT))
                .max(self.min_log_index);
            let fraction = compute_fraction(log_index);
            let cost = (fraction + SCAN_COST) / (log_index - self.log_index) as f64;
            (step == 1 || fraction <= max_fraction).then_some((cost, log_index))
        });
        let (_, log_index) = candidates.min_by(|left, right| left.0.total_cmp(&right.0))?;
        (log_index < index).then_some(log_index)
    }
}

/// Returns the latest of `copies` that keeps records up to `expired_index` although parts replace them.
///
/// A mirror trims whole files and never a segment's last, so only the segment's removal deletes those.
/// A long log is ignored, because each of its files covers little time.
pub fn find_expired_log<'a>(
    coverage: &Coverage,
    copies: &'a [SegmentCopy],
    expired_index: u64,
) -> Option<&'a SegmentCopy> {
    let is_replaced = coverage.is_complete && coverage.checkpoint_index >= expired_index;
    let is_expired = |copy: &&SegmentCopy| {
        copy.first_index <= expired_index.min(copy.last_index)
            && copy.log_bytes <= MAX_QUIET_LOG_BYTES
    };
    copies.iter().filter(is_expired).max_by_key(|copy| copy.epoch).filter(|_| is_replaced)
}

/// Two of a mirror's largest log files.
const MAX_QUIET_LOG_BYTES: u64 = 128 << 20;
/// The intended bound on the bytes of parts for each byte of commits.
const MAX_PART_SHARE: f64 = 0.2;
/// A log of this multiple of the store outlasts most rows, which its parts then omit.
const LOG_RATIO: f64 = 3.0;
/// A log of this multiple of the store pays for parts with all rows, and bounds the time of a restore.
const MAX_LOG_RATIO: f64 = 6.0;
/// The intended bound on the size of a copy on a mirror without spare room, as a multiple of the store.
const MAX_COPY_RATIO: f64 = 2.25;
const REFRESH_RATIO: f64 = 2.1;
/// Less than this is not worth a new checkpoint.
const MIN_EXCESS_BYTES: f64 = (32 << 20) as f64;
/// A part replaces one or more of this many equal shares of the log.
const STEP_COUNT: u64 = 8;
/// The cost of reading the keys of a range, as a fraction of the cost of sending all its rows.
const SCAN_COST: f64 = 0.03;
/// The fraction by which the log may exceed its limit before a refresh no longer pauses.
const MAX_PACED_EXCESS: f64 = 0.2;

#[cfg(test)]
mod tests {
    use vireo_protocol::mirror::SegmentId;

    use super::*;
    use crate::{Part, PartLabel};

    /// Simulates commits that each log `log_ratio` times the bytes that they store, and whose rows
    /// have each of `lifetimes` equally often. Returns the bytes of parts for each stored byte, and
    /// the highest ratio of the copy to the store.
    fn simulate_copy(
        lifetimes: &[u64],
        log_ratio: f64,
        omits_rows: bool,
        available_bytes: u64,
    ) -> (f64, f64) {
        const COMMIT_COUNT: u64 = 4000;
        const ROW_BYTES: u64 = 1 << 30;
        let commit_bytes = ROW_BYTES * lifetimes.len() as u64;
        let mut copy = SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(1),
            epoch: 1,
            first_index: 1,
            last_index: 0,
            log_bytes: 0,
            parts: Vec::new(),
            is_damaged: false,
        };
        let (mut sent_bytes, mut peak_ratio) = (0, 0.0_f64);
        for index in 1..=COMMIT_COUNT {
            let list_rows = |&lifetime| index.saturating_sub(lifetime)..index;
            let rows = lifetimes.iter().flat_map(list_rows).map(|after| (after, ROW_BYTES));
            let store_bytes = lifetimes.iter().map(|&age| age.min(index) * ROW_BYTES).sum();
            copy.last_index = index;
            copy.log_bytes =
                (((index + 1 - copy.first_index) * commit_bytes) as f64 * log_ratio) as u64;
            let copies = [copy.clone()];
            let mut part_bytes = copy.parts.first().map_or(0, |part| part.byte_count);
            let coverage = Coverage::compute(&copies, index);
            let budget = RefreshBudget {
                commit_bytes: ((index * commit_bytes) as f64 * log_ratio) as u64,
                sent_part_bytes: sent_bytes,
                available_bytes,
            };
            if let Some(refresh) = Refresh::plan(&coverage, &copies, store_bytes, 0, budget) {
                let rows = Vec::from_iter(rows);
                let log_index = refresh.choose_log_index(index, &rows).filter(|_| omits_rows);
                let label = PartLabel { index, log_index, store_bytes, ..PartLabel::default() };
                let sent_rows = rows.iter().filter(|row| row.0 < label.get_log_index());
                let byte_count = sent_rows.count() as u64 * ROW_BYTES;
                (sent_bytes, part_bytes) = (sent_bytes + byte_count, part_bytes.max(byte_count));
                copy.first_index = label.get_log_index() + 1;
                copy.parts = vec![Part { id: index, byte_count, label }];
            }
            // One commit is a large share of the first stores.
            if index > 100 {
                peak_ratio =
                    peak_ratio.max((copy.log_bytes + part_bytes) as f64 / store_bytes as f64);
            }
        }
        (sent_bytes as f64 / (COMMIT_COUNT * commit_bytes) as f64, peak_ratio)
    }

    #[test]
    fn short_log_is_expired_once_parts_replace_its_expired_records() {
        for (first_index, part_index, log_bytes, is_expired) in
            [(5, 10, 100, true), (5, 9, 100, false), (11, 10, 100, false), (5, 10, 1 << 30, false)]
        {
            let label = PartLabel { index: part_index, ..PartLabel::default() };
            let copies = [SegmentCopy {
                mirror_index: 0,
                segment: SegmentId(1),
                epoch: 1,
                first_index,
                last_index: 12,
                log_bytes,
                parts: vec![Part { id: 1, byte_count: 1, label }],
                is_damaged: false,
            }];
            let copy = find_expired_log(&Coverage::compute(&copies, 12), &copies, 10);
            assert_eq!(copy.is_some(), is_expired, "{copies:?}");
        }
    }

    #[test]
    fn copy_stays_within_its_bound_for_any_lifetimes() {
        for lifetimes in [&[200][..], &[140, 180, 220, 260], &[20, 50, 150, 600], &[u64::MAX]] {
            for log_ratio in [1.2, 1.6, 2.0, 2.2, 4.0] {
                let (_, peak_ratio) = simulate_copy(lifetimes, log_ratio, true, 0);
                assert!(
                    peak_ratio < MAX_COPY_RATIO + 0.03,
                    "{lifetimes:?} {log_ratio}: {peak_ratio}"
                );
            }
        }
    }

    #[test]
    fn parts_add_a_fifth_to_the_commits_on_a_mirror_with_room() {
        for lifetimes in [&[200][..], &[140, 180, 220, 260], &[20, 50, 150, 600], &[u64::MAX]] {
            for log_ratio in [1.2, 1.6, 2.0, 2.2, 4.0] {
                let (part_ratio, peak_ratio) = simulate_copy(lifetimes, log_ratio, true, u64::MAX);
                let share = part_ratio / log_ratio;
                assert!(
                    share <= MAX_PART_SHARE && peak_ratio < MAX_LOG_RATIO + 1.1,
                    "{lifetimes:?} {log_ratio}: {share} {peak_ratio}"
                );
            }
        }
    }

    #[test]
    fn rows_that_the_log_outlasts_are_sent_only_in_the_log() {
        assert!(simulate_copy(&[200], 1.6, false, 0).0 > 1.0);
        assert!(simulate_copy(&[200], 1.6, true, 0).0 < 0.1);
    }
}
