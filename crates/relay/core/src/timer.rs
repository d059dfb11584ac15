//! Durable timers. An account has at most one of each kind but `FlowExpiry`, so a message rarely
//! writes one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::VariantArray;
use vireo_protocol::Timestamp;
use vireo_state::ReadError;

use crate::account::AccountTransaction;
use crate::partition::get_slot;
use crate::store::{Timer, build_timer_prefix, decode_row};
use crate::transaction::Transaction;
use crate::{Result, RuntimeStatus};

/// What a timer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, VariantArray)]
pub(crate) enum TimerKind {
    /// Gives each flow that still has unresolved messages a `FlowExpiry` timer.
    Expiry = 0,
    /// Deletes key records and last keys, and retires flow records.
    Collect = 1,
    /// Deletes acknowledged timeline entries.
    Trim = 2,
    /// Queues the unresolved flows of an account that has become active.
    Resume = 3,
    /// Repeats the next step of a registration, move or recovery.
    RetryPlacement = 4,
    /// Deletes an obsolete copy of an account.
    Delete = 5,
    /// Expires or cancels the overdue messages of one flow.
    FlowExpiry = 6,
    /// Arms `RetryPlacement` again for a move whose source is silent.
    ResumePlacement = 7,
    /// Withdraws an account's untransmitted messages, and deletes its content if it is erased.
    Purge = 8,
    /// Deletes expired attachments.
    Sweep = 9,
}

impl TimerKind {
    /// The kinds that belong to an active copy, in the order of `Header::timers`.
    pub const ACCOUNT_KINDS: [Self; 4] = [Self::Expiry, Self::Collect, Self::Trim, Self::Resume];

    /// Returns whether the timer needs a trusted clock and a lease. The others only continue work.
    fn is_deadline(self) -> bool {
        !matches!(self, Self::Resume | Self::RetryPlacement | Self::Delete)
    }
}

/// The position of a timer's work, which is done in bounded steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimerProgress {
    /// The last key that was processed; for `Trim`, the last position to delete; for `FlowExpiry`,
    /// the key of the last outbox row that the timer covers.
    pub cursor: Bytes,
    /// The earliest time at which a processed row needs the timer again.
    pub next_due_at: Timestamp,
}

impl Default for TimerProgress {
    fn default() -> Self {
        Self { cursor: Bytes::new(), next_due_at: Timestamp::MAX }
    }
}

impl Transaction<'_> {
    pub fn write_timer(&mut self, timer: Timer, progress: &TimerProgress) {
        self.write_row(&timer.to_key(), progress);
        self.deferred.timers.push(timer);
    }

    /// Runs `handler` if `timer` is the one that its account's header names.
    pub fn with_timer_account(
        &mut self,
        timer: Timer,
        handler: impl FnOnce(&mut AccountTransaction<'_>) -> Result,
    ) -> Result {
        // The timers of an inactive account lapse; activation arms them all again.
        let Some(hosting) = self.find_active_hosting(timer.account)? else { return Ok(()) };
        self.with_account(hosting, |account| {
            let due_at = &mut account.header.timers[timer.kind as usize];
            if account.storage != timer.storage || *due_at != Some(timer.due_at) {
                return Ok(());
            }
            *due_at = None;
            handler(account)
        })
    }
}

impl AccountTransaction<'_> {
    /// Rounds the time of a timer that is not urgent, so that one scan of its queue finds many. Each
    /// slot has its own phase, which spreads the work evenly.
    pub fn round_due_time_down(&self, due_at: Timestamp) -> Timestamp {
        let interval_ms = self.transaction.config.timer_resolution().as_millis() as u64;
        // With reversed bits, the adjacent slots of one partition are far apart.
        let phase_ms = interval_ms * u64::from(get_slot(self.id()).reverse_bits()) / 256;
        Timestamp(due_at.0 - due_at.0.saturating_sub(phase_ms) % interval_ms)
    }

    pub fn round_due_time_up(&self, due_at: Timestamp) -> Timestamp {
        let interval = self.transaction.config.timer_resolution();
        match due_at + (interval - Duration::from_millis(1)) {
            Timestamp::MAX => due_at,
            latest => self.round_due_time_down(latest),
        }
    }

    pub fn is_timer_due_by(&self, kind: TimerKind, due_at: Timestamp) -> bool {
        self.header.timers[kind as usize].unwrap_or(Timestamp::MAX) <= due_at
    }

    /// Makes the account's timer of `kind` fire by `due_at`.
    pub fn arm_timer(&mut self, kind: TimerKind, due_at: Timestamp) {
        self.arm_timer_with(kind, due_at, &TimerProgress::default());
    }

    pub fn arm_timer_with(&mut self, kind: TimerKind, due_at: Timestamp, progress: &TimerProgress) {
        if self.is_timer_due_by(kind, due_at) {
            return;
        }
        self.cancel_timer(kind);
        self.header.timers[kind as usize] = Some(due_at);
        self.transaction.write_timer(
            Timer { kind, due_at, account: self.id(), storage: self.storage },
            progress,
        );
    }

    /// Deletes the account's timer of `kind`, and returns when it was due.
    pub fn cancel_timer(&mut self, kind: TimerKind) -> Option<Timestamp> {
        let due_at = self.header.timers[kind as usize].take()?;
        self.transaction.delete_row(
            &Timer { kind, due_at, account: self.id(), storage: self.storage }.to_key(),
        );
        Some(due_at)
    }

    /// Schedules the next step of a scan that has reached `cursor`, after `delay`.
    pub fn continue_scan(
        &mut self,
        kind: TimerKind,
        cursor: Bytes,
        next_due_at: Timestamp,
        delay: Duration,
    ) {
        let now = self.transaction.runtime.now;
        // A row that is added behind the cursor between two steps does not lower `next_due_at`.
        let next_due_at = next_due_at.min(now + self.transaction.config.delivery_window / 2);
        self.arm_timer_with(kind, now + delay, &TimerProgress { cursor, next_due_at });
    }
}

/// The read positions in the stored timer queues, of which each slot has one for each kind.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct TimerQueues {
    queues: Vec<TimerQueue>,
    /// The queue at which the next poll starts, so that no queue starves another.
    next_index: usize,
    /// No timer is due before this time, so an earlier poll checks no queue.
    idle_until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct TimerQueue {
    slot: u8,
    kind: TimerKind,
    /// A lower bound of the due times, so that an idle queue is never read.
    bound: Timestamp,
    /// The key of the last timer whose read failed. Its row stays, and reads start above it.
    failed_key: Option<Box<[u8]>>,
    /// A lower bound of the due times of the timers that wait for their rows to be loaded.
    parked_bound: Timestamp,
}

impl TimerQueues {
    pub fn new(slots: Range<u8>) -> Self {
        let create_queues = |slot| {
            TimerKind::VARIANTS.iter().map(move |&kind| TimerQueue {
                slot,
                kind,
                bound: Timestamp(0),
                failed_key: None,
                parked_bound: Timestamp::MAX,
            })
        };
        Self {
            queues: slots.flat_map(create_queues).collect(),
            next_index: 0,
            idle_until: Timestamp(0),
        }
    }

    pub fn add_timer(&mut self, timer: Timer) {
        let slot_index = usize::from(get_slot(timer.account) - self.queues[0].slot);
        let queue = &mut self.queues[slot_index * TimerKind::VARIANTS.len() + timer.kind as usize];
        queue.bound = queue.bound.min(timer.due_at);
        // Until the load ends, reads start above the parked timer's key.
        if queue.parked_bound != Timestamp::MAX {
            queue.parked_bound = queue.parked_bound.min(timer.due_at);
        }
        self.idle_until = self.idle_until.min(queue.get_idle_until());
    }

    /// Calls `handler` for the due timers of each queue in turn, until they have done `MIN_WORK_PER_POLL`
    /// plus `input_work_count`. So they keep up with the inputs, and delay them by as long at most.
    pub fn fire_due_timers(
        &mut self,
        transaction: &mut Transaction<'_>,
        input_work_count: usize,
        mut handler: impl FnMut(&mut Transaction<'_>, Timer, TimerProgress) -> Result,
    ) {
        if transaction.runtime.now < self.idle_until {
            return;
        }
        let (first_index, queue_count) = (std::mem::take(&mut self.next_index), self.queues.len());
        let budget = (MIN_WORK_PER_POLL + input_work_count).min(MAX_WORK_PER_POLL);
        let max_work_count = *transaction.work_count + budget;
        for index in (first_index..queue_count).chain(0..first_index) {
            let queue = &mut self.queues[index];
            if !get_delay_until(transaction.runtime, queue.kind, queue.bound).is_zero() {
                continue;
            }
            if *transaction.work_count >= max_work_count {
                self.next_index = index;
                break;
            }
            queue.fire_timers(transaction, max_work_count, &mut handler);
        }
        self.idle_until =
            self.queues.iter().map(TimerQueue::get_idle_until).min().unwrap_or_default();
    }

    /// Returns the time until a timer may be due.
    pub fn get_delay(&self, runtime: &RuntimeStatus) -> Duration {
        if runtime.now < self.idle_until {
            return self.idle_until.duration_since(runtime.now);
        }
        let delays =
            self.queues.iter().map(|queue| get_delay_until(runtime, queue.kind, queue.bound));
        delays.min().unwrap_or(Duration::MAX)
    }

    pub fn resume_parked_timers(&mut self) {
        for queue in self.queues.iter_mut().filter(|queue| queue.parked_bound != Timestamp::MAX) {
            queue.bound = queue.bound.min(queue.parked_bound);
            (queue.parked_bound, queue.failed_key) = (Timestamp::MAX, None);
            self.idle_until = Timestamp(0);
        }
    }
}

impl TimerQueue {
    fn get_idle_until(&self) -> Timestamp {
        if self.kind.is_deadline() || self.bound == Timestamp::MAX {
            self.bound
        } else {
            Timestamp(0)
        }
    }

    fn fire_timers(
        &mut self,
        transaction: &mut Transaction<'_>,
        max_work_count: usize,
        handler: &mut impl FnMut(&mut Transaction<'_>, Timer, TimerProgress) -> Result,
    ) {
        let bound = std::mem::replace(&mut self.bound, Timestamp::MAX);
        let prefix = build_timer_prefix(self.slot, self.kind);
        let bound_key = prefix.join(&bound.0.to_be_bytes());
        let after = self.failed_key.as_deref().unwrap_or_default().max(&bound_key);
        let Ok(page) = transaction.scan_readable_rows(&prefix, after, MAX_TIMERS_PER_TURN + 1)
        else {
            self.parked_bound = self.parked_bound.min(bound);
            return;
        };
        for (index, (key, value)) in page.rows.into_iter().enumerate() {
            let timer = Timer::parse_key(self.kind, &key);
            if let Ok(Timer { due_at, .. }) = timer
                && (index == MAX_TIMERS_PER_TURN
                    || (index > 0 && *transaction.work_count >= max_work_count)
                    || !get_delay_until(transaction.runtime, self.kind, due_at).is_zero())
            {
                self.bound = due_at;
                return;
            }
            let result = transaction.run_atomically(|transaction| {
                transaction.delete_raw_row(prefix.keyspace(), &key);
                handler(transaction, timer?, decode_row(&value)?)
            });
            match result {
                Ok(()) => continue,
                Err(ReadError::NotCached) => self.parked_bound = self.parked_bound.min(bound),
                Err(ReadError::Damaged(_)) => transaction.deferred.needs_read_retry = true,
            }
            self.failed_key = Some(key[..].into());
        }
    }
}

fn get_delay_until(runtime: &RuntimeStatus, kind: TimerKind, due_at: Timestamp) -> Duration {
    let is_suspended = kind.is_deadline() && !(runtime.is_clock_trusted && runtime.has_lease);
    if due_at == Timestamp::MAX || is_suspended {
        return Duration::MAX;
    }
    let delay = due_at.duration_since(match kind {
        TimerKind::Expiry | TimerKind::FlowExpiry | TimerKind::Collect | TimerKind::Sweep => {
            runtime.get_expiry_time()
        }
        _ => runtime.now,
    });
    // Only deadlines are set far ahead, so another long delay means that the clock stepped back.
    if !kind.is_deadline() && delay > MAX_RETRY_DELAY { Duration::ZERO } else { delay }
}

/// About the work of one full batch of inputs. The last timer of a poll may exceed it.
const MAX_WORK_PER_POLL: usize = 4096;
/// About a millisecond.
const MIN_WORK_PER_POLL: usize = 512;
const MAX_TIMERS_PER_TURN: usize = 32;
/// The longest delay of a `Resume`, `RetryPlacement` or `Delete` timer.
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use vireo_protocol::AccountId;

    use super::*;
    use crate::store::StorageId;

    #[test]
    fn timer_that_is_added_below_a_parked_one_is_read_after_the_load() {
        let (mut timers, kind) = (TimerQueues::new(0..1), TimerKind::FlowExpiry);
        timers.queues[kind as usize].parked_bound = Timestamp(2000);
        let (account, storage) = (AccountId([1; 32]), StorageId::default());
        timers.add_timer(Timer { kind, due_at: Timestamp(1000), account, storage });
        // A poll before the load finds no row above the parked timer's key.
        timers.queues[kind as usize].bound = Timestamp::MAX;
        timers.resume_parked_timers();
        assert_eq!(timers.queues[kind as usize].bound, Timestamp(1000));
    }
}
