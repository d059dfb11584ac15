//! Random schedules of the membership rules, with dishonest accounts, stolen devices, restored profiles and
//! lost messages. A dishonest signer signs anything with its own keys, and passes on any subset of the records.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use vireo_protocol::{AccountId, DeviceId};

use super::membership::{
    Change, Generation, MAX_RECORDS_PER_GRANT, Membership, Record, RecordKind, Rule, View,
};

#[test]
fn dishonest_signers_violate_no_property() {
    let seed_count = std::env::var("VIREO_GROUP_SEEDS").map_or(300, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        assert_eq!(World::new(seed).run_schedule(), Ok(()), "seed {seed}");
    }
}

#[test]
fn each_disabled_rule_violates_its_property() {
    for (rule, expected) in [
        (Rule::OwnerGrants, AUTHORIZED),
        (Rule::GrantBinding, AUTHORIZED),
        (Rule::Demotion, AUTHORIZED),
        (Rule::Revocation, AUTHORIZED),
        (Rule::OwnDeparture, AUTHORIZED),
        (Rule::AdminImmunity, AUTHORIZED),
        (Rule::Adoption, PRESERVED),
        (Rule::StickyRemoval, CONFIDENTIAL),
        (Rule::GenerationLimit, RECOVERABLE),
        (Rule::Ratification, DURABLE),
        (Rule::StateExchange, CONVERGENT),
        (Rule::Suspension, CONVERGENT),
        (Rule::RecordLimit, BOUNDED),
    ] {
        DISABLED_RULE.set(Some(rule));
        let seed = (0..3000).find(|seed| World::new(*seed).run_schedule() == Err(expected));
        assert!(seed.is_some(), "without {rule:?}, expected a violation of: {expected}");
        println!("without {rule:?}, seed {seed:?} violates: {expected}");
    }
}

const CONVERGENT: &str = "the honest devices of all members have one view, or are all suspended";
const BOUNDED: &str = "a device stores at most one record beyond a grant's limit";
const AUTHORIZED: &str = "no change counts that was signed without authority, or after every honest admin knew of its loss";
const CONFIDENTIAL: &str =
    "a device that has seen a removal sends nothing to that account until it is added again";
const DURABLE: &str =
    "a removal that a remaining honest admin has seen stays until a later addition";
const PRESERVED: &str = "a demotion or a revocation changes no member in its signer's view";
const RECOVERABLE: &str = "the owner can afterwards add and remove every account, on every device";

thread_local! {
    static DISABLED_RULE: Cell<Option<Rule>> = const { Cell::new(None) };
    static LIMIT: Cell<usize> = const { Cell::new(MAX_RECORDS_PER_GRANT) };
}

/// The model lowers the limit for its thread, so that its schedules reach it.
pub(super) fn get_record_limit() -> usize {
    LIMIT.get()
}

pub(super) fn is_disabled(rule: Rule) -> bool {
    DISABLED_RULE.get() == Some(rule)
}

struct Device {
    account: AccountId,
    id: DeviceId,
    is_honest: bool,
    state: Membership,
    backup: Membership,
    /// The removals that were decisive here, since the last restore.
    observed_removals: BTreeSet<Change>,
    /// Those that it has seen as an admin with this grant.
    admin_removals: BTreeSet<(Change, Generation)>,
}

struct World {
    random: StdRng,
    now: Generation,
    devices: Vec<Device>,
    flows: BTreeMap<(usize, usize), VecDeque<Vec<Record>>>,
    /// Dishonest signers know every record.
    all_records: Vec<Record>,
    /// The changes that may count. Adopting or ratifying a change does not add it.
    permitted: BTreeSet<Change>,
    /// The accounts that have been admins, which only the owner can remove.
    promoted: BTreeSet<AccountId>,
    violation: Option<&'static str>,
}

impl World {
    fn new(seed: u64) -> Self {
        LIMIT.set(RECORD_LIMIT);
        let mut random = StdRng::seed_from_u64(seed);
        let add =
            |index| Change { account: create_account(index), generation: 1, is_removal: false };
        let changes = Vec::from_iter((1..5).map(add));
        let first = Record {
            signer: OWNER,
            grant: 0,
            kind: RecordKind::Roles(vec![add(1), add(2)]),
            changes,
        };
        let mut state = Membership::new(OWNER);
        state.merge_records([first.clone()], 1);
        let mut devices = Vec::new();
        for index in 0..ACCOUNT_COUNT {
            let is_account_honest = index == 0 || random.random_bool(0.65);
            // The second device lacks the account key, and may be stolen.
            for (device_index, is_honest) in
                [is_account_honest, is_account_honest && random.random_bool(0.75)]
                    .into_iter()
                    .enumerate()
            {
                devices.push(Device {
                    account: create_account(index),
                    id: DeviceId([2 * index + device_index as u8; 32]),
                    is_honest,
                    state: state.clone(),
                    backup: state.clone(),
                    observed_removals: BTreeSet::new(),
                    admin_removals: BTreeSet::new(),
                });
            }
        }
        Self {
            random,
            now: 2,
            devices,
            flows: BTreeMap::new(),
            permitted: first.changes.iter().copied().collect(),
            all_records: vec![first],
            promoted: [1, 2].map(create_account).into(),
            violation: None,
        }
    }

    fn run_schedule(mut self) -> Result<(), &'static str> {
        for _ in 0..STEP_COUNT {
            self.now += 1;
            let index = self.random.random_range(0..self.devices.len());
            let index = if self.random.random_bool(0.2) { 0 } else { index };
            match self.devices[index].is_honest {
                true => self.run_honest_step(index),
                false => self.run_dishonest_step(index),
            }
            let rate = *[0.0, 0.1, 0.9].choose(&mut self.random).unwrap();
            for key in Vec::from_iter(self.flows.keys().copied()) {
                if self.random.random_bool(rate) {
                    self.deliver_message(key);
                }
            }
            if self.random.random_bool(0.1) {
                self.devices.iter_mut().for_each(|device| device.backup = device.state.clone());
            }
        }
        self.exchange_states();
        self.violation.map_or(Ok(()), Err)?;
        self.check_final_view()?;
        self.check_recovery()
    }

    fn run_honest_step(&mut self, index: usize) {
        let Device { account, id, ref state, .. } = self.devices[index];
        let (view, other) =
            (state.compute_view(), create_account(self.random.random_range(1..ACCOUNT_COUNT)));
        let (is_admin, grant) =
            (state.is_admin(&view, account), view.get_grant(account).unwrap_or_default());
        let change = state.create_change(&view, other, state.is_member(&view, other));
        let record = |kind, changes| Record { signer: account, grant, kind, changes };
        match self.random.random_range(0..20) {
            0..7 if is_admin && view.get_grant(other).is_none() => {
                self.permitted.insert(change);
                self.sign_record(index, record(RecordKind::Members(id), vec![change]));
            }
            7..15
                if index == 0
                    && (state.is_member(&view, other) || view.get_grant(other).is_some()) =>
            {
                let last = view.roles.get(&other).map_or(0, |role| role.generation);
                let is_removal = view.get_grant(other).is_some();
                let role = Change {
                    account: other,
                    generation: last + Generation::from(!is_removal),
                    is_removal,
                };
                let changes = match is_removal {
                    true => state.list_adopted_changes(&view, |record| record.signer == other),
                    false => vec![view.members[&other]],
                };
                self.promoted.insert(other);
                self.sign_voiding_record(index, record(RecordKind::Roles(vec![role]), changes));
            }
            15..18 if index.is_multiple_of(2) && is_admin && !self.devices[index + 1].is_honest => {
                let kind = RecordKind::Members(self.devices[index + 1].id);
                let changes = state.list_adopted_changes(&view, |record| record.kind == kind);
                self.sign_voiding_record(
                    index,
                    record(RecordKind::Revocation(self.devices[index + 1].id), changes),
                );
            }
            18 if account != OWNER && self.random.random_bool(0.3) => {
                let change = state.create_change(&view, account, true);
                self.permitted.insert(change);
                self.sign_record(
                    index,
                    Record { grant: 0, ..record(RecordKind::Departure, vec![change]) },
                );
            }
            19 if self.random.random_bool(0.5) => {
                let device = &mut self.devices[index];
                device.state = device.backup.clone();
                device.observed_removals.clear();
                device.admin_removals.clear();
            }
            _ => self.send_message(index),
        }
    }

    fn run_dishonest_step(&mut self, index: usize) {
        let Device { account: signer, id, .. } = self.devices[index];
        let has_account_key = !self.devices[index - index % 2].is_honest;
        let random = &mut self.random;
        let change = Change {
            account: create_account(random.random_range(0..ACCOUNT_COUNT)),
            generation: *[1, 1, 2, 3, self.now, Generation::MAX / 2].choose(random).unwrap(),
            is_removal: random.random(),
        };
        let kind = match random.random_range(0..8) {
            0 => RecordKind::Departure,
            1 if has_account_key => RecordKind::Roles(vec![Change { is_removal: false, ..change }]),
            2 if has_account_key => {
                RecordKind::Revocation(DeviceId([random.random_range(0..2 * ACCOUNT_COUNT); 32]))
            }
            _ => RecordKind::Members(id),
        };
        let grant = random.random_range(1..3) * Generation::from(kind != RecordKind::Departure);
        let record = Record { signer, grant, kind, changes: vec![change] };
        if self.may_count(&record) {
            self.permitted.insert(change);
        }
        self.all_records.push(record.clone());
        for target in 0..self.devices.len() {
            if self.random.random_bool(0.5) {
                let share = *[0.0, 0.5].choose(&mut self.random).unwrap();
                let records =
                    self.all_records.iter().filter(|_| self.random.random_bool(share)).cloned();
                let records = records.chain([record.clone()]).collect();
                self.flows.entry((index, target)).or_default().push_back(records);
            }
        }
    }

    /// Decides from the signed records alone, without the rules under test.
    fn may_count(&self, record: &Record) -> bool {
        let change = record.changes[0];
        if record.kind == RecordKind::Departure {
            return change.is_removal && change.account == record.signer;
        }
        let ends_authority = |other: &Record| match (&other.kind, &record.kind) {
            (RecordKind::Roles(roles), _) if other.signer == OWNER => {
                let role = roles.iter().find(|role| role.account == record.signer);
                role.is_some_and(|role| (role.generation, role.is_removal) > (record.grant, false))
            }
            (RecordKind::Revocation(revoked), RecordKind::Members(device)) => {
                (other.signer, revoked) == (record.signer, device)
                    && (other.signer == OWNER || other.grant == record.grant)
            }
            _ => false,
        };
        // A backup can be restored, and an ordinary member can be promoted before it learns more.
        let mut states = self
            .devices
            .iter()
            .filter(|device| device.is_honest)
            .flat_map(|device| [&device.state, &device.backup]);
        !matches!(record.kind, RecordKind::Roles(_))
            && states.any(|state| !state.iter_records().any(ends_authority))
    }

    fn sign_voiding_record(&mut self, index: usize, record: Record) {
        let list_members = |state: &Membership| {
            let view = state.compute_view();
            // An admin's removal of this account applies once it is no admin.
            let accounts = (0..ACCOUNT_COUNT).map(create_account).filter(|account| !matches!(&record.kind, RecordKind::Roles(roles) if roles[0].account == *account));
            Vec::from_iter(accounts.filter(|account| state.is_member(&view, *account)))
        };
        let expected = list_members(&self.devices[index].state);
        self.sign_record(index, record.clone());
        if list_members(&self.devices[index].state) != expected {
            self.violation = Some(PRESERVED);
        }
    }

    fn sign_record(&mut self, index: usize, mut record: Record) {
        // The device that has the owner's account key signs with it.
        if index == 0 && matches!(record.kind, RecordKind::Members(_)) {
            record.kind = RecordKind::Roles(Vec::new());
        }
        self.all_records.push(record.clone());
        self.merge_records(index, vec![record]);
        self.send_message(index);
    }

    /// Each message has a digest of the sender's state, and the two devices exchange states if it differs.
    fn send_message(&mut self, index: usize) {
        let Device { ref state, ref observed_removals, .. } = self.devices[index];
        let view = state.compute_view();
        for (target, device) in self.devices.iter().enumerate() {
            let is_added_later = |removal: &Change| {
                view.members.get(&removal.account).is_some_and(|last| last > removal)
            };
            if state.may_send_to(&view, device.account)
                && !observed_removals
                    .iter()
                    .filter(|removal| removal.account == device.account)
                    .all(is_added_later)
            {
                self.violation = Some(CONFIDENTIAL);
            }
            // Records need no chain key, so they also reach a member whose removal is disputed.
            if target != index
                && state.is_member(&view, device.account)
                && self.random.random_bool(0.9)
            {
                self.flows
                    .entry((index, target))
                    .or_default()
                    .push_back(state.iter_records().cloned().collect());
            }
        }
    }

    fn deliver_message(&mut self, (source, target): (usize, usize)) {
        let Some(records) = self.flows.get_mut(&(source, target)).and_then(VecDeque::pop_front)
        else {
            return;
        };
        if self.devices[target].is_honest {
            self.merge_records(target, records);
        }
    }

    fn merge_records(&mut self, index: usize, records: Vec<Record>) {
        let device = &mut self.devices[index];
        let undone = device.state.merge_records(records, self.now);
        if (0..ACCOUNT_COUNT)
            .any(|signer| device.state.count_records(create_account(signer)) > RECORD_LIMIT + 1)
        {
            self.violation = Some(BOUNDED);
        }
        let view = device.state.compute_view();
        let removals = view.members.values().copied().filter(|last| last.is_removal);
        device.observed_removals.extend(removals.clone());
        if device.state.is_admin(&view, device.account) {
            let grant = view.get_grant(device.account).unwrap_or_default();
            device.admin_removals.extend(removals.map(|removal| (removal, grant)));
            if !undone.is_empty() && !is_disabled(Rule::Ratification) {
                let kind = RecordKind::Members(device.id);
                let record = Record { signer: device.account, grant, kind, changes: undone };
                self.sign_record(index, record);
            }
        } else {
            device.admin_removals.clear();
        }
    }

    /// Ends the faults. Each honest device writes to those that it takes for members, and they answer.
    fn exchange_states(&mut self) {
        self.now += 2;
        while let Some(key) =
            self.flows.iter().find(|(_, flow)| !flow.is_empty()).map(|(key, _)| *key)
        {
            self.deliver_message(key);
        }
        let honest =
            Vec::from_iter((0..self.devices.len()).filter(|index| self.devices[*index].is_honest));
        let mut has_changed = !is_disabled(Rule::StateExchange);
        while std::mem::take(&mut has_changed) {
            for (source, target) in
                honest.iter().flat_map(|source| honest.iter().map(move |target| (*source, *target)))
            {
                let state = &self.devices[source].state;
                if state.iter_records().eq(self.devices[target].state.iter_records())
                    || !state.is_member(&state.compute_view(), self.devices[target].account)
                {
                    continue;
                }
                for (from, to) in [(source, target), (target, source)] {
                    let previous = self.devices[to].state.clone();
                    self.merge_records(
                        to,
                        self.devices[from].state.iter_records().cloned().collect(),
                    );
                    has_changed |=
                        previous.iter_records().ne(self.devices[to].state.iter_records());
                }
            }
        }
    }

    fn iter_member_devices<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Device> {
        self.devices.iter().filter(|device| {
            device.is_honest && self.devices[0].state.is_member(view, device.account)
        })
    }

    fn check_final_view(&self) -> Result<(), &'static str> {
        let (state, view) = (&self.devices[0].state, self.devices[0].state.compute_view());
        if state.is_suspended() {
            return if self.iter_member_devices(&view).all(|device| device.state.is_suspended()) {
                Ok(())
            } else {
                Err(CONVERGENT)
            };
        }
        if self
            .iter_member_devices(&view)
            .any(|device| device.state.is_suspended() || device.state.compute_view() != view)
        {
            return Err(CONVERGENT);
        }
        let is_signed_by = |change: &Change, is_signer: &dyn Fn(AccountId) -> bool| {
            self.all_records
                .iter()
                .any(|record| is_signer(record.signer) && record.changes.contains(change))
        };
        let removes_admin = |change: &Change| {
            change.is_removal
                && view.get_grant(change.account).is_some()
                && !is_signed_by(change, &|signer| signer == OWNER || signer == change.account)
        };
        if view
            .members
            .values()
            .any(|change| !self.permitted.contains(change) || removes_admin(change))
            || view.roles.keys().any(|account| !self.promoted.contains(account))
        {
            return Err(AUTHORIZED);
        }
        for device in
            self.iter_member_devices(&view).filter(|device| state.is_admin(&view, device.account))
        {
            for (removal, grant) in &device.admin_removals {
                if *grant == view.get_grant(device.account).unwrap_or_default()
                    && !self.promoted.contains(&removal.account)
                    && view.members.get(&removal.account).is_some_and(|last| last < removal)
                {
                    return Err(DURABLE);
                }
            }
        }
        Ok(())
    }

    /// The owner demotes every admin, revokes its stolen device, and decides each account's membership.
    fn check_recovery(mut self) -> Result<(), &'static str> {
        let view = self.devices[0].state.compute_view();
        let demotions =
            view.roles.values().map(|role| Change { is_removal: true, ..*role }).collect();
        for kind in [RecordKind::Roles(demotions), RecordKind::Revocation(self.devices[1].id)] {
            self.sign_record(0, Record { signer: OWNER, grant: 0, kind, changes: Vec::new() });
        }
        // A second addition answers the reports of the devices that the first has reached.
        for is_removal in [false, false, true] {
            self.exchange_states();
            let (state, view) = (&self.devices[0].state, self.devices[0].state.compute_view());
            let mut changes = Vec::from_iter(
                (1..ACCOUNT_COUNT)
                    .map(|index| state.create_change(&view, create_account(index), is_removal)),
            );
            let reports = self
                .iter_member_devices(&view)
                .flat_map(|device| device.state.list_disputed_removals(&view));
            for report in reports.filter(|_| !is_removal) {
                let change = &mut changes[usize::from(report.account.0[0]) - 1];
                change.generation = change.generation.max(report.generation + 1);
            }
            let is_second_addition = view.members.len() == usize::from(ACCOUNT_COUNT) - 1
                && view.members.values().all(|last| !last.is_removal)
                && is_removal;
            if is_removal
                && (!is_second_addition
                    || self
                        .iter_member_devices(&view)
                        .any(|device| !device.state.list_disputed_removals(&view).is_empty()))
            {
                return Err(RECOVERABLE);
            }
            if changes.iter().any(|change| change.generation > self.now) {
                return Err(RECOVERABLE);
            }
            let kind = RecordKind::Members(self.devices[0].id);
            self.sign_record(0, Record { signer: OWNER, grant: 0, kind, changes });
        }
        let view = self.devices[0].state.compute_view();
        if view.members.values().all(|last| last.is_removal)
            && !self.devices[0].state.is_suspended()
        {
            Ok(())
        } else {
            Err(RECOVERABLE)
        }
    }
}

fn create_account(index: u8) -> AccountId {
    AccountId([index; 32])
}

const OWNER: AccountId = AccountId([0; 32]);
const ACCOUNT_COUNT: u8 = 7;
const STEP_COUNT: usize = 80;
const RECORD_LIMIT: usize = 3;
