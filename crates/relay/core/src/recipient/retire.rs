//! The handshake that deletes a flow record.
//!
//! Deleting it on a timer alone would report a delivered message as expired if its acknowledgement
//! had been lost.

use vireo_protocol::{FlowId, MessageKey, PeerMessage};

use super::IncomingFlow;
use crate::account::Account;
use crate::lookup::Purpose;
use crate::partition::Step;
use crate::{Mutant, Result, Rule};

impl Step<'_> {
    /// Asks the sender's home to confirm. The next collection repeats an unanswered request.
    pub fn request_retirement(
        &mut self,
        account: &mut Account,
        flow: FlowId,
        highest_key: MessageKey,
    ) -> Result {
        if self.is_mutant(Mutant::RetireOnTimer) {
            self.delete_flow_record(account, flow, highest_key);
            return Ok(());
        }
        self.host.record_rule(Rule::RetireRequested);
        let message =
            PeerMessage::Retire { flow, incarnation: account.route.incarnation, highest_key };
        // After unanswered requests, the cached home may be gone or no longer know the sender.
        let cache_timeout = self.config.delivery_window + 2 * self.config.collection_interval();
        match self.host.get_route(flow.sender) {
            Some(route) if self.runtime.now < highest_key.timestamp() + cache_timeout => {
                self.send_message(route.home, message);
                Ok(())
            }
            _ => self.start_lookup(flow.sender, Purpose::Send(Box::new(message))),
        }
    }

    pub(super) fn confirm_retirement(&mut self, mut flow: IncomingFlow, key: MessageKey) {
        // Without the deadline check, an unsolicited confirmation could raise the flow floor over
        // other senders' messages.
        if flow.is_stored && key == flow.record.highest_key() && self.is_overdue(key) {
            self.delete_flow_record(&mut flow.account, flow.id, key);
            self.save_header(&flow.account);
        }
    }

    fn delete_flow_record(&mut self, account: &mut Account, flow: FlowId, highest_key: MessageKey) {
        self.delete_row(&account.storage.flow_record_key(flow));
        self.host.record_rule(Rule::FlowRetired);
        account.header.flow_floor = account.header.flow_floor.max(highest_key);
        account.header.flow_record_count = account.header.flow_record_count.saturating_sub(1);
    }
}
