//! The mirror register, and the messages between a relay and its mirrors.
//!
//! A connection is TLS 1.3, and the client's key names the *source*: the relay whose data it may
//! write and read. Requests are pipelined and answered in order. See `docs/mirrors.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::takeover::{ExportOffer, TakeoverPhase};
use crate::{Blob, Digest, Receipt, RelayId, Signed};

/// Maximum number of segments in a register. A source needs two for each graceful restart.
pub const MAX_SEGMENT_COUNT: usize = 256;
/// Maximum number of mirrors of one segment.
pub const MAX_MIRROR_COUNT: usize = 3;
/// Maximum length of a mirror's address: a host name and a port.
pub const MAX_MIRROR_ADDRESS_BYTES: usize = 260;
/// Maximum plaintext of a [`Block`]. It bounds a mirror's memory whatever the size of a commit.
pub const MAX_BLOCK_BYTES: usize = 256 << 10;
/// A frame ends with the block that reaches this length.
pub const FRAME_BLOCK_BYTES: usize = 512 << 10;
/// The plaintext of each block of a part that [`MirrorRequest::ReadPages`] reads.
pub const PAGE_BYTES: usize = 8 << 10;
/// Maximum number of pages in one [`MirrorRequest::ReadPages`].
pub const MAX_READ_PAGE_COUNT: usize = FRAME_BLOCK_BYTES / PAGE_BYTES;
/// Maximum length of a note: a lease with 1,024 withdrawn boots.
pub const MAX_NOTE_BYTES: usize = 16 << 10;
/// Maximum length of a frame.
pub const MAX_MIRROR_FRAME_BYTES: usize = 1 << 20;

/// Marks [`Segment::image_mirror`] in an encoded segment. No mirror may have this boot id.
pub const IMAGE_MIRROR_BOOT_ID: u64 = u64::MAX;

/// The directory's record of where a relay's log is mirrored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MirrorRegister {
    /// Raised by each change of the writer or its mirrors.
    pub epoch: u64,
    /// Oldest first. Empty if the relay is not mirrored.
    pub segments: Vec<Segment>,
}

/// A range of a relay's log that one process wrote to one set of mirrors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedSegment", into = "EncodedSegment")]
pub struct Segment {
    /// The random id, from which the relay derives the segment's key.
    pub id: SegmentId,
    /// The register's epoch once this segment is appended.
    pub epoch: u64,
    /// The random id of the start that proposed this segment. One writer's log never forks.
    pub writer_id: u64,
    /// The end of the earlier segments. Their records above it are void.
    pub base: LogPosition,
    /// Empty after a graceful stop.
    pub mirrors: Vec<SegmentMirror>,
    /// How many of `mirrors` must sync a commit.
    pub quorum: usize,
    /// A further mirror that gets images and no commits. It is in no quorum.
    pub image_mirror: Option<MirrorAddress>,
}

/// Lists the image mirror last, with [`IMAGE_MIRROR_BOOT_ID`]. Release ae6e30d takes it for a mirror
/// that lags, and so keeps it in the register.
#[derive(Serialize, Deserialize)]
struct EncodedSegment {
    id: SegmentId,
    epoch: u64,
    writer_id: u64,
    base: LogPosition,
    mirrors: Vec<SegmentMirror>,
    quorum: usize,
}

impl From<Segment> for EncodedSegment {
    fn from(segment: Segment) -> Self {
        let Segment { id, epoch, writer_id, base, mut mirrors, quorum, image_mirror } = segment;
        let boot_id = IMAGE_MIRROR_BOOT_ID;
        mirrors.extend(image_mirror.map(|address| SegmentMirror { address, boot_id }));
        Self { id, epoch, writer_id, base, mirrors, quorum }
    }
}

impl From<EncodedSegment> for Segment {
    fn from(segment: EncodedSegment) -> Self {
        let EncodedSegment { id, epoch, writer_id, base, mut mirrors, quorum } = segment;
        let image_mirror = mirrors.pop_if(|mirror| mirror.boot_id == IMAGE_MIRROR_BOOT_ID);
        // When ae6e30d releases the other mirrors, it counts the image mirror.
        let quorum = if image_mirror.is_some() { quorum.min(mirrors.len()) } else { quorum };
        let image_mirror = image_mirror.map(|mirror| mirror.address);
        Self { id, epoch, writer_id, base, mirrors, quorum, image_mirror }
    }
}

impl Segment {
    /// Iterates over the mirrors that may store data of the segment, the image mirror last.
    pub fn iterate_addresses(&self) -> impl Iterator<Item = &MirrorAddress> + Clone {
        self.mirrors.iter().map(|mirror| &mirror.address).chain(&self.image_mirror)
    }

    /// Returns whether the deposited key is masked, because a directory node stores the segment.
    pub fn has_masked_key(&self) -> bool {
        self.iterate_addresses().any(|address| address.kind == MirrorKind::Directory)
    }
}

/// The random id of a [`Segment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u128);

/// A record of a hash chain. Equal positions imply equal logs. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The record's number, from 1.
    pub index: u64,
    /// The hash of the record's last block.
    pub hash: u128,
}

/// One process of a mirror.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentMirror {
    /// The mirror.
    pub address: MirrorAddress,
    /// The random id of its start.
    pub boot_id: u64,
}

/// Names one disk. The nodes of a group share a key, so the address is part of the name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MirrorAddress {
    /// The type of node.
    pub kind: MirrorKind,
    /// The public key that the node proves.
    pub key: RelayId,
    /// The node's `host:port`.
    pub address: String,
}

impl fmt::Display for MirrorAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, key, address } = self;
        match kind {
            MirrorKind::Standalone => write!(formatter, "the standalone mirror at {address}"),
            MirrorKind::Relay => write!(formatter, "the mirror on {key} at {address}"),
            MirrorKind::Directory => write!(formatter, "the mirror on directory node {address}"),
        }
    }
}

/// The type of node that runs a mirror, in order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorKind {
    /// `vireo mirror run`.
    Standalone,
    /// A node of another relay.
    Relay,
    /// A directory node.
    Directory,
}

/// A relay's request about its own register. Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MirrorOperation {
    /// Changes nothing.
    Read,
    /// Appends `segment` if its epoch follows the register's.
    Append {
        /// The new last segment.
        segment: Segment,
        /// Also drops all earlier segments, because the mirrors hold a checkpoint of the base.
        is_self_contained: bool,
        /// The segment's key, for an exporter. See [`Segment::has_masked_key`].
        key: Option<Blob>,
    },
    /// Raises the epoch, if it is `epoch`, so that no earlier `Append` can still take effect.
    RaiseEpoch {
        /// The expected epoch.
        epoch: u64,
    },
    /// Drops the segments before `first_retained`, if the register's epoch is `epoch`.
    DropBefore {
        /// The expected epoch.
        epoch: u64,
        /// The oldest segment that is still needed.
        first_retained: SegmentId,
    },
    /// Drops all segments and raises the epoch above `epoch`, unless it is already above that.
    Clear {
        /// The highest epoch that the relay has seen.
        epoch: u64,
    },
    /// Removes from all segments the mirrors that the last one does not name, if the register's epoch is
    /// `epoch`. Each mirror of the last segment must hold a complete copy.
    ReleaseFormerMirrors {
        /// The expected epoch.
        epoch: u64,
    },
    /// Deposits the keys of listed segments that have none. Earlier releases omit the masked ones.
    DepositKeys(Vec<(SegmentId, Blob)>),
}

/// The directory's answer to a [`MirrorOperation`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MirrorOperationResult {
    /// The register after the operation, whether or not that took effect.
    pub register: MirrorRegister,
    /// The relay's stored receipt.
    pub receipt: Option<Signed<Receipt>>,
    /// Whether another connection is renewing the relay's lease.
    pub has_running_copy: bool,
    /// The phase of the relay's takeover. An `Append` or a `Clear` ends a takeover.
    pub takeover_phase: TakeoverPhase,
}

/// An encrypted piece of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Authenticated, but not encrypted.
    pub header: BlockHeader,
    /// The plaintext under AES-256-GCM, followed by the tag.
    pub ciphertext: Blob,
}

impl Block {
    /// The ciphertext of a page: its plaintext, the tag and the keyed hash.
    pub const PAGE_CIPHERTEXT_BYTES: usize = PAGE_BYTES + 32;

    /// Returns a block without a position. All pages have one length, so a mirror finds each by its index.
    pub fn from_page(ciphertext: Vec<u8>) -> Self {
        let header = BlockHeader { index: 0, number: 0, is_last: true, previous_hash: 0, hash: 0 };
        Self { header, ciphertext: ciphertext.into() }
    }

    /// Returns a bound on the block's length in a frame or in a file.
    pub fn get_max_encoded_length(&self) -> usize {
        self.ciphertext.len() + 72
    }
}

/// The position of a [`Block`] in its hash chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockHeader {
    /// The index of the record.
    pub index: u64,
    /// The block's number in the record, from 0.
    pub number: u32,
    /// Whether the block ends the record.
    pub is_last: bool,
    /// The hash of the previous block.
    pub previous_hash: u128,
    /// A keyed hash of the other fields and the plaintext.
    pub hash: u128,
}

/// What a writer presents to change a segment on one mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentHandle {
    /// The segment.
    pub id: SegmentId,
    /// Its epoch.
    pub epoch: u64,
    /// The boot id that the segment names for this mirror.
    pub boot_id: u64,
}

/// A frame from a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorRequest {
    /// Answered with `Offer`.
    GetOffer,
    /// Creates the segment if necessary, and appends those `blocks` that its log lacks. Answered
    /// with `Synced`.
    Append {
        /// The segment.
        handle: SegmentHandle,
        /// Echoed in the answer.
        sequence: u64,
        /// Consecutive blocks, or none to prove that the segment is not sealed.
        blocks: Vec<Block>,
    },
    /// Seals the source's segments up to `epoch`. Answered with `Segments`.
    Seal {
        /// The epoch of the register's last segment.
        epoch: u64,
    },
    /// Answered with `Segments`.
    ListSegments,
    /// Extends the connection's incomplete checkpoint part. Answered with `Done`.
    WritePart {
        /// The segment.
        handle: SegmentHandle,
        /// Consecutive blocks.
        blocks: Vec<Block>,
    },
    /// Makes that part durable in the segment. Answered with `Done`.
    FinishPart {
        /// The segment.
        handle: SegmentHandle,
        /// The part's encrypted description.
        label: Blob,
    },
    /// Deletes data that newer parts replace. Answered with `Done`.
    Trim {
        /// The writer's current segment.
        handle: SegmentHandle,
        /// The segment to trim.
        segment: SegmentId,
        /// The log is no longer needed up to this index.
        through_index: u64,
        /// The parts to delete.
        part_ids: Vec<u64>,
    },
    /// Answered with any number of `Blocks`, and then `Done`.
    Read(SegmentId, ReadRange),
    /// Records that a block of the segment failed authentication. Answered with `Done`.
    ReportDamage(SegmentId),
    /// From that relay's exporter: makes the relay the connection's source, for seals and reads
    /// only. Answered with `Done`.
    Export(RelayId),
    /// Answered with `MachineTags`.
    GetMachineTags,
    /// Answered by a relay with `ExportOffer`.
    GetExportOffer {
        /// The key that unmasks the source's deposited keys.
        mask_key: [u8; 32],
    },
    /// Answered with `Epochs`.
    ListEpochs,
    /// Keeps `note` in memory for the source's next process, if the segment is open, and makes the
    /// segment outlast a reboot of the mirror. Answered with `Note`.
    StoreNote {
        /// The segment.
        handle: SegmentHandle,
        /// At most [`MAX_NOTE_BYTES`], encrypted.
        note: Blob,
    },
    /// Answered with `Note`.
    ReadNote,
    /// Continues an unsealed segment after a reboot of either side. Answered with `Reopened`.
    Reopen(Reopening),
    /// Answered with one `Blocks`. Since version 4.
    ReadPages {
        /// At most [`MAX_READ_PAGE_COUNT`] pages in all.
        reads: Vec<PageRead>,
        /// Whether a request of a user waits for them. They then share the bandwidth of commits.
        is_urgent: bool,
    },
}

/// Consecutive blocks of a part that consists of [pages](Block::from_page).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRead {
    /// The segment.
    pub segment: SegmentId,
    /// The part.
    pub part_id: u64,
    /// The index of the first block.
    pub first_page: u64,
    /// The number of blocks.
    pub page_count: u32,
}

/// The argument of [`MirrorRequest::Reopen`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reopening {
    /// The mirror has rebooted, and the writer has kept running.
    SameWriter {
        /// The writer's handle.
        handle: SegmentHandle,
        /// The last record that the mirror has synced in this segment, or 0. An older disk is refused.
        synced_index: u64,
    },
    /// The writer has rebooted. Only this handle, with a new random boot id, is accepted from now on.
    NewWriter(SegmentHandle),
}

/// A mirror's clock, and what it keeps for its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorNote {
    /// The random id of the mirror's start, which names the clock.
    pub boot_id: u64,
    /// The time on a clock that includes suspend and never steps.
    pub uptime_ms: u64,
    /// The last note that this start has stored.
    pub note: Option<Blob>,
}

/// The records that a [`MirrorRequest::Read`] returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadRange {
    /// Records of the log.
    Log {
        /// The first index.
        first_index: u64,
        /// The last index.
        last_index: u64,
    },
    /// The whole checkpoint part with this id.
    Part(u64),
}

/// A frame from a mirror.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorResponse {
    /// The request is complete and durable.
    Done,
    /// Answers no request: bytes of an incomplete frame are arriving.
    Progress,
    /// The request failed, and the mirror closes the connection.
    Refused(MirrorRefusal),
    /// What the mirror offers to this source.
    Offer(MirrorOffer),
    /// Consecutive appends, and all before them, are durable.
    Synced {
        /// The sequence of the last one.
        sequence: u64,
        /// How many appends this answers.
        append_count: usize,
    },
    /// The source's segments on this mirror.
    Segments(Vec<SegmentSummary>),
    /// Consecutive blocks of a read.
    Blocks(Vec<Block>),
    /// The mirror's machine.
    MachineTags(MachineTags),
    /// The consent of the mirror's relay to export the source.
    ExportOffer(Box<Signed<ExportOffer>>),
    /// The epoch of each of the source's segments on this mirror.
    Epochs(Vec<(SegmentId, u64)>),
    /// The source's note.
    Note(MirrorNote),
    /// The segment accepts writes again.
    Reopened {
        /// The index of the log's last block, whose record may be incomplete; 0 if it has none.
        last_index: u64,
    },
}

/// Digests of a machine's id and of its kernel's boot id, each absent if it is unreadable. They are
/// specific to one source and one mirror, so they show only whether those two share a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineTags(pub [Option<Digest>; 2]);

impl MachineTags {
    /// Returns `None` if the two have no kind of id in common.
    pub fn is_same_machine(&self, other: &Self) -> Option<bool> {
        let results = self.0.iter().zip(other.0).filter_map(|(own, other)| Some((*own)? == other?));
        results.reduce(|first, second| first && second)
    }
}

/// A mirror's state as it concerns one source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorOffer {
    /// The random id of the mirror's start.
    pub boot_id: u64,
    /// The mirror's `mirror.failure_domain`.
    pub failure_domain: Option<String>,
    /// The size of the source's data on this mirror.
    pub stored_bytes: u64,
    /// By how much that may grow.
    pub available_bytes: u64,
    /// The number of other sources.
    pub other_source_count: usize,
}

/// What a mirror holds of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentSummary {
    /// The segment.
    pub id: SegmentId,
    /// The index of the first record of the log; 0 if it has none.
    pub first_index: u64,
    /// The last complete record of the log.
    pub tail: Option<LogPosition>,
    /// The size of the log.
    pub log_bytes: u64,
    /// The checkpoint parts.
    pub parts: Vec<StoredPart>,
    /// Whether a check has found changed or missing bytes.
    pub is_damaged: bool,
}

/// The rows of one key range at one index, as a hash chain of their own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredPart {
    /// Assigned by the mirror, in ascending order.
    pub id: u64,
    /// The size of the blocks.
    pub byte_count: u64,
    /// The encrypted description.
    pub label: Blob,
}

/// Why a mirror refuses a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum MirrorRefusal {
    #[error("the segment is sealed, by a restart of the mirror or by a start of the relay")]
    Sealed,
    #[error("its quota is exhausted")]
    Full,
    #[error("it no longer holds the requested data")]
    NotFound,
    #[error("its copy is damaged: {0}")]
    Damaged(String),
    #[error("the request is invalid: {0}")]
    Invalid(String),
}
