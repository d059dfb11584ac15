//! The relay as the admin API sees it.

use std::sync::atomic::Ordering::Relaxed;

use crate::admin::{LinkStatus, NodeStatus};
use futures_util::future::BoxFuture;
use vireo_core::{AdminQuery, AdminResponse, LinkState};
use vireo_protocol::{ApiError, ErrorCode, RelayId};
use vireo_state::{Key, prefixes};
use vireo_storage::{Database, Ticket, Urgency};

use crate::Relay;
use crate::link::PeerStatus;

impl crate::admin::Backend for Relay {
    fn get_status(&self) -> NodeStatus {
        let storage = self.database().collect_statistics();
        let mirror = self.get_mirror_status();
        NodeStatus {
            relay: self.id,
            url: self.config.api.url.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_seconds: self.metrics.started_at.elapsed().as_secs(),
            is_leader: mirror.is_some() || self.get_leader().is_ok(),
            unavailable_reason: self.check_serving().err(),
            account_count: self.metrics.read_sample(&self.metrics.accounts),
            pending_message_count: self.metrics.read_sample(&self.metrics.outbox_messages),
            connection_count: self.sessions.count_connections(),
            connection_limit: crate::api::get_connection_limit(&self.config.api) as u64,
            is_link_congested: vireo_transport::LINK_MONITOR.is_congested(),
            storage_bytes: storage.disk_bytes,
            unflushed_bytes: storage.unflushed_bytes,
            available_bytes: storage.available_bytes,
            has_disk_space: self.has_disk_space.load(Relaxed),
            // A repair from the mirror ends the damage, but the counter stays.
            is_damaged: self.database().has_found_damage()
                || (mirror.is_none() && self.metrics.damaged_reads.get() > 0),
            lease_remaining_seconds: self.lease.get_remaining_duration().as_secs(),
            lease_error: self.lease.get_last_error().map(|error| error.to_string()),
            mirror,
            mirror_host: self.mirroring.host.get_status(),
        }
    }

    fn database(&self) -> &Database {
        self.replica.database()
    }

    fn is_store_current(&self) -> bool {
        self.get_mirror_status().is_some_and(|status| status.awaits_first_copy)
            || self.replica.subscribe_status().borrow().is_ready
    }

    fn partition_count(&self) -> usize {
        self.partition_count
    }

    fn query_partition(
        &self,
        partition_index: usize,
        query: AdminQuery,
    ) -> BoxFuture<'_, Result<AdminResponse, ApiError>> {
        Box::pin(async move {
            if matches!(query, AdminQuery::DiscardEntries { .. })
                && self.replica.subscribe_status().borrow().members.len() > 1
            {
                let detail = "the other nodes of a replicated relay have intact entries; once they \
                              are ready, erase the damaged node's data directory except mirror/, \
                              and restart it";
                return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
            }
            self.get_leader()?.query_partition(partition_index, query).await
        })
    }

    fn list_links(&self) -> Vec<(RelayId, LinkStatus)> {
        let Ok(leader) = self.get_leader() else { return Vec::new() };
        let describe_link = |peer: PeerStatus| {
            let activity = leader.moderation.activity.iter();
            let link = LinkStatus {
                is_connected: peer.state == LinkState::Up,
                is_paused: peer.is_paused,
                is_blocked: leader.is_relay_blocked(peer.id),
                received_count: activity
                    .map(|counts| counts.lock().count_deliveries(peer.id))
                    .sum(),
                last_error: peer.last_error.filter(|_| peer.state == LinkState::Unreachable),
                next_retry_ms: peer.retry_delay.map(|delay| delay.as_millis() as u64),
            };
            (peer.id, link)
        };
        leader.list_peers().into_iter().map(describe_link).collect()
    }

    fn get_peer_url(&self, peer: RelayId) -> Option<String> {
        self.descriptors.get_cached(peer)?.record.client_urls.into_iter().next()
    }

    fn retry_peer(&self, peer: RelayId) -> Result<(), ApiError> {
        self.get_leader().map(|leader| leader.retry_peer(peer))
    }

    fn write_probe(&self) -> Option<Ticket> {
        // Concurrent probes must commit their writes of one key in the order of those writes.
        static PROBE_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _guard = PROBE_LOCK.lock();
        let mut writer = self.get_leader().ok()?.commit_queue.create_writer();
        Key::new(prefixes::relay::WRITE_PROBE).write(&mut writer, &());
        Some(writer.commit(Urgency::Immediate))
    }

    fn set_peer_paused(&self, peer: RelayId, is_paused: bool) -> Result<Ticket, ApiError> {
        self.get_leader().map(|leader| leader.set_peer_paused(peer, is_paused))
    }
}
