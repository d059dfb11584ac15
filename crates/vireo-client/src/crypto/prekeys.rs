//! This device's Olm account and the prekeys that it publishes.

use rusqlite::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, DeviceId, EncryptionKey, FederationId, Prekey, PrekeyUpload, SecretKey, Timestamp,
};
use vodozemac::olm::Account;

use super::identity_keys::IdentitySecret;
use super::prekey_retention::MAX_STORED_KEYS;
use crate::profile::outbox::SharedAliasIds;
use crate::profile::properties::{Identity, NeverRestored, Property, PublishedPrekeys};
use crate::profile::sql::Statements;
use crate::{Error, Result};

/// Whether the home may hold prekeys that were generated after the backup that this profile is.
#[derive(Serialize, Deserialize)]
pub(crate) struct SuspectPrekeys(pub bool);

impl Property for SuspectPrekeys {
    const NAME: &'static str = "suspect_prekeys";
}

/// Generates and stores the keys of a new device of `account`.
pub(crate) fn create_identity(
    database: &Connection,
    account: AccountId,
    account_seed: Option<[u8; 32]>,
) -> Result<Identity> {
    let mut olm_account = Account::new();
    generate_fallback_key(database, &mut olm_account)?;
    let device_key = SecretKey::generate();
    store_olm_account(database, device_key.to_id(), &olm_account)?;
    let encryption_key = EncryptionKey(olm_account.curve25519_key().to_bytes());
    let identity =
        Identity { account, account_seed, device_seed: device_key.to_seed(), encryption_key };
    identity.store(database)?;
    NeverRestored.store(database)?;
    SharedAliasIds.store(database)?;
    Ok(identity)
}

/// Generates the fallback key of the next upload. The caller stores `olm_account`.
pub(super) fn generate_fallback_key(
    database: &Connection,
    olm_account: &mut Account,
) -> Result<()> {
    olm_account.generate_fallback_key();
    let sequence = PublishedPrekeys::load(database)?.map_or(0, |published| published.sequence);
    olm_account.fallback_key().into_values().try_for_each(|key| {
        PublishedPrekeys { sequence, fallback_key: EncryptionKey(key.to_bytes()) }.store(database)
    })
}

/// Generates and stores `count` one-time keys, or as many as evict no other.
pub(crate) fn generate_one_time_keys(
    database: &Connection,
    device: DeviceId,
    count: usize,
) -> Result<Vec<EncryptionKey>> {
    let mut olm_account = load_olm_account(database, device)?;
    let count = count.min(MAX_STORED_KEYS.saturating_sub(olm_account.stored_one_time_key_count()));
    let keys = olm_account.generate_one_time_keys(count).created;
    olm_account.mark_keys_as_published();
    store_olm_account(database, device, &olm_account)?;
    Ok(keys.iter().map(|key| EncryptionKey(key.to_bytes())).collect())
}

/// The home ignores an upload whose sequence number it has seen, and a restored profile has
/// forgotten its last ones. The home's time is above all of them.
pub(crate) fn raise_upload_sequence(database: &Connection, now: Timestamp) -> Result<()> {
    let published = load_published_prekeys(database)?;
    PublishedPrekeys { sequence: published.sequence.max(now.0), ..published }.store(database)
}

pub(super) fn load_published_prekeys(database: &Connection) -> Result<PublishedPrekeys> {
    PublishedPrekeys::load(database)?.ok_or_else(create_missing_keys_error)
}

/// Builds the next upload: `count` new one-time keys and the fallback key.
pub(crate) fn create_prekey_upload(
    database: &Connection,
    federation: FederationId,
    device_key: &SecretKey,
    count: usize,
) -> Result<PrekeyUpload> {
    let device = device_key.to_id();
    let mut published = load_published_prekeys(database)?;
    published.sequence += 1;
    published.store(database)?;
    let one_time_keys = generate_one_time_keys(database, device, count)?;
    let keys =
        one_time_keys.into_iter().map(|key| (key, false)).chain([(published.fallback_key, true)]);
    let prekeys =
        keys.map(|(key, fallback)| device_key.sign(federation, Prekey { device, key, fallback }));
    Ok(PrekeyUpload { sequence: published.sequence, prekeys: prekeys.collect() })
}

pub(super) fn load_olm_account(database: &Connection, owner: DeviceId) -> Result<Account> {
    load_inbound_account(database, owner, None)
}

/// `secret` replaces that of the stored identity key.
pub(super) fn load_inbound_account(
    database: &Connection,
    owner: DeviceId,
    secret: Option<IdentitySecret>,
) -> Result<Account> {
    query_olm_account(database, "pickle", owner, secret)
}

/// Loads an account that only starts sessions, and must not be stored. It omits the one-time keys,
/// because loading each costs a scalar multiplication.
pub(super) fn load_outbound_account(
    database: &Connection,
    owner: DeviceId,
    secret: Option<IdentitySecret>,
) -> Result<Account> {
    let pickle_sql = "json_replace(pickle, '$.one_time_keys.private_keys', json_object())";
    query_olm_account(database, pickle_sql, owner, secret)
}

fn query_olm_account(
    database: &Connection,
    pickle_sql: &str,
    owner: DeviceId,
    secret: Option<IdentitySecret>,
) -> Result<Account> {
    let sql = format!(
        "SELECT json_replace({pickle_sql}, ?1, json(coalesce(?2, pickle -> ?1)))
         FROM olm_accounts WHERE owner = ?3"
    );
    let secret = secret.as_ref().map(encode_pickle).transpose()?;
    let row =
        database.query_rows::<(String,)>(&sql, ("$.diffie_hellman_key", secret, owner.0))?.pop();
    Ok(Account::from_pickle(decode_pickle(&row.ok_or_else(create_missing_keys_error)?.0)?))
}

/// Keeps the identity secrets of a stored account.
pub(super) fn store_olm_account(
    database: &Connection,
    owner: DeviceId,
    account: &Account,
) -> Result<()> {
    database.execute_cached(
        "INSERT INTO olm_accounts (owner, pickle) VALUES (?1, ?2) ON CONFLICT DO UPDATE
         SET pickle = json_set(?2, ?3, pickle -> ?3, ?4, pickle -> ?4)",
        (owner.0, encode_pickle(&account.pickle())?, "$.diffie_hellman_key", "$.other_secrets"),
    )?;
    Ok(())
}

pub(super) fn encode_pickle(pickle: &impl Serialize) -> Result<String> {
    serde_json::to_string(pickle).map_err(convert_pickle_error)
}

pub(super) fn decode_pickle<T: DeserializeOwned>(text: &str) -> Result<T> {
    serde_json::from_str(text).map_err(convert_pickle_error)
}

/// Omits the error's text, which may quote a secret.
fn convert_pickle_error(error: serde_json::Error) -> Error {
    Error::Profile(format!("a stored ratchet is damaged at column {}", error.column()))
}

fn create_missing_keys_error() -> Error {
    Error::Profile("the profile has no encryption keys".to_owned())
}
