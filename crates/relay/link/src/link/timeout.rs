//! A link's deadlines.

use std::time::Duration;

use vireo_protocol::LinkFrame;

use super::dial::MAX_PRESENTATION_DELAY;
use super::{Link, LinkEvent};

impl Link {
    /// Sets whether the peer has several nodes. Only then does silence start a failover dial.
    pub fn set_replicated(&mut self, is_replicated: bool) {
        self.is_replicated = is_replicated;
    }

    /// Returns the time that a request and its reply may now spend in queues and on the network.
    /// A timeout for the reply adds it.
    pub fn get_transit_time(&self, now: Duration) -> Duration {
        let connection = self.connection.as_ref();
        connection.map_or(Duration::ZERO, |connection| connection.liveness.get_transit_time(now))
    }

    /// Returns the smoothed round trip of the connection, if there is one.
    pub fn get_round_trip(&self) -> Option<Duration> {
        Some(self.connection.as_ref()?.liveness.get_round_trip())
    }

    /// Returns when [`Self::handle_timeout`] next has work.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let deadlines = self.connection.iter().flat_map(|connection| {
            [
                connection.liveness.get_ping_time(self.is_replicated),
                connection.liveness.close_timer().get_deadline(),
                self.get_witness_deadline(),
                Some(self.last_used_at + IDLE_TIMEOUT),
            ]
        });
        deadlines.chain([self.get_dial_time()]).flatten().min()
    }

    /// Pings, dials, and closes a silent or idle connection, as far as each is due.
    pub fn handle_timeout(&mut self, now: Duration) {
        let witness_deadline = self.get_witness_deadline();
        if let Some(connection) = &mut self.connection {
            self.witnessed_at.take_if(|_| witness_deadline <= Some(now));
            let liveness = &mut connection.liveness;
            if liveness.get_ping_time(self.is_replicated).is_some_and(|time| time <= now) {
                liveness.record_ping(now);
                connection.chunks_in_transit.record_ping();
                self.queue.push_barrier(LinkFrame::Ping);
            }
            if liveness.is_ping_unanswered() {
                self.last_used_at = now;
            }
            if liveness.close_timer().is_expired(now) {
                self.events.push_back(LinkEvent::Stalled(liveness.close_timer().get_timeout()));
                self.close();
            } else if self.last_used_at + IDLE_TIMEOUT <= now {
                self.close();
            }
        }
        self.dial_if_due(now);
    }

    fn get_witness_deadline(&self) -> Option<Duration> {
        let duration = self.unchecked_receipt.map_or(WITNESS_DURATION, |_| MAX_PRESENTATION_DELAY);
        Some(self.witnessed_at? + duration)
    }
}

/// A peer that has stayed connected this long has given the directory a later receipt. It exceeds
/// the TCP keepalive's timeout, and is below `IDLE_TIMEOUT` so that an idle link stays closed.
const WITNESS_DURATION: Duration = Duration::from_secs(300);
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
