//! The services that a partition's state machines use.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use vireo_core::{Host, LinkState, Reachability, Rule, TrafficClass};
use vireo_link::CreditUser;
use vireo_protocol::{
    AccountId, ApiError, Envelope, FlowId, MessageKey, RelayId, Release, Route, RouteRank, Signed,
    Verify,
};

use super::ServingRole;
use crate::moderation::Sent;

impl Host for ServingRole {
    fn get_route(&mut self, account: AccountId) -> Option<Route> {
        self.leader.relay.routes.get_route(account)
    }

    fn update_route(&mut self, route: Route) {
        self.leader.relay.routes.update_route(route);
    }

    fn confirm_route(&mut self, route: Route) {
        self.leader.relay.routes.confirm_route(route);
    }

    fn get_confirmed_rank(&mut self, account: AccountId) -> Option<RouteRank> {
        self.leader.relay.routes.get_confirmed_rank(account)
    }

    fn is_route_fresh(&mut self, account: AccountId) -> bool {
        self.leader.relay.routes.is_route_fresh(account)
    }

    fn mark_route_fresh(&mut self, account: AccountId, rank: RouteRank) {
        self.leader.relay.routes.mark_route_fresh(account, rank);
    }

    fn is_known_relay(&mut self, relay: RelayId) -> bool {
        relay == self.leader.relay.id || self.leader.relay.descriptors.contains_relay(relay)
    }

    fn is_decommissioned(&mut self, relay: RelayId) -> bool {
        self.leader.relay.descriptors.is_decommissioned(relay)
    }

    fn get_claim_delay(&mut self, home: RelayId) -> Option<Duration> {
        self.leader.get_claim_delay(home)
    }

    fn may_lack_move(&mut self, fence_epoch: u64, destination: Option<RelayId>) -> bool {
        self.leader.relay.evidence.may_lack_move(fence_epoch, destination)
    }

    fn get_clock_lead(&mut self) -> Duration {
        self.leader.relay.lease.get_clock_lead()
    }

    fn get_clock_lag(&mut self) -> Duration {
        self.leader.relay.lease.get_clock_lag()
    }

    fn get_link_state(&mut self, peer: RelayId) -> LinkState {
        self.last_peer.get_peer(&self.leader.links, peer).get_link_state()
    }

    fn get_protocol_version(&mut self, peer: RelayId) -> u32 {
        self.last_peer.get_peer(&self.leader.links, peer).get_protocol_version()
    }

    fn get_transit_time(&mut self, peer: RelayId) -> Duration {
        self.last_peer.get_peer(&self.leader.links, peer).get_transit_time()
    }

    fn has_credit(&mut self, peer: RelayId, class: TrafficClass) -> bool {
        let user = CreditUser { partition_index: self.partition_index, class };
        self.last_peer.get_peer(&self.leader.links, peer).has_credit(user)
    }

    fn consume_credit(&mut self, peer: RelayId, class: TrafficClass, byte_count: usize) {
        let user = CreditUser { partition_index: self.partition_index, class };
        self.last_peer.get_peer(&self.leader.links, peer).reserve_credit(user, byte_count as u64);
    }

    fn check_reachability(&mut self, account: AccountId) -> Reachability {
        self.leader.check_reachability(account)
    }

    fn set_reserved_bytes(&mut self, byte_count: u64) {
        let reservation = &self.leader.import_reservations[self.partition_index];
        // Each poll calls this, and the partitions share a cache line.
        if reservation.load(SeqCst) != byte_count {
            reservation.store(byte_count, SeqCst);
        }
    }

    fn sum_other_reservations(&mut self) -> u64 {
        let reservations = self.leader.import_reservations.iter().enumerate();
        let others = reservations.filter(|(index, _)| *index != self.partition_index);
        others.map(|(_, reservation)| reservation.load(SeqCst)).sum()
    }

    fn generate_random(&mut self) -> u64 {
        rand::random()
    }

    fn sign_release(&mut self, release: Release) -> Signed<Release> {
        self.leader.relay.key.sign(self.leader.relay.federation, release)
    }

    fn verify_envelope(&mut self, envelope: &Envelope) -> bool {
        envelope.verify(self.leader.relay.federation).is_ok()
    }

    fn admit_messages(
        &mut self,
        sender: AccountId,
        message_count: u32,
        new_recipient_count: u32,
        uptime: Duration,
    ) -> Result<(), ApiError> {
        let mut activity = self.leader.moderation.activity[self.partition_index].lock();
        activity.admit_messages(sender, Sent { message_count, new_recipient_count }, uptime)
    }

    fn record_delivery(&mut self, sender: AccountId, home: RelayId, uptime: Duration) {
        self.leader.moderation.activity[self.partition_index]
            .lock()
            .record_delivery(sender, home, uptime);
    }

    fn record_rule(&mut self, rule: Rule) {
        self.rule_counts[rule as usize] += 1;
    }

    fn record_redirect(&mut self, flow: FlowId, key: MessageKey, rank: RouteRank) {
        self.record_rule(Rule::Redirected);
        self.leader.relay.metrics.redirects.add_redirect(flow, key, rank);
    }
}
