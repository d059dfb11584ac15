//! Moves accounts between cells, in batches that each source's leader executes.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep_until};
use vireo_core::AccountSummary;
use vireo_fleet_core::{Plan, Transfer};
use vireo_protocol::AccountId;
use vireo_relay::fleet::{HopRequest, MAX_HOP_BATCH_SIZE, is_account_movable};

use crate::Leaders;

/// Executes `transfers`, which have one source, and passes the size of each finished batch to
/// `record_progress`. Returns the indices of the destinations that have kept refusing accounts.
pub async fn move_accounts(
    leaders: &Leaders<'_>,
    plan: &Plan,
    transfers: &[Transfer],
    accounts_per_second: f64,
    record_progress: impl Fn(u64),
) -> Result<Vec<usize>> {
    let (mut scan, mut refusing_cells) = (AccountScan::default(), Vec::new());
    for &Transfer { source_index, destination_index, account_count } in transfers {
        let (mut remaining_count, mut progress_time) = (account_count as usize, Instant::now());
        while remaining_count > 0 {
            let start_time = Instant::now();
            let accounts = scan
                .take_accounts(leaders, source_index, MAX_HOP_BATCH_SIZE.min(remaining_count))
                .await?;
            let offered_count = accounts.len();
            if offered_count == 0 {
                return Ok(refusing_cells);
            }
            let body = serde_json::to_value(HopRequest {
                destination: plan.cells[destination_index].id,
                accounts,
            })?;
            let unmoved: Vec<AccountId> =
                leaders.call_leader(source_index, "/fleet/hops", Some(body)).await?;
            let moved_count = offered_count.saturating_sub(unmoved.len());
            // They come last, so that they delay no other account.
            scan.accounts.extend(unmoved);
            record_progress(moved_count as u64);
            remaining_count -= moved_count;
            if moved_count > 0 {
                progress_time = Instant::now();
            } else if start_time > progress_time + REFUSAL_TIMEOUT {
                refusing_cells.push(destination_index);
                break;
            }
            sleep_until(
                start_time + Duration::from_secs_f64(offered_count as f64 / accounts_per_second),
            )
            .await;
        }
    }
    Ok(refusing_cells)
}

/// One pass over the movable accounts of a cell.
#[derive(Default)]
struct AccountScan {
    accounts: VecDeque<AccountId>,
    cursor: Option<AccountId>,
    has_ended: bool,
}

impl AccountScan {
    async fn take_accounts(
        &mut self,
        leaders: &Leaders<'_>,
        cell_index: usize,
        count: usize,
    ) -> Result<Vec<AccountId>> {
        // Unmoved accounts alone must not fill the batches.
        while self.accounts.len() < MIN_QUEUE_LENGTH && !self.has_ended {
            let query = self.cursor.map(|cursor| format!("?after={cursor}")).unwrap_or_default();
            let page: Vec<AccountSummary> =
                leaders.call_leader(cell_index, &format!("/accounts{query}"), None).await?;
            (self.cursor, self.has_ended) =
                (page.last().map(|summary| summary.account), page.is_empty());
            self.accounts
                .extend(page.into_iter().filter(is_account_movable).map(|summary| summary.account));
        }
        Ok(self.accounts.drain(..count.min(self.accounts.len())).collect())
    }
}

const MIN_QUEUE_LENGTH: usize = 8 * MAX_HOP_BATCH_SIZE;
/// Exceeds the 30 s for which an account refuses to move after an aborted attempt.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(40);
