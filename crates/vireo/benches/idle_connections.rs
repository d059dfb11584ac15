//! Measures a relay's resident memory for each idle, logged-in and subscribed TLS connection.
//!
//! Each connection has its own new account, whose cached rows count too. Needs `ulimit -n 20000`.

#[path = "../tests/system/support/mod.rs"]
pub mod support;

use std::time::Duration;

use futures_util::{StreamExt, stream};
use support::{RawSocket, TestAccount, TestFederation};
use vireo_protocol::{Cursor, Request};

#[tokio::main]
async fn main() {
    let federation = TestFederation::start_with(1, |spec| {
        (spec.network, spec.preload) = (None, false);
    })
    .await;
    let mut sockets = Vec::new();
    // The first step also grows pools and caches, so it is not part of the result.
    sockets.extend(open_sockets(&federation, WARM_UP_COUNT).await);
    let initial = measure_relay(&federation).await;
    sockets.extend(open_sockets(&federation, MEASURED_COUNT).await);
    print_increase("idle", initial, measure_relay(&federation).await);

    for socket in &mut sockets[WARM_UP_COUNT..] {
        socket.write_bytes(vec![0; 64 * 1024]).await;
        socket.read_response().await.unwrap_err();
    }
    print_increase("idle after a frame of 64 KiB", initial, measure_relay(&federation).await);
}

async fn open_sockets(federation: &TestFederation, count: usize) -> Vec<RawSocket> {
    let open_socket = async |_| {
        // Dropping the account closes the connection of its own session.
        let account: TestAccount = federation.create_account(0).await;
        let mut socket = RawSocket::log_in(federation.get_relay(0), &account).await.unwrap();
        socket
            .send_request(Request::Subscribe(Cursor { incarnation: 1, position: 0 }))
            .await
            .unwrap();
        socket
    };
    stream::iter(0..count).map(open_socket).buffer_unordered(CONCURRENCY).collect().await
}

/// Returns the number of connections and the resident bytes.
async fn measure_relay(federation: &TestFederation) -> [f64; 2] {
    tokio::time::sleep(Duration::from_secs(3)).await;
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    ["vireo_api_connections", "vireo_process_resident_memory_bytes"].map(|name| metrics.sum(name))
}

fn print_increase(label: &str, before: [f64; 2], after: [f64; 2]) {
    let (count, bytes) = (after[0] - before[0], after[1] - before[1]);
    println!("{count} connections, {label}: {:.2} KiB each", bytes / count / 1024.0);
}

const WARM_UP_COUNT: usize = 3000;
const MEASURED_COUNT: usize = 12_000;
const CONCURRENCY: usize = 64;
