//! Passes each input and timer to its handler, with only the volatile state that the handler owns.

use std::ops::Range;
use std::time::Duration;

use vireo_protocol::{AccountId, FlowOperation, PeerMessage, RelayId, Verified};
use vireo_state::ReadError;

use crate::account::{
    IndexScans, check_ephemeral, handle_chunk_query, handle_key_query, handle_request,
    separate_refusal,
};
use crate::admin::QueryHandler;
use crate::lookup::{Lookups, Purpose};
use crate::placement::{Transfers, delete_copy};
use crate::recipient::{Retirements, SenderChecks};
use crate::sender::{Scheduler, handle_retire};
use crate::store::Timer;
use crate::timer::{TimerKind, TimerProgress, TimerQueues};
use crate::transaction::Transaction;
use crate::{AdminResponse, Input, LookupResult, Output, Result, RuntimeStatus};

/// The volatile state of each component of a partition. A crash loses it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StateMachines {
    pub scheduler: Scheduler,
    retirements: Retirements,
    sender_checks: SenderChecks,
    index_scans: IndexScans,
    pub transfers: Transfers,
    pub lookups: Lookups,
    timers: TimerQueues,
    next_tick_at: Duration,
    /// When to repeat the timers and the queue scans that failed.
    read_retry_at: Option<Duration>,
}

impl StateMachines {
    pub fn new(slots: Range<u8>) -> Self {
        Self {
            scheduler: Scheduler::new(slots.clone()),
            retirements: Retirements::default(),
            sender_checks: SenderChecks::default(),
            index_scans: IndexScans::default(),
            transfers: Transfers::default(),
            lookups: Lookups::default(),
            timers: TimerQueues::new(slots),
            next_tick_at: Duration::ZERO,
            read_retry_at: None,
        }
    }

    pub fn handle_input(
        &mut self,
        transaction: &mut Transaction<'_>,
        input: &Verified<Input>,
    ) -> Result {
        transaction.run_atomically(|transaction| match **input {
            Input::Request { request_id, account, device, ref request, .. } => handle_request(
                transaction,
                &mut self.scheduler,
                &self.transfers,
                request_id,
                (account, device),
                request,
                input.get_message_digest(),
            ),
            Input::Place { request_id, ref placement, ref settings } => self
                .transfers
                .with_placement(transaction, placement.route.account, |handler, entry| {
                    handler.handle_placement(
                        entry,
                        request_id,
                        placement,
                        settings.as_ref().map(|signed| &signed.record),
                    )
                }),
            Input::MoveOrRecover { request_id, ref request } => {
                let account = request.move_route.account;
                self.transfers.with_placement(transaction, account, |handler, entry| {
                    handler.handle_move_or_recovery(entry, request_id, request)
                })
            }
            Input::GetKeys { request_id, ref query } => {
                handle_key_query(transaction, request_id, query)
            }
            Input::GetChunk { request_id, query, is_owner } => {
                handle_chunk_query(transaction, request_id, query, is_owner)
            }
            Input::CheckEphemeral { request_id, account, sender } => {
                check_ephemeral(transaction, request_id, account, sender)
            }
            Input::Peer { peer, ref message } => {
                self.handle_peer_message(transaction, peer, message)
            }
            Input::LookedUp { lookup_id, account, result } => {
                self.finish_lookup(transaction, account, lookup_id, result)
            }
            Input::Register { account, register } => {
                self.transfers.with_placement(transaction, account, |handler, entry| {
                    handler.handle_register(entry, register)
                })
            }
            Input::Claim(ref route) => {
                self.transfers.with_placement(transaction, route.account, |handler, entry| {
                    handler.handle_claim(entry, route);
                    Ok(())
                })
            }
            Input::Departure(route) => {
                self.transfers.with_placement(transaction, route.account, |handler, entry| {
                    handler.handle_departure(entry, route)
                })
            }
            Input::Barrier { request_id } => {
                let result = Ok(AdminResponse::Barrier);
                transaction.outputs.push(Output::AdminReply { request_id, result });
                Ok(())
            }
            Input::LinkChanged(peer) => {
                self.scheduler.restart_peer(peer);
                Ok(())
            }
            Input::CreditAvailable(peer) => {
                self.scheduler.schedule_peer(peer);
                Ok(())
            }
            Input::Admin { request_id, ref query } => {
                let mut handler = QueryHandler {
                    transaction: transaction.reborrow(),
                    scheduler: &self.scheduler,
                    transfers: &mut self.transfers,
                };
                let result = separate_refusal(handler.answer_query(query))?;
                transaction.outputs.push(Output::AdminReply { request_id, result });
                Ok(())
            }
        })
    }

    fn handle_peer_message(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        message: &PeerMessage,
    ) -> Result {
        let transfers = &mut self.transfers;
        match *message {
            PeerMessage::FlowRequest(ref request) => {
                self.sender_checks.handle_flow_request(transaction, peer, request)?;
                if let FlowOperation::ConfirmRetire { .. } = request.operation {
                    self.retirements.record_confirmation(peer, transaction.runtime.uptime);
                }
                Ok(())
            }
            PeerMessage::FlowReply(ref reply) => {
                self.scheduler.handle_flow_reply(transaction, peer, reply)
            }
            PeerMessage::Retire { flow, incarnation, highest_key } => {
                handle_retire(transaction, peer, flow, incarnation, highest_key)
            }
            PeerMessage::Pull(pull) => {
                transfers.with_placement(transaction, pull.route.account, |handler, entry| {
                    handler.handle_pull(&entry, peer, pull)
                })
            }
            PeerMessage::PullReply(ref reply) => {
                transfers.with_placement(transaction, reply.account, |handler, entry| {
                    handler.handle_pull_reply(entry, peer, reply)
                })
            }
            PeerMessage::OfferMove { route, ref current } => {
                transfers.with_placement(transaction, route.account, |handler, entry| {
                    handler.handle_move_offer(entry, peer, route, current)
                })
            }
            PeerMessage::RouteUpdate(route) => {
                transfers.with_placement(transaction, route.account, |handler, entry| {
                    handler.handle_route_update(entry, peer, route)
                })
            }
        }
    }

    fn finish_lookup(
        &mut self,
        transaction: &mut Transaction<'_>,
        account: AccountId,
        lookup_id: u64,
        result: LookupResult,
    ) -> Result {
        if let LookupResult::Found(route) = result {
            if route.account != account {
                return Ok(());
            }
            transaction.host.confirm_route(route.route);
        }
        let mut outcome = Ok(());
        match self.lookups.get_purpose(account, lookup_id) {
            Some(&Purpose::RouteFlow { id, last_key, .. }) => {
                outcome = self.scheduler.handle_flow_lookup(transaction, id, last_key, result);
            }
            Some(Purpose::Retire(message)) => {
                self.retirements.handle_lookup(transaction, message, result)
            }
            Some(Purpose::CheckSender) => self.sender_checks.handle_lookup(account, result),
            Some(purpose) => transaction.outputs.extend(purpose.create_output(
                transaction.config.relay,
                account,
                result,
            )),
            None => {}
        }
        if outcome != Err(ReadError::NotCached) {
            self.lookups.remove_lookup(account, lookup_id, result, transaction.runtime.uptime);
        }
        outcome
    }

    pub fn run_due_work(&mut self, transaction: &mut Transaction<'_>) {
        let input_work_count = *transaction.work_count;
        let uptime = transaction.runtime.uptime;
        if uptime >= self.next_tick_at {
            self.next_tick_at = uptime + TICK_INTERVAL;
            for (account, lookup_id) in self.lookups.list_timed_out(uptime) {
                // After a cache miss the lookup stays, and the next tick repeats this.
                let _ = transaction.run_atomically(|transaction| {
                    self.finish_lookup(transaction, account, lookup_id, LookupResult::Failed)
                });
                transaction.is_directory_unreachable = true;
            }
            if !self.lookups.is_empty() {
                self.scheduler.resume_reconnected_flows(transaction);
            }
            self.scheduler.time_out_flows(transaction);
            self.index_scans.remove_abandoned(uptime);
            self.transfers.remove_timed_out(uptime, transaction.host);
            if self.read_retry_at.take_if(|retry_at| *retry_at <= uptime).is_some() {
                self.timers = TimerQueues::new(transaction.slots.clone());
                self.scheduler.request_discovery(transaction.slots.clone());
            }
        }
        self.sender_checks.decide_ready_requests(transaction);
        self.timers.fire_due_timers(
            transaction,
            input_work_count,
            |transaction, timer, progress| {
                handle_timer(
                    transaction,
                    &mut self.scheduler,
                    &mut self.retirements,
                    &mut self.transfers,
                    &mut self.index_scans,
                    timer,
                    progress,
                )
            },
        );
        if transaction.runtime.has_lease {
            self.scheduler.serve_peers(transaction);
        }
    }

    pub fn get_poll_delay(&self, runtime: &RuntimeStatus) -> Duration {
        let tick_delay = if self.sender_checks.has_ready_requests()
            || (runtime.has_lease && self.scheduler.has_runnable_peers())
        {
            Duration::ZERO
        } else if self.scheduler.is_idle() && self.lookups.is_empty() && self.transfers.is_idle() {
            MAX_POLL_DELAY
        } else {
            self.next_tick_at - runtime.uptime
        };
        tick_delay.min(self.timers.get_delay(runtime))
    }

    pub fn resume_parked_work(&mut self) {
        self.scheduler.resume_parked_work();
        self.sender_checks.resume_parked_work();
        self.timers.resume_parked_timers();
    }

    pub fn apply_deferred_changes(&mut self, transaction: &mut Transaction<'_>) {
        let deferred = &mut *transaction.deferred;
        for key in deferred.written_keys.take().unwrap_or_default() {
            self.transfers.mark_dirty(key);
        }
        deferred.timers.drain(..).for_each(|timer| self.timers.add_timer(timer));
        deferred.rules.drain(..).for_each(|rule| transaction.host.record_rule(rule));
        if std::mem::take(&mut deferred.needs_read_retry) {
            self.read_retry_at.get_or_insert(transaction.runtime.uptime + READ_RETRY_INTERVAL);
        }
        for (account, purpose) in std::mem::take(&mut deferred.lookups) {
            self.lookups.start_lookup(transaction, account, purpose);
        }
    }
}

fn handle_timer(
    transaction: &mut Transaction<'_>,
    scheduler: &mut Scheduler,
    retirements: &mut Retirements,
    transfers: &mut Transfers,
    index_scans: &mut IndexScans,
    timer: Timer,
    progress: TimerProgress,
) -> Result {
    match timer.kind {
        TimerKind::Expiry => transaction.with_timer_account(timer, |account| {
            scheduler.expire_messages(account, timer.due_at, progress)
        }),
        TimerKind::FlowExpiry => scheduler.expire_flow(transaction, timer, &progress),
        TimerKind::Collect => transaction
            .with_timer_account(timer, |account| account.collect_records(retirements, progress)),
        TimerKind::Trim => transaction
            .with_timer_account(timer, |account| account.trim_timeline(index_scans, progress)),
        TimerKind::Resume => transaction
            .with_timer_account(timer, |account| scheduler.resume_flows(account, progress)),
        TimerKind::RetryPlacement => {
            transfers.with_placement(transaction, timer.account, |handler, entry| {
                handler.retry_placement(entry)
            })
        }
        TimerKind::ResumePlacement => {
            transfers.with_placement(transaction, timer.account, |handler, mut entry| {
                handler.resume_placement(&mut entry);
                Ok(())
            })
        }
        TimerKind::Delete => delete_copy(transaction, timer, &progress),
        TimerKind::Purge => transaction.run_purge_step(timer, progress),
        TimerKind::Sweep => transaction.run_sweep_step(timer, progress),
    }
}

/// The resolution of in-memory timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how late a clock step or a change of the `RuntimeStatus` is noticed.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// An I/O error looks like damage and may be transient, so skipped work is repeated.
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(5);
