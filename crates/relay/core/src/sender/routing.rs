//! The destination of a flow: lookups, redirects and recovered recipients.

use std::collections::BTreeMap;

use vireo_protocol::{ExpiryReason, MessageKey, MessageStatus, Route};

use super::outbox::Outbox;
use super::scheduler::{Phase, Scheduler};
use super::timeouts::REPLY_TIMEOUT;
use crate::lookup::Purpose;
use crate::store::{Destination, OutboxId, OutgoingFlow};
use crate::transaction::Transaction;
use crate::{LinkState, LookupResult, Result, Rule};

impl Outbox<'_, '_> {
    /// Updates the destination of a flow that has no unresolved message.
    pub(super) fn adopt_cached_route(&mut self) {
        let route = self.account.transaction.host.get_route(self.id.flow.recipient);
        let newer = route.and_then(|route| find_newer_destination(&self.flow, route));
        self.flow.destination = newer.or(self.flow.destination);
    }

    fn is_destination_connected(&mut self) -> bool {
        let peer = self.flow.peer();
        OutgoingFlow::is_relay(peer)
            && self.account.transaction.host.get_link_state(peer) == LinkState::Up
    }
}

impl Scheduler {
    /// Moves a loaded flow to the home that `route` names. Returns false, and changes nothing, unless
    /// `route` raises the rank, so that redirects cannot form a cycle.
    pub(super) fn redirect_flow(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        route: Route,
    ) -> Result<bool> {
        let Some(destination) = find_newer_destination(&outbox.flow, route) else {
            return Ok(false);
        };
        let id = outbox.id;
        let mut has_unknown_messages = false;
        if outbox
            .flow
            .destination
            .is_some_and(|previous| previous.incarnation != destination.incarnation)
        {
            let transmitted_through = outbox.flow.transmitted_through;
            outbox
                .resolve_range(MessageKey::MIN, transmitted_through, |_| MessageStatus::Unknown)?;
            has_unknown_messages = outbox
                .find_pending_key(MessageKey::MIN)?
                .is_some_and(|key| key <= transmitted_through);
            // Only the earlier incarnation could have answered the probe for the overdue keys.
            has_unknown_messages |= outbox.needs_probe() && outbox.resolve_unanswerable()? > 0;
        }
        // `transmitted_through` refers to the destination's incarnation, which must therefore stay
        // until later turns have resolved every message that was transmitted to it.
        if !has_unknown_messages {
            if outbox.flow.pending_count > 0 && destination.home != outbox.flow.peer() {
                outbox.account.transaction.delete_row(&id.queue_key(outbox.flow.peer()));
                outbox
                    .account
                    .transaction
                    .insert_row(&id.queue_key(destination.home), &id.flow.sender);
            }
            outbox.flow.destination = Some(destination);
            outbox.account.transaction.write_row(&id.flow_key(), &outbox.flow);
        }
        if let Some(loaded) = self.unload_flow(id) {
            // The peer's other flows may have moved too.
            self.get_backlog(loaded.peer).skip_page_delay();
            self.load_flow(id, outbox.flow.peer(), loaded.origin, true);
            if loaded.in_flight.is_empty() {
                self.change_unsent(id, |unsent, _| *unsent = loaded.unsent);
            }
        }
        Ok(true)
    }

    pub(super) fn look_up_recipient(&mut self, outbox: &mut Outbox<'_, '_>) {
        let timeout_at = outbox.account.transaction.runtime.uptime + REPLY_TIMEOUT;
        self.clear_in_flight(outbox.id);
        let loaded = self.get_loaded_flow(outbox.id);
        (loaded.phase, loaded.timeout_at) = (Phase::LookingUp, Some(timeout_at));
        let purpose = Purpose::RouteFlow {
            id: outbox.id,
            last_key: outbox.flow.last_key,
            class: loaded.class,
        };
        outbox.account.transaction.start_lookup(outbox.id.flow.recipient, purpose);
    }

    /// Ends the wait of each flow that needed its lookup only while its link was down. During a
    /// directory outage, that lookup lasts until its timeout.
    pub fn resume_reconnected_flows(&mut self, transaction: &mut Transaction<'_>) {
        let waiting_flows = self.flows.iter().filter(|(_, flow)| {
            flow.phase == Phase::LookingUp && OutgoingFlow::is_relay(flow.peer)
        });
        let waiting_flows = BTreeMap::from_iter(waiting_flows.map(|(id, flow)| (*id, flow.peer)));
        for (id, peer) in waiting_flows {
            let route = transaction.host.get_route(id.flow.recipient);
            if route.is_some_and(|route| route.home == peer)
                && transaction.host.get_link_state(peer) == LinkState::Up
            {
                self.restart_flow(id, None);
            }
        }
    }

    /// Continues a flow after the lookup that started when its last key was `last_key`.
    pub fn handle_flow_lookup(
        &mut self,
        transaction: &mut Transaction<'_>,
        id: OutboxId,
        last_key: MessageKey,
        result: LookupResult,
    ) -> Result {
        if self.flows.get(&id).is_none_or(|loaded| loaded.phase != Phase::LookingUp) {
            return Ok(());
        }
        let hosting = transaction.find_active_hosting(id.flow.sender)?;
        let Some(hosting) = hosting
            .filter(|hosting| hosting.storage == id.storage && transaction.runtime.has_lease)
        else {
            self.evict_flow(id);
            return Ok(());
        };
        transaction.with_account(hosting, |account| {
            self.apply_lookup_result(&mut Outbox::open(account, id.flow)?, last_key, result)
        })
    }

    fn apply_lookup_result(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        last_key: MessageKey,
        result: LookupResult,
    ) -> Result {
        let id = outbox.id;
        match result {
            LookupResult::Found(route) if self.redirect_flow(outbox, route.route)? => {}
            LookupResult::Found(route)
                if route.home == outbox.flow.peer()
                    && outbox.account.transaction.host.is_decommissioned(route.home)
                    && outbox.resolve_unanswerable()? > 0 =>
            {
                self.restart_flow(id, None)
            }
            // A later message may have been sent after the recipient registered.
            LookupResult::NotFound if outbox.flow.destination.is_none() => {
                let status = MessageStatus::Expired(ExpiryReason::AccountNotFound);
                outbox.resolve_range(MessageKey::MIN, last_key, |_| status)?;
                outbox.account.transaction.record_rule(Rule::ExpiredLocally);
                self.restart_flow(id, None);
            }
            // The stored destination is current, or the best that is known without the directory.
            _ if outbox.is_destination_connected() => self.restart_flow(id, None),
            _ => self.evict_flow(id),
        }
        Ok(())
    }
}

fn find_newer_destination(flow: &OutgoingFlow, route: Route) -> Option<Destination> {
    let (rank, Route { incarnation, home, .. }) = (route.rank(), route);
    let replaces = |current: Destination| {
        rank > current.rank || (rank == current.rank && current.home == OutgoingFlow::UNKNOWN_PEER)
    };
    flow.destination.is_none_or(replaces).then_some(Destination { rank, incarnation, home })
}
