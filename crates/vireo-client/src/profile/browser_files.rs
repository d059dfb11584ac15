//! A profile's files in a browser, which SQLite's file system creates and the worker's lock protects.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rusqlite::Connection;
use tokio::sync::Mutex;

use crate::Result;

/// Returns the only connection to `path`, which stays open. The file system has no shared memory, so
/// the write-ahead log needs an exclusive lock.
pub(super) fn get_connection(
    path: &Path,
    open_connection: impl FnOnce() -> Result<Connection>,
) -> Result<Arc<Mutex<Connection>>> {
    thread_local! {
        static CONNECTIONS: RefCell<BTreeMap<PathBuf, Arc<Mutex<Connection>>>> = RefCell::default();
    }
    CONNECTIONS.with_borrow_mut(|connections| {
        if !connections.contains_key(path) {
            connections.insert(path.to_owned(), Arc::new(Mutex::new(open_connection()?)));
        }
        Ok(connections[path].clone())
    })
}

/// A browser tells its quota only asynchronously. A write beyond it fails.
pub(super) fn get_available_bytes(_: &Path) -> io::Result<u64> {
    Ok(u64::MAX)
}

pub(super) fn create_private_file(_: &Path) -> io::Result<()> {
    Ok(())
}
