//! Finishes the approvals whose process ended between listing the device and sending it its keys.

use vireo_protocol::AccountInfo;

use crate::Result;
use crate::approvals::{ApprovalRecords, PendingApprovals};
use crate::context::Context;
use crate::profile::properties::Property;

impl Context {
    /// Sends the keys to each approved device that `info` lists. It adds no device to the list.
    pub async fn finish_approvals(&self, info: &AccountInfo) -> Result<()> {
        self.mark_discarded_approvals(info.route.incarnation).await?;
        let pending = self.profile.read(PendingApprovals::load).await?.unwrap_or_default();
        let Some(sender) = self.get_sender().filter(|_| !pending.is_empty()) else {
            return Ok(());
        };
        let list = info.devices.record.clone();
        let finish = self
            .profile
            .write(move |database| PendingApprovals::finish_approvals(database, &sender, &list));
        finish.await.map(|()| self.outbox_wakeup.notify_one())
    }

    async fn mark_discarded_approvals(&self, incarnation: u64) -> Result<()> {
        let mut records = self.profile.read(ApprovalRecords::load).await?.unwrap_or_default();
        let now = self.session.state().borrow().get_min_relay_time();
        let Some(now) = now.filter(|now| records.mark_discarded(incarnation, *now)) else {
            return Ok(());
        };
        let mark = self.profile.write(move |database| {
            let mut records = ApprovalRecords::load(database)?.unwrap_or_default();
            records.mark_discarded(incarnation, now);
            records.store(database)
        });
        mark.await
    }
}
