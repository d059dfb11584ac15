//! Reads of the memtable and the engine.

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use vireo_state::{Keyspace, ReadError, RowSource, ScanLimit};

use crate::engine::{Engine, Tree};
use crate::memtable::{Memtable, Observer};
use crate::rows::{Change, merge_changes};

/// The changes that the first step of a scan copies from the memtable at most.
const MIN_STEP_CHANGES: usize = 64;
/// Likewise for any step, which holds a shard's lock meanwhile.
const MAX_STEP_CHANGES: usize = 1024;

/// Reads durable state: every commit whose ticket has resolved, and none that can still be lost.
///
/// A read that is concurrent with a commit may observe only some of that commit's rows.
#[derive(Clone)]
pub struct Reader {
    pub(crate) layers: Arc<ArcSwap<Layers>>,
}

/// The whole state. A checkpoint adds rows to `engine` before it removes them from `memtable`, so a
/// read that visits them in this order misses none.
pub(crate) struct Layers {
    pub memtable: Memtable,
    pub engine: Arc<Engine>,
}

/// The arguments of a scan.
#[derive(Clone, Copy)]
pub(crate) struct Scan<'a> {
    pub keyspace: Keyspace,
    pub start: &'a [u8],
    pub end: &'a [u8],
    pub limit: ScanLimit,
    /// See [`vireo_state::State::scan_readable`].
    pub skips_damage: bool,
}

impl Layers {
    /// Returns the value of `key` that `observer` sees.
    #[inline]
    pub fn get_value(
        &self,
        keyspace: Keyspace,
        key: &[u8],
        observer: Observer<'_>,
    ) -> Result<Option<Bytes>, ReadError> {
        let miss = match self.memtable.lock_row(keyspace, key).get_value(observer) {
            Ok(value) => return Ok(value.map(Bytes::copy_from_slice)),
            Err(miss) => miss,
        };
        let value = self.engine.get_tree(keyspace).get(key)?;
        if keyspace == Keyspace::Records && observer.is_some() {
            self.memtable.lock_row(keyspace, key).cache_value(miss, value.as_deref());
        }
        Ok(value)
    }

    /// Returns the rows that `observer` sees after the sorted `newer_changes`.
    ///
    /// It proceeds in steps, so that no lock is held while the engine reads.
    pub fn scan_rows(
        &self,
        scan: Scan<'_>,
        observer: Observer<'_>,
        mut newer_changes: &[Change],
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let Scan { keyspace, end, mut limit, .. } = scan;
        let (mut rows, mut cursor) = (Vec::new(), None::<Vec<u8>>);
        let mut max_count = MIN_STEP_CHANGES;
        loop {
            let start = cursor.as_deref().unwrap_or(scan.start);
            let (changes, is_truncated) =
                self.memtable.list_changes(keyspace, (start, end), observer, (limit, max_count));
            let last_change = changes.last().filter(|_| is_truncated);
            let next_cursor = last_change.map(|(key, _)| [&key[..], &[0]].concat());
            let step = Scan { start, end: next_cursor.as_deref().unwrap_or(end), limit, ..scan };
            let newer_count = newer_changes.partition_point(|(key, _)| &key[..] < step.end);
            let newer_step = newer_changes.split_off(..newer_count).unwrap_or_default();
            let changes = merge_changes(newer_step.iter().cloned(), changes.into_iter());
            let step_rows = step.read_tree(self.engine.get_tree(keyspace), changes)?;

            let row_count = step_rows.len();
            let byte_count = step_rows.iter().map(|(key, value)| key.len() + value.len()).sum();
            match rows.is_empty() {
                true => rows = step_rows,
                false => rows.extend(step_rows),
            }
            if next_cursor.is_none() || (row_count > 0 && limit.is_reached(row_count, byte_count)) {
                return Ok(rows);
            }
            limit.row_count -= row_count;
            limit.byte_count -= byte_count;
            (cursor, max_count) = (next_cursor, MAX_STEP_CHANGES.min(4 * max_count));
        }
    }
}

impl Scan<'_> {
    fn read_tree(
        self,
        tree: &Tree,
        changes: impl Iterator<Item = Change>,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let Self { start, end, limit, .. } = self;
        Ok(match self.skips_damage {
            true => tree.get_view().scan_readable(changes, start, end, limit),
            false => tree.scan_with_changes(changes, start, end, limit)?,
        })
    }
}

impl Reader {
    /// Returns the value of `key`.
    pub fn get(&self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.layers.load().get_value(keyspace, key, None)
    }

    /// Returns the rows with `start <= key < end` in key order, until `limit` is reached.
    pub fn scan(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let scan = Scan { keyspace, start, end, limit, skips_damage: false };
        self.layers.load().scan_rows(scan, None, &[])
    }
}

impl RowSource for Reader {
    fn get_row(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key)
    }

    fn scan_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.scan(keyspace, start, end, limit)
    }

    fn scan_readable_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let scan = Scan { keyspace, start, end, limit, skips_damage: true };
        self.layers.load().scan_rows(scan, None, &[]).expect("this scan skips errors")
    }
}
