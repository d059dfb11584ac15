//! A connection to a mirror.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, FramedWrite};
use vireo_mirror_rules::IntegrityError;
use vireo_protocol::MIRROR_PROTOCOLS;
use vireo_protocol::mirror::{
    Block, MAX_MIRROR_FRAME_BYTES, MirrorAddress, MirrorKind, MirrorRefusal, MirrorRequest,
    MirrorResponse, SegmentHandle, SegmentSummary,
};
use vireo_storage::StoreError;
use vireo_transport::{Arrival, ArrivalMonitor, ClientStream, Dialer, FrameCodec, TrafficClass};

use crate::MirrorSource;
use crate::bulk_rate::QueueDelay;

/// Why an exchange with a mirror failed. The connection is then unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum MirrorError {
    #[error("{0}")]
    Unreachable(String),
    #[error("it does not answer")]
    Silent,
    #[error("it answers too slowly")]
    Slow,
    #[error("it has fallen too far behind the other mirrors")]
    Lagging,
    #[error("{0}")]
    Unsuitable(String),
    #[error("its response does not match the request")]
    UnexpectedResponse,
    #[error(transparent)]
    Refused(#[from] MirrorRefusal),
    #[error("its copy is damaged: {0}")]
    Integrity(#[from] IntegrityError),
    /// This relay's own store has failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl MirrorError {
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Integrity(_) | Self::Refused(MirrorRefusal::Damaged(_)))
    }

    pub fn from_transport(error: impl ToString) -> Self {
        Self::Unreachable(error.to_string())
    }
}

pub(crate) struct Connection {
    pub requests: RequestWriter,
    pub responses: ResponseReader,
    /// Whether the mirror serves `ReadPages`, without which an image is useless.
    pub serves_pages: bool,
    /// Whether its uploads count as an image mirror's.
    pub is_image_mirror: bool,
    /// Of the full frames of its uploads.
    pub frame_delay: QueueDelay,
}

pub(crate) struct RequestWriter(FramedWrite<WriteHalf<ClientStream>, FrameCodec<MirrorRequest>>);

pub(crate) struct ResponseReader {
    frames: FramedRead<ReadHalf<ClientStream>, FrameCodec<MirrorResponse>>,
    monitor: ArrivalMonitor,
    response_timeout: Duration,
}

impl MirrorSource {
    /// Dials exactly the address of `mirror`, so that a segment names the node that stores it.
    pub(crate) async fn connect(&self, mirror: &MirrorAddress) -> Result<Connection, MirrorError> {
        self.connect_with_class(mirror, TrafficClass::Bulk).await
    }

    /// Like [`Self::connect`], for a connection that may carry commits.
    pub(crate) async fn connect_for_commits(
        &self,
        mirror: &MirrorAddress,
    ) -> Result<Connection, MirrorError> {
        self.connect_with_class(mirror, TrafficClass::Commits).await
    }

    async fn connect_with_class(
        &self,
        mirror: &MirrorAddress,
        class: TrafficClass,
    ) -> Result<Connection, MirrorError> {
        let mut policy = self.options.dial_policy;
        // Strangers choose the addresses of relays, and those in the register of an export.
        policy.allow_private_addresses |= mirror.kind != MirrorKind::Relay
            && (self.export.is_none()
                || (self.options.directory.get_federation().directory_addresses)
                    .contains(&mirror.address));
        let mut address = mirror.address.clone();
        if let Some(export) = &self.export
            && (mirror.key, &address) == (self.options.key.to_id(), &self.options.own_address)
        {
            // The kernel connects an unspecified address to the loopback interface.
            address = export.own_socket.to_string();
            (policy.allow_private_addresses, policy.source_address) = (true, None);
        }
        let dialer = Dialer::new(self.identity.clone(), policy);
        let result = dialer.dial_protocols(&address, &mirror.key.0, &MIRROR_PROTOCOLS.0).await;
        let stream = result.map_err(MirrorError::from_transport)?;
        vireo_transport::set_traffic_class(stream.get_ref().0.get_ref(), class);
        let serves_pages =
            MIRROR_PROTOCOLS.get_version(stream.get_ref().1.alpn_protocol()) >= Some(4);
        let monitor = stream.get_ref().0.monitor().clone();
        let (reader, writer) = tokio::io::split(stream);
        let frames = FramedRead::new(reader, FrameCodec::new(MAX_MIRROR_FRAME_BYTES));
        let mut connection = Connection {
            requests: RequestWriter(FramedWrite::new(
                writer,
                FrameCodec::new(MAX_MIRROR_FRAME_BYTES),
            )),
            responses: ResponseReader { frames, monitor, response_timeout: RESPONSE_TIMEOUT },
            serves_pages,
            is_image_mirror: false,
            frame_delay: QueueDelay::default(),
        };
        if let Some(export) = &self.export {
            connection.call(MirrorRequest::Export(export.relay)).await?;
        }
        Ok(connection)
    }
}

impl Connection {
    pub async fn call(&mut self, request: MirrorRequest) -> Result<MirrorResponse, MirrorError> {
        Ok(tokio::try_join!(self.requests.send(request), self.responses.receive())?.1)
    }

    /// Sends a `Seal` or a `ListSegments`.
    pub async fn fetch_segments(
        &mut self,
        request: MirrorRequest,
    ) -> Result<Vec<SegmentSummary>, MirrorError> {
        match self.call(request).await? {
            MirrorResponse::Segments(summaries) => Ok(summaries),
            _ => Err(MirrorError::UnexpectedResponse),
        }
    }

    /// Appends `blocks` to a segment that no link writes yet, and waits until they are durable.
    pub async fn append_blocks(
        &mut self,
        handle: SegmentHandle,
        blocks: Vec<Block>,
    ) -> Result<(), MirrorError> {
        match self.call(MirrorRequest::Append { handle, sequence: 0, blocks }).await? {
            MirrorResponse::Synced { .. } => Ok(()),
            _ => Err(MirrorError::UnexpectedResponse),
        }
    }
}

impl RequestWriter {
    /// Has no timeout, so the caller also waits for a response.
    pub async fn send(&mut self, request: MirrorRequest) -> Result<(), MirrorError> {
        self.0.send(request).await.map_err(MirrorError::from_transport)
    }
}

impl ResponseReader {
    /// Sets the time in which each response must be complete, whatever progress the mirror shows.
    pub fn set_timeout(&mut self, response_timeout: Duration) {
        self.response_timeout = response_timeout;
    }

    /// Returns the next response.
    pub async fn receive(&mut self) -> Result<MirrorResponse, MirrorError> {
        let response_timeout = self.response_timeout;
        let receive = async {
            loop {
                let arrival = timeout(STALL_TIMEOUT, self.receive_arrival()).await;
                if let Some(response) = arrival.map_err(|_| MirrorError::Silent)?? {
                    return Ok(response);
                }
            }
        };
        timeout(response_timeout, receive).await.unwrap_or(Err(MirrorError::Slow))
    }

    /// Returns the next response, or `None` for a sign of progress.
    pub async fn receive_arrival(&mut self) -> Result<Option<MirrorResponse>, MirrorError> {
        let Arrival::Complete(frame) = self.monitor.wait_for_arrival(self.frames.next()).await
        else {
            return Ok(None);
        };
        let frame = frame.ok_or_else(|| MirrorError::from_transport("it closed the connection"))?;
        match frame.map_err(MirrorError::from_transport)? {
            MirrorResponse::Progress => Ok(None),
            MirrorResponse::Refused(refusal) => Err(refusal.into()),
            response => Ok(Some(response)),
        }
    }
}

/// No commit waits for an exchange with this timeout, so it allows for a slow disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// The time of the largest frame at 32 kbit/s.
const RESPONSE_TIMEOUT: Duration = Duration::from_mins(5);
