//! The schedule: everything that clients do in a run, as a pure function of the workload.
//!
//! Every shard generates the whole schedule and keeps the messages of its own accounts.

mod events;
mod graph;
mod online;
mod population;
mod presence;
#[cfg(test)]
mod tests;
mod traffic;
mod weights;

use anyhow::{Result, ensure};
pub use events::ScheduledMove;
pub use population::{AccountIndex, DeviceIndex, Population};
pub use presence::{Presence, Session};
use sha2::{Digest, Sha256};

use crate::random::Generator;
use crate::time::Time;
use crate::workload::Workload;

const PREFERRED_HOME_COUNT: usize = 3;

/// Identifies a message within a run. It is the first four bytes of the payload.
pub type MessageId = u32;

/// A scheduled message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Message {
    /// The unique ID.
    pub id: MessageId,
    /// The scheduled send time.
    pub time: Time,
    /// The sending account.
    pub sender: AccountIndex,
    /// The sending device.
    pub device: DeviceIndex,
    /// The receiving account.
    pub recipient: AccountIndex,
    /// The payload size.
    pub size_bytes: u32,
    /// Index of the `[[streams]]` entry.
    pub stream_index: u16,
    /// Which submit carries it.
    pub upload: Upload,
}

/// How a message reaches the sender's home.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upload {
    /// In a submit of its own.
    Separate,
    /// As the first copy of a submit with a shared body.
    FirstCopy,
    /// As a further copy of the submit of the device's previous message.
    NextCopy,
}

impl Message {
    /// Returns the key by which the driver orders its calls to the adapter.
    pub fn get_send_order(&self) -> (Time, MessageId) {
        (self.time, self.id)
    }
}

/// One of `count` disjoint sets of accounts.
#[derive(Clone, Copy, Debug)]
pub struct ShardId {
    /// Index of the shard, from 0.
    pub index: usize,
    /// Number of shards in the run.
    pub count: usize,
}

impl ShardId {
    /// Returns the index of the shard that drives `account`.
    pub fn get_owner(self, account: AccountIndex) -> usize {
        account as usize % self.count
    }

    /// Returns whether this shard drives `account`.
    pub fn owns_account(self, account: AccountIndex) -> bool {
        self.get_owner(account) == self.index
    }
}

/// One shard's view of the schedule.
pub struct Schedule {
    /// The workload, with its rates already multiplied.
    pub workload: Workload,
    /// The shard whose messages are kept.
    pub shard: ShardId,
    /// All accounts.
    pub population: Population,
    /// All sessions and device events.
    pub presence: Presence,
    /// All moves.
    pub moves: Vec<ScheduledMove>,
    /// Messages from this shard's accounts, in send order.
    pub outgoing: Vec<Message>,
    /// Messages to this shard's accounts, sorted by recipient and ID.
    pub incoming: Vec<Message>,
    /// SHA-256 of the whole schedule in hexadecimal. It does not depend on `shard`.
    pub hash: String,
}

impl Schedule {
    /// Generates the schedule of `workload` for `shard`.
    pub fn generate(workload: Workload, shard: ShardId) -> Result<Self> {
        let population = Population::generate(&workload)?;
        let presence = Presence::generate(&workload, &population);
        let moves = events::generate_moves(&workload, &population);
        let homes: Vec<_> =
            (0..workload.relays.count).map(|relay| population.get_accounts(relay)).collect();
        let mut hasher = Sha256::new_with_prefix(postcard::to_stdvec(&(homes, &presence, &moves))?);
        let (mut outgoing, mut incoming) = (Vec::new(), Vec::new());
        let mut next_id = 0;
        for (stream_index, stream) in workload.streams.iter().enumerate() {
            let first_id = next_id;
            let mut emit = |message| {
                let message = Message { id: next_id, ..message };
                next_id += 1;
                let fields = [message.device, message.recipient, message.size_bytes];
                hasher.update(message.time.to_le_bytes());
                hasher.update(fields.map(u32::to_le_bytes).as_flattened());
                if shard.owns_account(message.sender) {
                    outgoing.push(message);
                }
                if shard.owns_account(message.recipient) {
                    incoming.push(message);
                }
            };
            traffic::generate_messages(&workload, &population, &presence, stream_index, &mut emit);
            ensure!(
                (next_id - first_id) as usize >= stream.preload_message_count.unwrap_or_default(),
                "stream {:?}: preload_message_count needs an initially online device in cohort {:?} \
                 and another account in cohort {:?}",
                stream.name,
                stream.senders,
                stream.recipients
            );
        }
        outgoing.sort_by_key(Message::get_send_order);
        incoming.sort_unstable_by_key(|message| (message.recipient, message.id));
        let hash = hex::encode(hasher.finalize());
        Ok(Self { workload, shard, population, presence, moves, outgoing, incoming, hash })
    }

    /// Returns the indices in `incoming` of the messages to `account`.
    pub fn get_incoming_range(&self, account: AccountIndex) -> std::ops::Range<usize> {
        self.incoming.partition_point(|message| message.recipient < account)
            ..self.incoming.partition_point(|message| message.recipient <= account)
    }

    /// Returns the number of preload messages, with which `outgoing` starts.
    pub fn count_preload_messages(&self) -> usize {
        self.outgoing.partition_point(|message| message.time < 0)
    }

    /// Returns the accounts of this shard.
    pub fn get_own_accounts(&self) -> impl Iterator<Item = AccountIndex> + use<> {
        (self.shard.index as AccountIndex..self.workload.accounts.count).step_by(self.shard.count)
    }

    /// Returns whether `account` signs a standby policy.
    pub fn has_standby_policy(&self, account: AccountIndex) -> bool {
        self.get_cohort(account).is_some_and(|cohort| cohort.standby_relay_range.is_some())
    }

    /// Returns whether `account` signs a standby policy that lets it hop between the fleet's cells.
    pub fn is_movable_in_fleet(&self, account: AccountIndex) -> bool {
        let population = &self.population;
        self.workload.is_movable_in_fleet(
            population.get_cohort_index(account),
            population.get_initial_home(account),
        )
    }

    /// Returns the preferred homes in the standby policy of `account`.
    pub fn choose_standby_relays(&self, account: AccountIndex) -> Vec<usize> {
        let Some(range) = self.get_cohort(account).and_then(|cohort| cohort.standby_relay_range)
        else {
            return Vec::new();
        };
        let home = self.population.get_initial_home(account);
        let candidates = self.workload.resolve_relay_range(range).filter(|&relay| relay != home);
        Generator::for_table(self.workload.seed, "client", 0)
            .derive_for(u64::from(account) << 32)
            .sample_subset(candidates.collect(), PREFERRED_HOME_COUNT)
    }

    /// Returns the `[[cohorts]]` entry of `account`, or `None` for the cohort `default`.
    pub fn get_cohort(&self, account: AccountIndex) -> Option<&crate::workload::Cohort> {
        self.workload.cohorts.get(self.population.get_cohort_index(account))
    }
}
