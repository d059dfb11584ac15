//! Holds a group's messages after a gap in the timeline, which may have dropped a removal.
//!
//! A restored backup has such a gap once its home has trimmed the entries since. Another member then confirms the
//! records: with the digest in a later message or notice, or in answer to a request.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rusqlite::Connection;
use vireo_protocol::{AccountId, Timestamp};

use super::Groups;
use super::state::GroupState;
use crate::profile::groups::{GroupSummary, Member};
use crate::profile::outbox::GroupJob;
use crate::profile::properties::{Location, Property};
use crate::profile::sql::Statements;
use crate::{GroupId, Result};

pub(crate) fn require_confirmations(database: &Connection) -> Result<()> {
    let sql = "REPLACE INTO unconfirmed_groups (group_id) SELECT id FROM groups";
    database.execute_cached(sql, []).map(drop)
}

pub(crate) fn is_unconfirmed(database: &Connection, group: GroupId) -> Result<bool> {
    let sql = "SELECT 1 FROM unconfirmed_groups WHERE group_id = ?";
    Ok(database.prepare_cached(sql)?.exists([group.0])?)
}

impl Groups<'_> {
    /// Records that the member `account` has this device's records. One member may be the removed one, unless it
    /// is the owner.
    pub(super) fn record_confirmation(
        self,
        group: GroupId,
        account: AccountId,
        summary: &GroupSummary,
    ) -> Result<()> {
        if account == self.own.account || !is_unconfirmed(self.database, group)? {
            return Ok(());
        }
        let sql = "UPDATE unconfirmed_groups SET confirmed_by = coalesce(confirmed_by, ?2),
                   confirmed_at = coalesce(confirmed_at, ?3) WHERE group_id = ?1 RETURNING confirmed_by";
        let first = self.database.query_value(sql, (group.0, account.0, self.now.0))?;
        let is_owner = Member::load(self.database, group, account)?
            .is_some_and(|member| member.generation == 0);
        if is_owner || first != Some(account) || summary.member_count <= 2 {
            self.finish_confirmation(group)?;
        }
        Ok(())
    }

    /// Returns whether a message to `group` may be sealed. Otherwise asks some members, at doubling intervals.
    pub fn request_confirmation(self, group: GroupId) -> Result<bool> {
        let (database, now) = (self.database, self.now);
        let sql = "SELECT waiting_since, asked_at, confirmed_at FROM unconfirmed_groups WHERE group_id = ?";
        let Some(times) =
            database.query_rows::<(Option<u64>, Option<u64>, Option<u64>)>(sql, [group.0])?.pop()
        else {
            return Ok(true);
        };
        let [waiting_since, asked_at, confirmed_at] =
            <[_; 3]>::from(times).map(|time| time.map(Timestamp));
        let window =
            Location::load(database)?.map(|location| location.federation.delivery_window());
        let waiting_since = waiting_since.unwrap_or(now);
        if confirmed_at.is_some_and(|time| time.max(waiting_since) + SECOND_ANSWER_TIMEOUT <= now)
            || window.is_some_and(|window| waiting_since + window <= now)
        {
            return self.finish_confirmation(group).map(|()| true);
        }
        let get_interval =
            |time: Timestamp| time.duration_since(waiting_since).max(MIN_REQUEST_INTERVAL);
        if asked_at.is_some_and(|time| now < time + get_interval(time)) {
            return Ok(false);
        }
        let members = GroupState::load(database, group)?
            .map(|state| state.list_members(&state.membership.compute_view()));
        let mut members = members.unwrap_or_default();
        members.retain(|account| *account != self.own.account);
        // The owner is first.
        let Some((first, others)) = members.split_first() else {
            return self.finish_confirmation(group).map(|()| true);
        };
        for &account in others.choose_multiple(&mut rand::rng(), ASKED_MEMBER_COUNT).chain([first])
        {
            self.queue_group_job(group, account, GroupJob::Request)?;
        }
        let sql =
            "UPDATE unconfirmed_groups SET waiting_since = ?, asked_at = ? WHERE group_id = ?";
        database.execute_cached(sql, (waiting_since.0, now.0, group.0)).map(|_| false)
    }

    fn finish_confirmation(self, group: GroupId) -> Result<()> {
        let sql = "DELETE FROM unconfirmed_groups WHERE group_id = ?";
        self.database.execute_cached(sql, [group.0]).map(drop)
    }
}

/// Besides the owner.
const ASKED_MEMBER_COUNT: usize = 16;
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(30);
/// How long one member's confirmation waits for another member to contradict it.
const SECOND_ANSWER_TIMEOUT: Duration = Duration::from_mins(5);
