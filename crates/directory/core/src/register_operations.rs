//! Operations on account registers, with the claim notices and changes that they cause.

use vireo_protocol::directory::{Change, OperationResult};
use vireo_protocol::{
    CommittedRoute, InvalidSignature, Register, RegisterOperation, RelayId, SecretKey, Verified,
    verify_batch,
};
use vireo_state::ReadError;

use crate::rows::REGISTERS;
use crate::{RequestError, Transaction, apply_register_operation};

/// An operation whose cryptography is done.
pub struct PreparedOperation {
    operation: Verified<RegisterOperation>,
    /// The operation's route as it would be committed. It is discarded if the condition fails.
    committed_route: Option<CommittedRoute>,
}

impl From<Verified<RegisterOperation>> for PreparedOperation {
    fn from(operation: Verified<RegisterOperation>) -> Self {
        Self { operation, committed_route: None }
    }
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
        let mut results = Vec::with_capacity(operations.len());
        for operation in operations {
            results.push(match operation {
                Ok(operation) => Ok(self.apply_operation(caller, operation)?),
                Err(error) => Err(error.into()),
            });
        }
        Ok(results)
    }

    fn apply_operation(
        &mut self,
        caller: RelayId,
        prepared: PreparedOperation,
    ) -> Result<Option<Register>, ReadError> {
        let PreparedOperation { operation, committed_route } = prepared;
        let account = operation.account();
        let current = REGISTERS.join(&account.0).read(self.state)?;
        let is_lease_over = match (*operation, current) {
            (RegisterOperation::Claim(_), Some(register)) if register.claim.is_some() => {
                self.is_lease_over(register.route.home, account)?
            }
            _ => false,
        };
        if let RegisterOperation::AcknowledgeClaim { version, .. } = *operation {
            self.delete_claim_notice(caller, account, version)?;
        }
        let sign_route = |route| committed_route.unwrap_or_else(|| self.host.sign_route(route));
        let Some(register) = apply_register_operation(
            current.as_ref(),
            caller,
            &operation,
            is_lease_over,
            sign_route,
        ) else {
            return Ok(current);
        };
        REGISTERS.join(&account.0).write(self.state, &register);
        match (current, register.claim) {
            (Some(current), _) if current.route.version < register.route.version => {
                self.append_change(Change::Route { account, version: register.route.version })?;
            }
            (Some(current), Some(claim)) if current.claim.is_none() => {
                self.add_claim_notice(current.route.home, claim)?;
            }
            _ => {}
        }
        Ok(Some(register))
    }
}
