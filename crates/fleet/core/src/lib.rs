//! The decisions of a fleet's controller, without I/O. `docs/fleets.md` is the specification.
//!
//! The operator's commands change the [`Plan`]. In each round the controller collects an
//! [`Observation`] from the agents, derives a [`Layout`], and executes [`Layout::decide_steps`]. It
//! remembers nothing between rounds, so a crash only delays the next one.

mod hops;
mod layout;
mod leaders;
mod lease;
mod placement;
mod plan;
mod report;
mod step;

pub use hops::{Transfer, plan_transfers};
pub use layout::{CellLayout, Layout, Member};
pub use lease::{COMMAND_LIFETIME, CONTROLLER_LEASE_DURATION, ControllerLease, LeaseError, Ticket};
pub use plan::{Cell, CellPhase, Machine, NodePort, Plan, PlanError, Revision, VOTER_COUNT};
pub use report::{GroupMember, GroupReport, MachineState, NodeReport, Observation};
pub use step::{Action, Step};
