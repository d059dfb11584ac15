//! Operations on account registers.

use vireo_core::apply_register_operation;
use vireo_directory_client::{Change, OperationResult, Response};
use vireo_protocol::{
    ApiError, CommittedRoute, InvalidSignature, RegisterOperation, RelayId, SecretKey, Verified,
    verify_batch,
};

use super::Leader;
use crate::rows::REGISTERS;

/// An operation whose cryptography is done.
pub(crate) struct PreparedOperation {
    operation: Verified<RegisterOperation>,
    /// The operation's route as it would be committed. It is discarded if the condition fails.
    committed_route: Option<CommittedRoute>,
}

/// Verifies `operations` and signs their routes. This is most of their cost, and needs no lock.
pub(crate) fn prepare_operations(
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

impl Leader {
    pub fn apply_operations(
        &mut self,
        caller: RelayId,
        operations: Vec<Result<PreparedOperation, InvalidSignature>>,
    ) -> Result<Response, ApiError> {
        self.authorize_relay(caller)?;
        let mut results = Vec::with_capacity(operations.len());
        for operation in operations {
            results.push(match operation {
                Ok(operation) => Ok(self.apply_operation(caller, operation)?),
                Err(error) => Err(error.into()),
            });
        }
        Ok(Response::Registers(results))
    }

    fn apply_operation(&mut self, caller: RelayId, prepared: PreparedOperation) -> OperationResult {
        let PreparedOperation { operation, committed_route } = prepared;
        let account = operation.account();
        let current = REGISTERS.get(&mut self.writer, &account.0)?;
        let is_lease_over = match (*operation, current) {
            (RegisterOperation::Claim(_), Some(register)) if register.claim.is_some() => {
                self.is_lease_over(register.route.home, account)?
            }
            _ => false,
        };
        if let RegisterOperation::AcknowledgeClaim { version, .. } = *operation {
            self.delete_claim_notice(caller, account, version)?;
        }
        let sign_route =
            |route| committed_route.unwrap_or_else(|| CommittedRoute::sign(route, &self.key));
        let Some(register) = apply_register_operation(
            current.as_ref(),
            caller,
            &operation,
            is_lease_over,
            sign_route,
        ) else {
            return Ok(current);
        };
        REGISTERS.put(&mut self.writer, &account.0, &register);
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
