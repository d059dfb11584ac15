//! Timeouts and retry delays.

use std::net::IpAddr;
use std::time::Duration;

use crate::Error;

/// Network settings shared by the sessions of a [`Federation`](super::Federation).
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// Time without a response after which a request or a connection attempt is retried.
    pub request_timeout: Duration,
    /// The first retry delay, which doubles with each failure.
    pub initial_backoff: Duration,
    /// The maximum retry delay.
    pub max_backoff: Duration,
    /// Multiplies each retry delay by a uniform value in [0, 1].
    pub retry_jitter: bool,
    /// Time without received data after which a single-node relay is pinged.
    pub ping_interval: Duration,
    /// The same for a replicated relay, where an unanswered ping starts a failover.
    pub failover_ping_interval: Duration,
    /// The local address of connections. By default the kernel selects it.
    pub source_address: Option<IpAddr>,
    /// Closes connections with a TCP reset, which leaves no `TIME_WAIT` socket. Off because it
    /// discards unsent data; turn it on in a load generator. See `journal/client.md`.
    pub reset_on_close: bool,
}

impl Default for SessionOptions {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(10),
            initial_backoff: Duration::from_millis(50),
            max_backoff: Duration::from_secs(3),
            retry_jitter: true,
            ping_interval: Duration::from_secs(30),
            failover_ping_interval: Duration::from_secs(1),
            source_address: None,
            reset_on_close: false,
        }
    }
}

impl SessionOptions {
    /// Returns the delay after `error`, which `failure_count` consecutive failures preceded.
    pub(crate) fn compute_retry_delay(&self, failure_count: u32, error: &Error) -> Duration {
        let backoff = self.initial_backoff.saturating_mul(2u32.saturating_pow(failure_count));
        let factor = if self.retry_jitter { rand::random() } else { 1.0 };
        let suggested_ms = match error {
            Error::Refused(error) => error.retry_after_ms.unwrap_or(0).min(MAX_RETRY_AFTER_MS),
            _ => 0,
        };
        backoff
            .min(self.max_backoff)
            .mul_f64(factor)
            .max(Duration::from_millis(suggested_ms.into()))
    }
}

const MAX_RETRY_AFTER_MS: u32 = 30_000;
