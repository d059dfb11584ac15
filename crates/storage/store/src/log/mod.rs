//! A write-ahead log of consecutively numbered records.
//!
//! No write touches a block that holds a confirmed record, so a power loss cannot damage one.
//!
//! An fdatasync is cheapest when it changes no file metadata. Segment files are therefore extended
//! with zeros ahead of the writes, and purged segments are renamed and overwritten.

mod reader;
mod record;
mod segment;

use std::collections::VecDeque;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use reader::LogReader;
use reader::create_missing_record_error;
use record::BLOCK_BYTES;
pub(crate) use record::get_encoded_length;
use segment::SegmentFile;
pub use segment::{RecordWrite, enable_direct_io, sync_and_evict};

use crate::files::{create_directory, list_numbered_entries};
use crate::{StoreError, compute_reserved_bytes, get_available_bytes};

const SEGMENT_PREFIX: &str = "segment-";
/// Purged segments that are kept for reuse: slightly more than one checkpoint releases.
const MAX_SPARE_SEGMENTS: usize = 10;
/// Those that are kept on a nearly full disk, so that the commits that free it still fit.
const MIN_SPARE_SEGMENTS: usize = 2;
/// A quiet log would otherwise keep purged records, and the messages in them, for months.
const MAX_REUSE_DURATION: Duration = Duration::from_hours(24);

/// The writing end of a log.
pub struct Log {
    reader: LogReader,
    segment_bytes: u64,
    /// The first index of each segment file, in ascending order.
    segments: VecDeque<u64>,
    /// The last segment, once it is open.
    output: Option<SegmentFile>,
    next_location: RecordLocation,
    /// Records that were never confirmed follow an incomplete one at `next_location`.
    has_stale_records: bool,
    /// The lowest index that is still needed.
    first_index: u64,
    /// The segments below this index are removed when they are purged, and not reused.
    first_reusable_index: u64,
    reuse_limited_at: Instant,
    max_reuse_duration: Duration,
}

/// The address of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordLocation {
    /// The record's number.
    pub index: u64,
    /// The first index of the record's segment.
    segment: u64,
    offset: u64,
}

impl Log {
    /// Opens the log in `directory`, and passes the records from `first_index` on to `visit`.
    ///
    /// A new log starts at `first_index`, which is at least 1. A segment ends with the record that
    /// reaches `segment_bytes`. Every visited record is durable.
    pub fn open(
        directory: &Path,
        segment_bytes: u64,
        first_index: u64,
        mut visit: impl FnMut(RecordLocation, Bytes) -> Result<(), StoreError>,
    ) -> Result<Self, StoreError> {
        create_directory(directory)?;
        let reader = LogReader { directory: directory.to_owned() };
        let segments = list_numbered_entries(directory, SEGMENT_PREFIX)?;
        // A node that restarts daily would otherwise never reach `MAX_REUSE_DURATION`.
        let ages =
            segments.iter().filter_map(|&segment| read_file_age(&reader.get_segment_path(segment)));
        let reuse_duration = ages.max().unwrap_or_default().min(MAX_REUSE_DURATION);
        let mut log = Self {
            reader: reader.clone(),
            segment_bytes,
            segments: segments.iter().copied().collect(),
            output: None,
            next_location: RecordLocation::from_segment(first_index),
            has_stale_records: false,
            first_index,
            first_reusable_index: 0,
            reuse_limited_at: Instant::now()
                .checked_sub(reuse_duration)
                .unwrap_or_else(Instant::now),
            max_reuse_duration: MAX_REUSE_DURATION,
        };
        if let Some(&segment) = segments.last() {
            sync_and_evict(&reader.get_segment_path(segment))?;
        }
        for &segment in &segments[log.count_spare_segments()..] {
            if segment > log.next_index() {
                return Err(create_missing_record_error(directory, log.next_index()));
            }
            (log.next_location, log.has_stale_records) =
                reader.replay_segment(segment, |location, payload| {
                    if location.index >= first_index { visit(location, payload) } else { Ok(()) }
                })?;
        }
        if log.next_index() < first_index {
            return Err(create_missing_record_error(directory, log.next_index()));
        }
        Ok(log)
    }

    /// Returns the files of the log in `directory`, if there is one, oldest first.
    pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
        if !directory.is_dir() {
            return Ok(Vec::new());
        }
        let reader = LogReader { directory: directory.to_owned() };
        let segments = list_numbered_entries(directory, SEGMENT_PREFIX)?.into_iter();
        Ok(segments.map(|segment| reader.get_segment_path(segment)).collect())
    }

    /// Returns the records with `indexes`, purged or not, if the files in `directory` still have all of
    /// them and their total length is at most `max_bytes`.
    pub(crate) fn find_records(
        directory: &Path,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Option<Vec<Bytes>> {
        let reader = LogReader { directory: directory.to_owned() };
        let segments = list_numbered_entries(directory, SEGMENT_PREFIX).ok()?;
        let first = segments.iter().rposition(|&segment| segment <= indexes.start)?;
        let (mut payloads, mut byte_count) = (Vec::new(), 0);
        for &segment in &segments[first..] {
            // An error matters only if it hides one of the records.
            let _ = reader.replay_segment(segment, |location, payload| {
                if indexes.contains(&location.index) {
                    byte_count += payload.len();
                    payloads.extend((byte_count <= max_bytes).then_some(payload));
                }
                Ok(())
            });
        }
        (indexes.start + payloads.len() as u64 == indexes.end).then_some(payloads)
    }

    /// Appends a record and makes it durable with one fdatasync.
    ///
    /// After an error other than a full disk, the caller must stop using the log.
    pub fn append(&mut self, payload: &[u8]) -> Result<RecordLocation, StoreError> {
        self.append_parts([payload, &[]])
    }

    /// Like [`Self::append`], for the concatenation of `parts`. No reserved record may be in flight.
    pub(crate) fn append_parts(&mut self, parts: [&[u8]; 2]) -> Result<RecordLocation, StoreError> {
        if self.has_stale_records {
            // A replay would otherwise continue with them after the new record.
            self.open_segment(self.next_location)?.truncate_tail()?;
            self.has_stale_records = false;
        }
        let is_expired = self.is_reuse_expired();
        if is_expired {
            (self.first_reusable_index, self.reuse_limited_at) =
                (self.next_index(), Instant::now());
        }
        if is_expired || self.is_segment_full() {
            self.next_location = RecordLocation::from_segment(self.next_index());
            self.output = None;
        }
        let location = self.next_location;
        let output = match self.output.take() {
            Some(output) => output,
            None => self.open_segment(location)?,
        };
        self.output.insert(output).append_record(location.index, parts)?;
        self.next_location = location.skip_parts(parts);
        Ok(location)
    }

    /// Returns the write of the next record, of whose predecessors the last `lag` may be in flight.
    /// Returns `None` if the record starts a segment, which needs [`Self::append`].
    pub fn reserve_record(
        &mut self,
        lag: usize,
        parts: [&[u8]; 2],
    ) -> Result<Option<RecordWrite>, StoreError> {
        let continues_segment = !self.is_reuse_expired() && !self.is_segment_full();
        let Some(output) = self.output.as_mut().filter(|_| continues_segment) else {
            return Ok(None);
        };
        let write = output.reserve_record(self.next_location.index, lag, parts)?;
        self.next_location = self.next_location.skip_parts(parts);
        Ok(Some(write))
    }

    /// Allows the log to overwrite or remove the records up to `index`.
    ///
    /// Every later [`Self::open`] must pass a `first_index` above `index`.
    pub fn purge_through(&mut self, index: u64) -> Result<(), StoreError> {
        self.release_through(index).remove_files()
    }

    /// Does the same as [`Self::purge_through`], but leaves the slow removal of files to the caller.
    pub fn release_through(&mut self, index: u64) -> SurplusSegments {
        self.first_index = self.first_index.max(index + 1);
        let spare_count = self.count_spare_segments();
        let expired_count =
            self.segments.partition_point(|&first| first < self.first_reusable_index);
        let is_space_low = spare_count > MIN_SPARE_SEGMENTS
            && get_available_bytes(&self.reader.directory)
                .is_ok_and(|bytes| bytes < compute_reserved_bytes(0) / 2 * 3);
        let kept_count = if is_space_low { MIN_SPARE_SEGMENTS } else { MAX_SPARE_SEGMENTS };
        let surplus_count =
            spare_count.saturating_sub(kept_count).max(expired_count.min(spare_count));
        let segments = self.segments.drain(..surplus_count);
        SurplusSegments(segments.map(|segment| self.reader.get_segment_path(segment)).collect())
    }

    /// Returns whether a segment is too old for reuse, and awaits the purge that removes it.
    pub fn has_expired_segment(&self) -> bool {
        self.segments.len() > 1 && self.segments[0] < self.first_reusable_index
    }

    /// Returns the location of the record that [`Self::reserve_record`] reserves next.
    pub fn next_location(&self) -> RecordLocation {
        self.next_location
    }

    /// Returns the index that the next record gets.
    pub fn next_index(&self) -> u64 {
        self.next_location.index
    }

    /// Returns a reader of this log.
    pub fn reader(&self) -> LogReader {
        self.reader.clone()
    }

    fn is_reuse_expired(&self) -> bool {
        self.reuse_limited_at.elapsed() >= self.max_reuse_duration
    }

    fn is_segment_full(&self) -> bool {
        let offset = self.next_location.offset;
        // Only a record of format 1 ends within a block.
        offset >= self.segment_bytes || !offset.is_multiple_of(BLOCK_BYTES as u64)
    }

    fn open_segment(&mut self, location: RecordLocation) -> Result<SegmentFile, StoreError> {
        let RecordLocation { segment, offset, .. } = location;
        let path = self.reader.get_segment_path(segment);
        if self.segments.back() != Some(&segment) {
            if self.count_spare_segments() > 0 {
                let spare_path = self.reader.get_segment_path(self.segments[0]);
                fs::rename(&spare_path, &path)
                    .map_err(StoreError::from_io("rename", &spare_path))?;
                self.segments.pop_front();
            }
            self.segments.push_back(segment);
        }
        SegmentFile::open(path, offset)
    }

    /// Returns the number of leading segments that precede the one holding `first_index`.
    fn count_spare_segments(&self) -> usize {
        self.segments.partition_point(|&segment| segment <= self.first_index).saturating_sub(1)
    }
}

/// Returns the time since the creation of the file, or since its last write if that is not recorded.
fn read_file_age(path: &Path) -> Option<Duration> {
    let metadata = path.metadata().ok()?;
    metadata.created().or(metadata.modified()).ok()?.elapsed().ok()
}

/// Segment files that a log no longer uses.
#[must_use]
pub struct SurplusSegments(Vec<PathBuf>);

impl SurplusSegments {
    /// Removes the files, oldest first.
    pub fn remove_files(self) -> Result<(), StoreError> {
        self.0
            .iter()
            .try_for_each(|path| fs::remove_file(path).map_err(StoreError::from_io("remove", path)))
    }
}

impl RecordLocation {
    fn from_segment(segment: u64) -> Self {
        Self { index: segment, segment, offset: 0 }
    }

    fn skip_parts(self, parts: [&[u8]; 2]) -> Self {
        self.skip_record(get_encoded_length(parts[0].len() + parts[1].len()))
    }

    fn skip_record(self, encoded_length: u64) -> Self {
        Self { index: self.index + 1, offset: self.offset + encoded_length, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_of_a_segment_includes_the_time_before_the_last_start() {
        let (directory, age) = (tempfile::tempdir().unwrap(), Duration::from_secs(1));
        let open_log = || Log::open(directory.path(), 1 << 20, 1, |_, _| Ok(())).unwrap();
        open_log().append(b"old").unwrap();
        std::thread::sleep(2 * age);
        let mut log = open_log();
        log.max_reuse_duration = age;
        log.append(b"new").unwrap();
        assert!(log.has_expired_segment());
        log.purge_through(2).unwrap();
        assert!(!log.has_expired_segment());
        assert_eq!(list_numbered_entries(directory.path(), SEGMENT_PREFIX).unwrap(), [2]);
    }

    /// Returns the first byte of each record.
    fn replay_log(directory: &Path) -> Result<(Log, Vec<u8>), StoreError> {
        let mut bytes = Vec::new();
        let log = Log::open(directory, 1 << 20, 1, |_, payload| {
            bytes.push(payload[0]);
            Ok(())
        })?;
        Ok((log, bytes))
    }

    #[test]
    fn power_loss_keeps_the_records_in_flight_up_to_the_first_lost_one() {
        for written_mask in 0..16_u8 {
            let directory = tempfile::tempdir().unwrap();
            let (mut log, _) = replay_log(directory.path()).unwrap();
            log.append(&[9]).unwrap();
            for lag in 0..4 {
                let write = log.reserve_record(lag, [&[lag as u8], &[0; 5000]]).unwrap().unwrap();
                if written_mask >> lag & 1 == 1 {
                    write.write_record().unwrap();
                }
            }
            let mut expected =
                Vec::from_iter([9].into_iter().chain(0..written_mask.trailing_ones() as u8));
            // The new record has the length of the lost one, so that a stale record would follow it.
            for byte in [7, 8] {
                let (mut log, bytes) = replay_log(directory.path()).unwrap();
                assert_eq!(bytes, expected, "written_mask {written_mask:04b}");
                log.append(&[byte; 5001]).unwrap();
                expected.push(byte);
            }
        }
    }

    #[test]
    fn record_that_a_later_one_reports_as_durable_must_be_present() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, _) = replay_log(directory.path()).unwrap();
        log.append(&[9]).unwrap();
        let writes = [0, 1, 1].map(|lag| log.reserve_record(lag, [&[1], &[]]).unwrap().unwrap());
        writes[1..].iter().for_each(|write| write.write_record().unwrap());
        assert!(matches!(replay_log(directory.path()), Err(StoreError::Damaged { .. })));
    }

    #[test]
    fn old_segment_is_ended_and_removed_once_it_is_purged() {
        let directory = tempfile::tempdir().unwrap();
        let list_segments = || list_numbered_entries(directory.path(), SEGMENT_PREFIX).unwrap();
        let mut log = Log::open(directory.path(), 1 << 20, 1, |_, _| Ok(())).unwrap();
        (0..2).for_each(|_| _ = log.append(b"old").unwrap());
        log.max_reuse_duration = Duration::ZERO;
        let location = log.append(b"new").unwrap();
        log.purge_through(1).unwrap();
        assert_eq!(list_segments(), [1, 3]);
        log.purge_through(2).unwrap();
        assert_eq!(list_segments(), [3]);
        assert_eq!(log.reader().read_record(location).unwrap(), "new");
    }
}
