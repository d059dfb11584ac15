//! Fault injection for federations of real processes on one Linux machine, without privileges.
//!
//! A [`Testbed`] runs unmodified `vireo` binaries. Network faults come from a proxy in front of each
//! listener, disk and clock faults from an `LD_PRELOAD` library, and process faults from signals.
//! The `vireo` binary does not link this crate.

mod disk;
mod fault;
mod limits;
mod network;
mod node_control;
mod shared_counters;
mod testbed;

pub use disk::files::{copy_directory, flip_bit_in_pattern};
pub use disk::wall_clock::WallClock;
pub use fault::{ActiveFault, Fault, Target};
pub use limits::ResourceLimits;
pub use network::{NetworkSpec, ProxyPlacement, run_proxy_process};
pub use testbed::{Testbed, TestbedSpec};
