//! The handlers of operators' queries.

use std::collections::BTreeSet;

use vireo_protocol::{AccountId, Blob, MessageKey, RelayId};
use vireo_state::{ReadError, ScanLimit};

use super::{
    AccountState, AccountSummary, AdminQuery, AdminResponse, MAX_ADMIN_ROWS, QueuedFlow, Statistics,
};
use crate::Result;
use crate::account::{RequestError, separate_refusal};
use crate::damage::ignore_damage;
use crate::placement::Transfers;
use crate::sender::{Outbox, Scheduler};
use crate::store::{
    AccountEntry, CounterRow, OutboxId, OutgoingFlow, Table, Timer, build_entry_key,
    build_entry_prefix, build_queue_prefix, build_timer_prefix, parse_field,
};
use crate::timer::TimerKind;
use crate::transaction::Transaction;

/// The state that an operator's query reads.
pub(crate) struct QueryHandler<'a> {
    pub transaction: Transaction<'a>,
    pub scheduler: &'a Scheduler,
    pub transfers: &'a mut Transfers,
}

impl QueryHandler<'_> {
    pub fn answer_query(&mut self, query: &AdminQuery) -> Result<AdminResponse, RequestError> {
        let accounts = match *query {
            AdminQuery::EraseAccount(account) => {
                self.erase_account(account)?;
                BTreeSet::from([account])
            }
            AdminQuery::CheckReceived { recipient, sender } => {
                self.check_received(recipient, sender).map(|()| BTreeSet::new())?
            }
            AdminQuery::CheckSent { sender, recipient, home } => {
                self.check_sent(sender, recipient, home).map(|()| BTreeSet::new())?
            }
            AdminQuery::ApplyRetention { after } => return Ok(self.apply_retention(after)?),
            AdminQuery::Configure(_) => BTreeSet::new(),
            AdminQuery::CancelQueue(account) => {
                if let Some(hosting) = self.transaction.find_active_hosting(account)? {
                    self.transaction.with_account(hosting, |account| {
                        account.start_purge();
                        Ok(())
                    })?;
                }
                BTreeSet::from([account])
            }
            AdminQuery::GetStatistics => return Ok(self.collect_statistics()?),
            AdminQuery::ListQueue { peer, ref cursor } => return Ok(self.list_queue(peer, cursor)?),
            AdminQuery::ListRoutes { after } => return Ok(self.list_routes(after)?),
            AdminQuery::LocateMessage { sender, key } => {
                return Ok(self.locate_message(sender, key)?);
            }
            AdminQuery::DiscardEntries { account, position } => {
                let entry_count = self.discard_entries(account, position)?;
                return Ok(AdminResponse::DiscardedEntryCount(entry_count));
            }
            AdminQuery::OfferMove { account, destination } => {
                self.transfers.with_placement(
                    &mut self.transaction,
                    account,
                    |handler, entry| handler.offer_move(&entry, destination),
                )?;
                BTreeSet::new()
            }
            AdminQuery::GetAccount(account) => BTreeSet::from([account]),
            AdminQuery::ListAccounts { after, limit } => {
                self.list_accounts(after, limit.clamp(1, MAX_ADMIN_ROWS))?
            }
            AdminQuery::ListMoves => self.list_moving_accounts()?,
        };
        let mut summaries = Vec::new();
        for account in accounts {
            match self.summarize_account(account) {
                Ok(summary) => summaries.extend(summary),
                Err(error) => summaries.push(self.summarize_unreadable_account(account, error)?),
            }
        }
        Ok(AdminResponse::Accounts(summaries))
    }

    pub(super) fn erase_account(&mut self, account: AccountId) -> Result<(), RequestError> {
        let mut result = Ok(());
        self.transfers.with_placement(&mut self.transaction, account, |handler, entry| {
            separate_refusal(handler.erase_account(entry)).map(|refusal| result = refusal)
        })?;
        Ok(result?)
    }

    fn discard_entries(&mut self, account: AccountId, position: u64) -> Result<u64> {
        let Some(hosting) = self.transaction.find_active_hosting(account)? else { return Ok(0) };
        let entry_count =
            self.transaction.with_account(hosting, |account| account.discard_entries(position))?;
        if entry_count > 0 {
            self.transfers.remove_export_failure(account);
        }
        Ok(entry_count)
    }

    /// Succeeds despite damage, because lease renewals and drains wait for it.
    fn collect_statistics(&mut self) -> Result<AdminResponse> {
        let loaded_flow_count = self.scheduler.count_loaded_flows() as u64;
        let mut statistics = Statistics { loaded_flow_count, ..Statistics::default() };
        for slot in self.transaction.slots.clone() {
            let rows = [CounterRow::Totals, CounterRow::Deltas]
                .map(|row| self.transaction.read_counters(slot, row));
            match rows {
                [Ok(counters), Ok(deltas)] => {
                    statistics.account_count +=
                        counters.account_count.wrapping_add(deltas.account_count);
                    statistics.pending_message_count +=
                        counters.pending_message_count.wrapping_add(deltas.pending_message_count);
                }
                [Err(error), _] | [_, Err(error)] => {
                    self.transaction.report_damage(error)?;
                    statistics.unreadable_slot_count += 1;
                }
            }
        }
        Ok(AdminResponse::Statistics(statistics))
    }

    pub(super) fn list_accounts(
        &mut self,
        after: Option<AccountId>,
        limit: usize,
    ) -> Result<BTreeSet<AccountId>> {
        let after = after.map_or(Vec::new(), |account| build_entry_key(account).to_vec());
        let mut accounts = BTreeSet::new();
        for slot in self.transaction.slots.clone() {
            let prefix = build_entry_prefix(slot);
            let page =
                self.transaction.scan_readable_rows(&prefix, &after, limit - accounts.len())?;
            for (key, _) in &page.rows {
                accounts.insert(AccountId(parse_field(key, prefix.len())?));
            }
            if page.cursor.is_some() {
                break;
            }
        }
        Ok(accounts)
    }

    fn list_routes(&mut self, after: Option<AccountId>) -> Result<AdminResponse> {
        let (accounts, mut routes) = (self.list_accounts(after, MAX_ADMIN_ROWS)?, Vec::new());
        for &account in &accounts {
            match self.transaction.read_entry(account) {
                Ok(entry) => routes.extend(entry.get_newest_route()),
                Err(error) => self.transaction.report_damage(error)?,
            }
        }
        Ok(AdminResponse::Routes { routes, cursor: accounts.last().copied() })
    }

    fn list_moving_accounts(&mut self) -> Result<BTreeSet<AccountId>> {
        let mut accounts: BTreeSet<AccountId> = self.transfers.iter_exported_accounts().collect();
        let limit = MAX_ADMIN_ROWS / self.transaction.slots.len();
        for slot in self.transaction.slots.clone() {
            for kind in [TimerKind::RetryPlacement, TimerKind::ResumePlacement] {
                let prefix = build_timer_prefix(slot, kind);
                for (key, _) in self.transaction.scan_readable_rows(&prefix, &[], limit)?.rows {
                    let account = Timer::parse_key(kind, &key)?.account;
                    // The timer of a suspension can outlive its move.
                    if kind == TimerKind::RetryPlacement
                        || ignore_damage(self.transaction.read_entry(account))?
                            .is_none_or(|entry| entry.pending.is_some())
                    {
                        accounts.insert(account);
                    }
                }
            }
        }
        Ok(accounts)
    }

    fn summarize_account(&mut self, id: AccountId) -> Result<Option<AccountSummary>> {
        let entry = self.transaction.read_entry(id)?;
        if entry == AccountEntry::default() {
            return Ok(None);
        }
        let damage = entry.get_active_hosting().and(self.transfers.get_export_failure(id));
        let state = match entry.hosting {
            _ if damage.is_some() => AccountState::Damaged,
            Some(_) if entry.is_claimed() => AccountState::Claimed,
            Some(hosting) if hosting.fence_epoch.is_some() => AccountState::Fenced,
            Some(hosting) if self.transfers.is_exporting(hosting.storage) => {
                AccountState::Exporting
            }
            Some(_) => AccountState::Active,
            None if entry.pending.is_some() => AccountState::Arriving,
            None => AccountState::Departed,
        };
        let (standby_routes, standby_preferences, header, is_erasing) = match entry.hosting {
            Some(hosting) => self.transaction.with_account(hosting, |account| {
                Ok((
                    account.read_standby_routes()?,
                    account.read_standby_preferences()?,
                    account.header.clone(),
                    account.header.is_erased() && account.is_purging()?,
                ))
            })?,
            None => Default::default(),
        };
        Ok(Some(AccountSummary {
            account: id,
            state,
            route: entry.get_newest_route().map(|route| route.route),
            progress: self.transfers.get_progress(self.transaction.host, &entry),
            is_export_advancing: entry.hosting.is_some_and(|hosting| {
                self.transfers.is_export_advancing(hosting.storage, self.transaction.runtime.uptime)
            }),
            fence_destination: entry
                .hosting
                .and_then(|hosting| self.transfers.get_fence_destination(hosting.storage)),
            timeline_bytes: header.timeline_bytes,
            attachment_bytes: header.get_attachment_bytes(),
            pending_message_count: header.outbox_count,
            flow_record_count: header.flow_record_count,
            standby_routes,
            standby_preferences,
            damage,
            is_closed: header.is_closed,
            erased_at: header.get_erasure_time(),
            is_erasing,
        }))
    }

    fn summarize_unreadable_account(
        &mut self,
        account: AccountId,
        error: ReadError,
    ) -> Result<AccountSummary> {
        let ReadError::Damaged(cause) = error.clone() else { return Err(error) };
        self.transaction.report_damage(error)?;
        Ok(AccountSummary {
            account,
            state: AccountState::Damaged,
            is_export_advancing: false,
            fence_destination: None,
            route: None,
            progress: None,
            timeline_bytes: 0,
            attachment_bytes: 0,
            pending_message_count: 0,
            flow_record_count: 0,
            standby_routes: Vec::new(),
            standby_preferences: None,
            damage: Some(cause),
            is_closed: false,
            erased_at: None,
            is_erasing: false,
        })
    }

    fn list_queue(&mut self, peer: Option<RelayId>, cursor: &[u8]) -> Result<AdminResponse> {
        let mut flows = Vec::new();
        let limit = MAX_ADMIN_ROWS / self.transaction.slots.len();
        for slot in self.transaction.slots.clone() {
            let prefix = build_queue_prefix(slot).join(peer.as_ref().map_or(&[], |peer| &peer.0));
            let page = self.transaction.scan_readable_rows(&prefix, cursor, limit)?;
            for (key, value) in &page.rows {
                match self.describe_flow(OutboxId::parse_queue_row(key, value)?.1) {
                    Ok(flow) => flows.extend(flow),
                    Err(error) => self.transaction.report_damage(error)?,
                }
            }
            if page.cursor.is_some() {
                return Ok(AdminResponse::Queue { flows, cursor: page.cursor.map(Blob) });
            }
        }
        Ok(AdminResponse::Queue { flows, cursor: None })
    }

    fn describe_flow(&mut self, id: OutboxId) -> Result<Option<QueuedFlow>> {
        let hosting = self.transaction.read_entry(id.flow.sender)?.hosting;
        let Some(hosting) = hosting.filter(|hosting| hosting.storage == id.storage) else {
            return Ok(None);
        };
        let (oldest_key, flow) = self.transaction.with_account(hosting, |account| {
            let mut outbox = Outbox::open(account, id.flow)?;
            Ok((outbox.find_pending_key(MessageKey::MIN)?, outbox.flow))
        })?;
        Ok(oldest_key.map(|oldest_key| QueuedFlow {
            flow: id.flow,
            peer: Some(flow.peer()).filter(|&peer| OutgoingFlow::is_relay(peer)),
            pending_count: flow.pending_count,
            oldest_key,
            transmitted_through: flow.transmitted_through,
        }))
    }

    fn locate_message(&mut self, sender: AccountId, key: MessageKey) -> Result<AdminResponse> {
        let Some(hosting) = self.transaction.read_entry(sender)?.hosting else {
            return Ok(AdminResponse::Message { status: None, flow: None });
        };
        let status = self
            .transaction
            .with_account(hosting, |account| separate_refusal(account.get_message_status(key)))?
            .ok();
        // A key record does not name its flow, so each flow with unresolved messages is tried.
        let prefix = hosting.storage.table_prefix::<()>(Table::Outbox);
        let mut after = Vec::new();
        for _ in 0..MAX_ADMIN_ROWS {
            let page =
                self.transaction.scan_prefix(&prefix, &after, ScanLimit::from_row_count(1))?;
            let Some((row_key, _)) = page.rows.first() else { break };
            let id = OutboxId::parse_row_key(sender, row_key)?;
            if self.transaction.read_row(&id.outbox_key(key))?.is_some() {
                return Ok(AdminResponse::Message { status, flow: self.describe_flow(id)? });
            }
            after = id.outbox_key(MessageKey::MAX).to_vec();
        }
        Ok(AdminResponse::Message { status, flow: None })
    }
}
