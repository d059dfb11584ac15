//! Removes and moves directory trees file by file, because an operator may have made any directory
//! a mount point or a symbolic link. Neither operation is atomic, and both can be repeated.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::files::sync_parent;
use crate::{StoreError, create_directory};

/// Durably removes the file or directory at `path`, if it exists. A mount point, or a symbolic link
/// to a directory, is emptied and stays.
pub fn remove_tree(path: &Path) -> Result<(), StoreError> {
    consume_tree(path, &mut remove_file)
}

/// Durably moves the file or directory at `source`, if it exists, to `destination`, which may be on
/// another file system. It leaves the same directories as [`remove_tree`].
pub fn move_tree(source: &Path, destination: &Path) -> Result<(), StoreError> {
    consume_tree(source, &mut |path| {
        let relative_path = path.strip_prefix(source).expect("the file is in the tree");
        move_file(path, &PathBuf::from_iter(destination.iter().chain(relative_path)))
    })
}

/// Returns whether `path` is a file, or a directory with a file at any depth.
pub(crate) fn contains_file(path: &Path) -> Result<bool, StoreError> {
    if !path.is_dir() {
        return Ok(path.exists());
    }
    list_entries(path)?.iter().try_fold(false, |found, entry| Ok(found || contains_file(entry)?))
}

type FileConsumer<'a> = dyn FnMut(&Path) -> Result<(), StoreError> + 'a;

fn consume_tree(path: &Path, consume_file: &mut FileConsumer) -> Result<(), StoreError> {
    if !path.exists() {
        return Ok(());
    }
    consume_entry(path, consume_file)?;
    sync_parent(path)
}

fn consume_entry(path: &Path, consume_file: &mut FileConsumer) -> Result<(), StoreError> {
    if !path.is_dir() {
        return consume_file(path);
    }
    let entries = list_entries(path)?;
    entries.iter().try_for_each(|entry| consume_entry(entry, consume_file))?;
    match fs::remove_dir(path) {
        Err(error) if RETAINED_DIRECTORY_ERRORS.contains(&error.kind()) => {
            entries.first().map_or(Ok(()), |entry| sync_parent(entry))
        }
        result => result.map_err(StoreError::from_io("remove", path)),
    }
}

/// Omits `lost+found`, which belongs to the file system.
fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.map_err(StoreError::from_io("list", directory))?.into_iter();
    Ok(entries.map(|entry| entry.path()).filter(|path| !path.ends_with("lost+found")).collect())
}

fn move_file(source: &Path, destination: &Path) -> Result<(), StoreError> {
    destination.parent().map_or(Ok(()), create_directory)?;
    match fs::rename(source, destination) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            let result =
                fs::copy(source, destination).and_then(|_| File::open(destination)?.sync_all());
            result.map_err(StoreError::from_io("copy", source))?;
            sync_parent(destination)?;
            remove_file(source)
        }
        result => {
            result.map_err(StoreError::from_io("rename", source))?;
            sync_parent(destination)
        }
    }
}

fn remove_file(path: &Path) -> Result<(), StoreError> {
    fs::remove_file(path).map_err(StoreError::from_io("remove", path))
}

/// The errors of `rmdir` for a mount point, a symbolic link, and a directory that contains either.
const RETAINED_DIRECTORY_ERRORS: [ErrorKind; 3] =
    [ErrorKind::ResourceBusy, ErrorKind::NotADirectory, ErrorKind::DirectoryNotEmpty];
