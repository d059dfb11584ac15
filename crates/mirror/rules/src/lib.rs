//! The rules of mirroring, as state machines without I/O, clocks or randomness.
//!
//! The directory runs [`apply_operation`], a mirror runs [`Mirror`], and a relay runs a [`Startup`]
//! and then a [`Source`]. `docs/mirror-rules.md` states the rules, and `vireo-sim` checks them.

mod catalog;
mod cipher;
mod coverage;
mod export_seal;
mod former_copy;
mod image_schedule;
mod lost_segments;
mod mask_key;
mod mirror;
mod pack;
mod refresh;
mod register;
mod sealed_tails;
mod source;
mod startup;

pub use catalog::{BlockLayout, Catalog, Change, FileEffect, FileExtent, SegmentKey};
pub use cipher::{ChainKey, Cipher, IntegrityError, Record, RecordDecoder};
pub use coverage::{Coverage, LogRange, Part, PartLabel, SegmentCopy, Trim};
pub use export_seal::ExportSeal;
pub use former_copy::{
    FormerCopy, has_all_commits, has_intact_copy, holds_copy, list_abandoned_parts,
    list_replaced_damage, may_have_intact_copy, select_redundant_image,
};
pub use image_schedule::{
    compute_image_lag, compute_image_mirror_capacity, compute_image_mirror_lag,
    has_room_as_image_mirror, has_room_for_images,
};
pub use lost_segments::{StoredCopy, find_lost_segment};
pub use mask_key::MaskKey;
pub use mirror::{Mirror, OpenSegment};
pub use pack::{ImagePlan, PackDirectory, PackFile, PackId, PackLabel, PackReuse, StoredPack};
pub use refresh::{Refresh, RefreshBudget, find_expired_log};
pub use register::{InvalidSegment, apply_operation};
pub use sealed_tails::{Adoption, LocalLog, create_writer_id};
pub use source::{RegisterOutcome, Source};
pub use startup::{LocalState, StartStep, Startup};
