//! The bound on the directory calls that requests without a login can cause.

use std::time::Duration;

use tokio::sync::Semaphore;
use vireo_directory_client::DirectoryError;
use vireo_protocol::{ApiError, ErrorCode};

/// One class of lookups, which wait for their turn in the order of arrival.
pub(crate) struct LookupLimit(Semaphore);

impl LookupLimit {
    pub(crate) fn new() -> Self {
        Self(Semaphore::new(MAX_CALL_COUNT))
    }

    pub(crate) async fn run_lookup<T>(
        &self,
        lookup: impl Future<Output = Result<T, DirectoryError>>,
    ) -> Result<T, ApiError> {
        let Ok(_permit) = tokio::time::timeout(QUEUE_TIMEOUT, self.0.acquire()).await else {
            let detail = format!("the lookup has waited {QUEUE_TIMEOUT:?} behind other lookups");
            return Err(ApiError::new(ErrorCode::Unavailable, detail).with_retry_after_ms(1000));
        };
        Ok(lookup.await?)
    }
}

/// A directory connection carries 32 calls. The two classes leave half of them to lease renewals,
/// moves and the partitions' lookups.
const MAX_CALL_COUNT: usize = 8;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn excess_lookups_wait_and_time_out_without_calling_the_directory() {
        let (limit, call_count) = (LookupLimit::new(), Cell::new(0));
        let look_up = async || {
            call_count.set(call_count.get() + 1);
            tokio::time::sleep(QUEUE_TIMEOUT * 2 / 3).await;
            Ok(())
        };
        let results = join_all((0..100).map(|_| limit.run_lookup(look_up()))).await;
        let success_count = results.iter().filter(|result| result.is_ok()).count();
        assert_eq!([call_count.get(), success_count], [2 * MAX_CALL_COUNT; 2]);
        assert_eq!(limit.run_lookup(look_up()).await, Ok(()));
    }
}
