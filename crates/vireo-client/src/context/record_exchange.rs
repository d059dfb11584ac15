//! Merges the profile's copy of the settings record with the directory's.

use vireo_directory_client::{DirectoryClient, DirectoryError};
use vireo_protocol::directory::{
    ReadSettings, RecordDeviceList, RecordSettings, SealedSettings, TypedRequest,
};
use vireo_protocol::{
    AccountId, CommittedRoute, ErrorCode, FederationId, SecretKey, Signed, StandbyPolicy, encode,
};

use crate::crypto::settings::{open_settings, seal_settings};
use crate::profile::Profile;
use crate::profile::device_lists::{load_device_list, load_revocations};
use crate::profile::properties::Property;
use crate::settings_record::SettingsRecord;
use crate::{Error, Result};

/// Access to the record of `account`, on connections that end with it.
pub(crate) struct RecordExchange<'a> {
    pub directory: DirectoryClient,
    pub profile: &'a Profile,
    pub federation: FederationId,
    pub account: AccountId,
    /// The account key, or else the device's.
    pub key: &'a SecretKey,
}

impl RecordExchange<'_> {
    /// Merges the directory's copy into the profile's, and returns the result.
    pub async fn fetch_record(&self) -> Result<SettingsRecord> {
        self.merge_into_profile(self.read_record().await?.unwrap_or_default().1).await
    }

    /// Merges the two copies, applies `update`, and stores the result in both. Returns it, and `false` if the
    /// directory is of ae6e30d, which has no copy.
    pub async fn update_record(
        &self,
        update: impl Fn(&mut SettingsRecord),
    ) -> Result<(SettingsRecord, bool)> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let stored = self.read_record().await?;
            let (is_shared, (previous, shared)) = (stored.is_some(), stored.unwrap_or_default());
            let mut record = self.merge_into_profile(shared.clone()).await?;
            update(&mut record);
            if !is_shared || self.write_record(previous, &shared, record.to_shared_part()).await? {
                self.merge_into_profile(record.clone()).await?;
                return Ok((record, is_shared));
            }
        }
        let detail =
            format!("other devices have replaced the settings record {MAX_ATTEMPT_COUNT} times");
        Err(Error::Unreachable(detail))
    }

    /// Returns `None` if the directory stores no records.
    async fn read_record(&self) -> Result<Option<(Option<SealedSettings>, SettingsRecord)>> {
        let sealed = match self.execute_request(ReadSettings(self.account)).await {
            Ok(Some(sealed)) => sealed.authenticate(self.federation)?.into_inner().record,
            Ok(None) => return Ok(Some(Default::default())),
            Err(error) if error.is_refusal(ErrorCode::InvalidRequest) => return Ok(None),
            Err(error) => return Err(error),
        };
        if sealed.account != self.account {
            let detail = format!(
                "got the settings of {}, expected those of {}",
                sealed.account, self.account
            );
            return Err(Error::RelayMisbehaved(detail));
        }
        let record = open_settings(&sealed, self.key).and_then(|bytes| {
            SettingsRecord::decode_untrusted(
                &bytes,
                self.federation,
                self.account,
                sealed.incarnation,
            )
        });
        // The account key decrypts every valid record, so it may replace one that it cannot read.
        let record = record.or_else(|| self.has_account_key().then(Default::default));
        Ok(Some((Some(sealed), record.ok_or(Error::MissingAccountKey)?)))
    }

    async fn merge_into_profile(&self, other: SettingsRecord) -> Result<SettingsRecord> {
        let merge = self.profile.write(move |database| {
            let policy = Signed::<StandbyPolicy>::load(database)?;
            SettingsRecord::update_stored(database, |record| {
                record.merge(other);
                policy.iter().for_each(|policy| record.observe_policy(policy));
            })
        });
        merge.await
    }

    /// Replaces `previous`, whose content is `shared`. Returns `false` if another device was first.
    async fn write_record(
        &self,
        previous: Option<SealedSettings>,
        shared: &SettingsRecord,
        record: SettingsRecord,
    ) -> Result<bool> {
        let account = self.account;
        let load = self.profile.read(move |database| {
            let revoked = load_revocations(database, account)?;
            Ok((CommittedRoute::load(database)?, load_device_list(database, account)?, revoked))
        });
        let (route, known_list, mut revoked) = load.await?;
        let (version, previous_list) =
            previous.map_or((0, None), |sealed| (sealed.version, sealed.devices));
        let previous_devices = previous_list.iter().flat_map(|list| &list.devices);
        revoked.extend(previous_devices.filter(|device| device.revoked).map(|device| device.id));
        let devices = (known_list.into_iter().chain(previous_list.clone()))
            .max_by_key(|list| list.version)
            .filter(|list| list.devices.len() <= RecordDeviceList::MAX_DEVICE_COUNT);
        if record == *shared && (version == 0 || devices == previous_list) {
            return Ok(true);
        }
        let mut sealed = SealedSettings {
            account,
            version: version.saturating_add(1),
            incarnation: route.map_or(1, |route| route.incarnation),
            writer: (!self.has_account_key()).then(|| self.key.to_id()),
            devices,
            ephemeral_key: [0; 32],
            wrapped_keys: Vec::new(),
            ciphertext: Default::default(),
        };
        seal_settings(&mut sealed, &encode(&record), &revoked);
        self.execute_request(RecordSettings(Box::new(self.key.sign(self.federation, sealed)))).await
    }

    fn has_account_key(&self) -> bool {
        self.key.to_id::<AccountId>() == self.account
    }

    async fn execute_request<R: TypedRequest>(&self, request: R) -> Result<R::Output> {
        self.directory.execute_request(request).await.map_err(|error| match error {
            DirectoryError::Refused(error) => Error::Refused(error),
            error => Error::Unreachable(error.to_string()),
        })
    }
}

const MAX_ATTEMPT_COUNT: usize = 4;
