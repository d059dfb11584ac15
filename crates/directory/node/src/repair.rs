//! Checks the receipts that relays present, signs their evidence, and runs repairs and backups.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vireo_directory_core::{
    Caller, RELAY_CONTACT_TIMEOUT, RequestError, Transaction, check_request, is_rollback_evidence,
    queries, read_absent_relays, read_receipt, read_receipt_page, read_repair,
    read_requested_report, read_snapshot_sequence,
};
use vireo_protocol::directory::*;
use vireo_protocol::takeover::TakeoverId;
use vireo_protocol::{
    ApiError, ErrorCode, RegisterOperation, RelayId, Signed, Verify, decode, encode,
};
use vireo_replication::{Bootstrap, ReplicationError, read_bootstrap_request};
use vireo_storage::Urgency::{Immediate, Lazy};
use vireo_storage::{Reader, read_checked_file, write_checked_file};

use crate::leader::LeaderHandle;
use crate::service::{Service, convert_request_error, create_unavailable_error, run_work};
use crate::signed_evidence::SignedEvidence;

/// What this process knows about the evidence that relays hold. `renewals` has at most one entry for
/// each relay that the directory has admitted.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// The time of each relay's last lease renewal, and the highest snapshot that it then held.
    renewals: Mutex<HashMap<RelayId, (Instant, u64)>>,
    evidence: SignedEvidence,
}

/// Keeps the fact of a forced bootstrap beyond its request, which the replica deletes.
pub(crate) fn record_forced_bootstrap(data_directory: &Path) -> Result<(), ReplicationError> {
    if read_bootstrap_request(data_directory)? == Some(Bootstrap::Forced) {
        write_checked_file(&data_directory.join(FORCED_BOOTSTRAP_FILE_NAME), &true)?;
    }
    Ok(())
}

impl Service {
    /// Returns whether `leader` may handle requests, or false if its term has ended meanwhile.
    pub async fn start_term(&self, leader: &LeaderHandle) -> Result<bool, ReplicationError> {
        let group_id = self.replica.read_group_id()?;
        let path = self.config.data_directory.join(FORCED_BOOTSTRAP_FILE_NAME);
        let is_forced = read_checked_file(&path)?.unwrap_or(false);
        let (is_confirmed, term) = (self.is_history_confirmed(), self.get_raft_term());
        let start = move |transaction: &mut Transaction| {
            let result = transaction.start_term(group_id, is_forced);
            if is_confirmed {
                transaction.confirm_term(term);
            }
            Ok(result.and_then(|()| {
                (!is_confirmed).then(|| transaction.start_history_check()).transpose()
            }))
        };
        let Ok(result) = leader.run_transaction(Immediate, start).await else { return Ok(false) };
        let convert_error = |error| ReplicationError::Failed(convert_request_error(error).detail);
        if let Some(check) = result.map_err(convert_error)? {
            self.begin_history_check(check);
        }
        Ok(true)
    }

    /// Ends the stages of a repair while this node leads, and logs them on every node.
    pub async fn monitor_repair(&self) -> Infallible {
        // An error means that the replica has stopped, and this node with it.
        let _ = self.replica.subscribe_status().wait_for(|status| status.is_ready).await;
        let mut logged_report = None;
        loop {
            sleep(MONITOR_INTERVAL).await;
            let Ok(report) = self.read_applied(read_repair) else { continue };
            match report {
                _ if report == logged_report => {}
                Some(ReportId { stage, .. }) => {
                    tracing::error!(
                        ?stage,
                        "the directory was restored from older data, and waits until the relays have repaired it; its operator can run `vireo directory repair`"
                    )
                }
                None => tracing::warn!("the directory is repaired"),
            }
            logged_report = report;
            self.metrics.repairing.set(report.is_some().into());
            if report.is_some() {
                let advance = |transaction: &mut Transaction| {
                    transaction.advance_pending_losses(MONITOR_INTERVAL)?;
                    transaction.advance_repair()
                };
                // It fails on a follower.
                let _ = self.run_on_leader(Immediate, advance).await;
            }
        }
    }

    /// Fails while the directory is being repaired.
    pub fn check_repaired(&self) -> Result<(), ApiError> {
        self.read_applied(read_repair)?.map_or(Ok(()), |_| Err(RequestError::Repairing.into()))
    }

    /// Handles `request` unless a repair prevents it.
    pub async fn handle_request(
        &self,
        caller: Caller,
        request: Request,
    ) -> Result<Response, ApiError> {
        if let Request::CheckedRequest(checked) = request {
            let response = self.handle_checked_request(caller, checked).await?;
            return Ok(Response::CheckedRequest(Box::new(response)));
        }
        if request.needs_current_history() {
            self.get_leader()?;
            // A tool with a relay's key has no receipt, like a relay that has lost its disk.
            if matches!(request, Request::RenewLease(_) | Request::MirrorOperation(_)) {
                self.record_witness_request(caller.relay, false);
            }
            self.admit_request(&request).await?;
        }
        self.dispatch_request(caller, request).await
    }

    async fn handle_checked_request(
        &self,
        caller: Caller,
        checked: CheckedRequest,
    ) -> Result<CheckedResponse, ApiError> {
        let (request, federation) = (decode::<Request>(&checked.request)?, self.key.to_id());
        self.get_leader()?;
        if let Some(receipt) = checked.receipt
            && self.read_applied(|reader| is_rollback_evidence(reader, &receipt))?
        {
            let receipt = receipt.verify(federation)?;
            self.run_on_leader(Immediate, move |transaction| transaction.check_receipt(&receipt))
                .await?;
        }
        self.record_witness_request(caller.relay, checked.receipt.is_some());
        let is_renewal = matches!(request, Request::RenewLease(_) | Request::ExtendLease(_));
        let needs_snapshots = is_renewal
            || matches!(
                request,
                Request::MirrorOperation(_)
                    | Request::SetExportConsent(_)
                    | Request::BindAddress(_)
                    | Request::PublishDescriptor(_)
            );
        let result = match self.admit_request(&request).await {
            Ok(()) => match self.dispatch_request(caller, request).await {
                // The client fails over only after an error of the whole frame.
                Err(error) if error.code == ErrorCode::Unavailable => return Err(error),
                result => result,
            },
            Err(error) => {
                self.handle_unconfirmed_request(caller, request).await.unwrap_or(Err(error))
            }
        };
        let (after, mut snapshots) = (checked.snapshot_sequence, Vec::new());
        if needs_snapshots && result.is_ok() && self.is_federation_member(caller.relay.0) {
            snapshots = self.read_applied(|reader| {
                self.witnesses.evidence.read_snapshots(&self.key, reader, after)
            })?;
        }
        if is_renewal && result.is_ok() {
            self.witnesses.renewals.lock().insert(caller.relay, (Instant::now(), after));
        }
        let receipt = self.read_applied(|reader| read_receipt(reader, federation))?;
        // A relay that has lost its receipt would count as a witness by presenting this one.
        let is_new = match checked.receipt {
            Some(presented) => *presented != receipt,
            None => self.is_history_confirmed(),
        };
        Ok(CheckedResponse {
            result: encode(&result).into(),
            receipt: is_new.then(|| self.witnesses.evidence.sign_receipt(&self.key, receipt)),
            snapshots,
            requested_report: self
                .read_applied(|reader| read_requested_report(reader, caller.relay))?,
        })
    }

    /// Returns `None` unless the request can succeed although the directory may lack decisions.
    async fn handle_unconfirmed_request(
        &self,
        caller: Caller,
        request: Request,
    ) -> Option<Result<Response, ApiError>> {
        Some(match request {
            Request::ApplyOperations(request) => {
                let apply = |transaction: &mut Transaction, relay, operations| {
                    transaction.apply_unconfirmed_operations(relay, operations)
                };
                self.run_operations(caller.relay, request, apply)
                    .await
                    .map(Response::ApplyOperations)
            }
            Request::RenewLease(RenewLease(update)) => {
                let record = move |transaction: &mut Transaction| {
                    transaction.record_refused_renewal(caller, update)
                };
                Err(self.run_on_leader(Immediate, record).await.err()?)
            }
            Request::ProbePeerPort(_) => self.dispatch_request(caller, request).await,
            _ => return None,
        })
    }

    pub async fn extend_lease(
        &self,
        caller: Caller,
        request: ExtendLease,
    ) -> Result<Option<Renewal>, ApiError> {
        self.run_on_leader(Lazy, move |transaction| transaction.extend_lease(caller, request)).await
    }

    pub async fn finish_early_report(
        &self,
        caller: Caller,
        request: FinishEarlyReport,
    ) -> Result<bool, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.finish_early_report(caller.relay, request)
        })
        .await
    }

    pub async fn abort_move_to(
        &self,
        caller: Caller,
        request: AbortMoveTo,
    ) -> Result<OperationResult, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.abort_move_to(caller.relay, request)
        })
        .await
    }

    pub async fn register_only_route(
        &self,
        caller: Caller,
        RegisterOnlyRoute(route): RegisterOnlyRoute,
    ) -> Result<OperationResult, ApiError> {
        let operation = RegisterOperation::Create(route).verify(self.key.to_id())?;
        self.run_on_leader(Immediate, move |transaction| {
            transaction.register_only_route(caller.relay, operation.into())
        })
        .await
    }

    async fn admit_request(&self, request: &Request) -> Result<(), ApiError> {
        if request.needs_current_history() {
            self.wait_for_history_check().await?;
        }
        self.read_applied(|reader| check_request(reader, request))
    }

    /// Returns whether the leader must not decide anything by itself.
    pub fn are_decisions_suspended(&self) -> bool {
        self.get_leader().is_err() || !self.is_history_confirmed() || self.check_repaired().is_err()
    }

    /// Waits, for a bounded time, until the other running relays hold the snapshot of `relay`. That
    /// relay would not report a decision against it, so a restore could otherwise undo the decision.
    pub async fn wait_for_witnesses(&self, relay: RelayId) -> Result<(), ApiError> {
        let sequence = self.read_applied(|reader| read_snapshot_sequence(reader, relay))?;
        let deadline = Instant::now() + RELAY_CONTACT_TIMEOUT;
        let is_behind = |(&witness, &(renewal_time, held)): (&RelayId, &(Instant, u64))| {
            witness != relay && held < sequence && renewal_time.elapsed() < RELAY_CONTACT_TIMEOUT
        };
        while Instant::now() < deadline && self.witnesses.renewals.lock().iter().any(is_behind) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn restore_snapshots(
        &self,
        _: Caller,
        RestoreSnapshots(snapshots): RestoreSnapshots,
    ) -> Result<(), ApiError> {
        self.get_leader()?;
        if self.read_applied(read_repair)?.is_none() {
            return Ok(());
        }
        let (snapshot_count, federation) = (snapshots.len(), self.key.to_id());
        let verify = move || snapshots.verify(federation);
        let snapshots = run_work(snapshot_count, &self.compute_permits, verify).await??;
        self.run_on_leader(Immediate, move |transaction| transaction.restore_snapshots(&snapshots))
            .await
    }

    pub async fn read_receipts(
        &self,
        caller: Caller,
        _: ReadReceipts,
    ) -> Result<Signed<ReceiptPage>, ApiError> {
        let federation = self.key.to_id();
        let page =
            self.read_applied(|reader| read_receipt_page(reader, federation, caller.relay))?;
        Ok(self.key.sign(federation, page))
    }

    pub async fn restore_receipts(
        &self,
        _: Caller,
        RestoreReceipts(page): RestoreReceipts,
    ) -> Result<(), ApiError> {
        let page = page.verify(self.key.to_id())?;
        self.run_on_leader(Immediate, move |transaction| transaction.restore_receipts(&page)).await
    }

    pub async fn restore_routes(
        &self,
        caller: Caller,
        RestoreRoutes(mut routes): RestoreRoutes,
    ) -> Result<(), ApiError> {
        ApiError::check_limit("route count", routes.len(), MAX_RESTORED_ROUTE_COUNT)?;
        self.get_leader()?;
        let (route_count, federation) = (routes.len(), self.key.to_id());
        let mut reader = self.replica.database().reader();
        // Nearly all routes are in the backup, and need neither verification nor the writer.
        let select_lost_routes = move || {
            let accounts: Vec<_> = routes.iter().map(|route| route.account).collect();
            let stored = queries::read_routes(&mut reader, &accounts);
            let mut stored = stored.map_err(convert_request_error)?.into_iter();
            routes.retain(|route| {
                stored.next().flatten().is_none_or(|stored| stored.rank() < route.rank())
            });
            Ok::<_, ApiError>(routes.verify(federation)?)
        };
        let routes = run_work(route_count, &self.compute_permits, select_lost_routes).await??;
        if !routes.is_empty() {
            let restore = move |transaction: &mut Transaction| {
                transaction.restore_routes(caller.relay, &routes)
            };
            self.metrics
                .restored_routes
                .inc_by(self.run_on_leader(Immediate, restore).await? as u64);
        }
        Ok(())
    }

    pub async fn finish_report(
        &self,
        caller: Caller,
        FinishReport(report): FinishReport,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.finish_report(caller.relay, report)
        })
        .await
    }

    pub async fn list_unreported_relays(
        &self,
        caller: Caller,
        _: ListUnreportedRelays,
    ) -> Result<UnreportedRelays, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.authorize_relay(caller.relay)?;
            Ok(transaction.list_unreported_relays(caller.relay)?)
        })
        .await
    }

    /// A relay sends it only if a repair has skipped others, which this release never does.
    pub async fn report_lease_gap(&self, _: Caller, _: ReportLeaseGap) -> Result<(), ApiError> {
        Ok(())
    }

    pub async fn list_repair_exports(
        &self,
        caller: Caller,
        _: ListRepairExports,
    ) -> Result<Vec<TakeoverId>, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.list_repair_exports(caller.relay)
        })
        .await
    }

    pub async fn finish_export_report(
        &self,
        caller: Caller,
        request: FinishExportReport,
    ) -> Result<bool, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.finish_export_report(caller.relay, request)
        })
        .await
    }

    pub async fn list_absent_relays(
        &self,
        _: Caller,
        _: ListAbsentRelays,
    ) -> Result<Option<Vec<RelayId>>, ApiError> {
        self.confirm_leadership().await?;
        self.read_applied(read_absent_relays)
    }

    pub async fn read_repair_status(
        &self,
        caller: Caller,
        _: ReadRepair,
    ) -> Result<Option<RepairStatus>, ApiError> {
        self.authorize_administrator(caller)?;
        self.get_leader()?;
        // A running relay may yet start a repair. `ListMissingWitnesses` reports a failure.
        let _ = self.wait_for_history_check().await;
        self.run_on_leader(Immediate, |transaction| transaction.read_repair_status()).await
    }

    pub async fn confirm_relays(
        &self,
        caller: Caller,
        ConfirmRelays(report): ConfirmRelays,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        self.run_audited(caller, "confirm-relays", String::new(), move |transaction| {
            transaction.confirm_relays(report);
            Ok(())
        })
        .await
    }

    pub async fn write_backup(&self, caller: Caller, request: WriteBackup) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        self.check_caught_up()?;
        let (database, path) =
            (self.replica.database().clone(), PathBuf::from(request.output_directory));
        let result = tokio::task::spawn_blocking(move || database.write_backup(&path)).await;
        result.map_err(create_unavailable_error)?.map_err(|error| {
            let cause = std::error::Error::source(&error).map(|cause| format!(": {cause}"));
            let detail = format!("the backup failed: {error}{}", cause.unwrap_or_default());
            ApiError::new(ErrorCode::InvalidRequest, detail)
        })
    }

    pub fn read_applied<T, E: Into<RequestError>>(
        &self,
        read: impl FnOnce(&mut Reader) -> Result<T, E>,
    ) -> Result<T, ApiError> {
        read(&mut self.replica.database().reader())
            .map_err(|error| convert_request_error(error.into()))
    }
}

const FORCED_BOOTSTRAP_FILE_NAME: &str = "forced-bootstrap";
const MONITOR_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
