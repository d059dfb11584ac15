//! The recovery bound that a process leaves to the next one on its machine.

use parking_lot::Mutex;
use vireo_storage::{RecordTime, RestartRecord};

use super::NodeState;
use crate::startup::Progress;

/// Covers every vote and entry that the node has acknowledged, in this process or an earlier one.
pub(crate) struct ProgressRecord {
    /// The value that the previous process on this machine left.
    pub previous: Option<(RecordTime, Progress)>,
    /// The value is `None` until the node has its recovery bound, because a disk proves nothing.
    current: Mutex<(RestartRecord<Progress>, Option<Progress>)>,
}

impl ProgressRecord {
    pub(super) fn open(NodeState { key, address, .. }: &NodeState) -> Self {
        let record = RestartRecord::new(format!("raft-{}-{}-{address}", key.group_id, key.node_id));
        Self { previous: record.read_value(), current: Mutex::new((record, None)) }
    }

    /// Starts to record from `bound`, which covers the recovery bound and the disk.
    pub fn start_recording(&self, bound: Progress) {
        self.current.lock().1 = Some(bound);
        self.add_progress(bound);
    }

    /// Call it once `progress` is durable, so that the disk reaches the record after any crash, and
    /// before it is acknowledged.
    pub fn add_progress(&self, progress: Progress) {
        if let (record, Some(current)) = &mut *self.current.lock() {
            *current = current.merge_with(progress);
            record.store_value(current);
        }
    }
}
