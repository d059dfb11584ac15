//! The consumer of a single node's commit queue: appends each group to the log, then applies it.
//!
//! Applying a large group takes about as long as its fsync, so a second thread does it while the
//! next group is written. Small groups are applied in place, which saves a wake-up.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, sync_channel};

use bytes::Bytes;

use crate::{CommitError, CommitQueue, Database, Group, Log, StoreError};

/// Applying a group of this length costs several times as much as waking a thread.
const MIN_PIPELINED_BYTES: usize = 64 << 10;
/// Durable groups that may wait for the second thread.
const MAX_WAITING_GROUPS: usize = 8;

struct LoggedGroup {
    group: Group,
    /// The group's index in the log; `None` if it holds only barriers.
    index: Result<Option<u64>, StoreError>,
}

/// Serves `queue` until it is closed, and then writes a checkpoint.
pub(crate) fn run_log(
    mut log: Log,
    database: &Database,
    queue: &CommitQueue,
) -> Result<(), StoreError> {
    let (sender, receiver) = sync_channel(MAX_WAITING_GROUPS);
    let pipelined_count = Arc::new(AtomicUsize::new(0));
    let apply_thread = database.shared.spawn_thread("commit-apply", {
        let (database, pipelined_count) = (database.clone(), pipelined_count.clone());
        move |_| {
            apply_groups(receiver, &database, &pipelined_count);
            Ok(())
        }
    })?;
    while let Some(group) = queue.take_group() {
        let is_small = group.payload().len() < MIN_PIPELINED_BYTES;
        let index = append_payload(&mut log, database, group.payload());
        let group =
            LoggedGroup { group, index: index.map_err(|error| database.shared.fail(error)) };
        if is_small && pipelined_count.load(Ordering::Acquire) == 0 {
            group.apply_to(database);
        } else {
            pipelined_count.fetch_add(1, Ordering::Relaxed);
            // If the receiver has panicked, dropping the group closes the queue.
            _ = sender.send(group);
        }
    }
    drop(sender);
    apply_thread.join().expect("spawn_thread catches panics");
    database.write_checkpoint()
}

fn append_payload(
    log: &mut Log,
    database: &Database,
    payload: &[u8],
) -> Result<Option<u64>, StoreError> {
    database.shared.check_failure()?;
    if payload.is_empty() {
        return Ok(None);
    }
    log.purge_through(database.last_checkpoint().index)?;
    Ok(Some(database.shared.retry_while_disk_full(|| log.append(payload))?.index))
}

fn apply_groups(groups: Receiver<LoggedGroup>, database: &Database, pipelined_count: &AtomicUsize) {
    for group in groups {
        group.apply_to(database);
        pipelined_count.fetch_sub(1, Ordering::Release);
    }
}

impl LoggedGroup {
    fn apply_to(self, database: &Database) {
        let result = self.index.and_then(|index| match index {
            Some(index) => database.apply(index, self.group.payload(), Bytes::new()),
            None => database.shared.check_failure(),
        });
        self.group.complete(result.map_err(|error| CommitError::Failed(error.to_string())));
    }
}
