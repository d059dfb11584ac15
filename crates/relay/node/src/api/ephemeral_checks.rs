//! Bounds the ephemeral messages that wait for a recipient's partition.

use std::sync::Arc;

use dashmap::DashMap;
use vireo_protocol::AccountId;

/// Counts each recipient's unanswered checks, which share its request queue with its own submits.
#[derive(Clone, Default)]
pub(crate) struct EphemeralChecks(Arc<DashMap<AccountId, usize>>);

pub(crate) struct CheckGuard(EphemeralChecks, AccountId);

impl EphemeralChecks {
    pub(crate) fn start_check(&self, recipient: AccountId) -> Option<CheckGuard> {
        let mut count = self.0.entry(recipient).or_default();
        (*count < MAX_CHECKS_PER_RECIPIENT).then(|| {
            *count += 1;
            CheckGuard(self.clone(), recipient)
        })
    }
}

impl Drop for CheckGuard {
    fn drop(&mut self) {
        self.0.0.remove_if_mut(&self.1, |_, count| {
            *count -= 1;
            *count == 0
        });
    }
}

const MAX_CHECKS_PER_RECIPIENT: usize = 16;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recipient_at_its_limit_gets_a_further_check_only_after_one_has_ended() {
        let (checks, recipient) = (EphemeralChecks::default(), AccountId([1; 32]));
        let mut guards = Vec::from_iter((0..100).filter_map(|_| checks.start_check(recipient)));
        assert_eq!(guards.len(), MAX_CHECKS_PER_RECIPIENT);
        assert!(checks.start_check(AccountId([2; 32])).is_some());
        guards.pop();
        assert!(checks.start_check(recipient).is_some());
        drop(guards);
        assert!(checks.0.is_empty());
    }
}
