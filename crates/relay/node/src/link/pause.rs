//! The peers that the operator has paused, with one stored row each.

use std::sync::Arc;

use vireo_protocol::RelayId;
use vireo_state::{Key, ScanLimit, prefixes};
use vireo_storage::{Ticket, Urgency};

use crate::Leader;

impl Leader {
    /// Stops or resumes deliveries to `id` at once. The ticket resolves when that is durable.
    pub(crate) fn set_peer_paused(self: &Arc<Self>, id: RelayId, is_paused: bool) -> Ticket {
        let (key, mut writer) = (PAUSED_PEERS.join(&id.0), self.commit_queue.create_writer());
        let peer = self.links.get_peer(id);
        // The lock gives concurrent calls the same order in memory and in the log.
        peer.update_link(self, |link, _| {
            link.set_paused(is_paused);
            if is_paused {
                key.write(&mut writer, &());
            } else {
                key.delete(&mut writer);
            }
            writer.commit(Urgency::Immediate)
        })
    }

    /// Restores the stored pauses. Call it before any partition runs.
    pub(crate) fn load_paused_peers(self: &Arc<Self>) {
        let mut reader = self.relay.replica.database().reader();
        let limit = ScanLimit::from_row_count(usize::MAX);
        match PAUSED_PEERS.scan(&mut reader, &[], limit) {
            Ok(page) => {
                for id in page.rows.iter().filter_map(|(key, _)| key.last_chunk()) {
                    self.links
                        .get_peer(RelayId(*id))
                        .update_link(self, |link, _| link.set_paused(true));
                }
            }
            Err(error) => {
                self.relay.metrics.damaged_reads.inc();
                tracing::error!(%error, "cannot read the paused peers, so no peer is paused");
            }
        }
    }
}

const PAUSED_PEERS: Key<()> = Key::new(prefixes::relay::PAUSED_PEERS);
