//! The directory node. `docs/directory.md` describes its data and its protocol.
//!
//! It runs the rules of `vireo-directory-core` on a replicated store.
//! Every node answers queries from its applied state. The leader also owns the one writer, and
//! answers a write only once it is durable on a quorum.

mod audit_log;
mod clock;
mod config;
mod connections;
mod fleets;
mod history_check;
mod impairment;
mod key_replacement;
mod leader;
mod member_keys;
mod metrics;
mod node;
mod reachability;
mod repair;
mod server;
mod service;
mod signed_evidence;
mod takeover;

pub use config::{DirectoryConfig, validate_duration};
pub use history_check::MISSING_WITNESSES_DETAIL;
pub use member_keys::read_member_key;
pub use node::{NodeError, run};
pub use reachability::build_dial_policy;
