//! Ordering and merging of the rows of several layers.

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use vireo_state::ReadError;

use crate::StoreError;

/// A key with its value, or with `None` if this layer deletes it.
pub(crate) type Change = (Bytes, Option<Bytes>);

/// Returns the first 16 bytes of `key`, padded with zeros. Unequal prefixes order as their keys do.
pub(crate) fn get_key_prefix(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut prefix = [0; 16];
        prefix[..key.len()].copy_from_slice(key);
        prefix
    }))
}

/// Merges two layers' sorted changes, and keeps the `newer` change of a key that both have.
pub(crate) fn merge_changes<K: Ord, V>(
    newer: impl Iterator<Item = (K, V)>,
    older: impl Iterator<Item = (K, V)>,
) -> impl Iterator<Item = (K, V)> {
    newer.merge_join_by(older, |newer, older| newer.0.cmp(&older.0)).map(EitherOrBoth::into_left)
}

impl From<StoreError> for ReadError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged { path, detail } => {
                Self::Damaged(format!("{}: {detail}", path.display()))
            }
            StoreError::Io { kind: std::io::ErrorKind::WouldBlock, .. } => Self::NotCached,
            error => Self::Damaged(error.to_string()),
        }
    }
}
