//! The partitions of an export: the relay's own state machines, without a lease.
//!
//! Their outputs wait for no commit, because a restart discards the store. The sealed log and the
//! registers are all the state that an export has.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use vireo_core::{
    AdminQuery, AdminResponse, Config, Context, Host, Input, LinkState, Output, Partition,
    Reachability, Rule, RuntimeStatus, Statistics, TrafficClass,
};
use vireo_protocol::directory::MAX_OPERATION_COUNT;
use vireo_protocol::takeover::{ApplyExportOperations, TakeoverId};
use vireo_protocol::{
    AccountId, ApiError, CommittedRoute, ErrorCode, RegisterOperation, RelayId, Release, Route,
    RouteRank, Signed, Timestamp, verify_batch,
};
use vireo_storage::{CommitQueue, Urgency, Writer};

use super::departures::DepartureHost;
use crate::Leader;
use crate::directory::process_batches;
use crate::drain::DrainHost;
use crate::leader::sum_statistics;

/// The queues of one export.
pub(super) struct ExportPartitions {
    leader: Arc<Leader>,
    id: TakeoverId,
    inputs: Vec<mpsc::Sender<QueuedInput>>,
    operations: mpsc::Sender<RegisterOperation>,
}

type QueuedInput = (Input, Option<oneshot::Sender<Result<AdminResponse, ApiError>>>);

impl ExportPartitions {
    /// Returns the partitions and their tasks.
    pub fn start(
        leader: Arc<Leader>,
        id: TakeoverId,
        commit_queue: &CommitQueue,
    ) -> (Arc<Self>, JoinSet<()>) {
        let (inputs, receivers): (_, Vec<_>) =
            (0..leader.partition_count()).map(|_| mpsc::channel(MAX_QUEUED_INPUT_COUNT)).unzip();
        let (operations, operation_receiver) = mpsc::channel(MAX_QUEUED_OPERATION_COUNT);
        let partitions = Arc::new(Self { leader, id, inputs, operations });
        let mut tasks = JoinSet::new();
        for (index, receiver) in receivers.into_iter().enumerate() {
            tasks.spawn(partitions.clone().run_partition(
                index,
                receiver,
                commit_queue.create_writer(),
            ));
        }
        tasks.spawn(partitions.clone().send_operations(operation_receiver));
        (partitions, tasks)
    }

    /// A full queue drops `input`, which its sender repeats.
    pub fn try_send_input(&self, input: Input) {
        let _ = self.select_queue(&input).try_send((input, None));
    }

    async fn send_input(&self, input: Input) {
        // A closed queue fails the next query.
        let _ = self.select_queue(&input).send((input, None)).await;
    }

    fn select_queue(&self, input: &Input) -> &mpsc::Sender<QueuedInput> {
        let index = input.get_partition_index(self.inputs.len());
        &self.inputs[index.expect("the input concerns one account")]
    }

    async fn run_partition(
        self: Arc<Self>,
        index: usize,
        mut receiver: mpsc::Receiver<QueuedInput>,
        mut writer: Writer,
    ) {
        let (relay, start_time) = (&self.leader.relay, Instant::now());
        let config =
            Config { relay: self.id.relay, exporter: Some(relay.id), ..relay.core_config.clone() };
        let mut partition = Partition::new(config, index, self.inputs.len());
        let mut delay = Duration::ZERO;
        loop {
            let mut batch = Vec::new();
            let _ =
                tokio::time::timeout(delay, receiver.recv_many(&mut batch, MAX_BATCH_LENGTH)).await;
            delay = self.process_batch(&mut partition, &mut writer, start_time.elapsed(), batch);
            if !writer.is_congested() {
                if writer.uncommitted_bytes() > 0 {
                    writer.commit_with(Urgency::Lazy, drop);
                }
            } else if writer.commit(Urgency::Immediate).await.is_err() {
                return;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns the delay after which the partition has work even without input.
    fn process_batch(
        &self,
        partition: &mut Partition,
        writer: &mut Writer,
        uptime: Duration,
        batch: Vec<QueuedInput>,
    ) -> Duration {
        let (inputs, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let inputs = verify_batch(self.leader.relay.federation, inputs, &|_| false);
        let mut context = Context {
            state: writer,
            host: &mut ExportHost(&self.leader),
            runtime: RuntimeStatus::for_export(Timestamp::now(), uptime),
            outputs: &mut Vec::new(),
        };
        for (input, reply) in inputs.into_iter().zip(replies) {
            if let Ok(input) = input {
                partition.handle(&mut context, &input).expect("the writer's reads block");
                self.release_outputs(context.outputs, reply);
            }
        }
        let delay = partition.poll(&mut context);
        self.release_outputs(context.outputs, None);
        delay
    }

    fn release_outputs(
        &self,
        outputs: &mut Vec<Output>,
        mut reply: Option<oneshot::Sender<Result<AdminResponse, ApiError>>>,
    ) {
        for output in outputs.drain(..) {
            match output {
                Output::AdminReply { result, .. } => {
                    if let Some(reply) = reply.take() {
                        let _ = reply.send(result);
                    }
                }
                Output::Send { peer, message } => self.leader.send_peer_message(peer, message),
                // The partition repeats an operation that a full queue drops.
                Output::Directory(operation) => drop(self.operations.try_send(operation)),
                Output::Damage(error) => {
                    tracing::error!(relay = %self.id.relay, %error, "an export has read damaged data")
                }
                _ => {}
            }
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
                self.send_input(Input::Register { account: operation.account(), register }).await;
            }
        }
    }
}

impl DepartureHost for ExportPartitions {
    async fn send_departure(&self, route: CommittedRoute) {
        self.send_input(Input::Departure(route)).await;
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
        let (reply, result) = oneshot::channel();
        let _ = self.inputs[index].send((Input::Admin { request_id: 0, query }, Some(reply))).await;
        result.await.map_err(|_| ApiError::new(ErrorCode::Unavailable, "the export has stopped"))?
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
        relays.retain(|&relay| relay != self.id.relay);
        Some(relays)
    }

    fn set_draining(&self, _: bool) {}
}

/// Signs with the exporter's key. An export transmits no message, so it needs no route or credit.
struct ExportHost<'a>(&'a Leader);

impl Host for ExportHost<'_> {
    fn get_route(&mut self, _: AccountId) -> Option<Route> {
        None
    }

    fn update_route(&mut self, _: Route) {}

    fn confirm_route(&mut self, _: Route) {}

    fn get_confirmed_rank(&mut self, _: AccountId) -> Option<RouteRank> {
        None
    }

    fn is_known_relay(&mut self, relay: RelayId) -> bool {
        self.0.relay.descriptors.contains_relay(relay)
    }

    fn get_link_state(&mut self, peer: RelayId) -> LinkState {
        self.0.links.get_peer(peer).get_link_state()
    }

    fn get_transit_time(&mut self, peer: RelayId) -> Duration {
        self.0.links.get_peer(peer).get_transit_time()
    }

    fn has_credit(&mut self, _: RelayId, _: TrafficClass) -> bool {
        false
    }

    fn consume_credit(&mut self, _: RelayId, _: usize) {}

    fn check_reachability(&mut self, _: AccountId) -> Reachability {
        Reachability::Unknown
    }

    fn generate_random(&mut self) -> u64 {
        rand::random()
    }

    fn sign_release(&mut self, release: Release) -> Signed<Release> {
        self.0.relay.key.sign(self.0.relay.federation, release)
    }

    fn record_rule(&mut self, rule: Rule) {
        self.0.relay.metrics.rules[rule as usize].inc();
    }
}

const MAX_QUEUED_INPUT_COUNT: usize = 4096;
const MAX_QUEUED_OPERATION_COUNT: usize = 16_384;
const MAX_BATCH_LENGTH: usize = 128;
