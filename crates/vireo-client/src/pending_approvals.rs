//! Finishes the approvals whose process ended between listing the device and sending it its keys.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountInfo, DeviceId, encode};

use crate::client::Context;
use crate::link::{LinkState, seal_inherited_state};
use crate::profile::properties::Property;
use crate::{LinkCode, Result};

/// Each approved code, and the state for its device from before the home listed it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingApprovals(Vec<(LinkCode, LinkState)>);

impl Property for PendingApprovals {
    const NAME: &'static str = "pending_approvals";
}

impl PendingApprovals {
    /// Returns the encoded state: that of an earlier approval if the device `is_listed`, because the
    /// inbox may have advanced since.
    pub fn add_approval(
        database: &Connection,
        code: LinkCode,
        mut state: LinkState,
        is_listed: bool,
    ) -> Result<Vec<u8>> {
        let mut pending = Self::load(database)?.unwrap_or_default();
        let earlier =
            pending.0.extract_if(.., |(other, _)| other.device.id == code.device.id).last();
        if let Some((_, mut earlier)) = earlier.filter(|_| is_listed) {
            earlier.0.account_seed = state.0.account_seed;
            state = earlier;
        }
        let bytes = encode(&state);
        pending.0.push((code, state));
        pending.store(database).map(|()| bytes)
    }

    pub fn remove_approval(database: &Connection, device: DeviceId) -> Result<()> {
        let mut pending = Self::load(database)?.unwrap_or_default();
        pending.0.retain(|(code, _)| code.device.id != device);
        pending.store(database)
    }
}

impl Context {
    /// Sends the keys to each approved device that `info` lists. It adds no device to the list.
    pub async fn finish_approvals(&self, info: &AccountInfo) -> Result<()> {
        let pending = self.profile.read(PendingApprovals::load).await?.unwrap_or_default();
        let Some(sender) = self.get_sender().filter(|_| !pending.0.is_empty()) else {
            return Ok(());
        };
        let list = info.devices.record.clone();
        let finish = self.profile.write(move |database| {
            // An approval advances this flow's key, which the outbox's check for a restore must read first.
            let sql = "SELECT 1 FROM outbox_queued CROSS JOIN outbox USING (id)
                       WHERE recipient = ? AND job IS NULL";
            if database.prepare_cached(sql)?.exists([sender.account.0])? {
                return Ok(());
            }
            for (code, state) in PendingApprovals::load(database)?.unwrap_or_default().0 {
                if sender.now > code.expires_at + APPROVAL_TIMEOUT {
                    PendingApprovals::remove_approval(database, code.device.id)?;
                } else if list.is_active(code.device.id) {
                    seal_inherited_state(database, &sender, &code, &encode(&state))?;
                }
            }
            Ok(())
        });
        finish.await.map(|()| self.outbox_wakeup.notify_one())
    }
}

/// How long after the expiry of its code a new device still waits for the keys.
pub(crate) const APPROVAL_TIMEOUT: Duration = Duration::from_mins(5);
