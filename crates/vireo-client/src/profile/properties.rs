//! Values that a profile has once.

use rusqlite::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, CommittedRoute, Device, EncryptionKey, FederationInfo, MessageKey, Receipt,
    RelayDescriptor, RelayId, RouteRank, SecretKey, Signed, StandbyPolicy,
};

use super::sql::{Encoded, Statements};
use crate::Result;

pub(crate) trait Property: Serialize + DeserializeOwned {
    const NAME: &'static str;

    fn load(database: &Connection) -> Result<Option<Self>> {
        database.query_value("SELECT value FROM properties WHERE name = ?", [Self::NAME])
    }

    fn exists(database: &Connection) -> Result<bool> {
        Ok(database
            .prepare_cached("SELECT 1 FROM properties WHERE name = ?")?
            .exists([Self::NAME])?)
    }

    fn store(&self, database: &Connection) -> Result<()> {
        database
            .execute_cached("REPLACE INTO properties VALUES (?, ?)", (Self::NAME, Encoded(self)))?;
        Ok(())
    }

    fn delete(database: &Connection) -> Result<()> {
        database.execute_cached("DELETE FROM properties WHERE name = ?", [Self::NAME]).map(drop)
    }
}

/// The device's keys. Stored before any relay learns of them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub account: AccountId,
    pub account_seed: Option<[u8; 32]>,
    pub device_seed: [u8; 32],
    pub encryption_key: EncryptionKey,
}

impl Identity {
    pub fn to_device_key(&self) -> SecretKey {
        SecretKey::from_seed(self.device_seed)
    }

    pub fn to_device(&self) -> Device {
        let id = self.to_device_key().to_id();
        Device { id, encryption_key: self.encryption_key, revoked: false }
    }
}

impl Property for Identity {
    const NAME: &'static str = "identity";
}

/// Where the account was last seen. Its presence marks the profile as complete.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub federation: FederationInfo,
    pub home: RelayId,
    pub route_rank: RouteRank,
    pub descriptor: Option<Signed<RelayDescriptor>>,
    pub receipt: Option<Signed<Receipt>>,
}

impl Location {
    /// Keeps a stored location with a higher route rank.
    pub fn store_unless_outdated(&self, database: &Connection) -> Result<()> {
        match Self::load(database)? {
            Some(stored) if stored == *self || stored.route_rank > self.route_rank => Ok(()),
            _ => self.store(database),
        }
    }
}

impl Property for Location {
    const NAME: &'static str = "location";
}

/// The account's newest known route, for a restored directory to which no relay can report it.
impl Property for CommittedRoute {
    const NAME: &'static str = "committed_route";
}

/// The newest policy that this device has seen, also in an exported key or under an earlier release.
impl Property for StandbyPolicy {
    const NAME: &'static str = "standby_policy";
}

/// The newest policy that this device has fetched or signed.
impl Property for Signed<StandbyPolicy> {
    const NAME: &'static str = "signed_standby_policy";
}

/// The last key that this device assigned.
impl Property for MessageKey {
    const NAME: &'static str = "last_key";
}

/// The state of this device's prekey uploads.
#[derive(Serialize, Deserialize)]
pub(crate) struct PublishedPrekeys {
    pub sequence: u64,
    pub fallback_key: EncryptionKey,
}

impl Property for PublishedPrekeys {
    const NAME: &'static str = "published_prekeys";
}

/// The incarnation in which the history of a linked device starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct FirstIncarnation(pub u64);

impl Property for FirstIncarnation {
    const NAME: &'static str = "first_incarnation";
}

/// Stored from the creation of a profile until a check for a restore fails.
#[derive(Serialize, Deserialize)]
pub(crate) struct NeverRestored;

impl Property for NeverRestored {
    const NAME: &'static str = "never_restored";
}

/// The incarnation in which the profile has every idempotency key that its device has used: that of its creation,
/// because a recovery deletes the evidence of a restore. After a restore, it is none.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompleteKeys(pub Option<u64>);

impl Property for CompleteKeys {
    const NAME: &'static str = "complete_idempotency_keys";
}

/// Returns whether a message with a new idempotency key may repeat one that the profile has forgotten.
pub(crate) fn may_lack_keys(database: &Connection, incarnation: u64) -> Result<bool> {
    Ok(CompleteKeys::load(database)?.map_or(Some(1), |keys| keys.0) != Some(incarnation))
}

/// Stored from the detection of a restore until the outbox has ended the chains of its groups.
#[derive(Serialize, Deserialize)]
pub(crate) struct DetectedRestore;

impl Property for DetectedRestore {
    const NAME: &'static str = "detected_restore";
}

pub(crate) fn record_restore(database: &Connection) -> Result<()> {
    CompleteKeys(None).store(database)?;
    DetectedRestore.store(database)
}
