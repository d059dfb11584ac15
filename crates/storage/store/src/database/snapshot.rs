//! Streams a checkpoint to another database, for replication, mirrors and backup.

use std::collections::VecDeque;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_state::Keyspace;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::manifest::Manifest;
use super::shared::{ActiveSizes, create_layers};
use crate::commit_log::LOG_DIRECTORY_NAME;
use crate::engine::{Engine, RowScan};
use crate::files::rename_durably;
use crate::{Database, FORMAT_VERSION, Position, StoreConfig, StoreError};

/// A chunk ends with the rows that reach this length.
const CHUNK_BYTES: usize = 1 << 20;
const MAX_SAMPLE_COUNT: usize = 1 << 16;
const BACKUP_CONFIG: StoreConfig = StoreConfig { memory_mib: Some(128) };

/// The rows of a checkpoint as write batches. Its table files stay on disk until it is dropped.
///
/// It covers a range of *full keys*: the number of the keyspace, followed by the key. Rows with long
/// values are not in that order.
pub struct CheckpointBatches {
    manifest: Manifest,
    /// The unfinished keyspaces, or the first error.
    scans: Result<VecDeque<RowScan>, StoreError>,
    remaining_bytes: u64,
    /// The range ends with its first keyspace.
    has_one_keyspace: bool,
}

impl CheckpointBatches {
    /// Returns the position of the checkpoint.
    pub fn position(&self) -> Position {
        self.manifest.checkpoint.clone()
    }

    /// Ends the range with the row that brings the keys and values to `byte_count`.
    pub fn limit_bytes(&mut self, byte_count: u64) {
        self.remaining_bytes = byte_count;
    }

    /// Ends the range with its first keyspace, and omits rows that were last written after commit
    /// `index`. It keeps those of which that is not known.
    pub fn omit_rows_after(&mut self, index: u64) {
        self.has_one_keyspace = true;
        for scan in self.scans.iter_mut().flatten() {
            scan.end_sequence =
                self.manifest.sequence_offset.map_or(u64::MAX, |offset| offset + index);
        }
    }

    /// Returns, for the first rows in the range's first keyspace, an index after which each was last
    /// written, and its size.
    pub fn sample_rows(self) -> Result<Vec<(u64, u64)>, StoreError> {
        let (mut sample, mut remaining_bytes) = (Vec::new(), self.remaining_bytes);
        let offset = self.manifest.sequence_offset.unwrap_or(u64::MAX);
        let Some(mut scan) = self.scans?.pop_front() else { return Ok(sample) };
        for row in scan.describe_rows().take(MAX_SAMPLE_COUNT) {
            let (sequence, byte_count) = row?;
            sample.push((sequence.saturating_sub(offset), byte_count));
            let Some(remainder) = remaining_bytes.checked_sub(byte_count) else { break };
            remaining_bytes = remainder;
        }
        Ok(sample)
    }

    /// Returns the full key at which the range ends, if it does. Call it after the last batch.
    pub fn find_end_key(self) -> Result<Option<Vec<u8>>, StoreError> {
        for mut scan in self.scans? {
            let keyspace = scan.keyspace() as u8;
            if let Some(key) = scan.peek_key()? {
                return Ok(Some([&[keyspace], key].concat()));
            }
        }
        Ok(None)
    }

    fn read_batch(&mut self) -> Result<Option<Bytes>, StoreError> {
        let scans = self.scans.as_mut().map_err(|error| error.clone())?;
        let mut batch = Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 4);
        while batch.len() < CHUNK_BYTES
            && let Some(scan) = scans.front_mut()
        {
            match scan.append_rows(&mut batch, &mut self.remaining_bytes)? {
                true => {}
                false if self.remaining_bytes == 0 || self.has_one_keyspace => break,
                false => drop(scans.pop_front()),
            }
        }
        Ok((!batch.is_empty()).then(|| batch.into()))
    }
}

/// It repeats an error for ever, so that no caller takes the rows before it for all.
impl Iterator for CheckpointBatches {
    type Item = Result<Bytes, StoreError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_batch().inspect_err(|error| self.scans = Err(error.clone())).transpose()
    }
}

/// All [`CheckpointBatches`] as a sequence of chunks, between a header and a checksum.
pub struct Snapshot {
    position: Position,
    header: Option<Chunk>,
    /// `None` after the last chunk or an error.
    batches: Option<CheckpointBatches>,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
enum Chunk {
    Header {
        format_version: u32,
        manifest: Manifest,
    },
    Batch(Bytes),
    /// `checksum` is chained over all earlier chunks.
    End {
        checksum: u64,
    },
}

impl Snapshot {
    /// Returns the position of the checkpoint.
    pub fn position(&self) -> Position {
        self.position.clone()
    }

    fn read_chunk(&mut self) -> Result<Option<Chunk>, StoreError> {
        if let Some(header) = self.header.take() {
            return Ok(Some(header));
        }
        let Some(mut batches) = self.batches.take() else { return Ok(None) };
        let Some(batch) = batches.next().transpose()? else {
            return Ok(Some(Chunk::End { checksum: self.checksum }));
        };
        self.batches = Some(batches);
        Ok(Some(Chunk::Batch(batch)))
    }
}

impl Iterator for Snapshot {
    type Item = Result<Bytes, StoreError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.read_chunk().transpose()?.map(|chunk| {
            let encoded = postcard::to_stdvec(&chunk).expect("a chunk has a postcard encoding");
            self.checksum = xxh3_64_with_seed(&encoded, self.checksum);
            encoded.into()
        }))
    }
}

impl Database {
    /// Returns the last checkpoint. Blocks while a checkpoint is being written.
    pub fn open_snapshot(&self) -> Snapshot {
        let batches = self.read_checkpoint(&[]);
        let manifest = batches.manifest.clone();
        Snapshot {
            position: batches.position(),
            header: Some(Chunk::Header { format_version: FORMAT_VERSION, manifest }),
            batches: Some(batches),
            checksum: 0,
        }
    }

    /// Returns the last checkpoint from the full key `start_key` on. Blocks while a checkpoint is
    /// being written, or a restore has missing pages.
    pub fn read_checkpoint(&self, start_key: &[u8]) -> CheckpointBatches {
        if let Some(files) = self.get_partial_files() {
            files.wait_for_all_pages();
        }
        let _checkpoint_guard = self.shared.checkpoint_lock.lock();
        let manifest = self.shared.progress.lock().manifest.clone();
        let engine = self.shared.get_engine();
        let (&first_keyspace, mut start) = start_key.split_first().unwrap_or((&0, &[]));
        let keyspaces = Keyspace::ALL.into_iter().skip(first_keyspace.into());
        let scans = keyspaces
            .map(|keyspace| engine.get_tree(keyspace).scan_rows(std::mem::take(&mut start)));
        // After a failed checkpoint the engine's rows do not match `manifest`.
        let scans = self.shared.check_failure().map(|()| scans.collect());
        CheckpointBatches { manifest, scans, remaining_bytes: u64::MAX, has_one_keyspace: false }
    }

    /// Atomically replaces the whole state with the `chunks` of a [`Snapshot`].
    ///
    /// Later commits of existing [`crate::Writer`]s fail. An invalid stream leaves the state unchanged.
    pub fn install_snapshot(
        &self,
        chunks: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let mut decoder = ChunkDecoder { chunks, checksum: 0 };
        let manifest = decoder.read_header()?;
        self.replace_state(manifest, std::iter::from_fn(|| decoder.read_batch().transpose()))
    }

    /// Like [`Self::install_snapshot`], with the state of commit `index` that results from applying
    /// `batches` to an empty database.
    pub fn install_batches(
        &self,
        index: u64,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        self.replace_state(Manifest::from_index(index), batches)
    }

    fn replace_state(
        &self,
        manifest: Manifest,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let (index, budget) = (manifest.checkpoint.index, self.shared.budget);
        self.replace_engine(manifest, |path| {
            let engine = Engine::open(path, budget)?;
            engine.load_batches(index, budget, batches).map(|()| engine)
        })
    }

    /// Atomically replaces the state with the engine that `build_engine` creates in a new directory.
    pub(super) fn replace_engine(
        &self,
        manifest: Manifest,
        build_engine: impl FnOnce(&Path) -> Result<Engine, StoreError>,
    ) -> Result<(), StoreError> {
        let shared = &*self.shared;
        let _checkpoint_guard = shared.checkpoint_lock.lock();
        shared.check_failure()?;
        let previous_manifest = shared.progress.lock().manifest.clone();
        previous_manifest.remove_other_generations(&shared.directory)?;
        let mut manifest = Manifest {
            generation: previous_manifest.generation + 1,
            sequence_offset: None,
            ..manifest
        };
        let engine =
            build_engine(&manifest.get_engine_path(&shared.directory)).or_else(|error| {
                // The incomplete files may have filled the disk.
                previous_manifest.remove_other_generations(&shared.directory).and(Err(error))
            })?;
        manifest.table_bounds = engine.compute_bounds();

        shared.get_engine().cancel_compactions();
        let _engine_guard = shared.engine_lock.write();
        manifest.write_to(&shared.directory).map_err(|error| shared.fail(error))?;
        let mut progress = shared.progress.lock();
        shared.detach_writers(&mut progress);
        shared.layers.store(create_layers(engine, shared.budget));
        progress.applied = manifest.checkpoint.clone();
        progress.manifest = manifest.clone();
        progress.statistics.unflushed_bytes = 0;
        progress.statistics.checkpoint_count += 1;
        progress.active = ActiveSizes::default();
        shared.progress_changed.notify_all();
        drop(progress);
        manifest.remove_other_generations(&shared.directory)
    }

    /// Copies every applied commit to a new data directory, while writers continue. Blocks.
    ///
    /// `output_directory` must not exist, and appears only once the copy is complete. What an
    /// interrupted call has left is replaced.
    pub fn write_backup(&self, output_directory: &Path) -> Result<(), StoreError> {
        let partial_directory = output_directory.with_added_extension("partial");
        let is_interrupted = Self::is_interrupted_backup(&partial_directory)?;
        let mut paths =
            [output_directory].into_iter().chain((!is_interrupted).then_some(&*partial_directory));
        if let Some(path) = paths.find(|path| path.exists()) {
            return Err(StoreError::from_io("create", path)(ErrorKind::AlreadyExists.into()));
        }
        self.write_checkpoint()?;
        let backup = Self::open(&partial_directory, &BACKUP_CONFIG)?;
        let result = backup.install_snapshot(self.open_snapshot());
        drop(backup);
        if result.is_err() {
            fs::remove_dir_all(&partial_directory)
                .map_err(StoreError::from_io("remove", &partial_directory))?;
            return result;
        }
        rename_durably(&partial_directory, output_directory)
    }

    /// Returns whether `directory` has a store with neither a checkpoint nor a log, which is the state
    /// of a backup until it is complete.
    pub fn is_interrupted_backup(directory: &Path) -> Result<bool, StoreError> {
        let Some((_, manifest)) = Manifest::read_from(directory)? else { return Ok(false) };
        Ok((manifest.generation, manifest.max_written_index) == (0, 0)
            && !directory.join(LOG_DIRECTORY_NAME).exists())
    }
}

struct ChunkDecoder<I> {
    chunks: I,
    checksum: u64,
}

impl<I: Iterator<Item = Result<Bytes, StoreError>>> ChunkDecoder<I> {
    fn read_header(&mut self) -> Result<Manifest, StoreError> {
        match self.read_chunk()? {
            Chunk::Header { format_version: ..=FORMAT_VERSION, manifest } => Ok(manifest),
            Chunk::Header { format_version, .. } => Err(create_stream_error(format!(
                "format version {format_version} is above the supported {FORMAT_VERSION}"
            ))),
            _ => Err(create_stream_error("the first chunk is not a header")),
        }
    }

    /// Returns `None` at the verified end of the stream.
    fn read_batch(&mut self) -> Result<Option<Bytes>, StoreError> {
        let expected_checksum = self.checksum;
        match self.read_chunk()? {
            Chunk::Batch(batch) => Ok(Some(batch)),
            Chunk::End { checksum } if checksum == expected_checksum => Ok(None),
            Chunk::End { .. } => Err(create_stream_error("checksum mismatch")),
            Chunk::Header { .. } => Err(create_stream_error("the header is repeated")),
        }
    }

    fn read_chunk(&mut self) -> Result<Chunk, StoreError> {
        let encoded =
            self.chunks.next().ok_or_else(|| create_stream_error("the stream is truncated"))??;
        self.checksum = xxh3_64_with_seed(&encoded, self.checksum);
        postcard::from_bytes(&encoded).map_err(create_stream_error)
    }
}

fn create_stream_error(detail: impl ToString) -> StoreError {
    StoreError::InvalidSnapshot(detail.to_string())
}
