//! The admission of the accounts that a peer offers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use vireo_core::Input;
use vireo_protocol::node_query::DrainAdmission;
use vireo_protocol::{LinkFrame, OfferRefusal, PeerMessage, RelayId};

use super::Permit;
use crate::Leader;
use crate::partition::Completion;

impl Leader {
    /// Returns whether this relay takes the accounts of `home` in a drain or a takeover.
    pub(crate) fn get_drain_admission(&self, home: RelayId) -> DrainAdmission {
        let admission = &self.relay.settings.get_config().admission;
        if self.relay.fleet.contains_cell(home) && !self.is_relay_blocked(home) {
            DrainAdmission::Open
        } else if !admission.admits_drain_from(home) || self.is_relay_blocked(home) {
            DrainAdmission::Refused
        } else if admission.admits_all_moves_from(home) {
            DrainAdmission::Open
        } else {
            DrainAdmission::LastResort
        }
    }

    /// Handles the `OfferMove` in `message` if the account's home is admitted, and `peer` is that
    /// home while it is closing or a cell of the same fleet, or its exporter.
    /// `permit` bounds the offers that wait for the directory.
    pub(super) fn admit_offer(
        self: &Arc<Self>,
        peer: RelayId,
        message: PeerMessage,
        permit: Permit,
    ) {
        let PeerMessage::OfferMove { current, .. } = &message else { return };
        let home = current.home;
        let report_refusal = |cause| self.send_frame(peer, LinkFrame::OfferRefused(cause));
        let is_fleet_hop = peer == home && self.relay.fleet.contains_cell(home);
        if self.get_drain_admission(home) == DrainAdmission::Refused {
            return report_refusal(OfferRefusal::NotAdmitted);
        }
        // The partition refuses for these causes, unless the move has already started.
        if self.relay.is_closing() {
            report_refusal(OfferRefusal::Closing);
        } else if !self.relay.has_disk_space.load(Relaxed) {
            report_refusal(OfferRefusal::DiskFull);
        } else if self.links.reachability.has_failure() {
            report_refusal(OfferRefusal::PeerPortUnreachable);
        }
        let leader = self.clone();
        self.spawn_task(async move {
            let (descriptors, admission) =
                (&leader.relay.descriptors, &leader.relay.settings.get_config().admission);
            if !is_fleet_hop && !descriptors.confirm_offer_source(peer, home).await {
                return;
            }
            // A drain closes its relay, but a relay can return from a takeover and gain new accounts.
            if peer != home
                && !admission.admits_all_moves_from(home)
                && descriptors.may_be_repeated_takeover(home).await
            {
                return leader.send_frame(peer, LinkFrame::OfferRefused(OfferRefusal::NotAdmitted));
            }
            leader.send_input(Input::Peer { peer: home, message }, Completion::Permit(permit));
        });
    }
}
