//! The frames that wait for transmission, and their order.

use std::collections::VecDeque;

use vireo_protocol::{LinkFrame, PeerMessage, PullReply, PullResult, Verdict, encode};

/// Each batch has all ordinary frames, one bulk frame and a few chunks of attachments. So the chunks of
/// moves and of attachments delay other frames, and each other, little.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SendQueue {
    ordinary_frames: Vec<LinkFrame>,
    ordinary_bytes: u64,
    /// The next batch is probably as long, and each growth would copy its frames.
    last_batch_length: usize,
    bulk_frames: VecDeque<LinkFrame>,
    attachment_frames: VecDeque<LinkFrame>,
}

impl SendQueue {
    /// Queues `frame` of `byte_count` bytes, or returns false if the queue is full.
    pub fn push_frame(&mut self, frame: LinkFrame, byte_count: u64, is_connected: bool) -> bool {
        // Each copy that accumulates during a dial would be answered with the same chunk.
        if !is_connected && is_pull(&frame) && self.ordinary_frames.contains(&frame) {
            return true;
        }
        if let LinkFrame::ChunkResponse(_, Ok(_)) = frame {
            let has_capacity = is_connected && self.attachment_frames.len() < MAX_ATTACHMENT_FRAMES;
            self.attachment_frames.extend(has_capacity.then_some(frame));
            return has_capacity;
        }
        let is_bulk = byte_count >= MIN_BULK_BYTES
            && matches!(frame, LinkFrame::Message(PeerMessage::PullReply(_)));
        let max_bytes = match frame {
            LinkFrame::Ephemeral(_) => MAX_BYTES_BEFORE_EPHEMERAL,
            _ if is_connected => MAX_ORDINARY_BYTES,
            _ => MAX_UNCONNECTED_BYTES,
        };
        if !is_bulk && self.ordinary_bytes < max_bytes {
            if self.ordinary_frames.is_empty() {
                self.ordinary_frames.reserve_exact(self.last_batch_length * 3 / 2 + 2);
            }
            self.ordinary_bytes += byte_count;
            self.ordinary_frames.push(frame);
        } else if is_bulk && is_connected && self.bulk_frames.len() < MAX_BULK_FRAMES {
            // The account of a last chunk is fenced, and a timeout would discard its whole copy.
            let index = match has_release(&frame) {
                true => self.bulk_frames.partition_point(has_release),
                false => self.bulk_frames.len(),
            };
            self.bulk_frames.insert(index, frame);
        } else {
            return false;
        }
        true
    }

    /// Queues a `Ping` or a `Pong` after every queued frame, unless the same is already queued.
    pub fn push_barrier(&mut self, frame: LinkFrame) {
        if !self.bulk_frames.contains(&frame) {
            self.bulk_frames.push_back(frame);
        }
    }

    pub fn take_batch(&mut self) -> Vec<LinkFrame> {
        self.ordinary_bytes = 0;
        self.ordinary_frames.extend(self.bulk_frames.pop_front());
        let count = self.attachment_frames.len().min(MAX_BATCH_ATTACHMENT_FRAMES);
        self.ordinary_frames.extend(self.attachment_frames.drain(..count));
        self.last_batch_length = self.ordinary_frames.len();
        std::mem::take(&mut self.ordinary_frames)
    }

    pub fn ordinary_bytes(&self) -> u64 {
        self.ordinary_bytes
    }

    /// Returns whether the queue has nothing but a few `Delivered` verdicts.
    pub fn is_deferrable(&self) -> bool {
        self.ordinary_frames.len() <= MAX_DEFERRED_FRAMES
            && self.ordinary_frames.iter().all(is_delivered_verdict)
            && self.bulk_frames.is_empty()
            && self.attachment_frames.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.ordinary_frames.is_empty()
            && self.bulk_frames.is_empty()
            && self.attachment_frames.is_empty()
    }
}

fn is_delivered_verdict(frame: &LinkFrame) -> bool {
    matches!(frame, LinkFrame::Message(PeerMessage::FlowReply(reply)) if reply.verdict == Verdict::Delivered)
}

fn has_release(frame: &LinkFrame) -> bool {
    let LinkFrame::Message(PeerMessage::PullReply(reply)) = frame else { return false };
    matches!(&reply.result, PullResult::Chunk(chunk) if chunk.release.is_some())
}

pub(crate) fn is_pull(frame: &LinkFrame) -> bool {
    matches!(frame, LinkFrame::Message(PeerMessage::Pull(_)))
}

/// Returns the approximate encoded size of `frame`.
pub(crate) fn estimate_frame_bytes(frame: &LinkFrame) -> u64 {
    (match frame {
        LinkFrame::Message(message) => {
            MESSAGE_HEADER_BYTES + message.get_credit_bytes() + get_chunk_bytes(message)
        }
        LinkFrame::KeyRequest(..) | LinkFrame::KeyResponse(..) | LinkFrame::OfferRefused(_) => {
            encode(frame).len().max(MESSAGE_HEADER_BYTES)
        }
        LinkFrame::TagKeyRequest(..) | LinkFrame::TagKeyResponse(..) => MESSAGE_HEADER_BYTES,
        LinkFrame::ChunkResponse(_, Ok(chunk)) => MESSAGE_HEADER_BYTES + chunk.len(),
        LinkFrame::ChunkRequest(..) | LinkFrame::ChunkResponse(..) => MESSAGE_HEADER_BYTES,
        LinkFrame::Ephemeral(message) => MESSAGE_HEADER_BYTES + message.ciphertext.len(),
        _ => 0,
    }) as u64
}

/// Returns the memory that the rows of a move chunk occupy; 0 for any other message.
pub fn get_chunk_bytes(message: &PeerMessage) -> usize {
    let PeerMessage::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }) = message else {
        return 0;
    };
    let data_bytes: usize = chunk
        .rows
        .iter()
        .map(|row| row.key.len() + row.value.as_ref().map_or(0, |value| value.len()))
        .sum();
    data_bytes + size_of_val(&chunk.rows[..])
}

/// About the size of a verdict.
const MESSAGE_HEADER_BYTES: usize = 160;
/// A link that has queued this much drops ephemeral messages, which would delay deliveries.
const MAX_BYTES_BEFORE_EPHEMERAL: u64 = 128 << 10;
const MIN_BULK_BYTES: u64 = 64 << 10;
const MAX_ORDINARY_BYTES: u64 = 8 << 20;
const MAX_UNCONNECTED_BYTES: u64 = 64 << 10;
const MAX_DEFERRED_FRAMES: usize = 16;
const MAX_BULK_FRAMES: usize = 64;
/// A peer requests at most this many chunks of attachments at once.
pub const MAX_ATTACHMENT_FRAMES: usize = 128;
const MAX_BATCH_ATTACHMENT_FRAMES: usize = 2;
