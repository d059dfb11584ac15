//! Typed access to the stored state.

mod counters;
#[cfg(test)]
mod golden_tests;
mod keys;
mod records;

use std::fmt::Debug;

use bytes::Bytes;
pub(crate) use counters::{CounterRow, CounterWrite};
pub(crate) use keys::*;
pub(crate) use records::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub(crate) use vireo_protocol::account_rows::*;
pub(crate) use vireo_state::prefixes::AccountTable as Table;
pub(crate) use vireo_state::{Key, Page, decode_row};
use vireo_state::{Keyspace, ScanLimit};

use crate::Result;
use crate::account::CachedCopy;
use crate::transaction::Transaction;

/// The value of a stored row.
pub(crate) trait RowValue:
    Serialize + DeserializeOwned + Clone + PartialEq + Debug + 'static
{
}

impl<T: Serialize + DeserializeOwned + Clone + PartialEq + Debug + 'static> RowValue for T {}

/// Rows in key order, and the key after which to continue if more may follow.
pub(crate) type FlowPage<T> = (Vec<(Key<T>, T)>, Option<Bytes>);

/// The rows of the account that [`Transaction::with_account`] has opened pass through its cache.
impl Transaction<'_> {
    pub fn read_row<T: RowValue>(&mut self, key: &Key<T>) -> Result<Option<T>> {
        *self.work_count += 1;
        let cached = self.find_cached_table(key).and_then(|(copy, table)| copy.get_row(table, key));
        if let Some(value) = cached.map(Option::<&T>::cloned) {
            debug_assert_eq!(value, key.read(self.state)?, "the cached row is stale");
            return Ok(value);
        }
        let value = key.read(self.state)?;
        if let Some((copy, table)) = self.find_cached_table(key) {
            copy.set_row(table, key, value.as_ref());
        }
        Ok(value)
    }

    pub fn read_or_default<T: RowValue + Default>(&mut self, key: &Key<T>) -> Result<T> {
        Ok(self.read_row(key)?.unwrap_or_default())
    }

    pub fn write_row<T: RowValue>(&mut self, key: &Key<T>, value: &T) {
        self.record_value(key, value);
        key.write(self.state, value);
    }

    /// Writes a row that is known to be absent.
    pub fn insert_row<T: RowValue>(&mut self, key: &Key<T>, value: &T) {
        self.record_value(key, value);
        key.insert(self.state, value);
    }

    pub fn delete_row<T>(&mut self, key: &Key<T>) {
        self.delete_raw_row(key.keyspace(), key);
    }

    pub fn delete_raw_row(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.record_write(key);
        if let Some((copy, table)) = self.find_cached_table(key) {
            copy.delete_row(table, key);
        }
        self.state.delete(keyspace, key);
    }

    fn record_value<T: RowValue>(&mut self, key: &Key<T>, value: &T) {
        self.record_write(key);
        if let Some((copy, table)) = self.find_cached_table(key) {
            copy.write_row(table, key, value);
        }
    }

    #[inline]
    fn find_cached_table(&mut self, key: &[u8]) -> Option<(CachedCopy<'_>, Table)> {
        let (storage, table) = parse_table_key(key)?;
        Some((self.accounts.open_copy(self.account_index?, storage)?, table))
    }

    fn record_write(&mut self, key: &[u8]) {
        *self.work_count += 1;
        if let Some(account) = parse_entry_key(key) {
            self.accounts.invalidate_account(account);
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

    /// Like [`Self::scan_prefix`], for up to `row_count` rows of a table of flows with `prefix`.
    pub fn scan_flows<T: RowValue>(
        &mut self,
        prefix: &Key<T>,
        after: &[u8],
        row_count: usize,
    ) -> Result<FlowPage<T>> {
        let table = self.find_cached_table(prefix);
        let cached = table.and_then(|(copy, table)| copy.iter_all_rows::<T>(table)).map(|rows| {
            let rows = rows.map(|(suffix, value)| (prefix.join(suffix), value.clone()));
            let mut rows = Vec::from_iter(rows.filter(|(key, _)| key[..] > *after));
            rows.sort_unstable_by(|(left, _), (right, _)| left[..].cmp(right));
            rows.truncate(row_count);
            rows
        });
        let rows = match cached {
            Some(rows) if !cfg!(debug_assertions) => {
                *self.work_count += SCAN_COST + rows.len();
                rows
            }
            _ => {
                let page = self.scan_prefix(prefix, after, ScanLimit::from_row_count(row_count))?;
                let mut rows = Vec::with_capacity(page.rows.len());
                for (key, value) in &page.rows {
                    let suffix = parse_field::<64>(key, prefix.len())?;
                    rows.push((prefix.join(&suffix), decode_row(value)?));
                }
                if let Some(cached) = cached {
                    let [cached, stored] = [&cached, &rows]
                        .map(|rows| rows.iter().map(|(key, value)| (&key[..], value)));
                    assert!(cached.eq(stored), "the cached table is stale");
                }
                if *after <= prefix[..]
                    && page.cursor.is_none()
                    && let Some((copy, table)) = self.find_cached_table(prefix)
                {
                    copy.set_all_rows(table, &rows);
                }
                rows
            }
        };
        let cursor = rows.get(row_count - 1).map(|(key, _)| Bytes::copy_from_slice(key));
        Ok((rows, cursor))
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
