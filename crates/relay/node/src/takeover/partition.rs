//! The partitions of an export: the relay's own state machines, without a lease.
//!
//! Their outputs wait for no commit, because a restart discards the store. The sealed log and the
//! registers are all the state that an export has.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use vireo_core::{
    AdminQuery, AdminResponse, Config, Host, Input, LinkState, Output, Partition, Reachability,
    Rule, RuntimeStatus, Statistics, TrafficClass,
};
use vireo_protocol::directory::MAX_OPERATION_COUNT;
use vireo_protocol::takeover::{ApplyExportOperations, TakeoverId};
use vireo_protocol::{
    AccountId, ApiError, Envelope, ErrorCode, FederationId, RegisterOperation, RelayId, Release,
    Route, RouteRank, Signed, Timestamp, Verify,
};
use vireo_storage::{CommitQueue, Urgency, Writer};

use super::departures::DepartureHost;
use crate::Leader;
use crate::directory::process_batches;
use crate::drain::{DrainHost, Tier};
use crate::leader::sum_statistics;
use crate::link::LastPeer;
use crate::partition::{Batch, Completion, Role, Runner, SharedQueue};

/// The queues of one export.
pub(super) struct ExportPartitions {
    leader: Arc<Leader>,
    id: TakeoverId,
    /// The blocked relays and `drain.successors` of the relay that is taken over.
    blocklist: HashSet<RelayId>,
    successors: Vec<RelayId>,
    inputs: Vec<Arc<SharedQueue>>,
    operations: mpsc::Sender<RegisterOperation>,
}

impl ExportPartitions {
    /// Returns the partitions and their tasks.
    pub fn start(
        leader: Arc<Leader>,
        id: TakeoverId,
        blocklist: Vec<RelayId>,
        successors: Vec<RelayId>,
        commit_queue: &CommitQueue,
    ) -> (Arc<Self>, JoinSet<()>) {
        let (relay, partition_count) = (&leader.relay, leader.partition_count());
        let config =
            Config { relay: id.relay, exporter: Some(relay.id), ..relay.create_core_config() };
        let inputs = (0..partition_count).map(|_| Arc::default()).collect();
        let (operations, operation_receiver) = mpsc::channel(MAX_QUEUED_OPERATION_COUNT);
        let partitions = Arc::new(Self {
            leader,
            id,
            blocklist: HashSet::from_iter(blocklist),
            successors,
            inputs,
            operations,
        });
        let mut tasks = JoinSet::new();
        for index in 0..partition_count {
            let partition = Partition::new(config.clone(), index, partition_count);
            let (role, queue) = (ExportRole(partitions.clone()), partitions.inputs[index].clone());
            let runner = Runner::new(partition, role, queue, commit_queue.create_writer());
            tasks.spawn(partitions.leader.run_on_loop(index, runner));
        }
        tasks.spawn(partitions.clone().send_operations(operation_receiver));
        (partitions, tasks)
    }

    /// A full queue drops `input`. The destination repeats a pull, and the partition an operation.
    pub fn try_send_input(&self, input: Input) {
        let index = input.get_partition_index(self.inputs.len());
        let queue = &self.inputs[index.expect("the input concerns one account")];
        if queue.count_inputs() < MAX_QUEUED_INPUT_COUNT {
            queue.push_input(input, Completion::None);
        }
    }

    async fn send_operations(self: Arc<Self>, receiver: mpsc::Receiver<RegisterOperation>) {
        process_batches(receiver, MAX_OPERATION_COUNT, |batch| self.apply_operations(batch)).await;
    }

    async fn apply_operations(&self, operations: Vec<RegisterOperation>) {
        let request = ApplyExportOperations(self.id, operations.clone());
        let results = self.leader.relay.directory.execute_request(request).await;
        for (operation, result) in operations.iter().zip(results.unwrap_or_default()) {
            if let Ok(register) = result {
                self.try_send_input(Input::Register { account: operation.account(), register });
            }
        }
    }
}

impl DepartureHost for ExportPartitions {
    fn get_input_queue(&self, index: usize) -> &Arc<SharedQueue> {
        &self.inputs[index]
    }

    /// The register's value makes the partition complete or drop the pending route.
    fn resume_arrival(&self, account: AccountId) {
        // The next scan repeats an operation that a full queue drops.
        let _ = self.operations.try_send(RegisterOperation::Read(account));
    }
}

impl DrainHost for ExportPartitions {
    fn partition_count(&self) -> usize {
        self.inputs.len()
    }

    async fn query_partition(
        &self,
        index: usize,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        let answer =
            self.inputs[index].execute_query(|request_id| Input::Admin { request_id, query });
        answer
            .await
            .ok_or_else(|| ApiError::new(ErrorCode::Unavailable, "the export has stopped"))?
    }

    async fn collect_statistics(&self) -> Result<Statistics, ApiError> {
        let query = |index| self.query_partition(index, AdminQuery::GetStatistics);
        sum_statistics((0..self.inputs.len()).map(query).collect()).await
    }

    async fn close_relay(&self) -> Result<(), ApiError> {
        Ok(())
    }

    fn list_destinations(&self) -> Option<Vec<RelayId>> {
        let mut relays = self.leader.relay.descriptors.list_open_relays();
        relays.retain(|&relay| relay != self.id.relay && !self.blocklist.contains(&relay));
        Some(relays)
    }

    fn list_successors(&self) -> Vec<RelayId> {
        self.successors.clone()
    }

    fn query_tier(&self, destination: RelayId) -> BoxFuture<'static, Tier> {
        let (leader, home) = (self.leader.clone(), self.id.relay);
        Box::pin(async move { leader.query_tier(home, destination).await })
    }

    fn set_draining(&self, _: bool) {}
}

/// Signs with the exporter's key. An export transmits no message, so it needs no route or credit.
struct ExportRole(Arc<ExportPartitions>);

impl Role for ExportRole {
    fn federation(&self) -> FederationId {
        self.0.leader.relay.federation
    }

    fn is_known_route(&self, _: &Route) -> bool {
        false
    }

    fn read_status(&mut self, uptime: Duration) -> RuntimeStatus {
        RuntimeStatus::for_export(Timestamp::now(), uptime)
    }

    fn commit_batch(&mut self, writer: &mut Writer, batch: Batch) {
        if writer.uncommitted_bytes() > 0 {
            writer.commit_with(Urgency::Lazy, drop);
        }
        let mut replies = batch.admin_replies.into_iter();
        for output in batch.outputs {
            match output {
                Output::AdminReply { result, .. } => {
                    if let Some(reply) = replies.next().flatten() {
                        let _ = reply.send(result);
                    }
                }
                Output::Send { peer, message } => {
                    self.0.leader.send_peer_message(&mut LastPeer::default(), peer, message)
                }
                // The partition repeats an operation that a full queue drops.
                Output::Directory(operation) => drop(self.0.operations.try_send(operation)),
                Output::Damage(error) => {
                    tracing::error!(relay = %self.0.id.relay, %error, "an export has read damaged data")
                }
                _ => {}
            }
        }
    }

    fn is_congested(&self) -> bool {
        false
    }
}

impl Host for ExportRole {
    fn get_route(&mut self, _: AccountId) -> Option<Route> {
        None
    }

    fn update_route(&mut self, _: Route) {}

    fn confirm_route(&mut self, _: Route) {}

    fn get_confirmed_rank(&mut self, _: AccountId) -> Option<RouteRank> {
        None
    }

    fn is_known_relay(&mut self, relay: RelayId) -> bool {
        self.0.leader.relay.descriptors.contains_relay(relay)
    }

    fn get_link_state(&mut self, peer: RelayId) -> LinkState {
        self.0.leader.links.get_peer(peer).get_link_state()
    }

    fn get_protocol_version(&mut self, peer: RelayId) -> u32 {
        self.0.leader.links.get_peer(peer).get_protocol_version()
    }

    fn get_transit_time(&mut self, peer: RelayId) -> Duration {
        self.0.leader.links.get_peer(peer).get_transit_time()
    }

    fn has_credit(&mut self, _: RelayId, _: TrafficClass) -> bool {
        false
    }

    fn consume_credit(&mut self, _: RelayId, _: TrafficClass, _: usize) {}

    fn check_reachability(&mut self, _: AccountId) -> Reachability {
        Reachability::Unknown
    }

    fn generate_random(&mut self) -> u64 {
        rand::random()
    }

    fn sign_release(&mut self, release: Release) -> Signed<Release> {
        self.0.leader.relay.key.sign(self.0.leader.relay.federation, release)
    }

    fn verify_envelope(&mut self, envelope: &Envelope) -> bool {
        envelope.verify(self.federation()).is_ok()
    }

    fn record_rule(&mut self, rule: Rule) {
        self.0.leader.relay.metrics.rules[rule as usize].inc();
    }
}

const MAX_QUEUED_INPUT_COUNT: usize = 8192;
const MAX_QUEUED_OPERATION_COUNT: usize = 16_384;
