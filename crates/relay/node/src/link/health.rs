//! Periodic checks of the links, and the operator's view and controls.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vireo_core::{Input, LinkState};
use vireo_protocol::RelayId;

use super::budget::update_windows;
use super::connection::Connection;
use super::frame::LinkFrame;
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
            let state = peer.state.lock();
            PeerStatus {
                id: peer.id,
                state: state.get_link_state(),
                is_paused: state.is_paused,
                last_error: state.last_error.clone(),
                retry_delay: state
                    .retry_at
                    .filter(|_| state.is_dialing)
                    .map(|retry_at| retry_at - Instant::now()),
            }
        };
        self.links.list_peers().into_iter().map(get_status).collect()
    }

    /// Ends the backoff of the link to `id` and of its flows.
    pub fn retry_peer(self: &Arc<Self>, id: RelayId) {
        let peer = self.links.get_peer(id);
        peer.state.lock().backoff.reset();
        self.open_link(id);
        peer.retry_requested.notify_waiters();
        self.broadcast_input(&Input::LinkChanged(id));
    }

    /// Closes the link to a relay that has lost its admission.
    pub(crate) fn disconnect_peer(&self, id: RelayId) {
        self.close_connection(id, &mut self.links.get_peer(id).state.lock(), None);
    }

    /// Closes silent and idle links, and divides the receive budget among the active ones.
    ///
    /// One timer serves all links, and an idle link carries no traffic.
    pub(crate) async fn monitor_links(self: Arc<Self>) {
        loop {
            self.links.remove_unused_peers();
            let peers = self.links.list_peers();
            let connections = peers.iter().filter_map(|peer| self.check_link(peer));
            update_windows(&connections.collect::<Vec<_>>(), self.input_queues.len());
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns the peer's connection, if it is still open.
    fn check_link(&self, peer: &Peer) -> Option<Arc<Connection>> {
        let mut state = peer.state.lock();
        state.connection.as_ref()?;
        let silence = state.awaiting_since.map_or(Duration::ZERO, |since| since.elapsed());
        if silence >= REPLICATED_SILENCE_TIMEOUT / 4 {
            let timeout = if self.is_peer_replicated(peer.id) {
                REPLICATED_SILENCE_TIMEOUT
            } else {
                SILENCE_TIMEOUT
            };
            if silence >= timeout {
                self.close_connection(
                    peer.id,
                    &mut state,
                    Some(format!("no answer within {timeout:?}")),
                );
            } else if silence >= timeout / 4 {
                state.queue_frame(LinkFrame::Ping, false);
            }
        } else if state.last_used_at.elapsed() >= IDLE_TIMEOUT {
            self.close_connection(peer.id, &mut state, None);
        }
        state.connection.clone()
    }
}

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(8);
/// About one election, after which another of the peer's nodes can answer.
const REPLICATED_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
