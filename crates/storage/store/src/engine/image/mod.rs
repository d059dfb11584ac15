//! An *image* is the list of an engine's immutable files at one checkpoint. See
//! `journal/mirror-copy-format-3.md`.

mod partial_files;
mod partial_table;
mod untrusted;

use std::fs::{self, File};
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lsm_tree::{AbstractTree, Table};
pub(super) use partial_files::PartialTree;
pub use partial_files::{PageRange, PartialFiles};
pub(crate) use partial_files::{RequiredPages, check_completion, without_waiting};
use serde::{Deserialize, Serialize};
pub(crate) use untrusted::convert_to_batches;
use vireo_state::Keyspace;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::integrity::{FILE_DIRECTORY_NAMES, read_table_list};
use super::view::View;
use super::{Engine, Tree, get_tree_path};
use crate::StoreError;

/// The unit in which the files of an image are copied.
pub const PAGE_BYTES: usize = 8 << 10;

/// What the copy of an image does about damaged files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DamageHandling {
    /// It fails.
    Fail,
    /// It copies them unchanged, so that the same reads fail in the copy.
    Copy,
}

/// A table or a blob file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageFile {
    keyspace_index: u8,
    id: u64,
    /// Of the whole file.
    checksum: u128,
    byte_count: u64,
    /// `None` for a blob file.
    table: Option<TableLayout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TableLayout {
    level: u8,
    /// The data blocks precede this offset.
    data_bytes: u64,
    top_level_index: Range<u64>,
    /// The engine reads the top-level index and everything from this offset when it opens the table.
    metadata_offset: u64,
}

/// The files `current` and `v{version}` of one tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableList {
    pub(super) version: u64,
    pub(super) pointer: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub(super) content: Vec<u8>,
}

/// The image of one tree. It keeps the files on disk.
pub(crate) struct TreeImage {
    pub list: TableList,
    /// The tables, newest run first, and then the blob files.
    pub files: Vec<ImageFile>,
    pub view: View,
}

impl ImageFile {
    /// Returns an id that is equal for equal content, in any image of any copy of the store.
    pub fn compute_content_id(&self) -> u128 {
        let fields = (self.keyspace_index, self.id, self.checksum, self.byte_count);
        xxh3_128(&postcard::to_stdvec(&fields).expect("integers have a postcard encoding"))
    }

    /// Returns a number that is equal for files which are deleted at about the same time.
    pub fn get_lifetime_class(&self) -> u16 {
        u16::from_be_bytes([
            self.table.as_ref().map_or(u8::MAX, |table| table.level),
            self.keyspace_index,
        ])
    }

    /// Returns the number of pages, of which the last may be incomplete.
    pub fn count_pages(&self) -> u64 {
        self.byte_count.div_ceil(PAGE_BYTES as u64)
    }

    /// An untrusted index selects some valid keyspace.
    fn get_keyspace(&self) -> Keyspace {
        Keyspace::ALL[usize::from(self.keyspace_index) % Keyspace::ALL.len()]
    }

    fn get_path(&self, engine_directory: &Path) -> PathBuf {
        let name = FILE_DIRECTORY_NAMES[usize::from(self.table.is_none())];
        get_tree_path(engine_directory, self.get_keyspace()).join(name).join(self.id.to_string())
    }
}

impl TableLayout {
    fn from_table(table: &Table, level: usize) -> Self {
        let regions = &table.regions;
        let metadata = regions.filter_tli.or(regions.filter).or(regions.linked_blob_files);
        let index_offset = *regions.tli.offset();
        Self {
            level: level as u8,
            data_bytes: regions.index.map_or(index_offset, |index| *index.offset()),
            top_level_index: index_offset..index_offset + u64::from(regions.tli.size()),
            metadata_offset: *metadata.unwrap_or(regions.metadata).offset(),
        }
    }
}

impl Tree {
    /// Returns the present files. The caller prevents a concurrent checkpoint. Blocks.
    pub fn create_image(&self, damage: DamageHandling) -> Result<TreeImage, StoreError> {
        loop {
            let (view, version) = View::from_tree_with_version(self.inner());
            match read_table_list(self.path()) {
                // A restore would reproduce the quarantine.
                _ if self.is_quarantined() && damage == DamageHandling::Fail => {
                    return Err(StoreError::from_damage(self.path(), "its tables are quarantined"));
                }
                Ok(list) if list.version == version => {
                    return Ok(TreeImage { list, files: self.describe_files(&view)?, view });
                }
                Err(error) if version == self.inner().current_version().id() => {
                    return Err(self.record_error(error));
                }
                // A compaction is replacing the list.
                _ => self.check_list_failure()?,
            }
            std::thread::sleep(LIST_RETRY_DELAY);
        }
    }

    fn describe_files(&self, view: &View) -> Result<Vec<ImageFile>, StoreError> {
        let tables = view.iterate_tables().map(|(level, table)| {
            (
                &**table.path,
                table.id(),
                table.checksum(),
                Some(TableLayout::from_table(table, level)),
            )
        });
        let blob_files = view
            .blobs()
            .iterate_files()
            .map(|file| (file.path(), file.id(), file.checksum(), None));
        let describe_file = |(path, id, checksum, table): (&Path, _, lsm_tree::Checksum, _)| {
            let byte_count = fs::metadata(path).map_err(StoreError::from_read(path))?.len();
            let (keyspace_index, checksum) = (self.keyspace() as u8, checksum.into_u128());
            Ok(ImageFile { keyspace_index, id, checksum, byte_count, table })
        };
        tables.chain(blob_files).map(describe_file).collect()
    }
}

impl Engine {
    /// Passes the content of `file` to `visit`, in chunks of `chunk_bytes`. It reports damage only
    /// after the last chunk. Blocks.
    pub fn read_file<E: From<StoreError>>(
        &self,
        file: &ImageFile,
        chunk_bytes: usize,
        damage: DamageHandling,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (tree, path) = (self.get_tree(file.get_keyspace()), file.get_path(&self.directory));
        let convert_error = |error| tree.record_error(StoreError::from_read(&path)(error));
        let mut input = File::open(&path).map_err(convert_error)?;
        let mut buffer = vec![0; file.byte_count.min(chunk_bytes as u64) as usize];
        let mut hasher = Xxh3Default::new();
        for offset in (0..file.byte_count).step_by(chunk_bytes) {
            let chunk = &mut buffer[..(file.byte_count - offset).min(chunk_bytes as u64) as usize];
            if let Some(files) = &self.partial_files {
                files.wait_for_bytes(file, offset..offset + chunk.len() as u64);
            }
            input.read_exact(chunk).map_err(convert_error)?;
            hasher.update(chunk);
            visit(chunk)?;
        }
        if hasher.digest128() != file.checksum && damage == DamageHandling::Fail {
            let error = StoreError::from_damage(&path, "checksum mismatch");
            return Err(tree.record_error(error).into());
        }
        Ok(())
    }
}

/// About the time of the fsyncs with which a compaction ends.
const LIST_RETRY_DELAY: Duration = Duration::from_millis(5);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Database, ImageOrigin, StoreConfig, get_available_bytes};

    /// The margins are a quarter of the free space, because other processes use the volume too.
    #[test]
    fn missing_pages_are_not_free_space() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path(), &StoreConfig::default()).unwrap();
        let mut image = database.open_image().unwrap().image;
        let quarter_bytes = get_available_bytes(directory.path()).unwrap() / 4;
        let byte_count = 2 * quarter_bytes;
        image.files.push(ImageFile {
            keyspace_index: 0,
            id: 1,
            checksum: 0,
            byte_count,
            table: None,
        });
        let origin = ImageOrigin::OwnOnDemand;
        database.install_image(&image, origin, |_, _| Ok(()), 0, [].into_iter()).unwrap();
        let statistics = database.collect_statistics();
        assert!(statistics.missing_bytes >= byte_count, "{statistics:?}");
        assert!(
            (quarter_bytes..3 * quarter_bytes).contains(&statistics.available_bytes),
            "{statistics:?}"
        );
        let files = database.get_partial_files().unwrap();
        let other_directory = tempfile::tempdir().unwrap();
        let database = Database::open(other_directory.path(), &StoreConfig::default()).unwrap();
        // The reserve is a tenth of the store.
        for (log_bytes, defers_pages) in [(0, true), (30 * quarter_bytes, false)] {
            let pages = database.select_required_pages(&files, origin, log_bytes).unwrap();
            assert_eq!(pages != RequiredPages::All, defers_pages, "{log_bytes}");
        }
    }
}
