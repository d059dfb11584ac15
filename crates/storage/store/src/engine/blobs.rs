//! Reads values from the blob files of `lsm-tree`, whose own reader requires the tree's lock.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use lsm_tree::{BlobFile, Checksum, Error};
use quick_cache::sync::Cache;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use super::compute_descriptor_cache_capacity;
use super::image::PartialTree;

/// A blob is a header, the key and the value. The header's checksum covers the key and the value.
const HEADER_BYTES: usize = 38;
const CHECKSUM_OFFSET: usize = 4;

pub(super) struct BlobReader {
    files: BTreeMap<u64, BlobFile>,
    open_files: Cache<u64, Arc<File>>,
}

impl BlobReader {
    pub fn new(files: impl Iterator<Item = BlobFile>) -> Self {
        let files = files.map(|file| (file.id(), file)).collect();
        Self { files, open_files: Cache::new(compute_descriptor_cache_capacity() / 4) }
    }

    /// Returns the value of `key`, whose table entry holds `pointer`.
    pub fn read_blob(
        &self,
        key: &[u8],
        pointer: &[u8],
        partial: Option<&PartialTree>,
    ) -> lsm_tree::Result<Bytes> {
        let BlobPointer { offset, file_id, length } = BlobPointer::decode(pointer)?;
        let blob_length = get_blob_length(key.len(), length);
        if let Some(tree) = partial
            && let Some(index) = tree.find_partial_file(false, file_id)
        {
            tree.files.fetch_bytes(index, offset..offset + blob_length as u64)?;
        }
        let file = self
            .open_files
            .get_or_insert_with(&file_id, || self.open_file(file_id).map(Arc::new))?;
        let mut blob = vec![0; blob_length];
        file.read_exact_at(&mut blob, offset)?;
        let blob = Bytes::from(blob);
        Ok(blob.slice_ref(verify_blob(&blob, key)?))
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = &BlobFile> {
        self.files.values()
    }

    pub fn open_file(&self, file_id: u64) -> lsm_tree::Result<File> {
        Ok(File::open(
            self.files.get(&file_id).ok_or(Error::InvalidHeader("blob file id"))?.path(),
        )?)
    }
}

pub(super) fn get_blob_length(key_length: usize, value_length: u32) -> usize {
    HEADER_BYTES + key_length + value_length as usize
}

/// Returns the value in `blob`, which must be intact and belong to `key`.
pub(super) fn verify_blob<'a>(blob: &'a [u8], key: &[u8]) -> lsm_tree::Result<&'a [u8]> {
    let expected = Checksum::from_raw((&blob[CHECKSUM_OFFSET..]).get_u128_le());
    let got = Checksum::from_raw(xxh3_128(&blob[HEADER_BYTES..]));
    if got != expected {
        return Err(Error::ChecksumMismatch { got, expected });
    }
    blob[HEADER_BYTES..].strip_prefix(key).ok_or(Error::InvalidHeader("blob key"))
}

/// The table entry of a value that is stored in a blob file.
#[derive(Deserialize)]
pub(super) struct BlobPointer {
    pub offset: u64,
    pub file_id: u64,
    pub length: u32,
}

impl BlobPointer {
    pub fn decode(bytes: &[u8]) -> lsm_tree::Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::InvalidHeader("blob pointer"))
    }
}
