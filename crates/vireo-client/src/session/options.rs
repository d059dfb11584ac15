//! Network settings, and the retries that they govern.

use std::net::IpAddr;
use std::time::Duration;

use vireo_reliability::Backoff;
#[cfg(not(target_family = "wasm"))]
use vireo_transport::ProxyRules;

use crate::platform::time::sleep;
use crate::{Error, Result};

/// Network settings shared by the sessions of a [`Federation`](super::Federation).
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// Time without progress after which a request or a connection attempt is retried. The measured
    /// round trip is added, and each consecutive timeout doubles the sum, up to 20 s.
    pub request_timeout: Duration,
    /// The first retry delay, which doubles with each failure.
    pub initial_backoff: Duration,
    /// The maximum retry delay of the first 48 failures. Each further one adds an eighth to it, up to
    /// 40 minutes, so that a long outage costs a few attempts an hour.
    pub max_backoff: Duration,
    /// Multiplies each retry delay by a uniform value in [0, 1].
    #[cfg(feature = "load-driver")]
    pub retry_jitter: bool,
    /// The longest time without received data after which the relay is pinged. Each interval is up
    /// to a fifth shorter, at random.
    pub ping_interval: Duration,
    /// The shortest such time at a replicated relay, where an unanswered ping starts a failover. The
    /// interval there is a fifth of the time since the last message.
    pub failover_ping_interval: Duration,
    /// From half of this time to all of it after a login at a replicated relay, the device opens an idle
    /// connection to a follower. That one then reports a failover, which ends the frequent pings.
    pub leader_watch_delay: Duration,
    /// The local address of connections. By default the kernel selects it.
    pub source_address: Option<IpAddr>,
    /// The proxy for relays and the directory. By default, that of `HTTPS_PROXY` and `NO_PROXY`.
    #[cfg(not(target_family = "wasm"))]
    pub proxy: ProxyRules,
    /// Reaches the directory through relays, as a browser always does. Off elsewhere, because a device
    /// then needs a working relay that it knows; turn it on in a network that blocks the directory's
    /// port. See `journal/browser.md`.
    pub forward_directory_requests: bool,
    /// Closes connections with a TCP reset, which leaves no `TIME_WAIT` socket. Off because it
    /// discards unsent data; turn it on in a load generator. See `journal/client.md`.
    #[cfg(feature = "load-driver")]
    pub reset_on_close: bool,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(10),
            initial_backoff: Duration::from_millis(50),
            max_backoff: Duration::from_secs(3),
            #[cfg(feature = "load-driver")]
            retry_jitter: true,
            ping_interval: Duration::from_secs(48),
            failover_ping_interval: Duration::from_secs(1),
            leader_watch_delay: Duration::from_secs(2),
            source_address: None,
            #[cfg(not(target_family = "wasm"))]
            proxy: ProxyRules::from_environment(),
            forward_directory_requests: cfg!(target_family = "wasm"),
            #[cfg(feature = "load-driver")]
            reset_on_close: false,
        }
    }
}

impl SessionOptions {
    /// Repeats `attempt`, with backoff, until it succeeds or `should_retry` returns false.
    pub(crate) async fn retry_request<T, Attempt: Future<Output = Result<T>>>(
        &self,
        mut attempt: impl FnMut() -> Attempt,
        mut should_retry: impl FnMut(&Error) -> bool,
    ) -> Result<T> {
        let mut failure_count = 0;
        loop {
            let delay = match attempt().await {
                Err(error) if should_retry(&error) => {
                    self.compute_retry_delay(failure_count, &error)
                }
                result => return result,
            };
            sleep(delay).await;
            failure_count = failure_count.saturating_add(1);
        }
    }

    /// Returns the delay after `error`, which `failure_count` consecutive failures preceded.
    pub(crate) fn compute_retry_delay(&self, failure_count: u32, error: &Error) -> Duration {
        let delay =
            Backoff::new(self.initial_backoff, self.max_backoff).compute_delay(failure_count);
        let excess_count = failure_count.saturating_sub(SHORT_OUTAGE_FAILURE_COUNT);
        let factor: f64 = rand::random();
        #[cfg(feature = "load-driver")]
        let factor = if self.retry_jitter { factor } else { 1.0 };
        extend_for_long_outage(delay, excess_count).mul_f64(factor).max(get_retry_after(error))
    }
}

/// Returns the least delay that `error` asks for.
pub(super) fn get_retry_after(error: &Error) -> Duration {
    let Error::Refused(error) = error else { return Duration::ZERO };
    Duration::from_millis(error.retry_after_ms.unwrap_or(0).min(MAX_RETRY_AFTER_MS).into())
}

/// Adds an eighth to `delay` for each of `excess_count` failures. The delay thus stays a fraction of
/// the outage's length.
pub(super) fn extend_for_long_outage(delay: Duration, excess_count: u32) -> Duration {
    let factor = 1.125_f64.powf(excess_count.into()).min(f64::from(u32::MAX));
    Duration::from_secs_f64((delay.as_secs_f64() * factor).min(MAX_RETRY_DELAY.as_secs_f64()))
        .max(delay)
}

/// About a minute with the default delays.
pub(super) const SHORT_OUTAGE_FAILURE_COUNT: u32 = 48;
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_mins(40);
const MAX_RETRY_AFTER_MS: u32 = 30_000;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_delay_stays_a_fraction_of_the_outage_and_ends_at_a_few_attempts_an_hour() {
        let (options, error) = (SessionOptions::default(), Error::Unreachable(String::new()));
        let (mut elapsed, mut counts_by_hour) = (Duration::ZERO, [0; 1000]);
        for failure_count in 0.. {
            let Some(count) = counts_by_hour.get_mut(elapsed.as_secs() as usize / 3600) else {
                break;
            };
            *count += 1;
            let delay = options.compute_retry_delay(failure_count, &error);
            assert!(delay <= options.max_backoff.max(elapsed / 2), "{delay:?} after {elapsed:?}");
            elapsed += delay;
        }
        assert!(counts_by_hour[0] < 110 && counts_by_hour[1] < 15, "{:?}", &counts_by_hour[..2]);
        assert!(counts_by_hour[4..].iter().sum::<u32>() < 3500);
    }
}
