//! Messages that reach only connected devices, and that no relay stores.

use serde::{Deserialize, Serialize};

use crate::{ApiError, Blob, FlowId, Signable, Timestamp};

/// Signed by the sending device, in another domain than an envelope, so that it cannot enter a timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ephemeral {
    /// Sender and recipient.
    pub flow: FlowId,
    /// The time on the clock of the sender's home.
    pub sent_at: Timestamp,
    /// The payload, opaque to relays.
    pub ciphertext: Blob,
}

impl Ephemeral {
    /// Holds 4 KiB of content, a device list and the keys for 32 devices.
    pub const MAX_CIPHERTEXT_BYTES: usize = 12 * 1024;

    /// Checks the length of `ciphertext`.
    pub fn validate(&self) -> Result<(), ApiError> {
        ApiError::check_limit(
            "ciphertext length",
            self.ciphertext.len(),
            Self::MAX_CIPHERTEXT_BYTES,
        )
    }
}

impl Signable for Ephemeral {
    const DOMAIN: &'static str = "vireo/ephemeral/1";

    fn get_signer(&self) -> [u8; 32] {
        self.flow.device.0
    }
}
