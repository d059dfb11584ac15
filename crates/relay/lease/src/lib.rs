//! A relay's permission to serve: its lease, its clock, and the check for a rollback. No I/O.
//!
//! A renewal extends the lease only if the directory's receipt lies in this store's history and
//! the claims that it carries are durably recorded. So the first lease is also the start-up check.
//! The relay's node and the simulator supply the state and the [`Host`]. `docs/recovery.md`
//! describes the protocol.

mod clock;
mod clock_step;
mod error;
mod history;
mod holder;
mod resumption;
#[cfg(test)]
mod tests;
mod withdrawal;

pub use clock::LeaseClock;
pub use clock_step::save_clock_step;
pub use error::LeaseError;
pub use history::{
    History, LocalReceipt, check_owner, contains_receipt, read_last_receipt, record_evidence,
};
pub use holder::{LeaseGrant, LeaseHolder, RenewalAction, RenewalRequest};
pub use resumption::SavedLease;
use vireo_protocol::{Receipt, Signed, Timestamp};

/// The clocks and the identity of the node.
pub trait Host {
    /// Returns the time on a clock that includes suspend and never steps.
    fn read_uptime_ms(&self) -> u64;

    /// Returns the time on a clock that may step.
    fn read_wall_clock(&self) -> Timestamp;

    /// Returns whether this relay has signed `receipt`.
    fn is_own_receipt(&self, receipt: &Signed<Receipt>) -> bool;
}
