//! Copies a checkpoint as its files, and opens such a copy before all of it has arrived.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_state::Keyspace;

use super::manifest::Manifest;
use super::purge::Purge;
use crate::engine::{
    DamageHandling, Engine, ImageFile, PageRange, PartialFiles, RequiredPages, TableList, View,
    convert_to_batches, needs_merges,
};
use crate::{Database, Statistics, StoreError, compute_reserved_bytes, remove_tree};

/// The description of the files of one checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct Image {
    /// The index of the last commit that the files contain.
    pub index: u64,
    pub(super) purge: Option<Purge>,
    pub(super) lists: [TableList; Keyspace::ALL.len()],
    /// The tables and blob files.
    pub files: Vec<ImageFile>,
}

/// An [`Image`] of this database, whose files stay on disk until it is dropped.
pub struct OpenImage {
    /// The description.
    pub image: Image,
    /// The metadata of its checkpoint.
    pub metadata: Bytes,
    /// No file has rows of a later commit. It exceeds `image.index` after an interrupted checkpoint.
    pub max_written_index: u64,
    /// The size of the commits up to the checkpoint that were applied since the database was opened.
    pub flushed_bytes: u64,
    damage: DamageHandling,
    engine: Arc<Engine>,
    _views: Vec<View>,
}

/// Who has written an [`Image`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ImageOrigin {
    /// This node. The files become the store's.
    Own,
    /// Like `Own`, but pages stay missing if the disk has room for that. The caller writes those of
    /// [`Database::get_partial_files`] later, and reads wait for them meanwhile.
    OwnOnDemand,
    /// A node that may be malicious. The files are converted to rows.
    Untrusted,
}

impl OpenImage {
    /// Passes the content of a file to `visit`, in chunks of `chunk_bytes`. It reports damage only
    /// after the last chunk. Blocks.
    pub fn read_file<E: From<StoreError>>(
        &self,
        file_index: usize,
        chunk_bytes: usize,
        visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.engine.read_file(&self.image.files[file_index], chunk_bytes, self.damage, visit)
    }
}

impl Database {
    /// Returns the image of the last checkpoint. Blocks while a checkpoint is being written.
    pub fn open_image(&self) -> Result<OpenImage, StoreError> {
        self.open_image_with(DamageHandling::Fail)
    }

    /// Like [`Self::open_image`], with the given handling of `damage`.
    pub fn open_image_with(&self, damage: DamageHandling) -> Result<OpenImage, StoreError> {
        let _checkpoint_guard = self.shared.checkpoint_lock.lock();
        // After a failed checkpoint the engine's rows do not match the manifest.
        self.shared.check_failure()?;
        let Manifest { checkpoint, max_written_index, purge, .. } =
            self.shared.progress.lock().manifest.clone();
        let Statistics { commit_bytes, unflushed_bytes, .. } =
            self.shared.progress.lock().statistics;
        let engine = self.shared.get_engine();
        let (mut lists, mut files, mut views) = (Vec::new(), Vec::new(), Vec::new());
        for keyspace in Keyspace::ALL {
            let tree = engine.get_tree(keyspace).create_image(damage)?;
            lists.push(tree.list);
            files.extend(tree.files);
            views.push(tree.view);
        }
        let lists = lists.try_into().expect("each keyspace has a list");
        let image = Image { index: checkpoint.index, purge, lists, files };
        Ok(OpenImage {
            image,
            metadata: checkpoint.metadata,
            max_written_index,
            flushed_bytes: commit_bytes - unflushed_bytes,
            damage,
            engine,
            _views: views,
        })
    }

    /// Like [`Self::install_batches`], if `batches` are the commits that follow `image`. It calls
    /// `write_pages` with the pages that it needs, of which some may be written already.
    pub fn install_image(
        &self,
        image: &Image,
        origin: ImageOrigin,
        mut write_pages: impl FnMut(&PartialFiles, Vec<PageRange>) -> Result<(), StoreError>,
        index: u64,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let budget = self.shared.budget;
        let manifest = Manifest { purge: image.purge, ..Manifest::from_index(index) };
        self.replace_engine(manifest, |path| {
            if origin == ImageOrigin::Untrusted {
                let (engine, image_path) = (Engine::open(path, budget)?, path.join("image"));
                let files = PartialFiles::create(&image_path, &image.lists, &image.files)?;
                write_pages(&files, files.list_all_pages())?;
                engine.load_batches(index, budget, convert_to_batches(&files).chain(batches))?;
                return remove_tree(&image_path).map(|()| engine);
            }
            let files = Arc::new(PartialFiles::create(path, &image.lists, &image.files)?);
            let mut written_pages = None;
            let mut write_required_pages = |log_bytes| {
                let pages = self.select_required_pages(&files, origin, log_bytes)?;
                if written_pages < Some(pages) {
                    written_pages = Some(pages);
                    write_pages(&files, files.list_required_pages(pages))?;
                }
                Ok::<_, StoreError>(())
            };
            write_required_pages(0)?;
            let engine = Engine::open_partial(path, budget, Some(files.clone()))?;
            let mut log_bytes = 0;
            let batches = batches.map(|batch| {
                let previous_bytes = log_bytes;
                log_bytes += batch.as_ref().map_or(0, Bytes::len) as u64;
                if previous_bytes / CHECK_INTERVAL_BYTES < log_bytes / CHECK_INTERVAL_BYTES {
                    write_required_pages(log_bytes)?;
                }
                batch
            });
            std::thread::scope(|scope| {
                let sync = scope.spawn(|| files.sync_files());
                engine.load_batches(index, budget, batches)?;
                sync.join().unwrap_or_else(|_| Err(StoreError::Panicked("restore".to_owned())))
            })?;
            if files.get_missing_bytes() == 0 {
                files.finish()?
            } else {
                files.save_progress()?
            }
            Ok(engine)
        })
    }

    /// Returns the pages of `files` without which an installation cannot continue after `log_bytes` of
    /// batches. No sweep runs while a page is missing, so the rest must fit without one.
    pub(crate) fn select_required_pages(
        &self,
        files: &PartialFiles,
        origin: ImageOrigin,
        log_bytes: u64,
    ) -> Result<RequiredPages, StoreError> {
        let store_bytes = files.get_total_bytes().saturating_add(log_bytes);
        let needed_bytes = files.get_missing_bytes() + compute_reserved_bytes(store_bytes);
        Ok(
            if origin != ImageOrigin::OwnOnDemand
                || needed_bytes > self.shared.get_available_bytes()?
            {
                RequiredPages::All
            } else if needs_merges(self.shared.budget, log_bytes) {
                RequiredPages::FirstLevels
            } else {
                RequiredPages::Metadata
            },
        )
    }

    /// Returns the files of a restore that has not finished.
    pub fn get_partial_files(&self) -> Option<Arc<PartialFiles>> {
        self.shared.get_engine().partial_files.clone().filter(|files| !files.is_finished())
    }
}

/// Far below the reserve of free space, and below the smallest run of a bulk load.
const CHECK_INTERVAL_BYTES: u64 = 256 << 10;
