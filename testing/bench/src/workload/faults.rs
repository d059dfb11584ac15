//! Expansion of `[[faults]]` entries into occurrences.

use super::{Fault, FaultKind, FaultTarget, Workload};
use crate::random::Generator;
use crate::time::{MILLISECOND, Time, from_seconds};

/// One occurrence of a `[[faults]]` entry.
pub struct ScheduledFault<'a> {
    /// The entry.
    pub entry: &'a Fault,
    /// The sorted affected relays; empty for a fault on the directory.
    pub relays: Vec<usize>,
    /// When the fault is applied.
    pub start: Time,
    /// When the fault is removed.
    pub end: Time,
}

impl ScheduledFault<'_> {
    /// Returns whether the fault affects `relay`. A fault on the directory affects every relay, and
    /// so does one on a mirror, which any relay may be.
    pub fn affects_relay(&self, relay: usize) -> bool {
        !matches!(self.entry.target, FaultTarget::Relay | FaultTarget::RelayLeader)
            || self.relays.binary_search(&relay).is_ok()
    }

    /// Returns whether the active interval is outage time. A fault on the directory, on a mirror or
    /// on one node of a relay is not, because the system is expected to tolerate it.
    pub fn is_outage(&self) -> bool {
        use FaultKind::*;
        self.entry.target == FaultTarget::Relay
            && self.entry.node_index.is_none()
            && matches!(
                self.entry.kind,
                Partition
                    | OutboundPartition
                    | ProcessKill
                    | PowerLoss
                    | ProcessPause
                    | LookupOutage
            )
    }
}

impl FaultKind {
    /// Returns whether the relay no longer exists after the fault.
    pub fn destroys_relay(self) -> bool {
        matches!(self, Self::Decommission | Self::Destruction)
    }

    /// Returns whether the fault deletes synced data, of which another node needs a copy.
    pub fn deletes_data(self) -> bool {
        matches!(self, Self::DiskErase | Self::DiskRollback | Self::Destruction)
    }
}

impl Workload {
    /// Returns every fault occurrence.
    pub fn schedule_faults(&self) -> Vec<ScheduledFault<'_>> {
        let mut faults = Vec::new();
        for (entry_index, entry) in self.faults.iter().enumerate() {
            let mut generator = Generator::for_table(self.seed, "faults", entry_index);
            let candidates =
                entry.relay_range.map(|range| self.resolve_relay_range(range)).unwrap_or_default();
            let relay_count = entry.relay_count.unwrap_or(candidates.len());
            for repetition in 0..entry.repeat_count {
                let start =
                    from_seconds(entry.start_s + repetition as f64 * entry.repeat_interval_s);
                let relays = generator.sample_subset(candidates.clone().collect(), relay_count);
                faults.push(ScheduledFault {
                    entry,
                    relays,
                    start,
                    end: start + from_seconds(entry.duration_s),
                });
            }
        }
        faults
    }

    /// Returns the largest difference between two clocks: those of the relays and the driver's.
    pub fn get_clock_tolerance(&self) -> Time {
        let offsets_ms = self.faults.iter().filter_map(|fault| fault.offset_ms);
        (offsets_ms.clone().fold(0, i64::max) - offsets_ms.fold(0, i64::min)) * MILLISECOND
    }
}
