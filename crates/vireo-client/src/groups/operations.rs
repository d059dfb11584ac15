//! The changes that this device signs: for the application, and those that the rules require of it.

use std::collections::BTreeSet;

use vireo_protocol::{AccountId, ApiError};

use super::membership::{Change, MAX_RECORDS_PER_GRANT, Record, RecordKind, View};
use super::records::{Genesis, MAX_RECORD_CHANGES, compute_record_id, sign_record};
use super::state::{GroupState, Merge};
use super::{Groups, MAX_GROUP_MEMBERS};
use crate::profile::device_lists::{load_own_device_list, load_revocations};
use crate::profile::groups::GroupStatus;
use crate::profile::properties::{Identity, Property};
use crate::profile::sql::Statements;
use crate::{Error, GroupId, Result};

/// A call that changes an existing group.
pub(crate) enum Operation {
    Accept,
    Leave,
    Add(BTreeSet<AccountId>),
    Remove(BTreeSet<AccountId>),
    SetAdmins(BTreeSet<AccountId>),
}

impl Groups<'_> {
    pub fn create_group(self, name: String, members: BTreeSet<AccountId>) -> Result<GroupId> {
        let genesis = Genesis { owner: self.own.account, nonce: rand::random(), name };
        genesis.validate()?;
        let mut state = GroupState::new(genesis);
        let record = self.create_additions(&state, &View::default(), members)?;
        self.publish_records(&mut state, vec![record], &Merge::default())?;
        self.store_state(&state).map(|()| state.id)
    }

    /// Applies `operation` and queues its envelopes. One that changes nothing succeeds.
    pub fn apply_operation(self, group: GroupId, operation: Operation) -> Result<()> {
        let mut state =
            GroupState::load(self.database, group)?.ok_or_else(|| group.to_unknown_error())?;
        let (own, view) = (self.own.account, state.membership.compute_view());
        let refuse = |detail| Err(Error::NotPermitted(detail));
        let record = match (operation, state.get_status(&view, own)) {
            (Operation::Leave, GroupStatus::Removed) | (Operation::Accept, GroupStatus::Member) => {
                return Ok(());
            }
            (_, GroupStatus::Removed) => {
                return refuse(format!("this account is no longer a member of {group}"));
            }
            (Operation::Accept, GroupStatus::Invited) => {
                state.accepted_generation =
                    view.members.get(&own).map_or(0, |last| last.generation);
                self.queue_records(&state, own, Vec::new())?;
                return self.store_state(&state);
            }
            (Operation::Leave, _) if own == state.genesis.owner => {
                return refuse(format!(
                    "the owner cannot leave {group}; it can remove every other member"
                ));
            }
            (Operation::Leave, _) => {
                let changes = vec![state.membership.create_change(&view, own, true)];
                Record { signer: own, grant: 0, kind: RecordKind::Departure, changes }
            }
            (_, GroupStatus::Invited) => {
                return refuse(format!("accept the invitation to {group} first"));
            }
            (Operation::SetAdmins(_), _) if own != state.genesis.owner => {
                return refuse(format!("only the owner of {group} can choose its admins"));
            }
            _ if !state.membership.is_admin(&view, own) => {
                return refuse(format!("only an admin of {group} can add or remove members"));
            }
            (Operation::Add(accounts), _) => self.create_additions(&state, &view, accounts)?,
            (Operation::Remove(accounts), _) => self.create_removals(&state, &view, accounts)?,
            (Operation::SetAdmins(admins), _) => self.create_roles(&state, &view, admins)?,
        };
        if record.changes.is_empty()
            && !matches!(&record.kind, RecordKind::Roles(roles) if !roles.is_empty())
        {
            return Ok(());
        }
        self.publish_records(&mut state, vec![record], &Merge::default())?;
        self.store_state(&state)
    }

    /// Sends a new device list of this account to the members of its groups, and the records to its new devices.
    pub fn announce_device_list(self) -> Result<()> {
        let (database, own) = (self.database, self.own.account);
        if !database.prepare_cached("SELECT 1 FROM groups")?.exists([])? {
            return Ok(());
        }
        let version = load_own_device_list(database, own)?.version;
        let sql =
            "UPDATE groups SET announced_version = ?1 WHERE announced_version < ?1 RETURNING id";
        for (id,) in database.query_rows(sql, [version])? {
            // Each list is signed by a device with the account key.
            if self.has_account_key()?
                && let Some(mut state) = GroupState::load(database, GroupId(id))?
            {
                let view = state.membership.compute_view();
                if state.get_status(&view, own) == GroupStatus::Removed {
                    self.queue_records(&state, own, state.list_proof(own))?;
                } else {
                    self.queue_records(&state, own, state.records.keys().copied().collect())?;
                    self.publish_records(&mut state, Vec::new(), &Merge::default())?;
                    self.store_state(&state)?;
                }
            }
        }
        Ok(())
    }

    /// Signs what this device owes after `merge`.
    pub(super) fn publish_required_records(
        self,
        state: &mut GroupState,
        merge: &Merge,
    ) -> Result<()> {
        if self.create_required_record(state, merge.undone.clone())?.is_some() {
            self.publish_records(state, Vec::new(), merge)?;
        }
        Ok(())
    }

    /// Signs `records` and those that `cause` requires, and sends them to every account that they concern.
    fn publish_records(
        self,
        state: &mut GroupState,
        mut records: Vec<Record>,
        cause: &Merge,
    ) -> Result<()> {
        let (database, own) = (self.database, self.own);
        let identity = Identity::load(database)?
            .ok_or_else(|| Error::Profile("the profile has no device key".to_owned()))?;
        let own_devices = load_own_device_list(database, own.account)?;
        let (mut ids, mut added, mut removed) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let mut undone = cause.undone.clone();
        loop {
            let (record, is_requested) = match records.pop() {
                Some(record) => (record, true),
                None => match self.create_required_record(state, std::mem::take(&mut undone))? {
                    Some(record) => (record, false),
                    None => break,
                },
            };
            let id = compute_record_id(state.id, &record);
            let is_new = !state.records.contains_key(&id);
            let signed = sign_record(
                own.federation,
                &identity,
                own_devices.clone(),
                (state.id, record, self.now),
            )?;
            let merge = state.merge_records(vec![signed], self.now);
            if !(is_new && state.records.contains_key(&id)) {
                if is_requested {
                    let detail = format!(
                        "{} does not take this change now; its records are full or lead the clock",
                        state.id
                    );
                    return Err(Error::NotPermitted(detail));
                }
                break;
            }
            ids.push(id);
            added.extend(merge.added);
            removed.extend(merge.removed);
            undone.extend(merge.undone);
        }
        let members = state.list_members(&state.membership.compute_view());
        let mut accounts = BTreeSet::from_iter(members.into_iter().take(MAX_NOTIFIED_MEMBERS));
        accounts.insert(own.account);
        let summary = state.summarize_records();
        for account in accounts {
            let is_new = added.contains(&account) && account != own.account;
            let ids = if is_new { state.records.keys().copied().collect() } else { ids.clone() };
            self.queue_summarized_records(state, account, ids, Some(summary), is_new)?;
        }
        // A new device of this account needs the whole proof of a departure.
        for account in removed.into_iter().take(MAX_NOTIFIED_MEMBERS) {
            self.queue_records(state, account, state.list_proof(account))?;
        }
        Ok(())
    }

    /// Returns the next record that the rules require of this device: the ratification of the `undone`
    /// removals, the demotion of the admins that have left, or the revocation of one of this account's devices.
    fn create_required_record(
        self,
        state: &GroupState,
        undone: Vec<Change>,
    ) -> Result<Option<Record>> {
        let (own, membership) = (self.own.account, &state.membership);
        let view = membership.compute_view();
        if !membership.is_admin(&view, own) {
            return Ok(None);
        } else if !undone.is_empty() {
            return self.create_member_record(state, &view, undone).map(Some);
        } else if !self.has_account_key()? {
            return Ok(None);
        }
        let has_left = |account: &AccountId| {
            view.get_grant(*account).is_some() && !membership.is_member(&view, *account)
        };
        let departed = BTreeSet::from_iter(view.roles.keys().copied().filter(has_left));
        if own == state.genesis.owner && !departed.is_empty() {
            return Ok(Some(create_demotions(state, &view, &departed, Vec::new())));
        }
        // A recovery drops a device from the list without revoking it.
        let list = load_own_device_list(self.database, own)?;
        let own_records =
            state.records.values().filter(|signed| signed.record.record.signer == own);
        let mut devices = load_revocations(self.database, own)?;
        for signed in own_records.clone() {
            if let (RecordKind::Members(device), Some((_, signed_list))) =
                (&signed.record.record.kind, &signed.device)
                && signed_list.version < list.version
                && !list.is_active(*device)
            {
                devices.push(*device);
            }
        }
        let revoked =
            BTreeSet::from_iter(own_records.filter_map(|signed| match signed.record.record.kind {
                RecordKind::Revocation(device) => Some(device),
                _ => None,
            }));
        let device = devices
            .into_iter()
            .find(|device| !revoked.contains(device) && *device != self.own.device);
        Ok(device.map(|device| {
            let is_voided = |record: &Record| {
                record.signer == own && record.kind == RecordKind::Members(device)
            };
            let changes = limit_changes(membership.list_adopted_changes(&view, is_voided));
            let grant = view.get_grant(own).unwrap_or_default();
            Record { signer: own, grant, kind: RecordKind::Revocation(device), changes }
        }))
    }

    fn create_additions(
        self,
        state: &GroupState,
        view: &View,
        accounts: BTreeSet<AccountId>,
    ) -> Result<Record> {
        let (membership, mut changes) = (&state.membership, Vec::new());
        let (mut member_count, mut named_count) =
            (state.list_members(view).len(), view.members.len());
        let disputed = membership.list_disputed_removals(view);
        for account in accounts {
            if let Some(group) = GroupId::from_address(account) {
                return Err(Error::InvalidArgument(format!(
                    "{group} is a group, and cannot be a member"
                )));
            }
            let mut change = membership.create_change(view, account, false);
            let reported = state.reported_removals.get(&account).copied().unwrap_or_default();
            let is_disputed = reported + 1 >= change.generation
                || disputed.iter().any(|removal| removal.account == account);
            let is_member = membership.is_member(view, account);
            if account != state.genesis.owner && (!is_member || is_disputed) {
                change.generation = change.generation.max(reported + 1);
                changes.push(change);
                member_count += usize::from(!is_member);
                named_count += usize::from(!view.members.contains_key(&account));
            }
        }
        if !changes.is_empty() {
            ApiError::check_limit("the number of members", member_count, MAX_GROUP_MEMBERS)?;
            ApiError::check_limit(
                "the number of present and former members",
                named_count,
                MAX_RECORD_CHANGES,
            )?;
            // The other half of a grant's limit is left for removals.
            let record_count = membership.count_records(self.own.account);
            ApiError::check_limit(
                "the number of this admin's changes",
                record_count,
                MAX_RECORDS_PER_GRANT / 2,
            )?;
        }
        self.create_member_record(state, view, changes)
    }

    fn create_removals(
        self,
        state: &GroupState,
        view: &View,
        accounts: BTreeSet<AccountId>,
    ) -> Result<Record> {
        let (group, owner, membership) = (state.id, state.genesis.owner, &state.membership);
        let (mut changes, mut admins) = (Vec::new(), BTreeSet::new());
        for account in accounts {
            if account == owner {
                return Err(Error::NotPermitted(format!("nobody can remove the owner of {group}")));
            } else if !view.members.contains_key(&account) {
                return Err(Error::InvalidArgument(format!(
                    "{account} has never been a member of {group}"
                )));
            } else if membership.is_admin(view, account) {
                admins.insert(account);
            }
            if membership.is_member(view, account) {
                changes.push(membership.create_change(view, account, true));
            }
        }
        match admins.first() {
            None => self.create_member_record(state, view, limit_changes(changes)),
            Some(_) if self.own.account == owner => {
                Ok(create_demotions(state, view, &admins, changes))
            }
            Some(admin) => Err(Error::NotPermitted(format!(
                "only the owner of {group} can remove the admin {admin}"
            ))),
        }
    }

    fn create_roles(
        self,
        state: &GroupState,
        view: &View,
        mut admins: BTreeSet<AccountId>,
    ) -> Result<Record> {
        admins.remove(&state.genesis.owner);
        let granted = BTreeSet::from_iter(
            view.roles.keys().copied().filter(|account| view.get_grant(*account).is_some()),
        );
        let (mut grants, mut additions) = (Vec::new(), Vec::new());
        for &account in admins.difference(&granted) {
            let Some(&addition) = view.members.get(&account).filter(|last| !last.is_removal) else {
                return Err(Error::InvalidArgument(format!(
                    "{account} is not a member of {}",
                    state.id
                )));
            };
            let generation = view.roles.get(&account).map_or(0, |role| role.generation) + 1;
            grants.push(Change { account, generation, is_removal: false });
            additions.push(addition);
        }
        let mut record = create_demotions(state, view, &(&granted - &admins), additions);
        if let RecordKind::Roles(roles) = &mut record.kind {
            roles.extend(grants);
        }
        Ok(record)
    }

    /// The owner's account key signs if this device has it, because no revocation or limit applies to that key.
    fn create_member_record(
        self,
        state: &GroupState,
        view: &View,
        changes: Vec<Change>,
    ) -> Result<Record> {
        let signer = self.own.account;
        let kind = match signer == state.genesis.owner && self.has_account_key()? {
            true => RecordKind::Roles(Vec::new()),
            false => RecordKind::Members(self.own.device),
        };
        Ok(Record { signer, grant: view.get_grant(signer).unwrap_or_default(), kind, changes })
    }

    fn has_account_key(self) -> Result<bool> {
        Ok(Identity::load(self.database)?.is_some_and(|identity| identity.account_seed.is_some()))
    }
}

/// Returns the owner's record that demotes `admins`, adopts their decisive changes, and has `changes`.
fn create_demotions(
    state: &GroupState,
    view: &View,
    admins: &BTreeSet<AccountId>,
    mut changes: Vec<Change>,
) -> Record {
    let roles = admins.iter().filter_map(|admin| view.roles.get(admin));
    let roles = roles.map(|role| Change { is_removal: true, ..*role }).collect();
    let is_voided =
        |record: &Record| admins.contains(&record.signer) && record.kind != RecordKind::Departure;
    changes.extend(state.membership.list_adopted_changes(view, is_voided));
    let (signer, changes) = (state.genesis.owner, limit_changes(changes));
    Record { signer, grant: 0, kind: RecordKind::Roles(roles), changes }
}

/// Only a dishonest admin names more accounts than one record holds. Omitting its additions fails closed.
fn limit_changes(mut changes: Vec<Change>) -> Vec<Change> {
    changes.sort_by_key(|change| (!change.is_removal, *change));
    changes.dedup();
    changes.truncate(MAX_RECORD_CHANGES);
    changes
}

/// Concurrent additions can exceed the limit of members. The rest of a still larger group learns by exchange.
const MAX_NOTIFIED_MEMBERS: usize = 4 * MAX_GROUP_MEMBERS;
