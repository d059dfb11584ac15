//! Public descriptions of a federation and of its relays.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{FederationId, RelayId, Signable};

/// What relays and clients need to know about a federation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct FederationInfo {
    /// The directory's public key.
    pub id: FederationId,
    /// The time between a message key's timestamp and its deadline.
    pub delivery_window_ms: u64,
    /// The `host:port` addresses of directory nodes.
    pub directory_addresses: Vec<String>,
}

impl FederationInfo {
    /// Returns the delivery window.
    pub fn delivery_window(&self) -> Duration {
        Duration::from_millis(self.delivery_window_ms)
    }
}

/// How to reach a relay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct RelayDescriptor {
    /// The relay, which signs the descriptor.
    pub relay: RelayId,
    /// A descriptor replaces one of a lower version.
    pub version: u64,
    /// The `https://` base URL of each node's client API.
    pub client_urls: Vec<String>,
    /// The `host:port` address of each node's peer listener.
    pub peer_addresses: Vec<String>,
    /// The protocol versions that the relay supports.
    pub protocol_versions: Vec<u32>,
}

impl Signable for RelayDescriptor {
    const DOMAIN: &'static str = "vireo/relay-descriptor/1";

    fn get_signer(&self) -> [u8; 32] {
        self.relay.0
    }
}

/// A relay's statement of how much it has made durable, with which others expose a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The relay, which signs the receipt.
    pub relay: RelayId,
    /// The random identifier of one start of the relay.
    pub boot_id: u64,
    /// The index of a commit that was durable during that start.
    pub durable_index: u64,
}

impl Signable for Receipt {
    const DOMAIN: &'static str = "vireo/receipt/1";

    fn get_signer(&self) -> [u8; 32] {
        self.relay.0
    }
}
