//! The rules that decide a message's outcome: `Deliver` and `Cancel`.

use vireo_protocol::{Envelope, ExpiryReason, MessageKey, Verdict};

use super::IncomingFlow;
use crate::damage::ignore_damage;
use crate::store::{DeviceCursor, FlowRecord};
use crate::transaction::Transaction;
use crate::{Result, Rule};

impl IncomingFlow<'_, '_> {
    pub(super) fn deliver_message(
        &mut self,
        envelope: &Envelope,
        previous_key: Option<MessageKey>,
    ) -> Result<Verdict> {
        let key = envelope.message.key;
        let FlowRecord { delivered_through, cancelled_through, .. } = self.record;
        let flow_floor = self.account.header.flow_floor;
        #[cfg(feature = "mutants")]
        let (cancelled_through, previous_key, flow_floor) = crate::mutant::mutate_delivery_bounds(
            self.account,
            cancelled_through,
            previous_key,
            flow_floor,
        );

        if self.is_key_skipped(key)? {
            let verdict = Verdict::Expired(ExpiryReason::Deadline);
            return Ok(self.record_verdict(Rule::DeliverCancelled, verdict));
        }
        if key <= delivered_through {
            return Ok(self.record_verdict(Rule::DeliverRepeated, Verdict::Delivered));
        }
        if key <= cancelled_through {
            let reason = self.record.refusal_reason.unwrap_or(ExpiryReason::Deadline);
            return Ok(self.record_verdict(Rule::DeliverCancelled, Verdict::Expired(reason)));
        }
        let refusal_reason = self.find_refusal_reason(envelope)?;
        let may_follow_expired_key = refusal_reason.is_some();
        #[cfg(feature = "mutants")]
        let may_follow_expired_key = may_follow_expired_key
            || crate::Mutant::AppendAfterExpiredKey.is_enabled(&self.account.transaction);
        // This keeps `delivered_through` from passing an expired key that the sender has not resolved.
        // A refusal does not raise it, so one attempt can refuse a whole window.
        if previous_key > Some(delivered_through)
            && !(may_follow_expired_key && previous_key <= Some(cancelled_through))
        {
            return Ok(self.record_verdict(Rule::DeliverOutOfOrder, Verdict::OutOfOrder));
        }
        if key <= flow_floor {
            return Ok(self.record_verdict(
                Rule::DeliverBelowFloor,
                Verdict::Expired(ExpiryReason::Deadline),
            ));
        }

        if self.is_signature_required()? && !self.account.transaction.host.verify_envelope(envelope)
        {
            return Ok(self.record_verdict(Rule::PeerRefused, Verdict::Refused));
        }

        let is_full = refusal_reason.is_none() && !self.has_share(envelope)?;
        if is_full
            || self.is_over_flow_quota()
            || self.account.transaction.is_in_future(key)
            || !self.account.transaction.runtime.has_disk_space
        {
            return Ok(self.record_verdict(Rule::DeliverDeferred, Verdict::RetryLater));
        }

        let verdict = if let Some(reason) = refusal_reason {
            self.record.cancelled_through = key;
            self.record.refusal_reason = refusal_reason;
            self.record_verdict(Rule::DeliverRefused, Verdict::Expired(reason))
        } else {
            if self.account.append_message(envelope)? {
                self.index_message(envelope);
            }
            self.record.delivered_through = key;
            self.record_verdict(Rule::DeliverAppended, Verdict::Delivered)
        };
        if self.id.sender != self.id.recipient {
            let Transaction { host, runtime, .. } = &mut self.account.transaction;
            host.record_delivery(self.id.sender, self.sender_home, runtime.uptime);
        }
        self.save_record();
        Ok(verdict)
    }

    /// Stores the sender's rank, so that no former home raises `delivered_through` after the answer.
    pub(super) fn answer_probe(&mut self, key: MessageKey) -> Verdict {
        if self.is_over_flow_quota() || !self.account.transaction.runtime.has_disk_space {
            return self.record_verdict(Rule::DeliverDeferred, Verdict::RetryLater);
        }
        if key.is_fence_probe() {
            let row_key = self.account.storage.fence_cursor_key();
            self.account.transaction.write_row(&row_key, &DeviceCursor::default());
        }
        self.record.cancelled_through = self.record.cancelled_through.max(key);
        self.save_record();
        let delivered_through = self.record.delivered_through;
        self.record_verdict(Rule::CancelAccepted, Verdict::Cancelled { delivered_through })
    }

    pub(super) fn cancel_messages(&mut self, key: MessageKey) -> Verdict {
        if !self.account.transaction.is_overdue(key) {
            return self.record_verdict(Rule::CancelDeferred, Verdict::RetryLater);
        }
        let delivered_through = self.record.delivered_through;
        if !self.is_stored {
            // Nothing unresolved was delivered, so the floor suffices, and no quota can block expiry.
            self.account.header.flow_floor = self.account.header.flow_floor.max(key);
        } else if key > self.record.cancelled_through {
            self.record.cancelled_through = key;
            self.record.refusal_reason = None;
            self.save_record();
        }
        self.record_verdict(Rule::CancelAccepted, Verdict::Cancelled { delivered_through })
    }

    /// After a fence probe, the sender's home expires an invalid envelope. Once the flow record is retired, no
    /// watermark excludes a former home's copy of it, which may have a valid tag.
    fn is_signature_required(&mut self) -> Result<bool> {
        #[cfg(feature = "mutants")]
        if crate::Mutant::TrustTagAfterRetirement.is_enabled(&self.account.transaction) {
            return Ok(false);
        }
        if self.record.delivered_through != MessageKey::MIN
            || self.account.header.flow_floor == MessageKey::MIN
        {
            return Ok(false);
        }
        let row = self.account.transaction.read_row(&self.account.storage.fence_cursor_key());
        Ok(ignore_damage(row)?.is_none_or(|row| row.is_some()))
    }

    fn find_refusal_reason(&mut self, envelope: &Envelope) -> Result<Option<ExpiryReason>> {
        // An account's devices coordinate through its messages to itself.
        let is_own = self.id.sender == self.id.recipient;
        let header = &self.account.header;
        if header.is_erased() || (header.is_closed && !(is_own && envelope.message.is_notice())) {
            return Ok(Some(ExpiryReason::AccountClosed));
        }
        let restrictions = &self.account.transaction.config.restrictions;
        let is_blocked = !is_own
            && (restrictions.is_blocked(self.id.sender, self.sender_home)
                || self.account.is_sender_blocked(self.id.sender)?);
        Ok(is_blocked.then_some(ExpiryReason::SenderBlocked))
    }
}
