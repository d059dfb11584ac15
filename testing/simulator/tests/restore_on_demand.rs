//! A model of the proposed mirror copy format 3, in `journal/mirror-copy-format-3.md`. It has no
//! production code: it checks the design's conditions, and that each is necessary.
//!
//! Key ranges are independent, so it has one, with one row. The row has a body, which a run may hold
//! only as the index of the commit that wrote it. A commit is on both disks at once; the mirror model
//! covers what precedes that.

use stateright::{Checker, HasDiscoveries, Model, Property};

#[test]
fn reads_and_the_copy_are_current_through_crashes_and_repeated_losses() {
    let checker = check_model(Design { commit_count: 3, fault_count: 3, without: None });
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_condition_is_necessary() {
    use Condition::*;
    for (condition, expected) in [
        (ContiguousRuns, READS),
        (TombstonesInRuns, COPY),
        (CoverBeforeDrop, COPY),
        (WaitForRange, READS),
        (FetchedBelowWritten, READS),
        (KeepTombstones, READS),
        (InstallOnce, READS),
        (SyncBeforeMark, READS),
        (BaseFromInstalledRange, COPY),
        (TrimAfterInstallation, COPY),
        (KeepCopiedBodies, COPY),
    ] {
        let checker =
            check_model(Design { commit_count: 2, fault_count: 2, without: Some(condition) });
        assert!(checker.discovery(expected).is_some(), "{condition:?}");
    }
}

fn check_model(design: Design) -> impl Checker<Design> {
    design.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    /// A fetch accepts only runs whose intervals have no gap.
    ContiguousRuns,
    /// A run that is no base has the deletions of its interval.
    TombstonesInRuns,
    /// A run is deleted only once another covers it.
    CoverBeforeDrop,
    /// A read of a range that is not installed waits, unless the row has been written since.
    WaitForRange,
    /// A fetched row does not replace a written one.
    FetchedBelowWritten,
    /// A compaction keeps the tombstones of a range that is not installed.
    KeepTombstones,
    /// A fetch that ends after its range is installed is discarded.
    InstallOnce,
    /// The mark of an installed range is durable only after its rows.
    SyncBeforeMark,
    /// A base is written only from an installed range.
    BaseFromInstalledRange,
    /// The log is trimmed only while every range with bodies is installed.
    TrimAfterInstallation,
    /// A new base has each body whose commit has been trimmed.
    KeepCopiedBodies,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Version {
    /// With the index of its commit.
    Put(u8),
    Tombstone,
}

impl Version {
    fn to_value(self) -> Option<u8> {
        match self {
            Self::Put(index) => Some(index),
            Self::Tombstone => None,
        }
    }
}

/// The newest version that the commits above `after` and up to `through` have written to a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Run {
    after: u8,
    through: u8,
    row: Option<Version>,
    has_body: bool,
}

impl Run {
    fn covers(&self, other: &Self) -> bool {
        self != other && self.after <= other.after && other.through <= self.through
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// What each commit, from index 1, has written to the range.
    commits: Vec<Option<Version>>,
    /// The runs have the commits up to this index. A restore replays the later ones.
    cut: u8,
    /// The mirror has deleted its log up to this index.
    trimmed_index: u8,
    /// On the mirror, sorted.
    runs: Vec<Run>,
    /// By a commit that the relay has made or replayed.
    written: Option<Version>,
    fetched: Option<u8>,
    is_fetched_row_unsynced: bool,
    is_missing: bool,
    /// The answers that are on their way: one for a read, and one for the background copy.
    answers: Vec<Option<u8>>,
    fault_count: u8,
}

impl State {
    fn find_last_write(&self, after: u8) -> Option<Version> {
        self.commits[after.into()..].iter().rev().find_map(|version| *version)
    }

    fn get_true_row(&self) -> Option<u8> {
        self.find_last_write(0).and_then(Version::to_value)
    }

    fn read_local_row(&self) -> Option<u8> {
        self.written.map_or(self.fetched, Version::to_value)
    }

    fn is_covered(&self, run: &Run) -> bool {
        self.runs.iter().any(|other| other.covers(run))
    }

    /// Returns the row at the cut, or none if a run or the body is missing.
    fn read_runs(&self, runs: &[Run], allows_gaps: bool) -> Option<Option<u8>> {
        let mut position = self.cut;
        while position > 0 {
            match runs.iter().find(|run| run.through == position) {
                Some(Run { row: Some(Version::Tombstone), .. }) => break,
                Some(&Run { row: Some(Version::Put(index)), has_body, .. }) => {
                    return (has_body || index > self.trimmed_index).then_some(Some(index));
                }
                Some(run) => position = run.after,
                None if allows_gaps => position -= 1,
                None => return None,
            }
        }
        Some(None)
    }

    fn is_copy_current(&self) -> bool {
        let replayed = self.find_last_write(self.cut).map(Version::to_value);
        replayed.or_else(|| self.read_runs(&self.runs, false)) == Some(self.get_true_row())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Put,
    Delete,
    WriteOtherRange,
    Checkpoint,
    /// Merges the run with this index and the one that continues it.
    Merge(usize),
    WriteBase {
        copies_body: bool,
    },
    DropRun(usize),
    TrimLog,
    Crash,
    LoseDisk,
    /// The mirror withholds the run with this index, if any.
    StartFetch(Option<usize>),
    FinishFetch(usize),
    Sync,
    Compact,
}

struct Design {
    commit_count: usize,
    /// Crashes and losses of the relay's disk.
    fault_count: u8,
    without: Option<Condition>,
}

impl Design {
    fn has(&self, condition: Condition) -> bool {
        self.without != Some(condition)
    }

    /// Returns none if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let last_index = state.commits.len() as u8;
        match action {
            Action::Put => self.commit_version(state, Some(Version::Put(last_index + 1)))?,
            Action::Delete => self.commit_version(state, Some(Version::Tombstone))?,
            Action::WriteOtherRange => self.commit_version(state, None)?,
            Action::Checkpoint => {
                require(state.cut < last_index)?;
                let mut row = state.find_last_write(state.cut);
                row.take_if(|row| {
                    *row == Version::Tombstone && !self.has(Condition::TombstonesInRuns)
                });
                state.runs.push(Run {
                    after: state.cut,
                    through: last_index,
                    row,
                    has_body: false,
                });
                state.cut = last_index;
            }
            Action::Merge(index) => {
                let older =
                    *state.runs.get(index).filter(|run| run.after > 0 && !state.is_covered(run))?;
                let is_next = |run: &&Run| run.after == older.through && !state.is_covered(run);
                let newer = *state.runs.iter().find(is_next)?;
                state.runs.push(Run { after: older.after, row: newer.row.or(older.row), ..newer });
            }
            Action::WriteBase { copies_body } => {
                require(state.cut == last_index && last_index > 0)?;
                require(!state.is_missing || !self.has(Condition::BaseFromInstalledRange))?;
                let (value, through) = (state.read_local_row(), state.cut);
                let is_trimmed = value.is_some_and(|index| index <= state.trimmed_index);
                let has_body = value.is_some()
                    && (copies_body || (is_trimmed && self.has(Condition::KeepCopiedBodies)));
                // It replaces a base of the same interval atomically.
                state.runs.retain(|run| (run.after, run.through) != (0, through));
                state.runs.push(Run { after: 0, through, row: value.map(Version::Put), has_body });
            }
            Action::DropRun(index) => {
                require(
                    state.is_covered(state.runs.get(index)?)
                        || !self.has(Condition::CoverBeforeDrop),
                )?;
                state.runs.remove(index);
            }
            Action::TrimLog => {
                let index = state.trimmed_index + 1;
                require(index <= state.cut)?;
                require(!state.is_missing || !self.has(Condition::TrimAfterInstallation))?;
                let has_copy = |run: &Run| run.has_body && run.row == Some(Version::Put(index));
                // The newest base must have the body, because it covers the others.
                let base = state.runs.iter().rfind(|run| run.after == 0);
                require(state.read_local_row() != Some(index) || base.is_some_and(has_copy))?;
                state.trimmed_index = index;
            }
            Action::Crash | Action::LoseDisk => {
                require(state.fault_count < self.fault_count)?;
                state.fault_count += 1;
                state.answers.clear();
                if std::mem::take(&mut state.is_fetched_row_unsynced) {
                    (state.fetched, state.is_missing) = (None, self.has(Condition::SyncBeforeMark));
                }
                if action == Action::LoseDisk {
                    let replayed = state.find_last_write(state.cut);
                    (state.written, state.fetched, state.is_missing) = (replayed, None, true);
                }
            }
            Action::StartFetch(withheld_index) => {
                require(state.is_missing && state.answers.len() < 2)?;
                let mut runs = state.runs.clone();
                if let Some(index) = withheld_index {
                    runs.remove(index);
                }
                state.answers.push(state.read_runs(&runs, !self.has(Condition::ContiguousRuns))?);
            }
            Action::FinishFetch(index) => {
                let row = state.answers.remove(index);
                if state.is_missing || !self.has(Condition::InstallOnce) {
                    (state.fetched, state.is_fetched_row_unsynced, state.is_missing) =
                        (row, true, false);
                    state
                        .written
                        .take_if(|_| row.is_some() && !self.has(Condition::FetchedBelowWritten));
                }
            }
            Action::Sync => state.is_fetched_row_unsynced = false,
            Action::Compact => {
                let is_installed = !state.is_missing && !state.is_fetched_row_unsynced;
                require(is_installed || !self.has(Condition::KeepTombstones))?;
                require(state.written == Some(Version::Tombstone))?;
                (state.written, state.fetched) = (None, None);
            }
        }
        state.runs.sort();
        state.runs.dedup();
        Some(())
    }

    fn commit_version(&self, state: &mut State, version: Option<Version>) -> Option<()> {
        require(state.commits.len() < self.commit_count)?;
        state.commits.push(version);
        state.written = version.or(state.written);
        Some(())
    }

    fn is_read_true(&self, state: &State) -> bool {
        let waits =
            state.is_missing && state.written.is_none() && self.has(Condition::WaitForRange);
        waits || state.read_local_row() == state.get_true_row()
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Put, Delete, WriteOtherRange, Checkpoint, TrimLog, Crash, LoseDisk]);
        actions.extend([StartFetch(None), Sync, Compact]);
        actions.extend([false, true].map(|copies_body| WriteBase { copies_body }));
        actions.extend((0..state.answers.len()).map(FinishFetch));
        for index in 0..state.runs.len() {
            actions.extend([Merge(index), DropRun(index), StartFetch(Some(index))]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_action(&mut next_state, action).map(|()| next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READS, Self::is_read_true),
            Property::always(COPY, |_, state: &State| state.is_copy_current()),
            Property::sometimes(COMPLETION, |design: &Self, state: &State| {
                let is_restored = !state.is_missing && state.fetched.is_some();
                is_restored
                    && state.fault_count == design.fault_count
                    && state.trimmed_index == state.cut
            }),
        ]
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

const READS: &str = "a read waits, or returns the newest row";
const COPY: &str = "the mirror alone has the newest rows";
const COMPLETION: &str = "a restore completes after the last fault, with a trimmed log";
