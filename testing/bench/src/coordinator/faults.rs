//! Applies and removes the workload's faults at their times.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use vireo_faults::{Fault, Target, Testbed};

use super::mirrors::MirrorTracker;
use crate::time::{Clock, from_seconds, to_seconds};
use crate::workload::{FaultKind, FaultTarget, ScheduledFault, Workload};

/// One fault occurrence as it was applied.
#[derive(Serialize)]
pub struct FaultReport {
    pub name: String,
    pub kind: FaultKind,
    pub target: FaultTarget,
    pub relays: Vec<usize>,
    /// The names of the nodes that the target denoted.
    pub nodes: Vec<String>,
    pub applied_at_s: Option<f64>,
    pub removed_at_s: Option<f64>,
    /// When the nodes whose data the fault deleted were ready again.
    pub restored_at_s: Option<f64>,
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
    let mirrors = MirrorTracker::new(workload, testbed.cluster());
    let runner = FaultRunner {
        workload,
        testbed,
        mirrors,
        clock,
        drain_ended,
        fleet_lock: Mutex::default(),
    };
    let faults = workload.schedule_faults().into_iter().filter(|fault| !fault.entry.manual);
    join_all(faults.enumerate().map(|(index, fault)| runner.run_fault(fault, index))).await
}

struct FaultRunner<'a> {
    workload: &'a Workload,
    /// Each fault on the fleet waits for the end of the previous one.
    fleet_lock: Mutex<()>,
    testbed: &'a Testbed,
    mirrors: MirrorTracker<'a>,
    clock: Clock,
    drain_ended: &'a CancellationToken,
}

impl FaultRunner<'_> {
    async fn run_fault(&self, fault: ScheduledFault<'_>, fault_index: usize) -> FaultReport {
        let mut report = FaultReport {
            name: fault.entry.name.clone(),
            kind: fault.entry.kind,
            target: fault.entry.target,
            relays: fault.relays.clone(),
            nodes: Vec::new(),
            applied_at_s: None,
            removed_at_s: None,
            restored_at_s: None,
            error: None,
        };
        let result = self.apply_and_remove(&fault, fault_index, &mut report).await;
        FaultReport { error: result.err().map(|error| format!("{error:#}")), ..report }
    }

    async fn apply_and_remove(
        &self,
        fault: &ScheduledFault<'_>,
        snapshot_id: usize,
        report: &mut FaultReport,
    ) -> Result<()> {
        let Self { workload, testbed, mirrors, clock, drain_ended, fleet_lock } = self;
        if let Some(fleet) = testbed.cluster().fleet().filter(|_| fault.entry.kind.is_for_fleet()) {
            clock.sleep_until(fault.start).await;
            let _guard = fleet_lock.lock().await;
            return super::fleet::apply_fleet_fault(workload, fleet, fault, *clock, report).await;
        }
        let snapshot_age = fault.entry.snapshot_age_s.map(from_seconds);
        let find_nodes = async {
            clock.sleep_until(fault.start - snapshot_age.unwrap_or_default()).await;
            testbed.list_node_indices(&self.list_targets(fault).await?).await
        };
        let node_indices = drain_ended
            .run_until_cancelled(find_nodes)
            .await
            .context("the drain ended before start_s, or before the target was known")??;
        let nodes = node_indices.iter().filter_map(|&index| testbed.cluster().nodes().nth(index));
        report.nodes = nodes.map(|node| node.name.clone()).collect();
        let targets = match fault.entry.kind {
            FaultKind::Decommission => self.list_targets(fault).await?,
            _ => node_indices.iter().copied().map(Target::Node).collect(),
        };
        let is_permanent = fault.entry.kind.destroys_relay();
        let locks =
            if is_permanent { Vec::new() } else { mirrors.lock_targets(&node_indices).await };
        if snapshot_age.is_some() {
            let pause = testbed.inject_fault(Fault::DiskSnapshot { snapshot_id }, &targets).await?;
            testbed.remove_fault(pause).await?;
        }
        let wait_for_start = async {
            clock.sleep_until(fault.start).await;
            match fault.entry.kind.deletes_data() {
                true => Some(mirrors.wait_for_other_copies(&node_indices, is_permanent).await),
                false => None,
            }
        };
        let loss = drain_ended
            .run_until_cancelled(wait_for_start)
            .await
            .context("the drain ended before all data of the target had another copy")?;
        let has_mirror_target =
            matches!(fault.entry.target, FaultTarget::Mirror | FaultTarget::RelayAndMirror);
        // These faults may have waited. They are not outage time, so their scheduled end may move.
        let delay = if loss.is_some() || has_mirror_target { clock.now() - fault.start } else { 0 };
        let active = testbed.inject_fault(convert_fault(fault, snapshot_id), &targets).await?;
        report.applied_at_s = Some(to_seconds(clock.now()));
        if fault.entry.kind == FaultKind::Destruction {
            mirrors.record_destruction(&node_indices);
        }
        drain_ended.run_until_cancelled(clock.sleep_until(fault.end + delay)).await;
        testbed.remove_fault(active).await?;
        report.removed_at_s = Some(to_seconds(clock.now()));
        if let Some(loss) = loss.filter(|_| !is_permanent) {
            let restored = drain_ended.run_until_cancelled(loss.wait_until_restored()).await;
            report.restored_at_s = restored.map(|()| to_seconds(clock.now()));
        } else if fault.entry.target == FaultTarget::RelayAndMirror {
            drop(locks);
            drain_ended.run_until_cancelled(mirrors.declare_destroyed_mirrors(&node_indices)).await;
        }
        Ok(())
    }

    async fn list_targets(&self, fault: &ScheduledFault<'_>) -> Result<Vec<Target>> {
        let relays = fault.relays.iter().copied();
        Ok(match (fault.entry.target, fault.entry.node_index) {
            (FaultTarget::Relay, None) => relays.map(Target::Relay).collect(),
            (FaultTarget::Relay, Some(node)) => {
                relays.map(|relay| Target::RelayNode(relay, node)).collect()
            }
            (FaultTarget::RelayLeader, _) => relays.map(Target::RelayLeader).collect(),
            (FaultTarget::Directory, node) => {
                vec![node.map_or(Target::Directory, Target::DirectoryNode)]
            }
            (FaultTarget::Fleet, _) => Vec::new(),
            (FaultTarget::DirectoryLeader, _) => vec![Target::DirectoryLeader],
            (target @ (FaultTarget::Mirror | FaultTarget::RelayAndMirror), _) => {
                let mut targets = Vec::new();
                for relay in relays {
                    let mirrors = self.mirrors.find_mirrors(relay, fault.entry).await?;
                    targets.extend(mirrors.into_iter().map(Target::Node));
                    if target == FaultTarget::RelayAndMirror {
                        targets.push(Target::Relay(relay));
                    }
                }
                targets
            }
        })
    }
}

/// Returns the testbed's form of `fault`. A rollback goes to the snapshot `snapshot_id`.
pub fn convert_fault(fault: &ScheduledFault<'_>, snapshot_id: usize) -> Fault {
    let entry = fault.entry;
    match entry.kind {
        FaultKind::Partition if entry.target == FaultTarget::Mirror => Fault::MirrorPartition,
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
        FaultKind::PacketLimit => {
            Fault::PacketLimit { packets_per_s: entry.packets_per_s.unwrap_or_default() }
        }
        FaultKind::SlowDisk => Fault::SlowDisk {
            sync_delay: Duration::from_secs_f64(entry.sync_delay_ms.unwrap_or_default() / 1000.0),
        },
        FaultKind::DiskFull => Fault::DiskFull,
        FaultKind::FsyncFailure => Fault::FsyncFailure,
        FaultKind::BitFlip => Fault::BitFlip { seed: fault.start.cast_unsigned() },
        FaultKind::DiskErase => Fault::DiskErase,
        FaultKind::DiskRollback => Fault::DiskRollback { snapshot_id },
        FaultKind::MirrorPartition => Fault::MirrorPartition,
        FaultKind::Destruction => Fault::Destruction,
        // Like a killed process, these need neither the proxy nor the preloaded library.
        FaultKind::MachineAddition
        | FaultKind::MachineRemoval
        | FaultKind::MachineLoss
        | FaultKind::Rebalance => Fault::ProcessKill,
    }
}
