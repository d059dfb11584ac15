//! The peers that the operator has paused, with one stored row each.

use bytes::Bytes;
use vireo_core::Input;
use vireo_protocol::RelayId;
use vireo_state::{Keyspace, ScanLimit, State};
use vireo_storage::{Ticket, Urgency};

use crate::Leader;

impl Leader {
    /// Stops or resumes deliveries to `id` at once. The ticket resolves when that is durable.
    pub(crate) fn set_peer_paused(&self, id: RelayId, is_paused: bool) -> Ticket {
        let (key, mut writer) =
            ([&[KEY_PREFIX], &id.0[..]].concat(), self.commit_queue.create_writer());
        if is_paused {
            writer.put(Keyspace::Records, &key, Bytes::new());
        } else {
            writer.delete(Keyspace::Records, &key);
        }
        let peer = self.links.get_peer(id);
        // The lock gives concurrent calls the same order in memory and in the log.
        let mut state = peer.state.lock();
        state.is_paused = is_paused;
        self.broadcast_input(&Input::CreditAvailable(id));
        writer.commit(Urgency::Immediate)
    }

    /// Restores the stored pauses. Call it before any partition runs.
    pub(crate) fn load_paused_peers(&self) {
        let reader = self.relay.replica.database().reader();
        let limit = ScanLimit::from_row_count(usize::MAX);
        match reader.scan(Keyspace::Records, &[KEY_PREFIX], &[KEY_PREFIX + 1], limit) {
            Ok(rows) => {
                for id in rows.iter().filter_map(|(key, _)| key.last_chunk()) {
                    self.links.get_peer(RelayId(*id)).state.lock().is_paused = true;
                }
            }
            Err(error) => {
                self.relay.metrics.damaged_reads.inc();
                tracing::error!(%error, "cannot read the paused peers, so no peer is paused");
            }
        }
    }
}

/// Above every account slot.
const KEY_PREFIX: u8 = 0xf1;
