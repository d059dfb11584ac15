//! The admission of the accounts that a peer offers.

use std::sync::Arc;

use vireo_core::Input;
use vireo_protocol::{PeerMessage, RelayId};

use super::Permit;
use crate::Leader;
use crate::partition::Completion;

impl Leader {
    /// Handles the `OfferMove` in `message` if `peer` is admitted and registered as closing.
    /// `permit` bounds the offers that wait for the directory.
    pub(super) fn admit_offer(
        self: &Arc<Self>,
        peer: RelayId,
        message: PeerMessage,
        permit: Permit,
    ) {
        if !self.relay.config.admission.admits_drain_from(peer) {
            return;
        }
        let leader = self.clone();
        self.spawn_task(async move {
            if leader.relay.descriptors.confirm_closing(peer).await {
                leader.send_input(Input::Peer { peer, message }, Completion::Permit(permit));
            }
        });
    }
}
