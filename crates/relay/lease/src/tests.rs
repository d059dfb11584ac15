//! Renewals on manual clocks.

use std::time::Duration;

use vireo_protocol::directory::Renewal;
use vireo_protocol::{AccountId, Receipt, RelayId, Route, Signature, Signed, Timestamp};
use vireo_state::MemoryState;

use crate::*;

#[test]
fn lease_counts_from_the_request() {
    let mut relay = TestRelay::start();
    let request = relay.create_leader_request();
    relay.host.uptime_ms += 400;
    let Ok(RenewalAction::Accept { grant: Some(grant), .. }) =
        relay.handle_renewal(request, RENEWAL)
    else {
        panic!("the renewal grants no lease");
    };
    relay.clock.extend_lease(grant);
    assert_eq!(relay.clock.get_remaining_lease(&relay.host), Duration::from_millis(600));
}

#[test]
fn history_does_not_grow_before_the_first_lease() {
    let mut relay = TestRelay::start();
    assert!(!relay.history.advance_index(&mut relay.state, &relay.clock, &relay.host));
    let later = Receipt { durable_index: 2, ..RECEIPT };
    let renewal = Renewal { receipt: Some(sign_record(later)), ..RENEWAL };
    assert_eq!(relay.renew_as_leader(renewal), Ok(RenewalAction::ConfirmRollback(later)));
}

#[test]
fn restored_store_never_grows_to_contain_the_receipt_of_a_lost_commit() {
    for raft_term in [None, Some(0)] {
        let TestRelay { mut state, clock, host, .. } = TestRelay::start();
        clock.extend_lease(LeaseGrant { end_uptime_ms: 1000, boot_id: RECEIPT.boot_id });
        let start_term = |state: &mut MemoryState, random_value| {
            History::start_boot(state, RECEIPT.relay, raft_term, random_value).unwrap()
        };
        let mut history = start_term(&mut state, 1 << 16);
        history.advance_index(&mut state, &clock, &host);
        let (mut backup, kept_receipt) = (state.clone(), history.get_receipt());
        history.advance_index(&mut state, &clock, &host);
        let lost_receipt = history.get_receipt();

        let mut history = start_term(&mut backup, 2 << 16);
        history.advance_index(&mut backup, &clock, &host);
        assert!(history.get_receipt().durable_index > lost_receipt.durable_index);
        assert_eq!(contains_receipt(&mut backup, &kept_receipt), Ok(true));
        assert_eq!(contains_receipt(&mut backup, &lost_receipt), Ok(false));
        let boot_ids = LeaseHolder::new(0).list_forked_boots(&mut backup, lost_receipt);
        assert_eq!(boot_ids, Ok(vec![2 << 16]));
    }
}

#[test]
fn follower_uses_no_renewal_with_a_claim_or_an_unknown_receipt() {
    let mut relay = TestRelay::start();
    let request = relay.holder.create_follower_request(RECEIPT.boot_id, &relay.host);
    let claims = vec![sign_record(Route::new(AccountId([2; 32]), RECEIPT.relay))];
    let receipt = Some(sign_record(Receipt { durable_index: 2, ..RECEIPT }));
    for renewal in [Renewal { claims, ..RENEWAL }, Renewal { receipt, ..RENEWAL }] {
        assert_eq!(relay.handle_renewal(request, renewal), Ok(RenewalAction::Wait));
    }
    assert!(matches!(relay.handle_renewal(request, RENEWAL), Ok(RenewalAction::Accept { .. })));
}

#[test]
fn running_copy_stops_the_node_after_the_conflict_timeout() {
    let mut relay = TestRelay::start();
    let renewal = Renewal { has_running_copy: true, lease_ms: None, ..RENEWAL };
    assert_eq!(relay.renew_as_leader(renewal.clone()), Ok(RenewalAction::Wait));
    relay.host.uptime_ms += 5001;
    assert_eq!(relay.renew_as_leader(renewal), Err(LeaseError::RunningCopy));
}

#[test]
fn step_of_the_directory_clock_does_not_change_the_estimated_time() {
    let mut relay = TestRelay::start();
    let stepped = NOW + Duration::from_hours(24);
    for (time, expected) in [(stepped, None), (NOW, Some(NOW)), (stepped, Some(NOW))] {
        relay.renew_as_leader(Renewal { time, ..RENEWAL }).unwrap();
        assert_eq!(relay.clock.estimate_time(&relay.host), expected);
    }
}

#[test]
fn clock_is_unsynchronized_beyond_five_minutes_in_either_direction() {
    let mut relay = TestRelay::start();
    let (near, far) = (Duration::from_mins(4), Duration::from_mins(6));
    for (time, expected) in
        [(NOW + far, false), (NOW + near, true), (NOW - far, false), (NOW - near, true)]
    {
        relay.renew_as_leader(Renewal { time, ..RENEWAL }).unwrap();
        assert_eq!(relay.clock.is_synchronized(&relay.host), expected, "directory time {time:?}");
    }
}

#[test]
fn lease_is_resumed_only_before_its_end_and_with_its_boot_and_delivery_window() {
    let resume_lease = |change: fn(&mut TestRelay)| {
        let mut previous = TestRelay::start();
        previous.holder.handle_withdrawn_boots(vec![9]);
        previous.clock.extend_lease(LeaseGrant { end_uptime_ms: 1000, boot_id: RECEIPT.boot_id });
        let mut relay = TestRelay::start();
        change(&mut relay);
        let TestRelay { mut state, mut holder, clock, host, .. } = relay;
        holder.resume_lease(previous.holder.save_lease(&previous.clock), &mut state, &clock, &host);
        (clock.get_remaining_lease(&host), holder.withdrawn_boot_ids)
    };
    let expected = (Duration::from_millis(600), vec![9]);
    assert_eq!(resume_lease(|relay| relay.host.uptime_ms = 400), expected);
    let changes: [fn(&mut TestRelay); 4] = [
        |relay| relay.host.uptime_ms = 1000,
        |relay| relay.holder = LeaseHolder::new(1),
        |relay| _ = History::start_boot(&mut relay.state, RECEIPT.relay, None, 6),
        |relay| _ = record_evidence(&mut relay.state, Receipt { boot_id: 6, ..RECEIPT }),
    ];
    for change in changes {
        assert_eq!(resume_lease(change), (Duration::ZERO, Vec::new()));
    }
}

struct TestRelay {
    state: MemoryState,
    history: History,
    holder: LeaseHolder,
    clock: LeaseClock,
    host: TestHost,
}

impl TestRelay {
    fn start() -> Self {
        let (mut state, host) = (MemoryState::default(), TestHost { uptime_ms: 1 });
        let history =
            History::start_boot(&mut state, RECEIPT.relay, None, RECEIPT.boot_id).unwrap();
        Self { state, history, holder: LeaseHolder::new(0), clock: LeaseClock::new(&host), host }
    }

    fn create_leader_request(&self) -> RenewalRequest {
        self.holder.create_request(sign_record(self.history.get_receipt()), &self.host)
    }

    fn renew_as_leader(&mut self, renewal: Renewal) -> Result<RenewalAction, LeaseError> {
        self.handle_renewal(self.create_leader_request(), renewal)
    }

    fn handle_renewal(
        &mut self,
        request: RenewalRequest,
        renewal: Renewal,
    ) -> Result<RenewalAction, LeaseError> {
        self.holder.handle_renewal(request, renewal, &mut self.state, &self.clock, &self.host)
    }
}

struct TestHost {
    uptime_ms: u64,
}

impl Host for TestHost {
    fn read_uptime_ms(&self) -> u64 {
        self.uptime_ms
    }

    fn read_wall_clock(&self) -> Timestamp {
        NOW
    }

    fn is_own_receipt(&self, _: &Signed<Receipt>) -> bool {
        true
    }
}

const fn sign_record<T>(record: T) -> Signed<T> {
    Signed { record, signature: Signature([0; 64]) }
}

const NOW: Timestamp = Timestamp(1_800_000_000_000);
const RECEIPT: Receipt = Receipt { relay: RelayId([1; 32]), boot_id: 5, durable_index: 1 };
const RENEWAL: Renewal = Renewal {
    takeovers: vireo_protocol::takeover::TakeoverNotice { own: None, exports: Vec::new() },
    lease_ms: Some(1000),
    claims: Vec::new(),
    receipt: Some(sign_record(RECEIPT)),
    withdrawn_boot_ids: Vec::new(),
    has_running_copy: false,
    descriptor_version: None,
    delivery_window_ms: 0,
    time: NOW,
};
