//! The simulated runtime of a relay: it releases a batch's effects when its disk has synced.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use rand::Rng;
use vireo_core::{Config, Input, Mutant, Reachability, RuntimeStatus};
use vireo_lease::Host;
use vireo_protocol::Route;

use super::faults::FaultKind;
use super::links::create_links;
use super::profile::Profile;
use super::renewal::{LeaseHost, ProcessLease};
use super::{Event, Simulation};
use crate::checker::{CheckResult, check_single_home};
use crate::damage::{CacheMisses, KeyRange, is_damage_report};
use crate::fixtures::{create_account_id, create_relay_id};
use crate::node::{Batch, Node};

pub struct Relay {
    pub node: Node,
    /// The effects that wait for the disk.
    pub batch: Batch,
    pub lease: ProcessLease,
    /// By account index, the route that the relay serves in its newest state.
    served_routes: Vec<Option<Route>>,
    /// The routes that have become active since the last sync, which audits them.
    activated_routes: Vec<Route>,
    poll_at: Duration,
    is_syncing: bool,
    pub link_poll_at: Duration,
}

impl Relay {
    pub fn new(profile: &Profile, index: usize, mutant: Option<Mutant>) -> Self {
        let mut node = Node::new(
            Config { relay: create_relay_id(index), ..profile.config.clone() },
            1,
            mutant,
        );
        node.shared.links = create_links(profile, index, Duration::ZERO);
        Self {
            lease: ProcessLease::start(&mut node, index as u64, &LeaseHost::default()),
            node,
            batch: Batch::default(),
            served_routes: vec![None; profile.account_count],
            activated_routes: Vec::new(),
            poll_at: Duration::MAX,
            is_syncing: false,
            link_poll_at: Duration::MAX,
        }
    }

    fn update_served_routes(&mut self) {
        for (index, served_route) in self.served_routes.iter_mut().enumerate() {
            let route = self.node.get_served_route(create_account_id(index));
            if std::mem::replace(served_route, route) != route {
                self.activated_routes.extend(route);
            }
        }
    }
}

impl Simulation {
    /// Handles `inputs` and polls, unless the relay's process is stopped.
    pub(super) fn run_relay(&mut self, index: usize, inputs: &[Input]) -> CheckResult {
        if !self.is_running(index) {
            return Ok(());
        }
        let runtime = self.get_runtime_status(index);
        self.relays[index].node.shared.reachability =
            match self.has_fault(FaultKind::FailedProbes, index) {
                true if self.random.random() => Reachability::Unknown,
                true => Reachability::Unreachable { cause: "a simulated fault".to_owned() },
                false => Reachability::Reachable,
            };
        let has_read_errors = self.has_fault(FaultKind::ReadErrors, index);
        let has_cache_misses = self.has_fault(FaultKind::CacheMisses, index);
        let is_restoring = self.has_fault(FaultKind::DiskLoss, index);
        let relay = &mut self.relays[index];
        relay.node.runtime = runtime;
        relay.node.cache_misses.is_restoring = is_restoring;
        if has_read_errors {
            self.checkers.timelines.has_read_errors = true;
            relay
                .node
                .unreadable_ranges
                .extend(KeyRange::choose_rows(&relay.node.disk, &mut self.random));
        }
        relay.node.cache_misses.seed = has_cache_misses.then(|| self.random.random());
        relay.node.finish_load(&mut relay.batch);
        relay.node.handle_inputs(inputs, &mut relay.batch);
        let delay = relay.node.poll_partitions(&mut relay.batch).max(MIN_POLL_INTERVAL);
        let delay = if relay.node.cache_misses.needs_load { delay.min(LOAD_DELAY) } else { delay };
        (relay.node.cache_misses.seed, relay.node.cache_misses.is_restoring) = (None, false);
        relay.node.unreadable_ranges.clear();
        if has_read_errors {
            relay.batch.effects.retain(|effect| !is_damage_report(&effect.output));
        }
        self.checkers.submits.observe_clock(&relay.node);
        let has_writes = relay.node.disk.has_unsynced_writes();
        if has_writes || has_read_errors || has_cache_misses {
            relay.update_served_routes();
        }
        let is_sync_due = (has_writes || !relay.batch.effects.is_empty())
            && !std::mem::replace(&mut relay.is_syncing, true);
        if self.time + delay < relay.poll_at {
            relay.poll_at = self.time + delay;
            self.schedule_event(delay, Event::Poll(index));
        }
        if is_sync_due {
            let delay = self
                .draw_delay(0..=if self.has_fault(FaultKind::SlowDisk, index) { 1500 } else { 5 });
            self.schedule_event(delay, Event::Sync(index));
        }
        if self.options.mutant == Some(Mutant::ReplyBeforeSync) {
            self.release_effects(index)
        } else {
            Ok(())
        }
    }

    pub(super) fn poll_relay(&mut self, index: usize) -> CheckResult {
        if self.relays[index].poll_at != self.time {
            return Ok(());
        }
        self.relays[index].poll_at = Duration::MAX;
        self.run_relay(index, &[])
    }

    pub(super) fn sync_disk(&mut self, index: usize) -> CheckResult {
        if self.has_fault(FaultKind::Pause, index) {
            self.schedule_event(Duration::from_millis(200), Event::Sync(index));
            return Ok(());
        }
        if self.profile.fault_kinds.contains(&FaultKind::Crash) && self.draw_fault(0.01) {
            self.crash_relay(index);
            return self.run_relay(index, &[]);
        }
        self.relays[index].is_syncing = false;
        self.relays[index].node.disk.sync();
        if self.options.is_traced {
            // With this line, equal traces of two builds also show that they store equal rows.
            let hasher = BuildHasherDefault::<DefaultHasher>::new();
            self.print_trace(&("row hash", index, hasher.hash_one(&self.relays[index].node.disk)));
        }
        self.handle_lease_sync(index);
        self.release_effects(index)?;
        let Relay { node, activated_routes, served_routes, .. } = &mut self.relays[index];
        let has_lease = node.runtime.has_lease;
        let mut routes = activated_routes
            .drain(..)
            .filter(|route| has_lease && served_routes.contains(&Some(*route)));
        routes.try_for_each(|route| self.checkers.audit_home(node, route, &self.registers))
    }

    /// Cuts the relay's power. It starts again with any number of partitions, and without a lease.
    pub(super) fn crash_relay(&mut self, index: usize) {
        self.reset_links(index);
        let process_id = self.relays[index].lease.connection.0 + self.relays.len() as u64;
        let host = self.create_lease_host(index);
        let relay = &mut self.relays[index];
        relay.node.restart_process(self.random.random_range(1..=2));
        relay.batch.effects.clear();
        relay.is_syncing = false;
        relay.lease = ProcessLease::start(&mut relay.node, process_id, &host);
        relay.update_served_routes();
    }

    /// Restores the relay from a mirror, which may also have the commit that was in flight.
    pub(super) fn erase_disk(&mut self, index: usize) -> CheckResult {
        let Relay { node, batch, .. } = &mut self.relays[index];
        if self.random.random() {
            node.disk.sync();
            // Its outputs reach nobody, but they tell the checkers what is durable.
            for effect in &batch.effects {
                self.checkers.observe_effect(effect, node, &self.registers)?;
            }
        }
        node.cache_misses = CacheMisses::default();
        self.crash_relay(index);
        Ok(())
    }

    /// Checks P4 for every relay that would accept a message now.
    pub(super) fn check_homes(&self) -> CheckResult {
        let relays = (0..self.relays.len()).filter(|index| self.has_lease(*index));
        let mut routes = relays.flat_map(|index| self.relays[index].served_routes.iter().flatten());
        routes.try_for_each(|route| check_single_home(*route, &self.registers))
    }

    fn get_runtime_status(&self, index: usize) -> RuntimeStatus {
        let host = self.create_lease_host(index);
        RuntimeStatus {
            now: host.read_wall_clock(),
            uptime: self.time,
            is_clock_trusted: self.relays[index].lease.clock.is_synchronized(&host),
            expiry_delay: self.relays[index].lease.clock.get_expiry_delay(&host),
            has_lease: self.has_lease(index),
            has_disk_space: !self.has_fault(FaultKind::FullDisk, index),
            free_bytes: u64::MAX,
            is_draining: self.is_draining(index),
            has_waiting_inputs: self.has_fault(FaultKind::SlowDisk, index),
        }
    }
}

/// Lets time pass during continuous work, so that a busy loop ends as a liveness violation.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const LOAD_DELAY: Duration = Duration::from_millis(20);
