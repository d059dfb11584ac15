//! Reads log segments: single records on demand, and whole segments at start-up.

use std::fs::File;
use std::io::{BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::record::{decode_record, scan_tail};
use super::{RecordLocation, SEGMENT_PREFIX};
use crate::StoreError;

const READ_BUFFER_BYTES: usize = 64 << 10;

/// Reads records of a [`super::Log`] from any thread.
#[derive(Clone, Debug)]
pub struct LogReader {
    pub(super) directory: PathBuf,
}

impl LogReader {
    /// Returns the payload of the record at `location`. Fails if the record was purged.
    pub fn read_record(&self, location: RecordLocation) -> Result<Bytes, StoreError> {
        let (path, mut input) = self.open_at(location)?;
        let record =
            decode_record(&mut input, location.index).map_err(StoreError::from_read(&path))?;
        Ok(record.ok_or_else(|| create_missing_record_error(&path, location.index))?.0)
    }

    /// Passes each complete record of `segment` to `visit`, and returns the location after them.
    /// Also returns whether a later record follows, which was in flight with the incomplete one.
    pub(super) fn replay_segment(
        &self,
        segment: u64,
        mut visit: impl FnMut(RecordLocation, Bytes) -> Result<(), StoreError>,
    ) -> Result<(RecordLocation, bool), StoreError> {
        let mut location = RecordLocation::from_segment(segment);
        let (path, mut input) = self.open_at(location)?;
        while let Some((payload, encoded_length)) =
            decode_record(&mut input, location.index).map_err(StoreError::from_read(&path))?
        {
            visit(location, payload)?;
            location = location.skip_record(encoded_length);
        }
        let (_, mut input) = self.open_at(location)?;
        let tail = scan_tail(&mut input).map_err(StoreError::from_read(&path))?;
        if tail.durable_end_index > location.index {
            return Err(create_missing_record_error(&path, location.index));
        }
        Ok((location, tail.highest_index > location.index))
    }

    pub(super) fn get_segment_path(&self, segment: u64) -> PathBuf {
        self.directory.join(format!("{SEGMENT_PREFIX}{segment:020}"))
    }

    fn open_at(&self, location: RecordLocation) -> Result<(PathBuf, BufReader<File>), StoreError> {
        let path = self.get_segment_path(location.segment);
        let mut file = File::open(&path).map_err(StoreError::from_read(&path))?;
        file.seek(SeekFrom::Start(location.offset)).map_err(StoreError::from_read(&path))?;
        Ok((path, BufReader::with_capacity(READ_BUFFER_BYTES, file)))
    }
}

pub(super) fn create_missing_record_error(path: &Path, index: u64) -> StoreError {
    StoreError::from_damage(path, format!("log record {index} is missing"))
}
