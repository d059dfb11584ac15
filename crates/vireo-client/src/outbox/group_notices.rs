//! Seals the notices about a group's members. The accounts that get the same one share an upload.

use std::collections::{BTreeMap, HashMap};

use vireo_protocol::{AccountId, Device};

use super::budget::compute_cost;
use super::sealing::Batch;
use super::transaction::Output;
use crate::crypto::sealer::Delivery;
use crate::groups::exchange::GroupState;
use crate::profile::outbox::{self as table, GroupJob, RowId};
use crate::{GroupId, Result};

#[derive(Default)]
pub(super) struct NoticeBatch {
    /// By plaintext and silence, the notices that are the next row of their account.
    deliveries: BTreeMap<(Vec<u8>, bool), Vec<Delivery>>,
    states: HashMap<GroupId, Option<GroupState>>,
}

impl Batch<'_> {
    /// Leaves the row `row_id` to [`Self::seal_notices`], and returns `None`. Otherwise seals or cancels it, and
    /// returns its cost.
    pub fn add_notice(
        &mut self,
        (row_id, account): (RowId, AccountId),
        devices: Vec<Device>,
        group: GroupId,
        job: &GroupJob,
    ) -> Result<Option<usize>> {
        let (groups, batch) = (self.to_groups(), &mut self.groups.notices);
        let Some(plaintext) = groups.encode_job(&mut batch.states, account, group, job)? else {
            return table::cancel_row(self.database, row_id).map(|()| Some(compute_cost(&[])));
        };
        let delivery = Delivery { row_id, account, devices };
        let is_silent = !matches!(job, GroupJob::Records { is_invitation: true, .. });
        // The own flow's rows must precede the keys that are reserved for copies.
        if account == self.sender.account {
            return self.seal_notice(&[delivery], &plaintext, is_silent).map(Some);
        }
        batch.deliveries.entry((plaintext, is_silent)).or_default().push(delivery);
        Ok(None)
    }

    /// Seals the deferred notices until they have used `free_bytes`. Returns the rest.
    pub fn seal_notices(&mut self, mut free_bytes: usize, output: &mut Output) -> Result<usize> {
        while let Some(((plaintext, is_silent), deliveries)) =
            self.groups.notices.deliveries.pop_first()
        {
            if free_bytes == 0 {
                output.is_budget_exhausted = true;
                break;
            }
            free_bytes =
                free_bytes.saturating_sub(self.seal_notice(&deliveries, &plaintext, is_silent)?);
            for Delivery { row_id, account, .. } in deliveries {
                self.defer_next_row(account, row_id, output)?;
            }
        }
        Ok(free_bytes)
    }

    fn seal_notice(
        &mut self,
        deliveries: &[Delivery],
        plaintext: &[u8],
        is_silent: bool,
    ) -> Result<usize> {
        let keys = self.sealer.encrypt_group_notice(deliveries, plaintext, is_silent)?;
        for (delivery, key) in deliveries.iter().zip(keys) {
            table::store_job_key(self.database, delivery.row_id, key)?;
        }
        Ok(deliveries.len() * compute_cost(plaintext))
    }
}
