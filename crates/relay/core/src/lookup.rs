//! Route lookups in progress, and what waits for each.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{AccountId, ApiError, ErrorCode, MessageKey, PeerMessage, RelayId, Verdict};

use crate::account::create_moving_error;
use crate::partition::SLOT_COUNT;
use crate::recipient::ReplyAddress;
use crate::store::OutboxId;
use crate::transaction::Transaction;
use crate::{LookupResult, Output, RequestId, TrafficClass};

/// The id of a lookup that only updates the route cache.
pub const REFRESH_LOOKUP_ID: u64 = 0;

/// Returns whether no live message or request waits for the lookup.
pub(crate) fn is_backlog_lookup(lookup_id: u64) -> bool {
    lookup_id & LIVE_LOOKUP_FLAG == 0
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Lookups {
    /// The lookups in progress by account and random id, each with its timeout.
    pending: BTreeMap<(AccountId, u64), (Purpose, Duration)>,
    /// When a lookup last failed, unless one has been answered since.
    failed_at: Option<Duration>,
}

/// What to do with the result of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    /// Routes a flow whose last key, when the lookup started, was `last_key`.
    RouteFlow { id: OutboxId, last_key: MessageKey, class: TrafficClass },
    /// Redirects a device that asked about an account that was never here.
    RedirectDevice(RequestId),
    /// Redirects a peer that asked about an account that was never here.
    RedirectPeer(ReplyAddress),
    /// Sends a `Retire` to the account's home.
    Retire(Box<PeerMessage>),
    /// Decides the flow requests that name the account as their sender.
    CheckSender,
}

impl Lookups {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_recent_failure(&self, uptime: Duration) -> bool {
        self.failed_at.is_some_and(|failed_at| uptime < failed_at + FAILURE_LIFETIME)
    }

    pub fn start_lookup(
        &mut self,
        transaction: &mut Transaction<'_>,
        account: AccountId,
        purpose: Purpose,
    ) {
        // The sender and the recipient bound their own lookups, which redirects must not displace.
        let is_redirect = matches!(purpose, Purpose::RedirectDevice(_) | Purpose::RedirectPeer(_));
        if is_redirect && self.pending.len() >= MAX_LOOKUPS {
            let refusal =
                purpose.create_output(transaction.config.relay, account, LookupResult::Failed);
            return transaction.outputs.extend(refusal);
        }
        // The id starts with its class and ends with a slot of this partition. The rest is random,
        // so that a `NotFound` from before a restart matches no later lookup.
        let class_bits = match purpose {
            Purpose::RouteFlow { class: TrafficClass::Backlog, .. } | Purpose::Retire(_) => {
                BACKLOG_LOOKUP_FLAG
            }
            _ => LIVE_LOOKUP_FLAG,
        };
        let random_bits =
            transaction.host.generate_random() % (BACKLOG_LOOKUP_FLAG / SLOT_COUNT as u64);
        let lookup_id =
            class_bits + random_bits * SLOT_COUNT as u64 + u64::from(transaction.slots.start);
        let timeout_at = transaction.runtime.uptime + LOOKUP_TIMEOUT;
        self.pending.insert((account, lookup_id), (purpose, timeout_at));
        transaction.outputs.push(Output::LookUp { lookup_id, account });
    }

    pub fn get_purpose(&self, account: AccountId, lookup_id: u64) -> Option<&Purpose> {
        self.pending.get(&(account, lookup_id)).map(|(purpose, _)| purpose)
    }

    pub fn remove_lookup(
        &mut self,
        account: AccountId,
        lookup_id: u64,
        result: LookupResult,
        uptime: Duration,
    ) {
        self.failed_at = matches!(result, LookupResult::Failed).then_some(uptime);
        self.pending.remove(&(account, lookup_id));
    }

    pub fn list_timed_out(&self, uptime: Duration) -> Vec<(AccountId, u64)> {
        let lookups = self.pending.iter().filter(|(_, (_, timeout_at))| *timeout_at <= uptime);
        lookups.map(|(id, _)| *id).take(MAX_TIMEOUTS_PER_TICK).collect()
    }
}

impl Purpose {
    /// Returns what `relay` sends when its lookup of `account` ends with `result`.
    pub fn create_output(
        &self,
        relay: RelayId,
        account: AccountId,
        result: LookupResult,
    ) -> Option<Output> {
        match (self, result) {
            (&Self::RedirectDevice(request_id), _) => {
                let error = match result {
                    LookupResult::Found(route) if route.home == relay => create_moving_error(),
                    LookupResult::Found(route) => ApiError::new_moved(route),
                    LookupResult::NotFound => ApiError::new_not_registered(account),
                    LookupResult::Failed => ApiError::new(
                        ErrorCode::Unavailable,
                        format!("{account} is not at this relay, and the directory did not answer"),
                    ),
                };
                Some(Output::Reply { request_id, result: Err(error) })
            }
            (Self::RedirectPeer(address), LookupResult::Found(route)) => {
                Some(address.create_reply(Verdict::Moved(Box::new(route))))
            }
            (Self::RedirectPeer(address), _) => Some(address.create_reply(Verdict::RetryLater)),
            (Self::Retire(_) | Self::RouteFlow { .. } | Self::CheckSender, _) => None,
        }
    }
}

const LIVE_LOOKUP_FLAG: u64 = 1 << 63;
const BACKLOG_LOOKUP_FLAG: u64 = 1 << 62;
const MAX_LOOKUPS: usize = 16_384;
const MAX_TIMEOUTS_PER_TICK: usize = 1024;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);
/// Longer than a lookup takes to fail, so that the failures of an outage leave no gap.
const FAILURE_LIFETIME: Duration = Duration::from_secs(15);
