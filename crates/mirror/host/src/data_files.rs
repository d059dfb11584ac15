//! Copies blocks from the journal to the numbered data files.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::FileEffect;
use vireo_storage::StoreError;

use crate::block_file::{BufferedRanges, get_file_path};
use crate::disk::ignore_full_disk;

pub(crate) struct DataFiles {
    pub directory: PathBuf,
    pub unsynced_files: HashSet<u64>,
    /// The size of each file that awaits its removal.
    pub unlisted_files: BTreeMap<u64, u64>,
    /// By file and offset: blocks that only the journal holds so far, which bounds their size.
    buffers: BTreeMap<(u64, u64), Vec<u8>>,
}

impl DataFiles {
    pub fn new(directory: &Path) -> Self {
        let (unsynced_files, unlisted_files, buffers) = Default::default();
        Self { directory: directory.to_owned(), unsynced_files, unlisted_files, buffers }
    }

    /// Applies the effects of a durable record of the journal, which contains `blocks`.
    pub fn apply_effects(
        &mut self,
        effects: impl Iterator<Item = FileEffect>,
        mut blocks: &[u8],
    ) -> Result<(), StoreError> {
        for effect in effects {
            match effect {
                FileEffect::None | FileEffect::Write { is_direct: true, .. } => {}
                FileEffect::Write { file, offset, byte_count, .. } => {
                    let (block, remainder) = blocks.split_at(byte_count as usize);
                    blocks = remainder;
                    let last = self.buffers.range(get_key_range(file)).next_back();
                    let adjacent =
                        last.filter(|(key, buffer)| key.1 + buffer.len() as u64 == offset);
                    let key = adjacent.map_or((file, offset), |(&key, _)| key);
                    let buffer = self.buffers.entry(key).or_default();
                    buffer.extend_from_slice(block);
                    if buffer.len() >= WRITE_BUFFER_BYTES {
                        ignore_full_disk(self.flush_file(file))?;
                    }
                }
                FileEffect::Remove(extents) => {
                    for extent in extents {
                        self.buffers.retain(|key, _| key.0 != extent.file);
                        self.unsynced_files.remove(&extent.file);
                        self.unlisted_files.insert(extent.file, extent.byte_count);
                    }
                }
            }
        }
        Ok(())
    }

    pub fn copy_buffers(&self, file: u64) -> BufferedRanges {
        self.buffers
            .range(get_key_range(file))
            .map(|(key, buffer)| (key.1, buffer.clone()))
            .collect()
    }

    pub fn flush_all(&mut self) -> Result<(), StoreError> {
        while let Some((&(file, _), _)) = self.buffers.first_key_value() {
            self.flush_file(file)?;
        }
        Ok(())
    }

    /// Keeps the buffers that it fails to write.
    pub fn flush_file(&mut self, file: u64) -> Result<(), StoreError> {
        if self.buffers.range(get_key_range(file)).next().is_none() {
            return Ok(());
        }
        self.unsynced_files.insert(file);
        let path = get_file_path(&self.directory, file);
        let output = open_file(&path)?;
        while let Some((&key, buffer)) = self.buffers.range(get_key_range(file)).next() {
            output.write_all_at(buffer, key.1).map_err(StoreError::from_io("write", &path))?;
            self.buffers.remove(&key);
        }
        Ok(())
    }
}

pub(crate) fn open_file(path: &Path) -> Result<File, StoreError> {
    let result = File::options().write(true).create(true).truncate(false).open(path);
    result.map_err(StoreError::from_io("open", path))
}

fn get_key_range(file: u64) -> RangeInclusive<(u64, u64)> {
    (file, 0)..=(file, u64::MAX)
}

const WRITE_BUFFER_BYTES: usize = 256 << 10;
