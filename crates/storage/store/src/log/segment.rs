//! Writes records to one segment file with direct I/O.
//!
//! Bypassing the page cache saves a copy and the writeback path on every commit. See
//! `journal/storage-commit-cost.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::io::Errno;

use super::record::{BLOCK_BYTES, encode_record, get_encoded_length};
use crate::StoreError;
use crate::files::sync_parent;

/// A segment file grows in steps of this size.
const ALLOCATION_BYTES: u64 = 256 << 10;

pub(super) struct SegmentFile {
    path: PathBuf,
    file: File,
    length: u64,
    /// Where the next record starts; a multiple of [`BLOCK_BYTES`].
    offset: u64,
}

impl SegmentFile {
    /// Opens or creates the file for writes from `offset` on, and makes its name durable.
    pub fn open(path: PathBuf, offset: u64) -> Result<Self, StoreError> {
        Self::open_with(path, offset, |file| fcntl_setfl(file, OFlags::DIRECT))
    }

    fn open_with(
        path: PathBuf,
        offset: u64,
        enable_direct_io: impl FnOnce(&File) -> Result<(), Errno>,
    ) -> Result<Self, StoreError> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(StoreError::from_io("open", &path))?;
        let length = file.metadata().map_err(StoreError::from_io("stat", &path))?.len();
        check_direct_io(enable_direct_io(&file), &path)?;
        sync_parent(&path)?;
        Ok(Self { path, file, length, offset })
    }

    /// Writes record `index` and makes it durable. A failed call may be repeated.
    pub fn append_record(&mut self, index: u64, payload: &[u8]) -> Result<(), StoreError> {
        let next_offset = self.offset + get_encoded_length(payload.len());
        let mut end_offset = next_offset;
        if end_offset > self.length {
            end_offset = end_offset.next_multiple_of(ALLOCATION_BYTES);
        }
        let write_length = (end_offset - self.offset) as usize;

        let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + write_length);
        let aligned_start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(aligned_start, 0);
        encode_record(index, payload, &mut buffer);
        buffer.resize(aligned_start + write_length, 0);

        let result = self.file.write_all_at(&buffer[aligned_start..], self.offset);
        result.map_err(StoreError::from_io("write", &self.path))?;
        self.file.sync_data().map_err(StoreError::from_io("fsync", &self.path))?;
        self.length = self.length.max(end_offset);
        self.offset = next_offset;
        Ok(())
    }
}

/// Makes writes to `file` bypass the page cache, if its file system supports that.
pub fn enable_direct_io(file: &File, path: &Path) -> Result<(), StoreError> {
    check_direct_io(fcntl_setfl(file, OFlags::DIRECT), path)
}

fn check_direct_io(result: Result<(), Errno>, path: &Path) -> Result<(), StoreError> {
    match result {
        // Without direct I/O, as on tmpfs before Linux 6.6, the same writes are only slower.
        Ok(()) | Err(Errno::INVAL) => Ok(()),
        Err(error) => Err(StoreError::from_io("configure", path)(error.into())),
    }
}

/// Ensures that whatever is then read from the file at `path` is durable.
///
/// The previous process may have stopped before its fsync. If that fsync failed instead, the page
/// cache may hold clean pages that are not on the disk.
pub fn sync_and_evict(path: &Path) -> Result<(), StoreError> {
    let file = File::open(path).map_err(StoreError::from_io("open", path))?;
    file.sync_data().map_err(StoreError::from_io("fsync", path))?;
    let result = fadvise(&file, 0, None, Advice::DontNeed).map_err(std::io::Error::from);
    result.map_err(StoreError::from_io("evict the cached pages of", path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Log, LogReader};

    #[test]
    fn records_are_written_on_a_file_system_without_direct_io() {
        let directory = tempfile::tempdir().unwrap();
        let reader = LogReader { directory: directory.path().to_owned() };
        let open_segment =
            |error| SegmentFile::open_with(reader.get_segment_path(1), 0, |_| Err(error));
        assert!(matches!(
            open_segment(Errno::IO),
            Err(StoreError::Io { operation: "configure", .. })
        ));

        let mut segment = open_segment(Errno::INVAL).unwrap();
        let expected_payloads = [vec![1; 10], vec![2; 3 * BLOCK_BYTES], vec![3; 10]];
        for (index, payload) in (1..).zip(&expected_payloads) {
            segment.append_record(index, payload).unwrap();
        }
        let mut payloads = Vec::new();
        Log::open(directory.path(), u64::MAX, 1, |_, payload| {
            payloads.push(payload);
            Ok(())
        })
        .unwrap();
        assert_eq!(payloads, expected_payloads);
    }
}
