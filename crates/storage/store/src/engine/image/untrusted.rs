//! Converts the image of another node to write batches.
//!
//! `lsm-tree` decodes blocks without bounds checks, so it must never open a file that a stranger has
//! written. This decoder reads the data blocks of each table in order, and needs no index.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use lsm_tree::ValueType;
use vireo_state::{Keyspace, MAX_KEY_BYTES};

use super::{ImageFile, PartialFiles};
use crate::StoreError;
use crate::batch::{Operation, OperationKind};
use crate::engine::blobs::{BlobPointer, get_blob_length, verify_blob};

/// The state of a conversion.
struct Converter<'a> {
    directory: &'a Path,
    blob_files: HashMap<(Keyspace, u64), &'a ImageFile>,
    /// The oldest is last.
    tables: Vec<(&'a ImageFile, u64)>,
    /// The table that is being read, and its remaining data blocks.
    input: Option<(&'a ImageFile, io::Take<BufReader<File>>)>,
    /// The key of the last entry of that table.
    previous_key: Vec<u8>,
    /// The unconverted entries of the current block, the next one last.
    entries: Vec<Entry>,
}

struct Entry {
    kind: ValueType,
    key: Vec<u8>,
    value: Bytes,
}

/// Returns batches that give the rows of `files`, which have no missing page. It removes each table
/// that it has read.
pub(crate) fn convert_to_batches(
    files: &PartialFiles,
) -> impl Iterator<Item = Result<Bytes, StoreError>> {
    let descriptions = files.files.iter().map(|file| &file.description);
    let blob_files = descriptions.clone().filter(|file| file.table.is_none());
    let mut converter = Converter {
        directory: &files.directory,
        blob_files: blob_files.map(|file| ((file.get_keyspace(), file.id), file)).collect(),
        tables: descriptions
            .filter_map(|file| Some((file, file.table.as_ref()?.data_bytes)))
            .collect(),
        input: None,
        previous_key: Vec::new(),
        entries: Vec::new(),
    };
    std::iter::from_fn(move || {
        let result = converter.read_batch().map_err(|error| match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                StoreError::InvalidSnapshot(format!("a table is malformed: {error}"))
            }
            _ => StoreError::from_io("read", converter.directory)(error),
        });
        result.map(|batch| (!batch.is_empty()).then(|| batch.into())).transpose()
    })
}

impl Converter<'_> {
    /// Returns an empty batch after the last entry.
    fn read_batch(&mut self) -> io::Result<Vec<u8>> {
        let mut batch = Vec::new();
        while batch.len() < BATCH_BYTES {
            let Some((table, input)) = &mut self.input else {
                let Some((table, data_bytes)) = self.tables.pop() else { break };
                let path = table.get_path(self.directory);
                let input = BufReader::with_capacity(BATCH_BYTES, File::open(&path)?);
                fs::remove_file(path)?;
                self.input = Some((table, input.take(data_bytes)));
                self.previous_key.clear();
                continue;
            };
            let keyspace = table.get_keyspace();
            match self.entries.pop() {
                // A later entry of the same key is older.
                Some(entry) if entry.key == self.previous_key => {}
                Some(entry) => self.append_entry(keyspace, entry, &mut batch)?,
                None if input.limit() == 0 => self.input = None,
                None => {
                    self.entries =
                        decode_entries(read_block(input)?).ok_or(ErrorKind::InvalidData)?;
                    self.entries.reverse();
                }
            }
        }
        Ok(batch)
    }

    fn append_entry(
        &mut self,
        keyspace: Keyspace,
        entry: Entry,
        batch: &mut Vec<u8>,
    ) -> io::Result<()> {
        let Entry { kind, key, value } = entry;
        let value = match kind {
            ValueType::Value => Some(value),
            ValueType::Indirection => Some(self.read_blob(keyspace, &key, &value)?),
            ValueType::Tombstone | ValueType::WeakTombstone => None,
        };
        let kind = if value.is_some() { OperationKind::Put } else { OperationKind::Delete };
        Operation { kind, keyspace, key: &key, value: &value.unwrap_or_default() }.append_to(batch);
        self.previous_key = key;
        Ok(())
    }

    /// The engine removes a blob file only once no table refers to it.
    fn read_blob(&self, keyspace: Keyspace, key: &[u8], pointer: &[u8]) -> io::Result<Bytes> {
        let pointer = BlobPointer::decode(pointer).map_err(|_| ErrorKind::InvalidData)?;
        let file = self.blob_files.get(&(keyspace, pointer.file_id));
        let file =
            file.filter(|_| pointer.length <= MAX_BLOCK_BYTES).ok_or(ErrorKind::InvalidData)?;
        let mut blob = vec![0; get_blob_length(key.len(), pointer.length)];
        File::open(file.get_path(self.directory))?.read_exact_at(&mut blob, pointer.offset)?;
        let blob = Bytes::from(blob);
        Ok(blob.slice_ref(verify_blob(&blob, key).map_err(|_| ErrorKind::InvalidData)?))
    }
}

/// Returns the content of the next block. The pages are authentic, so it ignores the checksums.
fn read_block(input: &mut impl Read) -> io::Result<Bytes> {
    let mut header = [0; BLOCK_HEADER_BYTES];
    input.read_exact(&mut header)?;
    let length = u32::from_le_bytes(
        *header[LENGTH_OFFSET..].first_chunk().expect("the header has a length"),
    );
    if length > MAX_BLOCK_BYTES {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut block = vec![0; length as usize];
    input.read_exact(&mut block)?;
    Ok(block.into())
}

/// An entry is `kind, sequence, shared length, length, key suffix, length, value`. The first of each
/// restart interval has no shared length, and the others share a prefix with it.
fn decode_entries(block: Bytes) -> Option<Vec<Entry>> {
    let restart_interval = usize::from(*block.get(block.len().checked_sub(BLOCK_TRAILER_BYTES)?)?);
    let (mut input, mut entries) = (&block[..], Vec::<Entry>::new());
    loop {
        let kind = match *input.split_off_first()? {
            END_MARKER => return Some(entries),
            _ if entries.len() == MAX_BLOCK_ENTRY_COUNT => return None,
            byte => ValueType::try_from(byte).ok()?,
        };
        take_integer(&mut input)?;
        let prefix = match entries.len().checked_rem(restart_interval)? {
            0 => &[],
            distance => entries[entries.len() - distance].key.get(..take_integer(&mut input)?)?,
        };
        let key = [prefix, take_field(&mut input)?].concat();
        let value = if kind.is_tombstone() { &[] } else { take_field(&mut input)? };
        (1..=MAX_KEY_BYTES).contains(&key.len()).then_some(())?;
        entries.push(Entry { kind, key, value: block.slice_ref(value) });
    }
}

fn take_integer(input: &mut &[u8]) -> Option<usize> {
    let (value, remainder) = postcard::take_from_bytes::<u64>(input).ok()?;
    *input = remainder;
    value.try_into().ok()
}

fn take_field<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_integer(input)?;
    input.split_off(..length)
}

const BATCH_BYTES: usize = 1 << 20;
const BLOCK_HEADER_BYTES: usize = 33;
/// Of the length in a block's header.
const LENGTH_OFFSET: usize = 21;
/// The trailer starts with the restart interval.
const BLOCK_TRAILER_BYTES: usize = 31;
const END_MARKER: u8 = 255;
/// Far above the largest row.
const MAX_BLOCK_BYTES: u32 = 16 << 20;
/// A block ends once its keys and values have 8 KiB.
const MAX_BLOCK_ENTRY_COUNT: usize = 16 << 10;
