//! Attachments: encrypted files, which their owner's home stores in chunks. All of this needs protocol version 4.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call::{AccountCall, Call};
use crate::encoding::{ParseError, define_byte_array};
use crate::{AccountId, AccountRequest, ApiError, Blob, ErrorCode, Request, Response, Timestamp};

/// Maximum length of an attachment's plaintext.
pub const MAX_ATTACHMENT_BYTES: u64 = 1 << 30;
/// The plaintext of each chunk but the last.
pub const CHUNK_BYTES: usize = 64 * 1024;
/// By how much a chunk's ciphertext is longer than its plaintext.
pub const CHUNK_TAG_BYTES: usize = 16;
/// Maximum number of separate ranges among the stored chunks of an unfinished upload.
pub const MAX_CHUNK_RANGES: usize = 256;
/// Maximum number of attachments in one page of a listing.
pub const MAX_PAGE_ATTACHMENTS: usize = 128;

define_byte_array!(
    /// Names an attachment within its owner's account, and permits reading its chunks; hexadecimal in JSON.
    AttachmentId, 16, "^[0-9a-f]{32}$"
);

impl fmt::Display for AttachmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{:032x}", u128::from_be_bytes(self.0)))
    }
}

impl FromStr for AttachmentId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let text = text.trim();
        let is_valid = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u128::from_str_radix(text, 16).ok().filter(|_| is_valid);
        value
            .map(|value| Self(value.to_be_bytes()))
            .ok_or_else(|| ParseError::new("attachment id", "expected 32 hexadecimal digits"))
    }
}

/// A request for the attachments of the logged-in account. Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttachmentRequest {
    /// Reserves quota for an attachment, or renews it. Answered with `Attachment`.
    Create {
        /// The attachment.
        id: AttachmentId,
        /// The length of its plaintext.
        length: u64,
    },
    /// Stores a chunk, unless that is stored already. It may overtake other requests, or be overtaken.
    /// Answered with `Attachment`.
    PutChunk {
        /// The attachment.
        id: AttachmentId,
        /// The index of the chunk, from 0.
        index: u32,
        /// The chunk.
        ciphertext: Blob,
    },
    /// Deletes an attachment, if it exists. Answered with `Done`.
    Delete(AttachmentId),
    /// Lists the attachments above an id, in order. Answered with `Attachments`, which is empty at the end.
    List(Option<AttachmentId>),
    /// Deletes an attachment unless it is complete. Answered with `Done`.
    Abort(AttachmentId),
}

/// Names one chunk of any account's attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkQuery {
    /// The account that has uploaded it.
    pub owner: AccountId,
    /// The attachment.
    pub id: AttachmentId,
    /// The index of the chunk, from 0.
    pub index: u32,
}

/// What the owner's home stores about an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct StoredAttachment {
    /// The attachment.
    pub id: AttachmentId,
    /// The length of its plaintext.
    pub length: u64,
    /// When it is deleted. An unfinished upload has an earlier time, which each chunk postpones.
    pub expires_at: Timestamp,
    /// The durable chunks, as ascending ranges with gaps between them.
    pub stored_chunks: Vec<ChunkRange>,
}

/// Consecutive chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct ChunkRange {
    /// The first index.
    pub start: u32,
    /// The index after the last.
    pub end: u32,
}

impl StoredAttachment {
    /// Returns whether every chunk is durable.
    pub fn is_complete(&self) -> bool {
        self.count_stored_chunks() == count_chunks(self.length)
    }

    /// Returns whether the chunk `index` is durable.
    pub fn has_chunk(&self, index: u32) -> bool {
        self.stored_chunks.iter().any(|range| (range.start..range.end).contains(&index))
    }

    /// Returns the number of durable chunks.
    pub fn count_stored_chunks(&self) -> u32 {
        let lengths = self.stored_chunks.iter().map(|range| range.end.saturating_sub(range.start));
        lengths.fold(0, u32::saturating_add)
    }

    /// Adds the chunk `index`, which is missing, to `stored_chunks`.
    pub fn add_chunk(&mut self, index: u32) {
        let position = self.stored_chunks.partition_point(|range| range.start < index);
        self.stored_chunks.insert(position, ChunkRange { start: index, end: index + 1 });
        self.stored_chunks.dedup_by(|next, range| {
            let is_adjacent = range.end == next.start;
            if is_adjacent {
                range.end = next.end;
            }
            is_adjacent
        });
    }

    /// Returns whether the length and the ranges are within their limits and in order.
    pub fn is_valid(&self) -> bool {
        let ranges = &self.stored_chunks;
        self.length <= MAX_ATTACHMENT_BYTES
            && ranges.len() <= MAX_CHUNK_RANGES
            && ranges.iter().flat_map(|range| [range.start, range.end]).is_sorted_by(|a, b| a < b)
            && ranges.last().is_none_or(|last| last.end <= count_chunks(self.length))
    }

    /// Returns what the attachment takes of its account's quota. That also bounds the number of attachments.
    pub fn get_quota_bytes(&self) -> u64 {
        self.length.max(CHUNK_BYTES as u64)
    }
}

/// Returns the number of chunks for `length` bytes of plaintext. An empty attachment has one.
pub fn count_chunks(length: u64) -> u32 {
    length.div_ceil(CHUNK_BYTES as u64).clamp(1, u32::MAX.into()) as u32
}

/// Returns the offset of the chunk `index` in the plaintext.
pub fn get_chunk_offset(index: u32) -> u64 {
    u64::from(index) * CHUNK_BYTES as u64
}

/// Returns the length of the plaintext of the chunk `index`, in an attachment of `length` bytes.
pub fn get_chunk_length(length: u64, index: u32) -> usize {
    length.saturating_sub(get_chunk_offset(index)).min(CHUNK_BYTES as u64) as usize
}

/// Refuses an attachment of `length` bytes if that is too long.
pub fn check_attachment_length(length: u64) -> Result<(), ApiError> {
    if length > MAX_ATTACHMENT_BYTES {
        let detail =
            format!("attachment length is {length}; the maximum is {MAX_ATTACHMENT_BYTES} (1 GiB)");
        return Err(ApiError::new(ErrorCode::TooLarge, detail));
    }
    Ok(())
}

/// [`AttachmentRequest::Create`].
pub fn create_attachment(id: AttachmentId, length: u64) -> AccountCall<StoredAttachment> {
    let request = AccountRequest::Attachment(AttachmentRequest::Create { id, length });
    Call { request, parse_response: Response::into_attachment }
}

/// [`AttachmentRequest::PutChunk`].
pub fn put_chunk(id: AttachmentId, index: u32, ciphertext: Blob) -> AccountCall<StoredAttachment> {
    let request = AccountRequest::Attachment(AttachmentRequest::PutChunk { id, index, ciphertext });
    Call { request, parse_response: Response::into_attachment }
}

/// [`AttachmentRequest::Delete`].
pub fn delete_attachment(id: AttachmentId) -> AccountCall<()> {
    crate::call::update_account(AccountRequest::Attachment(AttachmentRequest::Delete(id)))
}

/// [`AttachmentRequest::Abort`].
pub fn abort_upload(id: AttachmentId) -> AccountCall<()> {
    crate::call::update_account(AccountRequest::Attachment(AttachmentRequest::Abort(id)))
}

/// [`AttachmentRequest::List`].
pub fn list_attachments(after: Option<AttachmentId>) -> AccountCall<Vec<StoredAttachment>> {
    let request = AccountRequest::Attachment(AttachmentRequest::List(after));
    Call { request, parse_response: Response::into_attachments }
}

/// [`Request::GetChunk`].
pub fn get_chunk(query: ChunkQuery) -> Call<Blob> {
    Call { request: Request::GetChunk(query), parse_response: Response::into_chunk }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_in_any_order_merge_into_one_range() {
        let mut attachment = StoredAttachment {
            id: AttachmentId([0; 16]),
            length: 100 * CHUNK_BYTES as u64 + 1,
            expires_at: Timestamp(0),
            stored_chunks: Vec::new(),
        };
        for index in (0..101).map(|step| step * 37 % 101) {
            assert!(!attachment.has_chunk(index) && !attachment.is_complete());
            attachment.add_chunk(index);
            assert!(attachment.has_chunk(index) && attachment.is_valid(), "{attachment:?}");
        }
        assert_eq!(attachment.stored_chunks, [ChunkRange { start: 0, end: 101 }]);
        assert!(attachment.is_complete());
    }

    #[test]
    fn id_has_one_text_form() {
        let id = AttachmentId(std::array::from_fn(|index| index as u8));
        assert_eq!(id.to_string().parse(), Ok(id));
        for text in ["", "../x", &format!("+{}", "0".repeat(31)), &"0".repeat(33)] {
            assert!(text.parse::<AttachmentId>().is_err(), "{text}");
        }
    }
}
