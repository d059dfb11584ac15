//! A stream of link frames.

use std::time::Duration;

use bytes::BytesMut;
use futures_util::StreamExt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_util::codec::{Encoder, FramedRead};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{LinkFrame, PROTOCOL_VERSION};
use vireo_transport::{Arrival, ArrivalMonitor, FrameCodec, FrameError};

use super::error::LinkError;

/// Creates the codec of a peer link.
pub fn create_link_codec() -> FrameCodec<LinkFrame> {
    FrameCodec::new(MAX_FRAME_BYTES)
}

/// Keeps frames in the link's queue, where urgent ones overtake, instead of megabytes of send buffer.
#[cfg(target_os = "linux")]
pub(super) fn limit_unsent_bytes(socket: &tokio::net::TcpStream) -> Result<(), FrameError> {
    const MAX_UNSENT_BYTES: u32 = 256 << 10;
    Ok(socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?)
}

pub(super) struct Channel {
    pub reader: FrameReader,
    pub writer: FrameWriter,
    /// As measured by the TLS handshake.
    pub round_trip: Duration,
    /// This relay's newest version, until the handshake has selected one.
    pub protocol_version: u32,
}

impl Channel {
    pub fn new(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        monitor: ArrivalMonitor,
        round_trip: Duration,
    ) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: FrameReader {
                frames: FramedRead::new(Box::new(reader), create_link_codec()),
                monitor,
            },
            writer: FrameWriter(Box::new(writer)),
            round_trip,
            protocol_version: PROTOCOL_VERSION,
        }
    }

    /// Creates a channel that reads what it writes, so that local messages take the same path.
    pub fn new_loopback() -> Self {
        let (writer, reader) = tokio_util::io::simplex::new(LOOPBACK_BUFFER_BYTES);
        Self::new(tokio::io::join(reader, writer), ArrivalMonitor::default(), Duration::ZERO)
    }

    pub async fn read_first_frame(&mut self) -> Result<LinkFrame, LinkError> {
        let timeout = HELLO_TIMEOUT + self.round_trip;
        let frame = tokio::time::timeout(timeout, self.reader.frames.next()).await;
        Ok(frame.map_err(|_| LinkError::Stalled(timeout))?.ok_or(LinkError::PeerNotServing)??)
    }
}

pub(super) struct FrameReader {
    frames: FramedRead<Box<dyn AsyncRead + Send + Unpin>, FrameCodec<LinkFrame>>,
    monitor: ArrivalMonitor,
}

impl FrameReader {
    /// An idle link does not keep the buffer that its longest frame needed.
    pub async fn read_frame(&mut self) -> Arrival<Option<Result<LinkFrame, FrameError>>> {
        std::future::poll_fn(|context| {
            let frame = self.frames.poll_next_unpin(context);
            if frame.is_pending() && self.frames.read_buffer().is_empty() {
                *self.frames.read_buffer_mut() = BytesMut::with_capacity(IDLE_READ_BUFFER_BYTES);
            }
            self.monitor.classify_poll(frame)
        })
        .await
    }
}

pub(super) struct FrameWriter(Box<dyn AsyncWrite + Send + Unpin>);

impl FrameWriter {
    /// Returns the number of bytes written.
    pub async fn write_frames(&mut self, frames: Vec<LinkFrame>) -> Result<usize, FrameError> {
        let estimate_length = |frame: &LinkFrame| match frame {
            LinkFrame::Message(message) => FRAME_OVERHEAD_BYTES + message.get_credit_bytes(),
            _ => FRAME_OVERHEAD_BYTES,
        };
        let mut buffer = BytesMut::with_capacity(frames.iter().map(estimate_length).sum());
        for frame in frames {
            // The codec leaves no part of the frame, so this loses only that one.
            if let Err(error) = create_link_codec().encode(frame, &mut buffer) {
                tracing::error!(%error, "cannot encode a frame for a peer");
            }
        }
        self.0.write_all(&buffer).await?;
        self.0.flush().await?;
        Ok(buffer.len())
    }
}

/// Covers a verdict, or the sender's route in a delivery.
const FRAME_OVERHEAD_BYTES: usize = 256;
const IDLE_READ_BUFFER_BYTES: usize = 4 << 10;
const LOOPBACK_BUFFER_BYTES: usize = 256 << 10;
/// Above the time for which a follower holds a connection in case it wins an election.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
