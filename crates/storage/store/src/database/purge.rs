//! Bounds the time for which a deleted message stays in the tables, and in a mirror's copy.
//!
//! A purge removes the deleted bodies from every file but the newest, most of which empty by
//! themselves. A mirror's copy is renewed if it needs any log from before the previous purge.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use vireo_state::Keyspace;

use super::Shared;
use super::compaction::run_compaction;
use crate::{Database, StoreError};

/// The last complete purge.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Purge {
    /// Seconds since the Unix epoch.
    time_s: u64,
    /// The checkpoint with which it started.
    index: u64,
    /// Likewise for the purge before it.
    previous_index: u64,
}

impl Database {
    /// Returns the index up to which any copy of the log may hold messages that are overdue for
    /// removal.
    pub fn get_expired_index(&self) -> u64 {
        self.shared.progress.lock().manifest.purge.map_or(0, |purge| purge.previous_index)
    }

    /// Runs a purge if one is due at `now`, as a background thread does each minute. Blocks.
    pub fn purge_deleted_rows(&self, now: SystemTime) -> Result<(), StoreError> {
        run_due_purge(&self.shared, now)
    }
}

pub(super) fn run_purges(shared: &Shared) -> Result<(), StoreError> {
    loop {
        let mut progress = shared.progress.lock();
        shared.progress_changed.wait_while_for(
            &mut progress,
            |progress| !progress.is_stopping,
            POLL_INTERVAL,
        );
        if progress.is_stopping {
            return Ok(());
        }
        drop(progress);
        run_due_purge(shared, SystemTime::now())?;
    }
}

fn run_due_purge(shared: &Shared, now: SystemTime) -> Result<(), StoreError> {
    let time_s = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let initial = shared.progress.lock().manifest.clone();
    if shared.get_engine().partial_files.as_ref().is_some_and(|files| !files.is_finished()) {
        return Ok(());
    }
    // The first interval of a store starts without a purge.
    if let Some(purge) = initial.purge {
        // The clock may have been set back.
        if time_s.abs_diff(purge.time_s) < PURGE_INTERVAL.as_secs() {
            return Ok(());
        }
        for keyspace in [Keyspace::Queues, Keyspace::Timelines] {
            run_compaction(shared, keyspace, |tree| tree.purge_rows(now - MIN_FILE_AGE))?;
        }
    }
    let _checkpoint_guard = shared.checkpoint_lock.lock();
    let progress = shared.progress.lock();
    // After a failed checkpoint, the stored manifest is newer than this one.
    if progress.is_stopping || progress.manifest.generation != initial.generation {
        return Ok(());
    }
    let mut manifest = progress.manifest.clone();
    drop(progress);
    let previous_index = initial.purge.map_or(0, |purge| purge.index);
    manifest.purge = Some(Purge { time_s, index: initial.checkpoint.index, previous_index });
    shared.retry_while_disk_full(|| manifest.write_to(&shared.directory))?;
    shared.progress.lock().manifest = manifest;
    Ok(())
}

/// Twice this, and the time to renew a copy, is the bound of 7 days that `docs/storage.md` states.
const PURGE_INTERVAL: Duration = Duration::from_hours(72);
const MIN_FILE_AGE: Duration = Duration::from_hours(60);
const POLL_INTERVAL: Duration = Duration::from_mins(1);
