//! The code that a new device shows.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Device, EncryptionKey, Timestamp, decode, encode};

use crate::crypto::prekeys::generate_one_time_keys;
use crate::profile::properties::Identity;
use crate::{Error, Result};

/// The public keys of a device that asks to join an account. It holds no secret, and is valid for
/// 10 minutes. Approve only a code that you read from your own device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCode {
    /// Detects a code that was made for another account.
    account_prefix: [u8; 4],
    pub(crate) device: Device,
    pub(super) prekey: EncryptionKey,
    pub(crate) expires_at: Timestamp,
}

impl LinkCode {
    /// `now` is a relay's time, as in [`Self::validate`].
    pub(crate) fn create(
        database: &Connection,
        identity: &Identity,
        now: Timestamp,
    ) -> Result<Self> {
        let device = identity.to_device();
        Ok(Self {
            account_prefix: std::array::from_fn(|index| identity.account.0[index]),
            device,
            prekey: generate_one_time_keys(database, device.id, 1)?[0],
            expires_at: now + CODE_LIFETIME,
        })
    }

    pub(crate) fn validate(&self, account: AccountId, now: Timestamp) -> Result<()> {
        let detail = if !account.0.starts_with(&self.account_prefix) {
            format!("the link code is for an account other than {account}")
        } else if now > self.expires_at {
            "the link code has expired; request a new one on the new device".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::InvalidArgument(detail))
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, CODE_PREFIX, &encode(self))
            .map_err(|_| fmt::Error)
    }
}

impl FromStr for LinkCode {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text: String = text.split_whitespace().collect();
        CheckedHrpstring::new::<Bech32m>(&text)
            .ok()
            .filter(|parsed| parsed.hrp() == CODE_PREFIX)
            .and_then(|parsed| decode(&parsed.byte_iter().collect::<Vec<u8>>()).ok())
            .ok_or_else(|| {
                let detail =
                    "invalid link code: expected `link1` and a valid checksum; check for a typo";
                Error::InvalidArgument(detail.to_owned())
            })
    }
}

const CODE_PREFIX: Hrp = Hrp::parse_unchecked("link");
pub(crate) const CODE_LIFETIME: Duration = Duration::from_secs(600);
