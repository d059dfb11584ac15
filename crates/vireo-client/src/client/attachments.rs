//! The calls for attachments.

use std::sync::Arc;

use crate::conversations::attachments::find_attachment;
use crate::platform::time::timeout;
use crate::{
    Attachment, AttachmentId, AttachmentSink, AttachmentSource, Client, Error, RelayId, Result,
    StoredAttachment, TransferOptions,
};

#[cfg(not(target_family = "wasm"))]
mod paths {
    use std::path::Path;

    use super::*;
    use crate::transfers::files::{FileSink, FileSource};

    impl Client {
        /// Encrypts the file at `path`, of up to 1 GiB, and waits until the home has stored it durably. Send the
        /// result with [`crate::Draft::with_attachment`], to any number of accounts and groups.
        ///
        /// Dropping the future cancels the upload. A call for the same content resumes it within a day, also in
        /// another process.
        pub async fn upload_attachment(&self, path: impl AsRef<Path>) -> Result<Attachment> {
            self.upload_attachment_with(path, &TransferOptions::default()).await
        }

        /// Like [`Self::upload_attachment`], with progress and other `options`.
        pub async fn upload_attachment_with(
            &self,
            path: impl AsRef<Path>,
            options: &TransferOptions,
        ) -> Result<Attachment> {
            let name = path.as_ref().file_name().unwrap_or_default().to_string_lossy();
            self.upload_attachment_from(FileSource::open(path.as_ref()).await?, &name, options)
                .await
        }

        /// Downloads `attachment` through this account's home. The file at `path` appears once it is verified
        /// and durable, and never replaces one with other content.
        ///
        /// Dropping the future leaves `vireo-*.part` beside `path`, from which the same call resumes.
        pub async fn download_attachment(
            &self,
            attachment: &Attachment,
            path: impl AsRef<Path>,
        ) -> Result<()> {
            self.download_attachment_with(attachment, path, &TransferOptions::default()).await
        }

        /// Like [`Self::download_attachment`], with progress and other `options`.
        pub async fn download_attachment_with(
            &self,
            attachment: &Attachment,
            path: impl AsRef<Path>,
            options: &TransferOptions,
        ) -> Result<()> {
            match FileSink::open(attachment, path.as_ref(), options).await? {
                Some(sink) => {
                    self.download_attachment_to(attachment, Arc::new(sink), options).await
                }
                None => {
                    options.report_progress(attachment.length, attachment.length);
                    Ok(())
                }
            }
        }
    }
}

impl Client {
    /// Uploads the content of `source`, such as `Bytes`, as an attachment with `name`.
    pub async fn upload_attachment_from(
        &self,
        source: impl AttachmentSource,
        name: &str,
        options: &TransferOptions,
    ) -> Result<Attachment> {
        self.context.upload_attachment(Arc::new(source), name, options).await
    }

    /// Downloads `attachment` into `sink`, such as a [`crate::MemorySink`].
    ///
    /// If it has expired or is unavailable, its sender gets an [`crate::EntryKind::AttachmentUnavailable`].
    pub async fn download_attachment_to(
        &self,
        attachment: &Attachment,
        sink: Arc<impl AttachmentSink>,
        options: &TransferOptions,
    ) -> Result<()> {
        self.context.download_attachment(attachment, sink, options).await
    }

    /// Finds the attachment `id` among the stored messages, without the network.
    pub async fn get_attachment(&self, id: AttachmentId) -> Result<Attachment> {
        let own = self.context.to_recipient();
        self.update_conversations().await?;
        let find = self.context.profile.read(move |database| find_attachment(database, own, id));
        find.await?.ok_or(Error::UnknownAttachment(id))
    }

    /// Copies `attachment` into this account's quota, from which its devices download it if the owner's is
    /// unavailable. Repeating the call resumes or renews the copy.
    pub async fn retain_attachment(
        &self,
        attachment: &Attachment,
        options: &TransferOptions,
    ) -> Result<StoredAttachment> {
        self.context.retain_attachment(attachment, options).await
    }

    /// Lists what the home stores for this account: uploads, finished or not, and retained copies.
    pub async fn list_attachments(&self) -> Result<Vec<StoredAttachment>> {
        self.context.list_attachments().await
    }

    /// Deletes the attachment `id` from this account's home, if that has it. Deleting its last message for
    /// everyone does the same.
    pub async fn delete_attachment(&self, id: AttachmentId) -> Result<()> {
        self.context.delete_attachment(id).await
    }

    /// Explains why the home would not export the account to `destination`. An exporter answers no device.
    pub(super) async fn check_attachment_support(&self, destination: RelayId) -> Result<()> {
        let federation = &self.context.federation;
        let descriptor = federation.get_descriptor(destination);
        if descriptor.is_some_and(|descriptor| !descriptor.protocol_versions.contains(&4))
            && let Ok(Ok(attachments)) =
                timeout(federation.options().request_timeout, self.list_attachments()).await
            && !attachments.is_empty()
        {
            return Err(Error::Unsupported(format!(
                "{destination} runs a release without attachments, and the account has {}; choose another relay, \
                 or delete them (`vireo account move --drop-attachments`)",
                attachments.len()
            )));
        }
        Ok(())
    }
}
