//! Compares the session's route with the directory's. A former home that still accepts logins
//! after a recovery gives the session no reason to look it up.

use std::sync::Arc;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_directory_client::DirectoryClient;
use vireo_protocol::{ApiError, Timestamp};

use crate::Result;
use crate::context::Context;
use crate::platform::time::sleep;
use crate::profile::properties::{Location, Property};

/// The times of the last checks, which all processes of a profile share.
#[derive(Serialize, Deserialize)]
struct RouteCheck {
    started_at: Timestamp,
    /// Includes a failure, but not a check that the end of its process interrupted.
    finished_at: Timestamp,
}

impl Property for RouteCheck {
    const NAME: &'static str = "route_check";
}

/// The directory's own list of its nodes. Unlike the one in [`Location`], no home can replace it.
#[derive(Serialize, Deserialize)]
struct DirectoryAddresses(Vec<String>);

impl Property for DirectoryAddresses {
    const NAME: &'static str = "directory_addresses";
}

#[derive(Debug, PartialEq)]
enum Urgency {
    Due,
    /// Processes that are shorter than a lookup would otherwise never finish one.
    Overdue,
}

impl Context {
    pub async fn run_route_checks(self: Arc<Self>) {
        loop {
            if let Err(error) = self.check_route_if_due().await {
                tracing::debug!(%error, "cannot check the route at the directory");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    #[allow(
        clippy::disallowed_methods,
        reason = "a former home must not control when it is checked"
    )]
    async fn check_route_if_due(&self) -> Result<()> {
        let guard = self.overdue_route_check.lock().await;
        let initial = DirectoryAddresses(self.federation.info().directory_addresses.clone());
        let start = self.profile.write(move |database| {
            let Some(urgency) = start_check(database, Timestamp::now())? else { return Ok(None) };
            let addresses = DirectoryAddresses::load(database)?.unwrap_or(initial);
            addresses.store(database)?;
            Ok(Some((urgency, addresses)))
        });
        let Some((urgency, mut addresses)) = start.await? else { return Ok(()) };
        let _guard = (urgency == Urgency::Overdue).then_some(guard);
        // The federation's client would keep its connections to all directory nodes open.
        let directory = self.federation.connect_to_directory(self.federation.info());
        directory.add_addresses(&addresses.0);
        let result = self.adopt_newer_route(&directory).await;
        if result.is_ok() {
            addresses.0 = directory.get_federation().directory_addresses;
        }
        let finish = self.profile.write(move |database| {
            let now = Timestamp::now();
            addresses.store(database)?;
            RouteCheck { started_at: now, finished_at: now }.store(database)
        });
        finish.await.and(result)
    }

    async fn adopt_newer_route(&self, directory: &DirectoryClient) -> Result<()> {
        // Any node answers this lookup, so read replicas share the load.
        let routes =
            directory.look_up_routes(&[self.account], |_| false).await.map_err(ApiError::from)?;
        let known_rank = self.session.state().borrow().route_rank;
        let route = routes.into_iter().flatten().find(|route| route.account == self.account);
        let Some(route) = route.filter(|route| route.rank() > known_rank) else {
            return Ok(());
        };
        self.federation.verify_record(&route)?;
        if let Some(descriptor) =
            directory.get_descriptor(route.home).await.map_err(ApiError::from)?
        {
            self.federation.add_descriptor(descriptor)?;
        }
        self.session.update_route(route);
        // The process may end before the session has logged in at the new home.
        self.update_location(Location::new(&self.federation, route.home, route.rank())).await
    }
}

/// Records the start of a check, if one is due. A clock that steps back does not suspend checks.
fn start_check(database: &Connection, now: Timestamp) -> Result<Option<Urgency>> {
    let compute_age = |time: Timestamp| Duration::from_millis(now.0.abs_diff(time.0));
    let last = RouteCheck::load(database)?
        .unwrap_or(RouteCheck { started_at: Timestamp(0), finished_at: now });
    if compute_age(last.started_at) < CHECK_INTERVAL {
        return Ok(None);
    }
    RouteCheck { started_at: now, ..last }.store(database)?;
    let is_overdue = compute_age(last.finished_at) >= OVERDUE_AGE;
    Ok(Some(if is_overdue { Urgency::Overdue } else { Urgency::Due }))
}

/// 2 million devices make 560 lookups a second, each with a handshake at every directory node.
const CHECK_INTERVAL: Duration = Duration::from_hours(1);
const OVERDUE_AGE: Duration = Duration::from_hours(24);
/// Short, because timers do not count the time for which the machine is suspended.
const POLL_INTERVAL: Duration = Duration::from_secs(120);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::MIGRATIONS;

    #[test]
    fn interrupted_checks_start_once_an_hour_and_are_overdue_after_a_day() {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(&MIGRATIONS.concat()).unwrap();
        let start_time = Timestamp::now();
        for (minute, expected) in [
            (0, Some(Urgency::Due)),
            (59, None),
            (60, Some(Urgency::Due)),
            (1440, Some(Urgency::Overdue)),
            (1441, None),
            (120, Some(Urgency::Due)),
        ] {
            let now = start_time + Duration::from_mins(minute);
            assert_eq!(start_check(&database, now), Ok(expected), "minute {minute}");
        }
    }
}
