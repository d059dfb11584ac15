//! An exhaustive model of one sender's block across recoveries, and the record's limits.

use std::collections::HashSet;

use vireo_protocol::directory::SealedSettings;
use vireo_protocol::{RelayId, Route, SecretKey, encode};

use super::*;
use crate::test_device::FEDERATION;

const SENDER: AccountId = AccountId([1; 32]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    ClaimSkipsTheDirectory,
    ClaimMarksNothing,
    EveryClaimMarks,
    ClaimMarksUnappliedChanges,
    DeviceAdoptsEveryDifference,
    DeviceIgnoresListedChanges,
}

/// What the homes of a trace support.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Homes {
    #[default]
    ListingChanges,
    /// They list no change, like those of ae6e30d.
    Version3,
    /// Likewise, and no client makes a change that only such a list would reveal.
    Version3WithVisibleChanges,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A device inverts the block, and perhaps reaches the directory.
    Change {
        device: usize,
        is_recorded: bool,
    },
    HttpChange,
    Synchronize {
        device: usize,
    },
    Claim {
        device: usize,
        has_home_answered: bool,
    },
    /// One of the prepared claims commits.
    Commit {
        is_blocked: bool,
    },
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    homes: Homes,
    recovery_count: u64,
    listed_change: Option<ListedChange>,
    is_blocked_at_home: bool,
    directory: SettingsRecord,
    devices: [SettingsRecord; 2],
    /// The blocks of the claims for the next incarnation.
    claims: BTreeSet<bool>,
    /// The user's last change.
    expected: bool,
    change_count: u64,
    /// An HTTP client's change that no device has seen is lost with its home.
    has_unseen_change: bool,
    /// Whether a claim may lack a change.
    has_late_change: bool,
    is_late_change_due: bool,
}

impl World {
    fn get_time(&self) -> HomeTime {
        HomeTime {
            incarnation: self.recovery_count + 1,
            timestamp: Timestamp(self.change_count * 10),
        }
    }

    fn exchange_record(&mut self, device: usize) {
        self.devices[device].merge(self.directory.clone());
        self.directory = self.devices[device].clone();
    }

    fn observe_home(&mut self, device: usize) {
        let (blocked, time) = (self.is_blocked_at_home.then_some(SENDER), self.get_time());
        // A change that reverts an unrecorded one is not visible.
        self.has_unseen_change &=
            self.homes == Homes::Version3WithVisibleChanges && !self.is_recorded();
        self.devices[device].add_listed_changes(self.listed_change.as_slice(), time.incarnation);
        self.devices[device].observe_blocks(&blocked.into_iter().collect(), time);
    }

    fn is_recorded(&self) -> bool {
        self.devices.iter().all(|record| {
            let mut merged = self.directory.clone();
            merged.merge(record.clone());
            merged == self.directory
        })
    }

    /// Returns `None` if `step` is not enabled.
    fn apply_step(mut self, step: Step, mutant: Option<Mutant>) -> Option<Self> {
        let incarnation = self.recovery_count + 1;
        match step {
            Step::HttpChange | Step::Change { is_recorded: false, .. }
                if self.is_late_change_due && self.homes == Homes::Version3WithVisibleChanges =>
            {
                return None;
            }
            Step::Change { .. } | Step::HttpChange => {
                self.change_count += 1;
                self.expected = !self.expected;
                self.is_blocked_at_home = self.expected;
                let (blocked, changed_at) = (self.expected, self.get_time().timestamp);
                self.listed_change = Some(ListedChange { sender: SENDER, blocked, changed_at })
                    .filter(|_| {
                        self.homes == Homes::ListingChanges
                            && mutant != Some(Mutant::DeviceIgnoresListedChanges)
                    });
                self.has_late_change |= !self.claims.is_empty();
                self.has_unseen_change = matches!(step, Step::HttpChange);
                if let Step::Change { device, is_recorded } = step {
                    let time = self.get_time();
                    self.devices[device].set_block(SENDER, self.expected, time);
                    if is_recorded {
                        self.exchange_record(device);
                    }
                }
            }
            Step::Synchronize { device } => {
                self.exchange_record(device);
                if mutant == Some(Mutant::DeviceAdoptsEveryDifference) {
                    let time = self.get_time();
                    self.devices[device].confirm_block(SENDER, self.is_blocked_at_home, time);
                }
                self.observe_home(device);
                self.is_blocked_at_home = self.devices[device].get_block(SENDER) == Some(true);
                self.observe_home(device);
                self.exchange_record(device);
                self.is_late_change_due &= !self.is_recorded();
            }
            Step::Claim { device, has_home_answered } => {
                let has_directory = mutant != Some(Mutant::ClaimSkipsTheDirectory);
                if has_directory {
                    self.exchange_record(device);
                }
                if has_home_answered {
                    self.observe_home(device);
                }
                self.has_late_change |= self.is_late_change_due || self.has_unseen_change;
                let record = &mut self.devices[device];
                match mutant {
                    Some(Mutant::EveryClaimMarks) => record.claimed_incarnation = 0,
                    Some(Mutant::ClaimMarksNothing) => record.claimed_incarnation = incarnation + 1,
                    Some(Mutant::ClaimMarksUnappliedChanges)
                        if record.claimed_incarnation <= incarnation =>
                    {
                        record
                            .blocks
                            .values_mut()
                            .for_each(|change| change.applied_incarnation = incarnation)
                    }
                    _ => {}
                }
                record.mark_claimed_blocks(incarnation + 1);
                self.claims.insert(record.get_block(SENDER) == Some(true));
                self.exchange_record(device);
                self.has_late_change |= has_directory && !self.is_recorded();
            }
            Step::Commit { is_blocked } => {
                if self.has_unseen_change || !self.claims.contains(&is_blocked) {
                    return None;
                }
                (self.is_blocked_at_home, self.claims) = (is_blocked, BTreeSet::new());
                self.is_late_change_due = std::mem::take(&mut self.has_late_change);
                (self.recovery_count, self.listed_change) = (self.recovery_count + 1, None);
            }
        }
        Some(self)
    }

    /// The home has the last change at once unless that was late, and otherwise once both devices have connected.
    fn is_correct(&self, mutant: Option<Mutant>) -> bool {
        let synchronize =
            |world: Self, device| world.apply_step(Step::Synchronize { device }, mutant).unwrap();
        let has_last_change = |world: &Self| world.is_blocked_at_home == world.expected;
        (self.is_late_change_due || has_last_change(self))
            && [[0, 1], [1, 0]].iter().all(|order| {
                has_last_change(&order.iter().copied().fold(self.clone(), synchronize))
            })
    }
}

/// Returns the shortest of all traces of up to 7 steps that ends with a wrong block.
fn find_violation(homes: Homes, mutant: Option<Mutant>) -> Option<Vec<Step>> {
    let mut steps = vec![Step::HttpChange];
    for flag in [false, true] {
        steps
            .extend([Step::Commit { is_blocked: flag }, Step::Synchronize { device: flag.into() }]);
        for device in [0, 1] {
            steps.push(Step::Change { device, is_recorded: flag });
            steps.push(Step::Claim { device, has_home_answered: flag });
        }
    }
    let (mut visited, mut frontier) =
        (HashSet::new(), vec![(World { homes, ..World::default() }, Vec::new())]);
    for _ in 0..7 {
        for (world, trace) in std::mem::take(&mut frontier) {
            for &step in &steps {
                let Some(next) = world.clone().apply_step(step, mutant) else { continue };
                if visited.insert(next.clone()) {
                    let trace = [&trace[..], &[step]].concat();
                    if !next.is_correct(mutant) {
                        return Some(trace);
                    }
                    frontier.push((next, trace));
                }
            }
        }
    }
    None
}

#[test]
fn last_change_of_a_block_outlasts_every_order_of_changes_and_recoveries() {
    for homes in [Homes::ListingChanges, Homes::Version3WithVisibleChanges] {
        let violation = find_violation(homes, None);
        assert!(violation.is_none(), "{homes:?}: {violation:?}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn last_change_of_a_block_outlasts_a_recovery_between_homes_of_version_3() {
    let violation = find_violation(Homes::Version3, None);
    assert!(violation.is_none(), "known issue: {violation:?}");
}

#[test]
fn model_detects_each_mutant() {
    for mutant in [
        Mutant::ClaimSkipsTheDirectory,
        Mutant::ClaimMarksNothing,
        Mutant::EveryClaimMarks,
        Mutant::ClaimMarksUnappliedChanges,
        Mutant::DeviceAdoptsEveryDifference,
    ] {
        assert!(
            find_violation(Homes::Version3WithVisibleChanges, Some(mutant)).is_some(),
            "{mutant:?}"
        );
    }
    assert!(
        find_violation(Homes::ListingChanges, Some(Mutant::DeviceIgnoresListedChanges)).is_some()
    );
}

fn sign_policy(key: &SecretKey, home_count: u8) -> Signed<StandbyPolicy> {
    let preferred_homes = (0..home_count).map(|index| RelayId([index; 32])).collect();
    let preferences = StandbyPreferences { preferred_homes, any_relay: true };
    StandbyPolicy::sign(key, FEDERATION, Route::new(key.to_id(), RelayId([1; 32])), &preferences)
}

#[test]
fn shared_part_has_the_newest_changes_and_fits_the_directory() {
    let (mut record, now) = (SettingsRecord::default(), Timestamp::now());
    let create_sender =
        |index: u64| AccountId([&[0; 24][..], &index.to_be_bytes()].concat().try_into().unwrap());
    for index in 0..5000 {
        let time = HomeTime { incarnation: 1 << 27, timestamp: now + Duration::from_secs(index) };
        record.set_block(create_sender(5000 - index), true, time);
    }
    record.set_policy(sign_policy(&SecretKey::generate(), 8));
    let part = record.to_shared_part();
    assert_eq!(part.list_blocked_senders(), (1..=1024).map(create_sender).collect());
    assert!(encode(&part).len() + 16 <= SealedSettings::MAX_CIPHERTEXT_BYTES);
}

#[test]
fn old_blocks_that_a_new_device_sees_evict_no_recent_change() {
    let create_time = |seconds| HomeTime { incarnation: 1, timestamp: Timestamp(seconds) };
    let blocked = BTreeSet::from_iter((0..3000).map(|_| AccountId(rand::random())));
    let mut record = SettingsRecord::default();
    record.observe_blocks(&blocked, create_time(1));
    record.set_block(SENDER, false, create_time(2));
    let mut new_device = record.to_shared_part();
    new_device.observe_blocks(&blocked, create_time(3));
    assert_eq!(new_device.list_blocked_senders(), blocked);
    assert_eq!(new_device.to_shared_part().get_block(SENDER), Some(false));
}

#[test]
fn device_can_write_neither_a_standby_choice_nor_a_change_that_outranks_all_later_ones() {
    let (account_key, device_key) = (SecretKey::generate(), SecretKey::generate());
    let decode_record = |record: &SettingsRecord| {
        SettingsRecord::decode_untrusted(&encode(record), FEDERATION, account_key.to_id(), 1)
            .unwrap()
    };
    let (policy, now) = (sign_policy(&account_key, 1), Timestamp::now());
    let forged = device_key.sign(FEDERATION, policy.record.clone());
    for (policy, incarnation, timestamp, is_valid) in [
        (policy, 1, now, true),
        (forged, 2, now, false),
        (sign_policy(&device_key, 1), 1, Timestamp(u64::MAX), false),
    ] {
        let mut record = SettingsRecord::default();
        record.set_policy(policy);
        record.set_block(SENDER, true, HomeTime { incarnation, timestamp });
        assert!(
            decode_record(&record) == if is_valid { record } else { SettingsRecord::default() }
        );
    }
}
