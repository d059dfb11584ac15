//! The event loop of one connection, and its timeouts.

use std::future::poll_fn;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use tokio::sync::mpsc;
use vireo_protocol::RelayFrame;

use super::reconnection::TransferOutcome;
use super::{CLOCK_REFRESH_INTERVAL, Driver};
use crate::platform::time::{Instant, sleep};
use crate::session::federation::NodeConnection;
use crate::session::leader_watch::LeaderWatch;
use crate::session::liveness::Liveness;
use crate::session::socket::{Socket, SocketEvent};
use crate::session::stall::Stall;
use crate::session::subscription::Subscription;
use crate::{Error, Result};

/// A login in progress at the home's other nodes.
pub(super) type Failover = BoxFuture<'static, Result<NodeConnection>>;

impl Driver {
    /// Returns a connection that replaces this one, if this one stalls.
    pub(super) async fn serve_connection(
        &mut self,
        connection: NodeConnection,
        failover: &mut Option<Failover>,
        mut watch: Option<&mut LeaderWatch>,
    ) -> Result<NodeConnection> {
        let mut socket = connection.socket;
        self.clock_refresh_at = Instant::now() + CLOCK_REFRESH_INTERVAL;
        let info = &connection.hello.info;
        let has_version_4 = info.get_protocol_version() >= Some(4);
        self.submits.start_connection(socket.round_trip, has_version_4);
        self.tagger.start_connection(has_version_4.then_some(info.descriptor.relay));
        let connector = self.connector.clone();
        let options = connector.federation.options();
        let mut liveness = Liveness::new(options, connector.is_home_replicated(), Instant::now());
        watch.iter_mut().for_each(|watch| watch.reports.mark_changed());
        let mut has_requested_watch = false;
        let mut timer = std::pin::pin!(sleep(options.ping_interval));
        let mut stall: Option<Stall> = None;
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
            let requested_at = self.get_oldest_request_time();
            let is_waiting = requested_at.or(liveness.pinged_at).is_some();
            stall.take_if(|_| !is_waiting);
            match &stall {
                Some(stall) => {
                    stall.update_state(requested_at.is_some(), liveness.pinged_at.is_some())
                }
                None if is_waiting => socket.timer.start(now),
                None => socket.timer.stop(),
            }
            let is_reading =
                !self.subscription.as_ref().is_some_and(Subscription::is_blocking_reads);
            let (deadline, timeout) = self
                .find_next_timeout(
                    &socket,
                    &liveness,
                    is_reading,
                    failover.is_some() || has_requested_watch,
                )
                .unwrap_or((now + options.ping_interval, Timeout::Retry));
            if deadline <= now {
                match timeout {
                    Timeout::Idle => {
                        socket.enqueue_ping();
                        liveness.pinged_at = Some(now);
                    }
                    Timeout::Failover if watch.is_some() => {
                        watch.iter().for_each(|watch| watch.request_dial());
                        has_requested_watch = true;
                    }
                    Timeout::Failover => {
                        let attempt = connector.clone().fail_over(socket.url.clone(), deadline);
                        *failover = Some(Box::pin(attempt));
                    }
                    Timeout::Response => {
                        let error = socket.record_expiry();
                        connector.state.send_modify(|state| state.last_error = Some(error));
                        liveness.pinged_at.get_or_insert_with(|| {
                            socket.enqueue_ping();
                            now
                        });
                        stall = Some(Stall::start(connector.clone(), &socket));
                    }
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
                    if let Some(pinged_at) = liveness.pinged_at && let SocketEvent::Pong = event {
                        socket.min_round_trip = socket.min_round_trip.min(received_at - pinged_at);
                    }
                    liveness.record_frame(received_at, matches!(event, SocketEvent::Pong));
                    if let SocketEvent::Progress | SocketEvent::Frame(RelayFrame::Entry(_)) = event {
                        liveness.progressed_at = received_at;
                    }
                    if matches!(event, SocketEvent::Frame(RelayFrame::Entry(_)))
                        || self.submits.waiting_since().is_some()
                    {
                        liveness.active_at = received_at;
                    }
                    stall.take_if(|_| event.is_progress());
                    if let SocketEvent::Progress = event {
                        self.transfers = self.transfers.max(TransferOutcome::Started);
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
                Some(Ok(())) = OptionFuture::from(watch.as_mut().map(|watch| watch.reports.changed())) => {
                    let leader_url = watch.as_ref().and_then(|watch| watch.get_leader_url());
                    if let Some(url) = leader_url.as_ref().filter(|&url| *url != socket.url) {
                        return Err(Error::Unreachable(format!("{url} has become the relay's leader")));
                    }
                    has_requested_watch = false;
                    let now = Instant::now();
                    if liveness.record_watch_event(now, leader_url.is_some()) && is_reading {
                        socket.enqueue_ping();
                        liveness.pinged_at = Some(now);
                    }
                }
                Some(result) = OptionFuture::from(stall.as_mut().map(|stall| &mut stall.replacement)) => {
                    return result;
                }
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
            (self.notifications.get_deadline(), Timeout::Retry),
            (
                self.subscription.as_ref().and_then(|subscription| subscription.retry_at),
                Timeout::Retry,
            ),
        ];
        deadlines.into_iter().filter_map(|(time, timeout)| Some((time?, timeout))).min()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timeout {
    /// Nothing has been received: send a ping.
    Idle,
    /// A ping or a submit is unanswered: open the leader watch, or without one try the relay's other nodes.
    Failover,
    /// A request or a ping is unanswered: look for a replacement.
    Response,
    /// An unread subscription delays a response: discard its entries and read on.
    ReadStall,
    /// Refused or paused submits, a refused subscription, or an acknowledgement, are due.
    Retry,
}

const MAX_READ_STALL: Duration = Duration::from_millis(500);
