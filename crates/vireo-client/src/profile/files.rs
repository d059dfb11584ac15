//! Creating and locking a profile's files, on each operating system.

use std::fs::File;
use std::io;
use std::path::Path;

/// The lock serializes initialization: SQLite does not wait for a change of the journal mode.
#[cfg(unix)]
pub(super) fn create_and_lock_files(directory: &Path, database_path: &Path) -> io::Result<File> {
    use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};

    use rustix::fs::{FlockOperation, flock};

    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let lock = File::open(directory)?;
    // `File::lock` is unsupported on Android.
    rustix::io::retry_on_intr(|| flock(&lock, FlockOperation::LockExclusive))?;
    // Closing a descriptor of an existing database would release this process's SQLite locks.
    if !database_path.exists() {
        File::options().write(true).create_new(true).mode(0o600).open(database_path)?;
        lock.sync_all()?;
    }
    Ok(lock)
}

/// Windows cannot lock a directory. The files inherit the access rights of `directory`'s parent.
#[cfg(windows)]
pub(super) fn create_and_lock_files(directory: &Path, _database_path: &Path) -> io::Result<File> {
    std::fs::create_dir_all(directory)?;
    let path = directory.join("profile.lock");
    let lock = File::options().write(true).create(true).truncate(false).open(path)?;
    lock.lock()?;
    Ok(lock)
}
