//! Federations, accounts and waiting functions for the tests.

mod account;
mod cli;
mod federation;
mod http;
mod peer;
mod socket;
mod tunnel_proxy;

use std::{panic::Location, time::Duration};

pub use account::TestAccount;
pub use cli::{BINARY, CliOutput, run_binary, run_cli};
pub use federation::TestFederation;
pub use http::HttpClient;
pub use peer::RawPeer;
pub use socket::RawSocket;
pub use tunnel_proxy::TunnelProxy;
use vireo_cluster::{Node, Signal};

/// Limit on any single wait. It only ends a failing test, so it allows for a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Awaits `future`, and panics with the caller's location after [`TIMEOUT`].
#[track_caller]
pub fn apply_timeout<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = Location::caller();
    let future = Box::pin(future);
    async move {
        tokio::time::timeout(TIMEOUT, future)
            .await
            .unwrap_or_else(|_| panic!("timeout after {TIMEOUT:?} at {caller}"))
    }
}

/// Runs `run_case` for all `inputs` at once, each on its own runtime. Dropping a federation blocks,
/// which would stall the proxies of any other federation on the same runtime.
pub fn run_cases<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    run_case: impl AsyncFn(I) -> O + Sync,
) -> Vec<O> {
    let run_thread = |input| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(Box::pin(run_case(input)))
    };
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(inputs.into_iter().map(|input| scope.spawn(|| run_thread(input))));
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// Polls `condition` until it holds, and panics with the caller's location after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(mut condition: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    apply_timeout(async move {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })
}

/// Returns the texts `"{prefix} 0"` to `"{prefix} {count - 1}"`.
pub fn generate_texts(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{prefix} {index}")).collect()
}

/// Stops `node` gracefully, which moves its data from the log to the tables.
pub async fn stop_node(node: &Node) {
    node.send_signal(Signal::TERM).unwrap();
    assert!(node.wait_for_exit(TIMEOUT).await.unwrap().success());
}
