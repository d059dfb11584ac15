//! Decisions from the value of an account's register.
//!
//! No decision depends on the success, failure or timeout of a call. Each stays correct for a stale
//! value, because versions and epochs only rise.

use std::time::Duration;

use vireo_protocol::takeover::EPOCHS_PER_GENERATION;
use vireo_protocol::{
    ApiError, CommittedRoute, ErrorCode, PeerMessage, Register, RegisterOperation, RelayId,
    Release, Route, RouteRank,
};

use super::PlacementHandler;
use super::request::{create_conflict_error, create_draining_error};
use crate::store::{AccountEntry, Hosting, PendingRoute, Stage, StorageId, Timer, build_entry_key};
use crate::timer::{MAX_RETRY_DELAY, TimerKind, TimerProgress};
use crate::{Output, Reachability, Result, Rule};

impl PlacementHandler<'_> {
    pub fn handle_register(
        &mut self,
        mut entry: AccountEntry,
        register: Option<Register>,
    ) -> Result {
        let (account, original) = (self.account, entry.clone());
        match register {
            Some(register) if register.route.account == account => {
                self.transaction.host.update_route(register.route.route);
                if let Some(claim) =
                    register.claim.filter(|_| register.route.home == self.transaction.config.relay)
                    && claim.version > entry.claimed_version
                {
                    self.record_claim(&mut entry, &claim);
                }
                self.reconcile_hosting(&mut entry, &register)?;
                self.reconcile_pending_route(&mut entry, &register)?;
            }
            None if entry.pending.as_ref().is_some_and(|pending| is_unconfirmed(pending)) => {
                self.fail_placement(&mut entry, &ApiError::new_not_registered(account));
            }
            _ => {}
        }
        // No operation of an exporter commits a route, but another relay can commit a stored claim.
        if self.transaction.config.exporter.is_some()
            && entry.pending.as_ref().map(|pending| pending.route)
                != register.and_then(|register| register.claim)
        {
            self.fail_placement(&mut entry, &create_draining_error());
        }
        if entry != original {
            self.save_entry(&mut entry);
            self.answer_waiters(&entry, false);
        }
        if let Some(register) = register {
            self.refuse_superseded_waiters(register.route);
        }
        Ok(())
    }

    /// Only the destination ends a fence without a read. Another relay's route may be one that a
    /// restore of the directory has lost, and that no home has the data for.
    pub fn handle_route_update(
        &mut self,
        mut entry: AccountEntry,
        peer: RelayId,
        route: CommittedRoute,
    ) -> Result {
        self.transaction.host.update_route(route.route);
        if entry.hosting.is_some_and(|hosting| {
            hosting.fence_epoch.is_some() && route.rank() > hosting.route.rank()
        }) {
            if self.get_fence_destination() != Some(peer) || route.home != peer {
                self.send_operation(RegisterOperation::Read(route.account));
                return Ok(());
            }
            self.reconcile_hosting(&mut entry, &Register::new(route))?;
            self.save_entry(&mut entry);
            self.answer_waiters(&entry, false);
        }
        Ok(())
    }

    /// Within one incarnation, only the exporter can have released the account, with all its data.
    pub fn handle_departure(&mut self, mut entry: AccountEntry, route: CommittedRoute) -> Result {
        // An exporter does not trust the routes in the store that it runs.
        let config = self.transaction.config;
        let is_foreign = config.exporter.is_some() && route.home != config.relay;
        let Some(hosting) =
            entry.hosting.filter(|hosting| is_foreign || route.supersedes(&hosting.route))
        else {
            return Ok(());
        };
        self.transaction.host.update_route(route.route);
        if route.home == self.transaction.config.relay
            || (route.rank() == hosting.route.rank() && !is_foreign)
        {
            self.reconcile_hosting(&mut entry, &Register::new(route))?;
        } else {
            self.release_copy(&mut entry, route, route.incarnation == hosting.route.incarnation)?;
        }
        self.save_entry(&mut entry);
        Ok(())
    }

    pub fn handle_claim(&mut self, mut entry: AccountEntry, claim: &Route) {
        self.record_claim(&mut entry, claim);
        self.save_entry(&mut entry);
    }

    /// Repeats whatever the account's undecided state waits for.
    pub fn retry_placement(&mut self, mut entry: AccountEntry) -> Result {
        #[cfg(feature = "mutants")]
        if crate::Mutant::UnfenceOnTimeout.is_enabled(&self.transaction)
            && entry.hosting.is_some_and(|hosting| hosting.fence_epoch.is_some())
            && self.is_fence_timed_out()
        {
            self.unfence_account(&mut entry)?;
        }
        let account = self.account;
        if let Some(Hosting { route, fence_epoch: Some(fence_epoch), .. }) = entry.hosting {
            if self.is_fence_timed_out() {
                self.abort_move(&route, fence_epoch);
            } else {
                self.send_operation(RegisterOperation::Read(account));
            }
        }
        if entry.is_claimed() {
            self.send_operation(RegisterOperation::AcknowledgeClaim {
                account,
                version: entry.claimed_version,
            });
        }
        self.send_pending_operation(&entry);
        self.repeat_pull();
        entry.retry_at = None;
        if self.can_suspend_placement(&entry) {
            self.suspend_placement(&entry);
        } else {
            self.save_entry(&mut entry);
        }
        self.answer_waiters(&entry, true);
        Ok(())
    }

    /// Returns whether the account waits only for a silent source, and no device waits for it.
    fn can_suspend_placement(&self, entry: &AccountEntry) -> bool {
        entry.hosting.is_none()
            && entry.pending.as_ref().is_some_and(|pending| pending.stage == Stage::Copy)
            && self.waiters.is_empty()
            && self.transaction.runtime.is_clock_trusted
            && !self.is_deferred_claim_near()
            && self.is_import_stalled()
    }

    fn suspend_placement(&mut self, entry: &AccountEntry) {
        // An account's timers of one interval have the same key, so they cannot accumulate.
        let (account, now) = (self.account, self.transaction.runtime.now);
        let phase_ms = (now.0 + u64::from(account.0[1]) * SUSPENSION_MS / 256) % SUSPENSION_MS;
        let due_at = now + Duration::from_millis(SUSPENSION_MS - phase_ms);
        let (kind, storage) = (TimerKind::ResumePlacement, StorageId::default());
        let timer = Timer { kind, due_at, account, storage };
        self.transaction.write_timer(timer, &TimerProgress::default());
        self.transaction.write_row(&build_entry_key(account), entry);
    }

    /// Arms the `RetryPlacement` timer of a suspended placement.
    pub fn resume_placement(&mut self, entry: &mut AccountEntry) {
        if entry.pending.is_some() && entry.retry_at.is_none() {
            self.save_entry(entry);
        }
    }

    /// Stores `entry`, with a `RetryPlacement` timer for as long as it waits for the register.
    pub(super) fn save_entry(&mut self, entry: &mut AccountEntry) {
        self.discard_obsolete_claim(entry);
        let account = self.account;
        let create_timer = |due_at| Timer {
            kind: TimerKind::RetryPlacement,
            due_at,
            account,
            storage: StorageId::default(),
        };
        if entry.pending.is_none() && entry.hosting == entry.get_active_hosting() {
            if let Some(due_at) = entry.retry_at.take() {
                self.transaction.delete_row(&create_timer(due_at).to_key());
            }
        } else if entry.retry_at.is_none() {
            let due_at = *entry.retry_at.insert(self.transaction.runtime.now + MAX_RETRY_DELAY);
            self.transaction.write_timer(create_timer(due_at), &TimerProgress::default());
        }
        if *entry == AccountEntry::default() {
            self.transaction.delete_row(&build_entry_key(account));
        } else {
            self.transaction.write_row(&build_entry_key(account), entry);
        }
    }

    pub(super) fn send_pending_operation(&mut self, entry: &AccountEntry) {
        let Some(&PendingRoute { route, stage, .. }) = entry.pending.as_deref() else { return };
        self.send_operation(match stage {
            Stage::Create => RegisterOperation::Create(route),
            Stage::Renew => RegisterOperation::Renew(route),
            // A claim is sent only in a stage that is never aborted, because it may be committed later.
            Stage::Copy | Stage::Claim(None) => RegisterOperation::Read(route.account),
            Stage::Imported(release) => RegisterOperation::CommitMove { route, release },
            Stage::Claim(Some(_)) => RegisterOperation::Claim(route),
        });
    }

    pub(super) fn abort_move(&mut self, route: &Route, fence_epoch: u64) {
        self.transaction.record_rule(Rule::MoveAborting);
        self.send_operation(RegisterOperation::AbortMove {
            account: route.account,
            rank: route.rank(),
            fence_epoch,
        });
    }

    pub(super) fn send_operation(&mut self, operation: RegisterOperation) {
        self.transaction.outputs.push(Output::Directory(operation));
    }

    /// The claim is recorded in every state, because an import may yet turn out to be committed.
    fn record_claim(&mut self, entry: &mut AccountEntry, claim: &Route) {
        entry.claimed_version = entry.claimed_version.max(claim.version);
        self.transaction.record_rule(Rule::ClaimRecorded);
        self.send_operation(RegisterOperation::AcknowledgeClaim {
            account: claim.account,
            version: claim.version,
        });
    }

    fn reconcile_hosting(&mut self, entry: &mut AccountEntry, register: &Register) -> Result {
        let Some(hosting) = entry.hosting else { return Ok(()) };
        let route = register.route;
        if route.rank() < hosting.route.rank() {
            Ok(())
        } else if route.route == hosting.route.route {
            match hosting.fence_epoch {
                Some(fence_epoch) if register.fence_epoch > fence_epoch => {
                    let (epoch, destination) = (register.fence_epoch, self.get_fence_destination());
                    let is_undecided = get_generation(epoch) > get_generation(fence_epoch)
                        && self.transaction.host.may_lack_move(epoch, destination);
                    if is_undecided { Ok(()) } else { self.unfence_account(entry) }
                }
                // An exporter's release would also be valid for an account that it hosts itself.
                None if route.home == self.transaction.config.relay => {
                    self.fence_account(entry, register.fence_epoch)
                }
                _ => Ok(()),
            }
        } else if entry
            .pending
            .take_if(|pending| pending.stage == Stage::Renew && *pending.route == route.route)
            .is_some()
        {
            self.transaction.record_rule(Rule::Renewed);
            self.export = None;
            // The renewal may have won against a claim, during which the timers lapsed.
            self.restart_timers(*entry.hosting.insert(Hosting { route, ..hosting }))
        } else {
            // Any other successor has not necessarily received this data.
            let is_moved = hosting.fence_epoch.is_some()
                && route.rank() > hosting.route.rank()
                && route.incarnation == hosting.route.incarnation;
            self.release_copy(entry, route, is_moved)
        }
    }

    fn unfence_account(&mut self, entry: &mut AccountEntry) -> Result {
        let Some(hosting) = &mut entry.hosting else { return Ok(()) };
        hosting.fence_epoch = None;
        self.restart_timers(*hosting)?;
        self.transaction.record_rule(Rule::Unfenced);
        // A fence that ended early, after a restart of either side, delayed little.
        if self.export.is_some() && self.is_fence_timed_out() {
            self.cooldown_until = Some(self.transaction.runtime.uptime + FENCE_COOLDOWN);
            self.offers = None;
        }
        self.export = None;
        Ok(())
    }

    fn reconcile_pending_route(&mut self, entry: &mut AccountEntry, register: &Register) -> Result {
        let Some(pending) = entry.pending.as_deref() else { return Ok(()) };
        let (requested, current) = (pending.route.record, register.route);
        let is_predecessor = match pending.stage {
            Stage::Claim(_) => requested == current.recover_at(requested.home),
            _ => requested.is_move_from(&current),
        };
        #[cfg(feature = "mutants")]
        let is_predecessor = is_predecessor
            && !(crate::Mutant::HopOutranksOwnRoute.is_enabled(&self.transaction)
                && current.hop.is_some()
                && !requested.standby);
        if may_be_only_copy(pending, register)
            && self.transaction.host.is_decommissioned(current.home)
        {
            archive_import(entry);
        }
        let Some(pending) = entry.pending.as_deref() else { return Ok(()) };
        if current.route == requested
            && let Some(storage) = pending.storage.filter(|_| pending.stage != Stage::Copy)
        {
            let stage = pending.stage;
            (entry.pending, self.import) = (None, None);
            self.activate_copy(entry, current, storage, stage)?;
            if let Stage::Imported(release) = stage {
                self.transaction.send_message(release.source, PeerMessage::RouteUpdate(current));
            }
        } else if requested.standby
            && pending.stage == Stage::Copy
            && self.import.is_none()
            && self.transaction.runtime.is_draining
        {
            // The directory commits no standby route to a closing relay.
            self.fail_placement(entry, &create_draining_error());
        } else if requested.standby
            && matches!(pending.stage, Stage::Imported(release) if is_void(&release, register))
            && !may_be_only_copy(pending, register)
        {
            // The directory may refuse every attempt, so only a new offer starts another.
            self.transaction.record_rule(Rule::ImportDiscarded);
            self.fail_placement(entry, &create_conflict_error(&requested, current));
        } else if is_predecessor {
            self.continue_placement(entry, register)?;
        } else if current.rank() >= compute_predecessor_rank(&requested) {
            if let Stage::Imported(_) = pending.stage {
                self.transaction.record_rule(Rule::ImportDiscarded);
                if current.incarnation > requested.incarnation {
                    // The move may have been committed before the recovery, making this the only copy.
                    archive_import(entry);
                }
            }
            self.fail_placement(entry, &create_conflict_error(&requested, current));
        } else if is_unconfirmed(pending) {
            // The value may answer an operation from before the request, so a retry can succeed.
            let detail = format!(
                "route version {} does not follow the current version {}",
                requested.version, current.version
            );
            self.fail_placement(entry, &ApiError::new(ErrorCode::Moving, detail));
        }
        Ok(())
    }

    /// Continues a route whose predecessor is still the register's route.
    fn continue_placement(&mut self, entry: &mut AccountEntry, register: &Register) -> Result {
        let Some(pending @ &PendingRoute { route, storage, stage }) = entry.pending.as_deref()
        else {
            return Ok(());
        };
        let is_import_kept = may_be_only_copy(pending, register);
        let source = register.get_source();
        if stage == Stage::Copy
            && self.deferred_claim.is_none()
            && source == register.route.home
            && self.transaction.host.is_decommissioned(source)
        {
            let detail = format!(
                "the home {source} is decommissioned and cannot release the account; recover it instead"
            );
            self.fail_placement(entry, &ApiError::new(ErrorCode::NotAdmitted, detail));
            return Ok(());
        }
        self.count_source_silence();
        let is_claim_due =
            (stage == Stage::Copy || is_import_kept) && self.is_deferred_claim_due(register)?;
        // Both stages can still be aborted, and have not involved the current home.
        let is_starting = is_claim_due
            || (matches!(stage, Stage::Copy | Stage::Claim(None)) && self.import.is_none());
        // The device of an accepted move may be gone, so that move waits instead of failing.
        let is_accepted =
            is_import_kept || (stage == Stage::Copy && storage.is_some() && !route.standby);
        match is_starting.then(|| self.transaction.host.check_reachability(self.account)) {
            None | Some(Reachability::Reachable) => {
                if is_claim_due {
                    if is_import_kept {
                        archive_import(entry);
                    }
                    self.start_deferred_claim(entry);
                } else if self.is_waiting_for_space() {
                    self.postpone_deferred_claim();
                }
                if let Some(pending) = &mut entry.pending {
                    self.advance_pending_route(pending, register)?;
                }
            }
            Some(Reachability::Unknown) => {}
            Some(Reachability::Unreachable { .. }) if is_accepted => self.postpone_deferred_claim(),
            Some(Reachability::Unreachable { cause }) => {
                self.fail_placement(entry, &create_unreachable_error(&route, &cause))
            }
        }
        Ok(())
    }

    fn advance_pending_route(&mut self, pending: &mut PendingRoute, register: &Register) -> Result {
        let (home, rank) = (register.route.home, register.route.rank());
        if may_be_only_copy(pending, register) {
            // The copy stays until the source's answer to a new request shows that it has the account.
            self.import.take_if(|import| import.source != register.get_source());
            return self.start_import(pending, register.get_source(), rank);
        }
        let (was_fenced, storage) = (matches!(pending.stage, Stage::Imported(_)), pending.storage);
        // A takeover of the home has started or ended.
        if self.import.as_ref().is_some_and(|import| {
            !was_fenced && import.source_rank == rank && import.source != register.get_source()
        }) {
            self.reset_import(pending, Rule::ImportOvertaken);
        }
        let source_rank = match pending.stage {
            Stage::Imported(release) => Some(release.rank),
            _ => self.import.as_ref().map(|import| import.source_rank),
        };
        #[cfg(feature = "mutants")]
        let source_rank = source_rank
            .filter(|_| !crate::Mutant::KeepOvertakenImport.is_enabled(&self.transaction));
        match pending.stage {
            _ if source_rank.is_some_and(|source_rank| rank > source_rank) => {
                self.reset_import(pending, Rule::ImportOvertaken)
            }
            Stage::Claim(None) => {
                pending.stage = Stage::Claim(Some(home));
                self.send_operation(RegisterOperation::Claim(pending.route));
            }
            Stage::Imported(release) if is_void(&release, register) => {
                self.reset_import(pending, Rule::ImportDiscarded)
            }
            _ => {}
        }
        if pending.stage == Stage::Copy {
            let is_discarded = pending.storage != storage;
            self.start_import(pending, register.get_source(), rank)?;
            if let Some(import) = self.import.as_mut().filter(|_| is_discarded) {
                import.record_discard(self.transaction.runtime);
            }
            if let Some(import) = self.import.as_mut().filter(|_| was_fenced) {
                import.pulled_at += FENCE_COOLDOWN;
            }
        }
        Ok(())
    }

    fn reset_import(&mut self, pending: &mut PendingRoute, rule: Rule) {
        self.transaction.record_rule(rule);
        self.discard_import(pending.storage.take());
        pending.stage = Stage::Copy;
    }
}

/// Returns the number of the directory's last repair before `fence_epoch`.
fn get_generation(fence_epoch: u64) -> u64 {
    (fence_epoch >> 32) / EPOCHS_PER_GENERATION
}

fn is_void(release: &Release, register: &Register) -> bool {
    register.route.rank() == release.rank && register.fence_epoch > release.fence_epoch
}

/// Returns whether a repair has voided the complete import of `pending`. The restored directory may
/// lack the commit of its move, after which the source deleted its copy.
fn may_be_only_copy(pending: &PendingRoute, register: &Register) -> bool {
    pending.storage.is_some()
        && matches!(pending.stage, Stage::Imported(release) if is_void(&release, register)
            && get_generation(register.fence_epoch) > get_generation(release.fence_epoch))
}

/// Makes the copy of the pending route read-only and permanent.
pub(super) fn archive_import(entry: &mut AccountEntry) {
    let Some(pending) = &mut entry.pending else { return };
    entry.archives.extend(pending.storage.take().map(|id| (pending.route.incarnation, id)));
}

/// Returns the lowest rank of a route that `route` can follow.
fn compute_predecessor_rank(route: &Route) -> RouteRank {
    match route.rank() {
        RouteRank { version, hop_count: 0 } => RouteRank { version: version - 1, hop_count: 0 },
        RouteRank { version, hop_count } => RouteRank { version, hop_count: hop_count - 1 },
    }
}

fn create_unreachable_error(requested: &Route, cause: &str) -> ApiError {
    let detail = format!(
        "the peer port of the destination {} is unreachable, so the account would receive no \
         messages there ({cause}). Choose another relay, or ask the destination's operator to open \
         `peers.address`",
        requested.home
    );
    ApiError::new(ErrorCode::NotAdmitted, detail)
}

/// Returns whether the register has not yet shown that the route's predecessor exists.
fn is_unconfirmed(pending: &PendingRoute) -> bool {
    matches!((pending.stage, pending.storage), (Stage::Copy, None) | (Stage::Claim(None), _))
}

/// After a move that timed out, the account stays active this long, which bounds delivery delay.
const FENCE_COOLDOWN: Duration = Duration::from_secs(30);
/// The interval between the retries of a suspended placement.
const SUSPENSION_MS: u64 = 30_000;
