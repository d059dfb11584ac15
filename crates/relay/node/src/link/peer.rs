//! The state of the link to one peer: its output buffer, credits and health.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::codec::Encoder;
use vireo_core::{LinkState, TrafficClass};
use vireo_protocol::{ApiError, KeyBundle, Receipt, RelayId, Signed};
use vireo_transport::Backoff;

use super::connection::Connection;
use super::frame::{LinkFrame, create_link_codec};
use super::read_limit::ReadLimits;

pub(crate) struct Peer {
    pub id: RelayId,
    pub state: Mutex<PeerState>,
    /// Ends the delay before the next attempt to connect.
    pub retry_requested: Notify,
    pub read_limits: Arc<ReadLimits>,
}

pub(crate) struct PeerState {
    pub connection: Option<Arc<Connection>>,
    /// Encoded frames that wait for the connection's writer, or for a connection.
    pub buffer: BytesMut,
    /// Large move chunks. One is written for each `buffer`, so they delay other frames little.
    pub bulk_frames: VecDeque<BytesMut>,
    /// The size of the deliveries that wait for their commit.
    pub reserved_bytes: u64,
    pub credit: SendCredit,
    /// Whether a partition waits for `CreditAvailable`.
    pub is_credit_awaited: bool,
    /// When the oldest request was sent after which the peer has been silent.
    pub awaiting_since: Option<Instant>,
    pub last_used_at: Instant,
    pub key_requests: HashMap<u64, oneshot::Sender<Result<KeyBundle, ApiError>>>,
    /// Whether the last key query that ended got no answer.
    pub is_key_query_failing: bool,
    pub receipt: Option<Signed<Receipt>>,
    pub is_dialing: bool,
    /// Whether the link was needed since the last attempt to connect started.
    pub is_needed: bool,
    pub is_unreachable: bool,
    pub is_paused: bool,
    pub backoff: Backoff,
    pub retry_at: Option<Instant>,
    pub last_error: Option<String>,
}

/// The credit of one connection, as its sending side sees it.
#[derive(Default)]
pub(crate) struct SendCredit {
    pub sent_bytes: u64,
    pub completed_bytes: u64,
    pub window_bytes: u64,
    /// The bytes outstanding after the last delivery that fitted the backlog's share.
    pub backlog_peak_bytes: u64,
}

impl SendCredit {
    pub fn update_grant(&mut self, completed_bytes: u64, window_bytes: u64) {
        (self.completed_bytes, self.window_bytes) =
            (completed_bytes.min(self.sent_bytes), window_bytes.min(MAX_WINDOW_BYTES));
    }
}

impl Peer {
    pub fn new(id: RelayId) -> Self {
        let state = PeerState {
            connection: None,
            buffer: BytesMut::new(),
            bulk_frames: VecDeque::new(),
            reserved_bytes: 0,
            credit: SendCredit::default(),
            is_credit_awaited: false,
            awaiting_since: None,
            last_used_at: Instant::now(),
            key_requests: HashMap::new(),
            is_key_query_failing: false,
            receipt: None,
            is_dialing: false,
            is_needed: false,
            is_unreachable: false,
            is_paused: false,
            backoff: Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            retry_at: None,
            last_error: None,
        };
        Self {
            id,
            state: Mutex::new(state),
            retry_requested: Notify::new(),
            read_limits: Arc::new(ReadLimits::new()),
        }
    }
}

impl PeerState {
    pub fn get_link_state(&self) -> LinkState {
        match self.connection {
            Some(_) => LinkState::Up,
            None if self.is_unreachable => LinkState::Unreachable,
            None => LinkState::Connecting,
        }
    }

    /// Backlog may fill three quarters of the window. Live traffic always has a quarter beyond the
    /// backlog, even after a large message or a shrinking window has let that exceed its share.
    pub fn has_credit(&self, class: TrafficClass) -> bool {
        let SendCredit { window_bytes, backlog_peak_bytes, .. } = self.credit;
        let (max_outstanding_bytes, max_unwritten_bytes) = match class {
            TrafficClass::Live => (
                window_bytes.max(backlog_peak_bytes + window_bytes / 4),
                MAX_UNWRITTEN_DELIVERY_BYTES,
            ),
            TrafficClass::Backlog => (window_bytes / 4 * 3, MAX_UNWRITTEN_DELIVERY_BYTES / 4 * 3),
        };
        !self.is_paused
            && self.get_outstanding_bytes() < max_outstanding_bytes
            && self.reserved_bytes + (self.buffer.len() as u64) < max_unwritten_bytes
    }

    /// Accounts for a delivery that waits for its commit.
    pub fn reserve_credit(&mut self, byte_count: u64) {
        if self.has_credit(TrafficClass::Backlog) {
            self.credit.backlog_peak_bytes = self.get_outstanding_bytes() + byte_count;
        }
        self.reserved_bytes += byte_count;
    }

    fn get_outstanding_bytes(&self) -> u64 {
        self.reserved_bytes + self.credit.sent_bytes - self.credit.completed_bytes
    }

    /// Returns true once if a partition waits for credit that is now available.
    pub fn take_credit_signal(&mut self) -> bool {
        self.has_credit(TrafficClass::Live) && std::mem::take(&mut self.is_credit_awaited)
    }

    /// Queues `frame`, or drops it if the peer has stopped reading. Returns whether it was queued.
    pub fn queue_frame(&mut self, frame: LinkFrame, is_bulk: bool) -> bool {
        let max_buffer_bytes =
            if self.connection.is_some() { MAX_BUFFER_BYTES } else { MAX_UNCONNECTED_BUFFER_BYTES };
        let buffer = if !is_bulk {
            Some(&mut self.buffer).filter(|buffer| buffer.len() < max_buffer_bytes)
        } else if self.connection.is_some() && self.bulk_frames.len() < MAX_BULK_FRAMES {
            self.bulk_frames.push_back(BytesMut::new());
            self.bulk_frames.back_mut()
        } else {
            None
        };
        let Some(buffer) = buffer else { return false };
        let was_empty = buffer.is_empty();
        if let Err(error) = create_link_codec().encode(frame, buffer) {
            tracing::error!(%error, "cannot encode a frame for a peer");
        }
        if let Some(connection) = self.connection.as_ref().filter(|_| was_empty) {
            connection.wake_writer();
        }
        true
    }
}

/// Carries 50,000 messages of 1 KiB per second at a round trip of 300 ms.
pub(super) const MAX_WINDOW_BYTES: u64 = 16 << 20;
const MAX_UNWRITTEN_DELIVERY_BYTES: u64 = 2 << 20;
const MAX_BUFFER_BYTES: usize = 8 << 20;
const MAX_UNCONNECTED_BUFFER_BYTES: usize = 64 << 10;
const MAX_BULK_FRAMES: usize = 64;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
