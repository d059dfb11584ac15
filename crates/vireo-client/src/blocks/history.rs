//! Orders the blocks that different devices remember, so that a recovery restores no lifted one.
//!
//! A home keeps no record of a lifted block. After a recovery, the devices therefore exchange what they
//! have observed, and the last observation wins. Only the device that has restored a block from its
//! profile withdraws it, once [`BlockReports`] shows that no device has renewed it without an observation.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_BLOCKED_SENDERS;
use vireo_protocol::{AccountId, DeviceId, Digest, Timestamp};

use super::reports::BlockReports;
use crate::Result;
use crate::payload::notice::{BlockObservation, HomeTime, MAX_NOTICE_IDS, Notice};
use crate::peer::Peer;
use crate::profile::device_lists::load_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::{Identity, Property};
use crate::profile::settings::StoredSettings;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockHistory {
    /// The last known observation of each sender, except for the blocks that `fetched_at` covers.
    observations: BTreeMap<AccountId, BlockObservation>,
    /// When the home last had the blocks of [`StoredSettings`].
    fetched_at: Option<HomeTime>,
    /// The blocks of `restored_incarnation` that this device has copied from its profile, into that
    /// incarnation or an earlier one.
    restored_blocks: BTreeSet<AccountId>,
    restored_incarnation: u64,
}

impl Property for BlockHistory {
    const NAME: &'static str = "block_history";
}

impl BlockHistory {
    /// Applies `update` to the stored history, and writes only a change.
    pub fn update_stored<T>(
        database: &Connection,
        update: impl FnOnce(&mut Self) -> T,
    ) -> Result<T> {
        let stored = Self::load(database)?.unwrap_or_default();
        let mut history = stored.clone();
        let result = update(&mut history);
        if history != stored {
            history.delete_oldest_observations();
            history.store(database)?;
        }
        Ok(result)
    }

    /// Returns the blocks that this device has restored in `incarnation` although they had been lifted.
    pub fn load_obsolete_blocks(
        database: &Connection,
        incarnation: u64,
    ) -> Result<BTreeSet<AccountId>> {
        let history = Self::load(database)?;
        let Self { observations, mut restored_blocks, .. } = history
            .filter(|history| history.restored_incarnation == incarnation)
            .unwrap_or_default();
        restored_blocks
            .retain(|sender| observations.get(sender).is_some_and(|last| !last.is_blocked));
        Ok(restored_blocks)
    }

    fn merge_observations(
        &mut self,
        observations: impl IntoIterator<Item = (AccountId, BlockObservation)>,
    ) {
        for (sender, observation) in observations {
            let last = self.observations.entry(sender).or_insert(observation);
            *last = observation.max(*last);
        }
    }

    pub fn add_restored_blocks(&mut self, incarnation: u64, senders: BTreeSet<AccountId>) {
        if !senders.is_empty() {
            self.restored_incarnation = incarnation;
        }
        self.restored_blocks.extend(senders);
    }

    /// Adds the blocks with which this device claims `incarnation`. A block that the last home had despite an
    /// earlier lifting is another device's copy or a renewal, and only that device can tell which.
    pub fn add_claimed_blocks(&mut self, incarnation: u64, mut senders: BTreeSet<AccountId>) {
        senders.retain(|sender| {
            self.find_inherited_observation(sender, self.fetched_at)
                .is_none_or(|last| last.is_blocked)
        });
        self.add_restored_blocks(incarnation, senders);
    }

    /// Returns the last observation of `sender` if it is from an incarnation before that of `fetched_at`.
    fn find_inherited_observation(
        &self,
        sender: &AccountId,
        fetched_at: Option<HomeTime>,
    ) -> Option<&BlockObservation> {
        let incarnation = fetched_at?.incarnation;
        self.observations.get(sender).filter(|last| last.time.incarnation < incarnation)
    }

    pub fn remove_restored_blocks(&mut self, senders: &BTreeSet<AccountId>) {
        self.restored_blocks.retain(|sender| !senders.contains(sender));
    }

    fn delete_oldest_observations(&mut self) {
        if self.observations.len() > MAX_OBSERVATION_COUNT {
            let mut sorted = Vec::from_iter(std::mem::take(&mut self.observations));
            sorted.sort_by_key(|(_, observation)| *observation);
            self.observations.extend(sorted.into_iter().rev().take(MAX_OBSERVATION_COUNT));
        }
    }
}

/// Records a change that this device has made at the home of `account`.
pub(crate) fn record_block_change(
    database: &Connection,
    account: AccountId,
    sender: AccountId,
    observation: BlockObservation,
) -> Result<()> {
    BlockHistory::update_stored(database, |history| {
        history.restored_blocks.remove(&sender);
        history.observations.insert(sender, observation);
    })?;
    // Another device must neither withdraw a renewed block nor repeat a lifted one.
    if observation.time.incarnation > 1 {
        queue_observations(database, account, &[(sender, observation)])?;
    }
    Ok(())
}

/// Records that the home had the settings `fetched` at `timestamp`, while the profile had `stored`.
/// After a recovery, reports the observations to the other devices of `own` as soon as there is any block,
/// or to its backups as soon as there is any lifting.
pub(crate) fn record_fetched_blocks(
    database: &Connection,
    own: Peer,
    stored: &StoredSettings,
    fetched: &StoredSettings,
    timestamp: Timestamp,
) -> Result<()> {
    let (known, current) = (&stored.settings.blocked_senders, &fetched.settings.blocked_senders);
    let time = HomeTime { incarnation: fetched.incarnation, timestamp };
    let (observations, is_first_fetch) = BlockHistory::update_stored(database, |history| {
        let previous = history.fetched_at;
        let is_first_fetch = previous.is_none_or(|last| last.incarnation < time.incarnation);
        if is_first_fetch || !current.is_empty() {
            history.fetched_at = previous.max(Some(time));
        }
        if is_first_fetch && history.restored_incarnation <= time.incarnation {
            history.restored_incarnation = time.incarnation;
            history.restored_blocks.retain(|sender| current.contains(sender));
        }
        if stored.incarnation == time.incarnation {
            // An earlier release has recorded no observation of its blocks.
            if previous.is_none() && time.incarnation > 1 {
                let blocked = BlockObservation { time, is_blocked: true };
                let senders = stored.own_blocks.intersection(current);
                history.merge_observations(senders.map(|sender| (*sender, blocked)));
            }
            let lifted = BlockObservation { time, is_blocked: false };
            history.merge_observations(known.difference(current).map(|sender| (*sender, lifted)));
            if history.restored_incarnation == time.incarnation {
                history.remove_restored_blocks(&(known - current));
            }
        } else if is_first_fetch && time.incarnation > 1 {
            // A block without a time outranks every change before this recovery.
            let latest =
                HomeTime { incarnation: time.incarnation - 1, timestamp: Timestamp(u64::MAX) };
            let blocked = BlockObservation { time: previous.unwrap_or(latest), is_blocked: true };
            // No home has shown this device the other blocks of an imported key.
            for sender in if stored.incarnation == 0 { &stored.own_blocks } else { known } {
                // A block that an earlier recovery has copied keeps its time: a renewal sends a notice.
                if history.find_inherited_observation(sender, previous).is_none() {
                    history.merge_observations([(*sender, blocked)]);
                }
            }
        }
        (Vec::from_iter(history.observations.clone()), is_first_fetch)
    })?;
    if time.incarnation > 1
        && if is_only_device(database, own.account)? {
            observations.iter().any(|(_, observation)| !observation.is_blocked)
        } else {
            !(observations.is_empty() && current.is_empty())
        }
        && (BlockReports::add_report(database, time.incarnation, own.device)? || is_first_fetch)
    {
        queue_observations(database, own.account, &observations)?;
    }
    Ok(())
}

/// Merges the `observations` that `device` of the account has sent in `incarnation`.
pub(crate) fn store_block_report(
    database: &Connection,
    incarnation: u64,
    device: DeviceId,
    observations: &[(AccountId, BlockObservation)],
) -> Result<()> {
    let identity = Identity::load(database)?.filter(|identity| identity.to_device().id == device);
    BlockHistory::update_stored(database, |history| {
        let mut senders = BTreeMap::new();
        if let Some(identity) = identity {
            let known = history.observations.keys();
            senders.extend(known.map(|&sender| (mask_sender(&identity, sender), sender)));
        }
        let unmask = |&(id, observation)| (senders.get(&id).copied().unwrap_or(id), observation);
        history.merge_observations(observations.iter().map(unmask))
    })?;
    if observations.len() < MAX_NOTICE_IDS {
        BlockReports::add_report(database, incarnation, device)?;
    }
    Ok(())
}

fn queue_observations(
    database: &Connection,
    account: AccountId,
    observations: &[(AccountId, BlockObservation)],
) -> Result<()> {
    let mut observations = observations.to_vec();
    if is_only_device(database, account)? {
        // Only a backup of this profile reads them, so the home need not learn the senders.
        let Some(identity) = Identity::load(database)? else { return Ok(()) };
        observations.iter_mut().for_each(|(sender, _)| *sender = mask_sender(&identity, *sender));
    }
    // A short or empty notice ends the report.
    let (full_chunks, rest) = observations.as_chunks::<MAX_NOTICE_IDS>();
    for chunk in full_chunks.iter().map(|chunk| &chunk[..]).chain([rest]) {
        queue_notice(database, account, Notice::Blocks { observations: chunk.to_vec() })?;
    }
    Ok(())
}

fn is_only_device(database: &Connection, account: AccountId) -> Result<bool> {
    Ok(load_device_list(database, account)?.is_none_or(|list| list.iter_active().count() == 1))
}

/// Returns a pseudonym of `sender` that only this device can compute.
fn mask_sender(identity: &Identity, sender: AccountId) -> AccountId {
    AccountId(Digest::compute(&[b"vireo/blocked-sender/1", &identity.device_seed, &sender.0]).0)
}

/// Every block that a home accepts, and as many lifted ones.
const MAX_OBSERVATION_COUNT: usize = 2 * MAX_BLOCKED_SENDERS as usize;
