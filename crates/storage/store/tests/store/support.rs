//! Helpers shared by the tests.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tempfile::TempDir;
use vireo_state::{Keyspace, ReadError, ScanLimit, State};
use vireo_storage::{Database, Store, StoreConfig, Urgency};

/// A write buffer of 256 KiB, so that checkpoints and compactions are frequent.
pub const CONFIG: StoreConfig = StoreConfig { memory_mib: Some(1) };
pub const NO_LIMIT: ScanLimit = ScanLimit::from_row_count(usize::MAX);

pub type Rows = BTreeMap<(Keyspace, Bytes), Bytes>;

pub fn create_store() -> (TempDir, Store) {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    (directory, store)
}

pub fn put_row(store: &Store, keyspace: Keyspace, key: &[u8], value: &[u8]) {
    let mut writer = store.commit_queue().create_writer();
    writer.put(keyspace, key, Bytes::copy_from_slice(value));
    writer.commit(Urgency::Immediate).wait().unwrap();
}

pub fn read_all_rows(database: &Database) -> Result<Rows, ReadError> {
    let mut rows = Rows::new();
    for keyspace in Keyspace::ALL {
        let scanned = database.reader().scan(keyspace, b"", &[0xff; 64], NO_LIMIT)?;
        rows.extend(scanned.into_iter().map(|(key, value)| ((keyspace, key), value)));
    }
    Ok(rows)
}

/// Returns the content of each file below `directory`, by relative path; `None` for a directory.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = walkdir::WalkDir::new(directory).into_iter().map(|e| e.unwrap().into_path());
    paths
        .map(|path| {
            let content = path.is_file().then(|| fs::read(&path).unwrap());
            (path.strip_prefix(directory).unwrap().to_owned(), content)
        })
        .collect()
}

pub fn write_files(files: &BTreeMap<PathBuf, Option<Vec<u8>>>) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (path, content) in files {
        match content {
            Some(content) => fs::write(directory.path().join(path), content).unwrap(),
            None => fs::create_dir_all(directory.path().join(path)).unwrap(),
        }
    }
    directory
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
