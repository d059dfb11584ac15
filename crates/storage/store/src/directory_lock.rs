//! The exclusive lock on a data directory.

use std::fs::{File, TryLockError};
use std::path::Path;

use crate::StoreError;

/// Excludes every other user of a data directory until it is dropped.
pub struct DirectoryLock(File);

impl DirectoryLock {
    /// Locks `directory`, or fails at once with [`StoreError::Locked`].
    pub fn acquire(directory: &Path) -> Result<Self, StoreError> {
        let file = File::open(directory).map_err(StoreError::from_io("open", directory))?;
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(directory.to_owned())),
            Err(TryLockError::Error(error)) => Err(StoreError::from_io("lock", directory)(error)),
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process that is starting shares the descriptor until exec.
        let _ = self.0.unlock();
    }
}
