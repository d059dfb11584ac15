//! A recovery that starts only if a move, which loses nothing, does not complete in time.
//!
//! Both routes have the same version, so at most one commits. The directory sees the claim only
//! once it has replaced the move, under the rule for any request: only a copy can be aborted.

use std::time::Duration;

use vireo_protocol::{ApiError, ErrorCode, MoveOrRecover, Placement, Register, RelayId, Route};

use super::PlacementHandler;
use crate::account::{create_moving_error, validate_initial_settings};
use crate::damage::ignore_damage;
use crate::store::{
    AccountEntry, DeferredClaim, PendingRoute, Stage, build_claim_limit_key,
    build_deferred_claim_key,
};
use crate::{RequestId, Result};

impl PlacementHandler<'_> {
    /// A repeated request can shorten the delay, but not extend it.
    pub fn handle_move_or_recovery(
        &mut self,
        entry: AccountEntry,
        request_id: RequestId,
        request: &MoveOrRecover,
    ) -> Result {
        let MoveOrRecover { move_route, recovery, settings, delay_ms } = request;
        let validity = validate_initial_settings(recovery, settings)
            .and_then(|()| self.validate_placement(recovery))
            .and_then(|()| validate_routes(move_route, &recovery.route));
        if let Err(error) = validity {
            self.transaction.send_reply(request_id, Err(error));
            return Ok(());
        }
        let placement = Placement { route: *move_route, initial_state: None };
        self.handle_placement(entry, request_id, &placement, None)?;
        let pending = self.transaction.read_entry(self.account)?.pending;
        let is_pending = pending.is_some_and(|pending| *pending.route == **move_route);
        let Some(initial_state) = recovery.initial_state.as_ref().filter(|_| is_pending) else {
            return Ok(());
        };
        let due_at = self.transaction.runtime.now + Duration::from_millis(*delay_ms).min(MAX_DELAY);
        let storage = match self.deferred_claim {
            Some(stored) if stored.due_at <= due_at => return Ok(()),
            Some(stored) => stored.storage,
            None => self.create_copy(initial_state, &settings.settings)?,
        };
        let claim = DeferredClaim { route: recovery.route, storage, due_at };
        self.transaction.write_row(&build_deferred_claim_key(self.account), &claim);
        Ok(())
    }

    /// Returns whether the move from the home in `register` can no longer be expected to complete.
    pub(super) fn is_deferred_claim_due(&mut self, register: &Register) -> Result<bool> {
        let home = register.route.home;
        let Some(claim) = self.deferred_claim else { return Ok(false) };
        if self.transaction.host.is_decommissioned(home) {
            return Ok(true);
        }
        let runtime = self.transaction.runtime;
        if !runtime.is_clock_trusted || runtime.now < claim.due_at {
            return Ok(false);
        }
        // The time in which this relay was down says nothing about the source.
        let extension =
            runtime.now.duration_since(claim.due_at).min(self.transaction.service_duration);
        Ok(extension >= MAX_COPY_EXTENSION
            || (self.is_import_idle(register.get_source()) && !self.extend_delay(claim, home)?))
    }

    /// Returns whether `claim` waits longer, because an election has extended the lease of the silent
    /// `home` or its takeover is late. Only the first answer of the directory sets the limit, so that
    /// neither elections nor the home can prevent the recovery.
    fn extend_delay(&mut self, mut claim: DeferredClaim, home: RelayId) -> Result<bool> {
        let (limit_key, now) = (build_claim_limit_key(self.account), self.transaction.runtime.now);
        let limit = ignore_damage(self.transaction.read_row(&limit_key))?.flatten();
        if limit.is_some_and(|limit| limit <= now) {
            return Ok(false);
        }
        let Some(delay) = self.transaction.host.get_claim_delay(home) else { return Ok(true) };
        let limit = limit.unwrap_or(now + delay.min(MAX_DELAY));
        claim.due_at = limit.min(now + RECHECK_INTERVAL);
        // A home that serves again has one more interval to start the move.
        self.transaction
            .write_row(&limit_key, if delay.is_zero() { &claim.due_at } else { &limit });
        self.transaction
            .write_row(&build_deferred_claim_key(self.account), self.deferred_claim.insert(claim));
        Ok(claim.due_at > now)
    }

    fn delete_claim_rows(&mut self) {
        self.transaction.delete_row(&build_deferred_claim_key(self.account));
        self.transaction.delete_row(&build_claim_limit_key(self.account));
    }

    /// Keeps the delay from running out while this relay itself prevents the move.
    pub(super) fn postpone_deferred_claim(&mut self) {
        self.raise_due_time(Duration::ZERO);
    }

    /// Gives the source time to answer after a stall of this relay or of the directory.
    pub(super) fn postpone_claim_after_stall(&mut self) {
        self.raise_due_time(RECHECK_INTERVAL);
    }

    /// Returns whether the deferred claim is due so soon that a suspension would count as a stall.
    pub(super) fn is_deferred_claim_near(&self) -> bool {
        let now = self.transaction.runtime.now;
        self.deferred_claim.is_some_and(|claim| claim.due_at <= now + 3 * RECHECK_INTERVAL)
    }

    fn raise_due_time(&mut self, delay: Duration) {
        let runtime = self.transaction.runtime;
        if let Some(claim) = &mut self.deferred_claim
            && runtime.is_clock_trusted
            && claim.due_at < runtime.now + delay
        {
            claim.due_at = runtime.now + delay;
            self.transaction.write_row(&build_deferred_claim_key(self.account), claim);
        }
    }

    /// Aborts the pending move, whose stage must be `Copy` or whose release is void, and starts the deferred claim.
    pub(super) fn start_deferred_claim(&mut self, entry: &mut AccountEntry) {
        let Some(DeferredClaim { route, storage, .. }) = self.deferred_claim.take() else { return };
        self.delete_claim_rows();
        self.fail_placement(entry, &create_moving_error());
        let pending = PendingRoute { route, storage: Some(storage), stage: Stage::Claim(None) };
        entry.pending = Some(Box::new(pending));
        self.send_pending_operation(entry);
    }

    /// A deferred claim exists only while its move is pending.
    pub(super) fn discard_obsolete_claim(&mut self, entry: &AccountEntry) {
        let pending_route = entry.pending.as_ref().map(|pending| pending.route.record);
        let is_obsolete =
            |claim: &mut DeferredClaim| pending_route != Some(convert_to_move(&claim.route));
        if let Some(claim) = self.deferred_claim.take_if(is_obsolete) {
            self.delete_claim_rows();
            self.schedule_deletion(claim.storage);
        }
    }
}

fn validate_routes(move_route: &Route, recovery: &Route) -> Result<(), ApiError> {
    if *move_route == convert_to_move(recovery) {
        return Ok(());
    }
    let detail = format!("move_route is {move_route:?}, expected {:?}", convert_to_move(recovery));
    Err(ApiError::new(ErrorCode::InvalidRequest, detail))
}

fn convert_to_move(recovery: &Route) -> Route {
    Route { incarnation: recovery.incarnation - 1, ..*recovery }
}

/// Bounds how long a source can postpone a recovery by sending slowly.
const MAX_COPY_EXTENSION: Duration = Duration::from_hours(1);
/// Above the longest backoffs of a dial and a pull together.
const RECHECK_INTERVAL: Duration = Duration::from_secs(25);
/// Above any practical lease, and far from an overflow of the due time.
const MAX_DELAY: Duration = Duration::from_hours(365 * 24);
