//! The key order of a [`RowTable`], which is built on demand.
//!
//! Most rows are only written and read by key until the checkpoint, and many are deleted before
//! it. They are sorted in bulk or never, which touches fewer cache lines than a B-tree does.

use std::cell::Cell;
use std::cmp::Ordering;

use itertools::Itertools;

use super::row_table::{Header, RowId, RowTable};
use crate::rows::get_key_prefix;

/// Lists each row whose `is_listed` is set.
#[derive(Default)]
pub(super) struct KeyOrder {
    /// Each run was more than twice as long as the next when that was sorted.
    sorted_runs: Vec<Vec<Entry>>,
    unsorted_entries: Vec<Entry>,
    /// The number of rows without effect that scans have visited since those were last unlisted.
    skipped_count: Cell<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Bytes 1 to 16 of the key. All keys of a shard have the same first byte.
    key_prefix: [u64; 2],
    pub row: RowId,
}

impl KeyOrder {
    #[inline]
    pub fn add_row(&mut self, key: &[u8], row: RowId) {
        self.unsorted_entries.push(Entry { key_prefix: compute_prefix(key), row });
    }

    /// Sorts the unsorted rows, together with the runs that are not much longer. Unlists those of
    /// them for which `is_needed` is false.
    pub fn sort_rows(&mut self, table: &mut RowTable, is_needed: impl Fn(Header) -> bool) {
        let merges_all_runs =
            self.skipped_count.get() > self.sorted_runs.iter().map(Vec::len).sum();
        if self.unsorted_entries.is_empty() && !merges_all_runs {
            return;
        }
        if merges_all_runs {
            self.skipped_count.set(0);
        }
        let mut unlist_rows = |run: &mut Vec<Entry>| {
            run.retain(|entry| {
                let mut header = table.get_header(entry.row);
                if !is_needed(header) {
                    header.is_listed = false;
                    table.set_header(entry.row, header);
                }
                header.is_listed
            });
        };
        let mut run = std::mem::take(&mut self.unsorted_entries);
        unlist_rows(&mut run);
        while let Some(mut older_run) =
            self.sorted_runs.pop_if(|older| merges_all_runs || older.len() <= 2 * run.len())
        {
            unlist_rows(&mut older_run);
            older_run.append(&mut run);
            run = older_run;
        }
        // The stable sort merges the parts that are already sorted.
        run.sort_by(|left, right| compare_entries(table, left, right));
        if !run.is_empty() {
            self.sorted_runs.push(run);
        }
    }

    /// Notes that a scan has visited a row without effect.
    pub fn record_skipped_row(&self) {
        self.skipped_count.set(self.skipped_count.get() + 1);
    }

    /// Returns all entries, for [`merge_entries`].
    pub fn into_entries(self) -> Vec<Vec<Entry>> {
        let mut runs = self.sorted_runs;
        runs.push(self.unsorted_entries);
        runs
    }

    /// Iterates over the sorted rows in `range`.
    pub fn iterate_rows<'a>(
        &'a self,
        table: &'a RowTable,
        range: ShardRange<'a>,
    ) -> impl Iterator<Item = RowId> {
        (self.sorted_runs.iter().map(move |run| range.select_entries(table, run)))
            .kmerge_by(|left, right| compare_entries(table, left, right).is_lt())
            .map(|entry| entry.row)
    }
}

/// Keys of one shard: from `start` on, and below `end`. A missing bound is that of the shard.
#[derive(Clone, Copy, Default)]
pub(super) struct ShardRange<'a> {
    pub start: Option<&'a [u8]>,
    pub end: Option<&'a [u8]>,
}

impl<'a> ShardRange<'a> {
    /// Iterates over the entries of the sorted `run` that are in this range.
    pub fn select_entries(
        self,
        table: &'a RowTable,
        run: &'a [Entry],
    ) -> impl Iterator<Item = &'a Entry> {
        let create_is_below = move |key: &'a [u8]| {
            let key_prefix = compute_prefix(key);
            move |entry: &Entry| {
                let compare_keys = || table.get_key(entry.row).cmp(key);
                entry.key_prefix.cmp(&key_prefix).then_with(compare_keys).is_lt()
            }
        };
        let start_index = self.start.map_or(0, |key| run.partition_point(create_is_below(key)));
        let is_below_end = self.end.map(create_is_below);
        (run[start_index..].iter())
            .take_while(move |entry| is_below_end.is_none_or(|is_below| is_below(entry)))
    }
}

/// Returns the rows of `runs` that have an effect, in key order.
pub(super) fn merge_entries(table: &RowTable, runs: &[Vec<Entry>]) -> Vec<Entry> {
    let has_effect = |entry: &&Entry| table.get_header(entry.row).state.has_effect();
    let mut run = Vec::from_iter(runs.iter().flatten().filter(has_effect).copied());
    run.sort_by(|left, right| compare_entries(table, left, right));
    run
}

/// Reads the keys only if their prefixes are equal.
#[inline]
fn compare_entries(table: &RowTable, left: &Entry, right: &Entry) -> Ordering {
    let get_key = |entry: &Entry| table.get_key(entry.row);
    left.key_prefix.cmp(&right.key_prefix).then_with(|| get_key(left).cmp(get_key(right)))
}

fn compute_prefix(key: &[u8]) -> [u64; 2] {
    let prefix = get_key_prefix(&key[1..]);
    [(prefix >> 64) as u64, prefix as u64]
}
