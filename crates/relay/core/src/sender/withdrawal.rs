//! The messages that expire before their deadline, because of the operator of the sender's home.
//!
//! Only untransmitted ones may. The others await their verdicts, like any overdue message.

use bytes::Bytes;
use vireo_protocol::{ExpiryReason, FlowId, MessageKey, MessageStatus, RelayId};

use super::expiry::visit_pending_flows;
use super::outbox::Outbox;
use crate::account::AccountTransaction;
use crate::{Result, Rule};

impl AccountTransaction<'_> {
    /// Expires a bounded number of the untransmitted messages to other accounts, in the flows after
    /// `cursor`. Returns the cursor of the next step, if there is one.
    pub fn withdraw_messages(
        &mut self,
        reason: ExpiryReason,
        cursor: Bytes,
    ) -> Result<Option<Bytes>> {
        let mut expired_count = 0;
        let next_cursor = visit_pending_flows(self, cursor.clone(), |outbox| {
            expired_count += outbox.withdraw_untransmitted(reason)?;
            Ok(())
        })?;
        // One visit expires only part of a long flow.
        Ok(if expired_count > 0 { Some(cursor) } else { next_cursor })
    }
}

impl Outbox<'_, '_> {
    /// Expires a bounded number of the messages that must not be transmitted to `home`. Returns
    /// their number.
    pub(super) fn withdraw_if_restricted(&mut self, home: RelayId) -> Result<usize> {
        let restrictions = &self.account.transaction.config.restrictions;
        let is_blocked = restrictions.is_blocked(self.id.flow.recipient, home);
        let reason = self.account.find_withdrawal_reason();
        reason
            .or(is_blocked.then_some(ExpiryReason::RecipientBlocked))
            .map_or(Ok(0), |reason| self.withdraw_untransmitted(reason))
    }

    fn withdraw_untransmitted(&mut self, reason: ExpiryReason) -> Result<usize> {
        let FlowId { sender, recipient, .. } = self.id.flow;
        if sender == recipient {
            return Ok(0);
        }
        let after = self.get_transmitted_through()?;
        #[cfg(feature = "mutants")]
        let after = match crate::Mutant::WithdrawTransmitted.is_enabled(&self.account.transaction) {
            true => MessageKey::MIN,
            false => after,
        };
        let status = MessageStatus::Expired(reason);
        let expired_count = self.resolve_range(after, MessageKey::MAX, |_| status)?;
        if expired_count > 0 {
            self.account.transaction.record_rule(Rule::Withdrawn);
        }
        Ok(expired_count)
    }
}
