//! Identifiers: Ed25519 public keys whose text form (Bech32m) has a type prefix and a checksum.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};

use crate::encoding::{ParseError, convert_to_array, define_byte_array};

macro_rules! define_id {
    ($(#[doc = $doc:literal])+ $name:ident, $prefix:literal, $description:literal) => {
        define_byte_array!($(#[doc = $doc])+ $name, 32, concat!("^", $prefix, "1[02-9ac-hj-np-z]{58}$"));

        impl From<[u8; 32]> for $name {
            fn from(public_key: [u8; 32]) -> Self {
                Self(public_key)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let text = bech32::encode::<Bech32m>(Hrp::parse_unchecked($prefix), &self.0);
                formatter.pad(&text.map_err(|_| fmt::Error)?)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                parse_id(text, $prefix, $description).map(Self)
            }
        }
    };
}

define_id!(
    /// The public key and permanent address of an account; Bech32m in JSON.
    AccountId, "vireo", "account id"
);
define_id!(
    /// The public signing key of a device; Bech32m in JSON.
    DeviceId, "device", "device id"
);
define_id!(
    /// The public key of a relay; Bech32m in JSON.
    RelayId, "relay", "relay id"
);
define_id!(
    /// The public key of a federation's directory; Bech32m in JSON.
    FederationId, "federation", "federation id"
);
define_id!(
    /// The public key of a fleet; Bech32m in JSON.
    FleetId, "fleet", "fleet id"
);
define_id!(
    /// The public key of the agent on one machine of a fleet; Bech32m in JSON.
    MachineId, "machine", "machine id"
);

fn parse_id(text: &str, prefix: &str, description: &'static str) -> Result<[u8; 32], ParseError> {
    let parsed = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| {
        let cause = format!(
            "expected `{prefix}1` and 58 characters with a valid checksum; check for a typo"
        );
        ParseError::new(description, cause)
    })?;
    let actual_prefix = parsed.hrp().to_lowercase();
    if actual_prefix != prefix {
        let cause = format!("expected the prefix `{prefix}1`, got `{actual_prefix}1`");
        return Err(ParseError::new(description, cause));
    }
    let key = convert_to_array(description, &parsed.byte_iter().collect::<Vec<u8>>())?;
    if has_small_order(&key) {
        return Err(ParseError::new(description, "it is a small-order point, not a public key"));
    }
    Ok(key)
}

/// Returns whether `key` is any encoding of one of the eight small-order points of Ed25519.
///
/// Anyone can sign for such a key, and no secret key yields one. It is therefore refused in text,
/// in signed records and in certificates, and may serve as a sentinel.
pub fn has_small_order(key: &[u8; 32]) -> bool {
    const SIGN_MASK: u128 = u128::MAX >> 1;
    /// The high and the low half of each y coordinate.
    const COORDINATES: [(u128, u128); 7] = [
        (0, 0),
        (0, 1),
        // p - 1, and the unreduced p and p + 1, where p = 2^255 - 19.
        (SIGN_MASK, u128::MAX - 19),
        (SIGN_MASK, u128::MAX - 18),
        (SIGN_MASK, u128::MAX - 17),
        (0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826),
        (0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7),
    ];
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(key.as_chunks().0[index]));
    COORDINATES.contains(&(high & SIGN_MASK, low))
}
