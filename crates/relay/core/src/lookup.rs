//! Route lookups in progress, and what waits for each.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{AccountId, ApiError, ErrorCode, MessageKey, PeerMessage, Verdict};

use crate::account::create_moving_error;
use crate::partition::{SLOT_COUNT, Step};
use crate::recipient::ReplyAddress;
use crate::store::OutboxId;
use crate::{LookupResult, Output, RequestId, Result};

/// The id of a lookup that only updates the route cache.
pub const REFRESH_LOOKUP_ID: u64 = 0;

/// The lookups in progress by account and random id, each with its timeout.
pub(crate) type Lookups = BTreeMap<(AccountId, u64), (Purpose, Duration)>;

/// What to do with the result of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    /// Routes a flow whose last key, when the lookup started, was `last_key`.
    RouteFlow { id: OutboxId, last_key: MessageKey },
    /// Redirects a device that asked about an account that was never here.
    RedirectDevice(RequestId),
    /// Redirects a peer that asked about an account that was never here.
    RedirectPeer(ReplyAddress),
    /// Sends a message to the account's home.
    Send(Box<PeerMessage>),
}

impl Step<'_> {
    pub fn start_lookup(&mut self, account: AccountId, purpose: Purpose) -> Result {
        // The scheduler's window bounds `RouteFlow` lookups, which others must not displace.
        if self.memory.lookups.len() >= MAX_LOOKUPS && !matches!(purpose, Purpose::RouteFlow { .. })
        {
            return self.finish_lookup(account, purpose, LookupResult::Failed);
        }
        // The id ends with a slot of this partition. The rest is random, so that a `NotFound` from
        // before a restart matches no later lookup.
        let slot = u64::from(self.memory.slots.start);
        let lookup_id =
            1 << 63 | self.host.generate_random().wrapping_mul(SLOT_COUNT as u64) | slot;
        self.memory
            .lookups
            .insert((account, lookup_id), (purpose, self.runtime.uptime + LOOKUP_TIMEOUT));
        self.outputs.push(Output::LookUp { lookup_id, account });
        Ok(())
    }

    /// Starts a lookup that only updates the route cache.
    pub fn refresh_route(&mut self, account: AccountId) {
        self.outputs.push(Output::LookUp { lookup_id: REFRESH_LOOKUP_ID, account });
    }

    /// Returns whether a lookup would probably time out.
    pub fn is_directory_unreachable(&self) -> bool {
        self.memory
            .lookup_failed_at
            .is_some_and(|failed_at| self.runtime.uptime < failed_at + FAILURE_LIFETIME)
    }

    pub fn handle_lookup_result(
        &mut self,
        lookup_id: u64,
        account: AccountId,
        result: LookupResult,
    ) -> Result {
        self.memory.lookup_failed_at =
            matches!(result, LookupResult::Failed).then_some(self.runtime.uptime);
        if let LookupResult::Found(route) = result {
            if route.account != account {
                return Ok(());
            }
            self.host.update_route(route.route);
        }
        match self.memory.lookups.remove(&(account, lookup_id)) {
            Some((purpose, _)) => self.finish_lookup(account, purpose, result),
            None => Ok(()),
        }
    }

    pub fn time_out_lookups(&mut self) {
        let uptime = self.runtime.uptime;
        let expired: Vec<_> = self
            .memory
            .lookups
            .extract_if(.., |_, (_, timeout_at)| *timeout_at <= uptime)
            .collect();
        for ((account, _), (purpose, _)) in expired {
            self.memory.lookup_failed_at = Some(uptime);
            let _ = self
                .run_atomically(|step| step.finish_lookup(account, purpose, LookupResult::Failed));
        }
    }

    fn finish_lookup(
        &mut self,
        account: AccountId,
        purpose: Purpose,
        result: LookupResult,
    ) -> Result {
        match (purpose, result) {
            (Purpose::RouteFlow { id, last_key }, _) => {
                self.handle_flow_lookup(id, last_key, result)?
            }
            (Purpose::RedirectDevice(request_id), _) => {
                let error = match result {
                    LookupResult::Found(route) if route.home == self.config.relay => {
                        create_moving_error()
                    }
                    LookupResult::Found(route) => ApiError::new_moved(route),
                    LookupResult::NotFound => ApiError::new_not_registered(account),
                    LookupResult::Failed => ApiError::new(
                        ErrorCode::Unavailable,
                        format!("{account} is not at this relay, and the directory did not answer"),
                    ),
                };
                self.send_reply(request_id, Err(error));
            }
            (Purpose::RedirectPeer(address), LookupResult::Found(route)) => {
                self.outputs.push(address.create_reply(Verdict::Moved(Box::new(route))));
            }
            (Purpose::RedirectPeer(address), _) => {
                self.outputs.push(address.create_reply(Verdict::RetryLater))
            }
            (Purpose::Send(message), LookupResult::Found(route)) => {
                self.send_message(route.home, *message)
            }
            (Purpose::Send(_), _) => {}
        }
        Ok(())
    }
}

const MAX_LOOKUPS: usize = 16_384;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);
/// Longer than a lookup takes to fail, so that the failures of an outage leave no gap.
const FAILURE_LIFETIME: Duration = Duration::from_secs(15);
