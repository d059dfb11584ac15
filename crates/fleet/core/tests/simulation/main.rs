//! Runs the controller's decisions, for each of many seeds, against machines that fail, an operator
//! who changes the fleet, commands that are delayed, repeated and lost, and two controllers that crash.
//!
//! No command may cost a cell its quorum, unless a machine has failed since the command was decided.
//! Afterwards the fleet must settle, balanced and upgraded.

mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::prelude::*;
use vireo_fleet_core::*;
use vireo_protocol::RelayId;
use world::{Host, World, create_machine, format_address, parse_host};

const SECOND: Duration = Duration::from_secs(1);
const REPLACEMENT_DELAY: Duration = Duration::from_secs(30);
const FAULT_TICK_COUNT: u32 = 400;
const MAX_SETTLING_TICK_COUNT: u32 = 600;

/// Disables one of the agent's checks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    GrantEveryLease,
    AcceptOldTicket,
    IgnoreCurrentState,
}

#[derive(Default)]
struct Controller {
    name: String,
    /// When it last reached each host, or started.
    contact_times: BTreeMap<usize, Duration>,
}

#[derive(Clone)]
struct Command {
    host: usize,
    cell: usize,
    action: Action,
    ticket: Ticket,
    failure_count: u32,
}

struct Simulation {
    world: World,
    plan: Plan,
    controllers: [Controller; 2],
    commands: Vec<Command>,
    random: StdRng,
    now: Duration,
    /// The number of machine failures so far.
    failure_count: u32,
    domain_count: usize,
    mutant: Option<Mutant>,
}

impl Simulation {
    fn new(seed: u64, mutant: Option<Mutant>) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (machine_count, cell_count) = (random.random_range(3..=6), random.random_range(1..=9));
        let (world, plan, controllers, commands, now, failure_count) = Default::default();
        let domain_count = *[0, 0, 3].choose(&mut random).unwrap();
        let mut simulation = Self {
            world,
            plan,
            controllers,
            commands,
            random,
            now,
            failure_count,
            domain_count,
            mutant,
        };
        (0..2).for_each(|index| simulation.restart_controller(index));
        (0..cell_count).for_each(|_| simulation.add_cell());
        // Host 0 is never in the plan.
        simulation.world.hosts.push(Host::default());
        if seed.is_multiple_of(3) {
            simulation.world.create_relay(0, 0);
            simulation.plan.cells[0].founders.push(format_address(0, 0));
        }
        (0..machine_count).for_each(|_| simulation.add_machine());
        simulation
    }

    fn add_cell(&mut self) {
        self.plan.cells.push(Cell::new(RelayId([0; 32])));
    }

    fn add_machine(&mut self) {
        let host = self.world.hosts.len();
        self.world.hosts.push(Host::default());
        let domain = host.checked_rem(self.domain_count).map(|domain| domain.to_string());
        self.plan.add_machine(create_machine(host, domain)).unwrap();
    }

    fn restart_controller(&mut self, index: usize) {
        self.controllers[index] =
            Controller { name: self.random.next_u64().to_string(), ..Controller::default() };
    }

    fn list_hosts(&self) -> Vec<usize> {
        self.plan.machines.iter().map(|machine| parse_host(&machine.host)).collect()
    }

    fn observe_host(&self, host: usize) -> MachineState {
        let Host { nodes, has_deleted_stalled_node, .. } = &self.world.hosts[host];
        let nodes = nodes.keys().filter_map(|&cell| self.world.report_node(host, cell)).collect();
        MachineState::Reachable { nodes, accepts_nodes: !has_deleted_stalled_node }
    }

    /// `loss_probability` is that of each report.
    fn run_round(&mut self, index: usize, loss_probability: f64) {
        let (hosts, mut observation, mut tickets) = (self.list_hosts(), Vec::new(), Vec::new());
        for &host in &hosts {
            let Controller { name, contact_times } = &mut self.controllers[index];
            let contact_time = contact_times.entry(host).or_insert(self.now);
            if self.world.hosts[host].is_down || self.random.random_bool(loss_probability) {
                observation.push(MachineState::Unreachable(self.now - *contact_time));
                tickets.push(None);
                continue;
            }
            *contact_time = self.now;
            if self.mutant == Some(Mutant::GrantEveryLease) {
                let mut lease = ControllerLease::default();
                tickets.push(lease.issue_ticket(name, self.now).ok());
            } else {
                let Ok(ticket) = self.world.hosts[host].lease.issue_ticket(name, self.now) else {
                    return;
                };
                tickets.push(Some(ticket));
            }
            observation.push(self.observe_host(host));
        }
        let layout = Layout::new(&self.plan, &observation, REPLACEMENT_DELAY);
        let plan = layout.update_plan();
        if plan != self.plan {
            return self.plan = plan;
        }
        for Step { machine_index, cell_index: cell, action } in layout.decide_steps() {
            let ticket = tickets[machine_index].clone().expect("a step is for a reachable machine");
            self.commands.push(Command {
                host: hosts[machine_index],
                cell,
                action,
                ticket,
                failure_count: self.failure_count,
            });
        }
    }

    fn execute_command(&mut self, command: Command) {
        let Command { host, cell, action, ticket, failure_count } = command;
        let is_authorized = self.world.hosts[host].lease.check_ticket(&ticket, self.now).is_ok()
            || matches!(self.mutant, Some(Mutant::GrantEveryLease | Mutant::AcceptOldTicket));
        let node = self.world.report_node(host, cell);
        let is_due = action.applies_to(node.as_ref())
            || (self.mutant == Some(Mutant::IgnoreCurrentState) && node.is_some());
        if self.world.hosts[host].is_down || !is_authorized || !is_due {
            return;
        }
        let had_quorum = self.world.get_margin(cell) >= 0;
        self.world.apply_action(host, cell, action.clone());
        assert!(
            self.world.get_margin(cell) >= 0 || !had_quorum || failure_count < self.failure_count,
            "{action:?} on host {host} has cost cell {cell} its quorum"
        );
    }

    fn advance_time(&mut self) {
        self.now += SECOND;
        self.world.advance_nodes(&mut self.random);
        // The refusal of nodes expires, which on a machine without space takes longer than any run.
        for host in &mut self.world.hosts {
            host.has_deleted_stalled_node &= host.lacks_space;
        }
    }

    fn run_faulty_tick(&mut self) {
        self.advance_time();
        for index in 0..2 {
            // Each controller pauses for long enough to lose its leases.
            let is_paused = (self.now.as_secs() / 40 + index as u64).is_multiple_of(3);
            if !is_paused && self.random.random_bool(0.8) {
                self.run_round(index, 0.02);
            }
            if self.random.random_bool(0.005) {
                self.restart_controller(index);
            }
            for command in std::mem::take(&mut self.commands) {
                if self.random.random_bool(0.6) {
                    self.execute_command(command.clone());
                }
                self.commands.extend(self.random.random_bool(0.6).then_some(command));
            }
        }
        self.inject_event();
    }

    fn inject_event(&mut self) {
        let machine_index = self.random.random_range(..self.plan.machines.len());
        let host = self.list_hosts()[machine_index];
        let is_redundant = (0..self.plan.cells.len()).all(|cell| self.world.get_margin(cell) > 0);
        match self.random.random_range(0..150) {
            0 if self.plan.machines.len() < 9 => self.add_machine(),
            1 => drop(self.plan.remove_machine(machine_index)),
            2 if self.plan.cells.len() < 12 => self.add_cell(),
            3 | 4 => self.fail_machine(host),
            5 if is_redundant => {
                self.fail_machine(host);
                self.world.hosts[host].nodes.clear();
                self.world.set_down(host, false);
            }
            6..=20 if self.world.hosts[host].is_down => self.world.set_down(host, false),
            21..=50 => self.world.hosts[host].binary_version += 1,
            _ => {}
        }
    }

    fn fail_machine(&mut self, host: usize) {
        self.world.set_down(host, true);
        self.failure_count += 1;
    }

    fn observe_world(&self) -> Observation {
        let observe_host = |host: usize| match self.world.hosts[host].is_down {
            true => MachineState::Unreachable(REPLACEMENT_DELAY),
            false => self.observe_host(host),
        };
        self.list_hosts().into_iter().map(observe_host).collect()
    }

    /// Runs one controller without faults. Returns whether the fleet has settled.
    fn run_until_settled(&mut self) -> bool {
        (0..MAX_SETTLING_TICK_COUNT).any(|_| {
            self.advance_time();
            self.run_round(0, 0.0);
            std::mem::take(&mut self.commands)
                .into_iter()
                .for_each(|command| self.execute_command(command));
            Layout::new(&self.plan, &self.observe_world(), REPLACEMENT_DELAY).is_settled()
        })
    }

    fn check_settled_fleet(&self) {
        let hosts = Vec::from_iter(
            self.list_hosts().into_iter().filter(|&host| !self.world.hosts[host].is_down),
        );
        assert!(self.plan.machines.iter().all(|machine| !machine.is_removed));
        let (mut node_counts, mut leader_counts) = (Vec::new(), Vec::new());
        for &host in &hosts {
            let Host { nodes, binary_version, .. } = &self.world.hosts[host];
            for (cell, node) in nodes {
                assert!(
                    self.world.groups[cell].voters.contains(&host)
                        && node.binary_version == *binary_version
                );
            }
            node_counts.push(nodes.len());
            leader_counts
                .push(self.world.groups.values().filter(|group| group.leader == host).count());
        }
        assert_eq!(node_counts.iter().sum::<usize>(), VOTER_COUNT * self.plan.cells.len());
        let count_domains = |hosts: &mut dyn Iterator<Item = &usize>| {
            std::collections::BTreeSet::from_iter(
                hosts.map(|host| host.checked_rem(self.domain_count)),
            )
            .len()
        };
        for group in self.world.groups.values() {
            assert_eq!(count_domains(&mut group.voters.iter()), count_domains(&mut hosts.iter()));
        }
        let compute_spread =
            |counts: &[usize]| counts.iter().max().unwrap() - counts.iter().min().unwrap();
        if self.domain_count == 0 {
            assert!(compute_spread(&node_counts) <= 1, "nodes: {node_counts:?}");
            assert!(compute_spread(&leader_counts) <= 1, "leaders: {leader_counts:?}");
        }
    }
}

fn run_seed(seed: u64, mutant: Option<Mutant>) {
    let mut simulation = Simulation::new(seed, mutant);
    (0..FAULT_TICK_COUNT).for_each(|_| simulation.run_faulty_tick());
    for host in 0..simulation.world.hosts.len() {
        if simulation.world.hosts[host].is_down {
            simulation.world.set_down(host, false);
        }
    }
    assert!(simulation.run_until_settled(), "not settled: {:#?}", simulation.world);
    simulation.check_settled_fleet();
    // A machine dies for good.
    simulation.add_machine();
    simulation.fail_machine(simulation.list_hosts()[0]);
    assert!(simulation.run_until_settled(), "not replaced: {:#?}", simulation.world);
    simulation.check_settled_fleet();
}

/// Returns the first of the seeds that violates a check. `VIREO_SEED_COUNT` sets their number.
fn find_failing_seed(mutant: Option<Mutant>) -> Option<u64> {
    let seed_count = std::env::var("VIREO_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    (0..seed_count).find(|&seed| std::panic::catch_unwind(|| run_seed(seed, mutant)).is_err())
}

#[test]
fn no_command_costs_a_quorum_and_the_fleet_settles() {
    assert_eq!(find_failing_seed(None), None);
}

#[test]
fn each_check_of_the_agent_is_needed() {
    for mutant in [Mutant::GrantEveryLease, Mutant::AcceptOldTicket, Mutant::IgnoreCurrentState] {
        assert!(find_failing_seed(Some(mutant)).is_some(), "{mutant:?} was not caught");
    }
}

#[test]
fn binary_that_does_not_start_stops_the_upgrade_at_the_first_machine() {
    let mut simulation = Simulation::new(1, None);
    assert!(simulation.run_until_settled());
    simulation.world.broken_version = Some(1);
    simulation.world.hosts.iter_mut().for_each(|host| host.binary_version = 1);
    assert!(!simulation.run_until_settled());
    let is_upgraded = |host: &&Host| host.nodes.values().any(|node| node.binary_version == 1);
    assert_eq!(simulation.world.hosts.iter().filter(is_upgraded).count(), 1);
    simulation.world.hosts.iter_mut().for_each(|host| host.binary_version = 2);
    assert!(simulation.run_until_settled());
    simulation.check_settled_fleet();
}

#[test]
fn machine_without_space_blocks_neither_a_repair_nor_an_upgrade() {
    for seed in 0..30 {
        let mut simulation = Simulation::new(seed, None);
        assert!(simulation.run_until_settled());
        (0..2).for_each(|_| simulation.add_machine());
        let hosts = simulation.list_hosts();
        let full_host = hosts[hosts.len() - 2];
        simulation.world.hosts[full_host].lacks_space = true;
        if seed % 2 == 0 {
            simulation.fail_machine(hosts[0]);
        } else {
            // A reinstalled machine gets the addresses of voters.
            simulation.world.hosts[hosts[0]] = Host { lacks_space: true, ..Host::default() };
        }
        simulation.world.hosts.iter_mut().for_each(|host| host.binary_version += 1);
        assert!(simulation.run_until_settled(), "seed {seed}: {:#?}", simulation.world);
        for host in simulation.world.hosts.iter().skip(1).filter(|host| !host.is_down) {
            assert!(host.nodes.values().all(|node| node.binary_version == 1 && !host.lacks_space));
        }
    }
}

#[test]
fn each_machine_of_a_large_fleet_shares_few_cells_with_another() {
    let mut simulation = Simulation::new(1, None);
    simulation.domain_count = 0;
    simulation.plan.machines.iter_mut().for_each(|machine| machine.domain = None);
    (simulation.plan.machines.len()..24).for_each(|_| simulation.add_machine());
    (simulation.plan.cells.len()..72).for_each(|_| simulation.add_cell());
    assert!(simulation.run_until_settled());
    simulation.check_settled_fleet();
    let hosts = &simulation.world.hosts;
    for (index, host) in hosts.iter().enumerate() {
        for other in &hosts[..index] {
            let shared_count =
                host.nodes.keys().filter(|cell| other.nodes.contains_key(cell)).count();
            assert!(shared_count <= 2, "host {index} shares {shared_count} cells with another");
        }
    }
}

#[test]
fn only_one_side_of_a_partition_changes_the_fleet() {
    let mut acting_count = 0;
    for seed in 0..30 {
        let mut simulation = Simulation::new(seed, None);
        (0..3).for_each(|_| simulation.add_machine());
        assert!(simulation.run_until_settled());
        let observation = simulation.observe_world();
        let sides = Vec::from_iter(observation.iter().map(|_| simulation.random.random_bool(0.5)));
        let has_steps = |side: bool| {
            let observe =
                |(state, machine_side): (&MachineState, &bool)| match *machine_side == side {
                    true => state.clone(),
                    false => MachineState::Unreachable(REPLACEMENT_DELAY),
                };
            let observation = Vec::from_iter(observation.iter().zip(&sides).map(observe));
            !Layout::new(&simulation.plan, &observation, REPLACEMENT_DELAY)
                .decide_steps()
                .is_empty()
        };
        let results = [false, true].map(has_steps);
        assert_ne!(results, [true; 2], "seed {seed}");
        acting_count += usize::from(results.contains(&true));
    }
    assert!(acting_count > 0);
}

#[test]
fn nodes_of_a_stopped_cell_are_kept_until_it_is_retired() {
    let mut simulation = Simulation::new(1, None);
    simulation.add_cell();
    assert!(simulation.run_until_settled());
    let cell = simulation.plan.cells.len() - 1;
    // Without its group, none of the cell's nodes reports a leader.
    simulation.world.groups.get_mut(&cell).unwrap().voters.clear();
    for (phase, expected_count) in [(CellPhase::Stopped, VOTER_COUNT), (CellPhase::Retired, 0)] {
        simulation.plan.cells[cell].phase = phase;
        simulation.world.hosts.iter_mut().for_each(|host| host.binary_version += 1);
        assert!(simulation.run_until_settled());
        let hosts = simulation.world.hosts.iter().filter(|host| host.nodes.contains_key(&cell));
        assert_eq!(hosts.count(), expected_count);
    }
}
