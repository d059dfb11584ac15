//! The engine's parameters for each keyspace. `journal/storage-speed.md` has the measurements.

use lsm_tree::config::{
    BlockSizePolicy, CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy,
    RestartIntervalPolicy,
};
use lsm_tree::{CompressionType, Config, KvSeparationOptions};
use vireo_state::Keyspace;

use crate::config::MIB;

/// Longer values are message bodies. They go to blob files, which compaction does not rewrite.
const MIN_BLOB_BYTES: u32 = 200;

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
        // A restart point repeats the key's prefix, and a search decodes every row since the last.
        Keyspace::MessageKeys => config
            .data_block_size_policy(BlockSizePolicy::all(8192))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(32)),
        Keyspace::Timelines => {
            config.filter_policy(FilterPolicy::disabled()).with_kv_separation(Some(separation))
        }
        Keyspace::Queues => config.with_kv_separation(Some(separation)),
    }
}

/// Returns the number of runs at which level 0 is merged. More mean less compaction and slower reads.
pub(super) fn get_max_run_count(keyspace: Keyspace, table_bytes: u64) -> usize {
    match keyspace {
        Keyspace::Queues => 4,
        Keyspace::Records | Keyspace::Timelines => 8,
        // A small tree is cheap to rewrite, and the collection of its keys scans every run.
        Keyspace::MessageKeys => (table_bytes / (32 * MIB)).clamp(8, 32) as usize,
    }
}
