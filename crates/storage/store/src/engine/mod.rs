//! Checkpointed rows: one LSM tree per keyspace, from fjall's `lsm-tree` crate.
//!
//! Sorted changes are written straight to table files, so the trees need no journal or memtable.

mod blobs;
mod bounds;
mod bulk_load;
mod image;
mod integrity;
mod levels;
mod prefix_filter;
mod quarantine;
mod relocation;
mod scan;
mod sweep;
mod tree;
mod tuning;
mod view;
mod writeback;

use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) use bounds::TableBounds;
pub(crate) use bulk_load::needs_merges;
use image::PartialTree;
pub use image::{DamageHandling, ImageFile, PAGE_BYTES, PageRange, PartialFiles};
pub(crate) use image::{
    RequiredPages, TableList, check_completion, convert_to_batches, without_waiting,
};
use lsm_tree::{Cache, Config, DescriptorTable};
use rustix::process::{Resource, getrlimit};
pub(crate) use scan::RowScan;
pub(crate) use tree::Tree;
pub(crate) use view::View;
use vireo_state::Keyspace;

use crate::StoreError;
use crate::config::MemoryBudget;
use crate::pacing::CpuBudget;

const MAX_CACHED_DESCRIPTORS: u64 = 512;

pub(crate) struct Engine {
    directory: PathBuf,
    trees: Vec<Tree>,
    /// Present if the engine was opened by a restore of an image.
    pub partial_files: Option<Arc<PartialFiles>>,
    pub cpu_budget: Arc<CpuBudget>,
}

impl Engine {
    /// Opens the trees in `directory`, creating those that are missing.
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<Self, StoreError> {
        Self::open_partial(directory, budget, None)
    }

    /// Like [`Self::open`], for a directory that `partial_files` has created.
    pub fn open_partial(
        directory: &Path,
        budget: MemoryBudget,
        partial_files: Option<Arc<PartialFiles>>,
    ) -> Result<Self, StoreError> {
        let cache = Arc::new(Cache::with_capacity_bytes(budget.block_cache_bytes));
        let open_tables = Arc::new(DescriptorTable::new(compute_descriptor_cache_capacity()));
        let cpu_budget = Arc::new(CpuBudget::new());
        let open_tree = |keyspace| {
            let config = Config::new(
                get_tree_path(directory, keyspace),
                Default::default(),
                Default::default(),
            )
            .use_cache(cache.clone())
            .use_descriptor_table(Some(open_tables.clone()));
            let partial = partial_files.clone().map(|files| PartialTree { files, keyspace });
            Tree::open(config, keyspace, budget, cpu_budget.clone(), partial)
        };
        let trees = Keyspace::ALL.into_iter().map(open_tree).collect::<Result<_, _>>()?;
        Ok(Self { directory: directory.to_owned(), trees, partial_files, cpu_budget })
    }

    /// Checks that each tree in `directory` exists and is safe to open.
    pub fn verify_table_lists(directory: &Path) -> Result<(), StoreError> {
        check_completion(directory)?;
        Self::verify_partial_table_lists(directory)
    }

    /// Like [`Self::verify_table_lists`], if files may lack pages.
    pub fn verify_partial_table_lists(directory: &Path) -> Result<(), StoreError> {
        Keyspace::ALL.into_iter().try_for_each(|keyspace| {
            let path = get_tree_path(directory, keyspace);
            integrity::read_table_list(&path)?;
            integrity::check_file_names(&path)
        })
    }

    /// Returns a number above the sequence number of every row.
    pub fn get_next_sequence(&self) -> u64 {
        self.trees.iter().map(Tree::get_next_sequence).max().unwrap_or(0)
    }

    pub fn sum_disk_bytes(&self) -> u64 {
        self.trees.iter().map(Tree::get_disk_bytes).sum()
    }

    /// Interrupts the running compactions and every later one.
    pub fn cancel_compactions(&self) {
        self.trees.iter().for_each(Tree::cancel_compactions);
    }

    pub fn get_tree(&self, keyspace: Keyspace) -> &Tree {
        &self.trees[keyspace as usize]
    }
}

/// Returns the number of files that the trees of one engine keep open. Most of the process's limit
/// is left to sockets, to compactions, and to the second engine of a snapshot or a backup.
fn compute_descriptor_cache_capacity() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / 8).min(MAX_CACHED_DESCRIPTORS) as usize
}

fn get_tree_path(directory: &Path, keyspace: Keyspace) -> PathBuf {
    directory.join(match keyspace {
        Keyspace::Records => "records",
        Keyspace::MessageKeys => "message-keys",
        Keyspace::Timelines => "timelines",
        Keyspace::Queues => "queues",
    })
}
