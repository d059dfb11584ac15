//! The handle of one device's session.

use std::sync::Arc;

use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};
use vireo_protocol::call::{self, Call};
use vireo_protocol::limits::MAX_CIPHERTEXT_BYTES;
use vireo_protocol::{
    AccountId, AccountInfo, AccountRequest, ApiError, CommittedRoute, Cursor, Envelope, Ephemeral,
    ErrorCode, KeyBundle, KeyQuery, MessageCopy, MessageKey, MessageStatus, ReadTimeline, Receipt,
    RelayId, RouteRank, SecretKey, SettingsPage, SettingsQuery, SharedBody, Signed, StandbyPolicy,
    Submit, TimelineEntry, TimelinePage, Timestamp,
};

use super::CopySubmission;
use super::driver::{Command, Driver};
use super::federation::create_timer;
use super::login::Connector;
use super::relay_clock::RelayClock;
use super::{Federation, Saved, Submission, SubmitCallback};
use crate::platform::task::{AbortOnDropHandle, spawn};
use crate::platform::time::{BootInstant, StdInstant};
use crate::{Error, Result};

/// A device's identity and what it last knew.
#[derive(Clone, Debug)]
pub struct DeviceConfig {
    /// The device's account.
    pub account: AccountId,
    /// The device's signing key.
    pub device_key: SecretKey,
    /// The last known home. Any relay redirects to the current one.
    pub home: RelayId,
    /// The route version that named `home`, or 0 if it is unknown.
    pub route_rank: RouteRank,
    /// The last receipt from `home`.
    pub receipt: Option<Signed<Receipt>>,
    /// New keys are above this one, even if the clock has stepped back.
    pub last_key: MessageKey,
    /// Gets the final statuses that the home pushes. Some are lost to a full channel or a
    /// reconnection.
    pub resolutions: Option<mpsc::Sender<(MessageKey, MessageStatus)>>,
    /// The keys that earlier sessions of the device have fetched. The session adds to them.
    pub tag_keys: super::TagKeyCache,
}

impl DeviceConfig {
    /// Describes a device that knows only its last home.
    pub fn new(
        account: AccountId,
        device_key: SecretKey,
        home: RelayId,
        route_rank: impl Into<RouteRank>,
    ) -> Self {
        let route_rank = route_rank.into();
        let last_key = MessageKey::MIN;
        Self {
            account,
            device_key,
            home,
            route_rank,
            receipt: None,
            last_key,
            resolutions: None,
            tag_keys: Default::default(),
        }
    }
}

/// What a session has learned.
#[derive(Clone, Debug)]
pub struct SessionState {
    /// The home named by the highest route version seen.
    pub home: RelayId,
    /// The highest route version seen.
    pub route_rank: RouteRank,
    /// The response to the current connection's login; `None` while disconnected.
    pub login: Option<Arc<AccountInfo>>,
    /// The last failure since that login.
    pub last_error: Option<Error>,
    /// The last receipt from the home.
    pub receipt: Option<Signed<Receipt>>,
    /// When a part of a frame last arrived, here or at the home. A change wakes no receiver.
    pub transfer_progressed_at: Option<StdInstant>,
    pub(super) clock: Option<RelayClock>,
    /// The directory nodes that the home listed; empty before the first login.
    pub directory_addresses: Vec<String>,
}

impl SessionState {
    /// Returns whether the device is logged in, or the home's refusal of it.
    pub fn get_login_status(&self) -> Result<bool> {
        match &self.last_error {
            Some(error @ Error::LoginRefused(_)) => Err(error.clone()),
            _ => Ok(self.login.is_some()),
        }
    }

    /// Returns the time on the home's clock, or `None` before the first login. It can lead that
    /// clock by one response time, and does not depend on the device's wall clock.
    pub fn get_relay_time(&self) -> Option<Timestamp> {
        Some(self.clock?.get_time(BootInstant::now()))
    }

    /// Returns a time that the home's clock has certainly reached.
    pub(crate) fn get_min_relay_time(&self) -> Option<Timestamp> {
        Some(self.clock?.get_lower_bound(BootInstant::now()))
    }
}

/// An item of a subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Push {
    /// The subscription has started or resumed.
    Started {
        /// The incarnation of the entries that follow.
        incarnation: u64,
        /// Entries below this position have been dropped.
        first_retained_position: u64,
        /// The position of the newest entry.
        last_position: u64,
    },
    /// An entry as the home sent it: neither its signature nor its position has been checked.
    Entry(TimelineEntry),
}

/// Keeps a device logged in at its account's home through moves, failovers and outages.
///
/// Dropping it closes the connection and drops the callbacks of unfinished submissions.
pub struct DeviceSession {
    federation: Federation,
    /// The driver empties this channel at all times; its own queues are bounded.
    commands: mpsc::UnboundedSender<Command>,
    state: watch::Receiver<SessionState>,
    _driver: AbortOnDropHandle<()>,
}

impl DeviceSession {
    /// Starts connecting on the current Tokio runtime.
    pub fn start(federation: &Federation, config: DeviceConfig) -> Self {
        let DeviceConfig { account, device_key, home, route_rank, receipt, .. } = config;
        let (state_sender, state) = watch::channel(SessionState {
            home,
            route_rank,
            login: None,
            last_error: None,
            receipt,
            transfer_progressed_at: None,
            clock: None,
            directory_addresses: Vec::new(),
        });
        let (commands, receiver) = mpsc::unbounded_channel();
        let federation = federation.clone();
        let connector = Connector {
            federation: federation.clone(),
            account,
            device_key,
            state: state_sender,
            retry_requested: Notify::new(),
            request_count: Default::default(),
            leader_watch: Default::default(),
            timer: create_timer(federation.options()),
        };
        let driver =
            Driver::new(connector, receiver, config.last_key, config.resolutions, config.tag_keys);
        let _driver = AbortOnDropHandle::new(spawn(driver.run()));
        Self { federation, commands, state, _driver }
    }

    /// Returns the session's state; `borrow` reads it.
    pub fn state(&self) -> &watch::Receiver<SessionState> {
        &self.state
    }

    /// Waits until the device is logged in, and returns the response to that login.
    pub async fn wait_for_login(&self) -> Result<Arc<AccountInfo>> {
        let mut receiver = self.state.clone();
        let state = receiver.wait_for(|state| state.get_login_status() != Ok(false)).await;
        let state = state.map_err(|_| Error::Closed)?;
        state.get_login_status().and(state.login.clone().ok_or(Error::Closed))
    }

    /// Returns the time on the home's clock. Waits only if the device has not logged in yet.
    pub async fn wait_for_relay_time(&self) -> Result<Timestamp> {
        if self.state.borrow().clock.is_none() {
            self.wait_for_login().await?;
        }
        self.state.borrow().get_relay_time().ok_or(Error::Closed)
    }

    /// Waits until the home refuses the device, for example because it has been revoked.
    pub async fn wait_for_login_refusal(&self) -> Error {
        let mut receiver = self.state.clone();
        let state = receiver.wait_for(|state| state.get_login_status().is_err()).await;
        state.ok().and_then(|state| state.last_error.clone()).unwrap_or(Error::Closed)
    }

    /// Queues messages, which are saved in call order for each recipient. Each is retried under its
    /// key until its result is final. Messages that are queued together share a signature, and a
    /// short message overtakes the backlog of other recipients.
    pub fn submit_batch(&self, batch: impl IntoIterator<Item = (Submission, SubmitCallback)>) {
        let mut accepted = Vec::new();
        for (submission, callback) in batch {
            let length = submission.ciphertext().len();
            match ApiError::check_limit("ciphertext length", length, MAX_CIPHERTEXT_BYTES) {
                Ok(()) => accepted.push((submission, callback)),
                Err(error) => callback(Err(error.into())),
            }
        }
        self.send_command(Command::Submit(accepted));
    }

    /// Queues the copies of one message, which take one upload unless the home has protocol version 3.
    /// Each is ordered and retried like a message of [`Self::submit_batch`], and has its own callback.
    ///
    /// # Panics
    ///
    /// If the number of `callbacks` is not that of the copies.
    pub fn submit_copies(&self, submission: CopySubmission, callbacks: Vec<SubmitCallback>) {
        assert_eq!(callbacks.len(), submission.copies().len(), "each copy needs one callback");
        match submission.validate() {
            Ok(()) if callbacks.is_empty() => {}
            Ok(()) => self.send_command(Command::SubmitCopies(submission, callbacks)),
            Err(error) => {
                callbacks.into_iter().for_each(|callback| callback(Err(error.clone().into())))
            }
        }
    }

    /// Queues copies during the call, like [`Self::submit_copies`], and returns the result of each.
    pub fn submit_unsigned_copies(
        &self,
        body: SharedBody,
        copies: Vec<MessageCopy>,
    ) -> impl Future<Output = Vec<Result<Saved>>> + use<> {
        let (callbacks, results): (_, Vec<_>) = copies.iter().map(|_| create_callback()).unzip();
        self.submit_copies(CopySubmission::Unsigned { body, copies }, callbacks);
        futures_util::future::join_all(results)
    }

    /// Queues one message during the call, like [`Self::submit_batch`].
    pub fn submit(&self, submission: Submission) -> impl Future<Output = Result<Saved>> + use<> {
        let (callback, result) = create_callback();
        self.submit_batch([(submission, callback)]);
        result
    }

    /// Streams the entries after `after`, in place of any earlier subscription.
    ///
    /// While `capacity` items are unread, the session does not read its socket.
    pub fn subscribe(&self, after: Cursor, capacity: usize) -> mpsc::Receiver<Push> {
        let (sender, receiver) = mpsc::channel(capacity);
        self.send_command(Command::Subscribe(after, sender));
        receiver
    }

    /// Raises the device's cursor at the home, with the session's next frame or within a second.
    pub fn acknowledge(&self, cursor: Cursor) {
        self.send_command(Command::Acknowledge(cursor));
    }

    /// Sends a waiting acknowledgement now, and waits until the home has received it.
    pub async fn flush_acknowledgement(&self) {
        let (reply, response) = oneshot::channel();
        self.send_command(Command::FlushAcknowledgement(reply));
        // The next connection repeats a lost acknowledgement.
        let _ = response.await;
    }

    /// Sets whether the home may hold a final status for up to a second, to send it with another
    /// frame. At first it may only if [`DeviceConfig::resolutions`] is `None`.
    pub fn delay_resolutions(&self, is_delayed: bool) {
        self.send_command(Command::DelayResolutions(is_delayed));
    }

    /// Connects to the home that `route` names, if it is valid and newer than the session's.
    pub fn update_route(&self, route: CommittedRoute) {
        self.send_command(Command::UpdateRoute(Box::new(route)));
    }

    /// Ends the long retry delays of a long outage, as each new message does. Call it when the
    /// device's network returns.
    pub fn retry_now(&self) {
        self.send_command(Command::RetryNow);
    }

    /// Closes the connection and connects again.
    #[cfg(feature = "load-driver")]
    pub fn reset_connection(&self) {
        self.send_command(Command::ResetConnection);
    }

    /// Gets the status of a message. Concurrent calls are pipelined.
    pub async fn get_status(&self, key: MessageKey) -> Result<MessageStatus> {
        self.retry_call(call::get_status(key).into()).await
    }

    /// Gets the status of each of the consecutive `keys`, in one request unless the home has protocol version 3.
    pub(crate) async fn get_statuses(&self, keys: &[MessageKey]) -> Vec<Result<MessageStatus>> {
        if let ([first_key, _, ..], Ok(key_count)) = (keys, keys.len().try_into())
            && let Ok(statuses) =
                self.retry_call(call::get_statuses(*first_key, key_count).into()).await
            && statuses.len() == keys.len()
        {
            let create_error = |code| {
                vireo_protocol::ApiError::new(code, "the home has no status for the key").into()
            };
            return statuses.into_iter().map(|result| result.map_err(create_error)).collect();
        }
        futures_util::future::join_all(keys.iter().map(|key| self.get_status(*key))).await
    }

    /// Reads one page of the timeline.
    pub async fn read_timeline(&self, read: ReadTimeline) -> Result<TimelinePage> {
        self.retry_call(call::read_timeline(read).into()).await
    }

    /// Gets the account's current state.
    pub async fn get_account(&self) -> Result<Box<AccountInfo>> {
        self.retry_call(call::get_account().into()).await
    }

    /// Gets the highest message key that the account has saved in its current incarnation.
    pub(crate) async fn get_highest_key(&self) -> Result<MessageKey> {
        self.retry_call(call::get_highest_key().into()).await
    }

    /// Gets the last changes of blocks. A home of protocol version 3 lists none.
    pub(crate) async fn get_block_changes(&self) -> Result<Vec<vireo_protocol::BlockChange>> {
        match self.retry_call(call::get_block_changes().into()).await {
            Err(error) if error.is_refusal(ErrorCode::InvalidRequest) => Ok(Vec::new()),
            result => result,
        }
    }

    /// Gets one page of the account's settings.
    pub async fn get_settings(&self, query: SettingsQuery) -> Result<SettingsPage> {
        self.retry_call(call::get_settings(query).into()).await
    }

    /// Gets any account's device list and prekeys, unverified.
    pub async fn get_keys(&self, query: KeyQuery) -> Result<KeyBundle> {
        self.retry_call(call::get_keys(query)).await
    }

    /// Like [`Self::get_keys`], in one attempt.
    pub(crate) async fn get_keys_once(&self, query: KeyQuery) -> Result<KeyBundle> {
        self.attempt_call(call::get_keys(query)).await
    }

    /// Returns whether the last key of the envelope's flow is at least its key, in one attempt.
    ///
    /// The submit depends on a key that cannot exist, so the home never saves `envelope`.
    pub(crate) async fn has_flow_reached(
        &self,
        envelope: Envelope,
        incarnation: u64,
    ) -> Result<bool> {
        let submit = Submit::new(envelope, Some(MessageKey::MAX), incarnation);
        let call = call::update_account(AccountRequest::Submit(submit));
        match self.attempt_call(call.into()).await {
            Err(Error::Refused(error)) => match error.code {
                ErrorCode::KeyOutOfOrder | ErrorCode::KeyConflict => Ok(true),
                ErrorCode::AfterNotSaved | ErrorCode::KeyTooOld | ErrorCode::KeyInFuture => {
                    Ok(false)
                }
                _ => Err(error.into()),
            },
            result => result.map(|()| false),
        }
    }

    /// Has the home forward `message` to its recipient's subscribed devices, in one attempt.
    pub async fn send_ephemeral(&self, message: Signed<Ephemeral>) -> Result<()> {
        self.attempt_call(call::send_ephemeral(message)).await
    }

    /// Reports the sender of a recent message to the operators.
    pub async fn report_sender(&self, report: vireo_protocol::Report) -> Result<()> {
        self.retry_call(call::report_sender(report)).await
    }

    /// Has the home and the directory bind an address to the account. The result is unverified.
    pub async fn claim_address(
        &self,
        claim: Signed<vireo_protocol::AddressClaim>,
    ) -> Result<vireo_protocol::AddressBinding> {
        self.retry_call(call::claim_address(claim)).await.map(|binding| *binding)
    }

    /// Passes the unverified ephemeral messages that arrive during a subscription to `sender`.
    pub fn forward_ephemerals(&self, sender: broadcast::Sender<Signed<Ephemeral>>) {
        self.send_command(Command::ForwardEphemerals(sender));
    }

    /// Sends a request that is answered with `Done`, such as `SetDevices`.
    pub async fn update_account(&self, request: AccountRequest) -> Result<()> {
        self.retry_call(call::update_account(request).into()).await
    }

    /// Gets the account's last stored standby policy, unverified.
    pub async fn get_standby_policy(&self) -> Result<Option<Signed<StandbyPolicy>>> {
        self.retry_call(call::get_standby_policy().into()).await
    }

    async fn retry_call<Output: Clone>(&self, call: Call<Output>) -> Result<Output> {
        let attempt = || self.attempt_call(call.clone());
        self.federation.options().retry_request(attempt, Error::is_retryable).await
    }

    /// Sends any request once. A lost connection is a retryable error.
    pub async fn attempt_call<Output>(&self, call: Call<Output>) -> Result<Output> {
        let (reply, response) = oneshot::channel();
        self.send_command(Command::Call(Box::new(call.request), reply));
        Ok((call.parse_response)(response.await.map_err(|_| Error::Closed)??)?)
    }

    fn send_command(&self, command: Command) {
        // The driver ends early only with its runtime, which the dropped reply reports.
        let _ = self.commands.send(command);
    }
}

/// Returns a callback, and the result that it gets.
fn create_callback() -> (SubmitCallback, impl Future<Output = Result<Saved>>) {
    let (sender, receiver) = oneshot::channel();
    let callback: SubmitCallback = Box::new(move |result| drop(sender.send(result)));
    (callback, async { receiver.await.map_err(|_| Error::Closed)? })
}
