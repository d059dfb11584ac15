//! Tests on real processes, in one binary so that the support code is compiled once.

mod client;
mod delivery;
mod directory;
mod expiry;
mod move_crashes;
mod moves;
pub mod support;
