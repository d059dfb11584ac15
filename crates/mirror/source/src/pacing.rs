//! Keeps copies from competing with commits on a congested or full link.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use vireo_transport::LINK_MONITOR;

use crate::{MirrorSource, SourceState};

impl MirrorSource {
    /// Waits until a frame of `byte_count` bytes may cross the link. A transfer for which commits or
    /// new messages wait is not delayed. While a mirror needs room, only loss delays it: at the lowest
    /// rate, the log would fill the mirror before the checkpoint ends.
    pub(crate) async fn pace_bulk_transfer(&self, byte_count: usize) {
        let started_at = Instant::now();
        while let Some(time_since_loss) = LINK_MONITOR.get_time_since_loss()
            && !self.is_awaiting_copy()
            && let delay = compute_frame_delay(byte_count, time_since_loss)
            && let Some(remaining) = delay.checked_sub(started_at.elapsed())
        {
            sleep(remaining.min(POLL_INTERVAL)).await;
        }
        let needs_room = self.list_links().iter().any(|link| link.state.lock().needs_room);
        if !self.is_awaiting_copy() && !needs_room {
            let start_time = self.bulk_rate.lock().reserve_frame(Instant::now(), byte_count);
            if start_time > Instant::now() {
                sleep_until(start_time).await;
            }
        }
    }

    fn is_awaiting_copy(&self) -> bool {
        let is_awaited = {
            let status = &self.progress.lock().status;
            let is_starting =
                matches!(status.state, SourceState::Starting | SourceState::Restoring);
            is_starting || status.is_copy_missing || status.awaits_first_copy
        };
        is_awaited || !self.has_room()
    }
}

/// The rate starts low after each loss and doubles at fixed intervals, so a copy that causes the loss
/// itself still uses much of the link.
fn compute_frame_delay(byte_count: usize, time_since_loss: Duration) -> Duration {
    let rate = MIN_BYTES_PER_SECOND * time_since_loss.div_duration_f64(DOUBLING_INTERVAL).exp2();
    Duration::from_secs_f64(byte_count as f64 / rate).min(MAX_FRAME_DELAY)
}

const MIN_BYTES_PER_SECOND: f64 = 32e3;
/// The rate is 130 MB/s when the link ceases to count as congested.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(2500);
/// A copy still ends on a link that always loses packets.
const MAX_FRAME_DELAY: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
