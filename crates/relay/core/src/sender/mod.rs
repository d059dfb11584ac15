//! The sender's side of a flow, from submit to verdict.

mod account_shares;
mod backlog;
mod expiry;
mod invalid_envelopes;
mod outbox;
mod probe;
mod route_check;
mod routing;
mod scheduler;
mod shared_bodies;
mod submit;
mod timeouts;
mod transmit;
mod unsent;
mod verdict;
mod withdrawal;

pub(crate) use outbox::Outbox;
pub(crate) use scheduler::Scheduler;
pub(crate) use submit::SavedMessage;
pub(crate) use verdict::handle_retire;
