//! Stores several writes at once, so that their cache misses overlap.
//!
//! Taking a lock waits for every earlier load. So all shards are locked first, then all rows are
//! loaded, and only then are they written.

use std::sync::Arc;

use parking_lot::MappedMutexGuard;

use super::active::ActiveRows;
use super::{AppliedCommit, Memtable, SHARD_COUNT, Shard, WriteId, get_shard_index};
use crate::batch::Operation;

/// Their rows fit in the CPU's first cache, and their locks are held for microseconds.
pub(crate) const MAX_LOCKED_WRITES: usize = 64;

/// Operations whose shards are locked.
pub(crate) struct LockedWrites<'a> {
    operations: &'a [Operation<'a>],
    key_hashes: [u32; MAX_LOCKED_WRITES],
    shards: Vec<MappedMutexGuard<'a, Shard>>,
    /// For each shard index, its position in `shards`.
    positions: [u8; SHARD_COUNT],
}

impl Memtable {
    /// Locks the shards of up to [`MAX_LOCKED_WRITES`] `operations`, in ascending order.
    pub fn lock_writes<'a>(&'a self, operations: &'a [Operation<'a>]) -> LockedWrites<'a> {
        let (mut key_hashes, mut shard_masks) = ([0; MAX_LOCKED_WRITES], [0_u64; SHARD_COUNT / 64]);
        for (index, operation) in operations.iter().enumerate() {
            key_hashes[index] = self.compute_hash(operation.key) as u32;
            let shard_index = get_shard_index(operation.key);
            shard_masks[shard_index / 64] |= 1 << (shard_index % 64);
        }
        let (mut shards, mut positions) = (Vec::with_capacity(16), [0; SHARD_COUNT]);
        for (word_index, mut mask) in shard_masks.into_iter().enumerate() {
            while mask != 0 {
                let shard_index = 64 * word_index + mask.trailing_zeros() as usize;
                positions[shard_index] = shards.len() as u8;
                shards.push(self.lock_shard(shard_index));
                mask &= mask - 1;
            }
        }
        LockedWrites { operations, key_hashes, shards, positions }
    }
}

impl LockedWrites<'_> {
    /// Adds the writes as durable ones, and returns the change of memory.
    pub fn add_durable_writes(self) -> isize {
        self.store_writes(|rows, operation, key_hash, _| {
            rows.add_durable_write(operation, key_hash)
        })
    }

    /// Adds the writes as pending ones, and returns the change of memory. `create_id` takes the index
    /// of an operation. `record_replacement` takes that too, after the `write_index` of the previous
    /// write of its key in the same commit.
    pub fn add_pending_writes<'w>(
        self,
        create_id: impl Fn(usize) -> WriteId<&'w Arc<AppliedCommit>>,
        mut record_replacement: impl FnMut(u32, usize),
    ) -> isize {
        self.store_writes(|rows, operation, key_hash, index| {
            if let Some(replaced) = rows.add_pending_write(operation, key_hash, create_id(index)) {
                record_replacement(replaced, index);
            }
        })
    }

    fn store_writes(
        mut self,
        mut store: impl FnMut(&mut ActiveRows, &Operation<'_>, u32, usize),
    ) -> isize {
        let writes = || self.operations.iter().zip(self.key_hashes);
        let get_position = |key| usize::from(self.positions[get_shard_index(key)]);
        for (&Operation { keyspace, key, .. }, key_hash) in writes() {
            self.shards[get_position(key)].active.prefetch_index(keyspace, key_hash);
        }
        for (&Operation { keyspace, key, .. }, key_hash) in writes() {
            self.shards[get_position(key)].active.prefetch_row(keyspace, key_hash);
        }
        for (index, (operation, key_hash)) in writes().enumerate() {
            store(&mut self.shards[get_position(operation.key)].active, operation, key_hash, index);
        }
        self.shards.iter_mut().map(|shard| shard.active.take_unreported_bytes()).sum()
    }
}
