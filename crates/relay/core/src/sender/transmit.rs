//! Transmission: round robin over peers and their flows, within the links' credits.

use vireo_protocol::{
    DeliverExtension, Extensions, FlowOperation, FlowRequest, MessageKey, PeerMessage, RelayId,
};
use vireo_state::{ReadError, ScanLimit};

use super::invalid_envelopes::FAULTY_SENDER_WINDOW;
use super::outbox::{Outbox, OutboxMessage};
use super::scheduler::{LoadedFlow, Scheduler};
use super::timeouts::REPLY_TIMEOUT;
use super::unsent::UnsentMessage;
use crate::account::AccountTransaction;
use crate::store::{Destination, OutboxId, OutgoingFlow};
use crate::transaction::Transaction;
use crate::{LinkState, Output, Result, Rule, TrafficClass};

impl Scheduler {
    /// Serves a bounded number of flows of each class.
    pub fn serve_peers(&mut self, transaction: &mut Transaction<'_>) {
        self.discover_peers(transaction);
        let backlog_budget = if transaction.runtime.has_waiting_inputs {
            MIN_BACKLOG_BUDGET
        } else {
            BACKLOG_BUDGET
        };
        for (class, budget) in
            [(TrafficClass::Live, LIVE_BUDGET), (TrafficClass::Backlog, backlog_budget)]
        {
            let mut work_count = 0;
            while work_count < budget
                && let Some(peer) = self.pop_runnable_peer(class)
            {
                let output_count = transaction.outputs.len();
                let flow_count = self.serve_peer(transaction, peer, class);
                work_count += flow_count.max(transaction.outputs.len() - output_count).max(1);
            }
        }
        self.drop_overflowed_messages();
    }

    /// Gives `peer` one turn. Returns the number of flows served.
    fn serve_peer(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        class: TrafficClass,
    ) -> usize {
        let is_routed = OutgoingFlow::is_relay(peer);
        let link_state =
            if is_routed { transaction.host.get_link_state(peer) } else { LinkState::Unreachable };
        if is_routed && link_state != LinkState::Up {
            transaction.outputs.push(Output::Connect(peer));
        }
        if link_state == LinkState::Connecting {
            return 0;
        }
        let max_output_count = transaction.outputs.len() + OUTPUTS_PER_TURN;
        let mut flow_count = 0;
        while flow_count < FLOWS_PER_TURN && transaction.outputs.len() < max_output_count {
            let has_flows = self.has_ready_flows(peer, class)
                || (class == TrafficClass::Backlog
                    && self.load_backlog(transaction, peer, link_state));
            if !has_flows
                || (link_state == LinkState::Up && !self.check_credit(transaction, peer, class))
            {
                return flow_count;
            }
            if let Some(id) = self.pop_ready_flow(peer, class) {
                transaction
                    .run_atomically(|transaction| {
                        self.serve_flow(transaction, id, peer, link_state)
                    })
                    .unwrap_or_else(|error| self.suspend_flow(id, &error));
            }
            flow_count += 1;
        }
        self.mark_runnable(peer, class);
        flow_count
    }

    /// Gives a flow its turn within the handler that has opened it, if it would be the next of its peer
    /// anyway. That saves opening it again, and a write of its row. It follows the handler's last read.
    pub(super) fn serve_if_next(&mut self, outbox: &mut Outbox<'_, '_>) {
        let (id, peer, class) = (outbox.id, outbox.flow.peer(), TrafficClass::Live);
        let transaction = &mut outbox.account.transaction;
        let is_next = OutgoingFlow::is_relay(peer)
            && self.is_only_ready_flow(id, peer, class)
            && transaction.host.get_link_state(peer) == LinkState::Up
            && self.check_credit(transaction, peer, class)
            && self.pop_ready_flow(peer, class).is_some();
        if !is_next {
            return;
        }
        let savepoint = transaction.advance_savepoint();
        let decoded_rows = (outbox.account.header.clone(), outbox.flow.clone());
        if let Err(error) = self.serve_outbox(outbox, LinkState::Up) {
            outbox.account.transaction.roll_back(savepoint, &error);
            (outbox.account.header, outbox.flow) = decoded_rows;
            self.suspend_flow(id, &error);
        }
    }

    /// Handles the failed read of a turn that has been reverted.
    fn suspend_flow(&mut self, id: OutboxId, error: &ReadError) {
        match error {
            ReadError::NotCached => drop(self.parked_flows.insert(id)),
            ReadError::Damaged(_) => self.evict_flow(id),
        }
    }

    fn serve_flow(
        &mut self,
        transaction: &mut Transaction<'_>,
        id: OutboxId,
        peer: RelayId,
        link_state: LinkState,
    ) -> Result {
        let entry = transaction.read_entry(id.flow.sender)?;
        let Some(hosting) = entry.hosting.filter(|hosting| hosting.storage == id.storage) else {
            transaction.delete_row(&id.queue_key(peer));
            self.unload_flow(id);
            return Ok(());
        };
        let is_active = entry.get_active_hosting().is_some();
        #[cfg(feature = "mutants")]
        let is_active = is_active || crate::Mutant::TransmitWhileFenced.is_enabled(transaction);
        if !is_active {
            self.unload_flow(id);
            return Ok(());
        }
        transaction.with_account(hosting, |account| {
            self.serve_outbox(&mut Outbox::open(account, id.flow)?, link_state)
        })
    }

    fn serve_outbox(&mut self, outbox: &mut Outbox<'_, '_>, link_state: LinkState) -> Result {
        let id = outbox.id;
        if outbox.flow.pending_count == 0 {
            self.unload_flow(id);
            return Ok(());
        }
        let cached_route = outbox.account.transaction.host.get_route(id.flow.recipient);
        if let Some(route) = cached_route
            && self.redirect_flow(outbox, route)?
        {
            return Ok(());
        }
        let Some(destination) = outbox.flow.destination.filter(|_| link_state == LinkState::Up)
        else {
            self.look_up_recipient(outbox);
            return Ok(());
        };
        // Only a cached route follows the change feed. The stored destination may be an earlier
        // incarnation, and a message transmitted to one becomes `unknown`.
        let needs_refresh = cached_route.is_none() && !self.get_loaded_flow(id).has_refreshed_route;
        if !needs_refresh {
            return self.transmit_messages(outbox, destination);
        }
        if outbox.account.transaction.is_directory_unreachable {
            outbox.account.transaction.refresh_route(id.flow.recipient);
            self.transmit_messages(outbox, destination)?;
        } else {
            self.look_up_recipient(outbox);
        }
        // The expiry of an invalid envelope may have emptied and unloaded the flow.
        if let Some(loaded) = self.flows.get_mut(&id) {
            loaded.has_refreshed_route = true;
        }
        Ok(())
    }

    /// Gives a flow one turn: decides which of its unsent messages it may transmit, and sends those.
    fn transmit_messages(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
    ) -> Result {
        let id = outbox.id;
        if outbox.withdraw_if_restricted(destination.home)? > 0 {
            self.mark_ready(id);
            return Ok(());
        }
        let LoadedFlow { ref in_flight, window, cancelled_through, .. } = *self.get_loaded_flow(id);
        let in_flight_count = in_flight.len();
        let is_faulty =
            self.faulty_senders.contains(id.flow.sender, outbox.account.transaction.runtime);
        let window = if is_faulty { window.min(FAULTY_SENDER_WINDOW) } else { window };
        let mut allowed_count =
            (outbox.flow.pending_count as usize).min(window).saturating_sub(in_flight_count);
        if allowed_count == 0 {
            return Ok(());
        }
        let first_key = self.load_unsent(outbox, allowed_count)?;
        if outbox.needs_probe() {
            self.start_probe(outbox, destination, outbox.get_probe_key());
            return Ok(());
        }
        let mut max_key = MessageKey::MAX;
        if first_key <= cancelled_through {
            max_key = cancelled_through;
        } else if outbox.account.transaction.is_overdue(first_key) {
            return if in_flight_count == 0 {
                self.cancel_overdue_prefix(outbox, destination, first_key)
            } else {
                Ok(())
            };
        } else if self.is_destination_uncertain(outbox) {
            max_key = outbox.flow.transmitted_through;
            if first_key > max_key {
                if in_flight_count == 0 {
                    self.start_probe(outbox, destination, outbox.get_probe_key());
                }
                return Ok(());
            }
        }
        if is_faulty {
            let envelopes = self.get_loaded_flow(id).unsent.iter_envelopes().take(allowed_count);
            let envelopes = envelopes.filter(|envelope| envelope.message.key <= max_key);
            let envelopes = Vec::from_iter(envelopes.cloned());
            allowed_count =
                self.verify_unsent(outbox, destination, &envelopes, in_flight_count == 0)?;
            if allowed_count == 0 {
                return Ok(());
            }
        }
        if self.send_deliveries(outbox, destination, allowed_count, max_key) < allowed_count {
            self.mark_ready(id);
        }
        Ok(())
    }

    /// Returns the first unsent key. Reads up to `allowed_count` messages unless some are in memory.
    fn load_unsent(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        allowed_count: usize,
    ) -> Result<MessageKey> {
        let (id, pending_count) = (outbox.id, outbox.flow.pending_count);
        let mut first_key = None;
        self.change_unsent(id, |unsent, _| {
            unsent.validate(pending_count);
            first_key = unsent.iter_envelopes().next().map(|envelope| envelope.message.key);
        });
        if let Some(key) = first_key {
            return Ok(key);
        }
        let in_flight = &self.get_loaded_flow(id).in_flight;
        let after = in_flight.back().map(|entry| entry.key).unwrap_or_default();
        let unsent_count = pending_count as usize - in_flight.len();
        // A point read costs far less than a scan, and one unsent message is usually the newest.
        let newest_key = (unsent_count == 1).then_some(outbox.flow.last_key);
        let newest = newest_key.map(|key| outbox.read_message(key)).transpose()?;
        let limit = ScanLimit { row_count: allowed_count.min(TURN_LIMIT.row_count), ..TURN_LIMIT };
        let envelopes = match newest.flatten() {
            Some(envelope) => vec![envelope],
            None => outbox.read_messages(after, MessageKey::MAX, limit)?,
        };
        let first_key =
            envelopes.first().map(|envelope| envelope.message.key).ok_or_else(|| {
                ReadError::Damaged(format!("the outbox of {id:?} lacks {unsent_count} rows"))
            })?;
        self.change_unsent(id, |unsent, _| {
            for envelope in envelopes {
                unsent.push_message(UnsentMessage { envelope, digest: None });
            }
        });
        Ok(first_key)
    }

    /// Sends the first `max_count` unsent messages up to `max_key`, as far as the turn and the link's
    /// credit allow. Returns their number.
    fn send_deliveries(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        max_count: usize,
        max_key: MessageKey,
    ) -> usize {
        let loaded = self.flows.get_mut(&outbox.id).expect("the flow is loaded");
        let transmitted_through = outbox.flow.transmitted_through;
        let (mut sent_count, mut sent_bytes) = (0, 0);
        self.unsent_bytes -= loaded.unsent.count_bytes();
        while sent_count < max_count && !TURN_LIMIT.is_reached(sent_count, sent_bytes) {
            let transaction = &mut outbox.account.transaction;
            let next_envelope = loaded.unsent.iter_envelopes().next();
            if next_envelope.is_none_or(|envelope| envelope.message.key > max_key)
                || (sent_count > 0 && !transaction.host.has_credit(destination.home, loaded.class))
            {
                break;
            }
            let message = loaded.unsent.pop_message().expect("the queue has a message");
            let (entry, byte_count) = (message.to_entry(), message.envelope.byte_count());
            transaction.host.consume_credit(destination.home, loaded.class, byte_count);
            transaction.record_rule(Rule::Transmitted);
            if entry.key <= transmitted_through {
                transaction.record_rule(Rule::Retransmitted);
            }
            outbox.flow.transmitted_through = transmitted_through.max(entry.key);
            let previous_key = loaded.in_flight.back().map(|entry| entry.key);
            loaded.in_flight.push_back(entry);
            let OutboxMessage { envelope, tag, body_key } = message.envelope;
            let mut extensions = Extensions::from_iter(tag.map(DeliverExtension::Tag));
            extensions.0.extend(body_key.map(|_| DeliverExtension::SharedBody));
            // The recipient's home looks an unknown sender up anyway. A retry has the signatures.
            if loaded.failure_count == 0 && destination.home != transaction.config.relay {
                extensions.0.push(DeliverExtension::UnsignedRoute);
            }
            let operation = FlowOperation::Deliver { envelope, previous_key, extensions };
            loaded.send_request(outbox, destination, operation);
            (sent_count, sent_bytes) = (sent_count + 1, sent_bytes + byte_count);
        }
        self.unsent_bytes += loaded.unsent.count_bytes();
        if outbox.flow.transmitted_through != transmitted_through {
            outbox.account.transaction.write_row(&outbox.id.flow_key(), &outbox.flow);
        }
        sent_count
    }

    /// Returns a flow that the caller has found in the scheduler and has not unloaded since.
    pub(super) fn get_loaded_flow(&mut self, id: OutboxId) -> &mut LoadedFlow {
        self.flows.get_mut(&id).expect("the flow is loaded")
    }
}

impl LoadedFlow {
    pub(super) fn send_request(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        operation: FlowOperation,
    ) {
        let AccountTransaction { transaction, route, .. } = outbox.account;
        self.timeout_at.get_or_insert(transaction.runtime.uptime + REPLY_TIMEOUT);
        let request = FlowRequest {
            sender_route: *route,
            incarnation: destination.incarnation,
            attempt: self.attempt,
            backlog: self.class == TrafficClass::Backlog,
            operation,
        };
        self.timed_request.get_or_insert((request.key(), transaction.runtime.uptime));
        transaction.send_message(destination.home, PeerMessage::FlowRequest(request));
    }
}

/// The flows or outputs per poll. Backlog work delays the inputs that wait, so it gets fewer.
const LIVE_BUDGET: usize = 4096;
const BACKLOG_BUDGET: usize = 256;
const MIN_BACKLOG_BUDGET: usize = 8;
const FLOWS_PER_TURN: usize = 32;
const OUTPUTS_PER_TURN: usize = 64;
/// What one flow may send before the next flow of its peer is served.
const TURN_LIMIT: ScanLimit = ScanLimit { row_count: 64, byte_count: 128 * 1024 };
