//! A peer link on which a test sends exact messages under the identity of one of its own relays.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio_util::codec::Framed;
use vireo_faults::{ActiveFault, Fault};
use vireo_link::FrameCompactor;
use vireo_protocol::{
    CommittedRoute, FlowOperation, FlowRequest, LinkFrame, PEER_PROTOCOL, PROTOCOL_VERSION,
    PeerMessage, Verdict,
};
use vireo_relay::create_link_codec;
use vireo_transport::{ClientStream, DialPolicy, Dialer, FrameCodec, Identity};

use super::{TestFederation, apply_timeout};

const UNLIMITED_CREDIT: LinkFrame = LinkFrame::Credit { completed_bytes: 0, window_bytes: 1 << 40 };

/// One link to a running relay.
pub struct RawPeer {
    link: Framed<ClientStream, FrameCodec<LinkFrame>>,
    compactor: FrameCompactor,
    _outage: ActiveFault,
}

impl RawPeer {
    /// Kills the relay with `own_index` and connects under its identity to the relay with `peer_index`.
    pub async fn replace_relay(
        federation: &TestFederation,
        own_index: usize,
        peer_index: usize,
    ) -> Self {
        let _outage = federation.inject_relay_fault(Fault::ProcessKill, own_index).await;
        // A link that is younger than this may win against the new one as a simultaneous dial.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let identity = Identity::from_seed(&federation.get_relay(own_index).key.to_seed());
        let dialer = Dialer::new(
            identity,
            DialPolicy {
                source_address: None,
                allow_private_addresses: true,
                timeout: super::TIMEOUT,
            },
        );
        let peer = federation.get_relay(peer_index);
        let stream = dialer.dial(&peer.peer_addresses[0], &peer.id.0, PEER_PROTOCOL).await.unwrap();
        let mut link = Framed::new(stream, create_link_codec());
        link.send(LinkFrame::Hello { protocol_versions: vec![PROTOCOL_VERSION] }).await.unwrap();
        assert!(matches!(apply_timeout(link.next()).await, Some(Ok(LinkFrame::Hello { .. }))));
        link.send(UNLIMITED_CREDIT).await.unwrap();
        let compactor = FrameCompactor::new(federation.get_relay(own_index).id, peer.id);
        Self { link, compactor, _outage }
    }

    /// Sends a flow request and waits for its verdict.
    pub async fn request_verdict(
        &mut self,
        sender_route: CommittedRoute,
        operation: FlowOperation,
    ) -> Verdict {
        self.send_message(PeerMessage::FlowRequest(FlowRequest {
            backlog: false,
            sender_route,
            incarnation: 1,
            attempt: 0,
            operation,
        }))
        .await;
        loop {
            if let PeerMessage::FlowReply(reply) = self.read_message().await {
                return reply.verdict;
            }
        }
    }

    /// Sends one message.
    pub async fn send_message(&mut self, message: PeerMessage) {
        self.link.send(self.compactor.compact_frame(LinkFrame::Message(message))).await.unwrap();
    }

    /// Waits for the next message, answering pings meanwhile.
    pub async fn read_message(&mut self) -> PeerMessage {
        apply_timeout(async {
            loop {
                let frame = self.link.next().await.expect("the relay closed the link").unwrap();
                match self.compactor.expand_frame(frame).unwrap() {
                    LinkFrame::Message(message) => return message,
                    LinkFrame::Ping => self.link.send(LinkFrame::Pong).await.unwrap(),
                    _ => {}
                }
            }
        })
        .await
    }
}
