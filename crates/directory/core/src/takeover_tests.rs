//! When a takeover starts, and who may act in it.

use std::time::Duration;

use vireo_protocol::directory::{Admission, ReceiptUpdate, RepairStage, ReportId};
use vireo_protocol::mirror::{
    LogPosition, MirrorAddress, MirrorKind, MirrorOperation, Segment, SegmentId, SegmentMirror,
};
use vireo_protocol::takeover::{
    ExportOffer, ExportProgress, Loss, RecordTail, SetExportConsent, TakeoverPhase,
};
use vireo_protocol::{Receipt, RelayId, Signature, Signed};

use crate::rows::DEPOSITS;
use crate::tests::{DESTINATION, HOME, TestDirectory, create_key};
use crate::{Caller, ConnectionId, Leader, RequestError};

#[test]
fn silence_counts_only_while_another_relay_renews_and_outlasts_an_election() {
    let mut directory = TestDirectory::with_mirror();
    assert_eq!(directory.run_for(100, &[]), TakeoverPhase::Inactive);
    assert_eq!(directory.run_for(9, &[DESTINATION]), TakeoverPhase::Inactive);
    directory.run_for(1, &[HOME]);
    assert_eq!(directory.run_for(11, &[DESTINATION]), TakeoverPhase::Inactive);
    directory.leader = Leader::new(directory.leader.config, 8, &mut directory.state).unwrap();
    directory.host.term_clock = Duration::ZERO;
    assert_eq!(directory.run_for(2, &[DESTINATION]), TakeoverPhase::Inactive);
    assert_eq!(directory.run_for(1, &[DESTINATION]), TakeoverPhase::Sealing);
}

#[test]
fn repair_seals_again_and_blocks_a_relay_whose_return_was_lost() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    directory.run_for(5, &[DESTINATION]);
    let mut transaction = directory.begin_transaction();
    let takeover = transaction.start_takeover(home, None).unwrap();
    transaction
        .report_export(get_id(DESTINATION), takeover.to_id(), ExportProgress::Exporting(1))
        .unwrap();
    transaction.start_repair(1).unwrap();
    for stage in [RepairStage::Snapshots, RepairStage::Routes] {
        transaction.end_repair_stage(ReportId { generation: 1, stage }).unwrap();
    }
    // The relay may be at any epoch that it reached in the lost history.
    for epoch in (takeover.register_epoch..).take(100) {
        let caller = Caller { relay: home, connection: ConnectionId(1) };
        let result =
            transaction.apply_mirror_operation(caller, MirrorOperation::RaiseEpoch { epoch });
        assert_eq!(result.unwrap().takeover_phase, TakeoverPhase::Sealing, "epoch {epoch}");
    }
}

#[test]
fn liveness_report_restarts_the_delay_but_prevents_no_command() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    for _ in 0..5 {
        assert_eq!(directory.run_for(9, &[DESTINATION]), TakeoverPhase::Inactive);
        directory.begin_transaction().report_liveness(home).unwrap();
    }
    let mut transaction = directory.begin_transaction();
    assert_eq!(transaction.start_takeover(home, None).unwrap().phase, TakeoverPhase::Sealing);
    transaction.report_liveness(home).unwrap();
    assert_eq!(directory.run_for(1, &[DESTINATION]), TakeoverPhase::Sealing);
}

#[test]
fn liveness_report_qualifies_no_exporter_and_needs_an_admitted_key() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    directory.run_for(5, &[9]);
    let mut transaction = directory.begin_transaction();
    transaction.report_liveness(get_id(DESTINATION)).unwrap();
    assert_eq!(transaction.start_takeover(home, None), Err(RequestError::NoExporter(home)));
    transaction.set_admission(home, Admission::Revoked).unwrap();
    assert_eq!(transaction.report_liveness(home), Err(RequestError::NotAdmitted(home)));
}

#[test]
fn deferral_prevents_only_the_automatic_takeover_and_cannot_end_one() {
    let (home, day) = (get_id(HOME), Duration::from_hours(24));
    for is_cancelled in [false, true] {
        let mut directory = TestDirectory::with_mirror();
        directory.begin_transaction().defer_takeover(home, day).unwrap();
        assert_eq!(directory.run_for(100, &[DESTINATION]), TakeoverPhase::Inactive);
        let mut transaction = directory.begin_transaction();
        let reason = transaction.describe_takeover(home).unwrap().wait_reason.unwrap();
        assert!(reason.contains("1440 minutes"), "{reason}");
        match is_cancelled {
            true => assert_eq!(transaction.defer_takeover(home, Duration::ZERO), Ok(None)),
            false => drop(transaction.start_takeover(home, None).unwrap()),
        }
        assert_eq!(directory.run_for(1, &[DESTINATION]), TakeoverPhase::Sealing);
        let result = directory.begin_transaction().defer_takeover(home, day);
        assert_eq!(result, Err(RequestError::TakenOver(home)));
    }
}

#[test]
fn graceful_stop_extends_the_delay_to_most_of_the_lease() {
    let mut directory = TestDirectory::with_mirror();
    directory.leader.config.lease_duration = Duration::from_secs(100);
    directory.append_segment(2, 0).unwrap();
    assert_eq!(directory.run_for(75, &[DESTINATION]), TakeoverPhase::Inactive);
    assert_eq!(directory.run_for(2, &[DESTINATION]), TakeoverPhase::Sealing);
}

#[test]
fn only_the_current_exporter_gets_the_keys() {
    let mut directory = TestDirectory::with_mirror();
    directory.run_for(12, &[DESTINATION]);
    let id = directory.begin_transaction().read_takeover(get_id(HOME)).unwrap().to_id();
    let count_keys = |directory: &mut TestDirectory, seed| {
        let result = directory.begin_transaction().read_export(get_id(seed), id);
        result.map(|assignment| assignment.deposit.keys.len())
    };
    assert_eq!(count_keys(&mut directory, DESTINATION), Ok(1));
    assert_eq!(count_keys(&mut directory, 9), Err(RequestError::NotExporter(id.relay)));
    assert_eq!(directory.append_segment(2, 1), Ok(TakeoverPhase::Sealing));
    assert_eq!(directory.append_segment(3, 1), Ok(TakeoverPhase::Returning));
    assert_eq!(count_keys(&mut directory, DESTINATION), Err(RequestError::NotExporter(id.relay)));
    for (epoch, has_lease) in [(id.epoch, false), (id.epoch + 1, true)] {
        directory.begin_transaction().finish_return(id.relay, epoch).unwrap();
        assert_eq!(directory.renew_lease(1, None).lease_ms.is_some(), has_lease);
    }
}

#[test]
fn running_relay_is_taken_over_only_once_revoked_and_cannot_return() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    directory.run_for(5, &[HOME, DESTINATION]);
    let mut transaction = directory.begin_transaction();
    assert_eq!(transaction.start_takeover(home, None), Err(RequestError::NotSilent(home)));
    transaction.set_admission(home, Admission::Revoked).unwrap();
    assert_eq!(transaction.start_takeover(home, None).unwrap().exporter, Some(get_id(DESTINATION)));
    assert_eq!(directory.append_segment(3, 1), Err(RequestError::NotAdmitted(home)));
}

#[test]
fn silent_exporter_is_replaced_by_a_running_mirror() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    directory.run_for(5, &[DESTINATION, 9]);
    directory.begin_transaction().start_takeover(home, Some(get_id(9))).unwrap();
    for (seeds, expected_seed, expected_epoch) in
        [(&[DESTINATION, 9][..], 9, 1), (&[DESTINATION], DESTINATION, 2)]
    {
        directory.run_for(5, seeds);
        let takeover = directory.begin_transaction().read_takeover(home).unwrap();
        assert_eq!(
            (takeover.exporter, takeover.epoch),
            (Some(get_id(expected_seed)), expected_epoch)
        );
    }
}

#[test]
fn exporter_of_which_only_a_follower_renews_is_replaced() {
    let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
    directory.run_for(5, &[DESTINATION, 9]);
    directory.begin_transaction().start_takeover(home, Some(get_id(9))).unwrap();
    for _ in 0..5 {
        directory.run_for(1, &[DESTINATION]);
        directory.begin_transaction().renew_lease(create_caller(9), None).unwrap();
    }
    assert_eq!(directory.get_exporter(), Some(get_id(DESTINATION)));
    let result = directory.begin_transaction().start_takeover(home, Some(get_id(9)));
    assert_eq!(result, Err(RequestError::ExporterNotRunning(get_id(9))));
}

#[test]
fn only_the_named_process_of_a_mirror_records_a_tail() {
    for (seed, segment, boot_id, expected_count) in
        [(DESTINATION, 1, 7, 1), (9, 1, 7, 0), (DESTINATION, 2, 7, 0), (DESTINATION, 1, 8, 0)]
    {
        let (mut directory, relay) = (TestDirectory::with_mirror(), get_id(HOME));
        directory.run_for(12, &[DESTINATION]);
        let mut transaction = directory.begin_transaction();
        let request = RecordTail { relay, segment: SegmentId(segment), boot_id, tail: None };
        transaction.record_tail(get_id(seed), &request).unwrap();
        let id = transaction.read_takeover(relay).unwrap().to_id();
        let tails = transaction.read_export(get_id(DESTINATION), id).unwrap().deposit.tails;
        assert_eq!(tails.len(), expected_count, "{request:?}");
    }
}

#[test]
fn relay_that_a_register_names_becomes_the_exporter_only_with_its_consent() {
    for (consent, has_tail, is_exporter) in [
        (None, false, false),
        (Some(true), false, true),
        (None, true, true),
        (Some(false), true, false),
    ] {
        let (mut directory, relay) = (TestDirectory::with_claim(), get_id(HOME));
        // The register does not name the caller yet.
        directory.set_consent(DESTINATION, true);
        directory.append_segment(1, 1).unwrap();
        consent.inspect(|&has_consent| directory.set_consent(DESTINATION, has_consent));
        if has_tail {
            let request = RecordTail { relay, segment: SegmentId(1), boot_id: 7, tail: None };
            directory.begin_transaction().record_tail(get_id(DESTINATION), &request).unwrap();
        }
        directory.run_for(20, &[DESTINATION]);
        assert_eq!(directory.get_exporter().is_some(), is_exporter, "{consent:?}, {has_tail}");
        assert_eq!(directory.begin_transaction().start_takeover(relay, None).is_ok(), is_exporter);
    }
}

#[test]
fn mirror_with_the_latest_renewal_exports_and_keeps_that_role_through_a_short_silence() {
    let (mut directory, home) = (TestDirectory::with_claim(), get_id(HOME));
    directory.append_segment_on(1, &[9, DESTINATION]).unwrap();
    directory.set_consent(9, true);
    directory.set_consent(DESTINATION, true);
    directory.run_for(5, &[9, DESTINATION]);
    directory.run_for(1, &[DESTINATION]);
    let id = directory.begin_transaction().start_takeover(home, None).unwrap().to_id();
    let progress = ExportProgress::Sealed(LogPosition::default());
    directory.begin_transaction().report_export(get_id(DESTINATION), id, progress).unwrap();
    for expected_seed in [DESTINATION, 9] {
        directory.run_for(10, &[9]);
        assert_eq!(directory.get_exporter(), Some(get_id(expected_seed)));
    }
}

#[test]
fn recovery_waits_for_a_takeover_whose_mirror_or_exporter_is_silent() {
    for (second_count, phase) in [(5, TakeoverPhase::Inactive), (15, TakeoverPhase::Sealing)] {
        let mut directory = TestDirectory::with_mirror();
        directory.run_for(second_count, &[DESTINATION]);
        assert_eq!(directory.run_for(30, &[9]), phase);
        let mut transaction = directory.begin_transaction();
        let delay = transaction.compute_claim_delay(get_id(HOME), Duration::from_secs(10));
        assert_eq!(delay, Ok(Duration::from_hours(1)), "{phase:?}");
    }
}

#[test]
fn repair_leaves_a_takeover_complete_only_if_its_exporter_has_left() {
    for (admission, expected) in [
        (Admission::Admitted, TakeoverPhase::Sealing),
        (Admission::Decommissioned, TakeoverPhase::Complete),
    ] {
        let (mut directory, exporter) = (TestDirectory::with_mirror(), get_id(DESTINATION));
        directory.run_for(15, &[DESTINATION]);
        let mut transaction = directory.begin_transaction();
        let id = transaction.read_takeover(get_id(HOME)).unwrap().to_id();
        transaction.report_export(exporter, id, ExportProgress::Complete).unwrap();
        transaction.set_admission(exporter, admission).unwrap();
        transaction.start_repair(1).unwrap();
        for stage in [RepairStage::Snapshots, RepairStage::Routes] {
            transaction.end_repair_stage(ReportId { generation: 1, stage }).unwrap();
        }
        assert_eq!(directory.run_for(5, &[9]), expected);
    }
}

#[test]
fn takeover_without_a_running_exporter_has_a_wait_reason() {
    let mut directory = TestDirectory::with_mirror();
    for (seed, expected) in [
        (9, Some(RequestError::NoExporter(get_id(HOME)))),
        (DESTINATION, None),
        (9, Some(RequestError::ExporterNotRunning(get_id(DESTINATION)))),
    ] {
        directory.run_for(20, &[seed]);
        let takeover = directory.begin_transaction().describe_takeover(get_id(HOME)).unwrap();
        assert_eq!(takeover.wait_reason, expected.map(|error| error.to_string()));
    }
}

#[test]
fn loss_of_a_mirror_clears_the_base_only_before_any_export() {
    for has_exported in [false, true] {
        let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
        directory.run_for(15, &[DESTINATION, 9]);
        let (mut transaction, base) = (directory.begin_transaction(), LogPosition::default());
        let id = transaction.read_takeover(home).unwrap().to_id();
        transaction.report_export(get_id(DESTINATION), id, ExportProgress::Sealed(base)).unwrap();
        if has_exported {
            transaction
                .report_export(get_id(DESTINATION), id, ExportProgress::Exporting(1))
                .unwrap();
        }
        transaction.start_takeover(home, Some(get_id(9))).unwrap();
        transaction.declare_loss(home, Loss::Mirror(String::new())).unwrap();
        assert_eq!(transaction.read_takeover(home).unwrap().base, has_exported.then_some(base));
    }
}

#[test]
fn loss_of_a_mirror_keeps_a_base_that_an_earlier_release_has_stored() {
    for is_upgrade in [false, true] {
        let (mut directory, home) = (TestDirectory::with_mirror(), get_id(HOME));
        directory.run_for(15, &[DESTINATION]);
        let (mut transaction, base) = (directory.begin_transaction(), LogPosition::default());
        let id = transaction.read_takeover(home).unwrap().to_id();
        transaction.report_export(get_id(DESTINATION), id, ExportProgress::Sealed(base)).unwrap();
        if !is_upgrade {
            transaction.confirm_term(1);
        }
        transaction.start_term(None, false).unwrap();
        transaction.declare_loss(home, Loss::Mirror(String::new())).unwrap();
        assert_eq!(transaction.read_takeover(home).unwrap().base, is_upgrade.then_some(base));
    }
}

#[test]
fn silent_relay_in_the_store_of_an_earlier_release_is_no_witness() {
    let mut directory = TestDirectory::with_mirror();
    for expected in [true, false] {
        let check = directory.begin_transaction().start_history_check().unwrap();
        assert_eq!(check.list_missing_witnesses().contains(&get_id(HOME)), expected);
        assert_eq!(directory.run_for(4, &[DESTINATION]), TakeoverPhase::Inactive);
    }
}

#[test]
fn fallback_exporter_is_chosen_unless_all_mirrors_are_admitted_relays() {
    for (kind, admission, expected) in [
        (MirrorKind::Directory, Admission::Admitted, Some(get_id(9))),
        (MirrorKind::Standalone, Admission::Admitted, Some(get_id(9))),
        (MirrorKind::Relay, Admission::Revoked, Some(get_id(9))),
        (MirrorKind::Relay, Admission::Admitted, None),
    ] {
        let mut directory = TestDirectory::with_claim();
        directory.append_segment_of_kind(1, &[DESTINATION], kind).unwrap();
        directory.begin_transaction().set_admission(get_id(DESTINATION), admission).unwrap();
        assert_eq!(directory.run_for(20, &[7, 9]), TakeoverPhase::Inactive);
        directory.set_offers(&[8, 9]).unwrap();
        directory.run_for(1, &[7, 9]);
        assert_eq!(directory.get_exporter(), expected, "{kind:?}, {admission:?}");
    }
}

#[test]
fn only_fallback_exporters_export_from_a_directory_node() {
    let (mut directory, home) = (TestDirectory::with_claim(), get_id(HOME));
    directory.append_segment_of_kind(1, &[6], MirrorKind::Directory).unwrap();
    directory.run_for(5, &[7, 8, 9]);
    let start = |directory: &mut TestDirectory| {
        directory.begin_transaction().start_takeover(home, Some(get_id(7))).unwrap_err()
    };
    assert_eq!(start(&mut directory), RequestError::NotExportable(home));
    directory.set_offers(&[8, 9]).unwrap();
    assert!(matches!(start(&mut directory), RequestError::NotFallbackExporter { .. }));
    for (seeds, expected_seed) in [(&[7, 8, 9][..], 8), (&[7, 9], 9)] {
        directory.run_for(10, seeds);
        assert_eq!(directory.get_exporter(), Some(get_id(expected_seed)));
    }
    assert_eq!(directory.set_offers(&[]), Err(RequestError::TakenOver(home)));
}

#[test]
fn exporter_that_declines_is_replaced_unless_all_have_declined() {
    let mut directory = TestDirectory::with_claim();
    directory.append_segment_of_kind(1, &[6], MirrorKind::Directory).unwrap();
    directory.set_offers(&[8, 9]).unwrap();
    directory.run_for(20, &[8, 9]);
    for seed in [8, 9] {
        directory.set_consent(seed, false);
        assert_eq!(directory.get_exporter(), Some(get_id(9)));
    }
}

#[test]
fn later_deposit_adds_only_the_missing_keys_of_listed_segments() {
    let (mut directory, key) = (TestDirectory::with_mirror(), DEPOSITS.join(&get_id(HOME).0));
    key.delete(&mut directory.state);
    directory.append_segment(2, 1).unwrap();
    let keys = [1, 2, 3].map(|id| (SegmentId(id), vec![9].into()));
    let operation = MirrorOperation::DepositKeys(keys.into());
    directory.begin_transaction().apply_mirror_operation(create_caller(HOME), operation).unwrap();
    let expected = [(SegmentId(2), vec![1].into()), (SegmentId(1), vec![9].into())];
    assert_eq!(key.read(&mut directory.state).unwrap().unwrap().keys, expected);
}

#[test]
fn offer_must_be_signed_by_its_exporter_and_name_the_caller() {
    let mut directory = TestDirectory::with_claim();
    let offer = directory.sign_offer(9);
    let forged = Signed { signature: directory.sign_offer(8).signature, ..offer.clone() };
    let mut transaction = directory.begin_transaction();
    let result = transaction.set_fallback_exporters(get_id(HOME), vec![forged]);
    assert!(matches!(result, Err(RequestError::InvalidSignature(_))), "{result:?}");
    let result = transaction.set_fallback_exporters(get_id(DESTINATION), vec![offer]);
    assert_eq!(result, Err(RequestError::ForeignOffer(get_id(9))));
}

impl TestDirectory {
    fn sign_offer(&self, seed: u8) -> Signed<ExportOffer> {
        let encrypted_mask_key = vec![1].into();
        let offer = ExportOffer { exporter: get_id(seed), relay: get_id(HOME), encrypted_mask_key };
        create_key(seed).sign(self.leader.config.federation, offer)
    }

    fn set_offers(&mut self, seeds: &[u8]) -> Result<(), RequestError> {
        let offers = seeds.iter().map(|&seed| self.sign_offer(seed)).collect();
        self.begin_transaction().set_fallback_exporters(get_id(HOME), offers)
    }

    fn with_mirror() -> Self {
        let mut directory = Self::with_claim();
        directory.append_segment(1, 1).unwrap();
        directory.set_consent(DESTINATION, true);
        directory
    }

    fn set_consent(&mut self, seed: u8, has_consent: bool) {
        let request = SetExportConsent { relay: get_id(HOME), has_consent };
        self.begin_transaction().set_export_consent(get_id(seed), &request).unwrap();
    }

    fn get_exporter(&mut self) -> Option<RelayId> {
        self.begin_transaction().read_takeover(get_id(HOME)).unwrap().exporter
    }

    fn append_segment(&mut self, epoch: u64, quorum: usize) -> Result<TakeoverPhase, RequestError> {
        self.append_segment_on(epoch, &vec![DESTINATION; quorum])
    }

    fn append_segment_on(
        &mut self,
        epoch: u64,
        seeds: &[u8],
    ) -> Result<TakeoverPhase, RequestError> {
        self.append_segment_of_kind(epoch, seeds, MirrorKind::Relay)
    }

    fn append_segment_of_kind(
        &mut self,
        epoch: u64,
        seeds: &[u8],
        kind: MirrorKind,
    ) -> Result<TakeoverPhase, RequestError> {
        let create_mirror = |&seed| SegmentMirror {
            address: MirrorAddress { kind, key: get_id(seed), address: String::new() },
            boot_id: 7,
        };
        let (mirrors, quorum) = (seeds.iter().map(create_mirror).collect(), seeds.len());
        let (id, base) = (SegmentId(epoch.into()), LogPosition::default());
        let segment =
            Segment { id, epoch, writer_id: 1, base, mirrors, quorum, image_mirror: None };
        let operation = MirrorOperation::Append {
            segment,
            is_self_contained: false,
            key: Some(vec![1].into()),
        };
        let result =
            self.begin_transaction().apply_mirror_operation(create_caller(HOME), operation);
        result.map(|result| result.takeover_phase)
    }

    /// The relays of `seeds` renew each second, and `takeover_delay` is 10 s.
    fn run_for(&mut self, seconds: usize, seeds: &[u8]) -> TakeoverPhase {
        let second = Duration::from_secs(1);
        for _ in 0..seconds {
            self.host.term_clock += second;
            for &seed in seeds {
                let receipt = Receipt { relay: get_id(seed), boot_id: 5, durable_index: 7 };
                let receipt = Signed { record: receipt, signature: Signature([0; 64]) };
                let update = Some(ReceiptUpdate { receipt, expected: None });
                self.begin_transaction().renew_lease(create_caller(seed), update).unwrap();
            }
            self.begin_transaction().check_silence(10 * second, second).unwrap();
        }
        self.begin_transaction().read_takeover(get_id(HOME)).unwrap().phase
    }
}

fn create_caller(seed: u8) -> Caller {
    Caller { relay: get_id(seed), connection: ConnectionId(1) }
}

fn get_id(seed: u8) -> RelayId {
    create_key(seed).to_id()
}
