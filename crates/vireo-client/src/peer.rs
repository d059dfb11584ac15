//! The two ends of a message.

use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, FederationId};

/// The other end of a session. It includes the account, because any account can list any device id.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub account: AccountId,
    pub device: DeviceId,
}

/// The receiving device.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub federation: FederationId,
    pub account: AccountId,
    pub device: DeviceId,
}
