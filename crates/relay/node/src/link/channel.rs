//! A connection to a peer during its handshake, which Tokio serves, and the encoding of its frames.

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::codec::{Encoder, Framed};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{LinkFrame, PROTOCOL_VERSION};
use vireo_transport::{FrameCodec, MonitoredStream};

use super::error::LinkError;
use crate::event_loop::Stream;

pub(super) type LinkCodec = FrameCodec<LinkFrame>;

/// Creates the codec of a peer link.
pub fn create_link_codec() -> FrameCodec<LinkFrame> {
    FrameCodec::new(MAX_FRAME_BYTES)
}

/// Appends `frames` to `buffer`.
pub(super) fn encode_frames(codec: &mut LinkCodec, frames: Vec<LinkFrame>, buffer: &mut BytesMut) {
    for frame in frames {
        // The codec leaves no part of the frame, so this loses only that one.
        if let Err(error) = codec.encode(frame, buffer) {
            tracing::error!(%error, "cannot encode a frame for a peer");
        }
    }
}

pub(super) struct Handshake {
    frames: Framed<TlsStream<MonitoredStream<TcpStream>>, LinkCodec>,
    /// As measured by the TLS handshake.
    round_trip: Duration,
}

/// A connection whose handshake is complete.
pub(super) struct Channel {
    /// With the bytes that have followed the handshake. None for the link to this relay itself.
    pub socket: Option<(Stream, BytesMut)>,
    pub round_trip: Duration,
    pub protocol_version: u32,
}

impl Handshake {
    pub fn new(
        stream: TlsStream<MonitoredStream<TcpStream>>,
        round_trip: Duration,
    ) -> io::Result<Self> {
        // Keeps frames in the link's queue, where urgent ones overtake, instead of megabytes of send buffer.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(stream.get_ref().0.get_ref()).set_tcp_notsent_lowat(256 << 10)?;
        Ok(Self { frames: Framed::new(stream, create_link_codec()), round_trip })
    }

    pub async fn read_frame(&mut self) -> Result<LinkFrame, LinkError> {
        let timeout = HELLO_TIMEOUT + self.round_trip;
        let frame = tokio::time::timeout(timeout, self.frames.next()).await;
        Ok(frame.map_err(|_| LinkError::Stalled(timeout))?.ok_or(LinkError::PeerNotServing)??)
    }

    pub async fn write_frame(&mut self, frame: LinkFrame) -> Result<(), LinkError> {
        Ok(self.frames.send(frame).await?)
    }

    pub fn into_channel(self, protocol_version: u32) -> io::Result<Channel> {
        let mut parts = self.frames.into_parts();
        let (socket, tls) = match parts.io {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        let mut stream = Stream::new(socket.get_ref(), Some(tls), &mut parts.read_buf)?;
        stream.loss_watch = socket.into_loss_watch();
        let socket = Some((stream, parts.read_buf));
        Ok(Channel { socket, round_trip: self.round_trip, protocol_version })
    }
}

impl Channel {
    pub fn new_loopback() -> Self {
        Self { socket: None, round_trip: Duration::ZERO, protocol_version: PROTOCOL_VERSION }
    }
}

/// Above the time for which a follower holds a connection in case it wins an election.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
