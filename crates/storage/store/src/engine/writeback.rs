//! Syncs the engine's files while it writes them.
//!
//! The engine syncs a file only at its end. The disk then receives up to 64 MB at once, and the
//! log's next write waits behind them.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

/// Syncs on another thread, so that the writer continues meanwhile.
pub(super) struct Writeback {
    /// `None` during a sync.
    files: Option<NewestFiles>,
    sync: Option<JoinHandle<io::Result<NewestFiles>>>,
    unsynced_bytes: usize,
}

/// The newest files of one directory, because the engine does not say which one it writes.
struct NewestFiles {
    directory: PathBuf,
    /// Each with its length at the last sync.
    files: Vec<(File, u64)>,
}

impl Writeback {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            files: Some(NewestFiles { directory, files: Vec::new() }),
            sync: None,
            unsynced_bytes: 0,
        }
    }

    /// Records that the engine writes about `byte_count` more bytes.
    #[inline]
    pub fn add_bytes(&mut self, byte_count: usize) -> io::Result<()> {
        self.unsynced_bytes += byte_count;
        let is_due = self.unsynced_bytes >= MIN_SYNC_BYTES
            && (self.unsynced_bytes >= MAX_UNSYNCED_BYTES
                || self.sync.as_ref().is_none_or(JoinHandle::is_finished));
        if is_due { self.start_sync() } else { Ok(()) }
    }

    fn start_sync(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        if let Some(sync) = self.sync.take() {
            self.files = Some(sync.join().map_err(|_| io::Error::other("a sync has panicked"))??);
        }
        if let Some(mut files) = self.files.take() {
            let sync = move || files.sync_files().map(|()| files);
            self.sync = Some(thread::Builder::new().name("writeback".to_owned()).spawn(sync)?);
        }
        Ok(())
    }
}

/// The last sync needs no result: the kernel also reports its failure to the engine's own open file.
impl Drop for Writeback {
    fn drop(&mut self) {
        self.sync.take().map(JoinHandle::join);
    }
}

impl NewestFiles {
    fn sync_files(&mut self) -> io::Result<()> {
        if !self.sync_grown_files()? {
            self.open_newest_files()?;
            self.sync_grown_files()?;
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

const MIN_SYNC_BYTES: usize = 2 << 20;
/// Beyond this, the writer waits for the running sync.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;
/// A checkpoint and a compaction may write to one directory at once.
const FILE_COUNT: usize = 2;
