//! The admission of the accounts that a peer offers.

use std::sync::Arc;

use vireo_core::Input;
use vireo_protocol::{PeerMessage, RelayId};

use super::Permit;
use crate::Leader;
use crate::partition::Completion;

impl Leader {
    /// Handles the `OfferMove` in `message` if the account's home is admitted, and `peer` is that
    /// home while it is closing, or its exporter.
    /// `permit` bounds the offers that wait for the directory.
    pub(super) fn admit_offer(
        self: &Arc<Self>,
        peer: RelayId,
        message: PeerMessage,
        permit: Permit,
    ) {
        let PeerMessage::OfferMove { current, .. } = &message else { return };
        let home = current.home;
        if !self.relay.config.admission.admits_drain_from(home)
            || self.relay.config.peers.blocklist.contains(&home)
        {
            return;
        }
        let leader = self.clone();
        self.spawn_task(async move {
            if leader.relay.descriptors.confirm_offer_source(peer, home).await {
                leader.send_input(Input::Peer { peer: home, message }, Completion::Permit(permit));
            }
        });
    }
}
