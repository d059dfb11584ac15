//! `POST /fleet/hops` of the admin API: moves accounts to another cell of the fleet.
//!
//! Nothing is stored. A hop is an ordinary move, which ends by itself after a crash.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vireo_core::{AccountState, AccountSummary, AdminQuery, get_partition_index};
use vireo_protocol::directory::JoinFleet;
use vireo_protocol::{AccountId, ApiError, ErrorCode, MAX_FLEET_HOP_COUNT, RelayId};

use crate::api::Problem;
use crate::api::extract::JsonBody;
use crate::{Leader, Relay};

/// Maximum number of accounts in a [`HopRequest`].
pub const MAX_HOP_BATCH_SIZE: usize = 128;

/// Answered with those of its accounts that have not left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HopRequest {
    /// Another cell.
    pub destination: RelayId,
    /// The accounts. One that may not move to `destination` stays.
    pub accounts: Vec<AccountId>,
}

/// Returns whether the standby policy of a served account lets it hop to any cell.
pub fn is_account_movable(summary: &AccountSummary) -> bool {
    summary.state == AccountState::Active
        && summary.standby_preferences.as_ref().is_some_and(|preferences| preferences.any_relay)
        && summary.route.is_some_and(|route| route.rank().hop_count < MAX_FLEET_HOP_COUNT)
}

pub(crate) fn build_routes(relay: Arc<Relay>) -> Router {
    Router::new().route("/fleet/hops", post(move_accounts)).with_state(relay)
}

async fn move_accounts(
    State(relay): State<Arc<Relay>>,
    JsonBody(HopRequest { destination, accounts }): JsonBody<HopRequest>,
) -> Result<Json<Vec<AccountId>>, Problem> {
    ApiError::check_limit("account count", accounts.len(), MAX_HOP_BATCH_SIZE)?;
    let record = relay.fleet.get_record();
    let Some(record) =
        record.filter(|record| destination != relay.id && record.cells.contains(&destination))
    else {
        let detail = format!("{destination} is not another cell of this relay's fleet");
        return Err(ApiError::new(ErrorCode::InvalidRequest, detail).into());
    };
    let leader = relay.get_serving_leader()?;
    // An account is fenced until the directory decides its hop, so none starts while that cannot commit.
    relay.directory.execute_request(JoinFleet(record)).await.map_err(ApiError::from)?;
    let leader = &leader;
    let hops = stream::iter(accounts).map(|account| async move {
        leader
            .move_account(account, destination)
            .await
            .map(|has_left| (!has_left).then_some(account))
    });
    let results: Vec<_> = hops.buffer_unordered(MAX_CONCURRENT_HOPS).try_collect().await?;
    Ok(Json(results.into_iter().flatten().collect()))
}

impl Leader {
    /// Returns whether the account has left. The hop of a large account may finish later.
    async fn move_account(
        &self,
        account: AccountId,
        destination: RelayId,
    ) -> Result<bool, ApiError> {
        let index = get_partition_index(account, self.partition_count());
        self.query_partition(index, AdminQuery::OfferMove { account, destination }).await?;
        let offered_at = Instant::now();
        loop {
            tokio::time::sleep(POLL_INTERVAL.max(offered_at.elapsed() / 8)).await;
            let response = self.query_partition(index, AdminQuery::GetAccount(account)).await?;
            let timeout = match response.into_accounts()?.pop().map(|summary| summary.state) {
                Some(AccountState::Departed) => return Ok(true),
                Some(AccountState::Exporting | AccountState::Fenced) => EXPORT_TIMEOUT,
                Some(AccountState::Active) => OFFER_TIMEOUT,
                _ => return Ok(false),
            };
            if offered_at.elapsed() >= timeout {
                return Ok(false);
            }
        }
    }
}

/// The number of large imports that a destination with one partition runs at once.
const MAX_CONCURRENT_HOPS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A destination does not answer an offer that it refuses.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const EXPORT_TIMEOUT: Duration = Duration::from_secs(20);
