//! A WebSocket to a relay: over the library's own TCP and TLS, or the browser's.

#[cfg(target_family = "wasm")]
mod browser_stream;
#[cfg(not(target_family = "wasm"))]
mod handshake;
#[cfg(not(target_family = "wasm"))]
mod native_stream;

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use tokio::sync::watch;

#[cfg(target_family = "wasm")]
pub(super) use self::browser_stream::{Stream, open_stream, probe_path};
#[cfg(not(target_family = "wasm"))]
pub(super) use self::{
    handshake::{open_stream, probe_path},
    native_stream::Stream,
};
use super::RelayUrl;
use crate::platform::time::{BootInstant, sleep};

/// What [`open_stream`] does at a node that is not its relay's leader.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnFollower<'a> {
    /// Waits for the node to win an election. The caller tries the other nodes meanwhile.
    Wait,
    /// Like `Wait`, and then like `Redirect` if the leader is none of these nodes.
    WaitAmong(&'a [RelayUrl]),
    /// Connects to the leader that the node names.
    Redirect,
    /// Opens `/v1/leader` instead of a session.
    Watch,
}

impl OnFollower<'_> {
    fn format_url(self, url: &RelayUrl) -> String {
        if self == Self::Watch { url.to_watch_url() } else { url.to_socket_url() }
    }
}

/// A WebSocket that has just been opened.
pub(super) struct OpenedStream {
    pub stream: Stream,
    /// The duration of the TCP handshake, which a busy server does not extend.
    pub connect_time: Duration,
    /// When the upgrade was requested.
    pub requested_at: BootInstant,
}

/// Whether a request waits for a connection. `None` means that one does.
pub(super) type Urgency = Option<watch::Receiver<bool>>;

/// What a [`Stream`] has received.
#[cfg_attr(target_family = "wasm", allow(dead_code, reason = "a browser reports only frames"))]
pub(super) enum StreamEvent {
    Frame(Bytes),
    /// A part of a frame has arrived, here or at the relay.
    Progress,
    Ping,
    Pong,
}

/// Starts `attempts` 100 ms apart and returns the first success or the last error, or `None` if
/// there is no attempt.
pub(super) async fn race_attempts<T, E>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
) -> Option<Result<T, E>> {
    let mut staggered = Vec::new();
    for (index, attempt) in (0..).zip(attempts) {
        staggered.push(Box::pin(async move {
            if index > 0 {
                sleep(ATTEMPT_INTERVAL * index).await;
            }
            attempt.await
        }));
    }
    staggered.first()?;
    Some(select_ok(staggered).await.map(|(value, _)| value))
}

fn create_stall_error(stall_timeout: Duration) -> std::io::Error {
    let message = format!("it did not answer within {stall_timeout:.1?}");
    std::io::Error::new(std::io::ErrorKind::TimedOut, message)
}

/// Maximum number of relays whose descriptor and TLS configuration are cached.
pub(super) const MAX_CACHED_RELAYS: usize = 4096;
/// The id of the requests that a stream without pings sends instead. Their responses count as pongs.
pub(super) const PING_REQUEST_ID: u64 = u64::MAX;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
