//! Summaries of the outgoing queue by peer and age.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_core::{AdminQuery, QueuedFlow};
use vireo_protocol::{ApiError, Blob, RelayId, Timestamp};

use crate::admin::{Backend, LinkStatus};

/// The exclusive upper bounds of all but the last of [`PeerReport::message_counts_by_age`].
pub const AGE_BUCKETS: [Duration; 5] = [
    Duration::from_secs(10),
    Duration::from_mins(1),
    Duration::from_mins(10),
    Duration::from_hours(1),
    Duration::from_hours(24),
];

/// The peers of a relay.
#[derive(Debug, Serialize, Deserialize)]
pub struct PeersReport {
    /// The peers, by descending backlog.
    pub peers: Vec<PeerReport>,
    /// Whether the queue has more flows than were read, so that the counts are lower bounds.
    pub is_truncated: bool,
}

/// A peer's link and backlog.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PeerReport {
    /// The peer, or none for messages whose recipient has not been looked up.
    pub peer: Option<RelayId>,
    /// The peer's client URL.
    pub url: Option<String>,
    /// `connected`, `idle`, `unreachable`, `paused`, `blocked`, `local` or `unrouted`.
    pub state: String,
    /// The link.
    #[serde(flatten)]
    pub link: LinkStatus,
    /// The number of unresolved messages.
    pub message_count: u64,
    /// The age of the oldest of them.
    pub oldest_age_ms: Option<u64>,
    /// The messages, by the age of the oldest one in their flow, which blocks the later ones.
    pub message_counts_by_age: [u64; AGE_BUCKETS.len() + 1],
}

/// Selects flows with unresolved messages.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FlowQuery {
    /// Restricts the flows to one peer.
    pub peer: Option<RelayId>,
    /// The number of flows to read; at most, and by default, 200,000.
    pub limit: Option<usize>,
}

pub(crate) async fn summarize_peers(
    backend: &dyn Backend,
    query: FlowQuery,
) -> Result<PeersReport, ApiError> {
    let create_report = |(peer, link)| (Some(peer), PeerReport { link, ..PeerReport::default() });
    let mut reports: BTreeMap<_, _> = backend.list_links().into_iter().map(create_report).collect();
    let now = Timestamp::now();
    let is_truncated = visit_flows(backend, query, |flow| {
        let report = reports.entry(flow.peer).or_default();
        let age = now.duration_since(flow.oldest_key.timestamp());
        report.message_count += flow.pending_count;
        report.oldest_age_ms = report.oldest_age_ms.max(Some(age.as_millis() as u64));
        let bucket_index = AGE_BUCKETS.partition_point(|bound| *bound <= age);
        report.message_counts_by_age[bucket_index] += flow.pending_count;
    })
    .await?;
    let relay = backend.get_status().relay;
    let complete_report = |(peer, report): (Option<RelayId>, PeerReport)| {
        let state = match peer {
            None => "unrouted",
            Some(peer) if peer == relay => "local",
            Some(_) => report.link.get_state_name(),
        };
        let url = peer.and_then(|peer| backend.get_peer_url(peer));
        PeerReport { peer, url, state: state.into(), ..report }
    };
    let mut peers: Vec<_> = reports.into_iter().map(complete_report).collect();
    peers.sort_by_key(|report| Reverse(report.message_count));
    Ok(PeersReport { peers, is_truncated })
}

/// Returns whether the limit ended the scan. The partitions are read round robin, so a truncated
/// scan covers all of them.
pub(crate) async fn visit_flows(
    backend: &dyn Backend,
    query: FlowQuery,
    mut visit: impl FnMut(QueuedFlow),
) -> Result<bool, ApiError> {
    let mut remaining_count = query.limit.unwrap_or(MAX_FLOW_COUNT).min(MAX_FLOW_COUNT);
    let mut cursors: VecDeque<_> =
        (0..backend.partition_count()).map(|index| (index, Blob::default())).collect();
    while let Some((index, cursor)) = cursors.pop_front() {
        let page_query = AdminQuery::ListQueue { peer: query.peer, cursor };
        let (flows, cursor) = backend.run_query(index, page_query).await?.into_queue()?;
        for flow in flows {
            if remaining_count == 0 {
                return Ok(true);
            }
            remaining_count -= 1;
            visit(flow);
        }
        cursors.extend(cursor.map(|cursor| (index, cursor)));
    }
    Ok(false)
}

/// Bounds the time that one summary takes from the partitions.
const MAX_FLOW_COUNT: usize = 200_000;
