//! The task of one WebSocket connection: reads requests and writes the session's queue.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::Instant;
use tungstenite::protocol::frame::coding::Control;
use vireo_protocol::{ApiError, ErrorCode, NOTIFICATION_REQUEST_ID};

use crate::api::activity::{Activity, IdleAction};
use crate::api::dispatcher::Dispatcher;
use crate::api::framing::{Message, MessageReader};
use crate::api::listener::WRITE_STALL_TIMEOUT;
use crate::api::session::{Action, Session};
use crate::event_loop::{Next, Stage, Stream, Task, TaskContext};

pub(crate) struct Socket {
    stream: Stream,
    reader: MessageReader,
    session: Arc<Session>,
    dispatcher: Dispatcher,
    activity: Activity,
    /// Set while the socket is full.
    write_deadline: Option<Instant>,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// The session has ended, and the stream has its last bytes.
    Flushing,
    /// Input is discarded until the device closes its side, or until this time. Closing with unread
    /// input would reset the connection, and the device could lose the `Closing` frame.
    Draining(Instant),
}

impl Task for Socket {
    const STAGE: Stage = Stage::Device;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        self.serve(context).unwrap_or_else(|error| {
            tracing::debug!(%error, "WebSocket connection ended");
            Next::Finish
        })
    }

    fn get_socket(&self) -> Option<RawFd> {
        Some(self.stream.get_socket())
    }

    fn prefetch_state(&self) {
        vireo_state::prefetch_value(&*self.session);
    }
}

impl Socket {
    pub(crate) fn new(
        stream: Stream,
        reader: MessageReader,
        session: Arc<Session>,
        dispatcher: Dispatcher,
    ) -> Self {
        let activity = Activity::new(Instant::now());
        Self {
            stream,
            reader,
            session,
            dispatcher,
            activity,
            write_deadline: None,
            phase: Phase::Open,
        }
    }

    fn serve(&mut self, context: &mut TaskContext<'_>) -> io::Result<Next> {
        let now = Instant::from_std(context.now);
        if self.phase != Phase::Open {
            return self.close_stream(context);
        }
        self.session.cancel_wake_up();
        // Requests are read while a write is blocked.
        let mut input = self.handle_messages(context);
        if input == InputState::Exhausted {
            if self.stream.read(&mut context.reader, self.reader.get_buffer())? {
                self.activity.record_arrival(now);
                input = self.handle_messages(context);
            }
            self.reader.release_buffer();
        }
        match input {
            InputState::LoggingIn => return Ok(Next::Wait(None)),
            InputState::LoggedIn { loop_index } => return Ok(Next::MoveTo(loop_index)),
            InputState::Exhausted | InputState::OverCapacity => {}
        }
        self.check_activity(now);
        self.write_output(now)?;
        // The responses to these requests wait for a later frame.
        if self.dispatcher.take_max_request_id() == Some(NOTIFICATION_REQUEST_ID) {
            self.stream.flush_acknowledgement();
        }
        if self.phase != Phase::Open {
            return self.close_stream(context);
        }
        let has_input = input == InputState::OverCapacity || context.reader.is_readable();
        self.session.wake_on_change(context.waker);
        if has_input && self.session.has_capacity() {
            context.waker.wake_by_ref();
        }
        let deadline = self.write_deadline.or_else(|| self.session.get_poll_time());
        let deadline = deadline.into_iter().fold(self.activity.get_deadline(), Instant::min);
        Ok(Next::Wait(Some(deadline.into_std())))
    }

    fn handle_messages(&mut self, context: &TaskContext<'_>) -> InputState {
        loop {
            if self.dispatcher.is_logging_in() {
                if self.dispatcher.poll_login(&mut context.to_future_context()).is_pending() {
                    return InputState::LoggingIn;
                }
                let loop_index = self.dispatcher.get_loop_index();
                if let Some(loop_index) = loop_index.filter(|&index| index != context.loop_index) {
                    return InputState::LoggedIn { loop_index };
                }
            }
            if !self.session.has_capacity() {
                return InputState::OverCapacity;
            }
            match self.reader.take_message() {
                Ok(None) => {
                    self.dispatcher.check_upload(self.reader.count_buffered_bytes());
                    if self.activity.take_progress_report() {
                        self.session.send_control(Control::Pong, &[]);
                    }
                    return InputState::Exhausted;
                }
                Ok(Some(Message::Binary(frame))) => self.dispatcher.handle_frame(&frame),
                Ok(Some(Message::Ping(data))) => self.session.send_control(Control::Pong, &data),
                Ok(Some(Message::Pong)) => {}
                Ok(Some(Message::Close)) => self.session.close(None),
                Err(error) => self.session.close(Some(error)),
            }
            self.activity.record_message();
        }
    }

    fn check_activity(&mut self, now: Instant) {
        if now < self.activity.get_deadline() {
            return;
        }
        match self.activity.poll_timeout(now, self.session.get_output_length()) {
            Some(IdleAction::Ping) => self.session.send_control(Control::Ping, &[]),
            Some(IdleAction::Close) => {
                let detail = "the device did not answer a ping";
                self.session.close(Some(ApiError::new(ErrorCode::Unavailable, detail)));
            }
            None => {}
        }
    }

    /// Performs the session's actions until it has none or the socket is full.
    fn write_output(&mut self, now: Instant) -> io::Result<()> {
        while self.phase == Phase::Open && self.flush_stream(now)? {
            match self.session.poll_action() {
                Action::Write(mut output) => {
                    self.dispatcher.prepend_receipt(&mut output);
                    self.activity.record_output(now, output.len());
                    self.stream.queue_bytes(&output)?;
                }
                Action::ReadPage(request) => self.dispatcher.read_page(request),
                Action::Close => {
                    self.stream.queue_close();
                    self.phase = Phase::Flushing;
                }
                Action::Wait => break,
            }
        }
        Ok(())
    }

    /// Returns whether the socket has accepted all bytes.
    fn flush_stream(&mut self, now: Instant) -> io::Result<bool> {
        if self.stream.flush()? > 0 {
            self.write_deadline = None;
        }
        if !self.stream.has_unsent_bytes() {
            return Ok(true);
        }
        match now < *self.write_deadline.get_or_insert(now + WRITE_STALL_TIMEOUT) {
            true => Ok(false),
            false => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    fn close_stream(&mut self, context: &mut TaskContext<'_>) -> io::Result<Next> {
        let now = Instant::from_std(context.now);
        if self.phase == Phase::Flushing && self.flush_stream(now)? {
            self.stream.shut_down_output()?;
            self.phase = Phase::Draining(now + CLOSE_TIMEOUT);
        }
        let Phase::Draining(deadline) = self.phase else {
            return Ok(Next::Wait(self.write_deadline.map(Instant::into_std)));
        };
        self.stream.read(&mut context.reader, &mut BytesMut::new())?;
        if context.reader.is_readable() {
            context.waker.wake_by_ref();
        }
        Ok(if now < deadline { Next::Wait(Some(deadline.into_std())) } else { Next::Finish })
    }
}

/// Why a connection handles no further message now.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    /// The received bytes contain no complete message.
    Exhausted,
    OverCapacity,
    /// Nothing is read or written until the login's result, which has a timeout.
    LoggingIn,
    /// Another loop runs the account's partition.
    LoggedIn {
        loop_index: usize,
    },
}

const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
