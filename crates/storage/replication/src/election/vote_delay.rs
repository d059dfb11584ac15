//! Lets an election complete although saving a vote takes longer than the election timeout.
//!
//! An election saves four votes in turn: the candidate's and a voter's, before and after the
//! result. openraft's timers run meanwhile, so each node would interrupt the other's election for
//! ever. A node therefore refuses pre-votes until the others can have saved the same vote.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct VoteDelay {
    deadline: Mutex<Option<Instant>>,
}

impl VoteDelay {
    /// Runs `save`, and delays pre-votes meanwhile and for a multiple of its duration.
    pub async fn measure_save<T>(&self, save: impl Future<Output = T>) -> T {
        let started_at = Instant::now();
        *self.deadline.lock() = Some(started_at + MAX_DELAY);
        let result = save.await;
        let delay = (started_at.elapsed() * DELAY_FACTOR).min(MAX_DELAY);
        *self.deadline.lock() = Some(Instant::now() + delay);
        result
    }

    /// Ends the delay, because the election has produced a leader with a quorum.
    pub fn cancel(&self) {
        *self.deadline.lock() = None;
    }

    pub fn allows_pre_vote(&self) -> bool {
        self.deadline.lock().is_none_or(|deadline| Instant::now() >= deadline)
    }
}

/// Covers two saves of another node, and the `quorum_loss_probe_interval` during which a leader
/// sends nothing if its lease has ended during its own save.
const DELAY_FACTOR: u32 = 10;
/// Bounds the delay of the next election after a single long stall.
const MAX_DELAY: Duration = Duration::from_secs(10);

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_is_proportional_to_the_save_and_bounded() {
        let delay = VoteDelay::default();
        assert!(delay.allows_pre_vote());
        for (save_ms, expected_ms) in [(2, 20), (500, 5000), (60_000, 10_000)] {
            let save = async {
                assert!(!delay.allows_pre_vote());
                sleep(Duration::from_millis(save_ms)).await;
            };
            delay.measure_save(save).await;
            sleep(Duration::from_millis(expected_ms - 1)).await;
            assert!(!delay.allows_pre_vote());
            sleep(Duration::from_millis(1)).await;
            assert!(delay.allows_pre_vote());
        }
        delay.measure_save(sleep(MAX_DELAY)).await;
        delay.cancel();
        assert!(delay.allows_pre_vote());
    }
}
