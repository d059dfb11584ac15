//! Shares the memory for unanswered submits between recipients.

use std::collections::HashMap;

use vireo_protocol::{AccountId, MessageCopy, SubmitMany};

/// The [`compute_cost`] of the unanswered submits.
#[derive(Clone, Default)]
pub(super) struct Budget {
    costs: HashMap<AccountId, usize>,
    total_cost: usize,
    /// The number of unanswered envelopes of copies.
    pub copy_count: usize,
}

impl Budget {
    pub fn add_cost(&mut self, recipient: AccountId, cost: usize) {
        *self.costs.entry(recipient).or_default() += cost;
        self.total_cost += cost;
    }

    pub fn remove_cost(&mut self, recipient: AccountId, cost: usize) {
        match self.get_cost(recipient) - cost {
            0 => self.costs.remove(&recipient),
            remaining => self.costs.insert(recipient, remaining),
        };
        self.total_cost -= cost;
    }

    pub fn is_empty(&self) -> bool {
        self.total_cost == 0
    }

    pub fn get_cost(&self, recipient: AccountId) -> usize {
        self.costs.get(&recipient).copied().unwrap_or_default()
    }

    pub fn get_free_bytes(&self) -> usize {
        MAX_SUBMITTED_BYTES.saturating_sub(self.total_cost)
    }

    /// Returns the cost that `recipient` may add. It never holds more than stays free (a dynamic
    /// threshold), so that long queues leave room for a new recipient.
    pub fn get_allowance(&self, recipient: AccountId) -> usize {
        self.get_free_bytes().saturating_sub(self.get_cost(recipient)).div_ceil(2)
    }
}

/// Returns the memory that a message counts for, which bounds both bytes and messages.
pub(super) fn compute_cost(bytes: &[u8]) -> usize {
    bytes.len() + MESSAGE_OVERHEAD_BYTES
}

/// The session holds a whole envelope for each copy.
pub(super) fn compute_copy_cost(upload: &SubmitMany, copy: &MessageCopy) -> usize {
    compute_cost(&copy.part) + upload.body.byte_count()
}

/// The cost that one transaction seals.
pub(super) const MAX_BATCH_BYTES: usize = 2 * 1024 * 1024;
const MAX_SUBMITTED_BYTES: usize = 16 * 1024 * 1024;
const MESSAGE_OVERHEAD_BYTES: usize = 2048;
