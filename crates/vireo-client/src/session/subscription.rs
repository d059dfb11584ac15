//! A subscription that resumes from its last forwarded entry.

use tokio::sync::mpsc;
use vireo_protocol::call::UnexpectedResponse;
use vireo_protocol::{Cursor, Request, Response, TimelineEntry};

use super::Push;
use super::socket::Socket;
use crate::Result;
use crate::platform::time::Instant;

pub(super) struct Subscription {
    /// The last entry given to `sender`.
    cursor: Cursor,
    sender: mpsc::Sender<Push>,
    phase: Phase,
    /// Set after a refusal, until the next request.
    pub retry_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Entries are discarded, and requested again once the channel has capacity.
    Suspended,
    /// Entries before the response to this request id belong to an earlier subscription.
    Requested(u64),
    Streaming,
}

impl Subscription {
    pub fn new(cursor: Cursor, sender: mpsc::Sender<Push>) -> Self {
        Self { cursor, sender, phase: Phase::Suspended, retry_at: None }
    }

    pub fn suspend(&mut self) {
        self.phase = Phase::Suspended;
    }

    pub fn poll_transmit(&mut self, socket: &mut Socket, now: Instant) {
        self.retry_at.take_if(|time| *time <= now);
        if self.phase == Phase::Suspended && !self.is_full() && self.retry_at.is_none() {
            self.phase = Phase::Requested(socket.enqueue_request(Request::Subscribe(self.cursor)));
        }
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.phase == Phase::Requested(request_id)
    }

    pub fn handle_response(&mut self, response: Response) -> Result<()> {
        self.forward_push(parse_start(response)?);
        self.phase = Phase::Streaming;
        Ok(())
    }

    /// Tells the reader where the timeline ends if the home has refused the cursor for being past that.
    pub fn report_timeline_end(&self, incarnation: u64, last_position: u64) {
        if incarnation == self.cursor.incarnation && last_position < self.cursor.position {
            self.forward_push(Push::Started {
                incarnation,
                first_retained_position: 1,
                last_position,
            });
        }
    }

    pub fn handle_entry(&mut self, entry: TimelineEntry) {
        if self.phase == Phase::Streaming {
            self.cursor = Cursor { incarnation: entry.incarnation, position: entry.position };
            self.forward_push(Push::Entry(entry));
        }
    }

    /// Returns whether the socket must not be read, because the next frame could not be forwarded.
    pub fn is_blocking_reads(&self) -> bool {
        self.phase != Phase::Suspended && self.is_full()
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    /// Returns the channel while it is full.
    pub fn get_full_channel(&self) -> Option<&mpsc::Sender<Push>> {
        self.is_full().then_some(&self.sender)
    }

    fn is_full(&self) -> bool {
        self.sender.capacity() == 0
    }

    fn forward_push(&self, push: Push) {
        // Frames are read only while the channel has capacity, so this fails only once it is closed.
        let _ = self.sender.try_send(push);
    }
}

/// Converts the response to `Subscribe`.
pub(super) fn parse_start(response: Response) -> Result<Push, UnexpectedResponse> {
    let Response::Subscribed { incarnation, first_retained_position, last_position } = response
    else {
        return Err(UnexpectedResponse { expected: "Subscribed" });
    };
    Ok(Push::Started { incarnation, first_retained_position, last_position })
}
