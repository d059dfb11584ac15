//! Dispatches each request, and gives its handler the reader or the leader, with bounded concurrency.

mod account_records;
mod addresses;
mod administration;
mod forwarding;
mod lookups;
mod probes;
mod relay_requests;

use std::num::NonZeroUsize;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vireo_directory_core::{Caller, RequestError, Transaction, queries};
use vireo_protocol::directory::*;
use vireo_protocol::{ApiError, ErrorCode, RelayId, SecretKey, Timestamp};
use vireo_replication::{Member, Replica, ReplicationError, Role};
use vireo_storage::{Reader, Urgency};
use vireo_transport::PublicKey;

use crate::DirectoryConfig;
use crate::clock::MedianClock;
use crate::connections::OpenConnections;
use crate::history_check::HistoryStatus;
use crate::leader::LeaderHandle;
use crate::member_keys::MemberKeyStore;
use crate::metrics::Metrics;
use crate::repair::Witnesses;

/// The state that all connections of a node share.
pub(crate) struct Service {
    pub replica: Replica,
    pub metrics: Metrics,
    pub connections: OpenConnections,
    pub config: DirectoryConfig,
    pub key: SecretKey,
    pub member_keys: Arc<MemberKeyStore>,
    pub witnesses: Witnesses,
    pub clock: MedianClock,
    pub history_status: Mutex<HistoryStatus>,
    leader: Mutex<Option<LeaderHandle>>,
    query_permits: Semaphore,
    /// One for each core, held during signature work.
    pub compute_permits: Semaphore,
    /// One for each register operation, held until it is durable.
    operation_permits: Semaphore,
    probe_permits: Semaphore,
    /// Moves wait for these probes, so a few unreachable relays must not hold all of them.
    peer_probe_permits: Semaphore,
    /// One, held while a page of all registers is in memory.
    scan_permits: Semaphore,
    address_lookups: addresses::LookupRate,
}

impl Service {
    pub fn new(
        config: DirectoryConfig,
        key: SecretKey,
        member_keys: MemberKeyStore,
        replica: Replica,
    ) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self {
            replica,
            metrics: Metrics::default(),
            connections: OpenConnections::default(),
            config,
            key,
            member_keys: Arc::new(member_keys),
            witnesses: Witnesses::default(),
            clock: MedianClock::new(),
            history_status: Mutex::default(),
            leader: Mutex::new(None),
            peer_probe_permits: Semaphore::new(MAX_PEER_PROBE_COUNT),
            probe_permits: Semaphore::new(MAX_CONCURRENT_PROBE_COUNT),
            scan_permits: Semaphore::new(1),
            address_lookups: addresses::LookupRate::new(),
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
            let (leader, thread) = match LeaderHandle::start(self, writer) {
                Ok(started) => started,
                Err(error) => {
                    return ReplicationError::Failed(convert_request_error(error.into()).detail);
                }
            };
            match self.start_term(&leader).await {
                Ok(true) => {
                    *self.leader.lock() = Some(leader);
                    tracing::info!("this node leads the directory");
                }
                Ok(false) => {}
                Err(error) => return error,
            }
            tokio::select! {
                () = term.wait_for_end() => {}
                Err(error) = thread => return ReplicationError::Failed(error.to_string()),
            }
            *self.leader.lock() = None;
        }
    }

    pub async fn dispatch_request(
        &self,
        caller: Caller,
        request: Request,
    ) -> Result<Response, ApiError> {
        macro_rules! dispatch {
            ($($name:ident => $handler:ident,)+) => {
                match request {
                    Request::GetStatus(_) => self.get_status().map(Response::GetStatus),
                    Request::CheckedRequest(_) => {
                        Err(ApiError::new(ErrorCode::InvalidRequest, "checked requests do not nest"))
                    }
                    $(Request::$name(request) => {
                        self.$handler(caller, request).await.map(Response::$name)
                    })+
                }
            };
        }
        dispatch! {
            ReadRoutes => read_routes,
            RecordClosure => record_closure,
            ReadClosure => read_closure,
            RecordDeviceList => record_device_list,
            ReadDeviceList => read_device_list,
            RecordSettings => record_settings,
            ReadSettings => read_settings,
            ForwardedRequest => run_forwarded_request,
            SetDomain => set_domain,
            ReadDomain => read_domain,
            BindAddress => bind_address,
            ReadAddresses => read_addresses,
            ReadOwnAddress => read_own_address,
            RestoreAddresses => restore_addresses,
            ReadRelay => read_relay,
            JoinFleet => join_fleet,
            ReadFleet => read_fleet,
            ListRelays => list_relays,
            ReadChanges => read_changes,
            CountAccounts => count_accounts,
            CountRelayAccounts => count_relay_accounts,
            ReadClaimDelay => read_claim_delay,
            ApplyOperations => apply_operations,
            PublishDescriptor => publish_descriptor,
            RenewLease => renew_lease,
            ReportRollback => report_rollback,
            ReportPeerReceipt => report_peer_receipt,
            Decommission => decommission_relay,
            CloseRelay => close_relay,
            ProbeAddresses => probe_addresses,
            ProbePeerPort => probe_peer_port,
            SetAdmission => set_admission,
            RemoveMember => remove_member,
            ReplaceMemberKey => replace_member_key,
            UpdateMemberKey => update_member_key,
            ReadMirrorRegister => read_mirror_register,
            MirrorOperation => apply_mirror_operation,
            ReadTakeover => read_takeover,
            StartTakeover => start_takeover,
            DeferTakeover => defer_takeover,
            DeclareLoss => declare_loss,
            ReadExport => read_export,
            ReportExport => report_export,
            ApplyExportOperations => apply_export_operations,
            FinishReturn => finish_return,
            RecordTail => record_tail,
            RestoreSnapshots => restore_snapshots,
            ReadReceipts => read_receipts,
            RestoreReceipts => restore_receipts,
            RestoreRoutes => restore_routes,
            ListUnreportedRelays => list_unreported_relays,
            ReportLeaseGap => report_lease_gap,
            ListAbsentRelays => list_absent_relays,
            ListRepairExports => list_repair_exports,
            FinishExportReport => finish_export_report,
            FinishReport => finish_report,
            ReadRepair => read_repair_status,
            ConfirmRelays => confirm_relays,
            ListMissingWitnesses => list_missing_witnesses,
            ConfirmHistory => confirm_history,
            ExtendLease => extend_lease,
            FinishEarlyReport => finish_early_report,
            ReadAuditLog => read_audit_log,
            AbortMoveTo => abort_move_to,
            RegisterOnlyRoute => register_only_route,
            WriteBackup => write_backup,
            ReportLiveness => report_liveness,
            SetExportConsent => set_export_consent,
            IsTakeoverRepeated => is_takeover_repeated,
            SetFallbackExporters => set_fallback_exporters,
            ReadFallbackExporters => read_fallback_exporters,
        }
    }

    pub fn get_status(&self) -> Result<NodeStatus, ApiError> {
        let status = self.replica.subscribe_status().borrow().clone();
        let describe_member = |member: &Member| {
            let address = member.service_addresses.first()?.clone();
            Some(DirectoryMember { address, is_voter: member.role == Role::Voter })
        };
        let change_sequence = queries::read_change_sequence(&mut self.replica.database().reader())
            .map_err(convert_request_error)?;
        Ok(NodeStatus {
            is_ready: status.is_ready,
            term: status.term,
            leader: status.leader.as_ref().and_then(describe_member).map(|leader| leader.address),
            members: status.members.iter().filter_map(describe_member).collect(),
            change_sequence,
            delivery_window_ms: self.config.delivery_window_ms(),
            time: Timestamp::now(),
        })
    }

    pub fn check_caught_up(&self) -> Result<(), ApiError> {
        match self.replica.subscribe_status().borrow().is_ready {
            true => Ok(()),
            false => Err(create_unavailable_error("the node has not caught up with the directory")),
        }
    }

    /// Returns whether `key` is a node's or may act as a relay.
    pub fn is_federation_member(&self, key: PublicKey) -> bool {
        let record = self.read_applied_record(RelayId(key)).unwrap_or_default();
        key == self.key.to_id::<PublicKey>()
            || self.member_keys.is_accepted(key)
            || record.map_or(self.config.open_admission, |record| {
                record.admission == Admission::Admitted
            })
    }

    async fn check_admission(&self, relay: RelayId) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Lazy, move |transaction| transaction.authorize_relay(relay))
            .await
    }

    pub fn read_applied_record(&self, relay: RelayId) -> Result<Option<RelayRecord>, ApiError> {
        queries::read_relay(&mut self.replica.database().reader(), relay)
            .map_err(convert_request_error)
    }

    pub async fn open_reader(&self, consistency: Consistency) -> Result<Reader, ApiError> {
        match consistency {
            Consistency::Stale => self.check_caught_up()?,
            Consistency::Linearizable => self.confirm_leadership().await?,
        }
        Ok(self.replica.database().reader())
    }

    /// On success, the applied state includes every write that completed before the call.
    pub async fn confirm_leadership(&self) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, |_| Ok(())).await
    }

    pub async fn run_on_leader<T: Send + 'static>(
        &self,
        urgency: Urgency,
        handle_request: impl FnOnce(&mut Transaction) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.get_leader()?.run_transaction(urgency, handle_request).await
    }

    pub fn get_leader(&self) -> Result<LeaderHandle, ApiError> {
        self.leader
            .lock()
            .clone()
            .ok_or_else(|| create_unavailable_error("the node is not the leader"))
    }
}

/// Runs a large request on a thread of its own, and a small one in place: on a busy machine the two
/// thread switches take longer than the work, and would hold a permit meanwhile.
pub(crate) async fn run_work<T: Send + 'static>(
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

pub(crate) fn convert_request_error(error: RequestError) -> ApiError {
    if let RequestError::Read(error) = &error {
        tracing::error!(%error, "cannot read a row; erase this node's data directory except mirror/ to rebuild it");
    }
    error.into()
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
const MAX_PEER_PROBE_COUNT: usize = 512;
