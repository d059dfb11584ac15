//! The calls that transfer attachments from and to a browser's blobs.

use std::io;
use std::sync::Arc;

use js_sys::{Array, Function, Uint8Array};
use parking_lot::Mutex;
use send_wrapper::SendWrapper;
use tokio::sync::watch;
use vireo_client::{AttachmentSink, AttachmentSource, TransferProgress};
use wasm_bindgen::prelude::*;
use web_sys::FileReaderSync;

use super::{Attachment, Progress, create_options};
use crate::browser::{FromJs, IntoJs, create_type_error};
use crate::{Client, Result};

#[uniffi::export]
impl Client {
    /// Encrypts and uploads a blob or a file of up to 1 GiB. Pass the result to `send`, for any number of accounts and groups.
    /// After an abort or a reload, a call for the same content resumes the upload.
    ///
    /// With the same `idempotency_key` and content, the call returns the same attachment, also once that has been
    /// sent. With `restored_attachment`, it makes that expired or lost attachment available again.
    #[uniffi::method(default(progress = None, idempotency_key = None, restored_attachment = None))]
    async fn upload_attachment(
        &self,
        content: Blob,
        name: String,
        progress: Option<Arc<Progress>>,
        idempotency_key: Option<String>,
        restored_attachment: Option<Attachment>,
    ) -> Result<Attachment> {
        let mut options = create_options(progress);
        options.idempotency_key = idempotency_key;
        options.restored_attachment = restored_attachment.map(TryInto::try_into).transpose()?;
        self.0
            .run_call(|client| async move {
                Ok(client.upload_attachment_from(content, &name, &options).await?.into())
            })
            .await
    }

    /// Downloads and verifies an attachment. The browser may keep the result on disk.
    ///
    /// If this account's home is of a release without attachments, `allow_direct` downloads from the owner's home,
    /// which then sees this device's address.
    #[uniffi::method(default(progress = None, allow_direct = false))]
    async fn download_attachment(
        &self,
        attachment: Attachment,
        progress: Option<Arc<Progress>>,
        allow_direct: bool,
    ) -> Result<Blob> {
        let (attachment, mut options) = (attachment.try_into()?, create_options(progress));
        options.allow_direct = allow_direct;
        self.0
            .run_call(|client| async move {
                let sink = Arc::new(Blob::new(Vec::new()));
                client.download_attachment_to(&attachment, sink.clone(), &options).await?;
                Ok(Blob::new(vec![sink.join_parts()]))
            })
            .await
    }
}

/// The concatenation of the browser's blobs.
struct Blob(Mutex<SendWrapper<Vec<web_sys::Blob>>>);

impl Blob {
    fn new(parts: Vec<web_sys::Blob>) -> Self {
        Self(Mutex::new(SendWrapper::new(parts)))
    }

    /// Copies no content.
    fn join_parts(&self) -> web_sys::Blob {
        let mut parts = self.0.lock();
        if parts.len() != 1 {
            let joined = web_sys::Blob::new_with_blob_sequence(&Array::from_iter(parts.drain(..)));
            parts.push(joined.unwrap_throw());
        }
        parts[0].clone()
    }

    fn slice(&self, start: u64, end: u64) -> io::Result<web_sys::Blob> {
        self.join_parts().slice_with_f64_and_f64(start as f64, end as f64).map_err(convert_error)
    }
}

impl AttachmentSource for Blob {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.join_parts().size() as u64)
    }

    /// The browser refuses to read a file that has changed since the user chose it.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let slice = self.slice(offset, offset + buffer.len() as u64)?;
        let read = FileReaderSync::new().and_then(|reader| reader.read_as_array_buffer(&slice));
        let bytes = Uint8Array::new(&read.map_err(convert_error)?.into());
        if bytes.length() as usize != buffer.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        bytes.copy_to(buffer);
        Ok(())
    }
}

impl AttachmentSink for Blob {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let part = web_sys::Blob::new_with_u8_array_sequence(&Array::of1(&Uint8Array::from(bytes)));
        self.0.lock().push(part.map_err(convert_error)?);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let rest = self.slice(0, length)?;
        **self.0.lock() = vec![rest];
        Ok(())
    }

    /// A browser reports that it had no space for a part only when the blob is read.
    fn commit(&self) -> io::Result<()> {
        self.get_length()?.checked_sub(1).map_or(Ok(()), |offset| self.read_at(offset, &mut [0]))
    }
}

impl FromJs for Blob {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        Ok(Self::new(vec![value.dyn_into().map_err(|_| create_type_error(name, "a Blob"))?]))
    }
}

impl IntoJs for Blob {
    fn into_js(self) -> JsValue {
        self.join_parts().into()
    }
}

fn convert_error(error: JsValue) -> io::Error {
    io::Error::other(String::from(js_sys::Object::from(error).to_string()))
}

/// How far a transfer has come.
#[derive(uniffi::Record)]
struct TransferState {
    /// The bytes that are durable at the home, or written to the output.
    transferred_bytes: u64,
    /// The length of the attachment, or 0 before the transfer has started.
    total_bytes: u64,
    /// The error that is being retried, to explain why the transfer does not progress.
    last_error: Option<String>,
}

#[wasm_bindgen(typescript_custom_section)]
const DECLARATION: &str = "export type Progress = (state: TransferState) => void;";

/// In TypeScript, the argument is a callback.
impl FromJs for Arc<Progress> {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        let callback: Function =
            value.dyn_into().map_err(|_| create_type_error(name, "a function"))?;
        let (sender, mut receiver) = watch::channel(TransferProgress::default());
        wasm_bindgen_futures::spawn_local(async move {
            while receiver.changed().await.is_ok() {
                let progress = receiver.borrow_and_update().clone();
                let state = TransferState {
                    transferred_bytes: progress.transferred_bytes,
                    total_bytes: progress.total_bytes,
                    last_error: progress.last_error.map(|error| error.to_string()),
                };
                let _ = callback.call1(&JsValue::NULL, &state.into_js());
            }
        });
        Ok(Self::new(Progress(sender)))
    }
}
