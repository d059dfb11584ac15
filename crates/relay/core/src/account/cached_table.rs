//! The decoded rows of one table of a cached account.

use std::any::Any;

use smallvec::SmallVec;
use vireo_state::prefetch_value;

use crate::store::TABLE_PREFIX_BYTES;

/// The bytes of a key after its table's prefix, padded with zeros.
pub(super) type KeySuffix = [u8; 64];
type Tag = u16;

#[derive(Debug)]
pub(super) struct CachedTable<T> {
    /// Two bytes of the key of each row, so that a search reads one row.
    tags: SmallVec<[Tag; 8]>,
    /// In no order. A value of none records that the row is absent.
    rows: Vec<(KeySuffix, Option<T>)>,
    /// The index of the last row that was prefetched or set, which a search tries first.
    recent_index: u16,
    /// Whether every other row is absent.
    is_complete: bool,
}

/// The operations that need no value, and so not its type.
pub(super) trait UntypedTable: Any {
    fn delete_row(&mut self, suffix: &KeySuffix);

    fn count_heap_bytes(&self) -> usize;

    fn prefetch_tags(&self);

    /// Prefetches the row that probably has `suffix`, or the memory for a new one.
    fn prefetch_row(&mut self, suffix: &KeySuffix);
}

impl<T> Default for CachedTable<T> {
    fn default() -> Self {
        Self { tags: SmallVec::new(), rows: Vec::new(), recent_index: 0, is_complete: false }
    }
}

impl<T> CachedTable<T> {
    /// Returns none if the row is not cached, and `Some(None)` if it is absent.
    pub fn get_row(&self, suffix: &KeySuffix) -> Option<Option<&T>> {
        match self.find_index(suffix) {
            Some(index) => Some(self.rows[index].1.as_ref()),
            None => self.is_complete.then_some(None),
        }
    }

    pub fn set_row(&mut self, suffix: &KeySuffix, value: Option<T>) {
        match self.find_index(suffix) {
            Some(index) if value.is_none() && self.is_complete => self.remove_index(index),
            Some(index) => (self.rows[index].1, self.recent_index) = (value, index as u16),
            None if value.is_none() && self.is_complete => {}
            None => {
                if self.rows.len() == MAX_ROW_COUNT {
                    self.is_complete = false;
                    let random_index = u16::from_le_bytes([suffix[2], suffix[3]]);
                    self.remove_index(usize::from(random_index) % MAX_ROW_COUNT);
                } else if self.rows.len() == self.rows.capacity() {
                    // Most tables have a few rows, so doubling would waste a third of the cache.
                    self.rows.reserve_exact(1 + self.rows.len() / 3);
                }
                self.recent_index = self.rows.len() as u16;
                self.tags.push(compute_tag(suffix));
                self.rows.push((*suffix, value));
            }
        }
    }

    /// Replaces the content with `rows`, which are all that the stored table has.
    pub fn set_all_rows(&mut self, rows: impl ExactSizeIterator<Item = (KeySuffix, T)>) {
        debug_assert!(rows.len() <= MAX_ROW_COUNT);
        self.rows = rows.map(|(suffix, value)| (suffix, Some(value))).collect();
        self.tags = self.rows.iter().map(|(suffix, _)| compute_tag(suffix)).collect();
        self.is_complete = true;
    }

    /// Returns the rows in no order, if all are cached.
    pub fn iter_all_rows(&self) -> Option<impl Iterator<Item = (&KeySuffix, &T)>> {
        let rows = self.rows.iter().filter_map(|(suffix, value)| Some((suffix, value.as_ref()?)));
        self.is_complete.then_some(rows)
    }

    fn find_index(&self, suffix: &KeySuffix) -> Option<usize> {
        let (tag, index) = (compute_tag(suffix), usize::from(self.recent_index));
        if self.tags.get(index) == Some(&tag) && self.rows[index].0 == *suffix {
            return Some(index);
        }
        self.iter_candidates(tag).find(|&index| self.rows[index].0 == *suffix)
    }

    fn iter_candidates(&self, tag: Tag) -> impl Iterator<Item = usize> {
        // Without a branch for each tag, the compiler compares a whole chunk in vector registers.
        let has_tag = move |chunk: &[Tag; CHUNK_TAG_COUNT]| {
            chunk.iter().fold(false, |is_found, other| is_found | (*other == tag))
        };
        let chunks = self.tags.as_chunks().0;
        (0..=chunks.len())
            .filter(move |&number| chunks.get(number).is_none_or(has_tag))
            .flat_map(|number| (number * CHUNK_TAG_COUNT..self.tags.len()).take(CHUNK_TAG_COUNT))
            .filter(move |&index| self.tags[index] == tag)
    }

    fn remove_index(&mut self, index: usize) {
        self.tags.swap_remove(index);
        self.rows.swap_remove(index);
        if self.rows.len() <= self.rows.capacity() / 3 {
            self.rows.shrink_to_fit();
            self.tags.shrink_to_fit();
        }
    }
}

impl<T: 'static> UntypedTable for CachedTable<T> {
    fn delete_row(&mut self, suffix: &KeySuffix) {
        self.set_row(suffix, None);
    }

    fn prefetch_tags(&self) {
        prefetch_value(&self.tags[..]);
    }

    fn prefetch_row(&mut self, suffix: &KeySuffix) {
        let index = self.iter_candidates(compute_tag(suffix)).next();
        match index {
            Some(index) => {
                self.recent_index = index as u16;
                prefetch_value(&self.rows[index]);
            }
            None => self.rows.spare_capacity_mut().iter().take(1).for_each(prefetch_value),
        }
    }

    fn count_heap_bytes(&self) -> usize {
        self.rows.capacity() * (size_of::<(KeySuffix, Option<T>)>() + size_of::<Tag>())
    }
}

/// Panics if `key` is longer than that of a flow.
pub(super) fn get_key_suffix(key: &[u8]) -> KeySuffix {
    let (mut suffix, bytes) = ([0; 64], &key[TABLE_PREFIX_BYTES..]);
    suffix[..bytes.len()].copy_from_slice(bytes);
    suffix
}

/// Keys consist of public keys. Ones that are chosen to collide cost a comparison with each row.
fn compute_tag(suffix: &KeySuffix) -> Tag {
    Tag::from_le_bytes([suffix[1] ^ suffix[34], suffix[4] ^ suffix[37]])
}

const CHUNK_TAG_COUNT: usize = 32;
/// For each table. Beyond it, a new row replaces another.
pub(super) const MAX_ROW_COUNT: usize = 1024;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_that_exceeds_its_bound_reports_no_stored_row_as_absent() {
        let create_suffix = |index: usize| -> KeySuffix {
            (index as u16).to_le_bytes().repeat(32).try_into().unwrap()
        };
        let mut table = CachedTable::default();
        table.set_all_rows(std::iter::empty());
        assert_eq!(table.get_row(&create_suffix(0)), Some(None));
        let indexes = 0..2 * MAX_ROW_COUNT;
        indexes.clone().for_each(|index| table.set_row(&create_suffix(index), Some(index)));
        let rows = indexes.filter_map(|index| Some((index, table.get_row(&create_suffix(index))?)));
        let cached_count = rows.inspect(|(index, row)| assert_eq!(*row, Some(index))).count();
        assert_eq!(cached_count, MAX_ROW_COUNT);
        assert!(table.iter_all_rows().is_none());
    }
}
