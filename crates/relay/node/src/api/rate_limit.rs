//! Request rate limits per device, account and address.

use std::hash::Hash;
use std::net::IpAddr;
use std::num::NonZeroU32;

use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use vireo_protocol::{AccountId, ApiError, DeviceId, ErrorCode};
use vireo_transport::get_prefix;

use crate::api::config::RateLimitConfig;
use crate::api::login::Caller;

pub(crate) struct RateLimits {
    devices: Limit<DeviceId>,
    accounts: Limit<AccountId>,
    key_queries: Limit<AccountId>,
    /// Separate, because a message waits for its key query and never for a tag key.
    tag_key_queries: Limit<AccountId>,
    addresses: Limit<IpAddr>,
}

impl RateLimits {
    pub(crate) fn new(config: &RateLimitConfig) -> Self {
        let enabled = config.enabled;
        Self {
            devices: Limit::new(enabled, config.device_requests_per_second),
            accounts: Limit::new(enabled, config.account_requests_per_second),
            key_queries: Limit::new(enabled, config.account_key_queries_per_second),
            tag_key_queries: Limit::new(enabled, config.account_key_queries_per_second),
            addresses: Limit::new(enabled, config.address_requests_per_second),
        }
    }

    pub(crate) fn check_request(&self, caller: Caller) -> Result<(), ApiError> {
        self.devices.check_key(&caller.device, "requests of this device")?;
        self.accounts.check_key(&caller.account, "requests of this account")
    }

    pub(crate) fn check_key_query(&self, caller: Caller) -> Result<(), ApiError> {
        self.key_queries.check_key(&caller.account, "key queries of this account")
    }

    pub(crate) fn check_tag_key_query(&self, caller: Caller) -> Result<(), ApiError> {
        self.tag_key_queries.check_key(&caller.account, "tag key queries of this account")
    }

    pub(crate) fn check_address(&self, address: IpAddr) -> Result<(), ApiError> {
        self.addresses
            .check_key(&get_prefix(address), "logins and anonymous requests from this address")
    }

    /// Drops the state of keys whose burst is replenished, so that memory is bounded by the keys
    /// that were active since the last call.
    pub(crate) fn remove_idle_keys(&self) {
        self.devices.remove_idle_keys();
        self.accounts.remove_idle_keys();
        self.key_queries.remove_idle_keys();
        self.tag_key_queries.remove_idle_keys();
        self.addresses.remove_idle_keys();
    }
}

struct Limit<K: Clone + Eq + Hash> {
    rate: NonZeroU32,
    limiter: Option<DefaultKeyedRateLimiter<K>>,
}

impl<K: Clone + Eq + Hash> Limit<K> {
    fn new(enabled: bool, rate: NonZeroU32) -> Self {
        let quota = Quota::per_second(rate).allow_burst(rate.saturating_mul(BURST_SECONDS));
        Self { rate, limiter: enabled.then(|| DefaultKeyedRateLimiter::keyed(quota)) }
    }

    fn check_key(&self, key: &K, description: &str) -> Result<(), ApiError> {
        let Some(limiter) = &self.limiter else { return Ok(()) };
        limiter.check_key(key).map_err(|refusal| {
            let delay = refusal.wait_time_from(limiter.clock().now());
            let detail = format!("the {description} exceed {} per second", self.rate);
            ApiError::new(ErrorCode::RateLimited, detail)
                .with_retry_after_ms(delay.as_millis() as u32 + RETRY_MARGIN_MS)
        })
    }

    fn remove_idle_keys(&self) {
        if let Some(limiter) = &self.limiter {
            limiter.retain_recent();
            limiter.shrink_to_fit();
        }
    }
}

const BURST_SECONDS: NonZeroU32 = NonZeroU32::new(10).unwrap();
/// Lets more than one request pass when a client retries a pipeline.
const RETRY_MARGIN_MS: u32 = 100;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_of_one_ipv6_prefix_share_a_limit() {
        let config =
            RateLimitConfig { address_requests_per_second: NonZeroU32::MIN, ..Default::default() };
        let limits = RateLimits::new(&config);
        let check =
            |subnet, host| limits.check_address([0x2001, 0xdb8, 0, subnet, 0, 0, 0, host].into());
        let error = (0..1000).find_map(|host| check(1, host).err()).unwrap();
        assert_eq!(error.code, ErrorCode::RateLimited);
        assert!(error.retry_after_ms.is_some());
        assert_eq!(check(2, 0), Ok(()));
    }
}
