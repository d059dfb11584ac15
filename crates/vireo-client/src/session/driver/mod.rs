//! The task behind a device session, which owns the socket and every unfinished request.

mod event_loop;
mod reconnection;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::{broadcast, mpsc};
use vireo_protocol::call::UnexpectedResponse;
use vireo_protocol::{
    AccountRequest, AccountResponse, CommittedRoute, Cursor, Ephemeral, ErrorCode, MessageKey,
    MessageStatus, NOTIFICATION_REQUEST_ID, RelayFrame, Request, Response, Signed, Timestamp,
};

use self::reconnection::TransferOutcome;
use super::call_queue::CallQueue;
use super::connection::Reply;
use super::login::Connector;
use super::notifications::Notifications;
use super::relay_clock::RelayClock;
use super::socket::Socket;
use super::submit_queue::{Signer, SubmitQueue, Upload};
use super::subscription::Subscription;
use super::tag_keys::{TagKeyCache, Tagger};
use super::{CopySubmission, Push, Submission, SubmitCallback};
use crate::platform::time::{BootInstant, Instant};
use crate::{Error, Result};

pub(super) enum Command {
    Submit(Vec<(Submission, SubmitCallback)>),
    SubmitCopies(CopySubmission, Vec<SubmitCallback>),
    /// Sent once; a lost connection is reported as a retryable error.
    Call(Box<Request>, Reply),
    Subscribe(Cursor, mpsc::Sender<Push>),
    Acknowledge(Cursor),
    /// Drops the reply if no acknowledgement waits.
    FlushAcknowledgement(Reply),
    DelayResolutions(bool),
    ForwardEphemerals(broadcast::Sender<Signed<Ephemeral>>),
    UpdateRoute(Box<CommittedRoute>),
    RetryNow,
    #[cfg(feature = "load-driver")]
    ResetConnection,
}

pub(super) struct Driver {
    connector: Arc<Connector>,
    commands: mpsc::UnboundedReceiver<Command>,
    submits: SubmitQueue,
    tagger: Tagger,
    calls: CallQueue,
    subscription: Option<Subscription>,
    resolutions: Option<mpsc::Sender<(MessageKey, MessageStatus)>>,
    ephemerals: Option<broadcast::Sender<Signed<Ephemeral>>>,
    notifications: Notifications,
    /// When to read the home's clock again, which bounds the drift of a long connection.
    clock_refresh_at: Instant,
    unanswered_clock_request: Option<(u64, BootInstant)>,
    is_reset_requested: bool,
    transfers: TransferOutcome,
}

impl Driver {
    pub fn new(
        connector: Connector,
        commands: mpsc::UnboundedReceiver<Command>,
        last_key: MessageKey,
        resolutions: Option<mpsc::Sender<(MessageKey, MessageStatus)>>,
        tag_keys: TagKeyCache,
    ) -> Self {
        Self {
            connector: Arc::new(connector),
            commands,
            submits: SubmitQueue::new(last_key),
            tagger: Tagger::new(tag_keys),
            calls: CallQueue::default(),
            subscription: None,
            ephemerals: None,
            notifications: Notifications::new(resolutions.is_none()),
            resolutions,
            clock_refresh_at: Instant::now(),
            unanswered_clock_request: None,
            is_reset_requested: false,
            transfers: TransferOutcome::None,
        }
    }

    fn handle_command(&mut self, command: Command) {
        let is_submit = matches!(command, Command::Submit(_) | Command::SubmitCopies(..));
        if is_submit || matches!(command, Command::RetryNow) {
            self.connector.request_count.fetch_add(1, Ordering::Relaxed);
        }
        if is_submit || matches!(command, Command::Call(..) | Command::RetryNow) {
            self.connector.retry_requested.notify_waiters();
        }
        match command {
            Command::Submit(batch) => {
                for (submission, callback) in batch {
                    self.submits.push_submission(submission, callback);
                }
            }
            Command::SubmitCopies(submission, callbacks) => {
                self.submits.push_copies(submission, callbacks)
            }
            Command::Call(request, reply) => self.calls.push_call(request, reply),
            Command::Subscribe(after, sender) => {
                self.subscription = Some(Subscription::new(after, sender));
            }
            Command::Acknowledge(cursor) => self.notifications.acknowledge(cursor, Instant::now()),
            Command::FlushAcknowledgement(reply) => {
                if self.notifications.get_deadline().is_some() {
                    self.calls.push_call(Box::new(Request::GetTime), reply);
                }
            }
            Command::DelayResolutions(is_delayed) => self.notifications.is_delayed = is_delayed,
            Command::ForwardEphemerals(sender) => self.ephemerals = Some(sender),
            Command::UpdateRoute(route) => {
                self.is_reset_requested |= self.connector.update_route(&route)
            }
            Command::RetryNow => {}
            #[cfg(feature = "load-driver")]
            Command::ResetConnection => self.is_reset_requested = true,
        }
    }

    fn transmit_requests(&mut self, socket: &mut Socket, now: Instant) {
        let Connector { federation, account, device_key, state, .. } = &*self.connector;
        if self.submits.has_unsent()
            && let state = state.borrow()
            && let Some(relay_time) = state.get_relay_time()
        {
            let signer = Signer {
                federation: federation.id(),
                account: *account,
                device_key,
                incarnation: state.login.as_ref().map_or(1, |info| info.route.incarnation),
                now: relay_time,
            };
            self.submits.poll_transmit(now, &signer, |upload| {
                socket.enqueue_request(Request::Account(match upload {
                    Upload::One(mut submit) => {
                        self.tagger.add_tags(&mut submit, now);
                        AccountRequest::Submit(submit)
                    }
                    Upload::Many(mut request, mut submits) => {
                        submits
                            .iter_mut()
                            .for_each(|submit| self.tagger.add_recipient_tag(submit, now));
                        request.copy_unsigned_fields(&submits);
                        AccountRequest::SubmitMany(request)
                    }
                }))
            });
        }
        let mut send_notifications = |socket: &mut Socket, has_other_frames| {
            let requests = self.notifications.poll_requests(now, has_other_frames);
            requests.for_each(|request| socket.enqueue_background_request(request));
        };
        send_notifications(socket, socket.has_unsent_frames());
        self.calls.poll_transmit(now, |request| {
            // A call may depend on the acknowledgement.
            send_notifications(socket, true);
            if let Request::GetKeys(_) = request {
                self.submits.expect_submission();
            }
            socket.enqueue_request(request)
        });
        self.tagger.poll_transmit(device_key, |request| socket.enqueue_request(request));
        if let Some(subscription) = &mut self.subscription {
            subscription.poll_transmit(socket, now);
        }
        if self.clock_refresh_at <= now && self.unanswered_clock_request.is_none() {
            self.clock_refresh_at = now + CLOCK_REFRESH_INTERVAL;
            self.unanswered_clock_request =
                Some((socket.enqueue_request(Request::GetTime), BootInstant::now()));
        }
    }

    fn get_oldest_request_time(&self) -> Option<Instant> {
        self.calls.waiting_since().into_iter().chain(self.submits.waiting_since()).min()
    }

    /// An error ends the connection.
    fn handle_frame(&mut self, frame: RelayFrame, now: Instant) -> Result<()> {
        match frame {
            RelayFrame::Response { request_id, result } => {
                return self.handle_response(request_id, result.map_err(Error::from), now);
            }
            RelayFrame::Entry(entry) => {
                self.transfers = TransferOutcome::Completed;
                if let Some(subscription) = &mut self.subscription {
                    subscription.handle_entry(entry);
                }
            }
            RelayFrame::Resolved { key, status } => {
                if let Some(resolutions) = &self.resolutions {
                    let _ = resolutions.try_send((key, status));
                }
            }
            RelayFrame::Ephemeral(message) => {
                if let Some(ephemerals) = &self.ephemerals {
                    let _ = ephemerals.send(*message);
                }
            }
            RelayFrame::RecipientHome { recipient, home } => {
                self.tagger.handle_recipient_home(recipient, home, now)
            }
            RelayFrame::Receipt(receipt) => {
                // Most writes of the relay carry one, and no task waits for it.
                self.connector.state.send_if_modified(|state| {
                    state.receipt = Some(receipt);
                    false
                });
            }
            RelayFrame::Hello { .. } | RelayFrame::Closing(_) => {
                return Err(UnexpectedResponse { expected: "Response" }.into());
            }
        }
        Ok(())
    }

    fn handle_response(&mut self, id: u64, result: Result<Response>, now: Instant) -> Result<()> {
        if self.tagger.is_unanswered(id) {
            let Connector { federation, device_key, .. } = &*self.connector;
            let key = result.ok().and_then(|response| response.into_tag_key().ok());
            self.tagger.handle_response(id, key, federation.id(), device_key, now);
            return Ok(());
        }
        if let Err(error) = &result {
            // The next login follows the redirect.
            if error.is_refusal(ErrorCode::Moved) {
                return Err(error.clone());
            }
            if error.is_refusal(ErrorCode::KeyInFuture) {
                self.clock_refresh_at = now;
            }
            let is_retried = error.is_retryable()
                || error.is_refusal(ErrorCode::DataDamaged) && self.submits.is_unanswered(id);
            if is_retried && !error.is_refusal(ErrorCode::AfterNotSaved) {
                self.connector.state.send_modify(|state| state.last_error = Some(error.clone()));
            }
        }
        if self.submits.is_unanswered(id) {
            self.transfers = TransferOutcome::Completed;
            let relay_time = self.connector.state.borrow().get_relay_time().unwrap_or_default();
            let (count, options) =
                (self.submits.count_submits(id), self.connector.federation.options());
            match result {
                Ok(Response::Account(AccountResponse::SavedMany(results)))
                    if results.len() == count =>
                {
                    let results = results.into_iter().map(|result| Ok(result?));
                    self.submits.handle_response(id, results, now, relay_time, options)
                }
                result => {
                    let status = result.and_then(|response| Ok(response.into_saved()?));
                    let results = std::iter::repeat_n(status, count);
                    self.submits.handle_response(id, results, now, relay_time, options)
                }
            }
        } else if let Some(reply) = self.calls.take_reply(id) {
            if let Ok(Response::Account(
                AccountResponse::Chunk(_) | AccountResponse::Attachment(_),
            )) = result
            {
                self.transfers = TransferOutcome::Completed;
            }
            let _ = reply.send(result);
        } else if id == NOTIFICATION_REQUEST_ID {
            // A refused acknowledgement only delays collection until the next one.
            self.notifications.handle_response();
        } else if let Some((_, requested_at)) =
            self.unanswered_clock_request.take_if(|(request_id, _)| *request_id == id)
        {
            // After a refusal, the current estimate serves until the next request.
            if let Ok(response) = result {
                self.refine_clock(response.into_time()?, requested_at);
            }
        } else if let Some(subscription) = &mut self.subscription
            && subscription.is_unanswered(id)
        {
            if result.as_ref().is_err_and(|error| error.is_refusal(ErrorCode::InvalidRequest))
                && let Some(login) = &self.connector.state.borrow().login
            {
                subscription.report_timeline_end(login.route.incarnation, login.last_position);
            }
            match result {
                // Another connection would read the same data, and this one still serves other requests.
                Err(error) if error.is_refusal(ErrorCode::DataDamaged) => {
                    subscription.suspend();
                    subscription.retry_at = Some(now + DAMAGE_RETRY_DELAY);
                    self.connector.state.send_modify(|state| state.last_error = Some(error));
                }
                result => subscription.handle_response(result?)?,
            }
        }
        Ok(())
    }

    fn refine_clock(&self, relay_time: Timestamp, requested_at: BootInstant) {
        let now = BootInstant::now();
        if let Some(reading) = RelayClock::new(relay_time, requested_at, now) {
            self.connector
                .state
                .send_modify(|state| state.clock.get_or_insert(reading).refine(reading, now));
        }
    }

    fn abandon_unanswered_requests(&mut self) {
        self.unanswered_clock_request = None;
        self.submits.restart_transmission();
        self.calls.fail_unanswered();
        self.notifications.reset_connection(Instant::now());
        self.subscription.iter_mut().for_each(Subscription::suspend);
    }
}

const DAMAGE_RETRY_DELAY: Duration = Duration::from_secs(2);
const CLOCK_REFRESH_INTERVAL: Duration = Duration::from_mins(10);
