//! A writer's cache of recently read rows, and of keys known to be absent.

use std::hash::BuildHasher;

use bytes::Bytes;
use quick_cache::unsync::Cache;
use quick_cache::{DefaultHashBuilder, Weighter};

/// Memory of an entry besides its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// Entries are indexed by hash and take one allocation, so that a hit touches few cache lines.
pub(crate) struct RowCache {
    rows: Cache<u64, CachedRow, RowWeighter>,
    hasher: DefaultHashBuilder,
}

struct CachedRow {
    key_and_value: Box<[u8]>,
    key_length: u32,
    is_present: bool,
}

#[derive(Clone)]
struct RowWeighter;

impl RowCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { rows: Cache::with_weighter(capacity_bytes, RowWeighter), hasher: Default::default() }
    }

    /// Returns `None` if `key` is not cached, and `Some(None)` if it is known to be absent.
    pub fn get_row(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let row = self.rows.get(&self.hasher.hash_one(key))?;
        let (cached_key, value) = row.key_and_value.split_at(row.key_length as usize);
        (cached_key == key).then(|| row.is_present.then(|| Bytes::copy_from_slice(value)))
    }

    pub fn insert_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.rows.insert(self.hasher.hash_one(key), CachedRow::new(key, value));
    }

    /// Replaces the value of `key` if it is cached, so that bulk writes evict nothing.
    pub fn update_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        if let Some(mut row) = self.rows.get_mut(&self.hasher.hash_one(key)) {
            row.overwrite(key, value);
        }
    }

    pub fn remove_row(&mut self, key: &[u8]) {
        self.rows.remove(&self.hasher.hash_one(key));
    }

    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        if capacity_bytes != self.rows.capacity() {
            self.rows.set_capacity(capacity_bytes);
        }
    }
}

impl CachedRow {
    fn new(key: &[u8], value: Option<&[u8]>) -> Self {
        Self {
            key_and_value: [key, value.unwrap_or_default()].concat().into(),
            key_length: key.len() as u32,
            is_present: value.is_some(),
        }
    }

    /// Reuses the allocation if the length is unchanged, as it is in most updates.
    fn overwrite(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (cached_key, cached_value) = self.key_and_value.split_at_mut(self.key_length as usize);
        match value {
            Some(value) if value.len() == cached_value.len() && cached_key == key => {
                cached_value.copy_from_slice(value);
                self.is_present = true;
            }
            _ => *self = Self::new(key, value),
        }
    }
}

impl Weighter<u64, CachedRow> for RowWeighter {
    fn weight(&self, _: &u64, row: &CachedRow) -> u64 {
        (ENTRY_OVERHEAD_BYTES + row.key_and_value.len()) as u64
    }
}
