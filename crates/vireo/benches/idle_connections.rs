//! Measures a relay's resident memory for each idle, logged-in and subscribed TLS connection.
//!
//! It needs `ulimit -n 20000`.

#[path = "../../../testing/system/support/mod.rs"]
pub mod support;

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use support::{RawSocket, TestAccount, TestFederation};
use vireo_protocol::{Cursor, Request};

#[tokio::main]
async fn main() {
    measure_connections("a new account each", 0).await;
    measure_connections("200 existing accounts", 200).await;
}

/// If `account_count` is 0, each connection registers an account, whose cached rows count too.
async fn measure_connections(label: &str, account_count: usize) {
    let federation = TestFederation::start_with(1, |spec| {
        (spec.network, spec.preload) = (None, false);
    })
    .await;
    let accounts = join_all((0..account_count).map(|_| federation.create_account(0))).await;
    let open_sockets = |count| {
        let open = async |index: usize| match index.checked_rem(account_count) {
            Some(index) => open_socket(&federation, &accounts[index]).await,
            None => open_socket(&federation, &federation.create_account(0).await).await,
        };
        stream::iter(0..count).map(open).buffer_unordered(CONCURRENCY).collect::<Vec<_>>()
    };
    // The first connections also grow the allocator's pools, so they are not part of the result.
    let _first_sockets = open_sockets(WARM_UP_COUNT).await;
    let initial = measure_relay(&federation).await;
    let mut sockets = open_sockets(MEASURED_COUNT).await;
    print_increase(label, initial, measure_relay(&federation).await);

    for socket in &mut sockets {
        socket.write_bytes(vec![0; 64 * 1024]).await;
        socket.read_response().await.unwrap_err();
    }
    print_increase("after a frame of 64 KiB", initial, measure_relay(&federation).await);
}

async fn open_socket(federation: &TestFederation, account: &TestAccount) -> RawSocket {
    let mut socket = RawSocket::log_in(federation.get_relay(0), account).await.unwrap();
    socket.send_request(Request::Subscribe(Cursor { incarnation: 1, position: 0 })).await.unwrap();
    socket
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
