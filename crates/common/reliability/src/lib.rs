//! What every requester needs: retry delays, the matching of responses to requests, and timeouts
//! that follow progress. No I/O: time and randomness are arguments.
//!
//! A timeout must not cancel a transfer that is progressing, and only the receiver knows that it
//! is, because socket buffers and proxies accept megabytes that have not arrived. So the receiver
//! sends a small frame whenever its [`ProgressReporter`] asks for one, and the sender restarts its
//! [`StallTimer`] whenever it receives a byte.

mod backoff;
mod chunk_window;
mod pending_requests;
mod progress_reporter;
mod round_trip;
mod stall_timer;

use std::ops::{Add, Sub};
use std::time::Duration;

pub use backoff::{Backoff, Jitter};
pub use chunk_window::ChunkWindow;
pub use pending_requests::PendingRequests;
pub use progress_reporter::ProgressReporter;
pub use round_trip::RoundTripEstimator;
pub use stall_timer::StallTimer;

/// A reading of a monotonic clock: an `Instant`, or the `Duration` since a fixed instant.
pub trait MonotonicTime:
    Copy + Ord + Add<Duration, Output = Self> + Sub<Output = Duration>
{
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> MonotonicTime for T {}
