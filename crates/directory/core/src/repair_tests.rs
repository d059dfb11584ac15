//! The cases of a repair that need a fork or an absent relay. The simulator covers the others.

use std::time::Duration;

use vireo_protocol::directory::{
    Admission, DirectoryEvidence, ReceiptUpdate, RelaySnapshot, RepairStage, ReportRollback,
    SetAdmission,
};
use vireo_protocol::mirror::MirrorOperation;
use vireo_protocol::takeover::{DeclareLoss, ExportOffer, Loss, StartTakeover, TakeoverPhase};
use vireo_protocol::{
    CommittedRoute, Receipt, RelayDescriptor, RelayId, Route, SecretKey, Signed, Verify,
};
use vireo_state::{Keyspace, MemoryState};

use crate::rows::*;
use crate::tests::{TestDirectory, create_key};
use crate::*;

#[test]
fn revocation_outranks_whatever_the_relay_did_before_the_detection() {
    let (mut directory, caller) = (TestDirectory::with_relays(), create_caller(1));
    let backup = directory.state.clone();
    directory
        .run_request(|transaction| transaction.set_admission(caller.relay, Admission::Revoked));
    let evidence = directory.read_evidence();

    directory.restore_backup(backup);
    for epoch in 0..10 {
        let operation = MirrorOperation::RaiseEpoch { epoch };
        directory.run_request(|transaction| transaction.apply_mirror_operation(caller, operation));
    }
    let forked_evidence = directory.read_evidence();
    directory.present_evidence(&evidence);
    directory.present_evidence(&forked_evidence);
    directory.finish_repair();
    let (admission, register) =
        queries::read_mirror_register(&mut directory.state, caller.relay).unwrap().unwrap();
    assert_eq!((admission, register.epoch), (Admission::Revoked, 10));
}

#[test]
fn evidence_that_was_withheld_from_a_repair_is_void() {
    let (mut directory, relay) = (TestDirectory::with_relays(), create_caller(1).relay);
    let backup = directory.state.clone();
    directory.run_request(|transaction| transaction.close_relay(relay));
    let evidence = directory.read_evidence();
    for admission in [Admission::Revoked, Admission::Admitted] {
        directory.run_request(|transaction| transaction.set_admission(relay, admission));
    }
    let withheld_evidence = directory.read_evidence();
    directory.restore_backup(backup.clone());
    directory.present_evidence(&evidence);
    directory.finish_repair();
    directory.run_request(|transaction| transaction.set_admission(relay, Admission::Revoked));

    directory.present_evidence(&withheld_evidence);
    assert_eq!(read_repair(&mut directory.state), Ok(None));
    let evidence = directory.read_evidence();
    directory.restore_backup(backup);
    for evidence in [&withheld_evidence, &evidence, &withheld_evidence] {
        directory.present_evidence(evidence);
    }
    directory.finish_repair();
    let record = queries::read_relay(&mut directory.state, relay).unwrap().unwrap();
    assert_eq!((record.admission, record.is_closing), (Admission::Revoked, true));
}

#[test]
fn unknown_relay_restores_only_its_own_routes_and_only_until_it_has_reported() {
    let mut directory = TestDirectory::with_relays();
    let [former_home, unknown] = [0, 1].map(|index| create_caller(index).relay);
    let account_key = create_key(20);
    let first_route = Route::new(account_key.to_id(), former_home);
    let restore_route = |directory: &mut TestDirectory, caller, route| {
        let key = create_federation_key();
        let routes = vec![CommittedRoute::sign(account_key.sign(key.to_id(), route), &key)];
        let routes = routes.verify(key.to_id()).unwrap();
        directory.run_request(|transaction| transaction.restore_routes(caller, &routes))
    };
    directory.run_request(|transaction| transaction.start_term(Some(2), false));
    let mut report = read_repair(&mut directory.state).unwrap().unwrap();
    assert_eq!(restore_route(&mut directory, former_home, first_route), 1);
    directory.finish_repair_without_relays();
    let read_takeover = |directory: &mut TestDirectory| {
        directory.run_request(|transaction| Ok(transaction.read_takeover(former_home)?))
    };
    let epoch = read_takeover(&mut directory).epoch;
    directory.run_request(|transaction| transaction.finish_return(former_home, epoch));

    let route = first_route.move_to(unknown);
    assert_eq!(restore_route(&mut directory, create_caller(2).relay, route), 0);
    assert_eq!(read_takeover(&mut directory).phase, TakeoverPhase::Inactive);
    assert_eq!(restore_route(&mut directory, unknown, route), 1);
    assert_eq!(read_takeover(&mut directory).phase, TakeoverPhase::Returning);

    report.stage = RepairStage::Routes;
    assert_eq!(read_requested_report(&mut directory.state, unknown), Ok(Some(report)));
    directory.run_request(|transaction| transaction.finish_report(unknown, report));
    assert_eq!(restore_route(&mut directory, unknown, route.move_to(unknown)), 0);
}

#[test]
fn restored_receipt_of_a_withdrawn_boot_is_replaced_by_the_evidence() {
    let (mut directory, caller) = (TestDirectory::with_relays(), create_caller(0));
    let [receipt, evidence] = [5, 6].map(|boot_id| {
        let receipt = Receipt { relay: caller.relay, boot_id, durable_index: 1 };
        create_key(10).sign(create_federation_key().to_id(), receipt)
    });
    let update = Some(ReceiptUpdate { receipt, expected: None });
    directory.run_request(|transaction| transaction.renew_lease(caller, update));
    let backup = directory.state.clone();
    let (report, expected) = (ReportRollback { evidence, forked_boot_ids: vec![5] }, evidence);
    directory.run_request(|transaction| transaction.report_rollback(caller, report));
    let evidence = directory.read_evidence();

    directory.restore_backup(backup);
    directory.present_evidence(&evidence);
    directory.finish_repair();
    let renewal = directory.run_request(|transaction| transaction.renew_lease(caller, None));
    assert_eq!((renewal.receipt, renewal.withdrawn_boot_ids), (Some(expected), vec![5]));
}

#[test]
fn repair_waits_for_a_relay_that_only_a_snapshot_names() {
    let mut directory = TestDirectory::with_relays();
    let evidence = directory.read_evidence();
    directory.restore_backup(MemoryState::default());
    for group_id in [1, 2] {
        directory.run_request(|transaction| transaction.start_term(Some(group_id), false));
    }
    directory.host.term_clock = Duration::from_hours(1);
    directory.run_request(|transaction| transaction.advance_repair());
    directory.present_evidence(&evidence);
    let report = read_repair(&mut directory.state).unwrap().unwrap();
    directory.run_request(|transaction| transaction.finish_report(create_caller(0).relay, report));
    directory.run_request(|transaction| transaction.advance_repair());
    let status = directory.run_request(|transaction| transaction.read_repair_status()).unwrap();
    assert_eq!(
        (status.report.stage, status.missing_relays),
        (RepairStage::Snapshots, vec![create_caller(1).relay])
    );
}

#[test]
fn forced_bootstrap_of_a_store_without_a_group_starts_one_repair() {
    let mut directory = TestDirectory::with_claim();
    directory.run_request(|transaction| transaction.start_term(Some(1), true));
    directory.finish_repair();
    directory.run_request(|transaction| transaction.start_term(Some(1), true));
    assert_eq!(read_repair(&mut directory.state), Ok(None));
}

#[test]
fn repair_waits_for_a_revoked_relay_unless_it_has_never_started() {
    let mut directory = TestDirectory::with_relays();
    directory.store_receipt(5, 1);
    for relay in [0, 1].map(|index| create_caller(index).relay) {
        directory.run_request(|transaction| transaction.set_admission(relay, Admission::Revoked));
    }
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    let status = directory.run_request(|transaction| transaction.read_repair_status()).unwrap();
    assert_eq!(status.missing_relays, [create_caller(0).relay]);
}

#[test]
fn repair_waits_for_a_relay_without_a_known_start_also_after_its_revocation() {
    let mut directory = TestDirectory::with_relays();
    let [reported, absent] = [0, 1].map(|index| create_caller(index).relay);
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    let report = read_repair(&mut directory.state).unwrap().unwrap();
    directory.run_request(|transaction| transaction.finish_report(reported, report));
    directory.run_request(|transaction| transaction.set_admission(absent, Admission::Revoked));
    assert_eq!(directory.list_missing_relays(), [absent]);

    // It has no mirror, and still connects.
    directory.host.term_clock += RELAY_CONTACT_TIMEOUT;
    directory.run_request(|transaction| transaction.record_refused_renewal(create_caller(1), None));
    let mut transaction = directory.begin_transaction();
    assert_eq!(transaction.start_takeover(absent, None), Err(RequestError::NotExportable(absent)));
    assert_eq!(transaction.declare_relay_lost(absent), Ok(Some(LOSS_DELAY)));
    assert_eq!(directory.list_missing_relays(), [absent]);
    directory.run_request(|transaction| transaction.advance_pending_losses(LOSS_DELAY));
    assert_eq!(directory.list_missing_relays(), []);
}

#[test]
fn repair_accepts_decisions_only_about_a_relay_without_a_report() {
    let mut directory = TestDirectory::with_relays();
    let relays @ [reported, _] = [0, 1].map(|index| create_caller(index).relay);
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    for _stage in 0..2 {
        let report = read_repair(&mut directory.state).unwrap().unwrap();
        directory.run_request(|transaction| transaction.finish_report(reported, report));
        for (relay, expected) in relays.into_iter().zip([false, true]) {
            for request in [
                DeclareLoss { relay, loss: Loss::RelayAndMirrors }.into(),
                StartTakeover { relay, exporter: None }.into(),
                SetAdmission { relay, is_admitted: false }.into(),
            ] {
                assert_eq!(check_request(&mut directory.state, &request).is_ok(), expected);
            }
        }
        directory.finish_stage();
    }
}

#[test]
fn store_in_which_the_earlier_release_has_skipped_a_relay_starts_one_repair() {
    let [reported, skipped] = [0, 1].map(|index| create_caller(index).relay);
    // Without a mark, the skipped relay has ended its return before its report.
    for (mark, expected) in
        [(Some(RepairMark::Unreported), true), (None, true), (Some(RepairMark::Waiting), false)]
    {
        let mut directory = TestDirectory::with_relays();
        directory.run_request(|transaction| transaction.start_term(Some(2), true));
        directory.finish_repair();
        let state = &mut directory.state;
        REPAIR_MARKS.join(&reported.0).write(state, &RepairMark::Unreported);
        REPAIR_MARKS.join(&skipped.0).delete(state);
        mark.inspect(|mark| REPAIR_MARKS.join(&skipped.0).write(state, mark));
        REPORTS.join(&skipped.0).delete(state);
        ABSENT_RELAYS.write(state, &vec![skipped]);
        directory.run_request(|transaction| transaction.start_term(Some(2), true));
        assert_eq!(directory.list_missing_relays().contains(&skipped), expected);
        if expected {
            directory.finish_repair();
            directory.run_request(|transaction| transaction.start_term(Some(2), true));
            assert_eq!(read_repair(&mut directory.state), Ok(None));
        }
    }
}

#[test]
fn copy_of_a_relay_whose_renewals_a_repair_refuses_finds_it_running() {
    let (mut directory, caller) = (TestDirectory::with_relays(), create_caller(0));
    let copy = Caller { connection: ConnectionId(9), ..caller };
    let receipt = directory.store_receipt(5, 1);
    directory.restore_backup(directory.state.clone());
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    directory.finish_stage();
    let other_boot = Signed { record: Receipt { boot_id: 6, ..*receipt }, ..receipt };
    for (caller, receipt) in [(caller, receipt), (copy, other_boot)] {
        let update = Some(ReceiptUpdate { receipt, expected: None });
        directory.run_request(|transaction| transaction.record_refused_renewal(caller, update));
    }
    for (caller, expected) in [(caller, false), (copy, true)] {
        let result = directory.run_request(|transaction| {
            transaction.apply_mirror_operation(caller, MirrorOperation::Read)
        });
        assert_eq!(result.has_running_copy, expected);
    }
}

#[test]
fn lost_receipt_starts_a_repair_that_keeps_the_highest_one_of_no_withdrawn_boot() {
    let (mut directory, caller) = (TestDirectory::with_relays(), create_caller(0));
    let read_page = |directory: &mut TestDirectory| {
        let key = create_federation_key();
        let page = read_receipt_page(&mut directory.state, key.to_id(), create_caller(1).relay);
        key.sign(key.to_id(), page.unwrap()).verify(key.to_id()).unwrap()
    };
    let evidence = directory.store_receipt(5, 1);
    directory.store_receipt(6, 9);
    let withdrawn_page = read_page(&mut directory);
    let report = ReportRollback { evidence, forked_boot_ids: vec![6] };
    directory.run_request(|transaction| transaction.report_rollback(caller, report));
    let (backup, old_page) = (directory.state.clone(), read_page(&mut directory));
    let expected = directory.store_receipt(5, 2);
    let (evidence, new_page) = (directory.read_evidence(), read_page(&mut directory));

    directory.restore_backup(backup);
    directory.present_evidence(&evidence);
    for page in [new_page, old_page, withdrawn_page] {
        directory.run_request(|transaction| transaction.restore_receipts(&page));
    }
    directory.finish_repair();
    let renewal = directory.run_request(|transaction| transaction.renew_lease(caller, None));
    assert_eq!(renewal.receipt, Some(expected));
}

#[test]
fn repair_restores_the_newest_descriptor_consents_and_policy_export() {
    let (mut directory, relay) = (TestDirectory::with_relays(), create_caller(0).relay);
    let write_rows = |directory: &mut TestDirectory, version, policy_export| {
        let descriptor = RelayDescriptor {
            relay,
            version,
            client_urls: Vec::new(),
            peer_addresses: Vec::new(),
            protocol_versions: Vec::new(),
        };
        let descriptor = create_key(10).sign(create_federation_key().to_id(), descriptor);
        directory.run_request(|transaction| transaction.publish_descriptor(relay, descriptor));
        directory.run_request(|transaction| {
            let consents = [(create_caller(1).relay, version == 2)].into();
            EXPORT_CONSENTS.join(&relay.0).write(transaction.state, &consents);
            POLICY_EXPORTS.join(&relay.0).write(transaction.state, &policy_export);
            let encrypted_mask_key = vec![version as u8].into();
            let offer = ExportOffer { exporter: relay, relay, encrypted_mask_key };
            let offers = vec![create_key(10).sign(create_federation_key().to_id(), offer)];
            FALLBACK_EXPORTERS.join(&relay.0).write(transaction.state, &offers);
            Ok(())
        });
        (directory.state.clone(), directory.read_evidence())
    };
    let (backup, old_evidence) = write_rows(&mut directory, 1, PolicyExport::Current);
    let (expected, evidence) = write_rows(&mut directory, 2, PolicyExport::Earlier);
    for backup in [backup, MemoryState::default()] {
        directory.restore_backup(backup);
        directory.run_request(|transaction| transaction.start_term(Some(2), true));
        directory.present_evidence(&evidence);
        directory.present_evidence(&old_evidence);
        directory.finish_repair();
        for key in [b"r", b"E", b"F", b"T"].map(|prefix| [&prefix[..], &relay.0].concat()) {
            let [actual, expected] =
                [&directory.state, &expected].map(|state| state.rows(Keyspace::Queues));
            assert_eq!(actual[&key[..]], expected[&key[..]], "key {key:?}");
        }
    }
}

#[test]
fn snapshot_without_an_extension_is_merged() {
    let (mut directory, relay) = (TestDirectory::with_relays(), create_caller(1).relay);
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    let (key, federation) = (create_federation_key(), directory.leader.config.federation);
    let content = [&[0, 1, 1, 0, 0, 1, 0, 0, 0, 0][..], &relay.0, &[0; 11]].concat().into();
    let snapshot = key.sign(federation, RelaySnapshot { federation, relay, sequence: 3, content });
    let snapshots = vec![snapshot].verify(federation).unwrap();
    directory.run_request(|transaction| transaction.restore_snapshots(&snapshots));
    let record = queries::read_relay(&mut directory.state, relay).unwrap().unwrap();
    assert_eq!(record.admission, Admission::Revoked);
}

#[test]
fn any_client_restores_a_route_only_if_no_relay_can_serve_the_stored_one() {
    let mut directory = TestDirectory::with_relays();
    let [first_home, second_home, device] = [0, 1, 2].map(|index| create_caller(index).relay);
    let (key, account_key) = (create_federation_key(), create_key(20));
    let first_route = Route::new(account_key.to_id(), first_home);
    let restore_route = |directory: &mut TestDirectory, route| {
        let routes = vec![CommittedRoute::sign(account_key.sign(key.to_id(), route), &key)];
        let routes = routes.verify(key.to_id()).unwrap();
        directory.run_request(|transaction| transaction.restore_routes(device, &routes))
    };
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    directory.finish_repair_without_relays();
    assert_eq!(restore_route(&mut directory, first_route), 1);
    assert_eq!(restore_route(&mut directory, first_route.move_to(second_home)), 0);
    directory.run_request(|transaction| {
        transaction.set_admission(first_home, Admission::Decommissioned)
    });
    assert_eq!(restore_route(&mut directory, first_route.move_to(second_home)), 1);
}

#[test]
fn start_waits_for_a_majority_of_the_relays_that_were_renewing_and_have_a_receipt() {
    let mut directory = TestDirectory::with_relays();
    let run_seconds = |directory: &mut TestDirectory, relay_count, second_count| {
        for _ in 0..second_count {
            directory.host.term_clock += Duration::from_secs(1);
            for caller in (0..relay_count).map(create_caller) {
                let receipt = Receipt { relay: caller.relay, boot_id: 1, durable_index: 1 };
                let receipt = create_key(10).sign(create_federation_key().to_id(), receipt);
                let update = Some(ReceiptUpdate { receipt, expected: None });
                directory.run_request(|transaction| transaction.renew_lease(caller, update));
            }
            directory.run_request(|transaction| transaction.update_witnesses());
        }
        directory.run_request(|transaction| transaction.start_history_check())
    };
    for (relay_count, second_count, expected_count) in
        [(5, 1, 5), (0, 100, 5), (1, 29, 5), (1, 1, 1), (4, 1, 4)]
    {
        let check = run_seconds(&mut directory, relay_count, second_count);
        assert_eq!(check.list_missing_witnesses().len(), expected_count);
    }
    let mut check = run_seconds(&mut directory, 0, 0);
    for (index, has_receipt) in [(4, true), (0, true), (0, false), (1, true), (2, false)] {
        assert!(!check.is_complete(Duration::MAX), "before relay {index}");
        check.record_request(create_caller(index).relay, has_receipt);
    }
    assert!(!check.is_complete(Duration::ZERO) && check.is_complete(RELAY_CONTACT_TIMEOUT));
    check.record_request(create_caller(3).relay, true);
    assert!(check.is_complete(Duration::ZERO));
}

#[test]
fn former_home_restores_the_route_that_has_left_it_also_after_the_repair() {
    let mut directory = TestDirectory::with_relays();
    let [former_home, new_home] = [0, 1].map(|index| create_caller(index).relay);
    let (key, account_key) = (create_federation_key(), create_key(20));
    let route = Route::new(account_key.to_id(), former_home);
    let routes = [route, route.move_to(new_home)]
        .map(|route| CommittedRoute::sign(account_key.sign(key.to_id(), route), &key));
    let routes = routes.to_vec().verify(key.to_id()).unwrap();
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    directory.finish_repair_without_relays();
    assert_eq!(
        directory.run_request(|transaction| transaction.restore_routes(former_home, &routes)),
        2
    );
}

#[test]
fn unknown_source_restores_an_unregistered_account_after_the_report_of_its_destination() {
    let mut directory = TestDirectory::with_relays();
    let [source, destination] = [0, 1].map(|index| create_caller(index).relay);
    let (key, account_key) = (create_federation_key(), create_key(20));
    let route = Route::new(account_key.to_id(), source).move_to(destination);
    let routes = vec![CommittedRoute::sign(account_key.sign(key.to_id(), route), &key)];
    let routes = routes.verify(key.to_id()).unwrap();
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    directory.finish_repair_without_relays();
    let report = read_requested_report(&mut directory.state, destination).unwrap().unwrap();
    directory.run_request(|transaction| transaction.finish_report(destination, report));
    assert_eq!(directory.run_request(|transaction| transaction.restore_routes(source, &routes)), 1);
}

#[test]
fn reports_without_any_snapshot_do_not_end_the_first_stage() {
    let mut directory = TestDirectory::with_relays();
    let evidence = directory.read_evidence();
    directory.run_request(|transaction| transaction.start_term(Some(2), true));
    directory.host.term_clock = Duration::from_hours(1);
    let report = read_repair(&mut directory.state).unwrap().unwrap();
    for relay in [0, 1].map(|index| create_caller(index).relay) {
        directory.run_request(|transaction| transaction.finish_report(relay, report));
    }
    for expected in [RepairStage::Snapshots, RepairStage::Routes] {
        directory.run_request(|transaction| transaction.advance_repair());
        assert_eq!(read_repair(&mut directory.state).unwrap().unwrap().stage, expected);
        directory.present_evidence(&evidence);
    }
}

/// A failure means that existing directories, and the snapshots that relays hold, need a migration.
#[test]
fn stored_bytes_of_the_history_are_unchanged() {
    let (directory, relay) = (TestDirectory::with_relays(), create_caller(1).relay.0);
    let rows = directory.state.rows(Keyspace::Queues);
    let assert_row = |key: &[&[u8]], expected: &[&[u8]]| {
        assert_eq!(rows[&key.concat()[..]], expected.concat(), "key {key:?}");
    };
    assert_row(&[b"H"], &[&[1, 1, 8, 2, 0]]);
    assert_row(&[b"S", &relay], &[&[2]]);
    let (mirrors, takeover) = ([1, 0, 0, 0, 0], [&relay[..], &[0; 10]].concat());
    assert_row(&[b"s", &2_u64.to_be_bytes()], &[&relay, &[2], &[0; 5], &mirrors, &takeover, &[0]]);
}

impl TestDirectory {
    /// Returns a directory in group 1 that has admitted the callers 0 and 1.
    fn with_relays() -> Self {
        let mut directory = Self::with_claim();
        directory.restore_backup(MemoryState::default());
        directory.run_request(|transaction| transaction.start_term(Some(1), false));
        for index in 0..2 {
            directory
                .run_request(|transaction| transaction.authorize_relay(create_caller(index).relay));
        }
        directory
    }

    /// Replaces the receipt of caller 0.
    fn store_receipt(&mut self, boot_id: u64, durable_index: u64) -> Signed<Receipt> {
        let caller = create_caller(0);
        let receipt = Receipt { relay: caller.relay, boot_id, durable_index };
        let receipt = create_key(10).sign(create_federation_key().to_id(), receipt);
        self.run_request(|transaction| {
            let expected =
                transaction.renew_lease(caller, None)?.receipt.map(|stored| stored.record);
            transaction.renew_lease(caller, Some(ReceiptUpdate { receipt, expected }))
        });
        receipt
    }

    fn run_request<T>(
        &mut self,
        handle: impl FnOnce(&mut Transaction) -> Result<T, RequestError>,
    ) -> T {
        self.leader.run_transaction(&mut self.state, &self.host, handle).unwrap()
    }

    fn restore_backup(&mut self, backup: MemoryState) {
        let clock_id = self.leader.leases.get_clock_id() + 1;
        self.state = backup;
        self.leader = Leader::new(self.leader.config, clock_id, &mut self.state).unwrap();
    }

    fn read_evidence(&mut self) -> DirectoryEvidence {
        let (key, federation) = (create_federation_key(), self.leader.config.federation);
        let receipt = key.sign(federation, read_receipt(&mut self.state, federation).unwrap());
        let snapshots = read_snapshots(&mut self.state, federation, 0).unwrap().into_iter();
        let mut evidence = DirectoryEvidence::default();
        evidence
            .add_records(Some(receipt), snapshots.map(|item| key.sign(federation, item)).collect());
        evidence
    }

    fn present_evidence(&mut self, evidence: &DirectoryEvidence) {
        let federation = self.leader.config.federation;
        let receipt = evidence.receipt.unwrap().verify(federation).unwrap();
        self.run_request(|transaction| transaction.check_receipt(&receipt));
        let snapshots = Vec::from_iter(evidence.snapshots.values().cloned());
        self.run_request(|transaction| {
            transaction.restore_snapshots(&snapshots.verify(federation)?)
        });
    }

    /// Ends the repair with an empty report of each missing relay.
    fn finish_repair(&mut self) {
        self.finish_stage();
        self.finish_stage();
        assert_eq!(read_repair(&mut self.state), Ok(None));
    }

    fn finish_stage(&mut self) {
        self.host.term_clock += RELAY_CONTACT_TIMEOUT;
        self.run_request(|transaction| {
            let status = transaction.read_repair_status()?.expect("a repair has started");
            for relay in status.missing_relays {
                transaction.finish_report(relay, status.report)?;
            }
            transaction.confirm_relays(status.report);
            transaction.advance_repair()
        });
    }

    /// Ends the repair as one that has not known the callers 0 and 1.
    fn finish_repair_without_relays(&mut self) {
        self.finish_repair();
        (0..2)
            .for_each(|index| REPORTS.join(&create_caller(index).relay.0).delete(&mut self.state));
    }

    fn list_missing_relays(&mut self) -> Vec<RelayId> {
        self.run_request(|transaction| {
            transaction.advance_repair()?;
            Ok(transaction
                .read_repair_status()?
                .map(|status| status.missing_relays)
                .unwrap_or_default())
        })
    }
}

fn create_caller(index: u8) -> Caller {
    Caller { relay: create_key(10 + index).to_id(), connection: ConnectionId(index.into()) }
}

fn create_federation_key() -> SecretKey {
    create_key(1)
}
