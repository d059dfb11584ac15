//! Gives each message to a group its deliveries, and seals those that can share a body together.
//!
//! This follows the other rows of a batch, so that each member's rows keep their order.

use std::collections::{BTreeMap, HashSet};

use rusqlite::Connection;
use vireo_protocol::{AccountId, ApiError, Cursor, ErrorCode, MessageKey};

use super::budget::compute_cost;
use super::causal_order::find_preceding_key;
use super::group_notices::NoticeBatch;
use super::key_state::KeyState;
use super::sealing::Batch;
use super::transaction::Output;
use crate::copies::copy_to_other_devices;
use crate::crypto::chains::OutboundChain;
use crate::crypto::sealer::{Delivery, Sender, load_flow_key};
use crate::group_id::ADDRESS_PREFIX;
use crate::groups::Groups;
use crate::groups::exchange::GroupState;
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::peer::Recipient;
use crate::profile::attributes::load_attributes;
use crate::profile::deliveries::{GroupMessage, load_audience_version, store_audience_version};
use crate::profile::groups::{GroupSummary, Member, list_audience};
use crate::profile::history::load_cursor;
use crate::profile::outbox::{self as table, ALL_ADDRESSEES, Job, QueuedRow};
use crate::profile::parent_rows::insert_parent_row;
use crate::profile::properties::{DetectedRestore, Property};
use crate::profile::sent::raise_status;
use crate::profile::settings::StoredSettings;
use crate::profile::sql::{Encoded, Statements};
use crate::repair::recipients::record_recipient;
use crate::{Error, GroupId, Result, SentStatus};

/// The position that the history must reach before this process fixes its first audience.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum TimelineEnd {
    #[default]
    Unknown,
    Requested,
    Known(Cursor),
}

/// What one batch knows about groups.
pub(super) struct GroupBatch {
    /// The recipients for which no row may be sealed before an earlier one is answered.
    waiting: HashSet<AccountId>,
    /// For each message, the deliveries that are the first queued row of their member.
    deliveries: BTreeMap<HeaderId, Vec<(AccountId, QueuedRow)>>,
    pub notices: NoticeBatch,
    /// The message whose label the next envelope has.
    pub labelled_message: Option<GroupMessage>,
}

impl GroupBatch {
    pub fn new(waiting: HashSet<AccountId>) -> Self {
        Self {
            waiting,
            deliveries: BTreeMap::new(),
            notices: NoticeBatch::default(),
            labelled_message: None,
        }
    }
}

impl Batch<'_> {
    /// Leaves `row` to [`Self::seal_group_rows`] if it can share a body. A repetition cannot: it may be for
    /// fewer devices, and has another header.
    pub fn defer_shared_delivery(&mut self, account: AccountId, row: &QueuedRow) -> bool {
        let is_shared = row.is_delivery && row.addressee_key.is_none() && !row.is_restored;
        if is_shared {
            let row = QueuedRow { job: None, content: Vec::new(), ..*row };
            let id = row.message_id.toggle_member(account);
            self.groups.deliveries.entry(id).or_default().push((account, row));
        }
        is_shared
    }

    /// Adds the content and the extension of a `row` that concerns a group, and their `cost`. Cancels it if its
    /// recipient may no longer get it.
    pub fn prepare_group_row(
        &mut self,
        recipient: AccountId,
        mut row: QueuedRow,
        cost: &mut usize,
    ) -> Result<Option<QueuedRow>> {
        let database = self.database;
        let id = match &row.job {
            None if row.is_delivery => row.message_id,
            Some(Job::Resend { original, .. }) => original.id,
            _ => return Ok(Some(row)),
        };
        let message = GroupMessage::load_by_delivery(database, recipient, id)?;
        if message.is_none() && !row.is_delivery {
            return Ok(Some(row));
        }
        if let Some(message) = message
            && message.may_send_to(database, recipient)?
            && let Some(summary) = GroupSummary::load(database, message.group)?
            && let Some(content) = if row.is_delivery {
                message.load_content(database)?
            } else {
                Some(std::mem::take(&mut row.content))
            }
        {
            *cost += content.len();
            self.sealer.set_group_label(summary.create_label(message.group, message.key));
            self.groups.labelled_message = Some(message);
            return Ok(Some(QueuedRow { content, ..row }));
        }
        self.cancel_delivery(message, &row).map(|()| None)
    }

    /// Seals the deferred deliveries, and then the queued messages to `groups`, until they have used `free_bytes`.
    pub fn seal_group_rows(
        &mut self,
        groups: &[GroupId],
        mut free_bytes: usize,
        output: &mut Output,
    ) -> Result<()> {
        let mut groups = groups.to_vec();
        if !groups.is_empty() && !self.has_read_timeline()? {
            output.is_waiting_for_inbox = true;
            groups.clear();
        }
        if self.keys.is_checking_for_gap {
            return Ok(());
        }
        free_bytes = self.seal_notices(free_bytes, output)?;
        for group in std::mem::take(&mut groups) {
            groups.extend(self.check_audience(group, output)?.then_some(group));
        }
        while !self.groups.deliveries.is_empty() || !groups.is_empty() {
            if free_bytes == 0 {
                output.is_budget_exhausted = true;
                break;
            }
            // The oldest message goes first, so that a member that has fallen behind shares the later ones.
            let oldest = self
                .groups
                .deliveries
                .iter()
                .min_by_key(|(_, rows)| rows[0].1.id)
                .map(|(id, _)| *id);
            let cost = match oldest.and_then(|id| self.groups.deliveries.remove_entry(&id)) {
                Some((id, rows)) => self.seal_deliveries(id, rows, output)?,
                None => self.start_next_message(&mut groups, output)?,
            };
            free_bytes = free_bytes.saturating_sub(cost);
        }
        Ok(())
    }

    /// An unread entry may be a removal or a revocation.
    fn has_read_timeline(&self) -> Result<bool> {
        let TimelineEnd::Known(end) = self.keys.timeline_end else { return Ok(false) };
        Ok(load_cursor(self.database)? >= end.max(self.anchor.cursor))
    }

    /// Returns whether this device has had the chance to learn of each removal and revocation in `group`.
    fn check_audience(&mut self, group: GroupId, output: &mut Output) -> Result<bool> {
        let (database, changed_row_count) = (self.database, self.database.total_changes());
        let mut is_checked = self.to_groups().request_confirmation(group)?;
        output.has_sealable_rows |= database.total_changes() > changed_row_count;
        // The home refuses the notice with the new device list of a blocked member.
        for account in StoredSettings::load_or_default(database)?.settings.blocked_senders {
            if Member::load(database, group, account)?
                .is_none_or(|member| member.joined_version.is_none())
            {
                continue;
            } else if self.keys.fetching.contains(&account) {
                is_checked &= self.keys.unreachable.contains(&account);
            } else if let Err(Some(_)) = self.refresh_devices(account)? {
                output.fetches.push(self.create_fetch(account, &[], true)?);
                is_checked = false;
            }
        }
        Ok(is_checked)
    }

    /// Fixes the audience of the oldest message to `groups`, and queues its deliveries. Returns its cost.
    fn start_next_message(
        &mut self,
        groups: &mut Vec<GroupId>,
        output: &mut Output,
    ) -> Result<usize> {
        let database = self.database;
        let mut rows = Vec::new();
        for group in std::mem::take(groups) {
            rows.extend(
                table::load_queued_row(database, group.to_address(), 0)?.map(|row| (group, row)),
            );
        }
        groups.extend(rows.iter().map(|(group, _)| *group));
        let Some((group, row)) = rows.into_iter().min_by_key(|(_, row)| row.id) else {
            return Ok(0);
        };
        let (address, id, row_id, is_restored) =
            (group.to_address(), row.message_id, row.id, row.is_restored);
        if self.has_copy(address) && !self.copies.is_allowed {
            self.copies.has_delayed_rows = true;
            groups.clear();
            return Ok(0);
        }
        self.reserve_copy_keys(address);
        self.sealer.raise_last_key(find_preceding_key(database, self.sender, address)?);
        let (key, cost) =
            (self.sealer.reserve_group_key()?, self.compute_row_cost(address, row.content.len()));
        let (attributes, is_deleted) = self.start_message(id, &row)?;
        self.store_message(address, key, row, is_deleted)?;
        database.execute_cached("DELETE FROM outbox_queued WHERE id = ?", [row_id])?;
        // A message that was sent before a restore may be stored under its id, as a forgotten one.
        let message = GroupMessage::load(database, id)?;
        let (message, summary) = match (message, GroupSummary::load_for_sending(database, group)) {
            (Some(message), Ok(summary)) => (message, summary),
            (_, Err(error @ Error::Profile(_))) => return Err(error),
            (_, result) => {
                let detail =
                    result.err().map_or("the message has been sent before".to_owned(), |error| {
                        error.to_string()
                    });
                return self.refuse_message((row_id, address, key), detail, output).map(|()| cost);
            }
        };
        let audience_version = match attributes.edit {
            Some(edit) => load_audience_version(database, edit.target.id)?,
            None if is_restored => load_audience_version(database, id)?,
            None => summary.audience_version,
        };
        store_audience_version(database, id, audience_version)?;
        insert_parent_row(database, row_id, key)?;
        for (account, joined_version) in list_audience(database, group, self.sender.account)? {
            if joined_version <= audience_version {
                self.queue_delivery(message, account, is_restored, output)?;
            } else if attributes.edit.is_none()
                && let Some(state) = GroupState::load(database, group)?
            {
                self.to_groups().queue_omission(&state, account, key)?;
                output.has_sealable_rows = true;
            }
        }
        Ok(cost)
    }

    fn queue_delivery(
        &mut self,
        message: GroupMessage,
        account: AccountId,
        is_restored: bool,
        output: &mut Output,
    ) -> Result<()> {
        let (database, keys) = (self.database, &self.keys);
        let is_first_row = table::find_last_queued_row(database, account)? == 0;
        let is_ready = ![&self.groups.waiting, &keys.fetching, &keys.expiry_check.recipients]
            .iter()
            .any(|set| set.contains(&account));
        let id = message.queue_delivery(database, account)?;
        if is_restored {
            // Only the devices that the backup had sent to may have it already.
            let flow_key = load_flow_key(database, account)?;
            let key = if flow_key == MessageKey::MIN { ALL_ADDRESSEES } else { flow_key };
            database.execute_cached(
                "UPDATE outbox_queued SET addressee_key = ? WHERE id = ?",
                (key.0, id),
            )?;
            output.has_sealable_rows = true;
        } else if is_first_row && is_ready {
            let message_id = message.id.toggle_member(account);
            let row = QueuedRow {
                id,
                message_id,
                job: None,
                is_delivery: true,
                addressee_key: None,
                is_restored,
                content: Vec::new(),
            };
            self.defer_shared_delivery(account, &row);
        } else {
            // The answer that the member waits for then starts a transaction.
            output.is_budget_exhausted = true;
        }
        Ok(())
    }

    /// Seals those of the `rows` of the message `id` that need no fetch, and returns their cost.
    fn seal_deliveries(
        &mut self,
        id: HeaderId,
        rows: Vec<(AccountId, QueuedRow)>,
        output: &mut Output,
    ) -> Result<usize> {
        let (database, sender) = (self.database, self.sender);
        let message = GroupMessage::load(database, id)?;
        let content = message.map(|message| message.load_content(database)).transpose()?.flatten();
        let summary = message
            .map(|message| GroupSummary::load(database, message.group))
            .transpose()?
            .flatten();
        let (Some(message), Some(content), Some(summary)) = (message, content, summary) else {
            output.has_sealable_rows = true;
            return rows
                .iter()
                .try_for_each(|(_, row)| self.cancel_delivery(message, row))
                .map(|()| 0);
        };
        let mut members = Vec::new();
        for (account, row) in rows {
            match Member::load(database, message.group, account)? {
                Some(member) if member.joined_version.is_some() && summary.suspension.is_none() => {
                    members.push((account, row, member.chain_id))
                }
                _ => {
                    self.cancel_delivery(Some(message), &row)?;
                    output.has_sealable_rows = true;
                }
            }
        }
        // A member that has joined since has the chain too, and must not be able to read this message.
        let may_use_chain = load_audience_version(database, id)? == summary.audience_version;
        let (mut holders, mut others) = (Vec::new(), Vec::new());
        let mut chain = self.select_chain(message.group, summary.member_count)?;
        let mut unresolved = members;
        loop {
            let is_holder = |(.., chain_id): &mut (_, _, Option<_>)| {
                may_use_chain && *chain_id == Some(chain.id)
            };
            holders.extend(unresolved.extract_if(.., is_holder));
            for (account, row, _) in std::mem::take(&mut unresolved) {
                match self.select_sessions(account, &row)? {
                    Ok(devices) => others.push(Delivery { row_id: row.id, account, devices }),
                    Err(fetch) => output.fetches.push(fetch),
                }
            }
            // A fetched list has ended the chain if it revokes a device.
            let current = self.select_chain(message.group, summary.member_count)?;
            if current.id == chain.id {
                break;
            }
            (chain, unresolved) = (current, std::mem::take(&mut holders));
        }
        let holders = Vec::from_iter(holders.into_iter().map(|(account, row, _)| Delivery {
            row_id: row.id,
            account,
            devices: Vec::new(),
        }));
        let mut label = summary.create_label(message.group, message.key);
        let attributes = load_attributes(database, id)?;
        let mut keys = Vec::new();
        if !holders.is_empty() {
            self.add_attributes(attributes);
            keys = self.sealer.encrypt_shared_body(
                &holders,
                id,
                &label,
                Some(&mut chain),
                &content,
            )?;
            chain.store(database)?;
        }
        if !others.is_empty() {
            label.chain_key = chain.may_share(sender).then(|| chain.export_key());
            self.add_attributes(attributes);
            keys.extend(self.sealer.encrypt_shared_body(&others, id, &label, None, &content)?);
        }
        for Delivery { account, devices, .. } in others.iter().filter(|_| label.chain_key.is_some())
        {
            if self.has_all_devices(*account, devices) {
                let sql =
                    "UPDATE group_members SET chain_id = ? WHERE group_id = ? AND account = ?";
                database.execute_cached(sql, (chain.id, message.group.0, account.0))?;
            }
        }
        for (&Delivery { row_id, account, .. }, &key) in holders.iter().chain(&others).zip(&keys) {
            message.store_delivery(
                database,
                (row_id, account, key),
                self.anchor,
                sender.incarnation,
            )?;
            self.defer_next_row(account, row_id, output)?;
        }
        if self.may_have_forgotten(message.outbox_id)? {
            let sql =
                "UPDATE sent SET addressee_key = coalesce(addressee_key, key) WHERE parent_id = ?";
            database.execute_cached(sql, [message.sent_id])?;
        }
        Ok(keys.len() * compute_cost(&content))
    }

    /// Follows the sealing of the row `id` for `account`.
    pub fn defer_next_row(
        &mut self,
        account: AccountId,
        id: table::RowId,
        output: &mut Output,
    ) -> Result<()> {
        if let Some(next) = table::load_queued_row(self.database, account, id)? {
            output.has_sealable_rows |= !self.defer_shared_delivery(account, &next);
        }
        record_recipient(self.database, account, self.sender.now)
    }

    /// Returns the chain of `group`, and starts one if it has none. Another run's chain is replaced once fewer than
    /// half of the members have it, because nobody else can be given it.
    fn select_chain(&self, group: GroupId, member_count: usize) -> Result<OutboundChain> {
        if let Some(chain) = OutboundChain::load(self.database, group, self.sender.now)? {
            let sql = "SELECT count(*) FROM group_members WHERE group_id = ? AND chain_id = ?";
            let count_holders = || {
                self.database
                    .prepare_cached(sql)?
                    .query_row((group.0, chain.id), |row| row.get::<_, usize>(0))
            };
            if chain.may_share(self.sender) || 2 * count_holders()? + 1 >= member_count {
                return Ok(chain);
            }
        }
        let chain = OutboundChain::generate(group, self.sender);
        chain.store(self.database).map(|()| chain)
    }

    fn cancel_delivery(&self, message: Option<GroupMessage>, row: &QueuedRow) -> Result<()> {
        table::cancel_row(self.database, row.id)?;
        // A delivery that was queued again has a key that no home knows.
        let sql = "UPDATE sent SET status = ?, is_reported = 1 WHERE message_id = ? AND status = ?";
        let parameters =
            (Encoded(SentStatus::Unknown), row.message_id.0, Encoded(SentStatus::Pending));
        self.database.execute_cached(sql, parameters)?;
        let own = self.to_groups().own;
        message.iter().try_for_each(|message| {
            derive_message_status(self.database, own, message.key).map(drop)
        })
    }

    /// Fails a message whose account has lost the right to send it since it was queued.
    fn refuse_message(
        &self,
        (id, recipient, key): (table::RowId, AccountId, MessageKey),
        detail: String,
        output: &mut Output,
    ) -> Result<()> {
        let error = ApiError::new(ErrorCode::InvalidRequest, detail);
        let status = SentStatus::Refused(error.code);
        table::store_result(self.database, id, &Err(error), self.sender.now)?;
        raise_status(self.database, key, status)?;
        output.refused_rows.push(id);
        output.has_sealable_rows = true;
        let notice = Notice::Undelivered { recipient, key, outbox_id: Some(id as u64), status };
        table::queue_notice(self.database, self.sender.account, notice)
    }
}

impl<'a> Batch<'a> {
    pub fn to_groups(&self) -> Groups<'a> {
        let Sender { federation, account, ref device_key, now, .. } = *self.sender;
        Groups {
            database: self.database,
            own: Recipient { federation, account, device: device_key.to_id() },
            now,
        }
    }
}

/// Gives the message to a group with `key` its status if no delivery is pending. Returns whether that has changed it.
pub(super) fn derive_message_status(
    database: &Connection,
    own: Recipient,
    key: MessageKey,
) -> Result<bool> {
    let id = database.query_value("SELECT message_id FROM sent WHERE key = ?", [key.0])?;
    let Some(message) = id.map(|id| GroupMessage::load(database, id)).transpose()?.flatten() else {
        return Ok(false);
    };
    Ok(message.derive_status(database)?
        && copy_to_other_devices(database, own, [(key, false)].into()).map(|()| true)?)
}

/// After a restore, ends every chain and marks the queued messages that may have been sent before.
pub(super) fn restrict_restored_messages(database: &Connection, keys: &mut KeyState) -> Result<()> {
    if DetectedRestore::exists(database)? {
        database.execute_cached("DELETE FROM outbound_chains", [])?;
        keys.restore_checks.mark_restored_messages(database, ADDRESS_PREFIX)?;
        DetectedRestore::delete(database)?;
    }
    Ok(())
}
