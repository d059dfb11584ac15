//! Authenticates and routes the requests of one WebSocket connection.

use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::timeout;
use vireo_protocol::attachment::{AttachmentRequest, CHUNK_BYTES};
use vireo_protocol::limits::{MAX_FRAME_BYTES, MAX_PAGE_ENTRIES};
use vireo_protocol::{
    AccountRequest, AccountResponse, ApiError, ClientFrame, ErrorCode, Login,
    MAX_NOTIFICATION_DELAY, Nonce, ReadTimeline, Receipt, RelayFrame, RelayInfo, Request, Response,
    Signed, Submit, SubmitMany, call, decode,
};

use crate::api::framing::append_frame;
use crate::api::listener::Client;
use crate::api::login::Caller;
use crate::api::reply::Reply;
use crate::api::service::Service;
use crate::api::session::{PageRequest, Session};
use crate::api::sessions::Registration;
use crate::api::uploads::UploadSlot;
use crate::event_loop::Stage;

pub(crate) struct Dispatcher {
    service: Arc<Service>,
    session: Arc<Session>,
    client: Client,
    nonce: Nonce,
    login: LoginState,
    sent_receipt: Option<Receipt>,
    upload_slot: Option<UploadSlot>,
    /// The highest id since the last [`Self::take_max_request_id`].
    max_request_id: Option<u64>,
}

enum LoginState {
    Anonymous,
    /// The id of the login request, and its result.
    Pending(u64, BoxFuture<'static, LoginResult>),
    Accepted(Registration),
    /// Requests that were pipelined behind the login get the same error.
    Refused(Box<LoginRefusal>),
}

type LoginResult = Result<(Registration, AccountResponse), LoginRefusal>;

struct LoginRefusal {
    verified_caller: Option<Caller>,
    error: ApiError,
}

impl Dispatcher {
    /// Starts the session with a `Hello` frame.
    pub(crate) fn new(
        service: Arc<Service>,
        session: Arc<Session>,
        client: Client,
        info: RelayInfo,
    ) -> Self {
        let nonce = Nonce(rand::random());
        session.set_protocol_version(client.protocol_version);
        session.send_frame(&RelayFrame::Hello { info, nonce });
        let login = LoginState::Anonymous;
        Self {
            service,
            session,
            client,
            nonce,
            login,
            sent_receipt: None,
            upload_slot: None,
            max_request_id: None,
        }
    }

    /// Closes a session without a login whose incomplete message exceeds a limit.
    pub(crate) fn check_upload(&mut self, byte_count: usize) {
        let (uploads, address) = (&self.service.anonymous_uploads, self.client.address);
        if !matches!(self.login, LoginState::Accepted(_))
            && let Err(error) = uploads.check_progress(&mut self.upload_slot, address, byte_count)
        {
            self.session.close(Some(error));
        }
    }

    /// Starts the request in `frame`. A login must complete before the next frame.
    pub(crate) fn handle_frame(&mut self, frame: &[u8]) {
        self.upload_slot = None;
        // The end of a term closes only the sessions that have a login.
        if !matches!(self.login, LoginState::Accepted(_))
            && let Err(error) = self.service.backend.check_leadership()
        {
            return self.session.close(Some(error));
        }
        match decode(frame) {
            Ok(ClientFrame { request_id, request: Request::Login(login) }) => {
                self.session.unsubscribe();
                let (service, session) = (self.service.clone(), self.session.clone());
                let result = log_in(service, session, self.client.address, self.nonce, login);
                self.login = LoginState::Pending(request_id, Box::pin(result));
            }
            Ok(ClientFrame { request_id, request }) => {
                self.max_request_id = self.max_request_id.max(Some(request_id));
                if let Err(error) = self.start_request(request_id, request, frame.len()) {
                    self.session.send_response(request_id, 0, Err(error));
                }
            }
            Err(error) => match postcard::take_from_bytes(frame) {
                Ok((request_id, _)) => self.session.send_response(request_id, 0, Err(error.into())),
                Err(_) => self.session.close(Some(error.into())),
            },
        }
    }

    pub(crate) fn take_max_request_id(&mut self) -> Option<u64> {
        self.max_request_id.take()
    }

    pub(crate) fn is_logging_in(&self) -> bool {
        matches!(self.login, LoginState::Pending(..))
    }

    /// Answers a pending login once it has a result.
    pub(crate) fn poll_login(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let LoginState::Pending(request_id, ref mut result) = self.login else {
            return Poll::Ready(());
        };
        let response;
        (self.login, response) = match ready!(result.as_mut().poll(context)) {
            Ok((registration, response)) => (LoginState::Accepted(registration), Ok(response)),
            Err(refusal) => {
                let error = refusal.error.clone();
                (LoginState::Refused(Box::new(refusal)), Err(error))
            }
        };
        self.session.send_response(request_id, 0, response.map(Response::Account));
        Poll::Ready(())
    }

    /// Returns the loop that runs the partition of the logged-in account.
    pub(crate) fn get_loop_index(&self) -> Option<usize> {
        let loop_count = self.service.backend.event_loops().count_loops();
        Some(vireo_core::get_partition_index(self.get_caller().ok()?.account, loop_count))
    }

    pub(crate) fn read_page(&self, request: PageRequest) {
        let reply = Reply::to_subscription(&self.session, request);
        let read = ReadTimeline { after: request.after, limit: MAX_PAGE_ENTRIES, archived: false };
        match self.get_caller() {
            Ok(caller) => {
                let request = AccountRequest::ReadTimeline(read);
                self.service.send_request(caller, request, reply)
            }
            Err(error) => reply.send(Err(error)),
        }
    }

    /// Prepends a receipt that covers `output`, unless the device has it. It costs no write of its
    /// own, and the device cannot receive a result without it.
    pub(crate) fn prepend_receipt(&mut self, output: &mut Vec<u8>) {
        if matches!(self.login, LoginState::Accepted(_))
            && let Some(receipt) = self.service.backend.get_receipt()
            && self.sent_receipt != Some(receipt.record)
        {
            let output_length = output.len();
            append_frame(output, &RelayFrame::Receipt(receipt));
            // The first follows the login's response, before which a device may discard frames.
            if self.sent_receipt.replace(receipt.record).is_some() {
                output.rotate_left(output_length);
            }
        }
    }

    fn start_request(
        &self,
        request_id: u64,
        request: Request,
        frame_length: usize,
    ) -> Result<(), ApiError> {
        let reserved_bytes = frame_length + estimate_response_bytes(&request);
        let rate_limits = &self.service.rate_limits;
        match request {
            Request::Account(request) => {
                let caller = self.authorize_request(&request)?;
                if let AccountRequest::Submit(submit) = &request {
                    self.session.expect_notification();
                    self.correct_recipient_home(submit);
                } else if let AccountRequest::SubmitMany(submit) = &request {
                    rate_limits.check_copies(caller, submit)?;
                    self.session.expect_notification();
                    self.correct_recipient_homes(submit);
                }
                let reply = Reply::to_request(&self.session, request_id, reserved_bytes);
                self.service.send_request(caller, request, reply);
                return Ok(());
            }
            Request::Subscribe(after) => {
                rate_limits.check_request(self.get_caller()?)?;
                self.read_page(self.session.subscribe(Some(request_id), after));
                return Ok(());
            }
            Request::SetNotificationDelay(delay_ms) => {
                self.get_caller()?;
                let delay = MAX_NOTIFICATION_DELAY.min(Duration::from_millis(delay_ms.into()));
                // The timer that ends the delay may be late.
                self.session
                    .set_notification_delay(delay.saturating_sub(Stage::Device.get_timer_slack()));
                let response = Response::Account(AccountResponse::Done);
                self.session.send_response(request_id, 0, Ok(response));
                return Ok(());
            }
            Request::PresentReceipt(receipt) => {
                let result = rate_limits
                    .check_address(self.client.address)
                    .and_then(|()| self.service.check_receipt(receipt));
                let response = result.clone().map(|()| Response::Account(AccountResponse::Done));
                self.session.send_response(request_id, 0, response);
                // A pipelined login would make the device replace the refused receipt.
                if let Err(error) = result {
                    self.session.close(Some(error));
                }
                return Ok(());
            }
            Request::SendEphemeral(ref message) => {
                let caller = self.get_caller()?;
                if (message.flow.sender, message.flow.device) != (caller.account, caller.device) {
                    let detail = "the message's sender is not the logged-in device";
                    return Err(ApiError::new(ErrorCode::Unauthorized, detail));
                }
                message.validate()?;
                // Like a key query, it occupies a link without credit.
                rate_limits.check_key_query(caller)?;
            }
            Request::GetKeys(_) | Request::ClaimAddress(_) => {
                rate_limits.check_key_query(self.get_caller()?)?
            }
            // A device whose login has failed must get that error, and not be taken for a direct download.
            Request::GetChunk(_) if !matches!(self.login, LoginState::Anonymous) => {
                rate_limits.check_download(self.get_caller()?)?
            }
            Request::GetTagKey { relay, .. }
                if relay != self.service.relay || self.get_caller().is_ok() =>
            {
                rate_limits.check_tag_key_query(self.get_caller()?)?
            }
            Request::ForwardToDirectory(ref request) => {
                rate_limits.check_forwarded_request(self.client.address, request)?
            }
            Request::Report(_) => rate_limits.check_request(self.get_caller()?)?,
            Request::Place { ref placement, .. } | Request::Recover { ref placement, .. } => {
                rate_limits.check_address(self.client.address)?;
                self.service.check_registration(self.client.address, placement)?;
                if self.client.protocol_version >= 4 && placement.route.rank() == 1.into() {
                    self.service.backend.record_only_first_route(placement.route.account);
                }
            }
            _ => rate_limits.check_address(self.client.address)?,
        }
        // The reservation bounds the number of these tasks.
        self.session.reserve_bytes(reserved_bytes);
        let (service, session) = (self.service.clone(), self.session.clone());
        let caller = self.get_caller();
        tokio::spawn(async move {
            let result = run_relay_request(&service, caller, request).await;
            session.send_response(request_id, reserved_bytes, result);
        });
        Ok(())
    }

    /// Tells a device that has tagged `submit` for the wrong relay which key it needs.
    fn correct_recipient_home(&self, submit: &Submit) {
        let recipient = submit.envelope.message.flow.recipient;
        if let Some(assumed_home) = submit.get_recipient_home()
            && let Some(home) = self.service.backend.get_cached_home(recipient)
            && home != assumed_home
        {
            self.session.send_frame(&RelayFrame::RecipientHome { recipient, home });
        }
    }

    /// Like [`Self::correct_recipient_home`], for each copy.
    fn correct_recipient_homes(&self, submit: &SubmitMany) {
        for copy in submit.copies.iter().filter(|copy| copy.home_prefix.is_some()) {
            let (recipient, backend) = (copy.recipient, &self.service.backend);
            let home = backend.get_cached_home(recipient);
            if let Some(home) = home.filter(|&home| copy.assumes_other_home(home)) {
                self.session.send_frame(&RelayFrame::RecipientHome { recipient, home });
            }
        }
    }

    fn authorize_request(&self, request: &AccountRequest) -> Result<Caller, ApiError> {
        let rate_limits = &self.service.rate_limits;
        if let LoginState::Refused(refusal) = &self.login
            && let Some(caller) = refusal.verified_caller
            && let AccountRequest::ReadTimeline(ReadTimeline { archived: true, .. }) = request
        {
            return rate_limits.check_address(self.client.address).map(|()| caller);
        }
        let caller = self.get_caller()?;
        rate_limits.check_request(caller).map(|()| caller)
    }

    fn get_caller(&self) -> Result<Caller, ApiError> {
        match &self.login {
            LoginState::Accepted(registration) => Ok(registration.caller),
            LoginState::Refused(refusal) => Err(refusal.error.clone()),
            LoginState::Anonymous | LoginState::Pending(..) => {
                Err(ApiError::new(ErrorCode::Unauthorized, "the request needs a login"))
            }
        }
    }
}

async fn log_in(
    service: Arc<Service>,
    session: Arc<Session>,
    address: IpAddr,
    nonce: Nonce,
    login: Signed<Login>,
) -> LoginResult {
    let mut verified_caller = None;
    let result = async {
        service.rate_limits.check_address(address)?;
        let caller = service.authenticator.verify_login(&login, Some(nonce)).await?;
        verified_caller = Some(caller);
        // Registered first, so that a revocation or a move after the check closes the session.
        let registration = service.backend.sessions().register(caller, session)?;
        // The socket is not read meanwhile, so a device that has left would keep it open.
        let call = timeout(LOGIN_TIMEOUT, service.call_partition(caller, call::get_account()));
        let account = call.await.map_err(|_| {
            let detail = format!("the login was not committed in {LOGIN_TIMEOUT:?}");
            crate::congestion::spread_retries(ApiError::new(ErrorCode::Unavailable, detail))
        })??;
        Ok((registration, AccountResponse::Account(account)))
    };
    result.await.map_err(|error| LoginRefusal { verified_caller, error })
}

/// Runs an authorized request that does not concern the logged-in account.
async fn run_relay_request(
    service: &Service,
    caller: Result<Caller, ApiError>,
    request: Request,
) -> Result<Response, ApiError> {
    Ok(match request {
        Request::GetKeys(query) => {
            Response::Account(AccountResponse::Keys(service.backend.get_keys(query).await?))
        }
        Request::Place { placement, invite } => {
            let status = service.place_account(placement, None, invite.as_deref()).await?;
            Response::Account(AccountResponse::Placement(status))
        }
        Request::Recover { placement, invite, settings } => {
            let status =
                service.place_account(placement, Some(settings), invite.as_deref()).await?;
            Response::Account(AccountResponse::Placement(status))
        }
        Request::MoveOrRecover { request, invite } => {
            Response::Account(service.move_or_recover(request, invite.as_deref()).await?)
        }
        Request::GetRelay(relay) => Response::Relays(vec![service.get_descriptor(relay).await?]),
        Request::ForwardToDirectory(request) => {
            Response::Forwarded(service.forward_to_directory(request).await?)
        }
        Request::GetFleet => Response::Fleet(service.backend.get_fleet()),
        Request::SampleRelays => Response::Relays(service.sample_relays().await),
        Request::GetTagKey { device, relay } => {
            Response::TagKey(service.backend.get_tag_key(device, relay).await?)
        }
        Request::SendEphemeral(message) => {
            service.backend.send_ephemeral(*message).await?;
            Response::Account(AccountResponse::Done)
        }
        Request::Report(report) => {
            service.report_sender(caller?, report).await?;
            Response::Account(AccountResponse::Done)
        }
        Request::ClaimAddress(claim) => {
            Response::Address(Box::new(service.claim_address(caller?, claim).await?))
        }
        Request::GetChunk(query) => {
            let reader = caller.ok().map(|caller| caller.account);
            Response::Account(AccountResponse::Chunk(
                service.backend.get_chunk(query, reader).await?,
            ))
        }
        Request::GetTime => Response::Time(service.backend.get_info()?.time),
        Request::Login(_)
        | Request::PresentReceipt(_)
        | Request::Account(_)
        | Request::Subscribe(_)
        | Request::SetNotificationDelay(_) => {
            unreachable!("the dispatcher starts the requests that are ordered with the login")
        }
    })
}

fn estimate_response_bytes(request: &Request) -> usize {
    match request {
        Request::Account(AccountRequest::ReadTimeline(_)) => MAX_FRAME_BYTES,
        Request::Account(AccountRequest::GetSettings(_)) => 200 * 1024,
        Request::Account(AccountRequest::SubmitMany(submit)) => 256 * submit.copies.len(),
        // A full device list has 66 KiB.
        Request::Account(AccountRequest::GetAccount) | Request::SampleRelays => 64 * 1024,
        // Less, so that a sender can query the members of a group concurrently.
        Request::GetKeys(_) | Request::GetRelay(_) | Request::GetFleet => 16 * 1024,
        Request::ForwardToDirectory(_) => MAX_FRAME_BYTES,
        Request::Account(AccountRequest::GetBlockChanges | AccountRequest::GetStatuses { .. }) => {
            4096
        }
        Request::GetTagKey { .. } | Request::ClaimAddress(_) => 4096,
        Request::GetChunk(_) => CHUNK_BYTES,
        Request::Account(AccountRequest::Attachment(AttachmentRequest::List(_))) => 200 * 1024,
        _ => 256,
    }
}

const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
