//! Attachments as UniFFI types, and the calls that need no file.

#[cfg(target_family = "wasm")]
mod blobs;
#[cfg(not(target_family = "wasm"))]
mod files;

use std::sync::Arc;

use tokio::sync::watch;
use vireo_client::{self as client, MemorySink, TransferOptions, TransferProgress};

use crate::records::parse_text;
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Like `upload_attachment`, for content in memory.
    #[uniffi::method(default(progress = None, idempotency_key = None))]
    async fn upload_attachment_bytes(
        &self,
        content: Vec<u8>,
        name: String,
        progress: Option<Arc<Progress>>,
        idempotency_key: Option<String>,
    ) -> Result<Attachment> {
        let mut options = create_options(progress);
        options.idempotency_key = idempotency_key;
        self.0
            .run_call(|client| async move {
                let source = bytes::Bytes::from(content);
                Ok(client.upload_attachment_from(source, &name, &options).await?.into())
            })
            .await
    }

    /// Like `download_attachment`, into memory. Check the attachment's `length` first.
    #[uniffi::method(default(progress = None, allow_direct = false))]
    async fn download_attachment_bytes(
        &self,
        attachment: Attachment,
        progress: Option<Arc<Progress>>,
        allow_direct: bool,
    ) -> Result<Vec<u8>> {
        let (attachment, mut options) = (attachment.try_into()?, create_options(progress));
        options.allow_direct = allow_direct;
        self.0
            .run_call(|client| async move {
                let sink = Arc::new(MemorySink::default());
                client.download_attachment_to(&attachment, sink.clone(), &options).await?;
                Ok(sink.take_bytes())
            })
            .await
    }

    /// Finds an attachment among the stored messages, without the network.
    async fn get_attachment(&self, id: String) -> Result<Attachment> {
        self.0
            .run_call(
                |client| async move { Ok(client.get_attachment(parse_text(&id)?).await?.into()) },
            )
            .await
    }

    /// Copies an attachment into this account's quota, from which its devices download it if the owner's is
    /// unavailable. Repeating the call resumes or renews the copy.
    #[uniffi::method(default(progress = None))]
    async fn retain_attachment(
        &self,
        attachment: Attachment,
        progress: Option<Arc<Progress>>,
    ) -> Result<StoredAttachment> {
        let (attachment, options) = (attachment.try_into()?, create_options(progress));
        self.0
            .run_call(|client| async move {
                Ok(client.retain_attachment(&attachment, &options).await?.into())
            })
            .await
    }

    /// Lists what the home stores for this account: uploads, finished or not, and retained copies.
    async fn list_attachments(&self) -> Result<Vec<StoredAttachment>> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .list_attachments()
                    .await?
                    .into_iter()
                    .map(StoredAttachment::from)
                    .collect())
            })
            .await
    }

    /// Deletes an attachment from this account's home. Deleting its last message for everyone does the same.
    async fn delete_attachment(&self, id: String) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.delete_attachment(parse_text(&id)?).await?) })
            .await
    }
}

/// An uploaded file. Whoever has this can download it, and can attach it to another message.
#[derive(uniffi::Record)]
pub(crate) struct Attachment {
    id: String,
    /// Chosen by the sender, and reduced to one path component.
    name: String,
    /// In bytes.
    length: u64,
    /// The account whose home stores the file.
    owner: String,
    /// When that home deletes it, since the Unix epoch.
    expires_at_ms: u64,
    /// The only field that calls read. It is as secret as the file.
    descriptor: String,
}

impl From<client::Attachment> for Attachment {
    fn from(attachment: client::Attachment) -> Self {
        Self {
            id: attachment.id().to_string(),
            name: attachment.name().to_owned(),
            length: attachment.length(),
            owner: attachment.owner().to_string(),
            expires_at_ms: attachment.expires_at().0,
            descriptor: attachment.to_descriptor(),
        }
    }
}

impl TryFrom<Attachment> for client::Attachment {
    type Error = crate::Error;

    fn try_from(attachment: Attachment) -> Result<Self> {
        parse_text(&attachment.descriptor)
    }
}

/// An attachment that this account's home stores.
#[derive(uniffi::Record)]
pub(crate) struct StoredAttachment {
    id: String,
    /// In bytes.
    length: u64,
    /// When the home deletes it, since the Unix epoch.
    expires_at_ms: u64,
    /// False for an unfinished upload.
    is_complete: bool,
}

impl From<client::StoredAttachment> for StoredAttachment {
    fn from(attachment: client::StoredAttachment) -> Self {
        Self {
            id: attachment.id.to_string(),
            length: attachment.length,
            expires_at_ms: attachment.expires_at.0,
            is_complete: attachment.is_complete(),
        }
    }
}

/// Shows how far the transfer to which it is passed has come.
#[cfg_attr(not(target_family = "wasm"), derive(uniffi::Object))]
pub(crate) struct Progress(watch::Sender<TransferProgress>);

#[cfg(not(target_family = "wasm"))]
#[uniffi::export]
impl Progress {
    #[uniffi::constructor]
    fn new() -> Self {
        Self(watch::Sender::default())
    }

    /// Returns the bytes that are durable at the home, or written to the output.
    fn get_transferred_bytes(&self) -> u64 {
        self.0.borrow().transferred_bytes
    }

    /// Returns the length of the attachment, or 0 before the transfer has started.
    fn get_total_bytes(&self) -> u64 {
        self.0.borrow().total_bytes
    }

    /// Returns the error that is being retried, to explain why the transfer does not progress.
    fn get_last_error(&self) -> Option<String> {
        self.0.borrow().last_error.as_ref().map(ToString::to_string)
    }
}

pub(crate) fn create_options(progress: Option<Arc<Progress>>) -> TransferOptions {
    let mut options = TransferOptions::default();
    if let Some(progress) = progress {
        options.progress = progress.0.clone();
    }
    options
}
