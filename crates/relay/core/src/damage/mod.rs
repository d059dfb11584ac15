//! The reports of failed reads, and the repetition of the work that they prevented.

mod scan;
mod timeline;

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::AccountId;
use vireo_state::ReadError;

pub(crate) use self::timeline::UnreadableRow;
use crate::Output;
use crate::partition::Step;
use crate::timer::TimerBounds;

/// The volatile consequences of failed reads. Empty while all data is readable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Damage {
    /// When to repeat the timers and the queue scans that failed.
    retry_at: Option<Duration>,
    /// The claimed route version of each hosted account whose entry was unreadable when its claim
    /// arrived. Each lease renewal repeats the claim until it is stored.
    pub unrecorded_claims: BTreeMap<AccountId, u64>,
    /// The cause of each recently failed export, and the uptime until which it is reported.
    failed_exports: BTreeMap<AccountId, (String, Duration)>,
}

impl Damage {
    pub fn record_failed_export(&mut self, account: AccountId, cause: String, uptime: Duration) {
        if self.failed_exports.len() < MAX_FAILED_EXPORTS {
            self.failed_exports.insert(account, (cause, uptime + FAILED_EXPORT_RETENTION));
        }
    }

    pub fn remove_failed_export(&mut self, account: AccountId) {
        self.failed_exports.remove(&account);
    }

    pub fn get_export_failure(&self, account: AccountId) -> Option<String> {
        self.failed_exports.get(&account).map(|(cause, _)| cause.clone())
    }
}

impl Step<'_> {
    /// Reports a failed read that the caller continues after.
    pub fn report_damage(&mut self, error: ReadError) {
        self.outputs.push(Output::Damage(error));
        self.schedule_read_retry();
    }

    /// An I/O error looks like damage and may be transient, so skipped work is repeated.
    pub fn schedule_read_retry(&mut self) {
        self.memory.damage.retry_at.get_or_insert(self.runtime.uptime + RETRY_INTERVAL);
    }

    pub fn retry_failed_reads(&mut self) {
        let (memory, uptime) = (&mut *self.memory, self.runtime.uptime);
        memory.damage.failed_exports.retain(|_, (_, until)| uptime < *until);
        if memory.damage.retry_at.take_if(|retry_at| *retry_at <= uptime).is_some() {
            memory.timer_bounds = TimerBounds::new(memory.slots.clone());
            memory.scheduler.has_discovered_peers = false;
        }
    }
}

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_FAILED_EXPORTS: usize = 4096;
/// For this long, a drain does not offer the account again.
const FAILED_EXPORT_RETENTION: Duration = Duration::from_secs(300);
