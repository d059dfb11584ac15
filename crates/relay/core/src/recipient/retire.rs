//! The handshake that deletes a flow record.
//!
//! Deleting it on a timer alone would report a delivered message as expired if its acknowledgement
//! had been lost.

use vireo_protocol::{FlowId, MessageKey, PeerMessage};

use super::IncomingFlow;
use crate::Rule;
use crate::account::AccountTransaction;
use crate::lookup::Purpose;

impl AccountTransaction<'_> {
    /// Asks the sender's home to confirm. The next collection repeats an unanswered request.
    pub fn request_retirement(&mut self, flow: FlowId, highest_key: MessageKey) {
        #[cfg(feature = "mutants")]
        if crate::Mutant::RetireOnTimer.is_enabled(&self.transaction) {
            self.delete_flow_record(flow, highest_key);
            return;
        }
        self.transaction.record_rule(Rule::RetireRequested);
        let message =
            PeerMessage::Retire { flow, incarnation: self.route.incarnation, highest_key };
        // After unanswered requests, the cached home may be gone or no longer know the sender.
        let cache_timeout = self.transaction.config.delivery_window
            + 2 * self.transaction.config.collection_interval();
        match self.transaction.host.get_route(flow.sender) {
            Some(route)
                if self.transaction.runtime.now < highest_key.timestamp() + cache_timeout =>
            {
                self.transaction.send_message(route.home, message)
            }
            _ => self.transaction.start_lookup(flow.sender, Purpose::Send(Box::new(message))),
        }
    }

    fn delete_flow_record(&mut self, flow: FlowId, highest_key: MessageKey) {
        self.transaction.delete_row(&self.storage.flow_record_key(flow));
        self.transaction.record_rule(Rule::FlowRetired);
        self.header.flow_floor = self.header.flow_floor.max(highest_key);
        self.header.flow_record_count = self.header.flow_record_count.saturating_sub(1);
    }
}

impl IncomingFlow<'_, '_> {
    pub(super) fn confirm_retirement(&mut self, key: MessageKey) {
        // Without the deadline check, an unsolicited confirmation could raise the flow floor over
        // other senders' messages.
        if self.is_stored
            && key == self.record.highest_key()
            && self.account.transaction.is_overdue(key)
        {
            self.account.delete_flow_record(self.id, key);
        }
    }
}
