//! One connection to a peer: its writes, which any loop performs, and the handling of its frames.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use vireo_core::Input;
use vireo_link::{ConnectionId, Incoming, get_chunk_bytes};
use vireo_protocol::{LinkFrame, PeerMessage};

use super::channel::{LinkCodec, encode_frames};
use super::error::LinkError;
use super::peer::Peer;
use crate::Leader;
use crate::event_loop::Stream;
use crate::partition::Completion;

pub(super) struct Connection {
    pub leader: Arc<Leader>,
    pub peer: Arc<Peer>,
    pub id: ConnectionId,
    /// Frames leave the link's queue only under this lock, which keeps their order.
    pub transport: Mutex<Transport>,
}

pub(super) enum Transport {
    Socket {
        stream: Stream,
        codec: LinkCodec,
    },
    /// Receives what it sends, so that local messages take the same path. It encodes nothing.
    Loopback,
}

/// A received frame's share of the receive budget, which dropping returns.
pub(crate) struct Permit {
    peer: Arc<Peer>,
    connection_id: ConnectionId,
    credit_bytes: u64,
    memory_bytes: u64,
}

impl Permit {
    /// Returns the size of all of the peer's frames that hold a permit.
    pub fn get_peer_bytes(&self) -> u64 {
        self.peer.read_limits.get_unprocessed_bytes()
    }

    /// Returns whether the frame is a delivery.
    pub fn has_credit(&self) -> bool {
        self.credit_bytes > 0
    }

    /// Adds the permit to `permits`. Consecutive ones of a connection are then returned in one step.
    pub fn merge_into(mut self, permits: &mut Vec<Self>) {
        match permits.last_mut() {
            Some(last)
                if Arc::ptr_eq(&last.peer, &self.peer)
                    && last.connection_id == self.connection_id =>
            {
                last.credit_bytes += std::mem::take(&mut self.credit_bytes);
                last.memory_bytes += std::mem::take(&mut self.memory_bytes);
            }
            _ => permits.push(self),
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.memory_bytes > 0 {
            self.peer.read_limits.release_memory(self.memory_bytes);
        }
        if self.credit_bytes > 0 {
            self.peer.complete_delivery(self.connection_id, self.credit_bytes);
        }
    }
}

impl Connection {
    /// Writes the link's next batch of frames, unless the socket is still full. `buffer` is scratch space.
    pub fn write_frames(&self, buffer: &mut BytesMut) {
        let result = match &mut *self.transport.lock() {
            Transport::Socket { stream, codec } => {
                self.write_to_socket(stream, codec, buffer).map_err(LinkError::from)
            }
            Transport::Loopback => self
                .take_frames()
                .into_iter()
                .try_for_each(|frame| self.handle_frame(frame).map(drop)),
        };
        if let Err(error) = result {
            self.close(error);
        }
    }

    /// Returns the link's read limit.
    pub fn handle_frame(&self, frame: LinkFrame) -> Result<u64, LinkError> {
        let (read_limit, incoming) = self.peer.update_link(&self.leader, |link, now| {
            (link.get_read_limit(), link.handle_frame(now, self.id, frame))
        });
        if let Some(incoming) = incoming? {
            self.dispatch_frame(incoming)?;
        }
        Ok(read_limit)
    }

    pub fn close(&self, error: LinkError) {
        match error {
            LinkError::Violation(violation) => self.peer.record_violation(violation),
            error => self.peer.record_error(error),
        }
        self.peer.update_link(&self.leader, |link, _| link.handle_close(self.id));
    }

    fn write_to_socket(
        &self,
        stream: &mut Stream,
        codec: &mut LinkCodec,
        buffer: &mut BytesMut,
    ) -> io::Result<()> {
        stream.flush()?;
        if stream.has_unsent_bytes() {
            return Ok(());
        }
        buffer.clear();
        encode_frames(codec, self.take_frames(), buffer);
        self.leader.relay.metrics.peer_sent_bytes.inc_by(buffer.len() as u64);
        stream.queue_bytes(buffer)?;
        stream.flush().map(drop)
    }

    fn take_frames(&self) -> Vec<LinkFrame> {
        let (frames, trace) = self.peer.take_frames(&self.leader, self.id);
        self.leader.relay.get_phase_durations().end_write(trace);
        frames
    }

    fn dispatch_frame(&self, incoming: Incoming) -> Result<(), LinkError> {
        let (leader, peer) = (&self.leader, self.peer.id);
        match incoming {
            Incoming::OwnReceipt(receipt) if leader.relay.lease.check_receipt(receipt) => {}
            Incoming::OwnReceipt(_) => return Err(LinkError::Rollback),
            Incoming::Message(message @ PeerMessage::OfferMove { .. }) => {
                leader.admit_offer(peer, message, self.acquire_permit(0, OFFER_TASK_BYTES))
            }
            Incoming::Message(message) => {
                let permit =
                    self.acquire_permit(message.get_credit_bytes(), get_chunk_bytes(&message));
                leader.send_input(Input::Peer { peer, message }, Completion::Permit(permit));
            }
            Incoming::Ephemeral(message) => {
                let permit = self.acquire_permit(0, OFFER_TASK_BYTES + message.ciphertext.len());
                leader.deliver_ephemeral(peer, *message, permit);
            }
            Incoming::OfferRefused(cause) => self.peer.log_offer_refusal(cause),
            Incoming::KeyRequest(request_id, query) => {
                let permit = self.acquire_permit(0, size_of_val(&query.claim_devices[..]));
                leader.answer_key_request(peer, request_id, query, permit);
            }
            Incoming::TagKeyRequest(id, device) => leader.answer_tag_key_request(
                peer,
                id,
                device,
                self.acquire_permit(0, TAG_KEY_TASK_BYTES),
            ),
            Incoming::TagKeyResponse(request_id, key) => {
                let result = key.ok_or_else(super::keys::create_invalid_device_error);
                self.peer.tag_key_requests.complete_request(request_id, result)
            }
            Incoming::ChunkRequest(id, query) => leader.answer_chunk_request(
                peer,
                id,
                query,
                self.acquire_permit(0, TAG_KEY_TASK_BYTES),
            ),
            Incoming::ChunkResponse(id, result) => {
                self.peer.chunk_requests.complete_request(id, result)
            }
            Incoming::KeyResponse(request_id, result) => {
                self.peer.key_requests.complete_request(request_id, result)
            }
        }
        Ok(())
    }

    fn acquire_permit(&self, credit_bytes: usize, other_bytes: usize) -> Permit {
        let memory_bytes = (credit_bytes + other_bytes).max(size_of::<Input>()) as u64;
        self.peer.read_limits.reserve_memory(memory_bytes);
        let (peer, credit_bytes) = (self.peer.clone(), credit_bytes as u64);
        Permit { peer, connection_id: self.id, credit_bytes, memory_bytes }
    }
}

/// The approximate memory of an offer that waits for the directory.
const OFFER_TASK_BYTES: usize = 4096;
const TAG_KEY_TASK_BYTES: usize = 1024;
