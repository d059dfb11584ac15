//! Commands that inspect and control the outgoing queue.

use anyhow::Result;
use humantime::format_duration;
use serde_json::json;
use vireo_core::QueuedFlow;
use vireo_protocol::{AccountId, MessageKey, MessageStatus, RelayId, Timestamp};
use vireo_relay::admin::{AGE_BUCKETS, FlowQuery, MessageReport, PeerReport, PeersReport};

use super::node::Node;
use super::table::{format_milliseconds, format_optional, print_table};

pub(super) async fn print_peers(node: &Node) -> Result<()> {
    let header =
        ["PEER", "URL", "LINK", "RECEIVED/H", "BACKLOG", "OLDEST", "NEXT RETRY", "LAST ERROR"];
    let empty_note = "This node has not been in contact with a peer since it started.";
    print_table(
        node.output,
        &list_peers(node).await?,
        empty_note,
        &header,
        |PeerRow { report, .. }| {
            vec![
                format_optional(report.peer),
                format_optional(report.url.as_ref()),
                report.state.clone(),
                report.link.received_count.to_string(),
                report.message_count.to_string(),
                format_milliseconds(report.oldest_age_ms),
                format_milliseconds(report.link.next_retry_ms),
                format_optional(report.link.last_error.as_ref()),
            ]
        },
    )
}

pub(super) async fn print_queue(node: &Node) -> Result<()> {
    let mut rows = list_peers(node).await?;
    rows.retain(|row| row.report.message_count > 0);
    let mut header = ["PEER", "LINK", "TOTAL"].map(String::from).to_vec();
    header.extend(AGE_BUCKETS.map(|bound| format!("<{}", format_duration(bound))));
    header.push("OLDER".into());
    print_table(node.output, &rows, "The queue is empty.", &header, |PeerRow { report, .. }| {
        let cells =
            [format_optional(report.peer), report.state.clone(), report.message_count.to_string()];
        cells.into_iter().chain(report.message_counts_by_age.iter().map(u64::to_string)).collect()
    })
}

pub(super) async fn print_flows(node: &Node, peer: Option<RelayId>, limit: usize) -> Result<()> {
    let flows: Vec<QueuedFlow> =
        node.get("/flows", &FlowQuery { peer, limit: Some(limit) }).await?;
    let header = ["SENDER", "OLDEST KEY", "AGE", "MESSAGES", "RECIPIENT"];
    print_table(node.output, &flows, "No flow has queued messages.", &header, |flow| {
        let age = Timestamp::now().duration_since(flow.oldest_key.timestamp());
        vec![
            flow.flow.sender.to_string(),
            flow.oldest_key.to_string(),
            format_milliseconds(Some(age.as_millis() as u64)),
            flow.pending_count.to_string(),
            flow.flow.recipient.to_string(),
        ]
    })
}

pub(super) async fn print_message(node: &Node, sender: AccountId, key: MessageKey) -> Result<()> {
    let report: MessageReport = node.get(&format!("/messages/{sender}/{key}"), &()).await?;
    let status = match report.status {
        MessageStatus::Expired(_) => "Expired".into(),
        status => format!("{status:?}"),
    };
    node.output.print_result(&report, format_args!("{status}: {}", report.explanation))
}

/// Performs `action`, which is `retry`, `pause` or `resume`.
pub(super) async fn control_peer(node: &Node, peer: RelayId, action: &str) -> Result<()> {
    node.post::<()>(&format!("/peers/{peer}/{action}"), &()).await?;
    node.output.print_result(
        &json!({ "peer": peer, "action": action }),
        format_args!("Done: {action} {peer}"),
    )
}

pub(super) async fn retry_unreachable_peers(node: &Node) -> Result<()> {
    let mut rows = list_peers(node).await?;
    rows.retain(|row| row.report.link.last_error.is_some());
    if rows.is_empty() {
        node.output.print_note("No peer is unreachable.");
    }
    for peer in rows.iter().filter_map(|row| row.report.peer) {
        control_peer(node, peer, "retry").await?;
    }
    Ok(())
}

#[derive(serde::Serialize)]
struct PeerRow {
    #[serde(flatten)]
    report: PeerReport,
    is_truncated: bool,
}

async fn list_peers(node: &Node) -> Result<Vec<PeerRow>> {
    let PeersReport { peers, is_truncated } = node.get("/peers", &()).await?;
    if is_truncated {
        node.output
            .print_note("The queue has too many flows to read; the counts are lower bounds.");
    }
    Ok(peers.into_iter().map(|report| PeerRow { report, is_truncated }).collect())
}
