//! One WebSocket to one node of a relay.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use vireo_protocol::call::{Call, UnexpectedResponse};
use vireo_protocol::{
    ClientFrame, NOTIFICATION_REQUEST_ID, Nonce, RelayFrame, RelayInfo, Request, decode, encode,
};
use vireo_reliability::StallTimer;

use super::relay_clock::RelayClock;
use super::transport::{
    OnFollower, OpenedStream, PING_REQUEST_ID, Stream, StreamEvent, Urgency, open_stream,
};
use super::{RelayUrl, SessionOptions};
use crate::platform::time::{BootInstant, Instant, StdInstant, timeout_at};
use crate::{Error, Result};

/// A connection that writes its queued requests while its owner waits for a frame.
pub(super) struct Socket {
    pub stream: Stream,
    last_request_id: u64,
    /// The owner runs it while it expects an answer, and the socket records the progress.
    pub timer: StallTimer<Instant>,
    initial_timer: InitialTimer,
    /// The time from the upgrade request to its response.
    pub round_trip: Duration,
    /// The shortest round trip so far, of the handshakes and the pings.
    pub min_round_trip: Duration,
    pub url: RelayUrl,
    /// Whether the relay has sent `Closing`.
    pub is_closed: bool,
    /// Gets the time of each [`SocketEvent::Progress`].
    pub progress_time: Option<ProgressTime>,
}

pub(super) type ProgressTime = Arc<Mutex<Option<StdInstant>>>;

/// The stopped timer with which the next connection to a relay starts. It carries the round trips
/// and expiries of the earlier ones.
pub(super) type InitialTimer = Arc<Mutex<StallTimer<Instant>>>;

/// The content of a relay's first frame.
pub(super) struct Hello {
    pub info: RelayInfo,
    pub nonce: Nonce,
    pub clock: RelayClock,
}

pub(super) enum SocketEvent {
    Frame(RelayFrame),
    /// A part of a frame has arrived, here or at the relay.
    Progress,
    Ping,
    /// The answer to [`Socket::enqueue_ping`]. A relay that cannot serve requests sends it too.
    Pong,
}

impl SocketEvent {
    /// Returns whether the event shows that the relay serves. A receipt also precedes a pong, and a
    /// relay forwards ephemeral messages without a commit.
    pub fn is_progress(&self) -> bool {
        !matches!(
            self,
            Self::Ping
                | Self::Pong
                | Self::Frame(
                    RelayFrame::Receipt(_)
                        | RelayFrame::RecipientHome { .. }
                        | RelayFrame::Ephemeral(_)
                )
        )
    }
}

impl Socket {
    pub async fn open(
        url: &RelayUrl,
        options: &SessionOptions,
        on_follower: OnFollower<'_>,
        initial_timer: InitialTimer,
        urgency: Urgency,
    ) -> Result<(Box<Self>, Hello)> {
        let mut timer = *initial_timer.lock();
        let opened = open_stream(url, options, on_follower, timer.get_timeout(), urgency).await;
        let OpenedStream { stream, connect_time, requested_at } = opened.map_err(|error| {
            if error.kind() == io::ErrorKind::TimedOut {
                timer.record_expiry();
                *initial_timer.lock() = timer;
            }
            Error::Unreachable(format!("cannot connect to {url}: {error}"))
        })?;
        let round_trip = requested_at.elapsed();
        timer.set_round_trip(round_trip);
        *initial_timer.lock() = timer;
        let mut socket = Box::new(Self {
            stream,
            last_request_id: 0,
            timer,
            initial_timer,
            round_trip,
            min_round_trip: round_trip.min(connect_time),
            url: url.clone(),
            is_closed: false,
            progress_time: None,
        });
        socket.timer.start(Instant::now());
        let RelayFrame::Hello { info, nonce } = socket.receive_frame().await? else {
            return Err(UnexpectedResponse { expected: "Hello" }.into());
        };
        socket.timer.stop();
        let relay = info.descriptor.relay;
        if let Some(expected) = url.relay.filter(|&expected| expected != relay) {
            return Err(Error::Unreachable(format!("{url} is relay {relay}, expected {expected}")));
        }
        let clock = RelayClock::new(info.time, requested_at, BootInstant::now())
            .ok_or_else(|| Error::Unreachable(format!("the time of {url} arrived too late")))?;
        Ok((socket, Hello { info, nonce, clock }))
    }

    /// Queues `request` and returns its id.
    pub fn enqueue_request(&mut self, request: Request) -> u64 {
        self.last_request_id += 1;
        let frame = ClientFrame { request_id: self.last_request_id, request };
        self.stream.enqueue_frame(encode(&frame));
        self.last_request_id
    }

    /// Queues `request` so that its response may wait for another frame.
    pub fn enqueue_background_request(&mut self, request: Request) {
        let frame = ClientFrame { request_id: NOTIFICATION_REQUEST_ID, request };
        self.stream.enqueue_frame(encode(&frame));
    }

    pub fn has_unsent_frames(&self) -> bool {
        self.stream.has_unsent_frames()
    }

    pub fn enqueue_ping(&mut self) {
        self.stream.enqueue_ping();
    }

    /// Sends `call` and waits for its response, discarding other frames.
    pub async fn send_request<Output>(&mut self, call: Call<Output>) -> Result<Output> {
        let expected_id = self.enqueue_request(call.request);
        self.timer.start(Instant::now());
        loop {
            if let RelayFrame::Response { request_id, result } = self.receive_frame().await?
                && request_id == expected_id
            {
                self.timer.stop();
                return Ok((call.parse_response)(result?)?);
            }
        }
    }

    /// Returns the next frame, or an error if the timer expires first. Cancel safe.
    pub async fn receive_frame(&mut self) -> Result<RelayFrame> {
        loop {
            let deadline = self.timer.get_deadline();
            let event = poll_fn(|context| self.poll_event(context, true));
            let event = match deadline {
                Some(deadline) => timeout_at(deadline, event).await,
                None => Ok(event.await),
            };
            if let SocketEvent::Frame(frame) = event.map_err(|_| self.record_expiry())?? {
                return Ok(frame);
            }
        }
    }

    /// Doubles the next connection's timeout, and returns the error of this one.
    pub fn record_expiry(&mut self) -> Error {
        let timeout = self.timer.get_timeout();
        self.timer.record_expiry();
        *self.initial_timer.lock() = self.timer;
        Error::Unreachable(format!("{} sent no response for {timeout:.1?}", self.url))
    }

    /// Writes queued requests and, if `is_reading`, reads an event. `Closing` is an error.
    pub fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        is_reading: bool,
    ) -> Poll<Result<SocketEvent>> {
        // While reading, a write error is left to the read side, which first gets `Closing`.
        if let (Poll::Ready(Err(error)), false) = (self.stream.poll_write(context), is_reading) {
            return Poll::Ready(Err(error));
        }
        if !is_reading {
            return Poll::Pending;
        }
        let event = match ready!(self.stream.poll_event(context))? {
            StreamEvent::Frame(bytes) => match self.parse_frame(&bytes)? {
                RelayFrame::Response { request_id: PING_REQUEST_ID, .. } => SocketEvent::Pong,
                frame => SocketEvent::Frame(frame),
            },
            StreamEvent::Progress => SocketEvent::Progress,
            StreamEvent::Ping => SocketEvent::Ping,
            StreamEvent::Pong => SocketEvent::Pong,
        };
        match event {
            SocketEvent::Frame(RelayFrame::Response { .. }) => self.record_response(),
            _ if event.is_progress() => self.timer.record_progress(Instant::now()),
            _ => {}
        }
        if let (SocketEvent::Progress, Some(time)) = (&event, &self.progress_time) {
            *time.lock() = Some(Instant::now().into_std());
        }
        Poll::Ready(Ok(event))
    }

    fn record_response(&mut self) {
        let (now, previous_timeout) = (Instant::now(), self.timer.get_timeout());
        self.timer.record_response(now);
        if self.timer.get_timeout() < previous_timeout {
            self.initial_timer.lock().record_response(now);
        }
    }

    fn parse_frame(&mut self, bytes: &[u8]) -> Result<RelayFrame> {
        match decode(bytes) {
            Ok(RelayFrame::Closing(error)) => {
                self.is_closed = true;
                Err(error.into())
            }
            result => result.map_err(|error| Error::RelayMisbehaved(error.to_string())),
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{Ephemeral, FlowId, SecretKey, Timestamp};

    use super::*;

    #[test]
    fn ephemeral_message_is_not_progress() {
        let key = SecretKey::generate();
        let flow = FlowId { sender: key.to_id(), device: key.to_id(), recipient: key.to_id() };
        let message = Ephemeral { flow, sent_at: Timestamp(1), ciphertext: vec![0].into() };
        let frame = RelayFrame::Ephemeral(Box::new(key.sign(key.to_id(), message)));
        assert!(!SocketEvent::Frame(frame).is_progress());
    }
}
