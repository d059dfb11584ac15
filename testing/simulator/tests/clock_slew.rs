//! A claim commits only after the home's lease, while a time daemon slews every machine's clock.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::{Caller, Config, ConnectionId, Host, Leader};
use vireo_protocol::{
    AccountId, CommittedRoute, FederationId, RegisterOperation, RelayId, Route, SecretKey,
    Signature, Signed, Timestamp, Verified,
};
use vireo_state::MemoryState;

#[test]
fn claim_commits_after_the_lease_at_every_slew_rate() {
    for seed in 0..SEED_COUNT {
        assert!(!has_two_homes(seed, 1.0), "seed {seed}");
    }
}

/// The home counts a longer lease than it was granted, so that 1% of margin remains.
#[test]
fn margin_of_one_percent_gives_two_homes() {
    assert!((0..SEED_COUNT).any(|seed| has_two_homes(seed, 1.25 / 1.01)));
}

/// Returns whether the claim commits while the home's clock is within its lease times `factor`.
fn has_two_homes(seed: u64, factor: f64) -> bool {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let [home, claimant] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).to_id());
    let route = Route::new(AccountId([3; 32]), home);
    let mut directory = Directory::elect_leader(MemoryState::default(), random);
    directory.apply_operation(home, RegisterOperation::Create(sign_route(route)));
    let (mut home_rate, mut home_time, mut lease_end) = (draw_rate(random), 0.0, 0.0);
    let (last_renewal_step, claim_delay) =
        (random.random_range(0..200), random.random_range(0..50));
    for step in 0..1000 {
        match random.random_range(0..200) {
            0 => directory = Directory::elect_leader(directory.state, random),
            1 => home_rate = draw_rate(random),
            2 => directory.rate = draw_rate(random),
            _ => {}
        }
        if step <= last_renewal_step {
            let Directory { leader, state, clock, .. } = &mut directory;
            let caller = Caller { relay: home, connection: ConnectionId(0) };
            let renewal = leader.begin_transaction(state, clock).renew_lease(caller, None).unwrap();
            lease_end = home_time + factor * renewal.lease_ms.unwrap() as f64 / 1000.0;
        }
        let claim = RegisterOperation::Claim(sign_route(route.recover_at(claimant)));
        if step > last_renewal_step + claim_delay
            && directory.apply_operation(claimant, claim).home == claimant
        {
            return home_time < lease_end;
        }
        home_time += home_rate;
        directory.clock.0 += Duration::from_secs_f64(directory.rate);
    }
    panic!("the claim of seed {seed} does not commit")
}

/// Returns the seconds that a clock counts in one second: Linux's limits, chrony's, or no slew.
fn draw_rate(random: &mut impl Rng) -> f64 {
    [0.8995, 11.0 / 12.0, 1.0, 13.0 / 12.0, 1.1005][random.random_range(0..5)]
}

fn sign_route(record: Route) -> Signed<Route> {
    Signed { record, signature: Signature([0; 64]) }
}

struct Directory {
    leader: Leader,
    state: MemoryState,
    clock: TermClock,
    rate: f64,
}

impl Directory {
    fn elect_leader(mut state: MemoryState, random: &mut impl Rng) -> Self {
        let leader = Leader::new(CONFIG, random.random(), &mut state).unwrap();
        Self { leader, state, clock: TermClock(Duration::ZERO), rate: draw_rate(random) }
    }

    fn apply_operation(&mut self, caller: RelayId, operation: RegisterOperation) -> Route {
        let mut transaction = self.leader.begin_transaction(&mut self.state, &self.clock);
        let results =
            transaction.apply_operations(caller, vec![Ok(Verified::assume(operation).into())]);
        results.unwrap().remove(0).unwrap().unwrap().route.route
    }
}

struct TermClock(Duration);

impl Host for TermClock {
    fn read_term_clock(&self) -> Duration {
        self.0
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp(0)
    }

    fn is_connection_open(&self, _: ConnectionId) -> bool {
        true
    }

    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute {
        CommittedRoute::sign(route, &SecretKey::from_seed([4; 32]))
    }
}

const CONFIG: Config = Config {
    federation: FederationId([5; 32]),
    delivery_window: Duration::from_hours(24),
    lease_duration: Duration::from_secs(100),
    open_admission: true,
};
const SEED_COUNT: u64 = 500;
