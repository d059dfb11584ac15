//! A relay node: the runtime around the state machines of `vireo-core`.
//!
//! A `Relay` lives as long as the process. A `Leader` lives while the node leads, and owns the
//! partitions and the peer links.

mod addresses;
pub mod admin;
pub mod api;
mod backend;
mod change_feed;
mod chunk_limiter;
mod config;
mod congestion;
mod descriptor;
mod directory;
mod directory_repair;
pub mod drain;
mod event_loop;
mod federation_check;
pub mod fleet;
mod latency;
mod leader;
mod lease;
mod link;
mod metrics;
mod mirror;
pub mod moderation;
mod node;
mod node_queries;
mod partition;
mod redirects;
mod relay;
mod replication;
mod route_copies;
mod routes;
mod settings;
mod sharded_histogram;
mod takeover;

pub use config::{DrainConfig, LimitsConfig, PeersConfig, RelayConfig};
use leader::Leader;
pub use lease::is_store_current;
pub use link::create_link_codec;
pub use node::run;
use relay::Relay;
pub use settings::ReloadReport;

/// The subdirectory of the data directory with the temporary stores of relays that are taken over.
pub const EXPORT_DIRECTORY_NAME: &str = "exports";
