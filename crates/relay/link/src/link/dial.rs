//! Opening, replacing and closing a link's connection.

use std::time::Duration;

use vireo_protocol::{LinkFrame, Receipt, Signed};
use vireo_reliability::{Backoff, Jitter};

use super::{Link, LinkEvent, find_connection};
use crate::connection::Connection;
use crate::send_queue::SendQueue;
use crate::{ConnectionId, DialPurpose};

/// Which side opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    /// This relay, after [`LinkEvent::Dial`].
    Dialed,
    /// The peer.
    Accepted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct DialState {
    /// The start of the dial in progress.
    started_at: Option<Duration>,
    /// Whether the closed link was needed since the last dial started.
    is_needed: bool,
    is_unreachable: bool,
    failure_count: u32,
    retry_at: Duration,
}

impl DialState {
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable
    }
}

impl Link {
    /// Dials the peer when the backoff allows it, unless the link is up.
    pub fn open(&mut self, now: Duration) {
        if self.connection.is_none() {
            self.dial.is_needed = true;
            self.last_used_at = now;
            self.dial_if_due(now);
        }
    }

    /// Ends the backoff and opens the link.
    pub fn retry(&mut self, now: Duration) {
        (self.dial.failure_count, self.dial.retry_at) = (0, now);
        self.open(now);
    }

    /// Makes a new link unreachable for good, without any dial.
    pub fn disable(&mut self) {
        (self.dial.is_unreachable, self.dial.started_at) = (true, Some(Duration::ZERO));
    }

    /// Takes a connection whose handshake is complete and took `round_trip` for each step.
    ///
    /// Returns `None` if it has lost against a simultaneous dial; close its socket then.
    pub fn handle_connection(
        &mut self,
        now: Duration,
        origin: Origin,
        round_trip: Duration,
        protocol_version: u32,
    ) -> Option<ConnectionId> {
        let is_preferred = match origin {
            Origin::Dialed => self.local < self.peer,
            Origin::Accepted => self.peer < self.local,
        };
        self.dial.started_at.take_if(|_| origin == Origin::Dialed);
        if let Some(current) = &self.connection
            && current.is_preferred
            && !is_preferred
            && now < current.opened_at + SIMULTANEOUS_DIAL_DURATION + round_trip
        {
            return None;
        }
        self.close();
        self.dial = DialState { started_at: self.dial.started_at, ..DialState::default() };
        self.last_connection_id.0 += 1;
        let id = self.last_connection_id;
        let mut connection =
            Connection::new(id, now, is_preferred, round_trip, self.initial_window_bytes);
        connection.compactor =
            (protocol_version >= 4).then(|| crate::FrameCompactor::new(self.local, self.peer));
        self.connection = Some(connection);
        self.unchecked_receipt = self.unchecked_receipt.or(self.peer_receipt);
        for receipt in self.iter_receipts() {
            self.queue.push_frame(LinkFrame::Receipt(receipt), 0, true);
        }
        self.queue.push_barrier(LinkFrame::Ping);
        (self.last_used_at, self.is_credit_awaited) = (now, true);
        Some(id)
    }

    /// Ends a dial that no node has accepted. `random` is uniformly distributed.
    pub fn handle_dial_failure(&mut self, now: Duration, random: u64) {
        let Some(started_at) = self.dial.started_at.take() else { return };
        if let Some(connection) = &self.connection
            && !connection.liveness.is_silent_since(started_at)
        {
            return;
        }
        self.close();
        self.witnessed_at.take_if(|time| *time + MAX_PRESENTATION_DELAY <= now);
        let delay = BACKOFF.compute_jittered_delay(self.dial.failure_count, Jitter::Half, random);
        self.dial.failure_count = self.dial.failure_count.saturating_add(1);
        self.dial.retry_at = now + delay;
        self.queue = SendQueue::default();
        if !std::mem::replace(&mut self.dial.is_unreachable, true) {
            self.events.push_back(LinkEvent::Unreachable);
        }
        if delay >= MIN_ADDRESS_REFRESH_DELAY {
            self.events.push_back(LinkEvent::RefreshAddresses);
        }
    }

    /// Ends a failover dial that has reached the node of the current connection.
    pub fn handle_already_connected(&mut self, now: Duration) {
        self.dial.started_at = None;
        if let Some(connection) = &mut self.connection {
            connection.liveness.postpone_failover(now);
        }
    }

    /// Handles the end or the failure of a connection's socket.
    pub fn handle_close(&mut self, id: ConnectionId) {
        if find_connection(&mut self.connection, id).is_some() {
            self.close();
        }
    }

    /// Closes the current connection, if there is one.
    pub fn close(&mut self) {
        let Some(connection) = self.connection.take() else { return };
        self.queue = SendQueue::default();
        // A peer that closes each connection at once is not dialed in a tight loop.
        self.dial.retry_at = connection.opened_at + MIN_REDIAL_INTERVAL;
        self.events.push_back(LinkEvent::Closed(connection.id));
    }

    /// Returns the peer's oldest unchecked receipt and its last one, while either may be the only
    /// evidence of a commit and cannot be presented to the peer.
    pub fn list_unpresented_receipts(&self) -> Vec<Signed<Receipt>> {
        let is_unpresented = self.connection.is_none() && self.witnessed_at.is_some();
        self.iter_receipts().filter(|_| is_unpresented).collect()
    }

    fn iter_receipts(&self) -> impl Iterator<Item = Signed<Receipt>> + use<> {
        let newer_receipt =
            self.peer_receipt.filter(|_| self.peer_receipt != self.unchecked_receipt);
        self.unchecked_receipt.into_iter().chain(newer_receipt)
    }

    /// Stops dialing to present the receipt of a peer that never serves again, and forgets the failed
    /// dials. Returns false, and changes nothing, unless such a dial is waiting.
    pub fn cancel_presentation(&mut self) -> bool {
        let is_idle = self.connection.is_none() && self.dial.started_at.is_none();
        let is_cancelled = self.witnessed_at.take_if(|_| is_idle).is_some();
        self.dial.is_unreachable &= !is_cancelled;
        is_cancelled
    }

    /// Returns the rest of the backoff, if a dial waits for it.
    pub fn get_retry_delay(&self, now: Duration) -> Option<Duration> {
        let dial_time = self.get_dial_time().filter(|_| self.connection.is_none());
        dial_time.map(|time| time.saturating_sub(now))
    }

    pub(super) fn get_dial_time(&self) -> Option<Duration> {
        match &self.connection {
            _ if self.dial.started_at.is_some() => None,
            Some(connection) => {
                connection.liveness.get_failover_time().filter(|_| self.is_replicated)
            }
            None => {
                (self.dial.is_needed || self.witnessed_at.is_some()).then_some(self.dial.retry_at)
            }
        }
    }

    /// A silent connection stays open during the dial, so a false alarm interrupts no transfer.
    pub(super) fn dial_if_due(&mut self, now: Duration) {
        if self.get_dial_time().is_none_or(|time| now < time) {
            return;
        }
        (self.dial.started_at, self.dial.is_needed) = (Some(now), false);
        let purpose = match &mut self.connection {
            Some(connection) => {
                connection.liveness.record_failover_dial(now);
                DialPurpose::Failover
            }
            None => DialPurpose::Connect,
        };
        self.events.push_back(LinkEvent::Dial(purpose));
    }
}

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(10));
/// For how long an unreachable peer is dialed only to present its receipt.
pub(super) const MAX_PRESENTATION_DELAY: Duration = Duration::from_hours(24);
const SIMULTANEOUS_DIAL_DURATION: Duration = Duration::from_secs(1);
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_ADDRESS_REFRESH_DELAY: Duration = Duration::from_secs(2);
