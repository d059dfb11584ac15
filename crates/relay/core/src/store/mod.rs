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
pub(crate) use vireo_protocol::account_rows::*;
pub(crate) use vireo_state::prefixes::AccountTable as Table;
pub(crate) use vireo_state::{Key, Page, decode_row};
use vireo_state::{Keyspace, ScanLimit};

use crate::Result;
use crate::transaction::Transaction;

impl Transaction<'_> {
    pub fn read_row<T: DeserializeOwned>(&mut self, key: &Key<T>) -> Result<Option<T>> {
        *self.work_count += 1;
        key.read(self.state)
    }

    pub fn read_or_default<T: DeserializeOwned + Default>(&mut self, key: &Key<T>) -> Result<T> {
        Ok(self.read_row(key)?.unwrap_or_default())
    }

    pub fn write_row<T: Serialize>(&mut self, key: &Key<T>, value: &T) {
        self.record_write(key);
        key.write(self.state, value);
    }

    /// Writes a row that is known to be absent.
    pub fn insert_row<T: Serialize>(&mut self, key: &Key<T>, value: &T) {
        self.record_write(key);
        key.insert(self.state, value);
    }

    pub fn delete_row<T>(&mut self, key: &Key<T>) {
        self.delete_raw_row(key.keyspace(), key);
    }

    pub fn delete_raw_row(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.record_write(key);
        self.state.delete(keyspace, key);
    }

    fn record_write(&mut self, key: &[u8]) {
        *self.work_count += 1;
        if let Some(account) = parse_entry_key(key) {
            self.accounts.remove_account(account);
        }
        if let Some(keys) = &mut self.deferred.written_keys {
            keys.push(Bytes::copy_from_slice(key));
        }
    }

    /// Returns the rows whose keys start with `prefix` and are above the full key `after`, which
    /// may be empty.
    pub fn scan_prefix<T>(
        &mut self,
        prefix: &Key<T>,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page<T>> {
        *self.work_count += SCAN_COST;
        prefix.scan(self.state, after, limit).inspect(|page| *self.work_count += page.rows.len())
    }

    /// Returns the rows above the key `after`, through the key `through`.
    pub fn scan_range<T>(
        &mut self,
        after: Key<T>,
        through: Key<T>,
        limit: ScanLimit,
    ) -> Result<Page<T>> {
        let rows =
            self.state.scan(after.keyspace(), &after.join(&[0]), &through.join(&[0]), limit)?;
        *self.work_count += SCAN_COST + rows.len();
        Ok(Page::new(rows, limit))
    }
}

/// Bounds the rows that one handler reads, and so the delay that it causes to other accounts.
pub(crate) const WORK_LIMIT: ScanLimit = ScanLimit { row_count: 256, byte_count: 1 << 20 };
/// What the start of a scan adds to `work_count`.
const SCAN_COST: usize = 8;
