//! Typed access to the stored state.

#[cfg(test)]
mod golden_tests;
mod keys;
mod records;

use bytes::Bytes;
pub(crate) use keys::*;
pub(crate) use records::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vireo_protocol::{decode, encode};
use vireo_state::{Keyspace, ReadError, ScanLimit};

use crate::Result;
use crate::partition::Step;

impl Step<'_> {
    pub fn read_row<T: DeserializeOwned>(&mut self, key: &Key<T>) -> Result<Option<T>> {
        self.state.get(key.keyspace, key)?.map(|value| decode_value(&value)).transpose()
    }

    pub fn read_or_default<T: DeserializeOwned + Default>(&mut self, key: &Key<T>) -> Result<T> {
        Ok(self.read_row(key)?.unwrap_or_default())
    }

    pub fn write_row<T: Serialize>(&mut self, key: &Key<T>, value: &T) {
        self.memory.transfers.mark_dirty(key);
        self.state.put(key.keyspace, key, encode(value).into());
    }

    /// Writes a row that is known to be absent.
    pub fn insert_row<T: Serialize>(&mut self, key: &Key<T>, value: &T) {
        self.memory.transfers.mark_dirty(key);
        self.state.insert(key.keyspace, key, encode(value).into());
    }

    pub fn delete_row<T>(&mut self, key: &Key<T>) {
        self.delete_raw_row(key.keyspace, key);
    }

    pub fn delete_raw_row(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.memory.transfers.mark_dirty(key);
        self.state.delete(keyspace, key);
    }

    /// Returns the rows whose keys start with `prefix` and are above the full key `after`, which
    /// may be empty.
    pub fn scan_prefix<T>(
        &mut self,
        prefix: &Key<T>,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page> {
        Page::from_scan(prefix, after, limit, |start, end| {
            self.state.scan(prefix.keyspace, start, end, limit)
        })
    }
}

/// The result of a scan.
pub(crate) struct Page {
    pub rows: Vec<(Bytes, Bytes)>,
    /// The key after which to continue, if the scan reached its limit.
    pub cursor: Option<Bytes>,
}

impl Page {
    /// Calls `scan` with the start and end of the keys that have `prefix` and are above `after`.
    pub fn from_scan<T, E>(
        prefix: &Key<T>,
        after: &[u8],
        limit: ScanLimit,
        scan: impl FnOnce(&[u8], &[u8]) -> Result<Vec<(Bytes, Bytes)>, E>,
    ) -> Result<Self, E> {
        let successor = [after, &[0]].concat();
        let start = successor.as_slice().max(prefix);
        let end = prefix.get_prefix_end();
        let rows = if start < &end[..] { scan(start, &end)? } else { Vec::new() };
        Ok(Self::new(rows, limit))
    }

    /// Wraps the `rows` that a scan with `limit` has returned.
    pub fn new(rows: Vec<(Bytes, Bytes)>, limit: ScanLimit) -> Self {
        let byte_count = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let cursor = rows
            .last()
            .filter(|_| limit.is_reached(rows.len(), byte_count))
            .map(|(key, _)| key.clone());
        Self { rows, cursor }
    }
}

pub(crate) fn decode_value<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    decode(value).map_err(|error| ReadError::Damaged(error.to_string()))
}

/// Bounds the rows that one handler reads, and so the delay that it causes to other accounts.
pub(crate) const WORK_LIMIT: ScanLimit = ScanLimit { row_count: 256, byte_count: 1 << 20 };
