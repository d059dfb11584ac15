//! Tokio. Its functions are wrapped, so that `clippy.toml` can forbid them elsewhere.

#![allow(clippy::disallowed_methods)]

/// Clocks and timers.
pub mod time {
    use std::time::Duration;
    pub use std::time::Instant as StdInstant;

    pub use boot_time::Instant as BootInstant;
    pub use tokio::time::Instant;
    use tokio::time::{Interval, Sleep, Timeout};

    /// Returns the time that has certainly passed from `earlier` to `later`.
    pub fn get_min_elapsed(earlier: BootInstant, later: BootInstant) -> Duration {
        later - earlier
    }

    /// See [`tokio::time::sleep`].
    pub fn sleep(duration: Duration) -> Sleep {
        tokio::time::sleep(duration)
    }

    /// See [`tokio::time::sleep_until`].
    pub fn sleep_until(deadline: Instant) -> Sleep {
        tokio::time::sleep_until(deadline)
    }

    /// See [`tokio::time::timeout`].
    pub fn timeout<F: IntoFuture>(duration: Duration, future: F) -> Timeout<F::IntoFuture> {
        tokio::time::timeout(duration, future)
    }

    /// See [`tokio::time::timeout_at`].
    pub fn timeout_at<F: IntoFuture>(deadline: Instant, future: F) -> Timeout<F::IntoFuture> {
        tokio::time::timeout_at(deadline, future)
    }

    /// See [`tokio::time::interval`].
    pub fn interval(period: Duration) -> Interval {
        tokio::time::interval(period)
    }
}

/// Tasks.
pub mod task {
    use tokio::task::JoinHandle;
    pub use tokio::task::JoinSet;
    pub use tokio_util::task::AbortOnDropHandle;

    /// See [`tokio::spawn`].
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(future: F) -> JoinHandle<F::Output> {
        tokio::spawn(future)
    }

    /// See [`tokio::task::spawn_blocking`].
    pub fn spawn_blocking<T: Send + 'static>(
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        tokio::task::spawn_blocking(operation)
    }

    /// Runs `future`, which may block, on a thread of the blocking pool.
    pub fn spawn_blocking_future<F: Future<Output: Send> + Send + 'static>(
        future: F,
    ) -> JoinHandle<F::Output> {
        spawn_blocking(|| tokio::runtime::Handle::current().block_on(future))
    }
}
