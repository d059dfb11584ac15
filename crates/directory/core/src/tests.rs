//! The rules on a manual clock, and the stored bytes.

use std::time::Duration;

use vireo_protocol::directory::{Admission, ReceiptUpdate, Renewal, ReportRollback};
use vireo_protocol::{
    CommittedRoute, Receipt, Register, RegisterOperation, RelayDescriptor, RelayId, Route,
    SecretKey, Signed, Timestamp,
};
use vireo_state::{Keyspace, MemoryState};

use crate::*;

#[test]
fn claim_commits_after_the_last_lease_that_was_granted_without_it() {
    let mut directory = TestDirectory::with_claim();
    directory.host.term_clock = Duration::from_millis(10_000);
    assert_eq!(directory.renew_lease(1, None).claims.len(), 1);
    assert_eq!(directory.claim_account().route.version, 1);
    directory.host.term_clock = Duration::from_millis(10_001);
    assert_eq!(directory.claim_account().route.version, 2);
}

#[test]
fn new_leader_with_a_shorter_lease_waits_for_the_longer_one() {
    let mut directory = TestDirectory::with_claim();
    let config = Config { lease_duration: Duration::from_secs(2), ..directory.leader.config };
    directory.leader = Leader::new(config, 8, &mut directory.state).unwrap();
    directory.host.term_clock = Duration::from_millis(10_000);
    assert_eq!(directory.claim_account().route.version, 1);
    directory.host.term_clock = Duration::from_millis(10_001);
    assert_eq!(directory.claim_account().route.version, 2);
}

#[test]
fn elections_neither_restart_nor_shorten_the_wait_of_a_claim() {
    let mut directory = TestDirectory::with_claim();
    for (clock_id, time_ms, expected_version) in
        [(8, 4000, 1), (9, 4000, 1), (10, 2000, 1), (11, 1, 2)]
    {
        directory.leader =
            Leader::new(directory.leader.config, clock_id, &mut directory.state).unwrap();
        directory.host.term_clock = Duration::from_millis(time_ms);
        assert_eq!(directory.claim_account().route.version, expected_version, "term {clock_id}");
    }
}

#[test]
fn new_boot_needs_the_stored_receipt_and_a_silent_predecessor() {
    let mut directory = TestDirectory::with_claim();
    let (stored, receipt) = (sign_receipt(5, 6), sign_receipt(9, 7));
    let update = ReceiptUpdate { receipt, expected: Some(stored.record) };
    let renewal = directory.renew_lease(2, Some(update));
    assert_eq!((renewal.has_running_copy, renewal.lease_ms), (true, None));
    directory.host.term_clock = Duration::from_millis(2500);
    let unconditional_update = ReceiptUpdate { receipt, expected: None };
    assert_eq!(directory.renew_lease(2, Some(unconditional_update)).receipt, Some(stored));
    assert_eq!(directory.renew_lease(2, Some(update)).receipt, Some(receipt));
}

#[test]
fn peer_raises_only_the_index_of_the_stored_boot_with_a_valid_signature() {
    let mut directory = TestDirectory::with_claim();
    let forged = Signed { record: sign_receipt(5, 9).record, ..sign_receipt(5, 6) };
    for (receipt, expected_index) in
        [(sign_receipt(5, 5), 6), (sign_receipt(4, 9), 6), (forged, 6), (sign_receipt(5, 8), 8)]
    {
        let witness = create_key(DESTINATION).to_id();
        let result = directory.begin_transaction().report_peer_receipt(witness, receipt);
        assert_eq!(result.is_err(), receipt == forged);
        assert_eq!(directory.renew_lease(2, None).receipt, Some(sign_receipt(5, expected_index)));
    }
}

#[test]
fn only_the_copy_that_holds_the_stored_receipt_is_withdrawn() {
    let mut directory = TestDirectory::with_claim();
    let caller = Caller { relay: create_key(HOME).to_id(), connection: ConnectionId(2) };
    let evidence = sign_receipt(4, 8);
    for (forked_boot_ids, expected_ids, expected_receipt) in [
        (vec![9], vec![], sign_receipt(5, 6)),
        (vec![5, 9], vec![5, 9], evidence),
        (vec![5, 9], vec![5, 9], evidence),
    ] {
        let report = ReportRollback { evidence, forked_boot_ids };
        assert_eq!(directory.begin_transaction().report_rollback(caller, report), Ok(expected_ids));
        assert_eq!(directory.renew_lease(2, None).receipt, Some(expected_receipt));
    }
}

#[test]
fn accounts_of_one_home_are_counted_across_pages() {
    let register = TestDirectory::with_claim().claim_account();
    let (mut state, home) = (MemoryState::default(), register.route.home);
    let page_length = queries::REGISTER_PAGE_LIMIT.row_count as u64;
    for index in 0..page_length + 3 {
        let mut register = register;
        register.route.route.account.0[..8].copy_from_slice(&index.to_be_bytes());
        register.route.route.home.0[0] ^= u8::from(index == 1);
        rows::REGISTERS.join(&register.route.account.0).write(&mut state, &register.into());
    }
    let first = queries::count_accounts(&mut state, home, None).unwrap();
    let second = queries::count_accounts(&mut state, home, first.cursor).unwrap();
    assert_eq!(
        (first.account_count, second.account_count, second.cursor),
        (page_length - 1, 3, None)
    );
}

#[test]
fn claimed_account_counts_for_both_relays() {
    let mut directory = TestDirectory::with_claim();
    let counts = [HOME, DESTINATION, 9].map(|seed| {
        let page = queries::count_accounts(&mut directory.state, create_key(seed).to_id(), None);
        page.unwrap().account_count
    });
    assert_eq!(counts, [1, 1, 0]);
}

#[test]
fn id_of_small_order_is_not_admitted() {
    let (mut directory, relay) = (TestDirectory::with_claim(), RelayId([0; 32]));
    let result = directory.begin_transaction().set_admission(relay, Admission::Admitted);
    assert_eq!(result, Err(RequestError::SmallOrderId(relay)));
}

#[test]
fn closing_relay_gains_a_bounded_number_of_accounts_also_under_a_new_key() {
    let mut directory = TestDirectory::with_claim();
    let (key, relay, successor) =
        (create_key(FEDERATION), create_key(DESTINATION).to_id::<RelayId>(), create_key(5).to_id());
    let mut account_keys = (10..).map(create_key);
    let mut register_account = |directory: &mut TestDirectory, home| {
        let account_key = account_keys.next().unwrap();
        let route = account_key.sign(key.to_id(), Route::new(account_key.to_id(), home));
        let operations = prepare_operations(&key, vec![RegisterOperation::Create(route)]);
        directory
            .begin_transaction()
            .apply_operations(home, operations)
            .unwrap()
            .remove(0)
            .map(drop)
    };
    rows::CLOSING_RELAYS.join(&relay.0).write(&mut directory.state, &1);
    assert_eq!(register_account(&mut directory, relay), Ok(()));
    directory.begin_transaction().close_relay(relay).unwrap();
    assert_eq!(register_account(&mut directory, relay), Err(RequestError::Closing(relay).into()));

    let caller = Caller { relay, connection: ConnectionId(9) };
    directory.begin_transaction().decommission_relay(caller, Some(successor)).unwrap();
    assert_eq!(
        register_account(&mut directory, successor),
        Err(RequestError::Closing(successor).into())
    );
    directory.begin_transaction().reopen_relay(successor).unwrap();
    assert_eq!(register_account(&mut directory, successor), Ok(()));
}

#[test]
fn successor_needs_an_admission_and_cannot_be_used_to_close_another_relay() {
    let mut directory = TestDirectory::with_claim();
    let [relay, other, unknown] = [DESTINATION, HOME, 9].map(|seed| create_key(seed).to_id());
    let caller = Caller { relay, connection: ConnectionId(9) };
    directory.leader.config.open_admission = false;
    let mut transaction = directory.begin_transaction();
    let result = transaction.decommission_relay(caller, Some(unknown));
    assert_eq!(result, Err(RequestError::NotAdmitted(unknown)));
    transaction.close_relay(relay).unwrap();
    transaction.decommission_relay(caller, Some(other)).unwrap();
    assert_eq!(transaction.is_closing(other), Ok(false));
}

/// A failure means that existing directories need a migration.
#[test]
fn stored_bytes_are_unchanged() {
    let mut directory = TestDirectory::with_claim();
    let [home, destination, account] =
        [HOME, DESTINATION, ACCOUNT].map(|seed| create_key(seed).to_id::<RelayId>().0);
    let descriptor = RelayDescriptor {
        relay: RelayId(home),
        version: 3,
        client_urls: vec!["u".into()],
        peer_addresses: vec!["p".into()],
        protocol_versions: vec![1],
    };
    let descriptor = create_key(HOME).sign(create_key(FEDERATION).to_id(), descriptor);
    directory.begin_transaction().publish_descriptor(RelayId(home), descriptor.clone()).unwrap();
    let Register { route, claim, .. } = directory.claim_account();
    directory.begin_transaction().set_admission(RelayId(destination), Admission::Revoked).unwrap();

    let route_signatures = [route.account_signature.0, route.directory_signature.0].concat();
    let route = [&account[..], &[1, 1], &home, &[0], &route_signatures].concat();
    let claim = [&account[..], &[2, 2], &destination, &[0], &claim.unwrap().signature.0].concat();
    let assert_row = |state: &MemoryState, keyspace, key: &[&[u8]], expected: &[&[u8]]| {
        assert_eq!(state.rows(keyspace)[&key.concat()[..]], expected.concat(), "key {key:?}");
    };
    let (state, queues) = (&directory.state, Keyspace::Queues);
    assert_row(state, Keyspace::Records, &[b"a", &account], &[&route, &[0, 1], &claim]);
    assert_row(state, queues, &[b"n", &home, &account], &[&claim, &[7, 0x90, 0x4e]]);
    assert_row(state, queues, &[b"l"], &[&[0xc0, 0x3e]]);
    assert_row(state, queues, &[b"p", &home], &[&home, &[5, 6], &sign_receipt(5, 6).signature.0]);
    let descriptor =
        [&home[..], b"\x03\x01\x01u\x01\x01p\x01\x01", &descriptor.signature.0].concat();
    assert_row(state, queues, &[b"r", &home], &[&home, &[0, 1], &descriptor]);
    assert_row(state, queues, &[b"r", &destination], &[&destination, &[1, 0]]);
    assert_row(state, queues, &[b"R"], &[&[2]]);
    assert_row(state, queues, &[b"c", &1_u64.to_be_bytes()], &[&[1], &home]);
    assert_row(state, queues, &[b"C"], &[&[4]]);

    directory.begin_transaction().set_admission(RelayId(destination), Admission::Admitted).unwrap();
    directory.host.term_clock = Duration::from_secs(11);
    directory.claim_account();
    assert_row(&directory.state, queues, &[b"c", &6_u64.to_be_bytes()], &[&[0], &account, &[2]]);
}

pub(crate) struct TestDirectory {
    pub leader: Leader,
    pub state: MemoryState,
    pub host: TestHost,
}

impl TestDirectory {
    /// At time 0, the home renews a lease of 10 s with its margin, and its account is claimed.
    pub fn with_claim() -> Self {
        let config = Config {
            federation: create_key(FEDERATION).to_id(),
            delivery_window: Duration::from_secs(60),
            lease_duration: Duration::from_secs(8),
            open_admission: true,
        };
        let mut state = MemoryState::default();
        let leader = Leader::new(config, 7, &mut state).unwrap();
        let mut directory = Self { leader, state, host: TestHost { term_clock: Duration::ZERO } };
        let update = ReceiptUpdate { receipt: sign_receipt(5, 6), expected: None };
        directory.renew_lease(1, Some(update));
        directory.apply_route(create_first_route(), RegisterOperation::Create);
        directory.claim_account();
        directory
    }

    pub fn begin_transaction(&mut self) -> Transaction<'_> {
        self.leader.begin_transaction(&mut self.state, &self.host)
    }

    pub fn renew_lease(&mut self, connection: u64, update: Option<ReceiptUpdate>) -> Renewal {
        let caller =
            Caller { relay: create_key(HOME).to_id(), connection: ConnectionId(connection) };
        self.begin_transaction().renew_lease(caller, update).unwrap()
    }

    fn claim_account(&mut self) -> Register {
        let claim = create_first_route().recover_at(create_key(DESTINATION).to_id());
        self.apply_route(claim, RegisterOperation::Claim)
    }

    fn apply_route(
        &mut self,
        route: Route,
        create_operation: fn(Signed<Route>) -> RegisterOperation,
    ) -> Register {
        let key = create_key(FEDERATION);
        let operation = create_operation(create_key(ACCOUNT).sign(key.to_id(), route));
        let operations = prepare_operations(&key, vec![operation]);
        let results = self.begin_transaction().apply_operations(route.home, operations);
        results.unwrap().remove(0).unwrap().unwrap()
    }
}

pub(crate) struct TestHost {
    pub term_clock: Duration,
}

impl Host for TestHost {
    fn read_term_clock(&self) -> Duration {
        self.term_clock
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp(0)
    }

    fn is_connection_open(&self, _: ConnectionId) -> bool {
        true
    }

    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute {
        CommittedRoute::sign(route, &create_key(FEDERATION))
    }
}

fn create_first_route() -> Route {
    Route::new(create_key(ACCOUNT).to_id(), create_key(HOME).to_id())
}

fn sign_receipt(boot_id: u64, durable_index: u64) -> Signed<Receipt> {
    let key = create_key(HOME);
    key.sign(create_key(FEDERATION).to_id(), Receipt { relay: key.to_id(), boot_id, durable_index })
}

pub(crate) fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

const FEDERATION: u8 = 1;
pub(crate) const HOME: u8 = 2;
pub(crate) const DESTINATION: u8 = 3;
const ACCOUNT: u8 = 4;
