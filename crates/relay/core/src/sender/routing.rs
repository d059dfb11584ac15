//! The destination of a flow: lookups, redirects and recovered recipients.

use vireo_protocol::{AccountId, ExpiryReason, MessageKey, MessageStatus, Route};

use super::outbox::Outbox;
use super::scheduler::Phase;
use super::transmit::REPLY_TIMEOUT;
use crate::lookup::Purpose;
use crate::partition::Step;
use crate::store::{Destination, OutboxId, OutgoingFlow};
use crate::{LinkState, LookupResult, Result, Rule};

impl Step<'_> {
    /// Updates the destination of a flow that has no unresolved message.
    pub(super) fn adopt_cached_route(&mut self, flow: &mut OutgoingFlow, recipient: AccountId) {
        let newer =
            self.host.get_route(recipient).and_then(|route| find_newer_destination(flow, route));
        flow.destination = newer.or(flow.destination);
    }

    /// Moves a loaded flow to the home that `route` names. Returns false, and changes nothing, unless
    /// `route` raises the version, so that redirects cannot form a cycle.
    pub(super) fn redirect_flow(&mut self, outbox: &mut Outbox<'_>, route: Route) -> Result<bool> {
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
            let get_status = |key| (key <= transmitted_through).then_some(MessageStatus::Unknown);
            self.resolve_range(outbox, MessageKey::MIN, get_status)?;
            has_unknown_messages =
                self.find_pending_key(outbox, MessageKey::MIN)?.and_then(get_status).is_some();
        }
        // `transmitted_through` refers to the destination's incarnation, which must therefore stay
        // until later turns have resolved every message that was transmitted to it.
        if !has_unknown_messages {
            if outbox.flow.pending_count > 0 && destination.home != outbox.flow.peer() {
                self.delete_row(&id.queue_key(outbox.flow.peer()));
                self.insert_row(&id.queue_key(destination.home), &id.flow.sender);
            }
            outbox.flow.destination = Some(destination);
            self.write_row(&id.flow_key(), &outbox.flow);
        }
        if let Some(loaded) = self.memory.scheduler.unload_flow(id) {
            // The peer's other flows may have moved too.
            self.get_backlog(loaded.peer).skip_page_delay();
            self.memory.scheduler.load_flow(id, outbox.flow.peer(), loaded.class, true);
        }
        Ok(true)
    }

    pub(super) fn look_up_recipient(&mut self, outbox: &Outbox<'_>) -> Result {
        let timeout_at = self.runtime.uptime + REPLY_TIMEOUT;
        let loaded = self.get_loaded_flow(outbox.id);
        loaded.in_flight.clear();
        (loaded.phase, loaded.timeout_at) = (Phase::LookingUp, Some(timeout_at));
        let purpose = Purpose::RouteFlow { id: outbox.id, last_key: outbox.flow.last_key };
        self.start_lookup(outbox.id.flow.recipient, purpose)
    }

    /// Continues a flow after the lookup that started when its last key was `last_key`.
    pub fn handle_flow_lookup(
        &mut self,
        id: OutboxId,
        last_key: MessageKey,
        result: LookupResult,
    ) -> Result {
        if self
            .memory
            .scheduler
            .flows
            .get(&id)
            .is_none_or(|loaded| loaded.phase != Phase::LookingUp)
        {
            return Ok(());
        }
        let account = self.find_active_account(id.flow.sender)?;
        let Some(mut account) =
            account.filter(|account| account.storage == id.storage && self.runtime.has_lease)
        else {
            self.memory.scheduler.evict_flow(id);
            return Ok(());
        };
        let mut outbox = self.open_outbox(&mut account, id.flow)?;
        match result {
            LookupResult::Found(route) if self.redirect_flow(&mut outbox, route.route)? => {}
            // A later message may have been sent after the recipient registered.
            LookupResult::NotFound if outbox.flow.destination.is_none() => {
                let status = MessageStatus::Expired(ExpiryReason::AccountNotFound);
                self.resolve_range(&mut outbox, MessageKey::MIN, |key| {
                    (key <= last_key).then_some(status)
                })?;
                self.host.record_rule(Rule::ExpiredLocally);
                self.memory.scheduler.restart_flow(id, None);
            }
            // The stored destination is current, or the best that is known without the directory.
            _ if self.is_destination_connected(&outbox.flow) => {
                self.memory.scheduler.restart_flow(id, None)
            }
            _ => self.memory.scheduler.evict_flow(id),
        }
        Ok(())
    }

    fn is_destination_connected(&mut self, flow: &OutgoingFlow) -> bool {
        OutgoingFlow::is_relay(flow.peer())
            && self.host.get_link_state(flow.peer()) == LinkState::Up
    }
}

fn find_newer_destination(flow: &OutgoingFlow, route: Route) -> Option<Destination> {
    let Route { version, incarnation, home, .. } = route;
    let replaces = |current: Destination| {
        version > current.version
            || (version == current.version && current.home == OutgoingFlow::UNKNOWN_PEER)
    };
    flow.destination.is_none_or(replaces).then_some(Destination { version, incarnation, home })
}
