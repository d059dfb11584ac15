//! The client of a federation's directory.
//!
//! `docs/directory.md` is the specification.

mod blocklist;
mod client;
mod clocks;
mod connection;
mod descriptors;
mod feed;
mod node_query;
mod nodes;
mod topology;
mod witness;

pub use blocklist::Blocklist;
pub use client::{ClientOptions, DirectoryClient, DirectoryError};
pub use clocks::{ClockReading, MAX_VOTER_CLOCK_OFFSET};
pub use descriptors::DescriptorCache;
pub use feed::{ChangeBatch, ChangeFeed};
pub use node_query::NodeAnswers;
pub use witness::Witness;
