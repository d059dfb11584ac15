//! Connections that this relay opens.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::time::{Instant, sleep};
use vireo_link::{DialPurpose, Link, Origin, create_hello, parse_hello};
use vireo_protocol::{LinkFrame, PEER_PROTOCOL, RelayId};
use vireo_reliability::{Backoff, Jitter};

use super::channel::{Channel, Handshake};
use super::error::LinkError;
use super::peer::Peer;
use crate::{Leader, Relay};

/// `None` if the node that answered already has the link's connection.
type DialResult = Result<Option<Channel>, LinkError>;

/// Executes one `LinkEvent::Dial`.
pub(super) async fn run_dial(leader: Arc<Leader>, peer: Arc<Peer>, purpose: DialPurpose) {
    match leader.relay.dial_peer(peer.id, purpose).await {
        Ok(Some(channel)) => peer.install_connection(&leader, channel, Origin::Dialed),
        Ok(None) => peer.update_link(&leader, Link::handle_already_connected),
        Err(error) => peer.handle_dial_failure(&leader, error),
    }
}

impl Relay {
    async fn dial_peer(&self, id: RelayId, purpose: DialPurpose) -> DialResult {
        if id == self.id {
            return Ok(Some(Channel::new_loopback()));
        }
        let addresses = &self.authorize_peer(id).await?.peer_addresses;
        let retry_until = match addresses.len() {
            0 => return Err(LinkError::NoAddress),
            1 => Instant::now(),
            _ => Instant::now() + FAILOVER_DURATION,
        };
        // All nodes are dialed at once, because a paused one accepts TCP and never answers.
        let attempts = addresses
            .iter()
            .map(|address| Box::pin(self.dial_node_until(id, address, purpose, retry_until)));
        Ok(select_ok(attempts).await?.0)
    }

    /// A node that is restarting may yet win the election.
    async fn dial_node_until(
        &self,
        id: RelayId,
        address: &str,
        purpose: DialPurpose,
        retry_until: Instant,
    ) -> DialResult {
        let mut failure_count = 0;
        loop {
            let result = self.dial_node(id, address, purpose).await;
            let delay = BACKOFF.compute_jittered_delay(failure_count, Jitter::Half, rand::random());
            if result.is_ok() || Instant::now() + delay > retry_until {
                return result;
            }
            sleep(delay).await;
            failure_count += 1;
        }
    }

    async fn dial_node(&self, id: RelayId, address: &str, purpose: DialPurpose) -> DialResult {
        let started_at = Instant::now();
        let stream = self.dialer.dial(address, &id.0, PEER_PROTOCOL).await?;
        // TCP and TLS take one round trip each.
        let mut handshake = Handshake::new(stream.into(), started_at.elapsed() / 2)?;
        handshake.write_frame(create_hello(purpose)).await?;
        let frame = handshake.read_frame().await?;
        if purpose == DialPurpose::Failover && frame == LinkFrame::AlreadyConnected {
            return Ok(None);
        }
        let (_, protocol_version) = parse_hello(frame)?;
        Ok(Some(handshake.into_channel(protocol_version)?))
    }
}

const FAILOVER_DURATION: Duration = Duration::from_secs(3);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
