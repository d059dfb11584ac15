//! Answers the queries of other nodes. Followers and starting nodes do so too.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::time::timeout;
use tokio_util::codec::Framed;
use vireo_protocol::RelayId;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::node_query::{MAX_ANSWER_ROUTE_COUNT, NodeAnswer, NodeQuery};
use vireo_transport::{Accepted, DialPolicy, Dialer, FrameCodec, Identity};

use crate::Relay;

impl Relay {
    pub(crate) async fn answer_node_query(self: Arc<Self>, accepted: Accepted) -> io::Result<()> {
        let is_own_node = RelayId(accepted.peer_key) == self.id;
        let max_frame_bytes = if is_own_node { MAX_FRAME_BYTES } else { MAX_FOREIGN_FRAME_BYTES };
        let codec = FrameCodec::<NodeQuery, NodeAnswer>::new(max_frame_bytes);
        let mut frames = Framed::new(accepted.stream, codec);
        let Some(query) = timeout(QUERY_TIMEOUT, frames.next()).await?.transpose()? else {
            return Ok(());
        };
        let mut answers = Vec::new();
        match query {
            NodeQuery::ReadRouteCache { known_version } if is_own_node => {
                if let Some((header, routes)) = self.copy_route_cache(known_version).await {
                    answers.push(NodeAnswer::RouteCache(header));
                    let chunks = routes.chunks(MAX_ANSWER_ROUTE_COUNT);
                    answers.extend(chunks.map(|chunk| NodeAnswer::Routes(chunk.to_vec())));
                }
            }
            _ => {}
        }
        for answer in answers {
            timeout(FRAME_TIMEOUT, frames.send(answer)).await??;
        }
        Ok(timeout(FRAME_TIMEOUT, frames.close()).await??)
    }

    /// The operator has chosen the addresses of the relay's own nodes, so they may be private.
    pub(crate) fn create_node_dialer(&self) -> Dialer {
        let policy =
            DialPolicy { allow_private_addresses: true, ..self.config.peers.to_dial_policy() };
        Dialer::new(Identity::from_seed(&self.key.to_seed()), policy)
    }

    /// Returns the peer address of this relay's leader, if that is another node.
    pub(crate) fn get_leader_address(&self) -> Option<String> {
        let status = self.replica.subscribe_status().borrow().clone();
        let leader = status.leader.filter(|_| status.is_ready && !status.is_leader)?;
        leader.service_addresses.into_iter().nth(1)
    }
}

const MAX_FOREIGN_FRAME_BYTES: usize = 64 << 10;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const FRAME_TIMEOUT: Duration = Duration::from_secs(30);
