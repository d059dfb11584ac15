//! Request rate limits per device, account and address.

use std::hash::Hash;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use quick_cache::sync::Cache;
use vireo_protocol::directory::{ADDRESS_LOOKUPS_PER_SECOND, ForwardedRequest, Request};
use vireo_protocol::{AccountId, ApiError, DeviceId, ErrorCode, SubmitMany};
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
    registrations: Limit<IpAddr>,
    counted_registrations: Cache<(IpAddr, AccountId), ()>,
    reports: Limit<AccountId>,
    address_lookups: Limit<IpAddr>,
    /// Chunks, by the account that downloads them.
    downloads: Limit<AccountId>,
    /// Chunks, by their owner.
    chunk_reads: Limit<AccountId>,
}

impl RateLimits {
    pub(crate) fn new(config: &RateLimitConfig) -> Self {
        let limits = Self {
            devices: Limit::default(),
            accounts: Limit::default(),
            key_queries: Limit::default(),
            tag_key_queries: Limit::default(),
            addresses: Limit::default(),
            registrations: Limit::default(),
            counted_registrations: Cache::new(MAX_COUNTED_REGISTRATIONS),
            reports: Limit::default(),
            address_lookups: Limit::default(),
            downloads: Limit::default(),
            chunk_reads: Limit::default(),
        };
        limits.set_config(config);
        limits
    }

    /// A limit that does not change keeps its state.
    pub(crate) fn set_config(&self, config: &RateLimitConfig) {
        let per_second = |count| config.enabled.then_some(Rate::PerSecond(count));
        let per_hour = |count: Option<_>| count.filter(|_| config.enabled).map(Rate::PerHour);
        self.devices.set_rate(per_second(config.device_requests_per_second));
        self.accounts.set_rate(per_second(config.account_requests_per_second));
        self.key_queries.set_rate(per_second(config.account_key_queries_per_second));
        self.tag_key_queries.set_rate(per_second(config.account_key_queries_per_second));
        self.addresses.set_rate(per_second(config.address_requests_per_second));
        self.registrations.set_rate(per_hour(config.address_registrations_per_hour));
        self.address_lookups.set_rate(per_second(ADDRESS_LOOKUPS_PER_SECOND));
        self.reports.set_rate(per_hour(NonZeroU32::new(MAX_REPORTS_PER_HOUR)));
        self.downloads.set_rate(per_second(config.account_chunks_per_second));
        self.chunk_reads.set_rate(per_second(config.account_chunks_per_second));
    }

    /// Counts each account once, because its device repeats the request until that is complete.
    pub(crate) fn check_registration(
        &self,
        address: IpAddr,
        account: AccountId,
    ) -> Result<(), ApiError> {
        let key = (get_prefix(address), account);
        if self.counted_registrations.get(&key).is_none() {
            self.registrations.check_key(&key.0, "registrations from this address")?;
            self.counted_registrations.insert(key, ());
        }
        Ok(())
    }

    /// Applies the directory's limit on lookups of addresses, because it cannot tell this relay's clients apart.
    pub(crate) fn check_forwarded_request(
        &self,
        origin: IpAddr,
        request: &ForwardedRequest,
    ) -> Result<(), ApiError> {
        self.check_address(origin)?;
        let Request::ReadAddresses(lookup) = request.decode_request()? else { return Ok(()) };
        let count = lookup.addresses.len() as u32;
        self.address_lookups.check_count(
            &get_prefix(origin),
            count,
            "address lookups from this IP address",
        )
    }

    pub(crate) fn check_report(&self, caller: Caller) -> Result<(), ApiError> {
        self.reports.check_key(&caller.account, "reports of this account")
    }

    pub(crate) fn check_download(&self, caller: Caller) -> Result<(), ApiError> {
        self.downloads.check_key(&caller.account, "chunks that this account downloads")
    }

    pub(crate) fn check_chunk_read(&self, owner: AccountId) -> Result<(), ApiError> {
        self.chunk_reads.check_key(&owner, "downloads of the chunks of this attachment's owner")
    }

    pub(crate) fn check_request(&self, caller: Caller) -> Result<(), ApiError> {
        self.check_requests(caller, 1)
    }

    /// Counts each copy of `submit` after the first as a further request.
    pub(crate) fn check_copies(&self, caller: Caller, submit: &SubmitMany) -> Result<(), ApiError> {
        self.check_requests(caller, submit.copies.len().saturating_sub(1) as u32)
    }

    fn check_requests(&self, caller: Caller, count: u32) -> Result<(), ApiError> {
        self.devices.check_count(&caller.device, count, "requests of this device")?;
        self.accounts.check_count(&caller.account, count, "requests of this account")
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
        self.registrations.remove_idle_keys();
        self.address_lookups.remove_idle_keys();
        self.reports.remove_idle_keys();
        self.downloads.remove_idle_keys();
        self.chunk_reads.remove_idle_keys();
    }
}

/// Empty if the limit does not apply.
struct Limit<K: Clone + Eq + Hash>(ArcSwapOption<(Rate, DefaultKeyedRateLimiter<K>)>);

#[derive(Clone, Copy, PartialEq)]
enum Rate {
    PerSecond(NonZeroU32),
    PerHour(NonZeroU32),
}

impl Rate {
    fn to_quota(self) -> Quota {
        match self {
            Self::PerSecond(count) => {
                Quota::per_second(count).allow_burst(count.saturating_mul(BURST_SECONDS))
            }
            Self::PerHour(count) => Quota::per_hour(count),
        }
    }
}

impl<K: Clone + Eq + Hash> Default for Limit<K> {
    fn default() -> Self {
        Self(ArcSwapOption::empty())
    }
}

impl<K: Clone + Eq + Hash> Limit<K> {
    fn set_rate(&self, rate: Option<Rate>) {
        let create_limiter =
            |rate: Rate| Arc::new((rate, DefaultKeyedRateLimiter::keyed(rate.to_quota())));
        if self.0.load().as_ref().map(|limit| limit.0) != rate {
            self.0.store(rate.map(create_limiter));
        }
    }

    fn check_key(&self, key: &K, description: &str) -> Result<(), ApiError> {
        self.check_count(key, 1, description)
    }

    /// A `count` above half of the burst counts as that half, so that a retry can pass.
    fn check_count(&self, key: &K, count: u32, description: &str) -> Result<(), ApiError> {
        let limit = self.0.load();
        let Some((rate, limiter)) = limit.as_deref() else { return Ok(()) };
        let max_count = rate.to_quota().burst_size().get().div_ceil(2);
        let Some(count) = NonZeroU32::new(count.min(max_count)) else { return Ok(()) };
        let result = limiter.check_key_n(key, count).expect("the count is within the burst");
        result.map_err(|refusal| {
            let delay = refusal.wait_time_from(limiter.clock().now());
            let detail = match rate {
                Rate::PerSecond(count) => format!("the {description} exceed {count} per second"),
                Rate::PerHour(count) => format!("the {description} exceed {count} per hour"),
            };
            ApiError::new(ErrorCode::RateLimited, detail)
                .with_retry_after_ms(delay.as_millis() as u32 + RETRY_MARGIN_MS)
        })
    }

    fn remove_idle_keys(&self) {
        if let Some((_, limiter)) = self.0.load().as_deref() {
            limiter.retain_recent();
            limiter.shrink_to_fit();
        }
    }
}

/// Each report costs a commit, and a connection to the sender's home.
const MAX_REPORTS_PER_HOUR: u32 = 100;
const MAX_COUNTED_REGISTRATIONS: usize = 4096;
const BURST_SECONDS: NonZeroU32 = NonZeroU32::new(10).unwrap();
/// Lets more than one request pass when a client retries a pipeline.
const RETRY_MARGIN_MS: u32 = 100;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_relay_counts_each_registration_of_an_address_once() {
        use crate::api::{AdmissionConfig, AdmissionPolicy};
        for (registrations, expected) in
            [(AdmissionPolicy::Open, 100), (AdmissionPolicy::Invite, 200)]
        {
            let mut config = RateLimitConfig::default();
            config.apply_open_defaults(&AdmissionConfig { registrations, ..Default::default() });
            let limits = RateLimits::new(&config);
            let check = |host, index| {
                limits.check_registration([192, 0, 2, host].into(), AccountId([index; 32])).is_ok()
            };
            let admitted = (0..200).filter(|&index| check(1, index) && check(1, index));
            assert_eq!(admitted.count(), expected);
            assert!(check(2, 200));
            limits.set_config(&config);
            assert_eq!(check(1, 201), registrations == AdmissionPolicy::Invite);
        }
    }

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
