//! The task behind a device session, which owns the socket and every unfinished request.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, OptionFuture};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use vireo_protocol::call::UnexpectedResponse;
use vireo_protocol::{
    AccountRequest, CommittedRoute, Cursor, ErrorCode, MessageKey, MessageStatus, RelayFrame,
    Request, Response, RouteRank, Timestamp,
};
use vireo_reliability::PendingRequests;

use super::connection::Reply;
use super::federation::NodeConnection;
use super::liveness::Liveness;
use super::login::Connector;
use super::relay_clock::RelayClock;
use super::socket::{Socket, SocketEvent};
use super::submit_queue::{Signer, SubmitQueue};
use super::subscription::Subscription;
use super::{Push, Submission, SubmitCallback};
use crate::{Error, Result};

pub(super) enum Command {
    Submit(Vec<(Submission, SubmitCallback)>),
    /// Sent once; a lost connection is reported as a retryable error.
    Call(Box<Request>, Reply),
    Subscribe(Cursor, mpsc::Sender<Push>),
    Acknowledge(Cursor),
    UpdateRoute(Box<CommittedRoute>),
    #[cfg(feature = "load-driver")]
    ResetConnection,
}

/// A login in progress at the home's other nodes.
type Failover = BoxFuture<'static, Result<NodeConnection>>;

pub(super) struct Driver {
    connector: Arc<Connector>,
    commands: mpsc::UnboundedReceiver<Command>,
    submits: SubmitQueue,
    /// Holds one entry for each waiting caller.
    unsent_calls: VecDeque<(Box<Request>, Reply)>,
    /// The transmission time and the caller of each request id.
    unanswered_calls: PendingRequests<(Instant, Reply)>,
    subscription: Option<Subscription>,
    resolutions: Option<mpsc::Sender<(MessageKey, MessageStatus)>>,
    unsent_acknowledgement: Option<Cursor>,
    /// At most one is in flight, which coalesces the others.
    unanswered_acknowledgement: Option<(u64, Cursor)>,
    /// When to read the home's clock again, which bounds the drift of a long connection.
    clock_refresh_at: Instant,
    unanswered_clock_request: Option<(u64, boot_time::Instant)>,
    is_reset_requested: bool,
}

impl Driver {
    pub fn new(
        connector: Connector,
        commands: mpsc::UnboundedReceiver<Command>,
        last_key: MessageKey,
        resolutions: Option<mpsc::Sender<(MessageKey, MessageStatus)>>,
    ) -> Self {
        Self {
            connector: Arc::new(connector),
            commands,
            submits: SubmitQueue::new(last_key),
            unsent_calls: VecDeque::new(),
            unanswered_calls: PendingRequests::default(),
            subscription: None,
            resolutions,
            unsent_acknowledgement: None,
            unanswered_acknowledgement: None,
            clock_refresh_at: Instant::now(),
            unanswered_clock_request: None,
            is_reset_requested: false,
        }
    }

    /// Runs until the task is aborted.
    pub async fn run(mut self) {
        let connector = self.connector.clone();
        let options = connector.federation.options();
        let mut failure_count = 0;
        loop {
            let mut route_rank = RouteRank::from(u64::MAX);
            // Boxed, so that a connected session does not keep the memory of the handshake.
            let error = match self.wait_disconnected(Box::pin(connector.connect())).await {
                Ok(connection) => {
                    let connected_at = Instant::now();
                    route_rank = connector.state.borrow().route_rank;
                    let error = self.serve_home(connection).await;
                    if connected_at.elapsed() > STABLE_CONNECTION_AGE {
                        failure_count = 0;
                    }
                    error
                }
                Err(error) => {
                    self.submits.fail_all(&error);
                    for (_, reply) in self.unsent_calls.drain(..) {
                        let _ = reply.send(Err(error.clone()));
                    }
                    error
                }
            };
            let back_off = async {
                connector.handle_error(&error).await;
                let mut state = connector.state.subscribe();
                let newer_route = state.wait_for(|state| state.route_rank > route_rank);
                let delay = options.compute_retry_delay(failure_count, &error);
                failure_count += u32::from(tokio::time::timeout(delay, newer_route).await.is_err());
            };
            self.wait_disconnected(Box::pin(back_off)).await;
        }
    }

    /// Queues commands until `future` completes.
    async fn wait_disconnected<T>(&mut self, mut future: BoxFuture<'_, T>) -> T {
        loop {
            tokio::select! {
                output = &mut future => return output,
                Some(command) = self.commands.recv() => self.handle_command(command),
            }
        }
    }

    /// Serves `connection` and those that replace it by failover, and returns why the last ended.
    async fn serve_home(&mut self, mut connection: NodeConnection) -> Error {
        loop {
            self.is_reset_requested = false;
            let url = connection.socket.url.clone();
            let mut failover = None;
            let result = self.serve_connection(connection, &mut failover).await;
            self.abandon_unanswered_requests();
            match result {
                Ok(replacement) => connection = replacement,
                // The node has lost leadership, so a handshake with it would be wasted.
                Err(error)
                    if error.is_refusal(ErrorCode::Unavailable)
                        && self.connector.is_home_replicated() =>
                {
                    let connector = self.connector.clone();
                    connector.handle_error(&error).await;
                    let attempt = match failover {
                        Some(attempt) => attempt,
                        None => connector.attempt_login(Some(&url)).boxed(),
                    };
                    match self.wait_disconnected(attempt).await {
                        Ok(replacement) => connection = replacement,
                        Err(error) => return error,
                    }
                }
                Err(error) => return error,
            }
        }
    }

    /// Returns a connection to another node if this one stalls and the other accepts.
    async fn serve_connection(
        &mut self,
        connection: NodeConnection,
        failover: &mut Option<Failover>,
    ) -> Result<NodeConnection> {
        let mut socket = connection.socket;
        self.clock_refresh_at = Instant::now() + CLOCK_REFRESH_INTERVAL;
        self.submits.start_connection(socket.round_trip);
        let connector = self.connector.clone();
        let options = connector.federation.options();
        let mut liveness = Liveness::new(options, connector.is_home_replicated(), Instant::now());
        let mut timer = std::pin::pin!(sleep(liveness.ping_interval));
        loop {
            while let Ok(command) = self.commands.try_recv() {
                self.handle_command(command);
            }
            if self.is_reset_requested {
                return Err(Error::Unreachable("the caller reset the connection".to_owned()));
            }
            let now = Instant::now();
            self.subscription.take_if(|subscription| subscription.is_closed());
            // Read before the subscription acts on its capacity, so that no wake-up is missed.
            let full_channel =
                self.subscription.as_ref().and_then(Subscription::get_full_channel).cloned();
            self.transmit_requests(&mut socket, now);
            match self.get_oldest_request_time().or(liveness.pinged_at) {
                Some(_) => socket.timer.start(now),
                None => socket.timer.stop(),
            }
            let is_reading =
                !self.subscription.as_ref().is_some_and(Subscription::is_blocking_reads);
            let (deadline, timeout) = self
                .find_next_timeout(&socket, &liveness, is_reading, failover.is_some())
                .unwrap_or((now + liveness.ping_interval, Timeout::Retry));
            if deadline <= now {
                match timeout {
                    Timeout::Idle => {
                        socket.enqueue_ping();
                        liveness.pinged_at = Some(now);
                    }
                    Timeout::Failover => {
                        *failover = Some(Box::pin(connector.clone().fail_over(socket.url.clone())));
                    }
                    Timeout::Response => return Err(socket.record_expiry()),
                    Timeout::ReadStall => {
                        self.subscription.iter_mut().for_each(Subscription::suspend)
                    }
                    Timeout::Retry => {}
                }
                continue;
            }
            // A timer that fires early costs less than resetting it for each frame.
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }

            tokio::select! {
                // The socket goes first, so that a busy process reads an answer before it times out.
                biased;
                event = poll_fn(|context| socket.poll_event(context, is_reading)) => {
                    let (event, received_at) = (event?, Instant::now());
                    liveness.record_frame(received_at, matches!(event, SocketEvent::Pong));
                    if let SocketEvent::Progress | SocketEvent::Frame(RelayFrame::Entry(_)) = event {
                        liveness.progressed_at = received_at;
                    }
                    if let SocketEvent::Progress = event {
                        connector.state.send_if_modified(|state| {
                            state.transfer_progressed_at = Some(received_at.into_std());
                            false
                        });
                    }
                    if let SocketEvent::Frame(frame) = event {
                        self.handle_frame(frame, received_at)?;
                    }
                    let failover_time = liveness.get_failover_time(self.submits.waiting_since());
                    failover.take_if(|_| failover_time.is_none_or(|time| time > received_at));
                }
                Some(command) = self.commands.recv() => self.handle_command(command),
                Some(_) = OptionFuture::from(full_channel.as_ref().map(mpsc::Sender::reserve)) => {}
                Some(result) = OptionFuture::from(failover.as_mut()) => match result {
                    Ok(replacement) => return Ok(replacement),
                    Err(_) => *failover = None,
                },
                () = &mut timer => {}
            }
        }
    }

    fn find_next_timeout(
        &self,
        socket: &Socket,
        liveness: &Liveness,
        is_reading: bool,
        is_failing_over: bool,
    ) -> Option<(Instant, Timeout)> {
        let requested_at = self.get_oldest_request_time();
        let submitted_at = self.submits.waiting_since().filter(|_| is_reading);
        let deadlines = [
            (liveness.get_ping_time(requested_at).filter(|_| is_reading), Timeout::Idle),
            (
                liveness.get_failover_time(submitted_at).filter(|_| !is_failing_over),
                Timeout::Failover,
            ),
            (socket.timer.get_deadline(), Timeout::Response),
            (
                requested_at.filter(|_| !is_reading).map(|time| time + MAX_READ_STALL),
                Timeout::ReadStall,
            ),
            (self.submits.get_resume_time(), Timeout::Retry),
        ];
        deadlines.into_iter().filter_map(|(time, timeout)| Some((time?, timeout))).min()
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Submit(batch) => {
                for (submission, callback) in batch {
                    self.submits.push_submission(submission, callback);
                }
            }
            Command::Call(request, reply) => {
                if self.unsent_calls.len() == self.unsent_calls.capacity() {
                    self.unsent_calls.retain(|(_, reply)| !reply.is_closed());
                }
                self.unsent_calls.push_back((request, reply));
            }
            Command::Subscribe(after, sender) => {
                self.subscription = Some(Subscription::new(after, sender));
            }
            Command::Acknowledge(cursor) => {
                self.unsent_acknowledgement = self.unsent_acknowledgement.max(Some(cursor));
            }
            Command::UpdateRoute(route) => {
                self.is_reset_requested |= self.connector.update_route(&route)
            }
            #[cfg(feature = "load-driver")]
            Command::ResetConnection => self.is_reset_requested = true,
        }
    }

    fn transmit_requests(&mut self, socket: &mut Socket, now: Instant) {
        let Connector { federation, account, device_key, state } = &*self.connector;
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
            self.submits.poll_transmit(now, &signer, |submit| {
                socket.enqueue_request(Request::Account(AccountRequest::Submit(submit)))
            });
        }
        while self.unanswered_calls.len() < MAX_UNANSWERED_CALLS
            && let Some((request, reply)) = self.unsent_calls.pop_front()
        {
            if !reply.is_closed() {
                if let Request::GetKeys(_) = *request {
                    self.submits.expect_submission();
                }
                self.unanswered_calls
                    .insert_with_id(socket.enqueue_request(*request), (now, reply));
            }
        }
        if self.unanswered_acknowledgement.is_none()
            && let Some(cursor) = self.unsent_acknowledgement.take()
        {
            let request = Request::Account(AccountRequest::Acknowledge(cursor));
            self.unanswered_acknowledgement = Some((socket.enqueue_request(request), cursor));
        }
        if let Some(subscription) = &mut self.subscription {
            subscription.poll_transmit(socket);
        }
        if self.clock_refresh_at <= now && self.unanswered_clock_request.is_none() {
            self.clock_refresh_at = now + CLOCK_REFRESH_INTERVAL;
            self.unanswered_clock_request =
                Some((socket.enqueue_request(Request::GetTime), boot_time::Instant::now()));
        }
    }

    fn get_oldest_request_time(&self) -> Option<Instant> {
        let call_time = self.unanswered_calls.iter().next().map(|(_, (time, _))| *time);
        call_time.into_iter().chain(self.submits.waiting_since()).min()
    }

    /// An error ends the connection.
    fn handle_frame(&mut self, frame: RelayFrame, now: Instant) -> Result<()> {
        match frame {
            RelayFrame::Response { request_id, result } => {
                return self.handle_response(request_id, result.map_err(Error::from), now);
            }
            RelayFrame::Entry(entry) => {
                if let Some(subscription) = &mut self.subscription {
                    subscription.handle_entry(entry);
                }
            }
            RelayFrame::Resolved { key, status } => {
                if let Some(resolutions) = &self.resolutions {
                    let _ = resolutions.try_send((key, status));
                }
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
        if let Err(error) = &result {
            // The next login follows the redirect.
            if error.is_refusal(ErrorCode::Moved) {
                return Err(error.clone());
            }
            if error.is_refusal(ErrorCode::KeyInFuture) {
                self.clock_refresh_at = now;
            }
            if error.is_retryable() && !error.is_refusal(ErrorCode::AfterNotSaved) {
                self.connector.state.send_modify(|state| state.last_error = Some(error.clone()));
            }
        }
        if self.submits.is_unanswered(id) {
            let status = result.and_then(|response| Ok(response.into_saved()?));
            let relay_time = self.connector.state.borrow().get_relay_time().unwrap_or_default();
            self.submits.handle_response(
                id,
                status,
                now,
                relay_time,
                self.connector.federation.options(),
            );
        } else if let Some((_, reply)) = self.unanswered_calls.remove(id) {
            let _ = reply.send(result);
        } else if self.unanswered_acknowledgement.is_some_and(|(request_id, _)| request_id == id) {
            // A refused acknowledgement only delays collection until the next one.
            self.unanswered_acknowledgement = None;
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
            subscription.handle_response(result?)?;
        }
        Ok(())
    }

    fn refine_clock(&self, relay_time: Timestamp, requested_at: boot_time::Instant) {
        let now = boot_time::Instant::now();
        if let Some(reading) = RelayClock::new(relay_time, requested_at, now) {
            self.connector
                .state
                .send_modify(|state| state.clock.get_or_insert(reading).refine(reading, now));
        }
    }

    fn abandon_unanswered_requests(&mut self) {
        self.unanswered_clock_request = None;
        self.submits.restart_transmission();
        for (_, reply) in self.unanswered_calls.drain() {
            let _ = reply.send(Err(Error::Unreachable("the connection was lost".to_owned())));
        }
        if let Some((_, cursor)) = self.unanswered_acknowledgement.take() {
            self.handle_command(Command::Acknowledge(cursor));
        }
        self.subscription.iter_mut().for_each(Subscription::suspend);
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timeout {
    /// Nothing has been received: send a ping.
    Idle,
    /// A ping or a submit is unanswered: try the relay's other nodes.
    Failover,
    /// A request or a ping is unanswered: connect again.
    Response,
    /// An unread subscription delays a response: discard its entries and read on.
    ReadStall,
    /// Refused or paused submits are due.
    Retry,
}

const MAX_UNANSWERED_CALLS: usize = 256;
const CLOCK_REFRESH_INTERVAL: Duration = Duration::from_mins(10);
const MAX_READ_STALL: Duration = Duration::from_millis(500);
/// A connection that lasted this long resets the reconnection backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
