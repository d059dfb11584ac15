//! The task of one WebSocket connection: reads requests and writes the session's queue.

use std::future::poll_fn;
use std::io::Cursor;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::Instant;
use tungstenite::protocol::frame::coding::Control;
use vireo_protocol::{ApiError, ErrorCode};
use vireo_transport::{Arrival, ArrivalMonitor};

use crate::api::activity::{Activity, IdleAction};
use crate::api::dispatcher::Dispatcher;
use crate::api::framing::{Message, MessageReader};
use crate::api::listener::Stream;
use crate::api::session::{Action, Session};

pub(crate) struct Socket {
    pub stream: Stream,
    pub arrivals: ArrivalMonitor,
    pub reader: MessageReader,
    pub session: Arc<Session>,
    pub dispatcher: Dispatcher,
}

impl Socket {
    /// Serves the connection until either side closes it.
    pub(crate) async fn serve(&mut self) -> std::io::Result<()> {
        let mut activity = Activity::new(Instant::now());
        let mut write = None;
        // The timer is moved only to an earlier time, so traffic causes no timer updates.
        let mut timer = pin!(tokio::time::sleep_until(activity.get_deadline()));
        loop {
            self.handle_messages(&mut activity).await;
            let is_blocked = write.is_some();
            match if is_blocked { Action::Wait } else { self.session.poll_action() } {
                Action::Write(mut output) => {
                    self.dispatcher.prepend_receipt(&mut output);
                    activity.record_output(Instant::now(), output.len());
                    write = Some(PendingWrite { output: Cursor::new(output), has_blocked: false });
                }
                Action::ReadPage(request) => self.dispatcher.read_page(request),
                Action::Close => return Box::pin(self.close_stream()).await,
                Action::Wait => {}
            }
            let poll_time = self.session.get_poll_time().filter(|_| !is_blocked);
            let deadline = poll_time.unwrap_or(activity.get_deadline());
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            let is_reading = self.session.has_capacity();
            // Returns whether bytes have arrived. Requests are read while a write is blocked.
            let transfer = poll_fn(|context| {
                if let Some(pending) = &mut write
                    && pending.poll_write(&mut self.stream, context)?.is_ready()
                    && write.take().is_some_and(|finished| finished.has_blocked)
                {
                    return Poll::Ready(Ok(false));
                }
                if !is_reading {
                    return Poll::Pending;
                }
                let read = pin!(self.reader.read_from(&mut self.stream)).poll(context);
                self.arrivals.classify_poll(read).map(|arrival| match arrival {
                    Arrival::Complete(Err(error)) => Err(error),
                    Arrival::Complete(Ok(())) | Arrival::Partial => Ok(true),
                })
            });
            tokio::select! {
                biased;
                has_arrival = transfer => if has_arrival? {
                    activity.record_arrival(Instant::now());
                },
                () = self.session.wait_for_change() => {}
                () = &mut timer => match activity.poll_timeout(Instant::now(), self.session.get_output_length()) {
                    Some(IdleAction::Ping) => self.session.send_control(Control::Ping, &[]),
                    Some(IdleAction::Close) => {
                        let detail = "the device did not answer a ping";
                        self.session.close(Some(ApiError::new(ErrorCode::Unavailable, detail)));
                    }
                    None => {}
                }
            }
        }
    }

    async fn handle_messages(&mut self, activity: &mut Activity) {
        while self.session.has_capacity() {
            match self.reader.take_message() {
                Ok(None) => {
                    self.dispatcher.check_upload(self.reader.count_buffered_bytes());
                    if activity.take_progress_report() {
                        self.session.send_control(Control::Pong, &[]);
                    }
                    return;
                }
                Ok(Some(Message::Binary(frame))) => {
                    if let Some(login) = self.dispatcher.handle_frame(&frame) {
                        login.await;
                    }
                }
                Ok(Some(Message::Ping(data))) => self.session.send_control(Control::Pong, &data),
                Ok(Some(Message::Pong)) => {}
                Ok(Some(Message::Close)) => self.session.close(None),
                Err(error) => self.session.close(Some(error)),
            }
            activity.record_message();
        }
    }

    /// Discards input until the device closes its side. Closing with unread input would reset the
    /// connection, and the device could lose the `Closing` frame.
    async fn close_stream(&mut self) -> std::io::Result<()> {
        self.stream.shutdown().await?;
        let mut sink = tokio::io::sink();
        tokio::time::timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut self.stream, &mut sink)).await??;
        Ok(())
    }
}

struct PendingWrite {
    output: Cursor<Vec<u8>>,
    has_blocked: bool,
}

impl PendingWrite {
    fn poll_write(
        &mut self,
        stream: &mut Stream,
        context: &mut Context<'_>,
    ) -> Poll<std::io::Result<()>> {
        let mut result = pin!(stream.write_all_buf(&mut self.output)).poll(context);
        if let Poll::Ready(Ok(())) = result {
            result = stream.as_mut().poll_flush(context);
        }
        self.has_blocked |= result.is_pending();
        result
    }
}

const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
