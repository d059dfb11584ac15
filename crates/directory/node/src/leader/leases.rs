//! Leases, the claim notices that renewals carry, and receipts.
//!
//! A renewal grants a lease only together with every unacknowledged claim against the relay, and
//! the relay records those before it uses the lease. A claim may therefore commit once the last
//! lease granted *before* the claim has ended, however often the relay renews afterwards.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use vireo_directory_client::{Admission, ReceiptUpdate, Renewal, Response};
use vireo_protocol::{AccountId, ApiError, RelayId, Route, Signed, Timestamp};
use vireo_storage::Writer;

use super::Leader;
use crate::rows::{CLAIM_NOTICES, ClaimNotice, LONGEST_LEASE, RECEIPTS};
use crate::service::Caller;

/// The leases of one term. Times are monotonic milliseconds since the term started.
pub(super) struct Leases {
    clock_id: u64,
    start_time: Instant,
    /// The end of any lease that an earlier leader granted.
    inherited_end_ms: u64,
    /// The end of each admitted relay's newest lease.
    end_times_ms: HashMap<RelayId, u64>,
    /// For each admitted relay, the connection that last presented the stored boot id, and when.
    processes: HashMap<RelayId, (Weak<()>, Instant)>,
}

impl Leases {
    pub fn new(writer: &mut Writer) -> Result<Self, ApiError> {
        Ok(Self {
            clock_id: rand::random(),
            start_time: Instant::now(),
            inherited_end_ms: add_drift_margin(LONGEST_LEASE.get(writer, &[])?.unwrap_or(0)),
            end_times_ms: HashMap::new(),
            processes: HashMap::new(),
        })
    }

    /// Returns whether the caller's relay is renewing its lease on another connection.
    pub fn has_other_process(&self, caller: &Caller) -> bool {
        self.processes.get(&caller.relay()).is_some_and(|(connection, renewal_time)| {
            let is_other =
                connection.upgrade().is_some_and(|open| !Arc::ptr_eq(&open, &caller.connection));
            is_other && renewal_time.elapsed() < PROCESS_TIMEOUT
        })
    }

    fn read_clock_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }
}

impl Leader {
    pub fn renew_lease(
        &mut self,
        caller: &Caller,
        update: Option<ReceiptUpdate>,
    ) -> Result<Response, ApiError> {
        let relay = self.authorize_relay(caller.relay())?.relay;
        let has_running_copy = match update {
            Some(update) => !self.update_receipt(caller, update)?,
            None => false,
        };
        let notices = CLAIM_NOTICES.scan(&mut self.writer, &relay.0, &[], MAX_CLAIM_COUNT)?;
        let is_granted = !has_running_copy && notices.len() < MAX_CLAIM_COUNT;
        Ok(Response::Renewal(Renewal {
            lease_ms: is_granted.then(|| self.grant_lease(relay)).transpose()?,
            claims: notices.into_iter().map(|(_, notice)| notice.claim).collect(),
            receipt: RECEIPTS.get(&mut self.writer, &relay.0)?,
            has_running_copy,
            delivery_window_ms: self.config.delivery_window_ms(),
            time: Timestamp::now(),
        }))
    }

    pub(super) fn add_claim_notice(
        &mut self,
        home: RelayId,
        claim: Signed<Route>,
    ) -> Result<(), ApiError> {
        if self.get_admission(home)? != Some(Admission::Decommissioned) {
            let Leases { clock_id, inherited_end_ms, .. } = self.leases;
            let granted_end_ms = self.leases.end_times_ms.get(&home).copied().unwrap_or(0);
            let notice =
                ClaimNotice { claim, clock_id, lease_end_ms: granted_end_ms.max(inherited_end_ms) };
            CLAIM_NOTICES.put(&mut self.writer, &build_notice_key(home, claim.account), &notice);
        }
        Ok(())
    }

    pub(super) fn delete_claim_notice(
        &mut self,
        home: RelayId,
        account: AccountId,
        acknowledged_version: u64,
    ) -> Result<(), ApiError> {
        let key = build_notice_key(home, account);
        let notice = CLAIM_NOTICES.get(&mut self.writer, &key)?;
        if notice.is_some_and(|notice| notice.claim.version <= acknowledged_version) {
            CLAIM_NOTICES.delete(&mut self.writer, &key);
        }
        Ok(())
    }

    /// Returns whether `home` cannot be serving `account` without knowing of its pending claim.
    pub(super) fn is_lease_over(
        &mut self,
        home: RelayId,
        account: AccountId,
    ) -> Result<bool, ApiError> {
        let lease_end_ms =
            match CLAIM_NOTICES.get(&mut self.writer, &build_notice_key(home, account))? {
                Some(notice) if notice.clock_id == self.leases.clock_id => notice.lease_end_ms,
                _ => self.leases.inherited_end_ms,
            };
        Ok(self.leases.read_clock_ms() > lease_end_ms
            || self.get_admission(home)? == Some(Admission::Decommissioned))
    }

    /// Returns the duration of the lease in milliseconds.
    fn grant_lease(&mut self, relay: RelayId) -> Result<u64, ApiError> {
        let lease_ms = self.config.lease_duration.as_millis() as u64;
        let now_ms = self.leases.read_clock_ms();
        // The next leader must wait for this lease to end, even if its `lease_duration` is shorter.
        let longest_ms = LONGEST_LEASE.get(&mut self.writer, &[])?.unwrap_or(0);
        if lease_ms > longest_ms || (lease_ms < longest_ms && now_ms > self.leases.inherited_end_ms)
        {
            LONGEST_LEASE.put(&mut self.writer, &[], &lease_ms);
        }
        self.leases.end_times_ms.insert(relay, now_ms + add_drift_margin(lease_ms));
        Ok(lease_ms)
    }

    /// Returns false if the update was ignored because another copy of the relay is running.
    ///
    /// The signature is not verified: TLS has authenticated the relay, and only it reads the receipt.
    fn update_receipt(&mut self, caller: &Caller, update: ReceiptUpdate) -> Result<bool, ApiError> {
        let (relay, receipt) = (caller.relay(), update.receipt);
        let is_newer = match RECEIPTS.get(&mut self.writer, &relay.0)? {
            Some(stored) if stored.boot_id == receipt.boot_id => {
                stored.durable_index < receipt.durable_index
            }
            _ if self.leases.has_other_process(caller) => return Ok(false),
            Some(stored) if update.expected != Some(stored.record) => return Ok(true),
            _ => true,
        };
        if is_newer {
            RECEIPTS.put(&mut self.writer, &relay.0, &receipt);
        }
        self.leases.processes.insert(relay, (Arc::downgrade(&caller.connection), Instant::now()));
        Ok(true)
    }
}

fn build_notice_key(home: RelayId, account: AccountId) -> Vec<u8> {
    [home.0, account.0].concat()
}

/// Allows for a relay's clock that runs up to 1% slower than the leader's.
fn add_drift_margin(lease_ms: u64) -> u64 {
    lease_ms + lease_ms.div_ceil(99)
}

/// Claims in one renewal. A relay with more acknowledges these first.
const MAX_CLAIM_COUNT: usize = 4096;
/// A process whose connection is open counts as running until it has missed two renewals.
const PROCESS_TIMEOUT: Duration = Duration::from_millis(2500);
