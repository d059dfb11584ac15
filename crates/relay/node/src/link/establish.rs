//! Dialing, accepting and replacing connections.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::select_ok;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use vireo_core::Input;
use vireo_protocol::{RelayDescriptor, RelayId, Signed};
use vireo_transport::Listener;

use super::budget::get_min_window_bytes;
use super::connection::{Channel, Connection};
use super::frame::{LinkFrame, PEER_PROTOCOL};
use super::peer::{Peer, PeerState, SendCredit};
use crate::{Leader, Relay};

/// Hands each connection of an admitted relay to the `Leader`. A node that is not serving
/// closes it, so that the peer tries the relay's other nodes.
pub(crate) async fn accept_links(relay: Arc<Relay>, mut listener: Listener) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    loop {
        let accepted = listener.accept().await;
        let (Ok(leader), Ok(permit)) =
            (relay.get_serving_leader(), handshakes.clone().try_acquire_owned())
        else {
            continue;
        };
        let id = RelayId(accepted.peer_key);
        leader.clone().spawn_task(async move {
            let handshake = async {
                ensure!(id != leader.relay.id, "the peer has this relay's key");
                leader.authorize_peer(id).await?;
                Channel::negotiate(accepted.stream).await
            };
            let result = handshake.await;
            drop(permit);
            match result {
                Ok(channel) => leader.install_connection(
                    leader.links.get_peer(id),
                    channel,
                    id < leader.relay.id,
                ),
                Err(error) => tracing::debug!(peer = %id, "refused a link: {error:#}"),
            }
        });
    }
}

impl Leader {
    /// Starts to dial `id`, unless the link is up or being dialed.
    pub(crate) fn open_link(self: &Arc<Self>, id: RelayId) {
        let peer = self.links.get_peer(id);
        let mut state = peer.state.lock();
        state.is_needed = true;
        if state.connection.is_none() && !std::mem::replace(&mut state.is_dialing, true) {
            self.spawn_task(self.clone().dial_while_needed(peer.clone()));
        }
    }

    async fn dial_while_needed(self: Arc<Self>, peer: Arc<Peer>) {
        loop {
            let retry_at = peer.state.lock().retry_at;
            if let Some(retry_at) = retry_at {
                let _ = timeout_at(retry_at, peer.retry_requested.notified()).await;
            }
            {
                let mut state = peer.state.lock();
                state.retry_at = None;
                if state.connection.is_some() || !std::mem::take(&mut state.is_needed) {
                    state.is_dialing = false;
                    return;
                }
            }
            match self.dial_peer(peer.id).await {
                Ok(channel) => {
                    self.install_connection(peer.clone(), channel, self.relay.id < peer.id)
                }
                Err(error) => self.record_dial_failure(&peer, &error),
            }
        }
    }

    fn record_dial_failure(self: &Arc<Self>, peer: &Peer, error: &anyhow::Error) {
        let mut state = peer.state.lock();
        if state.connection.is_some() {
            return;
        }
        let delay = state.backoff.next_delay();
        state.retry_at = Some(Instant::now() + delay);
        state.last_error = Some(format!("{error:#}"));
        state.discard_output();
        if !std::mem::replace(&mut state.is_unreachable, true) {
            tracing::warn!(peer = %peer.id, "the peer is unreachable: {error:#}");
            self.broadcast_input(&Input::LinkChanged(peer.id));
        }
        if delay >= MIN_DESCRIPTOR_REFRESH_DELAY {
            // The change feed may have missed a new address. A failure keeps the cached one.
            // In a partition, each pair of separated relays repeats this, so it avoids the leader.
            let (descriptors, id) = (self.relay.descriptors.clone(), peer.id);
            self.spawn_task(async move { drop(descriptors.refresh_from_nearest_node(id).await) });
        }
    }

    async fn dial_peer(&self, id: RelayId) -> anyhow::Result<Channel> {
        if id == self.relay.id {
            // The link to this relay reads what it writes, so local messages take the same path.
            let (writer, reader) = tokio_util::io::simplex::new(LOOPBACK_BUFFER_BYTES);
            return Channel::negotiate(tokio::io::join(reader, writer)).await;
        }
        let descriptor = self.authorize_peer(id).await?;
        ensure!(!descriptor.peer_addresses.is_empty(), "the peer's descriptor has no address");
        // All nodes are dialed at once, because a paused one accepts TCP and never answers.
        // Each node of a group is dialed repeatedly for a while, because it may win an election.
        let retry_until = Instant::now()
            + if descriptor.peer_addresses.len() > 1 { FAILOVER_DURATION } else { Duration::ZERO };
        let attempts = descriptor
            .peer_addresses
            .iter()
            .map(|address| Box::pin(self.dial_node(id, address, retry_until)));
        Ok(select_ok(attempts).await?.0)
    }

    async fn dial_node(
        &self,
        id: RelayId,
        address: &str,
        retry_until: Instant,
    ) -> anyhow::Result<Channel> {
        loop {
            let attempt = async {
                Channel::negotiate(self.relay.dialer.dial(address, &id.0, PEER_PROTOCOL).await?)
                    .await
            };
            match attempt.await {
                Err(_) if Instant::now() < retry_until => sleep(FAILOVER_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    async fn authorize_peer(&self, id: RelayId) -> anyhow::Result<Signed<RelayDescriptor>> {
        ensure!(!self.relay.config.peers.blocklist.contains(&id), "the peer is in peers.blocklist");
        self.relay
            .descriptors
            .get(id)
            .await?
            .context("the peer is not an admitted relay of this federation")
    }

    /// Makes `channel` the link's connection, unless it has lost against a simultaneous dial.
    fn install_connection(self: &Arc<Self>, peer: Arc<Peer>, channel: Channel, is_preferred: bool) {
        let window_bytes = get_min_window_bytes(self.input_queues.len());
        let connection =
            Arc::new(Connection::new(is_preferred, peer.read_limits.clone(), window_bytes));
        {
            let mut state = peer.state.lock();
            if let Some(current) = &state.connection {
                if current.is_preferred
                    && !is_preferred
                    && current.opened_at.elapsed() < SIMULTANEOUS_DIAL_DURATION
                {
                    return;
                }
                self.close_connection(peer.id, &mut state, None);
            }
            state.connection = Some(connection.clone());
            (state.is_unreachable, state.retry_at, state.awaiting_since) = (false, None, None);
            state.last_used_at = Instant::now();
            state.backoff.reset();
            if let Some(receipt) = state.receipt {
                state.queue_frame(LinkFrame::Receipt(receipt), false);
            }
            state.is_credit_awaited = true;
        }
        peer.retry_requested.notify_waiters();
        let leader = self.clone();
        self.spawn_task(async move {
            let result = connection.run(&leader, &peer, channel).await;
            let mut state = peer.state.lock();
            if !connection.closing.is_cancelled() {
                leader.close_connection(
                    peer.id,
                    &mut state,
                    result.err().map(|error| format!("{error:#}")),
                );
            }
        });
    }

    pub(super) fn close_connection(
        &self,
        id: RelayId,
        state: &mut PeerState,
        error: Option<String>,
    ) {
        let Some(connection) = state.connection.take() else { return };
        connection.closing.cancel();
        state.discard_output();
        state.credit = SendCredit::default();
        // A peer that closes each connection at once is not dialed in a tight loop.
        state.retry_at = Some(connection.opened_at + MIN_REDIAL_INTERVAL);
        state.last_error = error.or(state.last_error.take());
        self.broadcast_input(&Input::LinkChanged(id));
    }

    pub(super) fn is_peer_replicated(&self, id: RelayId) -> bool {
        self.relay
            .descriptors
            .get_cached(id)
            .is_some_and(|descriptor| descriptor.peer_addresses.len() > 1)
    }
}

impl PeerState {
    fn discard_output(&mut self) {
        (self.buffer, self.bulk_frames, self.key_requests) = Default::default();
    }
}

const MAX_HANDSHAKES: usize = 1024;
const LOOPBACK_BUFFER_BYTES: usize = 256 << 10;
const SIMULTANEOUS_DIAL_DURATION: Duration = Duration::from_secs(1);
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_DESCRIPTOR_REFRESH_DELAY: Duration = Duration::from_secs(2);
const FAILOVER_DURATION: Duration = Duration::from_secs(3);
const FAILOVER_RETRY_DELAY: Duration = Duration::from_millis(100);
