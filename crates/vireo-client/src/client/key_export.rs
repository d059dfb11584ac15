//! The account key under a passphrase, from which a new device can be created.

use argon2::{Algorithm, Argon2, Params, Version};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountSettings, CommittedRoute, DeviceList, MessageKey, RouteRank, SecretKey, StandbyPolicy,
    decode, encode,
};

use super::IncompleteProfile;
use crate::crypto::cipher::{decrypt_once, encrypt_once};
use crate::discovery::start_account_key_session;
use crate::maintenance::devices::add_device;
use crate::omitted_copies::AddedAt;
use crate::payload::notice::Notice;
use crate::profile::former_homes::store_committed_route;
use crate::profile::history::store_cursor;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::{Location, Property};
use crate::profile::run_blocking;
use crate::profile::settings::StoredSettings;
use crate::session::DeviceSession;
use crate::{Client, ClientOptions, Cursor, Error, Result};

#[derive(Serialize, Deserialize)]
struct KeyExport {
    account_seed: [u8; 32],
    location: Location,
}

impl Client {
    /// Returns the account key as one line of text, encrypted under `passphrase`.
    pub async fn export_key(&self, passphrase: &str) -> Result<String> {
        if passphrase.is_empty() {
            return Err(Error::InvalidArgument("the passphrase is empty".to_owned()));
        }
        let account_seed = self.context.get_account_key()?.to_seed();
        let profile = &self.context.profile;
        let location = profile.read(Location::load).await?;
        let location = location.ok_or_else(|| Error::NoAccount(profile.directory.clone()))?;
        let settings = profile.read(StoredSettings::load_or_default).await?.settings;
        let settings = AccountSettings { push_subscriptions: Default::default(), ..settings };
        let route = profile.read(CommittedRoute::load).await?;
        let policy = profile.read(StandbyPolicy::load).await?;
        let salt = rand::random();
        let key = derive_key(passphrase, salt).await?;
        let ciphertext = encrypt_once(
            &key,
            PREFIX.as_bytes(),
            &encode(&(KeyExport { account_seed, location }, settings, route, policy)),
        );
        Ok(format!("{PREFIX}{}", BASE64_STANDARD.encode([&salt[..], &ciphertext].concat())))
    }

    /// Creates a profile in `options.directory` as a new device of the exported account. It reads the
    /// entries that no other device has read yet, and all later ones.
    ///
    /// Unlike a linked device, it inherits no sessions. A message that was encrypted before its
    /// sender knew this device is [`Unreadable`](crate::EntryKind::Unreadable) until it is resent.
    pub async fn import_key(
        options: impl Into<ClientOptions>,
        export: &str,
        passphrase: &str,
    ) -> Result<Self> {
        let (profile, account_key, location) =
            prepare_import(options.into(), export, passphrase).await?;
        let federation = location.to_federation(profile.options.clone())?;
        let session = start_account_key_session(
            &federation,
            &account_key,
            location.home,
            RouteRank::default(),
        );
        let info = session.get_account().await?;
        let cursor =
            Cursor { incarnation: info.route.incarnation, position: info.acknowledged_position };
        let added_at = AddedAt(session.wait_for_relay_time().await?);
        // An interrupted call may have listed the device, and later messages are encrypted for it.
        if !info.devices.is_active(profile.identity.to_device().id) {
            let (account, notice) =
                (account_key.to_id(), fetch_only_device_key(&session, &info.devices).await?);
            let store = profile.profile.write(move |database| {
                notice.map_or(Ok(()), |notice| queue_notice(database, account, notice))?;
                added_at.store(database)?;
                store_cursor(database, cursor)
            });
            store.await?;
        }
        let devices =
            add_device(&federation, &session, &account_key, profile.identity.to_device()).await?;
        profile
            .complete_and_report(
                Location::new(&federation, info.route.home, RouteRank::default()),
                Some(&devices),
                devices.clone(),
            )
            .await
    }
}

/// Returns the notice with which the account's only device detects a later restore. Once a second
/// device sends, the home's highest key no longer reveals that.
async fn fetch_only_device_key(
    session: &DeviceSession,
    list: &DeviceList,
) -> Result<Option<Notice>> {
    let [device] = Vec::from_iter(list.iter_active())[..] else { return Ok(None) };
    match session.get_highest_key().await {
        Ok(MessageKey::MIN) => Ok(None),
        result => result.map(|key| Some(Notice::OnlyDeviceKey { device: device.id, key })),
    }
}

pub(crate) async fn prepare_import(
    options: ClientOptions,
    export: &str,
    passphrase: &str,
) -> Result<(IncompleteProfile, SecretKey, Location)> {
    let text: String = export.trim_start_matches('\u{feff}').split_whitespace().collect();
    let bytes = text.strip_prefix(PREFIX).and_then(|text| BASE64_STANDARD.decode(text).ok());
    let (salt, ciphertext) =
        bytes.as_deref().and_then(<[u8]>::split_first_chunk).ok_or_else(|| {
            Error::InvalidArgument(format!("the exported key is not `{PREFIX}` followed by base64"))
        })?;
    let key = derive_key(passphrase, *salt).await?;
    let (KeyExport { account_seed, location }, settings, route, policy) =
        decrypt_once(&key, PREFIX.as_bytes(), ciphertext)
            .and_then(|plaintext| decode_export(&plaintext))
            .ok_or_else(|| {
                Error::InvalidArgument(
                    "the passphrase is wrong, or the exported key is damaged".to_owned(),
                )
            })?;
    let account_key = SecretKey::from_seed(account_seed);
    let profile =
        IncompleteProfile::create(options, Some(account_key.to_id()), Some(account_seed)).await?;
    let store = profile.profile.write(move |database| {
        crate::addresses::UnknownOwnAddress.store(database)?;
        route.map_or(Ok(()), |route| store_committed_route(database, route))?;
        if let (Some(policy), None) = (policy, StandbyPolicy::load(database)?) {
            policy.store(database)?;
        }
        match StoredSettings::load(database)? {
            Some(_) => Ok(()),
            None => StoredSettings::from(settings).store(database),
        }
    });
    store.await?;
    Ok((profile, account_key, location))
}

/// The settings, the route and the policy are absent from the exports of earlier releases.
fn decode_export(
    plaintext: &[u8],
) -> Option<(KeyExport, AccountSettings, Option<CommittedRoute>, Option<StandbyPolicy>)> {
    decode(plaintext)
        .or_else(|_| {
            decode(plaintext).map(|(export, settings, route)| (export, settings, route, None))
        })
        .or_else(|_| decode(plaintext).map(|(export, settings)| (export, settings, None, None)))
        .or_else(|_| {
            decode(plaintext).map(|export| (export, AccountSettings::default(), None, None))
        })
        .ok()
}

/// Argon2id with RFC 9106's second recommended parameters: 64 MiB, 3 passes and 4 lanes.
async fn derive_key(passphrase: &str, salt: [u8; 16]) -> Result<[u8; 32]> {
    let passphrase = passphrase.to_owned();
    run_blocking(move || {
        let mut key = [0; 32];
        Params::new(64 * 1024, 3, 4, None)
            .map(|parameters| Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters))
            .and_then(|argon2| argon2.hash_password_into(passphrase.as_bytes(), &salt, &mut key))
            .map_err(|error| {
                Error::InvalidArgument(format!("cannot hash the passphrase: {error}"))
            })?;
        Ok(key)
    })
    .await
}

const PREFIX: &str = "vireo-account-key-1:";
