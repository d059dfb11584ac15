//! The layout of the directory's store. A key is a table's tag followed by its fields.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vireo_directory_client::{Change, RelayRecord};
use vireo_protocol::{ApiError, ErrorCode, Receipt, Register, Route, Signed, decode, encode};
use vireo_state::{Keyspace, ReadError, ScanLimit, State};
use vireo_storage::{Reader, Writer};

/// By account id.
pub(crate) const REGISTERS: Table<Register> = Table::new(Keyspace::Records, b'a');
/// By relay id.
pub(crate) const RELAYS: Table<RelayRecord> = Table::new(Keyspace::Queues, b'r');
/// One row: the number of rows of [`RELAYS`].
pub(crate) const RELAY_COUNT: Table<usize> = Table::new(Keyspace::Queues, b'R');
/// By relay id.
pub(crate) const RECEIPTS: Table<Signed<Receipt>> = Table::new(Keyspace::Queues, b'p');
/// By the id of the claimed home, then account id.
pub(crate) const CLAIM_NOTICES: Table<ClaimNotice> = Table::new(Keyspace::Queues, b'n');
/// One row: the longest duration, in milliseconds, of a lease that may not have ended.
pub(crate) const LONGEST_LEASE: Table<u64> = Table::new(Keyspace::Queues, b'l');
/// By big-endian sequence number, from 1.
pub(crate) const CHANGES: Table<Change> = Table::new(Keyspace::Queues, b'c');
/// One row: the highest sequence number of [`CHANGES`].
pub(crate) const CHANGE_SEQUENCE: Table<u64> = Table::new(Keyspace::Queues, b'C');

/// A claim that the claimed home has not acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClaimNotice {
    pub claim: Signed<Route>,
    /// Identifies the leadership term whose monotonic clock `lease_end_ms` refers to.
    pub clock_id: u64,
    /// The end of the home's last lease that was granted without this notice.
    pub lease_end_ms: u64,
}

/// Rows of one type.
pub(crate) struct Table<T> {
    keyspace: Keyspace,
    tag: u8,
    row_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Table<T> {
    const fn new(keyspace: Keyspace, tag: u8) -> Self {
        Self { keyspace, tag, row_type: PhantomData }
    }

    pub fn get(&self, source: &mut impl RowSource, key: &[u8]) -> Result<Option<T>, ApiError> {
        let value = source.get_row(self.keyspace, &self.build_key(key)).map_err(report_damage)?;
        value.map(|value| decode(&value).map_err(report_damage)).transpose()
    }

    /// Returns up to `row_count` rows whose key starts with `prefix` and is above `prefix + after`.
    pub fn scan(
        &self,
        source: &mut impl RowSource,
        prefix: &[u8],
        after: &[u8],
        row_count: usize,
    ) -> Result<Vec<(Bytes, T)>, ApiError> {
        let start = [&[self.tag], prefix, after, &[0]].concat();
        let end = [&[self.tag], prefix, &[u8::MAX; MAX_FIELD_BYTES + 1]].concat();
        let limit = ScanLimit::from_row_count(row_count);
        let rows = source.scan_rows(self.keyspace, &start, &end, limit).map_err(report_damage)?;
        let decode_row = |(key, value): (Bytes, Bytes)| {
            Ok((key.slice(1..), decode(&value).map_err(report_damage)?))
        };
        rows.into_iter().map(decode_row).collect()
    }

    pub fn put(&self, writer: &mut Writer, key: &[u8], row: &T) {
        writer.put(self.keyspace, &self.build_key(key), encode(row).into());
    }

    /// Writes a row whose key is known to be absent.
    pub fn insert(&self, writer: &mut Writer, key: &[u8], row: &T) {
        writer.insert(self.keyspace, &self.build_key(key), encode(row).into());
    }

    pub fn delete(&self, writer: &mut Writer, key: &[u8]) {
        writer.delete(self.keyspace, &self.build_key(key));
    }

    fn build_key(&self, key: &[u8]) -> Vec<u8> {
        [&[self.tag], key].concat()
    }
}

/// The applied state, or the leader's view with its pending writes.
pub(crate) trait RowSource {
    fn get_row(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    fn scan_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> ScanResult;
}

type ScanResult = Result<Vec<(Bytes, Bytes)>, ReadError>;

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
    ) -> ScanResult {
        self.scan(keyspace, start, end, limit)
    }
}

impl RowSource for Writer {
    fn get_row(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key)
    }

    fn scan_rows(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> ScanResult {
        self.scan(keyspace, start, end, limit)
    }
}

/// The code `unavailable` makes the client repeat the request at another node.
fn report_damage(error: impl std::error::Error) -> ApiError {
    tracing::error!(%error, "cannot read a row; erase this node's data directory to rebuild it");
    ApiError::new(ErrorCode::Unavailable, error.to_string())
}

const MAX_FIELD_BYTES: usize = 32;
