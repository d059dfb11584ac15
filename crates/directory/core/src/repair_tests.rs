//! The cases of a repair that need a fork or a skipped relay. The simulator covers the others.

use std::time::Duration;

use vireo_protocol::directory::{
    Admission, DirectoryEvidence, ReceiptUpdate, RepairStage, ReportRollback,
};
use vireo_protocol::mirror::MirrorOperation;
use vireo_protocol::takeover::TakeoverPhase;
use vireo_protocol::{CommittedRoute, Receipt, Route, SecretKey, Verify};
use vireo_state::{Keyspace, MemoryState};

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
    directory.skip_reports();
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
    directory.skip_reports();
    directory.run_request(|transaction| transaction.set_admission(relay, Admission::Revoked));

    directory.present_evidence(&withheld_evidence);
    assert_eq!(read_repair(&mut directory.state), Ok(None));
    let evidence = directory.read_evidence();
    directory.restore_backup(backup);
    for evidence in [&withheld_evidence, &evidence, &withheld_evidence] {
        directory.present_evidence(evidence);
    }
    directory.skip_reports();
    let record = queries::read_relay(&mut directory.state, relay).unwrap().unwrap();
    assert_eq!((record.admission, record.is_closing), (Admission::Revoked, true));
}

#[test]
fn skipped_relay_restores_only_its_own_routes_and_only_until_it_has_reported() {
    let mut directory = TestDirectory::with_relays();
    let [former_home, skipped] = [0, 1].map(|index| create_caller(index).relay);
    let account_key = create_key(20);
    let first_route = Route::new(account_key.to_id(), former_home);
    let restore_route = |directory: &mut TestDirectory, caller, route| {
        let key = create_federation_key();
        let routes = vec![CommittedRoute::sign(account_key.sign(key.to_id(), route), &key)];
        let routes = routes.verify(key.to_id()).unwrap();
        directory.run_request(|transaction| transaction.restore_routes(caller, &routes))
    };
    directory.run_request(|transaction| transaction.start_term(Some(2)));
    let mut report = read_repair(&mut directory.state).unwrap().unwrap();
    assert_eq!(restore_route(&mut directory, former_home, first_route), 1);
    directory.skip_reports();
    let read_takeover = |directory: &mut TestDirectory| {
        directory.run_request(|transaction| Ok(transaction.read_takeover(former_home)?))
    };
    let epoch = read_takeover(&mut directory).epoch;
    directory.run_request(|transaction| transaction.finish_return(former_home, epoch));

    let route = first_route.move_to(skipped);
    assert_eq!(restore_route(&mut directory, former_home, route), 0);
    assert_eq!(read_takeover(&mut directory).phase, TakeoverPhase::Inactive);
    assert_eq!(restore_route(&mut directory, skipped, route), 1);
    assert_eq!(read_takeover(&mut directory).phase, TakeoverPhase::Returning);

    report.stage = RepairStage::Routes;
    assert_eq!(read_requested_report(&mut directory.state, skipped), Ok(Some(report)));
    directory.run_request(|transaction| transaction.finish_report(skipped, report));
    assert_eq!(restore_route(&mut directory, skipped, route.move_to(skipped)), 0);
}

#[test]
fn restored_receipt_of_a_withdrawn_boot_is_deleted() {
    let (mut directory, caller) = (TestDirectory::with_relays(), create_caller(0));
    let [receipt, evidence] = [5, 6].map(|boot_id| {
        let receipt = Receipt { relay: caller.relay, boot_id, durable_index: 1 };
        create_key(10).sign(create_federation_key().to_id(), receipt)
    });
    let update = Some(ReceiptUpdate { receipt, expected: None });
    directory.run_request(|transaction| transaction.renew_lease(caller, update));
    let backup = directory.state.clone();
    let report = ReportRollback { evidence, forked_boot_ids: vec![5] };
    directory.run_request(|transaction| transaction.report_rollback(caller, report));
    let evidence = directory.read_evidence();

    directory.restore_backup(backup);
    directory.present_evidence(&evidence);
    directory.skip_reports();
    let renewal = directory.run_request(|transaction| transaction.renew_lease(caller, None));
    assert_eq!((renewal.receipt, renewal.withdrawn_boot_ids), (None, vec![5]));
}

#[test]
fn repair_waits_for_a_relay_that_only_a_snapshot_names() {
    let mut directory = TestDirectory::with_relays();
    let evidence = directory.read_evidence();
    directory.restore_backup(MemoryState::default());
    for group_id in [1, 2] {
        directory.run_request(|transaction| transaction.start_term(Some(group_id)));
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
        directory.run_request(|transaction| transaction.start_term(Some(1)));
        for index in 0..2 {
            directory
                .run_request(|transaction| transaction.authorize_relay(create_caller(index).relay));
        }
        directory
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

    fn skip_reports(&mut self) {
        for _stage in 0..2 {
            let report = read_repair(&mut self.state).unwrap().expect("a repair has started");
            self.run_request(|transaction| transaction.end_repair_stage(report));
        }
    }
}

fn create_caller(index: u8) -> Caller {
    Caller { relay: create_key(10 + index).to_id(), connection: ConnectionId(index.into()) }
}

fn create_federation_key() -> SecretKey {
    create_key(1)
}
