//! The replacement of a device's Olm identity key, which a revoked device may have inherited.
//!
//! A session needs the secret of the listed identity key, whichever prekey a home hands out. Each
//! replacement is derived from the device's signing key, which no other device has, and from the id of
//! the revoked device. A backup from before the revocation therefore has it too.

use rusqlite::Connection;
use vireo_protocol::{Device, DeviceId, DeviceList, Digest, EncryptionKey, SecretKey};
use vodozemac::olm::{
    Account, InboundCreationResult, PreKeyMessage, SessionConfig, SessionCreationError,
};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};

use super::prekeys::{decode_pickle, encode_pickle, load_inbound_account, store_olm_account};
use crate::Result;
use crate::profile::device_lists::{load_device_list, load_revocations};
use crate::profile::properties::{Identity, Property};

pub(super) type IdentitySecret = [u8; 32];

/// Lists the key for the newest revocation in `devices`, for the device of `device_key`.
///
/// `revocations` has the order in which the profile saw them, and one that it lacks is newer. The order
/// of `devices` is unreliable, because 1b487a5 moves a repeated revocation to the end.
pub(crate) fn replace_identity_key(
    devices: &mut [Device],
    device_key: &SecretKey,
    revocations: &[DeviceId],
) {
    let newest = iter_later_revocations(devices, device_key)
        .min_by_key(|id| revocations.iter().rev().position(|known| known == id));
    let secret = newest.map(|revoked| derive_secret(device_key, revoked));
    let listed = devices.iter_mut().find(|device| device.id == device_key.to_id());
    if let (Some(secret), Some(listed)) = (secret, listed) {
        listed.encryption_key = compute_public_key(&secret);
    }
}

/// Returns `None` if `list` has the device's first key, whose secret is in its Olm account.
pub(super) fn find_listed_secret(
    database: &Connection,
    list: &DeviceList,
    device_key: &SecretKey,
) -> Result<Option<IdentitySecret>> {
    let Some(listed) = list.devices.iter().find(|device| device.id == device_key.to_id()) else {
        return Ok(None);
    };
    // Later revocations can have displaced the key's revocation from `list`.
    let revocations = load_revocations(database, list.account)?;
    Ok(derive_secrets(&list.devices, device_key)
        .chain(revocations.iter().rev().map(|revoked| derive_secret(device_key, *revoked)))
        .find(|secret| compute_public_key(secret) == listed.encryption_key))
}

/// Returns the Olm account of `owner` for a linked device, which cannot derive its secrets.
pub(super) fn export_olm_account(database: &Connection, owner: DeviceId) -> Result<String> {
    let secrets = load_secrets(database, owner)?;
    let sql = "SELECT json_set(pickle, '$.diffie_hellman_key', json(?), '$.other_secrets', json(?))
               FROM olm_accounts WHERE owner = ?";
    let parameters = (encode_pickle(&secrets[0])?, encode_pickle(&&secrets[1..])?, owner.0);
    Ok(database.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
}

/// The Olm account of one owner under each of its identity keys, within one transaction.
pub(super) struct InboundAccounts {
    owner: DeviceId,
    /// Never empty. The loaded accounts have the same prekeys.
    accounts: Vec<(IdentitySecret, Option<Account>)>,
}

impl InboundAccounts {
    pub fn load(database: &Connection, owner: DeviceId) -> Result<Self> {
        let secrets = load_secrets(database, owner)?;
        Ok(Self { owner, accounts: secrets.into_iter().map(|secret| (secret, None)).collect() })
    }

    /// Tries each identity key, because `message` does not name the one in its sender's list.
    pub fn create_session(
        &mut self,
        database: &Connection,
        config: SessionConfig,
        peer_key: EncryptionKey,
        message: &PreKeyMessage,
    ) -> Result<Result<InboundCreationResult, SessionCreationError>> {
        let mut index = 0;
        loop {
            let mut account = self.take_account(database, index)?;
            let prekey_count = account.stored_one_time_key_count();
            let result = account.create_inbound_session(config, peer_key.0.into(), message);
            if account.stored_one_time_key_count() != prekey_count {
                self.accounts.iter_mut().for_each(|(_, outdated)| *outdated = None);
            }
            self.accounts[index].1 = Some(account);
            index += 1;
            let may_need_other_key = matches!(result, Err(SessionCreationError::Decryption(_)));
            if !may_need_other_key || index == self.accounts.len() {
                return Ok(result);
            }
        }
    }

    pub fn store_prekeys(&self, database: &Connection) -> Result<()> {
        let loaded = self.accounts.iter().find_map(|(_, account)| account.as_ref());
        loaded.map_or(Ok(()), |account| store_olm_account(database, self.owner, account))
    }

    fn take_account(&mut self, database: &Connection, index: usize) -> Result<Account> {
        if let Some(account) = self.accounts[index].1.take() {
            return Ok(account);
        }
        self.store_prekeys(database)?;
        load_inbound_account(database, self.owner, Some(self.accounts[index].0))
    }
}

/// Lists the identity secrets of `owner`, starting with the listed one.
pub(super) fn load_secrets(database: &Connection, owner: DeviceId) -> Result<Vec<IdentitySecret>> {
    let sql = "SELECT json_extract(pickle, '$.diffie_hellman_key', '$.other_secrets')
               FROM olm_accounts WHERE owner = ?";
    let text: String = database.prepare_cached(sql)?.query_row([owner.0], |row| row.get(0))?;
    let (stored, inherited): (_, Option<Vec<_>>) = decode_pickle(&text)?;
    let mut secrets = [vec![stored], inherited.unwrap_or_default()].concat();
    if let Some(identity) = Identity::load(database)?
        && let Some(list) = load_device_list(database, identity.account)?
        && let device_key = identity.to_device_key()
        && owner == device_key.to_id()
    {
        secrets.extend(derive_secrets(&list.devices, &device_key));
        let listed = find_listed_secret(database, &list, &device_key)?;
        // Maintenance replaces a displaced key before the device has read the messages for it.
        let revocations = load_revocations(database, list.account)?;
        let recent = revocations.iter().rev().take(MAX_REPLACED_KEY_COUNT);
        for secret in recent.map(|revoked| derive_secret(&device_key, *revoked)).chain(listed) {
            if !secrets.contains(&secret) {
                secrets.push(secret);
            }
        }
        secrets.sort_by_key(|secret| Some(*secret) != listed);
    }
    Ok(secrets)
}

fn derive_secrets(
    devices: &[Device],
    device_key: &SecretKey,
) -> impl Iterator<Item = IdentitySecret> {
    iter_later_revocations(devices, device_key).map(|revoked| derive_secret(device_key, revoked))
}

/// Yields the revocations since the device was added, last first. An addition and a revocation each
/// put their device at the end of `devices`.
fn iter_later_revocations(
    devices: &[Device],
    device_key: &SecretKey,
) -> impl Iterator<Item = DeviceId> {
    let later = devices.iter().rev().take_while(|device| device.id != device_key.to_id());
    later.filter(|device| device.revoked).map(|revoked| revoked.id)
}

fn derive_secret(device_key: &SecretKey, revoked: DeviceId) -> IdentitySecret {
    Digest::compute(&[b"vireo/identity-key/1", &device_key.to_seed(), &revoked.0]).0
}

fn compute_public_key(secret: &IdentitySecret) -> EncryptionKey {
    EncryptionKey(Curve25519PublicKey::from(&Curve25519SecretKey::from_slice(secret)).to_bytes())
}

/// Bounds the decryption attempts for one message.
const MAX_REPLACED_KEY_COUNT: usize = 64;
