//! Settings of the state machines.

use std::sync::Arc;
use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::limits::PAGE_BYTES;

use crate::Restrictions;

/// The settings that all partitions of a relay share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// This relay.
    pub relay: RelayId,
    /// Present if the store is the sealed copy of `relay`, from which this exporter serves only moves.
    pub exporter: Option<RelayId>,
    /// The federation's delivery window.
    pub delivery_window: Duration,
    /// How long a timeline keeps an entry that every device has acknowledged, unless it is full.
    pub timeline_retention: Duration,
    /// How long a closed account keeps its content.
    pub closed_account_retention: Duration,
    /// How long an account that no device uses keeps each unread entry; none for ever.
    pub inactive_account_retention: Option<Duration>,
    /// The operator's suspensions and blocks.
    pub restrictions: Arc<Restrictions>,
    /// Size of a timeline from which its heavy senders are answered with `retry_later`.
    pub max_timeline_bytes: u64,
    /// Size of an account's unresolved messages from which submits are refused.
    pub max_outbox_bytes: u64,
    /// Maximum size of an account's attachments.
    pub max_attachment_bytes: u64,
    /// How long an attachment is kept after its upload.
    pub attachment_retention: Duration,
    /// Maximum number of an account's flow records, which bounds what silent peers can leave.
    pub max_flow_records: u64,
    /// Size at which a chunk of a move ends; at most [`PAGE_BYTES`].
    pub chunk_bytes: usize,
    /// Size of each partition's decoded accounts, which one tick can exceed by those that it loads.
    pub account_cache_bytes: usize,
}

impl Config {
    /// Returns the default settings.
    pub fn new(relay: RelayId, delivery_window: Duration) -> Self {
        Self {
            relay,
            exporter: None,
            delivery_window,
            timeline_retention: Duration::from_secs(24 * 3600),
            closed_account_retention: Duration::from_hours(30 * 24),
            inactive_account_retention: None,
            restrictions: Arc::default(),
            max_timeline_bytes: 2 << 30,
            max_outbox_bytes: 1 << 30,
            max_attachment_bytes: 4 << 30,
            attachment_retention: Duration::from_hours(30 * 24),
            max_flow_records: 1_000_000,
            chunk_bytes: PAGE_BYTES,
            account_cache_bytes: 32 << 20,
        }
    }

    /// Returns by how much light senders may exceed `max_timeline_bytes`. It stays below the excess
    /// from which the account's own submits are refused.
    pub(crate) fn timeline_reserve_bytes(&self) -> u64 {
        // The last message within the quota can exceed it by 256 KiB.
        let min_bytes = self.max_timeline_bytes.min(1 << 20);
        (self.max_timeline_bytes / 4).max(min_bytes).min(self.max_outbox_bytes / 2)
    }

    /// Returns the minimum time between two collections of one account's records.
    pub(crate) fn collection_interval(&self) -> Duration {
        (self.delivery_window / 8).max(Duration::from_millis(250))
    }

    /// Returns the interval of the times at which the timers of a slot that are not urgent fire.
    pub(crate) fn timer_resolution(&self) -> Duration {
        (self.delivery_window / 16).clamp(Duration::from_millis(250), Duration::from_secs(1))
    }

    /// Returns how long collection waits after a start or a move. A device whose submit lost its
    /// answer could not retry until then, and needs this time to reconnect.
    pub(crate) fn retry_grace_period(&self) -> Duration {
        self.delivery_window.min(Duration::from_secs(60))
    }
}
