//! The framing of log records in sectors.
//!
//! A disk writes a sector atomically, so after a power loss each sector is new, stale or zero, and
//! intact in all three cases. A checksum per sector therefore tells an interrupted write, which was
//! never confirmed, from damage to a confirmed record, even in the last record.
//!
//! A sector is `checksum: u64, record index: u64, body`, little-endian. The bodies of a record's
//! sectors hold `payload length: u64, payload checksum: u64, payload`, padded with zeros.
//!
//! The high bits of the index field hold the record's *lag*: how many of its predecessors may not have
//! been durable when it was written. Format 4 and earlier have none.
//!
//! Zero sectors fill the record's last block, so that the next append shares no block with it.
//! Format 1 did not do that, and its sectors lack [`PADDED_FLAG`].

use std::io::{self, ErrorKind, Read};

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub(super) const SECTOR_BYTES: usize = 512;
/// The largest physical sector: the unit that an interrupted write can damage, and the alignment
/// of a direct write's address, offset and length.
pub(super) const BLOCK_BYTES: usize = 4096;
/// Set in the index field of each sector of a record that is padded to whole blocks.
const PADDED_FLAG: u64 = 1 << 63;
const LAG_SHIFT: u32 = 60;
pub(super) const MAX_LAG: usize = 7;
const CHECKSUM_BYTES: usize = 8;
const BODY_BYTES: usize = SECTOR_BYTES - 16;
const RECORD_HEADER_BYTES: usize = 16;
/// The maximum allocation for a length field whose payload is not yet read.
const MAX_RESERVED_BYTES: usize = 4 << 20;

/// Returns the length on disk of a record with `payload_length` bytes.
pub(crate) fn get_encoded_length(payload_length: usize) -> u64 {
    get_unpadded_length(payload_length).next_multiple_of(BLOCK_BYTES as u64)
}

fn get_unpadded_length(payload_length: usize) -> u64 {
    ((RECORD_HEADER_BYTES + payload_length).div_ceil(BODY_BYTES) * SECTOR_BYTES) as u64
}

/// Appends the sectors of a record, without the padding. Its payload is the concatenation of `parts`.
pub(super) fn encode_record(index: u64, lag: usize, parts: [&[u8]; 2], output: &mut Vec<u8>) {
    assert!(lag <= MAX_LAG, "lag {lag} exceeds {MAX_LAG}");
    let mut hasher = Xxh3Default::new();
    parts.iter().for_each(|part| hasher.update(part));
    let header = [(parts[0].len() + parts[1].len()) as u64, hasher.digest()].map(u64::to_le_bytes);
    let mut content = Buf::chain(Buf::chain(header.as_flattened(), parts[0]), parts[1]);
    while content.has_remaining() {
        let start = output.len();
        output.put_bytes(0, CHECKSUM_BYTES);
        output.put_u64_le(index | (lag as u64) << LAG_SHIFT | PADDED_FLAG);
        output.put((&mut content).take(BODY_BYTES));
        output.resize(start + SECTOR_BYTES, 0);
        let (checksum, checked) = output[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&xxh3_64(checked).to_le_bytes());
    }
}

/// Returns the payload and the length on disk of record `index`, or `None` if it is incomplete.
///
/// Damage is an error of kind `InvalidData`.
pub(super) fn decode_record(input: &mut impl Read, index: u64) -> io::Result<Option<(Bytes, u64)>> {
    let mut sector = [0; SECTOR_BYTES];
    let Some(Sector { mut body, is_padded, .. }) = read_record_sector(input, index, &mut sector)?
    else {
        return Ok(None);
    };
    let (length, checksum) = (body.get_u64_le() as usize, body.get_u64_le());
    let mut payload = Vec::with_capacity(length.min(MAX_RESERVED_BYTES));
    loop {
        payload.extend_from_slice(&body[..body.len().min(length - payload.len())]);
        if payload.len() == length {
            // Intact sectors mismatch only if they stem from two interrupted writes of `index`.
            let is_complete = xxh3_64(&payload) == checksum;
            let unpadded_length = get_unpadded_length(length);
            let encoded_length =
                if is_padded { get_encoded_length(length) } else { unpadded_length };
            io::copy(&mut input.take(encoded_length - unpadded_length), &mut io::sink())?;
            return Ok(is_complete.then(|| (payload.into(), encoded_length)));
        }
        let Some(next_sector) = read_record_sector(input, index, &mut sector)? else {
            return Ok(None);
        };
        body = next_sector.body;
    }
}

/// What the intact sectors after the last complete record show. Both indexes are 0 without any.
#[derive(Default)]
pub(super) struct Tail {
    pub highest_index: u64,
    /// All records below this index have been durable.
    pub durable_end_index: u64,
}

/// Reads all sectors of `input`.
pub(super) fn scan_tail(input: &mut impl Read) -> io::Result<Tail> {
    let (mut sector, mut tail) = ([0; SECTOR_BYTES], Tail::default());
    while read_sector(input, &mut sector)? {
        if let Some(Sector { index, lag, .. }) = verify_sector(&sector) {
            tail.highest_index = tail.highest_index.max(index);
            tail.durable_end_index = tail.durable_end_index.max(index.saturating_sub(lag));
        }
    }
    Ok(tail)
}

/// Returns the next sector if it belongs to record `index`.
fn read_record_sector<'a>(
    input: &mut impl Read,
    index: u64,
    sector: &'a mut [u8; SECTOR_BYTES],
) -> io::Result<Option<Sector<'a>>> {
    if !read_sector(input, sector)? || *sector == [0; SECTOR_BYTES] {
        return Ok(None);
    }
    let sector = verify_sector(sector).ok_or_else(|| {
        io::Error::new(ErrorKind::InvalidData, format!("checksum mismatch in log record {index}"))
    })?;
    Ok((sector.index == index).then_some(sector))
}

/// Returns false at the end of `input`.
fn read_sector(input: &mut impl Read, sector: &mut [u8; SECTOR_BYTES]) -> io::Result<bool> {
    match input.read_exact(sector) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

struct Sector<'a> {
    index: u64,
    lag: u64,
    is_padded: bool,
    body: &'a [u8],
}

/// Returns `None` if the checksum of `sector` mismatches.
fn verify_sector(sector: &[u8; SECTOR_BYTES]) -> Option<Sector<'_>> {
    let mut body = &sector[..];
    let is_intact = body.get_u64_le() == xxh3_64(body);
    let field = body.get_u64_le();
    let (index, lag) = (field % (1 << LAG_SHIFT), (field & !PADDED_FLAG) >> LAG_SHIFT);
    is_intact.then_some(Sector { index, lag, is_padded: field & PADDED_FLAG != 0, body })
}
