//! Creating and locking a profile's files, on each operating system.

use std::fs::File;
use std::io;
use std::path::Path;

/// Serializes initialization: SQLite does not wait for a change of the journal mode.
pub(super) struct ProfileLock(File);

impl Drop for ProfileLock {
    /// Closing the file would not unlock it while a forked child has a copy of the descriptor.
    fn drop(&mut self) {
        #[cfg(unix)]
        let _ = rustix::fs::flock(&self.0, rustix::fs::FlockOperation::Unlock);
        #[cfg(windows)]
        let _ = self.0.unlock();
    }
}

#[cfg(unix)]
pub(super) fn create_and_lock_files(
    directory: &Path,
    database_path: &Path,
) -> io::Result<ProfileLock> {
    use std::os::unix::fs::DirBuilderExt;

    use rustix::fs::{FlockOperation, flock};

    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let lock = ProfileLock(File::open(directory)?);
    // `File::lock` is unsupported on Android.
    rustix::io::retry_on_intr(|| flock(&lock.0, FlockOperation::LockExclusive))?;
    // Closing a descriptor of an existing database would release this process's SQLite locks.
    if !database_path.exists() {
        create_private_file(database_path)?;
        lock.0.sync_all()?;
    }
    Ok(lock)
}

/// Windows cannot lock a directory. The files inherit the access rights of `directory`'s parent.
#[cfg(windows)]
pub(super) fn create_and_lock_files(
    directory: &Path,
    _database_path: &Path,
) -> io::Result<ProfileLock> {
    std::fs::create_dir_all(directory)?;
    let path = directory.join("profile.lock");
    let lock = File::options().write(true).create(true).truncate(false).open(path)?;
    lock.lock()?;
    Ok(ProfileLock(lock))
}

/// A file system that reports no size counts as unlimited.
#[cfg(unix)]
pub(super) fn get_available_bytes(directory: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(directory)?;
    Ok(if status.f_blocks == 0 {
        u64::MAX
    } else {
        status.f_bavail.saturating_mul(status.f_frsize)
    })
}

/// No space is reserved on Windows.
#[cfg(windows)]
pub(super) fn get_available_bytes(_directory: &Path) -> io::Result<u64> {
    Ok(u64::MAX)
}

/// Creates an empty file that only its owner can read.
pub(super) fn create_private_file(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.write(true).create_new(true).open(path).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_ends_although_a_forked_child_has_its_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let lock = create_and_lock_files(directory.path(), &directory.path().join("file")).unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        drop(lock);
        File::open(&directory).unwrap().try_lock().unwrap();
    }
}
