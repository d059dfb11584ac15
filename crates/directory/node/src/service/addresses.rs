//! Assigns domains, and binds and looks up addresses.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering};

use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use vireo_directory_core::{
    Caller, is_binding_lost, read_account_binding, read_binding, read_domain,
};
use vireo_protocol::directory::*;
use vireo_protocol::{AddressBinding, ApiError, Domain, ErrorCode, Verify};
use vireo_storage::Urgency;
use vireo_transport::get_prefix;

use super::{Service, convert_request_error, run_work};

impl Service {
    pub(super) async fn set_domain(
        &self,
        caller: Caller,
        SetDomain(relay, domain): SetDomain,
    ) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        self.run_audited(caller, "set-domain", format!("{relay} {domain}"), move |transaction| {
            transaction.set_domain(relay, domain)
        })
        .await
    }

    pub(super) async fn read_domain(
        &self,
        _: Caller,
        ReadDomain(relay): ReadDomain,
    ) -> Result<Option<Domain>, ApiError> {
        self.confirm_leadership().await?;
        self.read_applied(|reader| read_domain(reader, relay))
    }

    pub(super) async fn bind_address(
        &self,
        caller: Caller,
        BindAddress(grant): BindAddress,
    ) -> Result<Box<AddressBinding>, ApiError> {
        let (grant, key) = (grant.authenticate(self.key.to_id())?, self.key.clone());
        let sign = move |sequence, grant| AddressBinding::sign(sequence, grant, &key);
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.bind_address(caller.relay, grant, sign).map(Box::new)
        })
        .await
    }

    pub(super) async fn read_addresses(
        &self,
        caller: Caller,
        ReadAddresses { addresses, consistency }: ReadAddresses,
    ) -> Result<Vec<Option<AddressBinding>>, ApiError> {
        let address_count = addresses.len();
        self.check_address_count(caller, address_count)?;
        let mut reader = self.open_reader(consistency).await?;
        let read = move || {
            let bindings = addresses.iter().map(|address| read_binding(&mut reader, address));
            bindings.collect::<Result<_, _>>().map_err(|error| convert_request_error(error.into()))
        };
        run_work(address_count, &self.query_permits, read).await?
    }

    pub(super) async fn read_own_address(
        &self,
        _: Caller,
        ReadOwnAddress(query): ReadOwnAddress,
    ) -> Result<Option<Box<AddressBinding>>, ApiError> {
        let OwnAddressQuery(account) = query.verify(self.key.to_id())?.into_inner().record;
        self.confirm_leadership().await?;
        Ok(self.read_applied(|reader| read_account_binding(reader, account))?.map(Box::new))
    }

    pub(super) async fn restore_addresses(
        &self,
        caller: Caller,
        RestoreAddresses(mut bindings): RestoreAddresses,
    ) -> Result<(), ApiError> {
        let (binding_count, federation) = (bindings.len(), self.key.to_id());
        self.check_address_count(caller, binding_count)?;
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        // Nearly all are stored, and need neither verification nor the writer.
        let select_lost_bindings = move || {
            bindings.retain(|binding| is_binding_lost(&mut reader, binding) != Ok(false));
            bindings.verify(federation)
        };
        let lost = run_work(binding_count, &self.compute_permits, select_lost_bindings).await??;
        if lost.is_empty() {
            return Ok(());
        }
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.restore_addresses(&lost)
        })
        .await
    }

    /// Applies the limits of size and, unless the caller is a relay, of rate.
    fn check_address_count(&self, caller: Caller, address_count: usize) -> Result<(), ApiError> {
        ApiError::check_limit("address count", address_count, MAX_ADDRESS_COUNT)?;
        match self.connections.get_address(caller.connection) {
            Some(origin) if !self.is_federation_member(caller.relay.0) => {
                self.address_lookups.check_origin(origin, address_count)
            }
            _ => Ok(()),
        }
    }
}

/// Slows the enumeration of addresses.
pub(crate) struct LookupRate {
    limiter: DefaultKeyedRateLimiter<IpAddr>,
    request_count: AtomicU32,
}

impl LookupRate {
    pub fn new() -> Self {
        let quota = Quota::per_second(ADDRESS_LOOKUPS_PER_SECOND).allow_burst(LOOKUP_BURST);
        Self { limiter: DefaultKeyedRateLimiter::keyed(quota), request_count: AtomicU32::new(0) }
    }

    fn check_origin(&self, origin: IpAddr, address_count: usize) -> Result<(), ApiError> {
        if self.request_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(CLEANUP_REQUEST_COUNT)
        {
            self.limiter.retain_recent();
        }
        let count = NonZeroU32::new(address_count as u32).unwrap_or(NonZeroU32::MIN);
        let result = self.limiter.check_key_n(&get_prefix(origin), count);
        result.expect("MAX_ADDRESS_COUNT is within the burst").map_err(|refusal| {
            let detail = format!(
                "the address lookups from {origin} exceed {ADDRESS_LOOKUPS_PER_SECOND} per second"
            );
            let delay = refusal.wait_time_from(self.limiter.clock().now());
            ApiError::new(ErrorCode::RateLimited, detail)
                .with_retry_after_ms(delay.as_millis() as u32)
        })
    }
}

/// The members of two groups of the maximum size.
const LOOKUP_BURST: NonZeroU32 = NonZeroU32::new(2048).unwrap();
/// Idle origins are removed after this many requests.
const CLEANUP_REQUEST_COUNT: u32 = 4096;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_counts_against_its_origin() {
        let rate = LookupRate::new();
        let check = |host| rate.check_origin([192, 0, 2, host].into(), MAX_ADDRESS_COUNT);
        let accepted_count = (0..100).filter(|_| check(1).is_ok()).count();
        assert!((16..50).contains(&accepted_count), "{accepted_count}");
        assert_eq!(check(2), Ok(()));
    }
}
