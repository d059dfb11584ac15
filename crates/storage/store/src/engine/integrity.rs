//! Checks of a tree's files that `lsm-tree` omits, or reports without their cause.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use lsm_tree::{AbstractTree, AnyTree};
use xxhash_rust::xxh3::xxh3_128;

use super::TableList;
use crate::StoreError;

/// The subdirectories of a tree that hold its tables and its blob files.
pub(super) const FILE_DIRECTORY_NAMES: [&str; 2] = ["tables", "blobs"];

/// Checks that the tree at `path` exists and that its list of tables is intact.
///
/// `lsm-tree` stores this checksum without verifying it, and deletes unlisted tables on open.
pub(super) fn read_table_list(path: &Path) -> Result<TableList, StoreError> {
    let (version, checksum) = read_list_pointer(path)?;
    let table_list = read_required_file(&path.join(format!("v{version}")))?;
    if !checksum.starts_with(&xxh3_128(&table_list).to_le_bytes()) {
        return Err(StoreError::from_damage(path, "checksum mismatch in the table list"));
    }
    let pointer = [&version.to_le_bytes()[..], &checksum].concat();
    Ok(TableList { version, pointer, content: table_list })
}

/// Returns the version of the table list that the next start would open, and its checksum.
pub(super) fn read_list_pointer(path: &Path) -> Result<(u64, Vec<u8>), StoreError> {
    match read_required_file(&path.join("current"))?.split_first_chunk() {
        Some((version, checksum)) => Ok((u64::from_le_bytes(*version), checksum.to_vec())),
        None => Err(StoreError::from_damage(path, "file `current` is truncated")),
    }
}

/// Fails if another program has left a file in the tree at `path`, which `lsm-tree` reports as damage.
pub(super) fn check_file_names(path: &Path) -> Result<(), StoreError> {
    let directories = FILE_DIRECTORY_NAMES.map(|name| path.join(name));
    for directory in directories.iter().filter(|directory| directory.exists()) {
        for entry in fs::read_dir(directory).map_err(StoreError::from_read(directory))? {
            let entry = entry.map_err(StoreError::from_read(directory))?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_skipped_by_engine = name == ".DS_Store" || name.starts_with("._");
            if !is_skipped_by_engine && name.parse::<u64>().is_err() {
                let error = io::Error::other("the file does not belong to the store; remove it");
                return Err(StoreError::from_io("open a store with", &entry.path())(error));
            }
        }
    }
    Ok(())
}

/// Checks each table's list of blob files. It has no checksum, and a compaction panics on an unknown
/// id. The decoder of `lsm-tree` is not used, because it allocates for any count.
pub(super) fn verify_blob_references(tree: &AnyTree) -> Result<(), StoreError> {
    let version = tree.current_version();
    let is_listed = |reference: &[u8]| {
        let id = reference.first_chunk().copied().map(u64::from_le_bytes);
        id.is_some_and(|id| version.blob_files.get(id).is_some())
    };
    for table in version.iter_tables() {
        let Some(handle) = &table.regions.linked_blob_files else { continue };
        let mut section = vec![0; handle.size() as usize];
        File::open(&*table.path)
            .and_then(|file| file.read_exact_at(&mut section, *handle.offset()))
            .map_err(StoreError::from_read(&table.path))?;
        let is_valid = section.split_first_chunk().is_some_and(|(count, references)| {
            references.len() == u32::from_le_bytes(*count) as usize * BLOB_REFERENCE_BYTES
                && references.chunks(BLOB_REFERENCE_BYTES).all(is_listed)
        });
        if !is_valid {
            return Err(StoreError::from_damage(&table.path, "it refers to a missing blob file"));
        }
    }
    Ok(())
}

fn read_required_file(path: &Path) -> Result<Vec<u8>, StoreError> {
    use ErrorKind::{IsADirectory, NotADirectory, NotFound};
    fs::read(path).map_err(|error| match error.kind() {
        NotFound | NotADirectory | IsADirectory => StoreError::from_damage(path, error),
        _ => StoreError::from_read(path)(error),
    })
}

/// The id of a blob file and three sizes.
const BLOB_REFERENCE_BYTES: usize = 32;
