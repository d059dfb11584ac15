//! Finishes the approvals whose process ended between listing the device and sending it its keys.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountInfo, DeviceId};

use crate::client::Context;
use crate::link::seal_inherited_state;
use crate::profile::properties::Property;
use crate::{LinkCode, Result};

/// Each approved code, and whether its device gets the account key.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingApprovals(Vec<(LinkCode, bool)>);

impl Property for PendingApprovals {
    const NAME: &'static str = "pending_approvals";
}

impl PendingApprovals {
    pub fn add_approval(
        database: &Connection,
        code: LinkCode,
        share_account_key: bool,
    ) -> Result<()> {
        let mut pending = Self::load_without(database, code.device.id)?;
        pending.0.push((code, share_account_key));
        pending.store(database)
    }

    pub fn remove_approval(database: &Connection, device: DeviceId) -> Result<()> {
        Self::load_without(database, device)?.store(database)
    }

    fn load_without(database: &Connection, device: DeviceId) -> Result<Self> {
        let mut pending = Self::load(database)?.unwrap_or_default();
        pending.0.retain(|(code, _)| code.device.id != device);
        Ok(pending)
    }
}

impl Context {
    /// Sends the keys to each approved device that `info` lists. It adds no device to the list.
    pub async fn finish_approvals(&self, info: &AccountInfo) -> Result<()> {
        let pending = self.profile.read(PendingApprovals::load).await?.unwrap_or_default();
        let Some(sender) = self.get_sender().filter(|_| !pending.0.is_empty()) else {
            return Ok(());
        };
        let (list, account_seed) = (info.devices.record.clone(), self.get_account_key()?.to_seed());
        let finish = self.profile.write(move |database| {
            // An approval advances this flow's key, which the outbox's check for a restore must read first.
            let sql = "SELECT 1 FROM outbox_queued CROSS JOIN outbox USING (id)
                       WHERE recipient = ? AND job IS NULL";
            if database.prepare_cached(sql)?.exists([sender.account.0])? {
                return Ok(());
            }
            for (code, share_account_key) in PendingApprovals::load(database)?.unwrap_or_default().0
            {
                if sender.now > code.expires_at + APPROVAL_TIMEOUT {
                    PendingApprovals::remove_approval(database, code.device.id)?;
                } else if list.is_active(code.device.id) {
                    let account_seed = share_account_key.then_some(account_seed);
                    seal_inherited_state(database, &sender, &code, account_seed)?;
                }
            }
            Ok(())
        });
        finish.await.map(|()| self.outbox_wakeup.notify_one())
    }
}

/// How long after the expiry of its code a new device still waits for the keys.
pub(crate) const APPROVAL_TIMEOUT: Duration = Duration::from_mins(5);
