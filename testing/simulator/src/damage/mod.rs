//! A disk on which ranges of keys are unreadable, like blocks that fail their checksums, and whose
//! reads can miss the cache.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;
use vireo_core::Output;
use vireo_protocol::ErrorCode;
use vireo_state::{Keyspace, MemoryState, ReadError, ScanLimit, State};

/// The keys from `first` through `last`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyRange {
    keyspace: Keyspace,
    first: Bytes,
    last: Bytes,
    /// The keys that were written after the damage. Scans still fail, but point reads succeed.
    rewritten_keys: BTreeSet<Bytes>,
}

impl KeyRange {
    fn new(keyspace: Keyspace, first: Bytes, last: Bytes) -> Self {
        Self { keyspace, first, last, rewritten_keys: BTreeSet::new() }
    }

    fn overlaps_keys(&self, keyspace: Keyspace, first: &[u8], last: &[u8]) -> bool {
        self.keyspace == keyspace && self.first <= last && self.last >= first
    }

    /// Chooses up to three adjacent rows of a random keyspace, if it has that many.
    pub fn choose_rows(state: &MemoryState, random: &mut impl Rng) -> Option<Self> {
        let keyspace = *Keyspace::ALL.choose(random)?;
        let keys: Vec<_> = state.rows(keyspace).keys().collect();
        let windows: Vec<_> = keys.windows(random.random_range(1..=3)).collect();
        let window = windows.choose(random)?;
        Some(Self::new(keyspace, window[0].clone(), window[window.len() - 1].clone()))
    }
}

/// Makes about one read in `MISS_INTERVAL` fail with `ReadError::NotCached`, and during a restore
/// each read of a page that has not been loaded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CacheMisses {
    /// Selects the reads that miss; none if every row is cached.
    pub seed: Option<u64>,
    /// Whether a read has missed since the last load.
    pub needs_load: bool,
    /// Whether only `loaded_pages` are present.
    pub is_restoring: bool,
    loaded_pages: BTreeSet<Page>,
    requested_pages: BTreeSet<Page>,
}

/// The rows whose keys share their first `PAGE_PREFIX_BYTES`.
type Page = (Keyspace, Vec<u8>);

impl CacheMisses {
    const MISS_INTERVAL: u64 = 16;

    /// A storage id and a table.
    const PAGE_PREFIX_BYTES: usize = 9;

    pub fn is_active(&self) -> bool {
        self.seed.is_some() || self.is_restoring
    }

    /// Loads the requested pages, and returns whether a read has missed since the last call.
    pub fn finish_load(&mut self) -> bool {
        self.loaded_pages.append(&mut self.requested_pages);
        std::mem::take(&mut self.needs_load)
    }

    fn check_read(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<(), ReadError> {
        self.seed = self.seed.map(|seed| SplitMix64::seed_from_u64(seed).random());
        let mut is_miss = self.seed.is_some_and(|seed| seed % Self::MISS_INTERVAL == 0);
        if self.is_restoring {
            let page = (keyspace, key[..key.len().min(Self::PAGE_PREFIX_BYTES)].to_vec());
            if !self.loaded_pages.contains(&page) {
                self.requested_pages.insert(page);
                is_miss = true;
            }
        }
        self.needs_load |= is_miss;
        if is_miss { Err(ReadError::NotCached) } else { Ok(()) }
    }
}

pub struct DamagedState<'a> {
    pub cache_misses: &'a mut CacheMisses,
    /// The number of point reads, scans and scanned rows.
    pub read_count: &'a mut usize,
    pub state: &'a mut MemoryState,
    pub ranges: &'a mut [KeyRange],
    /// `ranges` at the last savepoint, because a write that is rolled back repairs no key.
    pub saved_ranges: Vec<KeyRange>,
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
    fn is_unreadable(&self, keyspace: Keyspace, key: &[u8]) -> bool {
        (self.ranges.iter()).any(|range| {
            range.overlaps_keys(keyspace, key, key) && !range.rewritten_keys.contains(key)
        })
    }

    fn fail_read<T>(&mut self) -> Result<T, ReadError> {
        self.has_failed_read = true;
        Err(ReadError::Damaged("simulated checksum mismatch".to_owned()))
    }

    fn record_write(&mut self, keyspace: Keyspace, key: &[u8]) {
        for range in self.ranges.iter_mut().filter(|range| range.overlaps_keys(keyspace, key, key))
        {
            range.rewritten_keys.insert(Bytes::copy_from_slice(key));
        }
    }
}

impl State for DamagedState<'_> {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.cache_misses.check_read(keyspace, key)?;
        *self.read_count += 1;
        if self.is_unreadable(keyspace, key) {
            return self.fail_read();
        }
        self.state.get(keyspace, key)
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.cache_misses.check_read(keyspace, start)?;
        let rows = self.state.scan(keyspace, start, end, limit)?;
        *self.read_count += 1 + rows.len();
        let byte_count = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let last_row = rows.last().filter(|_| limit.is_reached(rows.len(), byte_count));
        let last_key = last_row.map_or(end, |(key, _)| key);
        if self.ranges.iter().any(|range| range.overlaps_keys(keyspace, start, last_key)) {
            return self.fail_read();
        }
        Ok(rows)
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let rows =
            self.state.scan_readable(keyspace, start, end, ScanLimit::from_row_count(usize::MAX));
        limit.collect_rows(rows.into_iter().filter(|(key, _)| !self.is_unreadable(keyspace, key)))
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.record_write(keyspace, key);
        self.state.put(keyspace, key, value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.record_write(keyspace, key);
        self.state.insert(keyspace, key, value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.record_write(keyspace, key);
        self.state.delete(keyspace, key);
    }

    fn set_savepoint(&mut self) {
        self.saved_ranges = self.ranges.to_vec();
        self.state.set_savepoint();
    }

    fn roll_back(&mut self) {
        self.ranges.clone_from_slice(&self.saved_ranges);
        self.state.roll_back();
    }
}
