//! What the directory decides while it may lack decisions, for relays that those cannot concern.
//!
//! An account leaves its home in three ways. A recovery that the home has not acknowledged needs
//! the end of its lease, a takeover seals its mirrors, and a move commits only at the request of the
//! relay that holds the release. A relay is *continuous* if it has excluded the first two since this
//! term began, and its receipt excludes that it has learned of any lost decision. So a move between
//! two continuous relays can commit or abort, whichever other relays are missing.

use vireo_protocol::directory::{AbortMoveTo, Admission, ExtendLease, OperationResult, Renewal};
use vireo_protocol::takeover::{TakeoverNotice, TakeoverPhase};
use vireo_protocol::{InvalidSignature, RegisterOperation, RelayId, Verify};
use vireo_state::ReadError;

use crate::history::read_head;
use crate::rows::REGISTERS;
use crate::{Caller, PreparedOperation, RELAY_CONTACT_TIMEOUT, RequestError, Transaction};

impl Transaction<'_> {
    /// Handles `request` after [`Self::check_receipt`] of the caller's receipt.
    pub fn extend_lease(
        &mut self,
        caller: Caller,
        request: ExtendLease,
    ) -> Result<Option<Renewal>, RequestError> {
        let head = read_head(self.state)?;
        // The running relays first have time to expose a lost revocation or takeover.
        if self.host.read_term_clock() < RELAY_CONTACT_TIMEOUT
            || request.term_id != head.term_id
            || self.get_admission(caller.relay)? != Some(Admission::Admitted)
            || self.read_takeover(caller.relay)?.phase != TakeoverPhase::Inactive
        {
            return Ok(None);
        }
        let renewal = self.renew_lease(caller, Some(request.update))?;
        if request.has_all_receipts && renewal.receipt == Some(request.update.receipt) {
            self.leader.continuous_relays.insert(caller.relay, head.get_generation());
        }
        // A restored list of exports may be out of date.
        Ok(Some(Renewal { takeovers: TakeoverNotice::default(), ..renewal }))
    }

    /// Like [`Self::apply_operations`], but refuses each that a lost decision could contradict.
    pub fn apply_unconfirmed_operations(
        &mut self,
        caller: RelayId,
        operations: Vec<Result<PreparedOperation, InvalidSignature>>,
    ) -> Result<Vec<OperationResult>, RequestError> {
        let mut results = Vec::with_capacity(operations.len());
        for operation in operations {
            results.push(match operation {
                Ok(operation) => self.apply_unconfirmed_operation(caller, operation, None)?,
                Err(error) => Err(error.into()),
            });
        }
        Ok(results)
    }

    /// Aborts the move if its destination is continuous, and so has not learned of a commit.
    pub fn abort_move_to(
        &mut self,
        caller: RelayId,
        AbortMoveTo { account, rank, fence_epoch, destination }: AbortMoveTo,
    ) -> Result<OperationResult, RequestError> {
        let operation = RegisterOperation::AbortMove { account, rank, fence_epoch };
        let operation = operation.verify(self.leader.config.federation)?;
        Ok(self.apply_unconfirmed_operation(caller, operation.into(), Some(destination))?)
    }

    fn apply_unconfirmed_operation(
        &mut self,
        caller: RelayId,
        prepared: PreparedOperation,
        destination: Option<RelayId>,
    ) -> Result<OperationResult, ReadError> {
        let register = REGISTERS.join(&prepared.operation.account().0).read(self.state)?;
        let other_relay = match *prepared.operation {
            // A dishonest former home may still hold a standby route. An abort ends that fence.
            RegisterOperation::CommitMove { route, .. } if route.standby => None,
            RegisterOperation::Read(_) | RegisterOperation::CommitMove { .. } => Some(caller),
            RegisterOperation::AbortMove { .. } => destination,
            _ => None,
        };
        for relay in [Some(caller), register.map(|register| register.route.home), other_relay] {
            if !relay.map_or(Ok(false), |relay| self.is_continuous(relay))? {
                return Ok(Err(RequestError::Unconfirmed.into()));
            }
        }
        self.apply_operation(caller, prepared)
    }

    /// A repair shows that decisions are lost, so it ends the continuity of all relays.
    fn is_continuous(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let head = read_head(self.state)?;
        Ok(head.repair_stage.is_none()
            && self.leader.continuous_relays.get(&relay) == Some(&head.get_generation())
            && self.get_admission(relay)? == Some(Admission::Admitted)
            && self.read_takeover(relay)?.exporter.is_none())
    }
}
