//! Durable file system operations.

use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::StoreError;

/// Replaces the file at `path` with `value` and a checksum, atomically and durably.
pub fn write_checked_file<T: Serialize>(path: &Path, value: &T) -> Result<(), StoreError> {
    let mut content = postcard::to_stdvec(value).expect("stored types have a postcard encoding");
    content.extend(xxh3_64(&content).to_le_bytes());
    let temporary_path = path.with_extension("tmp");
    let mut file =
        File::create(&temporary_path).map_err(StoreError::from_io("create", &temporary_path))?;
    file.write_all(&content).map_err(StoreError::from_io("write", &temporary_path))?;
    file.sync_all().map_err(StoreError::from_io("fsync", &temporary_path))?;
    rename_durably(&temporary_path, path)
}

/// Reads a file written by [`write_checked_file`]. Returns `None` if it does not exist.
pub fn read_checked_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, StoreError> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.map_err(StoreError::from_read(path))?,
    };
    match content.split_last_chunk() {
        Some((body, checksum)) if xxh3_64(body).to_le_bytes() == *checksum => {
            postcard::from_bytes(body).map(Some).map_err(|e| StoreError::from_damage(path, e))
        }
        _ => Err(StoreError::from_damage(path, "checksum mismatch")),
    }
}

pub(crate) fn rename_durably(source: &Path, destination: &Path) -> Result<(), StoreError> {
    fs::rename(source, destination).map_err(StoreError::from_io("rename", source))?;
    sync_parent(destination)
}

/// Durably removes the file or directory at `path`, if it exists.
pub fn remove_durably(path: &Path) -> Result<(), StoreError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Ok(()) => sync_parent(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(StoreError::from_io("remove", path)(error)),
    }
}

/// Durably creates `path` and its missing ancestors, accessible to the current user only.
pub fn create_directory(path: &Path) -> Result<(), StoreError> {
    if path.is_dir() {
        return Ok(());
    }
    if let Some(parent) = get_parent(path) {
        create_directory(parent)?;
    }
    // `recursive` tolerates an ancestor that another process has just created.
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(StoreError::from_io("create", path))?;
    sync_parent(path)
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> Result<(), StoreError> {
    let parent = get_parent(path).unwrap_or(Path::new("."));
    let result = File::open(parent).and_then(|directory| directory.sync_all());
    result.map_err(StoreError::from_io("fsync", parent))
}

/// Returns, in ascending order, each `N` for which `directory` has an entry `{prefix}N`.
pub fn list_numbered_entries(directory: &Path, prefix: &str) -> Result<Vec<u64>, StoreError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).map_err(StoreError::from_io("list", directory))? {
        let name = entry.map_err(StoreError::from_io("list", directory))?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(prefix));
        numbers.extend(digits.and_then(|digits| digits.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Returns the free space of the file system that holds `path`.
pub fn get_available_bytes(path: &Path) -> Result<u64, StoreError> {
    let status = rustix::fs::statvfs(path).map_err(std::io::Error::from);
    let status = status.map_err(StoreError::from_io("query the free space of", path))?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}

fn get_parent(path: &Path) -> Option<&Path> {
    path.parent().filter(|parent| !parent.as_os_str().is_empty())
}
