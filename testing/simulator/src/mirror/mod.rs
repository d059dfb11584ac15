//! Checks the production rules of `vireo-mirror-rules`, by seeded walks and by exhaustive search.
//!
//! Two machines hold one relay's key. Each append, acknowledgement, proposal and register value
//! stays deliverable once it is sent, which covers loss, delay and replay. A log is a set of
//! increasing entry numbers, stored as the bits of its hash, so the hash shows the whole content.

mod actions;
mod checks;
mod export;
mod maintenance;
mod reboots;
mod resumption;
mod start;
mod world;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::actions::Action;
use self::world::World;

/// The size of the checked system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::Args)]
pub struct MirrorBounds {
    /// The number of mirrors.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub mirror_count: u8,
    /// The mirrors of each segment, at most --mirror-count.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub segment_mirror_count: u8,
    /// How many of them must sync a commit.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub quorum: u8,
    /// Records and barriers.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=100))]
    pub entry_count: u8,
    /// Segments after the first.
    #[arg(long, default_value_t = 2)]
    pub segment_count: u8,
    /// Restarts of mirrors, with or without a lost disk.
    #[arg(long, default_value_t = 1)]
    pub mirror_restart_count: u8,
    /// Copies of a disk, to which it can be rolled back. Any disk can also be erased.
    #[arg(long, default_value_t = 0)]
    pub snapshot_count: u8,
    /// Raises of the epoch before a restore.
    #[arg(long, default_value_t = 1)]
    pub fence_count: u8,
    /// Stores that lose their position, or get commits without mirrors.
    #[arg(long, default_value_t = 0)]
    pub store_fault_count: u8,
    /// Takeovers, before which mirrors can record their tails.
    #[arg(long, default_value_t = 0)]
    pub takeover_count: u8,
    /// Starts that continue a segment from a restart record. While any remain, mirrors do so too.
    #[arg(long, default_value_t = 0)]
    pub resumption_count: u8,
    /// Starts that continue a segment after a reboot. While any remain, mirrors reboot too.
    #[arg(long, default_value_t = 0)]
    pub reboot_count: u8,
    /// Also lets former mirrors catch up, and backfills stop halfway.
    #[arg(long)]
    pub catch_up: bool,
    /// Removes one condition from the rules.
    #[arg(long)]
    pub without: Option<Condition>,
}

/// A condition of the rules. The simulation removes one by falsifying the input that it depends on,
/// so the production code contains no mutant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Condition {
    /// A local log must match the base's hash, not only its index.
    BaseHash,
    /// A restart of a mirror seals its segments.
    MirrorBootId,
    /// An answer that writes nothing takes a round trip.
    BarrierRoundTrip,
    /// A base is on two disks before it is proposed.
    BaseOnTwoDisks,
    /// Nothing is confirmed while a proposal is undecided.
    SuspendDuringProposal,
    /// A proposal has succeeded only if the register shows its id.
    SegmentId,
    /// After another party's change, only a start may continue.
    StopWhenSuperseded,
    /// A start seals the mirrors that it reads.
    Seal,
    /// Another node stands for a mirror that may have moved only if it holds that mirror's copy.
    MovedMirrorHoldsCopy,
    /// A start seals a mirror of every quorum.
    SealQuorum,
    /// A mirror that has lost the segment counts as sealed only once all others have answered.
    AnswersBeforeMissing,
    /// A start adopts the local log if that is the longest.
    AdoptLocalLog,
    /// A local tail counts only if the last segment's writer wrote it.
    SameWriterTail,
    /// A start raises the epoch before a restore extends a log that it may have proposed.
    FenceBeforeRestore,
    /// Restored records count as those of the last segment's writer.
    RestoredTailWriter,
    /// A start clears the register only if the store contains the sealed log.
    ProofBeforeClear,
    /// Nothing is confirmed while the mirrors are known to lack a complete copy.
    CopyBeforeConfirmation,
    /// A mirror that does not answer is not assumed to hold the data of those that do.
    SilentMirrorBound,
    /// Older segments are dropped only after the backfill.
    BackfillBeforeDrop,
    /// Former mirrors are released only after the backfill.
    BackfillBeforeRelease,
    /// Parts before a gap in the log stay if they once completed a copy.
    KeepCompletedParts,
    /// A damaged segment loses only what newer parts replace.
    KeepDamagedSegment,
    /// A mirror deletes a segment only once the register has reached its epoch.
    DeleteAfterDecision,
    /// A released mirror keeps its segments if it stores one beyond the register's epoch.
    KeepReleasedForLaterSegment,
    /// An exporter trusts the tail of one mirror only if that has not restarted.
    TakeoverWitness,
    /// A mirror seals a segment before it records the tail.
    SealBeforeRecord,
    /// A mirror that has restarted records no tail.
    RecordBeforeRestart,
    /// A writer is resumed only from the last record that it sent.
    ResumeAtSentTail,
    /// A writer is resumed only once its mirrors have that record.
    ResumeAfterCopy,
    /// A writer with an undecided proposal is not resumed.
    NoResumptionAfterProposal,
    /// A mirror resumes a segment only if its disk has the recorded tail.
    ResumeWithCurrentDisk,
    /// A mirror resumes no segment that it has sealed, as it would from an expired record.
    ResumeOnlyUnsealed,
    /// After a reboot of the writer, its mirrors refuse the appends of the previous process.
    ReopenWithNewHandle,
    /// That writer continues from the longest log of its disk and its mirrors.
    ReopenAtLongestLog,
    /// A mirror stores each seal before it answers.
    ReopenOnlyUnsealed,
    /// A rebooted mirror reopens a segment only if its disk has what it had synced.
    ReopenWithSyncedLog,
}

/// Runs the walk of `seed` under faults, then ends the faults and checks that service returns.
/// An error lists the actions and the violated property.
pub fn run_mirror_seed(seed: u64, without: Option<Condition>) -> Result<(), String> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let segment_mirror_count = *[1, 1, 2, 2, 3].choose(&mut random).expect("the array has items");
    let mut world = World::new(MirrorBounds {
        mirror_count: random.random_range(segment_mirror_count..=3),
        segment_mirror_count,
        quorum: random.random_range(1..=segment_mirror_count),
        takeover_count: if seed % 4 == 3 { 3 } else { 0 },
        resumption_count: if seed % 4000 >= 2000 { 20 } else { 0 },
        reboot_count: if seed % 8000 >= 6000 { 20 } else { 0 },
        without,
        ..WALK_BOUNDS
    });
    // Each seed favors other kinds of actions, so that some seeds delay one kind for long.
    let factors: [u32; 32] = std::array::from_fn(|_| 1 << random.random_range(0..5));
    let mut trace = Vec::new();
    for _ in 0..WALK_STEP_COUNT {
        let actions = world.list_actions();
        let get_weight = |action: &Action| {
            let (kind_index, weight) = action.get_kind_and_weight();
            weight * factors[kind_index]
        };
        let Ok(&action) = actions.choose_weighted(&mut random, get_weight) else { break };
        let previous = world.clone();
        world.apply_action(action);
        trace.extend((world != previous).then_some(action));
        if world.violation.is_some() {
            break;
        }
    }
    match world.violation.or_else(|| world.check_liveness().err()) {
        Some(violation) => Err(format_trace(world.bounds, &trace, violation)),
        None => Ok(()),
    }
}

/// Searches every behavior within `bounds`. Returns the number of states or a counterexample.
pub fn check_mirror_model(bounds: MirrorBounds) -> Result<usize, String> {
    if bounds.quorum > bounds.segment_mirror_count
        || bounds.segment_mirror_count > bounds.mirror_count
    {
        return Err(format!("expected quorum <= segment_mirror_count <= mirror_count: {bounds:?}"));
    }
    check_behaviors(World::new(bounds))
}

fn check_behaviors(initial_state: World) -> Result<usize, String> {
    let bounds = initial_state.bounds;
    let checker = MirrorModel(initial_state).checker().threads(rayon::current_num_threads());
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let Some(path) = checker.discovery(PROPERTY_NAME) else {
        return Ok(checker.unique_state_count());
    };
    let violation = path.last_state().violation.unwrap_or_default();
    Err(format_trace(bounds, &path.into_actions(), violation))
}

struct MirrorModel(World);

impl Model for MirrorModel {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![self.0.clone()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(world.list_actions());
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.apply_action(action);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY_NAME, |_, world: &World| world.violation.is_none())]
    }
}

fn format_trace(bounds: MirrorBounds, trace: &[Action], violation: &str) -> String {
    let lines: Vec<_> = trace.iter().map(|action| format!("{action:?}")).collect();
    format!("{bounds:?}\n{}\n{violation}", lines.join("\n"))
}

const PROPERTY_NAME: &str = "safety";
const WALK_STEP_COUNT: usize = 300;
const WALK_BOUNDS: MirrorBounds = MirrorBounds {
    mirror_count: 1,
    segment_mirror_count: 1,
    quorum: 1,
    entry_count: 40,
    segment_count: 20,
    mirror_restart_count: 10,
    snapshot_count: 20,
    fence_count: 40,
    store_fault_count: 10,
    takeover_count: 0,
    resumption_count: 0,
    reboot_count: 0,
    catch_up: true,
    without: None,
};

#[cfg(test)]
mod tests {
    use vireo_mirror_rules::may_have_intact_copy;

    use super::actions::Action::*;
    use super::world::Disk;
    use super::*;

    #[test]
    fn fence_voids_a_delayed_proposal_of_the_log_that_a_restore_extends() {
        let (machine, slot, disk) = (0, 0, Disk::Mirror(0));
        let actions = [
            Write { machine, is_barrier: false },
            Write { machine, is_barrier: false },
            SyncLocal { machine },
            DeliverAppend { segment: 0, slot },
            DeliverAppend { segment: 0, slot },
            Crash { machine },
            // The first start does not see the second record, and the second start does.
            TakeSnapshot(disk),
            RollBack { disk, is_erased: true },
            Start { machine },
            Seal { machine, slot },
            Adopt { machine, mirrors: 1, copies_checkpoint: true },
            Crash { machine },
            RollBack { disk, is_erased: false },
            Start { machine },
            Seal { machine, slot },
            Restore { machine, is_partial: false },
            DeliverProposal { segment: 1 },
        ];
        assert_condition_is_needed(Condition::FenceBeforeRestore, &actions);
    }

    #[test]
    fn superseded_writer_answers_no_read() {
        let (machine, segment, slot) = (1, 1, 0);
        let actions = [
            Start { machine },
            Seal { machine, slot },
            Adopt { machine, mirrors: 1, copies_checkpoint: false },
            DeliverProposal { segment },
            ReadRegister { machine, is_stale: false },
            Write { machine, is_barrier: false },
            SyncLocal { machine },
            DeliverAppend { segment, slot },
            DeliverAcknowledgement { segment, slot },
            Write { machine: 0, is_barrier: true },
        ];
        assert_condition_is_needed(Condition::BarrierRoundTrip, &actions);
    }

    #[test]
    fn complete_copy_before_a_gap_stays_during_the_next_backfill() {
        let (machine, slot) = (0, 0);
        let actions = [
            &create_commit(0)[..],
            &create_switch(1, 0b10),
            &[Backfill { machine, slot, is_partial: false }, DropSegments { machine }],
            &create_switch(2, 0b01),
            &create_commit(2),
            &create_switch(3, 0b10),
            &[Backfill { machine, slot, is_partial: true }],
            &[Crash { machine }, RollBack { disk: Disk::Relay, is_erased: true }],
        ];
        assert_condition_is_needed(Condition::KeepCompletedParts, &actions.concat());
    }

    #[test]
    fn released_mirror_deletes_its_segment_unless_the_writer_has_returned() {
        let (machine, slot, mirror) = (0, 0, 1);
        let create_catch_up = |segment, mirrors| {
            [&[CatchUp { machine, mirrors }], &create_switch(segment, mirrors)[1..]].concat()
        };
        let release = [
            &create_commit(0)[..],
            &create_switch(1, 0b10),
            &create_commit(1),
            &[Backfill { machine, slot, is_partial: false }],
            &create_catch_up(2, 0b01),
            &[DropSegments { machine }],
        ]
        .concat();
        let mut world = World::new(MirrorBounds { mirror_count: 2, ..WALK_BOUNDS });
        release.iter().for_each(|&action| world.apply_action(action));
        world.apply_action(DeleteUnlisted { mirror, is_stale: false });
        assert_eq!((world.violation, world.register.segments.len()), (None, 3));
        assert!(!world.mirrors[mirror].rules.catalog().has_source(world::RELAY));

        let actions = [
            &release[..],
            &create_catch_up(3, 0b10),
            &[DropSegments { machine }, DeleteUnlisted { mirror, is_stale: true }],
            &[Crash { machine }, RollBack { disk: Disk::Relay, is_erased: true }],
        ];
        assert_condition_is_needed(Condition::KeepReleasedForLaterSegment, &actions.concat());
    }

    /// The case that `check_silent_mirrors` excludes.
    #[test]
    #[should_panic(expected = "the silent mirror hides the rollback")]
    fn rollback_within_a_segment_is_detected_while_a_lagging_mirror_is_silent() {
        let bounds = MirrorBounds { mirror_count: 3, segment_mirror_count: 2, ..WALK_BOUNDS };
        let (mut world, disk) = (World::new(bounds), Disk::Mirror(0));
        let actions = [
            &[TakeSnapshot(disk)][..],
            &create_commit(0),
            &[RollBack { disk, is_erased: false }],
            &create_switch(1, 0b101),
        ];
        actions.concat().into_iter().for_each(|action| world.apply_action(action));
        assert_eq!((world.violation, world.confirmed.index), (None, 1));
        assert!(!world.can_restore(&world.register, Default::default(), world.confirmed));
        let silent = &world.list_mirrors(0b010)[0].address;
        let copies = world.list_copies(&world.register, [0, 2]);
        let is_assumed = may_have_intact_copy(&world.register, copies, |mirror| mirror == silent);
        assert!(!is_assumed, "the silent mirror hides the rollback");
    }

    #[test]
    fn damaged_segment_stays_during_its_replacement() {
        let (machine, slot) = (0, 0);
        let find_violation = |without| {
            let mut world = World::new(MirrorBounds { without, ..WALK_BOUNDS });
            let actions = [
                Write { machine, is_barrier: false },
                SyncLocal { machine },
                Crash { machine },
                Start { machine },
                Seal { machine, slot },
                Adopt { machine, mirrors: 1, copies_checkpoint: true },
                DeliverProposal { segment: 1 },
                ReadRegister { machine, is_stale: false },
            ];
            actions.into_iter().for_each(|action| world.apply_action(action));
            // The damaged bytes are none that a restore needs.
            let key = (world::RELAY, world.get_last_segment().id);
            assert!(world.mirrors[0].rules.mark_damaged(key));
            let actions = [
                Switch { machine, mirrors: 1 },
                DeliverProposal { segment: 2 },
                ReadRegister { machine, is_stale: false },
                Backfill { machine, slot, is_partial: true },
                Crash { machine },
                RollBack { disk: Disk::Relay, is_erased: true },
            ];
            actions.into_iter().for_each(|action| world.apply_action(action));
            world.violation
        };
        assert_eq!(find_violation(None), None);
        assert!(find_violation(Some(Condition::KeepDamagedSegment)).is_some());
    }

    #[test]
    fn start_may_omit_a_slow_mirror_once_a_quorum_has_the_base() {
        let check_start = |without| {
            let mut world = World::new(MirrorBounds {
                mirror_count: 2,
                segment_mirror_count: 2,
                entry_count: 2,
                segment_count: 1,
                mirror_restart_count: 1,
                snapshot_count: 0,
                store_fault_count: 0,
                catch_up: false,
                without,
                ..WALK_BOUNDS
            });
            let machine = 0;
            let actions = [
                Write { machine, is_barrier: false },
                SyncLocal { machine },
                Crash { machine },
                Start { machine },
                Seal { machine, slot: 0 },
                Seal { machine, slot: 1 },
                Adopt { machine, mirrors: 0b10, copies_checkpoint: false },
            ];
            actions.into_iter().for_each(|action| world.apply_action(action));
            check_behaviors(world)
        };
        check_start(None).unwrap_or_else(|trace| panic!("{trace}"));
        check_start(Some(Condition::BaseOnTwoDisks)).unwrap_err();
    }

    /// The other checks allow one faulty disk at a time. This one searches from a state with two.
    #[test]
    fn quorum_of_two_survives_an_old_disk_together_with_an_erased_mirror() {
        let check_start = |mirror_count, without| {
            let mut world = World::new(MirrorBounds {
                mirror_count,
                segment_mirror_count: mirror_count,
                quorum: 2,
                entry_count: 1,
                segment_count: 1,
                mirror_restart_count: 1,
                snapshot_count: 0,
                fence_count: 1,
                store_fault_count: 0,
                catch_up: false,
                without,
                ..WALK_BOUNDS
            });
            let (machine, segment) = (0, 0);
            world.apply_action(Write { machine, is_barrier: false });
            world.apply_action(SyncLocal { machine });
            for slot in 0..2 {
                world.apply_action(DeliverAppend { segment, slot });
                world.apply_action(DeliverAcknowledgement { segment, slot });
            }
            assert_eq!(world.confirmed.index, 1);
            world.apply_action(Crash { machine });
            for disk in [Disk::Mirror(0), Disk::Relay] {
                world.faulty_disk = None;
                world.apply_action(RollBack { disk, is_erased: true });
            }
            check_behaviors(world)
        };
        for mirror_count in [2, 3] {
            check_start(mirror_count, None).unwrap_or_else(|trace| panic!("{trace}"));
            check_start(mirror_count, Some(Condition::AnswersBeforeMissing)).unwrap_err();
        }
    }

    /// Returns the actions by which machine 0 confirms a record with the first mirror of `segment`.
    fn create_commit(segment: usize) -> [Action; 4] {
        let (machine, slot) = (0, 0);
        [
            Write { machine, is_barrier: false },
            SyncLocal { machine },
            DeliverAppend { segment, slot },
            DeliverAcknowledgement { segment, slot },
        ]
    }

    fn create_switch(segment: usize, mirrors: u8) -> [Action; 3] {
        let machine = 0;
        [
            Switch { machine, mirrors },
            DeliverProposal { segment },
            ReadRegister { machine, is_stale: false },
        ]
    }

    /// For the orders of events that too few walks reach.
    fn assert_condition_is_needed(condition: Condition, actions: &[Action]) {
        let find_violation = |without| {
            let mut world = World::new(MirrorBounds { without, mirror_count: 2, ..WALK_BOUNDS });
            actions.iter().for_each(|&action| world.apply_action(action));
            world.violation
        };
        assert_eq!(find_violation(None), None);
        assert!(find_violation(Some(condition)).is_some());
    }
}
