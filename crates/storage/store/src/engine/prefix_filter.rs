//! Lets a read of one account's rows skip the tables of level 0 that have none of them.
//!
//! The engine's filters serve only point reads, so a scan would search the index and read a block of
//! every run. Most runs are recent checkpoints, each of which has few of the accounts. These filters
//! are in memory only: a table without one, as after a compaction or a restart, is searched.

use vireo_state::key_layout::{TABLE_PREFIX_BYTES, get_table_prefix};
use xxhash_rust::xxh3::xxh3_64;

/// Gives 0.5% false positives.
const BITS_PER_PREFIX: usize = 16;

/// A Bloom filter of table prefixes. Each sets four bits of one word, so a test reads one cache line.
pub(super) struct PrefixFilter {
    words: Box<[u64]>,
}

/// The hash of the prefix that the keys of one table of one account share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PrefixHash(u64);

impl PrefixHash {
    /// Returns `None` unless `key` belongs to an account.
    pub fn from_key(key: &[u8]) -> Option<Self> {
        get_table_prefix(key).map(|prefix| Self(xxh3_64(prefix)))
    }

    /// Returns `None` unless all keys with `start <= key < end` have one prefix.
    pub fn from_range(start: &[u8], end: &[u8]) -> Option<Self> {
        let mut prefix_end = *get_table_prefix(start)?;
        prefix_end[TABLE_PREFIX_BYTES - 1] = prefix_end[TABLE_PREFIX_BYTES - 1].checked_add(1)?;
        Self::from_key(start).filter(|_| end <= &prefix_end[..])
    }

    fn compute_word_index(self, word_count: usize) -> usize {
        (((self.0 >> 32) * word_count as u64) >> 32) as usize
    }

    fn compute_mask(self) -> u64 {
        (0..4).fold(0, |mask, index| mask | 1 << ((self.0 >> (6 * index)) & 63))
    }
}

impl PrefixFilter {
    pub fn new(hashes: &[PrefixHash]) -> Self {
        let mut words = vec![0; hashes.len() * BITS_PER_PREFIX / 64 + 1].into_boxed_slice();
        for hash in hashes {
            words[hash.compute_word_index(words.len())] |= hash.compute_mask();
        }
        Self { words }
    }

    pub fn may_contain(&self, hash: PrefixHash) -> bool {
        let mask = hash.compute_mask();
        self.words[hash.compute_word_index(self.words.len())] & mask == mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_prefix(number: u32, tag: u8) -> Vec<u8> {
        [&[1, 0x80, 0, 0][..], &number.to_be_bytes(), &[tag]].concat()
    }

    #[test]
    fn filter_contains_its_prefixes_and_few_others() {
        let hash = |number| PrefixHash::from_key(&create_prefix(number, 7)).unwrap();
        let filter = PrefixFilter::new(&Vec::from_iter((0..10_000).map(hash)));
        assert!((0..10_000).all(|number| filter.may_contain(hash(number))));
        assert!((10_000..20_000).filter(|&number| filter.may_contain(hash(number))).count() < 100);
    }

    #[test]
    fn range_has_a_prefix_only_within_one_table_of_one_account() {
        let [start, end] = [7, 8].map(|tag| create_prefix(1, tag));
        let has_prefix = |start: &[u8], end: &[u8]| PrefixHash::from_range(start, end).is_some();
        assert!(has_prefix(&start, &end));
        assert!(has_prefix(&[&start[..], &[1]].concat(), &[&start[..], &[2]].concat()));
        assert!(!has_prefix(&start, &[&end[..], &[0]].concat()));
        assert!(!has_prefix(&start[..8], &end));
        assert!(!has_prefix(&create_prefix(1, 0xff), &create_prefix(2, 0)));
    }
}
