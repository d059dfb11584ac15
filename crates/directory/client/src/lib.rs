//! The client of a federation's directory.
//!
//! `docs/directory.md` is the specification.

mod client;
mod connection;
mod descriptors;
mod feed;
mod nodes;
mod topology;
mod witness;

pub use client::{ClientOptions, DirectoryClient, DirectoryError};
pub use descriptors::DescriptorCache;
pub use feed::{ChangeBatch, ChangeFeed};
pub use witness::Witness;
