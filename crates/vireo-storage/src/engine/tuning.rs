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

pub(super) fn tune_tables(config: Config, keyspace: Keyspace) -> Config {
    // Levels 0 and 1 have a bounded size, so their indexes and filters stay in memory. Those of
    // deeper levels pass through the block cache in 4 KiB partitions.
    let config = config
        .data_block_compression_policy(CompressionPolicy::disabled())
        .index_block_pinning_policy(PinningPolicy::new([true, true, false]))
        .filter_block_pinning_policy(PinningPolicy::new([true, true, false]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, false, true]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, false, true]));
    let separation = KvSeparationOptions::default()
        .separation_threshold(MIN_BLOB_BYTES)
        .compression(CompressionType::None)
        .staleness_threshold(0.25)
        .age_cutoff(0.5);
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
/// is therefore near the keyspace's share of a checkpoint.
pub(super) fn get_table_bytes(budget: MemoryBudget, keyspace: Keyspace) -> u64 {
    let divisor = if keyspace == Keyspace::Records { 8 } else { 32 };
    (budget.write_buffer_bytes / divisor).max(MIB)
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
