//! The fields of stored keys that the store uses.

use crate::prefixes::{AccountTable, HIGH_BIT, slot};

/// The length of the id of one copy of an account.
pub const STORAGE_ID_BYTES: usize = 8;
/// The length of a storage id and the tag of a table.
pub const TABLE_PREFIX_BYTES: usize = STORAGE_ID_BYTES + 1;

/// Returns the storage id with which `key` starts, if it has the layout of an account's row.
#[inline]
pub fn get_storage_id(key: &[u8]) -> Option<[u8; STORAGE_ID_BYTES]> {
    key.first_chunk().copied().filter(|id| id[0] < HIGH_BIT && id[1] >= HIGH_BIT)
}

/// Returns the start of `key` that all rows of its [`AccountTable`] and account share, if it has one.
#[inline]
pub fn get_table_prefix(key: &[u8]) -> Option<&[u8; TABLE_PREFIX_BYTES]> {
    get_storage_id(key).and(key.first_chunk())
}

/// Returns the part of `key` that consists of public keys and message keys.
#[inline]
pub fn get_identifiers(key: &[u8]) -> &[u8] {
    match split_account_key(key) {
        Some((AccountTable::Timeline | AccountTable::AttachmentChunks, _)) => &[],
        Some((_, identifiers)) => identifiers,
        None if key.get(1..2) == Some(slot::PEER_QUEUES.bytes) => key.get(2..34).unwrap_or(&[]),
        None => &[],
    }
}

/// Returns whether `key` is the state of a flow, which only one device's messages change.
#[inline]
pub fn is_flow_key(key: &[u8]) -> bool {
    use AccountTable::{FlowRecords, OutgoingFlows};
    matches!(split_account_key(key), Some((OutgoingFlows | FlowRecords, _)))
}

#[inline]
fn split_account_key(key: &[u8]) -> Option<(AccountTable, &[u8])> {
    let (&tag, remainder) = get_storage_id(key).and_then(|id| key[id.len()..].split_first())?;
    Some((AccountTable::from_repr(tag)?, remainder))
}
