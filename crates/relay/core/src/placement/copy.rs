//! The life cycle of one copy of an account's data: creation, activation, release and deletion.

use strum::VariantArray;
use vireo_protocol::{AccountId, ApiError, CommittedRoute, Event, InitialState};

use crate::account::Account;
use crate::partition::{Step, get_slot};
use crate::store::{
    AccountEntry, Header, Hosting, OutboxId, OutgoingFlow, Stage, StorageId, Table, Timer,
    WORK_LIMIT, build_counters_key, decode_value,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Output, Result, Rule};

impl Step<'_> {
    pub(super) fn allocate_storage(&mut self, account: AccountId) -> Result<StorageId> {
        let key = build_counters_key(get_slot(account));
        let mut counters = self.read_or_default(&key)?;
        counters.next_storage_sequence += 1;
        self.write_row(&key, &counters);
        Ok(StorageId::new(get_slot(account), counters.next_storage_sequence - 1))
    }

    /// Creates the data of a registered or recovered account.
    pub(super) fn create_copy(
        &mut self,
        account: AccountId,
        initial_state: &InitialState,
    ) -> Result<StorageId> {
        let storage = self.allocate_storage(account)?;
        self.insert_row(&storage.header_key(), &Header::default());
        self.insert_row(&storage.standby_routes_key(), &initial_state.standby_routes);
        self.write_devices(storage, None, &initial_state.devices);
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
        let mut account = self.load_account(*entry.hosting.insert(Hosting {
            route,
            storage,
            fence_epoch: None,
        }))?;
        entry.tombstone = None;
        self.adjust_counters(route.account, 1, account.header.outbox_count.cast_signed())?;
        let rule = match stage {
            Stage::Imported(_) => {
                self.restart_timers(&mut account);
                Rule::MovedIn
            }
            Stage::Claim(_) => {
                self.append_event(&mut account, Event::Reset)?;
                self.save_header(&account);
                Rule::Recovered
            }
            _ => Rule::Registered,
        };
        self.host.record_rule(rule);
        Ok(())
    }

    /// Arms every timer of an account that was inactive, and saves the header.
    pub(super) fn restart_timers(&mut self, account: &mut Account) {
        for kind in TimerKind::ACCOUNT_KINDS {
            if let Some(due_at) = self.cancel_timer(account, kind) {
                self.arm_timer(account, kind, due_at);
            }
        }
        if account.header.outbox_count > 0 {
            self.arm_timer(account, TimerKind::Resume, self.runtime.now);
        }
        self.save_header(account);
    }

    /// Stops being the home. The copy is deleted if `is_moved`, and otherwise becomes read-only.
    pub(super) fn release_copy(
        &mut self,
        entry: &mut AccountEntry,
        successor: CommittedRoute,
        is_moved: bool,
    ) -> Result {
        let Some(hosting) = entry.hosting.take() else { return Ok(()) };
        let mut account = self.load_account(hosting)?;
        for kind in TimerKind::ACCOUNT_KINDS {
            self.cancel_timer(&mut account, kind);
        }
        self.adjust_counters(account.id(), -1, -account.header.outbox_count.cast_signed())?;
        if is_moved {
            self.host.record_rule(Rule::MovedOut);
            self.schedule_deletion(account.id(), account.storage);
        } else {
            self.host.record_rule(Rule::Archived);
            entry.archives.push((account.route.incarnation, account.storage));
        }
        entry.tombstone = Some(Box::new(successor));
        self.memory.transfers.exports.remove(&account.storage);
        let error = ApiError::new_moved(successor);
        self.outputs.push(Output::CloseSessions { account: account.id(), device: None, error });
        Ok(())
    }

    pub(super) fn schedule_deletion(&mut self, account: AccountId, storage: StorageId) {
        let timer = Timer { kind: TimerKind::Delete, due_at: self.runtime.now, account, storage };
        self.write_timer(timer, &TimerProgress::default());
    }

    /// Deletes a bounded number of rows of an obsolete copy, and its queue rows.
    pub fn delete_copy(&mut self, timer: Timer, progress: &TimerProgress) -> Result {
        for &table in Table::VARIANTS {
            let page = self.scan_prefix(
                &timer.storage.table_prefix::<()>(table),
                &progress.cursor,
                WORK_LIMIT,
            )?;
            for (key, value) in &page.rows {
                self.delete_raw_row(table.keyspace(), key);
                if table == Table::OutgoingFlows {
                    let flow: OutgoingFlow = decode_value(value)?;
                    if flow.pending_count > 0 {
                        self.delete_row(
                            &OutboxId::parse_row_key(timer.account, key)?.queue_key(flow.peer()),
                        );
                    }
                }
            }
            if let Some(cursor) = page.cursor {
                let progress = TimerProgress { cursor, ..TimerProgress::default() };
                self.write_timer(Timer { due_at: self.runtime.now, ..timer }, &progress);
                break;
            }
        }
        Ok(())
    }
}
