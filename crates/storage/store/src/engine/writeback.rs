//! Syncs the engine's files while it writes them.
//!
//! The engine syncs a file only at its end. The disk then receives up to 64 MB at once, and the
//! log's next write waits behind them.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

/// Follows the newest files of one directory, because the engine does not say which one it writes.
pub(super) struct Writeback {
    directory: PathBuf,
    unsynced_bytes: usize,
    /// Each with its length at the last sync.
    files: Vec<(File, u64)>,
}

impl Writeback {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, unsynced_bytes: 0, files: Vec::new() }
    }

    /// Records that the engine writes about `byte_count` more bytes.
    #[inline]
    pub fn add_bytes(&mut self, byte_count: usize) -> io::Result<()> {
        self.unsynced_bytes += byte_count;
        if self.unsynced_bytes >= MAX_UNSYNCED_BYTES {
            self.unsynced_bytes = 0;
            if !self.sync_grown_files()? {
                self.open_newest_files()?;
                self.sync_grown_files()?;
            }
        }
        Ok(())
    }

    /// Returns false if no file has grown.
    fn sync_grown_files(&mut self) -> io::Result<bool> {
        let mut has_grown = false;
        for (file, synced_length) in &mut self.files {
            let length = file.metadata()?.len();
            if std::mem::replace(synced_length, length) != length {
                file.sync_data()?;
                has_grown = true;
            }
        }
        Ok(has_grown)
    }

    fn open_newest_files(&mut self) -> io::Result<()> {
        self.files.clear();
        let ids = crate::list_numbered_entries(&self.directory, "").map_err(io::Error::other)?;
        for id in ids.iter().rev().take(FILE_COUNT) {
            match File::open(self.directory.join(id.to_string())) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                file => self.files.push((file?, 0)),
            }
        }
        Ok(())
    }
}

const MAX_UNSYNCED_BYTES: usize = 2 << 20;
/// A checkpoint and a compaction may write to one directory at once.
const FILE_COUNT: usize = 2;
