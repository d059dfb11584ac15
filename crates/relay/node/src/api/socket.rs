//! The task of one WebSocket connection: reads requests and writes the session's queue.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::Instant;
use tungstenite::protocol::frame::coding::Control;
use vireo_protocol::{ApiError, ErrorCode};

use crate::api::dispatcher::Dispatcher;
use crate::api::framing::{Message, MessageReader};
use crate::api::listener::Stream;
use crate::api::session::{Action, Session};

pub(crate) struct Socket {
    pub stream: Stream,
    pub reader: MessageReader,
    pub session: Arc<Session>,
    pub dispatcher: Dispatcher,
}

impl Socket {
    /// Serves the connection until either side closes it.
    pub(crate) async fn serve(&mut self) -> std::io::Result<()> {
        let mut received_at = Instant::now();
        let mut idle_timeout = PING_DELAY;
        // The timer is moved only to an earlier time, so traffic causes no timer updates.
        let mut timer = std::pin::pin!(tokio::time::sleep(idle_timeout));
        loop {
            self.handle_messages().await;
            self.dispatcher.send_receipt_if_due();
            let retry_at = match self.session.poll_action() {
                Action::Write(output) => {
                    self.stream.write_all(&output).await?;
                    self.stream.flush().await?;
                    None
                }
                Action::ReadPage(request) => {
                    self.dispatcher.read_page(request);
                    None
                }
                Action::Close => return Box::pin(self.close_stream()).await,
                Action::Wait(retry_at) => retry_at,
            };
            let deadline = retry_at.unwrap_or(received_at + idle_timeout);
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                () = self.session.wait_for_change() => {}
                result = self.reader.read_from(&mut self.stream), if self.session.has_capacity() => {
                    result?;
                    (received_at, idle_timeout) = (Instant::now(), PING_DELAY);
                }
                () = &mut timer => if received_at.elapsed() >= IDLE_TIMEOUT {
                    let detail = format!("the device sent nothing for {IDLE_TIMEOUT:?}");
                    self.session.close(Some(ApiError::new(ErrorCode::Unavailable, detail)));
                } else if received_at.elapsed() >= idle_timeout {
                    self.session.send_control(Control::Ping, &[]);
                    idle_timeout = IDLE_TIMEOUT;
                }
            }
        }
    }

    async fn handle_messages(&mut self) {
        while self.session.has_capacity() {
            match self.reader.take_message() {
                Ok(None) => return,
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

/// Below the 60 s after which common reverse proxies close an idle connection.
const PING_DELAY: Duration = Duration::from_secs(50);
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
