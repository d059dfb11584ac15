//! The admin routes of suspensions, blocks, limits, reports and deletion.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vireo_core::{AccountSummary, AdminQuery};
use vireo_protocol::{AccountId, ApiError, ErrorCode, Timestamp};

use super::{Decision, Rule, SenderSummary, StoredReport};
use crate::Relay;
use crate::api::Problem;
use crate::api::extract::{JsonBody, Path, Query};

/// The body of `POST /restrictions`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DecisionRequest {
    /// The rule, which replaces that of the same kind and id.
    pub rule: Rule,
    /// The operator's note.
    #[serde(default)]
    pub reason: String,
}

/// The query of `GET /senders`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SenderQuery {
    /// The count to sort by.
    pub sort: SenderOrder,
    /// The maximum number of senders.
    pub limit: usize,
}

/// One of the counts of a [`SenderSummary`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SenderOrder {
    /// `sent_count`.
    Sent,
    /// `new_recipient_count`.
    Recipients,
    /// `received_count`.
    Received,
    /// `report_count`.
    Reports,
}

/// The query of `GET /reports`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportQuery {
    /// Restricts the list to the reports about one account.
    pub sender: Option<AccountId>,
    /// The maximum number of reports, the newest first.
    pub limit: usize,
}

pub(crate) fn build_routes(relay: Arc<Relay>) -> Router {
    Router::new()
        .route("/restrictions", get(list_decisions).post(add_decision))
        .route("/restrictions/remove", post(remove_decision))
        .route("/senders", get(list_senders))
        .route("/reports", get(list_reports))
        .route("/accounts/{account}/delete", post(delete_account))
        .with_state(relay)
}

type RelayState = State<Arc<Relay>>;
type JsonResult<T> = Result<Json<T>, Problem>;

async fn list_decisions(relay: RelayState) -> JsonResult<Vec<Decision>> {
    Ok(Json(relay.get_leader()?.moderation.decisions.lock().await.iter().cloned().collect()))
}

async fn add_decision(
    relay: RelayState,
    JsonBody(DecisionRequest { rule, reason }): JsonBody<DecisionRequest>,
) -> JsonResult<Decision> {
    if rule == Rule::BlockRelay(relay.id) {
        return Err(ApiError::new(ErrorCode::InvalidRequest, "a relay cannot block itself").into());
    }
    let (leader, decision) =
        (relay.get_leader()?, Decision { rule, reason, created_at: Timestamp::now() });
    let stored = decision.clone();
    leader.change_decisions(|decisions| decisions.insert_decision(stored)).await?;
    tracing::info!(?rule, decision.reason, "added a restriction");
    if let Rule::Suspend { account, cancels_queue: true } = rule {
        leader.query_account(account, AdminQuery::CancelQueue(account)).await?;
    }
    Ok(Json(decision))
}

/// Answers with the removed decision, if there was one.
async fn remove_decision(
    relay: RelayState,
    JsonBody(rule): JsonBody<Rule>,
) -> JsonResult<Option<Decision>> {
    let leader = relay.get_leader()?;
    let removed =
        leader.change_decisions(move |decisions| Ok(decisions.remove_decision(rule))).await?;
    removed.iter().for_each(|decision| tracing::info!(?decision.rule, "removed a restriction"));
    Ok(Json(removed))
}

async fn list_senders(
    relay: RelayState,
    Query(SenderQuery { sort, limit }): Query<SenderQuery>,
) -> JsonResult<Vec<SenderSummary>> {
    let leader = relay.get_leader()?;
    let summarize = move || {
        let mut totals = HashMap::<_, _, foldhash::fast::RandomState>::default();
        for activity in &leader.moderation.activity {
            // The partition waits only for this copy.
            let parts = activity.lock().list_senders(relay.id);
            for part in parts {
                let total = totals.entry(part.account).or_insert(SenderSummary::new(part.account));
                total.home = part.home;
                total.sent_count += part.sent_count;
                total.new_recipient_count += part.new_recipient_count;
                total.received_count += part.received_count;
            }
        }
        for &StoredReport { sender, .. } in leader.moderation.reports.lock().iter() {
            totals.entry(sender).or_insert(SenderSummary::new(sender)).report_count += 1;
        }
        let get_count = |sender: &SenderSummary| match sort {
            SenderOrder::Sent => sender.sent_count,
            SenderOrder::Recipients => sender.new_recipient_count,
            SenderOrder::Received => sender.received_count,
            SenderOrder::Reports => sender.report_count,
        };
        let mut senders =
            Vec::from_iter(totals.into_values().filter(|sender| get_count(sender) > 0));
        senders.sort_unstable_by_key(|sender| (Reverse(get_count(sender)), sender.account));
        senders.truncate(limit);
        senders
    };
    Ok(Json(tokio::task::spawn_blocking(summarize).await.expect("the summary does not panic")))
}

async fn list_reports(
    relay: RelayState,
    Query(ReportQuery { sender, limit }): Query<ReportQuery>,
) -> JsonResult<Vec<StoredReport>> {
    let leader = relay.get_leader()?;
    let stored = leader.moderation.reports.lock();
    let is_selected = |report: &&StoredReport| sender.is_none_or(|sender| sender == report.sender);
    let mut reports = Vec::from_iter(stored.iter().filter(is_selected));
    reports.sort_by_key(|report| Reverse(report.created_at));
    Ok(Json(reports.into_iter().take(limit).cloned().collect()))
}

async fn delete_account(
    relay: RelayState,
    Path(account): Path<AccountId>,
) -> JsonResult<Option<AccountSummary>> {
    let response =
        relay.get_leader()?.query_account(account, AdminQuery::EraseAccount(account)).await?;
    tracing::info!(%account, "deleted an account");
    Ok(Json(response.into_accounts().map_err(ApiError::from)?.pop()))
}
