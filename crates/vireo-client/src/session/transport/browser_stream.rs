//! The browser's WebSocket. It verifies certificates itself, and exposes no header, ping or partial frame.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use js_sys::{ArrayBuffer, Uint8Array};
use send_wrapper::SendWrapper;
use tokio::sync::mpsc;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ClientFrame, LEADER_HEADER, Request, encode};
use wasm_bindgen::prelude::*;
use web_sys::{BinaryType, Event, MessageEvent, Response, WebSocket};

use super::{OnFollower, OpenedStream, PING_REQUEST_ID, StreamEvent, Urgency, create_stall_error};
use crate::platform::time::{BootInstant, timeout};
use crate::session::{RelayUrl, SessionOptions};
use crate::{Error, Result};

pub(in crate::session) struct Stream {
    socket: SendWrapper<WebSocket>,
    _listener: SendWrapper<Closure<dyn Fn(Event)>>,
    /// `None` reports the end of the connection. The browser cannot stop reading, so this is bounded only by
    /// the session, which suspends a subscription whose consumer is slow.
    frames: mpsc::UnboundedReceiver<Option<Bytes>>,
}

/// Fails with `TimedOut` after `stall_timeout`.
pub(in crate::session) async fn open_stream(
    url: &RelayUrl,
    _: &SessionOptions,
    on_follower: OnFollower<'_>,
    stall_timeout: Duration,
    _: Urgency,
) -> io::Result<OpenedStream> {
    let result = open_node(url, on_follower, stall_timeout).await;
    if result.is_err()
        && on_follower == OnFollower::Redirect
        && let Ok(Some(leader_url)) =
            timeout(stall_timeout, SendWrapper::new(fetch_leader_url(url))).await
    {
        return open_node(&leader_url, OnFollower::Wait, stall_timeout).await;
    }
    result
}

/// A browser refuses the self-signed certificates of `vireo dev`, whose relays also accept plaintext.
fn list_schemes(url: &RelayUrl, plain: &'static str, secure: &'static str) -> Vec<&'static str> {
    let host = url.host_name();
    let is_loopback =
        host == "localhost" || host.parse().is_ok_and(|host: IpAddr| host.is_loopback());
    if is_loopback { vec![plain, secure] } else { vec![secure] }
}

async fn open_node(
    url: &RelayUrl,
    on_follower: OnFollower<'_>,
    stall_timeout: Duration,
) -> io::Result<OpenedStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for scheme in list_schemes(url, "ws", "wss") {
        result =
            open_url(&on_follower.format_url(url).replacen("wss", scheme, 1), stall_timeout).await;
        if !result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::TimedOut) {
            break;
        }
    }
    result
}

/// Repeats the handshake as a plain request, because only that one's response headers are readable.
async fn fetch_leader_url(url: &RelayUrl) -> Option<RelayUrl> {
    for scheme in list_schemes(url, "http", "https") {
        if let Ok(response) = fetch(&url.to_socket_url().replacen("wss", scheme, 1)).await {
            let leader_url = response.headers().get(LEADER_HEADER).ok()??;
            return leader_url.parse().ok();
        }
    }
    None
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(catch)]
    async fn fetch(url: &str) -> Result<Response, JsValue>;
}

async fn open_url(socket_url: &str, stall_timeout: Duration) -> io::Result<OpenedStream> {
    let requested_at = BootInstant::now();
    let mut stream = Stream::connect(socket_url)?;
    let has_opened = timeout(stall_timeout, stream.frames.recv()).await;
    match has_opened.map_err(|_| create_stall_error(stall_timeout))?.flatten() {
        Some(_) => Ok(OpenedStream { stream, connect_time: requested_at.elapsed(), requested_at }),
        None => Err(io::Error::other(
            "the relay is down or is a follower, or the browser does not trust its certificate",
        )),
    }
}

/// A browser cannot open a bare TCP connection, so every path counts as uncongested.
pub(in crate::session) async fn probe_path(
    _: &RelayUrl,
    _: &SessionOptions,
) -> io::Result<(Duration, IpAddr)> {
    Ok((Duration::ZERO, Ipv4Addr::UNSPECIFIED.into()))
}

impl Stream {
    /// The first item of `frames` is empty, and reports that the connection is open.
    fn connect(socket_url: &str) -> io::Result<Self> {
        let socket = WebSocket::new(socket_url)
            .map_err(|error| io::Error::other(format!("the browser refused it: {error:?}")))?;
        socket.set_binary_type(BinaryType::Arraybuffer);
        let (sender, frames) = mpsc::unbounded_channel();
        let listener = Closure::new(move |event: Event| {
            let frame = match event.dyn_ref::<MessageEvent>() {
                Some(message) => read_frame(message),
                None => (event.type_() == "open").then(Bytes::new),
            };
            let _ = sender.send(frame);
        });
        set_listener(&socket, Some(listener.as_ref().unchecked_ref()));
        Ok(Self { socket: SendWrapper::new(socket), _listener: SendWrapper::new(listener), frames })
    }

    /// A failure is reported by the close event.
    pub fn enqueue_frame(&mut self, frame: Vec<u8>) {
        let _ = self.socket.send_with_u8_array(&frame);
    }

    /// Sends a request in place of a ping.
    pub fn enqueue_ping(&mut self) {
        let frame = ClientFrame { request_id: PING_REQUEST_ID, request: Request::GetTime };
        self.enqueue_frame(encode(&frame));
    }

    pub fn has_unsent_frames(&self) -> bool {
        self.socket.buffered_amount() > 0
    }

    pub fn poll_write(&mut self, _: &mut Context<'_>) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<StreamEvent>> {
        let frame = ready!(self.frames.poll_recv(context)).flatten();
        let error = || Error::Unreachable("the connection to the relay has closed".to_owned());
        Poll::Ready(frame.map(StreamEvent::Frame).ok_or_else(error))
    }

    pub fn get_min_round_trip(&self) -> Option<Duration> {
        None
    }

    pub fn get_local_address(&self) -> Option<IpAddr> {
        None
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        set_listener(&self.socket, None);
        let _ = self.socket.close();
    }
}

fn set_listener(socket: &WebSocket, listener: Option<&js_sys::Function>) {
    socket.set_onopen(listener);
    socket.set_onmessage(listener);
    socket.set_onclose(listener);
}

/// Returns `None` for a text message or an oversized one.
fn read_frame(message: &MessageEvent) -> Option<Bytes> {
    let buffer = message.data().dyn_into::<ArrayBuffer>().ok()?;
    let is_allowed = buffer.byte_length() as usize <= MAX_FRAME_BYTES;
    is_allowed.then(|| Uint8Array::new(&buffer).to_vec().into())
}
