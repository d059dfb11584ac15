//! Operations on account registers, with the claim notices and changes that they cause.

use vireo_protocol::directory::{Change, OperationResult};
use vireo_protocol::{
    AccountId, CommittedRoute, InvalidSignature, Register, RegisterOperation, RelayId, SecretKey,
    Verified, verify_batch,
};
use vireo_state::ReadError;

use crate::rows::{REGISTERS, RegisterRow};
use crate::{RegisterConditions, RequestError, Transaction, apply_register_operation, read_repair};

/// An operation whose cryptography is done.
pub struct PreparedOperation {
    pub(crate) operation: Verified<RegisterOperation>,
    /// The operation's route as it would be committed. It is discarded if the condition fails.
    committed_route: Option<CommittedRoute>,
}

impl From<Verified<RegisterOperation>> for PreparedOperation {
    fn from(operation: Verified<RegisterOperation>) -> Self {
        Self { operation, committed_route: None }
    }
}

/// Whether a move that no user has requested can commit. A refusal voids its release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StandbyMoves {
    Allowed,
    Refused,
}

/// Verifies `operations` and signs their routes. This is most of their cost, and needs no lock.
pub fn prepare_operations(
    key: &SecretKey,
    operations: Vec<RegisterOperation>,
) -> Vec<Result<PreparedOperation, InvalidSignature>> {
    let prepare_operation = |operation: Verified<RegisterOperation>| {
        // A claim is repeated until the lease ends, so it is signed only when it commits.
        let committed_route = match *operation {
            RegisterOperation::Create(route)
            | RegisterOperation::Renew(route)
            | RegisterOperation::CommitMove { route, .. } => Some(CommittedRoute::sign(route, key)),
            _ => None,
        };
        PreparedOperation { operation, committed_route }
    };
    let results = verify_batch(key.to_id(), operations, &|_| false).into_iter();
    results.map(|result| result.map(prepare_operation).map_err(|(_, error)| error)).collect()
}

impl Transaction<'_> {
    /// Applies `operations` in order, and returns one result for each.
    pub fn apply_operations(
        &mut self,
        caller: RelayId,
        operations: Vec<Result<PreparedOperation, InvalidSignature>>,
    ) -> Result<Vec<OperationResult>, RequestError> {
        self.authorize_relay(caller)?;
        if self.read_takeover(caller)?.exporter.is_some() {
            return Err(RequestError::TakenOver(caller));
        }
        let mut results = Vec::with_capacity(operations.len());
        for operation in operations {
            results.push(match operation {
                Ok(operation) => self.apply_operation(caller, operation, StandbyMoves::Allowed)?,
                Err(error) => Err(error.into()),
            });
        }
        Ok(results)
    }

    pub(crate) fn apply_operation(
        &mut self,
        caller: RelayId,
        prepared: PreparedOperation,
        standby_moves: StandbyMoves,
    ) -> Result<OperationResult, ReadError> {
        let PreparedOperation { operation, committed_route } = prepared;
        let account = operation.account();
        let current = self.read_register(account)?;
        let mut conditions = RegisterConditions::default();
        match (*operation, current) {
            (RegisterOperation::Claim(_), Some(register)) if register.claim.is_some() => {
                conditions.is_lease_over = self.is_lease_over(register.route.home, account)?;
            }
            (RegisterOperation::CommitMove { route, .. }, Some(register)) if route.standby => {
                conditions.is_home_closing = standby_moves == StandbyMoves::Allowed
                    && (register.exporter.is_some() || self.is_closing(register.route.home)?);
                conditions.is_caller_closing = self.is_closing(caller)?;
                conditions.is_same_fleet = standby_moves == StandbyMoves::Allowed
                    && self.is_same_fleet(register.route.home, caller)?;
            }
            _ => {}
        }
        if let RegisterOperation::AcknowledgeClaim { version, .. } = *operation
            && self.read_takeover(caller)?.exporter.is_none()
        {
            self.delete_claim_notice(caller, account, version)?;
        }
        let sign_route = |route| committed_route.unwrap_or_else(|| self.host.sign_route(route));
        let Some(register) =
            apply_register_operation(current.as_ref(), caller, &operation, conditions, sign_route)
        else {
            return Ok(Ok(current));
        };
        // A claim is counted when it is stored, because a stored claim must be able to commit.
        let is_arrival = match *operation {
            RegisterOperation::Create(_) | RegisterOperation::CommitMove { .. } => {
                register.route.home == caller
            }
            RegisterOperation::Claim(claim) => {
                current.is_some_and(|current| current.claim != Some(claim))
            }
            _ => false,
        };
        if is_arrival && !self.admit_arrival(caller)? {
            return Ok(Err(RequestError::Closing(caller).into()));
        }
        REGISTERS.join(&account.0).write(self.state, &register.into());
        match (current, register.claim) {
            (Some(current), _) if current.route.rank() < register.route.rank() => {
                self.append_change(Change::Route { account, rank: register.route.rank() })?;
                if current.exporter.is_some() && register.route.standby {
                    self.record_policy_export(current.route.home)?;
                }
            }
            (Some(current), Some(claim)) if current.claim.is_none() => {
                self.add_claim_notice(current.route.home, claim)?;
            }
            _ => {}
        }
        Ok(Ok(Some(self.complete_register(register.into())?)))
    }

    fn read_register(&mut self, account: AccountId) -> Result<Option<Register>, ReadError> {
        REGISTERS
            .join(&account.0)
            .read(self.state)?
            .map(|row| self.complete_register(row))
            .transpose()
    }

    fn complete_register(&mut self, row: RegisterRow) -> Result<Register, ReadError> {
        let mut takeover = self.read_takeover(row.route.home)?;
        if read_repair(self.state)?.is_some() {
            takeover.epoch = self.compute_repair_epoch(takeover.epoch)?;
        }
        Ok(row.into_register(&takeover))
    }
}
