//! Each sender's messages in the last hour, for the operator's lists and for the hourly limits.
//!
//! Only memory holds them, so they start at zero in each term.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::fast::RandomState;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, ApiError, ErrorCode, RelayId};

/// The limits of one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SenderLimits {
    /// Its messages to other accounts.
    pub messages_per_hour: Option<u32>,
    /// Those of them that start a flow.
    pub new_recipients_per_hour: Option<u32>,
}

/// What this relay has seen of one sender.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderSummary {
    /// The sender.
    pub account: AccountId,
    /// The relay that has last submitted or delivered for it, unless it has only been reported.
    pub home: Option<RelayId>,
    /// The messages that it has submitted here in the last hour.
    pub sent_count: u64,
    /// Those of them that started a flow.
    pub new_recipient_count: u64,
    /// Its messages to this relay's accounts in the last hour, refused ones included.
    pub received_count: u64,
    /// The accounts that have reported it.
    pub report_count: u64,
}

impl SenderSummary {
    pub(super) fn new(account: AccountId) -> Self {
        let (home, sent_count, new_recipient_count, received_count, report_count) =
            Default::default();
        Self { account, home, sent_count, new_recipient_count, received_count, report_count }
    }
}

pub(super) struct Limits {
    pub new_recipients_per_hour: Option<u32>,
    pub by_account: HashMap<AccountId, SenderLimits, RandomState>,
}

/// Messages to other accounts.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub message_count: u32,
    pub new_recipient_count: u32,
}

/// The counts of one partition.
pub(crate) struct Activity {
    limits: Arc<Limits>,
    /// About when the partition's uptime was zero.
    started_at: Instant,
    hosted_senders: HashMap<AccountId, HostedSender, RandomState>,
    incoming_senders: HashMap<AccountId, (RelayId, HourlyCount), RandomState>,
    /// The directory's `MAX_RELAY_COUNT` bounds them.
    peers: HashMap<RelayId, HourlyCount, RandomState>,
}

#[derive(Default)]
struct HostedSender {
    messages: HourlyCount,
    new_recipients: HourlyCount,
    /// Whether a refusal has been logged.
    is_logged: bool,
}

impl Activity {
    pub(super) fn new(limits: &Arc<Limits>) -> Self {
        let (hosted_senders, incoming_senders, peers) = Default::default();
        let (limits, started_at) = (limits.clone(), Instant::now());
        Self { limits, started_at, hosted_senders, incoming_senders, peers }
    }

    pub(super) fn set_limits(&mut self, limits: &Arc<Limits>) {
        self.limits = limits.clone();
    }

    /// Counts `sent`, unless that exceeds a limit of `account`.
    pub fn admit_messages(
        &mut self,
        account: AccountId,
        sent: Sent,
        uptime: Duration,
    ) -> Result<(), ApiError> {
        let limits = &self.limits;
        evict_light_senders(&mut self.hosted_senders, |account, sender| {
            let is_limited = limits.by_account.contains_key(account);
            (!is_limited).then(|| sender.messages.estimate(uptime))
        });
        let own = limits.by_account.get(&account).copied().unwrap_or_default();
        let sender = self.hosted_senders.entry(account).or_default();
        let max_new_count = own.new_recipients_per_hour.or(limits.new_recipients_per_hour);
        for (name, limit, count, added_count) in [
            ("messages", own.messages_per_hour, sender.messages, sent.message_count),
            ("new recipients", max_new_count, sender.new_recipients, sent.new_recipient_count),
        ] {
            if let Some(limit) = limit
                && added_count > 0
                && count.estimate(uptime) + u64::from(added_count) > limit.into()
            {
                if !std::mem::replace(&mut sender.is_logged, true) {
                    tracing::warn!(%account, "the account has reached {limit} {name} per hour");
                }
                let detail = format!("the {name} of this account exceed {limit} per hour");
                return Err(ApiError::new(ErrorCode::RateLimited, detail)
                    .with_retry_after_ms(RETRY_DELAY_MS));
            }
        }
        sender.messages.add(sent.message_count, uptime);
        sender.new_recipients.add(sent.new_recipient_count, uptime);
        Ok(())
    }

    pub fn record_delivery(&mut self, sender: AccountId, home: RelayId, uptime: Duration) {
        evict_light_senders(&mut self.incoming_senders, |_, (_, count)| {
            Some(count.estimate(uptime))
        });
        let entry = self.incoming_senders.entry(sender).or_insert((home, HourlyCount::default()));
        entry.0 = home;
        entry.1.add(1, uptime);
        self.peers.entry(home).or_default().add(1, uptime);
    }

    /// Returns each sender's counts in this partition, which hosts senders of `relay`.
    pub(super) fn list_senders(&self, relay: RelayId) -> Vec<SenderSummary> {
        let uptime = self.started_at.elapsed();
        let hosted = self.hosted_senders.iter().map(|(&account, sender)| SenderSummary {
            home: Some(relay),
            sent_count: sender.messages.estimate(uptime),
            new_recipient_count: sender.new_recipients.estimate(uptime),
            ..SenderSummary::new(account)
        });
        let incoming = self.incoming_senders.iter().map(|(&account, &(home, count))| {
            let received_count = count.estimate(uptime);
            SenderSummary { home: Some(home), received_count, ..SenderSummary::new(account) }
        });
        hosted.chain(incoming).collect()
    }

    /// Returns the number of deliveries from `peer` in the last hour.
    pub fn count_deliveries(&self, peer: RelayId) -> u64 {
        self.peers.get(&peer).map_or(0, |count| count.estimate(self.started_at.elapsed()))
    }
}

/// Once `senders` is full, removes the lighter half of those that have a weight. If most have none,
/// it removes all.
fn evict_light_senders<T>(
    senders: &mut HashMap<AccountId, T, RandomState>,
    get_weight: impl Fn(&AccountId, &T) -> Option<u64>,
) {
    if senders.len() < MAX_SENDER_COUNT {
        return;
    }
    let mut weights =
        Vec::from_iter(senders.iter().filter_map(|(id, sender)| get_weight(id, sender)));
    let median_index = weights.len() / 2;
    // Otherwise each message would repeat this.
    let max_weight = (weights.len() >= MAX_SENDER_COUNT / 2)
        .then(|| *weights.select_nth_unstable(median_index).1);
    senders.retain(|id, sender| {
        max_weight.is_some_and(|max| get_weight(id, sender).is_none_or(|weight| weight > max))
    });
}

/// A sliding window, which takes the previous hour's events to be evenly spread.
#[derive(Clone, Copy, Default)]
struct HourlyCount {
    hour: u32,
    current: u32,
    previous: u32,
}

impl HourlyCount {
    fn add(&mut self, count: u32, uptime: Duration) {
        *self = self.advance_to(uptime);
        self.current = self.current.saturating_add(count);
    }

    fn estimate(self, uptime: Duration) -> u64 {
        let Self { current, previous, .. } = self.advance_to(uptime);
        let remaining_s = HOUR_S - uptime.as_secs() % HOUR_S;
        u64::from(current) + u64::from(previous) * remaining_s / HOUR_S
    }

    fn advance_to(self, uptime: Duration) -> Self {
        let hour = (uptime.as_secs() / HOUR_S) as u32;
        match hour.saturating_sub(self.hour) {
            0 => self,
            1 => Self { hour, current: 0, previous: self.current },
            _ => Self { hour, current: 0, previous: 0 },
        }
    }
}

const HOUR_S: u64 = 3600;
/// For each of a partition's two tables, which then take 2.2 MiB. It fills a hash table of 16,384.
const MAX_SENDER_COUNT: usize = 14_000;
const RETRY_DELAY_MS: u32 = 5000;

#[cfg(test)]
mod tests {
    use super::*;

    const NEW: Sent = Sent { message_count: 1, new_recipient_count: 1 };
    const KNOWN: Sent = Sent { message_count: 1, new_recipient_count: 0 };

    fn create_account_id(index: usize) -> AccountId {
        AccountId(vireo_protocol::Digest::compute(&[&index.to_le_bytes()]).0)
    }

    fn create_activity(own_limits: SenderLimits) -> Activity {
        let by_account = HashMap::from_iter([(create_account_id(0), own_limits)]);
        Activity::new(&Arc::new(Limits { new_recipients_per_hour: Some(100), by_account }))
    }

    #[test]
    fn new_recipients_are_limited_in_a_sliding_hour_and_known_ones_are_not() {
        let (mut activity, account) =
            (create_activity(SenderLimits::default()), create_account_id(1));
        let mut count_admitted = |sent, minutes| {
            let uptime = Duration::from_mins(minutes);
            (0..1000).filter(|_| activity.admit_messages(account, sent, uptime).is_ok()).count()
        };
        let counts = [(NEW, 0), (KNOWN, 1), (NEW, 60), (NEW, 90), (NEW, 180)];
        assert_eq!(counts.map(|(sent, time)| count_admitted(sent, time)), [100, 1000, 0, 50, 100]);
    }

    #[test]
    fn busy_and_limited_senders_outlast_any_number_of_light_ones() {
        let limits = SenderLimits { messages_per_hour: Some(1), ..SenderLimits::default() };
        let (mut activity, uptime) = (create_activity(limits), Duration::ZERO);
        let indexes = [0, 1, 1, 1].into_iter().chain(2..5 * MAX_SENDER_COUNT);
        for account in indexes.map(create_account_id) {
            activity.admit_messages(account, KNOWN, uptime).unwrap();
        }
        let senders = activity.list_senders(RelayId([1; 32]));
        assert!(senders.len() <= MAX_SENDER_COUNT);
        let busiest = senders.iter().max_by_key(|sender| sender.sent_count).unwrap();
        assert_eq!((busiest.account, busiest.sent_count), (create_account_id(1), 3));
        let error = activity.admit_messages(create_account_id(0), KNOWN, uptime).unwrap_err();
        assert_eq!(error.code, ErrorCode::RateLimited);
    }
}
