//! Durable timers. An account has at most one of each kind, so a message rarely writes one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::VariantArray;
use vireo_protocol::Timestamp;

use crate::Result;
use crate::account::Account;
use crate::partition::{Step, get_slot};
use crate::store::{Timer, build_timer_prefix, decode_value};

/// What a timer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, VariantArray)]
pub(crate) enum TimerKind {
    /// Expires or cancels overdue messages.
    Expiry = 0,
    /// Deletes key records and last keys, and retires flow records.
    Collect = 1,
    /// Deletes acknowledged timeline entries.
    Trim = 2,
    /// Queues the unresolved flows of an account that has become active.
    Resume = 3,
    /// Repeats the next step of a registration, move or recovery.
    Settle = 4,
    /// Deletes an obsolete copy of an account.
    Delete = 5,
}

impl TimerKind {
    /// The kinds that belong to an active copy, in the order of `Header::timers`.
    pub const ACCOUNT_KINDS: [Self; 4] = [Self::Expiry, Self::Collect, Self::Trim, Self::Resume];
}

/// The position of a timer's work, which is done in bounded steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimerProgress {
    /// The last key that was processed; for `Trim`, the last position to delete.
    pub cursor: Bytes,
    /// The earliest time at which a processed row needs the timer again.
    pub next_due_at: Timestamp,
}

impl Default for TimerProgress {
    fn default() -> Self {
        Self { cursor: Bytes::new(), next_due_at: Timestamp::MAX }
    }
}

/// A lower bound of the due times in each timer queue, so that an idle queue is never read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct TimerBounds {
    first_slot: u8,
    bounds: Vec<[Timestamp; TimerKind::VARIANTS.len()]>,
    /// By slot and kind, the key of the last timer that failed. Its row stays, and reads start above it.
    failed_keys: BTreeMap<(u8, TimerKind), Bytes>,
}

impl TimerBounds {
    pub fn new(slots: Range<u8>) -> Self {
        Self {
            first_slot: slots.start,
            bounds: vec![Default::default(); slots.len()],
            failed_keys: BTreeMap::new(),
        }
    }

    fn get_mut(&mut self, slot: u8, kind: TimerKind) -> &mut Timestamp {
        &mut self.bounds[usize::from(slot - self.first_slot)][kind as usize]
    }
}

impl Step<'_> {
    pub fn write_timer(&mut self, timer: Timer, progress: &TimerProgress) {
        self.write_row(&timer.to_key(), progress);
        let bound = self.memory.timer_bounds.get_mut(get_slot(timer.account), timer.kind);
        *bound = timer.due_at.min(*bound);
    }

    /// Makes the account's timer of `kind` fire by `due_at`. The caller saves the header.
    pub fn arm_timer(&mut self, account: &mut Account, kind: TimerKind, due_at: Timestamp) {
        self.arm_timer_with(account, kind, due_at, &TimerProgress::default());
    }

    pub fn arm_timer_with(
        &mut self,
        account: &mut Account,
        kind: TimerKind,
        due_at: Timestamp,
        progress: &TimerProgress,
    ) {
        if account.is_timer_due_by(kind, due_at) {
            return;
        }
        self.cancel_timer(account, kind);
        account.header.timers[kind as usize] = Some(due_at);
        self.write_timer(
            Timer { kind, due_at, account: account.id(), storage: account.storage },
            progress,
        );
    }

    /// Deletes the account's timer of `kind`, and returns when it was due.
    pub fn cancel_timer(&mut self, account: &mut Account, kind: TimerKind) -> Option<Timestamp> {
        let due_at = account.header.timers[kind as usize].take()?;
        self.delete_row(
            &Timer { kind, due_at, account: account.id(), storage: account.storage }.to_key(),
        );
        Some(due_at)
    }

    /// Schedules the next step of a scan that has reached `cursor`, or else the next scan, no
    /// sooner than `minimum_interval` from now.
    pub fn continue_scan(
        &mut self,
        account: &mut Account,
        kind: TimerKind,
        cursor: Option<Bytes>,
        next_due_at: Timestamp,
        minimum_interval: Duration,
    ) {
        let now = self.runtime.now;
        let Some(cursor) = cursor else {
            return self.arm_timer(account, kind, next_due_at.max(now + minimum_interval));
        };
        // A row that is added behind the cursor between two steps does not lower `next_due_at`.
        let next_due_at = next_due_at.min(now + self.config.delivery_window / 2);
        self.arm_timer_with(account, kind, now, &TimerProgress { cursor, next_due_at });
    }

    /// Fires a bounded number of due timers of each queue.
    pub fn fire_timers(&mut self) {
        for slot in self.memory.slots.clone() {
            for &kind in TimerKind::VARIANTS {
                let bound = *self.memory.timer_bounds.get_mut(slot, kind);
                if self.get_delay_until(kind, bound).is_zero() {
                    self.fire_queue(slot, kind, bound);
                }
            }
        }
    }

    /// Returns the time until a timer may be due.
    pub fn get_timer_delay(&self) -> Duration {
        let queues = self
            .memory
            .timer_bounds
            .bounds
            .iter()
            .flat_map(|bounds| TimerKind::VARIANTS.iter().zip(bounds));
        queues
            .map(|(kind, bound)| self.get_delay_until(*kind, *bound))
            .min()
            .unwrap_or(Duration::MAX)
    }

    fn get_delay_until(&self, kind: TimerKind, due_at: Timestamp) -> Duration {
        if due_at == Timestamp::MAX {
            return Duration::MAX;
        }
        let delay = due_at.duration_since(self.runtime.now);
        match kind {
            TimerKind::Expiry | TimerKind::Collect | TimerKind::Trim => {
                if self.runtime.is_clock_trusted && self.runtime.has_lease {
                    delay
                } else {
                    Duration::MAX
                }
            }
            // These are never set far ahead, so a long delay means that the clock stepped back.
            TimerKind::Resume | TimerKind::Settle | TimerKind::Delete => {
                if delay > MAX_RETRY_DELAY { Duration::ZERO } else { delay }
            }
        }
    }

    fn fire_queue(&mut self, slot: u8, kind: TimerKind, bound: Timestamp) {
        *self.memory.timer_bounds.get_mut(slot, kind) = Timestamp::MAX;
        let prefix = build_timer_prefix(slot, kind);
        let bound_key = build_timer_prefix(slot, kind).join(&bound.0.to_be_bytes());
        let failed_key = self.memory.timer_bounds.failed_keys.get(&(slot, kind)).cloned();
        let after = failed_key.as_deref().unwrap_or_default().max(&bound_key);
        let page = self.scan_readable_rows(&prefix, after, MAX_TIMERS_PER_POLL + 1);
        for (index, (key, value)) in page.rows.into_iter().enumerate() {
            let timer = Timer::parse_key(kind, &key);
            if let Ok(Timer { due_at, .. }) = timer
                && (index == MAX_TIMERS_PER_POLL || !self.get_delay_until(kind, due_at).is_zero())
            {
                let bound = self.memory.timer_bounds.get_mut(slot, kind);
                *bound = due_at.min(*bound);
                return;
            }
            let result = self.run_atomically(|step| {
                step.delete_raw_row(prefix.keyspace, &key);
                step.fire_timer(timer?, decode_value(&value)?)
            });
            if result.is_err() {
                self.memory.timer_bounds.failed_keys.insert((slot, kind), key);
                self.schedule_read_retry();
            }
        }
    }

    fn fire_timer(&mut self, timer: Timer, progress: TimerProgress) -> Result {
        let handler = match timer.kind {
            TimerKind::Settle => return self.retry_placement(timer.account),
            TimerKind::Delete => return self.delete_copy(timer, &progress),
            TimerKind::Expiry => Self::expire_messages,
            TimerKind::Collect => Self::collect_records,
            TimerKind::Trim => Self::trim_timeline,
            TimerKind::Resume => Self::resume_flows,
        };
        // The timers of an inactive account lapse; activation arms them all again.
        let Some(mut account) = self.find_active_account(timer.account)? else { return Ok(()) };
        let due_at = &mut account.header.timers[timer.kind as usize];
        if account.storage == timer.storage && *due_at == Some(timer.due_at) {
            *due_at = None;
            handler(self, &mut account, progress)?;
            self.save_header(&account);
        }
        Ok(())
    }
}

const MAX_TIMERS_PER_POLL: usize = 16;
/// The longest delay of a `Resume`, `Settle` or `Delete` timer.
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
