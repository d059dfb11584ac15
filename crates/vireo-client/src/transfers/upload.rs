//! Stores attachments at the account's home, lists them and deletes them.

use std::future::ready;
use std::sync::Arc;

use tokio::sync::Semaphore;
use vireo_protocol::attachment::{
    self, AttachmentId, ChunkQuery, StoredAttachment, check_attachment_length, count_chunks,
    get_chunk_offset,
};
use vireo_protocol::call::AccountCall;
use vireo_protocol::{ApiError, Blob, ErrorCode, Timestamp};

use super::TransferOptions;
use super::channel::Channel;
use super::download::{convert_missing_error, decrypt_chunk};
use super::storage::{
    AttachmentSource, MAX_JOB_COUNT, hash_chunks, read_chunk, run_blocking_future, run_io,
};
use super::window::transfer_chunks;
use crate::attachment::sanitize_name;
use crate::context::Context;
use crate::crypto::chunks::{ChunkCipher, derive_key, derive_salt, hash_file};
use crate::profile::attachments::{finish_release, list_released_attachments, reserve_salt};
use crate::{Attachment, Error, Result};

impl Context {
    pub async fn upload_attachment(
        &self,
        source: Arc<impl AttachmentSource>,
        name: &str,
        options: &TransferOptions,
    ) -> Result<Attachment> {
        let length = run_io(&source, |source| source.get_length()).await?;
        check_attachment_length(length)?;
        options.report_progress(0, length);
        let channel = Channel::open(self, length);
        let chunk_digests = hash_chunks(&source, length, count_chunks(length), options).await?;
        let mut attachment = Attachment {
            owner: self.account,
            key: [0; 32],
            digest: hash_file(length, &chunk_digests),
            length,
            expires_at: Timestamp(0),
            name: sanitize_name(name),
        };
        attachment.key = self.choose_key(&attachment, options).await?;
        let shared = Arc::new((source.clone(), ChunkCipher::new(&attachment).await, chunk_digests));
        let (shared, jobs) = (&shared, &Semaphore::new(MAX_JOB_COUNT));
        let encrypt_chunk = |index| async move {
            let (shared, _permit) = (shared.clone(), jobs.acquire().await);
            run_blocking_future(async move {
                let (source, cipher, chunk_digests) = &*shared;
                let chunk = read_chunk(&**source, length, index)?;
                let chunk = cipher.encrypt_chunk(index, chunk, chunk_digests).await;
                chunk.map(Blob::from).ok_or_else(create_changed_error)
            })
            .await
        };
        attachment.expires_at =
            self.store_chunks(&channel, &attachment, options, encrypt_chunk).await?.expires_at;
        match run_io(&source, |source| source.has_changed()).await? {
            true => Err(create_changed_error()),
            false => Ok(attachment),
        }
    }

    /// Copies the ciphertext of `attachment` into this account, under the same id.
    pub async fn retain_attachment(
        &self,
        attachment: &Attachment,
        options: &TransferOptions,
    ) -> Result<StoredAttachment> {
        let (channel, cipher) =
            (Channel::open(self, attachment.length), ChunkCipher::new(attachment).await);
        let (owner, id, channel, cipher) = (attachment.owner, attachment.id(), &channel, &cipher);
        let fetch_chunk = |index| async move {
            let result =
                channel.send_request(attachment::get_chunk(ChunkQuery { owner, id, index }));
            let chunk =
                result.await.map_err(|error| convert_missing_error(self, attachment, error))?;
            decrypt_chunk(cipher, index, chunk.to_vec()).await.map(|_| chunk)
        };
        self.store_chunks(channel, attachment, options, fetch_chunk).await
    }

    pub async fn list_attachments(&self) -> Result<Vec<StoredAttachment>> {
        let mut attachments: Vec<StoredAttachment> = Vec::new();
        loop {
            let after = attachments.last().map(|attachment| attachment.id);
            let page = self.call_home(attachment::list_attachments(after)).await?;
            match page.last() {
                None => return Ok(attachments),
                Some(last) if Some(last.id) > after => attachments.extend(page),
                Some(_) => {
                    return Err(Error::RelayMisbehaved("a page of attachments repeats".into()));
                }
            }
        }
    }

    pub async fn delete_attachment(&self, id: AttachmentId) -> Result<()> {
        self.call_home(attachment::delete_attachment(id)).await
    }

    /// Deletes the attachments whose messages have all been deleted for everyone.
    pub async fn delete_released_attachments(&self) -> Result<()> {
        while let ids @ [_, ..] = &self.profile.read(list_released_attachments).await?[..] {
            for &id in ids {
                match self.delete_attachment(id).await {
                    Ok(()) | Err(Error::Unsupported(_)) => {}
                    Err(error) => return Err(error),
                }
                self.profile.write(move |database| finish_release(database, id)).await?;
            }
        }
        Ok(())
    }

    async fn call_home<Output: Clone>(&self, call: AccountCall<Output>) -> Result<Output> {
        let channel = Channel::Main(&self.session);
        let attempt = || async {
            channel.wait_until_ready(self).await?;
            channel.send_request(call.clone()).await
        };
        self.federation.options().retry_request(attempt, Error::is_retryable).await
    }

    /// Returns the key of an earlier attempt for the content of `attachment`, or a new one.
    async fn choose_key(
        &self,
        attachment: &Attachment,
        options: &TransferOptions,
    ) -> Result<[u8; 32]> {
        let salt = match (&options.restored_attachment, &options.idempotency_key) {
            (Some(restored), _) if restored.owner != self.account => {
                let (id, owner) = (restored.id(), restored.owner);
                return Err(Error::NotPermitted(format!(
                    "only its owner {owner} can restore {id}"
                )));
            }
            (Some(restored), _) if restored.digest != attachment.digest => {
                let detail = format!("the file differs from attachment {}", restored.id());
                return Err(Error::AttachmentChanged(detail));
            }
            (Some(restored), _) => return Ok(restored.key),
            (None, Some(key)) => derive_salt(&self.device_key.to_seed(), key),
            (None, None) => {
                let (tag, now) =
                    (attachment.to_upload_tag(), self.session.wait_for_relay_time().await?);
                self.profile.write(move |database| reserve_salt(database, tag, now)).await?
            }
        };
        Ok(derive_key(&salt, attachment.digest))
    }

    /// Stores each chunk that the home lacks, which `get_ciphertext` returns.
    async fn store_chunks<Ciphertext: Future<Output = Result<Blob>>>(
        &self,
        channel: &Channel<'_>,
        attachment: &Attachment,
        options: &TransferOptions,
        get_ciphertext: impl Fn(u32) -> Ciphertext,
    ) -> Result<StoredAttachment> {
        let (id, length, get_ciphertext) = (attachment.id(), attachment.length, &get_ciphertext);
        let put_chunk = |index| async move {
            channel
                .send_request(attachment::put_chunk(id, index, get_ciphertext(index).await?))
                .await
        };
        let attempt = || async {
            channel.wait_until_ready(self).await?;
            let initial = channel.send_request(attachment::create_attachment(id, length)).await?;
            let mut stored = initial.clone();
            let mut record_results = |results: Vec<StoredAttachment>| {
                // Chunks overtake each other, so the last result need not be the newest.
                for result in results {
                    if result.count_stored_chunks() > stored.count_stored_chunks() {
                        stored = result;
                    }
                }
                options.report_progress(get_chunk_offset(stored.count_stored_chunks()), length);
                ready(Ok(()))
            };
            record_results(Vec::new()).await?;
            let indexes = (0..count_chunks(length)).filter(|index| !initial.has_chunk(*index));
            match transfer_chunks(indexes, put_chunk, record_results).await {
                Ok(()) if stored.is_complete() => Ok(stored),
                Err(error) if !error.is_refusal(ErrorCode::NotFound) => Err(error),
                // A recovery, a deletion or the expiry has discarded chunks.
                _ => {
                    Err(ApiError::new(ErrorCode::Unavailable, "the home has lost the upload")
                        .into())
                }
            }
        };
        let result = options.retry_transfer(self, attempt).await;
        use Error::{
            AttachmentChanged, AttachmentCorrupt, AttachmentExpired, AttachmentUnavailable,
        };
        if let Err(
            AttachmentChanged(_)
            | AttachmentCorrupt(_)
            | AttachmentExpired(_)
            | AttachmentUnavailable(_),
        ) = result
        {
            // A concurrent call with the same content may have completed the upload. If this fails, it expires.
            drop(channel.send_request(attachment::abort_upload(id)).await);
        }
        result
    }
}

fn create_changed_error() -> Error {
    Error::AttachmentChanged("the file has changed during its upload".to_owned())
}
