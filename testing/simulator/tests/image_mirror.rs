//! A model of a relay with a mirror and an image mirror, in `journal/image-mirrors.md`. The production
//! rules run both mirrors and the register, and select and trim the copies.
//!
//! An image has one file, which is either of two, so that a later image may need an earlier one's pack.
//! A commit is on both disks at once; the mirror model covers what precedes that.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use stateright::{Checker, HasDiscoveries, Model, Property};
use vireo_mirror_rules::{
    Catalog, Coverage, Mirror, PackId, PackLabel, PartLabel, SegmentCopy, Trim, apply_operation,
    has_all_commits, has_intact_copy, list_abandoned_parts, select_redundant_image,
};
use vireo_protocol::mirror::{
    BlockHeader, LogPosition, MirrorAddress, MirrorKind, MirrorOperation, MirrorRegister, Segment,
    SegmentHandle, SegmentId, SegmentMirror, StoredPart,
};
use vireo_protocol::{RelayId, decode, encode};

#[test]
fn no_confirmed_commit_is_lost_within_small_bounds() {
    let checker = Design { without: None }
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_confirmed_commit_is_lost_in_long_walks() {
    let trace = (0..WALK_COUNT).find_map(|seed| find_loss_in_walk(seed, None));
    assert!(trace.is_none(), "{trace:?}");
}

#[test]
fn each_condition_is_necessary() {
    use Condition::*;
    for condition in [
        CopyBeforeConfirmation,
        RedundantImage,
        CommitsAvoidImageSource,
        SwitchAvoidsImageSource,
        KeepPartialStore,
        OtherCopyHasLastSegment,
    ] {
        let has_loss =
            (0..WALK_COUNT).any(|seed| find_loss_in_walk(seed, Some(condition)).is_some());
        assert!(has_loss, "{condition:?}");
    }
}

#[test]
fn seal_voids_a_late_trim_of_a_pack_that_the_next_image_reuses() {
    use Action::*;
    let upload = |mirror, file| [UploadPack { mirror, file }, FinishImage { mirror }];
    let actions = [
        &[Commit][..],
        &upload(1, 0),
        &[Commit],
        &upload(1, 1),
        &[Commit, SendTrims { mirror: 1 }, Switch { mirror: 1 }, Commit],
        &upload(1, 0),
        &[EraseMirror { mirror: 0 }, Commit, DeliverTrims, LoseRelayDisk],
    ]
    .concat();
    let has_all_data = |without| {
        let (design, mut state) = (Design { without }, State::new(WALK_BOUNDS));
        actions.iter().for_each(|&action| design.apply_action(&mut state, action).unwrap());
        state.has_all_data()
    };
    assert!(has_all_data(None) && !has_all_data(Some(Condition::SealImageMirror)));
}

fn find_loss_in_walk(seed: u64, without: Option<Condition>) -> Option<Vec<Action>> {
    let (design, mut random) = (Design { without }, Xoshiro256PlusPlus::seed_from_u64(seed));
    let (mut state, mut actions, mut trace) = (State::new(WALK_BOUNDS), Vec::new(), Vec::new());
    design.actions(&state, &mut actions);
    for _ in 0..WALK_STEP_COUNT {
        let action = *actions.choose(&mut random)?;
        let Some(next_state) = design.next_state(&state, action) else { continue };
        trace.push(action);
        state = next_state;
        if !state.has_all_data() {
            return Some(trace);
        }
    }
    None
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    /// Nothing is confirmed while the mirrors lack a complete copy.
    CopyBeforeConfirmation,
    /// A relay serves during a restore only if another mirror than the image's has a complete copy.
    RedundantImage,
    /// That image is not on the mirror that gets the next commits.
    CommitsAvoidImageSource,
    /// No switch sends the commits there, unless the other copy is lost.
    SwitchAvoidsImageSource,
    /// A start discards a partial store only if the mirrors have all commits.
    KeepPartialStore,
    /// That needs an answer of the last segment's mirror.
    OtherCopyHasLastSegment,
    /// The earlier segments of an image mirror are sealed before their packs are reused.
    SealImageMirror,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit,
    /// Plans an image of `file`, and sends its pack unless the mirror has that.
    UploadPack {
        mirror: usize,
        file: u128,
    },
    FinishImage {
        mirror: usize,
    },
    SendTrims {
        mirror: usize,
    },
    DeliverTrims,
    /// Starts a segment whose commits go to `mirror`, and whose images go to the other.
    Switch {
        mirror: usize,
    },
    DropSegments,
    EraseMirror {
        mirror: usize,
    },
    LoseRelayDisk,
    /// Restarts a partly restored relay, which reaches only `mirror`.
    Restart {
        mirror: usize,
    },
    FinishRestore,
}

/// How many of each action remain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bounds {
    commit_count: u8,
    image_count: u8,
    switch_count: u8,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Store {
    Complete,
    /// It has the commits since the image, and lacks the pages of `file`, which it reads from the mirror `source`.
    Partial {
        file: u128,
        source: usize,
        has_lost_mirror: bool,
    },
    /// A restore has found no complete copy.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    bounds: Bounds,
    register: MirrorRegister,
    mirrors: [Mirror; 2],
    last_index: u64,
    store: Store,
    /// For each mirror, the index and the file of the planned image.
    uploads: [Option<(u64, u128)>; 2],
    /// A mirror, and trims that are on their way to it.
    sent_trims: Option<(usize, SegmentHandle, Vec<Trim>)>,
    /// Whether a mirror has lost its disk since the last confirmation.
    has_lost_mirror: bool,
}

struct Design {
    without: Option<Condition>,
}

impl Design {
    fn has(&self, condition: Condition) -> bool {
        self.without != Some(condition)
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        require(state.store != Store::Lost)?;
        match action {
            Action::Commit => {
                let is_intact = has_intact_copy(&state.register, state.list_copies(&[0, 1]));
                require(is_intact || !self.has(Condition::CopyBeforeConfirmation))?;
                let (mirror, index) = (state.get_first_mirror(), state.last_index + 1);
                let (previous_hash, hash) = (u128::from(index - 1), u128::from(index));
                let header = BlockHeader { index, number: 0, is_last: true, previous_hash, hash };
                let handle = state.get_handle(mirror);
                state.bounds.commit_count = state.bounds.commit_count.checked_sub(1)?;
                state.mirrors[mirror].append_block(RELAY, handle, header, 1).ok()?;
                (state.last_index, state.has_lost_mirror) = (index, false);
            }
            Action::UploadPack { mirror, file } => {
                require(state.uploads[mirror].is_none() && state.may_maintain(mirror))?;
                if let Store::Partial { file: missing_file, .. } = state.store {
                    require(file == missing_file && state.has_pack(&[0, 1], file))?;
                }
                state.bounds.image_count = state.bounds.image_count.checked_sub(1)?;
                if !state.has_pack(&[mirror], file) {
                    state.add_pack(mirror, state.last_index, PackId(file), None)?;
                }
                state.uploads[mirror] = Some((state.last_index, file));
            }
            Action::FinishImage { mirror } => {
                let (index, file) = state.uploads[mirror].take()?;
                let id = PackId(u128::from(index + 1) << 8 | file);
                state.add_pack(mirror, index, id, Some(vec![PackId(file)]))?;
            }
            Action::SendTrims { mirror } => {
                // One connection carries the trims and the uploads, so those wait for the trims' answers.
                require(state.sent_trims.is_none() && state.uploads[mirror].is_none())?;
                require(state.may_maintain(mirror) && state.store == Store::Complete)?;
                state.sent_trims =
                    Some((mirror, state.get_handle(mirror), state.list_trims(mirror)));
                // The mirror model covers the first mirror's late trims.
                if mirror == state.get_first_mirror() {
                    self.apply_action(state, Action::DeliverTrims)?;
                }
            }
            Action::DeliverTrims => {
                let (mirror, handle, trims) = state.sent_trims.take()?;
                for Trim { segment, through_index, part_ids } in trims {
                    let _ = state.mirrors[mirror].trim_segment(
                        RELAY,
                        handle,
                        segment,
                        through_index,
                        part_ids,
                    );
                }
            }
            Action::Switch { mirror } => {
                let is_source = matches!(state.store, Store::Partial { source, .. } if source == mirror)
                    && mirror != state.get_first_mirror()
                    && has_intact_copy(&state.register, state.list_copies(&[0, 1]));
                require(!is_source || !self.has(Condition::SwitchAvoidsImageSource))?;
                state.bounds.switch_count = state.bounds.switch_count.checked_sub(1)?;
                self.start_segment(state, mirror);
            }
            Action::DropSegments => state.drop_segments()?,
            Action::EraseMirror { mirror } => {
                // The relay's own disk must have what the other mirror lacks.
                match &mut state.store {
                    Store::Partial { has_lost_mirror, .. } => {
                        require(!std::mem::replace(has_lost_mirror, true))?
                    }
                    _ => require(!state.has_lost_mirror)?,
                }
                state.bounds.fault_count = state.bounds.fault_count.checked_sub(1)?;
                state.mirrors[mirror] =
                    Mirror::new(state.mirrors[mirror].boot_id() + 1, Catalog::default());
                (state.has_lost_mirror, state.uploads[mirror]) = (true, None);
            }
            Action::LoseRelayDisk => {
                require(!state.has_lost_mirror)?;
                state.bounds.fault_count = state.bounds.fault_count.checked_sub(1)?;
                self.restore_store(state);
            }
            Action::Restart { mirror } => {
                let Store::Partial { file, .. } = state.store else { return None };
                let (copies, addresses) =
                    (state.list_copies(&[mirror]), [0, 1].map(create_address));
                let has_other_copy = match self.has(Condition::OtherCopyHasLastSegment) {
                    true => has_all_commits(&state.register, &addresses, &copies),
                    false => has_intact_copy(&state.register, copies),
                };
                require(
                    !self.has(Condition::KeepPartialStore)
                        || (has_other_copy && !state.has_pack(&[mirror], file)),
                )?;
                state.bounds.fault_count = state.bounds.fault_count.checked_sub(1)?;
                self.restore_store(state);
            }
            Action::FinishRestore => {
                let Store::Partial { file, .. } = state.store else { return None };
                require(state.has_pack(&[0, 1], file))?;
                state.store = Store::Complete;
            }
        }
        state.mirrors.iter_mut().for_each(|mirror| drop(mirror.take_changes()));
        Some(())
    }

    fn start_segment(&self, state: &mut State, mirror: usize) {
        if self.has(Condition::SealImageMirror) {
            let epoch = state.register.epoch;
            state.mirrors.iter_mut().for_each(|mirror| mirror.seal_segments(RELAY, epoch));
        }
        state.append_segment(mirror);
    }

    fn restore_store(&self, state: &mut State) {
        let copies = state.list_copies(&[0, 1]);
        let commit_mirrors = match self.has(Condition::CommitsAvoidImageSource) {
            true => vec![state.get_first_mirror()],
            false => vec![0, 1],
        };
        let selected = match self.has(Condition::RedundantImage) {
            true => select_redundant_image(&copies, state.last_index, &commit_mirrors),
            false => Some(copies.clone()),
        };
        let image = selected.and_then(|selected| {
            let coverage = Coverage::compute(&selected, state.last_index);
            let file = coverage.find_image()?.image.as_ref()?[0].0;
            Some((file, coverage.iterate_packs().next()?.0.mirror_index))
        });
        state.store = match image {
            _ if !Coverage::compute(&copies, state.last_index).is_complete => Store::Lost,
            Some((file, source)) => Store::Partial { file, source, has_lost_mirror: false },
            None => Store::Complete,
        };
        self.start_segment(state, state.get_first_mirror());
    }
}

impl State {
    fn new(bounds: Bounds) -> Self {
        let mut state = Self {
            bounds,
            register: MirrorRegister::default(),
            mirrors: [(); 2].map(|()| Mirror::new(0, Catalog::default())),
            last_index: 0,
            store: Store::Complete,
            uploads: [None; 2],
            sent_trims: None,
            has_lost_mirror: false,
        };
        state.append_segment(0);
        state
    }

    fn has_all_data(&self) -> bool {
        match self.store {
            Store::Complete => true,
            Store::Partial { file, .. } => {
                self.has_pack(&[0, 1], file)
                    || Coverage::compute(&self.list_copies(&[0, 1]), self.last_index).is_complete
            }
            Store::Lost => false,
        }
    }

    fn get_last_segment(&self) -> &Segment {
        self.register.segments.last().unwrap()
    }

    /// Returns the mirror that takes the commits.
    fn get_first_mirror(&self) -> usize {
        self.get_last_segment().mirrors[0].address.key.0[0].into()
    }

    /// An image mirror is written with its present boot id.
    fn get_handle(&self, mirror: usize) -> SegmentHandle {
        let Segment { id, epoch, ref mirrors, .. } = *self.get_last_segment();
        let is_first = mirror == self.get_first_mirror();
        SegmentHandle {
            id,
            epoch,
            boot_id: if is_first { mirrors[0].boot_id } else { self.mirrors[mirror].boot_id() },
        }
    }

    fn list_copies(&self, mirrors: &[usize]) -> Vec<SegmentCopy> {
        let list_mirror = |&index: &usize| {
            let summaries = self.mirrors[index].catalog().list_segments(RELAY);
            SegmentCopy::from_summaries(&self.register, index, &summaries, |_, part| {
                decode(&part.label).ok()
            })
        };
        mirrors.iter().flat_map(list_mirror).collect()
    }

    fn has_pack(&self, mirrors: &[usize], file: u128) -> bool {
        let mut parts = self.list_copies(mirrors).into_iter().flat_map(|copy| copy.parts);
        parts.any(|part| part.label.pack.is_some_and(|pack| pack.id == PackId(file)))
    }

    /// Returns 0 unless the first mirror is complete.
    fn compute_first_needed_epoch(&self) -> u64 {
        let copies = self.list_copies(&[self.get_first_mirror()]);
        let has_segment = copies.iter().any(|copy| copy.epoch == self.register.epoch);
        let coverage = Coverage::compute_for_mirror(&copies, self.get_last_segment());
        if has_segment { coverage.get_first_needed_epoch() } else { 0 }
    }

    fn may_maintain(&self, mirror: usize) -> bool {
        let awaits_answer = self
            .sent_trims
            .as_ref()
            .is_some_and(|sent| (sent.0, sent.1) == (mirror, self.get_handle(mirror)));
        !awaits_answer
            && (mirror == self.get_first_mirror() || self.compute_first_needed_epoch() > 0)
    }

    fn list_trims(&self, mirror: usize) -> Vec<Trim> {
        let copies = self.list_copies(&[mirror]);
        let coverage = match mirror == self.get_first_mirror() {
            true => Some(Coverage::compute_for_mirror(&copies, self.get_last_segment())),
            false => Coverage::compute_for_newest_image(&copies),
        };
        match coverage {
            Some(coverage) if coverage.is_complete => coverage.list_trims(&copies),
            Some(_) => list_abandoned_parts(&self.register, &copies),
            None => Vec::new(),
        }
    }

    fn add_pack(
        &mut self,
        mirror: usize,
        index: u64,
        id: PackId,
        image: Option<Vec<PackId>>,
    ) -> Option<()> {
        let pack = Some(PackLabel { id, page_count: 2, expired_index: 0, image });
        let label =
            encode(&PartLabel { index, log_index: Some(index), pack, ..PartLabel::default() });
        let (handle, rules) = (self.get_handle(mirror), &mut self.mirrors[mirror]);
        let id = rules.allocate_file(RELAY, handle).ok()?;
        rules.add_part(RELAY, handle, StoredPart { id, byte_count: 1, label: label.into() }).ok()
    }

    fn append_segment(&mut self, mirror: usize) {
        let (epoch, boot_id) = (self.register.epoch + 1, self.mirrors[mirror].boot_id());
        let segment = Segment {
            id: SegmentId(epoch.into()),
            epoch,
            writer_id: 1,
            base: LogPosition { index: self.last_index, hash: self.last_index.into() },
            mirrors: vec![SegmentMirror { address: create_address(mirror), boot_id }],
            quorum: 1,
            image_mirror: Some(create_address(1 - mirror)),
        };
        // The register holds the encoded form.
        let segment = decode(&encode(&segment)).unwrap();
        let operation = MirrorOperation::Append { segment, is_self_contained: false, key: None };
        assert_eq!(apply_operation(&mut self.register, operation), Ok(true));
        let handle = self.get_handle(mirror);
        self.mirrors[mirror].open_segment(RELAY, handle).unwrap();
        self.uploads = [None; 2];
    }

    fn drop_segments(&mut self) -> Option<()> {
        let copies = self.list_copies(&[1 - self.get_first_mirror()]);
        let holders = copies.iter().filter(|copy| !copy.parts.is_empty()).map(|copy| copy.epoch);
        let needed_epoch =
            holders.fold(self.compute_first_needed_epoch().min(self.register.epoch), u64::min);
        require(needed_epoch > 0 && self.store == Store::Complete && self.uploads == [None; 2])?;
        let (epoch, first_retained) = (self.register.epoch, SegmentId(needed_epoch.into()));
        apply_operation(&mut self.register, MirrorOperation::DropBefore { epoch, first_retained })
            .ok()?;
        apply_operation(&mut self.register, MirrorOperation::ReleaseFormerMirrors { epoch })
            .ok()?;
        for (index, mirror) in self.mirrors.iter_mut().enumerate() {
            mirror.delete_unlisted(RELAY, &self.register);
            mirror.delete_released(RELAY, &self.register, create_address(index).key);
        }
        Some(())
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(SEARCH_BOUNDS)]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, DeliverTrims, DropSegments, LoseRelayDisk, FinishRestore]);
        for mirror in 0..2 {
            actions.extend([0, 1].map(|file| UploadPack { mirror, file }));
            actions.extend([FinishImage { mirror }, SendTrims { mirror }, Switch { mirror }]);
            actions.extend([EraseMirror { mirror }, Restart { mirror }]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_action(&mut next_state, action).map(|()| next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| state.has_all_data()),
            Property::sometimes(SAVES_AFTER_TWO_LOSSES, |_, state: &State| {
                matches!(state.store, Store::Partial { has_lost_mirror: true, .. })
                    && !state.has_lost_mirror
            }),
        ]
    }
}

fn create_address(mirror: usize) -> MirrorAddress {
    MirrorAddress {
        kind: MirrorKind::Relay,
        key: RelayId([mirror as u8; 32]),
        address: String::new(),
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

const RELAY: RelayId = RelayId([0xff; 32]);
const SEARCH_BOUNDS: Bounds =
    Bounds { commit_count: 2, image_count: 1, switch_count: 1, fault_count: 3 };
const WALK_BOUNDS: Bounds =
    Bounds { commit_count: 40, image_count: 40, switch_count: 20, fault_count: 20 };
const WALK_COUNT: u64 = 2000;
const WALK_STEP_COUNT: usize = 200;
const NO_LOSS: &str = "the relay's disk and its mirrors have every confirmed commit";
const SAVES_AFTER_TWO_LOSSES: &str =
    "a partly restored relay confirms a commit after a mirror has lost its disk";
