//! Authorizes each request and runs it on the reader or the leader, with bounded concurrency.

use std::num::NonZeroUsize;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vireo_directory_client::{
    Admission, Consistency, DirectoryMember, MAX_OPERATION_COUNT, NodeStatus, Query, RelayRequest,
    Request, Response,
};
use vireo_protocol::{ApiError, ErrorCode, RegisterOperation, RelayId, SecretKey, Timestamp};
use vireo_replication::{Member, Replica, ReplicationError, Role};
use vireo_storage::Urgency;
use vireo_transport::PublicKey;

use crate::DirectoryConfig;
use crate::leader::{Leader, LeaderHandle, prepare_operations};
use crate::metrics::Metrics;
use crate::queries::answer_query;
use crate::reachability::probe_descriptor;
use crate::rows::{CHANGE_SEQUENCE, RELAYS};

/// The state that all connections of a node share.
pub(crate) struct Service {
    pub replica: Replica,
    pub metrics: Metrics,
    config: Arc<DirectoryConfig>,
    key: SecretKey,
    leader: Mutex<Option<LeaderHandle>>,
    query_permits: Semaphore,
    /// One for each core, held during signature work.
    compute_permits: Semaphore,
    /// One for each register operation, held until it is durable.
    operation_permits: Semaphore,
    probe_permits: Semaphore,
}

/// An authenticated client.
#[derive(Clone)]
pub(crate) struct Caller {
    pub key: PublicKey,
    /// Identifies the connection, and is dropped with it.
    pub connection: Arc<()>,
}

impl Caller {
    pub fn relay(&self) -> RelayId {
        RelayId(self.key)
    }
}

impl Service {
    pub fn new(config: DirectoryConfig, key: SecretKey, replica: Replica) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            replica,
            metrics: Metrics::default(),
            config: Arc::new(config),
            key,
            leader: Mutex::new(None),
            probe_permits: Semaphore::new(MAX_CONCURRENT_PROBE_COUNT),
            query_permits: Semaphore::new(MAX_CONCURRENT_QUERY_COUNT),
            compute_permits: Semaphore::new(core_count),
            operation_permits: Semaphore::new(MAX_PENDING_OPERATION_COUNT),
        }
    }

    /// Serves writes during each term of this node, until the replica stops.
    pub async fn follow_terms(&self) -> ReplicationError {
        loop {
            let term = match self.replica.wait_for_term().await {
                Ok(term) => term,
                Err(error) => return error,
            };
            let writer = term.commit_queue().create_writer();
            let (leader, thread) =
                match LeaderHandle::start(self.config.clone(), self.key.clone(), writer) {
                    Ok(started) => started,
                    Err(error) => return ReplicationError::Failed(error.detail),
                };
            *self.leader.lock() = Some(leader);
            tracing::info!("this node leads the directory");
            tokio::select! {
                () = term.wait_for_end() => {}
                Err(error) = thread => return ReplicationError::Failed(error.to_string()),
            }
            *self.leader.lock() = None;
        }
    }

    pub async fn handle_request(
        &self,
        caller: Caller,
        request: Request,
    ) -> Result<Response, ApiError> {
        match request {
            Request::GetStatus => self.get_status(),
            Request::Read(query, consistency) => self.handle_query(query, consistency).await,
            Request::Relay(request) => self.handle_relay_request(caller, request).await,
            _ if caller.key != self.key.to_id::<PublicKey>() => Err(ApiError::new(
                ErrorCode::Unauthorized,
                "the request needs the federation's key",
            )),
            Request::SetAdmission { relay, is_admitted } => {
                let admission = if is_admitted { Admission::Admitted } else { Admission::Revoked };
                self.run_on_leader(Urgency::Immediate, move |leader| {
                    leader.set_admission(relay, admission)
                })
                .await
            }
            Request::RemoveMember { address } => self.remove_member(&address).await,
        }
    }

    pub fn get_status(&self) -> Result<Response, ApiError> {
        let status = self.replica.subscribe_status().borrow().clone();
        let describe_member = |member: &Member| {
            let address = member.service_addresses.first()?.clone();
            Some(DirectoryMember { address, is_voter: member.role == Role::Voter })
        };
        let change_sequence = CHANGE_SEQUENCE.get(&mut self.replica.database().reader(), &[])?;
        Ok(Response::Status(NodeStatus {
            is_ready: status.is_ready,
            term: status.term,
            leader: status.leader.as_ref().and_then(describe_member).map(|leader| leader.address),
            members: status.members.iter().filter_map(describe_member).collect(),
            change_sequence: change_sequence.unwrap_or(0),
            delivery_window_ms: self.config.delivery_window_ms(),
            time: Timestamp::now(),
        }))
    }

    pub fn check_readiness(&self) -> Result<(), ApiError> {
        match self.replica.subscribe_status().borrow().is_ready {
            true => Ok(()),
            false => Err(create_unavailable_error("the node has not caught up with the directory")),
        }
    }

    /// Returns whether `key` is the federation's or may act as a relay.
    pub fn is_federation_member(&self, key: PublicKey) -> bool {
        let record = RELAYS.get(&mut self.replica.database().reader(), &key).unwrap_or_default();
        key == self.key.to_id::<PublicKey>()
            || record.map_or(self.config.open_admission, |record| {
                record.admission == Admission::Admitted
            })
    }

    async fn handle_query(
        &self,
        query: Query,
        consistency: Consistency,
    ) -> Result<Response, ApiError> {
        match consistency {
            Consistency::Stale => self.check_readiness()?,
            Consistency::Linearizable => self.confirm_leadership().await?,
        }
        let account_count = if let Query::Routes(accounts) = &query { accounts.len() } else { 0 };
        self.metrics.lookups.inc_by(account_count as u64);
        let mut reader = self.replica.database().reader();
        run_work(account_count, &self.query_permits, move || answer_query(&mut reader, query))
            .await?
    }

    async fn handle_relay_request(
        &self,
        caller: Caller,
        request: RelayRequest,
    ) -> Result<Response, ApiError> {
        let relay = caller.relay();
        match request {
            RelayRequest::ApplyOperations(operations) => {
                self.apply_operations(relay, operations).await
            }
            RelayRequest::PublishDescriptor(descriptor) => {
                self.run_on_leader(Urgency::Immediate, move |leader| {
                    leader.publish_descriptor(relay, descriptor)
                })
                .await
            }
            RelayRequest::RenewLease(update) => {
                self.metrics.lease_renewals.inc();
                // Routine renewals of all relays share an fsync. A relay that starts waits for its own.
                let is_starting = update.is_some_and(|update| update.expected.is_some());
                let urgency = if is_starting { Urgency::Immediate } else { Urgency::Lazy };
                self.run_on_leader(urgency, move |leader| leader.renew_lease(&caller, update)).await
            }
            RelayRequest::ProbeAddresses => self.probe_addresses(relay).await,
            RelayRequest::Decommission { successor } => {
                self.run_on_leader(Urgency::Immediate, move |leader| {
                    leader.decommission_relay(&caller, successor)
                })
                .await
            }
        }
    }

    async fn apply_operations(
        &self,
        caller: RelayId,
        operations: Vec<RegisterOperation>,
    ) -> Result<Response, ApiError> {
        ApiError::check_limit("operation count", operations.len(), MAX_OPERATION_COUNT)?;
        self.get_leader()?;
        if !self.is_federation_member(caller.0) {
            // The refusal precedes any signature work.
            self.check_admission(caller).await?;
        }
        self.metrics.register_operations.inc_by(operations.len() as u64);
        let _permits = self.operation_permits.acquire_many(operations.len() as u32).await;
        let (operation_count, key) = (operations.len(), self.key.clone());
        let prepare = move || prepare_operations(&key, operations);
        let operations = run_work(operation_count, &self.compute_permits, prepare).await?;
        self.run_on_leader(Urgency::Immediate, move |leader| {
            leader.apply_operations(caller, operations)
        })
        .await
    }

    async fn probe_addresses(&self, relay: RelayId) -> Result<Response, ApiError> {
        self.check_admission(relay).await?;
        let record = RELAYS.get(&mut self.replica.database().reader(), &relay.0)?;
        let Some(descriptor) = record.and_then(|record| record.descriptor) else {
            return Err(ApiError::new(ErrorCode::NotFound, format!("{relay} has no descriptor")));
        };
        let _permit = self.probe_permits.acquire().await;
        Ok(Response::Probes(probe_descriptor(&self.config.address, &descriptor).await))
    }

    async fn check_admission(&self, relay: RelayId) -> Result<Response, ApiError> {
        self.run_on_leader(Urgency::Lazy, move |leader| {
            leader.authorize_relay(relay).map(|_| Response::Done)
        })
        .await
    }

    async fn remove_member(&self, address: &String) -> Result<Response, ApiError> {
        self.confirm_leadership().await?;
        let members = self.replica.subscribe_status().borrow().members.clone();
        for member in members.iter().filter(|member| member.service_addresses.contains(address)) {
            self.replica.remove_member(&member.address).await.map_err(|error| match error {
                ReplicationError::NoQuorum(..) => {
                    ApiError::new(ErrorCode::InvalidRequest, error.to_string())
                }
                error => create_unavailable_error(error),
            })?;
        }
        Ok(Response::Done)
    }

    /// On success, the applied state includes every write that completed before the call.
    async fn confirm_leadership(&self) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, |_| Ok(Response::Done)).await.map(drop)
    }

    async fn run_on_leader(
        &self,
        urgency: Urgency,
        handle_request: impl FnOnce(&mut Leader) -> Result<Response, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.get_leader()?.run_transaction(urgency, handle_request).await
    }

    fn get_leader(&self) -> Result<LeaderHandle, ApiError> {
        self.leader
            .lock()
            .clone()
            .ok_or_else(|| create_unavailable_error("the node is not the leader"))
    }
}

/// Runs a large request on a thread of its own, and a small one in place: on a busy machine the two
/// thread switches take longer than the work, and would hold a permit meanwhile.
async fn run_work<T: Send + 'static>(
    item_count: usize,
    permits: &Semaphore,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    if item_count <= MAX_INLINE_ITEM_COUNT {
        return Ok(work());
    }
    let _permit = permits.acquire().await;
    tokio::task::spawn_blocking(work).await.map_err(create_unavailable_error)
}

pub(crate) fn create_unavailable_error(cause: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, cause.to_string())
}

/// About 2 ms of signature work or of cold reads.
const MAX_INLINE_ITEM_COUNT: usize = 32;
/// Enough threads to keep an SSD busy with cold lookups.
const MAX_CONCURRENT_QUERY_COUNT: usize = 64;
const MAX_CONCURRENT_PROBE_COUNT: usize = 8;
/// Sustains 200,000 operations a second at a commit latency of 300 ms, in about 60 MiB.
const MAX_PENDING_OPERATION_COUNT: usize = 65_536;
