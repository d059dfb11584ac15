//! Keeps a process that is still logged in at a former home from sealing and submitting.
//!
//! Its row would be refused and get a new key, after the rows that another process has sealed since.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::CommittedRoute;

use crate::Result;
use crate::profile::properties::Property;

/// The first route of the highest incarnation in which a process has logged in.
#[derive(Serialize, Deserialize)]
struct SealingRoute(CommittedRoute);

impl Property for SealingRoute {
    const NAME: &'static str = "sealing_route";
}

/// Records the verified `route` of a login. Returns the stored route if it has a higher incarnation.
pub(super) fn record_login_route(
    database: &Connection,
    route: CommittedRoute,
) -> Result<Option<CommittedRoute>> {
    let stored = SealingRoute::load(database)?.map(|stored| stored.0);
    if stored.map_or(1, |stored| stored.incarnation) < route.incarnation {
        SealingRoute(route).store(database)?;
    }
    Ok(stored.filter(|stored| stored.incarnation > route.incarnation))
}
