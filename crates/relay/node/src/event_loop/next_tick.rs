//! When a thread's next tick starts. See `journal/quiet-relays.md`.

use std::time::Instant;

use vireo_storage::{GroupHold, Writer};

/// What the partitions that have run in the current tick have asked for.
///
/// A thread that runs all partitions sleeps until their store's next group is due, and starts that
/// group at the end of the tick. Inputs then wait in their sockets instead of in the commit queue,
/// which takes no longer, and wakes no thread.
#[derive(Default)]
pub(crate) struct NextTick {
    has_all_partitions: bool,
    earliest_time: Option<Instant>,
    holds: Vec<GroupHold>,
    /// Whether a partition has so many inputs that waiting for a group would gain nothing.
    is_busy: bool,
}

impl NextTick {
    pub(super) fn start_tick(&mut self, has_all_partitions: bool) {
        (self.has_all_partitions, self.is_busy) = (has_all_partitions, false);
    }

    /// Makes the commits of this tick share a group. Call it before `writer` commits.
    pub fn join_group(&mut self, writer: &Writer) {
        if self.has_all_partitions {
            self.holds.push(writer.hold_groups());
        }
    }

    /// Lets inputs accumulate until `time`, unless another task of this tick asks for an earlier one.
    /// Unless `is_busy`, they may also wait for the next group.
    pub fn delay_until(&mut self, time: Instant, is_busy: bool) {
        self.earliest_time = Some(self.earliest_time.map_or(time, |other| other.min(time)));
        self.is_busy |= is_busy;
    }

    /// Ends the tick that began at `started_at`, and returns the start of the next.
    pub(super) fn finish_tick(&mut self, started_at: Instant) -> Option<Instant> {
        let group_times = self.holds.iter().map(|hold| hold.predict_next_group(started_at));
        let group_time = group_times.min().flatten().filter(|_| !self.is_busy);
        let time = self.earliest_time.take().max(group_time);
        self.holds.drain(..).for_each(|hold| hold.release(time.unwrap_or(started_at)));
        time
    }
}
