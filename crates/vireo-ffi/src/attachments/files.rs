//! The calls that transfer attachments from and to files.

use std::sync::Arc;

use super::{Attachment, Progress, create_options};
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Encrypts and uploads a file of up to 1 GiB. Pass the result to `send`, for any number of accounts and groups.
    /// After a cancellation or a kill, a call for the same content resumes the upload.
    ///
    /// With the same `idempotency_key` and content, the call returns the same attachment, also once that has been
    /// sent. With `restored_attachment`, it makes that expired or lost attachment available again.
    #[uniffi::method(default(progress = None, idempotency_key = None, restored_attachment = None))]
    async fn upload_attachment(
        &self,
        path: String,
        progress: Option<Arc<Progress>>,
        idempotency_key: Option<String>,
        restored_attachment: Option<Attachment>,
    ) -> Result<Attachment> {
        let mut options = create_options(progress);
        options.idempotency_key = idempotency_key;
        options.restored_attachment = restored_attachment.map(TryInto::try_into).transpose()?;
        self.0
            .run_call(|client| async move {
                Ok(client.upload_attachment_with(path, &options).await?.into())
            })
            .await
    }

    /// Downloads an attachment. The file at `path` appears once it is verified, and replaces other content only
    /// with `overwrite`. After a cancellation or a kill, the same call resumes the download.
    ///
    /// If this account's home is of a release without attachments, `allow_direct` downloads from the owner's home,
    /// which then sees this device's address.
    #[uniffi::method(default(progress = None, overwrite = false, allow_direct = false))]
    async fn download_attachment(
        &self,
        attachment: Attachment,
        path: String,
        progress: Option<Arc<Progress>>,
        overwrite: bool,
        allow_direct: bool,
    ) -> Result<()> {
        let (attachment, mut options) = (attachment.try_into()?, create_options(progress));
        (options.overwrite, options.allow_direct) = (overwrite, allow_direct);
        self.0
            .run_call(|client| async move {
                Ok(client.download_attachment_with(&attachment, path, &options).await?)
            })
            .await
    }
}
