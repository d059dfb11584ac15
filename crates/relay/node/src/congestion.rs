//! How the client API keeps devices from adding load to a congested link.

use std::ops::Range;

use vireo_protocol::ApiError;
use vireo_transport::LINK_MONITOR;

/// Gives `error`, a refusal for lack of capacity, a random retry delay while the link is congested.
/// Each retry uploads the request again, and devices that were refused together must not return together.
pub(crate) fn spread_retries(error: ApiError) -> ApiError {
    match LINK_MONITOR.is_congested() {
        true => error.with_retry_after_ms(rand::random_range(CONGESTED_RETRY_AFTER_MS)),
        false => error,
    }
}

/// Clients obey at most 30 s.
const CONGESTED_RETRY_AFTER_MS: Range<u32> = 1000..30_000;
