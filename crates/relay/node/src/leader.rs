//! The state of a node while it leads, and the entry points of its partitions.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::api::{Invites, Reply};
use futures_util::future::try_join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vireo_core::{AdminQuery, AdminResponse, Input, Partition, RequestId, Statistics};
use vireo_protocol::{AccountId, ApiError, RegisterOperation, Route, Signed};
use vireo_storage::CommitQueue;
use vireo_transport::threads::follow_load;

use crate::Relay;
use crate::chunk_limiter::ChunkLimiter;
use crate::drain::run_drain;
use crate::event_loop::Task;
use crate::link::{self, Links};
use crate::moderation::Moderation;
use crate::partition::{Completion, Releaser, Runner, ServingRole, SharedQueue, wait_for_barriers};
use crate::relay::create_not_leader_error;
use crate::takeover::Exports;

/// The partitions and links of a node while it leads.
pub struct Leader {
    pub(crate) relay: Arc<Relay>,
    pub(crate) links: Links,
    pub(crate) commit_queue: CommitQueue,
    pub(crate) invites: Arc<Invites>,
    pub(crate) address_writer: parking_lot::Mutex<vireo_storage::Writer>,
    pub(crate) exports: Exports,
    pub(crate) moderation: Moderation,
    pub(crate) chunk_writes: ChunkLimiter,
    pub(crate) chunk_reads: ChunkLimiter,
    pub(crate) input_queues: Vec<Arc<SharedQueue>>,
    /// For each partition, see [`vireo_core::Host::set_reserved_bytes`].
    pub(crate) import_reservations: Vec<AtomicU64>,
    lookups: mpsc::Sender<(u64, AccountId)>,
    operations: mpsc::Sender<RegisterOperation>,
    next_request_id: AtomicU64,
    ending: CancellationToken,
    tracker: TaskTracker,
}

impl Leader {
    /// Returns the leader and its permanent tasks, whose failure must stop the node.
    pub(crate) fn start(relay: Arc<Relay>, commit_queue: &CommitQueue) -> (Arc<Self>, JoinSet<()>) {
        // After a start, every flow that a partition has loaded waits for a lookup.
        let (lookups, lookup_receiver) =
            mpsc::channel(MAX_QUEUED_DIRECTORY_REQUESTS * relay.partition_count);
        let (operations, operation_receiver) = mpsc::channel(MAX_QUEUED_DIRECTORY_REQUESTS);
        let (own_id, descriptors) = (relay.id, relay.descriptors.clone());
        let leader = Arc::new(Self {
            links: Links::new(own_id, relay.core_count, relay.partition_count, move |id| {
                id == own_id || descriptors.get_cached(id).is_some()
            }),
            commit_queue: commit_queue.clone(),
            exports: Exports::default(),
            chunk_writes: ChunkLimiter::default(),
            chunk_reads: ChunkLimiter::default(),
            moderation: Moderation::load(&relay, commit_queue),
            address_writer: commit_queue.create_writer().into(),
            invites: Arc::new(Invites::new(commit_queue.create_writer(), relay.clone())),
            input_queues: (0..relay.partition_count).map(|_| Arc::default()).collect(),
            import_reservations: (0..relay.partition_count).map(|_| AtomicU64::new(0)).collect(),
            relay,
            lookups,
            operations,
            next_request_id: AtomicU64::new(0),
            ending: CancellationToken::new(),
            tracker: TaskTracker::new(),
        });
        leader.load_paused_peers();
        leader.send_claims();
        leader.report_directory_outage();
        let mut tasks = JoinSet::new();
        for index in 0..leader.input_queues.len() {
            // The congestion limit of the writer bounds this channel.
            let (sender, durable_batches) = mpsc::unbounded_channel();
            let partition =
                Partition::new(leader.create_core_config(), index, leader.partition_count());
            let (role, writer) =
                (ServingRole::new(leader.clone(), index, sender), commit_queue.create_writer());
            let runner = Runner::new(partition, role, leader.input_queues[index].clone(), writer);
            let releaser = Releaser { leader: leader.clone(), durable_batches };
            let link_writer = link::Writer::new(leader.links.write_queue.clone());
            tasks.spawn(leader.bind_task(leader.run_on_loop(index, runner)));
            tasks.spawn(leader.bind_task(leader.run_on_loop(index, releaser)));
            tasks.spawn(leader.bind_task(leader.run_on_loop(index, link_writer)));
        }
        tasks.spawn(leader.bind_task(leader.clone().send_lookups(lookup_receiver)));
        tasks.spawn(leader.bind_task(leader.clone().send_operations(operation_receiver)));
        tasks.spawn(leader.bind_task(leader.clone().monitor_links()));
        tasks.spawn(leader.bind_task(leader.clone().report_peer_receipts()));
        tasks.spawn(leader.bind_task(leader.clone().sample_statistics()));
        tasks.spawn(leader.bind_task(leader.relay.clone().maintain_descriptor()));
        tasks.spawn(leader.bind_task(leader.relay.clone().maintain_fleet_membership()));
        tasks.spawn(leader.bind_task(leader.relay.clone().close_stalled_sessions()));
        tasks.spawn(leader.bind_task(run_drain(leader.clone(), commit_queue.create_writer())));
        tasks.spawn(leader.bind_task(leader.clone().run_retention_passes()));
        tasks.spawn(leader.bind_task(leader.clone().supervise_exports()));
        tasks.spawn(leader.bind_task(leader.clone().supervise_return()));
        (leader, tasks)
    }

    pub(crate) async fn stop_tasks(&self) {
        self.ending.cancel();
        self.input_queues.iter().for_each(|queue| queue.close());
        self.tracker.close();
        self.tracker.wait().await;
    }

    /// Runs `task` until it finishes or the term ends.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.bind_task(task));
    }

    /// Starts `task` on loop `index`. Dropping the result cancels it, and the term's end waits for that.
    pub(crate) fn run_on_loop<T: Task>(
        &self,
        index: usize,
        task: T,
    ) -> impl Future<Output = ()> + use<T> {
        self.relay.event_loops.run_task(index, task, self.tracker.token())
    }

    /// Queues the input that `create_input` builds from a request id, and answers through `reply`.
    pub(crate) fn send_request(&self, reply: Reply, create_input: impl FnOnce(RequestId) -> Input) {
        let request_id = self.next_request_id.fetch_add(1, Relaxed);
        self.send_input(create_input(request_id), Completion::Reply(request_id, reply));
    }

    /// Queues an input that concerns one partition.
    pub(crate) fn send_input(&self, input: Input, completion: Completion) {
        self.exports.copy_input(&input);
        let index = input
            .get_partition_index(self.input_queues.len())
            .expect("the input concerns one partition");
        if !self.input_queues[index].push_input(input, completion) {
            self.relay.metrics.overload_refusals.inc();
        }
    }

    pub(crate) fn broadcast_input(&self, input: &Input) {
        for input_queue in &self.input_queues {
            input_queue.push_input(input.clone(), Completion::None);
        }
    }

    /// Queues a lookup. A full queue drops it, and the partition repeats it after a timeout.
    pub(crate) fn look_up_route(&self, lookup_id: u64, account: AccountId) {
        let _ = self.lookups.try_send((lookup_id, account));
    }

    /// Queues an operation. A full queue drops it, and the partition repeats it after a second.
    pub(crate) fn send_operation(&self, operation: RegisterOperation) {
        let _ = self.operations.try_send(operation);
    }

    /// Returns the number of partitions.
    pub fn partition_count(&self) -> usize {
        self.input_queues.len()
    }

    /// Runs `query` in partition `index`, and returns once the state that it has read is durable.
    pub async fn query_partition(
        &self,
        index: usize,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        let answer =
            self.input_queues[index].execute_query(|request_id| Input::Admin { request_id, query });
        answer.await.ok_or_else(create_not_leader_error)?
    }

    /// Returns the totals of all partitions.
    pub async fn collect_statistics(&self) -> Result<Statistics, ApiError> {
        let queries = (0..self.input_queues.len())
            .map(|index| self.query_partition(index, AdminQuery::GetStatistics));
        sum_statistics(queries.collect()).await
    }

    /// Returns true once `claims` are durable.
    pub(crate) async fn record_claims(&self, claims: Vec<Signed<Route>>) -> bool {
        *self.relay.last_claims.write() = claims;
        self.send_claims();
        wait_for_barriers(&self.input_queues).await
    }

    fn send_claims(&self) {
        for &claim in self.relay.last_claims.read().iter() {
            self.send_input(Input::Claim(claim), Completion::None);
        }
    }

    fn bind_task<T: Future<Output = ()> + Send + 'static>(
        &self,
        task: T,
    ) -> impl Future<Output = ()> + use<T> {
        // Polling a token locks it, so each task gets its own.
        let task = self.ending.child_token().run_until_cancelled_owned(Box::pin(task));
        follow_load(self.tracker.track_future(async { task.await.unwrap_or_default() }))
    }
}

pub(crate) async fn sum_statistics(
    queries: Vec<impl Future<Output = Result<AdminResponse, ApiError>>>,
) -> Result<Statistics, ApiError> {
    let mut total = Statistics::default();
    for response in try_join_all(queries).await? {
        let statistics = response.into_statistics()?;
        total.account_count += statistics.account_count;
        total.pending_message_count += statistics.pending_message_count;
        total.loaded_flow_count += statistics.loaded_flow_count;
        total.unreadable_slot_count += statistics.unreadable_slot_count;
    }
    Ok(total)
}

const MAX_QUEUED_DIRECTORY_REQUESTS: usize = 65_536;
