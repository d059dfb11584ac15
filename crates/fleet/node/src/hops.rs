//! Moves accounts between cells, in batches that each source's leader executes.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};
use vireo_core::AccountSummary;
use vireo_fleet_core::{Machine, Plan, Transfer};
use vireo_protocol::AccountId;
use vireo_relay::fleet::{HopRequest, MAX_HOP_BATCH_SIZE, is_account_movable};

use crate::AgentClient;

/// Executes `transfers`, which have one source, on the machine of its `leader`. Passes the size of
/// each finished batch to `record_progress`, and ends early if no further account may move.
pub async fn move_accounts(
    agents: &AgentClient,
    plan: &Plan,
    leader: &Machine,
    transfers: &[Transfer],
    accounts_per_second: f64,
    record_progress: impl Fn(u64),
) -> Result<()> {
    let mut scan = AccountScan::default();
    for &Transfer { source_index, destination_index, account_count } in transfers {
        let mut remaining_count = account_count;
        while remaining_count > 0 {
            let start_time = Instant::now();
            let batch_size = MAX_HOP_BATCH_SIZE.min(remaining_count as usize);
            let accounts = scan.take_accounts(agents, leader, source_index, batch_size).await?;
            let offered_count = accounts.len();
            if offered_count == 0 {
                return Ok(());
            }
            let request = HopRequest { destination: plan.cells[destination_index].id, accounts };
            let body = Some(serde_json::to_value(request)?);
            let moved_count: u64 =
                agents.call_node(leader, source_index, "/fleet/hops", body).await?;
            ensure!(
                moved_count > 0 || offered_count < MIN_CONCLUSIVE_BATCH_SIZE,
                "cell {destination_index} took none of {offered_count} accounts from cell {source_index}; run `vireo fleet doctor`"
            );
            record_progress(moved_count);
            remaining_count -= moved_count;
            sleep_until(
                start_time + Duration::from_secs_f64(offered_count as f64 / accounts_per_second),
            )
            .await;
        }
    }
    Ok(())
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
        agents: &AgentClient,
        leader: &Machine,
        cell_index: usize,
        count: usize,
    ) -> Result<Vec<AccountId>> {
        while self.accounts.len() < count && !self.has_ended {
            let query = self.cursor.map(|cursor| format!("?after={cursor}")).unwrap_or_default();
            let page: Vec<AccountSummary> =
                agents.call_node(leader, cell_index, &format!("/accounts{query}"), None).await?;
            (self.cursor, self.has_ended) =
                (page.last().map(|summary| summary.account), page.is_empty());
            self.accounts
                .extend(page.into_iter().filter(is_account_movable).map(|summary| summary.account));
        }
        Ok(self.accounts.drain(..count.min(self.accounts.len())).collect())
    }
}

/// A few accounts can all stay for reasons of their own, such as a recent aborted move.
const MIN_CONCLUSIVE_BATCH_SIZE: usize = 8;
