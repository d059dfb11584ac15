//! What one shard's clients did and observed. The checker and the history read nothing else.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vireo_protocol::{ErrorCode, MessageKey, MessageStatus, RouteRank};

use crate::schedule::{AccountIndex, DeviceIndex, MessageId};
use crate::time::{NEVER, Time};

/// The records of one shard.
#[derive(Default)]
pub struct Records {
    /// One record for each message of `Schedule::outgoing`.
    pub sends: Vec<SendRecord>,
    /// One summary for each message of `Schedule::incoming`, from the sender's shard.
    pub incoming: Vec<SendSummary>,
    /// Repeated submissions that have a result.
    pub resubmissions: Vec<Resubmission>,
    /// The audit's answers for one preloaded key of each sampled account.
    pub preloaded_key_statuses: Vec<(AccountIndex, Result<MessageStatus, ErrorCode>)>,
    /// The devices that have read their timeline.
    pub devices: rustc_hash::FxHashMap<DeviceIndex, DeviceRecord>,
    /// This shard's move requests; after the audit, those of all shards.
    pub moves: Vec<MoveRecord>,
    /// Answered probes of former homes.
    pub probes: Vec<ProbeRecord>,
    /// The accounts whose timeline or statuses the audit could not read; after the audit, those of
    /// all shards.
    pub unaudited_accounts: rustc_hash::FxHashSet<AccountIndex>,
    /// Operations that could not be applied, with their counts. They make the run incomplete.
    pub failures: BTreeMap<String, u64>,
    /// The end of the drain phase.
    pub drain_end: Time,
    /// The end of the audit's reads and status queries.
    pub audit_end: Time,
}

impl Records {
    /// Bounds `failures` when each has a different text.
    const MAX_DISTINCT_FAILURES: usize = 5;

    /// Notes an operation that could not be applied.
    pub fn add_failure(&mut self, description: String) {
        let is_listed = self.failures.len() < Self::MAX_DISTINCT_FAILURES
            || self.failures.contains_key(&description);
        *self
            .failures
            .entry(if is_listed { description } else { "other operations".into() })
            .or_default() += 1;
    }

    /// Returns what `device` has observed, in order.
    pub fn get_observations(&self, device: DeviceIndex) -> &[Observation] {
        self.devices.get(&device).map_or(&[], |record| &record.observations)
    }

    /// Converts the times recorded during setup to a clock that reads 0 at `origin`.
    pub fn shift_times(&mut self, origin: Time) {
        let send_times = self.sends.iter_mut().flat_map(|send| {
            [&mut send.called_at, &mut send.summary.saved_at, &mut send.answered_at]
        });
        let observations = self.devices.values_mut().flat_map(|device| &mut device.observations);
        for time in send_times.chain(observations.map(|observation| &mut observation.time)) {
            if *time != NEVER {
                *time -= origin;
            }
        }
    }
}

/// The sender's record of one scheduled message.
#[derive(Clone, Copy)]
pub struct SendRecord {
    /// The part that the recipient's shard needs.
    pub summary: SendSummary,
    /// When the driver called the adapter.
    pub called_at: Time,
    /// When the first result arrived that the driver did not discard.
    pub answered_at: Time,
    /// The definite refusal, if that was the result.
    pub refusal: Option<ErrorCode>,
    /// The status at the audit, if the audit asked for it.
    pub status: Option<Result<MessageStatus, ErrorCode>>,
    /// When a device of the sending account first observed the expiry report.
    pub expiry_observed_at: Time,
    /// Whether a device of the recipient observed the message.
    pub is_received: bool,
}

impl Default for SendRecord {
    fn default() -> Self {
        Self {
            summary: SendSummary {
                key: MessageKey::MIN,
                content_hash: 0,
                saved_at: NEVER,
                is_expired: false,
            },
            called_at: NEVER,
            answered_at: NEVER,
            refusal: None,
            status: None,
            expiry_observed_at: NEVER,
            is_received: false,
        }
    }
}

/// What the sender knows about a message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SendSummary {
    /// The key; meaningful once the message is saved.
    pub key: MessageKey,
    /// The hash of the flow and the payload.
    pub content_hash: u64,
    /// When the first success response arrived, discarded or not.
    pub saved_at: Time,
    /// Whether the message was reported as expired, in the timeline or by status.
    pub is_expired: bool,
}

/// A repeated submission of a saved message's key.
#[derive(Clone, Copy)]
pub struct Resubmission {
    /// Index in `Records::sends`.
    pub send_index: usize,
    /// Whether the payload differed from the original.
    pub is_conflicting: bool,
    /// When the driver called the adapter.
    pub called_at: Time,
    /// When the result arrived.
    pub answered_at: Time,
    /// The message's status in a success response, or the refusal.
    pub result: Result<MessageStatus, ErrorCode>,
}

/// The observations of a device and of its replacements.
#[derive(Clone, Default)]
pub struct DeviceRecord {
    /// Every timeline entry that the adapter returned, in order.
    pub observations: Vec<Observation>,
    /// Where the device read to the end of its timeline in the audit.
    pub audit: Option<AuditRead>,
}

/// A device's last read in the audit.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct AuditRead {
    /// The relay that served it.
    pub home: usize,
    /// The rank of the account's route there.
    pub route_rank: RouteRank,
    /// The newest position there.
    pub last_position: u64,
}

/// One timeline entry as a device received it.
#[derive(Clone, Copy)]
pub struct Observation {
    /// When the adapter returned the entry.
    pub time: Time,
    /// The entry's position.
    pub position: u64,
    /// The entry's content.
    pub content: Content,
}

/// The content of a timeline entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    /// A message, with the ID from its payload and the hash of its flow and payload.
    Message { id: MessageId, key: MessageKey, content_hash: u64 },
    /// The expiry report of one of the account's own messages.
    Expired { key: MessageKey },
    /// An entry that only follows a recovery, which no workload requests.
    Recovery,
}

/// One move request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveRecord {
    /// The moving account.
    pub account: AccountIndex,
    /// The relay that the request names.
    pub destination: usize,
    /// Who requested the move.
    pub origin: MoveOrigin,
    /// When the move was requested. Both requests of a concurrent move have the same time.
    pub requested_at: Time,
    /// When the result arrived.
    pub answered_at: Time,
    /// The new route version or the refusal; `None` if there was no result.
    pub result: Option<Result<u64, ErrorCode>>,
}

impl MoveRecord {
    /// Returns the new route version if the move completed.
    pub fn get_route_version(&self) -> Option<u64> {
        self.result?.ok()
    }
}

/// Who requested a move.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveOrigin {
    /// One device.
    Device,
    /// One of two devices that requested different destinations at once.
    ConcurrentDevice,
    /// A decommissioned relay, under a standby policy. Clients do not see the times of such a move,
    /// so the record spans the fault.
    Drain,
}

/// The definite answer of a former home to a subscription.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ProbeRecord {
    /// The moved account.
    pub account: AccountIndex,
    /// The former home.
    pub relay: usize,
    /// The route version that named the former home.
    pub former_version: u64,
    /// When the probe was sent.
    pub called_at: Time,
    /// When the answer arrived.
    pub answered_at: Time,
    /// The refusal; `None` if the relay accepted the subscription.
    pub refusal: Option<ErrorCode>,
    /// The rank of the route in the refusal.
    pub supplied_rank: Option<RouteRank>,
}
