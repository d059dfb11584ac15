//! A range of accounts with one writer, and the dispatch of its inputs.

use std::ops::Range;
use std::time::Duration;

use vireo_protocol::{
    AccountId, AccountResponse, ApiError, ErrorCode, MessageKey, PeerMessage, RelayId, Verified,
};
use vireo_state::State;

use crate::damage::Damage;
use crate::lookup::Lookups;
use crate::placement::Transfers;
use crate::sender::Scheduler;
use crate::timer::TimerBounds;
use crate::{Config, Host, Input, Output, RequestId, Result, RuntimeStatus};

/// The number of account slots, and so the maximum number of partitions.
///
/// Stored keys name slots, not partitions, so the partition count can change at each start.
pub const SLOT_COUNT: usize = 16;

/// Returns which of `partition_count` partitions holds `account`.
pub fn get_partition_index(account: AccountId, partition_count: usize) -> usize {
    get_slot_owner(get_slot(account), partition_count)
}

/// The volatile state of a range of accounts. A new partition resumes from the stored state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Partition {
    config: Config,
    memory: Memory,
}

/// The environment of one call to a [`Partition`].
pub struct Context<'a> {
    /// The partition's stored state.
    pub state: &'a mut dyn State,
    /// The relay's shared services.
    pub host: &'a mut dyn Host,
    /// The clocks and the health of the relay.
    pub runtime: RuntimeStatus,
    /// Receives the effects.
    pub outputs: &'a mut Vec<Output>,
}

impl Partition {
    /// Creates partition `index` of `count`, where `index < count <= SLOT_COUNT`.
    pub fn new(config: Config, index: usize, count: usize) -> Self {
        assert!(index < count && count <= SLOT_COUNT, "invalid partition {index} of {count}");
        let get_first_slot = |index: usize| (index * SLOT_COUNT).div_ceil(count) as u8;
        let slots = get_first_slot(index)..get_first_slot(index + 1);
        let memory =
            Memory { timer_bounds: TimerBounds::new(slots.clone()), slots, ..Memory::default() };
        Self { config, memory }
    }

    /// Applies one input.
    pub fn handle(&mut self, context: &mut Context<'_>, input: Verified<Input>) {
        let requester = input.get_requester();
        let mut step = self.start_step(context);
        if let Err(error) = step.run_atomically(|step| step.dispatch_input(input.into_inner())) {
            let error = ApiError::new(ErrorCode::DataDamaged, error.to_string());
            step.outputs.extend(requester.and_then(|requester| requester.create_refusal(error)));
        }
    }

    /// Does a bounded amount of transmission and timer work.
    ///
    /// Returns the delay after which to call it again if no input arrives; zero if work remains.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Duration {
        let mut step = self.start_step(context);
        let uptime = step.runtime.uptime;
        if uptime >= step.memory.next_tick_at {
            step.memory.next_tick_at = uptime + TICK_INTERVAL;
            step.time_out_lookups();
            step.time_out_flows();
            step.time_out_transfers();
            step.retry_failed_reads();
        }
        step.fire_timers();
        let has_runnable_flows = step.runtime.has_lease && step.run_scheduler();
        let memory = &step.memory;
        let tick_delay = if has_runnable_flows {
            Duration::ZERO
        } else if memory.scheduler.is_idle()
            && memory.lookups.is_empty()
            && memory.transfers.is_empty()
        {
            MAX_POLL_DELAY
        } else {
            memory.next_tick_at - uptime
        };
        tick_delay.min(step.get_timer_delay())
    }

    fn start_step<'a>(&'a mut self, context: &'a mut Context<'_>) -> Step<'a> {
        Step {
            config: &self.config,
            memory: &mut self.memory,
            state: context.state,
            host: context.host,
            runtime: context.runtime,
            outputs: context.outputs,
        }
    }
}

/// The state that a crash loses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Memory {
    pub slots: Range<u8>,
    pub scheduler: Scheduler,
    pub lookups: Lookups,
    /// When a lookup last failed, unless one has been answered since.
    pub lookup_failed_at: Option<Duration>,
    pub transfers: Transfers,
    pub timer_bounds: TimerBounds,
    pub damage: Damage,
    next_tick_at: Duration,
}

/// Everything that a handler can access. The handlers are its methods, grouped by module.
pub(crate) struct Step<'a> {
    pub config: &'a Config,
    pub memory: &'a mut Memory,
    pub state: &'a mut dyn State,
    pub host: &'a mut dyn Host,
    pub runtime: RuntimeStatus,
    pub outputs: &'a mut Vec<Output>,
}

impl Step<'_> {
    fn dispatch_input(&mut self, input: Input) -> Result {
        match input {
            Input::Request { request_id, account, device, request } => {
                self.handle_request(request_id, account, device, request)?;
            }
            Input::Place { request_id, placement } => {
                self.handle_placement(request_id, &placement)?
            }
            Input::GetKeys { request_id, query } => self.handle_key_query(request_id, &query)?,
            Input::Peer { peer, message } => self.dispatch_peer_message(peer, message)?,
            Input::LookedUp { lookup_id, account, result } => {
                self.handle_lookup_result(lookup_id, account, result)?
            }
            Input::Register { account, register } => self.handle_register(account, register)?,
            Input::Claim(route) => self.handle_claim(&route)?,
            Input::LinkChanged(peer) => self.memory.scheduler.restart_peer(peer),
            Input::CreditAvailable(peer) => self.memory.scheduler.schedule_peer(peer),
            Input::Admin { request_id, query } => {
                let response = self.answer_admin_query(query)?;
                self.outputs.push(Output::AdminReply { request_id, result: Ok(response) });
            }
        }
        Ok(())
    }

    fn dispatch_peer_message(&mut self, peer: RelayId, message: PeerMessage) -> Result {
        match message {
            PeerMessage::FlowRequest(request) => self.handle_flow_request(peer, request),
            PeerMessage::FlowReply(reply) => self.handle_flow_reply(peer, reply),
            PeerMessage::Retire { flow, incarnation, highest_key } => {
                self.handle_retire(peer, flow, incarnation, highest_key)
            }
            PeerMessage::Pull(pull) => self.handle_pull(peer, pull),
            PeerMessage::PullReply(reply) => self.handle_pull_reply(peer, reply),
            PeerMessage::OfferMove(route) => self.handle_move_offer(route),
            PeerMessage::RouteUpdate(route) => self.handle_route_update(route),
        }
    }

    /// Runs `handler`. If it reads damaged data, reverts its writes and outputs and reports that.
    ///
    /// Volatile state is not reverted, so handlers change it after their last read.
    pub fn run_atomically<T>(&mut self, handler: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.state.set_savepoint();
        let output_count = self.outputs.len();
        handler(self).inspect_err(|error| {
            self.state.roll_back();
            self.outputs.truncate(output_count);
            self.outputs.push(Output::Damage(error.clone()));
        })
    }

    pub fn send_reply(&mut self, request_id: RequestId, result: Result<AccountResponse, ApiError>) {
        self.outputs.push(Output::Reply { request_id, result });
    }

    pub fn send_message(&mut self, peer: RelayId, message: PeerMessage) {
        self.outputs.push(Output::Send { peer, message });
    }

    /// Returns whether `key` is past its deadline by a trusted clock.
    pub fn is_overdue(&self, key: MessageKey) -> bool {
        self.runtime.is_clock_trusted
            && key.deadline(self.config.delivery_window) <= self.runtime.now
    }

    /// Returns whether `key` is further ahead of a trusted clock than devices may be.
    pub fn is_in_future(&self, key: MessageKey) -> bool {
        self.runtime.is_clock_trusted
            && key.timestamp() > self.runtime.now + vireo_protocol::limits::MAX_CLOCK_SKEW
    }
}

pub(crate) fn get_slot(account: AccountId) -> u8 {
    account.0[0] >> 4
}

pub(crate) fn get_slot_owner(slot: u8, partition_count: usize) -> usize {
    usize::from(slot) * partition_count / SLOT_COUNT
}

/// Returns `initial` doubled `exponent` times, up to `maximum`.
pub(crate) fn compute_backoff(initial: Duration, exponent: u32, maximum: Duration) -> Duration {
    initial.saturating_mul(2u32.saturating_pow(exponent)).min(maximum)
}

/// The resolution of in-memory timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how late a clock step or a change of conditions is noticed.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
