//! Asks a relay's node for what it knows of the directory's state.

use std::io;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::time::timeout;
use tokio_util::codec::Framed;
use vireo_protocol::RelayId;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::node_query::{NODE_QUERY_PROTOCOL, NodeAnswer, NodeQuery};
use vireo_transport::{ClientStream, Dialer, FrameCodec};

/// The answers to one query.
pub struct NodeAnswers(Framed<ClientStream, FrameCodec<NodeAnswer, NodeQuery>>);

impl NodeAnswers {
    /// Sends `query` to the node of `relay` at the peer `address`.
    pub async fn request(
        dialer: &Dialer,
        relay: RelayId,
        address: &str,
        query: NodeQuery,
    ) -> io::Result<Self> {
        let stream = dialer.dial(address, &relay.0, NODE_QUERY_PROTOCOL).await;
        let mut frames =
            Framed::new(stream.map_err(io::Error::other)?, FrameCodec::new(MAX_FRAME_BYTES));
        frames.send(query).await?;
        Ok(Self(frames))
    }

    /// Returns `None` after the last answer.
    pub async fn receive_answer(&mut self) -> io::Result<Option<NodeAnswer>> {
        Ok(timeout(ANSWER_TIMEOUT, self.0.next()).await?.transpose()?)
    }
}

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
