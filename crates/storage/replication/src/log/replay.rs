//! Rebuilds the index of the Raft log, and reconciles it with the state machine.

use std::collections::BTreeMap;
use std::path::Path;

use openraft::LogIdOptionExt;
use vireo_storage::{Log, StoreError, write_checked_file};

use super::index::LogIndex;
use super::writer::Record;
use super::{LOG_DIRECTORY_NAME, NodeState, SEGMENT_BYTES, STATE_FILE_NAME, decode_record};
use crate::types::{Entry, LogId};

/// Returns a log without gaps that covers `applied`.
///
/// A crash between the installation of a snapshot and the purge leaves a log that ends before
/// `applied`, or conflicts with it. openraft keeps such a log if its last term is higher.
pub(super) fn replay_log(
    data_directory: &Path,
    state: &mut NodeState,
    applied: Option<LogId>,
) -> Result<(Log, LogIndex), StoreError> {
    let (log, index) = read_log(data_directory, state, applied, |_| {})?;
    if index.last_purged != state.last_purged {
        state.last_purged = index.last_purged;
        state.first_record_index =
            index.first_location().map_or(log.next_index(), |first| first.index);
        write_checked_file(&data_directory.join(STATE_FILE_NAME), state)?;
    }
    Ok((log, index))
}

/// Returns the entries that follow `applied`, committed or not. Writes nothing.
pub(crate) fn read_unapplied_entries(
    data_directory: &Path,
    state: &NodeState,
    applied: Option<LogId>,
) -> Result<Vec<Entry>, StoreError> {
    let mut entries = BTreeMap::new();
    let (_, index) = read_log(data_directory, state, applied, |entry| {
        if entry.log_id.index >= applied.next_index() {
            entries.insert(entry.log_id.index, entry.clone());
        }
    })?;
    let end_index = index.last_log_id().next_index();
    Ok(entries.into_values().filter(|entry| entry.log_id.index < end_index).collect())
}

/// `visit` also gets the entries that a later record truncates.
fn read_log(
    data_directory: &Path,
    state: &NodeState,
    applied: Option<LogId>,
    mut visit: impl FnMut(&Entry),
) -> Result<(Log, LogIndex), StoreError> {
    let directory = data_directory.join(LOG_DIRECTORY_NAME);
    let mut index = LogIndex::default();
    index.last_purged = state.last_purged;
    let log = Log::open(&directory, SEGMENT_BYTES, state.first_record_index, |location, bytes| {
        let entries = match decode_record(&directory, &bytes)? {
            Record::Append(entries) => entries,
            Record::TruncateFrom(entry_index) => {
                index.truncate_from(entry_index);
                return Ok(());
            }
        };
        for entry in entries {
            let entry_index = entry.log_id.index;
            if entry_index < index.last_purged.next_index() {
                continue;
            }
            // In format 1, entries may have been appended after that crash.
            if entry_index > index.last_log_id().next_index()
                && let Some(applied) = applied.filter(|applied| applied.index + 1 == entry_index)
            {
                index.purge_through(applied);
            }
            visit(&entry);
            index.push_entry(entry).map_err(|gap| {
                let remedy =
                    "the node may have skipped entries, so erase its data directory except mirror/";
                StoreError::from_damage(&directory, format!("{gap}; {remedy}"))
            })?;
            index.set_location(entry_index, location);
        }
        Ok(())
    })?;
    if let Some(applied) = applied.filter(|&applied| !index.covers(applied)) {
        index.truncate_from(0);
        index.purge_through(applied);
    }
    Ok((log, index))
}
