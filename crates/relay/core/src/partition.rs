//! A range of accounts with one writer, and the dispatch of its inputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use vireo_protocol::{AccountId, ApiError, ErrorCode, Verified};
use vireo_state::{ReadError, State};

use crate::account::AccountCache;
use crate::dispatch::StateMachines;
use crate::prefetch::prefetch_flows;
use crate::store::CounterWrite;
use crate::transaction::{DeferredChanges, Transaction};
use crate::{AdminQuery, Config, Host, Input, Output, Result, RuntimeStatus};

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
    slots: Range<u8>,
    machines: StateMachines,
    accounts: AccountCache,
    /// Empty after a poll.
    counter_writes: Vec<CounterWrite>,
    /// That of the inputs since the last poll.
    work_count: usize,
    /// The claimed route version of each account whose entry could not be read when its claim
    /// arrived. Each lease renewal repeats the claim until it is stored.
    unrecorded_claims: BTreeMap<AccountId, u64>,
    /// The uptime of the last call during which the relay could not answer a submit.
    unavailable_at: Duration,
    /// Empty between calls; kept for its capacity.
    deferred: DeferredChanges,
}

/// An input needs rows that are not cached. It has had no effect, except that a claim already stops
/// its account from being served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheMiss;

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
        let machines = StateMachines::new(slots.clone());
        Self {
            config,
            slots,
            machines,
            accounts: AccountCache::default(),
            counter_writes: Vec::new(),
            work_count: 0,
            unrecorded_claims: BTreeMap::new(),
            unavailable_at: Duration::ZERO,
            deferred: DeferredChanges::default(),
        }
    }

    /// Makes the handling of `inputs` faster, and has no other effect.
    pub fn prefetch_inputs(&mut self, inputs: &[Input]) {
        prefetch_flows(&mut self.accounts, &self.machines.scheduler, inputs);
    }

    /// Applies one input. Its writes are complete only after the next [`Self::poll`].
    ///
    /// After a cache miss, pass the input again once its rows are loaded, and before any later
    /// input of the same [`Input::account`].
    pub fn handle(
        &mut self,
        context: &mut Context<'_>,
        input: &Verified<Input>,
    ) -> Result<(), CacheMiss> {
        if let Input::Admin { query: AdminQuery::Configure(config), .. } = &**input {
            self.config.clone_from(config);
        }
        let work_count = self.work_count;
        let result = self.run_transaction(context, |machines, transaction| {
            machines.handle_input(transaction, input)
        });
        if let Input::Claim(claim) = &**input {
            // The lease is renewed even if the claim was not stored, and a later read may succeed.
            let version = self.unrecorded_claims.remove(&claim.account).unwrap_or_default();
            if result.is_err() {
                self.unrecorded_claims.insert(claim.account, version.max(claim.version));
            }
        }
        match result {
            Ok(()) => {}
            Err(ReadError::NotCached) => {
                self.work_count = work_count;
                return Err(CacheMiss);
            }
            Err(error) => {
                let error = ApiError::new(ErrorCode::DataDamaged, error.to_string());
                context.outputs.extend(input.create_refusal(error));
            }
        }
        Ok(())
    }

    /// Does a bounded amount of transmission and timer work. A flow or timer whose rows are not
    /// cached is parked until [`Self::resume_parked_work`], and the others continue.
    ///
    /// Returns the delay after which to call it again if no input arrives; zero if work remains.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Duration {
        if !(context.runtime.has_lease && context.runtime.is_clock_trusted) {
            self.unavailable_at = context.runtime.uptime;
        }
        self.run_transaction(context, |machines, transaction| {
            machines.run_due_work(transaction);
            transaction.store_counters();
        });
        self.work_count = 0;
        self.accounts.evict_accounts(self.config.account_cache_bytes, context.runtime.uptime);
        context.host.set_reserved_bytes(self.machines.transfers.sum_reserved_bytes());
        self.machines.get_poll_delay(&context.runtime)
    }

    /// Lets the next poll repeat the work that cache misses have parked. Call it after a load.
    pub fn resume_parked_work(&mut self) {
        self.machines.resume_parked_work();
    }

    fn run_transaction<T>(
        &mut self,
        context: &mut Context<'_>,
        run: impl FnOnce(&mut StateMachines, &mut Transaction<'_>) -> T,
    ) -> T {
        self.deferred.written_keys = self.machines.transfers.has_exports().then(Vec::new);
        let mut transaction = Transaction {
            config: &self.config,
            slots: self.slots.clone(),
            runtime: &context.runtime,
            unrecorded_claims: &self.unrecorded_claims,
            is_directory_unreachable: self
                .machines
                .lookups
                .has_recent_failure(context.runtime.uptime),
            service_duration: context.runtime.uptime.saturating_sub(self.unavailable_at),
            state: context.state,
            accounts: &mut self.accounts,
            account_index: None,
            counter_writes: &mut self.counter_writes,
            host: context.host,
            outputs: context.outputs,
            deferred: &mut self.deferred,
            work_count: &mut self.work_count,
        };
        let result = run(&mut self.machines, &mut transaction);
        self.machines.apply_deferred_changes(&mut transaction);
        result
    }
}

pub(crate) fn get_slot(account: AccountId) -> u8 {
    account.0[0] >> 4
}

pub(crate) fn get_slot_owner(slot: u8, partition_count: usize) -> usize {
    usize::from(slot) * partition_count / SLOT_COUNT
}
