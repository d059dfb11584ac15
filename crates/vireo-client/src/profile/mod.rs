//! The profile: one SQLite database that several processes may use at once.
//!
//! No process caches a ratchet between transactions. A ratchet step commits together with the
//! envelope or the history entry that it produced.

pub(crate) mod addressees;
pub(crate) mod attachments;
pub(crate) mod attributes;
pub(crate) mod contacts;
pub(crate) mod deliveries;
pub(crate) mod device_lists;
pub(crate) mod dropped_outcomes;
mod erasure;
#[cfg_attr(target_family = "wasm", path = "browser_files.rs")]
mod files;
#[cfg(test)]
mod format_3_tests;
#[cfg(test)]
mod format_4_tests;
#[cfg(test)]
mod format_5_tests;
#[cfg(test)]
mod format_6_tests;
pub(crate) mod former_homes;
pub(crate) mod groups;
pub(crate) mod history;
pub(crate) mod olm_sessions;
pub(crate) mod outbox;
pub(crate) mod parent_rows;
pub(crate) mod properties;
pub(crate) mod scan_cursor;
pub(crate) mod sent;
pub(crate) mod settings;
pub(crate) mod space;
pub(crate) mod sql;
pub(crate) mod stored_entry;
pub(crate) mod unsaved_erasure;
pub(crate) mod uploads;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures_util::future::BoxFuture;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, TransactionBehavior};
use tokio::sync::Mutex;

use self::properties::{Identity, Property};
use crate::platform::erased::{Erased, TypedFuture};
use crate::platform::task::spawn_blocking;
use crate::{Error, Result};

#[derive(Clone)]
pub(crate) struct Profile {
    pub directory: PathBuf,
    /// Separate, so that a read does not wait for an fsync.
    reader: Arc<Mutex<Connection>>,
    /// Closed after `reader`. Its descriptor has the shared file lock, which it must upgrade for the
    /// final checkpoint if locks belong to descriptions, as in the Python package.
    writer: Arc<Mutex<Connection>>,
    is_truncation_scheduled: Arc<AtomicBool>,
    /// If set, a write fails unless the profile still has the identity with this `device_seed`.
    pub expected_device_seed: Option<[u8; 32]>,
}

impl Profile {
    /// Opens the profile in `directory`, creating it only if `may_create`.
    pub async fn open(directory: &Path, may_create: bool) -> Result<Self> {
        let directory = directory.to_owned();
        run_blocking(move || {
            let [reader, writer] = open_database(&directory, may_create)?;
            Ok(Self {
                directory,
                writer,
                reader,
                is_truncation_scheduled: Arc::default(),
                expected_device_seed: None,
            })
        })
        .await
    }

    /// Runs `operation` in a transaction that is durable on return. An error rolls it back.
    pub fn write<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> TypedFuture<'_, T, Error> {
        TypedFuture::new(self.start_write(erase_output(operation)))
    }

    /// Runs `operation` on a snapshot.
    pub fn read<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> TypedFuture<'_, T, Error> {
        TypedFuture::new(run_transaction(
            &self.reader,
            TransactionBehavior::Deferred,
            erase_output(operation),
        ))
    }

    fn start_write(&self, operation: Operation) -> BoxFuture<'_, Result<Erased>> {
        let expected = self.expected_device_seed.map(|seed| (seed, self.directory.clone()));
        let operation = move |database: &Connection| {
            if let Some((seed, directory)) = expected
                && Identity::load(database)?.is_none_or(|stored| stored.device_seed != seed)
            {
                return Err(Error::AccountExists(directory));
            }
            operation(database)
        };
        run_transaction(&self.writer, TransactionBehavior::Immediate, Box::new(operation))
    }
}

type Operation = Box<dyn FnOnce(&Connection) -> Result<Erased> + Send>;

fn erase_output<T: Send + 'static>(
    operation: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
) -> Operation {
    Box::new(|database| Ok(Box::new(operation(database)?)))
}

/// Runs `operation` on the runtime's blocking pool.
pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(operation).await.map_err(|_| Error::Closed)?
}

fn run_transaction(
    connection: &Arc<Mutex<Connection>>,
    behavior: TransactionBehavior,
    operation: Operation,
) -> BoxFuture<'_, Result<Erased>> {
    Box::pin(async move {
        let mut connection = connection.clone().lock_owned().await;
        run_blocking(move || {
            let transaction = connection.transaction_with_behavior(behavior)?;
            let value = operation(&transaction)?;
            transaction.commit()?;
            Ok(value)
        })
        .await
    })
}

/// Returns the reader and the writer.
#[cfg(not(target_family = "wasm"))]
fn open_database(directory: &Path, may_create: bool) -> Result<[Arc<Mutex<Connection>>; 2]> {
    let path = directory.join(DATABASE_FILE_NAME);
    if !may_create && !path.exists() {
        return Err(Error::NoAccount(directory.to_owned()));
    }
    let _lock = files::create_and_lock_files(directory, &path)
        .map_err(|error| Error::Profile(format!("cannot open profile {directory:?}: {error}")))?;
    let writer = open_writer(&path)?;
    Ok([open_connection(&path)?, writer].map(|connection| Arc::new(Mutex::new(connection))))
}

/// Returns one connection as the reader and the writer. A missing profile is created empty.
#[cfg(target_family = "wasm")]
fn open_database(directory: &Path, _: bool) -> Result<[Arc<Mutex<Connection>>; 2]> {
    let path = directory.join(DATABASE_FILE_NAME);
    let connection = files::get_connection(&path, || open_writer(&path))?;
    Ok([connection.clone(), connection])
}

fn open_writer(path: &Path) -> Result<Connection> {
    let writer = open_connection(path)?;
    erasure::rebuild_vacuumed_copy(&writer, path)?;
    initialize_schema(&writer, path)?;
    erasure::enable_shrinking(&writer, path)?;
    erasure::finish_deferred_truncation(&writer)?;
    // The cache holds one batch of the outbox.
    writer.execute_batch("PRAGMA cache_size = -16384")?;
    Ok(writer)
}

fn open_connection(path: &Path) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    #[cfg(target_family = "wasm")]
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    connection.set_prepared_statement_cache_capacity(MAX_CACHED_STATEMENTS);
    // Otherwise SQLite compiles some cached statements again for each new parameter value.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    // A temporary file would hold plaintext outside the profile.
    connection.execute_batch("PRAGMA temp_store = MEMORY")?;
    // Without `fullfsync`, a commit on an Apple system stays in the drive's cache.
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON",
    )?;
    Ok(connection)
}

fn initialize_schema(connection: &Connection, path: &Path) -> Result<()> {
    let version: usize = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    match MIGRATIONS.get(version..) {
        // The copy that `VACUUM INTO` writes has a rollback journal, with which a reader blocks the writer.
        Some([]) => Ok(connection.execute_batch("PRAGMA journal_mode = WAL")?),
        Some(migrations) => Ok(connection.execute_batch(&format!(
            "PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL; BEGIN IMMEDIATE; {} \
             PRAGMA user_version = {FORMAT_VERSION}; COMMIT",
            migrations.concat()
        ))?),
        None => Err(Error::Profile(format!(
            "{path:?} has format version {version}, and this release reads version {FORMAT_VERSION}; upgrade Vireo"
        ))),
    }
}

/// The statements that raise a profile from each format version, starting with an empty file.
pub(crate) const MIGRATIONS: [&str; 7] = [
    include_str!("schema.sql"),
    "ALTER TABLE fallback_prekeys ADD COLUMN fetched_at INTEGER NOT NULL DEFAULT 0;",
    "ALTER TABLE device_lists ADD COLUMN revocations BLOB;",
    include_str!("format_4.sql"),
    concat!(include_str!("format_5_sent.sql"), include_str!("format_5_repair.sql")),
    concat!(include_str!("format_6.sql"), include_str!("format_6_pages.sql")),
    concat!(
        include_str!("format_7_attachments.sql"),
        include_str!("format_7_keys.sql"),
        include_str!("format_7_addresses.sql"),
        include_str!("format_7_conversations.sql"),
        include_str!("format_7_groups.sql")
    ),
];
const FORMAT_VERSION: usize = MIGRATIONS.len();
const DATABASE_FILE_NAME: &str = "profile.sqlite";
/// Maximum wait for another process's transaction.
const BUSY_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_CACHED_STATEMENTS: usize = 192;

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use vireo_protocol::MessageKey;

    use super::*;
    use crate::EntryKind;
    use crate::entry::START_CURSOR;
    use crate::peer::Recipient;
    use crate::profile::properties::Location;
    use crate::reader::EntryReader;

    /// Written by format version 1; every later release must open it. Its keys are for tests only.
    const VERSION_1: &[u8] = include_bytes!("../../tests/fixtures/profile-1/profile.sqlite");
    /// Written by format version 2, for an account with one active and one revoked device.
    const VERSION_2: &[u8] = include_bytes!("../../tests/fixtures/profile-2/profile.sqlite");

    fn copy_fixture(fixture: &[u8]) -> (tempfile::TempDir, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(DATABASE_FILE_NAME);
        std::fs::write(&path, fixture).unwrap();
        (directory, path)
    }

    #[tokio::test]
    async fn version_1_keeps_its_contacts_history_outbox_and_ratchets() {
        let (directory, _) = copy_fixture(VERSION_1);
        let profile = Profile::open(directory.path(), false).await.unwrap();
        let read = profile.read(|database| {
            let identity = Identity::load(database)?.unwrap();
            let (account, device) = (identity.account, identity.to_device().id);
            assert_eq!(contacts::load_contacts(database)?["self"], account);
            let federation = Location::load(database)?.unwrap().federation.id;
            let (_, envelope, _) = outbox::load_sealed_row(database, MessageKey::MIN)?.unwrap();
            let mut reader = EntryReader::new(database, Recipient { federation, account, device })?;
            let stored = history::load_entries(database, START_CURSOR)?.remove(0).kind;
            Ok([stored, reader.open_message(&envelope.0.message).ok().unwrap()])
        });
        for (kind, expected) in read.await.unwrap().iter().zip(["stored", "sealed"]) {
            assert!(
                matches!(kind, EntryKind::Message { content, .. } if content == expected),
                "{kind:?}"
            );
        }
    }

    #[tokio::test]
    async fn version_2_keeps_its_contacts_history_and_revocations() {
        let (directory, _) = copy_fixture(VERSION_2);
        let profile = Profile::open(directory.path(), false).await.unwrap();
        let write = profile.write(|database| {
            let account = Identity::load(database)?.unwrap().account;
            assert_eq!(contacts::load_contacts(database)?["self"], account);
            let stored = history::load_entries(database, START_CURSOR)?.pop().unwrap().kind;
            assert!(matches!(stored, EntryKind::Message { content, .. } if content == "stored"));

            let mut list = device_lists::load_own_device_list(database, account)?;
            list.record.version += 1;
            list.record.devices.iter_mut().for_each(|device| device.revoked = false);
            device_lists::store_device_list(database, &list)?;
            device_lists::remove_reinstated_devices(database, &mut list.record)
        });
        assert_eq!(write.await.unwrap().len(), 1);
    }

    #[tokio::test]
    async fn newer_format_is_refused_untouched() {
        let (directory, path) = copy_fixture(VERSION_1);
        Connection::open(&path).unwrap().execute_batch("PRAGMA user_version = 99").unwrap();
        let bytes = std::fs::read(&path).unwrap();
        let error = Profile::open(directory.path(), true).await.err().unwrap();
        assert!(error.to_string().contains("format version 99"), "{error}");
        assert!(std::fs::read(&path).unwrap() == bytes);
    }

    #[tokio::test]
    async fn upgrade_discards_the_plaintext_in_free_pages() {
        let (directory, path) = copy_fixture(VERSION_2);
        let database = Connection::open(&path).unwrap();
        let sql = "INSERT INTO outbox_queued (id, recipient, content) VALUES (99, '', ?)";
        database.execute(sql, ["plaintext".repeat(10_000)]).unwrap();
        database.execute("DELETE FROM outbox_queued WHERE id = 99", []).unwrap();
        drop(database);
        let has_plaintext =
            || std::fs::read(&path).unwrap().windows(9).any(|window| window == b"plaintext");
        assert!(has_plaintext());
        let _profile = Profile::open(directory.path(), false).await.unwrap();
        assert!(!has_plaintext());
    }

    #[tokio::test]
    async fn vacuumed_copy_gets_a_write_ahead_log() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        drop(Profile::open(original.path(), true).await.unwrap());
        let database = Connection::open(original.path().join(DATABASE_FILE_NAME)).unwrap();
        database.execute("VACUUM INTO ?", [copy.path().join(DATABASE_FILE_NAME).to_str()]).unwrap();
        let profile = Profile::open(copy.path(), false).await.unwrap();
        let mode = profile.read(|database| {
            Ok(database.pragma_query_value(None, "journal_mode", |row| row.get::<_, String>(0))?)
        });
        assert_eq!(mode.await.unwrap(), "wal");
    }

    #[tokio::test]
    async fn row_deleted_from_a_vacuumed_copy_leaves_its_files() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        drop(Profile::open(original.path(), true).await.unwrap());
        let database = Connection::open(original.path().join(DATABASE_FILE_NAME)).unwrap();
        for position in 0..40 {
            let entry = if position == 3 { "plaintext" } else { "other row" }.repeat(50);
            database.execute("INSERT INTO history VALUES (1, ?, ?)", (position, entry)).unwrap();
        }
        let path = copy.path().join(DATABASE_FILE_NAME);
        database.execute("VACUUM INTO ?", [path.to_str()]).unwrap();
        let profile = Profile::open(copy.path(), false).await.unwrap();
        let sql = "DELETE FROM history WHERE position = 3";
        assert_eq!(profile.erase(|database| Ok(database.execute(sql, [])?)).await.unwrap(), 1);
        assert!(!std::fs::read(path).unwrap().windows(9).any(|window| window == b"plaintext"));
    }

    #[tokio::test]
    async fn only_the_owner_can_read_the_files() {
        let directory = tempfile::tempdir().unwrap();
        let _profile = Profile::open(directory.path(), true).await.unwrap();
        let files = std::fs::read_dir(directory.path()).unwrap();
        let modes =
            files.map(|file| file.unwrap().metadata().unwrap().permissions().mode() & 0o777);
        assert_eq!(modes.collect::<Vec<_>>(), [0o600; 3]);
    }
}
