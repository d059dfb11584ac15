//! Reads all rows of a tree as write batches, with the bodies in the order of their files.
//!
//! Neighboring keys have their bodies in different blob files. But each file is sorted by key, so
//! the bodies of a large key range, a *window*, form one extent in each file.

use std::collections::VecDeque;
use std::fs::File;
use std::iter::Peekable;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use lsm_tree::{InternalValue, ValueType};
use rustix::fs::{Advice, fadvise};
use vireo_state::Keyspace;

use super::blobs::{BlobPointer, BlobReader, get_blob_length, verify_blob};
use super::compute_descriptor_cache_capacity;
use super::view::{EntryResult, View};
use crate::StoreError;
use crate::batch::append_put;
use crate::config::{MIB, MemoryBudget};

/// The rows of one tree at the time of its creation. It keeps their files on disk.
pub(crate) struct RowScan {
    keyspace: Keyspace,
    entries: Peekable<Box<dyn Iterator<Item = EntryResult> + Send>>,
    view: View,
    window: Window,
    /// Rows with this sequence number or a higher one are omitted.
    pub end_sequence: u64,
    convert_error: Box<dyn Fn(lsm_tree::Error) -> StoreError + Send>,
}

impl RowScan {
    pub(super) fn new(
        keyspace: Keyspace,
        view: View,
        start: &[u8],
        budget: MemoryBudget,
        convert_error: impl Fn(lsm_tree::Error) -> StoreError + Send + 'static,
    ) -> Self {
        let entries: Box<dyn Iterator<Item = _> + Send> = Box::new(view.iterate_entries(start));
        let max_bytes = budget.write_buffer_bytes.min(MAX_WINDOW_BYTES) as usize;
        let window = Window { max_bytes, ..Window::default() };
        let convert_error = Box::new(convert_error);
        Self {
            keyspace,
            entries: entries.peekable(),
            view,
            window,
            end_sequence: u64::MAX,
            convert_error,
        }
    }

    pub fn keyspace(&self) -> Keyspace {
        self.keyspace
    }

    /// Appends the next rows to `batch`, and returns false if there are none. It takes no further
    /// key once the rows have used up `remaining_bytes`.
    pub fn append_rows(
        &mut self,
        batch: &mut Vec<u8>,
        remaining_bytes: &mut u64,
    ) -> Result<bool, StoreError> {
        self.advance_scan(batch, remaining_bytes).map_err(&self.convert_error)
    }

    /// Returns the first key that [`Self::append_rows`] has not taken.
    pub fn peek_key(&mut self) -> Result<Option<&[u8]>, StoreError> {
        self.entries.next_if(Result::is_err).transpose().map_err(&self.convert_error)?;
        Ok(self.entries.peek().into_iter().flatten().next().map(|entry| &entry.key.user_key[..]))
    }

    /// Returns the sequence number and the size of each row, without reading any body.
    pub fn describe_rows(&mut self) -> impl Iterator<Item = Result<(u64, u64), StoreError>> {
        let describe_entry = |entry: InternalValue| Ok((entry.key.seqno, get_row_bytes(&entry)?));
        let convert_error = &self.convert_error;
        self.entries
            .by_ref()
            .map(move |entry| entry.and_then(describe_entry).map_err(convert_error))
    }

    fn advance_scan(
        &mut self,
        batch: &mut Vec<u8>,
        remaining_bytes: &mut u64,
    ) -> lsm_tree::Result<bool> {
        if *remaining_bytes == 0 || !self.window.has_room() || self.entries.peek().is_none() {
            let append_row =
                |key: &[u8], value: &[u8]| append_put(batch, self.keyspace, key, value);
            return self.window.read_extent(self.view.blobs(), append_row);
        }
        let entry = self.entries.next().expect("an entry was peeked")?;
        let is_omitted = entry.key.seqno >= self.end_sequence;
        let divisor = if is_omitted { OMITTED_ROW_DIVISOR } else { 1 };
        *remaining_bytes = remaining_bytes.saturating_sub(get_row_bytes(&entry)?.div_ceil(divisor));
        let key = &entry.key.user_key;
        match entry.key.value_type {
            _ if is_omitted => {}
            ValueType::Value => append_put(batch, self.keyspace, key, &entry.value),
            ValueType::Indirection => self.window.add_body(key, BlobPointer::decode(&entry.value)?),
            ValueType::Tombstone | ValueType::WeakTombstone => {}
        }
        Ok(true)
    }
}

fn get_row_bytes(entry: &InternalValue) -> lsm_tree::Result<u64> {
    let value_length = match entry.key.value_type {
        ValueType::Value => entry.value.len(),
        ValueType::Indirection => BlobPointer::decode(&entry.value)?.length as usize,
        ValueType::Tombstone | ValueType::WeakTombstone => return Ok(0),
    };
    Ok((entry.key.user_key.len() + value_length) as u64)
}

/// The rows whose keys are taken and whose bodies are unread.
#[derive(Default)]
struct Window {
    max_bytes: usize,
    keys: Vec<u8>,
    /// In key order, and in file order once reading has started.
    bodies: Vec<Body>,
    /// The number of `bodies` that are read or in `extents`.
    requested_count: usize,
    /// The extents that the kernel is reading ahead.
    extents: VecDeque<Extent>,
    buffer: Vec<u8>,
}

struct Body {
    file_id: u64,
    offset: u64,
    key_offset: u32,
    key_length: u16,
    value_length: u32,
}

struct Extent {
    file: File,
    bytes: Range<u64>,
    /// Indexes of [`Window::bodies`].
    bodies: Range<usize>,
}

impl Window {
    fn has_room(&self) -> bool {
        self.requested_count == 0
            && self.keys.len() + size_of_val(&self.bodies[..]) < self.max_bytes
    }

    fn add_body(&mut self, key: &[u8], BlobPointer { offset, file_id, length }: BlobPointer) {
        let (key_offset, key_length) = (self.keys.len() as u32, key.len() as u16);
        self.keys.extend_from_slice(key);
        self.bodies.push(Body { file_id, offset, key_offset, key_length, value_length: length });
    }

    /// Passes the rows of the next extent to `visit`. Returns false if the window is empty.
    fn read_extent(
        &mut self,
        blobs: &BlobReader,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> lsm_tree::Result<bool> {
        if self.requested_count == 0 {
            self.bodies.sort_unstable_by_key(|body| (body.file_id, body.offset));
            let count = (compute_descriptor_cache_capacity() / 4).min(MAX_READ_AHEAD_COUNT);
            (1..count).try_for_each(|_| self.request_extent(blobs))?;
        }
        self.request_extent(blobs)?;
        let Some(Extent { file, bytes, bodies }) = self.extents.pop_front() else {
            return Ok(false);
        };
        self.buffer.resize((bytes.end - bytes.start) as usize, 0);
        file.read_exact_at(&mut self.buffer, bytes.start)?;
        for body in &self.bodies[bodies] {
            let key = &self.keys[body.key_offset as usize..][..body.key_length.into()];
            let [start, end] = [body.offset, body.get_end()].map(|at| (at - bytes.start) as usize);
            visit(key, verify_blob(&self.buffer[start..end], key)?);
        }
        if self.extents.is_empty() && self.requested_count == self.bodies.len() {
            self.keys.clear();
            self.bodies.clear();
            self.requested_count = 0;
        }
        Ok(true)
    }

    /// Starts the read of the next extent, if there is one.
    fn request_extent(&mut self, blobs: &BlobReader) -> lsm_tree::Result<()> {
        let first_index = self.requested_count;
        let Some(first) = self.bodies.get(first_index) else { return Ok(()) };
        let mut bytes = first.offset..first.offset;
        while let Some(body) = self.bodies.get(self.requested_count)
            && body.file_id == first.file_id
            && body.offset <= (bytes.end + MAX_GAP_BYTES).min(bytes.start + MAX_EXTENT_BYTES)
        {
            bytes.end = bytes.end.max(body.get_end());
            self.requested_count += 1;
        }
        let file = blobs.open_file(first.file_id)?;
        // This is only a hint, and the read reports any error.
        _ = fadvise(&file, bytes.start, NonZeroU64::new(bytes.end - bytes.start), Advice::WillNeed);
        self.extents.push_back(Extent { file, bytes, bodies: first_index..self.requested_count });
        Ok(())
    }
}

impl Body {
    fn get_end(&self) -> u64 {
        self.offset + get_blob_length(self.key_length.into(), self.value_length) as u64
    }
}

/// An omitted row counts with this share of its size, which bounds the duration of a limited scan.
const OMITTED_ROW_DIVISOR: u64 = 4;
/// The memory of a window, which then spans about 600 MB of bodies.
const MAX_WINDOW_BYTES: u64 = 32 * MIB;
/// Reading this many bytes of deleted bodies costs less than a further request.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// An extent ends with the body that reaches this length.
const MAX_EXTENT_BYTES: u64 = 128 << 10;
/// The depth of the disk's queue.
const MAX_READ_AHEAD_COUNT: usize = 32;
