//! Gives the directory the last receipts of peers that have gone away.
//!
//! The directory's own receipt is as old as the peer's last renewal. With a later one, neither the
//! peer's next start nor its exporter accepts a copy that lacks a commit which this relay has seen.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use vireo_protocol::directory::ReportPeerReceipt;

use crate::Leader;

impl Leader {
    /// Reports each receipt once, one at a time. Never returns.
    pub(crate) async fn report_peer_receipts(self: Arc<Self>) {
        // Only an admitted relay has a receipt here, which bounds the map.
        let mut reported_receipts = HashMap::new();
        loop {
            sleep(REPORT_INTERVAL).await;
            for peer in self.links.list_peers() {
                if let Some(receipt) = peer.read_link(|link, _| link.get_unpresented_receipt())
                    && reported_receipts.get(&peer.id) != Some(&receipt.record)
                {
                    if self
                        .relay
                        .directory
                        .execute_request(ReportPeerReceipt(receipt))
                        .await
                        .is_err()
                    {
                        break;
                    }
                    reported_receipts.insert(peer.id, receipt.record);
                }
            }
        }
    }
}

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
