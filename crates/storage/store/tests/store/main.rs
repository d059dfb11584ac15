//! Tests of the store through its public API, on real files.

mod commits;
mod damage;
mod golden;
mod images;
mod log;
mod model;
mod parts;
mod pending_writes;
mod purge;
mod record_sizes;
mod recovery;
mod snapshots;
mod support;
