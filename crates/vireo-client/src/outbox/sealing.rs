//! Selects the queued rows of a batch, and seals them.

use std::collections::HashMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use rusqlite::Connection;
use vireo_protocol::{AccountId, Device, DeviceId, MessageKey};

use super::budget::{Budget, MAX_BATCH_BYTES, compute_cost};
use super::causal_order::find_preceding_key;
use super::device_selection::{ActiveDevices, select_devices};
use super::group_sealing::GroupBatch;
use super::key_state::KeyState;
use super::transaction::Output;
use crate::addresses::{create_sender_notice, record_address_recipient, seal_address_notice};
use crate::conversations::deletion;
use crate::conversations::expiry::start_lifetime;
use crate::copies::{list_other_devices, load_copied_attributes, queue_early_copies};
use crate::crypto::sealer::{Label, Sealer, Sender};
use crate::key_fetch::KeyFetch;
use crate::message_id::HeaderId;
use crate::payload::attributes::Attributes;
use crate::payload::notice::Notice;
use crate::payload::{Extension, Purpose};
use crate::peer::Peer;
use crate::profile::deliveries::{GroupMessage, convert_to_wire_id};
use crate::profile::device_lists::{load_active_devices, store_device_list};
use crate::profile::history::load_cursor;
use crate::profile::outbox::{self as table, Job, QueuedRow, SharedAliasIds};
use crate::profile::properties::{Property, may_lack_keys};
use crate::profile::sent::{Anchor, SentRecord, store_own_record};
use crate::profile::sql::Statements;
use crate::profile::unsaved_erasure::DeletedRows;
use crate::repair::read_ranges::take_receipts;
use crate::repair::recipients::record_recipient;
use crate::repair::resends::store_resend_key;
use crate::repair::responder::queue_failure_report;
use crate::{GroupId, RepairFailure, Result, SentStatus};

/// Seals one batch, in equal shares of bytes, starting with the recipients that have least in flight.
///
/// A message is sealed only together with its copy for the account's other devices. The copy gets
/// the lower key, so that the home saves it first.
pub(super) fn seal_queued_rows(
    database: &Connection,
    sender: &Sender,
    mut anchor: Anchor,
    keys: &mut KeyState,
    budget: &Budget,
    output: &mut Output,
) -> Result<()> {
    let (own_account, mut recipients) = (sender.account, table::list_queued_recipients(database)?);
    let is_queued = |account: &_| recipients.binary_search(account).is_ok();
    let groups = Vec::from_iter(recipients.iter().copied().filter_map(GroupId::from_address));
    keys.fetched.retain(|account, _| {
        is_queued(account)
            || *account == own_account && !recipients.is_empty()
            || !groups.is_empty()
    });
    if recipients.is_empty() {
        return Ok(());
    }
    let waiting = keys.list_waiting_recipients(database)?;
    // Each answer then starts a transaction.
    output.is_budget_exhausted |= waiting.iter().any(is_queued);
    let is_ready = |account: &_| {
        ![&waiting, &keys.fetching, &keys.expiry_check.recipients]
            .iter()
            .any(|set| set.contains(account))
    };
    let may_seal_copies = budget.copy_count == 0 && is_ready(&own_account);
    recipients.retain(|account| is_ready(account) && GroupId::from_address(*account).is_none());
    if keys.is_checking_for_gap {
        recipients.retain(|recipient| !keys.fetched.contains_key(recipient));
    }
    if recipients.is_empty() && groups.is_empty() {
        return Ok(());
    }
    keys.refreshed_at.retain(|_, time| time.elapsed() < DEVICE_LIST_LIFETIME);
    recipients.shuffle(&mut rand::rng());
    let copy_devices = list_other_devices(database, own_account, sender.device_key.to_id())?;
    let has_copies = !copy_devices.is_empty();
    // The keys of the copies are reserved after the other rows of their flow.
    recipients.sort_by_cached_key(|recipient| {
        (has_copies && *recipient != own_account, budget.get_cost(*recipient))
    });
    database.execute_cached("SAVEPOINT batch", [])?;
    let sealer = Sealer::new(database, sender)?;
    anchor.cursor = anchor.cursor.max(load_cursor(database)?);
    let deleted_rows = DeletedRows::load(database)?.unwrap_or_default();
    let mut batch = Batch {
        database,
        sender,
        sealer,
        keys,
        anchor,
        deleted_rows,
        has_erased: false,
        needs_alias_ids: SharedAliasIds::load(database)?.is_none(),
        may_lack_keys: may_lack_keys(database, sender.incarnation)?,
        resolved: HashMap::new(),
        groups: GroupBatch::new(waiting),
        copies: BatchCopies {
            devices: copy_devices,
            is_allowed: may_seal_copies,
            ..Default::default()
        },
    };
    let mut free_bytes = budget.get_free_bytes().min(MAX_BATCH_BYTES);
    for (index, &recipient) in recipients.iter().enumerate() {
        let share = free_bytes.div_ceil(recipients.len() - index);
        let allowance = budget.get_allowance(recipient).min(share);
        batch.reserve_copy_keys(recipient);
        let (cost, fetch) = batch.seal_for_recipient(recipient, 0, allowance)?;
        if cost > 0 {
            record_recipient(database, recipient, sender.now)?;
        }
        output.fetches.extend(fetch);
        output.is_budget_exhausted |= cost >= allowance;
        free_bytes = free_bytes.saturating_sub(cost);
    }
    batch.seal_group_rows(&groups, free_bytes, output)?;
    output.is_budget_exhausted |= batch.copies.has_delayed_rows;
    let is_complete = batch.seal_copies(&mut output.fetches)?;
    output.fetches.sort_by_key(|fetch| -fetch.last_row_id);
    if is_complete {
        output.has_erased |= batch.has_erased;
        batch.sealer.store_changes()?;
    } else {
        drop(batch);
        output.has_sealable_rows = false;
        database.execute_cached("ROLLBACK TO batch", [])?;
        // A later fetch that fails must not discard a revocation.
        for list in keys.uncommitted.values().filter_map(|fetched| fetched.devices.as_ref()) {
            store_device_list(database, list)?;
        }
        keys.finish_transaction(false);
    }
    database.execute_cached("RELEASE batch", []).map(drop)
}

/// The copies of one batch's messages.
#[derive(Default)]
pub(super) struct BatchCopies {
    /// The account's other devices.
    devices: Vec<DeviceId>,
    /// False while earlier copies are unanswered. Each batch costs a round trip, and a short message
    /// waits for the copies before its own.
    pub is_allowed: bool,
    /// Whether a row has stayed queued for that reason.
    pub has_delayed_rows: bool,
    reserved_keys: Vec<MessageKey>,
    message_keys: Vec<MessageKey>,
}

pub(super) struct Batch<'a> {
    pub database: &'a Connection,
    pub sender: &'a Sender,
    pub sealer: Sealer<'a>,
    pub keys: &'a mut KeyState,
    pub anchor: Anchor,
    deleted_rows: DeletedRows,
    /// Whether one of `deleted_rows` has left the queue.
    has_erased: bool,
    needs_alias_ids: bool,
    may_lack_keys: bool,
    /// Each account is resolved at most once, because that consumes the fetched keys.
    pub resolved: HashMap<AccountId, ActiveDevices>,
    pub copies: BatchCopies,
    pub groups: GroupBatch,
}

impl Batch<'_> {
    /// Queues and seals the copies of this batch's messages. Returns `false` if they need a fetch or a check first.
    fn seal_copies(&mut self, fetches: &mut Vec<KeyFetch>) -> Result<bool> {
        let (database, account) = (self.database, self.sender.account);
        let BatchCopies { devices, reserved_keys, message_keys, .. } =
            std::mem::take(&mut self.copies);
        if message_keys.is_empty() {
            return Ok(true);
        }
        let last_id = table::find_last_queued_row(database, account)?;
        queue_early_copies(database, account, devices, message_keys)?;
        self.copies.is_allowed = true;
        self.sealer.use_reserved_keys(reserved_keys);
        if fetches.iter().any(|fetch| fetch.query.account == account) {
            return Ok(false);
        }
        let (cost, fetch) = self.seal_for_recipient(account, last_id, usize::MAX)?;
        let is_complete = cost > 0 && fetch.is_none();
        debug_assert!(self.sealer.has_reserved_keys(), "a copy may follow its messages");
        fetches.extend(fetch);
        Ok(is_complete)
    }

    /// Returns whether a message to `recipient` has a copy. Every device reads one to its own account.
    pub fn has_copy(&self, recipient: AccountId) -> bool {
        !self.copies.devices.is_empty() && recipient != self.sender.account
    }

    /// Must precede the first envelope for `recipient`.
    pub fn reserve_copy_keys(&mut self, recipient: AccountId) {
        if self.has_copy(recipient) && self.copies.reserved_keys.is_empty() {
            self.copies.reserved_keys = self.sealer.reserve_keys(MAX_COPY_COUNT);
        }
    }

    /// Returns the share of a batch that a row with `content_length` takes.
    pub fn compute_row_cost(&self, recipient: AccountId, content_length: usize) -> usize {
        let weight = if self.has_copy(recipient) { COPIED_CONTENT_WEIGHT } else { 1 };
        compute_cost(&[]) + weight * content_length
    }

    /// Seals the rows above `last_id` in order, until they or `allowance` end or a fetch is needed.
    /// Returns their cost.
    fn seal_for_recipient(
        &mut self,
        account: AccountId,
        mut last_id: table::RowId,
        allowance: usize,
    ) -> Result<(usize, Option<KeyFetch>)> {
        self.sealer.raise_last_key(find_preceding_key(self.database, self.sender, account)?);
        let (mut cost, mut may_need_address) = (0, account != self.sender.account);
        // The check precedes all rows, because any envelope advances the flow's key and hides a restore.
        if let Some(row) =
            self.keys.restore_checks.find_inherited_message(self.database, account)?
        {
            let active = match self.resolve_devices(account, &row)? {
                Ok(active) => active,
                Err(fetch) => return Ok((0, Some(fetch))),
            };
            if !self.keys.restore_checks.restrict_messages(
                self.database,
                account,
                &active.devices,
            )? {
                return Ok((0, None));
            }
        }
        while cost < allowance
            && let Some(row) = table::load_queued_row(self.database, account, last_id)?
        {
            if self.defer_shared_delivery(account, &row) {
                break;
            }
            let needs_copies = match row.job {
                None => !row.is_delivery && self.has_copy(account),
                Some(ref job) => matches!(job, Job::Copies(_)),
            };
            if needs_copies && !self.copies.is_allowed {
                self.copies.has_delayed_rows = true;
                break;
            }
            let devices = match &row.job {
                Some(Job::Notice(_)) => Ok(Vec::new()),
                Some(Job::Group(_, job)) => self.select_notice_devices(account, job)?,
                _ => self.select_sessions(account, &row)?,
            };
            let devices = match devices {
                Ok(devices) => devices,
                Err(fetch) => return Ok((cost, Some(fetch))),
            };
            if self.keys.is_checking_for_gap {
                break;
            }
            let is_first_row = last_id == 0;
            last_id = row.id;
            if let Some(Job::Group(group, job)) = &row.job {
                let Some(notice_cost) = self.add_notice((row.id, account), devices, *group, job)?
                else {
                    break;
                };
                cost += notice_cost;
                continue;
            }
            cost += self.compute_row_cost(account, row.content.len());
            let Some(row) = self.prepare_group_row(account, row, &mut cost)? else {
                continue;
            };
            if is_first_row {
                let receipts = take_receipts(self.database, account)?;
                if !receipts.is_empty() {
                    self.sealer.add_extension(Extension::Receipts(receipts));
                }
            }
            // Each device polls for the outcomes itself, so only a lost content needs a report.
            if let (Some(Job::Copies(copies)), Some(active)) =
                (&row.job, self.resolved.get(&account))
                && copies.keys.iter().any(|(_, has_content)| *has_content)
                && let unreachable @ [_, ..] = &select_devices(&active.unreachable, &row)[..]
            {
                let ids = unreachable.iter().map(|device| device.id).collect();
                self.sealer.add_extension(Extension::UnreachableDevices(ids));
            }
            if may_need_address
                && matches!(row.job, None | Some(Job::Group(..)))
                && !devices.is_empty()
            {
                may_need_address = false;
                self.add_own_address(account, &devices, row.content.len())?;
            }
            let is_first_message = is_first_row && row.job.is_none() && row.addressee_key.is_none();
            self.seal_row(account, &devices, row)?;
            if is_first_message && cost < allowance {
                let row_count =
                    self.count_following_messages(account, last_id, allowance - cost)?;
                self.sealer.expect_rows(account, &devices, row_count);
            }
        }
        Ok((cost, None))
    }

    /// Adds the own address to the next envelope, unless `recipient` has got it recently.
    fn add_own_address(
        &mut self,
        recipient: AccountId,
        devices: &[Device],
        content_length: usize,
    ) -> Result<()> {
        let Sender { account, now, .. } = *self.sender;
        if let Some(notice) = create_sender_notice(self.database, account, content_length)?
            && record_address_recipient(self.database, recipient, now)?
        {
            self.sealer.add_extension(seal_address_notice(
                self.sealer.get_flow(recipient),
                devices,
                &notice,
            ));
        }
        Ok(())
    }

    /// Counts the consecutive rows above `after` that are for all devices and fit `allowance`.
    fn count_following_messages(
        &self,
        account: AccountId,
        after: table::RowId,
        allowance: usize,
    ) -> Result<usize> {
        let mut statement = self.database.prepare_cached(
            "SELECT job IS NULL AND parent_id IS NULL AND addressee_key IS NULL, length(content)
             FROM outbox_queued CROSS JOIN outbox USING (id) WHERE recipient = ? AND id > ? ORDER BY id",
        )?;
        let (mut rows, mut row_count, mut cost) = (statement.query((account.0, after))?, 0, 0);
        while cost < allowance
            && let Some(row) = rows.next()?
            && row.get(0)?
        {
            cost += self.compute_row_cost(account, row.get(1)?);
            row_count += 1;
        }
        Ok(row_count)
    }

    fn seal_row(
        &mut self,
        recipient: AccountId,
        devices: &[Device],
        mut row: QueuedRow,
    ) -> Result<()> {
        let QueuedRow { id: row_id, message_id, addressee_key, is_restored, .. } = row;
        let Sender { account, incarnation, .. } = *self.sender;
        let message = self.groups.labelled_message.take();
        let is_restored = is_restored
            || self.may_have_forgotten(message.map_or(row_id, |message| message.outbox_id))?;
        let get_wire_id = |id| message.map_or(id, |message: GroupMessage| message.id);
        let label = match &row.job {
            None => Label {
                purpose: Purpose::Message,
                id: get_wire_id(message_id),
                original_key: None,
                has_token: addressee_key.is_none(),
                is_repetition: addressee_key.is_some() || is_restored,
            },
            Some(Job::Resend { original, .. }) => Label {
                purpose: Purpose::Message,
                id: get_wire_id(original.id),
                original_key: Some(original.key),
                has_token: false,
                is_repetition: false,
            },
            Some(Job::Copies(_)) => Purpose::Copies.into(),
            Some(Job::Notice(Notice::Addresses(notice))) => {
                let devices = load_active_devices(self.database, recipient)?.unwrap_or_default();
                self.sealer.add_extension(seal_address_notice(
                    self.sealer.get_flow(recipient),
                    &devices,
                    notice,
                ));
                row.content = self.sealer.encode_notice(&Notice::EMPTY);
                Purpose::Notice.into()
            }
            Some(Job::Notice(notice)) => {
                let mut notice = notice.clone();
                for id in notice.list_sender_ids() {
                    *id = convert_to_wire_id(self.database, recipient, *id)?;
                }
                row.content = self.sealer.encode_notice(&notice);
                Purpose::Notice.into()
            }
            Some(Job::Group(..)) => unreachable!("`add_notice` seals these rows"),
        };
        let mut is_deleted = self.deleted_rows.contains_row(row_id, row.job.as_ref());
        self.has_erased |= is_deleted;
        if label.purpose == Purpose::Message {
            let attributes;
            (attributes, is_deleted) = self.start_message(label.id, &row)?;
            self.add_attributes(attributes);
        } else if label.purpose == Purpose::Copies
            && let attributes @ [_, ..] = &load_copied_attributes(self.database, &row.content)?[..]
        {
            self.sealer.add_extension(Extension::CopiedAttributes(attributes.to_vec()));
        }
        if self.needs_alias_ids
            && let Some(ids) = table::derive_alias_ids(self.database, row_id, recipient)?
        {
            self.sealer.add_extension(Extension::AliasIds(ids));
        }
        let devices = if label.purpose == Purpose::Notice { &[] } else { devices };
        let key = self.sealer.encrypt_row(row_id, recipient, devices, label, &row.content)?;
        if let Some(Job::Resend { original, device }) = row.job {
            let requester = Peer { account: recipient, device };
            store_resend_key(self.database, requester, original.id, key, incarnation)?;
            // The requester has been revoked since its request, or its account is closed.
            if devices.is_empty() {
                let reason =
                    match self.resolved.get(&recipient).is_some_and(|active| active.is_absent) {
                        true => RepairFailure::Undeliverable,
                        false => RepairFailure::NotPermitted,
                    };
                queue_failure_report(self.database, account, recipient, original, reason)?;
            }
        }
        match (&row.job, message) {
            (Some(_), _) => return table::store_job_key(self.database, row_id, key),
            (None, Some(message)) => message.store_delivery(
                self.database,
                (row_id, recipient, key),
                self.anchor,
                incarnation,
            )?,
            (None, None) => self.store_message(recipient, key, row, is_deleted)?,
        }
        // The message's own key excludes no device, and still makes a failure indefinite.
        let addressee_key = addressee_key.or(is_restored.then_some(key));
        if addressee_key.is_some() || incarnation > 1 {
            let sql =
                "UPDATE sent SET addressee_key = coalesce(?, addressee_key), key_incarnation = ?
                       WHERE message_id = ?";
            self.database
                .execute_cached(sql, (addressee_key.map(|key| key.0), incarnation, message_id.0))?;
        }
        Ok(())
    }

    /// Returns whether the row `id` has an idempotency key that the profile may have used before a restore.
    pub fn may_have_forgotten(&self, id: table::RowId) -> Result<bool> {
        let sql = "SELECT 1 FROM outbox WHERE id = ? AND idempotency_key IS NOT NULL";
        Ok(self.may_lack_keys && self.database.prepare_cached(sql)?.exists([id])?)
    }

    /// Returns the attributes of the message `id` that `row` sends, and whether the application has deleted it.
    pub fn start_message(&mut self, id: HeaderId, row: &QueuedRow) -> Result<(Attributes, bool)> {
        let Sender { account, now, .. } = *self.sender;
        let attributes = start_lifetime(self.database, account, id, now)?;
        let is_deleted = self.deleted_rows.contains_row(row.id, row.job.as_ref())
            || deletion::is_deleted(self.database, account, attributes.get_target_id(id))?;
        self.has_erased |= is_deleted;
        Ok((attributes, is_deleted))
    }

    pub fn add_attributes(&mut self, attributes: Attributes) {
        if attributes != Attributes::default() {
            self.sealer.add_extension(Extension::Attributes(attributes));
        }
    }

    /// Stores the application's message in `row`, which has got `key`, and has it copied.
    pub fn store_message(
        &mut self,
        recipient: AccountId,
        key: MessageKey,
        row: QueuedRow,
        is_deleted: bool,
    ) -> Result<()> {
        if self.has_copy(recipient) {
            self.copies.message_keys.push(key);
        }
        let (id, status, content) = (row.message_id, SentStatus::Pending, Some(row.content.into()));
        store_own_record(
            self.database,
            &SentRecord { id, key, recipient, status, content },
            self.anchor,
        )?;
        let sql = "UPDATE sent SET outbox_id = ? WHERE message_id = ?";
        self.database.execute_cached(sql, (row.id, id.0))?;
        if is_deleted {
            let sql = "UPDATE sent SET is_deleted = 1 WHERE message_id = ?";
            self.database.execute_cached(sql, [id.0])?;
        }
        Ok(())
    }
}

/// A recipient's device list is fetched again before the first message after this time.
const DEVICE_LIST_LIFETIME: Duration = Duration::from_secs(60);
/// Limits the copies of one batch to about 256 KiB and one message, and leaves it hundreds of short ones.
const COPIED_CONTENT_WEIGHT: usize = 8;
/// The copies of one batch fill at most 6 envelopes.
const MAX_COPY_COUNT: usize = 8;
