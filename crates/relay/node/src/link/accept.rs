//! Connections that peers open.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use vireo_core::LinkState;
use vireo_link::{DialPurpose, Origin, create_hello, parse_hello};
use vireo_protocol::node_query::NODE_QUERY_PROTOCOL;
use vireo_protocol::{LinkFrame, MIRROR_PROTOCOLS, RelayDescriptor, RelayId, Signed};
use vireo_transport::{Accepted, Listener};

use super::channel::Handshake;
use super::error::LinkError;
use crate::Relay;
use crate::api::Backend;

/// Hands each connection of an admitted relay to the `Leader`.
pub(crate) async fn accept_links(relay: Arc<Relay>, mut listener: Listener) {
    // An unknown key waits for the directory, and must not exclude the known relays meanwhile.
    let [known_permits, unknown_permits] =
        [MAX_KNOWN_HANDSHAKES, MAX_UNKNOWN_HANDSHAKES].map(|count| Arc::new(Semaphore::new(count)));
    let mut handshakes = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        if MIRROR_PROTOCOLS.get_version(accepted.alpn_name()).is_some() {
            relay.mirroring.host.accept_connection(accepted);
            continue;
        }
        while handshakes.try_join_next().is_some() {}
        let id = RelayId(accepted.peer_key);
        let permits =
            if relay.descriptors.contains_relay(id) { &known_permits } else { &unknown_permits };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let relay = relay.clone();
        handshakes.spawn(async move {
            if accepted.alpn_name() == Some(NODE_QUERY_PROTOCOL) {
                let _ = relay.answer_node_query(accepted).await;
            } else if let Err(error) = relay.accept_link(id, accepted).await {
                tracing::debug!(peer = %id, "refused a link: {error}");
            }
            drop(permit);
        });
    }
}

impl Relay {
    async fn accept_link(&self, id: RelayId, accepted: Accepted) -> Result<(), LinkError> {
        if id == self.id {
            return Err(LinkError::SameKey);
        }
        if id.0 == self.federation.0 {
            // The directory only probes the port.
            return Ok(());
        }
        // A follower holds the connection through an election, which saves repeated handshakes.
        if self.get_serving_leader().is_err() {
            let _ = self.wait_for_info().await;
        }
        let leader = self.get_serving_leader().map_err(|_| LinkError::NotServing)?;
        self.authorize_peer(id).await?;
        let mut handshake = Handshake::new(accepted.stream.into(), accepted.round_trip)?;
        let hello = parse_hello(handshake.read_frame().await?);
        let peer = leader.links.get_peer(id);
        if matches!(hello, Ok((DialPurpose::Failover, _))) && peer.get_link_state() == LinkState::Up
        {
            return handshake.write_frame(LinkFrame::AlreadyConnected).await;
        }
        // An incompatible peer gets this too, so that it can tell its own operator why.
        handshake.write_frame(create_hello(DialPurpose::Connect)).await?;
        match hello {
            Ok((_, protocol_version)) => {
                let channel = handshake.into_channel(protocol_version)?;
                peer.install_connection(&leader, channel, Origin::Accepted)
            }
            Err(violation) => peer.record_violation(violation),
        }
        Ok(())
    }

    pub(super) async fn authorize_peer(
        &self,
        id: RelayId,
    ) -> Result<Signed<RelayDescriptor>, LinkError> {
        if self.settings.blocklist.contains(&id) {
            return Err(LinkError::Blocklisted);
        }
        self.descriptors.get(id).await?.ok_or(LinkError::NotAdmitted)
    }
}

/// Admits every relay of a federation failing over at once.
const MAX_KNOWN_HANDSHAKES: usize = 1024;
const MAX_UNKNOWN_HANDSHAKES: usize = 512;
