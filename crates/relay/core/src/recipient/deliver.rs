//! The rules that decide a message's outcome: `Deliver` and `Cancel`.

use std::time::Duration;

use vireo_protocol::{Envelope, Event, ExpiryReason, MessageKey, Verdict};

use super::IncomingFlow;
use crate::partition::Step;
use crate::{Mutant, Result, Rule};

impl Step<'_> {
    pub(super) fn deliver_message(
        &mut self,
        mut flow: IncomingFlow,
        envelope: Envelope,
        previous_key: Option<MessageKey>,
    ) -> Result<Verdict> {
        let key = envelope.message.key;
        let record = &flow.record;
        if key <= record.delivered_through {
            return Ok(self.record_verdict(Rule::DeliverRepeated, Verdict::Delivered));
        }
        if key <= record.cancelled_through && !self.is_mutant(Mutant::NoCancelledCheck) {
            let reason = record.refusal_reason.unwrap_or(ExpiryReason::Deadline);
            return Ok(self.record_verdict(Rule::DeliverCancelled, Verdict::Expired(reason)));
        }
        // This keeps `delivered_through` from passing an expired key that the sender has not resolved.
        if previous_key > Some(record.delivered_through)
            && !self.is_mutant(Mutant::NoPreviousKeyCheck)
        {
            return Ok(self.record_verdict(Rule::DeliverOutOfOrder, Verdict::OutOfOrder));
        }
        if key <= flow.account.header.flow_floor && !self.is_mutant(Mutant::NoFlowFloorCheck) {
            return Ok(self.record_verdict(
                Rule::DeliverBelowFloor,
                Verdict::Expired(ExpiryReason::Deadline),
            ));
        }

        let refusal_reason = self.find_refusal_reason(&flow)?;
        let is_full = refusal_reason.is_none()
            && flow.account.header.timeline_bytes >= self.config.max_timeline_bytes;
        if is_full {
            self.schedule_trim(&mut flow.account, Duration::ZERO)?;
        }
        if is_full
            || self.is_over_flow_quota(&flow)
            || self.is_in_future(key)
            || !self.runtime.has_disk_space
        {
            return Ok(self.record_verdict(Rule::DeliverDeferred, Verdict::RetryLater));
        }

        let verdict = if let Some(reason) = refusal_reason {
            flow.record.cancelled_through = key;
            flow.record.refusal_reason = refusal_reason;
            self.record_verdict(Rule::DeliverRefused, Verdict::Expired(reason))
        } else {
            flow.record.delivered_through = key;
            self.append_event(&mut flow.account, Event::Message(envelope))?;
            self.record_verdict(Rule::DeliverAppended, Verdict::Delivered)
        };
        self.save_incoming_flow(flow);
        Ok(verdict)
    }

    pub(super) fn cancel_messages(&mut self, mut flow: IncomingFlow, key: MessageKey) -> Verdict {
        if !self.is_overdue(key) {
            return self.record_verdict(Rule::CancelDeferred, Verdict::RetryLater);
        }
        let delivered_through = flow.record.delivered_through;
        if !flow.is_stored {
            // Nothing unresolved was delivered, so the floor suffices, and no quota can block expiry.
            flow.account.header.flow_floor = flow.account.header.flow_floor.max(key);
            self.save_header(&flow.account);
        } else if key > flow.record.cancelled_through {
            flow.record.cancelled_through = key;
            flow.record.refusal_reason = None;
            self.save_incoming_flow(flow);
        }
        self.record_verdict(Rule::CancelAccepted, Verdict::Cancelled { delivered_through })
    }

    fn find_refusal_reason(&mut self, flow: &IncomingFlow) -> Result<Option<ExpiryReason>> {
        if flow.account.header.is_closed {
            return Ok(Some(ExpiryReason::AccountClosed));
        }
        Ok(self
            .is_sender_blocked(&flow.account, flow.id.sender)?
            .then_some(ExpiryReason::SenderBlocked))
    }
}
