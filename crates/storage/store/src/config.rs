//! The `[storage]` section of a node's configuration, and the sizes derived from it.

use std::num::{NonZeroU64, NonZeroUsize};

use serde::{Deserialize, Deserializer, Serialize};

pub(crate) const MIB: u64 = 1 << 20;
const MAX_WRITE_BUFFER_BYTES: u64 = 128 * MIB;
/// Start-up replays about twice this at most, so it bounds its duration.
const MAX_LOG_BYTES: u64 = 128 * MIB;
/// Each commit takes at least 4 KiB of the log, so this allows 4,096 between checkpoints.
const MIN_LOG_BYTES: u64 = 16 * MIB;
const MAX_DEFAULT_MEMORY_MIB: u64 = 1024;

/// Storage settings. Every value may change between restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    /// Memory for write buffers and caches, in MiB, allocated as needed.
    ///
    /// The default is 16 on one core, 128 on two, 512 on four and 1,024 on six or more.
    #[serde(deserialize_with = "deserialize_nonzero", skip_serializing_if = "Option::is_none")]
    pub memory_mib: Option<u64>,
}

/// The division of `memory_mib`.
#[derive(Clone, Copy)]
pub(crate) struct MemoryBudget {
    /// Size of a memtable. Two exist while a checkpoint is written.
    pub write_buffer_bytes: u64,
    /// Length of the log at which a checkpoint starts although the memtable is not full.
    pub log_bytes: u64,
    pub block_cache_bytes: u64,
    /// Total of all shards.
    pub row_cache_bytes: u64,
}

impl StoreConfig {
    pub(crate) fn compute_budget(&self) -> MemoryBudget {
        let memory_mib =
            self.memory_mib.unwrap_or_else(|| {
                match std::thread::available_parallelism().map_or(1, NonZeroUsize::get) {
                    1 => 16,
                    core_count => (32 * (core_count as u64).pow(2)).min(MAX_DEFAULT_MEMORY_MIB),
                }
            });
        let total_bytes = memory_mib.max(1).saturating_mul(MIB);
        let write_buffer_bytes = (total_bytes / 4).min(MAX_WRITE_BUFFER_BYTES);
        let cache_bytes = total_bytes - 2 * write_buffer_bytes;
        MemoryBudget {
            write_buffer_bytes,
            // A memtable keeps only the last version of a row, which is about half of its log.
            log_bytes: (2 * write_buffer_bytes).clamp(MIN_LOG_BYTES, MAX_LOG_BYTES),
            block_cache_bytes: cache_bytes / 4,
            row_cache_bytes: cache_bytes / 4 * 3,
        }
    }
}

fn deserialize_nonzero<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
    Ok(Some(NonZeroU64::deserialize(input)?.get()))
}
