//! Conversions of the rows that an earlier release wrote.
//!
//! A migration is a sequence of ordinary commits, each of which also stores its cursor. It
//! therefore converts each row once, across crashes, elections, snapshots and backups.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vireo_protocol::encode;

use crate::prefixes::{AccountTable, HIGH_BIT, Prefix, common};
use crate::{Key, Keyspace, ReadError, RowSource, ScanLimit, State, decode_row};

/// A conversion that runs once on each store, new ones included, before the store is used.
#[derive(Clone, Copy)]
pub struct Migration {
    /// The permanent key of the migration's progress row.
    pub name: &'static str,
    /// Converts a bounded number of rows after `cursor`, which is empty at first. Returns the next
    /// cursor, or `None` once the migration is complete. See [`convert_rows`].
    pub run_step: fn(state: &mut dyn State, cursor: &[u8]) -> Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    Running { cursor: Bytes },
    Complete,
}

/// Runs one step of the first incomplete migration, or returns false if there is none.
///
/// The caller commits the writes of each call atomically.
pub fn run_migration_step(
    state: &mut dyn State,
    migrations: &[Migration],
) -> Result<bool, ReadError> {
    let Some((migration, cursor)) = find_next_step(state, migrations)? else { return Ok(false) };
    let next_cursor = (migration.run_step)(state, &cursor);
    let progress = next_cursor.map_or(Progress::Complete, |cursor| Progress::Running { cursor });
    PROGRESS.join(migration.name.as_bytes()).write(state, &progress);
    Ok(true)
}

/// Returns whether the rows of `source` have the encodings that result from `migrations`.
pub fn are_migrations_complete(
    source: &mut impl RowSource,
    migrations: &[Migration],
) -> Result<bool, ReadError> {
    Ok(find_next_step(source, migrations)?.is_none())
}

fn find_next_step(
    source: &mut (impl RowSource + ?Sized),
    migrations: &[Migration],
) -> Result<Option<(Migration, Bytes)>, ReadError> {
    for &migration in migrations {
        match PROGRESS.join(migration.name.as_bytes()).read(source)? {
            Some(Progress::Complete) => {}
            Some(Progress::Running { cursor }) => return Ok(Some((migration, cursor))),
            None => return Ok(Some((migration, Bytes::new()))),
        }
    }
    Ok(None)
}

/// A [`Migration::run_step`] that replaces each value in `rows` with `convert(key, value)`.
///
/// A damaged row is skipped, so that it does not keep the intact rows from being served.
pub fn convert_rows<Old: DeserializeOwned, New: Serialize>(
    state: &mut dyn State,
    cursor: &[u8],
    rows: RowSet,
    convert: impl Fn(&[u8], Old) -> New,
) -> Option<Bytes> {
    let (keyspace, first_key, end) = rows.get_range();
    let start = [cursor, &[0]].concat().max(first_key);
    let scanned_rows = (state.scan(keyspace, &start, &end, STEP_LIMIT))
        .unwrap_or_else(|_| state.scan_readable(keyspace, &start, &end, STEP_LIMIT));
    for (key, value) in scanned_rows.iter().filter(|(key, _)| rows.contains_key(key)) {
        if let Ok(old_value) = decode_row(value) {
            state.put(keyspace, key, encode(&convert(key, old_value)).into());
        }
    }
    scanned_rows.last().map(|(key, _)| key.clone())
}

/// All rows of one kind.
#[derive(Clone, Copy, Debug)]
pub enum RowSet {
    /// The rows with a prefix of the relay or the directory.
    Prefixed(Prefix),
    /// The rows with this prefix in every slot. Finding them reads the whole keyspace.
    OfSlots(Prefix),
    /// The rows of this table in every account. Finding them reads the whole keyspace.
    OfAccounts(AccountTable),
}

impl RowSet {
    fn get_range(self) -> (Keyspace, Vec<u8>, Vec<u8>) {
        match self {
            Self::Prefixed(prefix) => {
                let key = Key::<()>::new(prefix);
                (key.keyspace(), key.to_vec(), key.get_prefix_end().to_vec())
            }
            Self::OfSlots(prefix) => (prefix.keyspace, Vec::new(), vec![HIGH_BIT]),
            Self::OfAccounts(table) => (table.keyspace(), Vec::new(), vec![HIGH_BIT]),
        }
    }

    /// `key` must be within [`Self::get_range`].
    fn contains_key(self, key: &[u8]) -> bool {
        match self {
            Self::Prefixed(_) => true,
            Self::OfSlots(prefix) => key[1..].starts_with(prefix.bytes),
            Self::OfAccounts(table) => key.get(8) == Some(&(table as u8)) && key[1] >= HIGH_BIT,
        }
    }
}

const PROGRESS: Key<Progress> = Key::new(common::MIGRATIONS);
/// Bounds the size of one commit.
const STEP_LIMIT: ScanLimit = ScanLimit { row_count: 8192, byte_count: 1 << 20 };

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryState;
    use crate::prefixes::{relay, slot};

    const MIGRATIONS: [Migration; 3] = [
        Migration {
            name: "prefixed",
            run_step: |state, cursor| {
                increment_rows(state, cursor, RowSet::Prefixed(relay::INVITES))
            },
        },
        Migration {
            name: "slots",
            run_step: |state, cursor| {
                increment_rows(state, cursor, RowSet::OfSlots(slot::COUNTERS))
            },
        },
        Migration {
            name: "accounts",
            run_step: |state, cursor| {
                increment_rows(state, cursor, RowSet::OfAccounts(AccountTable::Devices))
            },
        },
    ];

    fn increment_rows(state: &mut dyn State, cursor: &[u8], rows: RowSet) -> Option<Bytes> {
        convert_rows(state, cursor, rows, |_, value: u8| value + 1)
    }

    #[test]
    fn each_selected_row_is_converted_once_although_every_step_is_interrupted() {
        let storage_id = [3, HIGH_BIT, 0, 0, 0, 0, 0, 9];
        let mut expected_rows = vec![
            (Key::new(relay::INVITES), 1),
            (Key::new(relay::PAUSED_PEERS), 0),
            (Key::for_slot(0, slot::COUNTERS), 1),
            (Key::for_slot(15, slot::COUNTERS), 1),
            (Key::for_slot(3, slot::ACCOUNT_ENTRIES).join(&[AccountTable::Devices as u8; 32]), 0),
            (Key::for_account(storage_id, AccountTable::Header), 0),
        ];
        let table = Key::<u8>::for_account(storage_id, AccountTable::Devices);
        expected_rows.extend((0..20_000_u32).map(|index| (table.join(&index.to_be_bytes()), 1)));
        let mut state = MemoryState::default();
        expected_rows.iter().for_each(|(key, _)| key.write(&mut state, &0));
        state.sync();

        while run_migration_step(&mut state, &MIGRATIONS).unwrap() {
            state.drop_unsynced_writes();
            assert_eq!(are_migrations_complete(&mut state, &MIGRATIONS), Ok(false));
            assert_eq!(run_migration_step(&mut state, &MIGRATIONS), Ok(true));
            state.sync();
        }
        for (key, expected) in expected_rows {
            assert_eq!(key.read(&mut state), Ok(Some(expected)), "{:02x?}", &key[..]);
        }
    }
}
