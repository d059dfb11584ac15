//! Requests to become an account's home, and their answers.

use vireo_protocol::limits::MAX_ROUTE_VERSION;
use vireo_protocol::{
    AccountResponse, AccountSettings, ApiError, CommittedRoute, ErrorCode, InitialSettings,
    Placement, PlacementStatus, Route,
};

use super::PlacementHandler;
use super::import::Import;
use crate::account::{
    RequestError, create_disk_full_error, create_moving_error, separate_refusal, validate_devices,
    validate_initial_settings, validate_standby_routes,
};
use crate::damage::ignore_damage;
use crate::store::{AccountEntry, PendingRoute, Stage};
use crate::{Host, RequestId, Result};

impl PlacementHandler<'_> {
    pub fn handle_placement(
        &mut self,
        mut entry: AccountEntry,
        request_id: RequestId,
        placement: &Placement,
        settings: Option<&InitialSettings>,
    ) -> Result {
        let route = placement.route.record;
        let validity =
            settings.map_or(Ok(()), |settings| validate_initial_settings(placement, settings));
        if let Err(error) = validity.and(separate_refusal(self.admit_placement(&entry, placement))?)
        {
            self.transaction.send_reply(request_id, Err(error));
            return Ok(());
        }
        // An accepted move fails only if a device learns of it.
        let is_copying = (entry.pending.as_ref())
            .is_some_and(|pending| *pending.route == route && pending.stage == Stage::Copy);
        if is_copying && let Some(error) = self.take_size_error() {
            self.fail_placement(&mut entry, &error);
            self.save_entry(&mut entry);
            self.transaction.send_reply(request_id, Err(error));
            return Ok(());
        }
        self.start_placement(&mut entry, placement, settings.map(|initial| &initial.settings))?;
        if find_outcome(&entry, &route).is_none()
            && entry.retry_at.is_some()
            && self.waiters.len() < MAX_WAITERS_PER_ACCOUNT
        {
            self.waiters.push((request_id, route));
        } else {
            self.send_placement_status(request_id, &entry, &route);
        }
        Ok(())
    }

    /// Answers the waiting requests whose route is decided, or all of them if `is_timeout`.
    pub(super) fn answer_waiters(&mut self, entry: &AccountEntry, is_timeout: bool) {
        let is_due = |route: &Route| {
            is_timeout || entry.retry_at.is_none() || find_outcome(entry, route).is_some()
        };
        for (request_id, route) in self.take_waiters(is_due) {
            self.send_placement_status(request_id, entry, &route);
        }
    }

    /// Answers the requests that wait behind another pending route although `current` has decided them.
    pub(super) fn refuse_superseded_waiters(&mut self, current: CommittedRoute) {
        for (request_id, route) in self.take_waiters(|route| route.rank() <= current.rank()) {
            self.transaction.send_reply(request_id, Err(create_conflict_error(&route, current)));
        }
    }

    /// Aborts the pending route, and answers the requests that wait for it with `error`.
    pub(super) fn fail_placement(&mut self, entry: &mut AccountEntry, error: &ApiError) {
        let Some(pending) = entry.pending.take() else { return };
        self.discard_import(pending.storage);
        for (request_id, _) in self.take_waiters(|route| *route == *pending.route) {
            self.transaction.send_reply(request_id, Err(error.clone()));
        }
    }

    /// Always admits a route that is pending or decided, because its device polls for the outcome.
    pub(super) fn admit_placement(
        &mut self,
        entry: &AccountEntry,
        placement: &Placement,
    ) -> Result<(), RequestError> {
        self.validate_placement(placement)?;
        let route = &placement.route.record;
        let is_pending = entry.pending.as_ref().is_some_and(|pending| *pending.route == *route);
        if is_pending || find_outcome(entry, route).is_some() {
            return Ok(());
        }
        self.check_restrictions(entry)?;
        if self.transaction.runtime.is_draining && !is_renewal(entry, route) {
            return Err(create_draining_error().into());
        }
        if !is_renewal(entry, route) {
            self.check_archives(entry)?;
        }
        if self.transaction.runtime.has_disk_space {
            Ok(())
        } else {
            Err(create_disk_full_error().into())
        }
    }

    /// A recovery leaves a permanent archive, so repeated recoveries would evade the account's quotas.
    fn check_archives(&mut self, entry: &AccountEntry) -> Result<(), RequestError> {
        // A damaged archive must not prevent the recovery from that damage.
        let mut byte_count = 0;
        for (_, storage) in &entry.archives {
            if let Some(header) =
                ignore_damage(self.transaction.read_row(&storage.header_key()))?.flatten()
            {
                byte_count +=
                    header.timeline_bytes + header.outbox_bytes + header.get_attachment_bytes();
            }
        }
        let account = self.account;
        let max_byte_count =
            self.transaction.config.max_timeline_bytes.saturating_mul(MAX_FULL_ARCHIVES);
        let archive_count = entry.archives.len();
        if archive_count < MAX_ARCHIVES && byte_count < max_byte_count {
            return Ok(());
        }
        let detail = format!(
            "this relay keeps {archive_count} archives of {account} with {byte_count} bytes; the \
             limits are {MAX_ARCHIVES} archives and {max_byte_count} bytes; choose another relay"
        );
        Err(ApiError::new(ErrorCode::NotAdmitted, detail).into())
    }

    pub(super) fn validate_placement(&self, placement: &Placement) -> Result<(), ApiError> {
        let route = &placement.route.record;
        let refuse_route = |detail: String| Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        if route.home != self.transaction.config.relay {
            return refuse_route(format!(
                "the route names {}; this relay is {}",
                route.home, self.transaction.config.relay
            ));
        }
        let is_registration = *route == Route::new(route.account, route.home);
        let is_valid = match &placement.initial_state {
            Some(_) => is_registration || (route.incarnation > 1 && !route.standby),
            None => route.version > 1 || route.hop.is_some(),
        };
        if !is_valid
            || !(1..=route.version).contains(&route.incarnation)
            || route.version > MAX_ROUTE_VERSION
        {
            return refuse_route(format!(
                "version {} and incarnation {} are not a registration or recovery with initial_state, or a move without it",
                route.version, route.incarnation
            ));
        }
        if let Some(initial_state) = &placement.initial_state {
            validate_devices(route.account, &initial_state.devices)?;
            validate_standby_routes(route, &initial_state.standby_routes)?;
        }
        Ok(())
    }

    /// Durably notes the route, unless it is decided or another one must be decided first.
    pub(super) fn start_placement(
        &mut self,
        entry: &mut AccountEntry,
        placement: &Placement,
        settings: Option<&AccountSettings>,
    ) -> Result {
        self.resume_placement(entry);
        let route = placement.route;
        let is_renewal = is_renewal(entry, &route);
        // Only a copy can be aborted: in every other stage the directory may commit the route.
        let get_priority = |route: &Route| (route.rank(), route.incarnation, !route.standby);
        let is_blocked = (is_renewal && (route.standby || entry.get_active_hosting().is_none()))
            || entry.pending.as_ref().is_some_and(|pending| {
                pending.stage != Stage::Copy || get_priority(&pending.route) >= get_priority(&route)
            });
        if is_blocked || find_outcome(entry, &route).is_some() {
            return Ok(());
        }
        let pending = match &placement.initial_state {
            _ if is_renewal => PendingRoute { route, storage: None, stage: Stage::Renew },
            None => PendingRoute { route, storage: None, stage: Stage::Copy },
            Some(initial_state) => {
                let stage = if route.version == 1 { Stage::Create } else { Stage::Claim(None) };
                let storage = self
                    .create_copy(initial_state, settings.unwrap_or(&AccountSettings::default()))?;
                PendingRoute { route, storage: Some(storage), stage }
            }
        };
        self.fail_placement(entry, &create_moving_error());
        entry.pending = Some(Box::new(pending));
        #[cfg(feature = "mutants")]
        crate::mutant::cache_uncommitted_route(&mut self.transaction, route.record);
        self.save_entry(entry);
        self.send_pending_operation(entry);
        Ok(())
    }

    fn send_placement_status(
        &mut self,
        request_id: RequestId,
        entry: &AccountEntry,
        route: &Route,
    ) {
        let result = find_outcome(entry, route).unwrap_or_else(|| {
            Ok(describe_progress(self.transaction.host, entry, self.import.as_ref()))
        });
        self.transaction.send_reply(request_id, result.map(AccountResponse::Placement));
    }

    fn take_waiters(&mut self, is_due: impl Fn(&Route) -> bool) -> Vec<(RequestId, Route)> {
        self.waiters.extract_if(.., |(_, route)| is_due(route)).collect()
    }
}

pub(super) fn describe_progress(
    host: &mut dyn Host,
    entry: &AccountEntry,
    import: Option<&Import>,
) -> PlacementStatus {
    match (entry.pending.as_ref().map(|pending| pending.stage), import) {
        (Some(Stage::Claim(Some(source))), _) => PlacementStatus::Claiming { source },
        (Some(Stage::Copy | Stage::Imported(_)), Some(import)) => import.get_progress(host),
        _ => PlacementStatus::AwaitingDirectory,
    }
}

fn is_renewal(entry: &AccountEntry, route: &Route) -> bool {
    entry.hosting.is_some_and(|hosting| route.is_move_from(&hosting.route))
}

/// Returns the result of `route` if this relay knows what was committed at or after its version.
fn find_outcome(entry: &AccountEntry, route: &Route) -> Option<Result<PlacementStatus, ApiError>> {
    let known = entry.get_newest_route()?;
    if *route == (Route { standby: route.standby, ..known.route }) {
        return Some(Ok(PlacementStatus::Complete(known)));
    }
    (known.rank() >= route.rank()).then(|| Err(create_conflict_error(route, known)))
}

pub(super) fn create_draining_error() -> ApiError {
    ApiError::new(ErrorCode::NotAdmitted, "the relay is draining or closing, and admits no account")
}

pub(super) fn create_conflict_error(requested: &Route, current: CommittedRoute) -> ApiError {
    // The route is the valid successor, so only the request can be at fault.
    if *requested == current.recover_at(requested.home) {
        let detail = format!(
            "the route raises the incarnation from {} to {}, so it is a recovery and needs initial_state",
            current.incarnation, requested.incarnation
        );
        return ApiError::new(ErrorCode::InvalidRequest, detail);
    }
    let detail = format!(
        "route version {} cannot be committed: the account is at {} with version {} and incarnation {}",
        requested.rank(),
        current.home,
        current.rank(),
        current.incarnation
    );
    ApiError::new(ErrorCode::RouteConflict, detail).with_route(current)
}

/// An account's archives may hold as many bytes as this many full timelines.
const MAX_FULL_ARCHIVES: u64 = 8;
/// Bounds the account's entry, and the rows of archives other than messages.
const MAX_ARCHIVES: usize = 64;
/// Further requests get the current progress at once.
const MAX_WAITERS_PER_ACCOUNT: usize = 8;
