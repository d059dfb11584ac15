//! Decides what each renewal and each presented receipt means for the relay.

use vireo_protocol::directory::{ReceiptUpdate, Renewal};
use vireo_protocol::{Receipt, Route, Signed};
use vireo_state::{ReadError, RowSource};

use crate::clock_step::CLOCK_STEP;
use crate::history::{EVIDENCE, contains_receipt, is_current_boot};
use crate::{Host, LeaseClock, LeaseError, LocalReceipt};

/// The renewal state of one process. It reads the history from durable state only.
pub struct LeaseHolder {
    pub(crate) delivery_window_ms: u64,
    /// The directory's receipt of an earlier boot, which the next request replaces.
    expected_receipt: Option<Receipt>,
    /// The uptime at which a renewal of this term first reported a running copy.
    conflict_start_ms: Option<u64>,
    /// What other processes have left on this machine.
    local_receipts: Vec<LocalReceipt>,
    /// Boots of stale copies, whose receipts prove nothing. The directory bounds their number.
    pub(crate) withdrawn_boot_ids: Vec<u64>,
}

/// A renewal that the caller sends to the directory.
#[derive(Clone, Copy, Debug)]
pub struct RenewalRequest {
    /// The argument of `RenewLease`.
    pub update: Option<ReceiptUpdate>,
    uptime_ms: u64,
    /// The term of a follower's leader.
    raft_term: u64,
}

/// What the caller does after a renewal.
#[derive(Debug, PartialEq, Eq)]
pub enum RenewalAction {
    /// Nothing until the next periodic renewal.
    Wait,
    /// Renew again at once.
    RenewNow,
    /// Pass the receipt to [`crate::record_evidence`].
    ConfirmRollback(Receipt),
    /// Make `claims` durable, and only then pass `grant` to [`LeaseClock::extend_lease`].
    Accept {
        /// Always empty on a follower.
        claims: Vec<Signed<Route>>,
        /// Absent if the directory has further claims.
        grant: Option<LeaseGrant>,
    },
}

/// A lease whose renewal has passed the rollback check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseGrant {
    pub(crate) end_uptime_ms: u64,
    pub(crate) boot_id: u64,
}

impl LeaseHolder {
    /// `delivery_window_ms` is the value in the relay's federation file.
    pub fn new(delivery_window_ms: u64) -> Self {
        Self {
            delivery_window_ms,
            expected_receipt: None,
            conflict_start_ms: None,
            local_receipts: Vec::new(),
            withdrawn_boot_ids: Vec::new(),
        }
    }

    /// Requires the store to contain `receipts`, which may be later than the directory's.
    pub fn set_local_receipts(&mut self, receipts: Vec<LocalReceipt>) {
        self.local_receipts = receipts;
    }

    /// Returns this machine's receipt if it continues the directory's `stored` one and the store lacks it.
    pub fn find_local_evidence(
        &self,
        stored: &Receipt,
        source: &mut impl RowSource,
    ) -> Result<Option<Receipt>, ReadError> {
        for receipt in
            self.local_receipts.iter().filter_map(|local| local.get_required_receipt(stored))
        {
            if self.lacks_receipt(&receipt, source)? {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// Discards the state of an earlier leadership term.
    pub fn start_term(&mut self) {
        (self.expected_receipt, self.conflict_start_ms) = (None, None);
    }

    /// Creates the request of a leader, whose commit has just made `receipt` durable.
    pub fn create_request(&self, receipt: Signed<Receipt>, host: &impl Host) -> RenewalRequest {
        let update = Some(ReceiptUpdate { receipt, expected: self.expected_receipt });
        RenewalRequest { update, uptime_ms: host.read_uptime_ms(), raft_term: 0 }
    }

    /// Creates the request of a node that follows the leader of `raft_term`.
    pub fn create_follower_request(&self, raft_term: u64, host: &impl Host) -> RenewalRequest {
        RenewalRequest { update: None, uptime_ms: host.read_uptime_ms(), raft_term }
    }

    /// Handles the directory's answer to a `request` of this process.
    pub fn handle_renewal(
        &mut self,
        request: RenewalRequest,
        renewal: Renewal,
        source: &mut impl RowSource,
        clock: &LeaseClock,
        host: &impl Host,
    ) -> Result<RenewalAction, LeaseError> {
        // Checked at start-up only, so that one misconfigured directory node stops no running relay.
        let (local_ms, directory_ms) = (self.delivery_window_ms, renewal.delivery_window_ms);
        if local_ms != directory_ms && !clock.has_held_lease() {
            return Err(LeaseError::DeliveryWindow { local_ms, directory_ms });
        }
        let stored_step = if clock.has_agreed() { None } else { CLOCK_STEP.read(source)? };
        if let Some(step) = stored_step {
            clock.restore_step(step, request.uptime_ms, renewal.time, local_ms);
        }
        clock.set_directory_time(request.uptime_ms, renewal.time, local_ms, host);
        self.handle_withdrawn_boots(renewal.withdrawn_boot_ids);
        let Some(stored) = renewal.receipt else { return Ok(RenewalAction::Wait) };
        let evidence = match self.is_rollback_evidence(&stored, source, host)? {
            true => Some(stored.record),
            // A running copy may commit at any time, and is the more useful error.
            false if renewal.has_running_copy => None,
            false => self.find_local_evidence(&stored, source)?,
        };
        if let Some(evidence) = evidence {
            return Ok(match request.update {
                Some(_) => RenewalAction::ConfirmRollback(evidence),
                None => RenewalAction::Wait,
            });
        }
        match request.update {
            // A follower keeps a lease for a failover during a directory outage. It cannot record
            // claims, so it uses only renewals without any: the group has recorded all earlier ones.
            None if !renewal.claims.is_empty() => Ok(RenewalAction::Wait),
            // Its group may be a second copy until the directory has accepted its leader's boot.
            None if !clock.has_held_lease()
                && !is_current_boot(source, stored.boot_id, request.raft_term)? =>
            {
                Ok(RenewalAction::Wait)
            }
            Some(_) if renewal.has_running_copy => self.handle_running_copy(host.read_uptime_ms()),
            Some(update) if update.receipt.boot_id != stored.boot_id => {
                let is_new = self.expected_receipt.replace(stored.record) != Some(stored.record);
                Ok(if is_new { RenewalAction::RenewNow } else { RenewalAction::Wait })
            }
            _ => {
                self.expected_receipt = None;
                // The lease counts from the request, because the answer may have been delayed.
                let grant = renewal.lease_ms.map(|lease_ms| LeaseGrant {
                    end_uptime_ms: request.uptime_ms.saturating_add(lease_ms),
                    boot_id: stored.boot_id,
                });
                Ok(RenewalAction::Accept { claims: renewal.claims, grant })
            }
        }
    }

    /// Handles the directory's list of withdrawn boots, which only grows.
    pub fn handle_withdrawn_boots(&mut self, boot_ids: Vec<u64>) {
        if boot_ids.len() > self.withdrawn_boot_ids.len() {
            self.withdrawn_boot_ids = boot_ids;
        }
    }

    /// Returns whether `receipt`, from the directory, a peer or a device, shows a rollback.
    pub fn is_rollback_evidence(
        &self,
        receipt: &Signed<Receipt>,
        source: &mut impl RowSource,
        host: &impl Host,
    ) -> Result<bool, ReadError> {
        Ok(self.lacks_receipt(receipt, source)? && host.is_own_receipt(receipt))
    }

    fn lacks_receipt(
        &self,
        receipt: &Receipt,
        source: &mut impl RowSource,
    ) -> Result<bool, ReadError> {
        Ok(!self.withdrawn_boot_ids.contains(&receipt.boot_id)
            && !contains_receipt(source, receipt)?)
    }

    /// Fails if a rollback has been recorded, unless its evidence is known to be withdrawn.
    pub fn check_recorded_evidence(&self, source: &mut impl RowSource) -> Result<(), LeaseError> {
        EVIDENCE.read(source)?.map_or(Ok(()), |evidence| self.check_evidence(evidence))
    }

    /// Fails unless the recorded `evidence` is known to be withdrawn.
    pub fn check_evidence(&self, evidence: Receipt) -> Result<(), LeaseError> {
        match self.withdrawn_boot_ids.contains(&evidence.boot_id) {
            true => Ok(()),
            false => Err(LeaseError::Rollback(evidence)),
        }
    }

    fn handle_running_copy(&mut self, uptime_ms: u64) -> Result<RenewalAction, LeaseError> {
        if uptime_ms - *self.conflict_start_ms.get_or_insert(uptime_ms) > CONFLICT_TIMEOUT_MS {
            return Err(LeaseError::RunningCopy);
        }
        Ok(RenewalAction::Wait)
    }
}

/// After a power loss the directory needs 2.5 s to notice that the previous process has ended.
const CONFLICT_TIMEOUT_MS: u64 = 5000;
