//! The requests of an exporter. Each fails once its takeover has ended.

use vireo_protocol::directory::OperationResult;
use vireo_protocol::takeover::{
    ExportAssignment, ExportProgress, Takeover, TakeoverId, TakeoverPhase,
};
use vireo_protocol::{RegisterOperation, RelayId, Verify};

use crate::register_operations::StandbyMoves;
use crate::rows::{DEPOSITS, RECEIPTS};
use crate::{RequestError, Transaction, read_repair};

impl Transaction<'_> {
    /// Returns what the exporter needs, with the keys as they are stored.
    pub fn read_export(
        &mut self,
        caller: RelayId,
        id: TakeoverId,
    ) -> Result<ExportAssignment, RequestError> {
        Ok(ExportAssignment {
            takeover: self.authorize_exporter(caller, id)?,
            register: self.read_mirrors(id.relay)?,
            deposit: DEPOSITS.join(&id.relay.0).read(self.state)?.unwrap_or_default(),
            receipt: RECEIPTS.join(&id.relay.0).read(self.state)?,
        })
    }

    /// Records the exporter's `progress`, and returns the result.
    pub fn report_export(
        &mut self,
        caller: RelayId,
        id: TakeoverId,
        progress: ExportProgress,
    ) -> Result<Takeover, RequestError> {
        let mut takeover = self.authorize_exporter(caller, id)?;
        takeover.wait_reason = None;
        match progress {
            _ if takeover.phase == TakeoverPhase::Complete => {}
            ExportProgress::Waiting(reason) => {
                let characters = reason.chars().filter(|character| !character.is_control());
                takeover.wait_reason = Some(characters.take(MAX_REASON_LENGTH).collect());
            }
            ExportProgress::Sealed(base) => takeover.base = takeover.base.or(Some(base)),
            ExportProgress::Exporting(_) | ExportProgress::Complete
                if read_repair(self.state)?.is_some() =>
            {
                return Err(RequestError::Repairing);
            }
            ExportProgress::Exporting(count) => {
                (takeover.phase, takeover.remaining_count) =
                    (TakeoverPhase::Exporting, Some(count));
            }
            ExportProgress::Complete => {
                (takeover.phase, takeover.remaining_count) = (TakeoverPhase::Complete, Some(0));
                self.set_export_listed(&takeover, false)?;
            }
        }
        self.write_takeover(&takeover);
        Ok(takeover)
    }

    /// Applies `operations` as the relay that is taken over, but gives that relay no new route: the
    /// exporter's log may end with unconfirmed commits that the relay lacks when it returns.
    ///
    /// An acknowledged claim keeps its notice, which only the relay itself can record.
    pub fn apply_export_operations(
        &mut self,
        caller: RelayId,
        id: TakeoverId,
        operations: Vec<RegisterOperation>,
    ) -> Result<Vec<OperationResult>, RequestError> {
        if !self.authorize_exporter(caller, id)?.phase.is_sealed() {
            return Err(RequestError::NotExporter(id.relay));
        }
        let mut results = Vec::with_capacity(operations.len());
        for operation in operations {
            let operation = match operation {
                RegisterOperation::AbortMove { .. }
                | RegisterOperation::AcknowledgeClaim { .. } => operation,
                _ => RegisterOperation::Read(operation.account()),
            };
            let operation = operation.verify(self.leader.config.federation)?;
            results.push(self.apply_operation(
                id.relay,
                operation.into(),
                StandbyMoves::Allowed,
            )?);
        }
        Ok(results)
    }

    pub(crate) fn authorize_exporter(
        &mut self,
        caller: RelayId,
        id: TakeoverId,
    ) -> Result<Takeover, RequestError> {
        self.authorize_relay(caller)?;
        let takeover = self.read_takeover(id.relay)?;
        let is_current = (takeover.exporter, takeover.epoch) == (Some(caller), id.epoch)
            && (read_repair(self.state)?.is_none() || self.is_assigned_by_repair(id.relay)?);
        is_current.then_some(takeover).ok_or(RequestError::NotExporter(id.relay))
    }
}

const MAX_REASON_LENGTH: usize = 1024;
