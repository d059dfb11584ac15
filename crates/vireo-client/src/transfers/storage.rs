//! Where an upload reads and a download writes.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use vireo_protocol::attachment::{CHUNK_TAG_BYTES, get_chunk_length, get_chunk_offset};

use super::TransferOptions;
use crate::crypto::chunks::{ChunkDigest, hash_chunk};
use crate::platform::task::spawn_blocking_future;
use crate::profile::run_blocking;
use crate::{Error, Result};

/// The content of an upload, which is read twice. The methods may block, and are called concurrently.
pub trait AttachmentSource: Send + Sync + 'static {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Fills `buffer` with the bytes from `offset`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Returns whether the content may have been modified since this was created.
    fn has_changed(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// The output of a download, which resumes after the bytes that this has. They are unverified until [`Self::commit`].
pub trait AttachmentSink: AttachmentSource {
    /// Adds `bytes` at the end.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Discards the bytes from `length`.
    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Publishes the content, which is complete and verified.
    fn commit(&self) -> io::Result<()> {
        Ok(())
    }
}

impl AttachmentSource for Bytes {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        copy_range(self, offset, buffer)
    }
}

/// Collects a download in memory.
#[derive(Debug, Default)]
pub struct MemorySink(Mutex<Vec<u8>>);

impl MemorySink {
    /// Returns the content. Call it only after the download has succeeded.
    pub fn take_bytes(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock())
    }
}

impl AttachmentSource for MemorySink {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        copy_range(&self.0.lock(), offset, buffer)
    }
}

impl AttachmentSink for MemorySink {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().extend_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.0.lock().truncate(length.try_into().unwrap_or(usize::MAX));
        Ok(())
    }
}

fn copy_range(bytes: &[u8], offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let rest = usize::try_from(offset).ok().and_then(|offset| bytes.get(offset..));
    io::Read::read_exact(&mut rest.unwrap_or_default(), buffer)
}

/// Reads the chunk `index` of the `length` bytes of `source`, with capacity for its encryption.
pub(super) fn read_chunk(
    source: &impl AttachmentSource,
    length: u64,
    index: u32,
) -> Result<Vec<u8>> {
    let chunk_length = get_chunk_length(length, index);
    let mut chunk = vec![0; chunk_length + CHUNK_TAG_BYTES];
    chunk.truncate(chunk_length);
    match source.read_at(get_chunk_offset(index), &mut chunk) {
        Ok(()) => Ok(chunk),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(Error::AttachmentChanged(format!(
                "the file was truncated to under {length} bytes while it was read"
            )))
        }
        Err(error) => Err(convert_io_error(error)),
    }
}

/// Returns the digests of the first `chunk_count` chunks of the `length` bytes of `source`.
pub(super) async fn hash_chunks(
    source: &Arc<impl AttachmentSource>,
    length: u64,
    chunk_count: u32,
    options: &TransferOptions,
) -> Result<Vec<ChunkDigest>> {
    let source = source.clone();
    let hash_batch = move |start: u32| {
        let (source, indexes) = (source.clone(), start..chunk_count.min(start + BATCH_CHUNKS));
        run_blocking_future(async move {
            let source = &*source;
            let hash =
                |index| async move { Ok(hash_chunk(&read_chunk(source, length, index)?).await) };
            try_join_all(indexes.map(hash)).await
        })
    };
    let starts = stream::iter((0..chunk_count).step_by(BATCH_CHUNKS as usize));
    let batches = starts.map(hash_batch).buffered(MAX_JOB_COUNT);
    // A caller's timeout can then tell a slow disk from a stall.
    batches.inspect(|_| options.progress.send_modify(|_| {})).try_concat().await
}

/// Runs `operation` on `storage`, on a thread that may block.
pub(super) async fn run_io<S: AttachmentSource, T: Send + 'static>(
    storage: &Arc<S>,
    operation: impl FnOnce(&S) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let storage = storage.clone();
    run_blocking(move || operation(&storage).map_err(convert_io_error)).await
}

/// Runs `future` on a thread that may block.
pub(super) async fn run_blocking_future<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    spawn_blocking_future(future).await.map_err(|_| Error::Closed)?
}

pub(super) fn convert_io_error(error: io::Error) -> Error {
    error.downcast().unwrap_or_else(|error| Error::File(error.to_string()))
}

/// In a browser, a batch holds up the client's only thread.
const BATCH_CHUNKS: u32 = if cfg!(target_family = "wasm") { 4 } else { 64 };
/// The concurrent jobs of one transfer. A native one has a thread, with a heap of about 0.7 MiB. A browser's mostly
/// waits for Web Crypto.
pub(super) const MAX_JOB_COUNT: usize = if cfg!(target_family = "wasm") { 16 } else { 3 };
