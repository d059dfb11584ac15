//! The rows of one keyspace in one shard, each with its latest version.
//!
//! Cache misses dominate the cost of a row. Rows therefore lie one after another in one buffer, each
//! with its header, key and value. A new row causes no miss, and an update in place two.

use bytes::Buf;
use vireo_state::prefetch_value;

use super::row_index::RowIndex;
use crate::batch::OperationKind;

/// Memory of a row's entries in the index and in the key order.
const ENTRY_BYTES: isize = 48;
/// A longer value has an allocation of its own, which is freed when the value is replaced.
const MAX_INLINE_BYTES: usize = 240;
/// Lets the integers in a value grow without moving it.
const SLACK_BYTES: usize = 6;
const HEADER_BYTES: usize = 14;
/// Covers the row of a flow.
const PREFETCHED_BYTES: usize = 192;

/// Rows are never removed or moved, so a [`RowId`] stays valid.
#[derive(Default)]
pub(super) struct RowTable {
    bytes: Vec<u8>,
    index: RowIndex,
    long_values: Vec<Box<[u8]>>,
}

/// The offset of a row's header.
#[derive(Clone, Copy)]
pub(super) struct RowId(u32);

/// Precedes the key.
#[derive(Clone, Copy)]
pub(super) struct Header {
    /// The number of the undo record of the last write, or 0 if it had none.
    pub undo_number: u32,
    /// The offset of the value, or its index in `long_values`.
    location: u32,
    key_length: u16,
    /// Of an inline value.
    length: u8,
    capacity: u8,
    pub state: RowState,
    is_long: bool,
    /// The row is in the table's key order.
    pub is_listed: bool,
}

/// One version of a row. Its value is empty unless the row is present.
#[derive(Clone, Copy)]
pub(super) struct Version<'a> {
    pub state: RowState,
    pub value: &'a [u8],
}

/// How a version relates to the older layers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowState {
    /// The older layers decide.
    Unchanged,
    /// Present, and absent from the older layers.
    Inserted,
    /// Inserted and then deleted, which needs no tombstone.
    Cancelled,
    Replaced,
    Deleted,
}

impl RowTable {
    /// Returns an empty table that can become as large as this one without growing.
    pub fn create_successor(&self) -> Self {
        let add_margin = |length: usize| length + length / 8;
        Self {
            bytes: Vec::with_capacity(add_margin(self.bytes.len())),
            index: self.index.create_successor(),
            long_values: Vec::with_capacity(add_margin(self.long_values.len())),
        }
    }

    #[inline]
    pub fn find_row(&self, key: &[u8], key_hash: u32) -> Option<RowId> {
        self.index.find_offsets(key_hash).map(RowId).find(|&row| self.get_key(row) == key)
    }

    /// Starts to load what [`Self::prefetch_row`] reads into the CPU's cache.
    #[inline]
    pub fn prefetch_index(&self, key_hash: u32) {
        self.index.prefetch_slot(key_hash);
    }

    /// Starts to load the row that probably has `key_hash`, or the memory for a new one.
    #[inline]
    pub fn prefetch_row(&mut self, key_hash: u32) {
        let offset = self.index.find_offsets(key_hash).next();
        match offset {
            Some(offset) => prefetch_prefix(&self.bytes[offset as usize..]),
            None => prefetch_prefix(self.bytes.spare_capacity_mut()),
        }
    }

    /// Adds an unchanged row for an absent `key`, and its memory to `byte_count`.
    #[inline]
    pub fn add_row(
        &mut self,
        key: &[u8],
        key_hash: u32,
        byte_count: &mut isize,
    ) -> (RowId, Header) {
        let row = RowId(self.get_end_offset());
        let header = Header {
            undo_number: 0,
            location: 0,
            key_length: u16::try_from(key.len()).expect("an operation's key is valid"),
            length: 0,
            capacity: 0,
            state: RowState::Unchanged,
            is_long: false,
            is_listed: false,
        };
        self.bytes.extend_from_slice(&header.encode());
        self.bytes.extend_from_slice(key);
        self.index.insert_offset(key_hash, row.0);
        *byte_count += (HEADER_BYTES + key.len()).cast_signed() + ENTRY_BYTES;
        (row, header)
    }

    #[inline]
    pub fn get_header(&self, row: RowId) -> Header {
        Header::decode(self.bytes[row.0 as usize..].first_chunk().expect("a row has a header"))
    }

    #[inline]
    pub fn set_header(&mut self, row: RowId, header: Header) {
        self.bytes[row.0 as usize..][..HEADER_BYTES].copy_from_slice(&header.encode());
    }

    #[inline]
    pub fn get_key(&self, row: RowId) -> &[u8] {
        &self.bytes[row.0 as usize + HEADER_BYTES..][..self.get_header(row).key_length.into()]
    }

    #[inline]
    pub fn get_version(&self, header: Header) -> Version<'_> {
        let value = match header.is_long {
            true => &self.long_values[header.location as usize],
            false => &self.bytes[header.location as usize..][..header.length.into()],
        };
        Version { state: header.state, value }
    }

    /// Moves a long value out of its row, and leaves that empty. Its memory is still counted.
    #[inline]
    pub fn take_long_value(&mut self, header: &mut Header) -> Option<Box<[u8]>> {
        std::mem::take(&mut header.is_long).then(|| {
            std::mem::take(&mut self.long_values[std::mem::take(&mut header.location) as usize])
        })
    }

    /// Stores `version` and `header` in `row`, and adds the change of memory to `byte_count`.
    #[inline]
    pub fn set_version(
        &mut self,
        row: RowId,
        mut header: Header,
        Version { state, value }: Version<'_>,
        byte_count: &mut isize,
    ) {
        *byte_count -=
            self.take_long_value(&mut header).map_or(0, |value| value.len().cast_signed());
        (header.state, header.length) = (state, value.len() as u8);
        if value.len() > MAX_INLINE_BYTES {
            (header.is_long, header.length, header.capacity) = (true, 0, 0);
            header.location = self.long_values.len() as u32;
            self.long_values.push(value.into());
            *byte_count += (size_of::<Box<[u8]>>() + value.len()).cast_signed();
        } else if header.length <= header.capacity {
            self.bytes[header.location as usize..][..value.len()].copy_from_slice(value);
        } else {
            (header.location, header.capacity) =
                (self.get_end_offset(), (value.len() + SLACK_BYTES) as u8);
            self.bytes.extend_from_slice(value);
            self.bytes.extend_from_slice(&[0; SLACK_BYTES]);
            *byte_count += isize::from(header.capacity);
        }
        self.set_header(row, header);
    }

    fn get_end_offset(&self) -> u32 {
        u32::try_from(self.bytes.len()).expect("the write buffer is bounded")
    }
}

impl Header {
    #[inline]
    fn encode(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[..4].copy_from_slice(&self.undo_number.to_ne_bytes());
        bytes[4..8].copy_from_slice(&self.location.to_ne_bytes());
        bytes[8..10].copy_from_slice(&self.key_length.to_ne_bytes());
        let flags = u8::from(self.is_long) | u8::from(self.is_listed) << 1;
        bytes[10..].copy_from_slice(&[self.length, self.capacity, self.state as u8, flags]);
        bytes
    }

    #[inline]
    fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let mut fields = &bytes[..];
        Self {
            undo_number: fields.get_u32_ne(),
            location: fields.get_u32_ne(),
            key_length: fields.get_u16_ne(),
            length: fields.get_u8(),
            capacity: fields.get_u8(),
            state: RowState::ALL[usize::from(fields.get_u8())],
            is_long: fields[0] & 1 != 0,
            is_listed: fields[0] & 2 != 0,
        }
    }
}

impl<'a> Version<'a> {
    /// Returns `None` if the row is unchanged, and `Some(None)` if it is absent.
    #[inline]
    pub fn get_change(self) -> Option<Option<&'a [u8]>> {
        match self.state {
            RowState::Unchanged => None,
            RowState::Inserted | RowState::Replaced => Some(Some(self.value)),
            RowState::Cancelled | RowState::Deleted => Some(None),
        }
    }
}

impl RowState {
    const ALL: [Self; 5] =
        [Self::Unchanged, Self::Inserted, Self::Cancelled, Self::Replaced, Self::Deleted];

    /// Returns whether the row differs from the older layers, or may do so.
    pub fn has_effect(self) -> bool {
        !matches!(self, Self::Unchanged | Self::Cancelled)
    }

    #[inline]
    pub fn compute_next(self, kind: OperationKind) -> Self {
        match (self, kind) {
            (Self::Inserted | Self::Cancelled, OperationKind::Delete) => Self::Cancelled,
            (Self::Inserted | Self::Cancelled, _) | (Self::Unchanged, OperationKind::Insert) => {
                Self::Inserted
            }
            (_, OperationKind::Delete) => Self::Deleted,
            _ => Self::Replaced,
        }
    }
}

#[inline]
fn prefetch_prefix<Byte>(bytes: &[Byte]) {
    prefetch_value(&bytes[..bytes.len().min(PREFETCHED_BYTES)]);
}
