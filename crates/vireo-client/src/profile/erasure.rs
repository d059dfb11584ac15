//! Deletion that leaves no copy in the profile's files, and returns the space.

use std::path::Path;
use std::time::{Duration, Instant};

use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};
use vireo_reliability::Backoff;

use super::files::create_private_file;
use super::{BUSY_TIMEOUT, Profile, open_connection, run_blocking};
use crate::{Error, Result};

impl Profile {
    /// Like [`Self::write`]. On return, no file contains a row that this or an earlier transaction
    /// has deleted.
    pub async fn erase<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let write = self.write(|database| {
            let value = operation(database)?;
            // Each step of the statement frees one page.
            database.pragma_query(None, "incremental_vacuum", |_| Ok(()))?;
            Ok(value)
        });
        let value = write.await?;
        self.wait_for_empty_log().await?;
        Ok(value)
    }

    /// Holds no lock between attempts, so that a long read, such as a backup, blocks no write.
    async fn wait_for_empty_log(&self) -> Result<()> {
        let (started_at, mut failure_count) = (Instant::now(), 0);
        while started_at.elapsed() < BUSY_TIMEOUT {
            let reader = self.reader.clone().lock_owned().await;
            let writer = self.writer.clone().lock_owned().await;
            if run_blocking(move || truncate_log(&writer)).await? {
                return Ok(());
            }
            drop(reader);
            tokio::time::sleep(TRUNCATION_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
        Err(Error::Profile(format!(
            "cannot empty the write-ahead log: another process has used it for {BUSY_TIMEOUT:?}"
        )))
    }
}

/// Rebuilds a file that cannot shrink yet, which also discards the content of its free pages.
///
/// A plain `VACUUM` would write its copy, with plaintext and keys, to the system's temporary directory.
pub(super) fn enable_shrinking(connection: &Connection, path: &Path) -> Result<()> {
    let copy_path = path.with_extension("rebuild");
    // A process that was killed during a rebuild leaves its copy.
    let _ = std::fs::remove_file(&copy_path);
    if connection.pragma_query_value(None, "auto_vacuum", |row| row.get::<_, u8>(0))? != 0 {
        return Ok(());
    }
    let result = rebuild_database(connection, path, &copy_path);
    let _ = std::fs::remove_file(&copy_path);
    result.and_then(|()| truncate_log(connection)).map(drop)
}

/// Changes nothing if another process writes meanwhile. The next process to open the profile retries.
fn rebuild_database(connection: &Connection, path: &Path, copy_path: &Path) -> Result<()> {
    create_private_file(copy_path)
        .map_err(|error| Error::Profile(format!("cannot create {copy_path:?}: {error}")))?;
    let get_data_version =
        || connection.pragma_query_value(None, "data_version", |row| row.get::<_, i64>(0));
    connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
    let copied_version = get_data_version()?;
    connection
        .execute("VACUUM INTO CAST(? AS TEXT)", [copy_path.as_os_str().as_encoded_bytes()])?;
    let (copy, mut destination) = (Connection::open(copy_path)?, open_connection(path)?);
    let backup = Backup::new(&copy, &mut destination)?;
    // The first step takes the write lock, and the last one commits.
    if backup.step(1)? == StepResult::More && get_data_version()? == copied_version {
        backup.step(-1)?;
    }
    Ok(())
}

/// Empties the write-ahead log, which holds earlier versions of pages. Returns `false` if another
/// connection uses it.
fn truncate_log(connection: &Connection) -> Result<bool> {
    // A checkpoint that waits for a reader blocks the writers of all processes.
    connection.busy_timeout(Duration::ZERO)?;
    let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
    let is_busy = connection.query_row(sql, [], |row| row.get::<_, bool>(0));
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(!is_busy?)
}

const TRUNCATION_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(2), Duration::from_millis(50));
