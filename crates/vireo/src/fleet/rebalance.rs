//! `vireo fleet rebalance`: adds or closes cells, and moves accounts until all cells have about as many.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use indicatif::ProgressBar;
use serde_json::{Value, json};
use vireo_fleet::{Fleet, Leaders, move_accounts};
use vireo_fleet_core::{CellPhase, plan_transfers};
use vireo_relay::moderation::{Decision, DecisionRequest};

use super::retirement::retire_cell;
use super::status::{CellCondition, Snapshot, wait_for_controller};
use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Add cells, or retire the newest ones, until the fleet has this many
    #[arg(long = "cells", value_name = "N", conflicts_with = "dry_run")]
    cell_count: Option<NonZeroUsize>,
    /// Confirm that a retired cell can never serve again
    #[arg(long, requires = "cell_count")]
    yes: bool,
    /// Show how many accounts would move, and move none
    #[arg(long)]
    dry_run: bool,
}

pub(super) async fn run_command(fleet: &Fleet, options: Options, output: Output) -> Result<()> {
    let _lock = fleet.lock_command("rebalance")?;
    let mut snapshot = Snapshot::take(fleet).await?;
    if let Some(cell_count) = options.cell_count {
        snapshot = set_cell_count(fleet, cell_count.get(), options.yes, output).await?;
    }
    let (cells, leaders) = (snapshot.list_cells(), Leaders::new(&fleet.agents, &snapshot.plan));
    let (mut open, mut closing) = (Vec::new(), Vec::new());
    for cell in cells.iter().filter(|cell| cell.state != CellCondition::Stopped) {
        let account_count = leaders.count_accounts(cell.index).await?;
        if cell.is_retiring { &mut closing } else { &mut open }.push((cell.index, account_count));
    }
    let transfers = plan_transfers(&open, &closing);
    let planned_count: u64 = transfers.iter().map(|transfer| transfer.account_count).sum();
    if options.dry_run {
        let value = json!({ "planned_count": planned_count, "transfers": transfers });
        return output.print_result(&value, format_args!("{planned_count} accounts would move."));
    }
    copy_restrictions(&leaders).await?;
    let progress =
        if output.is_json() { ProgressBar::hidden() } else { ProgressBar::new(planned_count) };
    let sources = Vec::from_iter(
        transfers.chunk_by(|first, second| first.source_index == second.source_index),
    );
    let rate = ACCOUNTS_PER_SECOND / sources.len() as f64;
    let runs = sources.iter().map(|transfers| {
        move_accounts(&leaders, &snapshot.plan, transfers, rate, |count| progress.inc(count))
    });
    let result = join_all(runs).await.into_iter().collect::<Result<Vec<_>>>();
    let moved_count = progress.position();
    progress.finish_and_clear();
    let refusing_cells = result.with_context(|| {
        format!(
            "{moved_count} of {planned_count} accounts have moved; repeat the command to continue"
        )
    })?;
    let refusing_cells = BTreeSet::from_iter(refusing_cells.concat());
    let detail = format!(
        "{moved_count} of {planned_count} accounts have moved. The cells {refusing_cells:?} refuse the others, as they do \
         blocked accounts; see `vireo fleet doctor`"
    );
    ensure!(refusing_cells.is_empty() || !closing.is_empty(), CodedError::new("refused", detail));
    let mut text = format!("Moved {moved_count} accounts.");
    let retired_cells =
        Vec::from_iter(cells.iter().filter(|cell| cell.is_retiring).map(|cell| cell.index));
    for &cell_index in &retired_cells {
        retire_cell(fleet, cell_index, output).await?;
        text += &format!(" Cell {cell_index} is retired.");
    }
    if moved_count < planned_count && retired_cells.is_empty() {
        text += &format!(
            " {} more would balance the cells, but their users' standby policies allow no hop.",
            planned_count - moved_count
        );
    }
    output
        .print_result(&json!({ "planned_count": planned_count, "moved_count": moved_count, "retired_cells": retired_cells }), text)
}

/// Gives each cell the suspensions, blocks and limits of the first one, so that no hop ends them.
async fn copy_restrictions(leaders: &Leaders<'_>) -> Result<()> {
    let call_cell =
        async |index, body| leaders.call_leader::<Value>(index, "/restrictions", body).await;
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
    join_all(leaders.list_cells().into_iter().skip(1).map(&update_cell)).await.into_iter().collect()
}

/// Returns once every machine knows which cells are open, and those serve.
async fn set_cell_count(
    fleet: &Fleet,
    cell_count: usize,
    may_retire: bool,
    output: Output,
) -> Result<Snapshot> {
    let plan = fleet.update_plan(|plan| {
        for index in plan.list_cells(CellPhase::Open).into_iter().skip(cell_count) {
            let detail = format!(
                "--cells {cell_count} closes cell {index} for good; repeat the command with --yes"
            );
            ensure!(may_retire, CodedError::new("usage", detail));
            plan.cells[index].phase = CellPhase::Closing;
        }
        fleet.add_cells(plan, cell_count)
    })?;
    if plan.cells.iter().any(|cell| !cell.is_founded) {
        output.print_note(format_args!(
            "New cells start once the federation's operator has run:\n  vireo directory admit-fleet {} --config DIRECTORY_CONFIG",
            fleet.get_record_path().display()
        ));
    }
    wait_for_controller(fleet, output, Snapshot::is_settled).await
}

/// For the whole fleet. Each hop is an entry in the change feed that every relay reads.
const ACCOUNTS_PER_SECOND: f64 = 500.0;
