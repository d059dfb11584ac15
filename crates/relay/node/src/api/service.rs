//! The operations that the HTTP API and the WebSocket share.

use std::net::IpAddr;
use std::sync::Arc;

use vireo_directory_client::{DescriptorCache, DirectoryClient};
use vireo_protocol::call::{self, AccountCall};
use vireo_protocol::directory::{ForwardedRequest, ForwardedResponse};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, ApiError, CommittedRoute, ErrorCode, FederationId,
    InitialSettings, MoveOrRecover, Placement, PlacementStatus, Receipt, RelayDescriptor, RelayId,
    Report, Response, Signed, Verify, check_standby_route_count, has_small_order,
};

use crate::api::login::{Authenticator, Caller};
use crate::api::lookups::LookupLimit;
use crate::api::metrics::ApiMetrics;
use crate::api::rate_limit::RateLimits;
use crate::api::uploads::AnonymousUploads;
use crate::api::wake_ups::ExpiredEndpoints;
use crate::api::web_push::PushClient;
use crate::api::{AdmissionPolicy, Backend, Reply, ServerOptions};
use crate::settings::Settings;

pub(crate) struct Service {
    pub backend: Arc<dyn Backend>,
    pub authenticator: Authenticator,
    pub rate_limits: Arc<RateLimits>,
    pub push_client: PushClient,
    pub expired_endpoints: ExpiredEndpoints,
    pub(crate) relay: RelayId,
    federation: FederationId,
    settings: Arc<Settings>,
    directory: DirectoryClient,
    descriptors: DescriptorCache,
    pub anonymous_uploads: AnonymousUploads,
    anonymous_lookups: LookupLimit,
    /// Separate, so that anonymous lookups cannot delay a move.
    admission_lookups: LookupLimit,
}

impl Service {
    pub(crate) fn new(options: ServerOptions, backend: Arc<dyn Backend>) -> anyhow::Result<Self> {
        let federation = options.directory.get_federation().id;
        Ok(Self {
            backend,
            authenticator: Authenticator::new(&options.relay_key, federation),
            rate_limits: options.settings.rate_limits.clone(),
            push_client: PushClient::new(options.dial_policy, options.api.url)?,
            expired_endpoints: ExpiredEndpoints::new(),
            relay: options.relay_key.to_id(),
            federation,
            settings: options.settings,
            directory: options.directory,
            descriptors: options.descriptors,
            anonymous_uploads: AnonymousUploads::default(),
            anonymous_lookups: LookupLimit::new(),
            admission_lookups: LookupLimit::new(),
        })
    }

    pub(crate) fn metrics(&self) -> &Arc<ApiMetrics> {
        &self.backend.sessions().metrics
    }

    pub(crate) fn send_request(&self, caller: Caller, request: AccountRequest, reply: Reply) {
        if let Err(error) = self.validate_request(&request) {
            return reply.send(Err(error));
        }
        if let AccountRequest::SetPushSubscription(Some(_)) = request {
            self.expired_endpoints.remove(caller);
        }
        self.backend.send_request(caller.account, caller.device, request, reply);
    }

    pub(crate) async fn call_partition<Output>(
        &self,
        caller: Caller,
        call: AccountCall<Output>,
    ) -> Result<Output, ApiError> {
        let (reply, response) = Reply::channel();
        self.send_request(caller, call.request, reply);
        Ok((call.parse_response)(Response::Account(response.await?))?)
    }

    pub(crate) async fn place_account(
        &self,
        placement: Placement,
        settings: Option<Signed<InitialSettings>>,
        invite: Option<&str>,
    ) -> Result<PlacementStatus, ApiError> {
        self.check_admission(&placement, invite).await?;
        let (reply, response) = Reply::channel();
        self.backend.send_placement(placement, settings, reply);
        Ok(Response::Account(response.await?).into_placement()?)
    }

    /// Applies the limit on registrations, if `placement` is one.
    pub(crate) fn check_registration(
        &self,
        address: IpAddr,
        placement: &Placement,
    ) -> Result<(), ApiError> {
        match (placement.route.version, placement.route.hop) {
            (1, None) => self.rate_limits.check_registration(address, placement.route.account),
            _ => Ok(()),
        }
    }

    pub(crate) async fn report_sender(
        &self,
        caller: Caller,
        report: Report,
    ) -> Result<(), ApiError> {
        self.rate_limits.check_report(caller)?;
        // A token can outlive the device's revocation, which only the partition knows of.
        self.call_partition(caller, call::get_account()).await?;
        self.backend.report_sender(caller.account, report).await
    }

    pub(crate) async fn claim_address(
        &self,
        caller: Caller,
        claim: Signed<vireo_protocol::AddressClaim>,
    ) -> Result<vireo_protocol::AddressBinding, ApiError> {
        if claim.account != caller.account {
            let detail = format!("the claim is for {}, expected {}", claim.account, caller.account);
            return Err(ApiError::new(ErrorCode::Unauthorized, detail));
        }
        if self.settings.get_config().admission.is_name_reserved(claim.address.name()) {
            let detail =
                format!("the relay's operator has reserved {}; choose another name", claim.address);
            return Err(ApiError::new(ErrorCode::AddressTaken, detail));
        }
        if self.call_partition(caller, call::get_account()).await?.closed {
            return Err(ApiError::new(
                ErrorCode::AccountClosed,
                "a closed account gets no address",
            ));
        }
        self.anonymous_lookups
            .run_lookup(async { Ok(self.backend.grant_address(claim).await) })
            .await?
    }

    pub(crate) async fn move_or_recover(
        &self,
        request: Box<MoveOrRecover>,
        invite: Option<&str>,
    ) -> Result<AccountResponse, ApiError> {
        self.check_admission(&request.recovery, invite).await?;
        let (reply, response) = Reply::channel();
        self.backend.send_move_or_recovery(request, reply);
        response.await
    }

    pub(crate) async fn get_route(&self, account: AccountId) -> Result<CommittedRoute, ApiError> {
        self.anonymous_lookups
            .run_lookup(self.directory.look_up_route(account))
            .await?
            .ok_or_else(|| ApiError::new_not_registered(account))
    }

    pub(crate) async fn forward_to_directory(
        &self,
        request: ForwardedRequest,
    ) -> Result<Box<Signed<ForwardedResponse>>, ApiError> {
        request.decode_request()?;
        self.anonymous_lookups.run_lookup(self.directory.execute_request(request)).await
    }

    pub(crate) async fn get_descriptor(
        &self,
        relay: RelayId,
    ) -> Result<Signed<RelayDescriptor>, ApiError> {
        if let Some(descriptor) = self.descriptors.get_cached(relay) {
            return Ok(descriptor);
        }
        self.anonymous_lookups.run_lookup(self.descriptors.get(relay)).await?.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("{relay} has published no descriptor"))
        })
    }

    pub(crate) async fn sample_relays(&self) -> Vec<Signed<RelayDescriptor>> {
        let sample = self.descriptors.sample_descriptors(SAMPLED_RELAY_COUNT, self.relay);
        if sample.len() >= vireo_protocol::limits::MAX_STANDBY_ROUTES {
            return sample;
        }
        self.descriptors.complete_if_new().await;
        self.descriptors.sample_descriptors(SAMPLED_RELAY_COUNT, self.relay)
    }

    pub(crate) fn check_receipt(&self, receipt: Signed<Receipt>) -> Result<(), ApiError> {
        if self.backend.check_receipt(receipt) {
            return Ok(());
        }
        let detail = "the receipt shows that this relay's storage has been rolled back";
        Err(ApiError::new(ErrorCode::Unavailable, detail))
    }

    /// Makes the checks that must precede the partition's: the relay's policy on push endpoints,
    /// the recipient's id, and the bound on the signatures to verify.
    fn validate_request(&self, request: &AccountRequest) -> Result<(), ApiError> {
        match request {
            AccountRequest::SetPushSubscription(Some(subscription)) => self
                .push_client
                .build_request(subscription)
                .map(drop)
                .map_err(|error| ApiError::new(ErrorCode::InvalidRequest, format!("{error:#}"))),
            AccountRequest::Submit(submit) => {
                check_recipient(submit.envelope.message.flow.recipient)
            }
            AccountRequest::SubmitMany(submit) => {
                submit.validate()?;
                submit.copies.iter().try_for_each(|copy| check_recipient(copy.recipient))
            }
            AccountRequest::SetStandbyPolicy(policy) => policy.check_home_count(),
            AccountRequest::SetStandbyRoutes(routes) => check_standby_route_count(routes),
            _ => Ok(()),
        }
    }

    async fn check_admission(
        &self,
        placement: &Placement,
        invite: Option<&str>,
    ) -> Result<(), ApiError> {
        // A placement stores the time with its devices and its deferred recovery.
        self.backend.get_time()?;
        if let Some(initial_state) = &placement.initial_state {
            // Bounds the signatures to verify.
            check_standby_route_count(&initial_state.standby_routes)?;
        }
        let (route, admission) = (placement.route.record, &self.settings.get_config().admission);
        // A hop is a move that keeps the version.
        let (policy, subject) = match (route.version, route.hop) {
            (1, None) => (admission.registrations, "new accounts"),
            _ => (admission.moves, "accounts from other relays"),
        };
        if policy == AdmissionPolicy::Open {
            return Ok(());
        }
        // Verified here too, so that a forged request consumes no invite.
        placement.verify(self.federation)?;
        let mut lookup_error = None;
        let look_up_route = async {
            match self.directory.look_up_route(route.account).await {
                // The route only spares the invite, and the directory may decide without showing it.
                Err(error)
                    if error.is_unconfirmed()
                        && invite.is_some()
                        && policy == AdmissionPolicy::Invite =>
                {
                    lookup_error = Some(error);
                    Ok(None)
                }
                result => result,
            }
        };
        if let Some(current) = self.admission_lookups.run_lookup(look_up_route).await?
            && (current.home == self.relay
                || admission.moves_from.contains(&current.home)
                || (policy == AdmissionPolicy::Invite
                    && self.backend.get_invites()?.may_return(&current)))
        {
            return Ok(());
        }
        let detail = match (policy, invite) {
            (AdmissionPolicy::Invite, Some(code)) => {
                // The unknown route may exempt the account, so the refusal of its code is not final.
                let result = self.backend.redeem_invite(code, route.account).await;
                return result.map_err(|error| lookup_error.map_or(error, ApiError::from));
            }
            (AdmissionPolicy::Invite, None) => {
                format!("this relay admits {subject} only with an invite code from its operator")
            }
            _ => format!("this relay admits no {subject}"),
        };
        Err(ApiError::new(ErrorCode::NotAdmitted, detail))
    }
}

/// JSON parsers refuse such an id, so a listing that contained it would be unreadable.
fn check_recipient(account: AccountId) -> Result<(), ApiError> {
    if has_small_order(&account.0) {
        let detail = format!("recipient {account} is a small-order point, not a public key");
        return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
    }
    Ok(())
}

const SAMPLED_RELAY_COUNT: usize = 16;
