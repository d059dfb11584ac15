//! Orders the blocks that different devices remember, so that a recovery restores no lifted one.
//!
//! A home keeps no record of a lifted block. After a recovery, the devices therefore exchange what they
//! have observed, and the last observation wins. Only the device that has restored a block from its
//! profile withdraws it. It cannot detect that a client without observations has renewed that block.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_BLOCKED_SENDERS;
use vireo_protocol::{AccountId, Timestamp, Verify};

use crate::client::Context;
use crate::crypto::payload::{MAX_NOTICE_IDS, Notice};
use crate::inbox::pages::PageReader;
use crate::inbox::positions::Item;
use crate::profile::device_lists::load_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::scan_cursor::load_scan_start;
use crate::session::DeviceSession;
use crate::settings::StoredSettings;
use crate::{Error, Result};

/// A time on the clock of the account's home.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HomeTime {
    pub incarnation: u64,
    pub timestamp: Timestamp,
}

impl HomeTime {
    /// Returns a time that precedes the next request of `session`.
    pub async fn read_clock(session: &DeviceSession) -> Result<Self> {
        let incarnation = session.wait_for_login().await?.route.incarnation;
        let timestamp = session.state().borrow().get_min_relay_time().ok_or(Error::Closed)?;
        Ok(Self { incarnation, timestamp })
    }
}

/// Whether the home had blocked a sender at `time`. At equal times, a block wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BlockObservation {
    pub time: HomeTime,
    pub is_blocked: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockHistory {
    /// The last known observation of each sender, except for the blocks that `fetched_at` covers.
    observations: BTreeMap<AccountId, BlockObservation>,
    /// When the home last had the blocks of [`StoredSettings`].
    fetched_at: Option<HomeTime>,
    /// The blocks that this device has copied from its profile into `restored_incarnation`.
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

    pub fn merge_observations(
        &mut self,
        observations: impl IntoIterator<Item = (AccountId, BlockObservation)>,
    ) {
        for (sender, observation) in observations {
            let last = self.observations.entry(sender).or_insert(observation);
            *last = observation.max(*last);
        }
    }

    pub fn add_restored_blocks(&mut self, incarnation: u64, senders: BTreeSet<AccountId>) {
        if !senders.is_empty() && incarnation != self.restored_incarnation {
            (self.restored_incarnation, self.restored_blocks) = (incarnation, BTreeSet::new());
        }
        self.restored_blocks.extend(senders);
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
    // Another device may have restored the same block, and must not withdraw it now.
    if observation.is_blocked && observation.time.incarnation > 1 {
        queue_observations(database, account, &[(sender, observation)])?;
    }
    Ok(())
}

/// Records that the home had the settings `fetched` at `timestamp`, while the profile had `stored`.
/// After a recovery, sends the observations to the other devices of `account`.
pub(crate) fn record_fetched_blocks(
    database: &Connection,
    account: AccountId,
    stored: &StoredSettings,
    fetched: &StoredSettings,
    timestamp: Timestamp,
) -> Result<()> {
    let (known, current) = (&stored.settings.blocked_senders, &fetched.settings.blocked_senders);
    let time = HomeTime { incarnation: fetched.incarnation, timestamp };
    let unsent = BlockHistory::update_stored(database, |history| {
        let previous = history.fetched_at;
        let is_first_fetch = previous.is_none_or(|last| last.incarnation < time.incarnation);
        if is_first_fetch || !current.is_empty() {
            history.fetched_at = previous.max(Some(time));
        }
        if stored.incarnation == time.incarnation {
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
            for sender in known {
                // A block that an earlier recovery has copied keeps its time: a renewal sends a notice.
                let is_copied = history.observations.get(sender).is_some_and(|last| {
                    last.is_blocked
                        && previous.is_some_and(|fetch| last.time.incarnation < fetch.incarnation)
                });
                if !is_copied {
                    history.merge_observations([(*sender, blocked)]);
                }
            }
            return Vec::from_iter(history.observations.clone());
        }
        Vec::new()
    })?;
    queue_observations(database, account, &unsent)
}

fn queue_observations(
    database: &Connection,
    account: AccountId,
    observations: &[(AccountId, BlockObservation)],
) -> Result<()> {
    if load_device_list(database, account)?.is_some_and(|list| list.iter_active().count() > 1) {
        for chunk in observations.chunks(MAX_NOTICE_IDS) {
            queue_notice(database, account, Notice::Blocks { observations: chunk.to_vec() })?;
        }
    }
    Ok(())
}

impl Context {
    /// Merges the observations in the entries that neither the inbox nor the scan has passed.
    pub async fn fetch_block_observations(&self) -> Result<()> {
        let (mut pages, mut cursor) =
            (PageReader::new(self), self.profile.read(load_scan_start).await?);
        while let Some(items) = pages.read_page(&mut cursor).await? {
            for (_, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
                if let Notice::Blocks { observations } = notice
                    && envelope.message.flow.sender == self.account
                    && envelope.verify(self.federation.id()).is_ok()
                {
                    let merge =
                        |history: &mut BlockHistory| history.merge_observations(observations);
                    self.profile
                        .write(|database| BlockHistory::update_stored(database, merge))
                        .await?;
                }
            }
        }
        Ok(())
    }
}

/// Every block that a home accepts, and as many lifted ones.
const MAX_OBSERVATION_COUNT: usize = 2 * MAX_BLOCKED_SENDERS as usize;
