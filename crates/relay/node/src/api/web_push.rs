//! Sends content-free Web Push messages (RFC 8030), with encryption (RFC 8291) and VAPID
//! authorization (RFC 8292).

use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use quick_cache::sync::Cache;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use url::{Host, Url};
use vireo_protocol::{AccountId, PushSubscription, Timestamp};
use vireo_transport::{DialPolicy, Resolver, build_web_client_config, is_private_address};

pub(crate) struct PushClient {
    client: reqwest::Client,
    allow_private_addresses: bool,
    /// Tells a push service whom to contact.
    relay_url: String,
    /// The second pool is for `responsive_services`, so that silent ones do not delay them.
    request_permits: [Semaphore; 2],
    /// The services that have answered their last request.
    responsive_services: Cache<url::Origin, ()>,
    service_permits: KeyedSemaphore<url::Origin>,
    account_permits: KeyedSemaphore<AccountId>,
}

/// No message contains the endpoint's path, which is a secret.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PushError {
    #[error("{error:#}")]
    Transient { error: anyhow::Error, retry_after: Duration },
    #[error("{0:#}")]
    Permanent(anyhow::Error),
    #[error("the subscription has expired: the push service answered {0}")]
    Expired(StatusCode),
}

impl PushClient {
    pub(crate) fn new(policy: DialPolicy, relay_url: String) -> anyhow::Result<Self> {
        // A redirect or a proxy would evade the policy on private addresses.
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(build_web_client_config())
            .dns_resolver(PolicyResolver(policy, Arc::default()))
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .local_address(policy.source_address)
            .timeout(REQUEST_TIMEOUT)
            .pool_idle_timeout(REQUEST_TIMEOUT)
            .build()?;
        let allow_private_addresses = policy.allow_private_addresses;
        let request_permits = [(); 2].map(|()| Semaphore::new(MAX_CONCURRENT_REQUESTS));
        Ok(Self {
            client,
            allow_private_addresses,
            relay_url,
            request_permits,
            responsive_services: Cache::new(MAX_SEMAPHORE_COUNT),
            service_permits: KeyedSemaphore::new(MAX_REQUESTS_PER_SERVICE),
            account_permits: KeyedSemaphore::new(MAX_REQUESTS_PER_ACCOUNT),
        })
    }

    pub(crate) async fn send_wake_up(
        &self,
        account: AccountId,
        subscription: &PushSubscription,
    ) -> Result<(), PushError> {
        let origin = Url::parse(&subscription.endpoint)
            .map_err(|error| PushError::Permanent(error.into()))?
            .origin();
        // In this order, a request that waits for its account delays no other account.
        let _account_permit = self.account_permits.acquire_permit(account).await;
        let _service_permit = self.service_permits.acquire_permit(origin.clone()).await;
        let is_responsive = self.responsive_services.get(&origin).is_some();
        let _permit = self.request_permits[usize::from(is_responsive)].acquire().await;
        let request = self.build_request(subscription).map_err(PushError::Permanent)?;
        let result = request.send().await;
        match result {
            Ok(_) => self.responsive_services.insert(origin, ()),
            Err(_) => drop(self.responsive_services.remove(&origin)),
        }
        let response = result.map_err(|error| PushError::Transient {
            error: error.without_url().into(),
            retry_after: Duration::ZERO,
        })?;
        let status = response.status();
        let create_error = || anyhow!("the push service answered {status}");
        if status.is_success() {
            Ok(())
        } else if matches!(status, StatusCode::NOT_FOUND | StatusCode::GONE) {
            Err(PushError::Expired(status))
        } else if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            let retry_after = parse_retry_after(response.headers(), SystemTime::now());
            Err(PushError::Transient {
                error: create_error(),
                retry_after: retry_after.unwrap_or_default(),
            })
        } else {
            Err(PushError::Permanent(create_error()))
        }
    }

    /// Fails if this relay would never send a wake-up for `subscription`.
    pub(crate) fn build_request(
        &self,
        subscription: &PushSubscription,
    ) -> anyhow::Result<reqwest::RequestBuilder> {
        let url = Url::parse(&subscription.endpoint).context("the endpoint is not a URL")?;
        let is_private = match url.host() {
            Some(Host::Ipv4(address)) => is_private_address(address.into()),
            Some(Host::Ipv6(address)) => is_private_address(address.into()),
            _ => false,
        };
        let allow_private = self.allow_private_addresses;
        ensure!(allow_private || !is_private, "the endpoint has a private or loopback address");
        let scheme = url.scheme();
        ensure!(
            scheme == "https" || (allow_private && scheme == "http"),
            "the endpoint's scheme is {scheme:?}; expected \"https\""
        );
        // With a topic, the push service replaces a wake-up that it has not delivered yet.
        let request = self
            .client
            .post(url.clone())
            .header("ttl", TIME_TO_LIVE.as_secs())
            .header("topic", TOPIC)
            .header("urgency", "high");
        let request = match encrypt_body(&url)? {
            Some(body) => request.header(header::CONTENT_ENCODING, "aes128gcm").body(body),
            None => request.header(header::CONTENT_LENGTH, 0),
        };
        let Some(vapid_key) = &subscription.vapid_key else { return Ok(request) };
        Ok(request.header(header::AUTHORIZATION, self.build_authorization(&url, vapid_key)?))
    }

    fn build_authorization(&self, url: &Url, vapid_key: &[u8]) -> anyhow::Result<String> {
        let key = SigningKey::from_slice(vapid_key)
            .ok()
            .context("vapid_key is not a P-256 secret key")?;
        let claims = json!({
            "aud": url.origin().ascii_serialization(),
            "exp": compute_token_expiry_s(Timestamp::now()),
            "sub": self.relay_url,
        });
        let parts = [json!({ "typ": "JWT", "alg": "ES256" }), claims];
        let content = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature: Signature = key.sign(content.as_bytes());
        let signature = BASE64_URL_SAFE_NO_PAD.encode(signature.to_bytes());
        let public_key = BASE64_URL_SAFE_NO_PAD.encode(key.verifying_key().to_sec1_bytes());
        Ok(format!("vapid t={content}.{signature}, k={public_key}"))
    }
}

/// Apple's service accepts one new token an hour. Signatures are deterministic, so a token changes
/// only with this value.
fn compute_token_expiry_s(now: Timestamp) -> u64 {
    (now.0 / 1000).next_multiple_of(TOKEN_INTERVAL.as_secs()) + TOKEN_INTERVAL.as_secs()
}

/// Returns an encrypted body if the fragment of `url` has the subscription's `p256dh` and `auth`.
fn encrypt_body(url: &Url) -> anyhow::Result<Option<Vec<u8>>> {
    let decode_parameter = |name: &str| {
        url::form_urlencoded::parse(url.fragment().unwrap_or_default().as_bytes())
            .find(|(key, _)| key == name)
            .map(|(_, value)| BASE64_URL_SAFE_NO_PAD.decode(value.trim_end_matches('=')))
            .transpose()
            .with_context(|| format!("the endpoint's {name} is not base64url"))
    };
    let (public_key, secret) = match (decode_parameter("p256dh")?, decode_parameter("auth")?) {
        (None, None) => return Ok(None),
        (public_key, secret) => {
            public_key.zip(secret).context("the endpoint needs both p256dh and auth, or neither")?
        }
    };
    let public_key = p256::PublicKey::from_sec1_bytes(&public_key)
        .ok()
        .context("the endpoint's p256dh is not a P-256 public key")?;
    let secret = secret.try_into().ok().context("the endpoint's auth does not have 16 bytes")?;
    let body = web_push_native::encrypt(PLAINTEXT.into(), &public_key, &secret);
    body.map(Some).map_err(|error| anyhow!("cannot encrypt a wake-up: {error}"))
}

fn parse_retry_after(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    let delay = match text.parse() {
        Ok(seconds) => Duration::from_secs(seconds),
        Err(_) => httpdate::parse_http_date(text).ok()?.duration_since(now).ok()?,
    };
    Some(delay.min(MAX_RETRY_DELAY))
}

/// Bounds the concurrent requests for each key, so that no key takes all of them.
struct KeyedSemaphore<K> {
    semaphores: Cache<K, Arc<Semaphore>>,
    permit_count: usize,
}

impl<K: Clone + Eq + Hash> KeyedSemaphore<K> {
    fn new(permit_count: usize) -> Self {
        Self { semaphores: Cache::new(MAX_SEMAPHORE_COUNT), permit_count }
    }

    async fn acquire_permit(
        &self,
        key: K,
    ) -> Result<OwnedSemaphorePermit, tokio::sync::AcquireError> {
        let create_semaphore = || Ok(Arc::new(Semaphore::new(self.permit_count)));
        self.semaphores.get_or_insert_with(&key, create_semaphore)?.acquire_owned().await
    }
}

/// Has its own resolver, because users choose the names.
struct PolicyResolver(DialPolicy, Arc<Resolver>);

impl Resolve for PolicyResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (policy, resolver) = (self.0, self.1.clone());
        Box::pin(async move {
            let addresses =
                policy.resolve_address_with(&resolver, &format!("{}:0", name.as_str())).await?;
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// For each of the two pools.
const MAX_CONCURRENT_REQUESTS: usize = 256;
const MAX_REQUESTS_PER_SERVICE: usize = 64;
const MAX_REQUESTS_PER_ACCOUNT: usize = 8;
const MAX_SEMAPHORE_COUNT: usize = 10_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const TIME_TO_LIVE: Duration = Duration::from_secs(24 * 3600);
/// A token is valid for once to twice this long.
const TOKEN_INTERVAL: Duration = Duration::from_hours(6);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);
/// Apple's service decodes it as base64url, so its length must be a multiple of 4.
const TOPIC: &str = "wake";
const PLAINTEXT: &str = "wake-up";

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::post;
    use futures_util::future::select_all;
    use tokio::task::unconstrained;

    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date_and_is_bounded() {
        for (text, expected) in [
            ("120", Some(120)),
            ("Thu, 01 Jan 1970 00:01:00 GMT", Some(60)),
            ("999999999999", Some(3600)),
            ("-1", None),
        ] {
            let headers = HeaderMap::from_iter([(header::RETRY_AFTER, text.parse().unwrap())]);
            let delay = parse_retry_after(&headers, SystemTime::UNIX_EPOCH);
            assert_eq!(delay, expected.map(Duration::from_secs), "{text}");
        }
    }

    #[tokio::test]
    async fn token_changes_once_in_six_hours() {
        let expiry_times_s =
            [1, 21_600, 21_601].map(|time_s| compute_token_expiry_s(Timestamp(time_s * 1000)));
        assert_eq!(expiry_times_s, [43_200, 43_200, 64_800]);
        let client = PushClient::new(DialPolicy::default(), String::new()).unwrap();
        let url = Url::parse("https://push.example/device").unwrap();
        let tokens = [(); 3].map(|()| client.build_authorization(&url, &[7; 32]).unwrap());
        assert!(tokens[0] == tokens[1] || tokens[1] == tokens[2], "{tokens:?}");
    }

    #[test]
    fn invalid_encryption_key_is_named() {
        let key = SigningKey::from_slice(&[7; 32]).unwrap().verifying_key().to_sec1_bytes();
        let key = BASE64_URL_SAFE_NO_PAD.encode(key);
        for (fragment, expected) in [
            ("auth=AAAA".into(), "needs both"),
            ("p256dh=*&auth=AAAA".into(), "p256dh is not base64url"),
            ("p256dh=AAAA&auth=AAAA".into(), "p256dh is not a P-256"),
            (format!("p256dh={key}&auth=AAAA"), "16 bytes"),
        ] {
            let url = Url::parse(&format!("https://push.example/#{fragment}")).unwrap();
            let error = encrypt_body(&url).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[tokio::test]
    async fn silent_services_delay_no_wake_up_for_a_service_that_answers() {
        assert_silent_services_delay_no_other(false).await;
    }

    /// An expected failure: until a request times out, such a service looks like any other.
    #[tokio::test]
    #[should_panic(expected = "the wake-up has waited for a timeout")]
    async fn services_that_become_silent_delay_no_other_wake_up() {
        assert_silent_services_delay_no_other(true).await;
    }

    async fn assert_silent_services_delay_no_other(have_answered: bool) {
        let policy = DialPolicy { allow_private_addresses: true, ..DialPolicy::default() };
        let client = PushClient::new(policy, String::new()).unwrap();
        let send_wake_up = async |index: usize, address: SocketAddr, path: &str| {
            let endpoint = format!("http://{address}/{path}");
            let subscription = PushSubscription { endpoint, vapid_key: None };
            let mut account = AccountId([1; 32]);
            account.0[..8].copy_from_slice(&(index as u64).to_be_bytes());
            client.send_wake_up(account, &subscription).await
        };
        let mut addresses = Vec::new();
        for index in 0..=MAX_CONCURRENT_REQUESTS / MAX_REQUESTS_PER_SERVICE {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap());
            let router = axum::Router::new()
                .route("/answered", post(async || StatusCode::CREATED))
                .route("/silent", post(std::future::pending::<()>));
            tokio::spawn(axum::serve(listener, router).into_future());
            if index == 0 || have_answered {
                send_wake_up(0, addresses[index], "answered").await.unwrap();
            }
        }
        let silent_requests = (0..MAX_CONCURRENT_REQUESTS).map(|index| {
            let address = addresses[1 + index / MAX_REQUESTS_PER_SERVICE];
            Box::pin(send_wake_up(1 + index, address, "silent"))
        });
        // Without a budget, the first poll takes all permits.
        tokio::select! {
            biased;
            _ = unconstrained(select_all(silent_requests)) => {
                panic!("the wake-up has waited for a timeout")
            }
            result = send_wake_up(0, addresses[0], "answered") => result.unwrap(),
        }
    }

    #[tokio::test]
    async fn default_policy_does_not_connect_to_a_loopback_endpoint() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let port = listener.local_addr().unwrap().port();
        let client = PushClient::new(DialPolicy::default(), String::new()).unwrap();
        for host in ["127.0.0.1", "localhost"] {
            let endpoint = format!("https://{host}:{port}/secret-path");
            let subscription = PushSubscription { endpoint, vapid_key: None };
            let error = client
                .send_wake_up(AccountId([1; 32]), &subscription)
                .await
                .unwrap_err()
                .to_string();
            assert!(error.contains("private") && !error.contains("secret-path"), "{error}");
        }
        assert_eq!(listener.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
}
