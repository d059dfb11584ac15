//! Collects the block observations and reports of the account's other devices.

use std::collections::BTreeSet;

use vireo_protocol::{AccountId, Cursor, DeviceId, ErrorCode, KeyQuery, Verify};

use crate::Result;
use crate::blocks::history::store_block_report;
use crate::blocks::reports::{BlockReports, await_reports};
use crate::context::Context;
use crate::device_list::list_active_ids;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::notice::Notice;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::scan_cursor::load_scan_start;

impl Context {
    /// Merges the observations in the entries that neither the inbox nor the scan has passed.
    pub async fn fetch_block_observations(&self) -> Result<()> {
        let (mut pages, mut cursor) =
            (PageReader::new(self), self.profile.read(load_scan_start).await?);
        while let Some(items) = pages.read_page(&mut cursor).await? {
            for (Cursor { incarnation, .. }, envelope, notice) in
                items.iter().filter_map(Item::decode_notice)
            {
                if let Notice::Blocks { observations } = notice
                    && envelope.message.flow.sender == self.account
                    && envelope.verify(self.federation.id()).is_ok()
                {
                    let device = envelope.message.flow.device;
                    let store = self.profile.write(move |database| {
                        store_block_report(database, incarnation, device, &observations)
                    });
                    store.await?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether each other device has reported in `incarnation`, or has not connected in it.
    ///
    /// A library of any release publishes prekeys when it first connects to a new home, and repeats its
    /// own blocks. A device that is not known to be linked or to have published prekeys gives no such evidence.
    pub async fn has_all_block_reports(&self, incarnation: u64) -> Result<bool> {
        let (account, own_device) = (self.account, self.device_key.to_id());
        let load = move |database: &_| BlockReports::load_for_incarnation(database, incarnation);
        let reports = self.profile.read(load).await?;
        if reports.is_report_awaited() {
            return Ok(false);
        }
        let list = self.profile.read(move |database| load_own_device_list(database, account));
        let mut unreported = &list_active_ids(&list.await?.record) - &reports.reported_devices;
        unreported.remove(&own_device);
        if unreported.is_empty() {
            return Ok(true);
        }
        let connected = self.list_devices_with_prekeys(account, &unreported).await?;
        let store = self.profile.write(move |database| {
            await_reports(database, account, incarnation, unreported, &connected)
        });
        store.await
    }

    /// Claims a one-time prekey of each of `devices` that has one.
    async fn list_devices_with_prekeys(
        &self,
        account: AccountId,
        devices: &BTreeSet<DeviceId>,
    ) -> Result<BTreeSet<DeviceId>> {
        let query = KeyQuery { account, claim_devices: devices.iter().copied().collect() };
        match self.session.get_keys(query).await {
            Err(error) if error.is_refusal(ErrorCode::AccountClosed) => Ok(devices.clone()),
            result => Ok(result?.prekeys.iter().map(|prekey| prekey.device).collect()),
        }
    }
}
