//! A disk on which one range of keys is unreadable, like a block that fails its checksum.

#[cfg(test)]
mod tests;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use vireo_core::Output;
use vireo_protocol::ErrorCode;
use vireo_state::{Keyspace, MemoryState, ReadError, ScanLimit, State};

/// The keys from `first` through `last`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyRange {
    keyspace: Keyspace,
    first: Bytes,
    last: Bytes,
}

impl KeyRange {
    /// Chooses up to three adjacent rows of a random keyspace, if it has that many.
    pub fn choose_rows(state: &MemoryState, random: &mut impl Rng) -> Option<Self> {
        let keyspace = *Keyspace::ALL.choose(random)?;
        let keys: Vec<_> = state.rows(keyspace).keys().collect();
        let windows: Vec<_> = keys.windows(random.random_range(1..=3)).collect();
        let window = windows.choose(random)?;
        Some(Self { keyspace, first: window[0].clone(), last: window[window.len() - 1].clone() })
    }
}

pub struct DamagedState<'a> {
    pub state: &'a mut MemoryState,
    pub range: Option<&'a KeyRange>,
    /// Whether an `insert` of a present key panics.
    pub checks_inserts: bool,
    pub has_failed_read: bool,
}

/// Returns whether `output` reports a failed read. Devices treat such a reply as lost, and retry.
pub fn is_damage_report(output: &Output) -> bool {
    match output {
        Output::Damage(_) => true,
        Output::Reply { result: Err(error), .. } => error.code == ErrorCode::DataDamaged,
        _ => false,
    }
}

impl DamagedState<'_> {
    fn check_keys(
        &mut self,
        keyspace: Keyspace,
        first: &[u8],
        last: &[u8],
    ) -> Result<(), ReadError> {
        match self.range {
            Some(range)
                if range.keyspace == keyspace && range.first <= last && range.last >= first =>
            {
                self.has_failed_read = true;
                Err(ReadError("simulated checksum mismatch".to_owned()))
            }
            _ => Ok(()),
        }
    }
}

impl State for DamagedState<'_> {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.check_keys(keyspace, key, key)?;
        self.state.get(keyspace, key)
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let rows = self.state.scan(keyspace, start, end, limit)?;
        let byte_count = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let last_row = rows.last().filter(|_| limit.is_reached(rows.len(), byte_count));
        self.check_keys(keyspace, start, last_row.map_or(end, |(key, _)| key))?;
        Ok(rows)
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.state.put(keyspace, key, value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        if self.checks_inserts {
            self.state.insert(keyspace, key, value);
        } else {
            self.state.put(keyspace, key, value);
        }
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.state.delete(keyspace, key);
    }

    fn set_savepoint(&mut self) {
        self.state.set_savepoint();
    }

    fn roll_back(&mut self) {
        self.state.roll_back();
    }
}
