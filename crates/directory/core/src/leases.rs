//! Leases, and the claim notices that renewals carry.
//!
//! A renewal grants a lease only together with every unacknowledged claim against the relay, and
//! the relay records those before it uses the lease. A claim may therefore commit once the last
//! lease granted *before* the claim has ended, however often the relay renews afterwards.

use std::collections::HashMap;
use std::time::Duration;

use vireo_protocol::directory::{Admission, ReceiptUpdate, Renewal};
use vireo_protocol::{AccountId, RelayId, Route, Signed};
use vireo_state::{ReadError, ScanLimit, State};

use crate::history::read_head;
use crate::rows::{
    CLAIM_NOTICES, ClaimNotice, LONGEST_LEASE, RECEIPTS, RelayRow, TERM_CLOCKS, WITHDRAWN_BOOTS,
    build_notice_key,
};
use crate::takeovers::RENEWAL_TIMEOUT;
use crate::{Caller, RequestError, Transaction};

/// The leases of one term. Times are milliseconds on the term's clock.
pub(crate) struct Leases {
    clock_id: u64,
    /// The end of any lease that an earlier leader granted.
    inherited_end_ms: u64,
    /// The end of each admitted relay's newest lease.
    end_times_ms: HashMap<RelayId, u64>,
}

impl Leases {
    pub fn new(clock_id: u64, state: &mut dyn State) -> Result<Self, ReadError> {
        let inherited_end_ms = add_drift_margin(LONGEST_LEASE.read(state)?.unwrap_or(0));
        Ok(Self { clock_id, inherited_end_ms, end_times_ms: HashMap::new() })
    }

    pub fn get_clock_id(&self) -> u64 {
        self.clock_id
    }
}

impl Transaction<'_> {
    /// Applies `update` to the caller's receipt, and grants a lease with the caller's claims.
    pub fn renew_lease(
        &mut self,
        caller: Caller,
        update: Option<ReceiptUpdate>,
    ) -> Result<Renewal, RequestError> {
        let RelayRow { relay, descriptor, .. } = self.read_admitted_relay(caller.relay)?;
        let takeovers = self.record_renewal(relay)?;
        let has_running_copy = match update {
            Some(update) => !self.update_receipt(caller, update)?,
            None => false,
        };
        let receipt = RECEIPTS.join(&relay.0).read(self.state)?;
        if update.is_some_and(|update| Some(update.receipt) == receipt) {
            self.leader.commit_times.insert(relay, self.host.read_term_clock());
        }
        let limit = ScanLimit::from_row_count(MAX_CLAIM_COUNT);
        let notices = CLAIM_NOTICES.join(&relay.0).scan(self.state, &[], limit)?;
        let is_granted = !has_running_copy && notices.cursor.is_none() && takeovers.own.is_none();
        Ok(Renewal {
            lease_ms: is_granted.then(|| self.grant_lease(relay)).transpose()?,
            claims: notices.decode_rows()?.into_iter().map(|(_, notice)| notice.claim).collect(),
            receipt,
            withdrawn_boot_ids: WITHDRAWN_BOOTS
                .join(&relay.0)
                .read(self.state)?
                .unwrap_or_default(),
            has_running_copy,
            takeovers,
            descriptor_version: descriptor.map(|descriptor| descriptor.version),
            delivery_window_ms: self.leader.config.delivery_window.as_millis() as u64,
            time: self.host.read_wall_clock(),
        })
    }

    /// Returns whether `relay` serves. A follower renews without a quorum too, which proves nothing.
    pub(crate) fn is_committing(&self, relay: RelayId) -> bool {
        self.leader.commit_times.contains_key(&relay) && self.may_be_committing(relay)
    }

    /// Unlike [`Self::is_committing`], this is true of every relay at the start of a term.
    pub(crate) fn may_be_committing(&self, relay: RelayId) -> bool {
        self.has_committed_within(relay, RENEWAL_TIMEOUT)
    }

    pub(crate) fn has_committed_within(&self, relay: RelayId, timeout: Duration) -> bool {
        let commit_time = self.leader.commit_times.get(&relay).copied().unwrap_or_default();
        self.host.read_term_clock() < commit_time + timeout
    }

    pub(crate) fn add_claim_notice(
        &mut self,
        home: RelayId,
        claim: Signed<Route>,
    ) -> Result<(), ReadError> {
        if self.get_admission(home)? != Some(Admission::Decommissioned) {
            let Leases { clock_id, inherited_end_ms, ref end_times_ms } = self.leader.leases;
            let granted_end_ms = end_times_ms.get(&home).copied().unwrap_or(0);
            let notice =
                ClaimNotice { claim, clock_id, lease_end_ms: granted_end_ms.max(inherited_end_ms) };
            build_notice_key(home, claim.account).write(self.state, &notice);
        }
        Ok(())
    }

    pub(crate) fn delete_claim_notice(
        &mut self,
        home: RelayId,
        account: AccountId,
        acknowledged_version: u64,
    ) -> Result<(), ReadError> {
        let key = build_notice_key(home, account);
        let notice = key.read(self.state)?;
        if notice.is_some_and(|notice| notice.claim.version <= acknowledged_version) {
            key.delete(self.state);
        }
        Ok(())
    }

    /// Returns whether `home` cannot be serving `account` without knowing of its pending claim.
    pub(crate) fn is_lease_over(
        &mut self,
        home: RelayId,
        account: AccountId,
    ) -> Result<bool, ReadError> {
        let lease_end_ms = self.update_lease_end(home, account)?;
        Ok(self.read_term_clock_ms() > lease_end_ms
            || self.read_takeover(home)?.phase.is_sealed()
            || self.get_admission(home)? == Some(Admission::Decommissioned))
    }

    /// Returns the end of the lease in the claim notice on this term's clock, and stores the time
    /// that has passed, so that an election does not restart the wait.
    fn update_lease_end(&mut self, home: RelayId, account: AccountId) -> Result<u64, ReadError> {
        let Leases { clock_id, inherited_end_ms, .. } = self.leader.leases;
        let key = build_notice_key(home, account);
        let Some(mut notice) = key.read(self.state)? else { return Ok(inherited_end_ms) };
        // The lost history before a repair may have granted leases without the notice.
        let clocks = TERM_CLOCKS.join(&read_head(self.state)?.get_generation().to_be_bytes());
        if notice.clock_id != clock_id {
            // That clock had reached its stored time before this term started.
            let time_ms = clocks.join(&notice.clock_id.to_be_bytes()).read(self.state)?;
            let remaining_ms = time_ms.map(|time_ms| notice.lease_end_ms.saturating_sub(time_ms));
            (notice.clock_id, notice.lease_end_ms) =
                (clock_id, remaining_ms.unwrap_or(inherited_end_ms));
            key.write(self.state, &notice);
        }
        let time_ms = self.read_term_clock_ms();
        clocks.join(&clock_id.to_be_bytes()).write(self.state, &time_ms);
        Ok(notice.lease_end_ms)
    }

    pub(crate) fn get_remaining_lease_time(&self, relay: RelayId) -> Duration {
        let Leases { inherited_end_ms, ref end_times_ms, .. } = self.leader.leases;
        let end_ms = end_times_ms.get(&relay).copied().unwrap_or(0).max(inherited_end_ms);
        Duration::from_millis(end_ms.saturating_sub(self.read_term_clock_ms()))
    }

    /// Assumes full leases, which the lost part of a restored directory's history may have granted.
    pub(crate) fn inherit_lost_leases(&mut self) -> Result<(), ReadError> {
        let lease_ms = self.leader.config.lease_duration.as_millis() as u64;
        let longest_ms = LONGEST_LEASE.read(self.state)?.unwrap_or(0).max(lease_ms);
        LONGEST_LEASE.write(self.state, &longest_ms);
        let end_ms = &mut self.leader.leases.inherited_end_ms;
        *end_ms = add_drift_margin(longest_ms).max(*end_ms);
        Ok(())
    }

    /// Returns the duration of the lease in milliseconds.
    fn grant_lease(&mut self, relay: RelayId) -> Result<u64, ReadError> {
        let lease_ms = self.leader.config.lease_duration.as_millis() as u64;
        let now_ms = self.read_term_clock_ms();
        let leases = &mut self.leader.leases;
        // The next leader must wait for this lease to end, even if its `lease_duration` is shorter.
        let longest_ms = LONGEST_LEASE.read(self.state)?.unwrap_or(0);
        if lease_ms > longest_ms || (lease_ms < longest_ms && now_ms > leases.inherited_end_ms) {
            LONGEST_LEASE.write(self.state, &lease_ms);
        }
        leases.end_times_ms.insert(relay, now_ms + add_drift_margin(lease_ms));
        Ok(lease_ms)
    }

    fn read_term_clock_ms(&self) -> u64 {
        self.host.read_term_clock().as_millis() as u64
    }
}

/// Linux lets a time daemon slew the monotonic clocks by up to 10%, and chrony uses 8.3%. If the
/// leader's runs that much fast and the relay's that much slow, a lease lasts 22.3% longer.
fn add_drift_margin(lease_ms: u64) -> u64 {
    lease_ms + lease_ms.div_ceil(4)
}

/// Claims in one renewal. A relay with more acknowledges these first.
const MAX_CLAIM_COUNT: usize = 4096;
