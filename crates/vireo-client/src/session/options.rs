//! Network settings, and the retries that they govern.

use std::net::IpAddr;
use std::time::Duration;

use vireo_reliability::{Backoff, Jitter};
use vireo_transport::ProxyRules;

use crate::{Error, Result};

/// Network settings shared by the sessions of a [`Federation`](super::Federation).
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// Time without progress after which a request or a connection attempt is retried. The measured
    /// round trip is added, and each consecutive timeout doubles the sum, up to 20 s.
    pub request_timeout: Duration,
    /// The first retry delay, which doubles with each failure.
    pub initial_backoff: Duration,
    /// The maximum retry delay.
    pub max_backoff: Duration,
    /// Multiplies each retry delay by a uniform value in [0, 1].
    #[cfg(feature = "load-driver")]
    pub retry_jitter: bool,
    /// Time without received data after which a single-node relay is pinged.
    pub ping_interval: Duration,
    /// The same for a replicated relay, where an unanswered ping starts a failover.
    pub failover_ping_interval: Duration,
    /// The local address of connections. By default the kernel selects it.
    pub source_address: Option<IpAddr>,
    /// The proxy for relays and the directory. By default, that of `HTTPS_PROXY` and `NO_PROXY`.
    pub proxy: ProxyRules,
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
            ping_interval: Duration::from_secs(30),
            failover_ping_interval: Duration::from_secs(1),
            source_address: None,
            proxy: ProxyRules::from_environment(),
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
            tokio::time::sleep(delay).await;
            failure_count = failure_count.saturating_add(1);
        }
    }

    /// Returns the delay after `error`, which `failure_count` consecutive failures preceded.
    pub(crate) fn compute_retry_delay(&self, failure_count: u32, error: &Error) -> Duration {
        let backoff = Backoff::new(self.initial_backoff, self.max_backoff);
        let delay = backoff.compute_jittered_delay(failure_count, Jitter::Full, rand::random());
        #[cfg(feature = "load-driver")]
        let delay = if self.retry_jitter { delay } else { backoff.compute_delay(failure_count) };
        let suggested_ms = match error {
            Error::Refused(error) => error.retry_after_ms.unwrap_or(0).min(MAX_RETRY_AFTER_MS),
            _ => 0,
        };
        delay.max(Duration::from_millis(suggested_ms.into()))
    }
}

const MAX_RETRY_AFTER_MS: u32 = 30_000;
