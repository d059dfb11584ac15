//! One group's stored records, and the rows and entries that follow from each change of them.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Digest, Timestamp, encode};

use super::membership::{Change, Generation, Membership, Record, RecordKind, View};
use super::records::{Genesis, SignedRecord, compute_record_id};
use super::{Groups, MAX_GROUP_MEMBERS};
use crate::payload::group::{RecordId, RecordSummary};
use crate::profile::device_lists::load_own_device_list;
use crate::profile::groups::{GroupStatus, GroupSummary, Member};
use crate::profile::sql::{Encoded, Statements};
use crate::{EntryKind, GroupChange, GroupChangeKind, GroupId, Result};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupState {
    pub id: GroupId,
    pub genesis: Genesis,
    pub membership: Membership,
    /// The signed form of each record of `membership`.
    pub records: BTreeMap<RecordId, SignedRecord>,
    /// The addition of this account that one of its devices has accepted.
    pub accepted_generation: Generation,
    /// The void removals that members have reported to this admin. Its next addition outranks them.
    pub reported_removals: BTreeMap<AccountId, Generation>,
    /// The changes that the next entry for this group reports.
    pub unreported: Vec<GroupChange>,
}

/// What a merge has changed.
#[derive(Default)]
pub(super) struct Merge {
    /// The accounts that have become members, or members again.
    pub added: Vec<AccountId>,
    pub removed: Vec<AccountId>,
    /// The removals that have become void.
    pub undone: Vec<Change>,
    /// Whether this device has stopped to encrypt for a further member.
    pub has_new_dispute: bool,
}

impl GroupState {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            id: genesis.compute_id(),
            membership: Membership::new(genesis.owner),
            genesis,
            records: BTreeMap::new(),
            accepted_generation: 0,
            reported_removals: BTreeMap::new(),
            unreported: Vec::new(),
        }
    }

    pub fn load(database: &Connection, group: GroupId) -> Result<Option<Self>> {
        database.query_value("SELECT state FROM group_states WHERE id = ?", [group.0])
    }

    /// Adds the authentic `records`, as far as the membership rules take them at `now`.
    pub(super) fn merge_records(&mut self, records: Vec<SignedRecord>, now: Timestamp) -> Merge {
        let (previous, old_view) = (self.clone(), self.membership.compute_view());
        let (departures, others): (Vec<_>, _) = records
            .into_iter()
            .partition(|signed| signed.record.record.kind == RecordKind::Departure);
        let mut undone = self.insert_records(others, now);
        // Anyone can sign a departure, so only those of the accounts that an admin has named are kept.
        let named = self.membership.compute_view().members;
        let departures = departures
            .into_iter()
            .filter(|signed| named.contains_key(&signed.record.record.signer));
        undone.extend(self.insert_records(departures.collect(), now));
        if previous.is_oversized() && self.count_bytes() > previous.count_bytes() {
            *self = previous;
            return Merge::default();
        }
        let view = self.membership.compute_view();
        let disputed = previous.membership.list_disputed_removals(&old_view);
        let mut merge = Merge { undone, ..Merge::default() };
        for removal in self.membership.list_disputed_removals(&view) {
            merge.has_new_dispute |= !disputed.contains(&removal);
        }
        self.record_changes(&previous, &old_view, &view, &mut merge);
        merge
    }

    pub fn list_members(&self, view: &View) -> Vec<AccountId> {
        let others = view.members.values().filter(|last| !last.is_removal);
        std::iter::once(self.genesis.owner).chain(others.map(|last| last.account)).collect()
    }

    pub fn get_status(&self, view: &View, account: AccountId) -> GroupStatus {
        match view.members.get(&account) {
            _ if account == self.genesis.owner => GroupStatus::Member,
            Some(last) if last.is_removal => GroupStatus::Removed,
            Some(last) if last.generation > self.accepted_generation => GroupStatus::Invited,
            Some(_) => GroupStatus::Member,
            None => GroupStatus::Removed,
        }
    }

    pub fn summarize_records(&self) -> RecordSummary {
        let digest = Digest::compute(&Vec::from_iter(self.records.keys().map(|id| &id[..])));
        let digest = std::array::from_fn(|index| digest.0[index]);
        RecordSummary { digest, record_count: self.records.len() as u64 }
    }

    /// Lists the records that decide whether `account` is a member, and the grants of their signers.
    pub fn list_proof(&self, account: AccountId) -> Vec<RecordId> {
        let names_account =
            |record: &Record| record.changes.iter().any(|change| change.account == account);
        let records = self.membership.iter_records().filter(|record| names_account(record));
        let signers = BTreeSet::from_iter(records.map(|record| record.signer).chain([account]));
        let is_needed = |record: &Record| {
            names_account(record)
                || matches!(&record.kind, RecordKind::Roles(roles) if roles.iter().any(|role| signers.contains(&role.account)))
        };
        let records = self.records.iter().filter(|(_, signed)| is_needed(&signed.record.record));
        records.map(|(id, _)| *id).collect()
    }

    /// Returns the signed record that has `change`.
    pub fn find_record(&self, change: Change) -> Option<&SignedRecord> {
        self.records.values().find(|signed| signed.record.record.changes.contains(&change))
    }

    /// Returns the entry for the changes since the last one.
    pub fn take_entry(&mut self, own: AccountId) -> EntryKind {
        let (group, changes) = (self.id, std::mem::take(&mut self.unreported));
        let is_own_addition =
            |change: &&GroupChange| (change.account, change.kind) == (own, GroupChangeKind::Added);
        match changes.iter().rfind(is_own_addition) {
            Some(change)
                if self.get_status(&self.membership.compute_view(), own)
                    == GroupStatus::Invited =>
            {
                EntryKind::GroupInvitation {
                    group,
                    name: self.genesis.name.clone(),
                    inviter: change.author,
                }
            }
            _ if changes.is_empty() => EntryKind::Control,
            _ => EntryKind::GroupChanged { group, changes },
        }
    }

    fn insert_records(&mut self, records: Vec<SignedRecord>, now: Timestamp) -> Vec<Change> {
        if records.is_empty() {
            return Vec::new();
        }
        let unsigned = records.iter().map(|signed| signed.record.record.clone());
        let undone = self.membership.merge_records(unsigned, now.0 / 1000);
        for signed in records {
            self.records.entry(compute_record_id(self.id, &signed.record.record)).or_insert(signed);
        }
        self.records.retain(|_, signed| self.membership.has_record(&signed.record.record));
        undone
    }

    fn record_changes(&mut self, previous: &Self, old_view: &View, view: &View, merge: &mut Merge) {
        let owner = self.genesis.owner;
        let mut authors = BTreeMap::new();
        for record in
            self.membership.iter_records().filter(|record| !previous.membership.has_record(record))
        {
            authors.extend(record.changes.iter().map(|change| (*change, record.signer)));
        }
        let accounts =
            [&old_view.members, &view.members, &view.roles].into_iter().flat_map(BTreeMap::keys);
        for account in BTreeSet::from_iter(accounts.copied().filter(|account| *account != owner)) {
            let (old, new) = (old_view.members.get(&account), view.members.get(&account));
            let author = new.and_then(|change| authors.get(change)).copied().unwrap_or(owner);
            let mut report =
                |author, kind| self.unreported.push(GroupChange { author, account, kind });
            let [was_member, is_member] =
                [old, new].map(|last| last.is_some_and(|last| !last.is_removal));
            if is_member && (!was_member || new > old) {
                merge.added.push(account);
                report(author, GroupChangeKind::Added);
            } else if was_member && !is_member {
                merge.removed.push(account);
                report(
                    author,
                    if author == account {
                        GroupChangeKind::Left
                    } else {
                        GroupChangeKind::Removed
                    },
                );
            }
            let was_admin = was_member && old_view.get_grant(account).is_some();
            match (was_admin, view.get_grant(account).is_some()) {
                (false, true) if is_member => report(owner, GroupChangeKind::Promoted),
                (true, false) if is_member => report(owner, GroupChangeKind::Demoted),
                _ => {}
            }
        }
    }

    fn count_bytes(&self) -> usize {
        encode(&self.records).len()
    }

    fn is_oversized(&self) -> bool {
        self.count_bytes() > MAX_STATE_BYTES
    }

    fn find_suspension(&self, member_count: usize) -> Option<String> {
        if member_count > MAX_GROUP_MEMBERS {
            Some(format!(
                "it has {member_count} members, and an admin must remove all above {MAX_GROUP_MEMBERS}"
            ))
        } else if self.membership.is_suspended() || self.is_oversized() {
            Some("an admin has signed too many changes, and the owner must demote it".to_owned())
        } else {
            None
        }
    }
}

impl Groups<'_> {
    /// Stores `state` and what it implies. No other function starts or stops the encryption for a member.
    pub(super) fn store_state(self, state: &GroupState) -> Result<()> {
        let (database, own, group) = (self.database, self.own.account, state.id);
        let (membership, view) = (&state.membership, state.membership.compute_view());
        let member_count = state.list_members(&view).len();
        let suspension = state.find_suspension(member_count);
        let stored = GroupSummary::load(database, group)?;
        let mut audience_version = stored.map_or(0, |stored| stored.audience_version);
        let next_version = audience_version + 1;
        let sql = "SELECT account FROM group_members WHERE group_id = ?";
        let stored_accounts =
            database.query_rows(sql, [group.0])?.into_iter().map(|(id,)| AccountId(id));
        let accounts =
            view.members.keys().copied().chain([state.genesis.owner]).chain(stored_accounts);
        let get_generation = |account| view.members.get(&account).map_or(0, |last| last.generation);
        let mut must_rotate = false;
        for account in BTreeSet::from_iter(accounts) {
            let old = Member::load(database, group, account)?;
            let (generation, is_member) =
                (get_generation(account), membership.is_member(&view, account));

            // A higher generation follows a removal, which this device may not have seen.
            let old_version =
                old.filter(|old| old.generation >= generation).and_then(|old| old.joined_version);
            // A suspension stops all sending by itself. The members stay in the audience of earlier messages.
            let is_in_audience = membership.is_undisputed_member(&view, account)
                && (suspension.is_none() || old_version.is_some());
            let joined_version = is_in_audience.then(|| old_version.unwrap_or(next_version));
            let new = Member { generation, is_member, joined_version, chain_id: None };
            if old.is_some_and(|old| Member { chain_id: None, ..old } == new) {
                continue;
            }
            let was_in_audience = old.is_some_and(|old| old.joined_version.is_some());
            must_rotate |= was_in_audience || !is_member || generation > 1;
            audience_version = audience_version.max(joined_version.unwrap_or_default());
            database.execute_cached(
                "INSERT INTO group_members VALUES (?1, ?2, ?3, ?4, ?5, ?6, NULL) ON CONFLICT DO UPDATE
                 SET generation = ?3, is_member = ?4, joined_version = ?5, left_at = max(left_at, ?6), chain_id = NULL",
                (group.0, account.0, generation, is_member, joined_version, if was_in_audience { self.now.0 } else { 0 }),
            )?;
        }
        if must_rotate {
            database.execute_cached("DELETE FROM outbound_chains WHERE group_id = ?", [group.0])?;
        }
        let additions = view.members.values().filter(|last| !last.is_removal);
        let summary = GroupSummary {
            status: state.get_status(&view, own),
            suspension,
            is_admin: membership.is_admin(&view, own),
            member_count,
            records: state.summarize_records(),
            own_generation: get_generation(own),
            max_generation: additions.map(|last| last.generation).max().unwrap_or_default(),
            audience_version,
        };
        let is_accepted = own == state.genesis.owner || state.accepted_generation > 0;
        database.execute_cached(
            "INSERT INTO groups VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET summary = ?2, is_accepted = ?3",
            (group.0, Encoded(summary), is_accepted, load_own_device_list(database, own)?.version),
        )?;
        database
            .execute_cached("REPLACE INTO group_states VALUES (?, ?)", (group.0, Encoded(state)))?;
        Ok(())
    }

    pub(super) fn delete_state(self, group: GroupId) -> Result<()> {
        for sql in [
            "DELETE FROM groups WHERE id = ?",
            "DELETE FROM group_states WHERE id = ?",
            "DELETE FROM group_members WHERE group_id = ?",
            "DELETE FROM group_exchanges WHERE group_id = ?",
            "DELETE FROM inbound_chains WHERE group_id = ?",
            "DELETE FROM unconfirmed_groups WHERE group_id = ?",
        ] {
            self.database.execute_cached(sql, [group.0])?;
        }
        Ok(())
    }
}

/// Above this, a device takes only records that shrink the state, and sends nothing. One grant's limit of records
/// takes about 6 MiB.
const MAX_STATE_BYTES: usize = 16 * 1024 * 1024;
