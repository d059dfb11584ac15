//! Reads a table that has missing pages. `lsm-tree` has no hook before its reads, so this follows the
//! table's index itself, and fetches each block before it decodes it.

use std::fs::File;

use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock, KeyedBlockHandle};
use lsm_tree::{CompressionType, InternalValue, SeqNo, Table};

use super::{PartialFiles, PartialTree};
use crate::engine::view::EntryResult;

#[derive(Clone, Copy)]
pub(in crate::engine) struct PartialTable<'a> {
    files: &'a PartialFiles,
    file_index: usize,
    table: &'a Table,
}

impl PartialTree {
    /// Returns `None` if `table` has no missing page.
    pub fn open_table<'a>(&'a self, table: &'a Table) -> Option<PartialTable<'a>> {
        let file_index = self.find_partial_file(true, table.id())?;
        Some(PartialTable { files: &self.files, file_index, table })
    }
}

impl<'a> PartialTable<'a> {
    /// Returns the newest entry of `key`.
    pub fn get_entry(self, key: &[u8], key_hash: u64) -> lsm_tree::Result<Option<InternalValue>> {
        // A partition of a filter would cost a fetch, as the data block does.
        if let Some(filter) = &self.table.pinned_filter_block
            && !filter.maybe_contains_hash(key_hash)?
        {
            return Ok(None);
        }
        let Some(handle) = self.find_data_block(key)? else { return Ok(None) };
        Ok(DataBlock::new(self.read_block(*handle.as_ref())?).point_read(key, SeqNo::MAX))
    }

    /// Iterates over the entries from `start` on. It ends after an unreadable index block, and
    /// continues after an unreadable data block.
    pub fn iterate_entries(self, start: &[u8]) -> impl Iterator<Item = EntryResult> + use<'a> {
        let mut cursor = Some(start.to_vec());
        let read_next_block = move || {
            let start = cursor.take()?;
            let entries = self.find_data_block(&start).transpose()?.and_then(|handle| {
                cursor = Some([&handle.end_key()[..], &[0]].concat());
                let block = DataBlock::new(self.read_block(*handle.as_ref())?);
                let mut items = block.iter();
                // This stops at the first later key too, and then returns false.
                items.seek(&start);
                Ok(Vec::from_iter(items.map(|item| Ok(item.materialize(block.as_slice())))))
            });
            Some(entries.unwrap_or_else(|error| vec![Err(error)]))
        };
        std::iter::from_fn(read_next_block).flatten()
    }

    /// Returns the first data block that ends at or after `key`.
    fn find_data_block(self, key: &[u8]) -> lsm_tree::Result<Option<KeyedBlockHandle>> {
        let cache = &self.files.files[self.file_index].top_level_index;
        let cached_index = cache.lock().clone();
        let top_level_index = match cached_index {
            Some(index) => index,
            None => {
                let index = IndexBlock::new(self.read_block(self.table.regions.tli)?);
                cache.lock().insert(index).clone()
            }
        };
        match find_child(&top_level_index, key) {
            Some(partition) if self.table.regions.index.is_some() => {
                Ok(find_child(&IndexBlock::new(self.read_block(*partition.as_ref())?), key))
            }
            handle => Ok(handle),
        }
    }

    fn read_block(self, handle: BlockHandle) -> lsm_tree::Result<Block> {
        let offset = *handle.offset();
        self.files.fetch_bytes(self.file_index, offset..offset + u64::from(handle.size()))?;
        Block::from_file(&File::open(&*self.table.path)?, handle, CompressionType::None)
    }
}

fn find_child(index: &IndexBlock, key: &[u8]) -> Option<KeyedBlockHandle> {
    let mut items = index.iter();
    items
        .seek(key, SeqNo::MAX)
        .then(|| items.next())?
        .map(|item| item.materialize(index.as_slice()))
}
