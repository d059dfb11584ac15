//! The timeline entry for a move that the user did not ask for.
//!
//! A device derives it from the signed route, so it needs nothing of the new home, which may run an
//! earlier release. Each device that notices the move queues a notice, and the first one counts.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{RelayId, Route, RouteRank};

use crate::payload::notice::Notice;
use crate::profile::outbox::{Job, RowId, queue_job};
use crate::profile::properties::Property;
use crate::{EntryKind, Result};

/// What this device knows of the account's moves.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct HomeChanges {
    /// The newest route that it has checked.
    pub route: Option<Route>,
    /// That of the last `HomeChanged` entry.
    shown_rank: RouteRank,
    /// The outbox row of its own notice, until any notice has been read.
    pub notice_row: Option<RowId>,
}

impl Property for HomeChanges {
    const NAME: &'static str = "home_changes";
}

impl HomeChanges {
    pub fn load_or_default(database: &Connection) -> Result<Self> {
        Ok(Self::load(database)?.unwrap_or_default())
    }

    /// Returns whether `route` is newer than the checked one.
    pub fn is_behind(&self, route: &Route) -> bool {
        self.route.is_none_or(|known| known.rank() < route.rank())
    }
}

/// Records `route`, and queues its notice if `is_reported` and no entry covers it.
pub(crate) fn record_route(
    database: &Connection,
    route: Route,
    is_reported: bool,
) -> Result<Option<RowId>> {
    let mut changes = HomeChanges::load_or_default(database)?;
    if changes.is_behind(&route) {
        let (rank, home) = (route.rank(), route.home);
        let previous_home = changes.route.replace(route).map(|known| known.home);
        if is_reported && rank > changes.shown_rank {
            let job = Job::Notice(Notice::HomeChanged { rank, home, previous_home });
            changes.notice_row = Some(queue_job(database, route.account, &job, &[])?);
        }
        changes.store(database)?;
    }
    Ok(changes.notice_row)
}

/// Returns the entry of a [`Notice::HomeChanged`].
pub(crate) fn show_home_change(
    database: &Connection,
    rank: RouteRank,
    home: RelayId,
    previous_home: Option<RelayId>,
) -> Result<EntryKind> {
    let changes = HomeChanges::load_or_default(database)?;
    if rank <= changes.shown_rank {
        return Ok(EntryKind::Control);
    }
    HomeChanges { shown_rank: rank, notice_row: None, ..changes }.store(database)?;
    Ok(EntryKind::HomeChanged { home, previous_home })
}

/// Keeps later calls from waiting for a notice that the home has refused or dropped.
pub(crate) fn forget_notice_row(database: &Connection) -> Result<()> {
    HomeChanges { notice_row: None, ..HomeChanges::load_or_default(database)? }.store(database)
}
