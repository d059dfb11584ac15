//! Typed calls to the directory.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use vireo_protocol::directory::*;
use vireo_protocol::mirror::{MirrorOperation, MirrorOperationResult, MirrorRegister};
use vireo_protocol::node_query::SnapshotReport;
use vireo_protocol::{
    ApiError, ErrorCode, FederationId, FederationInfo, RegisterOperation, RelayDescriptor, RelayId,
    SecretKey, Signed, Verify,
};
use vireo_reliability::StallTimer;
use vireo_transport::{DialPolicy, Dialer, Identity, ProxyRules};

use crate::connection::wait_for_expiry;
use crate::lookups::check_length;
use crate::nodes::NodePool;
use crate::{DirectoryError, Forwarder, Witness};

/// A client of one directory. Clones share its connections, which open on demand.
///
/// Every call retries, and fails over to other nodes, until [`ClientOptions::timeout`].
#[derive(Clone)]
pub struct DirectoryClient {
    pub(crate) pool: Arc<NodePool>,
    pub(crate) federation: FederationId,
    delivery_window_ms: u64,
    timeout: Duration,
    witness: Option<Arc<Witness>>,
    forwarder: Option<Arc<dyn Forwarder>>,
}

/// The settings of a [`DirectoryClient`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// A relay's key, or the member key for administration. The default, a random key, can read.
    pub key: SecretKey,
    /// The local address of connections.
    pub source_address: Option<IpAddr>,
    /// Bound on one request with its retries, not counting slow transfers; 10 s by default.
    pub timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { key: SecretKey::generate(), source_address: None, timeout: Duration::from_secs(10) }
    }
}

impl DirectoryClient {
    /// Creates a client of the directory of `federation`.
    pub fn new(federation: FederationInfo, options: ClientOptions) -> Self {
        Self::with_proxy(federation, options, ProxyRules::default())
    }

    /// Like [`Self::new`], for connections through a proxy.
    pub fn with_proxy(
        federation: FederationInfo,
        options: ClientOptions,
        proxy: ProxyRules,
    ) -> Self {
        let FederationInfo { id, delivery_window_ms, directory_addresses } = federation;
        // The addresses come from the federation that the user chose, not from other operators.
        let policy = DialPolicy {
            source_address: options.source_address,
            allow_private_addresses: true,
            ..DialPolicy::default()
        };
        let dialer =
            Dialer::new(Identity::from_seed(&options.key.to_seed()), policy).with_proxy(proxy);
        let pool = NodePool::new(id, dialer);
        pool.add_seeds(&directory_addresses);
        Self {
            pool,
            federation: id,
            delivery_window_ms,
            timeout: options.timeout,
            witness: None,
            forwarder: None,
        }
    }

    /// Makes each request to the leader present and extend the evidence of `witness`.
    pub fn with_witness(self, witness: Arc<Witness>) -> Self {
        Self { witness: Some(witness), ..self }
    }

    /// Sends each request through `forwarder`, instead of connecting to the nodes.
    pub fn with_forwarder(self, forwarder: Arc<dyn Forwarder>) -> Self {
        Self { forwarder: Some(forwarder), ..self }
    }

    /// Returns the witness's newest receipt of the directory.
    pub fn get_receipt(&self) -> Option<Signed<DirectoryReceipt>> {
        self.witness.as_ref()?.get_receipt()
    }

    /// See [`Witness::create_report`].
    pub fn create_report(&self, relay: RelayId) -> Option<SnapshotReport> {
        Some(self.witness.as_ref()?.create_report(relay))
    }

    /// Adds node addresses that an earlier process learned.
    pub fn add_addresses(&self, addresses: &[String]) {
        self.pool.add_seeds(addresses);
    }

    /// Returns the federation with the addresses of the directory's newest known members.
    pub fn get_federation(&self) -> FederationInfo {
        FederationInfo {
            id: self.federation,
            delivery_window_ms: self.delivery_window_ms,
            directory_addresses: self.pool.get_addresses(),
        }
    }

    /// Returns the status of a ready node.
    pub async fn get_status(&self) -> Result<NodeStatus, DirectoryError> {
        self.execute_request(GetStatus).await
    }

    /// Returns the last status that any node has sent, even one that has not caught up.
    pub fn get_last_status(&self) -> Option<NodeStatus> {
        self.pool.get_last_status()
    }

    /// Returns the current record of every relay in id order, with verified descriptors.
    pub async fn list_relays(&self) -> Result<Vec<RelayRecord>, DirectoryError> {
        let mut records: Vec<RelayRecord> = Vec::new();
        while records.len() <= MAX_RELAY_COUNT {
            let after = records.last().map(|record| record.relay);
            let page = self.execute_request(ListRelays { after }).await?;
            Vec::from_iter(page.iter().map(|record| &record.descriptor)).verify(self.federation)?;
            if page.is_empty() {
                return Ok(records);
            }
            records.extend(page);
        }
        Err(DirectoryError::UnexpectedResponse)
    }

    /// Applies `operations` as this relay and returns one result for each, in order. The caller
    /// verifies the signatures. Operations in one run of [`MAX_OPERATION_COUNT`] apply in order.
    pub async fn apply_operations(
        &self,
        operations: &[RegisterOperation],
    ) -> Result<Vec<OperationResult>, DirectoryError> {
        let mut calls = Vec::new();
        for chunk in operations.chunks(MAX_OPERATION_COUNT) {
            calls.push(async move {
                check_length(
                    self.execute_request(ApplyOperations(chunk.to_vec())).await?,
                    chunk.len(),
                )
            });
        }
        Ok(try_join_all(calls).await?.concat())
    }

    /// Stores this relay's descriptor, unless the directory has the same or a higher version.
    pub async fn publish_descriptor(
        &self,
        descriptor: Signed<RelayDescriptor>,
    ) -> Result<(), DirectoryError> {
        self.execute_request(PublishDescriptor(descriptor)).await
    }

    /// Renews this relay's lease. The caller verifies the signatures in the answer.
    pub async fn renew_lease(
        &self,
        update: Option<ReceiptUpdate>,
    ) -> Result<Renewal, DirectoryError> {
        self.execute_request(RenewLease(update)).await
    }

    /// Reports that this relay's store is rolled back, and returns the relay's withdrawn boot ids.
    pub async fn report_rollback(
        &self,
        report: ReportRollback,
    ) -> Result<Vec<u64>, DirectoryError> {
        self.execute_request(report).await
    }

    /// Applies `operation` to this relay's mirror register.
    pub async fn apply_mirror_operation(
        &self,
        operation: MirrorOperation,
    ) -> Result<MirrorOperationResult, DirectoryError> {
        self.execute_request(operation).await
    }

    /// Returns the admission and the mirror register of `relay`, unless it was never admitted.
    pub async fn read_mirror_register(
        &self,
        relay: RelayId,
        consistency: Consistency,
    ) -> Result<Option<(Admission, MirrorRegister)>, DirectoryError> {
        self.execute_request(ReadMirrorRegister { relay, consistency }).await
    }

    /// Returns the number of accounts whose home is this relay. The directory reads every account.
    pub async fn count_accounts(&self) -> Result<u64, DirectoryError> {
        self.sum_account_counts(|page| page).await
    }

    /// Like [`Self::count_accounts`], for any `relay`. Needs the member key.
    pub async fn count_relay_accounts(&self, relay: RelayId) -> Result<u64, DirectoryError> {
        self.sum_account_counts(|page| CountRelayAccounts(relay, page)).await
    }

    async fn sum_account_counts<R: TypedRequest<Output = AccountCountPage>>(
        &self,
        create_request: impl Fn(CountAccounts) -> R,
    ) -> Result<u64, DirectoryError> {
        let (mut account_count, mut after) = (0, None);
        loop {
            let page = self.execute_request(create_request(CountAccounts { after })).await?;
            account_count += page.account_count;
            after = page.cursor;
            if after.is_none() {
                return Ok(account_count);
            }
        }
    }

    /// Returns whether the directory can reach each address that this relay has published.
    pub async fn probe_relay(&self) -> Result<Vec<ProbeResult>, DirectoryError> {
        self.execute_request(ProbeAddresses).await
    }

    /// Returns why the directory cannot reach this relay at its published peer `address`, if so.
    pub async fn probe_peer_port(&self, address: String) -> Result<Option<String>, DirectoryError> {
        self.execute_request(ProbePeerPort { address }).await
    }

    /// Ends this relay's membership permanently, so that its accounts recover without waiting for
    /// its lease. No node of the relay may be running. `successor` must be admitted.
    pub async fn decommission_relay(
        &self,
        successor: Option<RelayId>,
    ) -> Result<(), DirectoryError> {
        self.execute_request(Decommission { successor }).await
    }

    /// Registers this relay as closing. Only the federation's operator can undo that.
    pub async fn close_relay(&self) -> Result<(), DirectoryError> {
        self.execute_request(CloseRelay).await
    }

    /// Admits and reopens `relay`, or revokes its admission. Needs the member key.
    pub async fn set_admission(
        &self,
        relay: RelayId,
        is_admitted: bool,
    ) -> Result<(), DirectoryError> {
        self.execute_request(SetAdmission { relay, is_admitted }).await
    }

    /// Removes the node at `address`, if it is a member. Needs the member key.
    pub async fn remove_member(&self, address: String) -> Result<(), DirectoryError> {
        self.execute_request(RemoveMember { address }).await
    }

    /// Makes the node at `address` copy its store to `output_directory` on its own machine. Needs the
    /// member key. No timeout applies while the node answers probes.
    pub async fn write_backup(
        &self,
        address: &str,
        output_directory: String,
    ) -> Result<(), DirectoryError> {
        let result =
            self.pool.execute_at_node(address, WriteBackup { output_directory }.into()).await;
        result.map(drop).map_err(DirectoryError::Refused)
    }

    /// Sends `update` to the node at `address`, once. Needs the member key.
    pub async fn update_member_key(
        &self,
        address: &str,
        update: UpdateMemberKey,
    ) -> Result<(), DirectoryError> {
        let (call, timeout) = (self.pool.execute_at_node(address, update.into()), self.timeout);
        match tokio::time::timeout(timeout, call).await {
            Ok(result) => result.map(drop).map_err(DirectoryError::Refused),
            Err(_) => Err(DirectoryError::Unavailable { timeout, cause: "no response".to_owned() }),
        }
    }

    /// Sends `request` to a node that can answer it. The caller verifies any signatures.
    pub async fn execute_request<R: TypedRequest>(
        &self,
        request: R,
    ) -> Result<R::Output, DirectoryError> {
        let request: Request = request.into();
        let response = match self.witness.as_ref().filter(|_| request.needs_leader()) {
            Some(witness) => {
                let response = self
                    .send_request(witness.wrap_request(&request).into())
                    .await
                    .map_err(explain_decode_error)?;
                CheckedRequest::extract_output(response)
                    .and_then(|response| witness.unwrap_response(*response).ok())
                    .ok_or(DirectoryError::UnexpectedResponse)?
                    .map_err(DirectoryError::Refused)?
            }
            None => self.send_request(request).await?,
        };
        R::extract_output(response).ok_or(DirectoryError::UnexpectedResponse)
    }

    async fn send_request(&self, request: Request) -> Result<Response, DirectoryError> {
        if let Some(forwarder) = &self.forwarder {
            return forwarder.send_request(request).await;
        }
        let timer = Arc::new(Mutex::new(StallTimer::new(self.timeout)));
        timer.lock().start(Instant::now());
        let result = tokio::select! {
            biased;
            result = self.pool.execute_request(request, &timer) => result,
            _ = wait_for_expiry(&timer) => {
                let cause = self.pool.get_last_error().unwrap_or_else(|| "no response".to_owned());
                return Err(DirectoryError::Unavailable { timeout: self.timeout, cause });
            }
        };
        result.map_err(DirectoryError::Refused)
    }
}

/// A [`CheckedRequest`] is itself invalid only if the directory cannot decode its content.
fn explain_decode_error(mut error: DirectoryError) -> DirectoryError {
    if let DirectoryError::Refused(ApiError { code: ErrorCode::InvalidRequest, detail, .. }) =
        &mut error
    {
        *detail = format!(
            "it runs an earlier release than this relay, so its operator must upgrade it ({detail})"
        );
    }
    error
}
