//! Conversations, within one transaction: the index of the history, edits, deletions and expiry.
//!
//! A received message is an entry of the history, and a sent one is a row of `outbox_queued` or `sent`.
//! An edit is a further message, which names its target.

pub(crate) mod attachments;
pub(crate) mod deletion;
pub(crate) mod edits;
pub(crate) mod expiry;
pub(crate) mod index;
pub(crate) mod listing;
pub(crate) mod reading;
#[cfg(test)]
mod tests;
