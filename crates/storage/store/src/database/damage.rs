//! What a node that can replace its store from elsewhere does about damage.

use std::path::Path;

use vireo_state::Keyspace;

use super::manifest::{ENGINE_PREFIX, FILE_NAME};
use crate::commit_log::LOG_DIRECTORY_NAME;
use crate::files::{list_numbered_entries, rename_durably, sync_parent};
use crate::{Database, DirectoryLock, StoreError, create_directory, remove_durably};

impl Database {
    /// Returns whether a read or a compaction has found damage since the state was last replaced.
    pub fn has_found_damage(&self) -> bool {
        let engine = self.shared.get_engine();
        Keyspace::ALL.into_iter().any(|keyspace| engine.get_tree(keyspace).has_found_damage())
    }

    /// Moves the store in `directory`, which cannot be opened, to its subdirectory `damaged`. The
    /// next [`Self::open`] creates an empty one. After a crash it finds an older store or damage.
    pub fn move_damaged_files(directory: &Path) -> Result<(), StoreError> {
        let _lock = DirectoryLock::acquire(directory)?;
        let destination = directory.join(DAMAGED_DIRECTORY_NAME);
        create_directory(&destination)?;
        let mut names = vec![LOG_DIRECTORY_NAME.to_owned()];
        let generations = list_numbered_entries(directory, ENGINE_PREFIX)?;
        names.extend(generations.iter().map(|generation| format!("{ENGINE_PREFIX}{generation}")));
        names.push(FILE_NAME.to_owned());
        for name in names.iter().filter(|name| directory.join(name).exists()) {
            remove_durably(&destination.join(name))?;
            rename_durably(&directory.join(name), &destination.join(name))?;
        }
        sync_parent(&destination)
    }

    /// Removes what [`Self::move_damaged_files`] has kept.
    pub fn remove_damaged_files(&self) -> Result<(), StoreError> {
        remove_durably(&self.shared.directory.join(DAMAGED_DIRECTORY_NAME))
    }
}

const DAMAGED_DIRECTORY_NAME: &str = "damaged";
