//! Purges the Raft log up to the last checkpoint, except what a lagging follower still needs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use vireo_storage::Database;

use crate::ReplicationError;
use crate::running::RunningNode;

pub(crate) async fn run_purges(
    running: &RunningNode,
    database: &Database,
    snapshot_activity: &SnapshotActivity,
) -> Result<Infallible, ReplicationError> {
    let (log, trigger) = (&running.log, running.raft.trigger());
    loop {
        tokio::time::sleep(PURGE_INTERVAL).await;
        let metrics = running.get_metrics();
        let snapshot_index = metrics.snapshot.index();
        if database.last_checkpoint().index > snapshot_index.unwrap_or(0) {
            trigger.snapshot().await.map_err(ReplicationError::from_failure)?;
        }
        let mut purge_index = snapshot_index.min(log.find_index_before_suffix(MIN_RETAINED_BYTES));
        let available_bytes = database.collect_statistics().available_bytes;
        let disk_budget_bytes = (available_bytes + log.count_bytes(0..u64::MAX)) / 2;
        if !metrics.state.is_leader() {
            let unneeded_index = running.leader_first_index.load(Relaxed).checked_sub(1);
            let excess_index = log.find_index_before_suffix(disk_budget_bytes);
            purge_index = purge_index.min(unneeded_index.max(excess_index));
        }
        for (&node_id, matched) in metrics.replication.iter().flatten() {
            let is_live = snapshot_activity.is_recent() || running.is_responsive(&metrics, node_id);
            let max_bytes = if is_live { MAX_LIVE_LAG_BYTES } else { MAX_UNREACHABLE_LAG_BYTES };
            let max_bytes = max_bytes.min(disk_budget_bytes);
            let unneeded_index = matched.index().max(log.find_index_before_suffix(max_bytes));
            purge_index = purge_index.min(unneeded_index);
        }
        if let Some(index) = purge_index
            && log.count_bytes(0..index + 1) >= MIN_PURGE_BYTES
        {
            trigger.purge_log(index).await.map_err(ReplicationError::from_failure)?;
        }
    }
}

/// Tracks outgoing snapshots. Their receivers may not answer heartbeats, but need the log next.
#[derive(Default)]
pub(crate) struct SnapshotActivity(Mutex<Transfers>);

#[derive(Default)]
struct Transfers {
    active_count: usize,
    last_end_time: Option<Instant>,
}

/// Ends a transfer when dropped.
pub(crate) struct TransferGuard(Arc<SnapshotActivity>);

impl SnapshotActivity {
    pub fn start_transfer(self: &Arc<Self>) -> TransferGuard {
        self.0.lock().active_count += 1;
        TransferGuard(self.clone())
    }

    fn is_recent(&self) -> bool {
        let transfers = self.0.lock();
        transfers.active_count > 0
            || transfers.last_end_time.is_some_and(|time| time.elapsed() < SNAPSHOT_GRACE_PERIOD)
    }
}

impl Drop for TransferGuard {
    fn drop(&mut self) {
        let mut transfers = self.0.0.lock();
        transfers.active_count -= 1;
        transfers.last_end_time = Some(Instant::now());
    }
}

const PURGE_INTERVAL: Duration = Duration::from_millis(250);
const SNAPSHOT_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// Each purge rewrites the node state file, which costs two fsyncs.
const MIN_PURGE_BYTES: u64 = 16 << 20;
/// Lets a new leader serve a slightly lagging follower without a snapshot.
const MIN_RETAINED_BYTES: u64 = 32 << 20;
/// An unreachable follower that lags by more than this receives a snapshot when it returns.
/// It covers a restart of about 30 s at full load.
const MAX_UNREACHABLE_LAG_BYTES: u64 = 2 << 30;
/// Must cover the writes during one snapshot transfer, or the follower needs another snapshot.
const MAX_LIVE_LAG_BYTES: u64 = 32 << 30;
