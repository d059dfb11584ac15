//! What every handler can access: the stored rows, the host and the outputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, AccountResponse, ApiError, MessageKey, PeerMessage, RelayId};
use vireo_state::{ReadError, State};

use crate::account::AccountCache;
use crate::lookup::Purpose;
use crate::store::{CounterWrite, Timer};
use crate::{Config, Host, Output, REFRESH_LOOKUP_ID, RequestId, Result, Rule, RuntimeStatus};

/// The revertible effects of one call to a partition. It cannot change any volatile state.
pub(crate) struct Transaction<'a> {
    pub config: &'a Config,
    pub slots: Range<u8>,
    pub runtime: &'a RuntimeStatus,
    pub unrecorded_claims: &'a BTreeMap<AccountId, u64>,
    /// Whether a lookup would probably time out.
    pub is_directory_unreachable: bool,
    /// For how long the relay has served without interruption.
    pub service_duration: Duration,
    pub state: &'a mut dyn State,
    pub accounts: &'a mut AccountCache,
    /// The index in `accounts` of the account that the handler has opened.
    pub account_index: Option<usize>,
    /// Those of the current tick.
    pub counter_writes: &'a mut Vec<CounterWrite>,
    pub host: &'a mut dyn Host,
    pub outputs: &'a mut Vec<Output>,
    pub deferred: &'a mut DeferredChanges,
    /// The rows read and written in this tick, plus a fixed cost for each scan.
    pub work_count: &'a mut usize,
}

/// The changes to volatile state that the partition applies for the handlers that succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct DeferredChanges {
    /// The keys of the written rows, or none if no export needs them.
    pub written_keys: Option<Vec<Bytes>>,
    pub timers: Vec<Timer>,
    pub lookups: Vec<(AccountId, Purpose)>,
    pub rules: Vec<Rule>,
    /// Whether work was skipped because of damage.
    pub needs_read_retry: bool,
}

/// The extent of a transaction's effects at one time.
pub(crate) struct Savepoint {
    output_count: usize,
    counter_write_count: usize,
    key_count: usize,
    timer_count: usize,
    lookup_count: usize,
    rule_count: usize,
    needs_read_retry: bool,
}

impl Transaction<'_> {
    pub fn reborrow(&mut self) -> Transaction<'_> {
        Transaction {
            config: self.config,
            slots: self.slots.clone(),
            runtime: self.runtime,
            unrecorded_claims: self.unrecorded_claims,
            is_directory_unreachable: self.is_directory_unreachable,
            service_duration: self.service_duration,
            state: self.state,
            accounts: self.accounts,
            account_index: self.account_index,
            counter_writes: self.counter_writes,
            host: self.host,
            outputs: self.outputs,
            deferred: self.deferred,
            work_count: self.work_count,
        }
    }

    /// Runs `handler`. If a read fails, reverts its writes, outputs and deferred changes, and
    /// reports damage. Calls cannot be nested.
    ///
    /// `handler` must change its own volatile state only after its last read.
    pub fn run_atomically<T>(&mut self, handler: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.state.set_savepoint();
        let savepoint = self.create_savepoint();
        handler(self).inspect_err(|error| self.roll_back(savepoint, error))
    }

    /// Makes the effects of the running handler final, which therefore must not fail any more.
    /// [`Self::roll_back`] then reverts only later ones.
    pub fn advance_savepoint(&mut self) -> Savepoint {
        self.state.advance_savepoint();
        self.create_savepoint()
    }

    /// Reverts the effects since `savepoint`, which must be the latest, and reports damage.
    pub fn roll_back(&mut self, savepoint: Savepoint, error: &ReadError) {
        self.state.roll_back();
        self.accounts.roll_back();
        self.outputs.truncate(savepoint.output_count);
        self.counter_writes.truncate(savepoint.counter_write_count);
        self.deferred.written_keys.iter_mut().for_each(|keys| keys.truncate(savepoint.key_count));
        self.deferred.timers.truncate(savepoint.timer_count);
        self.deferred.lookups.truncate(savepoint.lookup_count);
        self.deferred.rules.truncate(savepoint.rule_count);
        if *error == ReadError::NotCached {
            self.deferred.needs_read_retry = savepoint.needs_read_retry;
        } else {
            self.outputs.push(Output::Damage(error.clone()));
        }
    }

    fn create_savepoint(&mut self) -> Savepoint {
        self.accounts.set_savepoint();
        Savepoint {
            output_count: self.outputs.len(),
            counter_write_count: self.counter_writes.len(),
            key_count: self.deferred.written_keys.as_ref().map_or(0, Vec::len),
            timer_count: self.deferred.timers.len(),
            lookup_count: self.deferred.lookups.len(),
            rule_count: self.deferred.rules.len(),
            needs_read_retry: self.deferred.needs_read_retry,
        }
    }

    pub fn record_rule(&mut self, rule: Rule) {
        self.deferred.rules.push(rule);
    }

    pub fn start_lookup(&mut self, account: AccountId, purpose: Purpose) {
        self.deferred.lookups.push((account, purpose));
    }

    /// Starts a lookup that only updates the route cache.
    pub fn refresh_route(&mut self, account: AccountId) {
        self.outputs.push(Output::LookUp { lookup_id: REFRESH_LOOKUP_ID, account });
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
            && key.deadline(self.config.delivery_window) <= self.runtime.get_expiry_time()
    }

    /// Returns whether `key` is further ahead of a trusted clock than devices may be.
    pub fn is_in_future(&self, key: MessageKey) -> bool {
        self.runtime.is_clock_trusted && key.timestamp() > self.runtime.now + MAX_CLOCK_SKEW
    }
}
