//! A hash index of row offsets, with linear probing.
//!
//! A general hash table takes two dependent cache misses for a search, and exposes no address to
//! prefetch. This one takes one, which a batch of writes overlaps. See `journal/data-plane.md`.

use std::num::NonZeroU32;

use vireo_state::prefetch_value;

/// Entries are never removed.
#[derive(Default)]
pub(super) struct RowIndex {
    /// A key's hash, and its row's offset plus one. The length is zero, or a power of two that is
    /// at least `1 / MAX_LOAD` times `entry_count`.
    slots: Vec<Slot>,
    entry_count: usize,
}

type Slot = (u32, Option<NonZeroU32>);

impl RowIndex {
    /// Returns an empty index that takes as many entries as this one has without growing.
    pub fn create_successor(&self) -> Self {
        let slot_count = if self.entry_count == 0 { 0 } else { count_slots(self.entry_count) };
        Self { slots: vec![(0, None); slot_count], entry_count: 0 }
    }

    /// Iterates over the offsets of the rows whose keys have `key_hash`.
    #[inline]
    pub fn find_offsets(&self, key_hash: u32) -> impl Iterator<Item = u32> {
        (self.iterate_positions(key_hash))
            .map_while(|position| self.slots.get(position).and_then(|slot| Some((slot.0, slot.1?))))
            .filter_map(move |(hash, value)| (hash == key_hash).then_some(value.get() - 1))
    }

    #[inline]
    pub fn prefetch_slot(&self, key_hash: u32) {
        self.slots.get(key_hash as usize & self.get_mask()).inspect(|slot| prefetch_value(*slot));
    }

    #[inline]
    pub fn insert_offset(&mut self, key_hash: u32, offset: u32) {
        self.entry_count += 1;
        if self.entry_count * MAX_LOAD.1 > self.slots.len() * MAX_LOAD.0 {
            self.grow_slots();
        }
        self.fill_slot((key_hash, NonZeroU32::MIN.checked_add(offset)));
    }

    #[cold]
    fn grow_slots(&mut self) {
        let slots = vec![(0, None); count_slots(self.entry_count)];
        for slot in std::mem::replace(&mut self.slots, slots) {
            if slot.1.is_some() {
                self.fill_slot(slot);
            }
        }
    }

    #[inline]
    fn fill_slot(&mut self, slot: Slot) {
        let position = self.iterate_positions(slot.0).find(|&index| self.slots[index].1.is_none());
        self.slots[position.expect("the positions are endless")] = slot;
    }

    #[inline]
    fn iterate_positions(&self, key_hash: u32) -> impl Iterator<Item = usize> + use<> {
        let mask = self.get_mask();
        (key_hash as usize & mask..).map(move |position| position & mask)
    }

    #[inline]
    fn get_mask(&self) -> usize {
        self.slots.len().saturating_sub(1)
    }
}

fn count_slots(entry_count: usize) -> usize {
    (entry_count * MAX_LOAD.1).div_ceil(MAX_LOAD.0).next_power_of_two().max(MIN_SLOT_COUNT)
}

/// A fraction. A search for an absent key then reads four slots on average, or half a cache line.
const MAX_LOAD: (usize, usize) = (5, 8);
const MIN_SLOT_COUNT: usize = 8;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_returns_exactly_the_offsets_of_a_hash_across_collisions_and_growth() {
        // These share their low bits in groups, and their probes wrap around the end.
        let compute_hash = |offset: u32| u32::MAX - ((offset % 7) << 16) - offset % 3;
        let mut index = RowIndex::default();
        for _generation in 0..2 {
            for offset_count in 0..300 {
                for hash in (0..21).map(compute_hash).chain([0]) {
                    let mut offsets = Vec::from_iter(index.find_offsets(hash));
                    offsets.sort_unstable();
                    let expected = (0..offset_count).filter(|&offset| compute_hash(offset) == hash);
                    assert_eq!(offsets, Vec::from_iter(expected));
                }
                index.insert_offset(compute_hash(offset_count), offset_count);
            }
            index = index.create_successor();
        }
    }
}
