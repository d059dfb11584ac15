//! The rows of a message to a group.
//!
//! The message has one row in `outbox` and in `sent`, with the group's address, its content and its attributes.
//! Each member of its audience has a *delivery*: a further row in both, without content, which has that
//! member's key, outcome and repairs. A delivery's id is local; envelopes and notices have the message's.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use vireo_protocol::{AccountId, Cursor, MessageKey};

use super::groups::{GroupSummary, Member};
use super::outbox::{RowId, insert_queued_row};
use super::sent::{Anchor, raise_status};
use super::sql::{Encoded, Statements};
use crate::group_id::ADDRESS_PREFIX;
use crate::message_id::HeaderId;
use crate::{GroupId, Result, SentStatus};

/// What has become of a message to a group for one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct MemberOutcome {
    /// The member.
    pub account: AccountId,
    /// The key of its envelope, which the entries of a failure name. `None` while it waits for the member's keys.
    pub key: Option<MessageKey>,
    /// Its status.
    pub status: SentStatus,
}

/// A message that this device has sent to a group.
#[derive(Clone, Copy)]
pub(crate) struct GroupMessage {
    pub id: HeaderId,
    pub group: GroupId,
    pub key: MessageKey,
    pub sent_id: i64,
    pub outbox_id: RowId,
}

impl GroupMessage {
    pub fn load(database: &Connection, id: HeaderId) -> Result<Option<Self>> {
        let sql = "SELECT recipient, key, id, outbox_id FROM sent
                   WHERE message_id = ? AND outbox_id IS NOT NULL";
        let row = database.query_rows(sql, [id.0])?.pop();
        Ok(row.and_then(|(address, key, sent_id, outbox_id)| {
            let group = GroupId::from_address(AccountId(address))?;
            Some(Self { id, group, key: MessageKey(key), sent_id, outbox_id })
        }))
    }

    /// Returns the message whose delivery to `member` has `id`.
    pub fn load_by_delivery(
        database: &Connection,
        member: AccountId,
        id: HeaderId,
    ) -> Result<Option<Self>> {
        Self::load(database, id.toggle_member(member))
    }

    pub fn load_content(self, database: &Connection) -> Result<Option<Vec<u8>>> {
        let sql = "SELECT content FROM sent_contents WHERE id = ?";
        Ok(database.query_rows(sql, [self.sent_id])?.pop().map(|(content,)| content))
    }

    /// Returns whether this device may encrypt for `account`, which the message has a delivery for.
    pub fn may_send_to(self, database: &Connection, account: AccountId) -> Result<bool> {
        let member = Member::load(database, self.group, account)?;
        Ok(member.is_some_and(|member| member.joined_version.is_some())
            && GroupSummary::load(database, self.group)?
                .is_some_and(|summary| summary.suspension.is_none()))
    }

    pub fn queue_delivery(self, database: &Connection, member: AccountId) -> Result<RowId> {
        database.execute_cached("INSERT INTO outbox (parent_id) VALUES (?)", [self.outbox_id])?;
        let row_id = database.last_insert_rowid();
        insert_queued_row(database, row_id, member, self.id.toggle_member(member), &[])?;
        Ok(row_id)
    }

    /// Stores the delivery in outbox row `row_id`, which has been sealed, or sealed again, under `key`.
    pub fn store_delivery(
        self,
        database: &Connection,
        (row_id, member, key): (RowId, AccountId, MessageKey),
        Anchor { cursor: Cursor { incarnation, position }, .. }: Anchor,
        key_incarnation: u64,
    ) -> Result<()> {
        let id = self.id.toggle_member(member);
        database.execute_cached(
            "INSERT INTO sent (message_id, key, recipient, status, incarnation, position, key_incarnation,
                               outbox_id, parent_id, is_deleted, is_erased)
             VALUES (?1, ?2, ?3, x'00', ?4, ?5, ?6, ?7, ?8, 1, 1) ON CONFLICT DO UPDATE
             SET key = ?2, status = iif(status = x'01', status, x'00'), is_reported = 0, key_incarnation = ?6",
            (id.0, key.0, member.0, incarnation, position, key_incarnation, row_id, self.sent_id),
        )?;
        Ok(())
    }

    /// Lists the deliveries that have been sealed or are queued, by account.
    pub fn list_outcomes(self, database: &Connection) -> Result<Vec<MemberOutcome>> {
        let rows = database.query_rows::<(_, Option<_>, _)>(
            "SELECT recipient, key, status FROM sent WHERE parent_id = ?
             UNION ALL SELECT recipient, NULL, x'00' FROM outbox CROSS JOIN outbox_queued USING (id)
             WHERE parent_id = ? AND finished_at IS NULL
             AND NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outbox_queued.message_id) ORDER BY 1",
            (self.sent_id, self.outbox_id),
        )?;
        let convert_row = |(account, key, Encoded(status)): (_, Option<_>, _)| MemberOutcome {
            account: AccountId(account),
            key: key.map(MessageKey),
            status,
        };
        Ok(rows.into_iter().map(convert_row).collect())
    }

    /// Gives the message its status once no delivery is pending: delivered, unless all have failed. Returns
    /// whether that has changed it.
    pub fn derive_status(self, database: &Connection) -> Result<bool> {
        let sql = "SELECT 1 FROM sent WHERE parent_id = ? AND status = x'00'
                   UNION ALL SELECT 1 FROM outbox WHERE parent_id = ? AND finished_at IS NULL";
        if database.prepare_cached(sql)?.exists((self.sent_id, self.outbox_id))? {
            return Ok(false);
        }
        let sql = "SELECT status FROM sent WHERE parent_id = ? ORDER BY status LIMIT 1";
        let status = database.query_value(sql, [self.sent_id])?;
        raise_status(database, self.key, status.unwrap_or(SentStatus::Delivered))
    }
}

/// Returns the id of the delivery to `member` if `id` is a message to a group, and otherwise `id`.
pub(crate) fn convert_to_local_id(
    database: &Connection,
    member: AccountId,
    id: HeaderId,
) -> Result<HeaderId> {
    Ok(GroupMessage::load(database, id)?.map_or(id, |_| id.toggle_member(member)))
}

/// Reverses [`convert_to_local_id`].
pub(crate) fn convert_to_wire_id(
    database: &Connection,
    member: AccountId,
    id: HeaderId,
) -> Result<HeaderId> {
    Ok(GroupMessage::load_by_delivery(database, member, id)?.map_or(id, |message| message.id))
}

/// Removes the deliveries from `keys`, and adds those of their messages whose status follows from them.
pub(crate) fn replace_delivery_keys(
    database: &Connection,
    keys: &mut BTreeMap<MessageKey, bool>,
) -> Result<()> {
    if keys.is_empty() || !database.prepare_cached("SELECT 1 FROM group_messages")?.exists([])? {
        return Ok(());
    }
    let mut message_ids = BTreeSet::new();
    for key in Vec::from_iter(keys.keys().copied()) {
        let sql = "SELECT message_id, recipient FROM sent WHERE key = ? AND parent_id IS NOT NULL";
        if let Some((id, member)) = database.query_rows(sql, [key.0])?.pop() {
            keys.remove(&key);
            message_ids.insert(HeaderId(id).toggle_member(AccountId(member)));
        }
    }
    for id in message_ids {
        if let Some(message) = GroupMessage::load(database, id)?
            && message.derive_status(database)?
        {
            keys.insert(message.key, false);
        }
    }
    Ok(())
}

/// Makes the current members of `group` the audience of the message `id`.
pub(crate) fn store_current_audience(
    database: &Connection,
    group: GroupId,
    id: HeaderId,
) -> Result<()> {
    let summary = GroupSummary::load(database, group)?;
    store_audience_version(database, id, summary.map_or(1, |summary| summary.audience_version))
}

pub(crate) fn store_audience_version(
    database: &Connection,
    id: HeaderId,
    version: u64,
) -> Result<()> {
    database.execute_cached("REPLACE INTO group_messages VALUES (?, ?)", (id.0, version)).map(drop)
}

/// Returns 0, which includes no member, for an unknown message.
pub(crate) fn load_audience_version(database: &Connection, id: HeaderId) -> Result<u64> {
    let sql = "SELECT audience_version FROM group_messages WHERE message_id = ?";
    Ok(database.query_rows(sql, [id.0])?.pop().map_or(0, |(version,)| version))
}

pub(crate) fn has_queued_group_messages(database: &Connection) -> Result<bool> {
    let sql = "SELECT substr(recipient, 1, 8) = ?1 FROM outbox_queued WHERE recipient > ?1 ORDER BY recipient LIMIT 1";
    Ok(database.query_rows(sql, [ADDRESS_PREFIX])?.pop().is_some_and(|(is_group,)| is_group))
}
