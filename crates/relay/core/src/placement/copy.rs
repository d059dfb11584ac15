//! The life cycle of one copy of an account's data: creation, activation, release and deletion.

use strum::VariantArray;
use vireo_protocol::{AccountSettings, ApiError, CommittedRoute, Event, InitialState};

use super::PlacementHandler;
use crate::damage::ignore_damage;
use crate::partition::get_slot;
use crate::store::{
    AccountEntry, CounterRow, Hosting, OutboxId, OutgoingFlow, Stage, StorageId, Table, Timer,
    WORK_LIMIT, decode_row,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::transaction::Transaction;
use crate::{Output, Result, Rule};

impl PlacementHandler<'_> {
    pub(super) fn allocate_storage(&mut self) -> Result<StorageId> {
        let slot = get_slot(self.account);
        let mut counters = self.transaction.read_counters(slot, CounterRow::Totals)?;
        counters.next_storage_sequence += 1;
        self.transaction.write_counters(slot, CounterRow::Totals, counters);
        Ok(StorageId::new(slot, counters.next_storage_sequence - 1))
    }

    /// Creates the data of a registered or recovered account.
    pub(super) fn create_copy(
        &mut self,
        initial_state: &InitialState,
        settings: &AccountSettings,
    ) -> Result<StorageId> {
        let storage = self.allocate_storage()?;
        self.transaction.insert_settings(storage, settings, &initial_state.devices);
        self.transaction.insert_row(&storage.standby_routes_key(), &initial_state.standby_routes);
        self.transaction.write_devices(storage, None, &initial_state.devices);
        Ok(storage)
    }

    /// Makes `storage` the active copy, because the route that was pending in `stage` is committed.
    pub(super) fn activate_copy(
        &mut self,
        entry: &mut AccountEntry,
        route: CommittedRoute,
        storage: StorageId,
        stage: Stage,
    ) -> Result {
        let hosting = *entry.hosting.insert(Hosting { route, storage, fence_epoch: None });
        let header = self.transaction.read_or_default(&storage.header_key())?;
        entry.tombstone = None;
        self.transaction.adjust_counters(route.account, 1, header.outbox_count.cast_signed())?;
        let rule = match stage {
            Stage::Imported(_) => {
                // Only an operator has erased an open account, and its user continues it here.
                if header.is_erased() && !header.is_closed && !route.standby {
                    self.transaction.with_account(hosting, |account| {
                        account.header.set_erasure_time(None);
                        Ok(())
                    })?;
                }
                self.restart_timers(hosting)?;
                Rule::MovedIn
            }
            Stage::Claim(_) => {
                self.transaction.with_account(hosting, |account| {
                    account.start_recovery_bound()?;
                    account.append_event(Event::Reset)
                })?;
                Rule::Recovered
            }
            _ => Rule::Registered,
        };
        self.transaction.record_rule(rule);
        Ok(())
    }

    /// Arms every timer of a copy that was inactive.
    pub(super) fn restart_timers(&mut self, hosting: Hosting) -> Result {
        self.transaction.with_account(hosting, |account| {
            for kind in TimerKind::ACCOUNT_KINDS {
                let Some(due_at) = account.cancel_timer(kind) else { continue };
                match kind {
                    TimerKind::Collect => account.restart_collection_timer(due_at)?,
                    TimerKind::Trim => account.restart_trim_timer(due_at)?,
                    _ => account.arm_timer(kind, due_at),
                }
            }
            if account.header.outbox_count > 0 {
                account.arm_timer(TimerKind::Resume, account.transaction.runtime.now);
            }
            account.start_purge();
            account.start_sweep();
            Ok(())
        })
    }

    /// Stops being the home. The copy is deleted if `is_moved`, and otherwise becomes read-only.
    pub(super) fn release_copy(
        &mut self,
        entry: &mut AccountEntry,
        successor: CommittedRoute,
        is_moved: bool,
    ) -> Result {
        let Some(hosting) = entry.hosting.take() else { return Ok(()) };
        let outbox_count = self.transaction.with_account(hosting, |account| {
            for kind in TimerKind::ACCOUNT_KINDS {
                account.cancel_timer(kind);
            }
            match is_moved {
                true => account.cancel_sweep(),
                false => account.start_sweep(),
            }
            Ok(account.header.outbox_count)
        })?;
        self.transaction.adjust_counters(self.account, -1, -outbox_count.cast_signed())?;
        if is_moved {
            if let Some(&(_, archive)) = entry.archives.last() {
                ignore_damage(self.transaction.copy_revocations(hosting.storage, archive))?;
            }
            self.transaction.record_rule(Rule::MovedOut);
            self.schedule_deletion(hosting.storage);
        } else {
            self.transaction.record_rule(Rule::Archived);
            entry.archives.push((hosting.route.incarnation, hosting.storage));
        }
        if let Some(pending) = &mut entry.pending
            && pending.stage == Stage::Renew
            && pending.route.is_move_from(&successor)
        {
            // An exporter's hop has overtaken the renewal, whose route is now a move back.
            pending.stage = Stage::Copy;
        }
        entry.tombstone = Some(Box::new(successor));
        (self.export, self.offers) = (None, None);
        let error = ApiError::new_moved(successor);
        self.transaction.outputs.push(Output::CloseSessions {
            account: self.account,
            device: None,
            error,
        });
        Ok(())
    }

    pub(super) fn schedule_deletion(&mut self, storage: StorageId) {
        let timer = Timer {
            kind: TimerKind::Delete,
            due_at: self.transaction.runtime.now,
            account: self.account,
            storage,
        };
        self.transaction.write_timer(timer, &TimerProgress::default());
    }
}

/// Deletes a bounded number of rows of an obsolete copy, and its queue rows.
pub(crate) fn delete_copy(
    transaction: &mut Transaction<'_>,
    timer: Timer,
    progress: &TimerProgress,
) -> Result {
    for &table in Table::VARIANTS {
        let page = transaction.scan_prefix(
            &timer.storage.table_prefix::<()>(table),
            &progress.cursor,
            WORK_LIMIT,
        )?;
        for (key, value) in &page.rows {
            transaction.delete_raw_row(table.keyspace(), key);
            if table == Table::OutgoingFlows {
                let flow: OutgoingFlow = decode_row(value)?;
                if flow.pending_count > 0 {
                    transaction.delete_row(
                        &OutboxId::parse_row_key(timer.account, key)?.queue_key(flow.peer()),
                    );
                }
            }
        }
        if let Some(cursor) = page.cursor {
            let progress = TimerProgress { cursor, ..TimerProgress::default() };
            transaction.write_timer(Timer { due_at: transaction.runtime.now, ..timer }, &progress);
            break;
        }
    }
    Ok(())
}
