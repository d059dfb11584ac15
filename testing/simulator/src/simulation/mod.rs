//! One seeded run: an event loop over relays, devices, the directory and the network.

mod devices;
mod directory;
mod drain;
mod faults;
mod former_homes;
mod links;
mod liveness;
mod network;
mod operators;
mod profile;
mod relay;
mod renewal;

use std::any::Any;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::Mutant;
use vireo_protocol::CommittedRoute;

use self::devices::Clients;
use self::directory::Directory;
use self::faults::Fault;
use self::links::{SocketEvent, Sockets};
use self::network::{Network, Packet};
use self::operators::Operators;
use self::profile::Profile;
use self::relay::Relay;
use crate::checker::{CheckResult, Checkers};
use crate::directory::Registers;
use crate::node::RuleCounts;
use crate::{Property, Violation};

/// Settings of a run that its seed does not determine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A deliberate defect.
    pub mutant: Option<Mutant>,
    /// Prints every event and effect.
    pub is_traced: bool,
}

/// The result of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first violation, which ended the run.
    pub violation: Option<Violation>,
    /// How often each rule fired, in the order of `Rule::ALL`.
    pub rule_counts: RuleCounts,
    /// The number of events.
    pub event_count: u64,
    /// A hash of the relays' final state, equal for equal seeds.
    pub state_hash: u64,
}

/// Runs the simulation that `seed` determines.
pub fn run_seed(seed: u64, options: Options) -> Outcome {
    let mut simulation = Simulation::new(seed, options);
    let violation = simulation.find_violation();
    let mut hasher = DefaultHasher::new();
    simulation.relays.iter().for_each(|relay| relay.node.hash(&mut hasher));
    let rule_counts = std::array::from_fn(|index| {
        simulation.relays.iter().map(|relay| relay.batch.rule_counts[index]).sum()
    });
    Outcome {
        violation,
        rule_counts,
        event_count: simulation.event_count,
        state_hash: hasher.finish(),
    }
}

struct Simulation {
    options: Options,
    profile: Profile,
    random: Xoshiro256PlusPlus,
    time: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    relays: Vec<Relay>,
    /// The values that the directory has committed, for the checkers.
    registers: Registers,
    /// Every route that has been committed, from which stale replicas answer.
    route_history: Vec<CommittedRoute>,
    directory: Directory,
    network: Network,
    sockets: Sockets,
    clients: Clients,
    operators: Option<Operators>,
    active_faults: Vec<Fault>,
    checkers: Checkers,
}

#[derive(Debug)]
enum Event {
    Receive(Box<Packet>),
    Poll(usize),
    Sync(usize),
    Socket(SocketEvent),
    RenewLease(usize),
    StartAction,
    RetryRequests,
    RunDrainStep(usize),
    RunOperatorStep,
    StartFault,
    EndFault(Fault),
    CheckLiveness,
}

impl Simulation {
    fn new(seed: u64, options: Options) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut profile = Profile::generate(&mut random);
        Self {
            operators: Operators::generate(seed, &mut profile),
            relays: (0..profile.relay_count)
                .map(|index| Relay::new(&profile, index, options.mutant))
                .collect(),
            directory: Directory::new(&profile),
            clients: Clients::new(&profile),
            options,
            profile,
            random,
            time: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            registers: Registers::default(),
            route_history: Vec::new(),
            network: Network::default(),
            sockets: Sockets::default(),
            active_faults: Vec::new(),
            checkers: Checkers::default(),
        }
    }

    /// Runs to the end or to the first violation. A panic is one, so that its seed is reported.
    fn find_violation(&mut self) -> Option<Violation> {
        let describe_panic = |payload: Box<dyn Any + Send>| {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let detail = text.or(payload.downcast_ref().copied()).unwrap_or_default().to_owned();
            Err(Violation { property: Property::NoPanic, detail })
        };
        catch_unwind(AssertUnwindSafe(|| self.run_events())).unwrap_or_else(describe_panic).err()
    }

    fn run_events(&mut self) -> CheckResult {
        self.print_trace(&self.profile);
        for index in 0..self.relays.len() {
            self.schedule_event(Duration::ZERO, Event::RenewLease(index));
        }
        self.schedule_event(Duration::ZERO, Event::RetryRequests);
        self.schedule_event(Duration::ZERO, Event::StartAction);
        self.schedule_event(Duration::ZERO, Event::StartFault);
        self.schedule_event(Duration::ZERO, Event::RunOperatorStep);
        self.schedule_event(self.profile.load_duration, Event::CheckLiveness);
        while let Some(((time, _), event)) = self.events.pop_first() {
            self.time = time;
            self.print_trace(&event);
            match event {
                Event::Receive(packet) => self.receive_packet(*packet)?,
                Event::Poll(index) => self.poll_relay(index)?,
                Event::Sync(index) => self.sync_disk(index)?,
                Event::Socket(event) => self.handle_socket_event(event)?,
                Event::RenewLease(index) => self.handle_renewal_timer(index)?,
                Event::StartAction => self.start_action(),
                Event::RetryRequests => self.retry_requests(),
                Event::RunDrainStep(index) => self.run_drain_step(index)?,
                Event::RunOperatorStep => self.run_operator_step()?,
                Event::StartFault => self.start_fault()?,
                Event::EndFault(fault) => self.end_fault(fault)?,
                Event::CheckLiveness if self.check_liveness()? => break,
                Event::CheckLiveness => {}
            }
            self.check_homes()?;
        }
        Ok(())
    }

    fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((self.time + delay, self.event_count), event);
    }

    fn are_faults_enabled(&self) -> bool {
        self.time < self.profile.fault_duration
    }

    /// Returns true with `probability` while faults are enabled.
    fn draw_fault(&mut self, probability: f64) -> bool {
        self.are_faults_enabled() && self.random.random_bool(probability)
    }

    fn draw_delay(&mut self, milliseconds: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(milliseconds))
    }

    fn draw_relay(&mut self) -> usize {
        self.random.random_range(0..self.relays.len())
    }

    fn print_trace(&self, value: &impl std::fmt::Debug) {
        if self.options.is_traced {
            println!("{:9.3} {value:?}", self.time.as_secs_f64());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_is_reported_as_a_violation() {
        let mut simulation = Simulation::new(0, Options::default());
        simulation.profile.actions.clear();
        let detail = "`Send` is always enabled".to_owned();
        assert_eq!(
            simulation.find_violation(),
            Some(Violation { property: Property::NoPanic, detail })
        );
    }
}
