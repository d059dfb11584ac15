//! Large appends, which are written once: to their segment's own file, past the page cache.
//!
//! Each starts and ends on a page, so no later write can damage it. The journal learns of it within a
//! second, and a start finds the rest by reading beyond each log's extent.
//!
//! On a slow disk several are in flight. A start stops at the first incomplete one, so the journal
//! must not list any of them before all have finished.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{BlockLayout, Catalog, FileEffect, Mirror, SegmentKey};
use vireo_protocol::mirror::{Block, MirrorRefusal};
use vireo_storage::{
    MIN_OVERLAPPED_BYTES, OverlappedWrites, StoreError, enable_direct_io, sync_and_evict,
};

use crate::block_file::{BlockReader, encode_block, get_file_path};
use crate::data_files::open_file;
use crate::disk::sync_path;

pub(crate) struct DirectWriter {
    pub sync_count: u64,
    pub writes: OverlappedWrites,
    directory: PathBuf,
    /// For each segment that has had a direct write in this boot.
    logs: HashMap<SegmentKey, LogState>,
    /// Kept for its capacity, which one batch of appends bounds.
    buffer: Vec<u8>,
}

struct LogState {
    /// The file of the last direct write. Its name is durable once that write has finished.
    file: u64,
    ends_with_direct_block: bool,
}

impl DirectWriter {
    pub fn new(directory: &Path) -> Self {
        Self {
            sync_count: 0,
            writes: OverlappedWrites::default(),
            directory: directory.to_owned(),
            logs: HashMap::new(),
            buffer: Vec::new(),
        }
    }

    /// Returns whether an append of `byte_count` bytes to segment `key` should be a direct write.
    pub fn accepts_append(&self, key: SegmentKey, byte_count: usize) -> bool {
        // The journal would have to wait for the writes in flight, and would then stall this thread.
        let is_in_flight = self.get_journal_layout(key).is_aligned
            && self.writes.count_unfinished().is_ok_and(|count| count > 0);
        let min_bytes = match self.writes.get_slow_latency() {
            Some(_) if is_in_flight => 1,
            Some(_) => MIN_OVERLAPPED_BYTES,
            None => MIN_DIRECT_BYTES,
        };
        byte_count >= min_bytes
    }

    /// Appends those `blocks` that the open segment `key` lacks, up to the first that `rules` refuses.
    /// They are durable once `writes` has finished. After a `StoreError`, `rules` is ahead of the disk.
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
                self.write_buffer(key, full_file, start, false)?;
                encode_block(block, &mut self.buffer);
            }
            destination.get_or_insert((file, offset));
        }
        if let Some(destination) = destination {
            let may_overlap = self.writes.get_slow_latency().is_some()
                && self.writes.count_unfinished()? < MAX_WRITES_IN_FLIGHT;
            self.write_buffer(key, destination, start, may_overlap)?;
        }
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

    /// Moves the buffer's bytes from `start` on to the disk. A write that overlaps takes the buffer.
    fn write_buffer(
        &mut self,
        key: SegmentKey,
        (file, offset): (u64, u64),
        start: usize,
        may_overlap: bool,
    ) -> Result<(), StoreError> {
        let length = BlockLayout::align_offset((self.buffer.len() - start) as u64);
        self.buffer.resize(start + length as usize, 0);
        let path = get_file_path(&self.directory, file);
        let previous = self.logs.insert(key, LogState { file, ends_with_direct_block: true });
        let is_name_durable = previous.is_some_and(|previous| previous.file == file);
        self.sync_count += 1;
        if may_overlap {
            if !is_name_durable {
                open_file(&path)?;
                let directory = self.directory.clone();
                let sync = move || sync_path(&directory);
                self.writes.spawn_write(&self.directory, Some(sync), |result| result)?;
            }
            let buffer = std::mem::take(&mut self.buffer);
            let write = move || write_pages(&path, &buffer[start..], offset);
            return self.writes.spawn_write(&self.directory, Some(write), |result| result);
        }
        self.writes.run_write(|| write_pages(&path, &self.buffer[start..], offset))?;
        self.buffer.truncate(start);
        if is_name_durable { Ok(()) } else { sync_path(&self.directory) }
    }
}

/// The next boot must find no write in flight.
impl Drop for DirectWriter {
    fn drop(&mut self) {
        // Each answer that depends on a write has had its result.
        let _ = self.writes.wait_for_all();
    }
}

fn write_pages(path: &Path, pages: &[u8], offset: u64) -> Result<(), StoreError> {
    let output = open_file(path)?;
    enable_direct_io(&output, path)?;
    output.write_all_at(pages, offset).map_err(StoreError::from_io("write", path))?;
    output.sync_data().map_err(StoreError::from_io("fsync", path))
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

/// Below this size, an append gains more from sharing the journal's sync, and its padding would be large.
const MIN_DIRECT_BYTES: usize = 16 << 10;
/// Of all sources. Each has a thread, and a buffer of up to one batch of appends.
const MAX_WRITES_IN_FLIGHT: usize = 32;
