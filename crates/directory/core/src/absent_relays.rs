//! What the federation's operator can decide about a relay for which a repair waits.
//!
//! A repair ends only with the routes of every relay that is not lost. For one that stays absent, an
//! exporter reports those in its mirror's copy, and releases no account before the repair has ended.

use vireo_protocol::RelayId;
use vireo_protocol::directory::{
    Admission, FinishExportReport, ReceiptUpdate, RepairStage, ReportId,
};
use vireo_protocol::takeover::{Takeover, TakeoverId};
use vireo_state::{ReadError, RowSource};

use crate::rows::{
    ABSENT_RELAYS, EXPORTS, POSSIBLE_STARTS, RECEIPTS, REPAIR_MARKS, REPAIR_TAKEOVERS, RepairMark,
    RepairTakeover,
};
use crate::takeovers::EXPORTER_TIMEOUT;
use crate::{Caller, RequestError, Transaction, read_repair};

/// Returns the answer to [`vireo_protocol::directory::ListAbsentRelays`].
pub fn read_absent_relays(
    source: &mut (impl RowSource + ?Sized),
) -> Result<Option<Vec<RelayId>>, ReadError> {
    ABSENT_RELAYS.read(source)
}

impl Transaction<'_> {
    /// Handles `take-over` during the repair of `report`. The first stage only records it, because a
    /// snapshot that arrives later could outrank its epoch.
    pub(crate) fn request_takeover(
        &mut self,
        report: ReportId,
        relay: RelayId,
        exporter: Option<RelayId>,
    ) -> Result<Takeover, RequestError> {
        self.check_exportable(relay)?;
        if self.get_admission(relay)? == Some(Admission::Admitted) && self.is_connecting(relay) {
            return Err(RequestError::NotSilent(relay));
        }
        if let Some(exporter) = exporter {
            if !self.can_export(exporter)? {
                return Err(RequestError::ExporterNotRunning(exporter));
            }
            let register = self.read_mirrors(relay)?;
            self.check_mask_key(relay, &register, exporter)?;
        }
        // A relay that has returned from the stored takeover may have stopped again before its report.
        let has_exporter = self.read_takeover(relay)?.exporter.is_some();
        let stored =
            self.read_repair_takeover(relay)?.filter(|row| !row.is_assigned || has_exporter);
        if stored.is_none_or(|stored| exporter.is_some() && stored.exporter != exporter) {
            let generation = report.generation;
            let row =
                RepairTakeover { generation, exporter, is_assigned: false, has_report: false };
            REPAIR_TAKEOVERS.join(&relay.0).write(self.state, &row);
        }
        if report.stage == RepairStage::Routes {
            self.assign_repair_takeover(relay)?;
        }
        Ok(self.describe_takeover(relay)?)
    }

    /// In the second stage, gives the requested takeover of `relay` to a running exporter.
    pub(crate) fn assign_repair_takeover(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let Some(row) = self.read_repair_takeover(relay)?.filter(|row| !row.has_report) else {
            return Ok(());
        };
        let (takeover, register) = (self.read_takeover(relay)?, self.read_mirrors(relay)?);
        let has_returned = row.is_assigned && takeover.exporter.is_none();
        let is_running = |exporter| self.has_committed_within(exporter, EXPORTER_TIMEOUT);
        if has_returned || (row.is_assigned && takeover.exporter.is_some_and(is_running)) {
            return Ok(());
        }
        let mut exporter = self.choose_exporter(relay, &register)?;
        for preferred in [takeover.exporter, row.exporter].into_iter().flatten() {
            exporter = self.can_export(preferred)?.then_some(preferred).or(exporter);
        }
        if let Some(exporter) = exporter {
            self.assign_exporter(takeover, register, exporter)?;
            let row = RepairTakeover { is_assigned: true, ..row };
            REPAIR_TAKEOVERS.join(&relay.0).write(self.state, &row);
        }
        Ok(())
    }

    /// Handles [`vireo_protocol::directory::ListRepairExports`].
    pub fn list_repair_exports(
        &mut self,
        caller: RelayId,
    ) -> Result<Vec<TakeoverId>, RequestError> {
        self.authorize_relay(caller)?;
        let mut ids = Vec::new();
        if read_repair(self.state)?.is_some() {
            self.leader.commit_times.insert(caller, self.host.read_term_clock());
            for id in EXPORTS.join(&caller.0).read(self.state)?.unwrap_or_default() {
                ids.extend(self.is_assigned_by_repair(id.relay)?.then_some(id));
            }
        }
        Ok(ids)
    }

    /// Handles [`FinishExportReport`].
    pub fn finish_export_report(
        &mut self,
        caller: RelayId,
        FinishExportReport { id, generation }: FinishExportReport,
    ) -> Result<bool, RequestError> {
        self.authorize_exporter(caller, id)?;
        // An assignment from the restored state has not sealed the mirrors again.
        let row = self.read_repair_takeover(id.relay)?.filter(|row| row.is_assigned);
        let Some(row) = row else { return Ok(false) };
        if row.generation != generation {
            return Err(RequestError::Repairing);
        }
        let row = RepairTakeover { has_report: true, ..row };
        REPAIR_TAKEOVERS.join(&id.relay.0).write(self.state, &row);
        // A restore must not take back a report, which the exporter does not repeat.
        self.record_decision()?;
        Ok(true)
    }

    pub(crate) fn is_assigned_by_repair(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        Ok(self.read_repair_takeover(relay)?.is_some_and(|row| row.is_assigned))
    }

    /// Returns the takeover of `relay` that the operator has requested during the current repair.
    pub(crate) fn read_repair_takeover(
        &mut self,
        relay: RelayId,
    ) -> Result<Option<RepairTakeover>, ReadError> {
        let Some(report) = read_repair(self.state)? else { return Ok(None) };
        let row = REPAIR_TAKEOVERS.join(&relay.0).read(self.state)?;
        Ok(row.filter(|row| row.generation == report.generation))
    }

    /// Records a refused renewal, so that the relay does not count as silent, nor a copy as its only process.
    pub fn record_refused_renewal(
        &mut self,
        caller: Caller,
        update: Option<ReceiptUpdate>,
    ) -> Result<(), RequestError> {
        if self.get_admission(caller.relay)?.is_some() {
            self.leader.request_times.insert(caller.relay, self.host.read_term_clock());
        }
        let stored = RECEIPTS.join(&caller.relay.0).read(self.state)?;
        if stored
            .zip(update)
            .is_some_and(|(stored, update)| stored.boot_id == update.receipt.boot_id)
        {
            self.record_process(caller);
        }
        Ok(())
    }

    /// Keeps a repair waiting for an admitted `relay` after its revocation. Its first start may be lost.
    pub(crate) fn record_possible_start(&mut self, relay: RelayId) -> Result<(), ReadError> {
        if read_repair(self.state)?.is_some() {
            POSSIBLE_STARTS.join(&relay.0).write(self.state, &u64::MAX);
        }
        Ok(())
    }

    /// Returns whether release ae6e30d has ended a repair without a relay that has not reported since.
    pub(crate) fn has_skipped_relay(&mut self) -> Result<bool, ReadError> {
        let listed = read_absent_relays(self.state)?.unwrap_or_default();
        for row in self.list_relay_rows()? {
            let is_skipped = match REPAIR_MARKS.join(&row.relay.0).read(self.state)? {
                Some(mark) => mark == RepairMark::Unreported,
                None => listed.contains(&row.relay),
            };
            if is_skipped && self.is_report_missing(row.relay)? && self.must_report(&row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
