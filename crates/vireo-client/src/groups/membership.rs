//! Who belongs to a group: a function of a set of signed records, in whichever order they arrive.
//!
//! `journal/groups.md` has the reasons for each rule, and `model.rs` checks them with dishonest signers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId};

/// Counts the additions of one member, or the grants to one admin. An addition exceeds every generation
/// that its signer has seen, and a removal equals the highest.
pub(crate) type Generation = u64;

/// The records of one grant that a device stores. One more suspends the group; none is ever evicted.
pub(crate) const MAX_RECORDS_PER_GRANT: usize = 16_384;

/// For one generation, a removal outranks the addition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Change {
    pub account: AccountId,
    pub generation: Generation,
    pub is_removal: bool,
}

/// A statement whose signature is verified.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Record {
    pub signer: AccountId,
    /// The generation of the grant under which an admin signs. The owner needs none.
    pub grant: Generation,
    pub kind: RecordKind,
    /// Changes of members. In a record that voids others, they are those that its signer adopts, so that
    /// nobody can pass on one part without the other.
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    /// Signed by this device of the owner or of an admin.
    Members(DeviceId),
    /// Signed by a device of the member that it removes.
    Departure,
    /// Grants and demotions, signed by the owner's account key. A demotion voids the records under its grant.
    Roles(Vec<Change>),
    /// Voids the records of this revoked device. Signed by the key of its account.
    Revocation(DeviceId),
}

/// One device's knowledge of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Membership {
    owner: AccountId,
    /// None is void.
    records: BTreeSet<Record>,
    /// The last generation in which this device has seen each account removed. It is never lowered, and
    /// not exchanged.
    seen_removals: BTreeMap<AccountId, Generation>,
    /// The number of limited records of each signer that has one.
    record_counts: BTreeMap<AccountId, usize>,
}

/// What the records imply.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct View {
    /// The decisive change of each account except the owner.
    pub members: BTreeMap<AccountId, Change>,
    /// The last grant or demotion of each account.
    pub roles: BTreeMap<AccountId, Change>,
}

impl Membership {
    pub fn new(owner: AccountId) -> Self {
        Self {
            owner,
            records: BTreeSet::new(),
            seen_removals: BTreeMap::new(),
            record_counts: BTreeMap::new(),
        }
    }

    pub fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter()
    }

    pub fn has_record(&self, record: &Record) -> bool {
        self.records.contains(record)
    }

    pub fn is_member(&self, view: &View, account: AccountId) -> bool {
        account == self.owner || view.members.get(&account).is_some_and(|last| !last.is_removal)
    }

    pub fn is_admin(&self, view: &View, account: AccountId) -> bool {
        account == self.owner || self.is_member(view, account) && view.get_grant(account).is_some()
    }

    /// Returns whether this device encrypts for `account`. A removal that has become void still prevents
    /// that, until an admin adds the account again.
    pub fn may_send_to(&self, view: &View, account: AccountId) -> bool {
        !self.is_suspended() && self.is_undisputed_member(view, account)
    }

    pub fn is_undisputed_member(&self, view: &View, account: AccountId) -> bool {
        let generation = view.members.get(&account).map_or(Generation::MAX, |last| last.generation);
        self.is_member(view, account)
            && (self.seen_removals.get(&account) < Some(&generation)
                || is_disabled(Rule::StickyRemoval))
    }

    /// Returns whether a grant has too many records. This device may then have refused a removal, so it sends
    /// nothing until a demotion or a revocation voids them.
    pub fn is_suspended(&self) -> bool {
        self.record_counts.values().any(|count| *count > get_record_limit())
            && !is_disabled(Rule::Suspension)
    }

    /// Counts the records under the grant of `signer`, except those of the owner's account key.
    pub fn count_records(&self, signer: AccountId) -> usize {
        self.record_counts.get(&signer).copied().unwrap_or_default()
    }

    fn is_limited(&self, record: &Record) -> bool {
        match record.kind {
            RecordKind::Members(_) => true,
            RecordKind::Revocation(_) => record.signer != self.owner,
            RecordKind::Departure | RecordKind::Roles(_) => false,
        }
    }

    fn insert_unlimited_records(&mut self, records: Vec<Record>) {
        self.records.extend(records);
        self.delete_void_records();
        self.record_counts.clear();
        for record in &self.records {
            if self.is_limited(record) {
                *self.record_counts.entry(record.signer).or_default() += 1;
            }
        }
    }

    /// Stores `record`, unless it adds to a grant that already has too many.
    fn insert_record(&mut self, record: Record) {
        let (signer, previous_count) = (record.signer, self.count_records(record.signer));
        let previous = (previous_count > get_record_limit()).then(|| self.clone());
        self.insert_unlimited_records(vec![record]);
        if let Some(previous) = previous.filter(|_| {
            self.count_records(signer) > previous_count && !is_disabled(Rule::RecordLimit)
        }) {
            *self = previous;
        }
    }

    /// Lists the void removals that keep this device from sending to a member. It reports them to the admins.
    pub fn list_disputed_removals(&self, view: &View) -> Vec<Change> {
        let is_disputed = |account| {
            self.is_member(view, account)
                && !self.is_suspended()
                && !self.may_send_to(view, account)
        };
        self.iter_seen_removals().filter(|removal| is_disputed(removal.account)).collect()
    }

    /// Adds the authorized `records`, and deletes those that have become void. Returns the removals that
    /// this has undone; an admin signs them again.
    ///
    /// No generation may exceed `max_generation`, which grows with time, so that there is always a next one.
    pub fn merge_records(
        &mut self,
        records: impl IntoIterator<Item = Record>,
        max_generation: Generation,
    ) -> Vec<Change> {
        let previous = self.compute_view();
        let is_in_range = |record: &Record| {
            let roles = match &record.kind {
                RecordKind::Roles(roles) => &roles[..],
                _ => &[],
            };
            record.changes.iter().chain(roles).all(|change| change.generation <= max_generation)
                || is_disabled(Rule::GenerationLimit)
        };
        let mut records = Vec::from_iter(
            records
                .into_iter()
                .filter(|record| is_in_range(record) && !self.records.contains(record)),
        );
        // A grant precedes its records, and a revocation precedes those for which it makes room.
        records.sort_by_key(|record| match record.kind {
            RecordKind::Roles(_) => 0,
            RecordKind::Revocation(_) => 1,
            RecordKind::Members(_) | RecordKind::Departure => 2,
        });
        if self.record_counts.values().max().unwrap_or(&0) + records.len() <= get_record_limit() {
            self.insert_unlimited_records(records);
        } else {
            records.into_iter().for_each(|record| self.insert_record(record));
        }
        let view = self.compute_view();
        for last in view.members.values().filter(|last| last.is_removal) {
            let generation = self.seen_removals.entry(last.account).or_default();
            *generation = last.generation.max(*generation);
        }
        let is_undone = |removal: &Change| {
            let is_outranked = |view: &View| view.members.get(&removal.account) >= Some(removal);
            is_outranked(&previous)
                && !is_outranked(&view)
                && view.get_grant(removal.account).is_none()
        };
        self.iter_seen_removals().filter(is_undone).collect()
    }

    fn iter_seen_removals(&self) -> impl Iterator<Item = Change> {
        self.seen_removals.iter().map(|(&account, &generation)| Change {
            account,
            generation,
            is_removal: true,
        })
    }

    pub fn compute_view(&self) -> View {
        let mut view = View { members: BTreeMap::new(), roles: self.compute_roles() };
        for record in &self.records {
            for &change in &record.changes {
                if self.is_change_authorized(&view, record, change) {
                    raise_change(&mut view.members, change);
                }
            }
        }
        view
    }

    /// Returns the addition or the removal of `account` that outranks all that this device has seen.
    pub fn create_change(&self, view: &View, account: AccountId, is_removal: bool) -> Change {
        let generation = view.members.get(&account).map(|last| &last.generation);
        let last = generation.max(self.seen_removals.get(&account)).copied().unwrap_or_default();
        Change { account, generation: last + Generation::from(!is_removal), is_removal }
    }

    /// Lists the decisive changes that the `is_voided` records contain, for the record that voids those.
    pub fn list_adopted_changes(
        &self,
        view: &View,
        is_voided: impl Fn(&Record) -> bool,
    ) -> Vec<Change> {
        let records =
            self.records.iter().filter(|record| is_voided(record) && !is_disabled(Rule::Adoption));
        let changes = records.flat_map(|record| record.changes.iter().copied());
        changes.filter(|change| view.members.get(&change.account) == Some(change)).collect()
    }

    fn compute_roles(&self) -> BTreeMap<AccountId, Change> {
        let mut roles = BTreeMap::new();
        for record in self
            .records
            .iter()
            .filter(|record| record.signer == self.owner || is_disabled(Rule::OwnerGrants))
        {
            if let RecordKind::Roles(changes) = &record.kind {
                changes.iter().for_each(|change| raise_change(&mut roles, *change));
            }
        }
        roles
    }

    fn delete_void_records(&mut self) {
        let (owner, roles) = (self.owner, self.compute_roles());
        let view = View { members: BTreeMap::new(), roles };
        let has_authority = |record: &Record| {
            let grant = view.get_grant(record.signer);
            record.signer == owner
                || grant == Some(record.grant)
                || grant.is_some() && is_disabled(Rule::GrantBinding)
                || view.roles.contains_key(&record.signer) && is_disabled(Rule::Demotion)
        };
        let revoked =
            BTreeSet::from_iter(self.records.iter().filter_map(|record| match record.kind {
                RecordKind::Revocation(device) if has_authority(record) => {
                    Some((record.signer, device))
                }
                _ => None,
            }));
        // Records are ordered, so this keeps each account's last departure.
        let departures = self.records.iter().filter(|record| record.kind == RecordKind::Departure);
        let own_departures = departures.filter(|record| is_own_removal(record));
        let last_departures =
            BTreeMap::from_iter(own_departures.map(|record| (record.signer, record.clone())));
        self.records.retain(|record| match record.kind {
            RecordKind::Members(device) => {
                has_authority(record)
                    && (!revoked.contains(&(record.signer, device))
                        || is_disabled(Rule::Revocation))
            }
            RecordKind::Departure => {
                last_departures.get(&record.signer) == Some(record)
                    || is_disabled(Rule::OwnDeparture)
            }
            RecordKind::Roles(_) => record.signer == owner || is_disabled(Rule::OwnerGrants),
            RecordKind::Revocation(_) => has_authority(record),
        });
    }

    fn is_change_authorized(&self, view: &View, record: &Record, change: Change) -> bool {
        change.account != self.owner
            && match record.kind {
                RecordKind::Departure => {
                    change.is_removal
                        && (change.account == record.signer || is_disabled(Rule::OwnDeparture))
                }
                // Two admins could otherwise remove each other.
                _ => {
                    record.signer == self.owner
                        || !(change.is_removal && view.get_grant(change.account).is_some())
                        || is_disabled(Rule::AdminImmunity)
                }
            }
    }
}

impl View {
    /// Returns the generation of the grant of `account`, unless it has been demoted.
    pub fn get_grant(&self, account: AccountId) -> Option<Generation> {
        self.roles.get(&account).filter(|last| !last.is_removal).map(|last| last.generation)
    }
}

fn is_own_removal(record: &Record) -> bool {
    record.grant == 0
        && matches!(record.changes[..], [Change { account, is_removal: true, .. }] if account == record.signer)
}

fn raise_change(changes: &mut BTreeMap<AccountId, Change>, change: Change) {
    let last = changes.entry(change.account).or_insert(change);
    *last = change.max(*last);
}

/// The rules that the model disables, one at a time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rule {
    OwnerGrants,
    GrantBinding,
    Demotion,
    Revocation,
    OwnDeparture,
    AdminImmunity,
    Adoption,
    StickyRemoval,
    GenerationLimit,
    RecordLimit,
    Suspension,
    #[cfg(test)]
    Ratification,
    #[cfg(test)]
    StateExchange,
}

#[cfg(test)]
use super::model::{get_record_limit, is_disabled};

#[cfg(not(test))]
const fn get_record_limit() -> usize {
    MAX_RECORDS_PER_GRANT
}

#[cfg(not(test))]
const fn is_disabled(_: Rule) -> bool {
    false
}
