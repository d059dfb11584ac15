//! Copy format 3: an *image* is the store's own immutable files, which the mirror holds in *packs*.
//!
//! A pack is a part that consists of pages. Its first page lists its files, and each file starts with
//! a page. An image's last pack has the description of the image, and its label names the others.
//! Consecutive images share the packs of the files that have not changed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vireo_protocol::mirror::PAGE_BYTES;
use vireo_protocol::{decode, encode};

/// The hash of a [`PackDirectory`]. Packs with equal ids have equal pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId(pub u128);

/// What a [`PartLabel`](crate::PartLabel) says about a pack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackLabel {
    /// The id, to which each page is bound.
    pub id: PackId,
    /// The number of pages, with the directory.
    pub page_count: u64,
    /// The store's expired index when it had every file of the pack. It changes with each purge.
    pub expired_index: u64,
    /// If the pack completes an image: the packs with the image's files.
    pub image: Option<Vec<PackId>>,
}

/// One file of a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackFile {
    /// Equal for equal content.
    pub content_id: u128,
    /// Zeros fill the last page.
    pub page_count: u64,
}

/// The first page of a pack.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PackDirectory(pub Vec<PackFile>);

impl PackFile {
    /// Describes a file with `content`.
    pub fn from_content(content: &[u8]) -> Self {
        Self {
            content_id: compute_hash(content),
            page_count: content.len().div_ceil(PAGE_BYTES) as u64,
        }
    }
}

impl PackDirectory {
    /// Returns the directory in `page`, unless that is malformed.
    pub fn from_page(page: &[u8]) -> Option<Self> {
        let (length, content) = page.split_first_chunk()?;
        decode(content.get(..usize::from(u16::from_le_bytes(*length)))?).ok()
    }

    /// Returns the content of the first page.
    pub fn to_page(&self) -> Vec<u8> {
        let content = encode(self);
        assert!(content.len() + 2 <= PAGE_BYTES, "a pack has {} files", self.0.len());
        [&(content.len() as u16).to_le_bytes()[..], &content].concat()
    }

    /// Returns the id of the pack.
    pub fn compute_id(&self) -> PackId {
        PackId(compute_hash(&encode(self)))
    }

    /// Returns the number of pages of the pack.
    pub fn count_pages(&self) -> u64 {
        self.0.iter().map(|file| file.page_count).fold(1, u64::saturating_add)
    }

    /// Iterates over the files, each with the index of its first page in the pack.
    pub fn iterate_files(&self) -> impl Iterator<Item = (PackFile, u64)> {
        self.0.iter().scan(1_u64, |next_page, &file| {
            Some((file, std::mem::replace(next_page, next_page.saturating_add(file.page_count))))
        })
    }
}

/// A pack that the mirror holds.
#[derive(Clone, Copy, Debug)]
pub struct StoredPack<'a> {
    /// The epoch of its segment.
    pub epoch: u64,
    /// Its label.
    pub label: &'a PackLabel,
    /// Its files.
    pub directory: &'a PackDirectory,
}

/// Which packs an image may reuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackReuse {
    /// All, because the store has missing pages, and reads them from these packs.
    All,
    /// Those that are worth their space.
    Efficient {
        /// The packs of earlier segments are sent again.
        min_epoch: u64,
        /// So is a pack with a deleted file, if a purge has followed its upload.
        expired_index: u64,
    },
}

/// How a mirror gets the files of an image.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ImagePlan {
    /// The packs that it has already.
    pub reused_packs: Vec<PackId>,
    /// The packs to send, as indexes of files.
    pub new_packs: Vec<Vec<usize>>,
}

impl ImagePlan {
    /// Plans the image of `files`. Each has a class of files that are deleted at about the same time.
    pub fn compute(
        files: &[(PackFile, u16)],
        stored_packs: &[StoredPack],
        reuse: PackReuse,
    ) -> Self {
        let total_page_count: u64 = files.iter().map(|(file, _)| file.page_count).sum();
        let max_page_count = (total_page_count / TYPICAL_PACK_COUNT).max(MIN_PACK_PAGE_LIMIT);
        let mut missing_ids = BTreeSet::from_iter(files.iter().map(|(file, _)| file.content_id));
        let mut packs = stored_packs.to_vec();
        packs.sort_by_key(|pack| Reverse(pack.label.page_count));
        let mut plan = Self::default();
        for StoredPack { epoch, label, directory } in packs {
            let live_files =
                directory.0.iter().filter(|file| missing_ids.contains(&file.content_id));
            let live_count = live_files.map(|file| file.page_count).sum::<u64>();
            let dead_count = directory.count_pages() - 1 - live_count;
            let is_reusable = match reuse {
                PackReuse::All => true,
                PackReuse::Efficient { min_epoch, expired_index } => {
                    let is_small = live_count < max_page_count / 2
                        && directory.0.len() < MAX_PACK_FILE_COUNT / 2;
                    epoch >= min_epoch
                        && dead_count
                            <= if label.expired_index == expired_index { live_count / 2 } else { 0 }
                        && !(is_small && plan.reused_packs.len() >= MAX_REUSED_PACK_COUNT)
                }
            };
            if is_reusable && live_count > 0 {
                plan.reused_packs.push(label.id);
                directory.0.iter().for_each(|file| _ = missing_ids.remove(&file.content_id));
            }
        }
        let mut indexes = Vec::from_iter(
            (0..files.len()).filter(|&index| missing_ids.contains(&files[index].0.content_id)),
        );
        indexes.sort_by_key(|&index| files[index].1);
        let mut page_count = 0;
        for index in indexes {
            let (file, class) = files[index];
            let has_room = |pack: &&mut Vec<usize>| {
                let is_same_class = pack.last().is_some_and(|&last| files[last].1 == class);
                pack.len() < MAX_PACK_FILE_COUNT
                    && page_count
                        < if is_same_class { max_page_count } else { MIXED_PACK_PAGE_LIMIT }
            };
            match plan.new_packs.last_mut().filter(has_room) {
                Some(pack) => pack.push(index),
                None => {
                    plan.new_packs.push(vec![index]);
                    page_count = 0;
                }
            }
            page_count += file.page_count;
        }
        plan
    }
}

fn compute_hash(content: &[u8]) -> u128 {
    u128::from_le_bytes(blake3::hash(content).as_bytes().as_chunks().0[0])
}

/// An entry of the directory has up to 29 bytes.
const MAX_PACK_FILE_COUNT: usize = 256;
/// A pack ends with the file that brings it to this share of the store, and at least to 48 MiB, which
/// is below the size of a full table.
const TYPICAL_PACK_COUNT: u64 = 1024;
const MIN_PACK_PAGE_LIMIT: u64 = (48 << 20) / PAGE_BYTES as u64;
/// Each pack costs the mirror three syncs, so a smaller one also takes files of the next class.
const MIXED_PACK_PAGE_LIMIT: u64 = (2 << 20) / PAGE_BYTES as u64;
/// Beyond this number, small packs are merged. A mirror lists about 4,000 parts of one relay.
const MAX_REUSED_PACK_COUNT: usize = 1536;

#[cfg(test)]
mod tests {
    use super::*;

    const REUSE: PackReuse = PackReuse::Efficient { min_epoch: 2, expired_index: 7 };

    fn create_file(content_id: u128, page_count: u64) -> PackFile {
        PackFile { content_id, page_count }
    }

    fn create_label(directory: &PackDirectory, expired_index: u64) -> PackLabel {
        PackLabel {
            id: directory.compute_id(),
            page_count: directory.count_pages(),
            expired_index,
            image: None,
        }
    }

    #[test]
    fn pack_is_sent_again_if_it_is_old_or_wasteful_or_has_purged_files() {
        let count_reused = |dead_count, epoch, expired_index, reuse| {
            let directory = PackDirectory(vec![create_file(1, 100), create_file(2, dead_count)]);
            let label = create_label(&directory, expired_index);
            let stored = [StoredPack { epoch, label: &label, directory: &directory }];
            let plan = ImagePlan::compute(&[(create_file(1, 100), 0)], &stored, reuse);
            assert_eq!(plan.reused_packs.len() + plan.new_packs.len(), 1);
            plan.reused_packs.len()
        };
        assert_eq!(count_reused(50, 2, 7, REUSE), 1);
        assert_eq!(count_reused(51, 2, 7, REUSE), 0);
        assert_eq!(count_reused(0, 1, 7, REUSE), 0);
        assert_eq!(count_reused(0, 2, 6, REUSE), 1);
        assert_eq!(count_reused(1, 2, 6, REUSE), 0);
        assert_eq!(count_reused(900, 1, 6, PackReuse::All), 1);
    }

    #[test]
    fn number_of_packs_stays_bounded_while_each_image_adds_a_small_file() {
        let mut files = Vec::from_iter((0..1500).map(|id| (create_file(id, 10), 0)));
        let mut directories = Vec::from_iter(files.iter().map(|file| PackDirectory(vec![file.0])));
        for content_id in 1500..1700 {
            files.push((create_file(content_id, 10), 0));
            let labels =
                Vec::from_iter(directories.iter().map(|directory| create_label(directory, 7)));
            let packs = labels.iter().zip(&directories);
            let stored = Vec::from_iter(packs.map(|(label, directory)| StoredPack {
                epoch: 2,
                label,
                directory,
            }));
            let plan = ImagePlan::compute(&files, &stored, REUSE);
            let reused_ids = BTreeSet::from_iter(plan.reused_packs);
            let mut ids = labels.iter().map(|label| label.id);
            directories.retain(|_| reused_ids.contains(&ids.next().unwrap()));
            let create_directory = |pack: &Vec<usize>| {
                PackDirectory(pack.iter().map(|&index| files[index].0).collect())
            };
            assert!(plan.new_packs.len() <= 2);
            directories.extend(plan.new_packs.iter().map(create_directory));
            assert_eq!(
                directories.iter().map(|directory| directory.0.len()).sum::<usize>(),
                files.len()
            );
            assert!(directories.len() <= MAX_REUSED_PACK_COUNT + 2);
        }
    }

    #[test]
    fn largest_directory_fits_in_a_page() {
        let directory = PackDirectory(vec![create_file(u128::MAX, u64::MAX); MAX_PACK_FILE_COUNT]);
        let mut page = directory.to_page();
        page.resize(PAGE_BYTES, 0);
        assert_eq!(PackDirectory::from_page(&page), Some(directory));
    }
}
