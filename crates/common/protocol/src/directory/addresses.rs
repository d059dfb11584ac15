//! The requests about addresses and domains.

use serde::{Deserialize, Serialize};

use super::Consistency;
use crate::{AccountId, Address, AddressBinding, AddressGrant, Domain, RelayId, Signable, Signed};

/// Maximum number of addresses in one request, which then has less than 64 KiB.
pub const MAX_ADDRESS_COUNT: usize = 128;
/// For each IP address, against the enumeration of addresses.
pub const ADDRESS_LOOKUPS_PER_SECOND: std::num::NonZeroU32 =
    std::num::NonZeroU32::new(100).unwrap();

/// From an administrator: replaces the domain under which an admitted relay grants addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetDomain(pub RelayId, pub Domain);

/// From any client: reads the domain of a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadDomain(pub RelayId);

/// From the relay that has signed the grant, and is the account's home: binds a free address of its
/// domain to an account that has none. A repetition returns the stored binding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindAddress(pub Box<Signed<AddressGrant>>);

/// From any client: reads the binding of each address, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAddresses {
    /// The addresses.
    pub addresses: Vec<Address>,
    /// How recent an absence is. A binding never changes.
    pub consistency: Consistency,
}

/// From any client: reads the binding of the account that has signed the query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadOwnAddress(pub Signed<OwnAddressQuery>);

/// See [`ReadOwnAddress`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnAddressQuery(pub AccountId);

impl Signable for OwnAddressQuery {
    const DOMAIN: &'static str = "vireo/own-address-query/1";

    fn get_signer(&self) -> [u8; 32] {
        self.0.0
    }
}

/// From any client: returns bindings that a restore of the directory may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreAddresses(pub Vec<AddressBinding>);
