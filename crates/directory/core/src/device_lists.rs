//! The device lists of accounts that have removed a device, which must outlast their homes.

use std::time::Duration;

use vireo_protocol::{AccountId, DeviceList, Signed, Verified};
use vireo_state::RowSource;

use crate::rows::{DEVICE_LISTS, REGISTERS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Stores `list` if its version is the highest, and returns the list that was stored before. One of
    /// an unregistered account is ignored, which bounds the rows.
    pub fn record_device_list(
        &mut self,
        list: Verified<Signed<DeviceList>>,
    ) -> Result<Option<Signed<DeviceList>>, RequestError> {
        let (list, now) = (list.into_inner(), self.host.read_wall_clock());
        let key = DEVICE_LISTS.join(&list.account.0);
        let (stored, stored_at) = key.read(self.state)?.unzip();
        if stored.as_ref().is_none_or(|stored| stored.version < list.version)
            && REGISTERS.join(&list.account.0).read(self.state)?.is_some()
        {
            if stored_at.is_some_and(|time| (time..time + MIN_WRITE_INTERVAL).contains(&now)) {
                return Err(RequestError::DeviceListTooFrequent);
            }
            key.write(self.state, &(list, now));
        }
        Ok(stored)
    }
}

/// Returns the stored device list of `account`.
pub fn read_device_list(
    source: &mut impl RowSource,
    account: AccountId,
) -> Result<Option<Signed<DeviceList>>, RequestError> {
    Ok(DEVICE_LISTS.join(&account.0).read(source)?.map(|(list, _)| list))
}

/// For each account.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use vireo_protocol::Verify;

    use super::*;
    use crate::tests::{TestDirectory, create_key};

    #[test]
    fn only_a_higher_version_of_a_registered_account_is_stored_and_not_twice_in_a_second() {
        let mut directory = TestDirectory::with_claim();
        let (federation, registered, other) = (directory.leader.config.federation, 4, 5);
        for (seed, version, expected) in [
            (other, 2, Ok(None)),
            (registered, 2, Ok(Some(2))),
            (registered, 1, Ok(Some(2))),
            (registered, 3, Err(RequestError::DeviceListTooFrequent)),
        ] {
            let (key, devices) = (create_key(seed), Vec::new());
            let list = key.sign(federation, DeviceList { account: key.to_id(), version, devices });
            let result =
                directory.begin_transaction().record_device_list(list.verify(federation).unwrap());
            let stored = read_device_list(&mut directory.state, key.to_id()).unwrap();
            assert_eq!(result.map(|_| stored.map(|list| list.version)), expected);
        }
    }
}
