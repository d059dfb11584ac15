//! Creates and runs federations of real processes, for `vireo dev`, tests and benchmarks.
//!
//! The generated configs open registration, allow private addresses and disable rate limits.
//! A relay may use a mirror on its own machine.
//! They keep fsync, TLS and signature checks, which cannot be disabled.

mod address;
mod cluster;
mod config;
mod files;
mod fleet;
mod metrics;
mod node;
mod port;
mod process;
mod spec;
mod usage;

pub use address::Listener;
pub use cluster::{Cluster, Relay, StandaloneMirror, find_leader};
pub use files::replace_file;
pub use fleet::{FleetSpec, LocalFleet};
pub use metrics::Metrics;
pub use node::{LaunchOptions, Node, SAME_MACHINE_MIRROR_VARIABLE};
pub use port::PortReservation;
pub use process::{PARENT_DEATH_WRAPPER, spawn_child};
pub use rustix::process::Signal;
pub use spec::{ClusterSpec, Placement, RelaySpec};
pub use usage::Usage;
