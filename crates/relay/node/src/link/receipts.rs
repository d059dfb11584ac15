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
            'peers: for peer in self.links.list_peers() {
                let receipts = peer.read_link(|link, _| link.list_unpresented_receipts());
                if receipts.is_empty() || reported_receipts.get(&peer.id) == Some(&receipts) {
                    continue;
                }
                for &receipt in &receipts {
                    let report = self.relay.directory.execute_request(ReportPeerReceipt(receipt));
                    if report.await.is_err() {
                        break 'peers;
                    }
                }
                reported_receipts.insert(peer.id, receipts);
            }
        }
    }
}

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
