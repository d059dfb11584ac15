//! Applies a relay's changes to its registers, descriptor, lease and admission.

use vireo_directory_core::{
    Caller, PreparedOperation, RequestError, Transaction, prepare_operations,
};
use vireo_protocol::directory::*;
use vireo_protocol::{ApiError, InvalidSignature, RelayId};
use vireo_storage::Urgency;

use super::{Service, run_work};

impl Service {
    pub(super) async fn apply_operations(
        &self,
        caller: Caller,
        request: ApplyOperations,
    ) -> Result<Vec<OperationResult>, ApiError> {
        self.run_operations(caller.relay, request, |transaction, relay, operations| {
            transaction.apply_operations(relay, operations)
        })
        .await
    }

    /// Does the signature work of `operations`, and passes them to `apply` on the leader.
    pub async fn run_operations(
        &self,
        relay: RelayId,
        ApplyOperations(operations): ApplyOperations,
        apply: OperationHandler,
    ) -> Result<Vec<OperationResult>, ApiError> {
        ApiError::check_limit("operation count", operations.len(), MAX_OPERATION_COUNT)?;
        self.get_leader()?;
        if !self.is_federation_member(relay.0) {
            // The refusal precedes any signature work.
            self.check_admission(relay).await?;
        }
        self.metrics.register_operations.inc_by(operations.len() as u64);
        let _permits = self.operation_permits.acquire_many(operations.len() as u32).await;
        let (operation_count, key) = (operations.len(), self.key.clone());
        let prepare = move || prepare_operations(&key, operations);
        let operations = run_work(operation_count, &self.compute_permits, prepare).await?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            apply(transaction, relay, operations)
        })
        .await
    }

    pub(super) async fn publish_descriptor(
        &self,
        caller: Caller,
        PublishDescriptor(descriptor): PublishDescriptor,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.publish_descriptor(caller.relay, descriptor)
        })
        .await
    }

    pub(super) async fn renew_lease(
        &self,
        caller: Caller,
        RenewLease(update): RenewLease,
    ) -> Result<Renewal, ApiError> {
        self.metrics.lease_renewals.inc();
        // Routine renewals of all relays share an fsync. A relay that starts waits for its own.
        let is_starting = update.is_some_and(|update| update.expected.is_some());
        let urgency = if is_starting { Urgency::Immediate } else { Urgency::Lazy };
        self.run_on_leader(urgency, move |transaction| transaction.renew_lease(caller, update))
            .await
    }

    pub(super) async fn report_rollback(
        &self,
        caller: Caller,
        report: ReportRollback,
    ) -> Result<Vec<u64>, ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.report_rollback(caller, report)
        })
        .await
    }

    pub(super) async fn report_peer_receipt(
        &self,
        caller: Caller,
        ReportPeerReceipt(receipt): ReportPeerReceipt,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Lazy, move |transaction| {
            transaction.report_peer_receipt(caller.relay, receipt)
        })
        .await
    }

    pub(super) async fn close_relay(&self, caller: Caller, _: CloseRelay) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.close_relay(caller.relay)
        })
        .await
    }

    pub(super) async fn decommission_relay(
        &self,
        caller: Caller,
        request: Decommission,
    ) -> Result<(), ApiError> {
        let origin = self.connections.get_address(caller.connection);
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            // A relay can repeat the request without limit.
            let is_new = transaction.authorize_relay(caller.relay).is_ok();
            transaction.decommission_relay(caller, request.successor)?;
            if is_new {
                transaction.append_audit_entry(origin, "decommission", caller.relay)?;
            }
            Ok(())
        })
        .await
    }
}

type OperationHandler = fn(
    &mut Transaction,
    RelayId,
    Vec<Result<PreparedOperation, InvalidSignature>>,
) -> Result<Vec<OperationResult>, RequestError>;
