//! The sockets, tasks and clocks of the links to other relays. [`vireo_link::Link`] has their rules.

mod accept;
mod channel;
mod chunks;
mod claim_delay;
mod connection;
mod dial;
mod ephemerals;
mod error;
mod health;
mod keys;
mod offers;
mod pause;
mod peer;
mod reachability;
mod read_limit;
mod reader;
mod receipts;
mod table;
mod writer;

use std::sync::Arc;

use vireo_link::Link;
use vireo_protocol::{LinkFrame, PeerMessage, RelayId};

pub(crate) use self::accept::accept_links;
pub use self::channel::create_link_codec;
pub(crate) use self::connection::Permit;
pub use self::health::PeerStatus;
pub(crate) use self::table::{LastPeer, Links};
pub(crate) use self::writer::Writer;
use crate::Leader;

impl Leader {
    /// Sends `message` to `peer`, opening the link if necessary. The message may be lost.
    pub(crate) fn send_peer_message(
        self: &Arc<Self>,
        last_peer: &mut LastPeer,
        peer: RelayId,
        message: PeerMessage,
    ) {
        let peer = last_peer.get_peer(&self.links, peer);
        if message.get_credit_bytes() > 0 {
            peer.sample_write();
        }
        peer.update_link(self, |link, now| link.send_frame(now, LinkFrame::Message(message)));
    }

    /// Returns the credit that `message` has reserved, because it will not be sent.
    pub(crate) fn discard_peer_message(self: &Arc<Self>, peer: RelayId, message: &PeerMessage) {
        let byte_count = message.get_credit_bytes() as u64;
        self.links.get_peer(peer).update_link(self, |link, _| link.cancel_reservation(byte_count));
    }

    /// Starts to dial `peer`, unless the link is up or being dialed.
    pub(crate) fn open_link(self: &Arc<Self>, peer: RelayId) {
        self.links.get_peer(peer).update_link(self, Link::open);
    }

    fn send_frame(self: &Arc<Self>, peer: RelayId, frame: LinkFrame) {
        self.links.get_peer(peer).update_link(self, |link, now| link.send_frame(now, frame));
    }
}
