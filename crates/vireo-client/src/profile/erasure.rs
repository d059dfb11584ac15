//! Deletion that leaves no copy in the profile's files, and returns the space.

use std::time::{Duration, Instant};

use rusqlite::Connection;

use super::{BUSY_TIMEOUT, Profile, run_blocking};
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
        let connection = self.writer.clone().lock_owned().await;
        run_blocking(move || truncate_log(&connection)).await?;
        Ok(value)
    }
}

/// Rebuilds a file that cannot shrink yet, which also discards the content of its free pages.
pub(super) fn enable_shrinking(connection: &Connection) -> Result<()> {
    if connection.pragma_query_value(None, "auto_vacuum", |row| row.get::<_, u8>(0))? == 0 {
        connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")?;
        truncate_log(connection)?;
    }
    Ok(())
}

/// Empties the write-ahead log, which holds earlier versions of pages.
fn truncate_log(connection: &Connection) -> Result<()> {
    let started_at = Instant::now();
    // SQLite waits for readers and writers, but not for another process's checkpoint.
    while connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))? {
        if started_at.elapsed() >= BUSY_TIMEOUT {
            return Err(Error::Profile(format!(
                "cannot empty the write-ahead log: another process has used it for {BUSY_TIMEOUT:?}"
            )));
        }
        std::thread::sleep(CHECKPOINT_RETRY_DELAY);
    }
    Ok(())
}

const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(5);
