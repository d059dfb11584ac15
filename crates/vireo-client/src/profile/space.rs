//! Keeps enough of the disk free for a deletion, which first writes each deleted page to the log.

use super::erasure::truncate_log;
use super::files::get_available_bytes;
use super::{DATABASE_FILE_NAME, Profile, run_blocking};
use crate::{Error, Result};

impl Profile {
    /// Returns the size of the database, which bounds what a deletion writes.
    pub async fn get_database_bytes(&self) -> Result<u64> {
        let sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
        self.read(|database| Ok(database.prepare_cached(sql)?.query_row([], |row| row.get(0))?))
            .await
    }

    /// Returns how many bytes of rows one transaction can add or delete. If that is below
    /// `expected_bytes`, it first empties the write-ahead log.
    pub async fn measure_capacity(&self, expected_bytes: u64) -> Result<u64> {
        let (directory, writer) = (self.directory.clone(), self.writer.clone().lock_owned().await);
        let measure = move || {
            let log_path = directory.join(format!("{DATABASE_FILE_NAME}-wal"));
            let log_bytes = log_path.metadata().map_or(0, |metadata| metadata.len());
            let available_bytes = get_available_bytes(&directory).map_err(|error| {
                Error::Profile(format!("cannot get the free space of {directory:?}: {error}"))
            })?;
            Ok(available_bytes.saturating_sub(log_bytes) / WRITE_AMPLIFICATION)
        };
        run_blocking(move || match measure()? {
            capacity if capacity >= expected_bytes => Ok(capacity),
            _ => truncate_log(&writer).and_then(|_| measure()),
        })
        .await
    }
}

/// The capacity that the inbox leaves unused: 1.5 MiB of the disk.
pub(crate) const RESERVED_CAPACITY: u64 = 512 * 1024;
/// What a message occupies besides its content.
pub(super) const ROW_BYTES: u64 = 1024;
/// A page is in the log and in the database, or is overwritten and replaced by a moved one.
const WRITE_AMPLIFICATION: u64 = 3;
