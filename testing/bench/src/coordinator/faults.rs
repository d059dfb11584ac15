//! Applies and removes the workload's faults at their times.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::Serialize;
use tokio_util::sync::CancellationToken;
use vireo_faults::{Fault, Target, Testbed};

use crate::time::{Clock, to_seconds};
use crate::workload::{FaultKind, FaultTarget, ScheduledFault, Workload};

/// One fault occurrence as it was applied.
#[derive(Serialize)]
pub struct FaultReport {
    pub name: String,
    pub kind: FaultKind,
    pub target: FaultTarget,
    pub relays: Vec<usize>,
    pub applied_at_s: Option<f64>,
    pub removed_at_s: Option<f64>,
    /// Why the fault could not be applied or removed.
    pub error: Option<String>,
}

/// Runs all faults that are not `manual`. `drain_ended` removes those that are still active.
pub async fn run_faults(
    workload: &Workload,
    testbed: &Testbed,
    clock: Clock,
    drain_ended: &CancellationToken,
) -> Vec<FaultReport> {
    let run_fault = async |fault: ScheduledFault<'_>| {
        let mut report = FaultReport {
            name: fault.entry.name.clone(),
            kind: fault.entry.kind,
            target: fault.entry.target,
            relays: fault.relays.clone(),
            applied_at_s: None,
            removed_at_s: None,
            error: None,
        };
        let result: Result<()> = async {
            drain_ended
                .run_until_cancelled(clock.sleep_until(fault.start))
                .await
                .context("start_s is after the end of the drain")?;
            let active = testbed.inject_fault(convert_fault(&fault), &list_targets(&fault)).await?;
            report.applied_at_s = Some(to_seconds(clock.now()));
            drain_ended.run_until_cancelled(clock.sleep_until(fault.end)).await;
            testbed.remove_fault(active).await?;
            report.removed_at_s = Some(to_seconds(clock.now()));
            Ok(())
        }
        .await;
        FaultReport { error: result.err().map(|error| format!("{error:#}")), ..report }
    };
    let faults = workload.schedule_faults().into_iter().filter(|fault| !fault.entry.manual);
    join_all(faults.map(run_fault)).await
}

/// Returns the testbed's form of `fault`.
pub fn convert_fault(fault: &ScheduledFault<'_>) -> Fault {
    let entry = fault.entry;
    match entry.kind {
        FaultKind::Partition => Fault::Partition,
        FaultKind::OutboundPartition => Fault::OutboundPartition,
        FaultKind::ProcessKill => Fault::ProcessKill,
        FaultKind::PowerLoss => Fault::PowerLoss,
        FaultKind::ProcessPause => Fault::ProcessPause,
        FaultKind::LookupOutage => Fault::LookupOutage,
        FaultKind::Decommission => Fault::Decommission,
        FaultKind::ClockOffset => {
            Fault::ClockOffset { offset_ms: entry.offset_ms.unwrap_or_default() }
        }
        FaultKind::BandwidthLimit => {
            Fault::BandwidthLimit { bandwidth_mbit_s: entry.bandwidth_mbit_s.unwrap_or_default() }
        }
        FaultKind::SlowDisk => Fault::SlowDisk {
            sync_delay: Duration::from_secs_f64(entry.sync_delay_ms.unwrap_or_default() / 1000.0),
        },
        FaultKind::DiskFull => Fault::DiskFull,
        FaultKind::FsyncFailure => Fault::FsyncFailure,
        FaultKind::BitFlip => Fault::BitFlip { seed: fault.start.cast_unsigned() },
        FaultKind::DiskErase => Fault::DiskErase,
    }
}

fn list_targets(fault: &ScheduledFault<'_>) -> Vec<Target> {
    let relays = fault.relays.iter().copied();
    match (fault.entry.target, fault.entry.node_index) {
        (FaultTarget::Relay, None) => relays.map(Target::Relay).collect(),
        (FaultTarget::Relay, Some(node)) => {
            relays.map(|relay| Target::RelayNode(relay, node)).collect()
        }
        (FaultTarget::RelayLeader, _) => relays.map(Target::RelayLeader).collect(),
        (FaultTarget::Directory, node) => {
            vec![node.map_or(Target::Directory, Target::DirectoryNode)]
        }
        (FaultTarget::DirectoryLeader, _) => vec![Target::DirectoryLeader],
    }
}
