//! Authorizes each request and runs it on the reader or the leader, with bounded concurrency.

use std::num::NonZeroUsize;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vireo_directory_core::{
    Caller, PreparedOperation, RequestError, Transaction, prepare_operations, queries,
    read_closure, read_device_list, read_settings,
};
use vireo_protocol::directory::*;
use vireo_protocol::mirror::MirrorRegister;
use vireo_protocol::{
    AccountClosure, ApiError, CommittedRoute, DeviceList, ErrorCode, InvalidSignature,
    RelayDescriptor, RelayId, SecretKey, Signed, Timestamp, Verify,
};
use vireo_replication::{Member, Replica, ReplicationError, Role};
use vireo_storage::{Reader, Urgency};
use vireo_transport::PublicKey;
use vireo_transport::{DialPolicy, Identity};

use crate::DirectoryConfig;
use crate::clock::MedianClock;
use crate::connections::OpenConnections;
use crate::history_check::HistoryStatus;
use crate::leader::LeaderHandle;
use crate::member_keys::MemberKeyStore;
use crate::metrics::Metrics;
use crate::reachability::{build_dial_policy, probe_descriptor, probe_peer_port};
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
            ListSkippedRelays => list_skipped_relays,
            FinishReport => finish_report,
            ReadRepair => read_repair_status,
            SkipReports => skip_reports,
            ListMissingWitnesses => list_missing_witnesses,
            ConfirmHistory => confirm_history,
            ExtendLease => extend_lease,
            FinishEarlyReport => finish_early_report,
            ReadAuditLog => read_audit_log,
            AbortMoveTo => abort_move_to,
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

    async fn read_routes(
        &self,
        _: Caller,
        ReadRoutes { accounts, consistency }: ReadRoutes,
    ) -> Result<Vec<Option<CommittedRoute>>, ApiError> {
        let mut reader = self.open_reader(consistency).await?;
        let account_count = accounts.len();
        self.metrics.lookups.inc_by(account_count as u64);
        let read_routes = move || queries::read_routes(&mut reader, &accounts);
        run_work(account_count, &self.query_permits, read_routes)
            .await?
            .map_err(convert_request_error)
    }

    async fn record_closure(
        &self,
        _: Caller,
        RecordClosure(closure): RecordClosure,
    ) -> Result<(), ApiError> {
        let closure = closure
            .verify(self.key.to_id())
            .map_err(|error| convert_request_error(error.into()))?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_closure(closure)
        })
        .await
    }

    async fn read_closure(
        &self,
        _: Caller,
        ReadClosure(account): ReadClosure,
    ) -> Result<Option<Signed<AccountClosure>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        read_closure(&mut reader, account).map_err(convert_request_error)
    }

    async fn record_device_list(
        &self,
        _: Caller,
        RecordDeviceList(list): RecordDeviceList,
    ) -> Result<Option<Signed<DeviceList>>, ApiError> {
        ApiError::check_limit(
            "device count",
            list.devices.len(),
            RecordDeviceList::MAX_DEVICE_COUNT,
        )?;
        let list =
            list.verify(self.key.to_id()).map_err(|error| convert_request_error(error.into()))?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_device_list(list)
        })
        .await
    }

    async fn read_device_list(
        &self,
        _: Caller,
        ReadDeviceList(account): ReadDeviceList,
    ) -> Result<Option<Signed<DeviceList>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        read_device_list(&mut reader, account).map_err(convert_request_error)
    }

    async fn record_settings(
        &self,
        _: Caller,
        RecordSettings(settings): RecordSettings,
    ) -> Result<bool, ApiError> {
        let settings = settings.authenticate(self.key.to_id())?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_settings(settings)
        })
        .await
    }

    async fn read_settings(
        &self,
        _: Caller,
        ReadSettings(account): ReadSettings,
    ) -> Result<Option<Box<Signed<SealedSettings>>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        Ok(read_settings(&mut reader, account).map_err(convert_request_error)?.map(Box::new))
    }

    async fn read_relay(
        &self,
        _: Caller,
        request: ReadRelay,
    ) -> Result<Option<RelayRecord>, ApiError> {
        let mut reader = self.open_reader(request.consistency).await?;
        queries::read_relay(&mut reader, request.relay).map_err(convert_request_error)
    }

    async fn list_relays(
        &self,
        _: Caller,
        request: ListRelays,
    ) -> Result<Vec<RelayRecord>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        queries::list_relays(&mut reader, request.after).map_err(convert_request_error)
    }

    async fn read_changes(&self, _: Caller, request: ReadChanges) -> Result<ChangePage, ApiError> {
        let mut reader = self.open_reader(Consistency::Stale).await?;
        queries::read_changes(&mut reader, request.after).map_err(convert_request_error)
    }

    async fn count_accounts(
        &self,
        Caller { relay, .. }: Caller,
        request: CountAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        self.check_admission(relay).await?;
        self.count_page(relay, request).await
    }

    async fn count_relay_accounts(
        &self,
        caller: Caller,
        CountRelayAccounts(relay, request): CountRelayAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        self.authorize_administrator(caller)?;
        self.count_page(relay, request).await
    }

    async fn count_page(
        &self,
        relay: RelayId,
        request: CountAccounts,
    ) -> Result<AccountCountPage, ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.check_routes_reported(relay)
        })
        .await?;
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        let count_accounts = move || queries::count_accounts(&mut reader, relay, request.after);
        run_work(usize::MAX, &self.scan_permits, count_accounts)
            .await?
            .map_err(convert_request_error)
    }

    async fn apply_operations(
        &self,
        caller: Caller,
        request: ApplyOperations,
    ) -> Result<Vec<OperationResult>, ApiError> {
        self.run_operations(caller.relay, request, |transaction, relay, operations| {
            transaction.apply_operations(relay, operations)
        })
        .await
    }

    /// Does the signature work of `operations`, and passes them to `apply` on the leader.
    pub async fn run_operations(
        &self,
        relay: RelayId,
        ApplyOperations(operations): ApplyOperations,
        apply: OperationHandler,
    ) -> Result<Vec<OperationResult>, ApiError> {
        ApiError::check_limit("operation count", operations.len(), MAX_OPERATION_COUNT)?;
        self.get_leader()?;
        if !self.is_federation_member(relay.0) {
            // The refusal precedes any signature work.
            self.check_admission(relay).await?;
        }
        self.metrics.register_operations.inc_by(operations.len() as u64);
        let _permits = self.operation_permits.acquire_many(operations.len() as u32).await;
        let (operation_count, key) = (operations.len(), self.key.clone());
        let prepare = move || prepare_operations(&key, operations);
        let operations = run_work(operation_count, &self.compute_permits, prepare).await?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            apply(transaction, relay, operations)
        })
        .await
    }

    async fn publish_descriptor(
        &self,
        caller: Caller,
        PublishDescriptor(descriptor): PublishDescriptor,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.publish_descriptor(caller.relay, descriptor)
        })
        .await
    }

    async fn renew_lease(
        &self,
        caller: Caller,
        RenewLease(update): RenewLease,
    ) -> Result<Renewal, ApiError> {
        self.metrics.lease_renewals.inc();
        // Routine renewals of all relays share an fsync. A relay that starts waits for its own.
        let is_starting = update.is_some_and(|update| update.expected.is_some());
        let urgency = if is_starting { Urgency::Immediate } else { Urgency::Lazy };
        self.run_on_leader(urgency, move |transaction| transaction.renew_lease(caller, update))
            .await
    }

    async fn read_mirror_register(
        &self,
        _: Caller,
        request: ReadMirrorRegister,
    ) -> Result<Option<(Admission, MirrorRegister)>, ApiError> {
        let mut reader = self.open_reader(request.consistency).await?;
        queries::read_mirror_register(&mut reader, request.relay).map_err(convert_request_error)
    }

    async fn report_rollback(
        &self,
        caller: Caller,
        report: ReportRollback,
    ) -> Result<Vec<u64>, ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.report_rollback(caller, report)
        })
        .await
    }

    async fn report_peer_receipt(
        &self,
        caller: Caller,
        ReportPeerReceipt(receipt): ReportPeerReceipt,
    ) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Lazy, move |transaction| {
            transaction.report_peer_receipt(caller.relay, receipt)
        })
        .await
    }

    async fn close_relay(&self, caller: Caller, _: CloseRelay) -> Result<(), ApiError> {
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.close_relay(caller.relay)
        })
        .await
    }

    async fn decommission_relay(
        &self,
        caller: Caller,
        request: Decommission,
    ) -> Result<(), ApiError> {
        let origin = self.connections.get_address(caller.connection);
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            // A relay can repeat the request without limit.
            let is_new = transaction.authorize_relay(caller.relay).is_ok();
            transaction.decommission_relay(caller, request.successor)?;
            if is_new {
                transaction.append_audit_entry(origin, "decommission", caller.relay)?;
            }
            Ok(())
        })
        .await
    }

    async fn probe_addresses(
        &self,
        caller: Caller,
        _: ProbeAddresses,
    ) -> Result<Vec<ProbeResult>, ApiError> {
        let descriptor = self.get_admitted_descriptor(caller.relay).await?;
        let _permit = self.probe_permits.acquire().await;
        Ok(probe_descriptor(build_dial_policy(&self.config), &descriptor).await)
    }

    async fn probe_peer_port(
        &self,
        Caller { relay, .. }: Caller,
        ProbePeerPort { address }: ProbePeerPort,
    ) -> Result<Option<String>, ApiError> {
        if !self.get_admitted_descriptor(relay).await?.peer_addresses.contains(&address) {
            let detail = format!("the descriptor of {relay} lacks the peer address");
            return Err(ApiError::new(ErrorCode::NotFound, detail));
        }
        let _permit = self.peer_probe_permits.acquire().await;
        let policy = build_dial_policy(&self.config);
        let policy = DialPolicy { source_address: self.config.source_address, ..policy };
        Ok(probe_peer_port(policy, Identity::from_seed(&self.key.to_seed()), relay, &address).await)
    }

    async fn get_admitted_descriptor(&self, relay: RelayId) -> Result<RelayDescriptor, ApiError> {
        self.check_admission(relay).await?;
        match self.read_applied_record(relay)?.and_then(|record| record.descriptor) {
            Some(descriptor) => Ok(descriptor.record),
            None => Err(ApiError::new(ErrorCode::NotFound, format!("{relay} has no descriptor"))),
        }
    }

    async fn set_admission(&self, caller: Caller, request: SetAdmission) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        let (admission, action) = match request.is_admitted {
            true => (Admission::Admitted, "admit"),
            false => (Admission::Revoked, "revoke"),
        };
        self.run_audited(caller, action, request.relay.to_string(), move |transaction| {
            if request.is_admitted {
                transaction.reopen_relay(request.relay)?;
            }
            transaction.set_admission(request.relay, admission)
        })
        .await?;
        if request.is_admitted { Ok(()) } else { self.wait_for_witnesses(request.relay).await }
    }

    async fn remove_member(&self, caller: Caller, request: RemoveMember) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        // The entry is first, because a leader that removes itself can write none afterwards.
        let address = &request.address;
        self.run_audited(caller, "remove-node", address.clone(), |_| Ok(())).await?;
        let members = self.replica.subscribe_status().borrow().members.clone();
        for member in members.iter().filter(|member| member.service_addresses.contains(address)) {
            self.replica.remove_member(&member.address).await.map_err(|error| match error {
                ReplicationError::NoQuorum(..) => {
                    ApiError::new(ErrorCode::InvalidRequest, error.to_string())
                }
                error => create_unavailable_error(error),
            })?;
        }
        Ok(())
    }

    pub fn authorize_administrator(&self, caller: Caller) -> Result<(), ApiError> {
        if !self.member_keys.is_accepted(caller.relay.0) {
            return Err(ApiError::new(
                ErrorCode::Unauthorized,
                "the request needs the member key; repeat it with the --config of a current node",
            ));
        }
        Ok(())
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

type OperationHandler = fn(
    &mut Transaction,
    RelayId,
    Vec<Result<PreparedOperation, InvalidSignature>>,
) -> Result<Vec<OperationResult>, RequestError>;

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
