//! What the profile remembers about blocked senders, for a recovery.

pub(crate) mod history;
pub(crate) mod reports;
