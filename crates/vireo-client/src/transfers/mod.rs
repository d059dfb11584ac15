//! Uploads and downloads of attachments. They keep a bounded number of chunks in memory, and resume after any failure.

mod channel;
pub(crate) mod download;
#[cfg(not(target_family = "wasm"))]
pub(crate) mod files;
pub(crate) mod storage;
pub(crate) mod upload;
mod window;

use tokio::sync::watch;

use crate::context::Context;
use crate::{Attachment, Error, Result};

/// The optional settings of one upload or download.
///
/// ```no_run
/// # async fn run(client: vireo_client::Client) -> vireo_client::Result<()> {
/// let options = vireo_client::TransferOptions::default();
/// let mut progress = options.progress.subscribe();
/// tokio::spawn(async move {
///     while progress.changed().await.is_ok() {
///         println!("{} bytes", progress.borrow().transferred_bytes);
///     }
/// });
/// let attachment = client.upload_attachment_with("video.mp4", &options).await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct TransferOptions {
    /// Gets the transfer's progress.
    pub progress: watch::Sender<TransferProgress>,
    /// An upload with the same key and content returns the same attachment, also after that has been sent.
    pub idempotency_key: Option<String>,
    /// Uploads the file of this attachment of the account again, so that the messages that have it can be downloaded again.
    pub restored_attachment: Option<Attachment>,
    /// Lets a download replace a file with other content.
    pub overwrite: bool,
    /// If this account's home is of a release without attachments, downloads from the owner's home, which
    /// then sees this device's address.
    pub allow_direct: bool,
}

/// How far a transfer has come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct TransferProgress {
    /// The bytes that are durable at the home, or written to the output, with those of earlier attempts.
    pub transferred_bytes: u64,
    /// The length of the attachment.
    pub total_bytes: u64,
    /// The error that is being retried, to explain why a transfer does not progress.
    pub last_error: Option<Error>,
}

impl TransferOptions {
    pub(crate) fn report_progress(&self, transferred_bytes: u64, total_bytes: u64) {
        let transferred_bytes = transferred_bytes.min(total_bytes);
        self.progress.send_replace(TransferProgress {
            transferred_bytes,
            total_bytes,
            last_error: None,
        });
    }

    /// Repeats `attempt` until its result is final. The backoff starts again after any progress.
    async fn retry_transfer<T, Attempt: Future<Output = Result<T>>>(
        &self,
        context: &Context,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T> {
        let (mut failure_count, mut previous_bytes) = (0, 0);
        loop {
            let error = match attempt().await {
                // The quota for attachments does not free itself, unlike that for messages.
                Err(error)
                    if error.is_retryable()
                        && !error.is_refusal(crate::ErrorCode::QuotaExceeded) =>
                {
                    error
                }
                result => return result,
            };
            let transferred_bytes = self.progress.borrow().transferred_bytes;
            if std::mem::replace(&mut previous_bytes, transferred_bytes) < transferred_bytes {
                failure_count = 0;
            }
            // No event ends this delay, so it does not grow with a long outage. The session's does.
            let delay = context.federation.options().compute_retry_delay(failure_count, &error);
            failure_count = (failure_count + 1).min(MAX_COUNTED_FAILURES);
            self.progress.send_modify(|progress| progress.last_error = Some(error));
            crate::platform::time::sleep(delay).await;
        }
    }
}

/// The retry delay is then up to half a minute.
const MAX_COUNTED_FAILURES: u32 = 68;
