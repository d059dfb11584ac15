//! Tests on real processes, in one binary so that the support code is compiled once.

mod client;
mod delivery;
mod dev;
mod device_guards;
mod directory;
mod disk_faults;
mod expiry;
mod move_crashes;
mod moves;
mod quotas;
pub mod support;
