//! The in-memory index of the Raft log, with a cache of its newest entries.

use std::collections::VecDeque;
use std::ops::Range;

use openraft::EntryPayload;
use vireo_storage::RecordLocation;

use crate::types::{Entry, LogId, Membership};

#[derive(Default)]
pub(super) struct LogIndex {
    pub last_purged: Option<LogId>,
    /// One for each entry after `last_purged`.
    slots: VecDeque<Slot>,
    /// The entries of the last `cache.len()` slots, which include all that are not yet durable.
    cache: VecDeque<Entry>,
}

struct Slot {
    log_id: LogId,
    /// The entry's span in the running total of entry sizes.
    offsets: Range<u64>,
    /// `None` until the entry is durable.
    location: Option<RecordLocation>,
    membership: Option<Box<Membership>>,
}

pub(super) enum EntrySource {
    Cached(Entry),
    Stored(LogId, RecordLocation),
}

#[derive(Debug, thiserror::Error)]
#[error("the Raft log has a gap: expected entry {expected}, found entry {found}")]
pub(super) struct LogGap {
    expected: u64,
    found: u64,
}

impl LogIndex {
    /// Refuses an entry that does not follow the last one, because a slot is found by its position.
    pub fn push_entry(&mut self, entry: Entry) -> Result<(), LogGap> {
        let (found, expected) =
            (entry.log_id.index, self.last_log_id().map(|log_id| log_id.index + 1));
        if let Some(expected) = expected.filter(|&expected| expected != found) {
            return Err(LogGap { expected, found });
        }
        let (length, membership) = match &entry.payload {
            EntryPayload::Normal(payload) => (payload.0.len() as u64, None),
            EntryPayload::Membership(membership) => (0, Some(Box::new(membership.clone()))),
            EntryPayload::Blank => (0, None),
        };
        let start = self.get_offset(u64::MAX);
        let offsets = start..start + length + ENTRY_OVERHEAD_BYTES;
        self.slots.push_back(Slot { log_id: entry.log_id, offsets, location: None, membership });
        self.cache.push_back(entry);
        Ok(())
    }

    /// Records that the entry `index` is durable at `location`, which allows its eviction.
    pub fn set_location(&mut self, index: u64, location: RecordLocation) {
        let position = self.get_position(index);
        if let Some(slot) = self.slots.get_mut(position).filter(|slot| slot.log_id.index == index) {
            slot.location = Some(location);
        }
        let end_offset = self.get_offset(u64::MAX);
        while let Some(slot) = self.slots.get(self.slots.len() - self.cache.len())
            && slot.location.is_some()
            && end_offset - slot.offsets.end > MAX_CACHE_BYTES
        {
            self.cache.pop_front();
        }
    }

    /// Removes the entries from `index` on.
    pub fn truncate_from(&mut self, index: u64) {
        let position = self.get_position(index);
        self.cache.truncate(self.cache.len().saturating_sub(self.slots.len() - position));
        self.slots.truncate(position);
    }

    /// A barrier is an empty entry other than the first two of a term, which each leader appends.
    pub fn may_have_barrier_after(&self, log_id: Option<LogId>) -> bool {
        let slots = self.slots.iter().enumerate().rev();
        self.last_purged > log_id
            || slots.take_while(|(_, slot)| Some(slot.log_id) > log_id).any(|(position, slot)| {
                let earlier = position.checked_sub(2).map(|position| self.slots[position].log_id);
                slot.offsets.end - slot.offsets.start == ENTRY_OVERHEAD_BYTES
                    && earlier.is_none_or(|earlier| earlier.leader_id == slot.log_id.leader_id)
            })
    }

    pub fn purge_through(&mut self, log_id: LogId) {
        self.slots.drain(..self.get_position(log_id.index + 1));
        self.cache.drain(..self.cache.len().saturating_sub(self.slots.len()));
        self.last_purged = Some(log_id);
    }

    /// Returns the entries with `indexes`, ending with the one that reaches `max_bytes`.
    pub fn list_sources(&self, indexes: Range<u64>, max_bytes: u64) -> Vec<EntrySource> {
        let end_offset = self.get_offset(indexes.start).saturating_add(max_bytes);
        let evicted_count = self.slots.len() - self.cache.len();
        (self.get_position(indexes.start)..self.get_position(indexes.end))
            .map(|position| (&self.slots[position], position.checked_sub(evicted_count)))
            .take_while(|(slot, _)| slot.offsets.start < end_offset)
            .map(|(slot, cache_position)| match cache_position {
                Some(position) => EntrySource::Cached(self.cache[position].clone()),
                None => EntrySource::Stored(
                    slot.log_id,
                    slot.location.expect("only durable entries are evicted"),
                ),
            })
            .collect()
    }

    /// Returns whether `log_id` is in the log, or was purged from it.
    pub fn covers(&self, log_id: LogId) -> bool {
        let slot = self.slots.get(self.get_position(log_id.index));
        Some(log_id) <= self.last_purged || slot.is_some_and(|slot| slot.log_id == log_id)
    }

    pub fn first_location(&self) -> Option<RecordLocation> {
        self.slots.front()?.location
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.log_id).or(self.last_purged)
    }

    /// Returns the last membership entry from `index` on.
    pub fn find_membership(&self, index: u64) -> Option<&Membership> {
        let mut slots = self.slots.range(self.get_position(index)..).rev();
        slots.find_map(|slot| slot.membership.as_deref())
    }

    /// Returns the total size of the entries with `indexes`.
    pub fn count_bytes(&self, indexes: Range<u64>) -> u64 {
        self.get_offset(indexes.end).saturating_sub(self.get_offset(indexes.start))
    }

    /// Returns the last index that is followed by at least `byte_count` bytes of entries.
    pub fn find_index_before_suffix(&self, byte_count: u64) -> Option<u64> {
        let offset = self.get_offset(u64::MAX).checked_sub(byte_count)?;
        let position = self.slots.partition_point(|slot| slot.offsets.end <= offset);
        Some(self.slots[position.checked_sub(1)?].log_id.index)
    }

    /// Returns the number of slots below `index`.
    fn get_position(&self, index: u64) -> usize {
        let first_index = self.slots.front().map_or(0, |slot| slot.log_id.index);
        index.saturating_sub(first_index).min(self.slots.len() as u64) as usize
    }

    fn get_offset(&self, index: u64) -> u64 {
        match self.slots.get(self.get_position(index)) {
            Some(slot) => slot.offsets.start,
            None => self.slots.back().map_or(0, |slot| slot.offsets.end),
        }
    }
}

/// Covers a follower that lags by about 100 ms at full load.
const MAX_CACHE_BYTES: u64 = 8 << 20;
/// Added to each entry's size, so that a bound on bytes also bounds the number of slots.
const ENTRY_OVERHEAD_BYTES: u64 = 4096;
