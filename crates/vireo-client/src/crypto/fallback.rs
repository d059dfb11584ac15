//! The rotation of this device's fallback key, and the expiry of other devices' stored ones.
//!
//! An Olm account holds two fallback keys, so a rotation deletes the key before the current one.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Cursor, DeviceId, EncryptionKey, PrekeyUpload, Timestamp};

use super::prekeys::{generate_fallback_key, load_olm_account, store_olm_account};
use crate::Result;
use crate::peer::Peer;
use crate::profile::history::load_cursor;
use crate::profile::properties::{Property, PublishedPrekeys};
use crate::profile::sql::{Encoded, Statements};

/// The home's state at one instant.
#[derive(Clone, Copy)]
pub(crate) struct HomeState {
    pub now: Timestamp,
    pub timeline_end: Cursor,
    pub delivery_window: Duration,
}

/// Returns whether the home lacks the current fallback key, or a rotation is due.
pub(crate) fn is_fallback_upload_due(database: &Connection, home: HomeState) -> Result<bool> {
    Ok(load_publication_time(database)?.is_none() || is_rotation_due(database, home)?)
}

/// Replaces the fallback key if no message can need the previous one any more.
pub(crate) fn rotate_fallback_key(
    database: &Connection,
    device: DeviceId,
    home: HomeState,
) -> Result<()> {
    if is_rotation_due(database, home)? {
        let mut olm_account = load_olm_account(database, device)?;
        generate_fallback_key(database, &mut olm_account)?;
        store_olm_account(database, device, &olm_account)?;
    }
    Ok(())
}

/// Records that the home accepted `upload` by `now`.
pub(crate) fn record_publication(
    database: &Connection,
    upload: &PrekeyUpload,
    now: Timestamp,
) -> Result<()> {
    match upload.prekeys.iter().find(|prekey| prekey.fallback) {
        Some(prekey) if load_publication_time(database)?.is_none() => {
            Publication { key: prekey.key, published_at: now }.store(database)
        }
        _ => Ok(()),
    }
}

/// The fallback key of another device, as its home or its last message named it.
pub(super) struct StoredKey {
    pub key: EncryptionKey,
    pub is_expired: bool,
    /// Whether the device has asked for a session from this key. Its home may hold one-time keys
    /// that it has lost.
    pub is_requested: bool,
}

pub(super) fn load_stored_key(
    database: &Connection,
    peer: Peer,
    now: Timestamp,
) -> Result<Option<StoredKey>> {
    let sql =
        "SELECT key, abs(? - fetched_at) >= ?, is_requested FROM fallback_prekeys WHERE peer = ?";
    let parameters = (now.0, STORED_KEY_LIFETIME.as_millis() as u64, Encoded(peer));
    let row = database.query_rows(sql, parameters)?.pop();
    Ok(row.map(|(Encoded(key), is_expired, is_requested)| StoredKey {
        key,
        is_expired,
        is_requested,
    }))
}

/// Stores the `key` that was current at `time`, in place of any other.
pub(super) fn replace_stored_key(
    database: &Connection,
    peer: Peer,
    key: EncryptionKey,
    time: Timestamp,
    is_requested: bool,
) -> Result<()> {
    let sql = "REPLACE INTO fallback_prekeys VALUES (?, ?, ?, ?)";
    database.execute_cached(sql, (Encoded(peer), key.0, time.0, is_requested))?;
    Ok(())
}

/// Stores the `key` that was current at `time` if it is newer. An unchanged key is written daily.
pub(super) fn update_stored_key(
    database: &Connection,
    peer: Peer,
    key: EncryptionKey,
    time: Timestamp,
) -> Result<()> {
    database.execute_cached(
        "INSERT INTO fallback_prekeys VALUES (?1, ?2, ?3, 0) ON CONFLICT DO UPDATE
         SET key = ?2, fetched_at = ?3 WHERE ?3 > fetched_at + iif(key = ?2, ?4, 0)",
        (Encoded(peer), key.0, time.0, CLOCK_MARGIN.as_millis() as u64),
    )?;
    Ok(())
}

pub(super) fn clear_session_request(database: &Connection, peer: Peer) -> Result<()> {
    let sql = "UPDATE fallback_prekeys SET is_requested = 0 WHERE peer = ?";
    database.execute_cached(sql, [Encoded(peer)])?;
    Ok(())
}

/// The time from which the home has handed out no earlier fallback key than `key`.
#[derive(Serialize, Deserialize)]
struct Publication {
    key: EncryptionKey,
    published_at: Timestamp,
}

impl Property for Publication {
    const NAME: &'static str = "fallback_publication";
}

/// Returns `None` if the home has not confirmed the current key.
fn load_publication_time(database: &Connection) -> Result<Option<Timestamp>> {
    let current_key = PublishedPrekeys::load(database)?.map(|prekeys| prekeys.fallback_key);
    let publication = Publication::load(database)?.filter(|stored| Some(stored.key) == current_key);
    Ok(publication.map(|publication| publication.published_at))
}

fn is_rotation_due(database: &Connection, home: HomeState) -> Result<bool> {
    let interval = STORED_KEY_LIFETIME + home.delivery_window + CLOCK_MARGIN;
    Ok(load_publication_time(database)?.is_some_and(|time| home.now >= time + interval)
        && load_cursor(database)? >= home.timeline_end)
}

/// For this long after it fetched a fallback key, a sender may encrypt for it.
const STORED_KEY_LIFETIME: Duration = Duration::from_hours(30 * 24);
const CLOCK_MARGIN: Duration = Duration::from_hours(24);
