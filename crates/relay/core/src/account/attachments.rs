//! An account's attachments: their upload, their chunks and their expiry.
//!
//! The header has the [`AttachmentUsage`] exactly while the account has an attachment row. A chunk row exists
//! exactly while its attachment lists it, so no handler but a download reads one.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::attachment::{
    AttachmentId, AttachmentRequest, CHUNK_BYTES, CHUNK_TAG_BYTES, ChunkQuery, MAX_CHUNK_RANGES,
    MAX_PAGE_ATTACHMENTS, StoredAttachment, check_attachment_length, count_chunks,
    get_chunk_length,
};
use vireo_protocol::{AccountResponse, ApiError, Blob, ErrorCode, Timestamp};
use vireo_state::{ReadError, ScanLimit};

use super::request::serve_account;
use super::{
    AccountTransaction, RequestResult, create_closed_error, create_disk_full_error,
    create_moving_error,
};
use crate::store::{AttachmentUsage, Hosting, Key, Table, Timer, WORK_LIMIT};
use crate::timer::{TimerKind, TimerProgress};
use crate::transaction::Transaction;
use crate::{RequestId, Restriction, Result};

/// `is_owner` says whether a device of the query's account asks.
pub(crate) fn handle_chunk_query(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    query: ChunkQuery,
    is_owner: bool,
) -> Result {
    serve_account(transaction, request_id, query.owner, |account| {
        if !is_owner {
            account.check_suspension()?;
            let restrictions = &account.transaction.config.restrictions;
            if restrictions.contains(Restriction::AccountBlocked(query.owner)) {
                let detail = format!("the operator of its home has blocked {}", query.owner);
                return Err(ApiError::new(ErrorCode::NotAdmitted, detail).into());
            }
        }
        account.read_chunk(query)
    })
}

impl AccountTransaction<'_> {
    /// An account that `is_exported` stores no chunk, because its fence would have to cover them.
    pub(super) fn handle_attachment_request(
        &mut self,
        request: &AttachmentRequest,
        is_exported: bool,
    ) -> RequestResult {
        match *request {
            AttachmentRequest::Create { .. } | AttachmentRequest::PutChunk { .. }
                if is_exported =>
            {
                Err(create_moving_error().into())
            }
            AttachmentRequest::Create { id, length } => self.create_attachment(id, length),
            AttachmentRequest::PutChunk { id, index, ref ciphertext } => {
                self.put_chunk(id, index, ciphertext)
            }
            AttachmentRequest::Delete(id) => self.delete_attachment(id, true),
            AttachmentRequest::Abort(id) => self.delete_attachment(id, false),
            AttachmentRequest::List(after) => self.list_attachments(after),
        }
    }

    /// An expired attachment that is not yet deleted continues with the chunks that remain.
    fn create_attachment(&mut self, id: AttachmentId, length: u64) -> RequestResult {
        check_attachment_length(length)?;
        let stored = self.transaction.read_row(&self.build_attachment_key(id))?;
        let is_new = stored.is_none();
        let (expires_at, stored_chunks) = Default::default();
        let attachment =
            stored.unwrap_or(StoredAttachment { id, length, expires_at, stored_chunks });
        if attachment.length != length {
            let detail = format!("attachment {id} has {} bytes; got {length}", attachment.length);
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail).into());
        }
        self.admit_upload(&attachment)?;
        if is_new {
            let usage = self.header.get_attachment_usage().unwrap_or_default();
            let max_bytes = self.transaction.config.max_attachment_bytes;
            let byte_count = usage.byte_count + attachment.get_quota_bytes();
            if byte_count > max_bytes {
                let detail = format!(
                    "the account's attachments would have {byte_count} bytes; the maximum is {max_bytes}"
                );
                return Err(ApiError::new(ErrorCode::QuotaExceeded, detail).into());
            }
            self.header.set_attachment_usage(AttachmentUsage { byte_count, ..usage });
        }
        self.renew_attachment(attachment)
    }

    fn put_chunk(&mut self, id: AttachmentId, index: u32, ciphertext: &Blob) -> RequestResult {
        let mut attachment = self.read_attachment(id)?.ok_or_else(|| create_missing_error(id))?;
        let chunk_count = count_chunks(attachment.length);
        let expected_length = get_chunk_length(attachment.length, index) + CHUNK_TAG_BYTES;
        if index >= chunk_count || ciphertext.len() != expected_length {
            let detail = format!(
                "got chunk {index} of {} bytes; expected an index below {chunk_count} and {expected_length} bytes",
                ciphertext.len()
            );
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail).into());
        } else if attachment.has_chunk(index) {
            return Ok(AccountResponse::Attachment(attachment));
        }
        self.admit_upload(&attachment)?;
        attachment.add_chunk(index);
        let range_count = attachment.stored_chunks.len();
        ApiError::check_limit("the number of chunk ranges", range_count, MAX_CHUNK_RANGES)?;
        self.transaction.insert_row(&self.build_chunk_key(id, index), ciphertext);
        self.renew_attachment(attachment)
    }

    /// Leaves disk space for messages, which a full disk would suspend for every account.
    fn admit_upload(&self, attachment: &StoredAttachment) -> Result<(), ApiError> {
        let runtime = self.transaction.runtime;
        self.check_suspension()?;
        let stored_bytes = u64::from(attachment.count_stored_chunks()) * CHUNK_BYTES as u64;
        let missing_bytes = attachment.length.saturating_sub(stored_bytes);
        if self.header.is_closed {
            Err(create_closed_error(self.id()))
        } else if !runtime.is_clock_trusted {
            let detail = "the relay's clock is over 5 minutes from the directory's";
            Err(ApiError::new(ErrorCode::Unavailable, detail).with_retry_after_ms(1000))
        } else if attachment.is_complete() {
            Ok(())
        } else if !runtime.has_disk_space {
            Err(create_disk_full_error())
        } else if missing_bytes + RESERVED_BYTES > runtime.free_bytes {
            let detail = format!(
                "the upload needs {missing_bytes} more bytes, and the relay's disk or its mirror has space for {}",
                runtime.free_bytes.saturating_sub(RESERVED_BYTES)
            );
            Err(ApiError::new(ErrorCode::QuotaExceeded, detail))
        } else {
            Ok(())
        }
    }

    fn renew_attachment(&mut self, mut attachment: StoredAttachment) -> RequestResult {
        let Transaction { config, runtime, .. } = self.transaction;
        let retention = match attachment.is_complete() {
            true => config.attachment_retention,
            false => config.attachment_retention.min(UNFINISHED_RETENTION),
        };
        attachment.expires_at = attachment.expires_at.max(runtime.now + retention);
        self.transaction.write_row(&self.build_attachment_key(attachment.id), &attachment);
        self.arm_sweep(attachment.expires_at, &TimerProgress::default());
        Ok(AccountResponse::Attachment(attachment))
    }

    fn delete_attachment(&mut self, id: AttachmentId, may_be_complete: bool) -> RequestResult {
        if let Some(attachment) = self.transaction.read_row(&self.build_attachment_key(id))?
            && (may_be_complete || !attachment.is_complete())
            && self.delete_chunks(attachment, &mut { WORK_LIMIT.row_count })
        {
            self.start_sweep();
        }
        Ok(AccountResponse::Done)
    }

    /// Skips at most a few pages of expired attachments, which the sweep is about to delete.
    fn list_attachments(&mut self, after: Option<AttachmentId>) -> RequestResult {
        let prefix = self.storage.table_prefix::<StoredAttachment>(Table::Attachments);
        let after = after.map(|id| Bytes::copy_from_slice(&self.build_attachment_key(id)));
        let mut cursor = after.unwrap_or_default();
        for _ in 0..MAX_SKIPPED_PAGES {
            let limit = ScanLimit::from_row_count(MAX_PAGE_ATTACHMENTS);
            let mut page = self.transaction.scan_prefix(&prefix, &cursor, limit)?;
            let next_cursor = page.cursor.take();
            let rows = page.decode_rows()?.into_iter().map(|(_, attachment)| attachment);
            let attachments = Vec::from_iter(rows.filter(|row| !self.is_expired(row)));
            match next_cursor.filter(|_| attachments.is_empty()) {
                Some(next_cursor) => cursor = next_cursor,
                None => return Ok(AccountResponse::Attachments(attachments)),
            }
        }
        self.start_sweep();
        let detail = "the account's expired attachments are being deleted";
        Err(ApiError::new(ErrorCode::Unavailable, detail).with_retry_after_ms(100).into())
    }

    fn read_chunk(&mut self, ChunkQuery { id, index, .. }: ChunkQuery) -> RequestResult {
        if !self.read_attachment(id)?.is_some_and(|attachment| attachment.has_chunk(index)) {
            return Err(create_missing_error(id).into());
        }
        let chunk = self.transaction.read_row(&self.build_chunk_key(id, index))?;
        let create_error =
            || ReadError::Damaged(format!("chunk {index} of attachment {id} is missing"));
        Ok(AccountResponse::Chunk(chunk.ok_or_else(create_error)?))
    }

    /// Returns the attachment `id` unless it has expired.
    fn read_attachment(&mut self, id: AttachmentId) -> Result<Option<StoredAttachment>> {
        let attachment = self.transaction.read_row(&self.build_attachment_key(id))?;
        Ok(attachment.filter(|attachment| !self.is_expired(attachment)))
    }

    fn is_expired(&self, attachment: &StoredAttachment) -> bool {
        let runtime = self.transaction.runtime;
        let now = if runtime.is_clock_trusted { runtime.get_expiry_time() } else { DELETED_AT };
        self.header.is_closed || self.header.is_erased() || attachment.expires_at <= now
    }

    /// Deletes up to `budget` rows, and subtracts their number. Returns whether any remains.
    fn delete_chunks(&mut self, mut attachment: StoredAttachment, budget: &mut usize) -> bool {
        while let Some(range) = attachment.stored_chunks.last_mut() {
            if *budget == 0 {
                attachment.expires_at = DELETED_AT;
                self.transaction.write_row(&self.build_attachment_key(attachment.id), &attachment);
                return true;
            }
            (range.end, *budget) = (range.end - 1, *budget - 1);
            self.transaction.delete_row(&self.build_chunk_key(attachment.id, range.end));
            attachment.stored_chunks.pop_if(|range| range.start == range.end);
        }
        self.transaction.delete_row(&self.build_attachment_key(attachment.id));
        let mut usage = self.header.get_attachment_usage().unwrap_or_default();
        usage.byte_count = usage.byte_count.saturating_sub(attachment.get_quota_bytes());
        if usage.byte_count == 0 {
            self.cancel_sweep();
        }
        self.header.set_attachment_usage(usage);
        false
    }

    /// Has the attachments that have expired deleted now, if the account has any attachment.
    pub fn start_sweep(&mut self) {
        self.cancel_sweep();
        self.arm_sweep(Timestamp(0), &TimerProgress::default());
    }

    /// Deletes the `Sweep` timer.
    pub fn cancel_sweep(&mut self) {
        if let Some(mut usage) = self.header.get_attachment_usage()
            && let Some(due_at) = usage.sweep_at.take()
        {
            self.transaction.delete_row(&self.create_sweep_timer(due_at).to_key());
            self.header.set_attachment_usage(usage);
        }
    }

    /// Makes the `Sweep` timer fire by `due_at`.
    fn arm_sweep(&mut self, due_at: Timestamp, progress: &TimerProgress) {
        let Some(usage) = self.header.get_attachment_usage() else { return };
        if usage.sweep_at.is_none_or(|sweep_at| due_at < sweep_at) {
            self.cancel_sweep();
            self.header.set_attachment_usage(AttachmentUsage { sweep_at: Some(due_at), ..usage });
            self.transaction.write_timer(self.create_sweep_timer(due_at), progress);
        }
    }

    /// Deletes a bounded number of the rows of expired attachments, and arms the next step or the next sweep.
    fn sweep_attachments(&mut self, mut progress: TimerProgress) -> Result {
        let prefix = self.storage.table_prefix::<StoredAttachment>(Table::Attachments);
        let page = self.transaction.scan_prefix(&prefix, &progress.cursor, WORK_LIMIT)?;
        let (mut is_finished, mut budget) = (page.cursor.is_none(), WORK_LIMIT.row_count);
        for (key, attachment) in page.decode_rows()? {
            if !self.is_expired(&attachment) {
                progress.next_due_at = progress.next_due_at.min(attachment.expires_at);
            } else if self.delete_chunks(attachment, &mut budget) {
                is_finished = false;
                break;
            }
            progress.cursor = key;
        }
        if !is_finished {
            self.arm_sweep(Timestamp(0), &progress);
            return Ok(());
        }
        let has_many = self.transaction.scan_prefix(&prefix, &[], WORK_LIMIT)?.cursor.is_some();
        let Transaction { config, runtime, .. } = self.transaction;
        let retention = config.attachment_retention.min(UNFINISHED_RETENTION);
        let min_delay =
            if has_many { retention / MAX_SWEEPS_PER_RETENTION } else { Duration::ZERO };
        // An upload that has started behind the cursor has not lowered `next_due_at`.
        let due_at = progress.next_due_at.clamp(runtime.now + min_delay, runtime.now + retention);
        self.arm_sweep(due_at, &TimerProgress::default());
        Ok(())
    }

    fn create_sweep_timer(&self, due_at: Timestamp) -> Timer {
        Timer { kind: TimerKind::Sweep, due_at, account: self.id(), storage: self.storage }
    }

    fn build_attachment_key(&self, id: AttachmentId) -> Key<StoredAttachment> {
        self.storage.table_prefix(Table::Attachments).join(&id.0)
    }

    fn build_chunk_key(&self, id: AttachmentId, index: u32) -> Key<Blob> {
        self.storage.table_prefix(Table::AttachmentChunks).join(&id.0).join(&index.to_be_bytes())
    }
}

impl Transaction<'_> {
    /// Handles a `Sweep` timer, of the active copy or of an archive. Any other lapses, and is armed
    /// again when its copy becomes one of those.
    pub fn run_sweep_step(&mut self, timer: Timer, progress: TimerProgress) -> Result {
        let (entry, storage) = (self.read_entry(timer.account)?, timer.storage);
        let hosting = match entry.archives.iter().any(|archive| archive.1 == storage) {
            true => {
                entry.get_newest_route().map(|route| Hosting { route, storage, fence_epoch: None })
            }
            false => entry.get_active_hosting().filter(|hosting| hosting.storage == storage),
        };
        let Some(hosting) = hosting else { return Ok(()) };
        self.with_account(hosting, |account| {
            account.cancel_sweep();
            account.sweep_attachments(progress)
        })
    }
}

fn create_missing_error(id: AttachmentId) -> ApiError {
    let detail = format!("attachment {id} has expired, has been deleted, or lacks that chunk");
    ApiError::new(ErrorCode::NotFound, detail)
}

/// The expiry time of an attachment whose deletion has started.
const DELETED_AT: Timestamp = Timestamp(0);
/// How long an upload is kept after its last chunk, unless it is complete.
const UNFINISHED_RETENTION: Duration = Duration::from_hours(24);
/// A sweep reads all of the account's attachment rows, so with over a page of them it runs at most hourly.
const MAX_SWEEPS_PER_RETENTION: u32 = 24;
const MAX_SKIPPED_PAGES: usize = 8;
/// What an upload must leave of [`crate::RuntimeStatus::free_bytes`].
const RESERVED_BYTES: u64 = 64 << 20;
