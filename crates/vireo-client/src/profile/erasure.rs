//! Deletion that leaves no copy in the profile's files, and returns the space.

use std::path::Path;
use std::time::{Duration, Instant};

use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};
use serde::{Deserialize, Serialize};
use vireo_reliability::Backoff;

use super::files::create_private_file;
use super::properties::Property;
use super::{BUSY_TIMEOUT, Profile, open_connection, run_blocking};
use crate::{Error, Result};

impl Profile {
    /// Like [`Self::write`]. On return, no file contains a row that this or an earlier transaction
    /// has deleted. Above the rate that [`TruncationSchedule`] allows, that follows within
    /// `TRUNCATION_INTERVAL`, or when the profile is next opened.
    pub async fn erase<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let is_immediate = self.truncations.lock().take_token(Instant::now());
        let write = self.write(move |database| {
            let value = operation(database)?;
            if is_immediate {
                shrink_file(database)?;
            } else {
                HasDeferredTruncation::set_flag(database)?;
            }
            Ok(value)
        });
        let value = write.await?;
        if is_immediate {
            self.wait_for_empty_log().await?;
        } else {
            self.schedule_truncation();
        }
        Ok(value)
    }

    /// Runs one part of a deletion for which the disk has no space as a whole, and returns its space.
    pub async fn erase_part<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let write = self.write(|database| {
            let value = operation(database)?;
            shrink_file(database).map(|()| value)
        });
        let value = write.await?;
        self.wait_for_empty_log().await.map(|()| value)
    }

    /// Like [`Self::write`]. If `has_erased` holds for the result, the deleted rows leave the files
    /// within `TRUNCATION_INTERVAL`, or when the profile is next opened.
    pub async fn write_with_deferred_erasure<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
        has_erased: fn(&T) -> bool,
    ) -> Result<T> {
        let write = self.write(move |database| {
            let value = operation(database)?;
            if has_erased(&value) {
                HasDeferredTruncation::set_flag(database)?;
            }
            Ok(value)
        });
        let value = write.await?;
        if has_erased(&value) {
            self.schedule_truncation();
        }
        Ok(value)
    }

    fn schedule_truncation(&self) {
        if !std::mem::replace(&mut self.truncations.lock().is_scheduled, true) {
            tokio::spawn(self.clone().run_deferred_truncation());
        }
    }

    async fn run_deferred_truncation(self) {
        tokio::time::sleep(TRUNCATION_INTERVAL).await;
        self.truncations.lock().start_deferred_truncation(Instant::now());
        if let Err(error) = self.write(shrink_file).await.and(self.wait_for_empty_log().await) {
            tracing::warn!(%error, "cannot shrink the profile or empty its write-ahead log");
        }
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

/// A token bucket. A truncation costs three fsyncs, and the next commits are slower because they
/// extend the file. A program that deletes each entry after reading it must share that cost.
pub(super) struct TruncationSchedule {
    /// When the bucket is full again.
    full_at: Instant,
    is_scheduled: bool,
}

impl TruncationSchedule {
    pub fn new() -> Self {
        Self { full_at: Instant::now(), is_scheduled: false }
    }

    fn start_deferred_truncation(&mut self, now: Instant) {
        self.is_scheduled = false;
        self.take_token(now);
    }

    /// The next token is reserved for a scheduled truncation.
    fn take_token(&mut self, now: Instant) -> bool {
        let full_at = self.full_at.max(now) + TRUNCATION_INTERVAL;
        let has_token =
            !self.is_scheduled && full_at <= now + TRUNCATION_INTERVAL * MAX_TRUNCATION_BURST;
        if has_token {
            self.full_at = full_at;
        }
        has_token
    }
}

/// Whether a process may have exited before its last truncation.
#[derive(Serialize, Deserialize)]
struct HasDeferredTruncation(bool);

impl HasDeferredTruncation {
    fn set_flag(database: &Connection) -> Result<()> {
        if Self::is_set(database)? { Ok(()) } else { Self(true).store(database) }
    }

    fn is_set(database: &Connection) -> Result<bool> {
        Ok(Self::load(database)?.is_some_and(|stored| stored.0))
    }
}

impl Property for HasDeferredTruncation {
    const NAME: &'static str = "has_deferred_truncation";
}

pub(super) fn finish_deferred_truncation(connection: &Connection) -> Result<()> {
    if HasDeferredTruncation::is_set(connection)? && truncate_log(connection)? {
        HasDeferredTruncation(false).store(connection)?;
    }
    Ok(())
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

fn shrink_file(database: &Connection) -> Result<()> {
    // Each step of the statement frees one page.
    Ok(database.pragma_query(None, "incremental_vacuum", |_| Ok(()))?)
}

/// Empties the write-ahead log, which holds earlier versions of pages. Returns `false` if another
/// connection uses it.
pub(super) fn truncate_log(connection: &Connection) -> Result<bool> {
    // A checkpoint that waits for a reader blocks the writers of all processes.
    connection.busy_timeout(Duration::ZERO)?;
    let sql = "PRAGMA wal_checkpoint(TRUNCATE)";
    let is_busy = connection.query_row(sql, [], |row| row.get::<_, bool>(0));
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(!is_busy?)
}

const TRUNCATION_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(2), Duration::from_millis(50));
const TRUNCATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRUNCATION_BURST: u32 = 64;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::sql::Statements;

    #[test]
    fn tokens_allow_a_burst_and_then_one_truncation_in_each_interval() {
        let (mut schedule, now) = (TruncationSchedule::new(), Instant::now());
        for (interval_count, expected) in
            [(0, MAX_TRUNCATION_BURST), (1, 1), (1000, MAX_TRUNCATION_BURST)]
        {
            let now = now + TRUNCATION_INTERVAL * interval_count;
            assert_eq!((0..1000).filter(|_| schedule.take_token(now)).count(), expected as usize);
        }
    }

    #[test]
    fn deferred_truncation_follows_in_the_same_process_or_in_the_next() {
        let directory = tempfile::tempdir().unwrap();
        let has_plaintext = || {
            let log = std::fs::read(directory.path().join("profile.sqlite-wal")).unwrap();
            log.windows(9).any(|window| window == b"plaintext")
        };
        let erase_without_token = async || {
            let profile = Profile::open(directory.path(), true).await.unwrap();
            profile.truncations.lock().full_at += Duration::from_hours(1);
            let sql = "INSERT INTO contacts VALUES ('plaintext', '')";
            profile.write(|database| database.execute_cached(sql, [])).await.unwrap();
            let sql = "DELETE FROM contacts";
            profile.erase(|database| database.execute_cached(sql, [])).await.unwrap();
            assert!(has_plaintext());
            profile
        };
        let create_runtime = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_time().start_paused(true).build().unwrap()
        };
        // The end of the runtime drops the deferred task, as an exit does.
        let _profile = create_runtime().block_on(erase_without_token());
        assert!(has_plaintext());
        create_runtime().block_on(async {
            Profile::open(directory.path(), false).await.unwrap();
            assert!(!has_plaintext());
            erase_without_token().await;
            tokio::time::sleep(2 * TRUNCATION_INTERVAL).await;
            assert!(!has_plaintext());
        });
    }
}
