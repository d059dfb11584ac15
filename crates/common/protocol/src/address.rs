//! Addresses such as `alice@relay.example`, and the records that bind them to accounts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Digest, FederationId, InvalidSignature, RelayId, SecretKey, Signable, Signature,
    SignatureChecks, Signed, Verified, Verify,
};

/// `name@domain`, in lowercase ASCII.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

/// The DNS name under which a relay grants addresses, in lowercase ASCII.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Domain(String);

/// An address, or the link `vireo:ADDRESS?id=ACCOUNT`, which also names its account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressLink {
    /// The address.
    pub address: Address,
    /// The account that it must belong to.
    pub account: Option<AccountId>,
}

/// Text is not an address, or not one of its parts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {kind} {excerpt:?}: expected {expected}")]
pub struct InvalidAddress {
    kind: &'static str,
    excerpt: String,
    expected: &'static str,
}

impl InvalidAddress {
    fn new(kind: &'static str, text: &str, expected: &'static str) -> Self {
        Self { kind, excerpt: text.chars().take(MAX_EXCERPT_LENGTH).collect(), expected }
    }
}

impl Address {
    /// Joins `name`, in any case and with surrounding white space, to `domain`.
    pub fn new(name: &str, domain: &Domain) -> Result<Self, InvalidAddress> {
        Ok(Self(format!("{}@{domain}", Self::normalize_name(name)?)))
    }

    /// Returns the canonical form of the part before the `@`.
    pub fn normalize_name(name: &str) -> Result<String, InvalidAddress> {
        let name = name.trim();
        if !is_label(name, MAX_NAME_LENGTH, b"._-") {
            let expected = "1 to 32 ASCII letters, digits, `.`, `_` or `-`, with a letter or digit at each end";
            return Err(InvalidAddress::new("name", name, expected));
        }
        Ok(name.to_ascii_lowercase())
    }

    /// Returns the part before the `@`.
    pub fn name(&self) -> &str {
        self.0.split_once('@').unwrap_or_default().0
    }

    /// Returns the part after the `@`.
    pub fn to_domain(&self) -> Domain {
        Domain(self.0.split_once('@').unwrap_or_default().1.to_owned())
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns a storage key of fixed length.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(&[b"vireo/address/1", self.0.as_bytes()])
    }
}

/// Ignores ASCII case and surrounding white space.
impl FromStr for Address {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        let text = text.trim();
        let parts = text.split_once('@').filter(|_| !text.contains(char::is_whitespace));
        let (name, domain) =
            parts.ok_or_else(|| InvalidAddress::new("address", text, "NAME@DOMAIN"))?;
        Self::new(name, &domain.parse()?)
    }
}

/// Ignores ASCII case and surrounding white space.
impl FromStr for Domain {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        let text = text.trim();
        if text.len() > MAX_DOMAIN_LENGTH
            || !text.split('.').all(|label| is_label(label, MAX_DNS_LABEL_LENGTH, b"-"))
        {
            let expected = "a DNS name of at most 96 ASCII characters, such as relay.example";
            return Err(InvalidAddress::new("domain", text, expected));
        }
        Ok(Self(text.to_ascii_lowercase()))
    }
}

macro_rules! implement_text {
    ($($name:ident: $kind:literal),+) => {$(
        /// Accepts only the canonical form, so that a signature covers the decoded bytes.
        impl TryFrom<String> for $name {
            type Error = InvalidAddress;

            fn try_from(text: String) -> Result<Self, InvalidAddress> {
                Some(text.parse::<Self>()?).filter(|parsed| parsed.0 == text).ok_or_else(|| {
                    InvalidAddress::new($kind, &text, "lower case without white space")
                })
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }
    )+};
}

implement_text!(Address: "address", Domain: "domain");

impl FromStr for AddressLink {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        let lowercase = text.trim().to_ascii_lowercase();
        let Some(link) = lowercase.strip_prefix("vireo:") else {
            return Ok(Self { address: text.parse()?, account: None });
        };
        let create_error = || InvalidAddress::new("link", text, "vireo:ADDRESS?id=ACCOUNT");
        let (address, account) = link.split_once("?id=").ok_or_else(create_error)?;
        let account = account.parse().map_err(|_| create_error())?;
        Ok(Self { address: address.parse()?, account: Some(account) })
    }
}

impl fmt::Display for AddressLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.account {
            Some(account) => write!(formatter, "vireo:{}?id={account}", self.address),
            None => self.address.fmt(formatter),
        }
    }
}

fn is_label(text: &str, max_length: usize, inner_punctuation: &[u8]) -> bool {
    let bytes = text.as_bytes();
    bytes.len() <= max_length
        && [bytes.first(), bytes.last()]
            .iter()
            .all(|end| end.is_some_and(u8::is_ascii_alphanumeric))
        && bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || inner_punctuation.contains(byte))
}

/// An account's request for an address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddressClaim {
    /// The address.
    pub address: Address,
    /// The signer.
    pub account: AccountId,
}

impl Signable for AddressClaim {
    const DOMAIN: &'static str = "vireo/address-claim/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }
}

/// The consent of a relay that has the address's domain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddressGrant {
    /// The signer.
    pub relay: RelayId,
    /// The account's request.
    pub claim: Signed<AddressClaim>,
}

impl Signable for AddressGrant {
    const DOMAIN: &'static str = "vireo/address-grant/1";

    fn get_signer(&self) -> [u8; 32] {
        self.relay.0
    }
}

impl Signed<AddressGrant> {
    /// Verifies the signatures of the relay and the account.
    pub fn authenticate(
        self,
        federation: FederationId,
    ) -> Result<Verified<Self>, InvalidSignature> {
        (&self.claim).verify(federation)?;
        self.verify(federation)
    }
}

/// An address and its account, with the signatures of the account, the relay and the directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddressBinding {
    /// The number of the directory's decision.
    pub sequence: u64,
    /// The request of the account and its relay.
    pub grant: Signed<AddressGrant>,
    /// The directory's signature of the other fields.
    pub signature: Signature,
}

impl AddressBinding {
    /// Signs `grant` with the federation's `key`.
    pub fn sign(sequence: u64, grant: Signed<AddressGrant>, key: &SecretKey) -> Self {
        let signature = key.sign_detached(BINDING_DOMAIN, key.to_id(), &(sequence, &grant));
        Self { sequence, grant, signature }
    }

    /// Returns the address.
    pub fn address(&self) -> &Address {
        &self.grant.claim.address
    }

    /// Returns the account.
    pub fn account(&self) -> AccountId {
        self.grant.claim.account
    }
}

impl Verify for AddressBinding {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        let Self { sequence, grant, signature } = self;
        checks.add_signature(BINDING_DOMAIN, checks.federation().0, &(sequence, grant), *signature);
        grant.add_checks(checks);
        grant.claim.add_checks(checks);
    }
}

const BINDING_DOMAIN: &str = "vireo/address-binding/1";
const MAX_NAME_LENGTH: usize = 32;
const MAX_DOMAIN_LENGTH: usize = 96;
const MAX_DNS_LABEL_LENGTH: usize = 63;
const MAX_EXCERPT_LENGTH: usize = 200;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn case_and_surrounding_white_space_are_ignored_only_in_text() {
        let address: Address = " \tAlice.B_2@Relay-0.TEST\n".parse().unwrap();
        assert_eq!(address.as_str(), "alice.b_2@relay-0.test");
        assert_eq!(decode(&encode(&address)), Ok(address));
        for text in ["Alice@relay.test", " alice@relay.test", "alice"] {
            assert!(decode::<Address>(&encode(&text)).is_err(), "{text}");
        }
    }

    #[test]
    fn invalid_address_is_refused_with_the_invalid_part() {
        let (name, domain) = ("a".repeat(MAX_NAME_LENGTH), format!("{0}.{0}.ab", "b".repeat(46)));
        assert!(format!("{name}@{domain}").parse::<Address>().is_ok());
        let [long_name, long_domain] = [format!("a{name}@b"), format!("a@{domain}c")];
        for (kind, texts) in [
            ("address", &["", "alice", "alice @b", "a@ b"][..]),
            (
                "name",
                &["@b", ".a@b", "a-@b", "a/b@c", "\u{212a}im@b", "\u{430}@b", "a\0@b", &long_name],
            ),
            ("domain", &["a@", "a@b@c", "a@b.", "a@b..c", "a@-b", "a@b_c", "a@b:1", &long_domain]),
        ] {
            for text in texts {
                assert_eq!(text.parse::<Address>().unwrap_err().kind, kind, "{text:?}");
            }
        }
    }

    #[test]
    fn link_needs_its_account() {
        let link =
            AddressLink { address: "a@b".parse().unwrap(), account: Some(AccountId([7; 32])) };
        assert_eq!(link.to_string().to_uppercase().parse(), Ok(link));
        for text in ["vireo:a@b", "vireo:a@b?id=", "vireo:a@b?id=vireo1x"] {
            assert_eq!(text.parse::<AddressLink>().unwrap_err().kind, "link");
        }
    }

    #[test]
    fn binding_needs_all_three_signatures() {
        let keys = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let [account, relay, directory, forger] = &keys;
        let federation = directory.to_id();
        for (signers, expected) in [
            ([account, relay, directory], true),
            ([forger, relay, directory], false),
            ([account, forger, directory], false),
            ([account, relay, forger], false),
        ] {
            let claim = AddressClaim { address: "a@b".parse().unwrap(), account: account.to_id() };
            let claim = signers[0].sign(federation, claim);
            let grant = signers[1].sign(federation, AddressGrant { relay: relay.to_id(), claim });
            let binding = AddressBinding::sign(1, grant, signers[2]);
            assert_eq!(binding.verify(federation).is_ok(), expected);
        }
    }
}
