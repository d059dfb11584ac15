//! The ordered key-value interface between the state machines and their storage.

mod key;
pub mod key_layout;
mod memory;
mod migration;
mod prefetch;
pub mod prefixes;

use bytes::Bytes;
pub use key::{Key, MAX_KEY_BYTES, Page, RowSource, decode_row};
pub use memory::MemoryState;
pub use migration::{Migration, RowSet, are_migrations_complete, convert_rows, run_migration_step};
pub use prefetch::prefetch_value;

/// One writer's view of the state. Reads observe the writer's own writes, durable or not.
///
/// Writers that share a store use disjoint sets of keys, and scan only ranges that they own.
pub trait State {
    /// Returns the value of `key`.
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// Returns the value of a `key` that the caller knows to be present and never to change.
    ///
    /// Unlike `get`, this succeeds if only data that could hold a newer version is unreadable.
    fn get_immutable(
        &mut self,
        keyspace: Keyspace,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key)
    }

    /// Returns the rows with `start <= key < end` in key order, until `limit` is reached.
    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError>;

    /// Like `scan`, but omits the rows that cannot be read, and never returns an outdated one.
    ///
    /// It is slower than `scan`. Call it after `scan` has failed, and report that error.
    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)>;

    /// Sets the value of `key`.
    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes);

    /// Sets the value of a `key` that the caller knows to be absent.
    ///
    /// A store can then cancel the write against a later `delete` without writing a tombstone.
    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes);

    /// Like `put`, for a borrowed value.
    fn put_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.put(keyspace, key, Bytes::copy_from_slice(value));
    }

    /// Like `insert`, for a borrowed value.
    fn insert_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.insert(keyspace, key, Bytes::copy_from_slice(value));
    }

    /// Removes `key`, if it is present.
    fn delete(&mut self, keyspace: Keyspace, key: &[u8]);

    /// Replaces the savepoint with the current state, and starts the writes of another input.
    fn set_savepoint(&mut self);

    /// Like `set_savepoint`, but the next writes belong to the same input as the previous ones.
    fn advance_savepoint(&mut self) {
        self.set_savepoint();
    }

    /// Reverts every write since the last `set_savepoint`.
    fn roll_back(&mut self);
}

/// A separate key range whose rows share an access pattern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Keyspace {
    /// Small mutable rows that are read by key on the hot path: accounts, flows, routes.
    Records,
    /// Very many rows of about 40 bytes that are rarely read: message key records.
    MessageKeys,
    /// Immutable rows of up to 257 KiB that are read by range: timeline entries.
    Timelines,
    /// Rows that are read by range and usually deleted within milliseconds: outboxes, timers.
    Queues,
}

impl Keyspace {
    /// Every keyspace, in discriminant order.
    pub const ALL: [Self; 4] = [Self::Records, Self::MessageKeys, Self::Timelines, Self::Queues];
}

/// Ends a scan after the row that reaches either bound.
#[derive(Clone, Copy, Debug)]
pub struct ScanLimit {
    /// Maximum number of rows; at least 1.
    pub row_count: usize,
    /// Bound on the total length of keys and values, which the last row may exceed.
    pub byte_count: usize,
}

impl ScanLimit {
    /// Limits the number of rows only.
    pub const fn from_row_count(row_count: usize) -> Self {
        Self { row_count, byte_count: usize::MAX }
    }

    /// Returns whether a scan that has collected `row_count` rows of `byte_count` bytes must end.
    pub const fn is_reached(self, row_count: usize, byte_count: usize) -> bool {
        row_count >= self.row_count || byte_count >= self.byte_count
    }

    /// Collects `rows` until the limit is reached, without requesting a further row.
    pub fn collect_rows(self, rows: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<(Bytes, Bytes)> {
        let (mut collected_rows, mut byte_count) = (Vec::new(), 0);
        for (key, value) in rows {
            byte_count += key.len() + value.len();
            collected_rows.push((key, value));
            if self.is_reached(collected_rows.len(), byte_count) {
                break;
            }
        }
        collected_rows
    }
}

/// Why a read returned no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Stored data could not be read, or failed its checksum.
    #[error("stored data is damaged or unreadable: {0}")]
    Damaged(String),
    /// The read would block on the disk. The caller rolls back, and repeats its work once the store
    /// has loaded the rows. A store whose reads block never returns this.
    #[error("the rows are not cached")]
    NotCached,
}
