//! A mirror's durable metadata: which numbered file holds which data.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{
    BlockHeader, LogPosition, ReadRange, SegmentId, SegmentSummary, StoredPart,
};

/// Names a segment. Sources choose their ids, so each has its own name space.
pub type SegmentKey = (RelayId, SegmentId);

/// The result of a sequence of [`Change`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) segments: BTreeMap<SegmentKey, StoredSegment>,
    file_count: u64,
    stored_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StoredSegment {
    pub epoch: u64,
    pub last_block: Option<BlockHeader>,
    pub parts: Vec<StoredPart>,
    /// Each file with the index of its first record.
    log_files: Vec<(u64, FileExtent)>,
    tail: Option<LogPosition>,
    pub is_damaged: bool,
}

/// The valid prefix of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileExtent {
    /// The file's number.
    pub file: u64,
    /// The length of the prefix.
    pub byte_count: u64,
}

/// An accepted change of one segment, as the mirror's journal stores it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of the requests")]
pub enum Change {
    Create {
        epoch: u64,
    },
    Append {
        header: BlockHeader,
        byte_count: u64,
    },
    /// Assigns the number of a part's file.
    AllocateFile,
    AddPart(StoredPart),
    Trim {
        through_index: u64,
        part_ids: Vec<u64>,
    },
    MarkDamaged,
    Delete,
    /// Since format 2.
    AppendWithLayout {
        header: BlockHeader,
        byte_count: u64,
        layout: BlockLayout,
    },
}

/// How an appended block is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockLayout {
    /// Zeros precede it, up to [`Self::align_offset`].
    pub is_aligned: bool,
    /// It is synced in its file, and the journal has no copy.
    pub is_direct: bool,
}

impl BlockLayout {
    /// The unit of a direct write, and of the damage that an interrupted write can do.
    pub const PAGE_BYTES: usize = 4096;

    /// Returns the start of an aligned block that follows `offset`. Padding has at least 4 bytes, so
    /// that it reads as a length of 0.
    pub fn align_offset(offset: u64) -> u64 {
        let page_bytes = Self::PAGE_BYTES as u64;
        if offset.is_multiple_of(page_bytes) {
            offset
        } else {
            (offset + 4).next_multiple_of(page_bytes)
        }
    }
}

/// What to do with the files once a [`Change`] is durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FileEffect {
    /// Nothing.
    None,
    /// Write the appended block.
    Write {
        /// The file's number.
        file: u64,
        /// The block's offset.
        offset: u64,
        /// The block's length.
        byte_count: u64,
        /// Whether the block is written before the change is durable, and not from the journal.
        is_direct: bool,
    },
    /// Remove these files.
    Remove(Vec<FileExtent>),
}

impl Catalog {
    /// Applies a change that [`crate::Mirror`] has accepted.
    pub fn apply_change(&mut self, key: SegmentKey, change: &Change) -> FileEffect {
        let segment = self.segments.entry(key).or_default();
        let mut removed = Vec::new();
        match change {
            Change::Create { epoch } => segment.epoch = *epoch,
            &Change::Append { header, byte_count } => {
                return self.append_block(key, header, byte_count, BlockLayout::default());
            }
            &Change::AppendWithLayout { header, byte_count, layout } => {
                return self.append_block(key, header, byte_count, layout);
            }
            Change::AllocateFile => self.file_count += 1,
            Change::AddPart(part) => {
                self.stored_bytes += part.byte_count;
                segment.parts.push(part.clone());
            }
            Change::Trim { through_index, part_ids } => {
                let file_count = segment.find_log_file(through_index.saturating_add(1));
                removed.extend(segment.log_files.drain(..file_count).map(|(_, extent)| extent));
                let parts = segment.parts.extract_if(.., |part| part_ids.contains(&part.id));
                removed.extend(parts.map(|part| get_part_extent(&part)));
            }
            Change::MarkDamaged => segment.is_damaged = true,
            Change::Delete => {
                removed.extend(segment.iterate_files());
                self.segments.remove(&key);
            }
        }
        self.stored_bytes -= removed.iter().map(|extent| extent.byte_count).sum::<u64>();
        if removed.is_empty() { FileEffect::None } else { FileEffect::Remove(removed) }
    }

    /// Returns the size of all files.
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// Returns the epoch of the segment `key`, if it is stored.
    pub fn get_epoch(&self, key: SegmentKey) -> Option<u64> {
        self.segments.get(&key).map(|segment| segment.epoch)
    }

    /// Returns the highest epoch of a segment of `source`.
    pub fn find_last_epoch(&self, source: RelayId) -> Option<u64> {
        self.iterate_source(source).map(|(_, segment)| segment.epoch).max()
    }

    /// Returns the epoch of each segment of `source`.
    pub fn list_epochs(&self, source: RelayId) -> Vec<(SegmentId, u64)> {
        self.iterate_source(source).map(|(id, segment)| (id, segment.epoch)).collect()
    }

    /// Returns the sources that have a segment, in ascending order.
    pub fn list_sources(&self) -> Vec<RelayId> {
        let mut sources: Vec<_> = self.segments.keys().map(|key| key.0).collect();
        sources.dedup();
        sources
    }

    /// Returns every file with its segment.
    pub fn iterate_files(&self) -> impl Iterator<Item = (SegmentKey, FileExtent)> {
        let segments = self.segments.iter();
        segments.flat_map(|(&key, segment)| segment.iterate_files().map(move |file| (key, file)))
    }

    /// Returns whether `source` has a segment.
    pub fn has_source(&self, source: RelayId) -> bool {
        self.iterate_source(source).next().is_some()
    }

    /// Returns whether the segment `key` still lists `file`.
    pub fn has_file(&self, key: SegmentKey, file: u64) -> bool {
        self.segments
            .get(&key)
            .is_some_and(|segment| segment.iterate_files().any(|extent| extent.file == file))
    }

    /// Describes the segments of `source`.
    pub fn list_segments(&self, source: RelayId) -> Vec<SegmentSummary> {
        let summarize = |(id, segment): (SegmentId, &StoredSegment)| SegmentSummary {
            id,
            first_index: segment.log_files.first().map_or(0, |file| file.0),
            tail: segment.tail,
            log_bytes: segment.log_files.iter().map(|file| file.1.byte_count).sum(),
            parts: segment.parts.clone(),
            is_damaged: segment.is_damaged,
        };
        self.iterate_source(source).map(summarize).collect()
    }

    /// Returns the files that contain `range`, in order, or `None` if some of it is absent.
    pub fn find_files(&self, key: SegmentKey, range: ReadRange) -> Option<Vec<FileExtent>> {
        let segment = self.segments.get(&key)?;
        match range {
            ReadRange::Part(id) => {
                Some(vec![get_part_extent(segment.parts.iter().find(|part| part.id == id)?)])
            }
            ReadRange::Log { first_index, last_index } => {
                let indexes =
                    segment.find_log_file(first_index)..=segment.find_log_file(last_index);
                let files = segment.log_files.get(indexes)?;
                (files.first()?.0 <= first_index && last_index <= segment.tail?.index)
                    .then(|| files.iter().map(|file| file.1).collect())
            }
        }
    }

    /// Returns the last file of each segment's log.
    pub fn iterate_log_ends(&self) -> impl Iterator<Item = (SegmentKey, FileExtent)> {
        self.segments.iter().filter_map(|(&key, segment)| Some((key, segment.log_files.last()?.1)))
    }

    fn append_block(
        &mut self,
        key: SegmentKey,
        header: BlockHeader,
        byte_count: u64,
        layout: BlockLayout,
    ) -> FileEffect {
        let segment = self.segments.entry(key).or_default();
        let scale = 1 + segment.log_files.len() as u64 / 8;
        let max_file_bytes = MAX_LOG_FILE_BYTES.min(MIN_LOG_FILE_BYTES * scale);
        let last_file = segment.log_files.last();
        let is_file_full = last_file.is_none_or(|file| file.1.byte_count >= max_file_bytes);
        if is_file_full && header.number == 0 {
            self.file_count += 1;
            let extent = FileExtent { file: self.file_count, byte_count: 0 };
            segment.log_files.push((header.index, extent));
        }
        segment.last_block = Some(header);
        if header.is_last {
            segment.tail = Some(LogPosition { index: header.index, hash: header.hash });
        }
        let (_, extent) = segment.log_files.last_mut().expect("a log starts with block 0");
        let end_offset = extent.byte_count;
        let offset =
            if layout.is_aligned { BlockLayout::align_offset(end_offset) } else { end_offset };
        extent.byte_count = offset + byte_count;
        self.stored_bytes += extent.byte_count - end_offset;
        FileEffect::Write { file: extent.file, offset, byte_count, is_direct: layout.is_direct }
    }

    pub(crate) fn last_file(&self) -> u64 {
        self.file_count
    }

    pub(crate) fn iterate_source(
        &self,
        source: RelayId,
    ) -> impl Iterator<Item = (SegmentId, &StoredSegment)> {
        let keys = (source, SegmentId(0))..=(source, SegmentId(u128::MAX));
        self.segments.range(keys).map(|(key, segment)| (key.1, segment))
    }
}

impl StoredSegment {
    pub fn iterate_files(&self) -> impl Iterator<Item = FileExtent> {
        self.log_files.iter().map(|file| file.1).chain(self.parts.iter().map(get_part_extent))
    }

    /// Returns the position in `log_files` of the file that would hold record `index`.
    fn find_log_file(&self, index: u64) -> usize {
        self.log_files.partition_point(|file| file.0 <= index).saturating_sub(1)
    }
}

fn get_part_extent(part: &StoredPart) -> FileExtent {
    FileExtent { file: part.id, byte_count: part.byte_count }
}

/// A log is trimmed by whole files, and a read scans its first file from the start.
const MIN_LOG_FILE_BYTES: u64 = 1 << 20;
const MAX_LOG_FILE_BYTES: u64 = 64 << 20;
