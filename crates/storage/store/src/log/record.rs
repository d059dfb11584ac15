//! The framing of log records in sectors.
//!
//! A disk writes a sector atomically, so after a power loss each sector is new, stale or zero, and
//! intact in all three cases. A checksum per sector therefore tells an interrupted write, which was
//! never confirmed, from damage to a confirmed record, even in the last record.
//!
//! A sector is `checksum: u64, record index: u64, body`, little-endian. The bodies of a record's
//! sectors hold `payload length: u64, payload checksum: u64, payload`, padded with zeros.

use std::io::{self, ErrorKind, Read};

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const SECTOR_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 8;
const BODY_BYTES: usize = SECTOR_BYTES - 16;
const RECORD_HEADER_BYTES: usize = 16;
/// The maximum allocation for a length field whose payload is not yet read.
const MAX_RESERVED_BYTES: usize = 4 << 20;

/// Returns the length on disk of a record with `payload_length` bytes.
pub(super) fn get_encoded_length(payload_length: usize) -> u64 {
    ((RECORD_HEADER_BYTES + payload_length).div_ceil(BODY_BYTES) * SECTOR_BYTES) as u64
}

pub(super) fn encode_record(index: u64, payload: &[u8], output: &mut Vec<u8>) {
    let header = [payload.len() as u64, xxh3_64(payload)].map(u64::to_le_bytes);
    let mut content = Buf::chain(header.as_flattened(), payload);
    while content.has_remaining() {
        let start = output.len();
        output.put_bytes(0, CHECKSUM_BYTES);
        output.put_u64_le(index);
        output.put((&mut content).take(BODY_BYTES));
        output.resize(start + SECTOR_BYTES, 0);
        let (checksum, checked) = output[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&xxh3_64(checked).to_le_bytes());
    }
}

/// Reads record `index`. Returns `None` if it was not written completely.
///
/// Damage is an error of kind `InvalidData`.
pub(super) fn decode_record(input: &mut impl Read, index: u64) -> io::Result<Option<Bytes>> {
    let mut sector = [0; SECTOR_BYTES];
    let Some(mut body) = read_body(input, index, &mut sector)? else { return Ok(None) };
    let (length, checksum) = (body.get_u64_le() as usize, body.get_u64_le());
    let mut payload = Vec::with_capacity(length.min(MAX_RESERVED_BYTES));
    loop {
        payload.extend_from_slice(&body[..body.len().min(length - payload.len())]);
        if payload.len() == length {
            // Intact sectors mismatch only if they stem from two interrupted writes of `index`.
            return Ok((xxh3_64(&payload) == checksum).then(|| payload.into()));
        }
        let Some(next_body) = read_body(input, index, &mut sector)? else { return Ok(None) };
        body = next_body;
    }
}

/// Returns the highest record index in the intact sectors of `input`, or 0.
pub(super) fn find_highest_index(input: &mut impl Read) -> io::Result<u64> {
    let mut sector = [0; SECTOR_BYTES];
    let mut highest_index = 0;
    while read_sector(input, &mut sector)? {
        highest_index = highest_index.max(verify_sector(&sector).map_or(0, |(index, _)| index));
    }
    Ok(highest_index)
}

/// Returns the body of the next sector if that belongs to record `index`.
fn read_body<'a>(
    input: &mut impl Read,
    index: u64,
    sector: &'a mut [u8; SECTOR_BYTES],
) -> io::Result<Option<&'a [u8]>> {
    if !read_sector(input, sector)? || *sector == [0; SECTOR_BYTES] {
        return Ok(None);
    }
    let (sector_index, body) = verify_sector(sector).ok_or_else(|| {
        io::Error::new(ErrorKind::InvalidData, format!("checksum mismatch in log record {index}"))
    })?;
    Ok((sector_index == index).then_some(body))
}

/// Returns false at the end of `input`.
fn read_sector(input: &mut impl Read, sector: &mut [u8; SECTOR_BYTES]) -> io::Result<bool> {
    match input.read_exact(sector) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    }
}

/// Returns the record index and the body of an intact sector.
fn verify_sector(sector: &[u8; SECTOR_BYTES]) -> Option<(u64, &[u8])> {
    let mut remainder = &sector[..];
    let checksum = remainder.get_u64_le();
    (xxh3_64(remainder) == checksum).then(|| (remainder.get_u64_le(), remainder))
}
