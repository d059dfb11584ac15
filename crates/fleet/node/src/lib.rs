//! The processes that run a fleet: an [`agent`] on each machine, and one controller.
//!
//! The operator's commands and the controller work on the files of one [`Fleet`]. The decisions are
//! in `vireo-fleet-core`.

pub mod agent;
mod api;
mod client;
mod config;
mod controller;
mod files;
mod hops;
mod leaders;
mod node_config;

pub use api::{CommandOutput, MachineReport};
pub use client::{AgentClient, Survey};
pub use config::FleetConfig;
pub use controller::run_controller;
pub use files::{Fleet, NewFleet};
pub use hops::move_accounts;
pub use leaders::Leaders;

/// An error that scripts can tell from others.
#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    /// Another process does the same job.
    #[error("{0}")]
    InUse(String),
    /// An agent has a revision of the plan that the operator's files lack.
    #[error(
        "{0} has a newer plan than these files, so they are an old copy. Use the current ones, or \
         replace plan.json with that in the machine's --data-dir"
    )]
    OutdatedPlan(String),
}
