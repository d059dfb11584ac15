//! The state that starts afresh with each connection of a link.

use std::time::Duration;

use vireo_protocol::Receipt;
use vireo_reliability::ProgressReporter;

use crate::FrameCompactor;
use crate::batching::Batching;
use crate::chunks_in_transit::ChunksInTransit;
use crate::credit::{ReceiveCredit, SendCredit};
use crate::liveness::Liveness;

/// Identifies one connection of a link. A call with the id of a closed connection has no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub(crate) u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Connection {
    pub id: ConnectionId,
    pub opened_at: Duration,
    /// Whether the relay with the lower id dialed it. It wins when both sides dial at once.
    pub is_preferred: bool,
    pub send_credit: SendCredit,
    pub receive_credit: ReceiveCredit,
    pub liveness: Liveness,
    pub chunks_in_transit: ChunksInTransit,
    /// The last of this relay's own receipts that it has sent.
    pub sent_receipt: Option<Receipt>,
    /// None while the connection has protocol version 3.
    pub compactor: Option<FrameCompactor>,
    pub batching: Batching,
    progress_reporter: ProgressReporter<Duration>,
}

impl Connection {
    pub fn new(
        id: ConnectionId,
        now: Duration,
        is_preferred: bool,
        round_trip: Duration,
        window_bytes: u64,
    ) -> Self {
        Self {
            id,
            opened_at: now,
            is_preferred,
            send_credit: SendCredit::default(),
            receive_credit: ReceiveCredit::new(window_bytes),
            liveness: Liveness::new(now, round_trip),
            chunks_in_transit: ChunksInTransit::default(),
            sent_receipt: None,
            compactor: None,
            batching: Batching::default(),
            progress_reporter: ProgressReporter::default(),
        }
    }

    /// Repeats `Credit`, at a limited rate, so that the peer sees that its bytes arrive.
    pub fn report_progress(&mut self, now: Duration) {
        if self.progress_reporter.record_arrival(now) {
            self.receive_credit.request_report();
        }
    }
}
