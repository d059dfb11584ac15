//! The peers of one term.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use vireo_link::{Link, get_min_window_bytes};
use vireo_protocol::RelayId;

use super::peer::Peer;
use super::reachability::ReachabilityCache;
use super::writer::WriteQueue;

/// An imported flow can name any id as its peer, so ids that are not known relays are bounded.
pub(crate) struct Links {
    pub(super) reachability: ReachabilityCache,
    pub(crate) write_queue: Arc<WriteQueue>,
    own_id: RelayId,
    core_count: usize,
    peers: RwLock<HashMap<RelayId, Arc<Peer>>>,
    is_known_relay: Box<dyn Fn(RelayId) -> bool + Send + Sync>,
}

impl Links {
    pub fn new(
        own_id: RelayId,
        core_count: usize,
        loop_count: usize,
        is_known_relay: impl Fn(RelayId) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            own_id,
            core_count,
            write_queue: Arc::new(WriteQueue::new(loop_count)),
            peers: RwLock::default(),
            reachability: ReachabilityCache::default(),
            is_known_relay: Box::new(is_known_relay),
        }
    }

    /// In a full table, an unknown id gets a temporary entry that is unreachable and not dialed.
    pub fn get_peer(&self, id: RelayId) -> Arc<Peer> {
        if let Some(peer) = self.peers.read().get(&id) {
            return peer.clone();
        }
        let window_bytes = get_min_window_bytes(self.core_count);
        let mut link = Link::new(Duration::ZERO, self.own_id, id, window_bytes);
        let mut peers = self.peers.write();
        if peers.len() < MAX_UNKNOWN_PEERS || (self.is_known_relay)(id) {
            return peers.entry(id).or_insert_with(|| Arc::new(Peer::new(id, link))).clone();
        }
        link.disable();
        Arc::new(Peer::new(id, link))
    }

    pub(super) fn list_peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().values().cloned().collect()
    }

    /// Removes the unknown ids that no connection, dial, delivery or pause refers to.
    pub(super) fn remove_unused_peers(&self) {
        let is_unused = |peer: &mut Peer| {
            peer.read_link(Link::get_unused_duration) >= UNKNOWN_PEER_RETENTION
                && !(self.is_known_relay)(peer.id)
        };
        self.peers.write().retain(|_, peer| !Arc::get_mut(peer).is_some_and(is_unused));
    }
}

/// Remembers the last result of [`Links::get_peer`], whose lock and reference count all loops share.
/// It keeps that peer in the table, so it should live for one batch.
#[derive(Default)]
pub(crate) struct LastPeer(Option<Arc<Peer>>);

impl LastPeer {
    pub fn get_peer(&mut self, links: &Links, id: RelayId) -> &Arc<Peer> {
        self.0.take_if(|peer| peer.id != id);
        self.0.get_or_insert_with(|| links.get_peer(id))
    }
}

const MAX_UNKNOWN_PEERS: usize = 16_384;
const UNKNOWN_PEER_RETENTION: Duration = Duration::from_secs(600);

#[cfg(test)]
mod tests {
    use vireo_core::LinkState;
    use vireo_protocol::Digest;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unknown_ids_are_bounded_expire_and_exclude_no_known_relay() {
        let known_id = RelayId([1; 32]);
        let links = Links::new(known_id, 1, 1, move |id| id == known_id);
        let get_link_state = |id| links.get_peer(id).get_link_state();
        let create_id = |index: usize| RelayId(Digest::compute(&[&index.to_be_bytes()]).0);
        for index in 0..MAX_UNKNOWN_PEERS {
            let class = vireo_core::TrafficClass::Live;
            let user = vireo_link::CreditUser { partition_index: 0, class };
            links.get_peer(create_id(index)).reserve_credit(user, u64::from(index == 0));
        }
        assert_eq!(get_link_state(create_id(MAX_UNKNOWN_PEERS)), LinkState::Unreachable);
        assert_eq!(get_link_state(known_id), LinkState::Connecting);
        assert_eq!(links.list_peers().len(), MAX_UNKNOWN_PEERS + 1);

        tokio::time::advance(UNKNOWN_PEER_RETENTION).await;
        links.remove_unused_peers();
        assert_eq!(links.list_peers().len(), 2);
    }
}
