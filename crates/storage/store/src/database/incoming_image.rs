//! Receives the files of another replica's checkpoint beside the running store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::manifest::Manifest;
use crate::engine::{Engine, PAGE_BYTES, PartialFiles};
use crate::files::rename_durably;
use crate::{
    Database, Image, OpenImage, OverlappedWrites, Position, StoreError, list_numbered_entries,
    remove_tree,
};

/// The files of an [`Image`], in a directory that a drop or the next start removes. The drop blocks.
pub struct IncomingImage {
    image: Image,
    max_written_index: u64,
    directory: IncomingDirectory,
    files: Arc<PartialFiles>,
    /// Where the next chunk starts.
    file_index: usize,
    page_index: u64,
    unsynced_bytes: usize,
    syncs: OverlappedWrites,
}

struct IncomingDirectory(PathBuf);

impl OpenImage {
    /// Passes all files to `visit`, as the chunks of [`IncomingImage::write_chunk`]. Blocks.
    pub fn read_chunks<E: From<StoreError>>(
        &self,
        mut visit: impl FnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        (0..self.image.files.len()).try_for_each(|file_index| {
            self.read_file(file_index, CHUNK_BYTES, |content| {
                let length = content.len().next_multiple_of(PAGE_BYTES);
                let mut chunk = Vec::with_capacity(length);
                chunk.extend_from_slice(content);
                chunk.resize(length, 0);
                visit(chunk)
            })
        })
    }
}

impl IncomingImage {
    /// Stores the next chunk of [`OpenImage::read_chunks`]. Blocks.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> Result<(), StoreError> {
        let (file_index, end_page) =
            (self.file_index, self.page_index + (chunk.len() / PAGE_BYTES) as u64);
        let page_count = self.image.files.get(file_index).map(|file| file.count_pages());
        if page_count < Some(end_page) || !chunk.len().is_multiple_of(PAGE_BYTES) {
            let detail = format!("a chunk of {} bytes does not fit file {file_index}", chunk.len());
            return Err(StoreError::InvalidSnapshot(detail));
        }
        self.files.write_pages(file_index, self.page_index, chunk)?;
        let is_complete = page_count == Some(end_page);
        (self.file_index, self.page_index) =
            if is_complete { (file_index + 1, 0) } else { (file_index, end_page) };
        self.unsynced_bytes += chunk.len();
        if is_complete || self.unsynced_bytes >= SYNC_BYTES {
            self.unsynced_bytes = 0;
            self.syncs.wait_for_all()?;
            let files = self.files.clone();
            let sync = move || files.sync_file(file_index);
            self.syncs.spawn_write(&self.directory.0, Some(sync), |result| result)?;
        }
        Ok(())
    }
}

impl Drop for IncomingDirectory {
    fn drop(&mut self) {
        if self.0.exists()
            && let Err(error) = remove_tree(&self.0)
        {
            tracing::warn!(%error, "an incomplete snapshot stays until the next start");
        }
    }
}

impl Database {
    /// Creates the empty files of `image`, which must come from a trusted node. Blocks.
    ///
    /// `max_written_index` is [`OpenImage::max_written_index`] of that node.
    pub fn receive_image(
        &self,
        image: Image,
        max_written_index: u64,
    ) -> Result<IncomingImage, StoreError> {
        let name = format!("{DIRECTORY_PREFIX}{}", NEXT_NUMBER.fetch_add(1, Ordering::Relaxed));
        let directory = IncomingDirectory(self.shared.directory.join(name));
        let files = Arc::new(PartialFiles::create(&directory.0, &image.lists, &image.files)?);
        let (file_index, page_index, unsynced_bytes, syncs) = Default::default();
        Ok(IncomingImage {
            image,
            max_written_index,
            directory,
            files,
            file_index,
            page_index,
            unsynced_bytes,
            syncs,
        })
    }

    /// Atomically replaces the whole state with `incoming`, whose checkpoint has `metadata`. Later
    /// commits of existing [`crate::Writer`]s fail. An incomplete image leaves the state unchanged.
    pub fn install_incoming_image(
        &self,
        incoming: IncomingImage,
        metadata: Bytes,
    ) -> Result<(), StoreError> {
        let IncomingImage { image, max_written_index, directory, files, syncs, .. } = incoming;
        syncs.wait_for_all()?;
        if let byte_count @ 1.. = files.get_missing_bytes() {
            return Err(StoreError::InvalidSnapshot(format!("{byte_count} bytes are missing")));
        }
        files.finish()?;
        let checkpoint = Position { index: image.index, metadata };
        let manifest =
            Manifest { checkpoint, max_written_index, purge: image.purge, ..Manifest::default() };
        self.replace_engine(manifest, |path| {
            rename_durably(&directory.0, path)?;
            Engine::verify_table_lists(path)?;
            Engine::open(path, self.shared.budget)
        })
    }
}

/// Removes the images that an earlier process has left in the data `directory`.
pub(super) fn remove_incoming_images(directory: &Path) -> Result<(), StoreError> {
    let numbers = list_numbered_entries(directory, DIRECTORY_PREFIX)?.into_iter();
    numbers
        .map(|number| directory.join(format!("{DIRECTORY_PREFIX}{number}")))
        .try_for_each(|path| remove_tree(&path))
}

/// A deposed leader may still be sending while the next one starts.
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
const DIRECTORY_PREFIX: &str = "incoming-";
const CHUNK_BYTES: usize = 1 << 20;
/// Twice this bounds the dirty pages, and so the time for which a chunk waits.
const SYNC_BYTES: usize = 8 << 20;
