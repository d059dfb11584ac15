//! The relay as the backend of the client API.

use std::sync::Arc;
use std::time::Duration;

use crate::api::{Backend, Invites, Reply, Sessions};
use futures_util::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout_at};
use vireo_core::{Input, RequestId};
use vireo_protocol::attachment::{AttachmentRequest, ChunkQuery};
use vireo_protocol::{
    AccountId, AccountRequest, AddressBinding, AddressClaim, ApiError, DeviceId, EncryptedTagKey,
    Ephemeral, ErrorCode, FleetRecord, InitialSettings, KeyBundle, KeyQuery, MoveOrRecover,
    Placement, Receipt, RelayId, RelayInfo, Report, Signed, Timestamp,
};
use vireo_transport::LINK_MONITOR;

use crate::Leader;
use crate::Relay;
use crate::congestion::spread_retries;
use crate::event_loop::EventLoops;
use crate::relay::{create_no_lease_error, create_not_leader_error};

impl Backend for Relay {
    fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    fn event_loops(&self) -> &EventLoops {
        &self.event_loops
    }

    fn get_info(&self) -> Result<RelayInfo, ApiError> {
        self.get_serving_leader()?;
        let descriptor = self.descriptor.read().clone();
        let descriptor = descriptor
            .ok_or_else(|| ApiError::new(ErrorCode::Unavailable, "the node is starting"))?;
        Ok(RelayInfo {
            descriptor,
            federation: self.directory.get_federation(),
            time: self.get_time()?,
        })
    }

    fn get_time(&self) -> Result<Timestamp, ApiError> {
        self.lease.estimate_time().ok_or_else(|| {
            let detail = "the relay's clock is over 5 minutes from the directory's";
            ApiError::new(ErrorCode::Unavailable, detail)
        })
    }

    fn wait_for_info(&self) -> BoxFuture<'_, Result<RelayInfo, ApiError>> {
        Box::pin(async {
            let is_replicated = self.replica.subscribe_status().borrow().is_replicated;
            let deadline = Instant::now() + MAX_LEADERSHIP_WAIT;
            loop {
                let changed = self.info_changed.notified();
                let result = self.get_info();
                if result.is_ok() || !is_replicated || timeout_at(deadline, changed).await.is_err()
                {
                    return result;
                }
            }
        })
    }

    fn check_leadership(&self) -> Result<(), ApiError> {
        self.get_leader().map(drop)
    }

    fn get_leader_url(&self) -> Option<String> {
        let leader = self.replica.subscribe_status().borrow().leader.clone()?;
        leader.service_addresses.into_iter().next().filter(|url| *url != self.config.api.url)
    }

    fn subscribe_replication_status(
        &self,
    ) -> tokio::sync::watch::Receiver<vireo_replication::Status> {
        self.replica.subscribe_status()
    }

    fn get_invites(&self) -> Result<Arc<Invites>, ApiError> {
        Ok(self.get_leader()?.invites.clone())
    }

    fn redeem_invite<'a>(
        &'a self,
        code: &'a str,
        account: AccountId,
    ) -> BoxFuture<'a, Result<(), ApiError>> {
        Box::pin(self.redeem_own_or_fleet_invite(code, account))
    }

    fn get_fleet(&self) -> Option<Signed<FleetRecord>> {
        self.fleet.get_record()
    }

    fn send_request(
        &self,
        account: AccountId,
        device: DeviceId,
        request: AccountRequest,
        reply: Reply,
    ) {
        let is_chunk =
            matches!(request, AccountRequest::Attachment(AttachmentRequest::PutChunk { .. }));
        let create_input =
            move |request_id| Input::Request { request_id, account, device, request };
        match is_chunk.then(|| self.get_committing_leader()) {
            Some(Ok(leader)) => leader.store_chunk(account, reply, create_input),
            _ => self.forward_request(reply, create_input),
        }
    }

    fn record_only_first_route(&self, account: AccountId) {
        self.only_first_routes.insert(account, ());
    }

    fn send_placement(
        &self,
        placement: Placement,
        settings: Option<Signed<InitialSettings>>,
        reply: Reply,
    ) {
        self.forward_request(reply, |request_id| Input::Place {
            request_id,
            placement,
            settings: settings.map(Box::new),
        });
    }

    fn send_move_or_recovery(&self, request: Box<MoveOrRecover>, reply: Reply) {
        self.forward_request(reply, |request_id| Input::MoveOrRecover { request_id, request });
    }

    fn get_keys(&self, query: KeyQuery) -> BoxFuture<'_, Result<KeyBundle, ApiError>> {
        Box::pin(async {
            // The home checks this too, but only after the query has occupied the peer link.
            query.validate()?;
            self.get_serving_leader()?.get_keys(query).await
        })
    }

    fn get_chunk(
        &self,
        query: ChunkQuery,
        reader: Option<AccountId>,
    ) -> BoxFuture<'_, Result<vireo_protocol::Blob, ApiError>> {
        Box::pin(async move { self.get_committing_leader()?.get_chunk(query, reader).await })
    }

    fn get_cached_home(&self, account: AccountId) -> Option<RelayId> {
        self.routes.get_route(account).map(|route| route.home)
    }

    fn get_tag_key(
        &self,
        device: DeviceId,
        relay: RelayId,
    ) -> BoxFuture<'_, Result<EncryptedTagKey, ApiError>> {
        Box::pin(async move {
            match relay == self.id {
                true => self.issue_tag_key(device),
                false => self.get_serving_leader()?.get_tag_key(device, relay).await,
            }
        })
    }

    fn send_ephemeral(&self, message: Signed<Ephemeral>) -> BoxFuture<'_, Result<(), ApiError>> {
        Box::pin(async { self.get_serving_leader()?.send_ephemeral(message).await })
    }

    fn report_sender(
        &self,
        reporter: AccountId,
        report: Report,
    ) -> BoxFuture<'_, Result<(), ApiError>> {
        Box::pin(async move { self.get_serving_leader()?.report_sender(reporter, report).await })
    }

    fn grant_address(
        &self,
        claim: Signed<AddressClaim>,
    ) -> BoxFuture<'_, Result<AddressBinding, ApiError>> {
        Box::pin(async { self.get_serving_leader()?.grant_address(claim).await })
    }

    fn get_receipt(&self) -> Option<Signed<Receipt>> {
        self.lease.get_receipt()
    }

    fn check_receipt(&self, receipt: Signed<Receipt>) -> bool {
        self.lease.check_receipt(receipt)
    }
}

impl Relay {
    /// Closes the sessions while no commit completes or the lease is invalid. Their accounts can
    /// leave without this relay's knowledge, and only a device without a login looks up its route.
    ///
    /// On a congested link a stall closes none, because their handshakes would prolong it.
    pub(crate) async fn close_stalled_sessions(self: Arc<Self>) {
        let mut was_stalled = false;
        loop {
            sleep(STALL_CHECK_INTERVAL).await;
            let error = match self.lease.check_committing() {
                Err(_) if !LINK_MONITOR.is_congested() => Some(self.create_stall_error()),
                _ => (!self.lease.is_valid()).then(create_no_lease_error),
            };
            // A process that was paused gets one interval for its next commit and renewal.
            if std::mem::replace(&mut was_stalled, error.is_some())
                && let Some(error) = error
            {
                self.sessions.close_all(&error);
            }
        }
    }

    fn forward_request(&self, reply: Reply, create_input: impl FnOnce(RequestId) -> Input) {
        // A clone would write to a reference count that all loops share.
        match (&*self.leader.load(), self.check_committing()) {
            (Some(leader), Ok(())) => leader.send_request(reply, create_input),
            (Some(_), Err(error)) => reply.send(Err(error)),
            (None, _) => reply.send(Err(create_not_leader_error())),
        }
    }

    fn get_committing_leader(&self) -> Result<Arc<Leader>, ApiError> {
        let leader = self.get_leader()?;
        self.check_committing().map(|()| leader)
    }

    /// During a stall, an answer would wait for a commit, and hold its session's memory until then.
    fn check_committing(&self) -> Result<(), ApiError> {
        self.check_lease()?;
        self.lease.check_committing().map_err(|_| self.create_stall_error())
    }

    fn create_stall_error(&self) -> ApiError {
        let default = "the relay cannot commit, because its disk or its mirror does not answer";
        let detail = self.check_not_revoked().err().unwrap_or_else(|| default.into());
        spread_retries(ApiError::new(ErrorCode::Unavailable, detail))
    }

    /// Explains a stall: the mirrors of a revoked relay refuse its commits.
    pub(crate) fn check_not_revoked(&self) -> Result<(), String> {
        match self.descriptors.is_removed(self.id) {
            true => Err("the federation has revoked this relay's admission".into()),
            false => Ok(()),
        }
    }
}

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Covers an election, so that a device needs one TLS handshake per node for a failover.
const MAX_LEADERSHIP_WAIT: Duration = Duration::from_secs(3);
