//! The last change of each block and of the standby preferences, which outlasts the home.
//!
//! Each device and the directory hold a copy, and copies merge in any order. So do the last changes that the home
//! lists. A home that still differs has either lost a change in a recovery or got a later one that it does not list.
//! `applied_incarnation` tells which.

pub(crate) mod previous_release;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::{MAX_BLOCKED_SENDERS, MAX_PAGE_BLOCKED_SENDERS};
use vireo_protocol::{
    AccountId, BlockChange as ListedChange, FederationId, Signed, StandbyPolicy,
    StandbyPreferences, Timestamp, Verify, decode,
};

use crate::Result;
use crate::payload::notice::HomeTime;
use crate::profile::properties::Property;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SettingsRecord {
    blocks: BTreeMap<AccountId, BlockChange>,
    standby: Option<StandbyChange>,
    /// The highest incarnation for which a device has prepared a claim.
    claimed_incarnation: u64,
}

/// The greater of two changes wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct BlockChange {
    time: HomeTime,
    is_blocked: bool,
    /// The last incarnation whose home has had this change, or starts with it.
    applied_incarnation: u64,
    /// The greatest of all changes of this sender.
    author: BlockAuthor,
}

/// Which kind of client has blocked a sender.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum BlockAuthor {
    Unknown,
    /// A device that reads this record.
    Reader,
    /// Possibly a device of ae6e30d, which repeats the block after a recovery.
    Other,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct StandbyChange {
    /// Signed, because a device without the account key may write the record and must not choose.
    policy: Signed<StandbyPolicy>,
    applied_incarnation: u64,
}

impl Property for SettingsRecord {
    const NAME: &'static str = "settings_record";
}

impl SettingsRecord {
    /// Applies `update` to the profile's copy, and returns the result.
    pub fn update_stored(database: &Connection, update: impl FnOnce(&mut Self)) -> Result<Self> {
        let stored = Self::load(database)?.unwrap_or_default();
        let mut record = stored.clone();
        update(&mut record);
        record.keep_newest_blocks(MAX_STORED_CHANGE_COUNT);
        if record != stored {
            record.store(database)?;
        }
        Ok(record)
    }

    /// Decodes a record of `account` that was written in `incarnation`, without the changes that no later one
    /// could outrank. A stolen device may have written it.
    pub fn decode_untrusted(
        bytes: &[u8],
        federation: FederationId,
        account: AccountId,
        incarnation: u64,
    ) -> Option<Self> {
        let mut record: Self = decode(bytes).ok()?;
        #[expect(clippy::disallowed_methods, reason = "the lead exceeds the error of any clock")]
        let latest = Timestamp::now() + MAX_TIMESTAMP_LEAD;
        record.claimed_incarnation = record.claimed_incarnation.min(incarnation.saturating_add(1));
        let max_applied = record.claimed_incarnation.max(incarnation);
        record.blocks.retain(|_, BlockChange { time, applied_incarnation, .. }| {
            time.incarnation <= incarnation
                && time.timestamp <= latest
                && *applied_incarnation <= max_applied
        });
        record.standby.take_if(|StandbyChange { policy, applied_incarnation }| {
            policy.account != account
                || !(policy.incarnation..=incarnation).contains(applied_incarnation)
                || (&*policy).verify(federation).is_err()
        });
        Some(record)
    }

    pub fn has_changes(&self) -> bool {
        !self.blocks.is_empty() || self.standby.is_some()
    }

    pub fn merge(&mut self, other: Self) {
        for (sender, change) in other.blocks {
            self.merge_block(sender, change);
        }
        let changes = self.standby.take().into_iter().chain(other.standby);
        self.standby = changes.max_by_key(|StandbyChange { policy, applied_incarnation }| {
            (get_rank(policy), policy.signature, *applied_incarnation)
        });
        self.claimed_incarnation = self.claimed_incarnation.max(other.claimed_incarnation);
    }

    fn merge_block(&mut self, sender: AccountId, change: BlockChange) {
        let last = self.blocks.entry(sender).or_insert(change);
        *last = BlockChange { author: change.author.max(last.author), ..change.max(*last) };
    }

    /// Returns the part that the directory stores. An older change stays on the devices that have seen it.
    pub fn to_shared_part(&self) -> Self {
        let mut part = self.clone();
        part.keep_newest_blocks(MAX_SHARED_CHANGE_COUNT);
        part
    }

    fn keep_newest_blocks(&mut self, change_count: usize) {
        if self.blocks.len() > change_count {
            let mut changes = Vec::from_iter(std::mem::take(&mut self.blocks));
            changes.sort_by_key(|(_, change)| change.time);
            self.blocks.extend(changes.into_iter().rev().take(change_count));
        }
    }
}

/// Blocks.
impl SettingsRecord {
    pub fn list_blocked_senders(&self) -> BTreeSet<AccountId> {
        let blocks = self.blocks.iter().filter(|(_, change)| change.is_blocked);
        blocks.map(|(sender, _)| *sender).collect()
    }

    pub fn get_block(&self, sender: AccountId) -> Option<bool> {
        self.blocks.get(&sender).map(|change| change.is_blocked)
    }

    /// Records a change that this device has made by `time`.
    pub fn set_block(&mut self, sender: AccountId, is_blocked: bool, time: HomeTime) {
        self.add_block_change(sender, is_blocked, time, BlockAuthor::Reader);
    }

    /// Records a change that any client has made by `time`, unless the last change has that result.
    pub fn confirm_block(&mut self, sender: AccountId, is_blocked: bool, time: HomeTime) {
        if self.get_block(sender) != Some(is_blocked) {
            self.add_block_change(sender, is_blocked, time, BlockAuthor::Other);
        }
    }

    /// The change outranks each known one, whatever the clocks.
    fn add_block_change(
        &mut self,
        sender: AccountId,
        is_blocked: bool,
        time: HomeTime,
        author: BlockAuthor,
    ) {
        let applied_incarnation = time.incarnation;
        let time = self.blocks.get(&sender).map_or(time, |BlockChange { time: last, .. }| {
            time.max(HomeTime { timestamp: last.timestamp + Duration::from_millis(1), ..*last })
        });
        let author = if is_blocked { author } else { BlockAuthor::Unknown };
        self.merge_block(sender, BlockChange { time, is_blocked, applied_incarnation, author });
    }

    /// Adds the blocks that a home of `incarnation` had at an unknown time. Any known change outranks them.
    pub fn add_undated_blocks(&mut self, senders: &BTreeSet<AccountId>, incarnation: u64) {
        let (time, author) =
            (HomeTime { incarnation: 0, timestamp: Timestamp(0) }, BlockAuthor::Other);
        let change =
            BlockChange { time, is_blocked: true, applied_incarnation: incarnation, author };
        for &sender in senders {
            self.blocks.entry(sender).or_insert(change);
        }
    }

    /// Adds the `changes` that the home of `incarnation` lists.
    pub fn add_listed_changes(&mut self, changes: &[ListedChange], incarnation: u64) {
        for &ListedChange { sender, blocked, changed_at } in changes {
            let time = HomeTime { incarnation, timestamp: changed_at };
            if self.blocks.get(&sender).is_none_or(|last| last.time < time) {
                self.add_block_change(sender, blocked, time, BlockAuthor::Other);
            }
        }
    }

    /// Adopts the changes in the home's `blocked` senders. The home has lost each remaining difference.
    ///
    /// This copy must include the directory's and the listed changes, and all must have been read before `blocked`.
    pub fn observe_blocks(&mut self, blocked: &BTreeSet<AccountId>, time: HomeTime) {
        // A block that a full record lacks is older than its changes, and must not evict them.
        if self.blocks.len() >= MAX_SHARED_CHANGE_COUNT {
            self.add_undated_blocks(blocked, time.incarnation);
        }
        for sender in Vec::from_iter(self.blocks.keys().chain(blocked).copied()) {
            let is_blocked = blocked.contains(&sender);
            match self.blocks.get_mut(&sender) {
                Some(last) if last.is_blocked == is_blocked => {
                    last.applied_incarnation = last.applied_incarnation.max(time.incarnation)
                }
                Some(last) if last.applied_incarnation < time.incarnation => {}
                _ => self.confirm_block(sender, is_blocked, time),
            }
        }
    }

    /// Marks the changes with which `incarnation` will start. Only its first claim does: any of its claims may
    /// commit, and the later ones have at least the changes of the first.
    pub fn mark_claimed_blocks(&mut self, incarnation: u64) {
        if self.claimed_incarnation >= incarnation {
            return;
        }
        self.claimed_incarnation = incarnation;
        let first_omitted = self.list_blocked_senders().into_iter().nth(MAX_PAGE_BLOCKED_SENDERS);
        for (sender, change) in &mut self.blocks {
            // The claim may never commit, so a change that the current home lacks must stay due there.
            if change.applied_incarnation == incarnation - 1
                && first_omitted.is_none_or(|omitted| *sender < omitted)
            {
                change.applied_incarnation = incarnation;
            }
        }
    }
}

/// Standby preferences.
impl SettingsRecord {
    /// Records a choice that this device has made.
    pub fn set_policy(&mut self, policy: Signed<StandbyPolicy>) {
        self.standby = Some(StandbyChange { applied_incarnation: policy.incarnation, policy });
    }

    /// Like [`Self::observe_blocks`]. Versions order the policies, so it may have been read at any time.
    pub fn observe_policy(&mut self, policy: &Signed<StandbyPolicy>) {
        let preferences = policy.to_preferences();
        match &mut self.standby {
            None if preferences == StandbyPreferences::default() => {}
            Some(last) if get_rank(policy) <= get_rank(&last.policy) => {}
            Some(last) if last.policy.to_preferences() == preferences => {
                last.applied_incarnation = last.applied_incarnation.max(policy.incarnation)
            }
            Some(last) if last.applied_incarnation < policy.incarnation => {}
            _ => self.set_policy(policy.clone()),
        }
    }

    /// Returns whether a recovery has replaced the last choice with `policy`.
    pub fn is_reverted_by(&self, policy: &StandbyPolicy) -> bool {
        self.standby.as_ref().is_some_and(|last| {
            last.applied_incarnation < policy.incarnation
                && last.policy.to_preferences() != policy.to_preferences()
        })
    }

    /// Returns the last choice, given the newest policy that this device has `seen`. Unless this copy
    /// `is_current`, that policy may be a later choice.
    pub fn choose_preferences(
        &self,
        seen: Option<&StandbyPolicy>,
        is_current: bool,
    ) -> StandbyPreferences {
        let seen = seen.filter(|seen| !(is_current && self.is_reverted_by(seen)));
        let policies =
            seen.into_iter().chain(self.standby.as_ref().map(|last| &last.policy.record));
        policies
            .max_by_key(|policy| get_rank(policy))
            .map(StandbyPolicy::to_preferences)
            .unwrap_or_default()
    }
}

fn get_rank(policy: &StandbyPolicy) -> (u64, u64) {
    (policy.incarnation, policy.version)
}

/// They take about 44 KiB.
const MAX_SHARED_CHANGE_COUNT: usize = 1024;
/// Every block that a home accepts, and as many lifted ones.
const MAX_STORED_CHANGE_COUNT: usize = 2 * MAX_BLOCKED_SENDERS as usize;
/// 8,900 years. The bound advances, so a later change always has room above a forged one.
const MAX_TIMESTAMP_LEAD: Duration = Duration::from_millis(1 << 48);
