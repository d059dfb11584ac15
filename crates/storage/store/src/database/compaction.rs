//! Compaction threads: one per keyspace, so that a long compaction delays no other keyspace.

use std::time::{Duration, Instant};

use vireo_state::Keyspace;

use super::Shared;
use crate::engine::Tree;
use crate::free_space::SweepThreshold;
use crate::{Database, StoreError, compute_reserved_bytes};

impl Database {
    /// Makes the next sweep of each keyspace free deleted rows as on a nearly full disk.
    pub fn request_sweep(&self) {
        self.shared.progress.lock().sweep_requests.fill(true);
        raise_urgency(&self.shared, &Keyspace::ALL);
    }

    /// Frees the space of deleted rows if `threshold` is reached. A caller that applies commits faster
    /// than the background sweeps follow calls it before each. Blocks.
    pub fn reclaim_space(&self, threshold: &mut SweepThreshold) -> Result<(), StoreError> {
        threshold.sweep_if_reached(&self.shared.directory, || {
            self.write_checkpoint()?;
            for keyspace in Keyspace::ALL {
                let sweep =
                    || run_compaction(&self.shared, keyspace, |tree| reclaim_tree(tree, true));
                while sweep().map_err(|error| self.shared.fail(error))? {}
            }
            Ok(())
        })
    }
}

pub(super) fn run_compactions(shared: &Shared, keyspace: Keyspace) -> Result<(), StoreError> {
    let mut next_sweep_at = Instant::now();
    loop {
        let checkpoint_count = shared.progress.lock().statistics.checkpoint_count;
        shared.progress.lock().sweep_deadlines[keyspace as usize]
            .get_or_insert(next_sweep_at.max(Instant::now()) + MAX_SWEEP_DELAY);
        raise_urgency(shared, &[keyspace]);
        // Checkpoints may be waiting for a merge that the arrival of a page makes possible.
        let is_partial = shared.get_missing_bytes() > 0;
        let max_delay = if is_partial { MISSING_PAGE_POLL_INTERVAL } else { Duration::MAX };
        let mut has_compacted = run_compaction(shared, keyspace, Tree::compact_tables)?;
        let now = Instant::now();
        let sweep_delay = next_sweep_at.checked_duration_since(now);
        if !has_compacted && sweep_delay.is_none() {
            shared.progress.lock().sweep_deadlines[keyspace as usize] = None;
            let is_requested =
                std::mem::take(&mut shared.progress.lock().sweep_requests[keyspace as usize]);
            let is_space_low = is_requested || is_disk_nearly_full(shared);
            has_compacted =
                run_compaction(shared, keyspace, |tree| reclaim_tree(tree, is_space_low))?;
            next_sweep_at =
                Instant::now() + (now.elapsed() * SWEEP_PAUSE_FACTOR).min(MAX_SWEEP_PAUSE);
        }
        let mut progress = shared.progress.lock();
        shared.progress_changed.wait_while_for(
            &mut progress,
            |progress| {
                let has_new_tables = progress.statistics.checkpoint_count > checkpoint_count;
                !(has_compacted || has_new_tables || progress.is_stopping)
            },
            sweep_delay.map_or(max_delay, |delay| delay.min(max_delay)),
        );
        if progress.is_stopping {
            return Ok(());
        }
    }
}

/// Ends the pauses of each of `keyspaces` whose sweep is requested or overdue, and of all on a nearly
/// full disk, until its next sweep. A sweep starts only when no compaction is due, and under
/// sustained commits a paced one can always be due.
pub(super) fn raise_urgency(shared: &Shared, keyspaces: &[Keyspace]) {
    let (engine, is_space_low) = (shared.get_engine(), is_disk_nearly_full(shared));
    let progress = shared.progress.lock();
    for &keyspace in keyspaces {
        let deadline = progress.sweep_deadlines[keyspace as usize];
        let is_overdue = deadline.is_some_and(|deadline| deadline <= Instant::now());
        if is_space_low || is_overdue || progress.sweep_requests[keyspace as usize] {
            engine.get_tree(keyspace).set_urgent(true);
        }
    }
}

fn is_disk_nearly_full(shared: &Shared) -> bool {
    let reserved_bytes = compute_reserved_bytes(shared.get_engine().sum_disk_bytes());
    shared.get_available_bytes().is_ok_and(|bytes| bytes < reserved_bytes / 2 * 3)
}

fn reclaim_tree(tree: &Tree, is_space_low: bool) -> Result<bool, StoreError> {
    tree.set_urgent(is_space_low);
    let result = tree.reclaim_space(is_space_low);
    tree.set_urgent(false);
    result
}

/// Damage does not stop the node, so that it keeps serving its intact accounts.
pub(super) fn run_compaction(
    shared: &Shared,
    keyspace: Keyspace,
    compact: impl Fn(&Tree) -> Result<bool, StoreError>,
) -> Result<bool, StoreError> {
    let _compaction_guard = shared.compaction_locks[keyspace as usize].lock();
    let _engine_guard = shared.engine_lock.read();
    let engine = shared.get_engine();
    let tree = engine.get_tree(keyspace);
    match shared.retry_while_disk_full(|| compact(tree)) {
        Err(StoreError::Damaged { path, detail }) => {
            if !shared.retry_while_disk_full(|| tree.quarantine_tables())? {
                let detail = format!(
                    "{detail}; its tables cannot be quarantined. Replace the disk. Then erase the \
                     data directory of a replicated node except mirror/, or restore a single node \
                     from its backup as docs/recovery.md describes"
                );
                return Err(StoreError::Damaged { path, detail });
            }
            tracing::error!(
                error = %StoreError::Damaged { path, detail },
                "tables are quarantined: reads of damaged rows fail, other rows stay usable, and \
                 their disk space is not reclaimed. Drain a single node, or erase the data \
                 directory of a replicated node except mirror/, and replace the disk"
            );
            Ok(true)
        }
        result => result,
    }
}

/// An overloaded relay would otherwise keep moving the queued messages that it is about to delete.
const SWEEP_PAUSE_FACTOR: u32 = 30;
const MISSING_PAGE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SWEEP_PAUSE: Duration = Duration::from_secs(20);
/// For this long a due sweep waits for paced compactions. A sweep is due nearly always, so without
/// a delay no compaction would pause.
const MAX_SWEEP_DELAY: Duration = Duration::from_secs(10);

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use super::*;
    use crate::StoreConfig;
    use crate::database::checkpoint::{Pacing, write_checkpoint};
    use crate::database::manifest::Manifest;
    use crate::engine::Engine;

    const KEYSPACE: Keyspace = Keyspace::Queues;

    fn wait_until(condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !condition() {
            assert!(Instant::now() < deadline, "the condition is still false after 30 s");
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns the state of a database without threads, whose free space is that of `directory`.
    fn create_shared(engine_path: &Path, directory: &Path) -> Arc<Shared> {
        let budget = StoreConfig::default().compute_budget();
        let engine = Engine::open(engine_path, budget).unwrap();
        Arc::new(Shared::new(directory, budget, Manifest::default(), engine))
    }

    fn is_urgent(shared: &Shared) -> bool {
        shared.get_engine().get_tree(KEYSPACE).is_urgent()
    }

    #[test]
    fn sweep_request_ends_the_pauses_of_a_running_merge() {
        let directory = tempfile::tempdir().unwrap();
        let config = StoreConfig::default();
        drop(Database::open(directory.path(), &config).unwrap());
        // Without threads, no sweep takes the request.
        let database = Database::open_read_only(directory.path(), &config).unwrap().unwrap();
        let _compaction_guard = database.shared.compaction_locks[KEYSPACE as usize].lock();
        assert!(!is_urgent(&database.shared));
        database.request_sweep();
        assert!(is_urgent(&database.shared));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn checkpoint_on_a_nearly_full_disk_ends_the_pauses_of_a_running_merge() {
        let directory = tempfile::tempdir().unwrap();
        // procfs reports 0 available bytes, and a checkpoint without commits writes no file.
        let shared = create_shared(directory.path(), Path::new("/proc"));
        let _compaction_guard = shared.compaction_locks[KEYSPACE as usize].lock();
        write_checkpoint(&shared, Pacing::Paced).unwrap();
        assert!(is_urgent(&shared));
    }

    #[test]
    fn overdue_sweep_ends_the_pauses_until_it_starts() {
        let directory = tempfile::tempdir().unwrap();
        let shared = create_shared(directory.path(), directory.path());
        let get_deadline = || shared.progress.lock().sweep_deadlines[KEYSPACE as usize];
        let compaction_guard = shared.compaction_locks[KEYSPACE as usize].lock();
        let earliest_deadline = Instant::now() + MAX_SWEEP_DELAY;
        let thread = shared.spawn_thread("test", |shared| run_compactions(shared, KEYSPACE));
        wait_until(|| get_deadline().is_some());
        assert!(get_deadline() >= Some(earliest_deadline));
        for (delay, expected) in [(Duration::from_hours(1), false), (Duration::ZERO, true)] {
            shared.progress.lock().sweep_deadlines[KEYSPACE as usize] =
                Some(Instant::now() + delay);
            write_checkpoint(&shared, Pacing::Paced).unwrap();
            assert_eq!(is_urgent(&shared), expected);
        }
        drop(compaction_guard);
        wait_until(|| get_deadline().is_none() && !is_urgent(&shared));
        shared.request_stop();
        thread.unwrap().join().unwrap();
    }
}
