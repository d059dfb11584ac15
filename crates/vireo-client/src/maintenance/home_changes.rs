//! Notices a move that the user did not ask for.

use vireo_protocol::{RelayId, Route};

use crate::Result;
use crate::context::Context;
use crate::home_changes::{HomeChanges, record_route};
use crate::profile::outbox::RowId;

impl Context {
    /// Queues the notice for the current `route`, if it needs one. Returns the outbox row of a notice
    /// that this device has not read yet.
    pub async fn report_home_change(&self, route: Route) -> Result<Option<RowId>> {
        let changes = self.profile.read(HomeChanges::load_or_default).await?;
        if !changes.is_behind(&route) {
            return Ok(changes.notice_row);
        }
        let is_reported = route.standby
            && match changes.route {
                Some(previous) => !self.is_same_fleet(previous.home, route.home).await,
                None => true,
            };
        let row = self.profile.write(move |database| record_route(database, route, is_reported));
        Ok(row.await?.inspect(|_| self.outbox_wakeup.notify_one()))
    }

    /// Both relays must confirm it: `home` alone could list `previous_home` to hide the move.
    async fn is_same_fleet(&self, previous_home: RelayId, home: RelayId) -> bool {
        let Ok(Some(record)) = self.federation.fetch_fleet(home).await else { return false };
        record.cells.contains(&previous_home)
            && matches!(
                self.federation.fetch_fleet(previous_home).await,
                Ok(Some(previous)) if record.is_shared_with(home, &previous, previous_home)
            )
    }
}
