//! Durable state for relays and directory nodes.
//!
//! A [`Writer`] collects writes and submits them to a [`CommitQueue`]. The queue's consumer makes
//! each [`Group`] of commits durable, applies it to the [`Database`] and completes it. [`Store`] is
//! that consumer on a single node, with a local [`Log`]. See `docs/storage.md`.

mod batch;
mod cold_reads;
mod commit;
mod commit_log;
mod config;
mod database;
mod directory_lock;
mod engine;
mod error;
mod file_tree;
mod files;
mod free_space;
mod log;
mod memtable;
mod overlapped_writes;
mod pacing;
mod reclamation;
mod restart_record;
mod rows;
mod store;
mod time_slice;
mod writer;

pub use batch::{FORMAT_MARKER, append_put};
pub use cold_reads::{FinishedLoad, Load, NonBlockingWriter};
pub use commit::{CommitQueue, Group, GroupHold, Ticket, Urgency};
pub use commit_log::{CommitLog, GroupHandler};
pub use config::StoreConfig;
pub use database::{
    CheckpointBatches, Database, FORMAT_VERSION, Image, ImageOrigin, IncomingImage, OpenImage,
    Position, Reader, Snapshot, Statistics,
};
pub use directory_lock::DirectoryLock;
pub use engine::{DamageHandling, ImageFile, PAGE_BYTES, PageRange, PartialFiles};
pub use error::{CommitError, StoreError};
pub use file_tree::{move_tree, remove_tree};
pub use files::{
    create_directory, get_available_bytes, list_numbered_entries, read_checked_file,
    remove_durably, write_checked_file,
};
pub use free_space::{SweepThreshold, compute_reserved_bytes};
pub use log::{
    Log, LogReader, RecordLocation, RecordWrite, SurplusSegments, enable_direct_io, sync_and_evict,
};
pub use overlapped_writes::{MAX_OVERLAPPED_WRITES, MIN_OVERLAPPED_BYTES, OverlappedWrites};
pub use pacing::Pacer;
pub use restart_record::{
    MAX_RESUMPTION_DELAY, RecordTime, RestartRecord, UPTIME_CLOCK, read_unslewed_clock,
    read_uptime_ms, remove_restart_records,
};
pub use store::Store;
pub use time_slice::request_short_time_slice;
pub use writer::Writer;
