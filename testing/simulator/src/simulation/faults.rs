//! Faults that last for an interval.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::network::Endpoint;
use super::profile::choose_value;
use super::{Event, Simulation};
use crate::checker::CheckResult;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// A power loss.
    Crash,
    /// The last relay and its disk are gone for good.
    Destroy,
    /// The relay starts on an empty disk, and fetches each page when it first reads it.
    DiskLoss,
    Pause,
    /// Drops packets from the relay to the remote endpoint.
    BlockOutbound,
    /// Drops packets from the remote endpoint to the relay.
    BlockInbound,
    /// Drops packets between the relay and everything but devices.
    Isolate,
    ClockStep,
    FullDisk,
    SlowDisk,
    /// Makes a few adjacent rows unreadable, different ones in each batch.
    ReadErrors,
    /// Makes some reads miss the cache. Their work is repeated in the next batch.
    CacheMisses,
    ClearRouteCache,
    StaleReplica,
    /// Makes the probes of the relay's peer port fail or wait.
    FailedProbes,
    /// The relay closes and drains, until the federation's operator reopens it.
    Drain,
    /// A relay other than the first closes and drains for good.
    Shutdown,
    /// The relay offers its accounts without closing.
    OffersWhileOpen,
    /// The directory gets a new leader.
    DirectoryElection,
    /// The relay receives deliveries under superseded routes. Only its seeds have a change feed.
    FormerHomes,
}

/// Each kind with the probability that a seed enables it.
pub const FAULT_KINDS: [(FaultKind, f64); 20] = [
    (FaultKind::Crash, 0.5),
    (FaultKind::Destroy, 0.05),
    (FaultKind::Pause, 0.4),
    (FaultKind::BlockOutbound, 0.6),
    (FaultKind::BlockInbound, 0.6),
    (FaultKind::Isolate, 0.4),
    (FaultKind::ClockStep, 0.3),
    (FaultKind::FullDisk, 0.15),
    (FaultKind::SlowDisk, 0.3),
    (FaultKind::ReadErrors, 0.3),
    (FaultKind::CacheMisses, 0.3),
    (FaultKind::ClearRouteCache, 0.3),
    (FaultKind::StaleReplica, 0.4),
    (FaultKind::Drain, 0.3),
    (FaultKind::Shutdown, 0.1),
    (FaultKind::OffersWhileOpen, 0.1),
    (FaultKind::FailedProbes, 0.15),
    (FaultKind::DirectoryElection, 0.3),
    (FaultKind::FormerHomes, 0.25),
    (FaultKind::DiskLoss, 0.2),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: FaultKind,
    relay: usize,
    remote: Endpoint,
    clock_offset_ms: i64,
}

impl Fault {
    fn blocks_packets(&self, source: Endpoint, target: Endpoint) -> bool {
        let relay = Endpoint::Relay(self.relay);
        match self.kind {
            FaultKind::BlockOutbound => (source, target) == (relay, self.remote),
            FaultKind::BlockInbound => (source, target) == (self.remote, relay),
            FaultKind::Isolate => {
                [source, target].contains(&relay) && ![source, target].contains(&Endpoint::Device)
            }
            FaultKind::Crash | FaultKind::Destroy => target == relay,
            _ => false,
        }
    }
}

impl Simulation {
    pub(super) fn start_fault(&mut self) -> CheckResult {
        let Some(&kind) =
            self.profile.fault_kinds.choose(&mut self.random).filter(|_| self.are_faults_enabled())
        else {
            return Ok(());
        };
        let interval = self.draw_delay(0..=self.profile.max_fault_interval_ms);
        self.schedule_event(interval, Event::StartFault);
        let remote_relay = Endpoint::Relay(self.draw_relay());
        let max_offset_ms = choose_value(&mut self.random, [2000, 30_000, 290_000, 1_000_000_000]);
        let fault = Fault {
            kind,
            relay: if kind == FaultKind::Destroy {
                self.relays.len() - 1
            } else if kind == FaultKind::Shutdown {
                self.draw_relay().max(1)
            } else {
                self.draw_relay()
            },
            remote: choose_value(
                &mut self.random,
                [remote_relay, remote_relay, Endpoint::Directory],
            ),
            clock_offset_ms: self.random.random_range(-max_offset_ms..=max_offset_ms),
        };
        self.print_trace(&fault);
        self.active_faults.push(fault);
        match kind {
            FaultKind::Crash | FaultKind::Destroy => self.crash_relay(fault.relay),
            FaultKind::DiskLoss => self.erase_disk(fault.relay)?,
            FaultKind::Drain | FaultKind::Shutdown | FaultKind::OffersWhileOpen => {
                self.run_drain_step(fault.relay)?
            }
            FaultKind::DirectoryElection => self.directory.elect_leader(self.time),
            FaultKind::ClearRouteCache => self.relays[fault.relay].node.shared.clear_route_cache(),
            FaultKind::FormerHomes => self.send_superseded_requests(fault.relay)?,
            _ => {}
        }
        if ![FaultKind::Destroy, FaultKind::Shutdown].contains(&kind) {
            let max_duration_ms = choose_value(&mut self.random, [500, 5000, 40_000]);
            let duration =
                self.draw_delay(0..=max_duration_ms).min(self.profile.fault_duration - self.time);
            self.schedule_event(duration, Event::EndFault(fault));
        }
        self.wake_relays()
    }

    pub(super) fn end_fault(&mut self, fault: Fault) -> CheckResult {
        self.active_faults.retain(|active| *active != fault);
        self.wake_relays()
    }

    pub(super) fn has_fault(&self, kind: FaultKind, relay: usize) -> bool {
        self.find_fault(kind, relay).is_some()
    }

    pub(super) fn is_running(&self, relay: usize) -> bool {
        [FaultKind::Crash, FaultKind::Destroy, FaultKind::Pause]
            .iter()
            .all(|kind| !self.has_fault(*kind, relay))
    }

    pub(super) fn is_blocked(&self, source: Endpoint, target: Endpoint) -> bool {
        self.active_faults.iter().any(|fault| fault.blocks_packets(source, target))
    }

    pub(super) fn get_clock_offset_ms(&self, relay: usize) -> i64 {
        self.find_fault(FaultKind::ClockStep, relay).map_or(0, |fault| fault.clock_offset_ms)
    }

    fn find_fault(&self, kind: FaultKind, relay: usize) -> Option<&Fault> {
        self.active_faults.iter().find(|fault| (fault.kind, fault.relay) == (kind, relay))
    }

    /// Lets each running relay notice that the active faults have changed.
    fn wake_relays(&mut self) -> CheckResult {
        (0..self.relays.len()).try_for_each(|index| {
            self.schedule_link_poll(index, self.time);
            self.run_relay(index, &[])
        })
    }
}
