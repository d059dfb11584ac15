//! The encoding of write batches. A concatenation of batches is a batch.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vireo_state::Keyspace;

/// The engine's limit on the length of a key.
const MAX_KEY_BYTES: usize = u16::MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OperationKind {
    Put,
    /// A `Put` of a key that is absent.
    Insert,
    Delete,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Operation<'a> {
    pub kind: OperationKind,
    #[serde(with = "StoredKeyspace")]
    pub keyspace: Keyspace,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// Empty in a `Delete`.
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Keyspace")]
enum StoredKeyspace {
    Records,
    MessageKeys,
    Timelines,
    Queues,
}

impl Operation<'_> {
    /// Returns the ranges of `batch` that hold the key and the value.
    pub fn append_to(&self, batch: &mut Vec<u8>) -> (Range<usize>, Range<usize>) {
        assert!(
            self.has_valid_key(),
            "key length {} is not in 1..={MAX_KEY_BYTES}",
            self.key.len()
        );
        postcard::to_io(self, &mut *batch).expect("writing to a Vec cannot fail");
        let value_start = batch.len() - self.value.len();
        // The value's length precedes it, as a varint with 7 bits in each byte.
        let key_end = value_start - (self.value.len().max(1).ilog2() as usize / 7 + 1);
        (key_end - self.key.len()..key_end, value_start..batch.len())
    }

    fn has_valid_key(&self) -> bool {
        (1..=MAX_KEY_BYTES).contains(&self.key.len())
    }
}

/// Adds a write of one row to `batch`.
pub fn append_put(batch: &mut Vec<u8>, keyspace: Keyspace, key: &[u8], value: &[u8]) {
    Operation { kind: OperationKind::Put, keyspace, key, value }.append_to(batch);
}

/// Removes the first operation from `batch`.
pub(crate) fn take_operation<'a>(batch: &mut &'a [u8]) -> postcard::Result<Operation<'a>> {
    let (operation, remainder) = postcard::take_from_bytes::<Operation>(batch)?;
    *batch = remainder;
    operation.has_valid_key().then_some(operation).ok_or(postcard::Error::DeserializeBadEncoding)
}
