//! Keeps the lease in a restart record, for a next process that resumes this one's mirror segment.

use std::sync::atomic::Ordering::SeqCst;

use vireo_lease::SavedLease;
use vireo_protocol::RelayId;
use vireo_storage::{MAX_RESUMPTION_DELAY, RestartRecord};

use super::{Lease, Shared};

pub(super) struct LeaseRecord {
    record: RestartRecord<Option<SavedLease>>,
    /// What the previous process has left.
    previous: Option<SavedLease>,
    is_resumable: bool,
}

impl LeaseRecord {
    pub fn open(relay: RelayId) -> Self {
        let record = RestartRecord::new(format!("lease-{relay}"));
        let previous = record.take_value(MAX_RESUMPTION_DELAY).flatten();
        Self { record, previous, is_resumable: true }
    }
}

impl Lease {
    /// Continues the lease and the boot of the previous process, and returns whether it can.
    pub fn resume_lease(&self) -> bool {
        let Shared { host, replica, holder, clock, record, continues_boot, .. } = &*self.0;
        let Some(saved) = record.lock().previous.take() else { return false };
        let is_resumed =
            holder.write().resume_lease(saved, &mut replica.database().reader(), clock, host);
        continues_boot.store(is_resumed, SeqCst);
        self.0.extended.notify_waiters();
        is_resumed
    }

    /// Call it once a second, and whenever the lease becomes invalid.
    pub(super) fn save_lease(&self) {
        let mut state = self.0.record.lock();
        let saved = (state.is_resumable && self.is_valid())
            .then(|| self.0.holder.read().save_lease(&self.0.clock));
        state.record.store_value(&saved);
    }

    pub(super) fn set_resumable(&self, is_resumable: bool) {
        self.0.record.lock().is_resumable = is_resumable;
        self.save_lease();
    }
}
