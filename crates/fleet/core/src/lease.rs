//! Keeps two controllers from acting at once.
//!
//! An agent obeys one controller at a time, and executes a command only shortly after the report
//! from which it was decided. So when a second controller gets a machine, every command that the
//! first one has decided from that machine's report has expired, on all agents.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long an agent refuses other controllers after a report.
pub const CONTROLLER_LEASE_DURATION: Duration = Duration::from_secs(14);
/// How long after a report its commands are executed. The difference to the lease exceeds the time
/// that a controller takes to collect all reports.
pub const COMMAND_LIFETIME: Duration = Duration::from_secs(8);

/// An agent's choice of its controller. Times are on the agent's monotonic clock.
#[derive(Clone, Debug, Default)]
pub struct ControllerLease(Option<Ticket>);

/// Accompanies a report, and authorizes the commands that follow from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    controller: String,
    issued_at: Duration,
}

/// Why an agent does not obey a controller.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LeaseError {
    #[error("the machine obeys another controller, {0}")]
    OtherController(String),
    #[error("the command was decided from a report that is older than {COMMAND_LIFETIME:?}")]
    Expired,
}

impl ControllerLease {
    /// Returns the controller that holds the lease at `now`.
    pub fn get_holder(&self, now: Duration) -> Option<&str> {
        let ticket = self.0.as_ref()?;
        (now < ticket.issued_at + CONTROLLER_LEASE_DURATION).then_some(&ticket.controller)
    }

    /// Grants or extends the lease. `controller` is unique to its process.
    pub fn issue_ticket(&mut self, controller: &str, now: Duration) -> Result<Ticket, LeaseError> {
        match self.get_holder(now) {
            Some(holder) if holder != controller => Err(LeaseError::OtherController(holder.into())),
            _ => {
                Ok(self.0.insert(Ticket { controller: controller.into(), issued_at: now }).clone())
            }
        }
    }

    /// Accepts only the last ticket, so a delayed command cannot follow a newer report.
    pub fn check_ticket(&self, ticket: &Ticket, now: Duration) -> Result<(), LeaseError> {
        let is_valid = self.0.as_ref() == Some(ticket) && now < ticket.issued_at + COMMAND_LIFETIME;
        is_valid.then_some(()).ok_or(LeaseError::Expired)
    }
}
