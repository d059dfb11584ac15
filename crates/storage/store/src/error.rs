//! Errors of the store and of single commits.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// The store cannot be opened or cannot continue. The operator has to act.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A system call failed.
    #[error("cannot {operation} {}: {detail}", path.display())]
    Io {
        /// The attempted operation, as a verb.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The class of the operating system's error.
        kind: io::ErrorKind,
        /// The operating system's message.
        detail: String,
    },
    /// Stored data is missing, is unreadable or failed its checksum.
    #[error("stored data in {} is damaged: {detail}", path.display())]
    Damaged {
        /// The file or directory.
        path: PathBuf,
        /// The failed check.
        detail: String,
    },
    /// Another process has the data directory open.
    #[error("data directory {} is locked by another process", .0.display())]
    Locked(PathBuf),
    /// A later release wrote the store.
    #[error(
        "data directory {} has format version {found}, but this release supports at most \
         {supported}: run a newer release; the directory was not modified",
        path.display()
    )]
    NewerFormat {
        /// The data directory.
        path: PathBuf,
        /// The store's format version.
        found: u32,
        /// This release's format version.
        supported: u32,
    },
    /// A snapshot stream is truncated, damaged or from a later release.
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
    /// A storage thread panicked, which is a bug.
    #[error("storage thread {0} panicked")]
    Panicked(String),
}

impl StoreError {
    /// Returns a function that converts the error of `operation` on `path`.
    pub fn from_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io {
            operation,
            path: path.to_owned(),
            kind: error.kind(),
            detail: error.to_string(),
        }
    }

    /// Returns a function that converts the error of a read of `path`. A bad sector is damage.
    pub fn from_read(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| match is_unreadable(&error) {
            true => Self::from_damage(path, error),
            false => Self::from_io("read", path)(error),
        }
    }

    /// Reports that the data in `path` failed the check that `detail` describes.
    pub fn from_damage(path: &Path, detail: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), detail: detail.to_string() }
    }

    /// Returns whether a write has failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { kind: StorageFull | QuotaExceeded, .. })
    }
}

/// Returns whether `error`, if a read has returned it, means that the stored data is lost.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    // File systems report their own failed checksums and checks as `EBADMSG` and `EUCLEAN`.
    let codes = [
        Errno::IO,
        Errno::BADMSG,
        #[cfg(target_os = "linux")]
        Errno::UCLEAN,
    ];
    Errno::from_io_error(error).is_some_and(|code| codes.contains(&code))
        || matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData)
}

/// A commit was not confirmed; it may or may not be durable. Later commits fail as well.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The leadership term of the writer has ended.
    #[error("this node is no longer the leader")]
    NotLeader,
    /// The store was closed.
    #[error("the store is closed")]
    Closed,
    /// The store failed, and the node must stop.
    #[error("the store failed: {0}")]
    Failed(String),
}
