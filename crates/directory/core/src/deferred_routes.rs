//! Routes that a skipped exporter has reported before their skipped destination.
//!
//! That destination may discard an import which the repair has voided, so they apply only once it
//! is decommissioned without a report. They then keep the former home from serving older copies.

use vireo_protocol::directory::Admission;
use vireo_protocol::{CommittedRoute, RelayId};
use vireo_state::{ReadError, ScanLimit};

use crate::history::read_head;
use crate::rows::DEFERRED_ROUTES;
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Keeps `route`, which `caller` may not restore, if the repair would have accepted it in time.
    pub(crate) fn defer_route(
        &mut self,
        caller: RelayId,
        route: CommittedRoute,
    ) -> Result<(), ReadError> {
        let key = DEFERRED_ROUTES.join(&route.home.0).join(&route.account.0);
        let generation = read_head(self.state)?.get_generation();
        let stored = key.read(self.state)?.map(|(generation, route)| (generation, route.rank()));
        if stored < Some((generation, route.rank()))
            && self.get_admission(caller)?.is_some_and(|item| item != Admission::Decommissioned)
            && self.is_report_missing(caller)?
            && self.is_report_missing(route.home)?
        {
            key.write(self.state, &(generation, route));
        }
        Ok(())
    }

    pub(crate) fn has_deferred_routes(&mut self, home: RelayId) -> Result<bool, ReadError> {
        let limit = ScanLimit::from_row_count(1);
        Ok(!DEFERRED_ROUTES.join(&home.0).scan(self.state, &[], limit)?.rows.is_empty())
    }

    /// Applies one page of the routes to `home` if that is lost, or deletes one if it has reported.
    pub(crate) fn resolve_deferred_routes(&mut self, home: RelayId) -> Result<(), RequestError> {
        let generation = read_head(self.state)?.get_generation();
        let is_missing = self.is_unreported(home)?;
        if generation == 0
            || (is_missing && self.get_admission(home)? != Some(Admission::Decommissioned))
        {
            return Ok(());
        }
        let (prefix, mut routes) = (DEFERRED_ROUTES.join(&home.0), Vec::new());
        for (_, (deferred_generation, route)) in
            prefix.scan(self.state, &[], PAGE_LIMIT)?.decode_rows()?
        {
            prefix.join(&route.account.0).delete(self.state);
            routes.extend((is_missing && deferred_generation == generation).then_some(route));
        }
        // A former home that has served since the repair has messages that the destination lacks.
        self.store_routes(&routes, |transaction, _, current| {
            current.map_or(Ok(true), |current| transaction.is_held(current.home))
        })?;
        Ok(())
    }
}

/// About 1 MiB of registers in one transaction.
const PAGE_LIMIT: ScanLimit = ScanLimit::from_row_count(4096);
