//! `GET /v1/leader`: a WebSocket on which a node names its group's leader.
//!
//! A device keeps one open at a follower, and so learns of a failover without pinging the leader.
//! See `journal/fleet-size.md`.

use std::io;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::Response;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tungstenite::handshake::server::create_response_with_body;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use vireo_protocol::{ApiError, ErrorCode, LEADER_REPORT_INTERVAL, compute_watch_closing_period};
use vireo_replication::Status;

use super::{Problem, ServiceState};
use crate::api::framing::append_message;
use crate::api::listener::{Client, HttpStream};

pub(super) async fn upgrade_to_leader_watch(
    State(service): ServiceState,
    Extension(client): Extension<Client>,
    request: Request,
) -> Result<Response, Problem> {
    let status = service.backend.subscribe_replication_status();
    if !is_member(&status.borrow()) {
        let detail = "this node is not a working member of a replication group";
        return Err(ApiError::new(ErrorCode::Unavailable, detail).into());
    }
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| Problem::new_malformed(error.to_string()))?;
    // The first report shares the packet of the response.
    client.write_hold.set_held(true);
    tokio::spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let parts =
            upgraded.downcast::<TokioIo<HttpStream>>().expect("the listener serves that type");
        drop(parts.read_buf);
        client.write_hold.set_held(false);
        let get_closing_delay = || {
            compute_watch_closing_period(client.count_node_connections()).mul_f64(rand::random())
        };
        if let Err(error) = serve_watch(parts.io.into_inner(), status, get_closing_delay).await {
            tracing::debug!(%error, %client.address, "a leader watch ended");
        }
        drop(client);
    });
    Ok(response)
}

/// Returns when the device sends anything, or `get_closing_delay` after this node has stopped being a
/// working follower. The delay spreads the devices' handshakes with another.
async fn serve_watch(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    status: watch::Receiver<Status>,
    get_closing_delay: impl Fn() -> Duration,
) -> io::Result<()> {
    let mut own_status = status.clone();
    let wait_while_leading = async {
        _ = own_status.wait_for(|status| status.is_leader).await;
        sleep(MIN_LEADER_CLOSING_DELAY + get_closing_delay()).await
    };
    let end = tokio::select! {
        end = report_leaders(&mut stream, status) => end?,
        () = wait_while_leading => return Ok(()),
    };
    if end == WatchEnd::NoLeader {
        _ = timeout(get_closing_delay(), stream.read_u8()).await;
    }
    Ok(())
}

#[derive(PartialEq)]
enum WatchEnd {
    DeviceClosed,
    /// The node has left its group, or has known no leader for [`MAX_ELECTION_TIME`].
    NoLeader,
}

async fn report_leaders(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    mut status: watch::Receiver<Status>,
) -> io::Result<WatchEnd> {
    loop {
        let wait_for_leader = async {
            let status = status.wait_for(|status| status.leader.is_some() || !is_member(status));
            get_leader_url(&*status.await.ok()?).map(str::to_owned)
        };
        let Ok(Some(url)) = timeout(MAX_ELECTION_TIME, wait_for_leader).await else {
            return Ok(WatchEnd::NoLeader);
        };
        let mut message = Vec::new();
        append_message(&mut message, OpCode::Data(Data::Binary), url.as_bytes());
        stream.write_all(&message).await?;
        stream.flush().await?;
        drop(message);
        let wait_for_change = async {
            _ = status.wait_for(|status| get_leader_url(status) != Some(&url)).await;
        };
        tokio::select! {
            _ = timeout(LEADER_REPORT_INTERVAL, wait_for_change) => {}
            _ = stream.read_u8() => return Ok(WatchEnd::DeviceClosed),
        }
    }
}

/// A node that has been removed from its group is not ready, and learns of no further leader.
fn is_member(status: &Status) -> bool {
    status.is_replicated && status.is_ready
}

fn get_leader_url(status: &Status) -> Option<&str> {
    let leader = status.leader.as_ref().filter(|_| is_member(status))?;
    leader.service_addresses.first().map(String::as_str)
}

/// After this long without a leader, the node may be the one that is cut off.
const MAX_ELECTION_TIME: Duration = Duration::from_secs(10);
/// A new leader first reports itself.
const MIN_LEADER_CLOSING_DELAY: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use tokio::time::Instant;
    use vireo_replication::{Member, Role};

    use super::*;

    const CLOSING_DELAY: Duration = Duration::from_secs(7);

    fn create_status(leader_url: Option<&str>) -> Status {
        let create_member = |url: &str| Member {
            node_id: 1,
            address: String::new(),
            role: Role::Voter,
            service_addresses: vec![url.into()],
        };
        Status {
            is_replicated: true,
            is_ready: true,
            leader: leader_url.map(create_member),
            ..Status::default()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn leader_is_reported_at_once_on_a_change_and_periodically_until_none_is_known() {
        let (sender, status) = watch::channel(create_status(Some("a")));
        let (stream, mut device) = tokio::io::duplex(64);
        tokio::spawn(serve_watch(stream, status, || CLOSING_DELAY));
        let start_time = Instant::now();
        let mut read_report = async || {
            let mut message = [0; 3];
            let result = device.read_exact(&mut message).await;
            (result.ok().map(|_| message[2]), start_time.elapsed())
        };
        assert_eq!(read_report().await, (Some(b'a'), Duration::ZERO));
        assert_eq!(read_report().await, (Some(b'a'), LEADER_REPORT_INTERVAL));

        sender.send_replace(create_status(None));
        sleep(MAX_ELECTION_TIME / 2).await;
        sender.send_replace(create_status(Some("b")));
        let election_time = start_time.elapsed();
        assert_eq!(read_report().await, (Some(b'b'), election_time));

        sender.send_replace(create_status(None));
        assert_eq!(read_report().await, (None, election_time + MAX_ELECTION_TIME + CLOSING_DELAY));
    }

    #[tokio::test(start_paused = true)]
    async fn watch_ends_after_the_closing_delay_at_a_new_leader_and_at_a_removed_node() {
        for (new_status, expected_reports, expected_delay) in [
            (
                Status { is_leader: true, ..create_status(Some("b")) },
                &b"\x82\x01a\x82\x01b"[..],
                MIN_LEADER_CLOSING_DELAY + CLOSING_DELAY,
            ),
            (Status { is_ready: false, ..create_status(None) }, b"\x82\x01a", CLOSING_DELAY),
        ] {
            let (sender, status) = watch::channel(create_status(Some("a")));
            let (stream, mut device) = tokio::io::duplex(64);
            tokio::spawn(serve_watch(stream, status, || CLOSING_DELAY));
            sleep(MAX_ELECTION_TIME).await;
            sender.send_replace(new_status);
            let (start_time, mut reports) = (Instant::now(), Vec::new());
            device.read_to_end(&mut reports).await.unwrap();
            assert_eq!((&reports[..], start_time.elapsed()), (expected_reports, expected_delay));
        }
    }
}
