//! Which archives a device has yet to read, and how it learns of them.
//!
//! A device records the last home that it knew. It may have missed a move or a whole incarnation, so
//! the recovering device also names the home in a notice.

use std::collections::BTreeMap;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, CommittedRoute, RelayId, Route, Timestamp};

use super::device_lists::{load_device_list, load_own_device_list};
use super::history::{load_cursor, load_last_position};
use super::outbox::queue_notice;
use super::properties::{FirstIncarnation, Identity, Property};
use crate::Result;
use crate::device_list::{compute_incarnation, list_active_ids};
use crate::payload::notice::{Archive, Notice};
use crate::peer::Recipient;

/// The homes whose archives this device has not read to their end, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FormerHomes(pub Vec<FormerHome>);

impl Property for FormerHomes {
    const NAME: &'static str = "former_homes";
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FormerHome {
    pub archive: Archive,
    pub attempt_count: u32,
    /// The start of the last attempt, by the home's clock.
    pub attempted_at: Timestamp,
    pub fetched_bytes: u64,
}

/// The home of a profile that has no stored route yet, like one of an earlier release.
#[derive(Serialize, Deserialize)]
struct InitialHome(Archive);

impl Property for InitialHome {
    const NAME: &'static str = "initial_home";
}

/// The incarnation that this device has last tried to end with a recovery.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClaimedIncarnation(pub u64);

impl Property for ClaimedIncarnation {
    const NAME: &'static str = "claimed_incarnation";
}

/// What this device may have read from archives before its profile was restored.
#[derive(Default, Serialize, Deserialize)]
struct ForgottenReads {
    /// It records no further archive from before this incarnation.
    restored_incarnation: u64,
    /// The last position that it had read of each incarnation whose archive it continues.
    positions: BTreeMap<u64, u64>,
}

impl Property for ForgottenReads {
    const NAME: &'static str = "forgotten_archive_reads";
}

/// Keeps the stored `home` of `account`, which the next login replaces, until a route is stored.
pub(crate) fn store_initial_home(
    database: &Connection,
    account: AccountId,
    home: RelayId,
) -> Result<()> {
    if CommittedRoute::load(database)?.is_some() || InitialHome::load(database)?.is_some() {
        return Ok(());
    }
    let version = load_device_list(database, account)?.map_or(0, |list| list.version);
    let incarnation = compute_incarnation(version).max(load_cursor(database)?.incarnation);
    InitialHome(Archive { relay: home, incarnation }).store(database)
}

/// Records the home of `previous`, the last known route, if `route` follows a recovery.
pub(crate) fn record_former_home(
    database: &Connection,
    previous: Option<&Route>,
    route: &Route,
) -> Result<()> {
    let archive = match previous {
        Some(previous) => Some(Archive { relay: previous.home, incarnation: previous.incarnation }),
        None => InitialHome::load(database)?.map(|initial| initial.0),
    };
    let Some(archive) = archive.filter(|archive| archive.incarnation < route.incarnation) else {
        return Ok(());
    };
    if ClaimedIncarnation::load(database)?.is_some_and(|claimed| claimed.0 == archive.incarnation) {
        let own_device = Identity::load(database)?.map(|identity| identity.to_device().id);
        let active = list_active_ids(&load_own_device_list(database, route.account)?.record);
        let devices = Vec::from_iter(active.into_iter().filter(|id| Some(*id) != own_device));
        if !devices.is_empty() {
            queue_notice(database, route.account, Notice::FormerHome { archive, devices })?;
        }
    }
    record_archive(database, archive)
}

/// Schedules the read of `archive`, unless this device may have read it before a restore.
pub(crate) fn record_archive(database: &Connection, archive: Archive) -> Result<()> {
    let forgotten = ForgottenReads::load(database)?.unwrap_or_default();
    if archive.incarnation < forgotten.restored_incarnation {
        return Ok(());
    }
    add_former_home(database, archive)
}

pub(crate) fn delete_former_homes(database: &Connection) -> Result<()> {
    FormerHomes::delete(database)
}

/// Lists the unfinished archives, each with the last position that this device has read of it.
pub(crate) fn list_unread_archives(database: &Connection) -> Result<Vec<(Archive, u64)>> {
    let mut archives = Vec::new();
    for FormerHome { archive, .. } in FormerHomes::load(database)?.unwrap_or_default().0 {
        let position = load_last_position(database, archive.incarnation)?;
        archives
            .push((archive, position.max(load_forgotten_position(database, archive.incarnation)?)));
    }
    Ok(archives)
}

/// Tells a backup of this profile how far the unfinished archives are read. The notice follows the start of an
/// incarnation, and the placeholders of each page.
pub(crate) fn report_unread_archives(database: &Connection, own: Recipient) -> Result<()> {
    let archives = list_unread_archives(database)?;
    if archives.is_empty() {
        return Ok(());
    }
    queue_notice(database, own.account, Notice::UnreadArchives { archives })
}

/// Makes a profile that was restored in `incarnation` read only `archives`, each after its position.
/// It leaves the messages of any other archive to their senders' offers.
pub(crate) fn restore_former_homes(
    database: &Connection,
    incarnation: u64,
    archives: Vec<(Archive, u64)>,
) -> Result<()> {
    let mut forgotten = ForgottenReads::load(database)?.unwrap_or_default();
    forgotten.restored_incarnation = incarnation;
    delete_former_homes(database)?;
    for (archive, position) in archives {
        let last_position = forgotten.positions.entry(archive.incarnation).or_default();
        *last_position = position.max(*last_position);
        add_former_home(database, archive)?;
    }
    forgotten.store(database)
}

/// Returns the last position of `incarnation` that this device is known to have read before a restore.
pub(crate) fn load_forgotten_position(database: &Connection, incarnation: u64) -> Result<u64> {
    let forgotten = ForgottenReads::load(database)?.unwrap_or_default();
    Ok(forgotten.positions.get(&incarnation).copied().unwrap_or_default())
}

/// Applies `update` to the home of `archive`, and deletes that home if `update` returns false.
/// Returns whether the home remains.
pub(crate) fn update_former_home(
    database: &Connection,
    archive: Archive,
    update: impl Fn(&mut FormerHome) -> bool,
) -> Result<bool> {
    let mut homes = FormerHomes::load(database)?.unwrap_or_default();
    homes.0.retain_mut(|home| home.archive != archive || update(home));
    homes.store(database)?;
    Ok(homes.0.iter().any(|home| home.archive == archive))
}

fn add_former_home(database: &Connection, archive: Archive) -> Result<()> {
    let mut homes = FormerHomes::load(database)?.unwrap_or_default();
    if FirstIncarnation::load(database)?.is_some_and(|first| archive.incarnation < first.0)
        || homes.0.iter().any(|home| home.archive == archive)
    {
        return Ok(());
    }
    let attempted_at = Timestamp(0);
    homes.0.push(FormerHome { archive, attempt_count: 0, attempted_at, fetched_bytes: 0 });
    homes.0.sort_by_key(|home| home.archive.incarnation);
    homes.0.drain(..homes.0.len().saturating_sub(MAX_HOME_COUNT));
    homes.store(database)
}

/// Stores the verified `route` of the profile's account, unless the stored one is newer.
pub(crate) fn store_committed_route(database: &Connection, route: CommittedRoute) -> Result<()> {
    match CommittedRoute::load(database)? {
        Some(stored) if !route.supersedes(&stored) => Ok(()),
        stored => {
            record_former_home(database, stored.as_deref(), &route)?;
            route.store(database)
        }
    }
}

/// Bounds what the notices of another device can make this one try.
const MAX_HOME_COUNT: usize = 64;
