//! Reads that never wait for a checkpoint or a compaction.
//!
//! `lsm-tree` holds the lock on its table list through four fsyncs whenever the list changes, and
//! its own reads take that lock. See `journal/storage-speed.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Either, EitherOrBoth, Itertools};
use lsm_tree::merge::Merger;
use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, SeqNo, Table, TableId, UserKey, ValueType};
use vireo_state::ScanLimit;

use super::blobs::BlobReader;
use super::image::PartialTree;
use super::prefix_filter::{PrefixFilter, PrefixHash};
use crate::rows::{Change, merge_changes};

pub(super) type EntryResult = lsm_tree::Result<InternalValue>;

/// An immutable copy of a tree's table list. It keeps the listed files on disk.
pub(crate) struct View {
    /// Runs of tables with ascending, disjoint key ranges; the newest run is first.
    runs: Vec<Run>,
    blobs: BlobReader,
    /// Present while a restore has missing pages.
    pub(super) partial: Option<PartialTree>,
}

struct Run {
    level: usize,
    tables: Vec<Table>,
    /// Present if one checkpoint of this process has written all of `tables`.
    filter: Option<Arc<PrefixFilter>>,
}

pub(super) type PrefixFilters = BTreeMap<TableId, Arc<PrefixFilter>>;

impl View {
    pub fn from_tree(tree: &AnyTree) -> Self {
        Self::from_levels(tree, 0)
    }

    /// Also returns the version of the table list.
    pub(super) fn from_tree_with_version(tree: &AnyTree) -> (Self, u64) {
        Self::read_version(tree, 0)
    }

    pub(super) fn from_levels(tree: &AnyTree, first_level: usize) -> Self {
        Self::read_version(tree, first_level).0
    }

    fn read_version(tree: &AnyTree, first_level: usize) -> (Self, u64) {
        let version = tree.current_version();
        let runs = version.iter_levels().enumerate().skip(first_level).flat_map(|(level, runs)| {
            runs.iter().map(move |run| Run { level, tables: run.to_vec(), filter: None })
        });
        let blobs = BlobReader::new(version.blob_files.iter().cloned());
        (Self { runs: runs.collect(), blobs, partial: None }, version.id())
    }

    /// Iterates over the tables with their levels, newest run first.
    pub(super) fn iterate_tables(&self) -> impl Iterator<Item = (usize, &Table)> {
        self.runs.iter().flat_map(|run| run.tables.iter().map(|table| (run.level, table)))
    }

    /// Returns the first level that has a table with a missing page.
    pub(super) fn find_partial_level(&self) -> Option<usize> {
        let partial = self.partial.as_ref()?;
        self.iterate_tables()
            .find(|(_, table)| partial.open_table(table).is_some())
            .map(|item| item.0)
    }

    /// Lets reads use `filters`, and removes those whose tables this view lacks.
    pub(super) fn add_filters(&mut self, filters: &mut PrefixFilters) {
        let mut candidates = std::mem::take(filters);
        for run in &mut self.runs {
            let ids = run.tables.iter().map(Table::id);
            let run_filters = Vec::from_iter(ids.filter_map(|id| candidates.remove_entry(&id)));
            if let Some((_, first)) = run_filters.first()
                && run_filters.len() == run.tables.len()
                && run_filters.iter().all(|(_, filter)| Arc::ptr_eq(filter, first))
            {
                run.filter = Some(first.clone());
            }
            filters.extend(run_filters);
        }
    }

    pub fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Bytes>> {
        self.iterate_versions(key).next().map_or(Ok(None), |entry| self.read_value(&entry?))
    }

    /// Returns the newest value of `key` outside the unreadable blocks, which may hold a newer one.
    pub fn find_readable_version(&self, key: &[u8]) -> Option<Bytes> {
        self.read_value(&self.iterate_versions(key).find_map(Result::ok)?).ok()?
    }

    /// Returns the rows with `start <= key < end` after the newer `changes`, until `limit` is reached.
    ///
    /// Only the bodies of the returned rows are read.
    pub fn scan_with_changes(
        &self,
        changes: impl Iterator<Item = Change>,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> lsm_tree::Result<Vec<(Bytes, Bytes)>> {
        let entries = merge_runs(self.iterate_runs(start, end).collect());
        // An error sorts first, because the unreadable entry may precede the next change.
        let pairs = changes.merge_join_by(entries, |(key, _), entry| {
            Some(&key[..]).cmp(&entry.as_ref().ok().map(|entry| &entry.key.user_key[..]))
        });
        let results = pairs.map(|pair| match pair {
            EitherOrBoth::Left(change) | EitherOrBoth::Both(change, _) => Ok(change),
            EitherOrBoth::Right(entry) => {
                let entry = entry?;
                Ok((Bytes::copy_from_slice(&entry.key.user_key), self.read_value(&entry)?))
            }
        });
        results.process_results(|changes| collect_present_rows(changes, limit))
    }

    /// Like `scan_with_changes`, but returns only the rows for which `get_value` succeeds.
    ///
    /// A table's iterator continues after an unreadable block. That block may replace or delete a
    /// row of an older run, so each key is read again.
    pub fn scan_readable(
        &self,
        changes: impl Iterator<Item = Change>,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let runs = self.iterate_runs(start, end);
        let keys = runs.map(|run| run.filter_map(|entry| Some(entry.ok()?.key.user_key)));
        let stored_rows = (keys.kmerge().dedup())
            .filter_map(|key| Some((Bytes::copy_from_slice(&key), self.get_value(&key).ok()?)));
        collect_present_rows(merge_changes(changes, stored_rows), limit)
    }

    pub(super) fn blobs(&self) -> &BlobReader {
        &self.blobs
    }

    /// Iterates over the newest entry of each key from `start` on. The caller must keep the view, and no
    /// page may be missing.
    pub(super) fn iterate_entries(
        &self,
        start: &[u8],
    ) -> impl Iterator<Item = EntryResult> + Send + use<> {
        let read_run = |run: &Run| {
            let (tables, start) =
                (Vec::from(skip_tables_below(&run.tables, start)), UserKey::from(start));
            Box::new(tables.into_iter().flat_map(move |table| table.range(start.clone()..)))
        };
        merge_runs(self.runs.iter().map(read_run).collect())
    }

    /// Iterates over the entries of `key`, newest first.
    fn iterate_versions(&self, key: &[u8]) -> impl Iterator<Item = EntryResult> {
        let key_hash = Builder::get_hash(key);
        let tables = self
            .select_runs(PrefixHash::from_key(key))
            .flat_map(|run| select_tables(run, key, key));
        tables.filter_map(move |table| {
            match self.partial.as_ref().and_then(|tree| tree.open_table(table)) {
                Some(table) => table.get_entry(key, key_hash).transpose(),
                None => table.get(key, SeqNo::MAX, key_hash).transpose(),
            }
        })
    }

    /// Returns, for each run, an iterator over its entries with `start <= key < end`.
    fn iterate_runs<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = impl Iterator<Item = EntryResult>> {
        let read_table = move |table: &'a Table| match self
            .partial
            .as_ref()
            .and_then(|tree| tree.open_table(table))
        {
            Some(table) => Either::Left(table.iterate_entries(start)),
            None => Either::Right(table.range(UserKey::from(start)..)),
        };
        // With an upper bound, the engine would search each index and block a second time.
        let is_below_end = move |entry: &EntryResult| !matches!(entry, Ok(entry) if entry.key.user_key[..] >= *end);
        (self.select_runs(PrefixHash::from_range(start, end)).filter(move |_| start < end))
            .map(|run| select_tables(run, start, end))
            .filter(|tables| !tables.is_empty())
            .map(move |tables| {
                Box::new(tables.iter().flat_map(read_table).take_while(is_below_end))
            })
    }

    /// Iterates over the runs that may have keys with `prefix`, or over all.
    fn select_runs(&self, prefix: Option<PrefixHash>) -> impl Iterator<Item = &[Table]> {
        let may_match = move |run: &&Run| {
            run.filter.as_ref().zip(prefix).is_none_or(|(filter, hash)| filter.may_contain(hash))
        };
        self.runs.iter().filter(may_match).map(|run| &run.tables[..])
    }

    /// Returns `None` for a tombstone.
    fn read_value(&self, entry: &InternalValue) -> lsm_tree::Result<Option<Bytes>> {
        Ok(match entry.key.value_type {
            ValueType::Value => Some(Bytes::copy_from_slice(&entry.value)),
            ValueType::Indirection => Some(self.blobs.read_blob(
                &entry.key.user_key,
                &entry.value,
                self.partial.as_ref(),
            )?),
            ValueType::Tombstone | ValueType::WeakTombstone => None,
        })
    }
}

/// Iterates over the newest entry of each key. It must not be continued after an error.
fn merge_runs<Entries: Iterator<Item = EntryResult>>(
    runs: Vec<Entries>,
) -> impl Iterator<Item = EntryResult> {
    Merger::new(runs).dedup_by(|first, second| matches!((first, second), (Ok(first), Ok(second)) if first.key.user_key == second.key.user_key))
}

fn collect_present_rows(
    changes: impl Iterator<Item = Change>,
    limit: ScanLimit,
) -> Vec<(Bytes, Bytes)> {
    limit.collect_rows(changes.filter_map(|(key, value)| Some((key, value?))))
}

/// Returns the tables of `run` that may hold a key in `first_key..=last_key`.
fn select_tables<'a>(run: &'a [Table], first_key: &[u8], last_key: &[u8]) -> &'a [Table] {
    let tables = skip_tables_below(run, first_key);
    let is_in_range = |table: &&Table| &table.metadata.key_range.min()[..] <= last_key;
    &tables[..tables.iter().take_while(is_in_range).count()]
}

fn skip_tables_below<'a>(run: &'a [Table], key: &[u8]) -> &'a [Table] {
    &run[run.partition_point(|table| &table.metadata.key_range.max()[..] < key)..]
}
