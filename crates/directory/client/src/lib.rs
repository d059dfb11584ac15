//! The client of a federation's directory, and the messages that it exchanges with the nodes.
//!
//! `docs/directory.md` is the specification.

mod client;
mod connection;
mod descriptors;
mod feed;
mod messages;
mod nodes;
mod topology;

pub use client::{ClientOptions, DirectoryClient, DirectoryError};
pub use descriptors::DescriptorCache;
pub use feed::ChangeFeed;
pub use messages::*;
