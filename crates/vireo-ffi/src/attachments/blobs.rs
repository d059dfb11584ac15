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
                Ok(Blob::new(vec![sink.0.lock().join_parts()]))
            })
            .await
    }
}

/// A browser's blob that can grow. Each read or creation of one is a round trip to another process, so
/// both are buffered.
struct Blob(Mutex<BlobState>);

struct BlobState {
    parts: SendWrapper<Vec<web_sys::Blob>>,
    /// The content that follows `parts`.
    appended: Vec<u8>,
    /// The offset and the content of the last read.
    window: (u64, Vec<u8>),
}

impl Blob {
    fn new(parts: Vec<web_sys::Blob>) -> Self {
        let (parts, appended, window) = (SendWrapper::new(parts), Vec::new(), Default::default());
        Self(Mutex::new(BlobState { parts, appended, window }))
    }
}

impl BlobState {
    fn flush(&mut self) {
        if !self.appended.is_empty() {
            let bytes = Array::of1(&Uint8Array::from(&self.appended[..]));
            self.parts.push(web_sys::Blob::new_with_u8_array_sequence(&bytes).unwrap_throw());
            self.appended.clear();
        }
    }

    /// Copies no content.
    fn join_parts(&mut self) -> web_sys::Blob {
        self.flush();
        if self.parts.len() != 1 {
            let joined =
                web_sys::Blob::new_with_blob_sequence(&Array::from_iter(self.parts.drain(..)));
            self.parts.push(joined.unwrap_throw());
        }
        self.parts[0].clone()
    }

    fn slice(&mut self, start: u64, end: u64) -> io::Result<web_sys::Blob> {
        self.join_parts().slice_with_f64_and_f64(start as f64, end as f64).map_err(convert_error)
    }
}

impl AttachmentSource for Blob {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().join_parts().size() as u64)
    }

    /// The browser refuses to read a file that has changed since the user chose it.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut state, end) = (self.0.lock(), offset + buffer.len() as u64);
        if offset < state.window.0 || end > state.window.0 + state.window.1.len() as u64 {
            let slice = state.slice(offset, end.max(offset + BUFFER_BYTES as u64))?;
            let read = FileReaderSync::new().and_then(|reader| reader.read_as_array_buffer(&slice));
            state.window = (offset, Uint8Array::new(&read.map_err(convert_error)?.into()).to_vec());
        }
        let (start, bytes) = &state.window;
        io::Read::read_exact(&mut &bytes[(offset - start) as usize..], buffer)
    }
}

impl AttachmentSink for Blob {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.appended.extend_from_slice(bytes);
        if state.appended.len() >= BUFFER_BYTES {
            state.flush();
        }
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        (*state.parts, state.window) = (vec![state.slice(0, length)?], Default::default());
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
        self.0.into_inner().join_parts().into()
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

const BUFFER_BYTES: usize = 4 << 20;
