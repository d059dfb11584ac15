//! The files of an image while they are being restored: sparse files, and which pages they have.
//!
//! A read of a missing page requests it and waits. The presence of pages is not stored. Instead, a
//! marker file lists the files that may lack pages, and the next process takes all of those for missing.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use itertools::Itertools;
use lsm_tree::table::IndexBlock;
use parking_lot::{Condvar, Mutex};
use rustix::io::Errno;
use vireo_state::Keyspace;

use super::{ImageFile, PAGE_BYTES, TableList};
use crate::engine::get_tree_path;
use crate::engine::integrity::FILE_DIRECTORY_NAMES;
use crate::engine::levels::LAST_LEVEL;
use crate::{
    StoreError, create_directory, get_available_bytes, read_checked_file, remove_durably,
    write_checked_file,
};

/// Consecutive pages of one file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRange {
    /// The index of the file in its image.
    pub file_index: usize,
    /// The indexes of the pages.
    pub pages: Range<u64>,
}

/// The pages for which the installation of an image waits. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RequiredPages {
    /// The engine cannot open without them.
    Metadata,
    /// It cannot merge level 0 without them.
    FirstLevels,
    All,
}

/// The destination of a restore. Any thread may write any page, also repeatedly.
pub struct PartialFiles {
    pub(super) directory: PathBuf,
    pub(super) files: Vec<PartialFile>,
    /// By keyspace, whether it is a table, and id.
    file_indexes: HashMap<(Keyspace, bool, u64), usize>,
    /// The paths of the table lists.
    list_paths: Vec<PathBuf>,
    total_page_count: u64,
    missing_page_count: AtomicU64,
    is_finished: AtomicBool,
    /// The indexes of the files that the marker lists. The lock orders the marker's changes.
    unsaved_indexes: Mutex<Vec<usize>>,
    /// Each waiting thread has one entry at most.
    requests: Mutex<VecDeque<PageRange>>,
    request_added: Condvar,
    pages_written: Condvar,
}

pub(super) struct PartialFile {
    pub description: ImageFile,
    /// One bit for each page, set once it is written.
    present_pages: Box<[AtomicU64]>,
    missing_page_count: AtomicU64,
    /// Cached by the first read, until the file is complete.
    pub top_level_index: Mutex<Option<IndexBlock>>,
}

/// The files that may lack pages, or `None` while the engine could not be opened after a crash.
type Marker = Option<Vec<ImageFile>>;

/// The files of one keyspace.
#[derive(Clone)]
pub(in crate::engine) struct PartialTree {
    pub files: Arc<PartialFiles>,
    pub keyspace: Keyspace,
}

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(true) };
}

/// Runs `read`, in which a read of a missing page fails with [`ErrorKind::WouldBlock`].
#[inline]
pub(crate) fn without_waiting<T>(read: impl FnOnce() -> T) -> T {
    struct Guard;
    impl Drop for Guard {
        fn drop(&mut self) {
            MAY_WAIT.set(true);
        }
    }
    MAY_WAIT.set(false);
    let _guard = Guard;
    read()
}

/// Reports damage if a restore into `engine_directory` has not finished.
pub(crate) fn check_completion(engine_directory: &Path) -> Result<(), StoreError> {
    let path = engine_directory.join(MARKER_FILE_NAME);
    match path.try_exists().map_err(StoreError::from_read(&path))? {
        true => Err(StoreError::from_damage(engine_directory, INTERRUPTED_RESTORE)),
        false => Ok(()),
    }
}

impl PartialFiles {
    /// Creates the engine `directory` with `lists` and with empty `files`.
    pub(crate) fn create(
        directory: &Path,
        lists: &[TableList],
        files: &[ImageFile],
    ) -> Result<Self, StoreError> {
        create_directory(directory)?;
        let total_page_count =
            files.iter().map(ImageFile::count_pages).fold(0, u64::saturating_add);
        if total_page_count > get_available_bytes(directory)? / PAGE_BYTES as u64 {
            return Err(StoreError::from_io("restore", directory)(Errno::NOSPC.into()));
        }
        write_checked_file(&directory.join(MARKER_FILE_NAME), &Marker::None)?;
        let mut list_paths = Vec::new();
        for (keyspace, list) in Keyspace::ALL.into_iter().zip(lists) {
            let tree_path = get_tree_path(directory, keyspace);
            create_directory(&tree_path)?;
            FILE_DIRECTORY_NAMES
                .iter()
                .try_for_each(|name| create_directory(&tree_path.join(name)))?;
            for (name, content) in
                [(format!("v{}", list.version), &list.content), ("current".into(), &list.pointer)]
            {
                let path = tree_path.join(name);
                fs::write(&path, content).map_err(StoreError::from_io("write", &path))?;
                list_paths.push(path);
            }
        }
        for description in files {
            let path = description.get_path(directory);
            File::create_new(&path)
                .and_then(|file| file.set_len(description.byte_count))
                .map_err(StoreError::from_io("create", &path))?;
        }
        Ok(Self::new(directory, files, list_paths))
    }

    /// Returns the files of an interrupted restore into the engine `directory`, if there is one that
    /// can continue. The caller opens the engine, and then calls [`Self::forget_removed_files`].
    pub(crate) fn reopen(directory: &Path) -> Result<Option<Self>, StoreError> {
        let marker = read_checked_file::<Marker>(&directory.join(MARKER_FILE_NAME))?;
        let Some(descriptions) = marker.flatten() else { return Ok(None) };
        let files = Self::new(directory, &descriptions, Vec::new());
        for PageRange { file_index, pages } in files.list_required_pages(RequiredPages::Metadata) {
            files.mark_present(file_index, pages);
        }
        Ok(Some(files))
    }

    /// Stops awaiting the files that the engine has removed, because it may reuse their ids.
    pub(crate) fn forget_removed_files(&self) -> Result<(), StoreError> {
        for (file_index, PartialFile { description, .. }) in self.files.iter().enumerate() {
            let path = description.get_path(&self.directory);
            if !path.try_exists().map_err(StoreError::from_read(&path))? {
                self.mark_present(file_index, 0..description.count_pages());
            }
        }
        self.save_progress()
    }

    fn new(directory: &Path, files: &[ImageFile], list_paths: Vec<PathBuf>) -> Self {
        let create_file = |description: &ImageFile| PartialFile {
            description: description.clone(),
            present_pages: (0..description.count_pages().div_ceil(64))
                .map(|_| AtomicU64::new(0))
                .collect(),
            missing_page_count: description.count_pages().into(),
            top_level_index: Mutex::default(),
        };
        let total_page_count = files.iter().map(ImageFile::count_pages).sum();
        Self {
            directory: directory.to_owned(),
            files: files.iter().map(create_file).collect(),
            file_indexes: files.iter().map(get_file_key).zip(0..).collect(),
            list_paths,
            total_page_count,
            missing_page_count: total_page_count.into(),
            is_finished: false.into(),
            unsaved_indexes: Vec::from_iter(0..files.len()).into(),
            requests: Mutex::default(),
            request_added: Condvar::new(),
            pages_written: Condvar::new(),
        }
    }

    /// Iterates over the files in the order of their indexes, with `None` for each complete one.
    pub fn iterate_files(&self) -> impl Iterator<Item = Option<&ImageFile>> {
        self.files.iter().map(|file| (!file.is_complete()).then_some(&file.description))
    }

    /// Returns the size of all pages.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_page_count * PAGE_BYTES as u64
    }

    /// Returns the size of the pages that are not written yet.
    pub fn get_missing_bytes(&self) -> u64 {
        self.missing_page_count.load(Ordering::Acquire) * PAGE_BYTES as u64
    }

    /// Returns whether [`Self::finish`] has succeeded.
    pub fn is_finished(&self) -> bool {
        self.is_finished.load(Ordering::Acquire)
    }

    /// Returns the ranges of `required`.
    pub(crate) fn list_required_pages(&self, required: RequiredPages) -> Vec<PageRange> {
        if required == RequiredPages::All {
            return self.list_all_pages();
        }
        let merges_first_level = required == RequiredPages::FirstLevels;
        let list_ranges = |(file_index, PartialFile { description, .. }): (usize, &PartialFile)| {
            let end = description.byte_count;
            let byte_ranges = match &description.table {
                None => [end.saturating_sub(MAX_BLOB_METADATA_BYTES)..end, 0..0],
                Some(table) if merges_first_level && table.level <= 1 => [0..end, 0..0],
                Some(table) => [table.top_level_index.clone(), table.metadata_offset..end],
            };
            byte_ranges.map(|bytes| PageRange { file_index, pages: convert_to_pages(bytes) })
        };
        self.files.iter().enumerate().flat_map(list_ranges).collect()
    }

    /// Returns all pages, in the order in which reads are likely to need them.
    pub fn list_all_pages(&self) -> Vec<PageRange> {
        let files = self.files.iter().map(|file| &file.description).enumerate();
        let files = files.sorted_by_key(|(_, file)| {
            let level = file.table.as_ref().map(|table| usize::from(table.level));
            let rank = match (file.get_keyspace(), level) {
                // Checkpoints cannot be compacted without these.
                (_, Some(0 | 1)) => 0,
                (Keyspace::Records | Keyspace::Queues, Some(_)) => 1,
                (Keyspace::MessageKeys, Some(LAST_LEVEL)) => 5,
                (_, Some(_)) => 2,
                (Keyspace::Queues, None) => 3,
                (_, None) => 4,
            };
            (rank, level, Reverse(file.id))
        });
        files
            .map(|(file_index, file)| PageRange { file_index, pages: 0..file.count_pages() })
            .collect()
    }

    /// Returns the parts of `range` that are not written yet.
    pub fn list_missing_pages(&self, range: PageRange) -> impl Iterator<Item = PageRange> {
        let PageRange { file_index, pages } = range;
        let missing = pages.filter(move |&page| !self.files[file_index].has_page(page));
        let ranges = missing.map(|page| page..page + 1).coalesce(|first, second| {
            if first.end == second.start {
                Ok(first.start..second.end)
            } else {
                Err((first, second))
            }
        });
        ranges.map(move |pages| PageRange { file_index, pages })
    }

    /// Returns the oldest ranges for which reads wait, up to `max_count`. Blocks for up to `timeout`
    /// while there is none. The caller writes them, or passes them to [`Self::return_requests`].
    pub fn take_requests(&self, max_count: usize, timeout: Duration) -> Vec<PageRange> {
        let mut requests = self.requests.lock();
        self.request_added.wait_while_for(&mut requests, |requests| requests.is_empty(), timeout);
        let count = requests.len().min(max_count);
        requests.drain(..count).collect()
    }

    /// Queues those of `ranges` again that still have a missing page.
    pub fn return_requests(&self, mut ranges: Vec<PageRange>) {
        ranges.retain(|range| !self.has_pages(range));
        self.requests.lock().extend(ranges);
        self.request_added.notify_all();
    }

    /// Writes the whole pages `content` from `first_page` on, and wakes the reads that wait for them.
    pub fn write_pages(
        &self,
        file_index: usize,
        first_page: u64,
        content: &[u8],
    ) -> Result<(), StoreError> {
        let (file, offset) = (&self.files[file_index], first_page * PAGE_BYTES as u64);
        let path = file.description.get_path(&self.directory);
        let length = (file.description.byte_count - offset).min(content.len() as u64) as usize;
        let output = File::options().write(true).open(&path);
        ignore_removed_file(
            output.and_then(|output| output.write_all_at(&content[..length], offset)),
        )
        .map_err(StoreError::from_io("write", &path))?;
        self.mark_present(file_index, first_page..first_page + (content.len() / PAGE_BYTES) as u64);
        Ok(())
    }

    fn mark_present(&self, file_index: usize, pages: Range<u64>) {
        let file = &self.files[file_index];
        let new_count = pages.filter(|&page| file.mark_present(page)).count() as u64;
        if file.missing_page_count.fetch_sub(new_count, Ordering::AcqRel) == new_count {
            *file.top_level_index.lock() = None;
        }
        self.missing_page_count.fetch_sub(new_count, Ordering::AcqRel);
        // A reader that has not seen the pages is waiting once this lock is free.
        drop(self.requests.lock());
        self.pages_written.notify_all();
    }

    /// Makes the written pages of one file durable. After an error, no later call proves that.
    pub fn sync_file(&self, file_index: usize) -> Result<(), StoreError> {
        sync_path(&self.files[file_index].description.get_path(&self.directory))
    }

    /// Makes the table lists, the files' names and their written pages durable. Blocks.
    pub(crate) fn sync_files(&self) -> Result<(), StoreError> {
        (0..self.files.len()).try_for_each(|index| self.sync_file(index))?;
        self.list_paths.iter().try_for_each(|path| sync_path(path))?;
        Keyspace::ALL.into_iter().try_for_each(|keyspace| {
            let tree_path = get_tree_path(&self.directory, keyspace);
            FILE_DIRECTORY_NAMES.iter().try_for_each(|name| sync_path(&tree_path.join(name)))?;
            sync_path(&tree_path)
        })
    }

    /// Lets a later process continue the restore without the files that are complete. The pages with which
    /// the engine opens must be durable. Blocks.
    pub fn save_progress(&self) -> Result<(), StoreError> {
        let mut indexes = self.unsaved_indexes.lock();
        let (complete, partial): (Vec<_>, Vec<_>) =
            indexes.iter().partition(|&&index| self.files[index].is_complete());
        complete.into_iter().try_for_each(|index| self.sync_file(index))?;
        // Another restore may have replaced the engine.
        if !self.is_finished() && self.directory.exists() {
            let descriptions = partial.iter().map(|&index| self.files[index].description.clone());
            write_checked_file::<Marker>(
                &self.directory.join(MARKER_FILE_NAME),
                &Some(descriptions.collect()),
            )?;
        }
        *indexes = partial;
        Ok(())
    }

    /// Makes the files durable, and lets any process open them. Blocks, first until no page is missing.
    pub fn finish(&self) -> Result<(), StoreError> {
        // Another thread may have marked the last pages as present, and not yet counted them.
        self.wait_for_all_pages();
        self.sync_files()?;
        let _marker_guard = self.unsaved_indexes.lock();
        if self.directory.exists() {
            remove_durably(&self.directory.join(MARKER_FILE_NAME))?;
        }
        self.is_finished.store(true, Ordering::Release);
        Ok(())
    }

    /// Blocks until no page is missing.
    pub(crate) fn wait_for_all_pages(&self) {
        self.pages_written.wait_while(&mut self.requests.lock(), |_| self.get_missing_bytes() > 0);
    }

    /// Blocks until `bytes` of `file`, which need not belong to the image, are present.
    pub(super) fn wait_for_bytes(&self, file: &ImageFile, bytes: Range<u64>) {
        if let Some(&file_index) = self.file_indexes.get(&get_file_key(file)) {
            self.wait_for_pages(PageRange { file_index, pages: convert_to_pages(bytes) });
        }
    }

    /// Returns once `bytes` of a file are present. See [`without_waiting`].
    pub(in crate::engine) fn fetch_bytes(
        &self,
        file_index: usize,
        bytes: Range<u64>,
    ) -> io::Result<()> {
        if bytes.end > self.files[file_index].description.byte_count {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let range = PageRange { file_index, pages: convert_to_pages(bytes) };
        if !MAY_WAIT.get() && !self.has_pages(&range) {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.wait_for_pages(range);
        Ok(())
    }

    fn wait_for_pages(&self, range: PageRange) {
        if !self.has_pages(&range) {
            let mut requests = self.requests.lock();
            requests.push_back(range.clone());
            self.request_added.notify_one();
            self.pages_written.wait_while(&mut requests, |_| !self.has_pages(&range));
            requests.retain(|request| *request != range);
        }
    }

    fn has_pages(&self, range: &PageRange) -> bool {
        range.pages.clone().all(|page| self.files[range.file_index].has_page(page))
    }
}

impl PartialFile {
    fn is_complete(&self) -> bool {
        self.missing_page_count.load(Ordering::Acquire) == 0
    }

    fn has_page(&self, page: u64) -> bool {
        self.present_pages[page as usize / 64].load(Ordering::Acquire) & (1 << (page % 64)) != 0
    }

    /// Returns whether `page` was missing.
    fn mark_present(&self, page: u64) -> bool {
        let bit = 1 << (page % 64);
        self.present_pages[page as usize / 64].fetch_or(bit, Ordering::AcqRel) & bit == 0
    }
}

impl PartialTree {
    /// Returns the index of a table or blob file, if it has a missing page.
    pub fn find_partial_file(&self, is_table: bool, id: u64) -> Option<usize> {
        let index = *self.files.file_indexes.get(&(self.keyspace, is_table, id))?;
        (!self.files.files[index].is_complete()).then_some(index)
    }
}

fn get_file_key(file: &ImageFile) -> (Keyspace, bool, u64) {
    (file.get_keyspace(), file.table.is_some(), file.id)
}

fn convert_to_pages(bytes: Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES as u64..bytes.end.div_ceil(PAGE_BYTES as u64)
}

fn sync_path(path: &Path) -> Result<(), StoreError> {
    ignore_removed_file(File::open(path).and_then(|file| file.sync_all()))
        .map_err(StoreError::from_io("fsync", path))
}

/// The engine removes a file once no read can reach it.
fn ignore_removed_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

const MARKER_FILE_NAME: &str = "incomplete";
const INTERRUPTED_RESTORE: &str = "the process ended before it had read all tables from its mirror";
/// The metadata and the trailer of a blob file have two keys and about 500 further bytes.
const MAX_BLOB_METADATA_BYTES: u64 = 2 * vireo_state::MAX_KEY_BYTES as u64 + 2048;
