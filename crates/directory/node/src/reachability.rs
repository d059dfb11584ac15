//! Connects to a relay's published addresses, to test them from outside.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;
use vireo_protocol::directory::ProbeResult;
use vireo_protocol::{PEER_PROTOCOL, RelayDescriptor, RelayId};
use vireo_transport::{DialError, DialPolicy, Dialer, Identity, is_private_address};

use crate::DirectoryConfig;

/// Returns the policy for the addresses that relays choose.
pub fn build_dial_policy(config: &DirectoryConfig) -> DialPolicy {
    let allow_private_addresses =
        config.allow_private_addresses.unwrap_or_else(|| is_private_literal(&config.address));
    DialPolicy { allow_private_addresses, ..DialPolicy::default() }
}

/// Resolves no name, because a public one may have a private address on its own machine.
fn is_private_literal(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse().is_ok_and(|socket: SocketAddr| is_private_address(socket.ip()))
}

/// Tries a TLS handshake with `relay`, which a port that another host answers for does not pass.
/// Returns the cause of a failure, or none for an address that `policy` does not allow it to try.
pub(crate) async fn probe_peer_port(
    policy: DialPolicy,
    identity: Identity,
    relay: RelayId,
    address: &str,
) -> Option<String> {
    match Dialer::new(identity, policy).dial(address, &relay.0, PEER_PROTOCOL).await {
        Ok(_) | Err(DialError::PrivateAddress { .. }) => None,
        Err(error) => Some(error.to_string()),
    }
}

/// Opens and closes a TCP connection to each address of `descriptor`, without sending any data.
pub(crate) async fn probe_descriptor(
    policy: DialPolicy,
    descriptor: &RelayDescriptor,
) -> Vec<ProbeResult> {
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

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_private_ip_address_or_localhost_is_private() {
        let addresses = ["10.0.0.1:1", "[::1]:1", "localhost:1", "8.8.8.8:1", "ip6-localhost:1"];
        assert_eq!(addresses.map(super::is_private_literal), [true, true, true, false, false]);
    }
}
