//! The blocks that a device of ae6e30d has stored or reports, and the reports that it needs.
//!
//! Such devices exchange their changes in [`Notice::Blocks`] after a recovery. So do all devices while the
//! directory is of that release. The new home can read these notices.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Timestamp};

use super::{BlockAuthor, BlockChange, MAX_TIMESTAMP_LEAD, SettingsRecord};
use crate::Result;
use crate::payload::notice::{HomeTime, MAX_NOTICE_IDS, Notice};
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::settings::StoredSettings;

/// The last change of each sender that profile format 6 knew, and when its home last had the stored blocks.
#[derive(Default, Serialize, Deserialize)]
struct BlockHistory {
    changes: BTreeMap<AccountId, (HomeTime, bool)>,
    fetched_at: Option<HomeTime>,
    _restored_blocks: (BTreeSet<AccountId>, u64),
}

impl Property for BlockHistory {
    const NAME: &'static str = "block_history";
}

/// The incarnation of this device's last report, and the newest change in its reports.
#[derive(PartialEq, Serialize, Deserialize)]
struct LastReport(u64, Option<HomeTime>);

impl Property for LastReport {
    const NAME: &'static str = "last_block_report";
}

/// Starts the record of an upgraded profile.
pub(crate) fn import_block_history(database: &Connection) -> Result<()> {
    let StoredSettings { incarnation, settings, .. } = StoredSettings::load_or_default(database)?;
    if incarnation == 0 || SettingsRecord::exists(database)? {
        return Ok(());
    }
    let BlockHistory { mut changes, fetched_at, .. } =
        BlockHistory::load(database)?.unwrap_or_default();
    for (&sender, time) in settings.blocked_senders.iter().zip(fetched_at.into_iter().cycle()) {
        // A block that an earlier recovery has copied keeps its time.
        let last = changes.entry(sender).or_insert((time, true));
        if last.0.incarnation == time.incarnation {
            *last = (time, true).max(*last);
        }
    }
    SettingsRecord::update_stored(database, |record| {
        for (sender, (time, is_blocked)) in changes {
            let is_applied = is_blocked == settings.blocked_senders.contains(&sender);
            let applied_incarnation =
                time.incarnation.max(if is_applied { incarnation } else { 0 });
            record.add_reported_change(sender, time, is_blocked, applied_incarnation);
        }
        record.add_undated_blocks(&settings.blocked_senders, incarnation);
    })?;
    BlockHistory::delete(database)
}

/// Merges the `changes` that another device has reported by `now`. The home may lack any of them.
pub(crate) fn store_block_report(
    database: &Connection,
    changes: &[(AccountId, HomeTime, bool)],
    now: HomeTime,
) -> Result<()> {
    let merge = |record: &mut SettingsRecord| {
        for &(sender, time, is_blocked) in changes {
            // The reporting device repeats its own blocks, and may name them by pseudonyms.
            if time.incarnation <= now.incarnation
                && time.timestamp <= now.timestamp + MAX_TIMESTAMP_LEAD
                && (!is_blocked || record.blocks.contains_key(&sender))
            {
                record.add_reported_change(sender, time, is_blocked, 0);
            }
        }
    };
    SettingsRecord::update_stored(database, merge).map(drop)
}

impl SettingsRecord {
    /// After a recovery, reports the lifted blocks that a device of ae6e30d may repeat. Unless the record
    /// `is_shared` through the directory, it reports every change.
    pub fn queue_report(
        &self,
        database: &Connection,
        account: AccountId,
        incarnation: u64,
        is_shared: bool,
    ) -> Result<()> {
        let is_needed = |change: &BlockChange| !is_shared || change.author != BlockAuthor::Reader;
        let mut changes =
            Vec::from_iter(self.blocks.iter().filter(|(_, change)| is_needed(change)));
        if incarnation == 1
            || changes.is_empty()
            || load_own_device_list(database, account)?.iter_active().count() == 1
        {
            return Ok(());
        }
        let last = LastReport::load(database)?.filter(|last| last.0 == incarnation);
        let reported = last.as_ref().and_then(|last| last.1);
        changes.retain(|(_, change)| {
            Some(change.time) > reported && !(is_shared && change.is_blocked)
        });
        // A device of ae6e30d withdraws a block only once every other has sent a report, even an empty one.
        if changes.is_empty() && last.is_some() {
            return Ok(());
        }
        changes.sort_by_key(|(_, change)| std::cmp::Reverse(change.time));
        LastReport(incarnation, changes.first().map(|(_, change)| change.time)).store(database)?;
        let changes = changes.into_iter().take(MAX_NOTICE_IDS - 1);
        let observations =
            changes.map(|(sender, change)| (*sender, change.time, change.is_blocked));
        queue_notice(database, account, Notice::Blocks { observations: observations.collect() })
    }

    fn add_reported_change(
        &mut self,
        sender: AccountId,
        time: HomeTime,
        is_blocked: bool,
        applied_incarnation: u64,
    ) {
        // That is the time of a block which an even earlier release has stored without one.
        if time.timestamp != Timestamp(u64::MAX) {
            let author = BlockAuthor::Other;
            self.merge_block(sender, BlockChange { time, is_blocked, applied_incarnation, author });
        }
    }
}
