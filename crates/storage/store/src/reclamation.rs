//! Keeps the destruction of large shared values off the threads that read them.

use std::sync::Arc;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Drops `value` once the reads in progress have released it. No new read may be able to reach it.
pub(crate) fn drop_after_readers<T>(value: Arc<T>) {
    while Arc::strong_count(&value) > 1 {
        std::thread::sleep(POLL_INTERVAL);
    }
}
