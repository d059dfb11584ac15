//! What the directory decides while it may lack decisions, for relays that those cannot concern.
//!
//! An account leaves its home in three ways. A recovery that the home has not acknowledged needs
//! the end of its lease, a takeover seals its mirrors, and a move commits only at the request of the
//! relay that holds the release. A relay is *continuous* if it has excluded the first two since this
//! term began, and its receipt excludes that it has learned of any lost decision. So a move between
//! two continuous relays can commit or abort, whichever other relays are missing.
//!
//! During a repair, decisions are known to be lost. A report of the relay's routes then replaces its
//! receipt, and the registers show the epoch that voids every earlier release.

use vireo_protocol::directory::{
    AbortMoveTo, Admission, ExtendLease, FinishEarlyReport, MAX_LISTED_RELAY_COUNT,
    OperationResult, Renewal, UnreportedRelays,
};
use vireo_protocol::takeover::{TakeoverNotice, TakeoverPhase};
use vireo_protocol::{InvalidSignature, RegisterOperation, RelayId, Verify};
use vireo_state::ReadError;

use crate::history::read_head;
use crate::register_operations::StandbyMoves;
use crate::rows::{EARLY_REPORTS, REGISTERS, RelayRow};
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
        if (request.has_all_receipts || head.repair_stage.is_some())
            && renewal.receipt == Some(request.update.receipt)
        {
            self.leader.continuous_relays.insert(caller.relay, head.get_generation());
        }
        // A restored list of exports may be out of date.
        Ok(Some(Renewal { takeovers: TakeoverNotice::default(), ..renewal }))
    }

    /// Handles [`FinishEarlyReport`].
    pub fn finish_early_report(
        &mut self,
        caller: RelayId,
        FinishEarlyReport { generation }: FinishEarlyReport,
    ) -> Result<bool, RequestError> {
        let is_accepted = generation == read_head(self.state)?.get_generation()
            && self.leader.continuous_relays.get(&caller) == Some(&generation);
        if is_accepted {
            EARLY_REPORTS.join(&caller.0).write(self.state, &generation);
            self.record_decision()?;
        }
        Ok(is_accepted)
    }

    /// Returns what `caller` needs to end a fence from before a repair.
    pub fn list_unreported_relays(
        &mut self,
        caller: RelayId,
    ) -> Result<UnreportedRelays, ReadError> {
        let (epoch, mut relays) = (self.read_takeover(caller)?.epoch, Vec::new());
        if read_head(self.state)?.repair_stage.is_none() {
            return Ok(UnreportedRelays { epoch, relays });
        }
        for RelayRow { relay, .. } in self.list_relay_rows()? {
            relays.extend((!self.is_continuous(relay)?).then_some(relay));
        }
        relays.truncate(MAX_LISTED_RELAY_COUNT);
        Ok(UnreportedRelays { epoch: self.compute_repair_epoch(epoch)?, relays })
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
                Ok(operation) => {
                    self.apply_unconfirmed_operation(caller, operation, Statement::None)?
                }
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
        Ok(self.apply_unconfirmed_operation(
            caller,
            operation.into(),
            Statement::Destination(destination),
        )?)
    }

    /// Handles [`vireo_protocol::directory::RegisterOnlyRoute`], whose `Create` is `operation`.
    pub fn register_only_route(
        &mut self,
        caller: RelayId,
        operation: PreparedOperation,
    ) -> Result<OperationResult, RequestError> {
        Ok(self.apply_unconfirmed_operation(caller, operation, Statement::OnlyRoute)?)
    }

    fn apply_unconfirmed_operation(
        &mut self,
        caller: RelayId,
        prepared: PreparedOperation,
        statement: Statement,
    ) -> Result<OperationResult, ReadError> {
        let register = REGISTERS.join(&prepared.operation.account().0).read(self.state)?;
        let home = register.map(|register| register.route.home);
        let is_repairing = read_head(self.state)?.repair_stage.is_some();
        let relays = match *prepared.operation {
            RegisterOperation::Read(_) | RegisterOperation::CommitMove { .. } => {
                [home, Some(caller)]
            }
            // A missing relay has the account only if that has signed another first route.
            RegisterOperation::Create(_) if statement == Statement::OnlyRoute => {
                [home.or(Some(caller)); 2]
            }
            RegisterOperation::Create(_) => [home; 2],
            // It matches only a fence of this generation, whose commit the register would show.
            RegisterOperation::AbortMove { .. } if is_repairing => [home; 2],
            RegisterOperation::AbortMove { .. }
                if let Statement::Destination(relay) = statement =>
            {
                [home, Some(relay)]
            }
            _ => [None; 2],
        };
        for relay in relays.into_iter().chain([Some(caller)]) {
            if !relay.map_or(Ok(false), |relay| self.is_continuous(relay))? {
                return Ok(Err(RequestError::Unconfirmed.into()));
            }
        }
        // A dishonest former home may still hold a standby route.
        self.apply_operation(caller, prepared, StandbyMoves::Refused)
    }

    fn is_continuous(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let head = read_head(self.state)?;
        let generation = head.get_generation();
        let has_reported = head.repair_stage.is_none()
            || EARLY_REPORTS.join(&relay.0).read(self.state)? == Some(generation)
            || !self.is_report_missing(relay)?;
        Ok(has_reported
            && self.leader.continuous_relays.get(&relay) == Some(&generation)
            && self.get_admission(relay)? == Some(Admission::Admitted)
            && self.read_takeover(relay)?.exporter.is_none())
    }
}

/// What the caller states beside an operation.
#[derive(Clone, Copy, PartialEq)]
enum Statement {
    None,
    /// That of the move to abort.
    Destination(RelayId),
    /// The account has signed no other first route.
    OnlyRoute,
}
