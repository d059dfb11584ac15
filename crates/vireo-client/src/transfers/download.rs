//! Fetches, verifies and decrypts an attachment.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use vireo_protocol::attachment::{
    CHUNK_BYTES, ChunkQuery, count_chunks, get_chunk, get_chunk_offset,
};
use vireo_protocol::{AccountId, Blob, ErrorCode};

use super::TransferOptions;
use super::channel::Channel;
use super::storage::{
    AttachmentSink, MAX_JOB_COUNT, convert_io_error, hash_chunks, run_blocking_future, run_io,
};
use super::window::transfer_chunks;
use crate::context::Context;
use crate::conversations::attachments::report_unavailable_attachment;
use crate::crypto::chunks::{ChunkCipher, ChunkDigest, hash_chunk, hash_file};
use crate::{Attachment, Error, Result};

impl Context {
    pub async fn download_attachment(
        &self,
        attachment: &Attachment,
        sink: Arc<impl AttachmentSink>,
        options: &TransferOptions,
    ) -> Result<()> {
        let channel = Channel::open(self, attachment.length);
        loop {
            let output = Output::resume(attachment, sink.clone(), options).await?;
            let is_resumed = output.count_chunks() > 0;
            let download = Download { context: self, attachment, options, output };
            let result = download.fetch_rest(&channel).await;
            if let Err(Error::AttachmentUnavailable(_) | Error::AttachmentExpired(_)) = result {
                let (id, now) = (attachment.id(), self.session.wait_for_relay_time().await?);
                let report = move |database: &_| report_unavailable_attachment(database, id, now);
                self.profile.write(report).await?;
                self.outbox_wakeup.notify_one();
            }
            result?;
            if download.output.has_content(attachment) {
                return run_io(&sink, |sink| sink.commit()).await;
            }
            run_io(&sink, |sink| sink.truncate(0)).await?;
            // Otherwise a power loss or another program may have changed the partial file.
            if !is_resumed {
                let detail = "the content differs from the digest in its message";
                return Err(Error::AttachmentCorrupt(detail.to_owned()));
            }
        }
    }
}

struct Download<'a, Sink> {
    context: &'a Context,
    attachment: &'a Attachment,
    options: &'a TransferOptions,
    output: Arc<Output<Sink>>,
}

impl<Sink: AttachmentSink> Download<'_, Sink> {
    /// Fetches the chunks that the output lacks: from the owner, or else from this account's retained copy.
    async fn fetch_rest(&self, channel: &Channel<'_>) -> Result<()> {
        let Self { context, attachment, options, .. } = *self;
        self.report_progress();
        let may_have_copy = AtomicBool::new(attachment.owner != context.account);
        let attempt = || async {
            match channel.wait_until_ready(context).await {
                Err(Error::Unsupported(_)) if options.allow_direct => {
                    let channel = Channel::open_direct(context, attachment.owner).await?;
                    return self.fetch_chunks(&channel, attachment.owner).await;
                }
                result => result?,
            }
            let result = self.fetch_chunks(channel, attachment.owner).await;
            if matches!(result, Err(Error::Refused(_))) && may_have_copy.load(Relaxed) {
                match self.fetch_chunks(channel, context.account).await {
                    Err(error) if error.is_refusal(ErrorCode::NotFound) => {
                        may_have_copy.store(false, Relaxed)
                    }
                    result => return result,
                }
            }
            result
        };
        let result = options.retry_transfer(context, attempt).await;
        result.map_err(|error| convert_missing_error(context, attachment, error))
    }

    async fn fetch_chunks(&self, channel: &Channel<'_>, owner: AccountId) -> Result<()> {
        let id = self.attachment.id();
        let indexes = self.output.count_chunks()..count_chunks(self.attachment.length);
        let fetch_chunk = |index| channel.send_request(get_chunk(ChunkQuery { owner, id, index }));
        let append_chunks = |chunks: Vec<Blob>| async move {
            let output = self.output.clone();
            run_blocking_future(async move { output.append_chunks(chunks).await }).await?;
            self.report_progress();
            Ok(())
        };
        transfer_chunks(indexes, fetch_chunk, append_chunks).await
    }

    fn report_progress(&self) {
        self.options
            .report_progress(get_chunk_offset(self.output.count_chunks()), self.attachment.length);
    }
}

/// A sink, and the digests of the chunks that it has.
struct Output<Sink> {
    sink: Arc<Sink>,
    cipher: ChunkCipher,
    chunk_digests: Mutex<Vec<ChunkDigest>>,
}

impl<Sink: AttachmentSink> Output<Sink> {
    /// Keeps the whole chunks of an earlier attempt.
    async fn resume(
        attachment: &Attachment,
        sink: Arc<Sink>,
        options: &TransferOptions,
    ) -> Result<Arc<Self>> {
        let length = run_io(&sink, |sink| sink.get_length()).await?.min(attachment.length);
        let chunk_count = (length / CHUNK_BYTES as u64) as u32;
        run_io(&sink, move |sink| sink.truncate(get_chunk_offset(chunk_count))).await?;
        let chunk_digests = Mutex::new(hash_chunks(&sink, length, chunk_count, options).await?);
        Ok(Arc::new(Self { sink, cipher: ChunkCipher::new(attachment).await, chunk_digests }))
    }

    fn count_chunks(&self) -> u32 {
        self.chunk_digests.lock().len() as u32
    }

    async fn append_chunks(&self, ciphertexts: Vec<Blob>) -> Result<()> {
        let open_chunk = |(ciphertext, index): (Blob, u32)| async move {
            let chunk = decrypt_chunk(&self.cipher, index, ciphertext.0.into()).await?;
            Result::<_>::Ok((hash_chunk(&chunk).await, chunk))
        };
        let indexed_chunks = ciphertexts.into_iter().zip(self.count_chunks()..);
        let mut chunks = stream::iter(indexed_chunks).map(open_chunk).buffered(MAX_JOB_COUNT);
        while let Some((digest, chunk)) = chunks.try_next().await? {
            self.sink.append(&chunk).map_err(convert_io_error)?;
            self.chunk_digests.lock().push(digest);
        }
        Ok(())
    }

    fn has_content(&self, attachment: &Attachment) -> bool {
        hash_file(attachment.length, &self.chunk_digests.lock()) == attachment.digest
    }
}

pub(super) async fn decrypt_chunk(
    cipher: &ChunkCipher,
    index: u32,
    ciphertext: Vec<u8>,
) -> Result<Vec<u8>> {
    cipher.decrypt_chunk(index, ciphertext).await.ok_or_else(|| {
        Error::AttachmentCorrupt(format!("chunk {index} is truncated, modified or out of place"))
    })
}

/// Explains a home's answer that it does not serve `attachment`.
pub(super) fn convert_missing_error(
    context: &Context,
    attachment: &Attachment,
    error: Error,
) -> Error {
    let Error::Refused(refusal) = &error else { return error };
    let is_expired =
        context.session.state().borrow().get_relay_time() >= Some(attachment.expires_at);
    match refusal.code {
        ErrorCode::NotFound if is_expired => Error::AttachmentExpired(attachment.id()),
        ErrorCode::NotFound => Error::AttachmentUnavailable(format!(
            "attachment {} has been deleted, or was lost with its owner's home",
            attachment.id()
        )),
        ErrorCode::AccountNotFound | ErrorCode::AccountSuspended | ErrorCode::NotAdmitted => {
            Error::AttachmentUnavailable(format!(
                "attachment {} is not served: {refusal}",
                attachment.id()
            ))
        }
        _ => error,
    }
}
