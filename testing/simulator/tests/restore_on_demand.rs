//! A model of mirror copy format 3, in `journal/mirror-copy-format-3.md`. The production rules plan
//! each image, select the one to restore, and trim the rest.
//!
//! The store has one row, and each of its files has one version of that row. A commit is on both disks at
//! once; the mirror model covers what precedes that.

use stateright::{Checker, HasDiscoveries, Model, Property};
use vireo_mirror_rules::{
    Coverage, ImagePlan, PackDirectory, PackFile, PackLabel, PackReuse, Part, PartLabel,
    SegmentCopy, StoredPack,
};
use vireo_protocol::mirror::SegmentId;

#[test]
fn reads_and_the_copy_are_current_through_crashes_and_repeated_losses() {
    let checker = check_model(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_condition_is_necessary() {
    use Condition::*;
    for (condition, expected) in [
        (ImageNamesItsPacks, COPY),
        (ImageIndexIsCheckpoint, COPY),
        (ContentIdHasChecksum, COPY),
        (UploadWaitsForPages, COPY),
        (ReadWaitsForPages, READS),
        (MergeSkipsPartialFiles, READS),
        (SyncBeforeFinish, READS),
        (MarkerListsPartialFiles, READS),
    ] {
        assert!(check_model(Some(condition)).discovery(expected).is_some(), "{condition:?}");
    }
}

fn check_model(without: Option<Condition>) -> impl Checker<Design> {
    Design { without }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Condition {
    /// An image counts only while the mirror has the packs that its label names, and keeps those.
    ImageNamesItsPacks,
    /// An image has the index of its files' checkpoint, not of the last commit.
    ImageIndexIsCheckpoint,
    /// A restored engine reuses the ids of files that its image lacks.
    ContentIdHasChecksum,
    UploadWaitsForPages,
    ReadWaitsForPages,
    MergeSkipsPartialFiles,
    /// The marker of a restore is removed only once the pages are durable.
    SyncBeforeFinish,
    /// A start takes the pages of each file that the marker lists for missing.
    MarkerListsPartialFiles,
}

/// The index of the commit that has written the row, or `None` if that has deleted it.
type Version = Option<u8>;
/// A file, and the version in the pages that the mirror has for it.
type StoredFile = (File, Option<Version>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct File {
    id: u8,
    version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Pages {
    Missing,
    Unsynced,
    Durable,
    /// Read as a file without the row.
    Zeros,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Content {
    /// `None` if the pages are zeros.
    File(File, Option<Version>),
    /// The files, oldest first.
    Image(Vec<File>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pack {
    index: u8,
    content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Upload {
    index: u8,
    files: Vec<File>,
    unsent_files: Vec<(File, Pages)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    commits: Vec<Version>,
    checkpoint_index: u8,
    /// Oldest first.
    files: Vec<(File, Pages)>,
    has_marker: bool,
    upload: Option<Upload>,
    /// On the mirror, oldest first.
    packs: Vec<Pack>,
    trimmed_index: u8,
    fault_count: u8,
    image_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Put,
    Delete,
    Checkpoint,
    Merge,
    PlanImage { reuses_packs: bool },
    UploadPack,
    Trim,
    Fetch(usize),
    Finish,
    Crash,
    LoseDisk,
}

struct Design {
    without: Option<Condition>,
}

impl Design {
    fn has(&self, condition: Condition) -> bool {
        self.without != Some(condition)
    }

    fn describe_file(&self, File { id, version }: File) -> PackFile {
        let checksum = version.filter(|_| self.has(Condition::ContentIdHasChecksum)).unwrap_or(0);
        PackFile::from_content(&[id, checksum])
    }

    fn create_directory(&self, pack: &Pack) -> PackDirectory {
        PackDirectory(vec![match &pack.content {
            Content::File(file, _) => self.describe_file(*file),
            Content::Image(_) => PackFile::from_content(format!("{pack:?}").as_bytes()),
        }])
    }

    /// The id of a part is its index in `state.packs`.
    fn list_copies(&self, state: &State) -> [SegmentCopy; 1] {
        let create_part = |(id, pack): (usize, &Pack)| {
            let image = match &pack.content {
                Content::File(..) => None,
                Content::Image(files) => {
                    let files = files.iter().filter(|_| self.has(Condition::ImageNamesItsPacks));
                    Some(
                        files
                            .map(|&file| PackDirectory(vec![self.describe_file(file)]).compute_id())
                            .collect(),
                    )
                }
            };
            let id_of_pack = self.create_directory(pack).compute_id();
            let pack_label = PackLabel { id: id_of_pack, page_count: 2, expired_index: 0, image };
            let label = PartLabel {
                index: pack.index.into(),
                pack: Some(pack_label),
                ..PartLabel::default()
            };
            Part { id: id as u64, byte_count: 1, label }
        };
        [SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(1),
            epoch: 1,
            first_index: u64::from(state.trimmed_index) + 1,
            last_index: state.commits.len() as u64,
            log_bytes: 0,
            parts: state.packs.iter().enumerate().map(create_part).collect(),
            is_damaged: false,
        }]
    }

    /// Returns the index and the files of the image that a restore uses, each with its pages' content.
    fn read_copy(&self, state: &State) -> Option<(u8, Vec<StoredFile>)> {
        let copies = self.list_copies(state);
        let coverage = Coverage::compute(&copies, state.commits.len() as u64);
        require(coverage.is_complete)?;
        let contents =
            coverage.parts.iter().map(|(_, part)| &state.packs[part.id as usize].content);
        let files = contents.clone().find_map(|content| match content {
            Content::Image(files) => Some(&files[..]),
            Content::File(..) => None,
        });
        let read_file = |&file: &File| {
            contents.clone().find_map(|content| match *content {
                Content::File(stored, pages)
                    if self.describe_file(stored) == self.describe_file(file) =>
                {
                    Some((file, pages))
                }
                _ => None,
            })
        };
        let files = files.unwrap_or_default().iter().map(read_file).collect::<Option<_>>()?;
        Some((coverage.checkpoint_index as u8, files))
    }

    fn is_copy_current(&self, state: &State) -> bool {
        self.read_copy(state).is_some_and(|(index, files)| {
            let logged = state.commits[usize::from(index)..].last().copied();
            logged.or(files.iter().rev().find_map(|file| file.1)).flatten() == state.get_true_row()
        })
    }

    fn is_read_true(&self, state: &State) -> bool {
        let mut files = state.files.iter().rev();
        let newest = files.find(|(_, pages)| match pages {
            Pages::Missing => self.has(Condition::ReadWaitsForPages),
            pages => *pages != Pages::Zeros,
        });
        state.commits.len() > usize::from(state.checkpoint_index)
            || newest.is_some_and(|(_, pages)| *pages == Pages::Missing)
            || newest.and_then(|(file, _)| file.version) == state.get_true_row()
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let last_index = state.commits.len() as u8;
        match action {
            Action::Put | Action::Delete => {
                require(last_index < MAX_COMMIT_COUNT)?;
                state.commits.push((action == Action::Put).then_some(last_index + 1));
            }
            Action::Checkpoint => state.write_checkpoint()?,
            Action::Merge => {
                let is_partial = state.files.iter().any(|file| file.1 == Pages::Missing);
                require(
                    state.files.len() > 1
                        && !(is_partial && self.has(Condition::MergeSkipsPartialFiles)),
                )?;
                let id = state.get_next_id();
                let files = std::mem::take(&mut state.files).into_iter();
                let newest =
                    files.rev().find(|file| matches!(file.1, Pages::Unsynced | Pages::Durable));
                let version = newest.and_then(|(file, _)| file.version);
                state.files.extend(version.map(|_| (File { id, version }, Pages::Durable)));
            }
            Action::PlanImage { reuses_packs } => {
                require(state.image_count < MAX_IMAGE_COUNT)?;
                state.image_count += 1;
                state.upload = Some(self.plan_image(state, reuses_packs));
            }
            Action::UploadPack => {
                let mut upload = state.upload.take()?;
                let content = match upload.unsent_files.pop() {
                    Some((file, pages)) => {
                        require(
                            pages != Pages::Missing || !self.has(Condition::UploadWaitsForPages),
                        )?;
                        state.upload = Some(upload.clone());
                        Content::File(
                            file,
                            matches!(pages, Pages::Unsynced | Pages::Durable)
                                .then_some(file.version),
                        )
                    }
                    None => Content::Image(upload.files),
                };
                state.packs.push(Pack { index: upload.index, content });
            }
            // The relay also keeps the packs of an upload and of a restore, which only saves work.
            Action::Trim => {
                let copies = self.list_copies(state);
                let trim =
                    Coverage::compute(&copies, last_index.into()).list_trims(&copies).pop()?;
                let mut ids = 0..;
                state.packs.retain(|_| !trim.part_ids.contains(&ids.next().unwrap()));
                state.trimmed_index = trim.through_index as u8;
            }
            Action::Fetch(index) => {
                let (file, pages) = state.files[index];
                require(pages == Pages::Missing)?;
                state.files[index].1 = Pages::Unsynced;
                let unsent_files =
                    state.upload.iter_mut().flat_map(|upload| &mut upload.unsent_files);
                unsent_files
                    .filter(|unsent| unsent.0 == file)
                    .for_each(|unsent| unsent.1 = Pages::Unsynced);
            }
            Action::Finish => {
                require(
                    state.has_marker && state.files.iter().all(|file| file.1 != Pages::Missing),
                )?;
                state.has_marker = false;
                if self.has(Condition::SyncBeforeFinish) {
                    state.replace_pages(Pages::Unsynced, Pages::Durable);
                }
            }
            Action::Crash | Action::LoseDisk => {
                require(state.fault_count < MAX_FAULT_COUNT)?;
                (state.fault_count, state.upload) = (state.fault_count + 1, None);
                if action == Action::LoseDisk {
                    let (index, files) = self.read_copy(state)?;
                    state.files =
                        files.into_iter().map(|(file, _)| (file, Pages::Missing)).collect();
                    (state.checkpoint_index, state.has_marker) = (index, true);
                    // The replayed log becomes tables.
                    _ = state.write_checkpoint();
                } else if state.has_marker && self.has(Condition::MarkerListsPartialFiles) {
                    state.replace_pages(Pages::Unsynced, Pages::Missing);
                } else {
                    state.replace_pages(Pages::Unsynced, Pages::Zeros);
                    state.replace_pages(Pages::Missing, Pages::Zeros);
                }
            }
        }
        Some(())
    }

    fn plan_image(&self, state: &State, reuses_packs: bool) -> Upload {
        let [copy] = self.list_copies(state);
        let directories =
            Vec::from_iter(state.packs.iter().map(|pack| self.create_directory(pack)));
        let stored_packs =
            Vec::from_iter(copy.parts.iter().zip(&directories).map(|(part, directory)| {
                StoredPack {
                    epoch: copy.epoch,
                    label: part.label.pack.as_ref().unwrap(),
                    directory,
                }
            }));
        let files =
            Vec::from_iter(state.files.iter().map(|&(file, _)| (self.describe_file(file), 0)));
        let min_epoch = copy.epoch + u64::from(!reuses_packs);
        let plan = ImagePlan::compute(
            &files,
            &stored_packs,
            PackReuse::Efficient { min_epoch, expired_index: 0 },
        );
        Upload {
            index: match self.has(Condition::ImageIndexIsCheckpoint) {
                true => state.checkpoint_index,
                false => state.commits.len() as u8,
            },
            files: state.files.iter().map(|&(file, _)| file).collect(),
            unsent_files: plan
                .new_packs
                .concat()
                .into_iter()
                .map(|index| state.files[index])
                .collect(),
        }
    }
}

impl State {
    fn get_true_row(&self) -> Version {
        self.commits.last().copied().flatten()
    }

    fn get_next_id(&self) -> u8 {
        self.files.iter().map(|(file, _)| file.id + 1).max().unwrap_or(0)
    }

    fn write_checkpoint(&mut self) -> Option<()> {
        require(self.commits.len() > usize::from(self.checkpoint_index))?;
        self.files
            .push((File { id: self.get_next_id(), version: self.get_true_row() }, Pages::Durable));
        self.checkpoint_index = self.commits.len() as u8;
        Some(())
    }

    fn replace_pages(&mut self, from: Pages, to: Pages) {
        self.files.iter_mut().filter(|file| file.1 == from).for_each(|file| file.1 = to);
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
        actions.extend([Put, Delete, Checkpoint, Merge, UploadPack, Trim, Finish, Crash, LoseDisk]);
        actions.extend([false, true].map(|reuses_packs| PlanImage { reuses_packs }));
        actions.extend((0..state.files.len()).map(Fetch));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        self.apply_action(&mut next_state, action).map(|()| next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READS, Self::is_read_true),
            Property::always(COPY, Self::is_copy_current),
            Property::sometimes(COMPLETION, |_, state: &State| {
                let has_image_only =
                    state.trimmed_index == MAX_COMMIT_COUNT && state.files.len() > 1;
                has_image_only && state.fault_count == MAX_FAULT_COUNT && !state.has_marker
            }),
        ]
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

const MAX_COMMIT_COUNT: u8 = 3;
const MAX_FAULT_COUNT: u8 = 2;
const MAX_IMAGE_COUNT: u8 = 2;
const READS: &str = "a read waits, or returns the newest row";
const COPY: &str = "the mirror alone has the newest row";
const COMPLETION: &str = "the store is complete after the last fault, and the log is trimmed";
