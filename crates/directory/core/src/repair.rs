//! Repairs a directory that has lost decisions. `docs/directory-repair-rules.md` has the rules.

use std::collections::BTreeSet;
use std::time::Duration;

use vireo_protocol::directory::{
    Admission, Change, GENERATION_SHIFT, MAX_LISTED_RELAY_COUNT, MAX_RELAY_COUNT, RelaySnapshot,
    RepairStage, RepairStatus, ReportId, Request, SetAdmission,
};
use vireo_protocol::takeover::{
    DeclareLoss, EPOCHS_PER_GENERATION, REPAIR_EPOCH_STEP, StartTakeover, TakeoverPhase,
};
use vireo_protocol::{CommittedRoute, Register, RelayId, Signed, Verified};
use vireo_state::{ReadError, RowSource, ScanLimit};

use crate::history::read_head;
use crate::rows::*;
use crate::{RequestError, Transaction};

/// Every running relay sends a request within this time, because it renews once a second.
pub const RELAY_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the report that the directory collects, while it is being repaired.
pub fn read_repair(source: &mut (impl RowSource + ?Sized)) -> Result<Option<ReportId>, ReadError> {
    let head = read_head(source)?;
    Ok(head.repair_stage.map(|stage| ReportId { generation: head.get_generation(), stage }))
}

/// Fails if `request` must wait for a repair.
pub fn check_request(source: &mut impl RowSource, request: &Request) -> Result<(), RequestError> {
    let Some(report) = read_repair(source)? else { return Ok(()) };
    let is_about_missing_relay = match *request {
        Request::DeclareLoss(DeclareLoss { relay, .. })
        | Request::StartTakeover(StartTakeover { relay, .. })
        | Request::SetAdmission(SetAdmission { relay, .. }) => {
            REPORTS.join(&relay.0).read(source)? != Some(report)
        }
        _ => false,
    };
    let is_needed_for_start_or_export = matches!(
        request,
        Request::ReadRelay(_)
            | Request::ListRelays(_)
            | Request::PublishDescriptor(_)
            | Request::ReadMirrorRegister(_)
            | Request::MirrorOperation(_)
            | Request::RecordTail(_)
            | Request::ReadReceipts(_)
            | Request::ListAbsentRelays(_)
            | Request::RecordDeviceList(_)
            | Request::RecordClosure(_)
            | Request::ReadTakeover(_)
            | Request::ReadExport(_)
            | Request::ReportExport(_)
            | Request::ReadFallbackExporters(_)
            | Request::SetExportConsent(_)
            | Request::FinishExportReport(_)
    );
    let is_allowed = !request.needs_current_history()
        || matches!(request, Request::ListUnreportedRelays(_) | Request::ListRepairExports(_))
        || is_about_missing_relay
        || (report.stage == RepairStage::Routes && is_needed_for_start_or_export);
    is_allowed.then_some(()).ok_or(RequestError::Repairing)
}

/// Returns what `relay` must send. A relay that the repair did not know, or took over, still reports its routes.
pub fn read_requested_report(
    source: &mut impl RowSource,
    relay: RelayId,
) -> Result<Option<ReportId>, ReadError> {
    let head = read_head(source)?;
    let stage = head.repair_stage.unwrap_or(RepairStage::Routes);
    let report = ReportId { generation: head.get_generation(), stage };
    // Each node of a relay has its own snapshots, so each is asked.
    let is_requested = stage == RepairStage::Snapshots
        || (report.generation > 0 && REPORTS.join(&relay.0).read(source)? != Some(report));
    Ok(is_requested.then_some(report))
}

impl Transaction<'_> {
    /// Merges `snapshots` while the directory collects them. A relay with an empty disk sends none.
    pub fn restore_snapshots(
        &mut self,
        snapshots: &Verified<Vec<Signed<RelaySnapshot>>>,
    ) -> Result<(), RequestError> {
        let head = read_head(self.state)?;
        if head.repair_stage == Some(RepairStage::Snapshots) {
            EVIDENCE_GENERATION.write(self.state, &head.get_generation());
            snapshots.iter().try_for_each(|snapshot| self.merge_snapshot(snapshot))?;
        }
        Ok(())
    }

    /// Stores each of `routes` that outranks its register, and returns their number.
    pub fn restore_routes(
        &mut self,
        caller: RelayId,
        routes: &Verified<Vec<CommittedRoute>>,
    ) -> Result<usize, RequestError> {
        let is_late = read_repair(self.state)?.is_none();
        let (mut route_count, mut former_homes) = (0, BTreeSet::new());
        for &route in routes.iter() {
            let key = REGISTERS.join(&route.account.0);
            let current = key.read(self.state)?.map(|row| row.route);
            if current.is_some_and(|current| current.rank() >= route.rank())
                || (is_late && !self.can_report_late(caller, route.home, current)?)
            {
                continue;
            }
            key.write(self.state, &Register::new(route).into());
            self.append_change(Change::Route { account: route.account, rank: route.rank() })?;
            former_homes.extend(current.filter(|_| is_late).map(|current| current.home));
            route_count += 1;
        }
        former_homes.into_iter().try_for_each(|home| self.start_repair_epoch(home))?;
        Ok(route_count)
    }

    /// Records that `caller` has sent all of `report`, unless that is outdated.
    pub fn finish_report(&mut self, caller: RelayId, report: ReportId) -> Result<(), RequestError> {
        let head = read_head(self.state)?;
        let stage = head.repair_stage.unwrap_or(RepairStage::Routes);
        if report == (ReportId { generation: head.get_generation(), stage }) {
            self.get_admission(caller)?.ok_or(RequestError::UnknownRelay(caller))?;
            let key = REPORTS.join(&caller.0);
            if head.repair_stage.is_some() && key.read(self.state)? != Some(report) {
                // They were decided because the report was missing, and could no longer be cancelled.
                REPAIR_TAKEOVERS.join(&caller.0).delete(self.state);
                PENDING_LOSSES.join(&caller.0).delete(self.state);
            }
            key.write(self.state, &report);
            // A restore must not take back a report, which the relay does not repeat.
            self.record_decision()?;
        }
        Ok(())
    }

    /// Returns the progress of the repair, if there is one.
    pub fn read_repair_status(&mut self) -> Result<Option<RepairStatus>, RequestError> {
        let Some(report) = read_repair(self.state)? else { return Ok(None) };
        let missing_relays = self.list_missing_relays(report)?;
        Ok(Some(RepairStatus { report, missing_relays }))
    }

    /// Starts the requested takeovers of a repair, and ends its stage if no report is missing.
    pub fn advance_repair(&mut self) -> Result<(), RequestError> {
        let Some(report) = read_repair(self.state)? else { return Ok(()) };
        let missing_relays = self.list_missing_relays(report)?;
        let may_end = match report.stage {
            RepairStage::Snapshots => {
                self.host.read_term_clock() >= RELAY_CONTACT_TIMEOUT
                    && (self.has_evidence(report.generation)?
                        || CONFIRMED_GENERATION.read(self.state)? == Some(report.generation))
            }
            RepairStage::Routes => {
                missing_relays.iter().try_for_each(|&relay| self.assign_repair_takeover(relay))?;
                true
            }
        };
        if may_end && missing_relays.is_empty() {
            self.end_repair_stage(report)?;
        }
        Ok(())
    }

    /// Handles [`vireo_protocol::directory::ConfirmRelays`].
    pub fn confirm_relays(&mut self, report: ReportId) {
        CONFIRMED_GENERATION.write(self.state, &report.generation);
    }

    pub(crate) fn end_repair_stage(&mut self, report: ReportId) -> Result<(), RequestError> {
        let mut absent_relays = Vec::new();
        for RelayRow { relay, .. } in self.list_relay_rows()? {
            absent_relays.extend(self.read_repair_takeover(relay)?.map(|_| relay));
        }
        absent_relays.truncate(MAX_LISTED_RELAY_COUNT);
        let repair_stage = (report.stage == RepairStage::Snapshots).then_some(RepairStage::Routes);
        let head = HistoryHead { repair_stage, ..read_head(self.state)? };
        self.advance_head(head, head.sequence + 1);
        if repair_stage.is_none() {
            absent_relays.clear();
            let subject = format_args!("generation {}", report.generation);
            self.append_audit_entry(None, "repair-finished", subject)?;
            for row in self.list_relay_rows()? {
                REPAIR_TAKEOVERS.join(&row.relay.0).delete(self.state);
                REPAIR_MARKS.join(&row.relay.0).write(self.state, &RepairMark::Reported);
                self.start_repair_epoch(row.relay)?;
            }
        }
        match absent_relays.is_empty() && self.has_evidence(report.generation)? {
            true => ABSENT_RELAYS.delete(self.state),
            false => ABSENT_RELAYS.write(self.state, &absent_relays),
        }
        Ok(())
    }

    pub(crate) fn start_repair(&mut self, generation: u64) -> Result<(), ReadError> {
        let (sequence, repair_stage) =
            (generation << GENERATION_SHIFT, Some(RepairStage::Snapshots));
        let head = HistoryHead { repair_stage, ..read_head(self.state)? };
        self.advance_head(head, sequence);
        // The readers of the change feed are at sequence numbers of the lost history.
        CHANGE_SEQUENCE.write(self.state, &sequence);
        self.cancel_pending_losses()?;
        self.append_audit_entry(None, "repair-started", format_args!("generation {generation}"))?;
        self.inherit_lost_leases()
    }

    pub(crate) fn list_relay_rows(&mut self) -> Result<Vec<RelayRow>, ReadError> {
        let page = RELAYS.scan(self.state, &[], ScanLimit::from_row_count(MAX_RELAY_COUNT))?;
        Ok(page.decode_rows()?.into_iter().map(|(_, row)| row).collect())
    }

    fn list_missing_relays(&mut self, report: ReportId) -> Result<Vec<RelayId>, ReadError> {
        let mut missing_relays = Vec::new();
        for row in self.list_relay_rows()? {
            let is_covered = self.read_repair_takeover(row.relay)?.is_some_and(|takeover| {
                takeover.has_report || report.stage == RepairStage::Snapshots
            });
            if REPORTS.join(&row.relay.0).read(self.state)? != Some(report)
                && !is_covered
                && self.must_report(&row)?
            {
                missing_relays.push(row.relay);
            }
        }
        missing_relays.truncate(MAX_LISTED_RELAY_COUNT);
        Ok(missing_relays)
    }

    /// The destinations and the exporter report for a complete takeover, whose copy may be deleted.
    pub(crate) fn must_report(&mut self, row: &RelayRow) -> Result<bool, ReadError> {
        Ok((row.admission == Admission::Admitted || self.may_host_accounts(row)?)
            && self.read_takeover(row.relay)?.phase != TakeoverPhase::Complete)
    }

    /// Returns whether a relay with data has sent snapshots, and any has finished. Until then, the relays that
    /// were admitted after the backup are unknown.
    fn has_evidence(&mut self, generation: u64) -> Result<bool, ReadError> {
        let page = REPORTS.scan(self.state, &[], ScanLimit::from_row_count(MAX_RELAY_COUNT))?;
        Ok(EVIDENCE_GENERATION.read(self.state)? == Some(generation)
            && page.decode_rows()?.iter().any(|(_, report)| report.generation == generation))
    }

    /// Returns false for a relay that is decommissioned or has never started.
    pub(crate) fn may_host_accounts(&mut self, row: &RelayRow) -> Result<bool, ReadError> {
        Ok(row.admission != Admission::Decommissioned
            && (row.descriptor.is_some()
                || RECEIPTS.join(&row.relay.0).read(self.state)?.is_some()
                || POSSIBLE_STARTS.join(&row.relay.0).read(self.state)?.is_some()
                || self.read_mirrors(row.relay)?.epoch > 0))
    }

    /// Returns whether there has been a repair to which `relay` has not reported its routes.
    pub(crate) fn is_report_missing(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let generation = read_head(self.state)?.get_generation();
        let report = ReportId { generation, stage: RepairStage::Routes };
        Ok(generation > 0 && REPORTS.join(&relay.0).read(self.state)? != Some(report))
    }

    /// A route that no home has learned of would take the account from a relay that serves it. So
    /// any other caller, such as a device, restores a route only if no other relay can serve `current`.
    fn can_report_late(
        &mut self,
        caller: RelayId,
        home: RelayId,
        current: Option<CommittedRoute>,
    ) -> Result<bool, ReadError> {
        // A source that reports late has deleted its copy, so its destination still keeps the import.
        if current.is_none_or(|current| current.home == caller) && self.is_report_missing(caller)? {
            return Ok(true);
        }
        let is_unserved = match current {
            Some(current) if current.home == caller => true,
            // A destination that is not lost may have discarded an import that the repair has voided.
            Some(current) if self.read_takeover(current.home)?.exporter == Some(caller) => {
                self.get_admission(home)? == Some(Admission::Decommissioned)
            }
            Some(current) => self.get_admission(current.home)? == Some(Admission::Decommissioned),
            None => true,
        };
        Ok(self.is_report_missing(home)?
            && (is_unserved
                || caller == home
                || self.read_takeover(home)?.exporter == Some(caller)))
    }

    /// Returns the epoch with which a repair replaces a relay's `epoch`.
    pub(crate) fn compute_repair_epoch(&mut self, epoch: u32) -> Result<u32, ReadError> {
        // Both bounds exceed the epochs that were in use without being in a reported snapshot.
        let generation_epoch = read_head(self.state)?.get_generation() * EPOCHS_PER_GENERATION;
        let next_epoch = (epoch / REPAIR_EPOCH_STEP + 2).saturating_mul(REPAIR_EPOCH_STEP);
        Ok(next_epoch.max(generation_epoch.try_into().unwrap_or(u32::MAX)))
    }

    /// Voids every release of the accounts of `relay`, because an `AbortMove` may be lost. The
    /// relay gets no lease until it has compared its accounts with their registers, as after a
    /// takeover. Its exporter, if it has one, starts again: the new epoch also voids an import
    /// whose commit the destination had not learned of.
    fn start_repair_epoch(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let mut takeover = self.read_takeover(relay)?;
        takeover.epoch = self.compute_repair_epoch(takeover.epoch)?;
        takeover.silence_ms = 0;
        if let Some(exporter) = takeover.exporter {
            let has_exporter_left = self.get_admission(exporter)? != Some(Admission::Admitted)
                || self.read_takeover(exporter)?.exporter.is_some();
            if !(has_exporter_left && takeover.phase == TakeoverPhase::Complete) {
                takeover.phase = TakeoverPhase::Sealing;
            }
            // The relay may have continued in a history without this takeover. The register then
            // has another end, or lacks the relay's last epochs.
            let mut register = self.read_mirrors(relay)?;
            takeover.base = takeover.base.filter(|_| register.epoch == takeover.register_epoch);
            register.epoch += u64::from(REPAIR_EPOCH_STEP);
            takeover.register_epoch = register.epoch;
            MIRROR_REGISTERS.join(&relay.0).write(self.state, &register);
        } else if self.get_admission(relay)? != Some(Admission::Decommissioned) {
            takeover.phase = TakeoverPhase::Returning;
        }
        let is_complete = takeover.phase == TakeoverPhase::Complete;
        self.set_export_listed(&takeover, !is_complete)?;
        self.write_takeover(&takeover);
        self.append_change(Change::Relay(relay))
    }
}
