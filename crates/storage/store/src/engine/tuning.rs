//! The engine's parameters for each keyspace. `journal/storage-speed.md` has the measurements.

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{
    BlockSizePolicy, CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy,
    RestartIntervalPolicy,
};
use lsm_tree::{CompressionType, Config, KvSeparationOptions};
use vireo_state::Keyspace;

use crate::config::{MIB, MemoryBudget};

/// Longer values are message bodies. They go to blob files, which compaction does not rewrite.
const MIN_BLOB_BYTES: u32 = 200;
/// The engine chooses a compaction in time that is quadratic in the number of tables.
const TARGET_TABLE_COUNT: u64 = 2048;

pub(super) fn tune_tables(config: Config, keyspace: Keyspace) -> Config {
    // `Records` is read on the hot path, so its indexes and filters stay in memory, at about 4 bytes
    // a row. The others' pass through the block cache in 4 KiB partitions. The choice cannot depend
    // on the level, because a table may change levels without being rewritten.
    let is_pinned = keyspace == Keyspace::Records;
    let config = config
        .data_block_compression_policy(CompressionPolicy::disabled())
        .index_block_pinning_policy(PinningPolicy::all(is_pinned))
        .filter_block_pinning_policy(PinningPolicy::all(is_pinned))
        .index_block_partitioning_policy(PartitioningPolicy::all(!is_pinned))
        .filter_block_partitioning_policy(PartitioningPolicy::all(!is_pinned));
    let separation = KvSeparationOptions::default()
        .separation_threshold(MIN_BLOB_BYTES)
        .compression(CompressionType::None)
        // Disables the engine's own garbage collection; see `relocation`.
        .age_cutoff(0.0);
    match keyspace {
        Keyspace::Records => config,
        // A restart point repeats the key's prefix.
        Keyspace::MessageKeys => config
            .data_block_size_policy(BlockSizePolicy::all(8192))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(128)),
        Keyspace::Timelines => {
            config.filter_policy(FilterPolicy::disabled()).with_kv_separation(Some(separation))
        }
        Keyspace::Queues => config.with_kv_separation(Some(separation)),
    }
}

/// Returns the size at which a compaction starts a new table.
///
/// Every merge of level 0 rewrites level 1, which holds as many tables as level 0 may. This size
/// is therefore near the keyspace's share of a checkpoint, until that would give too many files.
pub(super) fn get_table_bytes(budget: MemoryBudget, keyspace: Keyspace, total_bytes: u64) -> u64 {
    let divisor = if keyspace == Keyspace::Records { 8 } else { 32 };
    (budget.write_buffer_bytes / divisor).max(total_bytes / TARGET_TABLE_COUNT).clamp(MIB, 64 * MIB)
}

pub(super) fn create_strategy(table_bytes: u64, keyspace: Keyspace) -> Leveled {
    // More tables in level 0 mean less compaction and slower reads.
    let level_0_table_count = match keyspace {
        Keyspace::Queues => 4,
        Keyspace::Records | Keyspace::Timelines => 8,
        Keyspace::MessageKeys => 16,
    };
    Leveled::default().with_l0_threshold(level_0_table_count).with_table_target_size(table_bytes)
}
