//! The links to other relays: one multiplexed connection for each peer, opened on demand.

mod budget;
mod connection;
mod establish;
mod frame;
mod health;
mod keys;
mod pause;
mod peer;
mod read_limit;
mod table;

use std::sync::Arc;

use tokio::time::Instant;
use vireo_protocol::{FlowOperation, PeerMessage, RelayId};

pub(crate) use self::connection::{Permit, get_chunk_bytes};
pub(crate) use self::establish::accept_links;
pub use self::frame::{LinkFrame, PEER_PROTOCOL, create_link_codec};
pub use self::health::PeerStatus;
use self::peer::Peer;
pub(crate) use self::table::Links;
use crate::Leader;

impl Leader {
    /// Sends `message` to `peer`, opening the link if necessary. The message may be lost.
    pub fn send_peer_message(self: &Arc<Self>, peer: RelayId, message: PeerMessage) {
        self.send_frame(&self.links.get_peer(peer), LinkFrame::Message(message));
    }

    fn send_frame(self: &Arc<Self>, peer: &Arc<Peer>, frame: LinkFrame) {
        let (credit_bytes, is_bulk) = match &frame {
            LinkFrame::Message(message) => {
                (message.get_credit_bytes() as u64, get_chunk_bytes(message) >= MIN_BULK_BYTES)
            }
            _ => (0, false),
        };
        let mut state = peer.state.lock();
        state.reserved_bytes -= credit_bytes;
        state.last_used_at = Instant::now();
        if state.awaiting_since.is_none() && is_request(&frame) {
            state.awaiting_since = Some(state.last_used_at);
        }
        if state.connection.is_some() {
            if state.queue_frame(frame, is_bulk) {
                state.credit.sent_bytes += credit_bytes;
            }
            return;
        }
        // Deliveries are repeated after the `LinkChanged` that the lost connection caused.
        if credit_bytes == 0 {
            state.queue_frame(frame, is_bulk);
        }
        drop(state);
        self.open_link(peer.id);
    }
}

/// Returns whether silence after `frame` is a reason to check the connection.
fn is_request(frame: &LinkFrame) -> bool {
    match frame {
        LinkFrame::Message(PeerMessage::FlowRequest(request)) => {
            !matches!(request.operation, FlowOperation::ConfirmRetire { .. })
        }
        LinkFrame::Message(
            PeerMessage::Retire { .. } | PeerMessage::Pull(_) | PeerMessage::OfferMove(_),
        )
        | LinkFrame::KeyRequest(..) => true,
        _ => false,
    }
}

const MIN_BULK_BYTES: usize = 64 << 10;
