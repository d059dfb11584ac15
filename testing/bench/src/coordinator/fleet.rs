//! Applies the faults on the fleet, through the operator's commands.

use anyhow::{Context, Result, ensure};
use vireo_cluster::LocalFleet;

use super::FaultReport;
use crate::time::{Clock, to_seconds};
use crate::workload::{FaultKind, ScheduledFault, Workload};

/// Applies `fault`, which ends when the controller has nothing left to do.
pub async fn apply_fleet_fault(
    workload: &Workload,
    fleet: &LocalFleet,
    fault: &ScheduledFault<'_>,
    clock: Clock,
    report: &mut FaultReport,
) -> Result<()> {
    let (machine_index, start_s) =
        (fault.entry.node_index.unwrap_or_default(), to_seconds(clock.now()));
    ensure!(start_s < workload.duration_s, "the previous fault on the fleet outlasted the load");
    report.applied_at_s = Some(start_s);
    report.nodes.extend(fault.entry.node_index.map(|index| format!("machine-{index}")));
    match fault.entry.kind {
        FaultKind::MachineAddition => fleet.add_machine(machine_index).await?,
        FaultKind::MachineLoss => fleet.kill_machine(machine_index),
        FaultKind::MachineRemoval => {
            fleet
                .run_command(&["remove-machine", &fleet.get_host(machine_index), "--wait"])
                .await?;
            fleet.kill_machine(machine_index);
        }
        _ => {
            let result = fleet.run_command(&["rebalance"]).await?;
            let moved_count =
                result["moved_count"].as_u64().context("the result lacks moved_count")?;
            ensure!(
                moved_count > 0,
                "no account has moved; the cells need a skew, and a movable_cohort"
            );
            eprintln!("the rebalance has moved {moved_count} accounts");
        }
    }
    fleet.wait_until_settled().await?;
    report.removed_at_s = Some(to_seconds(clock.now()));
    Ok(())
}
