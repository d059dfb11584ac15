//! Tests on real processes, in one binary so that the support code is compiled once.

mod admin;
mod admission;
mod client;
mod client_api;
mod damage;
mod delivery;
mod dev;
mod device_connections;
mod device_guards;
mod directory;
mod disk_faults;
mod drain;
mod expiry;
mod fixtures;
mod move_crashes;
mod moves;
mod peer_guards;
mod quotas;
mod recovery;
mod relay_setup;
mod replication;
mod restored_home;
mod rollback;
pub mod support;
mod testbed;
mod web_push;
