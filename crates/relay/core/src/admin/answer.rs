//! The handlers of operators' queries.

use std::collections::BTreeSet;

use vireo_protocol::{AccountId, Blob, MessageKey, RelayId};
use vireo_state::{ReadError, ScanLimit};

use super::{
    AccountState, AccountSummary, AdminQuery, AdminResponse, MAX_ADMIN_ROWS, QueuedFlow, Statistics,
};
use crate::Result;
use crate::account::RequestError;
use crate::partition::Step;
use crate::store::{
    AccountEntry, OutboxId, Table, Timer, build_counter_deltas_key, build_counters_key,
    build_entry_key, build_entry_prefix, build_queue_prefix, build_timer_prefix, parse_field,
};
use crate::timer::TimerKind;

impl Step<'_> {
    pub(crate) fn answer_admin_query(&mut self, query: AdminQuery) -> Result<AdminResponse> {
        let accounts = match query {
            AdminQuery::GetStatistics => return Ok(self.collect_statistics()),
            AdminQuery::ListQueue { peer, cursor } => return self.list_queue(peer, &cursor),
            AdminQuery::LocateMessage { sender, key } => return self.locate_message(sender, key),
            AdminQuery::DiscardEntries { account, position } => {
                return self
                    .discard_entries(account, position)
                    .map(AdminResponse::DiscardedEntryCount);
            }
            AdminQuery::GetAccount(account) => BTreeSet::from([account]),
            AdminQuery::ListAccounts { after, limit } => {
                self.list_accounts(after, limit.clamp(1, MAX_ADMIN_ROWS))?
            }
            AdminQuery::ListMoves => self.list_moving_accounts()?,
        };
        let summaries = accounts.into_iter().filter_map(|account| {
            self.summarize_account(account)
                .unwrap_or_else(|error| Some(self.summarize_unreadable_account(account, error)))
        });
        Ok(AdminResponse::Accounts(summaries.collect()))
    }

    /// Cannot fail, because lease renewals and drains wait for it.
    fn collect_statistics(&mut self) -> AdminResponse {
        let loaded_flow_count = self.memory.scheduler.count_loaded_flows() as u64;
        let mut statistics = Statistics { loaded_flow_count, ..Statistics::default() };
        for slot in self.memory.slots.clone() {
            let rows = [build_counters_key(slot), build_counter_deltas_key(slot)]
                .map(|key| self.read_or_default(&key));
            match rows {
                [Ok(counters), Ok(deltas)] => {
                    statistics.account_count +=
                        counters.account_count.wrapping_add(deltas.account_count);
                    statistics.pending_message_count +=
                        counters.pending_message_count.wrapping_add(deltas.pending_message_count);
                }
                [Err(error), _] | [_, Err(error)] => {
                    self.report_damage(error);
                    statistics.unreadable_slot_count += 1;
                }
            }
        }
        AdminResponse::Statistics(statistics)
    }

    fn list_accounts(
        &mut self,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<BTreeSet<AccountId>> {
        let after = after.map_or(Vec::new(), |account| build_entry_key(account).to_vec());
        let mut accounts = BTreeSet::new();
        for slot in self.memory.slots.clone() {
            let prefix = build_entry_prefix(slot);
            let page = self.scan_readable_rows(&prefix, &after, limit - accounts.len());
            for (key, _) in &page.rows {
                accounts.insert(AccountId(parse_field(key, prefix.len())?));
            }
            if page.cursor.is_some() {
                break;
            }
        }
        Ok(accounts)
    }

    fn list_moving_accounts(&mut self) -> Result<BTreeSet<AccountId>> {
        let mut accounts: BTreeSet<AccountId> =
            self.memory.transfers.iter_exported_accounts().collect();
        let limit = MAX_ADMIN_ROWS / self.memory.slots.len();
        for slot in self.memory.slots.clone() {
            for (key, _) in self
                .scan_readable_rows(&build_timer_prefix(slot, TimerKind::Settle), &[], limit)
                .rows
            {
                accounts.insert(Timer::parse_key(TimerKind::Settle, &key)?.account);
            }
        }
        Ok(accounts)
    }

    fn summarize_account(&mut self, id: AccountId) -> Result<Option<AccountSummary>> {
        let entry = self.read_entry(id)?;
        if entry == AccountEntry::default() {
            return Ok(None);
        }
        let damage = entry.get_active_hosting().and(self.memory.damage.get_export_failure(id));
        let state = match entry.hosting {
            _ if damage.is_some() => AccountState::Damaged,
            Some(_) if entry.is_claimed() => AccountState::Claimed,
            Some(hosting) if hosting.fence_epoch.is_some() => AccountState::Fenced,
            Some(hosting) if self.memory.transfers.is_exporting(hosting.storage) => {
                AccountState::Exporting
            }
            Some(_) => AccountState::Active,
            None if entry.pending.is_some() => AccountState::Arriving,
            None => AccountState::Departed,
        };
        let account = entry.hosting.map(|hosting| self.load_account(hosting)).transpose()?;
        let standby_routes =
            account.as_ref().map_or(Ok(Vec::new()), |account| self.read_standby_routes(account))?;
        let header = account.map(|account| account.header).unwrap_or_default();
        Ok(Some(AccountSummary {
            account: id,
            state,
            route: entry.get_newest_route().map(|route| route.route),
            progress: entry.pending.is_some().then(|| self.get_placement_progress(&entry)),
            timeline_bytes: header.timeline_bytes,
            pending_message_count: header.outbox_count,
            flow_record_count: header.flow_record_count,
            standby_routes,
            damage,
        }))
    }

    fn summarize_unreadable_account(
        &mut self,
        account: AccountId,
        error: ReadError,
    ) -> AccountSummary {
        self.report_damage(error.clone());
        AccountSummary {
            account,
            state: AccountState::Damaged,
            route: None,
            progress: None,
            timeline_bytes: 0,
            pending_message_count: 0,
            flow_record_count: 0,
            standby_routes: Vec::new(),
            damage: Some(error.to_string()),
        }
    }

    fn list_queue(&mut self, peer: Option<RelayId>, cursor: &[u8]) -> Result<AdminResponse> {
        let mut flows = Vec::new();
        let limit = MAX_ADMIN_ROWS / self.memory.slots.len();
        for slot in self.memory.slots.clone() {
            let prefix = build_queue_prefix(slot).join(peer.as_ref().map_or(&[], |peer| &peer.0));
            let page = self.scan_readable_rows(&prefix, cursor, limit);
            for (key, value) in &page.rows {
                match self.describe_flow(OutboxId::parse_queue_row(key, value)?.1) {
                    Ok(flow) => flows.extend(flow),
                    Err(error) => self.report_damage(error),
                }
            }
            if page.cursor.is_some() {
                return Ok(AdminResponse::Queue { flows, cursor: page.cursor.map(Blob) });
            }
        }
        Ok(AdminResponse::Queue { flows, cursor: None })
    }

    fn describe_flow(&mut self, id: OutboxId) -> Result<Option<QueuedFlow>> {
        let hosting = self.read_entry(id.flow.sender)?.hosting;
        let Some(hosting) = hosting.filter(|hosting| hosting.storage == id.storage) else {
            return Ok(None);
        };
        let mut account = self.load_account(hosting)?;
        let outbox = self.open_outbox(&mut account, id.flow)?;
        Ok(self.find_pending_key(&outbox, MessageKey::MIN)?.map(|oldest_key| QueuedFlow {
            flow: id.flow,
            peer: outbox.flow.destination.map(|destination| destination.home),
            pending_count: outbox.flow.pending_count,
            oldest_key,
            transmitted_through: outbox.flow.transmitted_through,
        }))
    }

    fn locate_message(&mut self, sender: AccountId, key: MessageKey) -> Result<AdminResponse> {
        let Some(hosting) = self.read_entry(sender)?.hosting else {
            return Ok(AdminResponse::Message { status: None, flow: None });
        };
        let account = self.load_account(hosting)?;
        let status = match self.get_message_status(&account, key) {
            Err(RequestError::Damaged(error)) => return Err(error),
            result => result.ok(),
        };
        // A key record does not name its flow, so each flow with unresolved messages is tried.
        let prefix = account.storage.table_prefix::<()>(Table::Outbox);
        let mut after = Vec::new();
        for _ in 0..MAX_ADMIN_ROWS {
            let page = self.scan_prefix(&prefix, &after, ScanLimit::from_row_count(1))?;
            let Some((row_key, _)) = page.rows.first() else { break };
            let id = OutboxId::parse_row_key(sender, row_key)?;
            if self.read_row(&id.outbox_key(key))?.is_some() {
                return Ok(AdminResponse::Message { status, flow: self.describe_flow(id)? });
            }
            after = id.outbox_key(MessageKey::MAX).to_vec();
        }
        Ok(AdminResponse::Message { status, flow: None })
    }
}
