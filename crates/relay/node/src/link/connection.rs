//! The reader and the writer of one connection to a peer.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use vireo_core::Input;
use vireo_link::{ConnectionId, Incoming, get_chunk_bytes};
use vireo_protocol::PeerMessage;
use vireo_transport::Arrival;

use super::channel::{Channel, FrameReader, FrameWriter};
use super::error::LinkError;
use super::peer::Peer;
use crate::Leader;
use crate::partition::Completion;

pub(super) struct Connection {
    pub leader: Arc<Leader>,
    pub peer: Arc<Peer>,
    pub id: ConnectionId,
    pub signals: Arc<Signals>,
}

/// How a [`Peer`] wakes and ends the task of its connection.
#[derive(Default)]
pub(super) struct Signals {
    pub output_queued: Notify,
    pub closing: CancellationToken,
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
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.peer.read_limits.release_memory(self.memory_bytes);
        if self.credit_bytes > 0 {
            self.peer.complete_delivery(self.connection_id, self.credit_bytes);
        }
    }
}

impl Connection {
    /// Runs until the connection fails or either side closes it.
    pub async fn run(self, channel: Channel) {
        let result = tokio::select! {
            result = self.read_frames(channel.reader) => result,
            result = self.write_frames(channel.writer) => result,
            () = self.signals.closing.cancelled() => return,
        };
        match result {
            Ok(()) => {}
            Err(LinkError::Violation(violation)) => self.peer.record_violation(violation),
            Err(error) => self.peer.record_error(error),
        }
        self.peer.update_link(&self.leader, |link, _| link.handle_close(self.id));
    }

    async fn read_frames(&self, mut reader: FrameReader) -> Result<(), LinkError> {
        let Self { leader, peer, id, .. } = self;
        let mut guard = peer.read_limits.lock().await;
        let frames_per_second = leader.relay.config.peers.max_frames_per_second;
        let mut read_limit = peer.read_link(|link, _| link.get_read_limit());
        loop {
            guard.admit_frame(frames_per_second, read_limit).await;
            let frame = loop {
                match reader.read_frame().await {
                    Arrival::Complete(Some(frame)) => break frame?,
                    Arrival::Complete(None) => return Ok(()),
                    Arrival::Partial => {
                        peer.update_link(leader, |link, now| link.handle_partial_frame(now, *id))
                    }
                }
            };
            let incoming = peer.update_link(leader, |link, now| {
                read_limit = link.get_read_limit();
                link.handle_frame(now, *id, frame)
            });
            if let Some(incoming) = incoming? {
                self.dispatch_frame(incoming)?;
            }
        }
    }

    async fn write_frames(&self, mut writer: FrameWriter) -> Result<(), LinkError> {
        let relay = &self.leader.relay;
        loop {
            self.signals.output_queued.notified().await;
            let frames = self.peer.update_link(&self.leader, |link, _| {
                link.poll_transmit(self.id, || relay.lease.get_receipt())
            });
            if !frames.is_empty() {
                relay.get_phase_durations().end_write(self.peer.take_trace());
                relay.metrics.peer_sent_bytes.inc_by(writer.write_frames(frames).await? as u64);
            }
        }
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
            Incoming::OfferRefused(cause) => self.peer.log_offer_refusal(cause),
            Incoming::KeyRequest(request_id, query) => {
                let permit = self.acquire_permit(0, size_of_val(&query.claim_devices[..]));
                leader.answer_key_request(peer, request_id, query, permit);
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
