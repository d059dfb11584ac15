//! The rows of one keyspace in one shard: a hash index, and a key order that is built on demand.
//!
//! Most rows are only written and read by key until the checkpoint, and many are deleted before
//! it. They are sorted in bulk or never, which touches fewer cache lines than a B-tree does.

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};
use itertools::Itertools;

use crate::batch::{Operation, OperationKind};
use crate::rows::{Change, get_key_prefix};

/// Every method takes the shard's `batches`, which hold the keys and values.
#[derive(Default)]
pub(super) struct RowTable {
    rows: Vec<Row>,
    /// The hash of each key, and its index in `rows`.
    indexes: HashTable<(u64, usize)>,
    hasher: DefaultHashBuilder,
    /// Row indexes in key order. Each run is more than twice as long as the next.
    sorted_runs: Vec<Vec<usize>>,
    unsorted_indexes: Vec<usize>,
    /// The number of cancelled rows in `sorted_runs`.
    cancelled_count: usize,
}

/// The last operation on a key. The ranges refer to batch `batch_index`.
struct Row {
    key_prefix: u128,
    batch_index: usize,
    key: Range<u32>,
    value: Range<u32>,
    is_deleted: bool,
    /// The key is absent from the older layers, so deleting it needs no tombstone.
    is_new: bool,
    listing: Listing,
}

/// Which list has a row's index.
#[derive(Clone, Copy, PartialEq)]
enum Listing {
    Unsorted,
    Sorted,
    /// Only a cancelled row is in no list.
    Unlisted,
}

impl RowTable {
    /// Applies `operation`, which borrows from the last of `batches`.
    pub fn apply_operation(
        &mut self,
        batches: &[Bytes],
        operation: &Operation<'_>,
        trusts_inserts: bool,
    ) {
        let batch_index = batches.len() - 1;
        let row = Row {
            key_prefix: get_key_prefix(operation.key),
            batch_index,
            key: get_range(&batches[batch_index], operation.key),
            value: get_range(&batches[batch_index], operation.value),
            is_deleted: operation.kind == OperationKind::Delete,
            is_new: trusts_inserts && operation.kind == OperationKind::Insert,
            listing: Listing::Unsorted,
        };
        let hash = self.hasher.hash_one(operation.key);
        if let Some(index) = self.find_index(batches, hash, operation.key) {
            return self.replace_row(index, row);
        }
        self.indexes.insert_unique(hash, (hash, self.rows.len()), |&(hash, _)| hash);
        self.unsorted_indexes.push(self.rows.len());
        self.rows.push(row);
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is absent.
    pub fn get_change(&self, batches: &[Bytes], key: &[u8]) -> Option<Option<Bytes>> {
        let hash = self.hasher.hash_one(key);
        self.find_index(batches, hash, key).map(|index| self.rows[index].get_value(batches))
    }

    /// Returns whether [`Self::iterate_changes`] may be called without [`Self::sort_rows`].
    pub fn is_sorted(&self) -> bool {
        self.unsorted_indexes.is_empty() && !self.has_many_cancelled_rows()
    }

    /// Sorts the unsorted rows, together with the runs that are not much longer.
    pub fn sort_rows(&mut self, batches: &[Bytes]) {
        let merges_all_runs = self.has_many_cancelled_rows();
        let mut run = std::mem::take(&mut self.unsorted_indexes);
        while let Some(older_run) =
            self.sorted_runs.pop_if(|older| merges_all_runs || older.len() <= 2 * run.len())
        {
            run.extend(older_run);
        }
        run.retain(|&index| {
            let row = &mut self.rows[index];
            self.cancelled_count -=
                usize::from(row.is_cancelled() && row.listing == Listing::Sorted);
            row.listing = if row.is_cancelled() { Listing::Unlisted } else { Listing::Sorted };
            row.listing == Listing::Sorted
        });
        // The stable sort merges the parts that are already sorted.
        run.sort_by(|&left, &right| {
            let (left, right) = (&self.rows[left], &self.rows[right]);
            left.compare_key(batches, right.key_prefix, || right.get_key(batches))
        });
        if !run.is_empty() {
            self.sorted_runs.push(run);
        }
    }

    /// Iterates over the changes from `start` on, and below `end` if there is one.
    pub fn iterate_changes<'a>(
        &self,
        batches: &[Bytes],
        start: &'a [u8],
        end: Option<&'a [u8]>,
    ) -> impl Iterator<Item = Change> {
        let create_is_below = move |key| {
            let key_prefix = get_key_prefix(key);
            move |&index: &usize| self.rows[index].compare_key(batches, key_prefix, || key).is_lt()
        };
        let (is_below_start, is_below_end) = (create_is_below(start), end.map(create_is_below));
        (self.sorted_runs.iter())
            .map(move |run| {
                run[run.partition_point(is_below_start)..]
                    .iter()
                    .take_while(move |index| is_below_end.is_none_or(|is_below| is_below(index)))
                    .map(|&index| &self.rows[index])
                    .filter(|row| !row.is_cancelled())
            })
            .kmerge_by(|left, right| {
                left.compare_key(batches, right.key_prefix, || right.get_key(batches)).is_lt()
            })
            .map(|row| (row.slice_batch(batches, &row.key), row.get_value(batches)))
    }

    fn find_index(&self, batches: &[Bytes], hash: u64, key: &[u8]) -> Option<usize> {
        let has_key = |&(row_hash, index): &(u64, usize)| {
            row_hash == hash && self.rows[index].get_key(batches) == key
        };
        self.indexes.find(hash, has_key).map(|&(_, index)| index)
    }

    fn replace_row(&mut self, index: usize, mut row: Row) {
        let previous_row = &self.rows[index];
        row.is_new = previous_row.is_new;
        match previous_row.listing {
            Listing::Unsorted => {}
            Listing::Unlisted => self.unsorted_indexes.push(index),
            Listing::Sorted => {
                row.listing = Listing::Sorted;
                self.cancelled_count += usize::from(row.is_cancelled());
                self.cancelled_count -= usize::from(previous_row.is_cancelled());
            }
        }
        self.rows[index] = row;
    }

    /// Bounds the cancelled rows that a scan skips.
    fn has_many_cancelled_rows(&self) -> bool {
        4 * self.cancelled_count > self.sorted_runs.iter().map(Vec::len).sum()
    }
}

impl Row {
    /// Returns whether a delete has undone the row's insert.
    fn is_cancelled(&self) -> bool {
        self.is_new && self.is_deleted
    }

    /// Compares the row's key with another, and reads their bytes only if the prefixes are equal.
    fn compare_key<'a>(
        &self,
        batches: &[Bytes],
        other_prefix: u128,
        get_other_key: impl FnOnce() -> &'a [u8],
    ) -> std::cmp::Ordering {
        self.key_prefix.cmp(&other_prefix).then_with(|| self.get_key(batches).cmp(get_other_key()))
    }

    fn get_key<'a>(&self, batches: &'a [Bytes]) -> &'a [u8] {
        &batches[self.batch_index][self.key.start as usize..self.key.end as usize]
    }

    fn get_value(&self, batches: &[Bytes]) -> Option<Bytes> {
        (!self.is_deleted).then(|| self.slice_batch(batches, &self.value))
    }

    fn slice_batch(&self, batches: &[Bytes], range: &Range<u32>) -> Bytes {
        batches[self.batch_index].slice(range.start as usize..range.end as usize)
    }
}

/// Returns the range of `batch` that its subslice `field` covers.
fn get_range(batch: &[u8], field: &[u8]) -> Range<u32> {
    let start = field.as_ptr().addr() - batch.as_ptr().addr();
    let end = u32::try_from(start + field.len()).expect("a batch is far below 4 GiB");
    start as u32..end
}
