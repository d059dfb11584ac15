//! What the preloaded library and the process that controls it must agree on.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

/// Environment variable with the canonical path of the directory to which disk faults apply.
pub(crate) const DATA_DIRECTORY_VARIABLE: &str = "VIREO_FAULTS_DATA_DIRECTORY";
/// Environment variable with the directory that holds the settings file and the undo logs.
pub(crate) const CONTROL_DIRECTORY_VARIABLE: &str = "VIREO_FAULTS_CONTROL_DIRECTORY";
/// Name of the memory-mapped file that holds one `AtomicI64` per [`Setting`].
pub(crate) const SETTINGS_FILE_NAME: &str = "settings";
pub(crate) const SETTING_COUNT: usize = 5;
/// The bits of `DiskFull` and `SyncFailure` that count the active faults. The library sets the
/// higher bits to the id of a process that gets the error. Both share an atomic, so that no error is
/// recorded after the controller has ended the fault.
pub(crate) const FAULT_COUNT_MASK: i64 = (1 << PROCESS_ID_SHIFT) - 1;
pub(crate) const PROCESS_ID_SHIFT: u32 = 32;

/// Index into the settings file. Overlapping faults add their values.
#[derive(Clone, Copy)]
pub(crate) enum Setting {
    ClockOffsetMs,
    SyncDelayUs,
    /// Writes fail with `ENOSPC` while the fault count is nonzero.
    DiskFull,
    /// `fsync` and `fdatasync` fail with `EIO` while the fault count is nonzero.
    SyncFailure,
    /// Each sync, rename and removal decrements a positive value. The one that finds 1 stores -1, and
    /// kills the process instead of taking effect.
    CrashCountdown,
}

/// Returns the path of the undo log of the file with `metadata`, which a rename does not change.
///
/// The log has one record per unsynced write: three little-endian `u64` (the previous file length,
/// the write offset, the count of overwritten bytes), followed by the overwritten bytes.
pub(crate) fn get_undo_log_path(control_directory: &Path, metadata: &Metadata) -> PathBuf {
    // The creation time distinguishes files that reuse an inode number.
    let creation_time =
        metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    control_directory.join(format!(
        "{}-{}.undo",
        metadata.ino(),
        creation_time.unwrap_or_default().as_nanos()
    ))
}
