//! The large chunks of moves that a connection has accepted, and that may not have arrived yet.

use std::collections::VecDeque;

use vireo_protocol::{AccountId, LinkFrame, PeerMessage};

use crate::liveness::BUSY_BYTES;

/// A pull is repeated when either relay's commit is slow, and the source answers each repetition.
/// An open connection loses nothing, so it need not carry a chunk again before a `Pong` has shown its arrival.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ChunksInTransit {
    /// Oldest first.
    ids: VecDeque<ChunkId>,
    /// How many of the first `ids` precede the last `Ping`.
    pinged_count: usize,
}

/// The account, the transfer id and the chunk index.
pub(crate) type ChunkId = (AccountId, u64, u64);

/// Returns `None` unless `frame`, of `byte_count` bytes, is a chunk that is large enough to cause a `Ping`.
pub(crate) fn get_chunk_id(frame: &LinkFrame, byte_count: u64) -> Option<ChunkId> {
    let LinkFrame::Message(PeerMessage::PullReply(reply)) = frame else { return None };
    (byte_count >= BUSY_BYTES).then_some((reply.account, reply.transfer_id, reply.chunk_index))
}

impl ChunksInTransit {
    pub fn contains(&self, id: &ChunkId) -> bool {
        self.ids.contains(id)
    }

    pub fn record_chunk(&mut self, id: ChunkId) {
        if self.ids.len() < MAX_CHUNK_COUNT {
            self.ids.push_back(id);
        }
    }

    pub fn record_ping(&mut self) {
        self.pinged_count = self.ids.len();
    }

    pub fn record_pong(&mut self) {
        self.ids.drain(..std::mem::take(&mut self.pinged_count));
    }
}

/// Further chunks are not recorded, so their repetitions are sent.
const MAX_CHUNK_COUNT: usize = 256;
