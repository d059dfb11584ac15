//! Scans that continue after unreadable rows, and the repetition of the work that they skipped.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::AccountId;
use vireo_state::{ReadError, ScanLimit};

use crate::Output;
use crate::partition::Step;
use crate::store::{Key, MAX_KEY_BYTES, Page};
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
    /// Like `scan_prefix`, but reports each unreadable key range and continues after it.
    pub fn scan_readable_rows<T>(
        &mut self,
        prefix: &Key<T>,
        after: &[u8],
        row_count: usize,
    ) -> Page {
        if let Ok(page) = self.scan_prefix(prefix, after, ScanLimit::from_row_count(row_count)) {
            return page;
        }
        let (mut rows, mut after, mut range_count) = (Vec::new(), after.max(prefix).to_vec(), 0);
        while rows.len() < row_count && range_count < MAX_UNREADABLE_RANGES_PER_SCAN {
            match self.scan_prefix(prefix, &after, ScanLimit::from_row_count(1)) {
                Ok(mut page) => {
                    let Some(row) = page.rows.pop() else { break };
                    after = row.0.to_vec();
                    rows.push(row);
                }
                Err(error) => {
                    self.report_damage(error);
                    range_count += 1;
                    after = self.find_last_unreadable_key(prefix, &after);
                }
            }
        }
        let cursor = rows.get(row_count - 1).map(|(key, _)| key.clone());
        Page { rows, cursor }
    }

    /// Reports a failed read that the caller continues after.
    pub fn report_damage(&mut self, error: ReadError) {
        self.outputs.push(Output::Damage(error));
        self.schedule_read_retry();
    }

    /// An I/O error looks like damage and may be transient, so skipped work is repeated.
    pub fn schedule_read_retry(&mut self) {
        self.memory.damage.retry_at.get_or_insert(self.conditions.uptime + RETRY_INTERVAL);
    }

    pub fn retry_failed_reads(&mut self) {
        let (memory, uptime) = (&mut *self.memory, self.conditions.uptime);
        memory.damage.failed_exports.retain(|_, (_, until)| uptime < *until);
        if memory.damage.retry_at.take_if(|retry_at| *retry_at <= uptime).is_some() {
            memory.timer_bounds = TimerBounds::new(memory.slots.clone());
            memory.scheduler.has_discovered_peers = false;
        }
    }

    /// Returns the last key of the unreadable range at which the scan from `after` fails.
    ///
    /// A damaged block does not reveal its keys, so each byte is found by bisection.
    fn find_last_unreadable_key<T>(&mut self, prefix: &Key<T>, after: &[u8]) -> Vec<u8> {
        let end = prefix.get_prefix_end();
        let mut is_unreadable = |start: &[u8]| {
            start <= after
                || self
                    .state
                    .scan(prefix.keyspace, start, &end, ScanLimit::from_row_count(1))
                    .is_err()
        };
        let mut key = prefix.to_vec();
        key.resize(MAX_KEY_BYTES, u8::MAX);
        if is_unreadable(&key) {
            return end.to_vec();
        }
        key.truncate(prefix.len());
        while key.len() < MAX_KEY_BYTES {
            let mut is_extension_unreadable = |byte| is_unreadable(&[&key[..], &[byte]].concat());
            let bytes: [u8; 256] = std::array::from_fn(|index| index as u8);
            let byte_count = bytes.partition_point(|&byte| is_extension_unreadable(byte));
            let Some(&byte) = bytes[..byte_count].last() else { break };
            key.push(byte);
        }
        key
    }
}

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Each range costs up to a thousand reads.
const MAX_UNREADABLE_RANGES_PER_SCAN: usize = 8;
const MAX_FAILED_EXPORTS: usize = 4096;
/// For this long, a drain does not offer the account again.
const FAILED_EXPORT_RETENTION: Duration = Duration::from_secs(300);
