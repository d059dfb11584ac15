//! Lets a thread that runs several writers work in step with the groups. See `journal/quiet-relays.md`.

use std::time::Instant;

use super::CommitQueue;

/// While it exists, no commit wakes the queue's consumer, so the commits that are made meanwhile
/// usually share a group. A group that was already scheduled still starts.
pub struct GroupHold(CommitQueue);

impl GroupHold {
    pub(crate) fn new(queue: CommitQueue) -> Self {
        queue.0.state.lock().hold_count += 1;
        Self(queue)
    }

    /// Returns the time before which more commits would only wait in the queue, if the current ones
    /// were begun at `started_at`. Returns none unless the load is concurrent.
    pub fn predict_next_group(&self, started_at: Instant) -> Option<Instant> {
        self.0.0.state.lock().schedule.predict_next_group(started_at)
    }

    /// Ends the hold. The caller commits nothing before `next_commit_at`, so a group that is due
    /// earlier starts at once.
    pub fn release(self, next_commit_at: Instant) {
        let mut state = self.0.0.state.lock();
        state.is_wake_up_held |= state.schedule.advance_deadline(Instant::now(), next_commit_at);
    }
}

impl Drop for GroupHold {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        state.hold_count -= 1;
        if state.hold_count == 0 && std::mem::take(&mut state.is_wake_up_held) {
            drop(state);
            self.0.0.state_changed.notify_one();
        }
    }
}
