//! The reference implementation of [`State`], for simulation and tests.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;

use crate::{Keyspace, ReadError, ScanLimit, State};

/// A [`State`] in memory that can revert its unsynced writes, as a power loss does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryState {
    keyspaces: [BTreeMap<Bytes, Bytes>; Keyspace::ALL.len()],
    /// The key and previous value of each unsynced write, oldest first.
    undo_log: Vec<(Keyspace, Bytes, Option<Bytes>)>,
    savepoint_index: usize,
}

impl MemoryState {
    /// Makes every write durable.
    pub fn sync(&mut self) {
        self.undo_log.clear();
        self.savepoint_index = 0;
    }

    /// Returns whether there has been a write since the last `sync`.
    pub fn has_unsynced_writes(&self) -> bool {
        !self.undo_log.is_empty()
    }

    /// Reverts every write since the last `sync`.
    pub fn drop_unsynced_writes(&mut self) {
        self.savepoint_index = 0;
        self.roll_back();
    }

    /// Returns the rows of `keyspace`.
    pub fn rows(&self, keyspace: Keyspace) -> &BTreeMap<Bytes, Bytes> {
        &self.keyspaces[keyspace as usize]
    }

    fn write_row(&mut self, keyspace: Keyspace, key: &[u8], value: Option<Bytes>) {
        let key = Bytes::copy_from_slice(key);
        let previous = self.replace_row(keyspace, key.clone(), value);
        self.undo_log.push((keyspace, key, previous));
    }

    fn replace_row(
        &mut self,
        keyspace: Keyspace,
        key: Bytes,
        value: Option<Bytes>,
    ) -> Option<Bytes> {
        let rows = &mut self.keyspaces[keyspace as usize];
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        }
    }
}

impl State for MemoryState {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.rows(keyspace).get(key).cloned())
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        Ok(self.scan_readable(keyspace, start, end, limit))
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let bounds = (Bound::Included(start), Bound::Excluded(end.max(start)));
        let rows = self.rows(keyspace).range::<[u8], _>(bounds);
        limit.collect_rows(rows.map(|(key, value)| (key.clone(), value.clone())))
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.write_row(keyspace, key, Some(value));
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        assert!(
            !self.rows(keyspace).contains_key(key),
            "insert of present key {key:02x?} in {keyspace:?}"
        );
        self.put(keyspace, key, value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.write_row(keyspace, key, None);
    }

    fn set_savepoint(&mut self) {
        self.savepoint_index = self.undo_log.len();
    }

    fn roll_back(&mut self) {
        for (keyspace, key, previous) in
            self.undo_log.split_off(self.savepoint_index).into_iter().rev()
        {
            self.replace_row(keyspace, key, previous);
        }
    }
}
