//! The requests of takeovers, the timer that starts them, and the encryption of deposited keys.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;
use vireo_directory_core::{Caller, Transaction};
use vireo_mirror_rules::Cipher;
use vireo_protocol::directory::{MAX_OPERATION_COUNT, OperationResult, ReadClaimDelay};
use vireo_protocol::mirror::{
    MAX_SEGMENT_COUNT, MirrorOperation, MirrorOperationResult, SegmentId,
};
use vireo_protocol::takeover::*;
use vireo_protocol::{ApiError, Blob, ErrorCode, Signed, Timestamp};
use vireo_storage::Urgency::{Immediate, Lazy};

use crate::service::Service;

impl Service {
    /// Counts the silence of relays while this node leads and commits.
    pub async fn monitor_silence(&self) -> Infallible {
        let delay = self.config.takeover_delay;
        let interval = (delay / 64).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
        let mut elapsed = Duration::ZERO;
        loop {
            sleep(interval).await;
            if self.are_decisions_suspended() {
                elapsed = Duration::ZERO;
                continue;
            }
            let check =
                move |transaction: &mut Transaction| transaction.check_silence(delay, elapsed);
            let result = self.run_on_leader(Lazy, check).await;
            // An outage, or a pause of this process, counts as one interval at most.
            elapsed = if result.is_ok() { interval } else { Duration::ZERO };
            for takeover in result.unwrap_or_default() {
                tracing::warn!(relay = %takeover.relay, "takeover_delay has passed; the relay is taken over");
            }
        }
    }

    pub async fn apply_mirror_operation(
        &self,
        caller: Caller,
        mut operation: MirrorOperation,
    ) -> Result<MirrorOperationResult, ApiError> {
        let keys = match &mut operation {
            MirrorOperation::Append { key, .. } => Vec::from_iter(key),
            MirrorOperation::DepositKeys(keys) => keys.iter_mut().map(|(_, key)| key).collect(),
            _ => Vec::new(),
        };
        ApiError::check_limit("key count", keys.len(), MAX_SEGMENT_COUNT)?;
        for key in keys {
            ApiError::check_limit("key length", key.len(), 32)?;
            *key = self.derive_deposit_cipher().encrypt_value(key);
        }
        self.run_on_leader(Immediate, move |transaction| {
            transaction.apply_mirror_operation(caller, operation)
        })
        .await
    }

    pub async fn read_export(
        &self,
        caller: Caller,
        ReadExport(id): ReadExport,
    ) -> Result<Box<ExportAssignment>, ApiError> {
        let read = move |transaction: &mut Transaction| transaction.read_export(caller.relay, id);
        let mut assignment = self.run_on_leader(Immediate, read).await?;
        let cipher = self.derive_deposit_cipher();
        assignment.deposit.keys.retain_mut(|(_, key)| {
            cipher.decrypt_value::<Blob>(key).map(|plaintext| *key = plaintext).is_some()
        });
        Ok(Box::new(assignment))
    }

    pub async fn read_takeover(
        &self,
        _: Caller,
        ReadTakeover(relay): ReadTakeover,
    ) -> Result<Takeover, ApiError> {
        self.run_on_leader(Immediate, move |transaction| Ok(transaction.describe_takeover(relay)?))
            .await
    }

    pub async fn read_claim_delay(
        &self,
        _: Caller,
        ReadClaimDelay(home): ReadClaimDelay,
    ) -> Result<u64, ApiError> {
        let takeover_delay = self.config.takeover_delay;
        self.run_on_leader(Immediate, move |transaction| {
            Ok(transaction.compute_claim_delay(home, takeover_delay)?.as_millis() as u64)
        })
        .await
    }

    pub async fn start_takeover(
        &self,
        caller: Caller,
        StartTakeover { relay, exporter }: StartTakeover,
    ) -> Result<Takeover, ApiError> {
        self.authorize_administrator(caller)?;
        let option = exporter.map(|exporter| format!(" --exporter {exporter}")).unwrap_or_default();
        self.run_audited(caller, "take-over", format!("{relay}{option}"), move |transaction| {
            transaction.start_takeover(relay, exporter)
        })
        .await
    }

    pub async fn defer_takeover(
        &self,
        caller: Caller,
        DeferTakeover { duration_ms }: DeferTakeover,
    ) -> Result<Option<Timestamp>, ApiError> {
        let max_duration_ms = DeferTakeover::MAX_DURATION_MS as usize;
        ApiError::check_limit("duration_ms", duration_ms as usize, max_duration_ms)?;
        self.run_on_leader(Immediate, move |transaction| {
            transaction.defer_takeover(caller.relay, Duration::from_millis(duration_ms))
        })
        .await
    }

    pub async fn declare_loss(
        &self,
        caller: Caller,
        DeclareLoss { relay, loss }: DeclareLoss,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        let subject = match &loss {
            Loss::RelayAndMirrors => format!("{relay} --with-mirrors"),
            Loss::Disk => format!("{relay} --disk"),
            Loss::Mirror(address) => format!("{relay} --mirror {address}"),
        };
        let origin = self.connections.get_address(caller.connection);
        let declare = move |transaction: &mut Transaction| {
            let delay = transaction.declare_loss(relay, loss)?;
            let action = if delay.is_some() { "declare-lost-delayed" } else { "declare-lost" };
            transaction.append_audit_entry(origin, action, subject)?;
            Ok(delay)
        };
        if let Some(delay) = self.run_on_leader(Immediate, declare).await? {
            let detail = format!(
                "{relay} is revoked but may still be running, so it is not decommissioned yet. That \
                 happens in {} minutes, or once its takeover is complete. `vireo directory admit` \
                 cancels the declaration",
                delay.as_secs().div_ceil(60)
            );
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        self.wait_for_witnesses(relay).await
    }

    pub async fn report_export(
        &self,
        caller: Caller,
        ReportExport(id, progress): ReportExport,
    ) -> Result<Takeover, ApiError> {
        let is_exporting = matches!(progress, ExportProgress::Exporting(_));
        let report = move |transaction: &mut Transaction| {
            transaction.report_export(caller.relay, id, progress)
        };
        let takeover = self.run_on_leader(Immediate, report).await?;
        if is_exporting && !takeover.phase.is_sealed() {
            let reason = takeover.wait_reason.unwrap_or_default();
            return Err(ApiError::new(ErrorCode::InvalidRequest, reason));
        }
        Ok(takeover)
    }

    pub async fn apply_export_operations(
        &self,
        caller: Caller,
        ApplyExportOperations(id, operations): ApplyExportOperations,
    ) -> Result<Vec<OperationResult>, ApiError> {
        ApiError::check_limit("operation count", operations.len(), MAX_OPERATION_COUNT)?;
        self.run_on_leader(Immediate, move |transaction| {
            transaction.apply_export_operations(caller.relay, id, operations)
        })
        .await
    }

    pub async fn finish_return(
        &self,
        caller: Caller,
        request: FinishReturn,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.finish_return(caller.relay, request.epoch)
        })
        .await
    }

    pub async fn report_liveness(&self, caller: Caller, _: ReportLiveness) -> Result<(), ApiError> {
        self.run_on_leader(Lazy, move |transaction| transaction.report_liveness(caller.relay)).await
    }

    pub async fn record_tail(&self, caller: Caller, request: RecordTail) -> Result<(), ApiError> {
        self.run_on_leader(Lazy, move |transaction| transaction.record_tail(caller.relay, &request))
            .await
    }

    pub async fn set_export_consent(
        &self,
        caller: Caller,
        request: SetExportConsent,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Lazy, move |transaction| {
            transaction.set_export_consent(caller.relay, &request)
        })
        .await
    }

    pub async fn set_fallback_exporters(
        &self,
        caller: Caller,
        SetFallbackExporters(offers): SetFallbackExporters,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            transaction.set_fallback_exporters(caller.relay, offers)
        })
        .await
    }

    pub async fn read_fallback_exporters(
        &self,
        _: Caller,
        ReadFallbackExporters(relay): ReadFallbackExporters,
    ) -> Result<Vec<Signed<ExportOffer>>, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            Ok(transaction.read_fallback_exporters(relay)?)
        })
        .await
    }

    pub async fn is_takeover_repeated(
        &self,
        _: Caller,
        IsTakeoverRepeated(relay): IsTakeoverRepeated,
    ) -> Result<bool, ApiError> {
        self.run_on_leader(Immediate, move |transaction| {
            Ok(transaction.is_takeover_repeated(relay)?)
        })
        .await
    }

    /// Decides who can read deposited keys: the holders of the federation's key. That excludes
    /// backups of the store, but not read replicas, because all nodes have that key.
    fn derive_deposit_cipher(&self) -> Cipher {
        Cipher::derive(&self.key, SegmentId(u128::from_le_bytes(*b"deposited keys 1")))
    }
}

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Also bounds the time for which a takeover waits for an exporter that has stopped.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(5);
