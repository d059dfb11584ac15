//! The approvals of new devices, from the listing of a device until its keys are sealed.

pub(crate) mod code;
pub(crate) mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{DeviceId, DeviceList, Timestamp, encode};

use self::code::CODE_LIFETIME;
use self::state::{LinkState, seal_inherited_state};
use crate::crypto::sealer::Sender;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::RowId;
use crate::profile::properties::{Identity, Property};
use crate::{LinkCode, Result};

/// Each approved code, and the state for its device from before the home listed it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingApprovals(Vec<(LinkCode, LinkState)>);

impl Property for PendingApprovals {
    const NAME: &'static str = "pending_approvals";
}

/// What this profile knows about the approvals of one device.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ApprovalRecord {
    /// Whether the first one has the account key. The later ones have it too, because a recovery can
    /// discard the first. `None` if that may be from another profile.
    pub has_account_key: Option<bool>,
    /// The last outbox row of the last one that this profile has sealed. `None` after a recovery.
    pub last_row_id: Option<RowId>,
    /// The incarnation of that approval or recovery, and the `expires_at` of a code of that time.
    last_request: Option<(u64, Timestamp)>,
}

impl ApprovalRecord {
    /// A `code` from after a recovery shows that the device has opened none of the discarded approvals.
    fn may_be_opened(&self, code: &LinkCode) -> bool {
        self.last_row_id.is_some()
            || self.last_request.is_none_or(|(_, expires_at)| expires_at >= code.expires_at)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ApprovalRecords(BTreeMap<DeviceId, ApprovalRecord>);

impl Property for ApprovalRecords {
    const NAME: &'static str = "approval_records";
}

impl ApprovalRecords {
    /// Marks the approvals that the recovery into `incarnation` has discarded by `now`. Returns whether
    /// a record has changed.
    pub fn mark_discarded(&mut self, incarnation: u64, now: Timestamp) -> bool {
        let mut has_changed = false;
        for record in self.0.values_mut() {
            if record.last_request.is_some_and(|(earlier, _)| earlier < incarnation) {
                record.last_row_id = None;
                record.last_request = Some((incarnation, now + CODE_LIFETIME));
                has_changed = true;
            }
        }
        has_changed
    }

    /// Returns whether the last approval of `device` precedes the recovery into `incarnation`.
    pub fn is_discarded(&self, device: DeviceId, incarnation: u64) -> bool {
        self.0.get(&device).is_some_and(|record| {
            record
                .last_request
                .is_some_and(|(earlier, _)| earlier < incarnation || record.last_row_id.is_none())
        })
    }

    /// Records that the device of `code` may have opened the approval of another profile. Returns whether it
    /// may instead have opened one of this profile with the account key.
    pub fn mark_foreign_approval(database: &Connection, code: &LinkCode) -> Result<bool> {
        let mut records = Self::load(database)?.unwrap_or_default();
        let earlier = records.0.insert(code.device.id, ApprovalRecord::default());
        let earlier = earlier.filter(|earlier| earlier.may_be_opened(code));
        records
            .store(database)
            .map(|()| earlier.is_some_and(|earlier| earlier.has_account_key == Some(true)))
    }
}

impl PendingApprovals {
    /// Keeps the state of an earlier approval if the device `is_listed`, because the inbox may have
    /// advanced since.
    pub fn add_approval(
        database: &Connection,
        code: LinkCode,
        mut state: LinkState,
        is_listed: bool,
    ) -> Result<()> {
        match Self::remove_approval(database, code.device.id)? {
            _ if !is_listed => {}
            Some((_, mut earlier)) => {
                earlier.0.account_seed = state.0.account_seed;
                state = earlier;
            }
            None => {
                let mut records = ApprovalRecords::load(database)?.unwrap_or_default();
                records.0.entry(code.device.id).or_default();
                records.store(database)?;
            }
        }
        let mut pending = Self::load(database)?.unwrap_or_default();
        pending.0.push((code, state));
        pending.store(database)
    }

    /// Seals the approval of the listed `device`, unless another task or process already has.
    pub fn seal_approval(
        database: &Connection,
        sender: &Sender,
        device: DeviceId,
    ) -> Result<ApprovalRecord> {
        let mut records = ApprovalRecords::load(database)?.unwrap_or_default();
        let earlier = records.0.remove(&device);
        let Some((code, mut state)) = Self::remove_approval(database, device)? else {
            return Ok(earlier.unwrap_or_default());
        };
        let earlier = earlier.filter(|earlier| earlier.may_be_opened(&code));
        if let Some(has_account_key) = earlier.and_then(|earlier| earlier.has_account_key) {
            let account_seed = Identity::load(database)?.and_then(|identity| identity.account_seed);
            state.0.account_seed = account_seed.filter(|_| has_account_key);
        }
        let record = ApprovalRecord {
            has_account_key: earlier
                .map_or(Some(state.0.account_seed.is_some()), |earlier| earlier.has_account_key),
            last_row_id: Some(seal_inherited_state(database, sender, &code, &encode(&state))?),
            last_request: Some((sender.incarnation, code.expires_at)),
        };
        let list = load_own_device_list(database, sender.account)?;
        records.0.retain(|id, _| list.is_active(*id));
        records.0.insert(device, record);
        records.store(database).map(|()| record)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Seals the approvals of the devices in `list`, and removes the expired ones.
    pub fn finish_approvals(
        database: &Connection,
        sender: &Sender,
        list: &DeviceList,
    ) -> Result<()> {
        // An approval advances this flow's key, which the outbox's check for a restore must read first.
        let sql = "SELECT 1 FROM outbox_queued CROSS JOIN outbox USING (id)
                       WHERE recipient = ? AND job IS NULL";
        if database.prepare_cached(sql)?.exists([sender.account.0])? {
            return Ok(());
        }
        for (code, _) in Self::load(database)?.unwrap_or_default().0 {
            if sender.now > code.expires_at + APPROVAL_TIMEOUT {
                Self::remove_approval(database, code.device.id)?;
            } else if list.is_active(code.device.id) {
                Self::seal_approval(database, sender, code.device.id)?;
            }
        }
        Ok(())
    }

    fn remove_approval(
        database: &Connection,
        device: DeviceId,
    ) -> Result<Option<(LinkCode, LinkState)>> {
        let mut pending = Self::load(database)?.unwrap_or_default();
        let approval = pending.0.extract_if(.., |(code, _)| code.device.id == device).last();
        pending.store(database).map(|()| approval)
    }
}

/// How long after the expiry of its code a new device still waits for the keys.
pub(crate) const APPROVAL_TIMEOUT: Duration = Duration::from_mins(5);
