//! What the membership records of each group imply, in the form that each message needs.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp};

use super::properties::{Identity, Property};
use super::sql::{Encoded, Statements};
use crate::payload::group::{ChainId, GroupLabel, RecordSummary};
use crate::peer::Peer;
use crate::{Error, GroupId, Result};

/// This account's relation to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupStatus {
    /// An admin has added the account. It gets the group's messages, and sends none before `accept_group`.
    Invited,
    /// The account has created the group or accepted its invitation.
    Member,
    /// The account has left, or an admin has removed it.
    Removed,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupSummary {
    pub status: GroupStatus,
    /// Why no member may send.
    pub suspension: Option<String>,
    pub is_admin: bool,
    pub member_count: usize,
    pub records: RecordSummary,
    pub own_generation: u64,
    pub max_generation: u64,
    /// Rises whenever this device starts to encrypt for a further account.
    pub audience_version: u64,
}

impl GroupSummary {
    pub fn load(database: &Connection, group: GroupId) -> Result<Option<Self>> {
        database.query_value("SELECT summary FROM groups WHERE id = ?", [group.0])
    }

    /// Fails unless this account may send to `group`.
    pub fn load_for_sending(database: &Connection, group: GroupId) -> Result<Self> {
        let summary = Self::load(database, group)?.ok_or_else(|| group.to_unknown_error())?;
        Err(Error::NotPermitted(match (summary.status, &summary.suspension) {
            (GroupStatus::Invited, _) => format!("accept the invitation to {group} first"),
            (GroupStatus::Removed, _) => format!("this account is no longer a member of {group}"),
            (GroupStatus::Member, Some(cause)) => format!("{group} is suspended: {cause}"),
            (GroupStatus::Member, None) => return Ok(summary),
        }))
    }

    pub fn create_label(&self, group: GroupId, key: MessageKey) -> GroupLabel {
        let Self { records, own_generation: sender_generation, max_generation, .. } = *self;
        GroupLabel { group, key, records, sender_generation, max_generation, chain_key: None }
    }
}

/// An account that is or was a member.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Member {
    pub generation: u64,
    pub is_member: bool,
    /// Set while this device encrypts for the account.
    pub joined_version: Option<u64>,
    pub chain_id: Option<ChainId>,
}

impl Member {
    pub fn load(database: &Connection, group: GroupId, account: AccountId) -> Result<Option<Self>> {
        let sql = "SELECT generation, is_member, joined_version, chain_id FROM group_members
                   WHERE group_id = ? AND account = ?";
        let row = database.query_rows(sql, (group.0, account.0))?.pop();
        Ok(row.map(|(generation, is_member, joined_version, chain_id)| Self {
            generation,
            is_member,
            joined_version,
            chain_id,
        }))
    }
}

/// Lists the members other than `own` for which this device encrypts, each with its `joined_version`.
pub(crate) fn list_audience(
    database: &Connection,
    group: GroupId,
    own: AccountId,
) -> Result<Vec<(AccountId, u64)>> {
    let sql = "SELECT account, joined_version FROM group_members
               WHERE group_id = ? AND joined_version IS NOT NULL AND account != ?";
    let rows = database.query_rows(sql, (group.0, own.0))?;
    Ok(rows.into_iter().map(|(account, version)| (AccountId(account), version)).collect())
}

/// Lists the accounts that have been in the audience at any time from `start` on.
pub(crate) fn list_audience_since(
    database: &Connection,
    group: GroupId,
    start: Timestamp,
) -> Result<Vec<AccountId>> {
    let sql = "SELECT account FROM group_members
               WHERE group_id = ? AND (joined_version IS NOT NULL OR left_at >= max(?, 1))";
    let rows = database.query_rows(sql, (group.0, start.0))?;
    Ok(rows.into_iter().map(|(account,)| AccountId(account)).collect())
}

/// Makes the next message to `account` bring the chain again, in each group.
pub(crate) fn forget_chain_holder(database: &Connection, account: AccountId) -> Result<()> {
    let sql = "UPDATE group_members SET chain_id = NULL WHERE account = ? AND chain_id IS NOT NULL";
    database.execute_cached(sql, [account.0]).map(drop)
}

/// Ends this device's chain in each group of `account`, one of whose devices must read no more.
pub(crate) fn end_chains_of_member(database: &Connection, account: AccountId) -> Result<()> {
    if Identity::load(database)?.is_some_and(|own| own.account == account) {
        database.execute_cached("UPDATE inbound_chains SET is_exposed = 1", [])?;
    }
    let sql = "DELETE FROM outbound_chains
               WHERE group_id IN (SELECT group_id FROM group_members WHERE account = ? AND is_member)";
    database.execute_cached(sql, [account.0]).map(drop)
}

/// Makes this device's next message to `group` sort after the shown one with `key`. The group's address has
/// an incoming flow for that purpose alone.
pub(crate) fn raise_last_key(database: &Connection, group: GroupId, key: MessageKey) -> Result<()> {
    let peer = Peer { account: group.to_address(), device: DeviceId([0; 32]) };
    let sql = "INSERT INTO incoming_flows VALUES (?1, ?2, 1)
               ON CONFLICT DO UPDATE SET last_key = max(last_key, ?2)";
    database.execute_cached(sql, (Encoded(peer), key.0)).map(drop)
}

/// `read_through` is the time of the last entry read.
pub(crate) fn delete_obsolete_group_rows(
    database: &Connection,
    read_through: Timestamp,
) -> Result<()> {
    let oldest_time = (read_through - CHAIN_RETENTION).0;
    database.execute_cached("DELETE FROM inbound_chains WHERE used_at < ?", [oldest_time])?;
    database.execute_cached("DELETE FROM group_exchanges WHERE started_at < ?", [oldest_time])?;
    let sql = "DELETE FROM group_messages AS outer_row
               WHERE NOT EXISTS (SELECT 1 FROM sent WHERE message_id = outer_row.message_id)
               AND NOT EXISTS (SELECT 1 FROM outbox_queued WHERE message_id = outer_row.message_id)";
    database.execute_cached(sql, []).map(drop)
}

/// Exceeds a chain's lifetime by several delivery windows.
const CHAIN_RETENTION: Duration = Duration::from_hours(30 * 24);
