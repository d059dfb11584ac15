//! The evidence of the directory's decisions that a relay collects with each request.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use vireo_protocol::directory::{
    CheckedRequest, CheckedResponse, DirectoryEvidence, DirectoryReceipt, ReportId, Request,
    Response,
};
use vireo_protocol::node_query::SnapshotReport;
use vireo_protocol::{ApiError, DecodeError, RelayId, Signed, decode, encode};

/// Holds the [`DirectoryEvidence`] of one process.
#[derive(Default)]
pub struct Witness {
    evidence: Mutex<DirectoryEvidence>,
    requested_report: watch::Sender<Option<ReportId>>,
    decision_received: Notify,
    renewed_at: Mutex<Option<Instant>>,
}

impl Witness {
    /// Continues from the `evidence` of an earlier process.
    pub fn new(evidence: DirectoryEvidence) -> Self {
        Self { evidence: Mutex::new(evidence), ..Self::default() }
    }

    /// Returns a copy of the evidence.
    pub fn get_evidence(&self) -> DirectoryEvidence {
        self.evidence.lock().clone()
    }

    /// Returns the receipt of the newest known decision.
    pub fn get_receipt(&self) -> Option<Signed<DirectoryReceipt>> {
        self.evidence.lock().receipt
    }

    /// Returns what this process knows about `relay`.
    pub fn create_report(&self, relay: RelayId) -> SnapshotReport {
        let snapshot = self.evidence.lock().snapshots.get(&relay).cloned();
        let renewed_at = *self.renewed_at.lock();
        let reaches_directory = renewed_at.is_some_and(|time| time.elapsed() < MAX_RENEWAL_AGE);
        SnapshotReport { snapshot, reaches_directory }
    }

    /// Returns a receiver of the report that the directory's last response has requested.
    pub fn subscribe_requested_report(&self) -> watch::Receiver<Option<ReportId>> {
        self.requested_report.subscribe()
    }

    /// Waits for new snapshots, a term's first receipt, or one that may cover a decision about this
    /// relay's own accounts. One that has arrived since the last call counts.
    pub async fn wait_for_decision(&self) {
        self.decision_received.notified().await;
    }

    pub(crate) fn wrap_request(&self, request: &Request) -> CheckedRequest {
        let request = encode(request).into();
        let DirectoryEvidence { receipt, snapshot_sequence, .. } = *self.evidence.lock();
        CheckedRequest { receipt, snapshot_sequence, request }
    }

    /// Keeps the evidence in `response`, before the caller can act on its result.
    pub(crate) fn unwrap_response(
        &self,
        response: CheckedResponse,
    ) -> Result<Result<Response, ApiError>, DecodeError> {
        let CheckedResponse { result, receipt, snapshots, requested_report } = response;
        let result = decode(&result)?;
        if matches!(result, Ok(Response::RenewLease(_))) {
            *self.renewed_at.lock() = Some(Instant::now());
        }
        let is_own_operation = matches!(
            result,
            Ok(Response::ApplyOperations(_)
                | Response::ApplyExportOperations(_)
                | Response::AbortMoveTo(_))
        );
        // The receipt of a start of the directory exposes a later start from the same disks.
        let term_id = self.get_receipt().map(|stored| stored.term_id);
        let has_decision = !snapshots.is_empty()
            || receipt.is_some_and(|receipt| Some(receipt.term_id) != term_id)
            || (receipt.is_some() && (is_own_operation || requested_report.is_some()));
        self.evidence.lock().add_records(receipt, snapshots);
        if has_decision {
            self.decision_received.notify_one();
        }
        self.requested_report.send_if_modified(|report| {
            std::mem::replace(report, requested_report) != requested_report
        });
        Ok(result)
    }
}

/// Two intervals between renewals.
const MAX_RENEWAL_AGE: Duration = Duration::from_secs(2);
