//! The membership of groups, within one transaction. `journal/groups.md` has the reasons for each rule.
//!
//! A group's messages take the path of one-to-one messages; `profile::deliveries` describes their rows.

pub(crate) mod confirmation;
pub(crate) mod exchange;
pub(crate) mod listing;
mod membership;
#[cfg(test)]
mod model;
pub(crate) mod operations;
mod records;
mod state;

use rusqlite::Connection;
use vireo_protocol::Timestamp;

use crate::peer::Recipient;

/// One transaction's view of this device's groups.
#[derive(Clone, Copy)]
pub(crate) struct Groups<'a> {
    pub database: &'a Connection,
    pub own: Recipient,
    /// The time on the home's clock.
    pub now: Timestamp,
}

/// Maximum number of accounts in a group, with its owner.
pub const MAX_GROUP_MEMBERS: usize = 1000;
