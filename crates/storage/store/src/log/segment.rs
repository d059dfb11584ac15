//! Writes records to one segment file with direct I/O.
//!
//! Bypassing the page cache saves a copy and the writeback path on every commit. See
//! `journal/storage-commit-cost.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::io::Errno;

use super::record::{BLOCK_BYTES, encode_record, get_encoded_length};
use crate::StoreError;
use crate::files::sync_parent;

/// A segment file grows in steps of this size.
const ALLOCATION_BYTES: u64 = 256 << 10;
/// The capacity that the buffer keeps between records.
const MAX_RETAINED_BYTES: usize = 384 << 10;

pub(super) struct SegmentFile {
    path: PathBuf,
    file: File,
    length: u64,
    /// Where the next record starts; a multiple of [`BLOCK_BYTES`].
    offset: u64,
    buffer: AlignedBuffer,
    is_name_durable: bool,
}

/// The write of one record, which may run beside those of others.
pub struct RecordWrite {
    path: PathBuf,
    offset: u64,
    buffer: AlignedBuffer,
}

/// Whole blocks at an address that direct I/O accepts.
#[derive(Default)]
struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl SegmentFile {
    /// Opens or creates the file for writes from `offset` on. Its name is durable with the first record.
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
        let buffer = AlignedBuffer::default();
        Ok(Self { path, file, length, offset, buffer, is_name_durable: false })
    }

    /// Writes record `index` and makes it durable. A failed call may be repeated.
    pub fn append_record(&mut self, index: u64, parts: [&[u8]; 2]) -> Result<(), StoreError> {
        let next_offset = self.offset + get_encoded_length(parts[0].len() + parts[1].len());
        let end_offset = self.find_allocation_end(next_offset).unwrap_or(next_offset);
        let blocks = self.buffer.fill_blocks(end_offset - self.offset, |output| {
            encode_record(index, 0, parts, output);
        });
        let write = || write_durably(&self.file, &self.path, blocks, self.offset);
        if self.is_name_durable { write() } else { sync_parent_during(&self.path, write) }?;
        self.is_name_durable = true;
        self.buffer.bytes.clear();
        self.buffer.bytes.shrink_to(MAX_RETAINED_BYTES);
        self.length = self.length.max(end_offset);
        self.offset = next_offset;
        Ok(())
    }

    /// Reserves the blocks of record `index`, and returns its write. A failed call may be repeated.
    pub fn reserve_record(
        &mut self,
        index: u64,
        lag: usize,
        parts: [&[u8]; 2],
    ) -> Result<RecordWrite, StoreError> {
        if !self.is_name_durable {
            sync_parent(&self.path)?;
            self.is_name_durable = true;
        }
        let (offset, length) = (self.offset, get_encoded_length(parts[0].len() + parts[1].len()));
        let mut buffer = AlignedBuffer::default();
        // These zeros must not race with the records that replace them.
        if let Some(end_offset) = self.find_allocation_end(offset + length) {
            let zeros = buffer.fill_blocks(end_offset - offset, |_| {});
            let result = self.file.write_all_at(zeros, offset);
            result.map_err(StoreError::from_io("write", &self.path))?;
            self.length = end_offset;
        }
        buffer.fill_blocks(length, |output| encode_record(index, lag, parts, output));
        self.offset += length;
        Ok(RecordWrite { path: self.path.clone(), offset, buffer })
    }

    /// Removes everything from the next record on, durably.
    pub fn truncate_tail(&mut self) -> Result<(), StoreError> {
        self.file.set_len(self.offset).map_err(StoreError::from_io("truncate", &self.path))?;
        self.length = self.offset;
        self.file.sync_all().map_err(StoreError::from_io("fsync", &self.path))
    }

    /// Returns the length to which the file must grow to reach `offset`, if any.
    fn find_allocation_end(&self, offset: u64) -> Option<u64> {
        (offset > self.length).then(|| offset.next_multiple_of(ALLOCATION_BYTES))
    }
}

impl RecordWrite {
    /// Makes the record durable. A failed call may be repeated.
    pub fn write_record(&self) -> Result<(), StoreError> {
        // The kernel reports a failed writeback once to each open file, so each write has its own.
        let file = File::options().write(true).open(&self.path);
        let file = file.map_err(StoreError::from_io("open", &self.path))?;
        enable_direct_io(&file, &self.path)?;
        write_durably(&file, &self.path, &self.buffer.bytes[self.buffer.start..], self.offset)
    }
}

impl AlignedBuffer {
    /// Replaces the content with what `append` writes, padded with zeros to `length`.
    fn fill_blocks(&mut self, length: u64, append: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        self.bytes.clear();
        self.bytes.reserve(BLOCK_BYTES + length as usize);
        self.start = self.bytes.as_ptr().align_offset(BLOCK_BYTES);
        self.bytes.resize(self.start, 0);
        append(&mut self.bytes);
        self.bytes.resize(self.start + length as usize, 0);
        &self.bytes[self.start..]
    }
}

fn write_durably(file: &File, path: &Path, blocks: &[u8], offset: u64) -> Result<(), StoreError> {
    file.write_all_at(blocks, offset).map_err(StoreError::from_io("write", path))?;
    file.sync_data().map_err(StoreError::from_io("fsync", path))
}

/// Runs `write` while another thread syncs the directory of `path`, which saves a slow disk one sync.
fn sync_parent_during(
    path: &Path,
    write: impl FnOnce() -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    thread::scope(|scope| {
        let sync = thread::Builder::new().spawn_scoped(scope, || sync_parent(path));
        let sync = sync.map_err(StoreError::from_io("start a thread for", path))?;
        let result = write();
        // A failed fsync takes precedence, because a full disk lets the caller repeat the call.
        sync.join().expect("a sync does not panic").and(result)
    })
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
            segment.append_record(index, [payload, &[]]).unwrap();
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
