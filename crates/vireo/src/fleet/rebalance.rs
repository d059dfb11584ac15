//! `vireo fleet rebalance`: adds cells, and moves accounts until all cells have about as many.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use indicatif::ProgressBar;
use serde_json::{Value, json};
use vireo_fleet::{Fleet, move_accounts};
use vireo_fleet_core::{Machine, plan_transfers};
use vireo_relay::moderation::{Decision, DecisionRequest};

use super::status::{Snapshot, wait_for_controller};
use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// First add cells until the fleet has this many
    #[arg(long = "cells", value_name = "N", conflicts_with = "dry_run")]
    cell_count: Option<usize>,
    /// Show how many accounts would move, and move none
    #[arg(long)]
    dry_run: bool,
}

pub(super) async fn run_command(fleet: &Fleet, options: Options, output: Output) -> Result<()> {
    let _lock = fleet.lock_command("rebalance")?;
    let mut snapshot = Snapshot::take(fleet).await?;
    if let Some(cell_count) = options.cell_count {
        snapshot = add_cells(fleet, cell_count, output).await?;
    }
    let (cells, leaders) = (snapshot.list_cells(), snapshot.list_leaders());
    let describe_outage = |index| {
        CodedError::new(
            "unavailable",
            format!("cell {index} has no reachable leader; no account was moved"),
        )
    };
    let counts =
        cells.iter().map(|cell| cell.account_count.ok_or_else(|| describe_outage(cell.index)));
    let transfers = plan_transfers(&counts.collect::<Result<Vec<_>, _>>()?);
    let planned_count: u64 = transfers.iter().map(|transfer| transfer.account_count).sum();
    if options.dry_run {
        let value = json!({ "planned_count": planned_count, "transfers": transfers });
        return output.print_result(&value, format_args!("{planned_count} accounts would move."));
    }
    copy_restrictions(fleet, &leaders).await?;
    let progress =
        if output.is_json() { ProgressBar::hidden() } else { ProgressBar::new(planned_count) };
    let sources = Vec::from_iter(
        transfers.chunk_by(|first, second| first.source_index == second.source_index),
    );
    let rate = ACCOUNTS_PER_SECOND / sources.len() as f64;
    let runs = sources.iter().map(async |transfers| {
        let leader = leaders[transfers[0].source_index]
            .ok_or_else(|| describe_outage(transfers[0].source_index))?;
        move_accounts(&fleet.agents, &snapshot.plan, leader, transfers, rate, |count| {
            progress.inc(count)
        })
        .await
    });
    let result = join_all(runs).await.into_iter().collect::<Result<()>>();
    let moved_count = progress.position();
    progress.finish_and_clear();
    result.with_context(|| {
        format!(
            "{moved_count} of {planned_count} accounts have moved; repeat the command to continue"
        )
    })?;
    let mut text = format!("Moved {moved_count} accounts.");
    if moved_count < planned_count {
        text += &format!(
            " {} more would balance the cells, but their users' standby policies allow no hop.",
            planned_count - moved_count
        );
    }
    output
        .print_result(&json!({ "planned_count": planned_count, "moved_count": moved_count }), text)
}

/// Gives each cell the suspensions, blocks and limits of the first one, so that no hop ends them.
async fn copy_restrictions(fleet: &Fleet, leaders: &[Option<&Machine>]) -> Result<()> {
    let call_cell = async |index: usize, body| {
        let leader =
            leaders[index].with_context(|| format!("cell {index} has no reachable leader"))?;
        fleet.agents.call_node::<Value>(leader, index, "/restrictions", body).await
    };
    let list_decisions = async |index| {
        anyhow::Ok(serde_json::from_value::<Vec<Decision>>(call_cell(index, None).await?)?)
    };
    let expected = list_decisions(0).await?;
    let update_cell = async |index| {
        let present = HashSet::<_>::from_iter(
            list_decisions(index).await?.iter().map(|decision| json!(decision.rule)),
        );
        for Decision { rule, reason, .. } in
            expected.iter().filter(|decision| !present.contains(&json!(decision.rule)))
        {
            call_cell(index, Some(json!(DecisionRequest { rule: *rule, reason: reason.clone() })))
                .await?;
        }
        Ok(())
    };
    join_all((1..leaders.len()).map(&update_cell)).await.into_iter().collect()
}

async fn add_cells(fleet: &Fleet, cell_count: usize, output: Output) -> Result<Snapshot> {
    fleet.update_plan(|plan| {
        let detail =
            format!("--cells is {cell_count}, and the fleet already has {}", plan.cells.len());
        ensure!(cell_count >= plan.cells.len(), CodedError::new("usage", detail));
        fleet.add_cells(plan, cell_count)
    })?;
    output.print_note(format_args!(
        "New cells start once the federation's operator has run:\n  vireo directory admit-fleet {} --config DIRECTORY_CONFIG",
        fleet.get_record_path().display()
    ));
    let has_counts =
        |snapshot: &Snapshot| snapshot.list_cells().iter().all(|cell| cell.account_count.is_some());
    wait_for_controller(fleet, output, |snapshot| snapshot.is_settled() && has_counts(snapshot))
        .await
}

/// For the whole fleet. Each hop is an entry in the change feed that every relay reads.
const ACCOUNTS_PER_SECOND: f64 = 500.0;
