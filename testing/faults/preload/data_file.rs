//! Writes and syncs of files in the node's data directory.

use std::{
    ffi::c_int,
    fs::{self, File},
    io::{self, Seek, Write},
    mem::ManuallyDrop,
    os::{
        fd::FromRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::PathBuf,
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use crate::{
    CONTROL, Control, EIO, ENOSPC,
    interface::{Setting, get_undo_log_path},
};

/// A descriptor, borrowed from the node, of a file or directory below the data directory.
pub(crate) struct DataFile {
    control: &'static Control,
    file: ManuallyDrop<File>,
    descriptor_path: String,
    undo_log_path: PathBuf,
    inode: u64,
}

impl DataFile {
    pub(crate) fn from_descriptor(descriptor: c_int) -> Option<Self> {
        let control = CONTROL.get().filter(|_| descriptor >= 0)?;
        // SAFETY: the descriptor is open during the intercepted call, and is not closed here.
        let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
        let metadata =
            file.metadata().ok().filter(|metadata| metadata.is_file() || metadata.is_dir())?;
        let descriptor_path = format!("/proc/self/fd/{descriptor}");
        fs::read_link(&descriptor_path)
            .ok()
            .filter(|path| path.starts_with(&control.data_directory))?;
        let undo_log_path = get_undo_log_path(&control.control_directory, &metadata);
        Some(Self { control, file, descriptor_path, undo_log_path, inode: metadata.ino() })
    }

    /// Records how to undo a write of `length` bytes at `offset` (default: the file position), then performs it.
    pub(crate) fn write(
        &self,
        offset: Option<u64>,
        length: u64,
        original: impl Fn() -> io::Result<isize>,
    ) -> io::Result<isize> {
        if self.control.record_error_if_active(Setting::DiskFull) {
            return Err(io::Error::from_raw_os_error(ENOSPC));
        }
        let _guard = self.lock_inode();
        // With O_APPEND the position is not the write offset. The record then saves bytes that the
        // write does not change, which is harmless.
        let offset = offset.map_or_else(|| (&*self.file).stream_position(), Ok)?;
        let file_length = self.file.metadata()?.len();
        let overwritten_length = length.min(file_length.saturating_sub(offset));
        let mut record = [file_length, offset, overwritten_length].map(u64::to_le_bytes).concat();
        if overwritten_length > 0 {
            let header_length = record.len();
            record.resize(header_length + overwritten_length as usize, 0);
            // The node's descriptor may be write-only.
            File::open(&self.descriptor_path)?
                .read_exact_at(&mut record[header_length..], offset)?;
        }
        File::options().create(true).append(true).open(&self.undo_log_path)?.write_all(&record)?;
        original()
    }

    /// Performs a sync and, if it succeeds, drops the undo log.
    pub(crate) fn sync(&self, original: impl Fn() -> io::Result<isize>) -> io::Result<isize> {
        thread::sleep(Duration::from_micros(self.control.get_setting(Setting::SyncDelayUs) as u64));
        self.control.pass_crash_point();
        if self.control.record_error_if_active(Setting::SyncFailure) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let _guard = self.lock_inode();
        let result = original()?;
        match fs::remove_file(&self.undo_log_path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(result),
        }
    }

    /// Serializes the writes and syncs of one file, so that its undo log matches what is unsynced.
    fn lock_inode(&self) -> MutexGuard<'static, ()> {
        const LOCK_COUNT: usize = 4093;
        static LOCKS: [Mutex<()>; LOCK_COUNT] = [const { Mutex::new(()) }; LOCK_COUNT];
        LOCKS[self.inode as usize % LOCK_COUNT].lock().unwrap_or_else(PoisonError::into_inner)
    }
}
