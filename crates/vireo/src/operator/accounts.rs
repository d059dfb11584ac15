//! Commands that list accounts and their moves.

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::json;
use vireo_core::{AccountState, AccountSummary};
use vireo_protocol::{AccountId, PlacementStatus};
use vireo_relay::admin::AccountQuery;

use super::node::Node;
use super::table::{format_optional, print_table};

/// Prints each page as it arrives, so that memory does not grow with the number of accounts.
pub(super) async fn print_accounts(node: &Node, account: Option<AccountId>) -> Result<()> {
    if let Some(account) = account {
        return print_account_page(node, &[node.get(&format!("/accounts/{account}"), &()).await?]);
    }
    let mut is_empty = true;
    visit_account_pages(node, |mut page| {
        page.retain(|summary| summary.state != AccountState::Departed);
        if page.is_empty() {
            return Ok(());
        }
        is_empty = false;
        print_account_page(node, &page)
    })
    .await?;
    if is_empty { print_account_page(node, &[]) } else { Ok(()) }
}

pub(super) async fn visit_account_pages(
    node: &Node,
    mut visit_page: impl FnMut(Vec<AccountSummary>) -> Result<()>,
) -> Result<()> {
    let mut query = AccountQuery { after: None };
    loop {
        let page: Vec<AccountSummary> = node.get("/accounts", &query).await?;
        let Some(last) = page.last() else { return Ok(()) };
        query.after = Some(last.account);
        visit_page(page)?;
    }
}

pub(super) async fn print_moves(node: &Node) -> Result<()> {
    let moves: Vec<AccountSummary> = node.get("/moves", &()).await?;
    let header = ["ACCOUNT", "STATE", "PROGRESS"];
    print_table(node.output, &moves, "No move is in progress.", &header, |summary| {
        vec![summary.account.to_string(), format_state(summary), describe_move(summary)]
    })
}

pub(super) async fn discard_entries(node: &Node, account: AccountId, position: u64) -> Result<()> {
    let path = format!("/accounts/{account}/entries/{position}/discard");
    let entry_count: u64 = node.post(&path, &()).await?;
    let text =
        format!("Replaced {entry_count} entries from position {position} with `reset` entries.");
    node.output.print_result(&json!({ "discarded_entry_count": entry_count }), text)
}

fn print_account_page(node: &Node, page: &[AccountSummary]) -> Result<()> {
    let header =
        ["ACCOUNT", "STATE", "ROUTE VERSION", "TIMELINE", "ATTACHMENTS", "QUEUED", "FLOW RECORDS"];
    print_table(node.output, page, "The relay hosts no account.", &header, |summary| {
        vec![
            summary.account.to_string(),
            format_state(summary),
            format_optional(summary.route.map(|route| route.rank())),
            HumanBytes(summary.timeline_bytes).to_string(),
            HumanBytes(summary.attachment_bytes).to_string(),
            summary.pending_message_count.to_string(),
            summary.flow_record_count.to_string(),
        ]
    })
}

fn format_state(summary: &AccountSummary) -> String {
    match &summary.damage {
        Some(damage) => format!("damaged ({damage})"),
        None if summary.erased_at.is_some() => "erased".into(),
        None if summary.is_closed => "closed".into(),
        None => format!("{:?}", summary.state).to_lowercase(),
    }
}

fn describe_move(summary: &AccountSummary) -> String {
    match summary.progress {
        None => format!(
            "leaving with {}",
            HumanBytes(summary.timeline_bytes + summary.attachment_bytes)
        ),
        Some(PlacementStatus::Complete(_)) => "complete".into(),
        Some(PlacementStatus::AwaitingDirectory) => "waiting for the directory".into(),
        Some(PlacementStatus::Copying { source, source_reachable: false, .. }) => {
            format!("this relay cannot connect to {source}")
        }
        Some(PlacementStatus::Copying { source, copied_bytes, estimated_bytes, .. }) => {
            let (copied, estimated) = (HumanBytes(copied_bytes), HumanBytes(estimated_bytes));
            format!("copied {copied} of {estimated} from {source}")
        }
        Some(PlacementStatus::Claiming { source }) => {
            format!("waiting for the acknowledgement or the lease of {source}")
        }
    }
}
