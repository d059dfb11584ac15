//! Checks the five promises against the production state machines of `vireo-core`, by seeded
//! simulation ([`run_campaign`]) and by exhaustive search ([`check_model`]).
//!
//! Networks, disks, clocks, devices and the directory's consensus are simulated. Signatures are not
//! computed.

#[cfg(test)]
mod accounts;
#[cfg(test)]
mod attachments;
#[cfg(test)]
mod background_work;
mod campaign;
mod checker;
mod damage;
mod directory;
#[cfg(test)]
mod erasure;
mod fixtures;
#[cfg(test)]
mod invalid_envelopes;
mod mirror;
mod model;
mod modified_export;
#[cfg(test)]
mod moves;
mod node;
#[cfg(test)]
mod recovered_senders;
mod relay_pair;
#[cfg(test)]
mod reply_timeouts;
#[cfg(test)]
mod sender_checks;
#[cfg(test)]
mod shared_bodies;
#[cfg(test)]
mod shares;
mod simulation;
#[cfg(test)]
mod skipped_messages;
mod takeover;
#[cfg(test)]
mod transmission;

pub use campaign::{Report, find_violation, run_campaign};
pub use checker::{Property, Violation};
pub use directory::DirectoryMutant;
pub use mirror::{Condition, MirrorBounds, check_mirror_model, run_mirror_seed};
pub use model::{Bounds, ModelResult, check_model};
pub use modified_export::import_modified_export;
pub use simulation::{Options, Outcome, run_seed};
pub use takeover::{RepairCondition, TakeoverCondition, run_repair_seed, run_takeover_seed};
