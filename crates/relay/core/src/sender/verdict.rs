//! The sender's handling of replies from the recipient's home.

use std::time::Duration;

use vireo_protocol::{
    FlowId, FlowOperation, FlowReply, FlowRequest, MessageKey, MessageStatus, PeerMessage, RelayId,
    Verdict,
};
use vireo_reliability::Backoff;

use super::outbox::Outbox;
use super::scheduler::{LoadedFlow, PROBE_WINDOW, Phase, RETRY_WINDOW, Scheduler};
use super::timeouts::REPLY_TIMEOUT;
use crate::account::HostingState;
use crate::transaction::Transaction;
use crate::{Result, Rule, TrafficClass};

impl Scheduler {
    /// Ignores a reply that the flow does not wait for: a repeated request gets the same verdict.
    pub fn handle_flow_reply(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        reply: &FlowReply,
    ) -> Result {
        let hosting = transaction.find_active_hosting(reply.flow.sender)?;
        let Some(hosting) = hosting.filter(|_| transaction.runtime.has_lease) else {
            return Ok(());
        };
        transaction.with_account(hosting, |account| {
            self.apply_verdict(&mut Outbox::open(account, reply.flow)?, peer, reply)
        })
    }

    fn apply_verdict(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        peer: RelayId,
        reply: &FlowReply,
    ) -> Result {
        let id = outbox.id;
        let origin =
            outbox.flow.destination.map(|destination| (destination.home, destination.incarnation));
        let Some(loaded) =
            self.flows.get(&id).filter(|_| origin == Some((peer, reply.incarnation)))
        else {
            return Ok(());
        };
        let in_flight_index =
            loaded.in_flight.binary_search_by_key(&reply.key, |entry| entry.key).ok();
        let is_cancelling = loaded.phase == Phase::Cancelling;
        let is_current =
            reply.is_for_attempt(loaded.attempt) && (is_cancelling || in_flight_index.is_some());
        let sample = loaded.sample_reply(reply);
        match (&reply.verdict, in_flight_index) {
            #[cfg(feature = "mutants")]
            (Verdict::Delivered, Some(index))
                if crate::Mutant::CumulativeDelivered.is_enabled(&outbox.account.transaction) =>
            {
                (0..=index)
                    .try_for_each(|_| self.resolve_in_flight(outbox, MessageStatus::Delivered))?
            }
            // A verdict says nothing about earlier keys, which a former home may have skipped.
            (Verdict::Delivered, Some(0)) => {
                self.resolve_in_flight(outbox, MessageStatus::Delivered)?
            }
            (&Verdict::Expired(reason), Some(0)) => {
                self.resolve_in_flight(outbox, MessageStatus::Expired(reason))?
            }
            (&Verdict::Cancelled { delivered_through }, _)
                if is_cancelling && outbox.needs_probe() =>
            {
                // A reply with another key answers an earlier incarnation.
                if reply.key == outbox.get_probe_key()
                    && !self.finish_probe(outbox, delivered_through)?
                {
                    self.retry_flow(outbox, PERSISTENT_REFUSAL);
                }
            }
            (&Verdict::Cancelled { delivered_through }, _)
                if is_cancelling && reply.key == outbox.get_fence_key() =>
            {
                if !self.resolve_invalid_envelopes(outbox, delivered_through)? {
                    self.retry_flow(outbox, PERSISTENT_REFUSAL);
                }
            }
            (Verdict::Cancelled { .. }, _) if is_cancelling && reply.key.is_probe() => {
                self.record_probe_answer(outbox)
            }
            (&Verdict::Cancelled { delivered_through }, _) if is_cancelling => {
                self.finish_cancellation(outbox, reply.key, delivered_through)?;
            }
            (Verdict::Moved(route), _) if route.account == id.flow.recipient => {
                outbox.account.transaction.host.update_route(route.route);
                if self.redirect_flow(outbox, route.route)? {
                    outbox.account.transaction.host.record_redirect(
                        reply.flow,
                        reply.key,
                        route.rank(),
                    );
                } else if is_current {
                    self.retry_flow(outbox, TRANSIENT_REFUSAL);
                }
            }
            _ if !is_current => {}
            (Verdict::Refused, Some(_)) if outbox.is_envelope_invalid(reply.key)? => {
                self.faulty_senders.insert(id.flow.sender, outbox.account.transaction.runtime);
                self.restart_flow(id, None);
            }
            (Verdict::Moving, _) => self.retry_flow(outbox, TRANSIENT_REFUSAL),
            (
                Verdict::OutOfOrder
                | Verdict::RouteUnknown
                | Verdict::Delivered
                | Verdict::Expired(_),
                _,
            ) => {
                // Each attempt may resolve only one message, and must not repeat a whole window.
                self.get_loaded_flow(id).window = RETRY_WINDOW;
                self.retry_flow(outbox, BROKEN_PIPELINE)
            }
            _ => self.retry_flow(outbox, PERSISTENT_REFUSAL),
        }
        self.record_reply(id, sample, outbox.account.transaction.runtime.uptime);
        Ok(())
    }

    /// Resolves the first message in flight.
    fn resolve_in_flight(&mut self, outbox: &mut Outbox<'_, '_>, status: MessageStatus) -> Result {
        let entry = self.get_loaded_flow(outbox.id).in_flight[0];
        outbox.resolve_entries(&[(entry, status)], true)?;
        if outbox.flow.pending_count == 0 {
            self.unload_flow(outbox.id);
            return Ok(());
        }
        let timeout_at = outbox.account.transaction.runtime.uptime + REPLY_TIMEOUT;
        let loaded = self.get_loaded_flow(outbox.id);
        loaded.in_flight.pop_front();
        loaded.unsent.record_verdict();
        loaded.window = (loaded.window + WINDOW_GROWTH).min(MAX_WINDOW);
        loaded.failure_count = 0;
        loaded.timeout_at = (!loaded.in_flight.is_empty()).then_some(timeout_at);
        if outbox.flow.pending_count > loaded.in_flight.len() as u64 {
            self.mark_ready(outbox.id);
        }
        Ok(())
    }

    fn retry_flow(&mut self, outbox: &mut Outbox<'_, '_>, policy: RetryPolicy) {
        let id = outbox.id;
        let uptime = outbox.account.transaction.runtime.uptime;
        let loaded = self.get_loaded_flow(id);
        let LoadedFlow { peer, origin, failure_count, .. } = *loaded;
        loaded.failure_count += 1;
        if !policy.is_transient {
            self.get_backlog(peer).record_refusal(uptime);
        }
        // A refused backlog flow leaves early, so that it cannot block the scan of its peer.
        let is_evicted = failure_count >= policy.max_failure_count
            || (origin == TrafficClass::Backlog
                && (!policy.is_transient || (failure_count >= 2 && self.is_scan_blocked(peer))));
        if is_evicted || failure_count >= 2 {
            // A home that is cut off from the directory cannot tell that the account has left.
            outbox.account.transaction.refresh_route(id.flow.recipient);
        }
        if is_evicted {
            return self.evict_flow(id);
        }
        let exponent = failure_count.checked_sub(policy.immediate_retry_count);
        let retry_at = exponent.map(|exponent| {
            uptime + Backoff::new(policy.initial_delay, MAX_FLOW_DELAY).compute_delay(exponent)
        });
        self.restart_flow(id, retry_at);
        if retry_at.is_some() {
            self.get_loaded_flow(id).window = PROBE_WINDOW;
        }
    }
}

/// Confirms that no message of `flow` up to `highest_key` is unresolved, if that is so.
pub(crate) fn handle_retire(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    flow: FlowId,
    incarnation: u64,
    highest_key: MessageKey,
) -> Result {
    match transaction.get_hosting_state(flow.sender)? {
        HostingState::Active(hosting) => {
            let first_key = transaction.with_account(hosting, |account| {
                Outbox::open(account, flow)?.find_pending_key(MessageKey::MIN)
            })?;
            // A recovered sender accepts the retry of a forgotten key until that is overdue.
            let may_be_retried =
                hosting.route.incarnation > 1 && !transaction.is_overdue(highest_key);
            // The record of a probe excludes the former home until the flow's first delivery.
            if may_be_retried
                || first_key.is_some_and(|key| key <= highest_key || highest_key.is_probe())
            {
                transaction.record_rule(Rule::RetireWithheld);
                return Ok(());
            }
            transaction.record_rule(Rule::RetireConfirmed);
            let operation = FlowOperation::ConfirmRetire { flow, key: highest_key };
            let request = FlowRequest {
                sender_route: hosting.route,
                incarnation,
                attempt: 0,
                backlog: true,
                operation,
            };
            transaction.send_message(peer, PeerMessage::FlowRequest(request));
        }
        HostingState::Moved(route) => {
            transaction.send_message(peer, PeerMessage::RouteUpdate(*route))
        }
        HostingState::Moving | HostingState::Unknown | HostingState::LeaseMissing => {}
    }
    Ok(())
}

/// How a loaded flow reacts to a refusal. After `max_failure_count` it returns to the backlog.
#[derive(Clone, Copy)]
struct RetryPolicy {
    immediate_retry_count: u32,
    initial_delay: Duration,
    max_failure_count: u32,
    is_transient: bool,
}

const TRANSIENT_REFUSAL: RetryPolicy = RetryPolicy {
    immediate_retry_count: 0,
    initial_delay: Duration::from_millis(50),
    max_failure_count: 64,
    is_transient: true,
};
/// An earlier message of the attempt expired or was lost, or the attempt lacked signatures.
const BROKEN_PIPELINE: RetryPolicy = RetryPolicy { immediate_retry_count: 1, ..TRANSIENT_REFUSAL };
const PERSISTENT_REFUSAL: RetryPolicy = RetryPolicy {
    immediate_retry_count: 0,
    initial_delay: Duration::from_millis(500),
    max_failure_count: 3,
    is_transient: false,
};
const MAX_FLOW_DELAY: Duration = Duration::from_secs(1);
/// Each verdict widens the window by this many messages, which multiplies it by 8 per round trip.
const WINDOW_GROWTH: usize = 7;
/// Allows 50,000 messages per second in one flow at a round trip of 300 ms.
const MAX_WINDOW: usize = 16_384;
