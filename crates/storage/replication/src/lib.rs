//! Raft replication of a store, for relays and the directory.
//!
//! A [`Replica`] hands out one [`Term`] at a time, whose commit queue is durable by local fsync on
//! a single node and by quorum fsync in a group. See `docs/replication.md`.

mod bootstrap;
mod commit;
mod config;
#[cfg(test)]
mod conversion_model;
mod damaged_snapshot;
mod election;
mod error;
mod external_log;
mod last_voter;
mod leadership;
mod log;
mod membership;
mod migration;
mod network;
mod node;
mod node_thread;
mod peers;
mod replica;
mod retention;
mod running;
mod signals;
mod startup;
mod state_machine;
mod status;
mod stopped_store;
#[cfg(test)]
mod test_node;
mod types;

pub use bootstrap::{Bootstrap, read_request as read_bootstrap_request, request_bootstrap};
pub use config::{MemberKeys, ReplicaOptions, ReplicationConfig, Role};
pub use error::ReplicationError;
pub use external_log::ExternalLog;
pub use last_voter::dissolve_group;
pub use leadership::Term;
pub use replica::Replica;
pub use status::{Member, NotReady, Status};
pub use stopped_store::read_stopped_store;
