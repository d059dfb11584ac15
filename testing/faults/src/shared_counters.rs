//! Atomic counters that several processes share through a memory-mapped file.

use std::{fs::File, ops::Deref, path::Path, slice, sync::atomic::AtomicI64};

use anyhow::{Context, Result};
use memmap2::MmapRaw;

pub(crate) struct SharedCounters(MmapRaw);

impl SharedCounters {
    /// Creates `path` with `count` counters of value zero.
    pub(crate) fn create(path: &Path, count: usize) -> Result<Self> {
        File::create(path)
            .and_then(|file| file.set_len((count * size_of::<AtomicI64>()) as u64))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Self::open(path)
    }

    pub(crate) fn open(path: &Path) -> Result<Self> {
        let mapping = File::options()
            .read(true)
            .write(true)
            .open(path)
            .and_then(|file| MmapRaw::map_raw(&file));
        mapping.map(Self).with_context(|| format!("cannot map {}", path.display()))
    }
}

impl Deref for SharedCounters {
    type Target = [AtomicI64];

    #[allow(unsafe_code)]
    fn deref(&self) -> &[AtomicI64] {
        // SAFETY: the mapping is page-aligned, lives as long as `self`, and is only accessed atomically.
        unsafe {
            slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / size_of::<AtomicI64>())
        }
    }
}
