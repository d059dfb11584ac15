//! Envelopes with an invalid signature. A home saves one if its device has tagged it, and a former
//! home can export one.
//!
//! One invalid signature makes the recipient's home verify its whole batch one by one. So after the
//! first refusal, this relay verifies the account's envelopes before it transmits them.
//!
//! A refusal is no verdict: a copy with a valid tag may have been appended, or may be on its way.
//! The outcome of a transmitted envelope therefore comes from a probe, which returns the flow's
//! `delivered_through` and makes the recipient's home refuse the sender's former homes.
//!
//! That refusal ends when the flow record is retired. From then on, the recipient's home verifies the
//! signature of a flow's first message.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{AccountId, ExpiryReason, MessageKey, MessageStatus};
use vireo_state::ScanLimit;

use super::outbox::{Outbox, OutboxEntry, OutboxMessage};
use super::scheduler::Scheduler;
use crate::store::Destination;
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
        let message = self.read_message(key)?;
        Ok(message.is_some_and(|message| !self.account.transaction.host.verify_envelope(&message)))
    }

    /// Returns whether another relay may hold a copy with a tag.
    fn has_former_home(&self) -> bool {
        let route = self.account.route;
        route.version > 1 || route.hop.is_some()
    }

    /// From now on, only the recipient's home can resolve the messages up to `key`.
    fn mark_transmitted(&mut self, key: MessageKey) {
        if key > self.flow.transmitted_through {
            self.flow.transmitted_through = key;
            self.account.transaction.write_row(&self.id.flow_key(), &self.flow);
        }
    }

    /// The key has this home's rank, so that it ignores the answer to a probe of an earlier one.
    pub(super) fn get_fence_key(&self) -> MessageKey {
        MessageKey::new_fence_probe(self.account.route.rank())
    }
}

impl Scheduler {
    /// Returns how many of the first `rows` are valid. If none is and they start the outbox, the
    /// leading invalid ones expire, or a probe starts if they have been transmitted.
    pub(super) fn verify_unsent(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        rows: &[OutboxMessage],
        is_prefix: bool,
    ) -> Result<usize> {
        let host = &mut outbox.account.transaction.host;
        let mut results = rows.iter().map(|row| host.verify_envelope(row));
        let is_first_valid = results.next() == Some(true);
        let run_length = 1 + results.take_while(|&is_valid| is_valid == is_first_valid).count();
        if is_first_valid {
            return Ok(run_length);
        }
        // A former home may have transmitted the envelope without saying so.
        let (first_key, has_former_home) = (rows[0].message.key, outbox.has_former_home());
        if has_former_home {
            outbox.mark_transmitted(first_key);
        }
        let is_transmitted = first_key <= outbox.flow.transmitted_through;
        #[cfg(feature = "mutants")]
        let is_transmitted = is_transmitted
            && !crate::Mutant::ExpireRefusedEnvelope.is_enabled(&outbox.account.transaction);
        if is_prefix && is_transmitted {
            self.start_probe(outbox, destination, outbox.get_fence_key());
        } else if is_prefix {
            let verdicts = rows[..run_length].iter().map(|row| (row.into(), EXPIRED));
            self.resolve_prefix(outbox, &Vec::from_iter(verdicts))?;
        }
        Ok(0)
    }

    /// Applies the answer to a probe with the fence key to the leading invalid envelopes. Returns
    /// false if it resolves none.
    ///
    /// The probe does not exclude this home's own copies. So an envelope that has a tag here and
    /// was not appended waits for its deadline, or for a move, which drops the tag.
    pub(super) fn resolve_invalid_envelopes(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        delivered_through: MessageKey,
    ) -> Result<bool> {
        let limit = ScanLimit::from_row_count(FAULTY_SENDER_WINDOW);
        let rows = outbox.read_messages(MessageKey::MIN, outbox.flow.transmitted_through, limit)?;
        let transaction = &mut outbox.account.transaction;
        let decide_status = |row: &OutboxMessage| {
            let is_appended = row.message.key <= delivered_through;
            let is_tagged = row.tag.is_some();
            #[cfg(feature = "mutants")]
            let (is_appended, is_tagged) = (
                is_appended && !crate::Mutant::ExpireAppendedEnvelope.is_enabled(transaction),
                is_tagged && !crate::Mutant::ExpireTaggedEnvelope.is_enabled(transaction),
            );
            let status = if is_appended { MessageStatus::Delivered } else { EXPIRED };
            let is_decided = (is_appended || !is_tagged) && !transaction.host.verify_envelope(row);
            is_decided.then(|| (row.into(), status))
        };
        let verdicts = Vec::from_iter(rows.iter().map_while(decide_status));
        if !verdicts.is_empty() {
            self.resolve_prefix(outbox, &verdicts)?;
        }
        Ok(!verdicts.is_empty())
    }

    fn resolve_prefix(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        verdicts: &[(OutboxEntry, MessageStatus)],
    ) -> Result {
        outbox.resolve_entries(verdicts, true)?;
        let retry_at = outbox.account.transaction.runtime.uptime + EXPIRY_PAUSE;
        match outbox.flow.pending_count {
            0 => drop(self.unload_flow(outbox.id)),
            _ => self.restart_flow(outbox.id, Some(retry_at)),
        }
        Ok(())
    }
}

const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::InvalidSignature);
/// Bounds the signatures that one turn of a flow verifies to about 0.5 ms.
pub(super) const FAULTY_SENDER_WINDOW: usize = 16;
/// Keeps a long run of invalid envelopes from occupying the partition.
const EXPIRY_PAUSE: Duration = Duration::from_millis(50);
const CHECK_DURATION: Duration = Duration::from_hours(1);
/// For each partition. An evicted account causes one more refusal.
const MAX_SENDER_COUNT: usize = 4096;
