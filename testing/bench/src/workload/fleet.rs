//! The `[fleet]` table and the faults on it.

use anyhow::{Result, ensure};

use super::validation::{check_cohort, check_value};
use super::{Fault, FaultKind, FaultTarget, Network, Workload};

impl FaultKind {
    /// Returns whether the kind needs the target `fleet`.
    pub fn is_for_fleet(self) -> bool {
        matches!(
            self,
            Self::MachineAddition | Self::MachineRemoval | Self::MachineLoss | Self::Rebalance
        )
    }
}

impl Workload {
    /// Returns the number of relays that are not cells of the fleet. They have the lowest indices.
    pub fn get_peer_count(&self) -> usize {
        self.relays.count - self.fleet.as_ref().map_or(0, |fleet| fleet.cell_count)
    }

    /// Returns whether an account of `cohort_index` that registers at `relay` may hop between cells.
    pub fn is_movable_in_fleet(&self, cohort_index: usize, relay: usize) -> bool {
        let cohort = self.fleet.as_ref().and_then(|fleet| fleet.movable_cohort.as_ref());
        relay >= self.get_peer_count()
            && cohort.is_some_and(|name| self.get_cohort_index(name) == cohort_index)
    }
}

pub(super) fn validate_fleet(workload: &Workload) -> Result<()> {
    let Some(fleet) = &workload.fleet else { return Ok(()) };
    check_value("cell_count", fleet.cell_count, 1..workload.relays.count)?;
    check_value("machine_count", fleet.machine_count, 3..=100)?;
    check_value("spare_machine_count", fleet.spare_machine_count, 0..=100)?;
    check_value("account_fraction", fleet.account_fraction.unwrap_or_default(), 0.0..=1.0)?;
    ensure!(
        workload.network == Network::default(),
        "[network] has round trips, which a fleet does not support"
    );
    if let Some(name) = &fleet.movable_cohort {
        check_cohort(workload, "movable_cohort", name)?;
        let cohort = workload.cohorts.get(workload.get_cohort_index(name));
        ensure!(
            workload.moves.iter().all(|entry| entry.cohort != *name)
                && cohort.is_none_or(|cohort| cohort.standby_relay_range.is_none()),
            "movable_cohort {name:?} has [[moves]] or a standby_relay_range"
        );
    }
    Ok(())
}

pub(super) fn validate_fleet_fault(workload: &Workload, fault: &Fault) -> Result<()> {
    let is_for_fleet = fault.target == FaultTarget::Fleet;
    ensure!(
        is_for_fleet == fault.kind.is_for_fleet(),
        "target \"fleet\" has the kinds machine_addition, machine_removal, machine_loss and rebalance, and no other target does"
    );
    let Some(fleet) = &workload.fleet else {
        ensure!(!is_for_fleet, "target \"fleet\" needs a [fleet] table");
        return Ok(());
    };
    let relays =
        fault.relay_range.map(|range| workload.resolve_relay_range(range)).unwrap_or_default();
    ensure!(relays.end <= workload.get_peer_count(), "relay_range includes a cell of the fleet");
    let needs_machine = is_for_fleet && fault.kind != FaultKind::Rebalance;
    ensure!(
        !is_for_fleet || fault.node_index.is_some() == needs_machine,
        "node_index names the machine, except for a rebalance"
    );
    let machine_count = fleet.machine_count + fleet.spare_machine_count;
    fault
        .node_index
        .filter(|_| needs_machine)
        .map_or(Ok(()), |index| check_value("node_index", index, 0..machine_count))
}
