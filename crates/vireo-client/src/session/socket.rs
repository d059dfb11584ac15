//! One WebSocket to one node of a relay.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Duration, Instant, timeout_at};
use tokio_tungstenite::tungstenite::{self, Message};
use vireo_protocol::call::{Call, UnexpectedResponse};
use vireo_protocol::{
    ClientFrame, NOTIFICATION_REQUEST_ID, Nonce, RelayFrame, RelayInfo, Request, decode, encode,
};
use vireo_reliability::StallTimer;
use vireo_transport::Arrival;

use super::handshake::{OnFollower, OpenedStream, Stream, Urgency, open_stream};
use super::relay_clock::RelayClock;
use super::{RelayUrl, SessionOptions};
use crate::{Error, Result};

/// A connection that writes its queued requests while its owner waits for a frame.
pub(super) struct Socket {
    stream: Stream,
    /// Bounded by the owner's window of unanswered requests.
    unsent: VecDeque<Message>,
    needs_flush: bool,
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

pub(super) type ProgressTime = Arc<Mutex<Option<std::time::Instant>>>;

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
        on_follower: OnFollower,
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
            unsent: VecDeque::new(),
            needs_flush: false,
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
        let clock = RelayClock::new(info.time, requested_at, boot_time::Instant::now())
            .ok_or_else(|| Error::Unreachable(format!("the time of {url} arrived too late")))?;
        Ok((socket, Hello { info, nonce, clock }))
    }

    pub fn get_tcp_stream(&self) -> &TcpStream {
        self.stream.get_ref().get_ref().0.get_ref()
    }

    /// Queues `request` and returns its id.
    pub fn enqueue_request(&mut self, request: Request) -> u64 {
        self.last_request_id += 1;
        let frame = ClientFrame { request_id: self.last_request_id, request };
        self.unsent.push_back(Message::binary(encode(&frame)));
        self.last_request_id
    }

    /// Queues `request` so that its response may wait for another frame.
    pub fn enqueue_background_request(&mut self, request: Request) {
        let frame = ClientFrame { request_id: NOTIFICATION_REQUEST_ID, request };
        self.unsent.push_back(Message::binary(encode(&frame)));
    }

    pub fn has_unsent_frames(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn enqueue_ping(&mut self) {
        // The payload distinguishes its pong from a progress report, which is empty.
        self.unsent.push_back(Message::Ping("ping".into()));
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
        if let (Poll::Ready(Err(error)), false) = (self.poll_write(context), is_reading) {
            return Poll::Ready(Err(convert_socket_error(error)));
        }
        if !is_reading {
            return Poll::Pending;
        }
        let message = self.stream.poll_next_unpin(context);
        let (tcp_stream, _) = self.stream.get_ref().get_ref();
        let event = match ready!(tcp_stream.monitor().classify_poll(message)) {
            Arrival::Partial => SocketEvent::Progress,
            Arrival::Complete(message) => {
                let message = message.unwrap_or(Err(tungstenite::Error::ConnectionClosed));
                self.parse_message(message.map_err(convert_socket_error)?)?
            }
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

    fn parse_message(&mut self, message: Message) -> Result<SocketEvent> {
        match message {
            Message::Binary(bytes) => match decode(&bytes) {
                Ok(RelayFrame::Closing(error)) => {
                    self.is_closed = true;
                    Err(error.into())
                }
                Ok(frame) => Ok(SocketEvent::Frame(frame)),
                Err(error) => Err(Error::RelayMisbehaved(error.to_string())),
            },
            Message::Ping(_) => Ok(SocketEvent::Ping),
            Message::Pong(payload) if payload.is_empty() => Ok(SocketEvent::Progress),
            Message::Pong(_) => Ok(SocketEvent::Pong),
            Message::Close(_) => Err(convert_socket_error(tungstenite::Error::ConnectionClosed)),
            _ => Err(Error::RelayMisbehaved("a frame is not binary".to_owned())),
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<tungstenite::Result<()>> {
        while let Some(message) = self.unsent.front() {
            ready!(self.stream.poll_ready_unpin(context))?;
            self.stream.start_send_unpin(message.clone())?;
            self.unsent.pop_front();
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(self.stream.poll_flush_unpin(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

fn convert_socket_error(error: tungstenite::Error) -> Error {
    Error::Unreachable(format!("the connection to the relay failed: {error}"))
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
