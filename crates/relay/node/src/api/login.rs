//! Proof that a request comes from the holder of a device key.

use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use quick_cache::sync::Cache;
use ring::hmac;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    AccountId, ApiError, DeviceId, Digest, ErrorCode, FederationId, Login, Nonce, RelayId,
    SecretKey, Signed, Timestamp, decode, encode,
};

use crate::api::login_checks::LoginChecks;

/// An authenticated device and the account that it claims. The account's partition checks that
/// claim on every request, so a revocation takes effect at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Caller {
    pub account: AccountId,
    pub device: DeviceId,
}

/// Verifies logins, and issues the challenges and bearer tokens of the HTTP API.
pub(crate) struct Authenticator {
    relay: RelayId,
    signature_checks: LoginChecks,
    /// Derived from the relay key, so that a token is valid on every node and after a restart.
    token_key: hmac::Key,
    /// The unused challenges and when they were issued.
    challenges: Cache<Nonce, Instant>,
}

impl Authenticator {
    pub(crate) fn new(relay_key: &SecretKey, federation: FederationId) -> Self {
        let secret = Digest::compute(&[b"vireo/bearer-token/1", &relay_key.to_seed()]);
        Self {
            relay: relay_key.to_id(),
            signature_checks: LoginChecks::new(federation),
            token_key: hmac::Key::new(hmac::HMAC_SHA256, &secret.0),
            challenges: Cache::new(MAX_CHALLENGE_COUNT),
        }
    }

    /// Checks that `login` answers `expected_nonce` at this relay.
    pub(crate) async fn verify_login(
        &self,
        login: &Signed<Login>,
        expected_nonce: Option<Nonce>,
    ) -> Result<Caller, ApiError> {
        if login.relay != self.relay {
            let detail = format!("the login names {}; this is {}", login.relay, self.relay);
            return Err(ApiError::new(ErrorCode::Unauthorized, detail));
        }
        if Some(login.nonce) != expected_nonce {
            let detail = "the login's nonce is not a current challenge; get a new challenge";
            return Err(ApiError::new(ErrorCode::Unauthorized, detail));
        }
        self.signature_checks.verify_signature(*login, Instant::now()).await?;
        Ok(Caller { account: login.account, device: login.device })
    }

    pub(crate) fn create_challenge(&self) -> Nonce {
        let nonce = Nonce(rand::random());
        self.challenges.insert(nonce, Instant::now());
        nonce
    }

    /// Returns `nonce` if it is an unused and unexpired challenge, and marks it as used.
    pub(crate) fn consume_challenge(&self, nonce: Nonce) -> Option<Nonce> {
        let (_, issued_at) = self.challenges.remove(&nonce)?;
        (issued_at.elapsed() < CHALLENGE_LIFETIME).then_some(nonce)
    }

    pub(crate) fn create_token(&self, caller: Caller, expires_at: Timestamp) -> String {
        let claims = encode(&(caller, expires_at));
        let tag = hmac::sign(&self.token_key, &claims);
        BASE64_URL_SAFE_NO_PAD.encode([tag.as_ref(), &claims].concat())
    }

    pub(crate) fn verify_token(&self, token: &str, now: Timestamp) -> Option<Caller> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
        let (tag, claims) = bytes.split_at_checked(ring::digest::SHA256_OUTPUT_LEN)?;
        hmac::verify(&self.token_key, claims, tag).ok()?;
        let (caller, expires_at): (Caller, Timestamp) = decode(claims).ok()?;
        // Two nodes' clocks can differ from the directory's in opposite directions.
        let is_from_future = expires_at > now + TOKEN_LIFETIME + 2 * MAX_CLOCK_SKEW;
        (now < expires_at && !is_from_future).then_some(caller)
    }
}

pub(crate) const TOKEN_LIFETIME: Duration = Duration::from_secs(3600);
/// Beyond this count a challenge is evicted, and its login fails.
const MAX_CHALLENGE_COUNT: usize = 100_000;
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(60);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_valid_only_unchanged_unexpired_and_at_its_relay() {
        let create = |seed| Authenticator::new(&SecretKey::from_seed([seed; 32]), [0; 32].into());
        let caller = Caller { account: [3; 32].into(), device: [4; 32].into() };
        let authenticator = create(1);
        let token = authenticator.create_token(caller, Timestamp(100));
        assert_eq!(create(1).verify_token(&token, Timestamp(99)), Some(caller));
        assert_eq!(create(2).verify_token(&token, Timestamp(99)), None);
        assert_eq!(authenticator.verify_token(&token, Timestamp(100)), None);
        let future_token = authenticator.create_token(caller, Timestamp(0) + 2 * TOKEN_LIFETIME);
        assert_eq!(authenticator.verify_token(&future_token, Timestamp(0)), None);
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(token).unwrap();
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            let changed = BASE64_URL_SAFE_NO_PAD.encode(changed);
            assert_eq!(authenticator.verify_token(&changed, Timestamp(0)), None);
        }
    }
}
