//! What a node that can replace its store from elsewhere does about damage.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use vireo_state::Keyspace;

use super::manifest::{ENGINE_PREFIX, FILE_NAME};
use crate::commit_log::LOG_DIRECTORY_NAME;
use crate::engine::check_completion;
use crate::file_tree::contains_file;
use crate::files::{list_numbered_entries, sync_parent};
use crate::{Database, DirectoryLock, Log, StoreError, create_directory, move_tree, remove_tree};

impl Database {
    /// Returns whether a read or a compaction has found damage since the state was last replaced.
    pub fn has_found_damage(&self) -> bool {
        let engine = self.shared.get_engine();
        Keyspace::ALL.into_iter().any(|keyspace| engine.get_tree(keyspace).has_found_damage())
    }

    /// Returns whether an interrupted checkpoint has written rows of commits that are not applied
    /// again yet. Until they are, the rows are not those of any one commit.
    pub fn has_partial_checkpoint(&self) -> bool {
        let progress = self.shared.progress.lock();
        progress.applied.index < progress.manifest.max_written_index
    }

    /// Moves the store in `directory`, which cannot be opened, to its subdirectory `damaged`. The
    /// next [`Self::open`] creates an empty one. After a crash it finds damage again.
    ///
    /// If `damaged` has an earlier store, that stays, and this one replaces `damaged/latest`.
    pub fn move_damaged_files(directory: &Path) -> Result<(), StoreError> {
        let _lock = DirectoryLock::acquire(directory)?;
        let manifest = directory.join(FILE_NAME);
        // An unreadable manifest has nothing to keep.
        let content = fs::read(&manifest).ok().filter(|content| !content.is_empty());
        let destination = prepare_destination(directory, content.is_none())?;
        if let Some(content) = content {
            write_durably(&destination.join(FILE_NAME), &content)?;
        }
        // An empty manifest is damage, so no start opens a part of the store.
        write_durably(&manifest, &[])?;
        let log_files = Log::list_files(&directory.join(LOG_DIRECTORY_NAME))?;
        for path in log_files.into_iter().chain(list_generations(directory, 0)?) {
            let name = path.strip_prefix(directory).expect("the path is in the directory");
            match path.is_dir()
                && matches!(check_completion(&path), Err(StoreError::Damaged { .. }))
            {
                // No tool can read a damaged store that also lacks pages, and the next restore needs its space.
                true => remove_tree(&path)?,
                false => move_tree(&path, &destination.join(name))?,
            }
        }
        remove_tree(&manifest)
    }

    /// Removes what [`Self::move_damaged_files`] has kept.
    pub fn remove_damaged_files(&self) -> Result<(), StoreError> {
        remove_tree(&self.shared.directory.join(DAMAGED_DIRECTORY_NAME))
    }
}

/// Creates the directory for the damaged store in `directory`. `is_resumed` says that an interrupted
/// move may have started to fill it.
fn prepare_destination(directory: &Path, is_resumed: bool) -> Result<PathBuf, StoreError> {
    let mut destination = directory.join(DAMAGED_DIRECTORY_NAME);
    create_directory(&destination)?;
    let latest = destination.join(LATEST_DIRECTORY_NAME);
    let has_store = destination.join(LOG_DIRECTORY_NAME).exists()
        || !list_generations(&destination, 0)?.is_empty();
    if has_store && !is_resumed {
        remove_tree(&latest)?;
        create_directory(&latest)?;
    }
    if latest.exists() {
        destination = latest;
    }
    Ok(destination)
}

/// Returns whether `directory` has tables that a new store would remove as another generation's.
pub(super) fn has_later_generation(directory: &Path) -> Result<bool, StoreError> {
    let generations = list_generations(directory, 1)?;
    generations.iter().try_fold(false, |found, path| Ok(found || contains_file(path)?))
}

fn list_generations(directory: &Path, first_generation: u64) -> Result<Vec<PathBuf>, StoreError> {
    let generations = list_numbered_entries(directory, ENGINE_PREFIX)?.into_iter();
    let generations = generations.filter(|&generation| generation >= first_generation);
    Ok(generations
        .map(|generation| directory.join(format!("{ENGINE_PREFIX}{generation}")))
        .collect())
}

fn write_durably(path: &Path, content: &[u8]) -> Result<(), StoreError> {
    let result = fs::write(path, content).and_then(|()| File::open(path)?.sync_all());
    result.map_err(StoreError::from_io("write", path))?;
    sync_parent(path)
}

const DAMAGED_DIRECTORY_NAME: &str = "damaged";
const LATEST_DIRECTORY_NAME: &str = "latest";
