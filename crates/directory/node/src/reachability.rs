//! Connects to a relay's published addresses, so that its operator can test them from outside.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;
use vireo_protocol::RelayDescriptor;
use vireo_protocol::directory::ProbeResult;
use vireo_transport::DialPolicy;

/// Opens and closes a TCP connection to each address of `descriptor`, without sending any data.
///
/// A relay chooses those addresses, so private ones are dialed only by a directory whose own
/// `directory_address` is private.
pub(crate) async fn probe_descriptor(
    directory_address: &str,
    descriptor: &RelayDescriptor,
) -> Vec<ProbeResult> {
    let own_addresses = DialPolicy::default().resolve_address(directory_address).await;
    let allow_private_addresses =
        matches!(own_addresses, Err(vireo_transport::DialError::PrivateAddress { .. }));
    let policy = DialPolicy { allow_private_addresses, ..DialPolicy::default() };
    let addresses = descriptor.peer_addresses.iter().chain(&descriptor.client_urls);
    let probes =
        addresses.take(MAX_ADDRESS_COUNT).map(|address| probe_address(policy, address.clone()));
    join_all(probes.collect::<Vec<_>>()).await
}

async fn probe_address(policy: DialPolicy, address: String) -> ProbeResult {
    let connect = async {
        let targets = policy
            .resolve_address(&get_host_and_port(&address))
            .await
            .map_err(|error| error.to_string())?;
        TcpStream::connect(&targets[..]).await.map_err(|error| error.to_string())
    };
    let error = match timeout(CONNECT_TIMEOUT, connect).await {
        Ok(result) => result.err(),
        Err(_) => Some(format!("no connection within {CONNECT_TIMEOUT:?}")),
    };
    ProbeResult { address, error }
}

/// `address` is a `host:port` or an `https` URL.
fn get_host_and_port(address: &str) -> String {
    match url::Url::parse(address) {
        Ok(url) if url.scheme() == "https" => {
            format!("{}:{}", url.host_str().unwrap_or_default(), url.port().unwrap_or(443))
        }
        _ => address.to_owned(),
    }
}

const MAX_ADDRESS_COUNT: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
