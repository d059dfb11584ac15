//! Reads of applied state.

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use vireo_state::{Keyspace, ReadError, RowSource, ScanLimit};

use crate::engine::Engine;
use crate::memtable::Memtable;
use crate::rows::{Change, merge_changes};

/// Reads durable state: every commit whose ticket has resolved, and none that can still be lost.
///
/// A read that is concurrent with a commit may observe only some of that commit's rows.
#[derive(Clone)]
pub struct Reader {
    pub(super) layers: Arc<ArcSwap<Layers>>,
}

/// The applied state, newest layer first.
pub(super) struct Layers {
    pub active: Arc<Memtable>,
    /// The memtable that a checkpoint is writing to `engine`.
    pub frozen: Option<Arc<Memtable>>,
    pub engine: Arc<Engine>,
}

impl Layers {
    /// Returns layers whose active memtable is empty.
    pub fn new(frozen: Option<Arc<Memtable>>, engine: Arc<Engine>) -> Arc<Self> {
        Arc::new(Self { active: Arc::new(Memtable::new()), frozen, engine })
    }

    /// Iterates over the changes of both memtables with `start <= key < end`.
    fn iterate_changes(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Change> {
        let frozen =
            self.frozen.iter().flat_map(move |table| table.iterate_range(keyspace, start, end));
        merge_changes(self.active.iterate_range(keyspace, start, end), frozen)
    }
}

impl Reader {
    /// Returns the value of `key`.
    pub fn get(&self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let layers = self.layers.load();
        let mut memtables = std::iter::once(&layers.active).chain(&layers.frozen);
        match memtables.find_map(|memtable| memtable.get_change(keyspace, key)) {
            Some(value) => Ok(value),
            None => Ok(layers.engine.get_tree(keyspace).get(key)?),
        }
    }

    /// Returns the rows with `start <= key < end` in key order, until `limit` is reached.
    pub fn scan(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.scan_with_overlay(std::iter::empty(), keyspace, start, end, limit)
    }

    pub(crate) fn is_in_memory(&self, keyspace: Keyspace, key: &[u8]) -> bool {
        let layers = self.layers.load();
        let mut memtables = std::iter::once(&layers.active).chain(&layers.frozen);
        memtables.any(|memtable| memtable.get_change(keyspace, key).is_some())
    }

    pub(crate) fn scan_with_overlay(
        &self,
        overlay: impl Iterator<Item = Change>,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let layers = self.layers.load();
        let changes = merge_changes(overlay, layers.iterate_changes(keyspace, start, end));
        Ok(layers.engine.get_tree(keyspace).scan_with_changes(changes, start, end, limit)?)
    }

    pub(crate) fn scan_readable(
        &self,
        overlay: impl Iterator<Item = Change>,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let layers = self.layers.load();
        let changes = merge_changes(overlay, layers.iterate_changes(keyspace, start, end));
        layers.engine.get_tree(keyspace).get_view().scan_readable(changes, start, end, limit)
    }

    pub(crate) fn find_readable_version(&self, keyspace: Keyspace, key: &[u8]) -> Option<Bytes> {
        self.layers.load().engine.get_tree(keyspace).get_view().find_readable_version(key)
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
        self.scan_readable(std::iter::empty(), keyspace, start, end, limit)
    }
}
