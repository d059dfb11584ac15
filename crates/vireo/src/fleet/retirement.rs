//! Ends a closing cell, whose movable accounts have hopped. Each step can be repeated.
//!
//! Its nodes are deleted only after `vireo relay decommission` has found that nothing is lost.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use vireo_fleet::{Fleet, Leaders};
use vireo_fleet_core::CellPhase;
use vireo_relay::drain::{DrainProgress, DrainState};

use super::status::{Snapshot, wait_for_controller};
use crate::error::CodedError;
use crate::output::Output;

pub(super) async fn retire_cell(fleet: &Fleet, cell_index: usize, output: Output) -> Result<()> {
    if fleet.read_plan()?.cells[cell_index].phase == CellPhase::Closing {
        drain_cell(fleet, cell_index).await?;
        set_phase(fleet, cell_index, CellPhase::Stopped)?;
    }
    let is_stopped = |snapshot: &Snapshot| {
        let mut nodes = snapshot.survey.list_reports().flat_map(|(_, report)| &report.nodes);
        nodes.all(|node| node.cell_index != cell_index || !node.is_running)
    };
    let snapshot = wait_for_controller(fleet, output, is_stopped).await?;
    let start_time = Instant::now();
    // The directory refuses for a few seconds after a node's last renewal.
    while let Err(error) = decommission_cell(fleet, &snapshot, cell_index).await {
        if start_time.elapsed() > DECOMMISSION_TIMEOUT {
            // Only this refusal proves that the directory has not decommissioned the cell.
            if error.is::<CodedError>() {
                set_phase(fleet, cell_index, CellPhase::Closing)?;
            }
            return Err(error
                .context(format!("cell {cell_index} is not retired; repeat the command later")));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    set_phase(fleet, cell_index, CellPhase::Retired)
}

/// Closes the cell at the directory, and moves the accounts that allow only particular relays.
async fn drain_cell(fleet: &Fleet, cell_index: usize) -> Result<()> {
    let plan = fleet.read_plan()?;
    let leaders = Leaders::new(&fleet.agents, &plan);
    loop {
        let progress: DrainProgress =
            leaders.call_leader(cell_index, "/drain", Some(json!({}))).await?;
        let detail = format!(
            "cell {cell_index} keeps serving {} accounts that cannot be moved; `vireo fleet admin --cell {cell_index} \
             drain --list` shows them. Repeat the command once their users have moved them",
            progress.remaining_count
        );
        ensure!(progress.state != DrainState::Stalled, CodedError::new("drain_stalled", detail));
        if progress.state == DrainState::Complete {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Tries each node, because only a current store can show that no archive remains. The error is a
/// [`CodedError`] if every node has found a possible loss.
async fn decommission_cell(fleet: &Fleet, snapshot: &Snapshot, cell_index: usize) -> Result<()> {
    let (layout, mut errors) = (snapshot.get_layout(), Vec::<Value>::new());
    for (index, machine) in snapshot.plan.machines.iter().enumerate() {
        if layout.get_node(index, cell_index).is_some() {
            let result = fleet.agents.decommission_cell(machine, cell_index).await?;
            if result.is_success {
                return Ok(());
            }
            errors.push(serde_json::from_str(&result.stdout)?);
        }
    }
    let get_text = |error: &Value, key: &str| error[key].as_str().unwrap_or_default().to_owned();
    match (
        errors.iter().find(|error| !get_text(error, "code").ends_with("_remaining")),
        errors.first(),
    ) {
        (Some(error), _) => bail!(get_text(error, "detail")),
        (None, Some(error)) => {
            bail!(CodedError::new(get_text(error, "code"), get_text(error, "detail")))
        }
        (None, None) => bail!("no machine with a node of the cell is reachable"),
    }
}

fn set_phase(fleet: &Fleet, cell_index: usize, phase: CellPhase) -> Result<()> {
    let result = fleet.update_plan(|plan| {
        plan.cells[cell_index].phase = phase;
        Ok(())
    });
    result.map(drop)
}

const DECOMMISSION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
