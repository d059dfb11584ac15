//! The link to one peer, across its connections.

mod dial;
mod timeout;

use std::collections::VecDeque;
use std::time::Duration;

use vireo_core::{LinkState, TrafficClass};
use vireo_protocol::attachment::ChunkQuery;
use vireo_protocol::{
    ApiError, DeviceId, EncryptedTagKey, Ephemeral, FlowOperation, KeyBundle, KeyQuery, LinkFrame,
    OfferRefusal, PeerMessage, Receipt, RelayId, Signed,
};

use self::dial::DialState;
pub use self::dial::Origin;
use crate::chunks_in_transit::get_chunk_id;
use crate::connection::Connection;
use crate::send_queue::{SendQueue, estimate_frame_bytes, is_pull};
use crate::shares::CreditShares;
use crate::{ConnectionId, CreditUser, DialPurpose, PeerViolation};

/// One relay's side of the link to a peer, which may be the relay itself.
///
/// After a call that takes `&mut self`, drain [`Self::poll_event`] and check [`Self::has_output`].
/// Call [`Self::handle_timeout`] at [`Self::poll_timeout`], or periodically.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Link {
    local: RelayId,
    peer: RelayId,
    initial_window_bytes: u64,
    connection: Option<Connection>,
    last_connection_id: ConnectionId,
    dial: DialState,
    queue: SendQueue,
    /// The size of the deliveries that wait for their commit.
    reserved_bytes: u64,
    shares: CreditShares,
    /// Whether a partition waits for [`LinkEvent::CreditAvailable`].
    is_credit_awaited: bool,
    is_paused: bool,
    is_replicated: bool,
    last_used_at: Duration,
    peer_receipt: Option<Signed<Receipt>>,
    /// When the last message arrived, while `peer_receipt` may be the only evidence of its commit.
    /// A lost connection is then dialed again, to present that receipt.
    witnessed_at: Option<Duration>,
    /// The oldest receipt that was presented without a `Pong`, which proves that the peer has checked
    /// it. A rolled-back peer replaces `peer_receipt` before it reads anything.
    unchecked_receipt: Option<Signed<Receipt>>,
    events: VecDeque<LinkEvent>,
}

/// What the owner of a [`Link`] must do or know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LinkEvent {
    /// Dial the peer, then call [`Link::handle_connection`], [`Link::handle_dial_failure`] or
    /// [`Link::handle_already_connected`].
    Dial(DialPurpose),
    /// Close the connection's socket. Its frames may have been lost.
    Closed(ConnectionId),
    /// The peer was silent for this long. `Closed` follows.
    Stalled(Duration),
    /// A dial has failed, for the first time since the link was last up.
    Unreachable,
    /// Dials keep failing, so the peer's addresses may have changed.
    RefreshAddresses,
    /// [`Link::has_credit`] returned false earlier, and may now return true.
    CreditAvailable,
}

/// A frame that the link passes on.
#[derive(Debug, PartialEq, Eq)]
pub enum Incoming {
    /// Call [`Link::complete_delivery`] with its credit bytes once it is processed.
    Message(PeerMessage),
    /// Answer it with a `KeyResponse` frame.
    KeyRequest(u64, KeyQuery),
    /// The answer to a `KeyRequest` frame.
    KeyResponse(u64, Result<KeyBundle, ApiError>),
    /// Answer it with a `TagKeyResponse` frame.
    TagKeyRequest(u64, DeviceId),
    /// The answer to a `TagKeyRequest` frame.
    TagKeyResponse(u64, Option<EncryptedTagKey>),
    /// Answer it with a `ChunkResponse` frame.
    ChunkRequest(u64, ChunkQuery),
    /// The answer to a `ChunkRequest` frame.
    ChunkResponse(u64, Result<vireo_protocol::Blob, ApiError>),
    /// Why the peer has refused an offered account.
    OfferRefused(OfferRefusal),
    /// A receipt that the peer got from this relay earlier. It exposes a rollback.
    OwnReceipt(Signed<Receipt>),
    /// A message for connected devices.
    Ephemeral(Box<Signed<Ephemeral>>),
}

impl Link {
    /// Creates a link without a connection. Each connection first grants `initial_window_bytes`.
    pub fn new(now: Duration, local: RelayId, peer: RelayId, initial_window_bytes: u64) -> Self {
        Self {
            local,
            peer,
            initial_window_bytes,
            connection: None,
            last_connection_id: ConnectionId::default(),
            dial: DialState::default(),
            queue: SendQueue::default(),
            reserved_bytes: 0,
            shares: CreditShares::default(),
            is_credit_awaited: false,
            is_paused: false,
            is_replicated: false,
            last_used_at: now,
            peer_receipt: None,
            witnessed_at: None,
            unchecked_receipt: None,
            events: VecDeque::new(),
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.pop_front()
    }

    /// Returns whether the link is up.
    pub fn get_state(&self) -> LinkState {
        match self.connection {
            Some(_) => LinkState::Up,
            None if self.dial.is_unreachable() => LinkState::Unreachable,
            None => LinkState::Connecting,
        }
    }

    /// Returns whether one more delivery of any size may be reserved. Causes no event or output.
    pub fn has_credit(&mut self, now: Duration, user: CreditUser) -> bool {
        let has_credit = self.shares.request_turn(now, user, self.is_credit_available(user.class));
        self.is_credit_awaited |= !has_credit;
        has_credit
    }

    /// Accounts for a delivery that waits for its commit. Causes no event or output.
    pub fn reserve_credit(&mut self, user: CreditUser, byte_count: u64) {
        self.shares.record_reservation(user, byte_count);
        let fits_backlog_share = self.is_credit_available(TrafficClass::Backlog);
        self.reserved_bytes += byte_count;
        if let Some(connection) = self.connection.as_mut().filter(|_| fits_backlog_share) {
            connection.send_credit.record_backlog_peak(self.reserved_bytes);
        }
    }

    /// Returns the credit of a reserved delivery that will not be sent.
    pub fn cancel_reservation(&mut self, byte_count: u64) {
        self.reserved_bytes -= byte_count;
        self.signal_credit();
    }

    /// Queues a message or a key frame, and opens the link if necessary. The frame may be lost.
    /// A delivery must have been reserved.
    pub fn send_frame(&mut self, now: Duration, frame: LinkFrame) {
        let credit_bytes = match &frame {
            LinkFrame::Message(message) => message.get_credit_bytes() as u64,
            _ => 0,
        };
        let byte_count = estimate_frame_bytes(&frame);
        self.reserved_bytes -= credit_bytes;
        self.last_used_at = now;
        let Some(connection) = &mut self.connection else {
            // Deliveries are repeated after the `Closed` event of the lost connection.
            if credit_bytes == 0 {
                self.queue.push_frame(frame, byte_count, false);
            }
            return self.open(now);
        };
        if is_request(&frame) {
            connection.liveness.record_request(now);
        }
        if is_pull(&frame) || matches!(frame, LinkFrame::ChunkRequest(..)) {
            connection.liveness.expect_large_frame();
        }
        connection.liveness.record_traffic(now, byte_count);
        let chunk_id = get_chunk_id(&frame, byte_count);
        if !chunk_id.is_some_and(|id| connection.chunks_in_transit.contains(&id))
            && self.queue.push_frame(frame, byte_count, true)
        {
            connection.send_credit.record_delivery(credit_bytes);
            chunk_id.into_iter().for_each(|id| connection.chunks_in_transit.record_chunk(id));
            connection.batching.has_sent_delivery |= credit_bytes > 0;
        }
    }

    /// Returns whether [`Self::poll_transmit`] has frames.
    pub fn has_output(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| {
            let credit = &connection.receive_credit;
            let is_deferred = connection.batching.is_deferring()
                && credit.is_report_deferrable()
                && self.queue.is_deferrable();
            !is_deferred && (!self.queue.is_empty() || credit.is_report_due())
        })
    }

    /// Releases the deferred frames. If `is_enabled` and the last period had a delivery, verdicts
    /// and credit then wait for another frame or for the next call. See [`crate::needs_batching`].
    pub fn start_batching_period(&mut self, is_enabled: bool) {
        if let Some(connection) = &mut self.connection {
            let has_frames = !self.queue.is_empty() || connection.receive_credit.is_report_due();
            let is_enabled = is_enabled && self.peer != self.local;
            connection.batching.start_period(is_enabled, has_frames);
            connection.liveness.set_batching(is_enabled);
        }
    }

    /// Returns the next frames to write. Call it again only when the socket has accepted them.
    ///
    /// `get_receipt` returns this relay's newest receipt, which precedes the frames that it covers.
    pub fn poll_transmit(
        &mut self,
        id: ConnectionId,
        get_receipt: impl FnOnce() -> Option<Signed<Receipt>>,
    ) -> Vec<LinkFrame> {
        let has_output = self.has_output();
        let Some(connection) = find_connection(&mut self.connection, id).filter(|_| has_output)
        else {
            return Vec::new();
        };
        connection.batching.is_write_due = false;
        let mut frames = self.queue.take_batch();
        if let Some(credit) = connection.receive_credit.take_report() {
            // Before the bulk frame, if there is one.
            frames.insert(frames.len().saturating_sub(1), credit);
        }
        if let Some(receipt) = get_receipt()
            && connection.sent_receipt.replace(receipt.record) != Some(receipt.record)
        {
            frames.insert(0, LinkFrame::Receipt(receipt));
        }
        let frames = match &mut connection.compactor {
            _ if self.peer == self.local => frames,
            Some(compactor) => {
                frames.into_iter().map(|frame| compactor.compact_frame(frame)).collect()
            }
            None => frames.into_iter().filter_map(LinkFrame::into_version_3).collect(),
        };
        self.signal_credit();
        frames
    }

    /// Handles bytes that have arrived but complete no frame.
    pub fn handle_partial_frame(&mut self, now: Duration, id: ConnectionId) {
        if let Some(connection) = find_connection(&mut self.connection, id) {
            connection.liveness.record_arrival(now);
            connection.liveness.expect_large_frame();
            connection.report_progress(now);
        }
    }

    /// Handles a frame that follows the handshake. After an error, call [`Self::handle_close`].
    pub fn handle_frame(
        &mut self,
        now: Duration,
        id: ConnectionId,
        frame: LinkFrame,
    ) -> Result<Option<Incoming>, PeerViolation> {
        let Some(connection) = find_connection(&mut self.connection, id) else { return Ok(None) };
        connection.liveness.record_arrival(now);
        let frame = match &mut connection.compactor {
            Some(compactor) => compactor.expand_frame(frame),
            None => Some(frame),
        };
        let Some(frame) = frame else { return Ok(None) };
        let byte_count = estimate_frame_bytes(&frame);
        connection.liveness.record_traffic(now, byte_count);
        // Otherwise the next `Ping` shows the progress of frames that cause no answer.
        if byte_count > 0 && connection.liveness.is_ping_unanswered() {
            connection.report_progress(now);
        }
        match frame {
            LinkFrame::Message(message) => {
                connection.receive_credit.record_message(&message);
                self.witnessed_at = self.peer_receipt.is_some().then_some(now);
                return Ok(Some(Incoming::Message(message)));
            }
            LinkFrame::KeyRequest(id, query) => return Ok(Some(Incoming::KeyRequest(id, query))),
            LinkFrame::KeyResponse(id, keys) => return Ok(Some(Incoming::KeyResponse(id, keys))),
            LinkFrame::TagKeyRequest(id, device) => {
                return Ok(Some(Incoming::TagKeyRequest(id, device)));
            }
            LinkFrame::TagKeyResponse(id, key) => {
                return Ok(Some(Incoming::TagKeyResponse(id, key)));
            }
            LinkFrame::ChunkRequest(id, query) => {
                return Ok(Some(Incoming::ChunkRequest(id, query)));
            }
            LinkFrame::ChunkResponse(id, chunk) => {
                return Ok(Some(Incoming::ChunkResponse(id, chunk)));
            }
            LinkFrame::Ephemeral(message) => return Ok(Some(Incoming::Ephemeral(message))),
            LinkFrame::OfferRefused(cause) => return Ok(Some(Incoming::OfferRefused(cause))),
            LinkFrame::Receipt(_) if self.peer == self.local => {}
            LinkFrame::Receipt(receipt) if receipt.relay == self.peer => {
                self.peer_receipt = Some(receipt)
            }
            LinkFrame::Receipt(receipt) => return Ok(Some(Incoming::OwnReceipt(receipt))),
            LinkFrame::Credit { completed_bytes, window_bytes } => {
                connection.send_credit.update_grant(completed_bytes, window_bytes);
                self.signal_credit();
            }
            LinkFrame::Ping => self.queue.push_barrier(LinkFrame::Pong),
            LinkFrame::Pong => {
                connection.liveness.record_pong(now)?;
                connection.chunks_in_transit.record_pong();
                self.unchecked_receipt = None;
                self.witnessed_at.take_if(|time| *time < connection.opened_at);
            }
            LinkFrame::Hello { .. }
            | LinkFrame::FailoverHello { .. }
            | LinkFrame::AlreadyConnected => return Err(PeerViolation::RepeatedHandshake),
            LinkFrame::CompactDeliver(_)
            | LinkFrame::CompactCopy(_)
            | LinkFrame::CompactDelivered { .. }
            | LinkFrame::CompactReceipt { .. } => {
                return Err(PeerViolation::FrameOfLaterVersion);
            }
        }
        Ok(None)
    }

    /// Returns the credit of a received delivery to the peer.
    pub fn complete_delivery(&mut self, id: ConnectionId, byte_count: u64) {
        if let Some(connection) = find_connection(&mut self.connection, id) {
            connection.receive_credit.complete_delivery(byte_count);
        }
    }

    /// Returns the memory of unprocessed frames above which the connection must not be read.
    pub fn get_read_limit(&self) -> u64 {
        self.connection.as_ref().map_or(0, |connection| {
            connection.receive_credit.get_read_limit() + connection.send_credit.get_verdict_bytes()
        })
    }

    /// Returns the weighted size of a connected peer's recent deliveries, and decays it.
    pub fn take_demand(&mut self) -> Option<u64> {
        let connection = self.connection.as_mut()?;
        connection.send_credit.decay_recent_bytes();
        Some(connection.receive_credit.take_demand())
    }

    /// Sets the connected peer's share of the receive budget.
    pub fn set_window(&mut self, window_bytes: u64) {
        if let Some(connection) = &mut self.connection {
            connection.receive_credit.set_window(window_bytes);
        }
    }

    /// Stops or resumes deliveries.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        self.signal_credit();
    }

    /// Returns whether deliveries are stopped.
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Returns how long the link has held nothing that a new one would lack.
    pub fn get_unused_duration(&self, now: Duration) -> Duration {
        let is_used = self.connection.is_some() || self.reserved_bytes > 0 || self.is_paused;
        if is_used { Duration::ZERO } else { now - self.last_used_at }
    }

    fn is_credit_available(&self, class: TrafficClass) -> bool {
        let Some(connection) = &self.connection else { return false };
        let max_unwritten_bytes = match class {
            TrafficClass::Live => MAX_UNWRITTEN_BYTES,
            TrafficClass::Backlog => MAX_UNWRITTEN_BYTES / 4 * 3,
        };
        !self.is_paused
            && connection.send_credit.is_available(class, self.reserved_bytes)
            && self.reserved_bytes + self.queue.ordinary_bytes() < max_unwritten_bytes
    }

    fn signal_credit(&mut self) {
        if self.is_credit_awaited && self.is_credit_available(TrafficClass::Live) {
            self.is_credit_awaited = false;
            self.events.push_back(LinkEvent::CreditAvailable);
        }
    }
}

fn find_connection(current: &mut Option<Connection>, id: ConnectionId) -> Option<&mut Connection> {
    current.as_mut().filter(|connection| connection.id == id)
}

/// Returns whether silence after `frame` is a reason to check the connection.
fn is_request(frame: &LinkFrame) -> bool {
    match frame {
        LinkFrame::Message(PeerMessage::FlowRequest(request)) => {
            !matches!(request.operation, FlowOperation::ConfirmRetire { .. })
        }
        LinkFrame::Message(
            PeerMessage::Retire { .. } | PeerMessage::Pull(_) | PeerMessage::OfferMove { .. },
        )
        | LinkFrame::ChunkRequest(..)
        | LinkFrame::KeyRequest(..) => true,
        _ => false,
    }
}

/// Deliveries stop when this much waits for the socket.
const MAX_UNWRITTEN_BYTES: u64 = 2 << 20;
