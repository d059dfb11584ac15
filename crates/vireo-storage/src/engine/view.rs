//! Reads that never wait for a checkpoint or a compaction.
//!
//! `lsm-tree` holds the lock on its table list through four fsyncs whenever the list changes, and
//! its own reads take that lock. See `journal/storage-speed.md`.

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, SeqNo, Table, UserKey, ValueType};
use vireo_state::ScanLimit;

use super::blobs::BlobReader;
use crate::rows::Change;

/// An immutable copy of a tree's table list. It keeps the listed files on disk.
pub(super) struct View {
    /// Runs of tables with ascending, disjoint key ranges; the newest run is first.
    runs: Vec<Vec<Table>>,
    blobs: BlobReader,
}

impl View {
    pub fn from_tree(tree: &AnyTree) -> Self {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self {
            runs: runs.map(|run| run.to_vec()).collect(),
            blobs: BlobReader::new(version.blob_files.iter().cloned()),
        }
    }

    pub fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Bytes>> {
        let key_hash = Builder::get_hash(key);
        for table in self.runs.iter().flat_map(|run| select_tables(run, key, key)) {
            if let Some(entry) = table.get(key, SeqNo::MAX, key_hash)? {
                return self.read_value(&entry);
            }
        }
        Ok(None)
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
        // An error sorts first, because the unreadable entry may precede the next change.
        let pairs = changes.merge_join_by(self.iterate_entries(start, end), |(key, _), entry| {
            Some(&key[..]).cmp(&entry.as_ref().ok().map(|entry| &entry.key.user_key[..]))
        });
        let mut rows = Vec::new();
        let mut byte_count = 0;
        for pair in pairs {
            let (key, value) = match pair {
                EitherOrBoth::Left(change) | EitherOrBoth::Both(change, _) => change,
                EitherOrBoth::Right(entry) => {
                    let entry = entry?;
                    (Bytes::copy_from_slice(&entry.key.user_key), self.read_value(&entry)?)
                }
            };
            let Some(value) = value else { continue };
            byte_count += key.len() + value.len();
            rows.push((key, value));
            if limit.is_reached(rows.len(), byte_count) {
                break;
            }
        }
        Ok(rows)
    }

    /// Iterates over the newest entry of each key with `start <= key < end`.
    fn iterate_entries(
        &self,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> {
        let read_table = move |table: &Table| table.range(UserKey::from(start)..end.into());
        let runs = (self.runs.iter().filter(|_| start < end))
            .map(|run| select_tables(run, start, end))
            .filter(|tables| !tables.is_empty())
            .map(|tables| Box::new(tables.iter().flat_map(read_table)));
        MvccStream::new(Merger::new(runs.collect()))
    }

    /// Returns `None` for a tombstone.
    fn read_value(&self, entry: &InternalValue) -> lsm_tree::Result<Option<Bytes>> {
        Ok(match entry.key.value_type {
            ValueType::Value => Some(Bytes::copy_from_slice(&entry.value)),
            ValueType::Indirection => {
                Some(self.blobs.read_blob(&entry.key.user_key, &entry.value)?)
            }
            ValueType::Tombstone | ValueType::WeakTombstone => None,
        })
    }
}

/// Returns the tables of `run` that may hold a key in `first_key..=last_key`.
fn select_tables<'a>(run: &'a [Table], first_key: &[u8], last_key: &[u8]) -> &'a [Table] {
    let tables =
        &run[run.partition_point(|table| &table.metadata.key_range.max()[..] < first_key)..];
    let is_in_range = |table: &&Table| &table.metadata.key_range.min()[..] <= last_key;
    &tables[..tables.iter().take_while(is_in_range).count()]
}
