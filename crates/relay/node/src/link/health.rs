//! Periodic checks of the links, and the operator's view and controls.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use vireo_core::{Input, LinkState};
use vireo_link::{Link, compute_windows, needs_batching};
use vireo_protocol::RelayId;

use super::peer::Peer;
use crate::Leader;

/// The state of the link to one peer.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The peer.
    pub id: RelayId,
    /// Whether the link is up.
    pub state: LinkState,
    /// Whether the operator has paused deliveries to it.
    pub is_paused: bool,
    /// Why the last connection or attempt to connect failed.
    pub last_error: Option<String>,
    /// The time until the next attempt to connect.
    pub retry_delay: Option<Duration>,
}

impl Leader {
    /// Lists the peers that this term has dealt with.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        let get_status = |peer: Arc<Peer>| {
            let last_error = peer.describe_last_error();
            peer.read_link(|link, now| PeerStatus {
                id: peer.id,
                state: link.get_state(),
                is_paused: link.is_paused(),
                last_error,
                retry_delay: link.get_retry_delay(now),
            })
        };
        self.links.list_peers().into_iter().map(get_status).collect()
    }

    /// Ends the backoff of the link to `id` and of its flows.
    pub fn retry_peer(self: &Arc<Self>, id: RelayId) {
        self.links.get_peer(id).update_link(self, Link::retry);
        self.broadcast_input(&Input::LinkChanged(id));
    }

    /// Closes the link to a relay that has lost its admission.
    pub(crate) fn disconnect_peer(self: &Arc<Self>, id: RelayId) {
        self.links.get_peer(id).update_link(self, |link, _| link.close());
    }

    /// Runs the links' timeouts, and divides the receive budget among the connected peers.
    ///
    /// One timer serves all links, and an idle link carries no traffic.
    pub(crate) async fn monitor_links(self: Arc<Self>) {
        loop {
            self.links.remove_unused_peers();
            let peers = self.links.list_peers();
            let (connected_peers, demands): (Vec<_>, Vec<_>) =
                peers.iter().filter_map(|peer| Some((peer, self.check_link(peer)?))).unzip();
            let windows = compute_windows(&demands, self.relay.core_count);
            let is_batching = needs_batching(&demands);
            for (peer, window_bytes) in connected_peers.into_iter().zip(windows) {
                peer.update_link(&self, |link, _| {
                    link.set_window(window_bytes);
                    link.start_batching_period(is_batching);
                });
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns the peer's demand for credit, if it is connected.
    fn check_link(self: &Arc<Self>, peer: &Arc<Peer>) -> Option<u64> {
        // Most of a small relay's links are idle, and need no descriptor.
        let (demand, is_waiting) = peer.update_link(self, |link, now| {
            let is_waiting = link.poll_timeout().is_some_and(|time| time < now + MAX_WAIT_TIME);
            (link.take_demand(), is_waiting || link.get_state() != LinkState::Up)
        });
        if is_waiting {
            self.run_link_timeouts(peer);
        }
        demand
    }

    fn run_link_timeouts(self: &Arc<Self>, peer: &Arc<Peer>) {
        if self.relay.descriptors.is_decommissioned(peer.id) {
            peer.cancel_presentation();
        }
        let descriptor = self.relay.descriptors.get_cached(peer.id);
        let is_replicated =
            descriptor.is_some_and(|descriptor| descriptor.peer_addresses.len() > 1);
        peer.update_link(self, |link, now| {
            link.set_replicated(is_replicated);
            link.handle_timeout(now);
            // Waiting for the next check would add up to its interval to a failover.
            if let Some(time) = link.poll_timeout().filter(|&time| time < now + CHECK_INTERVAL) {
                let (leader, peer) = (self.clone(), peer.clone());
                self.spawn_task(async move {
                    sleep(time.saturating_sub(now)).await;
                    peer.update_link(&leader, Link::handle_timeout);
                });
            }
        })
    }
}

/// Exceeds the deadline of any link that waits for an answer, whether or not its peer is replicated.
const MAX_WAIT_TIME: Duration = Duration::from_mins(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
