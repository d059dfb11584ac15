//! An open WebSocket over the library's own TLS.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::{self, Message};
use vireo_transport::{Arrival, HeldWrites, MonitoredStream, read_min_round_trip};

use super::StreamEvent;
use crate::{Error, Result};

pub(in crate::session) struct Stream {
    socket: WebSocket,
    /// Bounded by the owner's window of unanswered requests.
    unsent: VecDeque<Message>,
    needs_flush: bool,
}

type WebSocket = WebSocketStream<TlsStream<HeldWrites<MonitoredStream<TcpStream>>>>;

impl Stream {
    pub(super) fn new(socket: WebSocket) -> Self {
        Self { socket, unsent: VecDeque::new(), needs_flush: false }
    }

    pub fn enqueue_frame(&mut self, frame: Vec<u8>) {
        self.unsent.push_back(Message::binary(frame));
    }

    pub fn enqueue_ping(&mut self) {
        // The payload distinguishes its pong from a progress report, which is empty.
        self.unsent.push_back(Message::Ping("ping".into()));
    }

    pub fn has_unsent_frames(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        while let Some(message) = self.unsent.front() {
            ready!(self.socket.poll_ready_unpin(context)).map_err(convert_error)?;
            self.socket.start_send_unpin(message.clone()).map_err(convert_error)?;
            self.unsent.pop_front();
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(self.socket.poll_flush_unpin(context)).map_err(convert_error)?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<StreamEvent>> {
        let message = self.socket.poll_next_unpin(context);
        let arrival = ready!(self.get_monitored_stream().monitor().classify_poll(message));
        let Arrival::Complete(message) = arrival else {
            return Poll::Ready(Ok(StreamEvent::Progress));
        };
        Poll::Ready(match message.transpose().map_err(convert_error)? {
            Some(Message::Binary(bytes)) => Ok(StreamEvent::Frame(bytes)),
            Some(Message::Ping(_)) => Ok(StreamEvent::Ping),
            Some(Message::Pong(payload)) if payload.is_empty() => Ok(StreamEvent::Progress),
            Some(Message::Pong(_)) => Ok(StreamEvent::Pong),
            Some(Message::Close(_)) | None => {
                Err(convert_error(tungstenite::Error::ConnectionClosed))
            }
            Some(_) => Err(Error::RelayMisbehaved("a frame is not binary".to_owned())),
        })
    }

    /// Returns the shortest round trip that the kernel has measured.
    pub fn get_min_round_trip(&self) -> Option<Duration> {
        read_min_round_trip(self.get_monitored_stream().get_ref())
    }

    pub fn get_local_address(&self) -> Option<IpAddr> {
        Some(self.get_monitored_stream().get_ref().local_addr().ok()?.ip())
    }

    fn get_monitored_stream(&self) -> &MonitoredStream<TcpStream> {
        self.socket.get_ref().get_ref().0.get_ref()
    }
}

fn convert_error(error: tungstenite::Error) -> Error {
    Error::Unreachable(format!("the connection to the relay failed: {error}"))
}
