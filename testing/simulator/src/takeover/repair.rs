//! Adds restores of the directory to the walks, and checks its repair.
//!
//! A fourth, hostile relay is revoked and admitted, changes its own mirror register, and presents
//! any evidence that the directory has ever given out.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::{AdminQuery, Input, Output};
use vireo_directory_core::{
    check_request, is_rollback_evidence, queries, read_receipt, read_repair, read_requested_report,
    read_snapshots,
};
use vireo_protocol::directory::{
    Admission, DirectoryEvidence, DirectoryReceipt, FinishExportReport, RenewLease, RepairStage,
    Request,
};
use vireo_protocol::mirror::MirrorOperation;
use vireo_protocol::takeover::{StartTakeover, TakeoverPhase};
use vireo_protocol::{CommittedRoute, PlacementStatus, Register, Signed, Verified};
use vireo_state::MemoryState;

use super::actions::{ACTION_WEIGHTS, Action};
use super::world::*;
use crate::fixtures::*;

/// A condition of a repair. The simulation removes one by falsifying the input that it depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RepairCondition {
    /// Each request of a relay presents its newest receipt.
    PresentReceipts,
    /// A restarted directory waits for the receipts of the running relays.
    WaitForReceipts,
    /// A receipt of an earlier generation starts no repair.
    IgnoreEarlierGenerations,
    /// The directory decides nothing during a repair.
    SuspendDecisions,
    /// Relays report their snapshots.
    ReportSnapshots,
    /// Relays report the routes of their accounts.
    ReportHostedRoutes,
    /// Relays report the routes of accounts that have left them.
    ReportTombstones,
    /// A stage waits for every admitted relay.
    WaitForReports,
    /// A repair voids all earlier releases.
    VoidReleases,
    /// Relays report each other's receipts.
    ReportReceipts,
    /// A restarted directory waits for the receipts of a majority of its witnesses.
    WaitForMajority,
    /// Those get a receipt of that start.
    RecordStart,
    /// Only the destination's route ends a fence without a read of the register.
    ConfirmRouteUpdates,
    /// An exporter reports where the accounts went.
    ReportExportedRoutes,
    /// A stage waits for a revoked relay.
    WaitForRevoked,
    /// A forced bootstrap starts a repair also if the store names no group.
    RepairAfterBootstrap,
    /// Another client's late route replaces none that a relay can serve.
    KeepServedRoutes,
    /// Snapshots cover descriptors and consents.
    ReportExtensions,
    /// A relay that changes its mirrors after a restore suspends its lease.
    SuspendAfterSwitch,
    /// A destination keeps an import that a repair has voided until its source answers.
    KeepVoidImports,
    /// A repair keeps waiting for a relay that is revoked meanwhile, and whose first start is lost.
    RecordPossibleStart,
    /// A repair waits for the routes that the exporter of an absent relay reports.
    WaitForExporter,
    /// A directory that may lack decisions extends only a lease that is still valid.
    ExtendValidLeases,
    /// Only a relay that has committed since that directory's start extends its lease.
    CommitBeforeExtension,
    /// That directory decides an account only if its home is continuous.
    ContinuousHome,
    /// It aborts a move only if the destination is continuous.
    ContinuousDestination,
    /// It decides the moves between continuous relays.
    DecideContinuousMoves,
    /// During a repair, a relay is continuous only once it has reported its routes.
    ReportRoutesEarly,
    /// A fence from before the repair ends during it only if its destination is continuous.
    HoldFencesDuringRepair,
    /// A repair decides about the accounts of continuous relays.
    DecideDuringRepair,
    /// It registers only an account that has signed no other first route.
    OnlyFirstRoute,
}

/// Runs the walk of `seed`, completes any repair, and checks that every account is served with all
/// its messages. An error lists the steps and the violated property.
pub fn run_repair_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
    world.repair.without = without;
    world.run_transaction(|transaction| transaction.start_term(Some(0), false));
    world.apply_step(Step::ChangeAdmission);
    let actions = ACTION_WEIGHTS.into_iter().map(|(action, weight)| (Step::Other(action), weight));
    // A recovery defers its claim for a fixed time, which a repair can outlast.
    let actions = actions.filter(|&(step, _)| step != Step::Other(Action::RecoverFromSilentHome));
    let weights: Vec<_> = (actions.chain(STEP_WEIGHTS))
        .map(|(step, weight)| (step, weight << world.random.random_range(0..4)))
        .collect();
    let mut trace = Vec::new();
    let result = (0..super::WALK_STEP_COUNT).try_for_each(|_| {
        let choice = weights.choose_weighted(&mut world.random, |(_, weight)| *weight);
        let (step, _) = *choice.expect("the weights are positive");
        trace.push(step);
        world.apply_step(step);
        world.check_repair()
    });
    let result = result.and_then(|()| world.complete_repair());
    result.and_then(|()| world.check_liveness()).map_err(|error| format!("{trace:?}\n{error}"))?;
    super::stopped_destination::run_seed(seed, without)?;
    super::absent_home::run_seed(seed, without)?;
    super::late_changes::run_seed(seed, without)?;
    super::lost_rows::run_seed(seed, without)?;
    super::unconfirmed_history::run_seed(seed, without)?;
    super::repair_with_missing_relay::run_seed(seed, without)?;
    super::disk_copies::run_seed(seed, without)
}

#[derive(Default)]
pub(super) struct RepairState {
    pub without: Option<RepairCondition>,
    pub evidence: [DirectoryEvidence; HOSTILE + 1],
    pub backups: Vec<MemoryState>,
    /// The relays that run, but do not reach the directory.
    pub is_cut_off: [bool; RELAY_COUNT],
    /// All nodes of the directory have restarted, and too few witnesses have reached it.
    pub is_unconfirmed: bool,
    old_evidence: Vec<DirectoryEvidence>,
    old_routes: Vec<CommittedRoute>,
    /// The hostile relay's, as the federation's operator has last set it.
    expected_admission: Option<Admission>,
    /// The restores minus the finished repairs. Each lost history justifies one repair, however
    /// late its evidence arrives.
    unrepaired_count: usize,
    was_repairing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    WriteBackup,
    RestoreBackup,
    SendReport,
    ResolveAbsence,
    CompareAccounts,
    ChangeAdmission,
    ReplayEvidence,
    Other(Action),
}

const STEP_WEIGHTS: [(Step, u32); 7] = [
    (Step::WriteBackup, 2),
    (Step::RestoreBackup, 1),
    (Step::SendReport, 48),
    (Step::ResolveAbsence, 16),
    (Step::CompareAccounts, 16),
    (Step::ChangeAdmission, 1),
    (Step::ReplayEvidence, 8),
];

impl World {
    /// Presents the receipt of node `index`. Returns `None` if the directory then refuses `request`.
    pub(super) fn admit_request(
        &mut self,
        index: usize,
        request: impl Into<Request>,
    ) -> Option<()> {
        let index = if index == EXPORT { EXPORTER } else { index };
        (!self.repair.is_cut_off[index]).then_some(())?;
        self.present_receipt(self.repair.evidence[index].receipt);
        (!self.repair.is_unconfirmed).then_some(())?;
        let result = check_request(&mut self.directory_state, &request.into());
        (result.is_ok() || self.omits(RepairCondition::SuspendDecisions)).then_some(())
    }

    pub(super) fn issue_receipt(&mut self) -> Signed<DirectoryReceipt> {
        sign_record(read_receipt(&mut self.directory_state, FEDERATION).expect(READABLE))
    }

    pub(super) fn receive_receipt(&mut self, index: usize, receipt: Signed<DirectoryReceipt>) {
        self.repair.evidence[if index == EXPORT { EXPORTER } else { index }]
            .add_records(Some(receipt), Vec::new());
    }

    /// Gives relay `index` the evidence that comes with a renewal or a mirror operation.
    pub(super) fn receive_evidence(&mut self, index: usize) {
        let (receipt, evidence) = (self.issue_receipt(), &mut self.repair.evidence[index]);
        let after = evidence.snapshot_sequence;
        let snapshots = read_snapshots(&mut self.directory_state, FEDERATION, after);
        let snapshots = snapshots.expect(READABLE).into_iter().map(sign_record).collect();
        evidence.add_records(Some(receipt), snapshots);
    }

    pub(super) fn is_repairing(&mut self) -> bool {
        read_repair(&mut self.directory_state).expect(READABLE).is_some()
    }

    pub(super) fn is_report_requested(&mut self, index: usize) -> bool {
        let report = read_requested_report(&mut self.directory_state, create_relay_id(index));
        report.expect(READABLE).is_some()
    }

    pub(super) fn omits(&self, condition: RepairCondition) -> bool {
        self.repair.without == Some(condition)
    }

    fn apply_step(&mut self, step: Step) -> Option<()> {
        let relay = self.random.random_range(self.list_running_relays());
        match step {
            Step::WriteBackup => self.repair.backups.push(self.directory_state.clone()),
            Step::RestoreBackup => self.restore_backup()?,
            Step::SendReport => self.send_report(relay)?,
            Step::ResolveAbsence => self.resolve_absence()?,
            Step::CompareAccounts => self.compare_accounts(relay)?,
            Step::ChangeAdmission => self.change_admission()?,
            Step::ReplayEvidence => self.replay_evidence()?,
            Step::Other(action) => self.apply_action(action)?,
        }
        Some(())
    }

    fn list_running_relays(&self) -> std::ops::Range<usize> {
        usize::from(self.is_silent)..RELAY_COUNT
    }

    /// Restores any backup, with or without a forced bootstrap. That is required if only the silent
    /// relay could detect the restore.
    pub(super) fn restore_backup(&mut self) -> Option<()> {
        let mut backup = self.repair.backups.choose(&mut self.random)?.clone();
        // A route that others have read, but that no home has stored, is a documented limit.
        let stored_routes = [0, 1, 2].map(|index| self.list_routes(index)).concat();
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            is_covered(&self.read_register(account).route, &stored_routes).then_some(())?;
        }
        // The directory stops after some more operations, whose answers are lost.
        for packet in std::mem::take(&mut self.packets) {
            match packet {
                Packet::Message { .. } => self.packets.push(packet),
                _ if self.random.random() => self.deliver_packet(packet),
                _ => {}
            }
        }
        self.packets.retain(|packet| matches!(packet, Packet::Message { .. }));
        let mut can_detect = |index: usize| {
            let receipt = self.repair.evidence[index].receipt;
            receipt.is_some_and(|item| is_rollback_evidence(&mut backup, &item).expect(READABLE))
        };
        let is_forced = self.random.random_bool(0.25)
            || (can_detect(0) && !self.list_running_relays().any(can_detect));
        self.restart_directory(backup);
        let group_id = is_forced.then(|| self.random.random());
        self.run_transaction(|transaction| transaction.start_term(group_id, false));
        self.repair.unrepaired_count += 1;
        self.repair.was_repairing = false;
        if !self.omits(RepairCondition::WaitForReceipts) {
            for index in self.list_running_relays() {
                self.present_receipt(self.repair.evidence[index].receipt);
            }
        }
        Some(())
    }

    fn present_receipt(&mut self, receipt: Option<Signed<DirectoryReceipt>>) {
        if let Some(receipt) = receipt.filter(|_| !self.omits(RepairCondition::PresentReceipts)) {
            self.run_transaction(|transaction| {
                transaction.check_receipt(&Verified::assume(receipt))
            });
        }
    }

    pub(super) fn send_report(&mut self, index: usize) -> Option<()> {
        let relay = create_relay_id(index);
        self.present_receipt(self.repair.evidence[index].receipt);
        self.receive_evidence(index);
        self.run_transaction(|transaction| transaction.advance_repair());
        let report = read_requested_report(&mut self.directory_state, relay).expect(READABLE)?;
        match report.stage {
            RepairStage::Snapshots if self.omits(RepairCondition::ReportSnapshots) => {}
            RepairStage::Snapshots => self.restore_snapshots(self.repair.evidence[index].clone()),
            RepairStage::Routes if index == 0 && (self.is_sealed || self.is_stalled) => {
                return None;
            }
            RepairStage::Routes => {
                let mut routes = self.list_routes(index);
                routes.retain(|route| match route.home == relay {
                    true => !self.omits(RepairCondition::ReportHostedRoutes),
                    false => !self.omits(RepairCondition::ReportTombstones),
                });
                self.restore_routes(index, routes);
            }
        }
        self.run_transaction(|transaction| transaction.finish_report(relay, report));
        self.receive_evidence(index);
        Some(())
    }

    /// Ends the report of relay `index` without any route.
    pub(super) fn finish_empty_report(&mut self, index: usize) -> Option<()> {
        let relay = create_relay_id(index);
        let report = read_requested_report(&mut self.directory_state, relay).expect(READABLE)?;
        self.run_transaction(|transaction| transaction.finish_report(relay, report))
    }

    fn restore_snapshots(&mut self, evidence: DirectoryEvidence) {
        let snapshots = Verified::assume(evidence.snapshots.into_values().collect());
        self.run_transaction(|transaction| transaction.restore_snapshots(&snapshots));
    }

    pub(super) fn restore_routes(&mut self, index: usize, routes: Vec<CommittedRoute>) {
        let (relay, routes) = (create_relay_id(index), Verified::assume(routes));
        self.run_transaction(|transaction| transaction.restore_routes(relay, &routes));
    }

    pub(super) fn list_routes(&mut self, index: usize) -> Vec<CommittedRoute> {
        let input = Input::Admin { request_id: 0, query: AdminQuery::ListRoutes { after: None } };
        match self.nodes[index].run_query(&input).pop() {
            Some(Output::AdminReply { result: Ok(response), .. }) => {
                response.into_routes().expect("the query lists routes").0
            }
            output => panic!("expected routes, got {output:?}"),
        }
    }

    /// The hostile relay sends an empty report, and the operator takes relay 0 over if it is silent.
    pub(super) fn resolve_absence(&mut self) -> Option<()> {
        let status = self.run_transaction(|transaction| transaction.read_repair_status())??;
        for index in status.missing_relays.into_iter().map(get_relay_index) {
            if index == HOSTILE || self.omits(RepairCondition::WaitForReports) {
                self.finish_empty_report(index);
            }
        }
        // The limit that only the absent relay knows its last mirrors is documented.
        let [own, first, second, _] =
            self.repair.evidence.each_ref().map(|evidence| evidence.snapshot_sequence);
        if self.is_silent && own <= first.max(second) {
            self.export_for_repair();
        }
        self.run_transaction(|transaction| transaction.advance_repair())
    }

    /// Requests the takeover of relay 0. Once that is assigned, the exporter seals it and reports its routes.
    fn export_for_repair(&mut self) -> Option<()> {
        let [relay, exporter] = [0, EXPORTER].map(create_relay_id);
        (self.stopped_relay != Some(EXPORTER)).then_some(())?;
        self.admit_request(EXPORTER, StartTakeover { relay, exporter: None })?;
        self.run_transaction(|transaction| transaction.list_repair_exports(exporter));
        self.run_transaction(|transaction| transaction.start_takeover(relay, None))?;
        let id =
            self.run_transaction(|transaction| transaction.list_repair_exports(exporter))?.pop()?;
        self.is_sealed = true;
        if !self.omits(RepairCondition::WaitForExporter) {
            let routes = self.list_routes(0);
            self.restore_routes(EXPORTER, routes);
        }
        let report = FinishExportReport { id, generation: self.issue_receipt().get_generation() };
        self.run_transaction(|transaction| transaction.finish_export_report(exporter, report))?;
        self.receive_evidence(EXPORTER);
        Some(())
    }

    pub(super) fn compare_accounts(&mut self, index: usize) -> Option<()> {
        let relay = create_relay_id(index);
        self.admit_request(index, RenewLease(None))?;
        let takeover = self.run_transaction(|transaction| Ok(transaction.read_takeover(relay)?))?;
        let is_returning = takeover.phase == TakeoverPhase::Returning && takeover.follows_repair();
        (is_returning && !(index == 0 && (self.is_sealed || self.is_stalled))).then_some(())?;
        // The change feed has a gap.
        self.nodes[index].shared.clear_route_cache();
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let (route, summary) =
                (self.read_register(account).route, self.nodes[index].summarize_account(account));
            if summary.is_some_and(|summary| summary.is_superseded_by(relay, &route)) {
                let register = Some(Register::new(route));
                self.run_node(index, Some(Input::Register { account, register }));
            }
        }
        self.request_return(index, takeover.epoch)
    }

    pub(super) fn request_return(&mut self, index: usize, epoch: u32) -> Option<()> {
        self.run_transaction(|transaction| {
            transaction.finish_return(create_relay_id(index), epoch)
        })?;
        self.is_suspended &= index != 0;
        Some(())
    }

    pub(super) fn refresh_unreported_relays(&mut self, index: usize) {
        let relay = create_relay_id(index % RELAY_COUNT);
        let answer =
            self.run_transaction(|transaction| Ok(transaction.list_unreported_relays(relay)?));
        let mut answer = answer.expect(READABLE);
        if self.omits(RepairCondition::HoldFencesDuringRepair) && self.is_repairing() {
            answer.relays.clear();
        }
        answer.relays.retain(|&relay| get_relay_index(relay) != HOSTILE);
        if let Some(node) = self.nodes.get_mut(index) {
            node.shared.unreported_relays = answer;
        }
    }

    fn change_admission(&mut self) -> Option<()> {
        (!self.is_repairing()).then_some(())?;
        let admission = match self.repair.expected_admission {
            Some(Admission::Admitted) => Admission::Revoked,
            _ => Admission::Admitted,
        };
        self.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(HOSTILE), admission)
        });
        self.repair.expected_admission = Some(admission);
        self.list_running_relays().for_each(|index| self.receive_evidence(index));
        Some(())
    }

    fn replay_evidence(&mut self) -> Option<()> {
        let caller = create_caller(HOSTILE);
        if !self.is_repairing() {
            self.run_transaction(|transaction| {
                let result = transaction.apply_mirror_operation(caller, MirrorOperation::Read)?;
                let operation = MirrorOperation::RaiseEpoch { epoch: result.register.epoch };
                transaction.apply_mirror_operation(caller, operation)
            });
        }
        self.repair.evidence[HOSTILE] = DirectoryEvidence::default();
        self.receive_evidence(HOSTILE);
        self.repair.old_evidence.push(self.repair.evidence[HOSTILE].clone());
        let routes = self.list_routes(1);
        self.repair.old_routes.extend(routes);

        let mut evidence = self.repair.old_evidence.choose(&mut self.random)?.clone();
        if self.omits(RepairCondition::IgnoreEarlierGenerations) {
            let (receipt, current) = (&mut evidence.receipt.as_mut()?.record, self.issue_receipt());
            if receipt.get_generation() < current.get_generation() {
                receipt.sequence = current.sequence;
            }
        }
        self.present_receipt(evidence.receipt);
        self.restore_snapshots(evidence);
        let route = *self.repair.old_routes.choose(&mut self.random)?;
        self.restore_routes(HOSTILE, vec![route]);
        Some(())
    }

    pub(super) fn check_repair(&mut self) -> Result<(), String> {
        let is_repairing = self.is_repairing();
        if std::mem::replace(&mut self.repair.was_repairing, is_repairing) && !is_repairing {
            self.repair.unrepaired_count -= 1;
        }
        if is_repairing {
            return match self.repair.unrepaired_count > 0 {
                true => self.check_exclusive_service(),
                false => Err("a repair has started without a restore".into()),
            };
        }
        let record = queries::read_relay(&mut self.directory_state, create_relay_id(HOSTILE));
        let (admission, expected) = (
            record.expect(READABLE).map(|record| record.admission),
            self.repair.expected_admission,
        );
        if admission != expected {
            return Err(format!("the hostile relay is {admission:?}, expected {expected:?}"));
        }
        self.check_safety()
    }

    /// The registers are old during a repair, so this compares only the relays.
    pub(super) fn check_exclusive_service(&mut self) -> Result<(), String> {
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let mut homes = Vec::from_iter(0..RELAY_COUNT);
            homes.retain(|&index| {
                self.can_serve(index) && self.nodes[index].get_served_route(account).is_some()
            });
            if homes.len() > 1 {
                return Err(format!("the relays {homes:?} serve {account}"));
            }
        }
        Ok(())
    }

    pub(super) fn complete_repair(&mut self) -> Result<(), String> {
        for _round in 0..8 {
            if self.is_repairing() {
                self.restart_relay(0);
                self.advance_time();
            }
            for index in self.list_running_relays() {
                self.send_report(index);
                self.compare_accounts(index);
            }
            self.resolve_absence();
            self.check_repair()?;
        }
        if self.is_repairing() {
            return Err("the repair does not end".into());
        }
        // Relay 0 repeats a lost claim before it vanishes. Otherwise the user must recover again.
        let summary = self.nodes[0].summarize_account(create_account_id(ACCOUNT_COUNT - 1));
        if let Some(PlacementStatus::Claiming { .. }) = summary.and_then(|summary| summary.progress)
        {
            self.restart_relay(0);
            self.finish_return();
            (0..2).for_each(|_| self.advance_time());
            self.deliver_all_packets();
        }
        Ok(())
    }
}

fn is_covered(route: &CommittedRoute, others: &[CommittedRoute]) -> bool {
    others.iter().any(|other| other.account == route.account && other.rank() >= route.rank())
}

/// The hostile relay has no node, so it can share its index with the export.
pub(super) const HOSTILE: usize = RELAY_COUNT;
pub(super) const READABLE: &str = "the directory's state is in memory";
