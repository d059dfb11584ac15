//! Large appends, which are written once: to their segment's own file, past the page cache.
//!
//! Each starts and ends on a page, so no later write can damage it. The journal learns of it within a
//! second, and a start finds the rest by reading beyond each log's extent.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{BlockLayout, Catalog, FileEffect, Mirror, SegmentKey};
use vireo_protocol::mirror::{Block, MirrorRefusal};
use vireo_storage::{StoreError, enable_direct_io, sync_and_evict};

use crate::block_file::{BlockReader, encode_block, get_file_path};
use crate::data_files::open_file;
use crate::disk::sync_path;

pub(crate) struct DirectWriter {
    pub sync_count: u64,
    directory: PathBuf,
    /// For each segment that has had a direct write in this boot.
    logs: HashMap<SegmentKey, LogState>,
    /// Kept for its capacity, which one batch of appends bounds.
    buffer: Vec<u8>,
}

struct LogState {
    /// The file of the last direct write. Its name is durable.
    file: u64,
    ends_with_direct_block: bool,
}

impl DirectWriter {
    pub fn new(directory: &Path) -> Self {
        Self {
            sync_count: 0,
            directory: directory.to_owned(),
            logs: HashMap::new(),
            buffer: Vec::new(),
        }
    }

    /// Appends and syncs those `blocks` that the open segment `key` lacks, up to the first that
    /// `rules` refuses. After a `StoreError`, `rules` is ahead of the disk.
    pub fn append_blocks(
        &mut self,
        rules: &mut Mirror,
        key: SegmentKey,
        blocks: &[Block],
    ) -> Result<Result<(), MirrorRefusal>, StoreError> {
        let max_bytes: usize = blocks.iter().map(Block::get_max_encoded_length).sum();
        self.buffer.clear();
        // With the alignment and the padding, so that the buffer does not move.
        self.buffer.reserve(max_bytes + 3 * BlockLayout::PAGE_BYTES);
        let start = self.buffer.as_ptr().align_offset(BlockLayout::PAGE_BYTES);
        self.buffer.resize(start, 0);
        let (mut destination, mut result) = (None, Ok(()));
        for block in blocks {
            let length = self.buffer.len();
            encode_block(block, &mut self.buffer);
            let layout = BlockLayout { is_aligned: destination.is_none(), is_direct: true };
            let effect =
                rules.extend_log(key, block.header, (self.buffer.len() - length) as u64, layout);
            let Ok(FileEffect::Write { file, offset, .. }) = effect else {
                self.buffer.truncate(length);
                result = effect.map(drop);
                if result.is_err() { break } else { continue }
            };
            if let Some(full_file) = destination.take_if(|(previous, _)| *previous != file) {
                self.buffer.truncate(length);
                self.write_buffer(key, full_file, start)?;
                encode_block(block, &mut self.buffer);
            }
            destination.get_or_insert((file, offset));
        }
        destination.map(|destination| self.write_buffer(key, destination, start)).transpose()?;
        Ok(result)
    }

    /// Returns the layout of the next block of segment `key`, if that goes to the journal.
    pub fn get_journal_layout(&self, key: SegmentKey) -> BlockLayout {
        let is_aligned = self.logs.get(&key).is_some_and(|log| log.ends_with_direct_block);
        BlockLayout { is_aligned, is_direct: false }
    }

    pub fn record_journal_block(&mut self, key: SegmentKey) {
        if let Some(log) = self.logs.get_mut(&key) {
            log.ends_with_direct_block = false;
        }
    }

    pub fn remove_deleted_segments(&mut self, catalog: &Catalog) {
        self.logs.retain(|&key, _| catalog.get_epoch(key).is_some());
    }

    /// Moves the buffer's bytes from `start` on to the disk.
    fn write_buffer(
        &mut self,
        key: SegmentKey,
        (file, offset): (u64, u64),
        start: usize,
    ) -> Result<(), StoreError> {
        let length = BlockLayout::align_offset((self.buffer.len() - start) as u64);
        self.buffer.resize(start + length as usize, 0);
        let path = get_file_path(&self.directory, file);
        let output = open_file(&path)?;
        enable_direct_io(&output, &path)?;
        output
            .write_all_at(&self.buffer[start..], offset)
            .map_err(StoreError::from_io("write", &path))?;
        output.sync_data().map_err(StoreError::from_io("fsync", &path))?;
        self.buffer.truncate(start);
        self.sync_count += 1;
        match self.logs.insert(key, LogState { file, ends_with_direct_block: true }) {
            Some(previous) if previous.file == file => Ok(()),
            _ => sync_path(&self.directory),
        }
    }
}

/// Adds the direct blocks that an earlier boot has written but not recorded in the journal. The
/// first incomplete block is taken for an interrupted write.
pub(crate) fn recover_blocks(directory: &Path, rules: &mut Mirror) -> Result<(), StoreError> {
    for (key, extent) in rules.catalog().iterate_log_ends().collect::<Vec<_>>() {
        let path = get_file_path(directory, extent.file);
        match path.metadata() {
            Ok(metadata) if metadata.len() > BlockLayout::align_offset(extent.byte_count) => {
                sync_and_evict(&path)?
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(StoreError::from_io("stat", &path)(error));
            }
            _ => continue,
        }
        let (mut reader, mut end_offset) =
            (BlockReader::after_extent(directory, extent), extent.byte_count);
        loop {
            let (block, location) = match reader.read_block() {
                Ok(result) => result,
                Err(error) => {
                    if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) {
                        rules.mark_damaged(key);
                    }
                    break;
                }
            };
            let layout = BlockLayout { is_aligned: location.start > end_offset, is_direct: true };
            if rules.extend_log(key, block.header, location.end - location.start, layout).is_err() {
                break;
            }
            end_offset = location.end;
        }
    }
    Ok(())
}
