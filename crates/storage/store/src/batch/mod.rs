//! The encoding of write batches, for the local log, Raft, mirrors and snapshots.
//!
//! A batch is a sequence of plain operations and [`compact`] sections, so a concatenation of batches
//! is a batch. It expands to whole rows without any stored state.
//!
//! A plain operation is `kind: u8, keyspace: u8, key, value`. The key and the value each start with
//! their length, as a LEB128 varint.

mod compact;
mod uncommitted;

use compact::append_compact;
pub(crate) use compact::{append_expanded, expand_batch};
pub(crate) use uncommitted::{MAX_RETAINED_BYTES, UncommittedWrites};
use vireo_state::Keyspace;

/// An operation of one byte that changes no row, and that no release with an earlier format can decode.
pub const FORMAT_MARKER: u8 = 128 + crate::FORMAT_VERSION as u8;
/// The engine's limit on the length of a key.
const MAX_KEY_BYTES: usize = u16::MAX as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Put,
    /// A `Put` of a key that is absent.
    Insert,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Operation<'a> {
    pub kind: OperationKind,
    pub keyspace: Keyspace,
    pub key: &'a [u8],
    /// Empty in a `Delete`.
    pub value: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum BatchError {
    #[error("the batch is malformed")]
    Malformed,
    #[error("operation type {0} is unknown; if a newer release has written it, run that release")]
    UnknownType(u8),
}

impl Operation<'_> {
    /// Appends the plain encoding, which ends with the value. Returns the offset of the key.
    pub fn append_to(&self, batch: &mut Vec<u8>) -> usize {
        let key_length = self.key.len();
        assert!(
            is_valid_key_length(key_length),
            "key length {key_length} is not in 1..={MAX_KEY_BYTES}"
        );
        batch.extend_from_slice(&[self.kind as u8, self.keyspace as u8]);
        append_length(batch, key_length);
        let key_offset = batch.len();
        batch.extend_from_slice(self.key);
        append_length(batch, self.value.len());
        batch.extend_from_slice(self.value);
        key_offset
    }
}

/// Adds a write of one row to `batch`.
pub fn append_put(batch: &mut Vec<u8>, keyspace: Keyspace, key: &[u8], value: &[u8]) {
    Operation { kind: OperationKind::Put, keyspace, key, value }.append_to(batch);
}

/// Removes the first operation from `batch`, which has been expanded.
#[inline]
pub(crate) fn take_operation<'a>(batch: &mut &'a [u8]) -> Result<Operation<'a>, BatchError> {
    let (kind, keyspace) = (decode_kind(take_byte(batch)?)?, decode_keyspace(take_byte(batch)?)?);
    let mut take_field = || take_length(batch).and_then(|length| take_bytes(batch, length));
    let operation = Operation { kind, keyspace, key: take_field()?, value: take_field()? };
    is_valid_key_length(operation.key.len()).then_some(operation).ok_or(BatchError::Malformed)
}

fn is_valid_key_length(length: usize) -> bool {
    (1..=MAX_KEY_BYTES).contains(&length)
}

fn decode_kind(number: u8) -> Result<OperationKind, BatchError> {
    let kinds = [OperationKind::Put, OperationKind::Insert, OperationKind::Delete];
    kinds.get(usize::from(number)).copied().ok_or(BatchError::UnknownType(number))
}

fn decode_keyspace(number: u8) -> Result<Keyspace, BatchError> {
    Keyspace::ALL.get(usize::from(number)).copied().ok_or(BatchError::Malformed)
}

fn append_length(output: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        output.push(length as u8 | 0x80);
        length >>= 7;
    }
    output.push(length as u8);
}

/// Returns the number of bytes that [`append_length`] appends.
fn count_length_bytes(length: usize) -> usize {
    length.max(1).ilog2() as usize / 7 + 1
}

#[inline]
fn take_length(input: &mut &[u8]) -> Result<usize, BatchError> {
    let mut length = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = take_byte(input)?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(length);
        }
    }
    Err(BatchError::Malformed)
}

#[inline]
fn take_byte(input: &mut &[u8]) -> Result<u8, BatchError> {
    input.split_off_first().copied().ok_or(BatchError::Malformed)
}

#[inline]
fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], BatchError> {
    input.split_off(..length).ok_or(BatchError::Malformed)
}
