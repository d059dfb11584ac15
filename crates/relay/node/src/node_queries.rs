//! Answers the queries of other nodes, also as a follower or during a start, and asks the leader.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{SinkExt, StreamExt};
use tokio::time::{sleep, timeout};
use tokio_util::codec::Framed;
use vireo_directory_client::NodeAnswers;
use vireo_protocol::RelayId;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::node_query::{MAX_ANSWER_ROUTE_COUNT, NodeAnswer, NodeQuery};
use vireo_storage::read_uptime_ms;
use vireo_transport::{Accepted, DialPolicy, Dialer, FrameCodec, Identity};

use crate::Relay;

impl Relay {
    pub(crate) async fn answer_node_query(self: Arc<Self>, accepted: Accepted) -> io::Result<()> {
        let client = RelayId(accepted.peer_key);
        let is_own_node = client == self.id;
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
            NodeQuery::ReadSnapshot => {
                answers.push(NodeAnswer::Snapshot(Box::new(
                    self.evidence.witness.create_report(client),
                )));
            }
            NodeQuery::ReadLease { raft_term } if is_own_node => {
                let status = self.replica.subscribe_status().borrow().clone();
                let lease = self
                    .lease
                    .export_lease(0)
                    .filter(|_| status.is_leader && status.term == raft_term);
                answers.extend(
                    lease.map(|lease| NodeAnswer::Lease { lease, uptime_ms: read_uptime_ms() }),
                );
            }
            NodeQuery::StoreReport { reporter, report } => {
                if let Ok(leader) = self.get_serving_leader()
                    && leader.store_forwarded_report(client, reporter, report).await.is_ok()
                {
                    answers.push(NodeAnswer::ReportStored);
                }
            }
            NodeQuery::ReadDrainAdmission { home } => {
                let admission = self.get_leader().map(|leader| leader.get_drain_admission(home));
                answers.extend(admission.map(NodeAnswer::DrainAdmission));
            }
            NodeQuery::RedeemInvite { code, account } if self.fleet.contains_cell(client) => {
                if let Ok(leader) = self.get_serving_leader() {
                    let result = leader.invites.redeem_code(&code, account).await;
                    answers.push(NodeAnswer::Redemption(result));
                }
            }
            _ => {}
        }
        for answer in answers {
            timeout(FRAME_TIMEOUT, frames.send(answer)).await??;
        }
        Ok(timeout(FRAME_TIMEOUT, frames.close()).await??)
    }

    /// Returns the first answer of any node of `peer`, unless none comes within `max_duration`.
    pub(crate) async fn query_peer(
        &self,
        peer: RelayId,
        query: NodeQuery,
        max_duration: Duration,
    ) -> Option<NodeAnswer> {
        let query = &query;
        let query_node = |address: String| async move {
            let answers = NodeAnswers::request(&self.dialer, peer, &address, query.clone()).await;
            answers.ok()?.receive_answer().await.ok()?
        };
        let query_nodes = async {
            let descriptor = self.descriptors.get(peer).await.ok()??;
            let mut answers = FuturesUnordered::from_iter(
                descriptor.record.peer_addresses.into_iter().map(query_node),
            );
            loop {
                if let Some(answer) = answers.next().await? {
                    return Some(answer);
                }
            }
        };
        timeout(max_duration, query_nodes).await.ok()?
    }

    /// Takes the leader's lease if this follower has started while the directory does not answer.
    pub(crate) async fn fetch_first_lease(self: Arc<Self>) -> Infallible {
        sleep(DIRECTORY_TIMEOUT).await;
        while self.config.replication.is_some() && !self.lease.has_held_lease() {
            if self.adopt_leader_lease().await.is_some() {
                tracing::warn!("the directory does not answer; continuing with the leader's lease");
                self.load_stored_peers();
            }
            sleep(LEASE_RETRY_DELAY).await;
        }
        std::future::pending().await
    }

    async fn adopt_leader_lease(&self) -> Option<()> {
        let raft_term = self.replica.subscribe_status().borrow().term;
        let (address, own_uptime_ms) = (self.get_leader_address()?, read_uptime_ms());
        let (dialer, query) = (self.create_node_dialer(), NodeQuery::ReadLease { raft_term });
        let mut answers = NodeAnswers::request(&dialer, self.id, &address, query).await.ok()?;
        let NodeAnswer::Lease { lease, uptime_ms } = answers.receive_answer().await.ok()?? else {
            return None;
        };
        let offset_ms = own_uptime_ms.wrapping_sub(uptime_ms).cast_signed();
        self.lease.adopt_exported_lease(&lease, offset_ms).then_some(())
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
/// Above the duration of an election, so that a start outside an outage takes the usual path.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(2);
const LEASE_RETRY_DELAY: Duration = Duration::from_millis(500);
