//! A shard's cache of recently read rows, and of keys known to be absent.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::Weighter;
use quick_cache::unsync::Cache;

/// Memory of an entry besides its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// The capacity of a cache that has no share of the budget. It takes one when it is half full.
const INITIAL_CAPACITY_BYTES: u64 = 32 << 10;

/// Divides memory equally among the caches that need it. Shards of a few rows take no share.
pub(super) struct RowCacheBudget {
    total_bytes: u64,
    share_count: AtomicU64,
}

/// Entries are indexed by hash and take one allocation, so that a hit touches few cache lines.
pub(super) struct RowCache {
    rows: Cache<u64, CachedRow, RowWeighter>,
    budget: Arc<RowCacheBudget>,
    has_share: bool,
}

struct CachedRow {
    key_and_value: Box<[u8]>,
    key_length: u32,
    is_present: bool,
}

#[derive(Clone)]
struct RowWeighter;

impl RowCacheBudget {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, share_count: AtomicU64::new(0) }
    }
}

impl RowCache {
    pub fn new(budget: Arc<RowCacheBudget>) -> Self {
        let rows = Cache::with_weighter(INITIAL_CAPACITY_BYTES, RowWeighter);
        Self { rows, budget, has_share: false }
    }

    /// Returns `None` if `key` is not cached, and `Some(None)` if it is known to be absent.
    pub fn get_row(&self, key: &[u8], key_hash: u64) -> Option<Option<&[u8]>> {
        let row = self.rows.get(&key_hash)?;
        let (cached_key, value) = row.key_and_value.split_at(row.key_length as usize);
        (cached_key == key).then(|| row.is_present.then_some(value))
    }

    pub fn insert_row(&mut self, key: &[u8], key_hash: u64, value: Option<&[u8]>) {
        self.rows.insert(key_hash, CachedRow::new(key, value));
        self.update_capacity();
    }

    /// Replaces the value of `key` if it is cached, so that bulk writes evict nothing.
    pub fn update_row(&mut self, key: &[u8], key_hash: u64, value: Option<&[u8]>) {
        if let Some(mut row) = self.rows.get_mut(&key_hash) {
            row.overwrite(key, value);
        }
    }

    /// Resizes the cache to its current share of the budget.
    pub fn update_capacity(&mut self) {
        if !self.has_share {
            if self.rows.weight() < INITIAL_CAPACITY_BYTES / 2 {
                return;
            }
            self.has_share = true;
            self.budget.share_count.fetch_add(1, Ordering::Relaxed);
        }
        let capacity_bytes =
            self.budget.total_bytes / self.budget.share_count.load(Ordering::Relaxed);
        if capacity_bytes != self.rows.capacity() {
            self.rows.set_capacity(capacity_bytes);
        }
    }
}

impl Drop for RowCache {
    fn drop(&mut self) {
        self.budget.share_count.fetch_sub(self.has_share.into(), Ordering::Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 1,000 rows of about 1 KiB, and returns how many of them remain cached.
    fn fill_cache(cache: &mut RowCache) -> usize {
        for key in 0..1000_u32 {
            cache.insert_row(&key.to_be_bytes(), key.into(), Some(&[0; 900]));
        }
        (0..1000_u32).filter(|&key| cache.get_row(&key.to_be_bytes(), key.into()).is_some()).count()
    }

    #[test]
    fn budget_is_divided_among_the_caches_that_need_it() {
        let budget = Arc::new(RowCacheBudget::new(1_000_000));
        let [mut first, mut second, mut idle] = [(); 3].map(|()| RowCache::new(budget.clone()));
        idle.insert_row(b"key", 0, None);
        assert_eq!(fill_cache(&mut first), 1000);
        assert_eq!(fill_cache(&mut second), 500);
        assert_eq!(fill_cache(&mut first), 500);
        drop(second);
        assert_eq!(fill_cache(&mut first), 1000);
    }
}
