//! Transmission: round robin over peers and their flows, within the links' credits.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{Envelope, FlowOperation, FlowRequest, MessageKey, PeerMessage, RelayId};
use vireo_state::{ReadError, ScanLimit};

use super::invalid_envelopes::FAULTY_SENDER_WINDOW;
use super::outbox::{Outbox, OutboxEntry};
use super::scheduler::{LoadedFlow, Phase, Scheduler};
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
        self.drop_new_messages();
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
                match transaction.run_atomically(|transaction| {
                    self.serve_flow(transaction, id, peer, link_state)
                }) {
                    Ok(()) => {}
                    Err(ReadError::NotCached) => drop(self.parked_flows.insert(id)),
                    Err(ReadError::Damaged(_)) => self.evict_flow(id),
                }
            }
            flow_count += 1;
        }
        self.mark_runnable(peer, class);
        flow_count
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

    fn transmit_messages(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
    ) -> Result {
        let id = outbox.id;
        let loaded = self.get_loaded_flow(id);
        let (class, in_flight_count) = (loaded.class, loaded.in_flight.len());
        let mut previous_key = loaded.in_flight.back().map(|entry| entry.key);
        let unsent_count = (outbox.flow.pending_count as usize).saturating_sub(in_flight_count);
        let mut allowed_count = unsent_count.min(loaded.window.saturating_sub(in_flight_count));
        let is_faulty =
            self.faulty_senders.contains(id.flow.sender, outbox.account.transaction.runtime);
        if is_faulty {
            allowed_count = allowed_count.min(FAULTY_SENDER_WINDOW.saturating_sub(in_flight_count));
        }
        if allowed_count == 0 {
            return Ok(());
        }
        let new_messages = &self.get_loaded_flow(id).new_messages;
        let are_all_new = new_messages.len() == unsent_count
            && new_messages[unsent_count - 1].pending_count == outbox.flow.pending_count
            && unsent_count <= allowed_count
            && !TURN_LIMIT.is_reached(
                unsent_count,
                new_messages.iter().map(|message| message.envelope.byte_count()).sum(),
            );
        let mut envelopes = if are_all_new {
            new_messages.iter().map(|message| message.envelope.clone()).collect()
        } else {
            self.read_unsent(outbox, previous_key.unwrap_or_default(), unsent_count, allowed_count)?
        };
        let Some(first_key) = envelopes.first().map(|envelope| envelope.message.key) else {
            return Err(ReadError::Damaged(format!(
                "the outbox of {id:?} lacks {unsent_count} rows"
            )));
        };
        if outbox.needs_probe() {
            self.start_probe(outbox, destination);
            return Ok(());
        }
        let cancelled_through = self.get_loaded_flow(id).cancelled_through;
        if first_key <= cancelled_through {
            envelopes.retain(|envelope| envelope.message.key <= cancelled_through);
        } else if outbox.account.transaction.is_overdue(first_key) {
            return if in_flight_count == 0 {
                self.cancel_overdue_prefix(outbox, destination, first_key)
            } else {
                Ok(())
            };
        } else if self.is_destination_uncertain(outbox) {
            envelopes.retain(|envelope| envelope.message.key <= outbox.flow.transmitted_through);
            if envelopes.is_empty() {
                if in_flight_count == 0 {
                    self.start_probe(outbox, destination);
                }
                return Ok(());
            }
        }

        if is_faulty {
            allowed_count = self.verify_unsent(outbox, &envelopes, in_flight_count == 0)?;
            envelopes.truncate(allowed_count);
            if envelopes.is_empty() {
                return Ok(());
            }
        }

        self.get_loaded_flow(id).earlier_keys.clear();
        let transmitted_through = outbox.flow.transmitted_through;
        let mut sent_count = 0;
        for envelope in envelopes {
            if sent_count > 0
                && !outbox.account.transaction.host.has_credit(destination.home, class)
            {
                break;
            }
            let key = envelope.message.key;
            outbox.account.transaction.host.consume_credit(
                destination.home,
                class,
                envelope.byte_count(),
            );
            outbox.account.transaction.record_rule(Rule::Transmitted);
            if key <= transmitted_through {
                outbox.account.transaction.record_rule(Rule::Retransmitted);
            }
            outbox.flow.transmitted_through = transmitted_through.max(key);
            let loaded = self.get_loaded_flow(id);
            let digest = are_all_new.then(|| loaded.new_messages[sent_count].digest);
            loaded.in_flight.push_back(OutboxEntry { digest, ..(&envelope).into() });
            self.send_flow_request(
                outbox,
                destination,
                FlowOperation::Deliver { envelope, previous_key },
            );
            previous_key = Some(key);
            sent_count += 1;
        }
        if outbox.flow.transmitted_through != transmitted_through {
            outbox.account.transaction.write_row(&id.flow_key(), &outbox.flow);
        }
        if sent_count < allowed_count {
            self.mark_ready(id);
        }
        Ok(())
    }

    /// Reads up to `allowed_count` of the `unsent_count` messages above `after`.
    fn read_unsent(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        after: MessageKey,
        unsent_count: usize,
        allowed_count: usize,
    ) -> Result<Vec<Envelope>> {
        let limit = ScanLimit { row_count: allowed_count.min(TURN_LIMIT.row_count), ..TURN_LIMIT };
        // Point reads cost far less than a scan, and usually only the newest messages are unsent.
        let earlier_keys = &self.get_loaded_flow(outbox.id).earlier_keys;
        let first_index = earlier_keys.len().checked_sub(unsent_count - 1);
        let Some(first_index) = first_index.filter(|_| unsent_count <= limit.row_count) else {
            return outbox.read_envelopes(after, MessageKey::MAX, limit);
        };
        let (mut envelopes, mut byte_count) = (Vec::with_capacity(unsent_count), 0);
        for key in earlier_keys[first_index..].iter().copied().chain([outbox.flow.last_key]) {
            match outbox.account.transaction.read_row(&outbox.id.outbox_key(key))? {
                Some(envelope) if !limit.is_reached(envelopes.len(), byte_count) => {
                    byte_count += envelope.byte_count();
                    envelopes.push(envelope);
                }
                // Only if all of the newest messages are unresolved are they the unsent ones.
                _ => return outbox.read_envelopes(after, MessageKey::MAX, limit),
            }
        }
        Ok(envelopes)
    }

    pub(super) fn send_flow_request(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        operation: FlowOperation,
    ) {
        let timeout_at = outbox.account.transaction.runtime.uptime + REPLY_TIMEOUT;
        let loaded = self.get_loaded_flow(outbox.id);
        loaded.timeout_at.get_or_insert(timeout_at);
        let request = FlowRequest {
            sender_route: outbox.account.route,
            incarnation: destination.incarnation,
            attempt: loaded.attempt,
            backlog: loaded.class == TrafficClass::Backlog,
            operation,
        };
        outbox
            .account
            .transaction
            .send_message(destination.home, PeerMessage::FlowRequest(request));
    }

    /// Ends the delays that are over, and retries the flows whose peer has not answered.
    pub fn time_out_flows(&mut self, transaction: &mut Transaction<'_>) {
        let uptime = transaction.runtime.uptime;
        let mut transit_times = BTreeMap::new();
        let mut get_transit_time = |peer| {
            *transit_times.entry(peer).or_insert_with(|| transaction.host.get_transit_time(peer))
        };
        let due_flows = self.flows.iter().filter(|(_, flow)| match flow.timeout_at {
            Some(timeout_at) if timeout_at <= uptime => {
                matches!(flow.phase, Phase::Delayed | Phase::LookingUp)
                    || timeout_at + get_transit_time(flow.peer) <= uptime
            }
            _ => false,
        });
        let due_flows: Vec<(OutboxId, Phase)> =
            due_flows.map(|(id, flow)| (*id, flow.phase)).collect();
        for (id, phase) in due_flows {
            if phase == Phase::Delayed {
                self.restart_flow(id, None);
            } else {
                transaction.record_rule(Rule::FlowTimedOut);
                transaction.refresh_route(id.flow.recipient);
                self.evict_flow(id);
            }
        }
        self.check_routes(transaction);
        self.schedule_all_peers(uptime);
    }

    /// Returns a flow that the caller has found in the scheduler and has not unloaded since.
    pub(super) fn get_loaded_flow(&mut self, id: OutboxId) -> &mut LoadedFlow {
        self.flows.get_mut(&id).expect("the flow is loaded")
    }
}

/// Links report losses, so this only covers a peer that drops a request silently.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// The flows or outputs per poll. Backlog work delays the inputs that wait, so it gets fewer.
const LIVE_BUDGET: usize = 4096;
const BACKLOG_BUDGET: usize = 256;
const MIN_BACKLOG_BUDGET: usize = 8;
const FLOWS_PER_TURN: usize = 32;
const OUTPUTS_PER_TURN: usize = 64;
/// What one flow may send before the next flow of its peer is served.
const TURN_LIMIT: ScanLimit = ScanLimit { row_count: 64, byte_count: 128 * 1024 };
