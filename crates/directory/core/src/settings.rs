//! The encrypted settings of accounts, which must outlast their homes.

use std::time::Duration;

use vireo_protocol::directory::SealedSettings;
use vireo_protocol::{AccountId, Signed, Verified};
use vireo_state::RowSource;

use crate::rows::{DEVICE_LISTS, REGISTERS, SETTINGS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Stores `settings` if they follow the stored version, and returns whether they do.
    pub fn record_settings(
        &mut self,
        settings: Verified<Signed<SealedSettings>>,
    ) -> Result<bool, RequestError> {
        let (settings, now) = (settings.into_inner(), self.host.read_wall_clock());
        let register = REGISTERS.join(&settings.account.0).read(self.state)?;
        // An older list names a revoked device as the writer or as a reader.
        let newest_list = DEVICE_LISTS.join(&settings.account.0).read(self.state)?;
        let lists = settings.devices.as_ref().zip(newest_list);
        if register.is_none_or(|register| register.route.incarnation != settings.incarnation)
            || lists.is_some_and(|(list, (newest, _))| list.version < newest.version)
        {
            return Err(RequestError::OutdatedSettings);
        }
        let key = SETTINGS.join(&settings.account.0);
        let (stored, refilled_at) = key.read(self.state)?.unzip();
        if stored.map_or(0, |stored| stored.version) + 1 != settings.version {
            return Ok(false);
        }
        // A time beyond the burst is left by a clock that has stepped back.
        let limit = now + WRITE_INTERVAL * MAX_BURST_WRITE_COUNT;
        let refilled_at = refilled_at.filter(|time| (now..=limit).contains(time)).unwrap_or(now);
        if refilled_at + WRITE_INTERVAL > limit {
            return Err(RequestError::SettingsTooFrequent);
        }
        key.write(self.state, &(settings, refilled_at + WRITE_INTERVAL));
        Ok(true)
    }
}

/// Returns the stored settings of `account`.
pub fn read_settings(
    source: &mut impl RowSource,
    account: AccountId,
) -> Result<Option<Signed<SealedSettings>>, RequestError> {
    Ok(SETTINGS.join(&account.0).read(source)?.map(|(settings, _)| settings))
}

/// The token bucket of each account.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BURST_WRITE_COUNT: u32 = 32;

#[cfg(test)]
mod tests {
    use vireo_protocol::{ApiError, Device, DeviceList, EncryptionKey, ErrorCode, SecretKey};

    use super::*;
    use crate::tests::{TestDirectory, create_key};

    const ACCOUNT: u8 = 4;
    const DEVICE: u8 = 8;

    fn create_settings(version: u64) -> SealedSettings {
        SealedSettings {
            account: create_key(ACCOUNT).to_id(),
            version,
            incarnation: 1,
            writer: None,
            devices: None,
            ephemeral_key: [0; 32],
            wrapped_keys: Vec::new(),
            ciphertext: Default::default(),
        }
    }

    fn write_settings(
        directory: &mut TestDirectory,
        key: &SecretKey,
        settings: SealedSettings,
    ) -> Result<bool, ErrorCode> {
        let federation = directory.leader.config.federation;
        let settings = key.sign(federation, settings).authenticate(federation);
        let mut transaction = directory.begin_transaction();
        let record = |settings| transaction.record_settings(settings).map_err(ApiError::from);
        settings.and_then(record).map_err(|error| error.code)
    }

    #[test]
    fn only_the_next_version_is_stored_and_at_most_32_at_once() {
        let (mut directory, key) = (TestDirectory::with_claim(), create_key(ACCOUNT));
        for version in 1..=32 {
            for (version, expected) in [(version + 1, false), (version, true), (version, false)] {
                let result = write_settings(&mut directory, &key, create_settings(version));
                assert_eq!(result, Ok(expected));
            }
        }
        let result = write_settings(&mut directory, &key, create_settings(33));
        assert_eq!(result, Err(ErrorCode::RateLimited));
        assert_eq!(read_settings(&mut directory.state, key.to_id()).unwrap().unwrap().version, 32);
    }

    #[test]
    fn only_the_account_key_or_a_listed_device_writes_in_the_current_incarnation() {
        let mut directory = TestDirectory::with_claim();
        let federation = directory.leader.config.federation;
        let [account_key, device_key, other_key] = [ACCOUNT, DEVICE, 9].map(create_key);
        let sign_list = |key: &SecretKey, version, revoked| {
            let device =
                Device { id: device_key.to_id(), encryption_key: EncryptionKey([9; 32]), revoked };
            key.sign(
                federation,
                DeviceList { account: key.to_id(), version, devices: vec![device] },
            )
        };
        let with_list = |list| SealedSettings {
            writer: Some(device_key.to_id()),
            devices: Some(list),
            ..create_settings(1)
        };
        let current = sign_list(&account_key, 2, false);
        let verified = vireo_protocol::Verify::verify(current.clone(), federation).unwrap();
        directory.begin_transaction().record_device_list(verified).unwrap();
        let forged =
            Signed { signature: sign_list(&other_key, 2, false).signature, ..current.clone() };
        let unregistered = SealedSettings { account: other_key.to_id(), ..create_settings(1) };
        for (key, settings, expected) in [
            (&other_key, create_settings(1), Err(ErrorCode::InvalidSignature)),
            (&other_key, unregistered, Err(ErrorCode::StaleIncarnation)),
            (
                &account_key,
                SealedSettings { incarnation: 2, ..create_settings(1) },
                Err(ErrorCode::StaleIncarnation),
            ),
            (&device_key, with_list(forged), Err(ErrorCode::InvalidSignature)),
            (&device_key, with_list(sign_list(&other_key, 2, false)), Err(ErrorCode::Unauthorized)),
            (
                &device_key,
                with_list(sign_list(&account_key, 2, true)),
                Err(ErrorCode::Unauthorized),
            ),
            (
                &device_key,
                with_list(sign_list(&account_key, 1, false)),
                Err(ErrorCode::StaleIncarnation),
            ),
            (&device_key, with_list(current), Ok(true)),
        ] {
            assert_eq!(
                write_settings(&mut directory, key, settings.clone()),
                expected,
                "{settings:?}"
            );
        }
    }
}
