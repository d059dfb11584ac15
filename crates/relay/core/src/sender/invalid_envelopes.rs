//! Envelopes that the recipient's home refuses. An earlier release may have saved them without a
//! signature check, here or at a former home.
//!
//! One invalid signature makes that home verify its whole batch one by one. So after the first
//! refusal, this relay verifies the account's envelopes before it transmits them.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{AccountId, Envelope, ExpiryReason, MessageKey, MessageStatus};

use super::outbox::Outbox;
use super::scheduler::Scheduler;
use crate::transaction::Transaction;
use crate::{Result, RuntimeStatus};

/// The accounts that have recently sent an invalid envelope, each with the end of its checks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FaultySenders(BTreeMap<AccountId, Duration>);

impl FaultySenders {
    pub fn insert(&mut self, account: AccountId, runtime: &RuntimeStatus) {
        if self.0.len() >= MAX_SENDER_COUNT
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, end)| **end)
        {
            self.0.remove(&oldest);
        }
        self.0.insert(account, runtime.uptime + CHECK_DURATION);
    }

    pub fn contains(&self, account: AccountId, runtime: &RuntimeStatus) -> bool {
        self.0.get(&account).is_some_and(|&end| runtime.uptime < end)
    }
}

impl Outbox<'_, '_> {
    pub(super) fn is_envelope_invalid(&mut self, key: MessageKey) -> Result<bool> {
        let transaction = &mut self.account.transaction;
        let envelope = transaction.read_row(&self.id.outbox_key(key))?;
        Ok(envelope.is_some_and(|envelope| !transaction.host.verify_envelope(&envelope)))
    }
}

impl Scheduler {
    /// Returns how many of the first `envelopes` are valid. If none is and they start the outbox,
    /// the leading invalid ones expire: no home can have appended them.
    pub(super) fn verify_unsent(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        envelopes: &[Envelope],
        is_prefix: bool,
    ) -> Result<usize> {
        let Transaction { host, runtime, .. } = &mut outbox.account.transaction;
        let retry_at = runtime.uptime + EXPIRY_PAUSE;
        let mut results = envelopes.iter().map(|envelope| host.verify_envelope(envelope));
        let is_first_valid = results.next() == Some(true);
        let run_length = 1 + results.take_while(|&is_valid| is_valid == is_first_valid).count();
        if is_first_valid {
            return Ok(run_length);
        }
        if is_prefix {
            let status = MessageStatus::Expired(ExpiryReason::InvalidSignature);
            let invalid = envelopes.iter().take(run_length);
            let verdicts: Vec<_> = invalid.map(|envelope| (envelope.into(), status)).collect();
            outbox.resolve_entries(&verdicts, true)?;
            match outbox.flow.pending_count {
                0 => drop(self.unload_flow(outbox.id)),
                _ => self.restart_flow(outbox.id, Some(retry_at)),
            }
        }
        Ok(0)
    }
}

/// Bounds the signatures that one turn of a flow verifies to about 0.5 ms.
pub(super) const FAULTY_SENDER_WINDOW: usize = 16;
/// Keeps a long run of invalid envelopes from occupying the partition.
const EXPIRY_PAUSE: Duration = Duration::from_millis(50);
const CHECK_DURATION: Duration = Duration::from_hours(1);
/// For each partition. An evicted account causes one more refusal.
const MAX_SENDER_COUNT: usize = 4096;
