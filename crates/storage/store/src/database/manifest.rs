//! The file that names the format version and the last complete checkpoint.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::purge::Purge;
use crate::engine::TableBounds;
use crate::files::list_numbered_entries;
use crate::{StoreError, read_checked_file, remove_tree, write_checked_file};

/// The version of the data directory's layout and encodings that this release writes.
pub const FORMAT_VERSION: u32 = 5;
pub(super) const FILE_NAME: &str = "manifest";
pub(super) const ENGINE_PREFIX: &str = "tables-";

/// A point in the sequence of applied commits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The index of the last applied commit; 0 in a new store.
    pub index: u64,
    /// The opaque `metadata` that was applied with it.
    pub metadata: Bytes,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Names the engine's directory. Installing a snapshot raises it.
    pub generation: u64,
    /// Every keyspace contains the commits up to this position.
    pub checkpoint: Position,
    /// No keyspace contains a commit above this index. It exceeds `checkpoint.index` while a
    /// checkpoint is written, because each keyspace is updated by itself.
    pub max_written_index: u64,
    /// A row with the engine's sequence number `sequence_offset + n` was written after commit `n`.
    /// `None` until the first checkpoint, because older rows have other numbers.
    pub sequence_offset: Option<u64>,
    pub purge: Option<Purge>,
    /// Describes this directory's files, so a snapshot omits it.
    #[serde(skip)]
    pub table_bounds: TableBounds,
}

impl Manifest {
    /// Returns the manifest of a new engine with the state of commit `index`.
    pub fn from_index(index: u64) -> Self {
        let checkpoint = Position { index, metadata: Bytes::new() };
        Self { checkpoint, max_written_index: index, ..Self::default() }
    }

    /// Returns the stored format version and the manifest.
    pub fn read_from(directory: &Path) -> Result<Option<(u32, Self)>, StoreError> {
        let path = directory.join(FILE_NAME);
        match read_checked_file::<u32>(&path)? {
            Some(found) if found > FORMAT_VERSION => {
                let path = directory.to_owned();
                Err(StoreError::NewerFormat { path, found, supported: FORMAT_VERSION })
            }
            Some(..=2) => Ok(read_checked_file(&path)?.map(|fields| {
                let (version, generation, checkpoint, max_written_index) = fields;
                (version, Self { generation, checkpoint, max_written_index, ..Self::default() })
            })),
            Some(3) => read_checked_file(&path),
            _ => Ok(read_checked_file(&path)?
                .map(|(version, fields, table_bounds)| (version, Self { table_bounds, ..fields }))),
        }
    }

    /// Returns a sequence number of at least `min_sequence` for rows that were written after the
    /// checkpoint. The offset never falls, so its statement stays true for earlier rows.
    pub fn allocate_sequence(&mut self, min_sequence: u64) -> u64 {
        let min_offset = min_sequence.saturating_sub(self.checkpoint.index);
        let offset = self.sequence_offset.unwrap_or(min_sequence).max(min_offset);
        self.sequence_offset = Some(offset);
        offset + self.checkpoint.index
    }

    pub fn write_to(&self, directory: &Path) -> Result<(), StoreError> {
        write_checked_file(&directory.join(FILE_NAME), &(FORMAT_VERSION, self, self.table_bounds))
    }

    pub fn get_engine_path(&self, directory: &Path) -> PathBuf {
        get_generation_path(directory, self.generation)
    }

    /// Removes the engine directories that are superseded or were never completed.
    pub fn remove_other_generations(&self, directory: &Path) -> Result<(), StoreError> {
        for generation in list_numbered_entries(directory, ENGINE_PREFIX)? {
            if generation != self.generation {
                remove_tree(&get_generation_path(directory, generation))?;
            }
        }
        Ok(())
    }
}

fn get_generation_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("{ENGINE_PREFIX}{generation}"))
}
