//! Deletion that leaves no copy in the profile's files, and returns the space.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rusqlite::Connection;
use rusqlite::backup::{Backup, StepResult};
use serde::{Deserialize, Serialize};
use vireo_reliability::Backoff;

use super::files::create_private_file;
use super::properties::Property;
use super::{BUSY_TIMEOUT, FORMAT_VERSION, Profile, open_connection, run_blocking};
use crate::platform::task::spawn;
use crate::platform::time::{Instant, sleep};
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
            HasDeferredTruncation::set_flag(database)?;
            shrink_file(database).map(|()| value)
        });
        let value = write.await?;
        self.wait_for_empty_log().await.map(|()| value)
    }

    /// Like [`Self::write`]. If `has_erased` holds for the result, the deleted rows leave the files. That
    /// is deferred while another connection uses the log.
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
            // The deferred truncation repeats a failed attempt, and shrinks the file.
            let _ = self.try_truncation().await;
            if !self.is_truncation_scheduled.swap(true, Ordering::SeqCst) {
                spawn(self.clone().run_deferred_truncation());
            }
        }
        Ok(value)
    }

    async fn run_deferred_truncation(self) {
        sleep(TRUNCATION_INTERVAL).await;
        self.is_truncation_scheduled.store(false, Ordering::SeqCst);
        if let Err(error) = self.write(shrink_file).await.and(self.wait_for_empty_log().await) {
            tracing::warn!(%error, "cannot shrink the profile or empty its write-ahead log");
        }
    }

    async fn try_truncation(&self) -> Result<bool> {
        // In a browser, the reader is the writer.
        #[cfg(not(target_family = "wasm"))]
        let _reader = self.reader.clone().lock_owned().await;
        let writer = self.writer.clone().lock_owned().await;
        run_blocking(move || truncate_log(&writer)).await
    }

    /// Holds no lock between attempts, so that a long read, such as a backup, blocks no write.
    async fn wait_for_empty_log(&self) -> Result<()> {
        let (started_at, mut failure_count) = (Instant::now(), 0);
        while started_at.elapsed() < BUSY_TIMEOUT {
            if self.try_truncation().await? {
                return Ok(());
            }
            sleep(TRUNCATION_BACKOFF.compute_delay(failure_count)).await;
            failure_count += 1;
        }
        Err(Error::Profile(format!(
            "cannot empty the write-ahead log: another process has used it for {BUSY_TIMEOUT:?}"
        )))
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
    let auto_vacuum: u8 = connection.pragma_query_value(None, "auto_vacuum", |row| row.get(0))?;
    rebuild_if_needed(connection, path, auto_vacuum == 0)
}

/// Rebuilds a backup that `VACUUM INTO` has written, which has no write-ahead log yet. Without
/// `secure_delete`, that statement leaves copies of rows in unused parts of pages, where no deletion reaches them.
pub(super) fn rebuild_vacuumed_copy(connection: &Connection, path: &Path) -> Result<()> {
    let version: usize = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let is_copy = (1..=FORMAT_VERSION).contains(&version) && !has_write_ahead_log(connection)?;
    rebuild_if_needed(connection, path, is_copy)
}

fn has_write_ahead_log(connection: &Connection) -> Result<bool> {
    Ok(connection.pragma_query_value(None, "journal_mode", |row| row.get::<_, String>(0))? == "wal")
}

fn rebuild_if_needed(connection: &Connection, path: &Path, is_needed: bool) -> Result<()> {
    let copy_path = path.with_extension("rebuild");
    // A process that was killed during a rebuild leaves its copy.
    let _ = std::fs::remove_file(&copy_path);
    if !is_needed {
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
    let mut destination = open_connection(path)?;
    let has_log = has_write_ahead_log(connection)?;
    if !has_log {
        // Without the log, the backup's write lock would block the check of `data_version`. So
        // `destination` excludes other processes from here until it is closed. The mode is set second:
        // in it, `BEGIN` would keep its shared lock while it waits, and deadlock with a writer.
        destination.execute_batch("BEGIN EXCLUSIVE; PRAGMA locking_mode = EXCLUSIVE; COMMIT")?;
    }
    let source = if has_log { connection } else { &destination };
    let get_data_version = |database: &Connection| {
        database.pragma_query_value(None, "data_version", |row| row.get::<_, i64>(0))
    };
    source.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
    let copied_version = get_data_version(source)?;
    source.execute("VACUUM INTO CAST(? AS TEXT)", [copy_path.as_os_str().as_encoded_bytes()])?;
    let copy = Connection::open(copy_path)?;
    let backup = Backup::new(&copy, &mut destination)?;
    // The first step takes the write lock, and the last one commits.
    if backup.step(1)? == StepResult::More
        && (!has_log || get_data_version(connection)? == copied_version)
    {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::sql::Statements;

    const INSERT_SQL: &str = "INSERT INTO contacts VALUES ('plaintext', '')";

    fn delete_contacts(database: &Connection) -> Result<usize> {
        database.execute_cached("DELETE FROM contacts", [])
    }

    fn has_plaintext(directory: &Path) -> bool {
        let log = std::fs::read(directory.join("profile.sqlite-wal")).unwrap();
        log.windows(9).any(|window| window == b"plaintext")
    }

    #[tokio::test]
    async fn rebuild_of_a_vacuumed_copy_keeps_the_commits_of_another_connection() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = copy.path().join("profile.sqlite");
        drop(Profile::open(original.path(), true).await.unwrap());
        let database = Connection::open(original.path().join("profile.sqlite")).unwrap();
        database.execute("INSERT INTO history VALUES (1, 1, zeroblob(4000000))", []).unwrap();
        database.execute("VACUUM INTO ?", [path.to_str()]).unwrap();

        let connection = open_connection(&path).unwrap();
        let writer = open_connection(&path).unwrap();
        writer.execute_batch("PRAGMA synchronous = OFF").unwrap();
        let commit_count = std::thread::scope(|scope| {
            let rebuild = scope.spawn({
                let path = &path;
                move || rebuild_vacuumed_copy(&connection, path).unwrap()
            });
            let mut commit_count = 0;
            while !rebuild.is_finished() {
                writer.execute("INSERT INTO history VALUES (2, ?, '')", [commit_count]).unwrap();
                commit_count += 1;
                std::thread::sleep(Duration::from_millis(1));
            }
            commit_count
        });
        let row_count = writer.query_row("SELECT count(*) FROM history", [], |row| row.get(0));
        assert_eq!(row_count, Ok(commit_count + 1));
        assert_eq!(std::fs::read_dir(copy.path()).unwrap().count(), 1);
    }

    #[tokio::test]
    async fn every_deletion_empties_the_log_before_it_returns() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::open(directory.path(), true).await.unwrap();
        for deletion_index in 0..100 {
            profile.write(|database| database.execute_cached(INSERT_SQL, [])).await.unwrap();
            profile.erase(delete_contacts).await.unwrap();
            assert!(!has_plaintext(directory.path()), "after deletion {deletion_index}");
        }
    }

    #[tokio::test]
    async fn erasure_is_not_deferred_without_a_reader() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::open(directory.path(), true).await.unwrap();
        profile.write(|database| database.execute_cached(INSERT_SQL, [])).await.unwrap();
        profile.write_with_deferred_erasure(delete_contacts, |_| true).await.unwrap();
        assert!(!has_plaintext(directory.path()));
    }

    #[test]
    fn deferred_truncation_follows_in_the_same_process_or_in_the_next() {
        let directory = tempfile::tempdir().unwrap();
        let erase_during_read = async || {
            let profile = Profile::open(directory.path(), true).await.unwrap();
            profile.write(|database| database.execute_cached(INSERT_SQL, [])).await.unwrap();
            let reader = Connection::open(directory.path().join("profile.sqlite")).unwrap();
            reader.execute_batch("BEGIN").unwrap();
            reader.query_row("SELECT 1 FROM contacts", [], |_| Ok(())).unwrap();
            profile.write_with_deferred_erasure(delete_contacts, |_| true).await.unwrap();
            assert!(has_plaintext(directory.path()));
            profile
        };
        let create_runtime = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_time().start_paused(true).build().unwrap()
        };
        // The end of the runtime drops the deferred task, as an exit does.
        let _profile = create_runtime().block_on(erase_during_read());
        assert!(has_plaintext(directory.path()));
        create_runtime().block_on(async {
            Profile::open(directory.path(), false).await.unwrap();
            assert!(!has_plaintext(directory.path()));
            erase_during_read().await;
            tokio::time::sleep(2 * TRUNCATION_INTERVAL).await;
            assert!(!has_plaintext(directory.path()));
        });
    }
}
