//! The client of a federation's directory.
//!
//! `docs/directory.md` is the specification.

#[cfg(not(target_family = "wasm"))]
mod blocklist;
#[cfg(target_family = "wasm")]
mod browser_client;
#[cfg(not(target_family = "wasm"))]
mod client;
#[cfg(not(target_family = "wasm"))]
mod clocks;
#[cfg(not(target_family = "wasm"))]
mod connection;
#[cfg(not(target_family = "wasm"))]
mod descriptors;
mod error;
#[cfg(not(target_family = "wasm"))]
mod feed;
mod forwarder;
mod lookups;
#[cfg(not(target_family = "wasm"))]
mod node_query;
#[cfg(not(target_family = "wasm"))]
mod nodes;
#[cfg(not(target_family = "wasm"))]
mod topology;
#[cfg(not(target_family = "wasm"))]
mod witness;

#[cfg(target_family = "wasm")]
pub use browser_client::DirectoryClient;
pub use error::DirectoryError;
pub use forwarder::Forwarder;
#[cfg(not(target_family = "wasm"))]
pub use {
    blocklist::Blocklist,
    client::{ClientOptions, DirectoryClient},
    clocks::{ClockReading, MAX_VOTER_CLOCK_OFFSET},
    descriptors::DescriptorCache,
    feed::{ChangeBatch, ChangeFeed},
    node_query::NodeAnswers,
    witness::Witness,
};
