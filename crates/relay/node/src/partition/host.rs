//! The services that a partition's state machines use.

use std::sync::Arc;
use std::time::Duration;

use vireo_core::{Host, LinkState, Reachability, Rule, TrafficClass};
use vireo_protocol::{AccountId, FlowId, MessageKey, RelayId, Release, Route, RouteRank, Signed};

use crate::Leader;

pub(super) struct LeaderHost(pub Arc<Leader>);

impl Host for LeaderHost {
    fn get_route(&mut self, account: AccountId) -> Option<Route> {
        self.0.relay.routes.get_route(account)
    }

    fn update_route(&mut self, route: Route) {
        self.0.relay.routes.update_route(route);
    }

    fn confirm_route(&mut self, route: Route) {
        self.0.relay.routes.confirm_route(route);
    }

    fn get_confirmed_rank(&mut self, account: AccountId) -> Option<RouteRank> {
        self.0.relay.routes.get_confirmed_rank(account)
    }

    fn is_known_relay(&mut self, relay: RelayId) -> bool {
        relay == self.0.relay.id || self.0.relay.descriptors.contains_relay(relay)
    }

    fn is_decommissioned(&mut self, relay: RelayId) -> bool {
        self.0.relay.descriptors.is_decommissioned(relay)
    }

    fn get_link_state(&mut self, peer: RelayId) -> LinkState {
        self.0.links.get_peer(peer).get_link_state()
    }

    fn get_transit_time(&mut self, peer: RelayId) -> Duration {
        self.0.links.get_peer(peer).get_transit_time()
    }

    fn has_credit(&mut self, peer: RelayId, class: TrafficClass) -> bool {
        self.0.links.get_peer(peer).has_credit(class)
    }

    fn consume_credit(&mut self, peer: RelayId, byte_count: usize) {
        self.0.links.get_peer(peer).reserve_credit(byte_count as u64);
    }

    fn check_reachability(&mut self, account: AccountId) -> Reachability {
        self.0.check_reachability(account)
    }

    fn generate_random(&mut self) -> u64 {
        rand::random()
    }

    fn sign_release(&mut self, release: Release) -> Signed<Release> {
        self.0.relay.key.sign(self.0.relay.federation, release)
    }

    fn record_rule(&mut self, rule: Rule) {
        self.0.relay.metrics.rules[rule as usize].inc();
    }

    fn record_redirect(&mut self, flow: FlowId, key: MessageKey, rank: RouteRank) {
        self.record_rule(Rule::Redirected);
        self.0.relay.metrics.redirects.add_redirect(flow, key, rank);
    }
}
