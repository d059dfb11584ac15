//! Changes to the data directory of a stopped node.
//!
//! It, and any directory in it, may be a mount point or a symbolic link to another volume, so no
//! directory is renamed and no file leaves its volume.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vireo_relay::{EXPORT_DIRECTORY_NAME, RelayConfig};
use vireo_storage::{DirectoryLock, StoreError, create_directory, list_numbered_entries};

use crate::error::CodedError;
use crate::node_files::LOST_AND_FOUND;

/// Takes the lock that a running node holds.
pub(super) fn lock_data_directory(path: &Path) -> Result<DirectoryLock> {
    create_directory(path)?;
    match DirectoryLock::acquire(path) {
        Err(StoreError::Locked(_)) => {
            let detail = format!("a running relay uses {}; stop it first", path.display());
            Err(CodedError::new("relay_running", detail).into())
        }
        result => Ok(result?),
    }
}

/// A new subdirectory `replaced-N` on each volume of a data directory, which a node ignores.
pub(super) struct ReplacedFiles {
    data_directory: PathBuf,
    name: String,
    excluded_paths: Vec<PathBuf>,
}

impl ReplacedFiles {
    /// Fails if the data directory is not writable. Moves nothing yet.
    pub fn create(config: &RelayConfig, config_path: &Path) -> Result<Self> {
        let data_directory = config.data_directory.clone();
        let last_number = list_numbered_entries(&data_directory, REPLACED_PREFIX)?.pop();
        let name = format!("{REPLACED_PREFIX}{}", last_number.unwrap_or(0) + 1);
        let mut files = Self { data_directory, name, excluded_paths: Vec::new() };
        create_directory(&files.get_path())?;
        for path in [config_path, &config.key_file, &config.federation_file] {
            files.exclude_path(path);
        }
        Ok(files)
    }

    pub fn get_path(&self) -> PathBuf {
        self.data_directory.join(&self.name)
    }

    /// Leaves `path`, if it exists, where it is.
    pub fn exclude_path(&mut self, path: &Path) {
        self.excluded_paths.extend(path.canonicalize());
    }

    /// Durably moves the node's files into the subdirectory.
    pub fn move_files(&self) -> Result<()> {
        self.move_entries(&self.data_directory, self.get_path())
    }

    fn move_entries(&self, directory: &Path, mut destination: PathBuf) -> Result<()> {
        for entry in list_entries(directory)? {
            let (path, name) = (entry.path(), entry.file_name());
            if name == LOST_AND_FOUND
                || name.as_encoded_bytes().starts_with(REPLACED_PREFIX.as_bytes())
                || path.canonicalize().is_ok_and(|path| self.excluded_paths.contains(&path))
            {
                continue;
            }
            // An operator's backup, which must not be deleted with the replaced files.
            if path.join("manifest").is_file()
                && name != "damaged"
                && directory != self.data_directory.join(EXPORT_DIRECTORY_NAME)
            {
                continue;
            } else if path.is_dir() {
                let is_volume = path.metadata()?.dev() != directory.metadata()?.dev();
                let target = if is_volume { path.join(&self.name) } else { destination.join(name) };
                self.move_entries(&path, target)?;
                // Fails for a mount point, a symbolic link and a directory with remaining entries.
                let _ = fs::remove_dir(&path);
                continue;
            }
            create_directory(&destination)?;
            let mut result = fs::rename(&path, destination.join(&name));
            // A bind mount can have the device number of its parent.
            if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::CrossesDevices) {
                destination = directory.join(&self.name);
                create_directory(&destination)?;
                result = fs::rename(&path, destination.join(&name));
            }
            result.with_context(|| format!("cannot move {}", path.display()))?;
        }
        if destination.exists() {
            sync_path(&destination)?;
        }
        sync_path(directory)
    }
}

/// Durably copies the entries of `source` into `destination`, each file after all subdirectories.
pub(super) fn copy_entries(source: &Path, destination: &Path) -> Result<()> {
    create_directory(destination)?;
    let mut entries = list_entries(source)?;
    entries.retain(|entry| entry.file_name() != LOST_AND_FOUND);
    entries.sort_by_cached_key(|entry| !entry.path().is_dir());
    for entry in entries {
        let (path, target) = (entry.path(), destination.join(entry.file_name()));
        if path.is_dir() {
            copy_entries(&path, &target)?;
        } else {
            fs::copy(&path, &target).with_context(|| {
                format!("cannot copy {} to {}", path.display(), target.display())
            })?;
            sync_path(&target)?;
        }
    }
    sync_path(destination)
}

pub(super) fn sync_path(path: &Path) -> Result<()> {
    let result = File::open(path).and_then(|file| file.sync_all());
    result.with_context(|| format!("cannot sync {}", path.display()))
}

fn list_entries(directory: &Path) -> Result<Vec<fs::DirEntry>> {
    let entries = directory.read_dir().and_then(Iterator::collect);
    entries.with_context(|| format!("cannot list {}", directory.display()))
}

const REPLACED_PREFIX: &str = "replaced-";

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn moving_files_keeps_links_to_volumes_and_excluded_paths() {
        let root = tempfile::tempdir().unwrap();
        let volume =
            tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let data_directory = root.path().join("data");
        fs::create_dir(root.path().join("target")).unwrap();
        symlink("target", &data_directory).unwrap();
        symlink(volume.path(), data_directory.join("mirror")).unwrap();
        let moved_names =
            ["manifest", "tables-0/records/current", "mirror/journal/1", "exports/1/manifest"];
        let kept_names = ["relay.key", "lost+found/1", "replaced-1/manifest", "backups/1/manifest"];
        for name in moved_names.into_iter().chain(kept_names) {
            let path = data_directory.join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, name).unwrap();
        }
        let mut files = ReplacedFiles {
            data_directory: data_directory.clone(),
            name: "replaced-2".to_owned(),
            excluded_paths: Vec::new(),
        };
        files.exclude_path(&root.path().join("target/relay.key"));
        files.move_files().unwrap();

        let read_file = |name: &str| fs::read_to_string(data_directory.join(name)).ok();
        assert_eq!(kept_names.map(read_file), kept_names.map(|name| Some(name.to_owned())));
        assert_eq!(moved_names.map(read_file), [None, None, None, None]);
        assert!(data_directory.is_symlink() && data_directory.join("mirror").is_symlink());
        assert!(!data_directory.join("tables-0").exists());
        let [first_device, second_device] =
            [&root, &volume].map(|directory| directory.path().metadata().unwrap().dev());
        let mut new_names = moved_names.map(|name| format!("replaced-2/{name}"));
        if first_device != second_device {
            new_names[2] = "mirror/replaced-2/journal/1".to_owned();
        }
        assert_eq!(new_names.map(|name| read_file(&name).unwrap()), moved_names);
    }
}
